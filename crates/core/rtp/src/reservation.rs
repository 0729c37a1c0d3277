//! The reservation for a stock client's video. The client can't ask for one, so its relay asks for what it sees.

use wire::access::{VideoRequest, VideoStatus};
use wire::{Instant, Span, VideoRate};

/// The wait after a refusal, as for a refused call.
const RETRY: Span = Span::from_secs(5);

/// The latest request to the edge, and its answer.
#[derive(Default)]
pub struct Reservation {
    request: VideoRequest,
    reserved: Option<VideoRate>,
    /// Set by a refusal, and cleared by a grant.
    retry_at: Option<Instant>,
}

impl Reservation {
    /// One that begins by asking for `video`.
    pub fn of(video: VideoRate) -> Self {
        Self { request: VideoRequest { video, ..VideoRequest::default() }, ..Self::default() }
    }

    /// What the next attach must ask for.
    pub fn request(&self) -> VideoRequest {
        self.request
    }

    /// What is reserved, or nothing while a request is open.
    pub fn reserved(&self) -> Option<VideoRate> {
        self.reserved
    }

    /// After a refusal: when more may be asked for again.
    pub fn retry_at(&self) -> Option<Instant> {
        self.retry_at
    }

    /// Makes a new request.
    pub fn ask(&mut self, video: VideoRate) {
        self.request = VideoRequest { number: self.request.number.wrapping_add(1), video, ..self.request };
        self.reserved = None;
    }

    /// Asks for the `video` that was reserved at another edge, whatever this one has refused before.
    pub fn resume(&mut self, video: VideoRate) {
        self.ask(video);
        self.retry_at = None;
    }

    /// Takes the edge's status, and says whether that answers the request.
    pub fn on_status(&mut self, now: Instant, status: VideoStatus) -> bool {
        let is_answer = status.answered == Some(self.request.number);
        if is_answer {
            self.reserved = Some(status.reserved);
            self.retry_at = (status.reserved < self.request.video).then_some(now + RETRY);
        }
        is_answer
    }
}
