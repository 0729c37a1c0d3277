//! Parties on a floating address: the lease on what they are sent, their records at the heir, and carrying them on there.
//!
//! Such a party has one candidate for the whole site, so siblings hold no election for it. Its heir stands in for them all.
//! Candidates at other sites succeed it as they would any edge.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};

use ::floating::{Floor, Holding, Key, Lease, Record, Right, Shard, Term, Write};
use party::{ClockReading, IceProof, Proof, State};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use wire::access::{Epoch, Up};
use wire::framing::is_tunnelled;
use wire::{IceClaims, Instant, Leg, RelayId, Span, Timestamp, UserId};

use crate::message::OwnPassword;
use crate::path::Origin;
use crate::session::{Session, Shared};
use crate::stun::{self, ChallengeSigner};
use crate::{Action, Admission, Agent, Delivery, Lead, Title};

/// The addresses that so many sources of STUN have sent to are remembered, and at most twice as many. A check may be put off.
const MOST_SOURCES: usize = 16_384;

/// No check is put off for this long. After that the same source may be sending to the host's own address.
const LONGEST_PUT_OFF: Span = Span::from_secs(2);

/// The most records that are written in one turn, so that they do not delay media.
const WRITTEN_AT_ONCE: usize = 64;

/// How often the timers of a party look for the lease, while there is none.
pub const LOOK_EVERY: Span = Span::from_millis(10);

/// A party's record says since when it has been silent, once that is this long. An heir takes any other to be there.
const SILENT: Span = Span::from_secs(1);

/// A party's record has the queue on its last mile in these steps, so that jitter writes none.
const QUEUE_STEP: Span = Span::from_millis(100);

/// The other parties' edges have heard of a move within this long.
const HANDING_ON: Span = Span::from_secs(1);

/// The floating addresses that one lane serves.
#[derive(Default)]
pub struct Floating {
    holdings: BTreeMap<IpAddr, Holding>,
    /// The newer generation comes first.
    sources: [FxHashMap<SocketAddr, (IpAddr, Instant)>; 2],
    /// The records that must be written again.
    touched: BTreeSet<(IpAddr, Leg)>,
    /// The records that bar a denied party's other credentials.
    bars: BTreeSet<(IpAddr, Leg)>,
    /// Until when packets may still come for the parties of a term that has ended.
    handing_on_until: Instant,
}

/// What the session of a party on a floating address keeps. All its paths by UDP come to that address.
pub struct Afloat {
    address: IpAddr,
    floor: Floor,
    /// The holder that it was inherited from.
    former: Option<RelayId>,
    /// That one has failed, and the edge has yet to be told so.
    pub is_failover: bool,
    /// The heir that its edge has been told of.
    pub heir: Option<RelayId>,
    /// What its record was made from, if it has one, and the clock of its audio there.
    recorded: Option<Summary>,
    clock: Option<ClockReading>,
}

/// All that can change a party's state, and is quick to compare.
#[derive(Clone, Copy, PartialEq)]
struct Summary {
    lead: (Epoch, u32),
    claims: IceClaims,
    path: (SocketAddr, Origin, bool),
    streams: u32,
    silent_since: Option<Instant>,
    queue: Span,
}

/// A party's record.
#[derive(Serialize, Deserialize)]
struct Legacy {
    party: Option<Party>,
    /// What denied parties of its leg had shown.
    barred: Vec<Vec<(Option<u64>, u64)>>,
}

#[derive(Serialize, Deserialize)]
struct Party {
    state: State,
    edge: RelayId,
    successors: Vec<RelayId>,
    audio_clock: Option<[u32; 3]>,
    home: Option<wire::SiteId>,
    /// For how long it had been [`SILENT`], at the writing.
    #[serde(default)]
    silence: Option<Span>,
    /// The [queue](Session::standing_queue) on its last mile.
    #[serde(default)]
    queue: Span,
}

/// The datagrams for parties.
pub struct Outbox {
    pub datagrams: wire::Outbox,
    /// When the lease of the party that is being [attended to](Shared::attend_to) ends.
    limit: Instant,
}

impl Default for Outbox {
    fn default() -> Self {
        Self { datagrams: Default::default(), limit: Instant::NEVER }
    }
}

impl Outbox {
    pub fn push(&mut self, to: SocketAddr, datagram: &[u8]) {
        self.push_until(to, datagram, Instant::NEVER);
    }

