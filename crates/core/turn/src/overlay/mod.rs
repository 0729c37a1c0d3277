//! Two allocations of the fleet are the two parties of a call. Each server runs an ordinary
//! [`caller::Caller`] for its own, so the relays treat the call like any other.
//!
//! - `pair`: the calls between two allocations: when to open one, which to send on, when to hang up
//! - `slot` and `call`: the lifecycle of one caller, and how its datagrams find it
//! - `credentials`: the call's name and token, and the hello that tells the far server to join
//! - `classifier`: telling audio from video without decrypting either

mod call;
mod classifier;
mod credentials;
mod pair;
mod slot;

use std::collections::{BTreeSet, VecDeque};
use std::net::{IpAddr, SocketAddr};

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use rustc_hash::FxHashMap;
use wire::{Instant, Outbox, SiteId};

use self::credentials::Credentials;
use self::pair::Pair;
use crate::users::CallQuotas;
use crate::{Counters, Settings};

/// The most pairs for one allocation. Three URLs and two networks at the far end make six.
const MOST_PAIRS: usize = 32;

/// Of those, the most that other allocations may open with a hello, so that they can't displace the client's own.
const MOST_INVITED: usize = MOST_PAIRS / 2;

/// The most calls, for each allocation that the server may have: one for audio and one for video, and as
/// many again for the pairs that ICE tries and does not choose.
const CALLS_PER_ALLOCATION: usize = 4;

/// An allocation of this server.
#[derive(Clone, Copy)]
pub struct Near {
    pub port: u16,
    /// Distinguishes it from other allocations that have had the same port.
    pub incarnation: u64,
}

/// An allocation anywhere in the fleet.
#[derive(Clone, Copy)]
pub struct Far {
    /// Its relayed address.
    pub address: SocketAddr,
    pub site: SiteId,
}

/// A pair, by its port here and its address there.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct PairId {
    port: u16,
    peer: SocketAddr,
}

/// Whether the overlay will carry a pair's traffic. Of several, the greatest decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Admitted,
    Pending,
    Refused,
}

/// An event from a pair, for the server.
pub enum News {
    /// A packet from the far allocation.
    Data(Vec<u8>),
    /// Its [`Verdict`] has changed.
    Verdict,
    /// A datagram to send from the relayed port to the far one.
    Hello(Vec<u8>),
}

pub struct Overlay {
    pairs: FxHashMap<u16, Vec<Pair>>,
    alarms: BTreeSet<(Instant, PairId)>,
    /// The pairs that have had input since they were last advanced.
    dirty: Vec<PairId>,
    shared_state: SharedState,
}

/// What all pairs share.
struct SharedState {
    credentials: Credentials,
    /// The pair that owns each trunk session number.
    sessions: FxHashMap<u32, PairId>,
    news: VecDeque<(u16, SocketAddr, News)>,
    calls: usize,
    most_calls: usize,
    random: ChaCha20Rng,
}

/// All that a pair may touch while it advances.
struct Context<'a> {
    now: Instant,
    unix_time: u64,
    shared_state: &'a mut SharedState,
    out: &'a mut Outbox,
    counters: &'a mut Counters,
}

impl Overlay {
    pub fn new(settings: &Settings, own: IpAddr, seed: [u8; 32]) -> Self {
        let shared_state = SharedState {
            credentials: Credentials::new(settings, own),
            sessions: FxHashMap::default(),
            news: VecDeque::new(),
            calls: 0,
            most_calls: most_calls(settings),
            random: ChaCha20Rng::from_seed(seed),
        };
        Self { pairs: FxHashMap::default(), alarms: BTreeSet::new(), dirty: Vec::new(), shared_state }
    }

    pub fn follow(&mut self, settings: &Settings) {
        self.shared_state.credentials = Credentials::new(settings, self.shared_state.credentials.own);
        self.shared_state.most_calls = most_calls(settings);
    }

    pub fn calls(&self) -> usize {
        self.shared_state.calls
    }

    /// The client has named `far` in a request, so traffic is likely to follow.
    pub fn expect(&mut self, now: Instant, near: Near, far: Far, quotas: CallQuotas) {
        if let Some(pair) = self.touch_or_make(near, far, MOST_PAIRS) {
            pair.expect(now, quotas);
        }
    }

    pub fn verdict(&self, port: u16, peer: SocketAddr) -> Verdict {
        let pair = self.pairs.get(&port).and_then(|pairs| pairs.iter().find(|pair| pair.id().peer == peer));
        pair.map_or(Verdict::Refused, Pair::verdict)
    }

