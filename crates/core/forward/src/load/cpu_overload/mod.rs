//! CPU overload control: the one place that decides what a lane does when it has more work than time.
//!
//! Every answer makes less work, and each begins only if those before it are not enough:
//!
//! | the backlog | the lane |
//! |---|---|
//! | stands, or the socket overflows | says so in its acknowledgements, so that both ends of each trunk repair less, and callers' audio is bundled. It drops unread what is too old |
//! | passes 20 ms | tells at once the callers that have yet to hear of it |
//! | passes 40 ms at TURN's socket | drops the checks of new parties there |
//! | passes 60 ms | defers handshakes |
//! | passes 90 ms | reads its own callers' input before that of guests |
//! | passes 90 ms, and grows | drops replayed video, limits calls' video to the minimum, and then drops it |
//! | passes 130 ms, with all video dropped | suspends whole calls, the newest first, and drops their datagrams unread, and those of new calls |
//!
//! `backlog` and `rush` measure, `video` and `suspension` choose what to shed, and `gate` drops datagrams unread, or puts
//! them in the `guest_queue`.

mod backlog;
mod gate;
mod guest_queue;
mod rush;
mod suspension;
mod video;

use trunk::Endpoint;
use wire::{Address, CallId, Instant, Kind, RelayId, Span, TrafficClass};

use self::backlog::{Backlog, LOOK, Sample, TOO_OLD};
use self::guest_queue::GuestQueue;
use self::rush::Rush;
use self::suspension::Suspension;
use self::video::{SPARED_UNTIL, VideoShedding};
use super::BUSY_EVERY;
use crate::LaneLoad;
use crate::switch::Packet;

/// A lane is overloaded while its backlog stands, or its socket overflows. It says so for this long afterwards, so that
/// a sender hears it with every report of what was dropped.
const SAID_FOR: Span = Span::from_millis(300);

/// From this backlog on, callers are told of the overload without waiting for their turns. They would otherwise probe and
/// resend, which doubles the input, and then flee.
const ANNOUNCED_FROM: Span = Span::from_millis(20);

/// A lane that is less busy than this takes as many callers again without a backlog.
const BUSY_FOR_A_RUSH: f64 = 0.3;

/// If there is video to drop, that has this long to show whether it is enough, before any call is suspended.
const VIDEO_TRIAL: Span = Span::from_millis(120);

/// Shedding hides the load that caused it. It takes this long for the senders to speed up again and be measured.
pub(super) const HOLD_DOWN: Span = Span::from_secs(2);

