//! One relay's copy of the directory, as a state machine: epidemic dissemination by announcement and request, as in
//! Deluge (Hui and Culler, 2004).
//!
//! A replica that starts announces its head to each neighbour, until that neighbour is known to serve with it. It announces
//! a change to a few. The messages that renew leases name versions too, so whoever has missed a change is soon found.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wire::{Bucket, Channel, Instant, PublicKey, Rate, RelayId, Secret, Span};

use crate::fetch::Fetch;
use crate::lease::Lease;
use crate::peer::Peer;
use crate::pieces::MAX_PIECE;
use crate::poll_quota::PollQuota;
use crate::{
    Ballot, Fingerprints, Hash, LEAP, LEASE, Message, Signed, Stage, Standing, Status, Version, Vote, Voters,
};

/// The rate at which a replica asks for pieces, and its burst. The largest directories take under a second.
const FETCH_RATE: Rate = Rate::from_kbps(32_000);
const FETCH_BURST: Span = Span::from_millis(32);

/// What one relay may draw from this one. It is more than a replica asks for, so that only a flood is dropped.
const SERVE_RATE: Rate = Rate::from_kbps(40_000);
const SERVE_BURST: Span = Span::from_millis(100);

/// What a status is charged against that, in bytes. It allows 300 signatures to be checked each second.
const STATUS_COST: usize = 16 * MAX_PIECE;

/// A replica announces no faster than it could send the change at this rate. A large change then spreads as a tree,
/// and is not fetched by a whole site from one relay at once.
const SPREAD_RATE: Rate = Rate::from_kbps(100_000);

/// After a burst, announcements are this far apart. Every relay has news for every neighbour after a start,
/// and hosts that are late with their answers would otherwise be asked again and again.
const ANNOUNCEMENT_SPACING: Span = Span::from_millis(40);
const ANNOUNCEMENTS_IN_A_BURST: u64 = 24;

/// How many siblings are told of a change, and how many relays at other sites.
const FAN_OUT: usize = 3;

/// How many serving neighbours must have nothing newer. One might be stolen.
const WITNESSES: usize = 2;

/// How long a relay that has started waits for them, before a lease alone will do. A fleet that restarts has no
/// witnesses. It covers a handshake and two announcements on the longest link, and ends before a relay could be ready.
const WAIT_FOR_WITNESSES: Span = Span::from_secs(2);

/// How long it waits for a newer directory that it has heard of, if witnesses serve without it. Whoever has it may have
/// died, or may withhold it.
const WAIT_FOR_DIRECTORY: Span = Span::from_secs(10);

/// How often the shell should call [`Replica::set_neighbours`].
pub const LOOK_EVERY: Span = Span::from_millis(250);

/// Something for the shell to act on.
#[derive(Debug)]
pub enum Event {
    /// A message to send to this relay.
    Send(RelayId, Channel, Vec<u8>),
    /// A newer directory has arrived. Its text may yet prove invalid; it is passed on all the same, since a newer
    /// program may understand it.
    Fetched(Arc<Signed>),
    /// The relay may serve callers, once it has applied what was fetched.
    CaughtUp,
    /// This relay announced a directory that no publisher signed. It is said once for each.
    Forged(RelayId),
    /// An answer to [`Replica::pass_on`], with the number of that request.
    Voted(u64, Box<Vote>),
}

/// Running totals.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, documented::DocumentedFields)]
pub struct Counters {
    /// Bytes of messages sent to spread the directory.
    pub sent_bytes: u64,
    /// Pieces of a directory fetched from neighbours.
    pub fetched: u64,
    /// Announcements whose signature was bad.
    pub forged: u64,
    /// Messages that could not be parsed, and pieces that were not wanted.
    pub unwanted: u64,
    /// Messages dropped because their sender was over its rate.
    pub policed: u64,
    /// Requests that went unanswered.
    pub timeouts: u64,
}

