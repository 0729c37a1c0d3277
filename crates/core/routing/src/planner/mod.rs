//! Path computation at an edge: the constrained shortest-path search on which the rest of this folder builds.

mod cost;
mod drains;
mod fallback_site;
mod primary_and_backup;
mod review;
mod trees;

use wire::{CallId, Deadline, MAX_AGE, Path, SiteId, Span};

use self::cost::{TRANSIT, flap_penalty, hash_jitter};
pub use self::drains::may_leave_drained;
pub use self::fallback_site::FallbackSite;
use crate::{Table, Topology, Tree};

/// The most caller-to-caller latency for a usable call: 300 ms, less some jitter. New calls avoid slower paths.
const USABLE: Span = Span::from_millis(290);

/// The greatest bound on age at which a call is admitted. The rest of a packet's lifetime is for jitter, and for the
/// links' clock errors.
const HEARD: Span = Span::from_millis(380);

/// A call leaves a path that is too slow for one that is this much faster, even if that one is also too slow.
const QUICKER: Span = Span::from_millis(8);

/// The largest step up in latency that causes no 200 ms gap, allowing 33 ms between video frames and some queueing.
const LONGEST_STEP: Span = Span::from_millis(140);

/// One direction of a call, as the input to a path search.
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
    /// The latency of both access legs, which the overlay cannot reduce.
    pub access: Span,
    /// What is added to a packet's age for those legs, before it is dropped as late: all that can't be measured there.
    pub age_error: Span,
    /// The size of its bursts (key frames). On a slow link, sending one can take longer than propagation.
    pub burst_bits: u64,
    /// How many of its reservation requests in a row were refused. Each increases its preference for wide links.
    pub denials: u8,
}

impl Trip {
    /// This trip for a call with a longer `deadline`. Its last miles count for that much less, and its path as ever.
    pub fn within(self, deadline: Deadline) -> Self {
        let extra = deadline.extra();
        Self { access: self.access - extra, age_error: self.age_error - (extra - self.access), ..self }
    }

    /// A call is refused after this many routes were full, so that a refusal is prompt.
    pub const MOST_DENIALS: u8 = 12;
}

/// Computes paths from the link-state database and the routing policy.
#[derive(Clone, Copy)]
pub struct Planner<'a> {
    /// The link state.
    pub table: &'a Table,
    /// The links' capacities, prices and shared risks.
    pub topology: &'a Topology,
    /// The extra latency worth accepting to avoid a hop that is too long to fail over without a gap.
    pub long_hop_cost: Span,
    /// The extra latency worth accepting to save a video call one link of price 1.
    pub price_weight: Span,
    /// Whether the call that it plans for has video. One without takes detours more readily, since they cost less.
    pub has_video: bool,
}

impl Planner<'_> {
    /// The best path on which media would meet its deadline, ignoring reservations.
    pub fn any_path(&self, trip: Trip) -> Option<Path> {
        let quickest = || self.quickest(trip, |_, _| true);
        // An admitted caller may yet shorten its access leg by changing edge.
        let access = if trip.admitted { Span::ZERO } else { trip.access };
        self.search(trip, USABLE, None, |_, _| true)
            .filter(|path| self.is_heard(trip, path))
            .or_else(|| quickest().filter(|path| self.delay(trip, path) + access <= MAX_AGE))
            .filter(|path| trip.admitted || self.is_heard(trip, path))
    }

    /// The age that a new call's packets would be counted as, if only its last miles make them too old.
    pub fn age_if_slow(&self, trip: Trip) -> Option<Span> {
        let path = self.quickest(trip, |_, _| true).filter(|path| self.delay(trip, path) <= HEARD)?;
        (!self.is_heard(trip, &path)).then(|| self.age_bound(trip, &path))
    }

    /// The latency of `path`. A new call is admitted for both directions at once, so it counts the slower.
    fn delay(&self, trip: Trip, path: &Path) -> Span {
        let back = if trip.admitted { Span::ZERO } else { self.table.delay(&path.reversed()) };
        self.table.delay(path).max(back)
    }

    /// The same for one link.
    fn hop(&self, trip: Trip, from: SiteId, to: SiteId) -> Span {
        let back = if trip.admitted { Span::ZERO } else { self.table.said(to, from).delay() };
        self.table.said(from, to).delay().max(back)
    }

    /// The age that the receiver finds for a packet that has met no queue on `path`. It drops packets by this.
    fn age_bound(&self, trip: Trip, path: &Path) -> Span {
        self.delay(trip, path) + trip.access + trip.age_error
    }

    /// Whether the receiver keeps the packets that come by `path`, with some slack.
    fn is_heard(&self, trip: Trip, path: &Path) -> bool {
        self.age_bound(trip, path) <= HEARD
    }

    /// How long the last packet of a burst takes from caller to caller.
    fn journey(&self, trip: Trip, path: &Path) -> Span {
        self.delay(trip, path) + trip.access + self.bursts(trip, path).sum::<Span>()
    }

    /// How long each link of `path` takes to send a burst.
    fn bursts(&self, trip: Trip, path: &Path) -> impl Iterator<Item = Span> {
        path.links().map(move |(from, to)| self.topology.time_to_send(trip.burst_bits, from, to))
    }

    /// The cheapest path over `open` links if it takes at most `limit` and is heard, or else the fastest if that does.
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
        // A refusal suggests that the narrow links on the way are full, and there are too many to try one by one.
        let caution = |from, to| self.narrow_cost(from, to, trip.denials) - self.narrow_cost(from, to, 0);
        let cost = |from, to| {
            let link = self.table.link(from, to);
            self.cost(from, to)
                + flap_penalty(link)
                + caution(from, to)
                + hash_jitter(to)
                + self.drain_penalty(trip.from, from, to)
        };
        let delay = |from, to| {
            let burst = self.topology.time_to_send(trip.burst_bits, from, to);
            self.hop(trip, from, to) + TRANSIT + burst + caution(from, to)
        };
        let cheapest = self.find(trip, &open, cost)?;
        let soonest = || self.find(trip, &open, delay);
        if in_time(&cheapest) && self.is_heard(trip, &cheapest) {
            Some(cheapest)
        } else {
            soonest().into_iter().chain([cheapest]).find(in_time)
        }
    }

    fn quickest(&self, trip: Trip, open: impl Fn(SiteId, SiteId) -> bool) -> Option<Path> {
        self.find(trip, open, |from, to| self.hop(trip, from, to) + TRANSIT)
    }

    fn find(
        &self,
        trip: Trip,
        open: impl Fn(SiteId, SiteId) -> bool,
        cost: impl Fn(SiteId, SiteId) -> Span,
    ) -> Option<Path> {
        let open = |from, to| open(from, to) && (trip.admitted || !self.is_hop_drained(trip.from, from, to));
        let weigh = |from, to| (self.table.link(from, to).works() && open(from, to)).then(|| cost(from, to));
        Tree::grow(self.table, trip.from, Some(trip.to), weigh).path_to(trip.to)
    }
}
