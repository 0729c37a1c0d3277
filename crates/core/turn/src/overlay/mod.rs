//! Two allocations of the fleet are the two parties of a call. Each is an [embedded party](wire::embedded) of its own relay's
//! edge, which admits, polices and steers it like any other.
//!
//! - `pair`: two allocations, and the call between them once it is used
//! - `post`, `hello`: what servers say to each other outside a call
//! - `choice`: a head start for the site that ICE prefers
//! - `refusals`: the ICE sessions whose checks are dropped
//! - `usage`: what a call has carried, and when it is over
//! - `takeover`: a call's place follows it to another pair
//! - `wills`: and outlives a relay that had both its ends
//! - `last_mile`: how long a client's packets were held up on their way here
//! - `first_packets`: holding a pair's first packets until they can be dated
//! - `peer_checks`: timing a client that ignores challenges
//! - `video`: reserving video while it is sent
//! - `handover`: what the heir of a floating address is told of a pair
//! - `framing`: delivering each packet whole, and at most once

mod choice;
mod first_packets;
mod framing;
mod handover;
mod hello;
mod last_mile;
mod pair;
mod peer_checks;
mod post;
mod refusals;
mod takeover;
mod usage;
mod video;
mod wills;

use std::borrow::Cow;
use std::collections::{BTreeSet, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use floating::Holding;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use rustc_hash::FxHashMap;
use wire::access::Down;
use wire::embedded::{self, Batch, Envelope, ToEdge};
use wire::prefetch::Pass;
use wire::{
    Bucket, CallId, Claims, Directory, Instant, Leg, Party, Rate, RelayId, SiteId, Span, Trouble, UserId,
};

use self::choice::{Check, Sites};
use self::hello::Hellos;
use self::last_mile::LastMile;
use self::pair::Pair;
pub use self::peer_checks::is_check;
use self::post::Letter;
pub use self::post::Post;
use self::refusals::{Refusals, Session};
use self::takeover::Claim;
use self::wills::{Will, Wills};
use crate::allocation::Allocation;
use crate::by_port::{ByPort, PortTimers};
use crate::users::CallQuotas;
use crate::{Commons, Counters, Rules, Settings, Terms};

/// The most pairs for one allocation. Three URLs and two networks at the far end make six.
const MOST_PAIRS: usize = 32;

/// Of those, the most that other allocations may open by invitation, so that they can't displace the client's own.
const MOST_INVITED: usize = MOST_PAIRS / 2;

/// The most calls, for each allocation that the server may have. A client without ICE may have several peers.
const CALLS_PER_ALLOCATION: usize = 4;

/// The lanes are told of a hundred refusals a second at most. Each is charged as one byte.
const REFUSALS_TOLD: (Rate, Span) = (Rate(100 * 8), Span::from_secs(5));

/// An allocation of this server.
#[derive(Clone, Copy)]
pub struct Near {
    pub port: u16,
    /// Distinguishes it from other allocations that have had the same port.
    pub incarnation: u64,
    pub made_at: Instant,
    /// The RTT that its nonce has shown.
    pub round_trip: Span,
    pub terms: Terms,
    /// The user that its credential names, and the one whose quota it uses.
    pub user: Option<UserId>,
    pub owner: UserId,
}

/// An allocation anywhere in the fleet.
#[derive(Clone, Copy)]
pub struct Far {
    /// Its relayed address.
    pub address: SocketAddr,
    pub site: SiteId,
}

/// When a payload was sent, at the earliest, and the payload.
type Dated<'a> = (Instant, Cow<'a, [u8]>);

/// A pair, by its port here and its address there.
type PairId = (u16, SocketAddr);

/// A pair, by its port and its index among that port's.
type Place = (u16, usize);

/// Whether the overlay will carry a pair's traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Admitted,
    Pending,
    Refused,
    /// Refused as [`wire::access::Reason::Slow`].
    Slow {
        age_ms: u16,
    },
}

