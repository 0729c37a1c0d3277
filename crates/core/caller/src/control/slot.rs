//! How fragments are numbered in the mailbox, which has one number space for all of a party's message streams.
//!
//! A fragment's *slot* is its number plus its stream's *base*. The first stream to store anything has base 0. A later
//! one starts one *sequence range* beyond the highest slot in use. Streams therefore never overlap, and each base shows
//! where the previous stream ended.

use serde::{Deserialize, Serialize};

/// The size of a sequence range. At the policed rate, a stream needs years to fill it.
const SEQ_RANGE: u64 = 1 << 32;

/// No honest number, slot or base gets near this, and sums of those below it don't overflow.
pub const LAST: u64 = 1 << 48;

/// The base for a stream that begins when the party's highest slot in use is `end`.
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

/// What a receiver knows of a stream's base.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Base {
    Unknown,
    /// Reported by the sender. A stream that stores nothing has the same base as the next.
    Told(u64),
    /// Confirmed by a fragment of this stream in the mailbox.
    Seen(u64),
}

impl Base {
    pub fn known(self) -> Option<u64> {
        match self {
            Self::Unknown => None,
            Self::Told(base) | Self::Seen(base) => Some(base),
        }
    }

    /// Adopts `news` if it is better evidence, and returns whether it was.
    pub fn learn(&mut self, news: Self) -> bool {
        let is_better = match (*self, news) {
            (Self::Seen(_), _) | (_, Self::Unknown) => false,
            // A stream moves to a higher base if it finds its sequence range taken.
            (Self::Told(before), Self::Told(base)) => base > before,
            _ => true,
        };
        if is_better {
            *self = news;
        }
        is_better
    }
}
