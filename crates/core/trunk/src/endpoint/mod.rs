//! All the trunks of one machine.

mod accept_queue;
mod access;
mod base_rtt;
mod cookies;
mod demux;
mod dial;
mod dial_budget;
mod event_loop;
mod group;
mod look_ahead;
mod membership;
mod public_way;
mod random;
mod responder;
mod sending;
mod table;
mod trunk;

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use membership::Membership;
use responder::Responder;
use rustc_hash::FxSeededState;
use smallvec::SmallVec;
use table::Table;
use trunk::Trunk;
use wire::Timers;
use wire::prefetch::Pass;
use wire::{Directory, Identity, Instant, LaneId, Secret, Span};

use self::random::SeededRng;
use crate::session::{Session, Shared};
use crate::short_header::alias_of;
use crate::{Counters, Event, Health, LinkId, Payloads, Peer, Quality, Settings};

/// A map by session ID. Peers choose those IDs, so the hash has a secret seed against hash flooding.
type BySession<T> = HashMap<u32, T, FxSeededState>;

/// All the trunks of one relay or one caller.
///
/// Feed it datagrams and payloads, then call [`Self::advance`], and again at [`Self::deadline`]. An `Instant` can't be
/// negative, so the caller of this API should start its clock at a few seconds, to leave space for earlier send times.
pub struct Endpoint {
    relay: Option<Membership>,
    trunks: Table,
    /// The slot of each session, and of each hello that awaits its welcome.
    sessions: BySession<u32>,
    /// The slot of each access trunk that has an alias.
    aliases: BySession<u32>,
    /// The slot that the last alias stood for.
    last_slot: u32,
    /// The trunk that was heard last, and when, if its timer has yet to be set. That is done once for a run of datagrams.
    unscheduled: Option<(Instant, u32)>,
    /// Only a relay's has any work, so it is kept out of the memory that a caller's packets need.
    responder: Box<Responder>,
    dial_budget: dial_budget::DialBudget,
    look_ahead: look_ahead::LookAhead,
    timers: Timers,
    /// Trunks to run at the next advance. Most packets use this list and so avoid the timer heap.
    ready: SmallVec<[u32; 4]>,
    /// The links that are being probed with padding, each with the peer that the padding goes to.
    padded: Vec<(LinkId, Peer)>,
    /// Scheduled packets for callers that have no trunk. The owner collects them with [`Self::poll_plain`].
    plain: VecDeque<crate::Queued>,
    next_padding: Instant,
    events: VecDeque<Event>,
    shared: Shared,
    rng: SeededRng,
    now: Instant,
    last_heard: Instant,
    loss_excused_until: Instant,
}

impl Endpoint {
    /// The passes that [`Self::prefetch_trunk`] takes: from a table to a trunk, its outflow, and the outflow's queues.
    pub const PREFETCH_DEPTH: u8 = 4;

    /// The endpoint of one lane of a relay. The `seed` must be secret, and new at each start.
    pub fn for_relay(
        now: Instant,
        me: impl Into<LaneId>,
        identity: &Identity,
        directory: Arc<Directory>,
        settings: Settings,
        seed: [u8; 32],
    ) -> Self {
        let LaneId { relay: me, lane } = me.into();
        let relay = Some(Membership { me, lane, secret: *identity.exchange_secret(), directory });
        Self { relay, ..Self::for_caller(now, settings, seed) }
    }

    /// The endpoint of a caller. The `seed` must be secret, and new at each start.
    pub fn for_caller(now: Instant, settings: Settings, seed: [u8; 32]) -> Self {
        let mut rng = SeededRng::new(seed);
        let hasher = FxSeededState::with_seed(u64::from_le_bytes(rng.bytes()) as usize);
        Self {
            relay: None,
            trunks: Table::default(),
            sessions: HashMap::with_hasher(hasher.clone()),
            aliases: HashMap::with_hasher(hasher.clone()),
            last_slot: 0,
            unscheduled: None,
            responder: Box::new(Responder::new(
                HashMap::with_hasher(hasher),
                Secret(seed).derive(b"cookies"),
            )),
            dial_budget: dial_budget::DialBudget::new(now),
            look_ahead: Default::default(),
            timers: Timers::default(),
            ready: SmallVec::new(),
            padded: Vec::new(),
            plain: VecDeque::new(),
            next_padding: now,
            events: VecDeque::new(),
            shared: Shared::new(settings),
            rng,
            now,
            last_heard: now,
            loss_excused_until: Instant::default(),
        }
    }

    /// Starts a liveness check of `peer` now. The result is a newer `Quality::confirmed`, or [`Health::Silent`].
    pub fn probe(&mut self, now: Instant, peer: Peer) {
        let Some(slot) = self.trunks.find(peer) else { return };
        if let Some(session) = &mut self.trunks[slot].session {
            session.probe(now);
            self.schedule(now, slot);
        }
    }

