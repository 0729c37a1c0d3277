//! Paths from one site to all the others, for what reserves no room: signals and detours.

use wire::{SiteId, Span};

use super::Planner;
use super::cost::{TRANSIT, taste, wariness};
use crate::Tree;

/// A detour avoids the whole site beyond the silent link if that costs less than this.
const SUSPECT_SITE: Span = Span::from_millis(40);

impl Planner<'_> {
    /// The best paths from `root`, whatever room they have.
    pub fn best(&self, root: SiteId) -> Tree {
        Tree::grow(self.table, root, None, |from, to| self.price(from, to))
    }

    /// The paths for signals. They trust only each link's near end, since after a partition the far
    /// end's row is stale, and news of the healing has to cross that very link.
    pub fn for_signals(&self, root: SiteId) -> Tree {
        Tree::grow(self.table, root, None, |from, to| {
            let link = self.table.said(from, to);
            link.works().then(|| link.badness() + TRANSIT + wariness(link) / 4)
        })
    }

    /// The quickest ways from `root` round its link to `beyond`, and round the others that it knows
    /// to be `closed`. Variant 0 is the quickest, and each later one is more willing to go out of its way.
    pub fn detours(
        &self,
        root: SiteId,
        beyond: SiteId,
        variant: u64,
        closed: impl Fn(SiteId) -> bool,
    ) -> Tree {
        Tree::grow(self.table, root, None, |from, to| {
            let link = self.table.link(from, to);
            let open = link.works() && !(from == root && (to == beyond || closed(to)));
            let suspicion = if to == beyond { SUSPECT_SITE } else { Span::ZERO };
            open.then(|| {
                link.badness() + TRANSIT + suspicion + wariness(link) / 4 + taste(variant, from) * variant
            })
        })
    }
}
