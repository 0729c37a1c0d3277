//! All the trunks of one machine.

mod accept_queue;
mod access;
mod arrivals;
mod base_rtt;
mod cookies;
mod dial;
mod membership;
mod responder;
mod sending;
mod table;
mod timers;
mod trunk;
mod turns;

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use membership::Membership;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use responder::Responder;
use rustc_hash::FxSeededState;
use table::Table;
use timers::Timers;
use trunk::Trunk;
use wire::prefetch::{Pass, Way};
use wire::{Directory, Identity, Instant, RelayId, Secret, Span};

use crate::session::{Session, Shared};
use crate::{Counters, Event, Health, LinkId, Payloads, Peer, Quality, Settings};

/// Peers choose the keys of such a map, so its hash has a secret seed.
type BySession<T> = HashMap<u32, T, FxSeededState>;

/// The one source of randomness.
struct Dice(Box<ChaCha20Rng>);

impl Dice {
    fn bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.0.fill_bytes(&mut bytes);
        bytes
    }
}

/// All the trunks of one relay or one caller.
///
/// Feed it datagrams and payloads, then call [`Self::advance`], and again at [`Self::deadline`]. Times
/// of birth can't go below zero, so the shell's clock should start at some seconds.
pub struct Endpoint {
    relay: Option<Membership>,
    trunks: Table,
    /// The slot of each session, and of each hello that awaits its welcome.
    sessions: BySession<u32>,
    responder: Responder,
    timers: Timers,
    /// Trunks to run at the next advance, which spares the timers most of the packet path.
    ready: Vec<u32>,
    /// The links that are being padded, and the trunk on which each is.
    padded: Vec<(LinkId, Peer)>,
    /// Packets whose turn has come, and that have no trunk to go on.
    plain: VecDeque<crate::Queued>,
    next_padding: Instant,
    events: VecDeque<Event>,
    shared: Shared,
    dice: Dice,
    now: Instant,
    last_heard: Instant,
    least_held_up: Option<Span>,
    loss_excused_until: Instant,
}

impl Endpoint {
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
            responder: Responder::new(HashMap::with_hasher(hasher), Secret(seed).derive(b"cookies")),
            timers: Timers::default(),
            ready: Vec::new(),
            padded: Vec::new(),
            plain: VecDeque::new(),
            next_padding: now,
            events: VecDeque::new(),
            shared: Shared::new(settings),
            dice,
            now,
            last_heard: now,
            least_held_up: None,
            loss_excused_until: Instant::default(),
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

    /// Hands back, oldest first and only once, what `peer` has not acknowledged. Payloads are kept by
    /// the datagram, so one that is past its time comes back too if another beside it is not.
    pub fn reclaim(&mut self, now: Instant, peer: Peer, into: &mut Payloads) {
        self.reclaim_since(now, peer, Instant(0), into);
    }

    /// The same, of what was sent `since` then.
    pub fn reclaim_since(&mut self, now: Instant, peer: Peer, since: Instant, into: &mut Payloads) {
        let Some(slot) = self.trunks.find(peer) else { return };
        let trunk = &mut self.trunks[slot];
        if let Some(mut stranded) = trunk.stranded.take() {
            stranded.reclaim(now, Instant(0), into);
        }
        if let Some(store) = trunk.session.as_mut().and_then(Session::store) {
            store.reclaim(now, since, into);
        }
        if let Some(last_mile) = trunk.session.as_mut().and_then(Session::last_mile_mut) {
            last_mile.reclaim(now, into);
        }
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

    /// The least by which any datagram from a relay was held up on its way, since this was last asked.
    pub fn take_least_held_up(&mut self) -> Option<Span> {
        self.least_held_up.take()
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

    /// The [slot](crate::AccessId::slot) of the trunk that `datagram` claims to be of.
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
}
