//! The links' static attributes, in the form that a path search needs: capacity, price and shared risks.

use std::sync::Arc;

use wire::{Directory, Drained, Path, Rate, SiteId, Span};

/// The facts about links that do not change until the directory does.
#[derive(Clone, Debug)]
pub struct Topology {
    directory: Arc<Directory>,
    sites: usize,
    /// A bit for each pair of sites, which is set if they have a link.
    linked: Vec<u8>,
    /// [`Self::narrowness`] for each pair of sites. It is empty if all links are alike.
    narrowness: Vec<u8>,
}

impl Topology {
    /// The links of `directory`.
    pub fn new(directory: Arc<Directory>) -> Self {
        let sites = directory.sites.last_key_value().map_or(0, |(last, _)| last.index() + 1);
        let narrowness = if directory.links.is_empty() { Vec::new() } else { narrowness(&directory, sites) };
        let mut linked = vec![0; (sites * sites).div_ceil(8)];
        for (a, b) in directory.linked_pairs().map(|(a, b)| (a.index(), b.index())) {
            [a * sites + b, b * sites + a].into_iter().for_each(|bit| linked[bit / 8] |= 1 << (bit % 8));
        }
        Self { directory, sites, linked, narrowness }
    }

    /// Follows a directory that [has the same fleet](Directory::has_same_fleet).
    pub fn amend(&mut self, directory: Arc<Directory>) {
        self.directory = directory;
    }

    /// [`Directory::has_link`], quickly enough for a path search.
    pub fn has_link(&self, a: SiteId, b: SiteId) -> bool {
        let bit = a.index() * self.sites + b.index();
        a.index().max(b.index()) < self.sites && self.linked[bit / 8] >> (bit % 8) & 1 == 1
    }

    /// How many times the link's capacity fits in its reference bandwidth, less one: 0 for most links.
    pub(crate) fn narrowness(&self, from: SiteId, to: SiteId) -> u64 {
        self.narrowness.get(from.index() * self.sites + to.index()).copied().unwrap_or(0).into()
    }

    /// How long a link takes to send so many bits.
    pub(crate) fn time_to_send(&self, bits: u64, from: SiteId, to: SiteId) -> Span {
        if bits == 0 {
            return Span::ZERO;
        }
        Span(bits * 1_000_000 / self.directory.capacity(from, to).0.max(1))
    }

    pub(crate) fn drained(&self) -> &Drained {
        &self.directory.drained
    }

    /// The price of a byte on a link, against 1 for an ordinary one.
    pub(crate) fn price(&self, from: SiteId, to: SiteId) -> f64 {
        self.directory.price(from, to)
    }

    /// Tells whether a link is in a shared-risk link group (RFC 4202) with some link of `path`.
    pub(crate) fn shares_risk_with(&self, path: &Path) -> impl Fn(SiteId, SiteId) -> bool + use<'_> {
        let ordered = |a: SiteId, b: SiteId| (a.min(b), a.max(b));
        let groups = self.directory.risks.values();
        let groups: Vec<_> =
            groups.filter(|links| path.links().any(|(a, b)| links.contains(&ordered(a, b)))).collect();
        move |a, b| groups.iter().any(|links| links.contains(&ordered(a, b)))
    }
}

/// Computes every link's narrowness. As in OSPF, a link is compared with a reference bandwidth.
///
/// The reference is the lesser of its two ends' widest links, so that one very wide link makes no other look narrow. It
/// is at least that of a typical site, so that a site with only narrow links does not attract transit.
fn narrowness(directory: &Directory, sites: usize) -> Vec<u8> {
    let ids = || (0..=u8::MAX).take(sites).map(SiteId);
    let mut capacity = vec![directory.link_rate; sites * sites];
    for (&(a, b), &rate) in directory.links.iter().filter(|((_, high), _)| high.index() < sites) {
        (capacity[a.index() * sites + b.index()], capacity[b.index() * sites + a.index()]) = (rate, rate);
    }
    let capacity = |a: SiteId, b: SiteId| capacity[a.index() * sites + b.index()];
    let others = |site| directory.sites.keys().filter(move |&&other| other != site);
    let widest: Vec<Rate> = ids()
        .map(|site| others(site).map(|&other| capacity(site, other)).max().unwrap_or_default())
        .collect();
    let mut sorted: Vec<_> = directory.sites.keys().map(|site| widest[site.index()]).collect();
    sorted.sort_unstable();
    let typical = sorted.get(sorted.len().saturating_sub(1) / 2).copied().unwrap_or_default();
    let of = |a: SiteId, b: SiteId| {
        let reference = widest[a.index()].min(widest[b.index()]).max(typical);
        (reference.0 / capacity(a, b).0.max(1)).saturating_sub(1).min(u8::MAX.into()) as u8
    };
    ids().flat_map(|a| ids().map(move |b| (a, b))).map(|(a, b)| of(a, b)).collect()
}

#[cfg(test)]
impl Topology {
    /// So many sites, with links of 100 Mbit/s, and then whatever `change` makes of them.
    pub(crate) fn of(sites: u8, change: impl FnOnce(&mut Directory)) -> Self {
        let sites = (0..sites).map(|id| (SiteId(id), wire::Site::new("", [].into()))).collect();
        let mut directory = Directory::new(sites, Rate::from_mbps(100.0));
        change(&mut directory);
        Self::new(directory.into())
    }
}
