//! What a party must remember across a restart.

use serde::{Deserialize, Serialize};
use wire::access::{Refusal, Ticket};
use wire::{Credential, Leg};

use super::letter::{Cursor, Letter, LineId};

/// All that a party needs to resume. It holds the text of undelivered messages, but no key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub(crate) leg: Leg,
    pub(crate) ticket: Option<Ticket>,
    pub(crate) sent: Sent,
    pub(crate) received: Vec<Cursor>,
    /// What its goodbye was for, if not for a hang-up.
    pub(crate) refusal: Option<Refusal>,
}

/// The sender's part of a [`Checkpoint`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    pub written: Cursor,
    pub acked: Cursor,
    pub delivered: Cursor,
    pub letters: Vec<Letter>,
}

impl Checkpoint {
    /// That of a party which has done nothing yet.
    pub(crate) fn blank(leg: Leg, line: LineId) -> Self {
        let start = Cursor::start(line);
        let sent = Sent { written: start, acked: start, delivered: start, letters: Vec::new() };
        Self { leg, ticket: None, sent, received: Vec::new(), refusal: None }
    }

    /// Whether it was made by the party that `credential` is for. No other can resume from it.
    pub fn belongs_to(&self, credential: &Credential) -> bool {
        self.leg == crate::leg_of(credential)
    }

    /// How many messages the party had sent. Any that it sent later never left, and must be sent again.
    pub fn sent(&self) -> u64 {
        self.sent.written.seq
    }

    /// How many of those it knew to be acknowledged. The rest will be, as events.
    pub fn acked(&self) -> u64 {
        self.sent.acked.seq
    }

    /// The number of the last message that it had dealt with.
    pub fn received(&self) -> u64 {
        self.received.last().map_or(0, |cursor| cursor.seq)
    }
}
