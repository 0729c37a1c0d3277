//! How message streams are named and ordered, and how their fragments are numbered in the mailbox.
//!
//! ```text
//! turn(17 bits) | tag(16) | number(28)
//! ```
//!
//! Each incarnation of a party writes one stream, whose *turn* is higher than that of any before it. The *tag* is part
//! of the incarnation's mark. A stream is named by its slot 0, so slots sort in the order of delivery.

/// Fragments in one stream: over 3,000 a second, for the longest call.
pub const STREAM_SLOTS: u64 = 1 << 28;

const TAGS: u64 = 1 << 16;

/// No slot reaches this, and sums of those below it don't overflow.
pub const LAST: u64 = 1 << 61;

/// The turn of an incarnation that its app declares to be the first.
pub const DECLARED_FIRST: u64 = 1;

/// The turn of an incarnation that found no record in the mailbox. Nothing was stored before it.
pub const FOUND_FIRST: u64 = 2;

/// The stream that the incarnation `mark` writes in its `turn`.
pub fn stream(turn: u64, mark: u32) -> u64 {
    (turn * TAGS + u64::from(mark) % TAGS) * STREAM_SLOTS
}

pub fn stream_of(slot: u64) -> u64 {
    slot - slot % STREAM_SLOTS
}

pub fn turn(slot: u64) -> u64 {
    slot / STREAM_SLOTS / TAGS
}

/// Whether `slot` has the tag of the incarnation `mark`.
pub fn is_by(slot: u64, mark: u32) -> bool {
    stream_of(slot) == stream(turn(slot), mark)
}

/// The part of a `mark` that its streams show.
pub fn tag(mark: u32) -> u16 {
    mark as u16
}

/// The tag of the incarnation that writes `slot`.
pub fn writer(slot: u64) -> u16 {
    (slot / STREAM_SLOTS % TAGS) as u16
}
