//! Keeps the trunks between relays in step with the directory.

use std::net::SocketAddr;
use std::sync::Arc;

use wire::{Directory, Instant, PublicKey, RelayId, Secret, Span};

use super::{Endpoint, Trunk};
use crate::session::{Side, WIDEST_MARGIN};
use crate::{Event, Health, Peer};

/// The burst to allow for: two simultaneous key frames with headers. It takes 25 ms on a link of 20 Mbit/s.
const BURST_BITS: u64 = 500_000;

/// The state that only a relay's endpoint has: its identity and the directory.
pub(super) struct Membership {
    pub(super) me: RelayId,
    pub(super) secret: Secret,
    pub(super) directory: Arc<Directory>,
}

impl Membership {
    /// The address and public key of another relay.
    pub(super) fn target(&self, relay: RelayId) -> Option<(SocketAddr, PublicKey)> {
        let member = self.directory.member(relay).filter(|_| relay != self.me)?;
        Some((member.address, member.exchange_key))
    }

    pub(super) fn side(&self, relay: RelayId) -> Side {
        Side::Relay { leads: self.me < relay }
    }

    /// How long a normal burst of video can delay an acknowledgement from `relay`.
    fn burst_delay(&self, relay: RelayId) -> Span {
        if relay.site == self.me.site {
            return Span::ZERO;
        }
        let capacity = self.directory.capacity(self.me.site, relay.site);
        Span((BURST_BITS * 1_000_000).checked_div(capacity.0).unwrap_or(0))
    }
}

impl Endpoint {
    /// Keeps a permanent trunk to a relay, and probes it every `idle_probe` when idle.
    pub fn link(&mut self, now: Instant, to: RelayId, idle_probe: Span) {
        if let Some(slot) = self.trunk_to(now, to) {
            self.trunks[slot].linked = true;
            self.trunks[slot].set_idle_probe(idle_probe);
            self.schedule(now, slot);
        }
    }

    /// Drops the trunks of relays that have left, starts afresh with those that have a new key, and
    /// follows new addresses.
    pub fn set_directory(&mut self, now: Instant, directory: Arc<Directory>) {
        let Some(own) = &mut self.relay else { return };
        let old = std::mem::replace(&mut own.directory, directory.clone());
        self.responder.offers.retain(|_, offer| match offer.peer {
            Peer::Relay(id) => old.member(id) == directory.member(id),
            Peer::Access(_) => true,
        });
        for slot in self.trunks.slots() {
            let Some(Peer::Relay(id)) = self.trunks.get(slot).map(|trunk| trunk.peer) else { continue };
            let trunk = &mut self.trunks[slot];
            match directory.member(id) {
                Some(member) if trunk.target.is_some_and(|(_, key)| key == member.exchange_key) => {
                    trunk.target = Some((member.address, member.exchange_key));
                    trunk.session.iter_mut().for_each(|session| session.address = member.address);
                }
                _ => {
                    let trunk = self.remove(slot);
                    if trunk.health != Health::Down {
                        self.events.push_back(Event::Health(trunk.peer, Health::Down));
                    }
                    if trunk.linked {
                        self.link(now, id, trunk.idle_probe);
                    }
                }
            }
        }
    }

    /// The least liveness margin for `peer`. It is larger on a link so slow that bursts of video queue on it.
    pub(super) fn margin(&self, peer: Peer) -> Span {
        let bursts = match (&self.relay, peer) {
            (Some(own), Peer::Relay(relay)) => own.burst_delay(relay),
            _ => Span::ZERO,
        };
        self.shared.settings.margin.max(bursts.min(WIDEST_MARGIN))
    }

    /// The trunk to a relay of the directory, which is made if there is none.
    pub(super) fn trunk_to(&mut self, now: Instant, relay: RelayId) -> Option<u32> {
        let (own, peer) = (self.relay.as_ref()?, Peer::Relay(relay));
        self.trunks.find(peer).or_else(|| {
            let trunk = Trunk::new(now, peer, own.side(relay), Some(own.target(relay)?));
            Some(self.trunks.insert_relay(relay, trunk))
        })
    }
}
