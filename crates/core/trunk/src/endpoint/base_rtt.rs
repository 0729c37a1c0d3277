//! Passes a path's base RTT (its RTT with empty queues) from one session to the next.
//!
//! A session that starts behind a standing queue can't measure it, but an older one at either end may have.

use serde::{Deserialize, Serialize};
use wire::{BaseRtt, Instant, Lane, RelayId, SiteId};

use super::Endpoint;
use crate::measure::Rise;
use crate::session::Session;
use crate::{AccessId, Peer};

/// What each of two relays tells the other in their handshake.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Introduction {
    /// A trunk is made only if this is a lane that the other's directory leads it to expect.
    pub lane: Lane,
    base_rtt: Option<BaseRtt>,
    /// How much longer than that the route has grown, as the sender sees it.
    #[serde(default)]
    rise: Option<Rise>,
}

impl Endpoint {
    /// The base RTT of the link to `site`, merged from all trunks to it, including silent ones.
    pub fn base_rtt_to(&self, site: SiteId) -> Option<BaseRtt> {
        let relays = self.relay.as_ref()?.directory.relays_at(site);
        relays.filter_map(|relay| self.base_rtt(Peer::Relay(relay))).reduce(BaseRtt::merge)
    }

    /// The part of that which is alike both ways. For a caller that is away from home, the rest counts as last mile.
    pub fn even_rtt_to(&self, now: Instant, site: SiteId) -> Option<BaseRtt> {
        let (base, relays) = (self.base_rtt_to(site)?, self.relay.as_ref()?.directory.relays_at(site));
        let session = |relay| self.trunks[self.trunks.find(Peer::Relay(relay))?].session.as_ref();
        let imbalance = relays.filter_map(session).map(|it| it.clock.imbalance(now)).max();
        let shortest = base.shortest - imbalance.unwrap_or_default();
        Some(BaseRtt { shortest, error: base.error.min(shortest) })
    }

    /// The largest rise above that which any of those trunks has seen on the latest route. A dead relay's has an old one.
    fn rise_to(&self, site: SiteId) -> Option<Rise> {
        let directory = &self.relay.as_ref()?.directory;
        let rise = |relay| {
            let session = self.trunks[self.trunks.find(Peer::Relay(relay))?].session.as_ref()?;
            Some((session.heard, session.clock.known_rise()?))
        };
        let rises = || directory.relays_at(site).filter_map(rise);
        let (_, latest) = rises().max_by_key(|&(heard, _)| heard)?;
        rises().map(|(_, rise)| rise).filter(|rise| rise.fits(latest.rtt)).max_by_key(|rise| rise.total())
    }

    /// The base RTT of the trunk to `peer`.
    pub fn base_rtt(&self, peer: Peer) -> Option<BaseRtt> {
        self.trunks[self.trunks.find(peer)?].session.as_ref()?.clock.base_rtt()
    }

    /// Gives an access trunk the known base RTTs of its path: of the `link` between sites, which is zero for a caller
    /// at its home site, and of the caller's `last_mile`, if an earlier trunk has measured it.
    pub fn describe_path(&mut self, now: Instant, id: AccessId, link: BaseRtt, last_mile: Option<BaseRtt>) {
        let slot = self.trunks.find(Peer::Access(id));
        let Some(session) = slot.and_then(|slot| self.trunks[slot].session.as_mut()) else { return };
        session.clock.set_link(link);
        if let Some(last_mile) = last_mile {
            session.clock.set_last_mile(now, last_mile);
        }
    }

    /// Says how far the wall clock is ahead of the timestamps, in µs and modulo 2^32. Under 1 ms is an error of reading.
    pub fn set_wall_step(&mut self, step: u32) {
        if step.wrapping_sub(self.shared.wall_step.unwrap_or(0)).cast_signed().unsigned_abs() >= 1_000 {
            self.shared.wall_step = Some(step);
        }
    }

    /// Says that relays' timestamps begin as their wall clocks', so that a link which disproves that has a wrong clock.
    pub fn use_wall_clock(&mut self) {
        self.shared.has_wall_clock = true;
    }

    /// The encoded [`Introduction`] for `peer`. It is empty for a caller.
    pub(super) fn introduction(&self, peer: Option<RelayId>) -> Vec<u8> {
        let Some((own, peer)) = self.relay.as_ref().zip(peer) else { return Vec::new() };
        wire::encode(&Introduction {
            lane: own.lane,
            base_rtt: self.base_rtt_to(peer.site),
            rise: self.rise_to(peer.site),
        })
    }

    /// Initialises the base RTT of a new `session` from this end's measurements and the peer's.
    pub(super) fn seed_base_rtt(
        &self,
        now: Instant,
        session: &mut Session,
        peer: Peer,
        theirs: &Introduction,
    ) {
        let Peer::Relay(relay) = peer else { return };
        let light =
            self.relay.as_ref().and_then(|own| own.directory.light_round_trip(own.me.site, relay.site));
        session.clock.set_light(light.unwrap_or_default());
        let rises = [theirs.rise.map(Rise::reversed), self.rise_to(relay.site)];
        session.clock.inherit(rises.into_iter().flatten().max_by_key(|rise| rise.total()));
        for base in [theirs.base_rtt, self.base_rtt_to(relay.site)].into_iter().flatten() {
            session.clock.learn(now, base);
        }
    }
}
