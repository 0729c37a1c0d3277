//! One relay's copy of the directory, as a state machine: epidemic dissemination by announcement and request, as in
//! Deluge (Hui and Culler, 2004).
//!
//! A replica announces its head to each neighbour until that neighbour is known to serve with it. So nothing is sent
//! while all agree, and whoever missed a change is told when it can be reached again.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wire::{Advertised, Bucket, Instant, PublicKey, Rate, RelayId, Span};

use crate::fetch::Fetch;
use crate::peer::Peer;
use crate::pieces::MAX_PIECE;
use crate::{Ballot, Fingerprints, Message, Missing, Signed, Stage, Status, Version, Vote, Voters};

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

/// After a burst, announcements are this far apart. Every relay has news for every neighbour after a start, a pause or a
/// new directory, and hosts that are late with their answers would otherwise be asked again and again.
const ANNOUNCEMENT_SPACING: Span = Span::from_millis(40);
const ANNOUNCEMENTS_IN_A_BURST: u64 = 24;

/// How long that makes the last of so many `neighbours` wait for news.
pub fn time_to_announce(neighbours: usize) -> Span {
    ANNOUNCEMENT_SPACING * (neighbours as u64).saturating_sub(ANNOUNCEMENTS_IN_A_BURST)
}

/// A gap this long between two calls of [`Replica::set_reach`] was a pause.
pub const PAUSE: Span = Span::from_millis(1_250);

/// How many serving neighbours must have nothing newer. One might be stolen.
const WITNESSES: usize = 2;

/// How long a relay that has started waits for them, before a quorum of answers will do. A fleet that restarts has no
/// witnesses. It covers a handshake and two announcements on the longest link, and ends before a relay could be ready.
const WAIT_FOR_WITNESSES: Span = Span::from_secs(2);

/// How long it waits for a newer directory that it has heard of, if witnesses serve without it. Whoever has it may have
/// died, or may withhold it.
const WAIT_FOR_DIRECTORY: Span = Span::from_secs(10);

/// A relay that waits for a quorum tells its neighbours this soon that more voters have answered.
const PASS_ON_ANSWERS: Span = Span::from_millis(250);

/// Something for the shell to act on.
#[derive(Debug)]
pub enum Event {
    /// A message to send on the trunk to this relay, as best effort.
    Send(RelayId, Vec<u8>),
    /// A newer directory has arrived. Its text may yet prove invalid; it is passed on all the same, since a newer
    /// program may understand it.
    Fetched(Arc<Signed>),
    /// The relay may serve callers, once it has applied what was fetched.
    CaughtUp,
    /// This relay announced a directory that no publisher signed. It is said once for each.
    Forged(RelayId),
    /// A neighbour's answer to [`Replica::pass_on`], with the number of that request.
    Voted(u64, Box<Vote>),
}

