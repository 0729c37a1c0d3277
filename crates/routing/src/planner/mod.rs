//! An edge's questions about paths, and the search that answers them all.

mod cost;
mod refuge;
mod review;
mod route;
mod trees;

use wire::{CallId, MAX_AGE, Path, SiteId, Span};

use self::cost::{TRANSIT, taste, wariness};
pub use self::refuge::Refuge;
use crate::{Condition, Table, Tree};

/// From caller to caller: 300 ms, less some jitter. A slower path is no use to a new call.
const USABLE: Span = Span::from_millis(290);

/// A path that is too slow is left for one that is this much quicker, even if that one is too slow too.
const QUICKER: Span = Span::from_millis(8);

/// 200 ms, less 33 between video frames, and a little for the new path's queues.
const LONGEST_STEP: Span = Span::from_millis(140);

/// A call's journey.
#[derive(Clone, Copy, Debug)]
pub struct Trip {
    /// The call.
    pub call: CallId,
    /// The site of its ingress edge.
    pub from: SiteId,
    /// The site of the far edge.
    pub to: SiteId,
    /// An admitted call may use a congested link that does not shed it. A new one may not.
    pub admitted: bool,
    /// The delay of both access legs, which is not the overlay's to spend.
    pub access: Span,
    /// How long its own bursts hold it up on each link. On a thin one a key frame is worth a thousand miles.
    pub burst: Span,
}

/// A table, and a taste in paths.
#[derive(Clone, Copy)]
pub struct Planner<'a> {
    /// The link state.
    pub table: &'a Table,
    /// How much extra delay is worth taking to avoid a hop that is too long to repair unheard.
    pub long_hop_cost: Span,
}

impl Planner<'_> {
    /// The best path on which anything would arrive in time, whatever room it has.
    pub fn any_path(&self, trip: Trip) -> Option<Path> {
        let quickest = || self.quickest(trip, |_, _| true);
        // An admitted caller may yet shorten its access leg by changing edge.
        let access = if trip.admitted { Span::ZERO } else { trip.access };
        self.search(trip, USABLE, None, |_, _| true)
            .or_else(|| quickest().filter(|path| self.table.delay(path) + access <= MAX_AGE))
    }

    /// How long the last packet of a burst takes from caller to caller.
    fn journey(&self, trip: Trip, path: &Path) -> Span {
        self.table.delay(path) + trip.access + trip.burst * path.links().count() as u64
    }

    /// The cheapest `open` path, or the quickest if the cheapest takes longer than `limit`.
    fn search(
        &self,
        trip: Trip,
        limit: Span,
        salt: Option<u64>,
        open: impl Fn(SiteId, SiteId) -> bool,
    ) -> Option<Path> {
        let taste = |to| salt.filter(|_| to != trip.to).map_or(Span::ZERO, |salt| taste(salt, to));
        let in_time = |path: &Path| self.journey(trip, path) <= limit;
        let cheapest = self.find(trip, &open, |link, to| self.cost(link) + wariness(link) + taste(to))?;
        let soonest = || self.find(trip, &open, |link, _| link.delay() + TRANSIT + trip.burst);
        if in_time(&cheapest) { Some(cheapest) } else { soonest().filter(in_time) }
    }

    fn quickest(&self, trip: Trip, open: impl Fn(SiteId, SiteId) -> bool) -> Option<Path> {
        self.find(trip, open, |link, _| link.delay() + TRANSIT)
    }

    fn find(
        &self,
        trip: Trip,
        open: impl Fn(SiteId, SiteId) -> bool,
        price: impl Fn(Condition, SiteId) -> Span,
    ) -> Option<Path> {
        let weigh = |from, to| {
            let link = self.table.link(from, to);
            (link.works() && open(from, to)).then(|| price(link, to))
        };
        Tree::grow(self.table, trip.from, Some(trip.to), weigh).path_to(trip.to)
    }
}