    /// The same, for a `peer` that has just left another relay's probes unanswered. Those count towards the verdict.
    pub fn probe_suspect(&mut self, now: Instant, peer: Peer) {
        let Some(slot) = self.trunks.find(peer) else { return };
        self.trunks[slot].session.iter_mut().for_each(|session| session.note_suspected());
        self.probe(now, peer);
    }

    /// Returns the payloads that `peer` has not acknowledged, oldest first and only once, for failover. Payloads are
    /// stored by bundle, so an expired one is returned too if another in its bundle has not expired.
    pub fn reclaim(&mut self, now: Instant, peer: Peer, into: &mut Payloads) {
        self.reclaim_if(now, peer, |_, _| true, into);
    }

    /// Like [`Self::reclaim`], but only for some bundles. `is_wanted` is told when each was sent, and if it is all speech.
    pub fn reclaim_if(
        &mut self,
        now: Instant,
        peer: Peer,
        is_wanted: impl Fn(Instant, bool) -> bool,
        into: &mut Payloads,
    ) {
        for slot in self.members(peer) {
            let trunk = &mut self.trunks[slot];
            if let Some(mut stranded) = trunk.stranded.take() {
                stranded.reclaim(now, &|_, _| true, into);
            }
            if let Some(store) = trunk.session.as_mut().and_then(Session::store) {
                store.reclaim(now, &is_wanted, into);
            }
            if let Some(last_mile) = trunk.session.as_mut().and_then(Session::last_mile_mut) {
                last_mile.reclaim(now, into);
            }
            trunk.session.iter_mut().for_each(|session| session.reclaim_held(into));
        }
    }

    /// The next event for the owner.
    pub fn poll_event(&mut self) -> Option<Event> {
        loop {
            let event = self.events.pop_front()?;
            let Event::Health(peer @ Peer::Relay(relay), _) = event else { return Some(event) };
            // A member's change of health is news only if it changes that of its group.
            let health = self.health(peer);
            let Some(group) = self.trunks.group_mut(relay).filter(|group| group.has_several()) else {
                return Some(event);
            };
            if std::mem::replace(&mut group.reported, health) != health {
                return Some(Event::Health(peer, health));
            }
        }
    }

    /// The health of the trunk to `peer`; [`Health::Down`] if there is none.
    #[inline]
    pub fn health(&self, peer: Peer) -> Health {
        let health = |slot| self.trunks[slot].health;
        match peer {
            Peer::Relay(relay) => self.trunks.group(relay).and_then(|it| it.slots().map(health).max()),
            Peer::Access(_) => self.trunks.find(peer).map(health),
        }
        .unwrap_or(Health::Down)
    }

    /// Whether `peer` is silent and has reported that it does not know the session, as after a restart.
    pub fn has_forgotten(&self, peer: Peer) -> bool {
        self.trunks.members(peer).any(|slot| self.trunks[slot].is_forgotten())
    }

    /// Measurements of the path to `peer`, once there has been a session.
    pub fn quality(&self, peer: Peer) -> Option<Quality> {
        let members = self.trunks.members(peer).map(|slot| {
            let trunk = &self.trunks[slot];
            let quality = trunk.session.as_ref()?.quality(self.now, trunk.health, trunk.since);
            Some(self.trunks.fast_path(slot).map_or(quality, |fast_path| fast_path.update(self.now, quality)))
        });
        members.reduce(|all, one| Some(all?.merge(one?)))?
    }

    /// [`Quality::heard`] alone, which takes far less work.
    pub fn heard(&self, relay: wire::RelayId) -> Option<Instant> {
        self.sessions_of(relay).map(|it| Some(it?.heard)).reduce(|a, b| Some(a?.max(b?)))?
    }

    /// The same for [`Quality::silent_since`].
    pub fn silent_since(&self, relay: wire::RelayId) -> Option<Instant> {
        self.sessions_of(relay).map(|it| Some(it?.silent_since())).reduce(|a, b| Some(a?.min(b?)))?
    }

    /// The same for [`Quality::confirmed`].
    pub fn confirmed(&self, relay: wire::RelayId) -> Option<Instant> {
        self.sessions_of(relay).map(|it| Some(it?.confirmed())).reduce(|a, b| Some(a?.max(b?)))?
    }

    fn sessions_of(&self, relay: wire::RelayId) -> impl Iterator<Item = Option<&crate::session::Session>> {
        self.trunks.members(Peer::Relay(relay)).map(|slot| self.trunks[slot].session.as_ref())
    }

    /// What has come from `relay` in the last few tens of milliseconds.
    pub fn arrivals(&self, now: Instant, relay: wire::RelayId) -> crate::Arrivals {
        let sessions =
            self.trunks.members(Peer::Relay(relay)).filter_map(|slot| self.trunks[slot].session.as_ref());
        sessions.map(|session| session.arrivals.read(now)).sum()
    }