/// An event from a pair, for the allocation at its port.
pub enum News {
    /// Its [`Verdict`] has changed.
    Verdict,
    /// A datagram to send from the relayed port to this far one.
    Hello(SocketAddr, Vec<u8>),
    /// A challenge for its client, which must seem to come from this far one.
    Challenge(SocketAddr, Vec<u8>),
    /// Its client will not be heard again before its next request.
    Silenced,
}

/// A packet from a client to a peer.
#[derive(Clone, Copy)]
pub struct Packet<'a> {
    /// The earliest that it may have been sent, from when its lifetime counts.
    pub sent_at: Instant,
    pub payload: &'a [u8],
}

pub struct Overlay {
    /// The last of an allocation's is the one on which its client last sent data.
    pairs: ByPort<Vec<Pair>>,
    alarms: PortTimers,
    shared: SharedState,
}

/// What all pairs share.
struct SharedState {
    site: SiteId,
    relay: RelayId,
    directory: Arc<Directory>,
    /// The relays that may hold each floating address that it has written to or heard from.
    holders: FxHashMap<IpAddr, Vec<RelayId>>,
    hellos: Hellos,
    /// The port of each call that is open.
    calls: FxHashMap<Leg, u16>,
    calls_by_owner: BTreeSet<(UserId, PairId)>,
    most_calls: usize,
    commons: Arc<Commons>,
    news: VecDeque<(u16, News)>,
    worker: u8,
    /// The packets that it is reading have waited for an overloaded lane.
    is_overloaded: bool,
    /// One for each lane.
    outboxes: Vec<Batch<ToEdge>>,
    refusals_told: Bucket,
    refusals: Refusals,
    wills: Wills,
    /// Its part in a term, if it is on a floating address, and the ports whose records have changed.
    holding: Option<Holding>,
    touched: BTreeSet<u16>,
    /// The packets for clients that wait for a later lease, each with when it arrived.
    unleased: wire::Batch<(Instant, embedded::Packet)>,
    random: ChaCha20Rng,
}

impl SharedState {
    /// Has the edge record a refusal that was this server's own.
    fn note_refusal(&mut self, now: Instant, leg: Leg, user: Option<UserId>, trouble: Trouble) {
        if self.refusals_told.take(now, 1, REFUSALS_TOLD.0, REFUSALS_TOLD.1) {
            let envelope = Envelope { worker: self.worker, leg, message: ToEdge::Refused(user, trouble) };
            self.outbox(leg).tell(envelope);
        }
    }

    /// That of the lane which has the call of `leg`.
    fn outbox(&mut self, leg: Leg) -> &mut Batch<ToEdge> {
        let lane = leg.call.lane(self.outboxes.len() as u8);
        &mut self.outboxes[usize::from(lane)]
    }
}

/// All that a pair may touch.
struct Context<'a> {
    now: Instant,
    shared: &'a mut SharedState,
    counters: &'a mut Counters,
}

impl Overlay {
    pub fn new(settings: &Settings, own: IpAddr, commons: Arc<Commons>, seed: [u8; 32]) -> Self {
        let shared = SharedState {
            site: settings.relay.site,
            relay: settings.relay,
            directory: settings.directory.clone(),
            holders: FxHashMap::default(),
            hellos: Hellos::new(own, &settings.fleet_secrets),
            calls: FxHashMap::default(),
            calls_by_owner: BTreeSet::new(),
            most_calls: most_calls(settings),
            commons,
            news: VecDeque::new(),
            worker: 0,
            is_overloaded: false,
            outboxes: Vec::new(),
            refusals_told: Bucket::default(),
            refusals: Refusals::default(),
            wills: Wills::default(),
            holding: None,
            touched: BTreeSet::new(),
            unleased: Default::default(),
            random: ChaCha20Rng::from_seed(seed),
        };
        let last = shared.commons.last_port;
        let mut overlay = Self { pairs: ByPort::new(last), alarms: PortTimers::new(last), shared };
        overlay.set_place(0, 1);
        overlay
    }

    pub fn follow(&mut self, settings: &Settings) {
        self.shared.hellos = Hellos::new(self.shared.hellos.own, &settings.fleet_secrets);
        self.shared.most_calls = most_calls(settings);
        self.shared.directory = settings.directory.clone();
        self.shared.holders.clear();
    }