    #[inline]
    pub fn push_until(&mut self, to: SocketAddr, datagram: &[u8], expires: Instant) {
        self.datagrams.push_until(
            to,
            datagram,
            if is_tunnelled(to) { expires } else { expires.min(self.limit) },
        );
    }
}

impl Afloat {
    fn new(address: IpAddr, floor: Floor, former: Option<RelayId>) -> Box<Self> {
        Box::new(Self { address, floor, former, is_failover: false, heir: None, recorded: None, clock: None })
    }
}

impl Floating {
    fn lease(&self, afloat: &Afloat) -> Lease {
        self.holdings.get(&afloat.address).map(|it| *it.lease()).unwrap_or_default()
    }

    fn inherit(&self, address: IpAddr, least_age: Option<Span>, former: RelayId) -> Box<Afloat> {
        let mut afloat = Afloat::new(address, Floor::inherit(least_age), Some(former));
        afloat.is_failover = self.holdings[&address].is_failover();
        afloat
    }

    fn address_of(&self, now: Instant, source: SocketAddr) -> Option<IpAddr> {
        let &(address, noted) = self.sources.iter().find_map(|it| it.get(&source))?;
        (now < noted + LONGEST_PUT_OFF).then_some(address)
    }

    pub fn deadline(&self) -> Instant {
        if self.touched.is_empty() { Instant::NEVER } else { Instant(0) }
    }
}

impl Shared {
    /// Makes all that is now sent expire with the lease of this `session`, if it needs one. It comes before any work on it.
    #[inline]
    pub fn attend_to(&mut self, session: &Session) {
        if !self.floating.holdings.is_empty() {
            self.outbox.limit =
                session.afloat.as_ref().map_or(Instant::NEVER, |it| self.floating.lease(it).until);
        }
    }
}

impl Session {
    /// Whether it is served on a floating address, and not over TCP at this relay's own.
    pub fn is_afloat(&self, now: Instant) -> bool {
        self.afloat.is_some() && self.paths.peek_best(now).is_none_or(|it| !is_tunnelled(it.address))
    }

    /// Whether its timers must wait. The party may be another relay's by now, and this one must not take it for lost.
    pub fn lacks_lease(&self, now: Instant, shared: &Shared) -> bool {
        self.afloat.as_ref().is_some_and(|it| now >= shared.floating.lease(it).until) && self.is_afloat(now)
    }

    fn summary(&self, now: Instant) -> Option<Summary> {
        let (lead, path) = self.lead_and_path(now).filter(|_| self.is_afloat(now))?;
        Some(Summary {
            lead: (lead.epoch, lead.revision),
            claims: self.claims,
            path: (path.address, path.origin, path.signer.is_some()),
            streams: self.media.classifier.digest(),
            silent_since: self.silent_since(now),
            queue: self.standing_queue(now),
        })
    }

    /// The queue that its latest echoes have all met, rounded up to a [`QUEUE_STEP`]. A shorter one than that is none.
    fn standing_queue(&self, now: Instant) -> Span {
        let last_mile = self.paths.peek_best(now).map(|it| &it.last_mile);
        let queue = last_mile.map_or(Span::ZERO, |it| it.round_trip() - it.least().unwrap_or_default());
        if queue < QUEUE_STEP { Span::ZERO } else { Span(queue.0.next_multiple_of(QUEUE_STEP.0)) }
    }

    fn silent_since(&self, now: Instant) -> Option<Instant> {
        self.paths.last_heard().filter(|&heard| now >= heard + SILENT)
    }

    /// Follows a change of heir, and has its record written again if that is out of date.
    pub fn review_floating(&mut self, now: Instant, shared: &mut Shared) {
        let Some(afloat) = &self.afloat else { return };
        let heir = shared.floating.lease(afloat).heir.filter(|_| self.is_afloat(now));
        let (leg, clock) = (self.leg(), self.media.audio_clock_at(now));
        if self.afloat.as_mut().is_some_and(|it| std::mem::replace(&mut it.heir, heir) != heir) {
            self.on_new_heir(now, shared);
        }
        let (summary, Some(afloat)) = (self.summary(now), &self.afloat) else { return };
        let is_stale = clock.is_some_and(|clock| afloat.clock.is_none_or(|it| it.is_stale(now, clock)));
        if summary != afloat.recorded || (summary.is_some() && (is_stale || afloat.floor.has_changed())) {
            shared.floating.touched.insert((afloat.address, leg));
        }
    }

