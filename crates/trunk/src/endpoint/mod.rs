//! All the trunks of one machine.

mod arrivals;
mod dial;
mod door;
mod memory;
mod table;
mod timers;
mod trunk;

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;

use dial::Dial;
use door::Door;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use rustc_hash::FxSeededState;
use table::Table;
use timers::Timers;
use trunk::Trunk;
use wire::prefetch::{Pass, Way};
use wire::{Directory, Identity, Instant, MAX_PARCEL, Outbox, PublicKey, RelayId, Secret, Span};

use crate::session::{Session, Shared, Side, WIDEST_MARGIN};
use crate::{AccessId, Counters, Event, Health, Parcel, Parcels, Peer, Quality, Settings};

/// Peers choose the keys of such a map, so its hash has a secret seed.
type BySession<T> = HashMap<u32, T, FxSeededState>;

/// Two key frames that come together, with their headers. They take 25 ms to cross a link of 20 Mbit/s.
const BURST_BITS: u64 = 500_000;

/// The one source of randomness.
struct Dice(Box<ChaCha20Rng>);

impl Dice {
    fn bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.0.fill_bytes(&mut bytes);
        bytes
    }
}

/// What a relay has and a caller has not.
struct Membership {
    me: RelayId,
    secret: Secret,
    directory: Arc<Directory>,
}

impl Membership {
    /// Where another relay is, and its key.
    fn target(&self, relay: RelayId) -> Option<(SocketAddr, PublicKey)> {
        let member = self.directory.member(relay).filter(|_| relay != self.me)?;
        Some((member.address, member.exchange_key))
    }

    fn side(&self, relay: RelayId) -> Side {
        Side::Relay { leads: self.me < relay }
    }

    /// How long bursts of video hold up an answer from `relay` when nothing is wrong.
    fn burst_delay(&self, relay: RelayId) -> Span {
        if relay.site == self.me.site {
            return Span::ZERO;
        }
        let capacity = self.directory.capacity(self.me.site, relay.site);
        Span((BURST_BITS * 1_000_000).checked_div(capacity.0).unwrap_or(0))
    }
}

/// All the trunks of one relay or one caller.
///
/// Feed it datagrams and parcels, then call [`Self::advance`], and again at [`Self::deadline`]. Times
/// of birth can't go below zero, so the shell's clock should start at some seconds.
pub struct Endpoint {
    relay: Option<Membership>,
    trunks: Table,
    /// The slot of each session, and of each hello that awaits its welcome.
    sessions: BySession<u32>,
    door: Door,
    timers: Timers,
    /// Trunks to run at the next advance, which spares the timers most of the packet path.
    ready: Vec<u32>,
    events: VecDeque<Event>,
    shared: Shared,
    dice: Dice,
    now: Instant,
    last_heard: Instant,
}

impl Endpoint {
    /// The least lateness for which `peer` is suspected. It is more across a link so thin that video queues on it.
    fn margin(&self, peer: Peer) -> Span {
        let bursts = match (&self.relay, peer) {
            (Some(own), Peer::Relay(relay)) => own.burst_delay(relay),
            _ => Span::ZERO,
        };
        self.shared.settings.margin.max(bursts.min(WIDEST_MARGIN))
    }

    /// The endpoint of relay `me`. The `seed` must be secret, and new at each start.
    pub fn for_relay(
        now: Instant,
        me: RelayId,
        identity: &Identity,
        directory: Arc<Directory>,
        settings: Settings,
        seed: [u8; 32],
    ) -> Self {
        let relay = Some(Membership { me, secret: *identity.exchange_secret(), directory });
        Self { relay, ..Self::for_caller(now, settings, seed) }
    }

    /// The endpoint of a caller. The `seed` must be secret, and new at each start.
    pub fn for_caller(now: Instant, settings: Settings, seed: [u8; 32]) -> Self {
        let mut dice = Dice(Box::new(ChaCha20Rng::from_seed(seed)));
        let hasher = FxSeededState::with_seed(u64::from_le_bytes(dice.bytes()) as usize);
        Self {
            relay: None,
            trunks: Table::default(),
            sessions: HashMap::with_hasher(hasher.clone()),
            door: Door::new(HashMap::with_hasher(hasher)),
            timers: Timers::default(),
            ready: Vec::new(),
            events: VecDeque::new(),
            shared: Shared::new(settings),
            dice,
            now,
            last_heard: now,
        }
    }

