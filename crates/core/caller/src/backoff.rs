//! Exponential backoff.

use wire::{Instant, Span};

/// When to try something next.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backoff {
    pub at: Instant,
    tries: u8,
}

impl Backoff {
    /// The first try is at `at`.
    pub fn starting(at: Instant) -> Self {
        Self { at, tries: 0 }
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.at
    }

    pub fn was_tried(&self) -> bool {
        self.tries > 0
    }

    /// Records a try. The pause after it doubles each time, from `pauses[0]` up to `pauses[1]`.
    pub fn tried(&mut self, now: Instant, pauses: [Span; 2]) {
        self.at = now + (pauses[0] * (1 << self.tries.min(16))).min(pauses[1]);
        self.tries = self.tries.saturating_add(1);
    }
}
