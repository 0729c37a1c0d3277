//! A token bucket, for policing and rate limits.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::{Instant, Rate, Span};

/// A token bucket, kept as the moment at which it will be full again.
///
/// The rate and the depth are arguments rather than fields: both often come from shared settings,
/// and an edge holds several buckets for each of its callers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bucket {
    full_at_nanos: u64,
}

impl Bucket {
    /// Takes `bytes` unless the bucket already owes `depth`'s worth of `rate`.
    pub fn take(&mut self, now: Instant, bytes: usize, rate: Rate, depth: Span) -> bool {
        let fits = self.debt(now) < depth;
        if fits {
            self.charge(now, bytes, rate, Span(u64::MAX));
        }
        fits
    }

    /// Takes `bytes` whether or not they are there, but never owes more than `limit`.
    pub fn charge(&mut self, now: Instant, bytes: usize, rate: Rate, limit: Span) {
        let owed = self.full_at_nanos.max(now.0 * 1_000) + nanos_for(bytes, rate);
        self.full_at_nanos = owed.min((now + limit).0.saturating_mul(1_000));
    }

    /// Gives back `bytes` that were taken and not used.
    pub fn refund(&mut self, bytes: usize, rate: Rate) {
        self.full_at_nanos = self.full_at_nanos.saturating_sub(nanos_for(bytes, rate));
    }

    /// How long the bucket needs to fill again.
    pub fn debt(&self, now: Instant) -> Span {
        Instant(self.full_at_nanos / 1_000) - now
    }
}

/// A [`Bucket`] that several threads take from without a lock.
#[derive(Debug, Default)]
pub struct SharedBucket {
    full_at_nanos: AtomicU64,
}

impl SharedBucket {
    /// See [`Bucket::take`].
    pub fn take(&self, now: Instant, bytes: usize, rate: Rate, depth: Span) -> bool {
        let take = |full_at_nanos| {
            let mut bucket = Bucket { full_at_nanos };
            bucket.take(now, bytes, rate, depth).then_some(bucket.full_at_nanos)
        };
        self.full_at_nanos.fetch_update(Relaxed, Relaxed, take).is_ok()
    }

    /// Its present state.
    pub fn get(&self) -> Bucket {
        Bucket { full_at_nanos: self.full_at_nanos.load(Relaxed) }
    }
}

fn nanos_for(bytes: usize, rate: Rate) -> u64 {
    bytes as u64 * 8_000_000_000 / rate.0.max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_passes_its_depth_at_once_and_then_its_rate() {
        let (rate, depth) = (Rate::from_kbps(800), Span::from_millis(100));
        let mut bucket = Bucket::default();
        let mut offer =
            |ms: u64| (0..99).filter(|_| bucket.take(Instant(ms * 1_000), 1_000, rate, depth)).count();
        assert_eq!([offer(0), offer(0), offer(30), offer(5_000)], [10, 0, 3, 10]);
    }
}
