//! News of the other relays: their agents' messages, and their health.

use std::collections::BTreeSet;

use wire::{Address, Instant, Lane, LaneId, Leg, RelayId, SiteId, Span};

use crate::session::Shared;
use crate::{Agent, BATCH, Message, Watched, custody};

/// The work that is left of a verdict on another relay.
#[derive(Default)]
pub(crate) struct Aftermath {
    /// How many sessions it has made due. They all run in the next turn, since a party loses what it sends until its bid.
    pub bids: usize,
    /// The slots of this relay's own parties that have yet to get new successors.
    outdated: Vec<usize>,
}

impl Aftermath {
    pub fn deadline(&self) -> Instant {
        if self.outdated.is_empty() { Instant::NEVER } else { Instant(0) }
    }
}

impl Agent {
    /// Takes a message from another relay's agent.
    pub fn handle_message(&mut self, now: Instant, from: RelayId, message: Message) {
        match message {
            Message::Offer { leg, is_able, heard_at, ports, round_trip, is_busy } => {
                if is_busy {
                    self.shared.busy.note(now, from);
                }
                self.with(self.sessions.of(leg), |it, _| it.media.floor.repeat_to(from));
                self.with(self.sessions.of(leg), |it, shared| {
                    it.on_offer(now, shared, from, is_able, (heard_at, &ports, round_trip))
                });
            }
            Message::Lead { leg, lead, hands_over, party, password } => {
                let (dial, party) =
                    (party.as_ref().map(|it| it.generation), party.filter(|_| !lead.is_refused()));
                let has_named_all = party.is_some();
                self.with(self.sessions.of(leg), |it, shared| {
                    it.on_lead(now, shared, from, (lead, dial), hands_over);
                    it.on_whereabouts(now, from, party);
                    if password.is_some() && it.election.lead().is_some_and(|lead| lead.edge == from) {
                        it.own_password = password;
                    }
                });
                self.sessions.note_names(leg, has_named_all);
            }
            Message::UnknownPassword { leg, ufrag } => self.tell_password(from, leg, ufrag),
            Message::Password { ufrag, password, .. } => self.take_password(now, &ufrag, password),
            Message::AudioClock { leg, clock } => {
                self.with(self.sessions.of(leg), |it, _| {
                    if it.election.lead().is_some_and(|lead| lead.edge == from) {
                        it.media.audio_clock.on_message(now, clock);
                    }
                });
            }
            Message::Absent { leg, streams } => {
                self.with(self.sessions.of(leg), |it, _| it.on_absence(now, from, &streams));
                self.sessions.note_names(leg, true);
            }
            Message::Streams { leg, streams } => self.take_streams(from, leg, streams),
            // The party that is known at an address would answer there too.
            Message::Moved { leg, address, .. }
                if self.sessions.at(address).is_some_and(|slot| Some(slot) != self.sessions.of(leg)) => {}
            Message::Moved { leg, address, streams, users } => {
                let Some(slot) = self.sessions.of(leg) else { return };
                if !self.sessions[slot].shown.hear_of(&users, &self.shared.directory.denied) {
                    return;
                }
                let evicted =
                    self.with(Some(slot), |it, shared| it.on_moved(now, shared, from, address, &streams));
                evicted.flatten().into_iter().for_each(|address| self.sessions.unbind(slot, address));
            }
            Message::Floor { leg, floor, is_confirmed: true } => {
                self.with(self.sessions.of(leg), |it, _| it.media.floor.confirm(from, floor));
            }
            Message::Floor { leg, floor, is_confirmed: false } => {
                self.with(self.sessions.of(leg), |it, _| it.media.floor.learn(from, floor));
                self.shared.tell(from, Message::Floor { leg, floor, is_confirmed: true });
            }
            Message::Unheard { edge, asked, silence } => {
                if custody::witness(&self.shared.directory, edge, self.shared.me) == Some(from) {
                    self.shared.custody.on_testimony(now, edge, asked, silence);
                }
            }
            Message::Waive { asked, lanes } => self.give_waiver(now, from, asked, lanes),
            Message::Waived { asked, idle } => self.take_waiver(now, from, self.lane, asked, idle),
            Message::WaivedInPart { asked, idle, lane } => self.take_waiver(now, from, lane, asked, idle),
            Message::CatchingUp => self.shared.succession.on_message(now, from),
            Message::Drawn => self.expect_silences(now, from),
            // The relay handles these itself.
            Message::Missed { .. } | Message::Ping(_) | Message::Pong(_) => {}
        }
    }