    /// Drops the trunks of relays that have left, starts afresh with those that have a new key, and
    /// follows new addresses.
    pub fn set_directory(&mut self, now: Instant, directory: Arc<Directory>) {
        let Some(own) = &mut self.relay else { return };
        let old = std::mem::replace(&mut own.directory, directory.clone());
        self.door.offers.retain(|_, offer| match offer.peer {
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

    /// Keeps a trunk to a relay up for ever, probing it this often when it is idle.
    pub fn link(&mut self, now: Instant, to: RelayId, idle_probe: Span) {
        if let Some(slot) = self.trunk_to(now, to) {
            self.trunks[slot].linked = true;
            self.trunks[slot].set_idle_probe(idle_probe);
            self.schedule(now, slot);
        }
    }

    /// Opens a caller's trunk to the edge that has this `key`. The `greeting` must fit in a datagram.
    pub fn dial(&mut self, now: Instant, to: SocketAddr, key: PublicKey, greeting: &[u8]) -> AccessId {
        let id = self.trunks.insert_access(|peer| Trunk::new(now, peer, Side::Caller, Some((to, key))));
        self.trunks[id.slot].dial = Some(Box::new(Dial::with_greeting(greeting)));
        self.schedule(now, id.slot);
        id
    }

    /// Sets how often a caller probes this edge when idle. An edge forgets a caller after 30 s.
    pub fn set_idle_probe(&mut self, now: Instant, id: AccessId, every: Span) {
        if let Some(slot) = self.trunks.find(Peer::Access(id)) {
            self.trunks[slot].set_idle_probe(every);
            self.schedule(now, slot);
        }
    }

    /// Welcomes a caller that [`Event::Greeted`] announced.
    pub fn accept(&mut self, now: Instant, id: AccessId) {
        self.now = now;
        if let Some(session) = self.trunk(Peer::Access(id)).and_then(|trunk| trunk.offer) {
            self.door.accept(now, session);
        }
    }

    /// An identifier that no trunk will share, for a caller that the owner reaches without one.
    pub fn reserve(&mut self) -> AccessId {
        self.trunks.reserve()
    }

    /// Gives back, once, what [`Self::reserve`] gave.
    pub fn release(&mut self, id: AccessId) {
        self.trunks.release(id);
    }

    /// Ends an access trunk. What it has been given to send still goes at the next advance.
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

    /// Finds out now whether `peer` is there. This ends in a newer `confirmed`, or in silence.
    pub fn probe(&mut self, now: Instant, peer: Peer) {
        let Some(slot) = self.trunks.find(peer) else { return };
        if let Some(session) = &mut self.trunks[slot].session {
            session.probe(now);
            self.schedule(now, slot);
        }
    }

    /// The way to `peer` is known to be full. Parity stops for a second, and resends are rationed.
    pub fn economise(&mut self, now: Instant, peer: Peer) {
        if let Some(session) = self.trunks.find(peer).and_then(|slot| self.trunks[slot].session.as_mut()) {
            session.economise(now);
        }
    }

    /// Takes a parcel, unless it is too long or there is no session. A silent trunk still sends.
    pub fn send(&mut self, now: Instant, to: Peer, parcel: Parcel) -> bool {
        let fits = parcel.head.len() + parcel.body.len() <= MAX_PARCEL;
        let Some(slot) = self.trunks.find(to).filter(|_| fits) else { return false };
        let Some(session) = self.trunks[slot].open_session(now) else { return false };
        if session.send(now, &parcel) {
            self.now = now;
            self.make_ready(slot);
        }
        true
    }

    /// Hands back, oldest first and only once, what `peer` has not acknowledged. Parcels are kept by
    /// the datagram, so one that is past its time comes back too if another beside it is not.
    pub fn reclaim(&mut self, now: Instant, peer: Peer, into: &mut Parcels) {
        let Some(slot) = self.trunks.find(peer) else { return };
        let trunk = &mut self.trunks[slot];
        if let Some(mut stranded) = trunk.stranded.take() {
            stranded.reclaim(now, into);
        }
        if let Some(store) = trunk.session.as_mut().and_then(Session::store) {
            store.reclaim(now, into);
        }
    }

    /// Lets all trunks together send only so many `bytes` of resends and parity until this is called again.
    /// Each has a budget of its own, but many that spend theirs at once can flood the machine's way out.
    pub fn limit_repair(&mut self, bytes: u64) {
        self.shared.repair_room = Some(bytes);
    }

    /// Runs the timers that are due, and writes out the datagrams that are.
    pub fn advance(&mut self, now: Instant, out: &mut Outbox) {
        self.tick(now);
        self.run_door(now, out);
        let mut ready = std::mem::take(&mut self.ready);
        for slot in ready.drain(..) {
            if self.trunks.get(slot).is_some_and(|trunk| trunk.ready) {
                self.run_trunk(now, slot, out);
            }
        }
        self.ready = ready;
        while let Some((_, slot)) = self.timers.first().filter(|&(at, _)| at <= now) {
            self.run_trunk(now, slot, out);
        }
    }

    /// When [`Self::advance`] is next needed.
    pub fn deadline(&self) -> Instant {
        if self.ready.is_empty() {
            self.timers.deadline().min(self.door.deadline(self.now))
        } else {
            self.now
        }
    }

    /// When the next waiting handshake may be answered. Their pace is lost, not made up, if this is missed.
    pub fn handshake_deadline(&self) -> Instant {
        self.door.deadline(self.now)
    }

    /// The next thing that the owner should know.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// The health of the trunk to `peer`; [`Health::Down`] if there is none.
    pub fn health(&self, peer: Peer) -> Health {
        self.trunk(peer).map_or(Health::Down, |trunk| trunk.health)
    }

    /// Whether `peer` is silent, and says that it does not know the session.
    pub fn has_forgotten(&self, peer: Peer) -> bool {
        self.trunk(peer).is_some_and(Trunk::is_forgotten)
    }

    /// What is known of the way to `peer`, once there has been a session.
    pub fn quality(&self, peer: Peer) -> Option<Quality> {
        let trunk = self.trunk(peer)?;
        Some(trunk.session.as_ref()?.quality(self.now, trunk.health, trunk.since))
    }

    /// Notes that the owner has left datagrams unread. Peers are told, so that they don't blame the path.
    pub fn note_backlog(&mut self, now: Instant) {
        self.shared.stall.note_backlog(now);
    }

    /// When any relay was last heard; before that, when the endpoint began.
    pub fn last_heard(&self) -> Instant {
        self.last_heard
    }

    /// Asks for the memory that any packet will need, for an owner that is one of thousands in its thread.
    pub fn prefetch(&self, pass: Pass) {
        self.timers.prefetch(pass);
        self.shared.prefetch(pass);
        match pass.way {
            // A map does not say where it lies, but the processor does not wait for what nothing needs.
            Way::In if pass.is_here() => _ = std::hint::black_box(self.sessions.values().next().copied()),
            Way::In => {}
            Way::Out => pass.fetch_end(&self.ready, 1),
        }
    }

    /// Asks for the memory that the next packet on the trunk in `slot` will need. It lies up to four pointers away.
    pub fn prefetch_trunk(&self, pass: Pass, slot: usize) {
        self.trunks.prefetch(pass, slot);
    }

    /// The [slot](AccessId::slot) of the trunk that `datagram` claims to be of.
    pub fn slot_of(&self, datagram: &[u8]) -> Option<usize> {
        self.sessions.get(&crate::session_of(datagram)?).map(|&slot| slot as usize)
    }

    /// Totals since the start.
    pub fn counters(&self) -> &Counters {
        &self.shared.counters
    }

    /// Seals any bytes at all as a datagram for `peer`, as whoever has a session's keys can.
    #[cfg(feature = "forgery")]
    pub fn forge(&mut self, peer: Peer, first: u8, number: u64, plain: &[u8]) -> Option<Vec<u8>> {
        let slot = self.trunks.find(peer)?;
        Some(self.trunks[slot].session.as_mut()?.forge(first, number, plain))
    }

    fn trunk(&self, peer: Peer) -> Option<&Trunk> {
        self.trunks.get(self.trunks.find(peer)?)
    }

    /// The trunk to a relay of the directory, which is made if there is none.
    fn trunk_to(&mut self, now: Instant, relay: RelayId) -> Option<u32> {
        let (own, peer) = (self.relay.as_ref()?, Peer::Relay(relay));
        self.trunks.find(peer).or_else(|| {
            let trunk = Trunk::new(now, peer, own.side(relay), Some(own.target(relay)?));
            Some(self.trunks.insert_relay(relay, trunk))
        })
    }

    fn tick(&mut self, now: Instant) {
        self.now = now;
        self.shared.counters.stalls += u64::from(self.shared.stall.note(now, self.timers.deadline()));
    }

    fn run_trunk(&mut self, now: Instant, slot: u32, out: &mut Outbox) {
        let trunk = &mut self.trunks[slot];
        trunk.ready = false;
        if let Some(session) = &mut trunk.session {
            session.advance(now, trunk.closing, out, &mut self.shared);
        }
        if trunk.closing {
            self.remove(slot);
            return;
        }
        let health = trunk.health;
        trunk.report_health(now, &mut self.events);
        trunk.stranded.take_if(|_| now - trunk.began > crate::session::HORIZON);
        // One that has just fallen silent lasts another turn, in which the owner can reclaim its parcels.
        if now >= trunk.expiry() && health == trunk.health {
            if let Peer::Access(id) = self.remove(slot).peer {
                self.events.push_back(Event::Closed(id));
            }
            return;
        }
        self.run_dial(now, slot, out);
        // Never `now` again, so that an advance always ends.
        self.timers.set(slot, self.trunks[slot].deadline(now).max(now + Span(1)));
    }

    fn schedule(&mut self, now: Instant, slot: u32) {
        self.now = now;
        if !self.trunks[slot].ready {
            match self.trunks[slot].deadline(now) {
                deadline if deadline <= now => self.make_ready(slot),
                deadline => self.timers.set(slot, deadline),
            }
        }
    }

    fn make_ready(&mut self, slot: u32) {
        if !std::mem::replace(&mut self.trunks[slot].ready, true) {
            self.ready.push(slot);
        }
    }

    fn remove(&mut self, slot: u32) -> Box<Trunk> {
        self.end_dial(slot);
        self.timers.set(slot, Instant::NEVER);
        let trunk = self.trunks.remove(slot);
        if let Some(session) = trunk.session.as_ref().filter(|_| !trunk.closing) {
            self.sessions.remove(&session.id);
        }
        if let Some(session) = trunk.offer {
            self.door.offers.remove(&session);
        }
        trunk
    }
}
