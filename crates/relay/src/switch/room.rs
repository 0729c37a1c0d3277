//! What is left for spare frames, on a link after all that was admitted.

use wire::{Bucket, Header, Instant, Kind, MAX_HEADER, Rate, Span};

/// Spare frames may fill it to this share, and queue this long: too little to be taken for congestion.
/// Audio is the last to yield.
const SPARE_FILL: f64 = 0.97;
const SPARE_VIDEO_QUEUE: Span = Span::from_millis(12);
const SPARE_AUDIO_QUEUE: Span = Span::from_millis(25);

/// The share is only an estimate, so a debt beyond this is forgiven.
const QUEUE_MEMORY: Span = Span::from_millis(30);

/// A frame's headers and those of its datagram, as a rule.
const OVERHEAD: usize = MAX_HEADER + 70;

#[derive(Default)]
pub(crate) struct Room {
    rate: Rate,
    bucket: Bucket,
}

impl Room {
    pub fn resize(&mut self, capacity: Rate) {
        self.rate = capacity.scaled(SPARE_FILL);
    }

    /// Whether a frame may go. One that was admitted always may.
    pub fn fits(&self, now: Instant, header: &Header) -> bool {
        let allowed = if header.kind == Kind::Video { SPARE_VIDEO_QUEUE } else { SPARE_AUDIO_QUEUE };
        !header.spare || self.bucket.debt(now) < allowed
    }

    pub fn spend(&mut self, now: Instant, body: &[u8]) {
        self.bucket.charge(now, body.len() + OVERHEAD, self.rate, QUEUE_MEMORY);
    }
}
