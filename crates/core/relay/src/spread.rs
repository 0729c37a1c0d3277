//! The relay's part in spreading the signed directory: it carries messages between neighbours, unread.
//!
//! The shell runs the protocol (`meshline-directory`), so that no signature, hash or parse holds up a lane.

use routing::LinkStatus;
use trunk::Health;
use wire::{Instant, RelayId, SiteId};

use crate::Relay;
use crate::parts::Parts;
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

    /// The siblings that it hears, and the other sites to which link state shows a way. If it hears no relay at all, its
    /// link state shows nothing.
    pub fn within_reach(&self) -> (Vec<RelayId>, Vec<SiteId>) {
        let Parts { view, neighbours, .. } = &self.parts;
        let siblings =
            neighbours.siblings.iter().copied().filter(|&it| neighbours.health(it) < Health::Silent);
        let mut unreached: Vec<_> =
            view.directory.sites.keys().copied().filter(|&it| it != view.me.site).collect();
        let (mut reached, mut next) = (Vec::new(), 0);
        let mut from = Some(view.me.site).filter(|_| self.hears_neighbours().contains(&Some(true)));
        while let Some(here) = from {
            let works = |to: &mut SiteId| {
                view.directory.has_link(here, *to)
                    && view.table.link(here, *to).link_status != LinkStatus::Down
            };
            reached.extend(unreached.extract_if(.., works));
            (from, next) = (reached.get(next).copied(), next + 1);
        }
        (siblings.collect(), reached)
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
