//! CPU overload control: shedding video when admitted calls need more work than the processor can do.
//!
//! Otherwise the socket's queue grows until every packet is late, including audio and acknowledgements. Each neighbour
//! then finds this relay silent, and sends it all again. So a relay that is falling further behind sheds load, as a
//! congested link does: handshakes wait, replayed video is dropped, and some calls, chosen by hash, lose their video.
//! Its own callers are told to fall to the minimum rate, which also saves reading their packets. Video in transit is
//! dropped, until its receivers request the minimum too. If a sibling has failed, the callers that came from it go first.

mod backlog;

use trunk::Endpoint;
use wire::{Address, CallId, Instant, Kind, RelayId, Span, TrafficClass};

use self::backlog::Backlog;
use crate::LaneLoad;
use crate::switch::Packet;

/// The sampling interval. The least wait in each counts, so that one stall is not taken for a standing queue.
const LOOK: Span = Span::from_millis(50);

/// A lane is overloaded once its backlog has been this long in two samples, or its socket has overflowed.
const STANDING: Span = Span::from_millis(20);

/// It says so for this long afterwards, so that a sender hears it with every report of what was dropped.
const SAID_FOR: Span = Span::from_millis(300);

/// The input wait at which shedding starts. It is longer than a stall, and makes packets that cross
/// an ocean nearly late.
const TOO_LONG: Span = Span::from_millis(130);

/// The target wait while shedding. A call can bear this much at both of its edges.
const BEARABLE: Span = Span::from_millis(70);

/// The gains of a PI controller: the percentage of calls shed for each millisecond above the
/// target, at once and cumulatively at each sample. Dropping all video saves about half of the
/// work, so the first clears an excess in a third of a second.
const AT_ONCE: f64 = 0.6;
const EACH_LOOK: f64 = 0.06;

/// The factor by which the integral term decays at each sample with no wait, so that video soon returns after a burst.
const FADE: f64 = 0.7;

/// After a sibling's failure, the first so many percent of shedding fall on its callers alone. They are at most half.
const SPARED_UNTIL: f64 = 50.0;

/// Shedding hides the load that caused it. It takes this long for the senders to speed up again and be measured.
pub(super) const HOLD_DOWN: Span = Span::from_secs(2);

#[derive(Default)]
pub(crate) struct CpuOverload {
    held_down_until: Instant,
    next_look: Instant,
    pub backlog: Backlog,
    /// The share of its time for which the lane has lately been busy.
    pub busy: f64,
    overloaded_until: Instant,
    /// A sibling has failed or has only just returned, so its callers may be here.
    pub is_standing_in: bool,
    /// The input wait at the last sample, and at the one before.
    waits: [Span; 2],
    /// The percentage of calls whose video is shed, and its integral term: the part that is needed just to keep up.
    percent: f64,
    lasting: f64,
}

impl CpuOverload {
    /// Whether relay `me` drops a packet to save the work of sending it. What its own callers sent, or were
    /// sent, before they could be told to slow down is carried.
    pub fn drops(&self, &Packet { header, via, .. }: &Packet, me: RelayId) -> bool {
        let Address::Caller(leg, location) = header.to else { return false };
        let is_transit = via != me && location.edge != me;
        self.is_on()
            && header.kind == Kind::Video
            && match header.class {
                TrafficClass::Video => is_transit && self.sheds(leg.call, false),
                TrafficClass::BestEffort => is_transit,
                class => class == TrafficClass::VideoProtection,
            }
    }

    /// Whether this call's video is limited to the minimum for lack of CPU time, given whether it has `lost_its_edge`.
    pub fn sheds(&self, call: CallId, lost_its_edge: bool) -> bool {
        let percent = match (self.is_standing_in, lost_its_edge) {
            (false, _) => self.percent,
            (true, true) => self.percent * 100.0 / SPARED_UNTIL,
            (true, false) => (self.percent - SPARED_UNTIL) * 100.0 / (100.0 - SPARED_UNTIL),
        };
        f64::from(call.hash_bucket()) < percent
    }

