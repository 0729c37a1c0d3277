//! A pair's reservation for the video that it sends. TURN does not say what a client will send, so video is asked for
//! when it is seen, and given back when it has stopped.

use rtp::{Reservation, VIDEO_MEMORY};
use wire::access::VideoStatus;
use wire::{Instant, VideoRate};

use crate::users::{Permit, Quota};

#[derive(Default)]
pub struct Video {
    pub reservation: Reservation,
    last_packet: Instant,
    /// Its unit of the user's quota, held from the first packet until the reservation ends.
    permit: Option<Permit>,
}

impl Video {
    /// Notes a packet of video. Returns false if a reservation would exceed the user's `quota`.
    pub fn on_packet(&mut self, now: Instant, quota: Quota) -> bool {
        self.last_packet = now;
        self.permit = self.permit.take().or_else(|| quota.take());
        self.permit.is_some()
    }

    /// Whether video is dropped. Before the first answer it is sent, and the edge carries it as best effort.
    pub fn is_refused(&self) -> bool {
        self.reservation.retry_at().is_some()
    }

    /// Brings the request up to date with what is being sent, and says whether it has changed.
    pub fn review(&mut self, now: Instant) -> bool {
        self.permit.take_if(|_| now >= self.last_packet + VIDEO_MEMORY);
        let is_wanted = self.permit.is_some() && self.reservation.retry_at().is_none_or(|until| now >= until);
        let video = if is_wanted { VideoRate::USUAL } else { VideoRate::NONE };
        let has_changed = self.reservation.request().video != video;
        if has_changed {
            self.reservation.ask(video);
        }
        has_changed
    }

    /// Takes the edge's status, and says whether that is a refusal of the request.
    pub fn on_status(&mut self, now: Instant, status: VideoStatus) -> bool {
        self.reservation.request().video.is_some()
            && self.reservation.on_status(now, status)
            && self.is_refused()
    }
}
