//! A token-bucket shaper, which keeps the network's own queue short.

use wire::{Instant, Rate, Span};

/// The burst that a shaper lets into the network. It fits in the shallowest queues in use, which hold about 10 ms.
const BURST: Span = Span::from_millis(5);

/// On a slow link a burst is still one full datagram, unless that takes longer than this.
const LONGEST_BURST: Span = Span::from_millis(25);
const LEAST_BURST_BYTES: u64 = 1_500;

/// The burst where a slow link drops what is sent together.
const SHALLOW_BURST: Span = Span::from_millis(2);

/// Most credit that the shaper keeps when its thread runs late, so that a stall does not cost throughput.
const MOST_CREDIT: Span = Span::from_millis(30);

/// The cap on the debt, in bursts. Acknowledgements are sent whatever the debt, and must not block a link for long.
const MOST_DEBT: i64 = 4;

/// Debt is kept in millionths of a bit, so that a rate times microseconds needs no rounding.
const UNITS_PER_BYTE: u64 = 8_000_000;

/// Limits traffic to a rate. It has no limit until it is given one.
#[derive(Default)]
pub struct Shaper {
    rate: Option<Rate>,
    /// What has been sent ahead of the rate.
    debt: i64,
    burst: i64,
    updated: Instant,
    /// Packets are waiting for it.
    is_backlogged: bool,
    /// The network's queue may hold no more than one small packet.
    pub is_shallow: bool,
}

impl Shaper {
    pub fn set_rate(&mut self, now: Instant, rate: Rate) {
        self.refill(now);
        let least = ((LEAST_BURST_BYTES * UNITS_PER_BYTE) as i64).min(units(rate, LONGEST_BURST));
        self.burst = if self.is_shallow { units(rate, SHALLOW_BURST) } else { units(rate, BURST).max(least) };
        self.rate = Some(rate);
    }

    /// Whether less than so many `bursts` have been sent ahead of the rate.
    pub fn is_within(&mut self, now: Instant, bursts: f32) -> bool {
        self.refill(now);
        self.rate.is_none() || (self.debt as f32) < self.burst as f32 * bursts
    }

    /// When it will be within so many `bursts`.
    pub fn within_at(&self, bursts: f32) -> Instant {
        let excess = (self.debt - (self.burst as f32 * bursts) as i64).max(0).cast_unsigned();
        self.updated + Span(self.rate.map_or(0, |rate| excess.div_ceil(rate.0.max(1))))
    }

    pub fn charge(&mut self, now: Instant, bytes: usize) {
        self.refill(now);
        let most = self.burst * MOST_DEBT + (LEAST_BURST_BYTES * UNITS_PER_BYTE) as i64;
        self.debt = (self.debt + (bytes as u64 * UNITS_PER_BYTE) as i64).min(most);
    }

    pub fn set_backlogged(&mut self, now: Instant, is_backlogged: bool) {
        self.refill(now);
        self.is_backlogged = is_backlogged;
    }

    fn refill(&mut self, now: Instant) {
        if let Some(rate) = self.rate.filter(|_| now > self.updated) {
            let least = if self.is_backlogged { -units(rate, MOST_CREDIT) } else { 0 };
            self.debt = (self.debt - units(rate, now - self.updated)).max(least);
            self.updated = now;
        }
    }
}

/// What `rate` sends in `span`. It saturates far enough from the limit that sums can't overflow.
fn units(rate: Rate, span: Span) -> i64 {
    rate.0.saturating_mul(span.0).min(1 << 58) as i64
}
