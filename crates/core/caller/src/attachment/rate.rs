//! The party's video rate: what it requests from its edge, and what it is allowed to send.

use wire::access::{AllowedVideo, VideoRequest, VideoStatus};
use wire::{Instant, Span, VideoRate};

use crate::event::{Event, Events};

/// The owner is told of packets over its rate at most this often.
const OVER_RATE_EVERY: Span = Span::from_secs(1);

/// The request that goes in each `Attach`, and what the owner was last told.
pub struct Video {
    /// The token's limit.
    pub limit: VideoRate,
    /// After the answer it names the reserved rate, so that a new edge does not retry a refused increase.
    pub request: VideoRequest,
    /// The owner is waiting for an answer. The answer to the first request is admission itself.
    is_unanswered: bool,
    /// The allowed rate as the edge last reported it, and as the owner was last told it.
    allowed: Option<AllowedVideo>,
    told: Option<AllowedVideo>,
    /// The present edge's count of packets over the rate.
    over_rate_at_edge: u32,
    /// Packets over the rate, there or here, that are not yet reported to the owner, and the time of the next report.
    over_rate: u32,
    next_report: Instant,
}

impl Video {
    /// A party that begins at `wanted`, or else at its `limit`.
    pub fn new(limit: VideoRate, wanted: Option<VideoRate>) -> Self {
        let video = wanted.map_or(limit, |wanted| wanted.min(limit));
        let request = VideoRequest { number: 0, video, is_joint: false, receivable: None };
        Self {
            limit,
            request,
            is_unanswered: false,
            allowed: None,
            told: None,
            over_rate_at_edge: 0,
            over_rate: 0,
            next_report: Instant(0),
        }
    }

    /// Replaces the last request, which will get no answer if it has had none.
    pub fn want(&mut self, video: VideoRate, is_joint: bool) {
        self.request =
            VideoRequest { number: self.request.number.wrapping_add(1), video, is_joint, ..self.request };
        self.is_unanswered = true;
    }

    /// Whether `status` answers the latest request.
    pub fn is_answered_by(&self, status: &VideoStatus) -> bool {
        status.answered == Some(self.request.number)
    }

    /// Handles the video part of the edge's status.
    pub fn handle_status(&mut self, status: VideoStatus, events: &mut Events) {
        self.allowed = Some(status.allowed);
        let before = std::mem::replace(&mut self.over_rate_at_edge, status.over_rate);
        self.note_over_rate(status.over_rate.saturating_sub(before));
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

    /// Resets the edge's count, since a new edge starts from zero.
    pub fn on_new_edge(&mut self) {
        self.over_rate_at_edge = 0;
    }

    /// Counts more packets that were over the rate. Any code that drops a packet for that reason must call this.
    pub fn note_over_rate(&mut self, packets: u32) {
        self.over_rate = self.over_rate.saturating_add(packets);
    }

    /// What the edge allows, once the call is admitted.
    pub fn allowed_by_edge(&self) -> Option<AllowedVideo> {
        self.allowed
    }

    /// Tells the owner what it may send, if that has changed, and what it has sent beyond that.
    pub fn announce(&mut self, now: Instant, allowed: AllowedVideo, events: &mut Events) {
        if self.told.replace(allowed) != Some(allowed) {
            events.push_back(Event::Rate(allowed));
        }
        if self.over_rate > 0 && now >= self.next_report {
            self.next_report = now + OVER_RATE_EVERY;
            events.push_back(Event::OverRate { packets: std::mem::take(&mut self.over_rate) });
        }
    }
}