#[derive(Default)]
pub struct CpuOverload {
    pub backlog: Backlog,
    pub suspension: Suspension,
    pub guest_queue: GuestQueue,
    rush: Rush,
    /// The count of all callers that have failed over from other sites, and any rush of those.
    pub guests: u64,
    guests_rush: Rush,
    /// The share of its time for which the lane has lately been busy.
    busy: f64,
    /// It has been overloaded since that was measured.
    was_overloaded: bool,
    /// A sibling has failed or has only just returned, so its callers may be here.
    pub is_standing_in: bool,
    /// It has callers, and none with video. So shedding video would gain little.
    pub has_only_audio: bool,
    /// How long embedded parties' input waited in the last turn, if that left some unread. It may be no call's.
    pub embedded_wait: Span,
    overflows: u64,
    overflowed_until: Instant,
    overloaded_until: Instant,
    /// All callers have been told of the present overload.
    is_announced: bool,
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
        self.video.limits(call, (self.is_standing_in || self.rush.since.is_some()).then_some(lost_its_edge))
    }

    /// Whether load is being shed or is about to be, or was so recently that the overload may return.
    pub fn is_recent(&self, now: Instant) -> bool {
        now < self.held_down_until
    }

    /// Whether load is being shed.
    pub fn is_on(&self) -> bool {
        self.video.level > 0.0 || self.suspension.percent > 0.0
    }

    /// Whether so much is that the kernel may drop all of stock clients' video.
    pub fn filters_video(&self) -> bool {
        self.video.is_filtered
    }

    /// Whether that costs more than the callers of a rush.
    pub fn sheds_own_calls(&self) -> bool {
        self.is_on() && !self.spares_own_calls()
    }

    /// Whether it costs whole calls of those.
    pub fn suspends_own_calls(&self) -> bool {
        self.suspension.percent > 0.0 && !self.spares_own_calls()
    }

    /// Whether a rush of guests bears all the shedding. A sibling's callers keep their audio while any call has video.
    fn spares_own_calls(&self) -> bool {
        self.guests_rush.since.is_some() && self.video.level <= SPARED_UNTIL
    }

    /// Whether the lane is short of CPU time, as it tells its senders.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overloaded_until
    }

    /// How long its input waits, if it is overloaded.
    pub fn wait_if_overloaded(&self, now: Instant) -> Option<Span> {
        self.is_overloaded(now).then(|| self.backlog.latest_wait().min(TOO_OLD))
    }

    /// Takes a reading of how busy the lane is, and returns whether it has been overloaded since the last.
    ///
    /// The reading leaves out some work, and some of the wait for a core. But while a lane is behind it has no time to spare.
    pub fn note_busy(&mut self, share: f64) -> bool {
        let behind = std::mem::take(&mut self.backlog.behind).as_millis_f64() / BUSY_EVERY.as_millis_f64();
        self.busy = if self.suspension.percent > 0.0 { share.max(behind.min(1.0)) } else { share };
        std::mem::take(&mut self.was_overloaded)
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
            self.overflowed_until = now + SAID_FOR;
            self.declare(now, endpoint);
        }
    }

    /// Takes the count of all legs that the lane has `resumed`, and that of its `callers`. A busy lane says that it is
    /// overloaded as soon as a rush begins. Later its own callers would hear that too late, and flee too.
    pub fn note_arrivals(&mut self, now: Instant, resumed: u64, callers: u64, endpoint: &mut Endpoint) {
        self.guests_rush.note(now, self.guests, callers);
        if self.rush.note(now, resumed, callers) && self.busy >= BUSY_FOR_A_RUSH {
            self.declare(now, endpoint);
        }
    }

    /// Ends a turn, and samples the backlog if that is due. Returns it if other calls' video is now limited.
    /// `dropped` counts all packets that the switch has [dropped](Self::drops).
    pub fn review(&mut self, now: Instant, dropped: u64, endpoint: &mut Endpoint) -> Option<Span> {
        if self.backlog.is_standing(now) || self.suspension.percent > 0.0 {
            self.declare(now, endpoint);
        }
        self.is_announced &= self.is_overloaded(now);
        if self.wait_if_overloaded(now) >= Some(ANNOUNCED_FROM)
            && !std::mem::replace(&mut self.is_announced, true)
        {
            endpoint.announce_overload(now);
        }
        // An acknowledgement that the socket has dropped is as late as can be.
        endpoint.note_wait(if now < self.overflowed_until { TOO_OLD } else { self.backlog.latest_wait() });
        self.was_overloaded |= self.is_overloaded(now);
        let (sample, before) = (self.backlog.end_turn(now)?, self.video.level);
        let is_dropping = std::mem::replace(&mut self.dropped, dropped) != dropped;
        self.shed(now, sample, is_dropping);
        self.video.review_filter();
        // Admitted calls have the benefit of the doubt that it was only a stall. New ones do not.
        if self.is_on() || sample.backlog >= video::FROM && sample.is_growing {
            self.held_down_until = now + HOLD_DOWN;
        }
        // Handshakes come in bursts, as when every caller replaces a dead standby, and must give way before video does.
        if sample.backlog > video::TARGET {
            endpoint.defer_hellos(now + LOOK * 2);
        }
        (self.video.level.min(100.0) != before.min(100.0)).then_some(sample.backlog)
    }

    /// Moves one step up or down: video first, and then whole calls.
    fn shed(&mut self, now: Instant, sample: Sample, is_dropping_video: bool) {
        let (is_video_gone, suspends) = (self.video.is_all_dropped(), self.suspension.percent > 0.0);
        if !is_video_gone {
            self.video_trial_ends = now + VIDEO_TRIAL;
        }
        let is_audios_turn = self.has_only_audio && !self.spares_own_calls()
            || is_video_gone
                && (suspends
                    || self.suspension.is_recent()
                    || !is_dropping_video
                    || now >= self.video_trial_ends);
        if is_audios_turn && (self.rush.since.is_none() || self.suspension.is_by_age()) {
            // If video has been dropped meanwhile, the mean is out of date.
            let is_true = self.has_only_audio && !suspends && self.suspension.is_mostly_stock;
            let mean = if is_true { sample.mean_growth } else { f64::MIN };
            let sample = Sample { growth: sample.growth.max(mean), ..sample };
            self.suspension.review(now, sample, self.busy, self.guest_queue.own_wait());
        } else {
            let rush = self.rush.since.filter(|_| is_audios_turn || self.spares_own_calls());
            self.suspension.review_rush(now, sample, rush);
        }
        if is_video_gone && self.suspension.percent > 0.0 || self.suspension.is_by_age() {
            return self.video.drop_all();
        }
        let most = if self.spares_own_calls() { SPARED_UNTIL } else { f64::MAX };
        self.video.review(sample);
        self.video.level = self.video.level.min(most);
    }

    fn declare(&mut self, now: Instant, endpoint: &mut Endpoint) {
        (self.overloaded_until, self.was_overloaded) = (now + SAID_FOR, true);
        endpoint.note_overload(self.overloaded_until);
    }
}

#[cfg(test)]
mod tests;
