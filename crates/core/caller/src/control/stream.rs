//! The receiver's side of one message stream: reorders its fragments, and reassembles them into messages.

use std::collections::BTreeMap;

use wire::access::Refusal;

use super::fragment::{Cursor, MessageFragment, Role};
use super::slot::{self, Base};
use crate::event::Event;

pub struct MessageStream {
    pub base: Base,
    /// Fragments after `read`.
    pub held: BTreeMap<u64, MessageFragment>,
    /// Every fragment up to this one has arrived.
    pub arrived: u64,
    /// The numbers of the first and last fragments that the sender says it has.
    pub offered: (u64, u64),
    /// Messages up to here have been turned into events.
    pub read: Cursor,
    /// Messages up to here have been handled by the owner.
    pub handled: Cursor,
    /// Messages up to here are recorded on disk as handled.
    pub saved: Cursor,
    /// What its goodbye gave as the reason.
    pub refusal: Option<Refusal>,
}

impl MessageStream {
    pub fn new(at: Cursor, base: Base) -> Self {
        Self {
            base,
            held: BTreeMap::new(),
            arrived: at.number,
            offered: (0, 0),
            read: at,
            handled: at,
            saved: at,
            refusal: None,
        }
    }

    pub fn hold(&mut self, fragments: impl IntoIterator<Item = MessageFragment>) {
        self.held.extend(fragments.into_iter().map(|fragment| (fragment.number, fragment)));
        while self.held.contains_key(&(self.arrived + 1)) {
            self.arrived += 1;
        }
    }

    /// Takes the next whole message, or the goodbye, out of `held`.
    pub fn read(&mut self) -> Option<Event> {
        let last =
            self.held.range(..=self.arrived).map(|(_, it)| it).find(|it| it.role != Role::Continues)?;
        self.read = self.read.after(last);
        let mut body = Vec::new();
        while let Some(fragment) = self.held.first_entry().filter(|entry| *entry.key() <= self.read.number) {
            body.append(&mut fragment.remove().text);
        }
        if self.read.closed {
            self.refusal = wire::decode(&body).ok();
            return Some(Event::PeerHungUp);
        }
        Some(Event::Control { seq: self.read.seq, body })
    }

    /// The slot of the fragment `number`. An unknown base is taken as 0, since most streams are their party's first.
    pub fn slot(&self, number: u64) -> u64 {
        self.base.known().unwrap_or(0) + number
    }

    /// The slot of the next fragment.
    pub fn wanted(&self) -> u64 {
        self.slot(self.arrived + 1)
    }

    pub fn seq_range(&self) -> u64 {
        slot::seq_range(self.slot(0))
    }

    pub fn is_in_mailbox(&self) -> bool {
        matches!(self.base, Base::Seen(_))
    }

    /// Whether the fragment in the slot `at` belongs to this stream, and has arrived.
    pub fn has(&self, at: u64) -> bool {
        let is_here = |number| number <= self.arrived || self.held.contains_key(&number);
        self.is_in_mailbox()
            && self.seq_range() == slot::seq_range(at)
            && at.checked_sub(self.slot(0)).is_some_and(is_here)
    }

    pub fn has_gap(&self) -> bool {
        self.held.last_key_value().is_some_and(|(&last, _)| last > self.arrived)
    }

    /// A key that sorts a party's streams oldest first. One whose base is unknown is taken to be the latest.
    pub fn age(&self) -> u64 {
        self.base.known().unwrap_or(u64::MAX)
    }
}
