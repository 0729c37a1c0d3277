//! Hands a path's base round trip from one session to the next.
//!
//! A session that begins behind a standing queue can't measure it. An older one, at either end, has done so.

use wire::{BaseRtt, Instant, RelayId, SiteId};

use super::Endpoint;
use crate::session::Session;
use crate::{AccessId, Peer};

impl Endpoint {
    /// What the trunks to `site` know of the link to it, even those that have gone silent.
    pub fn base_rtt_to(&self, site: SiteId) -> Option<BaseRtt> {
        let relays = self.relay.as_ref()?.directory.relays_at(site);
        relays.filter_map(|relay| self.base_rtt(Peer::Relay(relay))).reduce(BaseRtt::merge)
    }

    /// What the trunk to `peer` knows of its path.
    pub fn base_rtt(&self, peer: Peer) -> Option<BaseRtt> {
        self.trunks[self.trunks.find(peer)?].session.as_ref()?.clock.base_rtt()
    }

    /// Tells an access trunk what is known of its path: a `link` between sites, which is zero for a caller at home,
    /// and the caller's `last_mile` if an earlier trunk has measured it.
    pub fn describe_path(&mut self, now: Instant, id: AccessId, link: BaseRtt, last_mile: Option<BaseRtt>) {
        let slot = self.trunks.find(Peer::Access(id));
        let Some(session) = slot.and_then(|slot| self.trunks[slot].session.as_mut()) else { return };
        session.clock.set_link(link);
        if let Some(last_mile) = last_mile {
            session.clock.learn(now, link + last_mile);
        }
    }

    /// What to tell `peer` in a handshake. A caller is told nothing.
    pub(super) fn base_rtt_message(&self, peer: Option<RelayId>) -> Vec<u8> {
        let base = peer.and_then(|peer| self.base_rtt_to(peer.site));
        base.map(|base| wire::encode(&base)).unwrap_or_default()
    }

    /// Gives a new `session` with `peer` what this end knows of the link, and what the peer's `message` says of it.
    pub(super) fn seed_base_rtt(&self, now: Instant, session: &mut Session, peer: Peer, message: &[u8]) {
        let Peer::Relay(relay) = peer else { return };
        for base in [wire::decode(message).ok(), self.base_rtt_to(relay.site)].into_iter().flatten() {
            session.clock.learn(now, base);
        }
    }
}