    pub fn calls(&self) -> usize {
        self.shared.calls.len()
    }

    /// Records the refusal of a request that is for no call yet. Such refusals of one user count as one call's.
    pub fn note_refusal(&mut self, now: Instant, user: Option<UserId>, trouble: Trouble) {
        let call = CallId(CallId::named(Claims::FLEET_CALLS).0 ^ user.map_or(0, |it| it.0));
        self.shared.note_refusal(now, Leg { call, party: Party::A }, user, trouble);
    }

    /// The client has named `far` in a request, so whoever has that address now may reach it.
    pub fn note_named(&mut self, now: Instant, near: Near, far: Far) {
        self.find_or_make(now, near, far, MOST_PAIRS);
    }

    /// A client without ICE has bound a channel to `far`, so traffic is likely to follow if that `is_new`.
    pub fn expect(
        &mut self,
        now: Instant,
        (near, far): (Near, Far),
        is_new: bool,
        quotas: CallQuotas,
        counters: &mut Counters,
    ) {
        let id = self.find_or_make(now, near, far, MOST_PAIRS);
        self.with(now, id, counters, |pair, cx| pair.expect(cx, is_new, quotas));
    }

    pub fn verdict(&self, port: u16, peer: SocketAddr) -> Verdict {
        let pair = self.pairs.get(port).and_then(|pairs| pairs.iter().find(|pair| pair.far.address == peer));
        pair.map_or(Verdict::Refused, Pair::verdict)
    }

    /// Whether the far server of a pair has joined its call, so that a verdict will come.
    pub fn is_deciding(&self, port: u16, peer: SocketAddr) -> bool {
        self.pairs.get(port).into_iter().flatten().any(|it| it.far.address == peer && it.is_deciding())
    }

    /// The last mile of a pair.
    pub fn last_mile(&mut self, port: u16, peer: SocketAddr) -> Option<&mut LastMile> {
        Some(&mut self.pairs.get_mut(port)?.iter_mut().rfind(|pair| pair.far.address == peer)?.last_mile)
    }

    /// Those of all the pairs of the allocation at `port`.
    pub fn last_miles(&mut self, port: u16) -> impl Iterator<Item = &mut LastMile> {
        self.pairs.get_mut(port).into_iter().flatten().map(|pair| &mut pair.last_mile)
    }

    /// Returns a request for the client, which must seem to come from `far`, if one is due.
    pub fn send(
        &mut self,
        now: Instant,
        (allocation, far): (&Allocation, Far),
        packet: Packet,
        rules: &Rules,
        counters: &mut Counters,
    ) -> Option<Vec<u8>> {
        let port = allocation.grant.port;
        let found = self.index_of((port, far.address));
        let Some(mut index) = found.or_else(|| self.make(now, allocation.near(), far, MOST_PAIRS)) else {
            counters.unadmitted += 1;
            return None;
        };
        let pairs = self.pairs.get_mut(port)?;
        pairs[index].last_mile.set_by_nonce(allocation.round_trip);
        let check = Check::of(packet.payload);
        if pairs.len() > 1 && check.is_some_and(|it| choice::is_deferred(now, pairs, far, it.session)) {
            counters.deferred += 1;
            return None;
        }
        if pairs[index].last_mile.begins_with(packet.payload)
            && let Some(measured) = LastMile::latest(pairs.iter().map(|it| &it.last_mile))
        {
            pairs[index].last_mile.inherit(measured);
        }
        let last = pairs.len() - 1;
        if index != last && !rtp::is_stun(packet.payload) {
            pairs.swap(std::mem::replace(&mut index, last), last);
        }
        self.with_place(now, (port, index), counters, |pair, cx| {
            let request = pair.send(cx, (packet, check), allocation.user.calls(rules));
            if pair.last_mile.is_silenced() {
                cx.shared.news.push_back((port, News::Silenced));
            }
            request
        })?
    }

