//! Which relays are the gateways of a link. Both ends compute this from the directory, and need no negotiation.

use std::cmp::Reverse;

use wire::{Directory, FEWEST_GATEWAYS, MOST_FAR_TRUNKS, Rate, RelayId, SiteId, link_key, mix};

/// A site this small makes every relay a gateway, so that its calls need no hop inside the site.
pub(crate) const SMALL_SITE: usize = 4;

/// The largest share of a gateway's rate that each direction of a full link may use. Incoming traffic must also be
/// forwarded, and the gateway has callers of its own.
const EACH_WAY: f64 = 0.4;

/// Between sites with this many relays, where each relay serves many links, a link may use only the share below of a
/// gateway in each direction. A few busy links that happen to share a gateway then still fit.
const LARGE_SITE: usize = 8;
const EACH_WAY_IF_SHARED: f64 = 0.1;

/// Up to this size, a link that is wide enough to take that share of every relay has them all as gateways. Edges then
/// send straight to each other. See journal/decisions/speed/two-relays-for-a-packet.md.
const MESHED_SITE: usize = 16;

/// The size of a crew: a group of gateways that keeps trunks only to one such group at the far end. The number of
/// trunks then grows linearly with the link's width, and not with its square.
const CREW: usize = FEWEST_GATEWAYS;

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
        if !directory.has_link(site, other) {
            return Self::default();
        }
        let relays = directory.sites.get(&site).map_or(0, |site| site.relays.len());
        let mut links_served = [0; 1 << u8::BITS];
        if relays >= relays_enough(directory) {
            for &earlier in directory.sites.keys().filter(|&&earlier| earlier < other && earlier != site) {
                if directory.has_link(site, earlier) {
                    let gateways = Self::avoiding(directory, site, earlier, &links_served);
                    gateways.in_use().for_each(|relay| links_served[usize::from(relay.index)] += 1);
                }
            }
        }
        Self::avoiding(directory, site, other, &links_served)
    }

    fn avoiding(directory: &Directory, site: SiteId, other: SiteId, links_served: &[u8]) -> Self {
        let key = link_key(site, other);
        let mut ranked: Vec<_> = directory.relays_at(site).collect();
        ranked
            .sort_by_cached_key(|relay| (links_served[usize::from(relay.index)], Reverse(relay.weight(key))));
        let relays = ranked.len();

        if is_meshed(directory, site, other) {
            return Self { width: relays, ranked, whole_site: true, in_crews: false };
        }
        let (needed, crews) = (needed(directory, site, other, EACH_WAY), crews(directory, site, other));
        ranked.truncate(crews.map_or(with_spares(needed), |crews| crews * CREW));
        ranked.shrink_to_fit();
        let in_crews = crews.is_some_and(|crews| crews > 1);
        let whole_site = ranked.len() == relays && !in_crews;
        let width = if whole_site || crews.is_some() { ranked.len() } else { needed.max(2) };
        Self { width, ranked, whole_site, in_crews }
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
        if missing == 0 {
            return Vec::new();
        }
        self.next_in_rank(directory, other, is_running).into_iter().take(missing).collect()
    }

    /// The relays of their site to try in this `turn`, if none is known to run. Substitutes are among the first.
    pub fn guesses(&self, directory: &Directory, other: SiteId, turn: usize) -> Vec<RelayId> {
        let others = self.next_in_rank(directory, other, |_| true);
        let mut groups = others.chunks(SMALL_SITE);
        groups.nth(turn % groups.len().max(1)).unwrap_or_default().to_vec()
    }

    fn next_in_rank(
        &self,
        directory: &Directory,
        other: SiteId,
        is_wanted: impl Fn(RelayId) -> bool,
    ) -> Vec<RelayId> {
        let siblings = self.ranked.first().into_iter().flat_map(|it| directory.relays_at(it.site));
        let mut others: Vec<_> = siblings.filter(|it| !self.ranked.contains(it) && is_wanted(*it)).collect();
        others.sort_by_key(|relay| Reverse(relay.weight(link_key(relay.site, other))));
        others
    }

    /// Whether two gateways are of one crew, and so keep trunks to the same far gateways.
    pub fn are_one_crew(&self, a: RelayId, b: RelayId) -> bool {
        self.in_crews && self.ranked.chunks(CREW).any(|crew| crew.contains(&a) && crew.contains(&b))
    }

    /// Whether every relay at `site` is a gateway for each of its links.
    pub fn are_whole_site(directory: &Directory, site: SiteId) -> bool {
        let mut others = directory.sites.keys().filter(|&&other| directory.has_link(site, other));
        let relays = directory.sites.get(&site).map_or(0, |site| site.relays.len());
        relays <= CREW
            || relays <= SMALL_SITE && relays_enough(directory) <= MOST_FAR_TRUNKS
            || others.all(|&other| Self::of(directory, site, other).whole_site)
    }

    /// Whether they are a single crew, so that one must carry all if the other fails.
    pub(crate) fn is_one_crew(&self) -> bool {
        self.ranked.len() == CREW && !self.whole_site
    }

    /// The gateways that carry traffic while none has failed.
    pub(crate) fn in_use(&self) -> impl Iterator<Item = RelayId> + '_ {
        self.ranked.iter().copied().take(self.width)
    }
}

