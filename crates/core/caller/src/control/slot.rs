//! How message streams are named and ordered, and how their fragments are numbered in the mailbox.
//!
//! ```text
//! a slot:            turn(17 bits) | tag(16) | rest(16) | number(28)
//! in the mailbox:    turn(17 bits) | tag(16) |            number(28)
//! ```
//!
//! Each incarnation of a party writes one stream, whose *turn* is higher than that of any that it knows of. The *tag*
//! and the *rest* are the halves of the incarnation's mark. A stream is named by its slot 0, so slots sort in the order
//! of delivery.
//!
//! The mailbox has no room for the rest, so that is sealed with each fragment. Its record gives each turn to one
//! incarnation, but a store that goes back forgets that. So a number in the mailbox never says whose a fragment is.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub type Slot = u128;

/// Fragments in one stream: over 3,000 a second, for the longest call.
pub const STREAM_SLOTS: u64 = 1 << 28;

const STREAM: Slot = STREAM_SLOTS as Slot;

/// The values of a half of a mark.
const HALF: Slot = 1 << 16;

/// No number in the mailbox reaches this, and sums of those below it don't overflow.
pub const LAST_STORED: u64 = 1 << 61;

/// No slot reaches this.
pub const LAST: Slot = LAST_STORED as Slot * HALF;

/// The turn of an incarnation that its app declares to be the first.
pub const DECLARED_FIRST: u64 = 1;

/// The turn of an incarnation that found no record in the mailbox. Nothing was stored before it.
pub const FOUND_FIRST: u64 = 2;

/// The stream that the incarnation `mark` writes in its `turn`.
pub fn stream(turn: u64, mark: u32) -> Slot {
    (Slot::from(turn) * HALF * HALF + Slot::from(mark.rotate_left(16))) * STREAM
}

pub fn stream_of(slot: Slot) -> Slot {
    slot - slot % STREAM
}

/// The slot of the fragment `number` of `stream`.
pub fn at(stream: Slot, number: u64) -> Slot {
    stream + Slot::from(number)
}

pub fn number(slot: Slot) -> u64 {
    (slot % STREAM) as u64
}

pub fn turn(slot: Slot) -> u64 {
    (slot / STREAM / HALF / HALF) as u64
}

/// Whether `stream` has a later turn than `slot`, and one that says that nothing was stored before it.
pub fn is_first_after(slot: Slot, stream: Slot) -> bool {
    turn(slot) < turn(stream) && turn(stream) <= FOUND_FIRST
}

/// The mark of the incarnation that writes `slot`.
pub fn writer(slot: Slot) -> u32 {
    ((slot / STREAM) as u32).rotate_left(16)
}

/// Whether a `known` mark is this `mark`. An earlier version kept only the tag, so there the rest is 0.
pub fn is_mark(known: u32, mark: u32) -> bool {
    known == mark || known == u32::from(mark as u16)
}

/// The number that `slot` has in the mailbox.
pub fn stored(slot: Slot) -> u64 {
    (slot / STREAM / HALF * STREAM) as u64 + number(slot)
}

/// What that number leaves out.
pub fn rest(slot: Slot) -> u16 {
    (slot / STREAM) as u16
}

/// The slot that has this number in the mailbox, and this `rest`.
pub fn with_rest(stored: u64, rest: u16) -> Slot {
    at((Slot::from(stored / STREAM_SLOTS) * HALF + Slot::from(rest)) * STREAM, stored % STREAM_SLOTS)
}

/// The slot that has this number in the mailbox, in the first of the `likely` streams that has one. If none has, it is
/// the lowest that it can be.
pub fn among(stored: u64, likely: impl IntoIterator<Item = Slot>) -> Slot {
    let stream = likely.into_iter().find(|&it| self::stored(it) / STREAM_SLOTS == stored / STREAM_SLOTS);
    with_rest(stored, stream.map_or(0, rest))
}

/// The lowest stream whose numbers in the mailbox come after those of `stream`.
pub fn beyond(stream: Slot) -> Slot {
    with_rest(stored(stream) + STREAM_SLOTS, 0)
}

/// An earlier version wrote slots as the mailbox numbers them, and refuses any that are higher. So those that
/// have a rest are written above them.
pub fn serialize<S: Serializer>(&slot: &Slot, serializer: S) -> Result<S::Ok, S::Error> {
    if rest(slot) == 0 { stored(slot).into() } else { slot + Slot::from(LAST_STORED) }.serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Slot, D::Error> {
    let written = Slot::deserialize(deserializer)?;
    Ok(written.checked_sub(LAST_STORED.into()).unwrap_or_else(|| with_rest(written as u64, 0)))
}
