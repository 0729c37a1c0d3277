//! Fair sharing of the rate for peers outside the fleet, for which no capacity is reserved.
//!
//! As in a hierarchical token bucket (Linux's HTB), each active user is assured an equal share, and may borrow
//! what the others leave unused.

use wire::{Bucket, Instant, Rate, Span};

/// The burst allowance of the rate limits: enough for a key frame.
pub const BURST: Span = Span::from_millis(500);

/// A user counts as active in the period in which it has traffic, and in the next.
const PERIOD: Span = Span::from_secs(1);

/// The smallest useful share: a video call in both directions.
const LEAST_SHARE: Rate = Rate::from_kbps(3_000);

/// One user's share of the rate.
#[derive(Default)]
pub struct Share {
    assured: Bucket,
    /// The last period in which it had traffic.
    period: Option<u64>,
}

#[derive(Default)]
pub struct DirectLimit {
    total: Bucket,
    period: u64,
    /// How many users have had traffic in the period before, and in this one.
    active: [u64; 2],
}

impl DirectLimit {
    /// Whether a user's packet may pass, where all users together may have `rate`.
    pub fn take(&mut self, now: Instant, share: &mut Share, bytes: usize, rate: Rate) -> bool {
        self.note_active(now, share);
        let is_assured = share.assured.take(now, bytes, rate / self.users(), BURST);
        if is_assured {
            self.total.charge(now, bytes, rate, BURST * 2);
        }
        is_assured || self.total.take(now, bytes, rate, BURST)
    }

    /// Whether `rate` is used up, and by so many users that one more would harm those who are here.
    pub fn is_saturated(&self, now: Instant, rate: Rate) -> bool {
        self.total.debt(now) > BURST / 10 && rate / (self.users() + 1) < LEAST_SHARE
    }

    fn users(&self) -> u64 {
        self.active[0].max(self.active[1])
    }

    fn note_active(&mut self, now: Instant, share: &mut Share) {
        // Each worker reads the clock before it takes the lock, so `now` may be earlier than the last.
        let period = (now.0 / PERIOD.0).max(self.period);
        if period != self.period {
            self.active = [if period == self.period + 1 { self.active[1] } else { 0 }, 0];
            self.period = period;
        }
        self.active[1] += u64::from(share.period.replace(period) != Some(period));
    }
}
