//! Which relays serve a link. It follows from the directory alone, so both ends agree without a word.

use std::cmp::Reverse;

use wire::{Directory, Rate, RelayId, SiteId, mix};

/// A site this small makes every relay a gateway, so that its calls need no hop inside the site.
pub(crate) const SMALL_SITE: usize = 4;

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
    pub fn of(directory: &Directory, site: SiteId, other: SiteId) -> Self {
        let key = mix(site.0.min(other.0).into(), site.0.max(other.0).into());
        let mut ranked: Vec<_> = directory.relays_at(site).collect();
        ranked.sort_by_cached_key(|relay| Reverse(relay.weight(key)));
        let relays = ranked.len();

        // A full link takes at most half of each of its gateways, which have callers and other links too.
        let half =
            ranked.iter().filter_map(|&relay| directory.member(relay)).map(|relay| relay.rate / 2).min();
        let needed = directory.capacity(site, other).0.div_ceil(half.unwrap_or(Rate::ZERO).0.max(1)) as usize;
        ranked.truncate(needed.saturating_add(1).max(SMALL_SITE));
        ranked.shrink_to_fit();
        let whole_site = ranked.len() == relays;
        Self { width: if whole_site { relays } else { needed.max(2) }, ranked, whole_site }
    }
}
