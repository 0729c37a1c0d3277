//! Where fragments lie in the mailbox, which has one run of numbers for all of a party's lines.
//!
//! A fragment's *slot* is its number plus its line's *base*. The first line to store anything has the base 0. A later one
//! starts a *shelf* beyond the highest slot in use. So no two lines meet, and each base says where the line before ended.

use serde::{Deserialize, Serialize};

/// At the policed rate, a line needs years to fill this many slots.
const SEQ_RANGE: u64 = 1 << 32;

/// No honest number, slot or base gets near this, and sums of those below it don't overflow.
pub const LAST: u64 = 1 << 48;

/// The base for a line that begins when the party's highest slot in use is `end`.
pub fn base_after(end: u64) -> u64 {
    if end == 0 { 0 } else { end.min(LAST) + SEQ_RANGE }
}

/// The inverse of [`base_after`].
pub fn end_before(base: u64) -> u64 {
    base.saturating_sub(SEQ_RANGE)
}

pub fn seq_range(slot: u64) -> u64 {
    slot / SEQ_RANGE
}

/// What a receiver knows of a line's base.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Base {
    Unknown,
    /// Its sender said so. A line that stores nothing has the same base as the next.
    Told(u64),
    /// The mailbox has shown a fragment of this line there.
    Seen(u64),
}

impl Base {
    pub fn known(self) -> Option<u64> {
        match self {
            Self::Unknown => None,
            Self::Told(base) | Self::Seen(base) => Some(base),
        }
    }

    /// Takes in `news` if it is the better evidence, and says whether it was.
    pub fn learn(&mut self, news: Self) -> bool {
        let is_better = match (*self, news) {
            (Self::Seen(_), _) | (_, Self::Unknown) => false,
            // A line moves on if it finds its shelf taken.
            (Self::Told(before), Self::Told(base)) => base > before,
            _ => true,
        };
        if is_better {
            *self = news;
        }
        is_better
    }
}