/// A relay's copy of the directory, which keeps itself the newest.
pub struct Replica {
    me: RelayId,
    publishers: Vec<PublicKey>,
    held: Arc<Signed>,
    status: Status,
    started: Instant,
    peers: BTreeMap<RelayId, Peer>,
    lease: Lease,
    /// The end of the last lease that the relay may use.
    current_until: Instant,
    /// Limits the work that routed ballots can cause, whose senders are not known.
    routed_allowance: Bucket,
    poll_quota: PollQuota,
    highest_serial: u64,
    /// See [`Self::guard_overruled`].
    is_at_risk: Option<Box<dyn Fn(Version) -> bool + Send + Sync>>,
    kept: Version,
    promised: Ballot,
    stored_promise: Version,
    secrets: Fingerprints,
    lanes: u8,
    lacks_rights: bool,
    fetch: Option<Fetch>,
    fetch_pace: Bucket,
    /// The bytes in which the directory differs from the one before, which is what a neighbour is likely to fetch.
    change: usize,
    announcement_pace: Bucket,
    /// When a whole burst of announcements may next be sent.
    burst_at: Instant,
    events: VecDeque<Event>,
    counters: Counters,
}

impl Replica {
    /// The replica of a relay that has just started with the directory `held`, and a fresh random `seed`.
    /// [`Self::set_in_force`] and [`Self::set_neighbours`] must follow.
    pub fn new(
        now: Instant,
        me: RelayId,
        held: Arc<Signed>,
        publishers: Vec<PublicKey>,
        seed: Secret,
    ) -> Self {
        let status = Status::new(held.head.clone(), Stage::Starting);
        let (peers, fetch, fetch_pace, change, announcement_pace, events, counters) = Default::default();
        let started = now;
        Self {
            me,
            publishers,
            held,
            status,
            started,
            peers,
            lease: Lease::new(now, me, seed),
            current_until: Instant::default(),
            routed_allowance: Bucket::default(),
            poll_quota: PollQuota::default(),
            highest_serial: u64::MAX,
            is_at_risk: None,
            kept: Version::default(),
            stored_promise: Version::default(),
            secrets: Fingerprints::new(),
            lanes: 0,
            lacks_rights: false,
            promised: Ballot::default(),
            fetch,
            fetch_pace,
            change,
            announcement_pace,
            burst_at: now,
            events,
            counters,
        }
    }

    /// The newest directory that it has whole.
    pub fn held(&self) -> &Arc<Signed> {
        &self.held
    }

    /// Its totals.
    pub fn counters(&self) -> Counters {
        self.counters
    }

    /// Notes the directory that is in force, and the `voters` that it names.
    pub fn set_in_force(&mut self, version: Version, voters: Voters) {
        self.lease.set_in_force(version, voters);
    }

    /// The directory in force.
    pub fn in_force(&self) -> Version {
        self.lease.in_force
    }

    /// Its voters.
    pub fn voters(&self) -> &Voters {
        &self.lease.voters
    }

    /// Until when the relay may start calls.
    pub fn current_until(&self) -> Instant {
        self.current_until
    }

    fn standing(&self) -> Standing {
        Standing {
            held: self.held.version(),
            has_caught_up: self.status.stage == Stage::Serving,
            promised: (self.promised.version > self.lease.in_force).then(|| self.promised.clone()),
        }
    }

    fn told_status(&self, now: Instant) -> Status {
        let mut status = self.status.clone();
        if status.stage == Stage::Serving && now >= self.current_until {
            status.stage = Stage::Doubting;
        }
        status.promised = self.standing().promised;
        status
    }

    /// Notes the newest promise that is on disk.
    pub fn set_stored_promise(&mut self, version: Version) {
        self.stored_promise = version;
    }

    /// Sets what its votes say of the running relay.
    pub fn describe_relay(&mut self, secrets: Fingerprints, lanes: u8, lacks_rights: bool) {
        (self.secrets, self.lanes, self.lacks_rights) = (secrets, lanes, lacks_rights);
    }

    /// Notes the directory that is both in force and on disk.
    pub fn set_kept(&mut self, version: Version) {
        self.kept = version;
    }

    /// The newest ballot that it has seen. The shell stores that, and gives it to [`Self::vote`] after a restart.
    pub fn promised(&self) -> &Ballot {
        &self.promised
    }

    /// Whether the directory in force makes it a voter. No other relay's promise counts.
    pub fn is_voter(&self) -> bool {
        self.voters().contains(self.me)
    }

    /// Answers a ballot, unless that is forged.
    pub fn vote(&mut self, ballot: &Ballot) -> Option<Vote> {
        if !ballot.is_signed_by(&self.publishers) {
            return None;
        }
        if ballot.version > self.promised.version {
            self.promised = ballot.clone();
        }
        Some(Vote {
            relay: self.me,
            has_caught_up: self.status.stage == Stage::Serving,
            held: self.held.version(),
            kept: self.kept,
            promised: self.promised.clone(),
            stored_promise: self.stored_promise.max(self.kept),
            in_force: self.lease.in_force,
            secrets: self.secrets.clone(),
            incarnation: self.lease.incarnation,
            lanes: self.lanes,
            knows_floating: true,
            lacks_rights: self.lacks_rights,
        })
    }

