//! Which relays are the gateways of a link. Both ends compute this from the directory, and need no negotiation.

use std::cmp::Reverse;

use wire::{Directory, Rate, RelayId, SiteId, mix};

/// A site this small makes every relay a gateway, so that its calls need no hop inside the site.
const SMALL_SITE: usize = 4;

/// The largest share of a gateway's rate that each direction of a full link may use. Incoming traffic must also be
/// forwarded, and the gateway has callers of its own.
const EACH_WAY: f64 = 0.4;

/// Between sites with this many relays, where each relay serves many links, a link may use only the share below of a
/// gateway in each direction. A few busy links that happen to share a gateway then still fit.
const LARGE_SITE: usize = 8;
const EACH_WAY_IF_SHARED: f64 = 0.1;

/// The size of a crew: a group of gateways that keeps trunks only to one such group at the far end. The number of
/// trunks then grows linearly with the link's width, and not with its square.
const CREW: usize = 2;

/// The flow hash that picks a gateway at `site` for packets with this `key`, such as one call's, as in ECMP.
pub fn flow(key: u64, site: SiteId) -> u64 {
    mix(key, site.0.into()) >> 32
}

/// The gateways at one end of a link.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Gateways {
    /// The relays that keep trunks over the link, first choice first.
    pub ranked: Vec<RelayId>,
    /// How many of them share its traffic. The rest stand by: fewer, fuller trunks bundle better.
    pub width: usize,
    /// Whether they are all of their site's relays, and each has a trunk from every gateway at the other end.
    pub whole_site: bool,
    /// Whether they work in [crews](Self::facing).
    pub in_crews: bool,
}

impl Gateways {
    /// The gateways at `site` for its link with `other`.
    ///
    /// A relay that serves several busy links fills up before its site does, and those links then refuse calls. A site
    /// with enough relays therefore gives each link its own gateways.
    pub fn of(directory: &Directory, site: SiteId, other: SiteId) -> Self {
        if directory.capacity(site, other) == Rate::ZERO {
            return Self::default();
        }
        let relays = directory.sites.get(&site).map_or(0, |site| site.relays.len());
        let mut taken = Vec::new();
        if relays >= relays_enough(directory) {
            for &earlier in directory.sites.keys().filter(|&&earlier| earlier < other && earlier != site) {
                if directory.has_link(site, earlier) {
                    let gateways = Self::avoiding(directory, site, earlier, &taken);
                    taken.extend(gateways.in_use());
                }
            }
        }
        Self::avoiding(directory, site, other, &taken)
    }

    fn avoiding(directory: &Directory, site: SiteId, other: SiteId, taken: &[RelayId]) -> Self {
        let key = link_key(site, other);
        let mut ranked: Vec<_> = directory.relays_at(site).collect();
        let links_served = |relay: &RelayId| taken.iter().filter(|&other| other == relay).count();
        ranked.sort_by_cached_key(|relay| (links_served(relay), Reverse(relay.weight(key))));
        let relays = ranked.len();

        let (needed, crews) = (needed(directory, site, other, EACH_WAY), crews(directory, site, other));
        ranked.truncate(crews.map_or(needed.saturating_add(1).max(SMALL_SITE), |crews| crews * CREW));
        ranked.shrink_to_fit();
        let whole_site = ranked.len() == relays && crews.is_none();
        let width = if whole_site || crews.is_some() { ranked.len() } else { needed.max(2) };
        Self { width, ranked, whole_site, in_crews: crews.is_some() }
    }

    /// The gateways at this end to which the far gateway with this `rank` keeps trunks.
    pub fn facing(self, rank: usize) -> Self {
        match self.ranked.chunks(CREW).nth(rank / CREW).filter(|_| self.in_crews) {
            Some(crew) => Self { ranked: crew.to_vec(), width: CREW, ..self },
            None => self,
        }
    }

    /// The relays of their site that stand in, while fewer than two of these gateways for the link with `other`
    /// have been seen to run. They are the next in rank that are running, which served the link before its site grew.
    pub fn substitutes(
        &self,
        directory: &Directory,
        other: SiteId,
        has_run: impl Fn(RelayId) -> bool,
        is_running: impl Fn(RelayId) -> bool,
    ) -> Vec<RelayId> {
        let missing = CREW - self.ranked.iter().filter(|&&relay| has_run(relay)).take(CREW).count();
        let Some(site) = self.ranked.first().map(|it| it.site).filter(|_| missing > 0) else {
            return Vec::new();
        };
        let mut others: Vec<_> =
            directory.relays_at(site).filter(|it| !self.ranked.contains(it) && is_running(*it)).collect();
        others.sort_by_key(|relay| Reverse(relay.weight(link_key(site, other))));
        others.truncate(missing);
        others
    }

