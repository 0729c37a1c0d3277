//! A limit on the key exchanges with which a relay dials others.
//!
//! A new directory or a dark region can make hundreds of dials due at one moment, and each takes about 170 µs. They queue
//! here, so that media never waits for more than a few.

use wire::{Instant, Span};

/// 200 dials a second take under a tenth of a core, with their welcomes.
const SPACING: Span = Span::from_millis(5);

/// The most that are made at once: about 1.5 ms of work.
const BURST: u64 = 8;

/// A relay that has just started carries no call, so its first few dozen dials need not wait.
const FREE_AT_START: u8 = 24;

pub struct DialBudget {
    free: u8,
    /// When the places that have been given out are used up.
    booked_until: Instant,
    /// The same for the key exchanges that were really made. A late lane finds many places due at once.
    spent_until: Instant,
}

impl Default for DialBudget {
    fn default() -> Self {
        Self { free: FREE_AT_START, booked_until: Instant(0), spent_until: Instant(0) }
    }
}

impl DialBudget {
    /// Pays for a key exchange, or else says when to ask again. A host that has lately been `late` dials more slowly,
    /// or a fleet that starts on shared cores would answer each hello too late for its sender.
    pub fn spend(&mut self, now: Instant, late: Span) -> Result<(), Instant> {
        let spacing = SPACING.max(late);
        if self.free > 0 {
            self.free -= 1;
        } else if self.spent_until < now + SPACING * BURST {
            self.spent_until = self.spent_until.max(now) + spacing;
        } else {
            self.booked_until = self.booked_until.max(now) + SPACING;
            return Err(self.booked_until);
        }
        Ok(())
    }
}
