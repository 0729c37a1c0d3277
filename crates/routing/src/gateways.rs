//! Which relays serve a link. It follows from the directory alone, so both ends agree without a word.

use std::cmp::Reverse;

use wire::{Directory, Rate, RelayId, SiteId, mix};

/// A site this small makes every relay a gateway, so that its calls need no hop inside the site.
const SMALL_SITE: usize = 4;

/// The most of a gateway that each direction of a full link takes. What comes in must be sent on too, and
/// the gateway has callers of its own.
const EACH_WAY: f64 = 0.4;

/// The number by which the frames with this `key`, such as one call's, pick among the gateways at `site`.
pub fn flow(key: u64, site: SiteId) -> u64 {
    mix(key, site.0.into()) >> 32
}

/// One end of a link.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Gateways {
    /// The relays that keep trunks over the link, first choice first.
    pub ranked: Vec<RelayId>,
    /// How many of them share its traffic. The rest stand by: fewer, fuller trunks bundle better.
    pub width: usize,
    /// Whether they are all of their site's relays.
    pub whole_site: bool,
}

impl Gateways {
    /// The gateways at `site` for its link with `other`.
    ///
    /// A ledger counts a site's relays together, so one that serves several busy links can be overfilled
    /// with room to spare on the books. Where there are relays enough, each therefore serves one link.
    pub fn of(directory: &Directory, site: SiteId, other: SiteId) -> Self {
        let relays = directory.sites.get(&site).map_or(0, |site| site.relays.len());
        let mut taken = Vec::new();
        if relays >= SMALL_SITE * directory.sites.len().saturating_sub(1) {
            for &earlier in directory.sites.keys().filter(|&&earlier| earlier < other && earlier != site) {
                taken.extend(Self::avoiding(directory, site, earlier, &taken).in_use());
            }
        }
        Self::avoiding(directory, site, other, &taken)
    }

    fn avoiding(directory: &Directory, site: SiteId, other: SiteId, taken: &[RelayId]) -> Self {
        let key = mix(site.0.min(other.0).into(), site.0.max(other.0).into());
        let mut ranked: Vec<_> = directory.relays_at(site).collect();
        let links_served = |relay: &RelayId| taken.iter().filter(|&other| other == relay).count();
        ranked.sort_by_cached_key(|relay| (links_served(relay), Reverse(relay.weight(key))));
        let relays = ranked.len();

        let members = directory.sites.get(&site).into_iter().flat_map(|site| site.relays.values());
        let each = members.map(|relay| relay.rate.scaled(EACH_WAY)).min();
        let needed = directory.capacity(site, other).0.div_ceil(each.unwrap_or(Rate::ZERO).0.max(1)) as usize;
        ranked.truncate(needed.saturating_add(1).max(SMALL_SITE));
        ranked.shrink_to_fit();
        let whole_site = ranked.len() == relays;
        Self { width: if whole_site { relays } else { needed.max(2) }, ranked, whole_site }
    }

    /// Whether every relay at `site` is a gateway for each of its links.
    pub fn are_whole_site(directory: &Directory, site: SiteId) -> bool {
        let mut others = directory.sites.keys().filter(|&&other| other != site);
        directory.relays_at(site).count() <= SMALL_SITE
            || others.all(|&other| Self::of(directory, site, other).whole_site)
    }

    fn in_use(self) -> impl Iterator<Item = RelayId> {
        self.ranked.into_iter().take(self.width)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use wire::{Member, PublicKey, Site};

    use super::*;

    #[test]
    fn no_relay_carries_two_links_where_there_are_relays_enough() {
        let (address, key, rate) = (([127, 0, 0, 1], 1).into(), PublicKey([0; 32]), Rate::from_mbps(25e3));
        let member = Member { address, exchange_key: key, signing_key: key, rate, packets: None };
        let relays = (0..60).map(|index| (index, member.clone())).collect();
        let site = Site { name: String::new(), position: (0.0, 0.0), neighbours: vec![], relays };
        let directory = Directory {
            sites: (0..8).map(|id| (SiteId(id), site.clone())).collect(),
            link_rate: Rate::from_mbps(34e3),
            links: [((SiteId(0), SiteId(4)), Rate::from_mbps(200e3))].into(),
            issuers: vec![],
            cells: [].into(),
            lanes: 1,
        };
        let in_use = (1..8).flat_map(|far| Gateways::of(&directory, SiteId(0), SiteId(far)).in_use());
        assert_eq!(in_use.collect::<BTreeSet<_>>().len(), 20 + 6 * 4);
    }
}
