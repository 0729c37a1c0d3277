//! A limit on the key exchanges with which a relay dials others.
//!
//! A new directory or a dark region can make hundreds of dials due at one moment, and each takes about 170 µs. They queue
//! here, so that media never waits for more than a few.

use wire::{Instant, Span};

/// 200 dials a second take under a tenth of a core, with their welcomes.
const SPACING: Span = Span::from_millis(5);

/// The most that are made at once: about a millisecond of work.
const BURST: u64 = 6;

/// A relay that has just started carries no call, so this many more of its first dials need not wait.
const FREE_AT_START: u8 = 20;
const START: Span = Span::from_millis(100);

pub struct DialBudget {
    started: Instant,
    free: u8,
    /// When the key exchanges so far are paid for.
    spent_until: Instant,
    /// When the last dial that had to wait asks again. They ask one by one.
    booked_until: Instant,
}

impl DialBudget {
    pub fn new(now: Instant) -> Self {
        Self { started: now, free: FREE_AT_START, spent_until: now, booked_until: now }
    }

    /// Pays for a key exchange, or else says when to ask again. A host that has lately been `late` dials more slowly,
    /// or a fleet that starts on shared cores would answer each hello too late for its sender.
    pub fn spend(&mut self, now: Instant, late: Span) -> Result<(), Instant> {
        if now < self.started + START && self.free > 0 {
            self.free -= 1;
        } else if self.spent_until < now + SPACING * BURST {
            self.spent_until = self.spent_until.max(now) + SPACING.max(late);
        } else {
            self.booked_until = self.booked_until.max(now) + SPACING;
            return Err(self.booked_until);
        }
        Ok(())
    }
}
