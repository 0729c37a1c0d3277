//! More work than the processor can do, although every call was admitted.
//!
//! Left to itself the socket's queue grows until every packet is late, audio and acknowledgements with the rest. Then
//! each neighbour finds this relay silent, and sends it all again. So a relay that is falling further behind does
//! less, as a link that has lost capacity does: handshakes wait, replayed video is dropped, and some calls, chosen by
//! hash, lose their video. Its own callers are told to fall to the minimum rate, which also saves reading their packets.
//! Video in transit is dropped, until its receivers ask for the same.

use trunk::Endpoint;
use wire::{Address, CallId, Instant, Kind, RelayId, Span, TrafficClass};

use crate::switch::Packet;

/// The least wait in this long is what counts, so that one stall is not taken for a queue that stands.
const LOOK: Span = Span::from_millis(50);

/// Nothing is dropped until input waits for longer than a stall lasts. Then an ocean's packets are nearly too old.
const TOO_LONG: Span = Span::from_millis(130);

/// From then on the wait is held at this, which a call can bear at both of its edges.
const BEARABLE: Span = Span::from_millis(70);

/// For each millisecond beyond that, so many percent of calls lose their video while it lasts, and so many more at
/// each look. Dropping all video saves about half of the work, so the first clears an excess in a third of a second.
const AT_ONCE: f64 = 0.6;
const EACH_LOOK: f64 = 0.06;

/// What is kept of the second at each look that finds nothing waiting. After a mere burst, video is soon back.
const FADE: f64 = 0.7;

#[derive(Default)]
pub(crate) struct CpuOverload {
    next_look: Instant,
    /// Input has been left unread since the last look.
    pub has_backlog: bool,
    /// How long input waited at the last look, and at the one before.
    waits: [Span; 2],
    /// The percentage of calls that go without video, and the part of it that it takes just to keep up.
    percent: f64,
    lasting: f64,
}

impl CpuOverload {
    /// Whether relay `me` drops a packet to save the work of sending it. What its own callers sent, or were sent, before
    /// they could be told to slow down is carried.
    pub fn drops(&self, &Packet { header, via, .. }: &Packet, me: RelayId) -> bool {
        let Address::Caller(leg, location) = header.to else { return false };
        let is_transit = via != me && location.edge != me;
        self.is_on()
            && header.kind == Kind::Video
            && match header.class {
                TrafficClass::Video => is_transit && self.sheds(leg.call),
                TrafficClass::BestEffort => is_transit,
                class => class == TrafficClass::VideoProtection,
            }
    }

    /// Whether there is no time for more of this call's video than the minimum.
    pub fn sheds(&self, call: CallId) -> bool {
        f64::from(call.hash_bucket()) < self.percent
    }

    pub fn is_on(&self) -> bool {
        self.percent > 0.0
    }

    /// Looks at how far behind this relay is, if it is time to. If it now sheds the video of more calls, gives the wait.
    pub fn review(&mut self, now: Instant, endpoint: &mut Endpoint) -> Option<Span> {
        if now < self.next_look {
            return None;
        }
        // What holds up the datagrams of every neighbour alike is the wait to be read.
        let wait = endpoint.take_least_held_up().unwrap_or(self.waits[0]);
        let wait = if std::mem::take(&mut self.has_backlog) { wait } else { Span::ZERO };
        let before = self.percent;
        self.next_look = now + LOOK;
        self.look(wait);
        if self.is_on() && wait > BEARABLE {
            endpoint.defer_hellos(self.next_look);
        }
        (self.percent > before).then_some(wait)
    }

    /// Takes the `wait` that input has had since the last look. After a stall it shrinks, and nothing need be done.
    fn look(&mut self, wait: Span) {
        let [last, earlier] = self.waits;
        self.waits = [wait, last];
        if self.is_on() || (wait >= TOO_LONG && wait > last && last > earlier) {
            let excess = wait.as_millis_f64() - BEARABLE.as_millis_f64();
            let kept = if wait == Span::ZERO { self.lasting * FADE } else { self.lasting };
            self.lasting = (kept + excess * EACH_LOOK).clamp(0.0, 100.0);
            self.percent = self.lasting + excess.max(0.0) * AT_ONCE;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn percents<const N: usize>(waits_ms: [u64; N]) -> [u8; N] {
        let mut cpu_overload = CpuOverload::default();
        waits_ms.map(|wait| {
            cpu_overload.look(Span::from_millis(wait));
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
}
