//! Reading the mail and the checkpoints that the library's *former* version, of `84367a9`, has left.
//!
//! It gave each stream a *range* of numbers in the mailbox. A stream's fragment 1 follows its *base*, which is a whole
//! range beyond the last number that was in use. Here a range is a stream of turn 0, so all come before ours.

mod copies;
mod reading;

use serde::Deserialize;
use wire::Leg;
use wire::access::{Refusal, Ticket};

pub use self::reading::Former;
use super::Checkpoint;
use super::fragment::{MessageFragment, MessageId, Role};
use super::receiver::incoming::MARKS_KEPT;
use super::slot::{self, Slot};

const RANGE: u64 = 1 << 32;

pub fn contains(at: Slot) -> bool {
    slot::turn(at) == 0
}

/// The start of the range that has the number `at`.
pub fn range_of(at: u64) -> Slot {
    slot::with_rest(at - at % RANGE, 0)
}

/// The start of the range after the one that has the slot `at`.
pub fn next_range(at: Slot) -> Slot {
    range_of(slot::stored(at) + RANGE)
}

/// Whether the fragment after the message `last` is sure to begin a message. If another incarnation wrote it, that may
/// have had old state, and so have given the numbers before it to other fragments.
pub fn begins_message(first: &MessageFragment, MessageId(mark, seq): MessageId) -> bool {
    let has_only_short = first.number == first.seq && (first.seq == 1 || first.seq == seq + 1);
    first.mark == mark || has_only_short || first.role == Role::Goodbye
}

#[derive(Deserialize)]
struct Saved {
    leg: Leg,
    ticket: Option<Ticket>,
    sent: Sent,
    /// One for each of the other party's streams, the latest last.
    received: Vec<Cursor>,
    refusal: Option<Refusal>,
}

#[derive(Deserialize)]
struct Sent {
    written: Cursor,
    acked: Cursor,
    delivered: Cursor,
}

#[derive(Deserialize)]
struct Cursor {
    stream: u32,
    number: u64,
    seq: u64,
    mark: u32,
    closed: bool,
}

impl Checkpoint {
    /// Decodes a checkpoint of the library of `84367a9`. A party that resumes from it goes on receiving where that
    /// stopped. Nothing can show that it is the latest, so it sends no message: see [`crate::ControlError::StaleState`].
    pub fn decode_former(bytes: &[u8]) -> Option<Self> {
        let Saved { leg, ticket, sent, received, refusal } = wire::decode(bytes).ok()?;
        let mut it = Self::blank(leg);
        (it.ticket, it.refusal, it.sent.closed, it.sent.stale) = (ticket, refusal, sent.written.closed, true);
        (it.sent.written, it.sent.delivered) = (sent.written.seq, sent.delivered.seq);
        (it.sent.acked, it.sent.told) = (sent.acked.seq, sent.acked.seq);
        let mut last: Vec<_> =
            received.iter().filter(|at| at.seq > 0).map(|at| MessageId(at.mark, at.seq)).collect();
        it.received.cursor.last = last.pop().unwrap_or_default();
        it.received.cursor.closed = received.iter().any(|at| at.closed);
        it.received.earlier = last.split_off(last.len().saturating_sub(MARKS_KEPT));
        it.former = Some(received.iter().map(|at| (at.stream, at.number)).collect());
        Some(it)
    }
}
