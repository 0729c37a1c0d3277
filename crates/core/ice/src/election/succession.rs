//! Succession when a whole edge fails, and its thousands of parties need a successor at the same moment.
//!
//! A successor first does only what media waits for: it bids, and attaches. It *owes* each party's other candidates its
//! lead, and sends that when it has time, once, however often it has changed meanwhile. Until it has caught up, one message
//! to each sibling stands for all those leads. The later successors count their turns from the last of these messages,
//! so they wait for a relay that is only busy, and not for one that has failed too.

use std::collections::BTreeMap;

use wire::{Instant, Leg, RelayId, Span};

use super::{TURN, Timer};
use crate::message::Lead;
use crate::session::{Session, Shared};
use crate::{Action, Agent, BATCH, Message, Watched};

/// A relay that is behind says so this often. Two messages in a row may be late before a turn has passed.
const REPEAT: Span = Span(TURN.0 / 3);

/// This long after a sibling has failed, a backlog is no longer that of the takeover.
const CATCHING_UP: Span = Span::from_secs(5);

/// Which relays of this site are catching up after a sibling's failure.
#[derive(Default)]
pub struct Succession {
    /// Until when this relay's backlog may be a takeover's.
    until: Instant,
    /// When it last said that it is catching up, and when each sibling did.
    said: Instant,
    heard: BTreeMap<RelayId, Instant>,
}

impl Succession {
    /// Notes that a sibling has failed or restarted, or that another site has failed.
    pub fn note_failure(&mut self, now: Instant) {
        self.until = now + CATCHING_UP;
    }

    /// Takes a `sibling`'s [`Message::CatchingUp`].
    pub fn on_message(&mut self, now: Instant, sibling: RelayId) {
        self.heard.insert(sibling, now);
    }

    /// Whether this relay has lately said that it is catching up.
    pub(super) fn is_behind(&self, now: Instant) -> bool {
        now < self.said + TURN
    }

    /// Whether a `sibling` has.
    pub fn is_catching_up(&self, now: Instant, sibling: RelayId) -> bool {
        self.heard.get(&sibling).is_some_and(|&at| now < at + TURN)
    }

    /// The successors in a `lead` that come before `me`, and have ever said so. Each comes with when it last did, and how
    /// many turns it is ahead.
    fn ahead_of(&self, me: RelayId, lead: &Lead) -> impl Iterator<Item = (RelayId, Instant, u64)> {
        let place = lead.successors.iter().position(|&it| it == me).unwrap_or(0);
        let earlier = lead.successors[..place].iter().zip((1..=place as u64).rev());
        earlier.filter_map(|(&relay, turns)| Some((relay, *self.heard.get(&relay)?, turns)))
    }

    /// How many of those may have taken the party, and then failed while they still owed their leads.
    pub(super) fn unannounced(&self, now: Instant, me: RelayId, lead: &Lead) -> u32 {
        self.ahead_of(me, lead).filter(|&(_, heard, _)| now < heard + CATCHING_UP).count() as u32
    }
}

impl Agent {
    /// Tells the siblings if this relay is behind with a takeover. Call it in each turn, with whether the relay `has_chores`.
    pub fn report_catching_up(&mut self, now: Instant, has_chores: bool) {
        let (shared, sessions) = (&mut self.shared, &self.sessions);
        let is_behind = has_chores || shared.backlog.is_some() || self.aftermath.bids > BATCH;
        if !is_behind || !(shared.succession.said + REPEAT..shared.succession.until).contains(&now) {
            return;
        }
        shared.succession.said = now;
        // A relay that hears nothing takes every sibling for failed, and must not keep them from its parties.
        let works = |&it: &RelayId| it != shared.me && !shared.liveness.has_failed(Watched::Sibling(it));
        let mut siblings: Vec<_> = shared.directory.relays_at(shared.me.site).filter(works).collect();
        // With fewer parties than siblings, its backlog is no takeover's, and telling them all would only add to it.
        let few = Vec::from_iter(sessions.slots().filter_map(|slot| sessions.get(slot)).take(siblings.len()));
        if few.len() < siblings.len() {
            siblings.retain(|sibling| few.iter().any(|it| it.candidates(shared).contains(sibling)));
        }
        for &sibling in &siblings {
            shared.tell(sibling, Message::CatchingUp);
            for it in shared
                .custody
                .keep(now, (&shared.directory, shared.directories), shared.me, sibling)
                .into_iter()
                .flatten()
            {
                shared.liveness.watch(now, Watched::Sibling(it));
            }
        }
        // A new lease covers nothing at first, so without a waiver each packet would go to the standby and back.
        self.expect_backlog(now, self.lane.count(), |it| siblings.contains(&it));
    }

