//! What relays tell each other in the handshake, so that ages can be believed.
//!
//! One is the shortest round trip known between their sites. A new session can't tell a standing queue from a
//! long path; an older one, at either end, can. The other is whether they know how to vouch.

use wire::access::Extensions;
use wire::{RelayId, SiteId, Span};

use super::Endpoint;
use crate::session::Session;
use crate::{AccessId, Peer};

/// Stands for a round trip that is not known. Any other value is in µs.
const UNKNOWN: u32 = u32::MAX;

impl Endpoint {
    /// Says that an access trunk, which has connected, crosses a link between sites, and what is known of its
    /// `round_trip` without a queue. A trunk so thin can slip through a full queue with no sign of it.
    pub fn crosses_a_link(&mut self, id: AccessId, round_trip: Span) {
        if let Some(slot) = self.trunks.find(Peer::Access(id)) {
            self.trunks[slot].session.iter_mut().for_each(|session| session.suspect_queue(round_trip));
        }
    }

    /// As much of an access trunk's round trip as it does not suspect of being a queue.
    pub fn sure_round_trip(&self, id: AccessId) -> Span {
        let session = self.trunks.find(Peer::Access(id)).and_then(|slot| self.trunks[slot].session.as_ref());
        session.map_or(Span::ZERO, Session::sure_round_trip)
    }

    /// What to tell `peer` in a handshake. A caller is told nothing.
    pub(super) fn memory_for(&self, peer: Option<RelayId>) -> Vec<u8> {
        let tell =
            |shortest: Option<Span>| shortest.and_then(|span| span.0.try_into().ok()).unwrap_or(UNKNOWN);
        let memory = peer.map(|peer| tell(self.shortest_to(peer.site)).to_le_bytes());
        memory.map(|memory| [&memory[..], &[Extensions::OURS.0]].concat()).unwrap_or_default()
    }

    /// Gives a new `session` with `peer` what this end remembers, and what it was `told`.
    pub(super) fn remind(&self, session: &mut Session, peer: Peer, told: &[u8]) {
        let Peer::Relay(relay) = peer else { return };
        let understands = told.get(size_of::<u32>()).copied().map(Extensions).unwrap_or_default();
        session.peer_vouches = understands.include(Extensions::VOUCHING);
        let told = told.first_chunk().map(|&bytes| u32::from_le_bytes(bytes)).filter(|&told| told != UNKNOWN);
        let known = [told.map(|micros| Span(micros.into())), self.shortest_to(relay.site)];
        known.into_iter().flatten().for_each(|round_trip| session.recall(round_trip));
    }

    /// The shortest round trip that any trunk to `site` remembers, even if it has gone silent.
    pub fn shortest_to(&self, site: SiteId) -> Option<Span> {
        let relays = self.relay.as_ref()?.directory.relays_at(site);
        let slots = relays.filter_map(|relay| self.trunks.find(Peer::Relay(relay)));
        slots.filter_map(|slot| self.trunks[slot].session.as_ref()?.shortest_round_trip()).min()
    }
}

#[cfg(test)]
mod tests {
    use wire::{Instant, Secret};

    use super::*;
    use crate::noise::Keys;
    use crate::session::Side;

    #[test]
    fn a_relay_of_a_version_that_can_not_vouch_is_not_taken_to_have() {
        let endpoint = Endpoint::for_caller(Instant(0), Default::default(), [0; 32]);
        let relay = RelayId { site: SiteId(1), index: 0 };
        let keys = Keys { sending: Secret([2; 32]), receiving: Secret([1; 32]) };
        let mut session =
            Session::new(Instant(0), 0, Side::Relay { leads: true }, ([0; 4], 0).into(), keys, Span(0));
        endpoint.remind(&mut session, Peer::Relay(relay), &endpoint.memory_for(Some(relay)));
        assert!(session.leeway().is_some());
        endpoint.remind(&mut session, Peer::Relay(relay), &70_000_u32.to_le_bytes());
        assert_eq!(session.leeway(), None);
    }
}
