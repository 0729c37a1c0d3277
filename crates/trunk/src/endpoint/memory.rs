//! The shortest round trip known between two sites, which relays tell each other in the handshake.
//!
//! A new session can't tell a standing queue from a long path. An older one, at either end, can.

use wire::{RelayId, Span};

use super::Endpoint;
use crate::session::Session;
use crate::{AccessId, Peer};

/// Stands for a round trip that is not known. Any other value is in µs.
const UNKNOWN: u32 = u32::MAX;

impl Endpoint {
    /// Says that an access trunk, which has just connected, crosses a link between sites. Neither end has
    /// a memory of that link, and a trunk so thin can slip through a full queue with no sign of it.
    pub fn crosses_a_link(&mut self, id: AccessId) {
        if let Some(slot) = self.trunks.find(Peer::Access(id)) {
            self.trunks[slot].session.iter_mut().for_each(Session::suspect_queue);
        }
    }

    /// What to tell `peer` in a handshake. A caller is told nothing.
    pub(super) fn memory_for(&self, peer: Option<RelayId>) -> Vec<u8> {
        let tell =
            |shortest: Option<Span>| shortest.and_then(|span| span.0.try_into().ok()).unwrap_or(UNKNOWN);
        peer.map(|peer| tell(self.shortest_to(peer)).to_le_bytes().to_vec()).unwrap_or_default()
    }

    /// Gives a new `session` with `peer` what this end remembers, and what it was `told`.
    pub(super) fn remind(&self, session: &mut Session, peer: Peer, told: &[u8]) {
        let Peer::Relay(relay) = peer else { return };
        let told = told.first_chunk().map(|&bytes| u32::from_le_bytes(bytes)).filter(|&told| told != UNKNOWN);
        let known = [told.map(|micros| Span(micros.into())), self.shortest_to(relay)];
        known.into_iter().flatten().for_each(|round_trip| session.recall(round_trip));
    }

    fn shortest_to(&self, peer: RelayId) -> Option<Span> {
        let relays = self.relay.as_ref()?.directory.relays_at(peer.site);
        let slots = relays.filter_map(|relay| self.trunks.find(Peer::Relay(relay)));
        slots.filter_map(|slot| self.trunks[slot].session.as_ref()?.shortest_round_trip()).min()
    }
}
