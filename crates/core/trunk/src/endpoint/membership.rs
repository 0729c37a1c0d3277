//! Keeps the trunks between relays in step with the directory.

use std::net::SocketAddr;
use std::sync::Arc;

use wire::{Directory, Instant, Lane, LaneId, PublicKey, RelayId, Secret, Span};

use super::trunk::UNLINKED_PROBE;
use super::{Endpoint, Trunk};
use crate::session::{Side, WIDEST_MARGIN};
use crate::{Event, Health, Peer};

/// The burst to allow for: two simultaneous key frames with headers. It takes 25 ms on a link of 20 Mbit/s.
const BURST_BITS: u64 = 500_000;

/// The trunk between two relays' first lanes is probed for all the others, which together get this many times fewer
/// probes. But none waits longer than `RAREST_PROBE`, in which clocks can drift apart by 6 ms.
const FEWER_PROBES: u64 = 8;
const RAREST_PROBE: Span = Span::from_secs(60);

/// The state that only a relay's endpoint has: its identity and the directory.
pub(super) struct Membership {
    pub(super) me: RelayId,
    pub(super) lane: Lane,
    pub(super) secret: Secret,
    pub(super) directory: Arc<Directory>,
}

impl Membership {
    /// The public key of another relay.
    pub(super) fn key(&self, relay: RelayId) -> Option<PublicKey> {
        self.directory.member(relay).filter(|_| relay != self.me).map(|member| member.exchange_key)
    }

    /// The lanes of another relay that share calls with this one.
    pub(super) fn facing(&self, relay: RelayId) -> impl Iterator<Item = Lane> + use<> {
        let count = self.directory.member(relay).filter(|_| relay != self.me).map(|member| member.lanes);
        count.map(|count| Lane::covering(self.lane.keys(), count)).into_iter().flatten()
    }

    /// The address of a lane of another relay, if it [faces](Self::facing) this one.
    pub(super) fn address(&self, LaneId { relay, lane }: LaneId) -> Option<SocketAddr> {
        self.facing(relay).find(|&it| it == lane)?;
        self.directory.trunk_address(self.me, relay, lane.index())
    }

    pub(super) fn public_address(&self, LaneId { relay, lane }: LaneId) -> Option<SocketAddr> {
        Some(self.directory.member(relay)?.lane_address(lane.index()))
    }

    /// The time between probes on a healthy, idle trunk to a `far` lane, if it is `idle_probe` between the first lanes.
    fn healthy_probe(&self, far: Lane, idle_probe: Span) -> Span {
        if self.lane.is_first() && far.is_first() {
            return Span::ZERO;
        }
        RAREST_PROBE.min(idle_probe * FEWER_PROBES * u64::from(self.lane.count().max(far.count())))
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
    /// Keeps permanent trunks to a relay, and probes it every `idle_probe` when idle. Only the first lanes of the two
    /// relays do so, unless a trunk is in trouble; the owner must tell its other lanes when to [probe](Self::probe).
    pub fn link(&mut self, now: Instant, to: RelayId, idle_probe: Span) {
        self.add_trunks_to(now, to);
        for slot in self.members(Peer::Relay(to)) {
            let (Some(own), trunk) = (&self.relay, &mut self.trunks[slot]) else { return };
            (trunk.linked, trunk.healthy_probe) = (true, own.healthy_probe(trunk.lane, idle_probe));
            trunk.set_idle_probe(idle_probe);
            self.schedule(now, slot);
        }
    }

    /// Says how many of the [linked](Self::link) relays are at other sites, since their idle trunks share a budget of probes.
    pub fn set_far_trunks(&mut self, trunks: usize) {
        self.shared.set_far_trunks(trunks);
    }

    /// Undoes [`Self::link`]. The trunks go on serving the other end, but are seldom probed, and end once it is silent.
    pub fn unlink(&mut self, now: Instant, relay: RelayId) {
        for slot in self.members(Peer::Relay(relay)) {
            self.trunks[slot].linked = false;
            self.trunks[slot].set_idle_probe(UNLINKED_PROBE);
            self.schedule(now, slot);
        }
    }

    /// [`crate::Quality::since`] alone, which takes far less work.
    pub fn up_since(&self, relay: RelayId) -> Option<Instant> {
        let since = |trunk: &Trunk| trunk.session.as_ref().map(|_| trunk.since);
        let members = self.trunks.members(Peer::Relay(relay)).map(|slot| since(&self.trunks[slot]));
        members.reduce(|all, one| Some(all?.max(one?)))?
    }

    /// Probes a [linked](Self::link) relay this often from this lane, whichever it is, until it is linked again.
    pub fn watch(&mut self, now: Instant, relay: RelayId, every: Span) {
        if let Some(slot) = self.trunks.find(Peer::Relay(relay)) {
            self.trunks[slot].healthy_probe = Span::ZERO;
            self.trunks[slot].set_idle_probe(every);
            self.schedule(now, slot);
        }
    }

    /// Drops the trunks of relays that have left, starts afresh with those that have a new key or another number of
    /// lanes, and follows new addresses.
    pub fn set_directory(&mut self, now: Instant, directory: Arc<Directory>) {
        self.set_directory_sparing(now, directory, |_| false);
    }

    /// The same, but the trunks of relays that have left and are `spared` are left as they are.
    pub fn set_directory_sparing(
        &mut self,
        now: Instant,
        directory: Arc<Directory>,
        spared: impl Fn(RelayId) -> bool,
    ) {
        let Some(own) = &mut self.relay else { return };
        let (me, old) = (own.me, std::mem::replace(&mut own.directory, directory.clone()));
        self.responder.offers.retain(|_, offer| match offer.peer {
            Peer::Relay(id) => old.member(id) == directory.member(id),
            Peer::Access(_) => true,
        });
        for slot in self.trunks.slots() {
            let Some(peer @ Peer::Relay(id)) = self.trunks.get(slot).map(|trunk| trunk.peer) else {
                continue;
            };
            let trunk = &mut self.trunks[slot];
            let same = (trunk.target.map(|(_, key)| key), trunk.lane.count());
            let member =
                directory.member(id).filter(|member| (Some(member.exchange_key), member.lanes) == same);
            match member.zip(directory.trunk_address(me, id, trunk.lane.index())) {
                Some((member, address)) => {
                    trunk.target = Some((address, member.exchange_key));
                    trunk.session.iter_mut().for_each(|session| session.address = address);
                    trunk.set_public_address(Some(member.lane_address(trunk.lane.index())));
                }
                None if spared(id) => {}
                None => {
                    let (linked, idle_probe) = (trunk.linked, trunk.idle_probe);
                    let health = self.health(peer);
                    self.remove_all(peer);
                    if linked {
                        self.link(now, id, idle_probe);
                    }
                    if health != Health::Down {
                        self.trunks.group_mut(id).into_iter().for_each(|group| group.reported = health);
                        self.events.push_back(Event::Health(peer, Health::Down));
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

    /// Makes the trunks to a relay of the directory, if there are none.
    pub(super) fn add_trunks_to(&mut self, now: Instant, relay: RelayId) {
        let peer = Peer::Relay(relay);
        let Some(own) = self.relay.as_ref().filter(|_| self.trunks.find(peer).is_none()) else { return };
        for lane in own.facing(relay) {
            let target = own.address(LaneId { relay, lane }).zip(own.key(relay));
            let mut trunk = Trunk::new(now, peer, own.side(relay), target);
            trunk.lane = lane;
            trunk.set_public_address(own.public_address(LaneId { relay, lane }));
            self.trunks.insert_relay(relay, trunk);
        }
    }
}