    /// Sends a ballot to each voter and each neighbour that has not `voted`, and returns how many those are.
    pub fn pass_on(&mut self, number: u64, ballot: &Ballot, voted: impl Fn(RelayId) -> bool) -> usize {
        let voters =
            self.voters().all().into_iter().map(|id| (id, (Channel::Voters, number ^ self.lease.tag(id))));
        let mut awaited = BTreeMap::from_iter(voters);
        awaited.extend(self.neighbours().map(|id| (id, (Channel::Spread, number))));
        awaited.retain(|&id, _| id != self.me && !voted(id));
        for (&id, &(channel, number)) in &awaited {
            self.send_by(id, channel, &Message::Ballot(number, ballot.clone()));
        }
        awaited.len()
    }

    /// Sets the relays to which this one keeps trunks, each with whether its trunk works.
    pub fn set_neighbours(&mut self, neighbours: &[(RelayId, bool)]) {
        let mut before = std::mem::take(&mut self.peers);
        for &(id, works) in neighbours {
            let new = || Peer { is_to_be_told: true, ..Peer::default() };
            let peer = self.peers.entry(id).or_insert_with(|| before.remove(&id).unwrap_or_else(new));
            if works && peer.is_silent {
                peer.reset_backoff();
                peer.is_to_be_told = true;
            }
            if !works && !peer.is_silent {
                // It may return with another disk, or another program.
                (peer.holds, peer.sets_aside) = (None, false);
            }
            (peer.is_neighbour, peer.is_silent) = (true, !works);
        }
        // Only a newer directory may make a neighbour of the relay that offers it.
        for (id, peer) in before.into_iter().filter(|(_, it)| it.offer(self.held.version()).is_some()) {
            self.peers.extend((!peer.is_neighbour).then_some((id, peer)));
        }
        self.lease.set_sources(neighbours.iter().filter(|it| it.1).map(|it| it.0).collect());
    }

    /// Sets the keys whose signatures are believed from now on.
    pub fn set_publishers(&mut self, publishers: Vec<PublicKey>) {
        if !self.promised.is_signed_by(&publishers) {
            (self.promised, self.stored_promise) = Default::default();
        }
        self.publishers = publishers;
    }

    /// Sets the [highest serial](crate::highest_serial) that it fetches.
    pub fn set_highest_serial(&mut self, serial: u64) {
        self.highest_serial = serial;
    }

    /// Says which versions the held directory has overruled, and are neither merged nor kept here. A relay of 0.2.0 would
    /// erase what may be the last copy of a confirmed denial, so it gets no pieces while it may hold such a version.
    pub fn guard_overruled(&mut self, is_at_risk: impl Fn(Version) -> bool + Send + Sync + 'static) {
        self.is_at_risk = Some(Box::new(is_at_risk));
    }

    /// The relays that have lately been refused pieces for that reason.
    pub fn withheld(&self, now: Instant) -> impl Iterator<Item = RelayId> {
        let is_waiting = move |peer: &Peer| peer.withheld_at.is_some_and(|at| now < at + LEASE);
        self.peers.iter().filter(move |(_, it)| is_waiting(it) && self.would_erase(it)).map(|(&id, _)| id)
    }

    /// Takes a directory that came by other means, unless it is older than the one held.
    pub fn hold(&mut self, signed: Arc<Signed>) {
        if signed.version() > self.held.version() {
            (self.change, self.fetch) = (signed.pieces_beyond(&self.held).map(<[u8]>::len).sum(), None);
            self.peers.values_mut().for_each(|peer| peer.strikes = 0);
            self.choose_whom_to_tell(signed.version());
        }
        if signed.version() >= self.held.version() {
            self.held = signed;
        }
    }

