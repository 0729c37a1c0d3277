//! The order of a party's successors at other sites, which is where it goes if its own is dark.
//!
//! The directory spreads calls over the nearest sites by their hash. A relay that is nearly full says so in its offers, and
//! its share then goes to the credential's other site, unless that is much farther.

use std::collections::BTreeMap;

use wire::{Instant, RelayId, SiteId, Span};

use crate::session::{Session, Shared};

/// A relay counts as busy for this long after it has said so, which is longer than the time between two offers.
const BUSY_FOR: Span = Span::from_secs(12);

/// A busy site is passed over for one whose RTT to the party is at most this much more.
const WORTH_GOING: Span = Span::from_millis(40);

/// Which relays are nearly full. All of an edge's parties share it, so that two in one call go to the same site.
#[derive(Default)]
pub struct Busy {
    pub is_own: bool,
    until: BTreeMap<RelayId, Instant>,
}

impl Busy {
    pub fn note(&mut self, now: Instant, relay: RelayId) {
        self.until.insert(relay, now + BUSY_FOR);
    }

    fn has(&self, now: Instant, relay: RelayId) -> bool {
        self.until.get(&relay).is_some_and(|&until| now < until)
    }
}

impl Session {
    /// The rank of a `site` among these `candidates`: the one that the relay advises, then those with time, then the nearest.
    /// The credential's order settles the rest.
    pub(super) fn rank_of_site(
        &self,
        now: Instant,
        shared: &Shared,
        candidates: &[RelayId],
        site: SiteId,
    ) -> impl Ord + use<> {
        let is_busy =
            |site| candidates.iter().find(|it| it.site == site).is_some_and(|&it| shared.busy.has(now, it));
        let abroad = || self.election.offers.iter().filter(|it| it.from.site != shared.me.site);
        let is_passed_over = is_busy(site) && {
            let own = abroad().filter(|it| it.from.site == site).filter_map(|it| it.round_trip).min();
            let others = abroad().filter(|it| !is_busy(it.from.site)).filter_map(|it| it.round_trip).min();
            own.zip(others).is_some_and(|(own, other)| other <= own + WORTH_GOING)
        };
        (
            self.election.advice.site != Some(site),
            is_passed_over,
            self.distance_to(site).unwrap_or(Span(u64::MAX)),
        )
    }
}