    /// Whether a pair's call `is_shed`, in which case its client's `packet` goes no further.
    pub fn sheds(
        &mut self,
        now: Instant,
        (port, peer): PairId,
        packet: &[u8],
        is_shed: impl Fn(CallId) -> bool,
    ) -> bool {
        let pair = self.pairs.get_mut(port).and_then(|it| it.iter_mut().rfind(|it| it.far.address == peer));
        pair.filter(|it| is_shed(it.leg.call)).is_some_and(|it| it.shed(now, packet))
    }

    /// The admitted calls of the allocation at `port`, each with its peer and whether it has video.
    pub fn admitted_calls(&self, port: u16) -> impl Iterator<Item = (SocketAddr, CallId, bool)> {
        let pairs = self.pairs.get(port).into_iter().flatten();
        pairs.filter(|it| it.is_admitted()).map(|it| (it.far.address, it.leg.call, it.has_video()))
    }

    pub fn set_overloaded(&mut self, is_overloaded: bool) {
        self.shared.is_overloaded = is_overloaded;
    }

    /// Joins the call that `far` has opened, if `datagram` is a valid hello for this allocation.
    pub fn handle_hello(
        &mut self,
        now: Instant,
        near: Near,
        far: Far,
        datagram: &[u8],
        counters: &mut Counters,
    ) {
        if !self.shared.hellos.is_valid(now, near, far.address, datagram) {
            return counters.unpermitted += 1;
        }
        let id = self.find_or_make(now, near, far, MOST_INVITED);
        self.with(now, id, counters, Pair::on_hello);
    }

    /// The relayed address from which `relay` has sent a `letter`.
    pub fn author_of(&mut self, relay: RelayId, letter: &Letter) -> Option<Far> {
        Some(Far {
            address: (self.shared.address_at(relay, letter.floating[0])?, letter.from).into(),
            site: relay.site,
        })
    }

    /// Whether a `post` is for this server. Every server of the relay may get a letter that is for one's address.
    pub fn is_addressee(&self, post: &[u8]) -> bool {
        post::floating_addressee(post).is_none_or(|it| it == self.shared.floating())
    }

    /// Takes a `letter` from `far`, at `relay`. Returns the payload for the client, if that is what it brought.
    pub fn handle_letter(
        &mut self,
        now: Instant,
        near: Near,
        (relay, far): (RelayId, Far),
        letter: Letter,
        quotas: CallQuotas,
        counters: &mut Counters,
    ) -> Option<Vec<u8>> {
        if self.index_of((near.port, far.address)).is_none() && !letter.addressee.is(now, &near) {
            counters.unpermitted += 1;
            return None;
        }
        let id = self.find_or_make(now, near, far, MOST_INVITED);
        let payload =
            self.with(now, id, counters, |pair, cx| pair.on_letter(cx, relay, letter, quotas))??;
        let session = self.with(now, id, counters, |pair, _| pair.session_of(now, &payload))?;
        if session.is_some_and(|it| choice::is_deferred(now, self.pairs.entry(near.port), far, it)) {
            counters.deferred += 1;
            return None;
        }
        self.with(now, id, counters, |pair, cx| pair.hand_over(cx, now, &payload))?.map(|_| payload)
    }

    /// Notes that the call of an ICE `session` was refused at a `site`, where its candidate has this `priority`.
    pub fn handle_refusal(&mut self, now: Instant, session: Session, (site, priority): (SiteId, u32)) {
        self.shared.refusals.insert(now, session, if site == self.shared.site { u32::MAX } else { priority });
    }

    /// Takes a `claim` from `relay`. At most one of this worker's calls yields.
    pub fn handle_claim(&mut self, now: Instant, relay: RelayId, claim: &Claim, counters: &mut Counters) {
        let (owner, first) = (UserId(claim.owners[0]), (0, SocketAddr::from(([0; 4], 0))));
        let calls = self.shared.calls_by_owner.range((owner, first)..).take_while(|it| it.0 == owner);
        for id in calls.map(|&(_, id)| id).collect::<Vec<_>>() {
            if self.with(now, id, counters, |pair, cx| pair.on_claim(cx, relay, claim)) == Some(true) {
                return;
            }
        }
        if let Some(lodged) = self.shared.wills.find(now, claim) {
            let (author, since, video) = (lodged.author, lodged.since, lodged.will.video);
            let message = ToEdge::Bequeath { author, since, video, edge: relay };
            let envelope = Envelope { worker: self.shared.worker, leg: claim.heir, message };
            self.shared.outbox(claim.heir).tell(envelope);
        }
    }

