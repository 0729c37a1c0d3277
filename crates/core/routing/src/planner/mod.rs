//! An edge's questions about paths, and the search that answers them all.

mod cost;
mod fallback_site;
mod review;
mod route;
mod trees;

use wire::{CallId, MAX_AGE, Path, SiteId, Span};

use self::cost::{TRANSIT, flap_penalty, hash_jitter};
pub use self::fallback_site::FallbackSite;
use crate::{Table, Topology, Tree};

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
    /// The size of its bursts. On a thin link a key frame is worth a thousand miles.
    pub burst_bits: u64,
    /// How many of its requests were denied in a row. Each makes it keener on wide links.
    pub denials: u8,
}

/// A table, and a taste in paths.
#[derive(Clone, Copy)]
pub struct Planner<'a> {
    /// The link state.
    pub table: &'a Table,
    /// The links' widths, prices and risks.
    pub topology: &'a Topology,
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
        self.table.delay(path) + trip.access + self.bursts(trip, path).sum::<Span>()
    }

    /// How long each link of `path` takes to send a burst.
    fn bursts(&self, trip: Trip, path: &Path) -> impl Iterator<Item = Span> {
        path.links().map(move |(from, to)| self.topology.time_to_send(trip.burst_bits, from, to))
    }

    /// The cheapest `open` path, or the quickest if the cheapest takes longer than `limit`.
    fn search(
        &self,
        trip: Trip,
        limit: Span,
        salt: Option<u64>,
        open: impl Fn(SiteId, SiteId) -> bool,
    ) -> Option<Path> {
        let hash_jitter =
            |to| salt.filter(|_| to != trip.to).map_or(Span::ZERO, |salt| hash_jitter(salt, to));
        let in_time = |path: &Path| self.journey(trip, path) <= limit;
        // A denial shows that the narrow links on the way are full, and there are too many of them to try each.
        let caution = |from, to| self.narrow_cost(from, to, trip.denials) - self.narrow_cost(from, to, 0);
        let cost = |from, to| {
            let link = self.table.link(from, to);
            self.cost(from, to) + flap_penalty(link) + caution(from, to) + hash_jitter(to)
        };
        let delay = |from, to| {
            let burst = self.topology.time_to_send(trip.burst_bits, from, to);
            self.table.said(from, to).delay() + TRANSIT + burst + caution(from, to)
        };
        let cheapest = self.find(trip, &open, cost)?;
        let soonest = || self.find(trip, &open, delay);
        if in_time(&cheapest) { Some(cheapest) } else { soonest().filter(in_time) }
    }

    fn quickest(&self, trip: Trip, open: impl Fn(SiteId, SiteId) -> bool) -> Option<Path> {
        self.find(trip, open, |from, to| self.table.said(from, to).delay() + TRANSIT)
    }

    fn find(
        &self,
        trip: Trip,
        open: impl Fn(SiteId, SiteId) -> bool,
        cost: impl Fn(SiteId, SiteId) -> Span,
    ) -> Option<Path> {
        let weigh = |from, to| (self.table.link(from, to).works() && open(from, to)).then(|| cost(from, to));
        Tree::grow(self.table, trip.from, Some(trip.to), weigh).path_to(trip.to)
    }
}
