//! Rate limit on new connections from one source.

use std::hash::{BuildHasher, RandomState};

use wire::{Bucket, Instant, Rate, Span};

use super::Source;

/// 100 connections a second after a burst of 200, as from a large proxy behind one NAT. Each is charged as one
/// byte. Their TLS handshakes take about a twentieth of a core.
const RATE: Rate = Rate(100 * 8);
const BURST: Span = Span::from_secs(2);

/// Number of token buckets. Sources are mapped to them by a keyed hash, so that a flood of sources takes no more
/// memory.
const BUCKETS: usize = 4_096;

pub(super) struct RateLimit {
    buckets: Vec<Bucket>,
    hasher: RandomState,
}

impl RateLimit {
    pub fn new() -> Self {
        Self { buckets: vec![Bucket::default(); BUCKETS], hasher: RandomState::new() }
    }

    pub fn admit(&mut self, now: Instant, source: Source) -> bool {
        self.buckets[self.hasher.hash_one(source) as usize % BUCKETS].take(now, 1, RATE, BURST)
    }
}
