//! Finding an edge that is *displaced*: the party's credential names it, but a new one would not.
//!
//! A ufrag does not list the candidates, so they work each other out from the directory, which may have changed since.
//! One that restarts would then miss a displaced edge, and become a second edge that never hears of the first.

use wire::{Instant, RelayId, Span};

use super::edge::MOST_OFFERS;
use super::{OFFER_INTERVAL, Period};
use crate::Message;
use crate::message::Lead;
use crate::session::{Session, Shared};

/// A displaced edge whose party has sent nothing for the first span looks for a rival, and again after each second span.
const SEARCH: (Span, Span) = (Span::from_secs(1), Span::from_secs(4));

/// An edge reminds one missing candidate this often.
const REMINDER_INTERVAL: Span = Span::from_secs(2);

impl Session {
    /// Notes a `candidate` of the party, which was last `heard` then.
    pub(super) fn note_candidate(&mut self, candidate: RelayId, heard: Instant) {
        let known = &mut self.election.known;
        match known.iter().position(|&(it, _)| it == candidate) {
            Some(index) => known[index].1 = known[index].1.max(heard),
            None if known.len() < MOST_OFFERS => known.push((candidate, heard)),
            None => {}
        }
    }

    /// As the edge, gives its lead to the candidates that make no offers, by turns. One that was cut off may have become an
    /// edge too, and an edge makes none. One that has restarted may have no other way to find an edge that is not listed, or
    /// to get the password.
    pub(super) fn remind_candidate(&mut self, now: Instant, shared: &mut Shared) {
        if self.election.timers.is_running(now, Period::AfterReminder) || self.election.ticket().is_none() {
            return;
        }
        self.election.timers.run_until(Period::AfterReminder, now + REMINDER_INTERVAL);
        let listed = self.candidates(shared).into_owned();
        // The others have one more interval for their first offers. A party that follows no media checks few of them.
        for &candidate in &listed {
            if self.follows_media && self.election.known.iter().all(|it| it.0 != candidate) {
                self.note_candidate(candidate, now + REMINDER_INTERVAL - OFFER_INTERVAL);
            }
        }
        let is_missing = |(relay, heard): &(RelayId, Instant)| {
            *relay != shared.me && now >= *heard + OFFER_INTERVAL && shared.directory.member(*relay).is_some()
        };
        let Some(index) = self.election.known.iter().position(is_missing) else { return };
        let (to, is_listed) = (self.election.known[index].0, listed.contains(&shared.me));
        self.election.known[index..].rotate_left(1);
        if !is_listed {
            let (leg, ufrag, password) = (self.leg(), self.claims.ufrag(), self.key.password.clone());
            shared.tell(to, Message::Password { leg, ufrag, password });
        }
        if !is_listed || self.follows_media {
            self.send_lead(shared, to, false);
        }
    }

    pub(super) fn is_displaced(&self, shared: &Shared, relay: RelayId) -> bool {
        !self.candidates(shared).contains(&relay)
            && shared.directory.is_near(self.claims.homes[0], self.leg().call, relay)
    }

    /// The candidates, and the relays of their sites that may have been displaced.
    fn possible_candidates(&self, shared: &Shared) -> Vec<RelayId> {
        let (directory, home, call) = (&shared.directory, self.claims.homes[0], self.leg().call);
        if !directory.sites.contains_key(&home) {
            return self.candidates(shared).into_owned();
        }
        let relays = directory.edge_sites(home, call).flat_map(|site| directory.relays_at(site));
        relays.filter(|&relay| directory.is_near(home, call, relay)).collect()
    }

    /// Where to look for an edge. The search is wider if the directory has changed, or the call can't be a new one.
    pub(super) fn possible_edges(&self, shared: &Shared) -> Vec<RelayId> {
        match self.election.lead.is_none() && (self.is_expired || self.is_displaced(shared, shared.me)) {
            true => self.possible_candidates(shared),
            false => self.candidates(shared).into_owned(),
        }
    }

    /// Whether to answer an offer for the edge, which it may have missed.
    pub(super) fn should_refer(&self, shared: &Shared) -> bool {
        self.election.lead.as_ref().is_some_and(|lead| self.is_displaced(shared, lead.edge))
    }

    /// Whether a `lead` is such an answer. It does not show that the edge is alive.
    pub(super) fn is_referral(&self, shared: &Shared, from: RelayId, lead: &Lead) -> bool {
        ![from, shared.me].contains(&lead.edge) && !lead.is_refused() && self.is_displaced(shared, lead.edge)
    }

    /// As the edge, announces itself to any rival that could not find it.
    pub(super) fn search_for_rival(&mut self, now: Instant, shared: &mut Shared) {
        let is_due = now >= self.paths.last_media() + SEARCH.0
            && !self.election.timers.is_running(now, Period::AfterSearch);
        if is_due && self.election.ticket().is_some() {
            self.election.timers.run_until(Period::AfterSearch, now + SEARCH.1);
            if self.is_displaced(shared, shared.me) {
                let me = shared.me;
                let others = self.possible_candidates(shared).into_iter().filter(|&to| to != me);
                others.for_each(|to| self.send_lead(shared, to, false));
            }
        }
    }
}
