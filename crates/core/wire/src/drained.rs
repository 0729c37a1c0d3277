//! The relays, links and sites that the operator has taken out of use, though they keep running.

use std::collections::BTreeSet;

use crate::{RelayId, SiteId};

/// What should carry no calls while there is another way. A drained relay keeps its trunks and its vote.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Drained {
    /// Single relays.
    pub relays: BTreeSet<RelayId>,
    /// Links, each as (lower site, higher site).
    pub links: BTreeSet<(SiteId, SiteId)>,
    /// Whole sites.
    pub sites: BTreeSet<SiteId>,
}

impl Drained {
    /// Whether `relay` is drained, by itself or with its site.
    pub fn has_relay(&self, relay: RelayId) -> bool {
        self.relays.contains(&relay) || self.has_site(relay.site)
    }

    /// Whether the link between two sites is drained. That of a drained site is not, since its last callers need it.
    pub fn has_link(&self, a: SiteId, b: SiteId) -> bool {
        self.links.contains(&(a.min(b), a.max(b)))
    }

    /// Whether `site` is drained.
    pub fn has_site(&self, site: SiteId) -> bool {
        self.sites.contains(&site)
    }
}
