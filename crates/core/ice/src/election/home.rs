//! A party's home: the nearest of its credential's sites, which its candidates measure, since the backend can only guess.
//!
//! Each offer has the candidate's RTT to the party. If that is clearly less than the edge's own, the edge's lead names
//! that site as the party's home. The party is then *away*, like one whose site has failed: its last mile counts on the
//! link between the two sites, and it is [moved](super::moves) home.

use wire::{Instant, RelayId, SiteId, Span, WORTH_A_CHANGE};

use super::Offer;
use crate::Action;
use crate::session::{Session, Shared};

impl Session {
    /// The site that was measured to be nearest, or else the backend's guess.
    pub fn home(&self) -> SiteId {
        self.measured_home().unwrap_or(self.claims.homes[0])
    }

    fn measured_home(&self) -> Option<SiteId> {
        self.election.lead.as_ref()?.home
    }

    /// Notes the `round_trip` in an offer `from` a relay, so that a review need not read offers that can't be near.
    pub(super) fn note_distance(&mut self, shared: &Shared, from: RelayId, round_trip: Option<Span>) {
        let abroad = round_trip.filter(|_| from.site != shared.me.site);
        self.election.least_abroad = self.election.least_abroad.into_iter().chain(abroad).min();
    }

    /// Whether any offer from another site may have an RTT that is clearly less than this edge's `own`.
    pub(super) fn may_be_nearer_abroad(&self, own: Span) -> bool {
        self.election.least_abroad.is_some_and(|it| it + WORTH_A_CHANGE < own)
    }

    /// As the edge, makes another site the party's home if it is nearer.
    ///
    /// A candidate has few samples, and one may have met a queue. So an offer can show that its site is near, but never
    /// that it is far, and a party that a failure has driven away keeps its home.
    pub(super) fn review_home(&mut self, now: Instant, shared: &mut Shared) {
        let (here, home) = (shared.me.site, self.home());
        let Some(own) = self.own_round_trip(now).filter(|_| shared.backlog.is_none()) else { return };
        if !self.may_be_nearer_abroad(own) {
            return;
        }
        let offers = self.election.offers.iter().filter(|it| it.from.site != here);
        let nearest = offers.filter_map(|it| Some((self.measured_by(it)?, it.from.site))).min();
        let Some((round_trip, site)) = nearest.filter(|&(it, _)| it + WORTH_A_CHANGE < own) else { return };
        let is_nearer =
            home == here || self.distance_to(home).is_some_and(|it| round_trip + WORTH_A_CHANGE < it);
        let guess = self.claims.homes[0];
        if is_nearer && shared.directory.edge_sites(guess, self.leg().call).any(|it| it == site) {
            let Some(lead) = self.own_lead() else { return };
            (lead.home, lead.revision) = (Some(site).filter(|&it| it != guess), lead.revision + 1);
            lead.successors.clone().into_iter().for_each(|to| self.send_lead(shared, to, false));
        }
    }

    /// The least RTT from a `site` to a party whose home was measured. For any other, the directory knows the order better.
    pub(super) fn distance_to(&self, site: SiteId) -> Option<Span> {
        self.measured_home()?;
        let offers = self.election.offers.iter().filter(|it| it.from.site == site);
        offers.filter_map(|it| self.measured_by(it)).min()
    }

    /// The least RTT to the party's present IP address, once its path has enough samples. An offer may be older than that path.
    pub(super) fn own_round_trip(&self, now: Instant) -> Option<Span> {
        let path = self.paths.peek_best(now).filter(|it| !it.last_mile.lacks_samples())?;
        self.paths.least_round_trip(path.ip())
    }

    /// The RTT in an `offer`, if it is to the address that the party uses. Another network of the party's, or an observer,
    /// would have another. Some NATs show each relay another address, so any will do if the party has never changed its own.
    fn measured_by(&self, offer: &Offer) -> Option<Span> {
        let is_same = |it: &Offer| it.heard_at == self.paths.source_ip();
        let varies = || self.paths.has_kept_its_address() && !self.election.offers.iter().any(is_same);
        offer.round_trip.filter(|_| (is_same(offer) || varies()) && !self.would_keep_from(offer))
    }

    /// Tells the relay if the party's home has changed.
    pub fn tell_home(&mut self, shared: &mut Shared) {
        if self.is_announced && self.told_home != self.home() {
            self.told_home = self.home();
            shared.actions.push_back(Action::Home(self.leg(), self.told_home));
        }
    }
}
