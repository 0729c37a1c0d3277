//! The onset of heavy loss on a link, as when a policer begins to drop.
//!
//! Few frames of video cross such a link whole. The estimator needs an RTT and some tens of milliseconds to find that,
//! which on a long link is too late. So from the first sign in either direction, video is also copied onto its backups,
//! where bandwidth is reserved for it. That lasts until the estimator has had its time.

use wire::{Instant, Span};

/// Inbound loss is heavy at four gaps, if they are one in six datagrams.
pub const HEAVY_GAPS: (u32, u32) = (4, 6);

/// Copies are sent for an RTT plus this.
const ESTIMATORS_TIME: Span = Span::from_millis(150);

/// Loss is an onset only after this long without a sign of it. So a link that stays lossy gets no more copies.
const CALM: Span = Span::from_secs(3);

#[derive(Default)]
pub struct Onset {
    copies_until: Instant,
    calm_from: Instant,
    /// Copies have begun, and the frames just before them are yet to be replayed.
    pub is_news: bool,
}

impl Onset {
    /// Notes a sign of heavy loss on a link with this `rtt`.
    pub fn note_sign(&mut self, now: Instant, rtt: Span) {
        if now >= std::mem::replace(&mut self.calm_from, now + CALM) {
            (self.copies_until, self.is_news) = (now + rtt + ESTIMATORS_TIME, true);
        }
    }

    pub fn wants_copies(&self, now: Instant) -> bool {
        now < self.copies_until
    }
}
