//! What became of a packet. Each step returns it, and it is counted once, when every way has been tried.

use super::Switch;

/// Of several tries, the one that comes last in this order is what counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[must_use]
pub(super) enum Fate {
    /// There was no way on.
    Stranded,
    /// It could no longer arrive in time.
    Late,
    /// This relay has no processor time for it.
    Overloaded,
    /// It has gone, or waits for its turn to.
    Sent,
}

impl Fate {
    /// That of a packet which was given to a trunk, if there was one.
    pub fn of(was_taken: bool) -> Self {
        if was_taken { Self::Sent } else { Self::Stranded }
    }

    pub fn is_sent(self) -> bool {
        self == Self::Sent
    }

    /// Tries another way, unless it has gone already.
    pub fn or_else(self, other: impl FnOnce() -> Self) -> Self {
        if self.is_sent() { self } else { self.max(other()) }
    }
}

impl Switch<'_> {
    pub(super) fn count(&mut self, fate: Fate) {
        match fate {
            Fate::Stranded => self.out.counters.stranded += 1,
            Fate::Late => self.out.counters.late += 1,
            Fate::Overloaded => self.out.counters.overloaded += 1,
            Fate::Sent => {}
        }
    }
}