    /// Where its record is, if it may need one.
    pub fn record_key(&self) -> Option<(IpAddr, Leg)> {
        Some((self.afloat.as_ref()?.address, self.leg()))
    }
}

impl Agent {
    /// Notes that STUN `from` a source has come to a floating `address`, and says whether to take it.
    pub fn note_floating(&mut self, now: Instant, address: IpAddr, from: SocketAddr) -> bool {
        let Floating { holdings, sources, .. } = &mut self.shared.floating;
        if sources[0].len() == MOST_SOURCES {
            sources.swap(0, 1);
            sources[0].clear();
        }
        sources[0].insert(from, (address, now));
        holdings.get(&address).is_some_and(|it| it.is_leased(now))
    }

    /// Whether a check `from` a source came to a floating address that this lane has given up since.
    pub(crate) fn is_for_former_term(&self, now: Instant, from: SocketAddr) -> bool {
        self.shared
            .floating
            .address_of(now, from)
            .is_some_and(|it| !self.shared.floating.holdings.contains_key(&it))
    }

    /// Notes the floating address, if any, to which the party in `slot` has sent a check `from` a source.
    pub(crate) fn note_address_of_check(&mut self, now: Instant, slot: usize, from: SocketAddr) {
        let Some(address) = self.shared.floating.address_of(now, from) else { return };
        let session = &mut self.sessions[slot];
        if session.afloat.as_ref().is_none_or(|it| it.address != address) {
            self.shared.floating.touched.extend(session.record_key());
            session.afloat = Some(Afloat::new(address, Floor::default(), None));
        }
    }

    /// The `title` under which a packet that was `sent` then may go on to the party in `slot` now, or else its fate.
    #[inline]
    pub(crate) fn divide(
        &mut self,
        (now, arrived): (Instant, Instant),
        slot: usize,
        title: Title,
        sent: Timestamp,
    ) -> Result<Title, Delivery> {
        let (floating, session) = (&mut self.shared.floating, &self.sessions[slot]);
        if floating.holdings.is_empty() || !session.is_afloat(now) || !session.election.is_edge() {
            return Ok(title);
        }
        let (leg, afloat) = (session.leg(), self.sessions.afloat(slot).ok_or(Delivery::Repeat)?);
        let holding = floating.holdings.get(&afloat.address).ok_or(Delivery::Repeat)?;
        let right = afloat.floor.right((now, arrived), sent, holding);
        if afloat.floor.has_changed() && afloat.recorded.is_some() {
            floating.touched.insert((afloat.address, leg));
        }
        self.shared.counters.unleased += u64::from(right == Right::Drop);
        match right {
            // The lease takes the place of its custody.
            Right::Send => Ok(if title == Title::Handed { title } else { Title::Named(None) }),
            Right::Wait => Err(Delivery::Later),
            Right::Drop => Err(Delivery::Repeat),
        }
    }

    /// Whether this relay has inherited the party in `slot` from an `edge` that can't have sent it a packet that was `sent` then.
    pub(crate) fn has_inherited(&self, now: Instant, slot: usize, edge: RelayId, sent: Timestamp) -> bool {
        let session = &self.sessions[slot];
        let afloat = session
            .afloat
            .as_ref()
            .filter(|it| it.former == Some(edge) && session.election.is_edge() && session.is_afloat(now));
        afloat.is_some_and(|it| it.floor.is_too_new_for_others(sent, &self.shared.floating.lease(it)))
    }

    /// Whether a packet for a party that is not here may be for one that has just left with its address.
    pub fn is_handing_on(&self, now: Instant) -> bool {
        now < self.shared.floating.handing_on_until
    }

    /// Begins to serve an address, and carries on its parties in this lane. Returns their addresses.
    pub fn begin_term(&mut self, now: Instant, term: &Term) -> Vec<SocketAddr> {
        let address = term.floating.address;
        self.shared.floating.holdings.insert(address, Holding::new(term, Shard::Lane(self.lane.index())));
        let mut adopted = Vec::new();
        for record in term.records.iter() {
            let Key::Party(leg) = record.key else { continue };
            if !self.lane.carries(leg.call) {
                continue;
            }
            let Legacy { party, barred } =
                wire::decode(&record.bytes).unwrap_or(Legacy { party: None, barred: Vec::new() });
            let has_bars = !barred.is_empty();
            barred.into_iter().for_each(|shown| self.barred.inherit(leg, shown));
            let party = party.and_then(|party| self.adopt(now, address, record, party));
            self.shared.floating.touched.extend((has_bars || party.is_none()).then_some((address, leg)));
            adopted.extend(party);
        }
        self.barred.follow(&self.shared.directory.denied);
        adopted
    }

