//! A pair's reservation for the video that it sends. TURN does not say what a client will send, so video is asked for
//! when it is seen, follows the rate as that of a party by ICE does, and is given back when it has stopped.

use party::Follower;
use rtp::VIDEO_MEMORY;
use wire::access::{VideoRequest, VideoStatus};
use wire::{Bucket, Instant, Span, VideoRate};

use crate::users::{Permit, Quota};

/// Video that is this far ahead of its reservation has outgrown it. A key frame is a fifth of a second of the stream.
const LONGEST_BURST: Span = Span::from_millis(400);

pub struct Video {
    follower: Follower,
    /// The most that its credential allows, and what the edge last said was reserved.
    limit: VideoRate,
    reserved: VideoRate,
    ahead: Bucket,
    last_packet: Instant,
    /// Its unit of the user's quota, held from the first packet until the reservation ends.
    permit: Option<Permit>,
}

impl Video {
    pub fn new(now: Instant, limit: VideoRate) -> Self {
        let (follower, reserved) = (Follower::new(now, VideoRate::NONE), VideoRate::NONE);
        Self { follower, limit, reserved, ahead: Bucket::default(), last_packet: now, permit: None }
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

    /// Counts a packet of so many `bytes` on an admitted call, and says whether there is a new request.
    pub fn on_packet(&mut self, now: Instant, bytes: usize) -> bool {
        // The limit is the same for every client unless the backend sets one, so it is no guess at the first rate.
        if self.reserved < VideoRate::LEAST {
            return self.follower.on_packet(now, bytes, false, self.limit.min(VideoRate::USUAL));
        }
        let has_outgrown = !self.ahead.take(now, bytes, self.reserved.payload(), LONGEST_BURST);
        self.follower.on_packet(now, bytes, has_outgrown, self.limit)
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

    /// Takes the edge's status, and says what came of it.
    pub fn on_status(&mut self, now: Instant, status: VideoStatus) -> Option<Outcome> {
        let (before, was_open) =
            (std::mem::replace(&mut self.reserved, status.reserved), self.follower.is_asking());
        if self.reserved != before {
            self.ahead = Bucket::default();
        }
        if self.reserved > before && (!was_open || self.reserved > self.request().video) {
            self.last_packet = now;
            self.follower.resume(now, self.reserved);
            return Some(Outcome::Inherited);
        }
        self.follower.on_status(now, status);
        (was_open && !self.follower.is_asking() && self.follower.is_refused()).then_some(Outcome::Refused)
    }
}

pub enum Outcome {
    Refused,
    /// The call has taken over more than it had asked for, and that is now its request.
    Inherited,
}