    /// Takes a message `from` a relay. [`Self::advance`] must follow.
    pub fn handle_message(&mut self, now: Instant, from: RelayId, channel: Channel, bytes: &[u8]) {
        let Ok(message) = wire::decode(bytes) else { return self.counters.unwanted += 1 };
        if channel == Channel::Voters {
            return self.handle_routed(now, from, message);
        }
        let cost = match &message {
            Message::Want(names) => names.len() * MAX_PIECE,
            Message::Piece(_) | Message::SetsAside => 0,
            _ => STATUS_COST,
        };
        if !self.peers.entry(from).or_default().allowance.take(now, cost, SERVE_RATE, SERVE_BURST) {
            return self.counters.policed += 1;
        }
        match message {
            Message::Announce(status) => {
                self.handle_status(from, status);
                self.send(from, &Message::Reply(self.told_status(now)));
            }
            Message::Reply(status) => self.handle_status(from, status),
            Message::Want(names) => self.handle_want(now, from, &names),
            Message::SetsAside => self.peers.entry(from).or_default().sets_aside = true,
            Message::Piece(piece) => match self.fetch.as_mut().is_some_and(|it| it.handle_piece(&piece)) {
                true => self.counters.fetched += 1,
                false => self.counters.unwanted += 1,
            },
            Message::Ballot(number, ballot) => match self.vote(&ballot) {
                Some(vote) => self.send(from, &Message::Vote(number, vote)),
                None => self.counters.unwanted += 1,
            },
            Message::Vote(number, vote) => {
                self.events.push_back(Event::Voted(number, Vote { relay: from, ..vote }.into()))
            }
            Message::Subscribe(subscription) => {
                let peer = self.peers.entry(from).or_default();
                peer.holds = Some(subscription.held);
                peer.note_version(subscription.held, self.held.version());
                self.lease.handle_subscription(now, from, subscription);
            }
            Message::Grant(grant) if grant.incarnation == self.lease.incarnation => {
                self.peers.entry(from).or_default().note_version(grant.version, self.held.version());
                self.learn_promise(grant.promised.as_ref());
                self.lease.handle_grant(now, from, grant.as_of, grant.version);
            }
            // It was meant for this relay's last process.
            Message::Grant(_) => {}
            Message::Poll(_) | Message::Standing(..) => self.counters.unwanted += 1,
        }
    }

    /// Does what is due, and says when it next needs to.
    pub fn advance(&mut self, now: Instant) -> Instant {
        let next = self.download(now).min(self.keep_lease(now)).min(self.review_status(now));
        // A directory that is held and not in force may deny anybody.
        if self.status.stage == Stage::Serving && self.lease.in_force == self.held.version() {
            self.current_until = self.lease.until().unwrap_or_default();
        }
        next.min(self.announce(now))
    }

