//! Paths from one site to all the others, for what reserves no room: signals and detours.

use wire::{Path, SiteId, Span};

use super::Planner;
use super::cost::{MOST_CAUTION, TRANSIT, flap_penalty, hash_jitter};
use crate::{LinkStatus, Tree};

/// A detour avoids the whole site beyond the silent link if that costs less than this.
const SUSPECT_SITE: Span = Span::from_millis(40);

/// A detour takes a link that may have failed with the silent one only if any other would be too late.
const SHARED_RISK: Span = Span::from_millis(400);

/// Signals try a link that nobody has reported on only if no known path will do. That is how link state starts.
const UNKNOWN_LINK: Span = Span::from_secs(10);

impl Planner<'_> {
    /// The best paths from `root`, whatever room they have.
    pub fn best(&self, root: SiteId) -> Tree {
        Tree::grow(self.table, root, None, |from, to| self.cost_of_joining(from, to))
    }

    /// The paths for signals. They trust only each link's near end, since after a partition the far
    /// end's row is stale, and news of the healing has to cross that very link.
    pub fn for_signals(&self, root: SiteId) -> Tree {
        Tree::grow(self.table, root, None, |from, to| {
            let link = self.table.said(from, to);
            let cost = match link.link_status {
                LinkStatus::Down => None,
                LinkStatus::Unknown => self.topology.has_link(from, to).then_some(UNKNOWN_LINK),
                _ => Some(link.penalty() + TRANSIT + flap_penalty(link) / 4),
            };
            cost.map(|cost| cost + self.narrow_cost(from, to, 0))
        })
    }

    /// The quickest ways from `root` round its link to `beyond`, and round the others that it knows
    /// to be `closed`. Variant 0 is the quickest, and each later one is more willing to go out of its way.
    ///
    /// A detour takes a whole link's traffic with nothing reserved, so it keeps to wide links.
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
                let doubts = site + risk + flap_penalty(link) / 4 + self.narrow_cost(from, to, MOST_CAUTION);
                link.penalty() + TRANSIT + doubts + hash_jitter(variant, from) * variant
            })
        })
    }
}