/// How many gateways a link without crews has at an end where so many are `needed`.
fn with_spares(needed: usize) -> usize {
    needed.saturating_add(1).max(SMALL_SITE)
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

/// How many trunks a link may have: its share of those of the smaller site, which has so many `relays`.
fn allowance(directory: &Directory, relays: usize) -> usize {
    MOST_FAR_TRUNKS * relays / (directory.sites.len() - 1)
}

/// Whether every relay at either end of a link keeps a trunk to every relay at the other.
fn is_meshed(directory: &Directory, a: SiteId, b: SiteId) -> bool {
    let [at_a, at_b] = [a, b].map(|site| directory.sites.get(&site).map_or(0, |it| it.relays.len()));
    let is_wanted = |relays, site, other| {
        relays <= SMALL_SITE
            || relays <= MESHED_SITE && relays <= needed(directory, site, other, EACH_WAY_IF_SHARED)
    };
    at_a * at_b <= allowance(directory, at_a.min(at_b)) && is_wanted(at_a, a, b) && is_wanted(at_b, b, a)
}

/// How many crews a link has at each end, if it has crews. It has them if its relays serve many links, or if it would
/// otherwise take more than its share of the smaller site's trunks.
fn crews(directory: &Directory, a: SiteId, b: SiteId) -> Option<usize> {
    let sizes = [directory.sites.get(&a)?.relays.len(), directory.sites.get(&b)?.relays.len()];
    let (relays, needs) =
        (sizes[0].min(sizes[1]), |share| [(a, b), (b, a)].map(|(a, b)| needed(directory, a, b, share)));
    let ([need_a, need_b], [wish_a, wish_b]) = (needs(EACH_WAY), needs(EACH_WAY_IF_SHARED));
    let (need, wish) = (need_a.max(need_b), wish_a.max(wish_b).min(relays / CREW * CREW));
    let is_spread = (LARGE_SITE..relays_enough(directory)).contains(&relays) && wish > SMALL_SITE.max(need);
    let width = if is_spread { wish } else { with_spares(need) };

    let allowance = allowance(directory, relays);
    if !is_spread && with_spares(need_a).min(sizes[0]) * with_spares(need_b).min(sizes[1]) <= allowance {
        return None;
    }
    // A link that the operator has named gets the gateways for its whole capacity.
    let affordable = if directory.names_link(a, b) { usize::MAX } else { allowance / (CREW * CREW) };
    Some(width.div_ceil(CREW).min(affordable).min(relays / CREW).max(1))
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
    fn a_wide_link_between_sites_of_up_to_16_is_a_mesh_while_its_trunks_are_affordable() {
        let is_mesh = |sites, relays: [u8; 2], link_mbps| {
            let mut directory =
                Directory { links: [].into(), link_rate: Rate::from_mbps(link_mbps), ..world(sites) };
            for (id, site) in directory.sites.iter_mut() {
                site.relays.split_off(&relays[usize::from(id.0 > 0)]);
            }
            [(0, 1), (1, 0)].iter().all(|&(a, b)| Gateways::of(&directory, SiteId(a), SiteId(b)).whole_site)
        };
        assert!(is_mesh(17, [8, 8], 20e3) && is_mesh(9, [16, 16], 40e3) && is_mesh(2, [3, 12], 30e3));
        assert!(!is_mesh(18, [8, 8], 20e3) && !is_mesh(2, [8, 8], 17e3) && !is_mesh(2, [17, 17], 50e3));
    }

    #[test]
    fn trunks_are_bounded_whatever_the_number_and_size_of_the_sites_and_the_width_of_the_links() {
        for (sites, own, others) in [
            (128, 2, 2),
            (140, 7, 7),
            (140, 3, 60),
            (140, 60, 60),
            (255, 4, 4),
            (255, 9, 9),
            (17, 8, 8),
            (9, 16, 16),
        ] {
            for link_mbps in [1e3, 25e3, 1e7] {
                let mut directory =
                    Directory { links: [].into(), link_rate: Rate::from_mbps(link_mbps), ..world(sites) };
                for (id, site) in directory.sites.iter_mut() {
                    site.relays.split_off(if id.0 == 0 { &own } else { &others });
                }
                let trunks = |far| {
                    let [near, far] =
                        [(0, far), (far, 0)].map(|(a, b)| Gateways::of(&directory, SiteId(a), SiteId(b)));
                    (0..near.ranked.len()).map(|rank| far.clone().facing(rank).ranked.len()).sum::<usize>()
                };
                let each = (1..sites).map(trunks).sum::<usize>() / usize::from(own);
                // The links that a small site keeps are a random draw.
                assert!(
                    each <= MOST_FAR_TRUNKS * 5 / 4,
                    "{each} with {sites} sites, {own} and {others} relays"
                );
            }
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