    /// Whether a party with these `claims` and this `proof` may no longer be served.
    fn bars(&self, now: Instant, claims: IceClaims, proof: &IceProof) -> bool {
        let directory = &self.shared.directory;
        directory.denied.lists(claims.leg.call, claims.user)
            || proof.users.iter().any(|&it| directory.denied.users.contains(&UserId(it)))
            || directory.denies_issuer(proof.issuer)
            || (directory.signed_ufrags && proof.issuer.is_none())
            || self.barred.lists(claims)
            || self.wall_clock.has_outlived_any_call(now, claims.expires)
    }

    fn adopt(&mut self, now: Instant, address: IpAddr, record: &Record, party: Party) -> Option<SocketAddr> {
        let State { address: from, proof: Proof::Ice(proof), least_round_trip, calls, .. } = party.state
        else {
            return None;
        };
        let (claims, carried) = (IceClaims::parse(&proof.ufrag)?, calls.into_iter().next()?);
        let lead = Lead {
            edge: party.edge,
            epoch: carried.epoch,
            revision: 0,
            successors: party.successors,
            admission: Admission::Admitted(carried.ticket, carried.video),
            repeats_within: carried.repeats_within,
            has_heir: false,
            home: party.home,
        };
        // This relay may know the party already, by TCP, and have heard that it has gone elsewhere.
        let known = self.sessions.of(claims.leg);
        let has_left = known.is_some_and(|slot| self.sessions[slot].election.knows_better_than(&lead));
        if self.bars(now, claims, &proof)
            || has_left
            || Key::Party(claims.leg) != record.key
            || self.sessions.at(from).is_some_and(|it| Some(it) != known)
        {
            return None;
        }
        let key = stun::key(proof.password);
        // A move is no sign of the party. It must put off neither the end of its session, nor that of its call's record.
        let heard = party.silence.map_or(now, |it| record.written - it);
        let slot = known.unwrap_or_else(|| {
            self.sessions.insert(now, |slot| Session::new(heard, slot, claims, key.clone()))
        });
        let is_expired = self.wall_clock.unix_time(now) >= claims.expires;
        self.sessions[slot].afloat =
            Some(self.shared.floating.inherit(address, carried.least_age, party.edge));
        let evicted = self.with(Some(slot), |session, shared| {
            session.shown.replace(session.claims, claims);
            session.shown.hear_of(&proof.users, &shared.directory.denied);
            session.set_claims(claims);
            let own_password = proof.signing.as_ref().and_then(|it| it.own_password.clone());
            session.own_password =
                own_password.map(|password| OwnPassword { generation: proof.generation, password }.into());
            let signer = proof.signing.and_then(|it| ChallengeSigner::resume(it, &key));
            (session.key, session.signer, session.is_expired) = (key, proof.issuer, is_expired);
            (session.follows_media, session.is_sidecar) = (proof.follows_media, proof.is_sidecar);
            let origin = Origin { generation: proof.generation, priority: proof.priority };
            let (path, evicted) = session.paths.note_check(heard, from, origin, 0, claims.user);
            path.set_signer(signer);
            path.vouch(now, (least_round_trip, party.queue), &proof.users);
            if !proof.follows_media {
                path.expect_keepalives();
            }
            session.media.classifier.learn(&carried.streams);
            if let Some(clock) = party.audio_clock {
                session.media.inherit_clock(ClockReading { clock, at: record.written });
            }
            if !std::mem::replace(&mut session.is_announced, true) {
                shared.actions.push_back(Action::Arrived(claims));
            }
            session.succeed(now, shared, lead, record.moves);
            evicted
        });
        evicted.flatten().into_iter().for_each(|it| self.sessions.unbind(slot, it));
        self.sessions.bind(slot, from);
        self.shared.counters.inherited += 1;
        Some(from)
    }

