//! What a party must remember across a restart.

use serde::{Deserialize, Serialize};
use wire::access::{Refusal, Ticket};
use wire::{Credential, Leg};

use super::fragment::{Cursor, MessageFragment, MessageStreamId};
use super::slot::Base;

/// All that a party needs to resume. It holds the text of undelivered messages, but no key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub(crate) leg: Leg,
    pub(crate) ticket: Option<Ticket>,
    pub(crate) sent: Sent,
    pub(crate) received: Vec<Cursor>,
    /// The refusal that its goodbye carried, if it was not a hang-up.
    pub(crate) refusal: Option<Refusal>,
    /// The base of its own message stream, once it has been learned from the mailbox.
    pub(crate) base: Option<u64>,
    /// The bases of the message streams in `received`.
    pub(crate) bases: Vec<Base>,
}

/// The sender's part of a [`Checkpoint`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    pub written: Cursor,
    pub acked: Cursor,
    pub delivered: Cursor,
    pub fragments: Vec<MessageFragment>,
}

impl Checkpoint {
    /// The checkpoint of a party that has done nothing yet.
    pub(crate) fn blank(leg: Leg, stream: MessageStreamId) -> Self {
        let start = Cursor::start(stream);
        let sent = Sent { written: start, acked: start, delivered: start, fragments: Vec::new() };
        Self { leg, ticket: None, sent, received: Vec::new(), refusal: None, base: None, bases: Vec::new() }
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

    /// The same, among the messages of one `stream`.
    pub fn received_in(&self, stream: MessageStreamId) -> u64 {
        self.received.iter().find(|cursor| cursor.stream == stream).map_or(0, |cursor| cursor.seq)
    }
}