    /// [`Quality::rtt`] and [`Quality::last_rtt`] alone, which take far less work.
    pub fn round_trips(&self, peer: Peer) -> Option<(Span, Span)> {
        let mut members = self.trunks.members(peer);
        match (members.next()?, members.next()) {
            (slot, None) => match self.trunks.fast_path(slot) {
                Some(fast_path) => Some(fast_path.round_trips()),
                None => Some(self.trunks[slot].session.as_ref()?.round_trips()),
            },
            _ => self.quality(peer).map(|it| (it.rtt, it.last_rtt)),
        }
    }

    /// Notes that the owner has left datagrams unread. Peers are told, so that they don't take it for path delay.
    pub fn note_backlog(&mut self, now: Instant) {
        self.shared.stall.note_backlog(now);
    }

    /// Notes that the owner is short of CPU time `until` then. Peers are told, and both ends then send less repair.
    pub fn note_overload(&mut self, until: Instant) {
        self.shared.stall.note_overload(until);
    }

    /// Tells at once each caller with media that has yet to hear of that. Its own datagrams may be deep in the backlog.
    pub fn announce_overload(&mut self, now: Instant) {
        for slot in self.trunks.slots() {
            if self.session_in(slot as usize).is_some_and(|session| session.announce_overload(now)) {
                self.schedule(now, slot);
            }
        }
    }

    /// Notes how long the owner's input has waited in this turn.
    pub fn note_wait(&mut self, wait: wire::Span) {
        self.shared.stall.wait = wait;
    }

    /// [`Quality::is_overloaded`] alone, which takes far less work.
    pub fn is_overloaded(&self, peer: Peer) -> bool {
        let mut sessions = self.trunks.members(peer).filter_map(|slot| self.trunks[slot].session.as_ref());
        sessions.any(Session::is_peer_overloaded)
    }

    /// Whether this end or the `peer` is overloaded.
    pub fn is_strained(&self, now: Instant, peer: Peer) -> bool {
        self.shared.stall.is_overloaded(now) || self.is_overloaded(peer)
    }

    /// Tells the caller in `slot`, in the acknowledgements sent `until` then, that its media is dropped.
    pub fn suspend(&mut self, slot: usize, until: Instant) {
        self.session_in(slot).into_iter().for_each(|session| session.suspended_until = until);
    }

    /// The same, and sends one at once. If that time has come, it says that the media is carried again.
    pub fn announce_suspension(&mut self, now: Instant, slot: usize, until: Instant) {
        if let Some(session) = self.session_in(slot) {
            session.announce_suspension(now, until);
            self.schedule(now, slot as u32);
        }
    }

    fn session_in(&mut self, slot: usize) -> Option<&mut Session> {
        self.trunks.get(slot as u32)?;
        self.trunks[slot as u32].session.as_mut()
    }

    /// When any relay was last heard, or when the endpoint started if none has been.
    pub fn last_heard(&self) -> Instant {
        self.last_heard
    }

    /// Prefetches a caller's trunk to its edge. Useful when one thread runs thousands of endpoints.
    #[inline]
    pub fn prefetch(&self, pass: Pass) {
        self.trunks.prefetch(pass, self.last_slot as usize);
    }

    /// Prefetches the state for the next packet on the trunk in `slot`, which is up to four pointers away.
    #[inline]
    pub fn prefetch_trunk(&self, pass: Pass, slot: usize) {
        self.timers.prefetch(pass, slot);
        self.trunks.prefetch(pass, slot);
    }

    /// The [slot](crate::AccessId::slot) of the trunk that `datagram` names. The datagram is not authenticated.
    pub fn slot_of(&self, datagram: &[u8]) -> Option<usize> {
        let slots = if alias_of(datagram).is_some() { &self.aliases } else { &self.sessions };
        slots.get(&crate::session_of(datagram)?).map(|&slot| slot as usize)
    }

    /// Totals since the start.
    pub fn counters(&self) -> &Counters {
        &self.shared.counters
    }

    /// For tests: encrypts arbitrary bytes as a datagram for `peer`, as an attacker with the session's keys could.
    #[cfg(feature = "forgery")]
    pub fn forge(&mut self, peer: Peer, first: u8, number: u64, plain: &[u8]) -> Option<Vec<u8>> {
        let slot = self.trunks.find(peer)?;
        Some(self.trunks[slot].session.as_mut()?.forge(first, number, plain))
    }

    fn members(&self, peer: Peer) -> Vec<u32> {
        self.trunks.members(peer).collect()
    }

    fn trunk(&self, peer: Peer) -> Option<&Trunk> {
        self.trunks.get(self.trunks.find(peer)?)
    }
}
