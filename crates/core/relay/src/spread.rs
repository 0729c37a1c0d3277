//! The relay's part in spreading the signed directory: it carries messages between neighbours, unread.
//!
//! The shell runs the protocol (`meshline-directory`), so that no signature, hash or parse holds up a lane.

use trunk::Health;
use wire::{Instant, RelayId};

use crate::Relay;
use crate::signal::Signal;

impl Relay {
    /// The relays to which this one keeps trunks.
    pub fn neighbours(&self) -> Vec<RelayId> {
        [&self.parts.neighbours.siblings[..], &self.parts.neighbours.far_gateways].concat()
    }

    /// Whether a trunk works to any sibling, and to any relay at another site. Each is `None` if it keeps no such trunk.
    pub fn hears_neighbours(&self) -> [Option<bool>; 2] {
        let neighbours = &self.parts.neighbours;
        [&neighbours.siblings, &neighbours.far_gateways]
            .map(|relays| relays.iter().map(|&relay| neighbours.health(relay) < Health::Silent).max())
    }

    /// Renews the lease on its directory. When that has run out, it sends new calls elsewhere, and keeps admitted ones.
    pub fn set_current_until(&mut self, until: Instant) {
        self.parts.view.current_until = until;
    }

    /// Sends `message` on the trunk to a relay, as best effort. There it becomes an [`crate::Event::Directory`].
    pub fn send_directory_message(&mut self, now: Instant, to: RelayId, message: Vec<u8>) {
        self.parts.out.tell_neighbour(to, Signal::Directory(message));
        self.parts.send_messages(now);
    }

    /// Sets whether its directory may be out of date. Meanwhile it answers no caller, whose token that directory might
    /// wrongly honour.
    pub fn set_catching_up(&mut self, is_catching_up: bool) {
        self.parts.view.is_catching_up = is_catching_up;
    }
}