    pub fn send(
        &mut self,
        now: Instant,
        near: Near,
        far: Far,
        packet: Packet,
        quotas: CallQuotas,
        counters: &mut Counters,
    ) {
        match self.touch_or_make(near, far, MOST_PAIRS) {
            Some(pair) => pair.send(now, packet, quotas, counters),
            None => counters.unadmitted += 1,
        }
    }

    /// Joins the call that `far` has opened. Returns false if `datagram` is not a valid hello for this allocation.
    pub fn handle_hello(&mut self, now: Instant, near: Near, far: Far, datagram: &[u8]) -> bool {
        let is_hello = self.shared_state.credentials.is_hello(near, far.address, datagram);
        if is_hello && let Some(pair) = self.touch_or_make(near, far, MOST_INVITED) {
            pair.want(now);
        }
        is_hello
    }

    pub fn handle_datagram(&mut self, now: Instant, from: SocketAddr, datagram: &mut [u8]) {
        let Some(session) = trunk::session_of(datagram) else { return };
        if let Some(pair) = self.shared_state.sessions.get(&session).copied().and_then(|id| self.touch(id)) {
            pair.handle_datagram(now, session, from, datagram);
        }
    }

    /// The allocation at `port` has ended.
    pub fn release(&mut self, now: Instant, port: u16) {
        for pair in self.pairs.get_mut(&port).into_iter().flatten() {
            pair.release(now);
            self.dirty.push(pair.id());
        }
    }

    pub fn advance(&mut self, now: Instant, unix_time: u64, out: &mut Outbox, counters: &mut Counters) {
        self.dirty.extend(self.alarms.iter().take_while(|(at, _)| *at <= now).map(|&(_, id)| id));
        self.dirty.sort_unstable();
        self.dirty.dedup();
        let mut cx = Context { now, unix_time, shared_state: &mut self.shared_state, out, counters };
        for id in self.dirty.drain(..) {
            let Some(pairs) = self.pairs.get_mut(&id.port) else { continue };
            let Some(at) = pairs.iter().position(|pair| pair.id() == id) else { continue };
            let pair = &mut pairs[at];
            self.alarms.remove(&(pair.alarm, id));
            pair.advance(&mut cx);
            if pair.alarm != Instant::NEVER {
                self.alarms.insert((pair.alarm, id));
            } else if pair.is_released() {
                pairs.remove(at);
            }
            if pairs.is_empty() {
                self.pairs.remove(&id.port);
            }
        }
    }

    pub fn deadline(&self) -> Instant {
        let alarm = self.alarms.first().map_or(Instant::NEVER, |&(at, _)| at);
        if self.dirty.is_empty() { alarm } else { Instant::default() }
    }

    pub fn poll_news(&mut self) -> Option<(u16, SocketAddr, News)> {
        self.shared_state.news.pop_front()
    }

    /// Finds a pair, and has it advanced at the next turn.
    fn touch(&mut self, id: PairId) -> Option<&mut Pair> {
        let pair = self.pairs.get_mut(&id.port)?.iter_mut().find(|pair| pair.id() == id)?;
        self.dirty.push(id);
        Some(pair)
    }

    /// Finds a pair, or creates it if the allocation has fewer than `most` active ones. The oldest idle one may be
    /// evicted.
    fn touch_or_make(&mut self, near: Near, far: Far, most: usize) -> Option<&mut Pair> {
        let (id, pairs) =
            (PairId { port: near.port, peer: far.address }, self.pairs.entry(near.port).or_default());
        if !pairs.iter().any(|pair| pair.id() == id) && pairs.iter().filter(|it| !it.is_idle()).count() < most
        {
            if pairs.len() == MOST_PAIRS {
                pairs.remove(pairs.iter().position(Pair::is_idle)?);
            }
            pairs.push(Pair::new(near, far));
        }
        // After a long pause of the process, the port's last owner may still be hanging up.
        self.touch(id).filter(|pair| !pair.is_released())
    }
}

fn most_calls(settings: &Settings) -> usize {
    settings.rules.allocations.saturating_mul(CALLS_PER_ALLOCATION)
}

/// A packet from a client to a peer.
#[derive(Clone, Copy)]
pub struct Packet<'a> {
    /// The earliest that it may have reached this host, from when its lifetime counts.
    pub sent_at: Instant,
    pub payload: &'a [u8],
}
