//! The relay's part in spreading the signed directory: it carries messages between relays, unread.
//!
//! The shell runs the protocol (`meshline-directory`), so that no signature, hash or parse holds up a lane.

use trunk::Health;
use wire::{Channel, Instant, RelayId};

use crate::Relay;
use forward::signal::Signal;

impl Relay {
    /// The relays to which this one keeps trunks, each with whether its trunk works.
    pub fn neighbours(&self) -> Vec<(RelayId, bool)> {
        let neighbours = &self.parts.neighbours;
        let all = neighbours.siblings.iter().chain(&neighbours.far_gateways);
        all.map(|&relay| (relay, neighbours.health(relay) < Health::Down)).collect()
    }

    /// Whether a trunk works to any sibling, and to any relay at another site. Each is `None` if it keeps no such trunk.
    pub fn hears_neighbours(&self) -> [Option<bool>; 2] {
        let neighbours = &self.parts.neighbours;
        [&neighbours.siblings, &neighbours.far_gateways]
            .map(|relays| relays.iter().map(|&relay| neighbours.health(relay) < Health::Silent).max())
    }

    /// The neighbours that have been silent for longer than a stall lasts.
    pub fn silent_neighbours(&self) -> Vec<RelayId> {
        let all = self.neighbours().into_iter().map(|it| it.0);
        all.filter(|&it| self.now >= self.parts.neighbours.given_up_at(it)).collect()
    }

    /// Renews the lease on its directory. When that has run out, it sends new calls elsewhere, and keeps admitted ones.
    pub fn set_current_until(&mut self, until: Instant) {
        self.parts.view.current_until = until;
    }

    /// Sends `message` to a relay. There it becomes an [`crate::Event::Directory`].
    pub fn send_directory_message(&mut self, now: Instant, to: RelayId, channel: Channel, message: Vec<u8>) {
        let crate::Parts { out, neighbours, .. } = &mut self.parts;
        match channel {
            Channel::Spread => out.tell_neighbour(to, Signal::Directory(message)),
            Channel::Lease => out.tell_neighbour(to, Signal::Lease(message)),
            // A trunk that works needs no link state.
            Channel::Voters if neighbours.health(to) < Health::Silent => {
                out.tell_neighbour(to, Signal::Voters(message))
            }
            Channel::Voters => out.tell(to, Signal::Voters(message)),
        }
        self.parts.send_messages(now);
    }

    pub(crate) fn on_directory_message(&mut self, from: RelayId, channel: Channel, message: Vec<u8>) {
        self.parts.out.events.push_back(crate::Event::Directory(from, channel, message));
    }

    /// Sets whether its directory may be out of date. Meanwhile it answers no caller, whose token that directory might
    /// wrongly honour.
    pub fn set_catching_up(&mut self, is_catching_up: bool) {
        self.parts.view.is_catching_up = is_catching_up;
    }
}
