//! Fallback sites: where a site's callers go when the whole site fails.
//!
//! The directory lists them, so the backend that mints a credential and every relay agree on a call's fallback
//! relay without a message. The caller keeps a session there, and any gateway can deliver to it.

use std::cmp::Reverse;

use crate::{CallId, Directory, Rate, RelayId, SiteId, Span, mix};

/// A site lists at least this many neighbours: the two that a credential names, and one in case of a removal.
const FEWEST_NEIGHBOURS: usize = 3;

/// A site's callers are spread over at most this many, so that no single link has to carry them all.
const WIDEST_SPREAD: usize = 8;

/// They are spread only over sites that are within this much delay of the best.
const NEARLY_AS_GOOD: Span = Span::from_millis(8);

/// The penalty for low capacity: a site with `n + 1` times less than the best costs `n * n` times this in delay.
const NARROW_WAY: Span = Span::from_millis(1);

impl Directory {
    /// The sites that `call` falls back to from `home`, best first. A site with no relay stays listed, and is skipped.
    pub fn fallback_sites(&self, home: SiteId, call: CallId) -> impl Iterator<Item = SiteId> {
        let (neighbours, spread) =
            self.sites.get(&home).map_or((&[][..], 0), |site| (&site.neighbours, site.spread.into()));
        let (equals, rest) = neighbours.split_at(neighbours.len().min(spread));
        let first = mix(call.0, home.0.into()) % equals.len().max(1) as u64;
        let (before, from_first) = equals.split_at(first as usize);
        let has_relays = |site: &SiteId| self.sites.get(site).is_some_and(|it| !it.relays.is_empty());
        from_first.iter().chain(before).chain(rest).copied().filter(has_relays)
    }

    /// The relay outside `home` at which a party to `call` keeps a session.
    pub fn fallback_relay(&self, home: SiteId, call: CallId) -> Option<RelayId> {
        let best_at = |site| self.relays_at(site).max_by_key(|relay| relay.weight(call.0));
        self.fallback_sites(home, call).find_map(best_at)
    }

    /// Chooses every site's neighbours: those that are near, by `delay`, and have capacity for its callers.
    pub fn choose_neighbours(&mut self, delay: impl Fn(SiteId, SiteId) -> Span) {
        for home in self.sites.keys().copied().collect::<Vec<_>>() {
            let ranked = self.rank_neighbours(home, &delay);
            let good = ranked.iter().take_while(|(cost, _)| *cost <= ranked[0].0 + NEARLY_AS_GOOD);
            let spread = good.count().clamp(1, WIDEST_SPREAD);
            let listed = ranked.iter().take(spread.max(FEWEST_NEIGHBOURS)).map(|&(_, site)| site);
            if let Some(site) = self.sites.get_mut(&home) {
                (site.neighbours, site.spread) = (listed.collect(), spread as u8);
            }
        }
    }

    /// The sites that `home` has a way to, each with its cost, cheapest first.
    fn rank_neighbours(&self, home: SiteId, delay: impl Fn(SiteId, SiteId) -> Span) -> Vec<(Span, SiteId)> {
        // A relay sends each of a caller's two streams once, so half of its rate is what its callers can send.
        let callers = |site| self.sites[&site].relays.values().map(|relay| relay.rate).sum::<Rate>() / 2;
        let width = |site| self.capacity(home, site).min(callers(site)).min(callers(home));
        // Not `has_link`: a site keeps a link to each neighbour that is chosen here.
        let has_relays = |site| !self.sites[&site].relays.is_empty();
        let has_way = |&site: &SiteId| site != home && self.capacity(home, site) > Rate::ZERO;
        let linked = self.sites.keys().copied().filter(|&site| has_relays(home) && has_relays(site));
        let linked: Vec<_> = linked.filter(has_way).collect();
        let widest = linked.iter().map(|&site| width(site)).max().unwrap_or_default();
        let cost = |site| {
            let narrowness = widest.0 as f64 / width(site).0.max(1) as f64 - 1.0;
            delay(home, site) + NARROW_WAY.scaled(narrowness.min(1e3).powi(2))
        };
        let mut ranked: Vec<_> = linked.into_iter().map(|site| (cost(site), site)).collect();
        // Among equals, each site turns to those numbered after it, so that none takes everyone's callers.
        ranked.sort_by_key(|&(cost, site)| (cost, Reverse(site > home)));
        ranked
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{Identity, Member, Secret, Site};

    const HOME: SiteId = SiteId(0);

    /// Sites at these many milliseconds from home, behind links of these many Mbit/s.
    fn around(others: &[(u64, f64)]) -> Directory {
        let member =
            Member::new(([127, 0, 0, 1], 1).into(), &Identity::new(&Secret([0; 32])), Rate::from_mbps(2e3));
        let site = Site::new("", [(0, member)].into());
        let sites = (0..=others.len() as u8).map(|id| (SiteId(id), site.clone())).collect();
        let links = (1..).zip(others).map(|(id, &(_, mbps))| ((HOME, SiteId(id)), Rate::from_mbps(mbps)));
        let mut directory =
            Directory { links: links.collect(), ..Directory::new(sites, Rate::from_mbps(1e3)) };
        directory.choose_neighbours(|a, b| Span::from_millis(others[a.max(b).index() - 1].0));
        directory
    }

    #[test]
    fn a_near_site_behind_a_narrow_link_comes_last_and_one_with_no_link_never() {
        let directory = around(&[(1, 0.0), (3, 10.0), (20, 1e3), (40, 1e3)]);
        assert!(directory.fallback_sites(HOME, CallId(1)).eq([3, 4, 2].map(SiteId)));
    }

    #[test]
    fn a_credential_names_no_neighbour_that_has_no_relay_left() {
        let mut directory = around(&[(1, 1e3), (20, 1e3), (40, 1e3)]);
        directory.sites.get_mut(&SiteId(1)).unwrap().relays.clear();
        assert!(directory.edges_for(HOME, CallId(1)).map(|it| it.site).eq([0, 2, 3].map(SiteId)));
    }

    #[test]
    fn calls_are_spread_over_the_sites_that_are_nearly_as_good_as_the_best() {
        let directory = around(&[(3, 1e3), (5, 600.0), (9, 1e3), (30, 1e3)]);
        let firsts: BTreeSet<_> =
            (0..50).map(|call| directory.fallback_relay(HOME, CallId(call)).unwrap().site).collect();
        assert_eq!(firsts, [1, 2, 3].map(SiteId).into());
    }
}
