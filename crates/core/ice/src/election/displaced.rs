//! Finding an edge that is *displaced*: the party's credential names it, but a new one would not.
//!
//! A ufrag does not list the candidates, so they work each other out from the directory, which may have changed since.
//! One that restarts would then miss a displaced edge, and become a second edge that never hears of the first.

use wire::{Instant, RelayId, Span};

use crate::message::Lead;
use crate::session::{Session, Shared};

/// A displaced edge whose party has sent nothing for the first span looks for a rival, and again after each second span.
const SEARCH: (Span, Span) = (Span::from_secs(1), Span::from_secs(4));

impl Session {
    pub(super) fn is_displaced(&self, shared: &Shared, relay: RelayId) -> bool {
        shared.directory.is_near(self.claims.homes[0], self.leg().call, relay)
            && !self.candidates(shared).contains(&relay)
    }

    /// The candidates, and the relays of their sites that may have been displaced.
    fn possible_candidates(&self, shared: &Shared) -> Vec<RelayId> {
        let (directory, home, call) = (&shared.directory, self.claims.homes[0], self.leg().call);
        let relays = directory.edge_sites(home, call).flat_map(|site| directory.relays_at(site));
        relays.filter(|&relay| directory.is_near(home, call, relay)).collect()
    }

    /// Where to look for an edge. The search is wider if the directory has changed, or the call can't be a new one.
    pub(super) fn possible_edges(&self, shared: &Shared) -> Vec<RelayId> {
        match self.election.lead.is_none() && (self.is_expired || self.is_displaced(shared, shared.me)) {
            true => self.possible_candidates(shared),
            false => self.candidates(shared),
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
        let is_due = now >= self.paths.last_media() + SEARCH.0 && now >= self.election.next_search;
        if is_due && self.election.ticket().is_some() {
            self.election.next_search = now + SEARCH.1;
            if self.is_displaced(shared, shared.me) {
                let me = shared.me;
                let others = self.possible_candidates(shared).into_iter().filter(|&to| to != me);
                others.for_each(|to| self.send_lead(shared, to, false));
            }
        }
    }
}