    /// Whether video is being shed, or was so recently that the overload may return.
    pub fn is_recent(&self, now: Instant) -> bool {
        now < self.held_down_until
    }

    pub fn is_on(&self) -> bool {
        self.percent > 0.0
    }

    /// The lane's figures, for operators.
    pub fn report(&self, now: Instant) -> LaneLoad {
        let (wait_ms, overflows) = (self.backlog.wait.as_millis_f64(), self.backlog.overflows);
        LaneLoad { busy: self.busy, wait_ms, overflows, overloaded: self.is_overloaded(now) }
    }

    /// Whether the lane is short of CPU time, as it tells its senders.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overloaded_until
    }

    /// Takes the share of the socket's buffer that is in use, and how many datagrams the socket has ever dropped.
    pub fn note_socket(&mut self, now: Instant, fill: f64, overflows: u64, endpoint: &mut Endpoint) {
        if self.backlog.note_socket(fill, overflows) {
            self.declare(now, endpoint);
        }
    }

    fn declare(&mut self, now: Instant, endpoint: &mut Endpoint) {
        self.overloaded_until = now + SAID_FOR;
        endpoint.note_overload(self.overloaded_until);
    }

    /// Samples the input wait, if that is due. Returns the wait if the video of more calls is now shed.
    pub fn review(&mut self, now: Instant, endpoint: &mut Endpoint) -> Option<Span> {
        self.backlog.end_turn();
        if now < self.next_look {
            return None;
        }
        let wait = self.backlog.sample();
        if wait.min(self.waits[0]) >= STANDING {
            self.declare(now, endpoint);
        }
        let before = self.percent;
        self.next_look = now + LOOK;
        self.look(now, wait);
        // Handshakes come in bursts, as when every caller replaces a dead standby, and must give way before video does.
        if wait > BEARABLE {
            endpoint.defer_hellos(self.next_look);
        }
        (self.percent > before).then_some(wait)
    }

    /// Updates the controller with a sample of the input `wait`. A wait that is shrinking, as after
    /// a stall, starts nothing.
    fn look(&mut self, now: Instant, wait: Span) {
        let [last, earlier] = self.waits;
        self.waits = [wait, last];
        if self.is_on() || (wait >= TOO_LONG && wait > last && last > earlier) {
            let excess = wait.as_millis_f64() - BEARABLE.as_millis_f64();
            let kept = if wait == Span::ZERO { self.lasting * FADE } else { self.lasting };
            self.lasting = (kept + excess * EACH_LOOK).clamp(0.0, 100.0);
            self.percent = self.lasting + excess.max(0.0) * AT_ONCE;
        }
        if self.is_on() {
            self.held_down_until = now + HOLD_DOWN;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn percents<const N: usize>(waits_ms: [u64; N]) -> [u8; N] {
        let mut cpu_overload = CpuOverload::default();
        waits_ms.map(|wait| {
            cpu_overload.look(Instant(0), Span::from_millis(wait));
            cpu_overload.percent as u8
        })
    }

    #[test]
    fn a_backlog_that_shrinks_costs_no_video_however_long_it_is() {
        assert_eq!(percents([0, 3_000, 2_000, 900, 300, 140, 0]), [0; 7]);
    }

    #[test]
    fn one_that_grows_costs_video_until_it_is_gone() {
        assert_eq!(percents([40, 80, 120, 160, 170, 120, 70, 0, 0]), [0, 0, 0, 59, 71, 44, 14, 5, 0]);
    }

    #[test]
    fn an_overload_is_remembered_until_the_video_that_was_shed_can_be_measured_again() {
        let (mut cpu_overload, mut now) = (CpuOverload::default(), Instant(0));
        for wait in [40, 80, 120, 160, 170, 120, 70, 0, 0] {
            now += LOOK;
            cpu_overload.look(now, Span::from_millis(wait));
        }
        assert!(!cpu_overload.is_on());
        assert_eq!(
            [1, 2].map(|seconds| cpu_overload.is_recent(now + Span::from_secs(seconds))),
            [true, false]
        );
    }
}
