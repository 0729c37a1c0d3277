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

#[derive(Default)]
pub struct DialBudget {
    /// When the first dial was made, and how many more are free at that moment.
    start: Option<(Instant, u8)>,
    /// When the key exchanges so far are paid for.
    spent_until: Instant,
    /// When the last dial that had to wait asks again. They ask one by one.
    booked_until: Instant,
}

impl DialBudget {
    /// Pays for a key exchange, or else says when to ask again. A host that has lately been `late` dials more slowly,
    /// or a fleet that starts on shared cores would answer each hello too late for its sender.
    pub fn spend(&mut self, now: Instant, late: Span) -> Result<(), Instant> {
        let (started, free) = self.start.get_or_insert((now, FREE_AT_START));
        if now == *started && *free > 0 {
            *free -= 1;
        } else if self.spent_until < now + SPACING * BURST {
            self.spent_until = self.spent_until.max(now) + SPACING.max(late);
        } else {
            self.booked_until = self.booked_until.max(now) + SPACING;
            return Err(self.booked_until);
        }
        Ok(())
    }
}
