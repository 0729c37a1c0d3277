//! A pair's reservation for the video that it sends. TURN does not say what a client will send. So unless its user name
//! does, video is asked for when it is seen. It follows the rate as that of a party by ICE does, and is given back when it
//! has stopped. While the edge allows less than the client sends, its media passes ICE's shaper too, so that whole frames get
//! through and its estimator slows down.

use party::{Follower, Shaper};
use rtp::VIDEO_MEMORY;
use wire::access::{VideoRequest, VideoStatus};
use wire::{Bucket, Instant, Rate, Span, VideoRate};

use crate::Terms;
use crate::users::{Permit, Quota};

/// Video that is this far ahead of its reservation has outgrown it. A key frame is a fifth of a second of the stream.
const LONGEST_BURST: Span = Span::from_millis(400);

/// The same for data that is not RTP, and so has no key frames.
const LONGEST_BURST_OF_DATA: Span = Span::from_millis(20);

/// What an edge lets by is at least this rate, as best effort, and this much of it or of the reservation at once.
const TOLERATED: (Rate, Span) = (Rate::from_kbps(320), Span::from_millis(500));

/// Video waits for an answer for no longer than this. It would be late.
const LONGEST_WAIT: Span = Span::from_millis(300);

#[repr(C)]
pub struct Video {
    /// There is none unless the client is held back, or has just been.
    pub shaper: Option<Box<Shaper>>,
    follower: Follower,
    terms: Terms,
    /// What the edge last said was reserved.
    reserved: VideoRate,
    ahead: Bucket,
    /// What has gone to the edge since that.
    passed: Bucket,
    /// When it last asked for what it had seen.
    asked: Instant,
    is_held: bool,
    last_packet: Instant,
    /// Its unit of the user's quota, held from the first packet until the reservation ends.
    permit: Option<Permit>,
}

impl Video {
    /// A packet of audio needs only so many of its first bytes.
    pub const BYTES_FOR_AUDIO: usize = std::mem::offset_of!(Self, follower);

    /// It begins by asking for the video in its `terms`, if it may use a `quota` and that has room.
    pub fn new(now: Instant, terms: Terms, quota: Option<Quota>) -> Self {
        let permit = quota.filter(|_| terms.video > Some(VideoRate::NONE)).and_then(Quota::take);
        let first = terms.video.filter(|_| permit.is_some()).unwrap_or_default();
        let (follower, reserved) = (Follower::new(now, first), VideoRate::NONE);
        Self {
            follower,
            terms,
            reserved,
            ahead: Bucket::default(),
            passed: Bucket::default(),
            asked: Instant(0),
            shaper: None,
            is_held: false,
            last_packet: now,
            permit,
        }
    }

    /// Asks for the video in its terms, if an invitation opened the call without that. Says whether it has.
    pub fn ask_for_terms(&mut self, now: Instant, quota: Quota) -> bool {
        let Some(video) = self.terms.video.filter(|&it| it > self.request().video) else { return false };
        let may = self.acquire(now, quota);
        if may {
            self.follower.resume(now, video);
        }
        may
    }

    /// Begins with what a former holder of its address had `reserved`.
    pub fn resume(&mut self, now: Instant, reserved: VideoRate, quota: Quota) {
        (self.reserved, self.permit) = (reserved, reserved.is_some().then(|| quota.take_anyway()));
        self.follower = Follower::new(now, reserved);
    }

    pub fn reserved(&self) -> VideoRate {
        self.reserved
    }

    pub fn request(&self) -> VideoRequest {
        self.follower.request()
    }

    /// Notes that the client sends video. Returns false if a reservation would exceed the user's `quota`.
    pub fn acquire(&mut self, now: Instant, quota: Quota) -> bool {
        self.last_packet = now;
        self.permit = self.permit.take().or_else(|| quota.take());
        self.permit.is_some()
    }

    /// Counts a `packet` on an admitted call, and says whether there is a new request.
    pub fn on_packet(&mut self, now: Instant, packet: &[u8]) -> bool {
        let has_asked = self.follow(now, packet);
        if has_asked {
            self.asked = now;
        }
        has_asked
    }

