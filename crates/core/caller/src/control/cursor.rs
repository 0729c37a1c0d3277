//! How far a receiver has come. Receipts, their echoes, records and checkpoints all hold a [`Cursor`].

use serde::{Deserialize, Serialize};

use super::fragment::MessageId;
use super::slot::{self, Slot};

/// How far a receiver has come, over all of its sender's streams. Later positions sort higher.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Cursor {
    /// The slot that ends a message, or a stream's slot 0. Nothing before it is still to be delivered.
    pub slot: Slot,
    /// The goodbye has come, after every message.
    pub closed: bool,
    /// The last message that was handed over, or number 0.
    pub last: MessageId,
    /// Where it first left a stream at a fragment that had expired, unless a later stream has brought that again.
    pub gap: Option<Position>,
}

/// The `slot` and the `last` of a [`Cursor`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    #[serde(with = "slot")]
    pub slot: Slot,
    pub last: MessageId,
}

/// Versions up to 0.2.0 take a cursor for a receipt of all before it. So they are shown only the part before a gap.
#[derive(Serialize, Deserialize)]
struct Encoded {
    #[serde(with = "slot")]
    slot: Slot,
    closed: bool,
    last: MessageId,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    beyond_gap: Option<Position>,
}

impl From<Cursor> for Encoded {
    fn from(cursor: Cursor) -> Self {
        let Cursor { slot, closed, last, .. } = cursor.before_gap();
        Self { slot, closed, last, beyond_gap: cursor.gap.map(|_| cursor.position()) }
    }
}

impl From<Encoded> for Cursor {
    fn from(Encoded { slot, closed, last, beyond_gap }: Encoded) -> Self {
        let first = Position { slot, last };
        let Position { slot, last } = beyond_gap.unwrap_or(first);
        Self { slot, closed, last, gap: beyond_gap.map(|_| first) }
    }
}

impl Cursor {
    pub fn position(self) -> Position {
        Position { slot: self.slot, last: self.last }
    }

    /// The furthest cursor before which no message is missing.
    pub fn before_gap(self) -> Self {
        self.gap.map_or(self, |Position { slot, last }| Self { slot, last, gap: None, ..self })
    }

    /// The slot that is encoded first.
    pub fn first_slot_mut(&mut self) -> &mut Slot {
        self.gap.as_mut().map_or(&mut self.slot, |gap| &mut gap.slot)
    }

    /// Whether an honest party could have written it.
    pub fn is_sane(&self) -> bool {
        [*self, self.before_gap()].iter().all(|it| it.slot < slot::LAST && it.last.1 < slot::LAST_STORED)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_released_versions_read_no_receipt_from_beyond_a_gap() {
        #[derive(Debug, PartialEq, Deserialize)]
        struct Released {
            #[serde(with = "slot")]
            slot: Slot,
            closed: bool,
            last: MessageId,
        }
        let gap = Position { slot: slot::stream(2, 0x7_0007) + 1, last: MessageId(0x7_0007, 1) };
        let cursor =
            Cursor { slot: slot::stream(3, 9) + 1, closed: false, last: MessageId(9, 3), gap: Some(gap) };
        let bytes = wire::encode(&(cursor, 5_u8));
        assert_eq!(wire::decode(&bytes), Ok((cursor, 5_u8)));
        assert_eq!(
            wire::decode(&bytes),
            Ok((Released { slot: gap.slot, closed: false, last: gap.last }, 5_u8))
        );
    }
}