    /// Whether two gateways are of one crew, and so keep trunks to the same far gateways.
    pub fn are_one_crew(&self, a: RelayId, b: RelayId) -> bool {
        self.in_crews && self.ranked.chunks(CREW).any(|crew| crew.contains(&a) && crew.contains(&b))
    }

    /// Whether every relay at `site` is a gateway for each of its links.
    pub fn are_whole_site(directory: &Directory, site: SiteId) -> bool {
        let mut others = directory.sites.keys().filter(|&&other| directory.has_link(site, other));
        directory.relays_at(site).count() <= SMALL_SITE
            || others.all(|&other| Self::of(directory, site, other).whole_site)
    }

    /// The gateways that carry traffic while none has failed.
    pub(crate) fn in_use(&self) -> impl Iterator<Item = RelayId> + '_ {
        self.ranked.iter().copied().take(self.width)
    }
}

fn link_key(a: SiteId, b: SiteId) -> u64 {
    mix(a.0.min(b.0).into(), a.0.max(b.0).into())
}

/// How many relays a site needs to give each link its own gateways.
fn relays_enough(directory: &Directory) -> usize {
    SMALL_SITE * directory.sites.len().saturating_sub(1)
}

/// How many of `site`'s relays its link with `other` needs, if it may take this `share` of each.
fn needed(directory: &Directory, site: SiteId, other: SiteId, share: f64) -> usize {
    let members = directory.sites.get(&site).into_iter().flat_map(|site| site.relays.values());
    let each = members.map(|relay| relay.rate).min().unwrap_or(Rate::ZERO).scaled(share);
    directory.capacity(site, other).0.div_ceil(each.0.max(1)) as usize
}

/// How many crews a link has at each end, if it has crews.
fn crews(directory: &Directory, a: SiteId, b: SiteId) -> Option<usize> {
    let relays = directory.sites.get(&a)?.relays.len().min(directory.sites.get(&b)?.relays.len());
    if !(LARGE_SITE..relays_enough(directory)).contains(&relays) {
        return None;
    }
    let at_either_end = |share| needed(directory, a, b, share).max(needed(directory, b, a, share));
    let width = at_either_end(EACH_WAY_IF_SHARED).min(relays / CREW * CREW);
    (width > SMALL_SITE.max(at_either_end(EACH_WAY))).then_some(width.div_ceil(CREW))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use wire::{Identity, Member, Secret, Site};

    use super::*;

    fn world(sites: u8) -> Directory {
        let member =
            Member::new(([127, 0, 0, 1], 1).into(), &Identity::new(&Secret([0; 32])), Rate::from_mbps(25e3));
        let site = Site::new("", (0..60).map(|index| (index, member.clone())).collect());
        let sites = (0..sites).map(|id| (SiteId(id), site.clone())).collect();
        let links = [((SiteId(0), SiteId(4)), Rate::from_mbps(200e3))].into();
        Directory { links, ..Directory::new(sites, Rate::from_mbps(34e3)) }
    }

    #[test]
    fn where_relays_serve_many_links_each_is_wide_and_both_ends_agree_on_its_trunks() {
        let directory = world(40);
        let [near, far] = [(1, 2), (2, 1)].map(|(a, b)| Gateways::of(&directory, SiteId(a), SiteId(b)));
        assert_eq!((near.width, far.width), (14, 14));
        for (rank, relay) in near.ranked.iter().enumerate() {
            let crew = far.clone().facing(rank).ranked;
            let ranks = crew.iter().map(|sibling| far.ranked.iter().position(|it| it == sibling).unwrap());
            assert_eq!(ranks.filter(|&rank| near.clone().facing(rank).ranked.contains(relay)).count(), 2);
        }
    }

    #[test]
    fn no_relay_carries_two_links_where_there_are_relays_enough() {
        let directory = world(8);
        let links: Vec<_> = (1..8).map(|far| Gateways::of(&directory, SiteId(0), SiteId(far))).collect();
        let in_use = links.iter().flat_map(Gateways::in_use);
        assert_eq!(in_use.collect::<BTreeSet<_>>().len(), 20 + 6 * 4);
    }
}
