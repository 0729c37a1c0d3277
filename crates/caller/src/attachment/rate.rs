//! The party's video rate: what it asks its edge to reserve, and what it is told that it may send.

use wire::VideoRate;
use wire::access::{AllowedVideo, VideoRequest, VideoStatus};

use crate::event::{Event, Events};

/// The request that goes in each `Attach`, and what the owner was last told.
pub struct Video {
    /// The token's limit.
    pub limit: VideoRate,
    /// Once it is answered it names what is reserved, so that a new edge does not take up a refused increase.
    pub request: VideoRequest,
    /// The owner waits for the answer. That to the first request is admission itself.
    is_unanswered: bool,
    /// As the edge last said, and as the owner was last told.
    allowed: Option<AllowedVideo>,
    told: Option<AllowedVideo>,
}

impl Video {
    /// A party that begins at `wanted`, or else at its `limit`.
    pub fn new(limit: VideoRate, wanted: Option<VideoRate>) -> Self {
        let video = wanted.map_or(limit, |wanted| wanted.min(limit));
        let request = VideoRequest { number: 0, video, is_joint: false };
        Self { limit, request, is_unanswered: false, allowed: None, told: None }
    }

    /// Replaces the last request, which will get no answer if it has had none.
    pub fn want(&mut self, video: VideoRate, is_joint: bool) {
        self.request = VideoRequest { number: self.request.number.wrapping_add(1), video, is_joint };
        self.is_unanswered = true;
    }

    /// Whether `status` answers the latest request.
    pub fn is_answered_by(&self, status: &VideoStatus) -> bool {
        status.answered == Some(self.request.number)
    }

    /// Takes in the edge's word.
    pub fn handle_status(&mut self, status: VideoStatus, events: &mut Events) {
        self.allowed = Some(status.allowed);
        if !self.is_answered_by(&status) {
            return;
        }
        let wanted = std::mem::replace(&mut self.request.video, status.reserved);
        self.request.is_joint = false;
        if std::mem::take(&mut self.is_unanswered) {
            let is_granted = status.reserved >= wanted;
            events.push_back(if is_granted {
                Event::VideoGranted(wanted)
            } else {
                Event::VideoRefused(wanted)
            });
        }
    }

    /// What the edge allows, once the call is admitted.
    pub fn allowed_by_edge(&self) -> Option<AllowedVideo> {
        self.allowed
    }

    /// Tells the owner what it may send, if that has changed.
    pub fn announce(&mut self, allowed: AllowedVideo, events: &mut Events) {
        if self.told.replace(allowed) != Some(allowed) {
            events.push_back(Event::Rate(allowed));
        }
    }
}