    /// Notes the `streams` of the party of `leg`, if they are named by its edge.
    fn take_streams(&mut self, from: RelayId, leg: Leg, streams: Vec<u32>) {
        let is_edge = |&slot: &usize| self.sessions[slot].election.lead().is_some_and(|it| it.edge == from);
        if let Some(slot) = self.sessions.of(leg).filter(is_edge) {
            self.sessions.set_names(slot, streams);
        }
    }

    /// Has this edge look soon at the calls whose parties a `successor` has both drawn away.
    fn expect_silences(&mut self, now: Instant, successor: RelayId) {
        let relays = Some((self.shared.me, successor));
        for slot in self.sessions.slots() {
            if self.sessions.get(slot).is_some_and(|it| it.both_may_be_drawn() == relays) {
                self.with(Some(slot), |it, _| it.expect_silence(now));
            }
        }
    }

    /// Answers an `edge` that has so many `lanes`.
    fn give_waiver(&mut self, now: Instant, edge: RelayId, asked: Instant, lanes: u8) {
        let (idle, lane) = (self.shared.custody.waive(now, edge), self.lane);
        match lanes == lane.count() {
            true => self.shared.tell(edge, Message::Waived { asked, idle }),
            false => self.shared.tell(edge, Message::WaivedInPart { asked, idle, lane }),
        }
    }

    fn take_waiver(&mut self, now: Instant, relay: RelayId, lane: Lane, asked: Instant, idle: Span) {
        self.shared.custody.on_waiver(now, self.lane, LaneId { relay, lane }, asked, idle);
    }

    /// Asks those standbys for a waiver with which a backlog `is_likely`. This relay has so many `lanes`.
    pub fn expect_backlog(&mut self, now: Instant, lanes: u8, is_likely: impl Fn(RelayId) -> bool) {
        for standby in self.shared.custody.ask_for_waivers(now, is_likely) {
            self.shared.tell(standby, Message::Waive { asked: now, lanes });
        }
    }

    /// Takes the news that `relay` has restarted.
    pub fn handle_restart(&mut self, now: Instant, relay: RelayId) {
        if relay.site == self.shared.me.site {
            self.shared.succession.note_failure(now);
            for slot in self.sessions.slots() {
                self.with(Some(slot), |session, shared| session.on_sibling_restart(now, shared, relay));
            }
            return;
        }
        for slot in self.sessions.slots() {
            let lead = self.sessions.get(slot).and_then(|it| it.election.lead());
            if lead.is_some_and(|lead| lead.edge.site == relay.site) {
                self.with(Some(slot), |session, shared| session.on_restart_abroad(now, shared, relay));
            }
        }
    }

    /// Takes the verdict of the trunk to another relay of this site.
    pub fn handle_sibling(&mut self, now: Instant, sibling: RelayId, has_failed: bool) {
        // Its acknowledgements wait in its backlog, but its own messages show that it is alive.
        let has_failed = has_failed && !self.shared.succession.is_catching_up(now, sibling);
        if self.shared.liveness.set_failed(Watched::Sibling(sibling), has_failed) {
            if has_failed {
                self.shared.liveness.note_loss(now, sibling);
                self.shared.succession.note_failure(now);
            }
            self.handle_verdict(now, Watched::Sibling(sibling));
        }
    }

    /// Takes the news that another relay has found a fault in a `sibling`, which is so not this relay's own.
    pub fn handle_report(&mut self, now: Instant, sibling: RelayId) {
        self.shared.liveness.note_report(now, sibling);
    }

    /// The siblings whose failure it must hear of at once, or whose acknowledgements renew its leases.
    pub fn watched_siblings(&self) -> impl Iterator<Item = RelayId> {
        self.shared.liveness.siblings()
    }

    /// Whether `sibling` is one of those.
    pub fn watches(&self, sibling: RelayId) -> bool {
        self.shared.liveness.watches(Watched::Sibling(sibling))
    }

    /// Those of them that are standbys from which it needs a lease.
    pub fn lease_givers(&self) -> Vec<RelayId> {
        self.watched_siblings().filter(|&it| self.shared.custody.needs_lease(it)).collect()
    }

    /// What must be watched at other sites.
    pub fn watched_abroad(&self) -> impl Iterator<Item = Watched> {
        self.shared.liveness.abroad()
    }

