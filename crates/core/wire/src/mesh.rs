//! Which pairs of sites keep a link.
//!
//! All do, unless a site has too few relays to keep trunks to every other. Such a site keeps the links to its fallback
//! sites, those that the directory names, and a pseudo-random share of the rest. That is a small-world graph (Watts and
//! Strogatz): nearly every other pair has a way of two hops, one of them short.

use crate::{Directory, Rate, Site, SiteId, mix};

/// The trunks to other sites that a site's mean relay may keep. Fallback sites and named links can add to that.
pub const MOST_FAR_TRUNKS: usize = 128;

/// The fewest gateways at each end of a link, where there are relays enough: one may fail.
pub const FEWEST_GATEWAYS: usize = 2;

/// A hash of the link between two sites, which is the same from either end.
pub fn link_key(a: SiteId, b: SiteId) -> u64 {
    mix(a.0.min(b.0).into(), a.0.max(b.0).into())
}

impl Directory {
    /// Whether two sites keep a link: there is a way between them, and both have relays enough.
    pub fn has_link(&self, a: SiteId, b: SiteId) -> bool {
        let ends = self.sites.get_key_value(&a).zip(self.sites.get_key_value(&b));
        ends.is_some_and(|(a, b)| self.keeps_link(a, b))
    }

    /// Every pair of sites that [has a link](Self::has_link), as (lower site, higher site).
    pub fn linked_pairs(&self) -> impl Iterator<Item = (SiteId, SiteId)> {
        let pairs = self.sites.iter().flat_map(|low| self.sites.range(low.0..).map(move |high| (low, high)));
        pairs.filter(|&(low, high)| self.keeps_link(low, high)).map(|(low, high)| (*low.0, *high.0))
    }

    /// Whether the directory gives the link between two sites a capacity of its own.
    pub fn names_link(&self, a: SiteId, b: SiteId) -> bool {
        self.links.contains_key(&(a.min(b), a.max(b)))
    }

    fn keeps_link(&self, (&a, at_a): (&SiteId, &Site), (&b, at_b): (&SiteId, &Site)) -> bool {
        let relays = at_a.relays.len().min(at_b.relays.len());
        if a == b || relays == 0 || self.capacity(a, b) == Rate::ZERO {
            return false;
        }
        let affordable = (MOST_FAR_TRUNKS * relays / (relays.min(FEWEST_GATEWAYS) * FEWEST_GATEWAYS)) as u64;
        // Each link has a fixed place in the order, so a site that grows loses none, and a new site displaces few.
        let place = ((link_key(a, b) >> 32) * (self.sites.len() as u64 - 1)) >> 32;
        place < affordable
            || at_a.neighbours.contains(&b)
            || at_b.neighbours.contains(&a)
            || self.names_link(a, b)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{Identity, Member, Secret};

    fn fleet(sites: usize, relays: u8) -> Directory {
        let member = Member::new(([127, 0, 0, 1], 1).into(), &Identity::new(&Secret([0; 32])), Rate(1));
        let site = Site::new("", (0..relays).map(|index| (index, member.clone())).collect());
        Directory::new((0..=u8::MAX).take(sites).map(|id| (SiteId(id), site.clone())).collect(), Rate(1))
    }

    #[test]
    fn few_sites_or_large_ones_keep_every_link() {
        for (sites, relays) in [(2, 1), (65, 1), (140, 5), (256, 8)] {
            assert_eq!(fleet(sites, relays).linked_pairs().count(), sites * (sites - 1) / 2);
        }
    }

    #[test]
    fn the_sparsest_fleet_has_several_ways_of_two_hops_between_any_two_sites() {
        let directory = fleet(256, 1);
        let sites = || directory.sites.keys().copied();
        let linked: Vec<BTreeSet<_>> =
            sites().map(|a| sites().filter(|&b| directory.has_link(a, b)).collect()).collect();
        for (a, b) in sites().flat_map(|a| sites().map(move |b| (a, b))) {
            assert_eq!(linked[a.index()].contains(&b), linked[b.index()].contains(&a));
            assert!(linked[a.index()].intersection(&linked[b.index()]).count() >= 2, "{a:?} {b:?}");
        }
    }

    #[test]
    fn a_link_that_is_named_or_leads_to_a_fallback_site_is_kept_and_growth_drops_none() {
        let (mut directory, home) = (fleet(140, 2), SiteId(0));
        let larger = fleet(140, 3);
        assert!(directory.linked_pairs().all(|(a, b)| larger.has_link(a, b)));

        let dropped: Vec<_> = (1..140).map(SiteId).filter(|&far| !directory.has_link(home, far)).collect();
        directory.links.insert((home, dropped[0]), Rate(1));
        directory.sites.get_mut(&dropped[1]).unwrap().neighbours.push(home);
        assert_eq!([0, 1, 2].map(|it| directory.has_link(home, dropped[it])), [true, true, false]);
    }
}