    fn follow(&mut self, now: Instant, packet: &[u8]) -> bool {
        let bytes = packet.len();
        // The usual limit is the same for every client, so it is no guess at the first rate.
        if self.reserved < VideoRate::LEAST {
            return self.follower.on_packet(now, bytes, false, self.terms.video.unwrap_or(VideoRate::USUAL));
        }
        let burst = if rtp::Header::of(packet).is_some() { LONGEST_BURST } else { LONGEST_BURST_OF_DATA };
        let has_outgrown = !self.ahead.take(now, bytes, self.reserved.payload(), burst);
        self.follower.on_packet(now, bytes, has_outgrown, self.terms.video_limit())
    }

    /// Whether a packet of so many `bytes` should wait for the answer to a request, since the edge would drop it now, or since it
    /// `is_behind` one that waits.
    pub fn must_wait(&mut self, now: Instant, bytes: usize, is_behind: bool) -> bool {
        let rate = self.reserved.payload().max(TOLERATED.0);
        let is_asking = self.follower.is_asking() && now < self.asked + LONGEST_WAIT;
        let fits = !(is_asking && is_behind) && self.passed.take(now, bytes, rate, TOLERATED.1);
        is_asking && !fits
    }

    /// Whether its last request was granted in full, once that is known.
    pub fn is_granted(&self) -> Option<bool> {
        (!self.follower.is_asking()).then(|| !self.follower.is_refused())
    }

    /// Whether video is dropped. Before the first answer it is sent, and the edge carries it as best effort.
    pub fn is_refused(&self) -> bool {
        self.follower.is_refused() && !self.reserved.is_some()
    }

    /// Gives the reservation back if video has stopped, and says whether there is a new request.
    pub fn review(&mut self, now: Instant) -> bool {
        if now < self.last_packet + VIDEO_MEMORY {
            return false;
        }
        self.permit = None;
        let is_held = self.request().video.is_some();
        if is_held {
            self.follower.resume(now, VideoRate::NONE);
        }
        is_held
    }

    /// When a packet in its shaper is next due. One that is no longer needed is freed.
    pub fn shaper_deadline(&mut self) -> Instant {
        let deadline = self.shaper.as_ref().map_or(Instant::NEVER, |it| it.deadline());
        self.shaper.take_if(|_| !self.is_held && deadline == Instant::NEVER);
        deadline
    }

    /// Takes the edge's `status`, and the `delay` to the other party. Says what came of it.
    pub fn on_status(&mut self, now: Instant, status: VideoStatus, delay: Span) -> Option<Outcome> {
        let outcome = self.take_reservation(now, status);
        self.is_held = status.reserved.is_some() && self.follower.is_held_by(status);
        if self.is_held || self.shaper.is_some() {
            let shaper = self.shaper.get_or_insert_default();
            shaper.set_path_delay(delay, self.terms.deadline);
            shaper.set_rate(status.allowed.video, !self.is_held);
        }
        outcome
    }

    fn take_reservation(&mut self, now: Instant, status: VideoStatus) -> Option<Outcome> {
        let (before, was_open) =
            (std::mem::replace(&mut self.reserved, status.reserved), self.follower.is_asking());
        if self.reserved != before {
            (self.ahead, self.passed) = Default::default();
        }
        if self.reserved > before && (!was_open || self.reserved > self.request().video) {
            // The far edge may have reserved what the terms say, though the user has no quota left for it.
            let may_keep = self.permit.is_some() || self.terms.video.is_none();
            self.last_packet = now;
            self.follower.resume(now, if may_keep { self.reserved } else { VideoRate::NONE });
            return Some(Outcome::Inherited);
        }
        self.follower.on_status(now, status);
        (was_open && !self.follower.is_asking() && self.follower.is_refused()).then_some(Outcome::Refused)
    }
}

pub enum Outcome {
    Refused,
    /// The call has been given more than it had asked for, and there is a new request.
    Inherited,
}