    /// Takes the verdict on such a `target`.
    pub fn handle_abroad(&mut self, now: Instant, target: Watched, has_failed: bool) {
        if self.shared.liveness.set_failed(target, has_failed) && has_failed {
            self.shared.succession.note_failure(now);
            self.handle_verdict(now, target);
            let drawn = self.sessions.slots().filter_map(|slot| self.sessions.get(slot)?.both_may_be_drawn());
            let is_mine =
                |&(edge, by): &(RelayId, RelayId)| edge.site == target.site() && by == self.shared.me;
            let edges: BTreeSet<_> = drawn.filter(is_mine).map(|(edge, _)| edge).collect();
            edges.into_iter().for_each(|edge| self.shared.tell(edge, Message::Drawn));
        }
    }

    /// Says whether this relay has lost the other relays. It then draws no party to itself. Returns whether it has just
    /// found them again, and has had parties.
    pub fn set_cut_off(&mut self, now: Instant, is_cut_off: bool) -> bool {
        let is_back = std::mem::replace(&mut self.shared.is_cut_off, is_cut_off) && !is_cut_off;
        for slot in self.sessions.slots().take_while(|_| is_back) {
            self.with(Some(slot), |session, shared| session.resume_watch(now, shared));
        }
        is_back && !self.sessions.slots().is_empty()
    }

    pub(crate) fn handle_verdict(&mut self, now: Instant, target: Watched) {
        let mut edges = 0..BATCH;
        self.aftermath = Aftermath::default();
        for slot in self.sessions.slots() {
            let Some(session) = self.sessions.get(slot) else { continue };
            if session.election.is_edge() && edges.next().is_none() {
                self.aftermath.outdated.push(slot);
            } else {
                self.with(Some(slot), |session, shared| session.on_verdict(now, shared, target));
            }
            self.aftermath.bids += usize::from(self.sessions[slot].alarm <= now);
        }
    }

    /// Gives this relay's own parties new successors, once the bids have left.
    pub(crate) fn replace_successors(&mut self, now: Instant) {
        while let Some(slot) = self.aftermath.outdated.pop_if(|_| self.aftermath.bids == 0) {
            let edge =
                Some(slot).filter(|&slot| self.sessions.get(slot).is_some_and(|it| it.election.is_edge()));
            self.with(edge, |session, shared| session.choose_successors(now, shared, None));
        }
    }

    /// Takes a reading of the trunk to a sibling: when that was last `heard`, and when the newest datagram that it has
    /// `confirmed` was sent.
    pub fn handle_trunk(&mut self, now: Instant, sibling: RelayId, heard: Instant, confirmed: Instant) {
        self.shared.custody.on_trunk(now, sibling, heard, confirmed);
    }

    /// Asks whether the witness has heard an `edge`, if the last reading shows that this standby has not for a whole lease.
    pub fn ask_witness(&mut self, now: Instant, edge: RelayId) {
        if self.shared.custody.has_missed(now, edge)
            && let Some(witness) = custody::witness(&self.shared.directory, edge, self.shared.me)
        {
            self.shared.tell(witness, Message::Missed { edge, asked: now });
        }
    }

    /// Notes that a `standby` has been probed for a lease that is about to end.
    pub fn await_renewal(&mut self, now: Instant, standby: RelayId) {
        self.shared.custody.await_renewal(now, standby);
    }

    /// A sibling that has renewed a lease, by what it has `confirmed`. Its trunk should be read at once.
    pub fn renewed_by(&self, confirmed: impl Fn(RelayId) -> Option<Instant>) -> Option<RelayId> {
        self.shared.custody.renewed_by(confirmed)
    }

    /// Whether `message` goes to another site, from or to a relay that no credential of its party would name,
    /// or only looks for the edge of an expired credential, which may have none, or for one that has not answered.
    pub fn is_stray(&self, site: SiteId, to: Address, message: &Message) -> bool {
        let (
            Message::Offer { leg, .. }
            | Message::Lead { leg, .. }
            | Message::Absent { leg, .. }
            | Message::AudioClock { leg, .. }
            | Message::Moved { leg, .. },
            Address::Relay(index),
        ) = (message, to)
        else {
            return false;
        };
        let Shared { me, directory, .. } = &self.shared;
        self.sessions.of(*leg).filter(|_| site != me.site).is_some_and(|slot| {
            let session = &self.sessions[slot];
            let is_far = |&relay| !directory.is_near(session.claims.homes[0], leg.call, relay);
            (session.is_expired && session.election.ticket().is_none())
                || session.election.offers_in_vain()
                || [*me, RelayId { site, index }].iter().any(is_far)
        })
    }
}