    /// The next thing for the shell to act on.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    fn handle_want(&mut self, now: Instant, from: RelayId, names: &[Hash]) {
        let is_withheld = self.would_erase(&self.peers[&from]);
        let peer = self.peers.entry(from).or_default();
        peer.withheld_at = is_withheld.then_some(now);
        if !is_withheld {
            let held = self.held.clone();
            for piece in names.iter().filter_map(|name| held.piece(name)) {
                self.send(from, &Message::Piece(piece.to_vec()));
            }
        } else if peer.holds.is_none() {
            self.send(from, &Message::Announce(self.told_status(now)));
        }
    }

    fn would_erase(&self, peer: &Peer) -> bool {
        let Some(is_at_risk) = self.is_at_risk.as_ref().filter(|_| !peer.sets_aside) else { return false };
        peer.holds.is_none_or(|version| is_at_risk(version) && peer.unbelieved != Some(version))
    }

    /// Any relay may have written such a message in the name of another, so an answer counts only with its tag.
    fn handle_routed(&mut self, now: Instant, from: RelayId, message: Message) {
        match message {
            Message::Poll(poll) => {
                match self.poll_quota.admits(now, from, self.lease.voters.contains(from), poll.tag) {
                    true => self.send(from, &Message::Standing(poll, self.standing())),
                    false => self.counters.policed += 1,
                }
            }
            Message::Standing(poll, standing) if poll.tag == self.lease.tag(from) => {
                self.learn_promise(standing.promised.as_ref());
                self.lease.handle_answer(now, from, poll.sent, standing);
            }
            _ if !self.routed_allowance.take(now, STATUS_COST, SERVE_RATE, SERVE_BURST) => {
                self.counters.policed += 1
            }
            Message::Ballot(number, ballot) => match self.vote(&ballot) {
                Some(vote) => self.send_by(from, Channel::Voters, &Message::Vote(number, vote)),
                None => self.counters.unwanted += 1,
            },
            Message::Vote(number, vote) => self
                .events
                .push_back(Event::Voted(number ^ self.lease.tag(from), Vote { relay: from, ..vote }.into())),
            _ => self.counters.unwanted += 1,
        }
    }

    fn keep_lease(&mut self, now: Instant) -> Instant {
        let mut messages = Vec::new();
        let next = self.lease.advance(now, &self.standing(), &mut messages);
        messages.into_iter().for_each(|(to, message)| self.send(to, &message));
        next
    }

    fn learn_promise(&mut self, ballot: Option<&Ballot>) {
        if let Some(ballot) = ballot.filter(|it| it.version > self.promised.version) {
            self.vote(ballot);
        }
    }

    /// A few neighbours at random spread a change quickly. The partners of the lease form a tree, which misses nobody.
    fn choose_whom_to_tell(&mut self, version: Version) {
        let mut lacking =
            Vec::from_iter(self.peers.iter_mut().filter(|(_, it)| !it.is_silent && !it.serves(version)));
        lacking.sort_by_key(|(id, _)| id.weight(self.me.weight(version.serial)));
        let mut chosen = [0; 2];
        for (id, peer) in lacking {
            let count = &mut chosen[usize::from(id.site == self.me.site)];
            *count += 1;
            peer.is_to_be_told |= *count <= FAN_OUT || self.lease.voters.contains(*id);
        }
        for id in self.lease.partners() {
            self.peers.entry(id).and_modify(|peer| peer.is_to_be_told = true);
        }
    }

    fn handle_status(&mut self, from: RelayId, status: Status) {
        let held = self.held.version();
        if status.head.version.serial > self.highest_serial.max(held.serial) {
            return self.counters.unwanted += 1;
        }
        let is_genuine = status.head.version <= held
            || self.peers.values().any(|peer| peer.newer_than(held) == Some(&status.head))
            || status.head.is_signed_by(&self.publishers);
        self.learn_promise(status.promised.as_ref());
        let peer = self.peers.entry(from).or_default();
        if is_genuine {
            if status.stage != Stage::Behind {
                peer.holds = Some(status.head.version);
                let is_at_risk = self.is_at_risk.as_ref().is_some_and(|it| it(status.head.version));
                peer.unbelieved =
                    peer.holds.filter(|_| is_at_risk && !status.head.is_signed_by(&self.publishers));
            }
            peer.status = Some(status);
        } else {
            self.counters.forged += 1;
            if !std::mem::replace(&mut peer.has_forged, true) {
                self.events.push_back(Event::Forged(from));
            }
        }
    }

    /// Fetches the newest directory that the most dependable peers offer. So one that offers a directory and withholds
    /// it keeps no other out.
    fn download(&mut self, now: Instant) -> Instant {
        for source in self.fetch.iter_mut().flat_map(|fetch| fetch.expire(now)) {
            self.peers.entry(source).and_modify(|peer| peer.strikes += 1);
            self.counters.timeouts += 1;
        }
        let held = self.held.version();
        let offers = self.peers.iter().filter_map(|(&id, peer)| Some((id, peer.strikes, peer.offer(held)?)));
        let best = offers.clone().min_by_key(|&(_, strikes, head)| (strikes, Reverse(head.version)));
        let Some((_, strikes, head)) = best else { return Instant::NEVER };
        let sources: Vec<_> = offers.filter(|it| (it.1, it.2) == (strikes, head)).map(|it| it.0).collect();
        let mut fetch = match self.fetch.take() {
            Some(fetch) if fetch.head == *head => fetch,
            earlier => Fetch::new(head.clone(), earlier),
        };
        if let Some(signed) = fetch.descend(&self.held).map(Arc::new) {
            self.hold(signed.clone());
            self.events.push_back(Event::Fetched(signed));
            return now;
        }
        while self.fetch_pace.debt(now) < FETCH_BURST
            && let Some((source, names)) = fetch.next_request(now, sources.iter().copied())
        {
            self.fetch_pace.charge(now, names.len() * MAX_PIECE, FETCH_RATE, Span(u64::MAX));
            // No fleet with a lower serial has been overruled.
            if fetch.head.version.serial >= LEAP {
                self.send(source, &Message::SetsAside);
            }
            self.send(source, &Message::Want(names));
        }
        let debt = self.fetch_pace.debt(now);
        let paced = if debt < FETCH_BURST { Instant::NEVER } else { now + debt - FETCH_BURST / 2 };
        self.fetch.insert(fetch).deadline().min(paced)
    }

    /// Works out what to announce, and whether the relay has caught up.
    fn review_status(&mut self, now: Instant) -> Instant {
        // A lone voter's neighbours may have become voters since.
        let is_heard =
            self.neighbours().next().is_none() || self.peers.values().any(|peer| peer.status.is_some());
        // A newer directory may name other voters.
        let has_quorum =
            is_heard && self.lease.until().is_some() && self.lease.in_force == self.held.version();
        let held = &self.held.head;
        let newer =
            self.peers.values().filter_map(|it| it.newer_than(held.version)).max_by_key(|it| it.version);
        let limit = self.started + if newer.is_some() { WAIT_FOR_DIRECTORY } else { WAIT_FOR_WITNESSES };
        let was_serving = self.status.stage == Stage::Serving;
        let (head, stage) = match newer {
            _ if was_serving => (held, Stage::Serving),
            Some(_) if now >= limit && has_quorum && (self.is_witnessed() || self.is_newer_lost()) => {
                (held, Stage::Serving)
            }
            Some(newer) => (newer, Stage::Behind),
            None if has_quorum && (self.is_witnessed() || now >= limit) => (held, Stage::Serving),
            None => (held, Stage::Starting),
        };
        if (head, stage) != (&self.status.head, self.status.stage) {
            self.status = Status::new(head.clone(), stage);
            self.peers.values_mut().for_each(Peer::reset_backoff);
        }
        if stage == Stage::Serving && !was_serving {
            self.events.push_back(Event::CaughtUp);
            // Its subscribers are waiting.
            return now;
        }
        if stage == Stage::Serving || now >= limit { Instant::NEVER } else { limit }
    }

    /// How many relays serve with exactly the directory that is held here.
    fn witnesses(&self) -> usize {
        let held = self.held.version();
        self.peers.values().filter(|peer| peer.serves(held) && peer.newer_than(held).is_none()).count()
    }

    fn is_witnessed(&self) -> bool {
        self.witnesses() >= WITNESSES.min(self.neighbours().count()).max(1)
    }

    fn neighbours(&self) -> impl Iterator<Item = RelayId> {
        self.peers.iter().filter(|(_, peer)| peer.is_neighbour).map(|(&id, _)| id)
    }

    /// Whether nobody offers the newer directory. It died with the only relay that had it.
    fn is_newer_lost(&self) -> bool {
        self.peers.values().all(|peer| peer.offer(self.held.version()).is_none() || peer.is_silent)
    }

    /// Sends the announcements that are due. Each replica takes its neighbours in an order of its own.
    fn announce(&mut self, now: Instant) -> Instant {
        let Status { head, stage, .. } = self.status.clone();
        self.peers.values_mut().for_each(|peer| peer.is_to_be_told &= !peer.serves(head.version));
        // Until it serves, it needs witnesses for each new head.
        let is_due =
            |peer: &Peer| peer.is_to_be_told || stage != Stage::Serving && !peer.serves(head.version);
        loop {
            let waiting =
                self.peers.iter_mut().filter(|(_, it)| it.is_neighbour && !it.is_silent && is_due(it));
            let turn = |id: &RelayId| id.weight(self.me.weight(head.version.serial));
            let Some((&id, peer)) = waiting.min_by_key(|(id, it)| (it.next_announcement, turn(id))) else {
                return Instant::NEVER;
            };
            let due = peer.next_announcement.max(now + self.announcement_pace.debt(now));
            let due = due.max(self.burst_at - ANNOUNCEMENT_SPACING * (ANNOUNCEMENTS_IN_A_BURST - 1));
            if due > now {
                return due;
            }
            let cost = if stage == Stage::Behind || peer.serves(head.version) { 0 } else { self.change };
            peer.note_announcement(now);
            self.burst_at = self.burst_at.max(now) + ANNOUNCEMENT_SPACING;
            self.announcement_pace.charge(now, cost, SPREAD_RATE, Span(u64::MAX));
            self.send(id, &Message::Announce(self.told_status(now)));
        }
    }

    fn send(&mut self, to: RelayId, message: &Message) {
        self.send_by(to, message.channel(), message);
    }

    fn send_by(&mut self, to: RelayId, channel: Channel, message: &Message) {
        let bytes = wire::encode(message);
        self.counters.sent_bytes += bytes.len() as u64;
        self.events.push_back(Event::Send(to, channel, bytes));
    }
}