    /// Forgets the parties on an `address`, and tells nobody, since another relay may have them.
    pub fn end_term(&mut self, now: Instant, address: IpAddr) {
        for slot in self.sessions.slots() {
            let Some(session) =
                self.sessions.get(slot).filter(|it| it.record_key().is_some_and(|it| it.0 == address))
            else {
                continue;
            };
            if !session.is_afloat(now) {
                let session = &mut self.sessions[slot];
                session.afloat = None;
                session.paths.keep_tunnelled().into_iter().for_each(|it| self.sessions.unbind(slot, it));
                continue;
            }
            let session = self.sessions.remove(slot);
            let stand_by =
                session.election.lead().map(|lead| Up::StandBy { epoch: lead.epoch, wants_room: None });
            let signals = stand_by.into_iter().chain([Up::Leave]).filter(|_| session.is_announced);
            self.shared.actions.extend(signals.map(|it| Action::Signal(session.leg(), it)));
        }
        let floating = &mut self.shared.floating;
        floating.holdings.remove(&address);
        floating.handing_on_until = now + HANDING_ON;
        floating.bars.retain(|it| it.0 != address);
        self.shared.outbox.limit = Instant::NEVER;
    }

    /// Takes the relay's latest lease on an `address`, and says whether that is new.
    pub fn set_lease(&mut self, address: IpAddr, lease: Lease) -> bool {
        self.shared.floating.holdings.get_mut(&address).is_some_and(|it| it.set_lease(lease))
    }

    /// The heir of an `address` has this lane's writes up to this `mark`.
    pub fn handle_saved(&mut self, address: IpAddr, mark: u64) {
        self.shared.floating.holdings.get_mut(&address).into_iter().for_each(|it| it.on_saved(mark));
    }

    /// The next change for an heir.
    pub fn poll_write(&mut self) -> Option<Write> {
        self.shared.floating.holdings.values_mut().find_map(Holding::poll_write)
    }

    /// A party has been denied. If it has a `record`, the heir must bar its other credentials too.
    pub(crate) fn note_bar(&mut self, record: Option<(IpAddr, Leg)>) {
        self.shared.floating.touched.extend(record);
    }

    /// The denials have changed, and so may the records that bar a party.
    pub(crate) fn review_bars(&mut self) {
        let Floating { touched, bars, .. } = &mut self.shared.floating;
        touched.extend(&*bars);
    }

    pub(crate) fn write_records(&mut self, now: Instant) {
        self.shared.floating.touched.extend(self.sessions.departed.drain(..));
        for _ in 0..WRITTEN_AT_ONCE {
            let Some((address, leg)) = self.shared.floating.touched.pop_first() else { break };
            let slot =
                self.sessions.of(leg).filter(|&it| self.sessions[it].record_key() == Some((address, leg)));
            let (party, barred) = (slot.and_then(|it| self.party(now, it)), self.barred.of(leg));
            let summary = slot.and_then(|it| self.sessions[it].summary(now));
            let clock =
                party.as_ref().and_then(|it| it.audio_clock).map(|clock| ClockReading { clock, at: now });
            let Floating { holdings, bars, .. } = &mut self.shared.floating;
            let Some(holding) = holdings.get_mut(&address) else { continue };
            _ = if barred.is_empty() { bars.remove(&(address, leg)) } else { bars.insert((address, leg)) };
            let is_needed = party.is_some() || !barred.is_empty();
            let mark =
                holding.write(Key::Party(leg), is_needed.then(|| wire::encode(&Legacy { party, barred })));
            if let Some(afloat) = slot.and_then(|it| self.sessions.afloat(it)) {
                (afloat.recorded, afloat.clock) = (summary, clock);
                afloat.floor.on_written(mark);
            }
        }
    }

    fn party(&self, now: Instant, slot: usize) -> Option<Party> {
        let session = Some(&self.sessions[slot]).filter(|it| it.is_afloat(now))?;
        let (mut state, lead) = (self.state(now, session.leg())?, session.election.lead()?);
        state
            .calls
            .iter_mut()
            .for_each(|it| it.least_age = session.afloat.as_ref().and_then(|it| it.floor.named()));
        let audio_clock = session.media.audio_clock_at(now);
        Some(Party {
            state,
            edge: lead.edge,
            successors: lead.successors.clone(),
            audio_clock,
            home: lead.home,
            silence: session.silent_since(now).map(|since| now - since),
            queue: session.standing_queue(now),
        })
    }
}
