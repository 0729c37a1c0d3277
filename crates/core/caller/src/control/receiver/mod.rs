//! The other party's messages. `incoming` puts them in order, whether they came in a note or from the mailbox (`collecting`).

mod collecting;
pub mod incoming;
pub mod window;

use wire::Instant;

use self::collecting::Collecting;
use self::incoming::{Incoming, Progress};
use self::window::{Limits, MAX_WINDOW};
use super::fragment::Cursor;
use super::slot::{self, Slot};
use crate::Options;
use crate::event::Events;

pub struct Receiver {
    pub incoming: Incoming,
    pub collecting: Collecting,
    /// The highest number that the other party says it may have filled in the mailbox.
    pub peer_stored: u64,
    /// The slot that the other party's latest incarnation had written when it took this one for the live one, or 0.
    pub accepted_at: Slot,
    /// The size of the window that the owner has asked for.
    pub window: u16,
    /// A whole message had to wait its turn.
    pub was_held_up: bool,
    /// After which cursor notes have found it waiting, and since when.
    pub waiting: (Cursor, Instant),
}

impl Receiver {
    pub fn new(saved: Progress, options: &Options) -> Self {
        let mut collecting = Collecting::default();
        collecting.owe();
        Self {
            incoming: Incoming::new(saved, options.confirms, options.durable),
            collecting,
            peer_stored: 0,
            accepted_at: 0,
            window: options.window.clamp(1, MAX_WINDOW),
            was_held_up: false,
            waiting: Default::default(),
        }
    }

    /// Notes that the other party has written up to `slot`, and returns whether that is in a new stream.
    pub fn meet_stream(&mut self, slot: Slot) -> bool {
        let is_new = slot::stream_of(slot) > self.incoming.latest;
        self.incoming.handle_offer(slot);
        if is_new {
            self.collecting.reset();
        }
        is_new
    }

    /// The highest of the other party's numbers in the mailbox that only our record can keep from a later incarnation.
    pub fn may_be_stored(&self) -> u64 {
        // The writer of an earlier stream may still send it to another incarnation, whatever a later one has echoed.
        let earlier = if self.incoming.has_one_stream() { 0 } else { slot::stored(self.incoming.latest) };
        if self.incoming.window.is_some() {
            self.peer_stored.max(self.collecting.highest).max(earlier)
        } else {
            0
        }
    }

    /// Hands over the messages that may follow the slot that this party has `recorded`. The sizes are those of [`Limits`].
    pub fn deliver(&mut self, recorded: Slot, (size, earlier_size): (u16, u16), events: &mut Events) {
        if let Some(window) = &mut self.incoming.window {
            window.limits = Limits { size, earlier_size, accepted_at: self.accepted_at };
            window.handle_recorded(recorded);
        }
        self.incoming.deliver(events);
        if std::mem::replace(&mut self.was_held_up, self.incoming.has_unread()) && !self.was_held_up {
            // No conclusion was drawn from the fetches meanwhile.
            self.collecting.reset();
        }
    }
}
