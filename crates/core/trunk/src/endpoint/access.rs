//! Opening and closing the trunks between callers and their edges.

use std::net::SocketAddr;

use wire::{Instant, PublicKey, Span, VideoRate};

use super::dial::Dial;
use super::{Endpoint, Trunk};
use crate::scheduler::LastMile;
use crate::session::{Session, Side};
use crate::{AccessId, Health, Peer};

/// With half of all aliases taken, one session in 256 gets none, and keeps to full headers.
const ALIAS_TRIES: u64 = 8;

impl Endpoint {
    /// Opens a caller's trunk to the edge with this `key`. The `greeting` is a [`wire::access::Greeting`].
    pub fn dial(&mut self, now: Instant, to: SocketAddr, key: PublicKey, greeting: &[u8]) -> AccessId {
        let id = self.trunks.insert_access(|peer| Trunk::new(now, peer, Side::Caller, Some((to, key))));
        self.trunks[id.slot].dial = Some(Box::new(Dial::with_greeting(greeting)));
        self.schedule(now, id.slot);
        id
    }

    /// Sets how often a caller probes this edge when idle. An edge forgets a caller after 30 s.
    pub fn set_idle_probe(&mut self, now: Instant, id: AccessId, every: Span) {
        // Any change to a trunk ends its fast path, even one that changes nothing.
        let is_settled = self.trunks.fast_path_to(id).is_some() && self.trunks[id.slot].idle_probe == every;
        if let Some(slot) = self.trunks.find(Peer::Access(id)).filter(|_| !is_settled) {
            self.trunks[slot].set_idle_probe(every);
            self.schedule(now, slot);
        }
    }

    /// Where the far end of the trunk `id` now is.
    pub fn address_of(&self, id: AccessId) -> Option<SocketAddr> {
        Some(self.trunk(Peer::Access(id))?.session.as_ref()?.address)
    }

    /// Whether `id` has been heard `within` this time, and acknowledges on time. This takes far less work than
    /// [`Self::quality`], which has the last word if it is false.
    pub fn is_punctual(&self, now: Instant, id: AccessId, within: Span) -> bool {
        if let Some(fast_path) = self.trunks.fast_path_to(id) {
            return fast_path.is_punctual(now, within);
        }
        let trunk = self.trunk(Peer::Access(id)).filter(|trunk| trunk.health < Health::Silent);
        trunk.and_then(|trunk| trunk.session.as_ref()).is_some_and(|session| session.is_punctual(now, within))
    }

    /// The most video that the last mile to `id` carries beside audio, if a limit has been found.
    pub fn video_limit(&self, id: AccessId) -> Option<VideoRate> {
        self.last_mile(id)?.video_limit()
    }

    /// Whether the last mile to `id` has been found to carry less than is offered, or is being tested for that.
    pub fn is_last_mile_limited(&self, id: AccessId) -> bool {
        self.last_mile(id).is_some_and(LastMile::is_limited)
    }

    /// Until `until`, loss does not count as last-mile congestion, because the edge itself is known to be lossy.
    pub fn excuse_loss(&mut self, until: Instant) {
        self.loss_excused_until = until;
    }

    /// Whether any video is queued for the last mile to `id`.
    pub fn is_video_waiting(&self, id: AccessId) -> bool {
        self.last_mile(id).is_some_and(LastMile::is_backlogged)
    }

    /// Moves a caller's uplink estimate and queue `from` the trunk to its old edge `to` the trunk to its new one.
    pub fn hand_over_uplink(&mut self, now: Instant, from: AccessId, to: AccessId) {
        let uplink = self.access_session(from).and_then(Session::take_last_mile);
        if let Some((uplink, session)) = uplink.zip(self.access_session(to)) {
            session.set_last_mile(now, uplink);
        }
    }

    fn last_mile(&self, id: AccessId) -> Option<&LastMile> {
        // A fast path carries no video, and its session has left the cache.
        self.trunks.fast_path_to(id).is_none().then_some(())?;
        self.trunk(Peer::Access(id))?.session.as_ref()?.last_mile()
    }

    fn access_session(&mut self, id: AccessId) -> Option<&mut Session> {
        let slot = self.trunks.find(Peer::Access(id))?;
        self.trunks[slot].session.as_mut()
    }

    /// An alias for the `session` that a caller asks for, unless nearly all are taken.
    pub(super) fn free_alias(&self, session: u32) -> Option<u16> {
        let mut tries = (0..ALIAS_TRIES).map(|nth| wire::mix(session.into(), nth) as u16);
        tries.find(|&alias| !self.aliases.contains_key(&alias.into()))
    }

    /// Gives the trunk in `slot` an alias, unless another has it, as when two of a caller's edges pick the same.
    pub(super) fn set_alias(&mut self, slot: u32, alias: u16) {
        if *self.aliases.entry(alias.into()).or_insert(slot) == slot {
            self.trunks[slot].alias = Some(alias);
        }
    }

    /// Welcomes a caller that [`Event::Greeted`](crate::Event::Greeted) announced.
    pub fn accept(&mut self, now: Instant, id: AccessId) {
        self.now = now;
        if let Some(session) = self.trunk(Peer::Access(id)).and_then(|trunk| trunk.offer) {
            self.responder.accept(now, session);
        }
    }

    /// Reserves an identifier for a caller that has no trunk, such as a WebRTC client.
    pub fn reserve(&mut self) -> AccessId {
        self.trunks.reserve()
    }

    /// Releases an identifier from [`Self::reserve`]. Call it only once for each.
    pub fn release(&mut self, id: AccessId) {
        self.trunks.release(id);
    }

    /// Closes an access trunk. Payloads that it has already accepted are still sent at the next advance.
    pub fn close(&mut self, id: AccessId) {
        let Some(slot) = self.trunks.find(Peer::Access(id)) else { return };
        let trunk = &mut self.trunks[slot];
        if let Some(session) = &trunk.session {
            self.sessions.remove(&session.id);
            trunk.closing = true;
            self.schedule(self.now, slot);
        } else {
            self.remove(slot);
        }
    }
}