    /// Sends the leads that it [owes](Action::Owes) for the party of `leg`.
    pub fn send_owed_leads(&mut self, leg: Leg) {
        self.with(self.sessions.of(leg), Session::send_owed_leads);
    }
}

/// As the edge.
impl Session {
    /// Tells a candidate of a change, when there is time. An edge that is away from the party's home tells its rivals at
    /// other sites at once, since no [`Message::CatchingUp`] goes there.
    pub(super) fn update(&mut self, shared: &mut Shared, to: RelayId) {
        let is_elsewhere = to.site != shared.me.site && !shared.liveness.has_failed(Watched::Site(to.site));
        if (is_elsewhere && shared.me.site != self.home()) || self.election.ticket().is_none() {
            return self.send_lead(shared, to, false);
        }
        if self.election.owed.is_empty() {
            shared.actions.push_back(Action::Owes(self.leg()));
        }
        if !self.election.owed.contains(&to) {
            self.election.owed.push(to);
        }
    }

    pub(super) fn send_owed_leads(&mut self, shared: &mut Shared) {
        for &to in self.election.owed.iter().filter(|_| self.election.is_edge()) {
            self.send_lead(shared, to, false);
        }
        self.election.owed.clear();
    }

    /// Sends now what it owes to a sibling that works, and is no successor. That may still take itself for the edge, and
    /// would go on drawing the party back.
    pub(super) fn tell_former_edge(&mut self, shared: &mut Shared) {
        let Some(lead) = self.election.lead.as_ref().filter(|_| self.election.is_edge()) else { return };
        let may_be_former = |it: &RelayId, shared: &Shared| {
            it.site == shared.me.site
                && !lead.successors.contains(it)
                && !shared.liveness.has_failed(Watched::Sibling(*it))
        };
        let mut owed = std::mem::take(&mut self.election.owed);
        while let Some(place) = owed.iter().position(|it| may_be_former(it, shared)) {
            self.send_lead(shared, owed.remove(place), false);
        }
        self.election.owed = owed;
    }
}

/// As a candidate.
impl Session {
    /// Bids for the party of a sibling that has failed, or investigates an edge elsewhere, unless it must still wait.
    pub(super) fn take_turn(&mut self, now: Instant, shared: &mut Shared) {
        let ahead = self.election.lead.iter().flat_map(|lead| shared.succession.ahead_of(shared.me, lead));
        // The next message may be in this relay's own backlog.
        let turns = ahead.map(|(_, heard, turns)| heard + TURN * turns + shared.backlog.unwrap_or_default());
        match turns.fold(shared.liveness.hesitates_until, Ord::max) {
            turn if now < turn => self.election.timers.set(Timer::Turn, Some(turn)),
            _ if self.has_sibling_failed(shared) => self.bid(now, shared),
            _ => self.investigate(now, shared),
        }
    }

    /// The sibling that is catching up, and that is the party's edge or soon will be.
    pub(super) fn busy_edge(&self, now: Instant, shared: &Shared) -> Option<RelayId> {
        let (lead, read) = (self.election.lead.as_ref()?, now - shared.backlog.unwrap_or_default());
        let earlier = shared.succession.ahead_of(shared.me, lead).filter(|_| self.has_sibling_failed(shared));
        let mut relays = [lead.edge].into_iter().chain(earlier.map(|(relay, ..)| relay));
        relays.find(|&it| shared.succession.is_catching_up(read, it))
    }
}