/// Running totals.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    /// Bytes of messages sent.
    pub sent_bytes: u64,
    /// Pieces fetched.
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
    /// The relays whose disks count. Until they are set, this one and its neighbours.
    voters: Option<Voters>,
    /// Those that it has yet to hear of, while it waits for a quorum.
    missing: Missing,
    /// When it began to doubt that its directory is current, if a quorum has yet to answer.
    doubted: Option<Instant>,
    /// When it last took note of its reach.
    looked: Option<Instant>,
    advertised: Advertised,
    is_cut_off: bool,
    is_behind: bool,
    /// The directory that named the voters and the neighbours.
    in_force: Version,
    kept: Version,
    promised: Ballot,
    stored_promise: Version,
    secrets: Fingerprints,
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
    /// The replica of a relay that has just started with the directory `held`. [`Self::set_neighbours`] must follow.
    pub fn new(now: Instant, me: RelayId, held: Arc<Signed>, publishers: Vec<PublicKey>) -> Self {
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
            voters: None,
            missing: Missing::default(),
            doubted: None,
            looked: None,
            advertised: Advertised::default(),
            is_cut_off: false,
            is_behind: false,
            in_force: Version::default(),
            kept: Version::default(),
            stored_promise: Version::default(),
            secrets: Fingerprints::new(),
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
        (self.in_force, self.voters) = (version, Some(voters));
    }

    /// Forgets what its neighbours have said, and asks them again. The relay has been paused or cut off.
    pub fn doubt(&mut self, now: Instant) {
        self.doubted = Some(now);
        for peer in self.peers.values_mut() {
            peer.status = None;
            peer.reset_backoff();
        }
    }

    /// Whether it has not been answered since then, and the other voters are enough to have confirmed a change.
    pub fn is_in_doubt(&self) -> bool {
        self.doubted.is_some() && self.voters.as_ref().is_none_or(|it| !it.half(|id| id == self.me))
    }

    /// Notes the directories that probes and link state name. [`Self::set_reach`] must follow.
    pub fn set_advertised(&mut self, advertised: Advertised) {
        self.advertised = advertised;
    }

    /// Takes note of which relays are within reach. Once a cut has healed, it doubts what it had heard.
    pub fn set_reach(&mut self, now: Instant, is_reached: impl Fn(RelayId) -> bool) {
        self.looked = Some(now);
        let held = self.held.version();
        let is_ahead = |id: RelayId| {
            is_reached(id)
                && self.peers.get(&id).is_some_and(|it| it.offer(held).is_some() || it.unverified > held)
        };
        let has_half = |counts: &dyn Fn(RelayId) -> bool| {
            self.voters.as_ref().is_none_or(|voters| voters.half(|id| id == self.me || counts(id)))
        };
        // Announcements yield to media, so a voter may be within reach and unheard.
        let may_be_ahead = |id: RelayId| self.advertised.of(id) > held.short();
        let is_cut_off = !has_half(&is_reached);
        self.is_behind = self.peers.keys().filter(|&&id| is_ahead(id)).count() >= WITNESSES
            || !has_half(&|id| is_reached(id) && !is_ahead(id) && !may_be_ahead(id));
        if std::mem::replace(&mut self.is_cut_off, is_cut_off) && !is_cut_off {
            self.doubt(now);
        }
    }

    /// Whether it has reason to think that its directory is current: no change can be confirmed by voters that it does
    /// not reach, and it is not known to lack one. Otherwise it is no witness, and its relay should start no calls.
    pub fn is_current(&self) -> bool {
        self.status.stage == Stage::Serving && !self.is_cut_off && !self.is_behind && !self.is_in_doubt()
    }

    fn told_status(&self, now: Instant) -> Status {
        let Status { head, stage, .. } = self.status.clone();
        // A relay that wakes may be asked before it has noticed its pause.
        let has_slept = self.looked.is_some_and(|looked| now >= looked + PAUSE);
        let is_current = self.is_current() && !has_slept;
        Status {
            head,
            stage: if stage == Stage::Serving && !is_current { Stage::Doubting } else { stage },
            promised: Some(self.promised.clone()).filter(|it| it.version > self.held.version()),
            // What it heard before a cut, or of an older directory, may be out of date.
            missing: if self.is_cut_off || has_slept || self.in_force != self.held.version() {
                Missing::default()
            } else {
                self.missing.clone()
            },
            asked: Some(self.doubted.unwrap_or_default()),
        }
    }

    /// Notes the newest promise that is on disk.
    pub fn set_stored_promise(&mut self, version: Version) {
        self.stored_promise = version;
    }

    /// Sets the fingerprints that its votes carry.
    pub fn set_secrets(&mut self, secrets: Fingerprints) {
        self.secrets = secrets;
    }

    /// Notes the directory that is both in force and on disk.
    pub fn set_kept(&mut self, version: Version) {
        self.kept = version;
    }

    /// The newest ballot that it has seen. The shell stores that, and gives it to [`Self::vote`] after a restart.
    pub fn promised(&self) -> &Ballot {
        &self.promised
    }

    /// Answers a ballot, unless that is forged.
    pub fn vote(&mut self, ballot: &Ballot) -> Option<Vote> {
        if !ballot.is_signed_by(&self.publishers) {
            return None;
        }
        if ballot.version > self.promised.version {
            self.promised = ballot.clone();
            self.peers.values_mut().for_each(Peer::reset_backoff);
        }
        Some(Vote {
            relay: self.me,
            has_caught_up: self.status.stage == Stage::Serving,
            held: self.held.version(),
            kept: self.kept,
            promised: self.promised.clone(),
            stored_promise: self.stored_promise.max(self.kept),
            in_force: self.in_force,
            secrets: self.secrets.clone(),
        })
    }

    /// Sends a ballot to each neighbour that has not `voted`, and returns how many those are.
    pub fn pass_on(&mut self, number: u64, ballot: &Ballot, voted: impl Fn(RelayId) -> bool) -> usize {
        let awaited = self.peers.iter().filter(|&(&id, peer)| peer.is_neighbour && !voted(id));
        let awaited: Vec<_> = awaited.map(|(&id, _)| id).collect();
        awaited.iter().for_each(|&id| self.send(id, &Message::Ballot(number, ballot.clone())));
        awaited.len()
    }

    /// Sets the relays to which this one keeps trunks.
    pub fn set_neighbours(&mut self, neighbours: impl IntoIterator<Item = RelayId>) {
        let mut before = std::mem::take(&mut self.peers);
        for id in neighbours {
            self.peers.entry(id).or_insert_with(|| before.remove(&id).unwrap_or_default()).is_neighbour =
                true;
        }
    }

    /// Sets the keys whose signatures are believed from now on.
    pub fn set_publishers(&mut self, publishers: Vec<PublicKey>) {
        if !self.promised.is_signed_by(&publishers) {
            (self.promised, self.stored_promise) = Default::default();
        }
        self.publishers = publishers;
    }

    /// Takes a directory that came by other means, unless it is older than the one held.
    pub fn hold(&mut self, signed: Arc<Signed>) {
        if signed.version() > self.held.version() {
            (self.change, self.fetch) = (signed.pieces_beyond(&self.held).map(<[u8]>::len).sum(), None);
            self.peers.values_mut().for_each(|peer| peer.strikes = 0);
            self.missing = Missing::default();
        }
        if signed.version() >= self.held.version() {
            self.held = signed;
        }
    }

    /// Takes a message that came on the trunk `from` a relay. [`Self::advance`] must follow.
    pub fn handle_message(&mut self, now: Instant, from: RelayId, bytes: &[u8]) {
        let Ok(message) = wire::decode(bytes) else { return self.counters.unwanted += 1 };
        let cost = match &message {
            Message::Announce(_) | Message::Reply(_) | Message::Ballot(..) | Message::Vote(..) => STATUS_COST,
            Message::Want(names) => names.len() * MAX_PIECE,
            Message::Piece(_) => 0,
        };
        if !self.peers.entry(from).or_default().allowance.take(now, cost, SERVE_RATE, SERVE_BURST) {
            return self.counters.policed += 1;
        }
        match message {
            Message::Announce(status) => {
                let asked = status.asked;
                self.handle_status(from, status, false);
                self.send(from, &Message::Reply(Status { asked, ..self.told_status(now) }));
            }
            Message::Reply(status) => {
                let is_fresh = status.asked == self.doubted;
                self.handle_status(from, status, is_fresh)
            }
            Message::Want(names) => {
                let held = self.held.clone();
                for piece in names.iter().filter_map(|name| held.pieces.get(name)) {
                    self.send(from, &Message::Piece(piece.to_vec()));
                }
            }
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
        }
    }

    /// Does what is due, and says when it next needs to.
    pub fn advance(&mut self, now: Instant) -> Instant {
        self.download(now).min(self.review_status(now)).min(self.announce(now))
    }

    /// The next thing for the shell to act on.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// A status `is_fresh` if it was sent after this relay began to doubt. Any other may have waited through its pause.
    fn handle_status(&mut self, from: RelayId, status: Status, is_fresh: bool) {
        let held = self.held.version();
        let is_genuine = status.head.version <= held
            || self.peers.values().any(|peer| peer.newer_than(held) == Some(&status.head))
            || status.head.is_signed_by(&self.publishers);
        if let Some(ballot) = status.promised.as_ref().filter(|it| it.version > self.promised.version) {
            self.vote(ballot);
        }
        let peer = self.peers.entry(from).or_default();
        peer.unverified = if is_genuine { Version::default() } else { status.head.version };
        if is_genuine {
            // Only neighbours are asked, so what another offers is taken as it comes.
            let is_offer = !peer.is_neighbour && status.head.version > held;
            if self.doubted.is_none() || is_fresh || peer.status.is_some() || is_offer {
                peer.status = Some(status);
            }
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
            earlier => Fetch::new(head.clone(), &self.held, earlier),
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
            self.send(source, &Message::Want(names));
        }
        let debt = self.fetch_pace.debt(now);
        let paced = if debt < FETCH_BURST { Instant::NEVER } else { now + debt - FETCH_BURST / 2 };
        self.fetch.insert(fetch).deadline().min(paced)
    }

    /// Works out what to announce, and whether the relay has caught up.
    fn review_status(&mut self, now: Instant) -> Instant {
        let has_quorum = self.count_answers(now);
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
        let may_do_without =
            |since| now >= since + WAIT_FOR_DIRECTORY && (self.is_witnessed() || self.is_newer_lost());
        let is_answered =
            has_quorum && self.doubted.is_some_and(|since| newer.is_none() || may_do_without(since));
        if is_answered || (head, stage) != (&self.status.head, self.status.stage) {
            self.doubted = self.doubted.filter(|_| !is_answered);
            self.status = Status::new(head.clone(), stage);
            self.peers.values_mut().for_each(Peer::reset_backoff);
        }
        if stage == Stage::Serving && !was_serving {
            self.events.push_back(Event::CaughtUp);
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

    /// The relays whose disks count.
    pub fn voters(&self) -> Voters {
        let near = || Voters { present: self.neighbours().chain([self.me]).collect(), ..Voters::default() };
        self.voters.clone().unwrap_or_else(near)
    }

    /// `None` if the relay has not answered, and otherwise whether it has caught up.
    fn answer(&self, id: RelayId) -> Option<bool> {
        let own = (id == self.me).then_some(self.status.stage == Stage::Serving);
        own.or_else(|| self.peers.get(&id)?.answer(self.held.version()))
    }

    /// Whether it waits for a quorum, and has one. Silence is never an answer.
    ///
    /// In a large fleet a relay hears only some voters. It goes by witnesses, who hold leases, or else by what the relays
    /// that wait have heard between them.
    fn count_answers(&mut self, now: Instant) -> bool {
        let (held, before) = (self.held.version(), std::mem::take(&mut self.missing));
        // A newer directory may name other voters.
        let knows_voters = self.voters.is_none() || self.in_force == held;
        if self.status.stage == Stage::Serving && self.doubted.is_none() || !knows_voters {
            return false;
        }
        let voters = self.voters();
        let is_near = |id: &RelayId| *id == self.me || self.peers.get(id).is_some_and(|it| it.is_neighbour);
        let (near, far): (Vec<_>, Vec<_>) = voters.all().into_iter().partition(is_near);
        let mut missing = voters.missing(|id| self.answer(id));
        let statuses = self.peers.values().filter_map(|peer| peer.status.as_ref());
        statuses
            .filter(|it| !far.is_empty() && it.head.version == held)
            .for_each(|it| missing.merge(&it.missing));
        let answers = near.iter().filter(|&&id| self.answer(id).is_some()).count();
        let is_witnessed = self.is_witnessed() || self.witnesses() > 0 && answers * 2 >= near.len();
        // A lone voter's neighbours may have become voters since.
        let is_heard =
            self.neighbours().next().is_none() || self.peers.values().any(|peer| peer.status.is_some());
        let has_quorum = is_heard && voters.can_do_without(&missing) || !far.is_empty() && is_witnessed;
        if missing != before {
            let soon = now + PASS_ON_ANSWERS;
            self.peers.values_mut().for_each(|it| it.next_announcement = it.next_announcement.min(soon));
        }
        self.missing = missing;
        has_quorum
    }

    /// Whether every voter has answered, and none has the newer directory. It died with the only relay that had it.
    fn is_newer_lost(&self) -> bool {
        self.voters().all().into_iter().all(|id| self.answer(id).is_some())
            && self.peers.values().all(|peer| peer.offer(self.held.version()).is_none())
    }

    /// Sends the announcements that are due. Each replica takes its neighbours in an order of its own.
    fn announce(&mut self, now: Instant) -> Instant {
        let Status { head, stage, .. } = self.status.clone();
        // A promise spreads too, so that any witness can remind a relay that has lost its own.
        let is_told = |peer: &Peer, promised| peer.serves(head.version) && peer.knows_of(promised);
        let promised = self.promised.version;
        loop {
            let waiting = self.peers.iter_mut().filter(|(_, it)| it.is_neighbour && !is_told(it, promised));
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
        let bytes = wire::encode(message);
        self.counters.sent_bytes += bytes.len() as u64;
        self.events.push_back(Event::Send(to, bytes));
    }
}