    /// Takes a `will` from `relay`, which must be a sibling.
    pub fn handle_will(&mut self, now: Instant, relay: RelayId, will: Will) {
        if relay.site == self.shared.site {
            self.shared.wills.insert(now, relay, will);
        }
    }

    pub fn handle_signal(&mut self, now: Instant, leg: Leg, signal: Down, counters: &mut Counters) {
        if let Some(place) = self.place_of(leg) {
            self.with_place(now, place, counters, |pair, cx| pair.on_signal(cx, signal));
        }
    }

    /// Takes a packet from the edge. If it is for a client, returns that one's port, its source and its payload.
    pub fn handle_packet<'a>(
        &mut self,
        now: Instant,
        (arrived, packet): (Instant, embedded::Packet),
        body: &'a [u8],
        counters: &mut Counters,
    ) -> Option<(u16, SocketAddr, Dated<'a>)> {
        let place @ (port, _) = self.place_of(packet.leg)?;
        self.with_place(now, place, counters, |pair, cx| {
            Some((port, pair.far.address, pair.on_packet(cx, (arrived, packet), body)?))
        })?
    }

    #[inline]
    pub fn port_of(&self, leg: Leg) -> Option<u16> {
        self.shared.calls.get(&leg).copied()
    }

    /// Reads one word of the pair that the client at each of these `ports` uses, and then one of each call.
    pub fn find_pages(&self, ports: &[Option<u16>]) {
        let pairs = || ports.iter().filter_map(|&port| self.pairs.get(port?)?.last());
        pairs().for_each(|it| _ = std::hint::black_box(it.alarm));
        pairs().for_each(|it| _ = std::hint::black_box(it.is_admitted()));
    }

    /// Prefetches the pair that the client at `port` uses.
    #[inline(always)]
    pub fn prefetch(&self, pass: Pass, port: u16) -> Option<()> {
        let pairs = self.pairs.get(port)?;
        let pass = pass.follow(pairs)?;
        pairs.last()?.prefetch(pass)
    }

    /// The allocation at `port` has ended, perhaps because its user `is_denied`.
    pub fn release(&mut self, now: Instant, port: u16, is_denied: bool, counters: &mut Counters) {
        let cx = &mut Context { now, shared: &mut self.shared, counters };
        self.pairs.entry(port).iter_mut().for_each(|pair| pair.release(cx, is_denied));
        self.tidy(port);
    }

    /// Forgets those pairs at `port` that are over, and sets the alarm of the rest.
    fn tidy(&mut self, port: u16) {
        let pairs = self.pairs.entry(port);
        if pairs.iter().any(Pair::is_over) {
            pairs.retain(|pair| !pair.is_over());
            pairs.shrink_to_fit();
        }
        self.alarms.set(port, earliest_alarm(pairs));
    }

    pub fn advance(&mut self, now: Instant, counters: &mut Counters) {
        while let Some(port) = self.alarms.due(now) {
            let pairs = self.pairs.entry(port);
            let cx = &mut Context { now, shared: &mut self.shared, counters };
            pairs.iter_mut().filter(|pair| now >= pair.alarm).for_each(|pair| pair.review(cx));
            self.tidy(port);
        }
    }

    pub fn deadline(&self) -> Instant {
        match self.shared.news.is_empty() && self.shared.outboxes.iter().all(Batch::is_empty) {
            true => self.alarms.deadline(),
            false => Instant(0),
        }
    }

    pub fn poll_news(&mut self) -> Option<(u16, News)> {
        self.shared.news.pop_front()
    }

    pub fn set_place(&mut self, worker: u8, lanes: u8) {
        self.shared.worker = worker;
        self.shared.outboxes.resize_with(lanes.into(), Batch::default);
        let envelope = Envelope { worker, leg: embedded::NO_LEG, message: ToEdge::Started };
        self.shared.outboxes.iter_mut().for_each(|outbox| outbox.tell(envelope.clone()));
    }

    pub fn outboxes(&mut self) -> &mut [Batch<ToEdge>] {
        &mut self.shared.outboxes
    }

    /// Runs `act` on one pair, and then moves its alarm if that has changed.
    fn with<T>(
        &mut self,
        now: Instant,
        id @ (port, _): PairId,
        counters: &mut Counters,
        act: impl FnOnce(&mut Pair, &mut Context) -> T,
    ) -> Option<T> {
        self.with_place(now, (port, self.index_of(id)?), counters, act)
    }

    /// The same for one that has been found.
    #[inline]
    fn with_place<T>(
        &mut self,
        now: Instant,
        (port, index): Place,
        counters: &mut Counters,
        act: impl FnOnce(&mut Pair, &mut Context) -> T,
    ) -> Option<T> {
        let pairs = self.pairs.get_mut(port)?;
        let alarm = pairs[index].alarm;
        let outcome = act(&mut pairs[index], &mut Context { now, shared: &mut self.shared, counters });
        if pairs[index].alarm != alarm {
            self.alarms.set(port, earliest_alarm(pairs));
        }
        Some(outcome)
    }

    #[inline]
    fn index_of(&self, (port, peer): PairId) -> Option<usize> {
        self.pairs.get(port)?.iter().rposition(|pair| pair.far.address == peer)
    }

    /// That of the pair whose call is open, and has this `leg`.
    #[inline]
    fn place_of(&self, leg: Leg) -> Option<Place> {
        let port = self.port_of(leg)?;
        Some((port, self.pairs.get(port)?.iter().rposition(|pair| pair.leg == leg)?))
    }

    /// Makes room for so many `more` pairs at `port`.
    pub fn reserve(&mut self, port: u16, more: usize) {
        self.pairs.entry(port).reserve_exact(more.min(MOST_PAIRS));
    }

    fn find_or_make(&mut self, now: Instant, near: Near, far: Far, most: usize) -> PairId {
        let id = (near.port, far.address);
        if let Some(index) = self.index_of(id).or_else(|| self.make(now, near, far, most)) {
            self.pairs.entry(near.port)[index].last_mile.set_by_nonce(near.round_trip);
        }
        id
    }

    /// Makes a pair and returns its index, unless the allocation has `most` active ones. The oldest idle one may be evicted.
    fn make(&mut self, now: Instant, near: Near, far: Far, most: usize) -> Option<usize> {
        let pairs = self.pairs.entry(near.port);
        if pairs.iter().filter(|pair| !pair.is_idle()).count() >= most {
            return None;
        }
        if let Some(idle) = pairs.iter().position(Pair::is_idle).filter(|_| pairs.len() == MOST_PAIRS) {
            pairs.remove(idle);
        }
        // A pair is large. An allocation without ICE has one, and one of a browser mostly four.
        if pairs.len() == pairs.capacity() {
            pairs.reserve_exact(if pairs.is_empty() { 1 } else { 3 });
        }
        pairs.push(Pair::new(now, &mut self.shared, near, far));
        let mut sites = Sites::default();
        pairs.iter().rev().for_each(|pair| sites.insert(pair.far.site));
        pairs.iter_mut().for_each(|pair| pair.far_sites = sites);
        Some(pairs.len() - 1)
    }
}

fn earliest_alarm(pairs: &[Pair]) -> Instant {
    pairs.iter().map(|pair| pair.alarm).min().unwrap_or(Instant::NEVER)
}

fn most_calls(settings: &Settings) -> usize {
    let rules = &settings.rules;
    rules.allocations.unwrap_or(rules.allocations_at_an_address()).saturating_mul(CALLS_PER_ALLOCATION)
}
