//! Shortest-path trees for traffic that has no reservation: signals and fast-reroute detours.

use wire::{Path, SiteId, Span};

use super::Planner;
use super::cost::{LONG_HOP, MOST_CAUTION, TRANSIT, flap_penalty, hash_jitter};
use crate::{LinkStatus, Tree};

/// A detour also avoids the site beyond the silent link (node protection) if that costs less than this.
const SUSPECT_SITE: Span = Span::from_millis(40);

/// The penalty for a link that shares a risk with the silent one: used only if every other path would be too late.
const SHARED_RISK: Span = Span::from_millis(400);

/// The cost for signals of a link that is not yet reported. They use it only if no known path exists, which bootstraps
/// link state.
const UNKNOWN_LINK: Span = Span::from_secs(10);

impl Planner<'_> {
    /// The best paths from `root`, ignoring reservations.
    pub fn best(&self, root: SiteId) -> Tree {
        Tree::grow(self.table, root, None, |from, to| {
            self.cost_of_joining(from, to).filter(|_| !self.is_hop_drained(root, from, to))
        })
    }

    /// The quickest paths from `root` that have no hop which is too long for repair.
    pub fn short_hops(&self, root: SiteId) -> Tree {
        Tree::grow(self.table, root, None, |from, to| {
            let link = self.table.link(from, to);
            (link.works() && link.delay() < LONG_HOP[1]).then(|| link.delay() + TRANSIT)
        })
    }

    /// The paths for signals. They use only the near end's report of each link: after a partition the far end's LSA is
    /// stale, and the new one has to cross that same link.
    pub fn for_signals(&self, root: SiteId) -> Tree {
        Tree::grow(self.table, root, None, |from, to| {
            let link = self.table.said(from, to);
            let cost = match link.link_status {
                LinkStatus::Down => None,
                LinkStatus::Unknown => self.topology.has_link(from, to).then_some(UNKNOWN_LINK),
                _ => Some(link.penalty() + TRANSIT + flap_penalty(link) / 4),
            };
            cost.map(|cost| cost + self.narrow_cost(from, to, 0) + self.drain_penalty(root, from, to))
        })
    }

    /// The fast-reroute paths from `root` that avoid its link to `beyond`, and its links to sites that are `closed`.
    /// Variant 0 is the best, and each later variant accepts a longer path.
    ///
    /// A detour carries a whole link's traffic without a reservation, so it prefers wide links.
    pub fn detours(
        &self,
        root: SiteId,
        beyond: SiteId,
        variant: u64,
        closed: impl Fn(SiteId) -> bool,
    ) -> Tree {
        let shares_risk = self.topology.shares_risk_with(&Path::new([root, beyond]).expect("two sites fit"));
        Tree::grow(self.table, root, None, |from, to| {
            let link = self.table.link(from, to);
            let open = link.works() && !(from == root && (to == beyond || closed(to)));
            open.then(|| {
                let site = if to == beyond { SUSPECT_SITE } else { Span::ZERO };
                let risk = if shares_risk(from, to) { SHARED_RISK } else { Span::ZERO };
                let penalties = site
                    + risk
                    + (flap_penalty(link) + self.drain_penalty(root, from, to)) / 4
                    + self.narrow_cost(from, to, MOST_CAUTION);
                link.penalty() + TRANSIT + penalties + hash_jitter(variant, from) * variant
            })
        })
    }
}
