//! CPU overload control: the one place that decides what a lane does when it has more work than time.
//!
//! Every answer makes less work, and each begins only if those before it are not enough:
//!
//! | the backlog | the lane |
//! |---|---|
//! | stands, or the socket overflows | says so in its acknowledgements, so that both ends of each trunk repair less. It drops unread what is too old |
//! | passes 60 ms | defers handshakes |
//! | passes 90 ms, and grows | drops replayed video, limits calls' video to the minimum, and then drops it |
//! | passes 130 ms, with all video dropped | suspends whole calls, the newest first, and drops their datagrams unread |
//!
//! `backlog` measures, `video` and `suspension` choose what to shed, and `gate` drops datagrams unread.

mod backlog;
mod gate;
mod suspension;
mod video;

use trunk::Endpoint;
use wire::{Address, CallId, Instant, Kind, RelayId, Span, TrafficClass};

use self::backlog::{Backlog, LOOK};
use self::suspension::Suspension;
use self::video::VideoShedding;
use crate::LaneLoad;
use crate::switch::Packet;

/// A lane is overloaded once its backlog has been this long in two samples, or its socket has overflowed.
const STANDING: Span = Span::from_millis(20);

/// It says so for this long afterwards, so that a sender hears it with every report of what was dropped.
const SAID_FOR: Span = Span::from_millis(300);

/// If there is video to drop, that has this long to show whether it is enough, before any call is suspended.
const VIDEO_TRIAL: Span = Span::from_millis(120);

/// Shedding hides the load that caused it. It takes this long for the senders to speed up again and be measured.
pub(super) const HOLD_DOWN: Span = Span::from_secs(2);

#[derive(Default)]
pub struct CpuOverload {
    pub backlog: Backlog,
    pub suspension: Suspension,
    /// The share of its time for which the lane has lately been busy.
    pub busy: f64,
    /// A sibling has failed or has only just returned, so its callers may be here.
    pub is_standing_in: bool,
    overflows: u64,
    overloaded_until: Instant,
    held_down_until: Instant,
    video: VideoShedding,
    video_trial_ends: Instant,
    dropped: u64,
}

impl CpuOverload {
    /// Whether relay `me` drops a packet of media to save the work of sending it. The video that its own callers sent,
    /// or were sent, before they could be told to slow down is carried.
    pub fn drops(&self, &Packet { header, via, .. }: &Packet, me: RelayId) -> bool {
        let (true, Address::Caller(leg, location)) = (self.is_on(), header.to) else { return false };
        let is_transit = via != me && location.edge != me;
        let is_video_dropped = || match header.class {
            _ if self.video.drops(leg.call) => true,
            TrafficClass::Video => is_transit && self.sheds(leg.call, false),
            TrafficClass::BestEffort => is_transit,
            class => class == TrafficClass::VideoProtection,
        };
        header.kind == Kind::Video && is_video_dropped() || self.suspension.has_call(leg.call)
    }

    /// Whether this call's video is limited to the minimum for lack of CPU time, given whether it has `lost_its_edge`.
    pub fn sheds(&self, call: CallId, lost_its_edge: bool) -> bool {
        self.video.limits(call, self.is_standing_in.then_some(lost_its_edge))
    }

    /// Whether load is being shed, or was so recently that the overload may return.
    pub fn is_recent(&self, now: Instant) -> bool {
        now < self.held_down_until
    }

    /// Whether load is being shed.
    pub fn is_on(&self) -> bool {
        self.video.level > 0.0
    }

    /// Whether the lane is short of CPU time, as it tells its senders.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overloaded_until
    }

    /// The lane's figures, for operators.
    pub fn report(&self, now: Instant) -> LaneLoad {
        LaneLoad {
            busy: self.busy,
            wait_ms: self.backlog.wait.as_millis_f64(),
            overflows: self.overflows,
            overloaded: self.is_overloaded(now),
            suspended: self.suspension.percent / 100.0,
        }
    }

    /// Takes the count of all datagrams that have been dropped because the lane's queue was full.
    pub fn note_overflows(&mut self, now: Instant, overflows: u64, endpoint: &mut Endpoint) {
        if std::mem::replace(&mut self.overflows, overflows) != overflows {
            self.declare(now, endpoint);
        }
    }

    /// Ends a turn, and samples the backlog if that is due. Returns it if other calls' video is now limited.
    /// `dropped` counts all packets that the switch has [dropped](Self::drops).
    pub fn review(&mut self, now: Instant, dropped: u64, endpoint: &mut Endpoint) -> Option<Span> {
        let (sample, before) = (self.backlog.end_turn(now)?, self.video.level);
        let is_dropping = std::mem::replace(&mut self.dropped, dropped) != dropped;
        if !self.video.is_all_dropped() {
            self.video_trial_ends = now + VIDEO_TRIAL;
        } else if self.suspension.percent > 0.0 || !is_dropping || now >= self.video_trial_ends {
            let suspended = self.suspension.percent;
            self.suspension.review(now, sample, self.busy);
            self.suspension.resumed_since(suspended).for_each(|slot| endpoint.resume(now, slot));
        }
        if self.suspension.percent == 0.0 {
            self.video.review(sample);
        }
        if sample.backlog.min(sample.before) >= STANDING || self.suspension.percent > 0.0 {
            self.declare(now, endpoint);
        }
        if self.is_on() {
            self.held_down_until = now + HOLD_DOWN;
        }
        // Handshakes come in bursts, as when every caller replaces a dead standby, and must give way before video does.
        if sample.backlog > video::TARGET {
            endpoint.defer_hellos(now + LOOK * 2);
        }
        (self.video.level.min(100.0) != before.min(100.0)).then_some(sample.backlog)
    }

    fn declare(&mut self, now: Instant, endpoint: &mut Endpoint) {
        self.overloaded_until = now + SAID_FOR;
        endpoint.note_overload(self.overloaded_until);
    }
}

#[cfg(test)]
mod tests;
