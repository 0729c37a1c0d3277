//! Picks a call's primary and its backup.

use wire::access::Reason;
use wire::{CallId, LIFETIME, MAX_AGE, Path, Route, SiteId, Span, mix};

use crate::{Condition, Resource, Standing, Table, Tree};

/// What crossing a site costs: up to a millisecond of bundling, and one more thing that can fail.
const TRANSIT: Span = Span::from_micros(1_500);

/// A hop can repair a one-way cut unheard if its round trip + 30 ms to detect + 33 ms between video
/// frames + a detour's extra delay is under 200 ms. Over these one-way delays that chance fades.
const LONG_HOP: [Span; 2] = [Span::from_millis(58), Span::from_millis(72)];

/// A cut in both directions is noticed in half the round trip, so that chance fades only over these.
/// Such cuts are the commoner, and count for half as much again.
const VERY_LONG_HOP: [Span; 2] = [Span::from_millis(100), Span::from_millis(125)];

/// More than any sensible detour, so that a link that has just failed is the last resort.
const UNSETTLED: Span = Span::from_millis(120);

/// Backups within this much of the best count as equal, so that one cut scatters its calls.
const SPREAD: Span = Span::from_millis(12);

/// A detour avoids the whole site beyond the silent link if that costs less than this.
const SUSPECT_SITE: Span = Span::from_millis(40);

/// From caller to caller: 300 ms, less some jitter. A slower path is no use to a new call.
const USABLE: Span = Span::from_millis(290);

/// Beyond this, one queue or one hop's doubt about its clock makes packets late.
const TIMELY: Span = Span::from_millis(350);

/// The sum of its links' losses at which a path is no use, whatever room it has. Link state tells at most 31% of one.
const BEYOND_REPAIR: f32 = 0.3;

/// A call that finds the best path full is not sent on a slower one than this. Links that are nearly full
/// have queues, above all while a failure is being repaired, and those must fit under 300 ms too.
const OVERFLOW_REACH: Span = Span::from_millis(255);

/// A link is thin if one call's burst holds it up for this long.
const THIN: Span = Span::from_millis(20);

/// A path that is too slow is left for one that is this much quicker, even if that one is too slow too.
const QUICKER: Span = Span::from_millis(8);

/// 200 ms, less 33 between video frames, and a little for the new path's queues.
const LONGEST_STEP: Span = Span::from_millis(140);

/// A link that sheds calls though it carries less than this of its capacity is not full, but out of order.
const OUT_OF_ORDER: f32 = 0.1;

/// How many primaries are tried in search of one whose backup has room.
const PRIMARIES: usize = 4;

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

/// What is thought of the site at which a caller means to attach while its home is dark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refuge {
    /// The call works from there, or nearly as well as from anywhere.
    WillDo,
    /// This one is better.
    Rather(SiteId),
    /// Nothing would come in time from there, or from any other.
    Hopeless,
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
    /// What staying on `path` costs `call`, or `None` if the call must leave.
    pub fn cost_of_staying(&self, path: &Path, call: CallId) -> Option<Span> {
        let links = path.links().map(|(from, to)| self.table.link(from, to));
        links
            .map(|link| {
                (link.standing != Standing::Down && link.shed.percent <= call.lot()).then(|| self.cost(link))
            })
            .sum()
    }

    /// Whether `call` must give up its video if it stays on `path`.
    pub fn sheds_video(&self, path: &Path, call: CallId) -> bool {
        let mut demands = path.links().map(|(from, to)| self.table.said(from, to).shed);
        demands.any(|shed| shed.is_dire && call.lot() < shed.percent)
    }

    /// Whether a call should leave a path that works for another. A step up in delay is heard as a gap, so a
    /// long one is taken only from a link that is known to be losing packets.
    pub fn may_step(&self, from: &Path, to: &Path) -> bool {
        self.table.delay(to) <= self.table.delay(from) + LONGEST_STEP
            || from.links().any(|(near, far)| self.table.said(near, far).shed.is_dire)
    }

    /// Whether `path` is quick enough for a usable call.
    pub fn is_usable(&self, trip: Trip, path: &Path) -> bool {
        self.journey(trip, path) <= USABLE
    }

    /// Whether `path` is too slow for a usable call, and a quicker one exists.
    pub fn is_needlessly_slow(&self, trip: Trip, path: &Path) -> bool {
        let delay = self.table.delay(path);
        !self.is_usable(trip, path)
            && self.any_path(trip).is_some_and(|best| self.table.delay(&best) + QUICKER < delay)
    }

    /// Whether much or all of what takes `path` comes too late to be delivered.
    pub fn is_late(&self, trip: Trip, path: &Path) -> bool {
        self.table.delay(path) + trip.access > TIMELY
    }

    /// Whether `path` is late, and more would come in time on another.
    pub fn is_needlessly_late(&self, trip: Trip, path: &Path) -> bool {
        let is_better = |best: Path| {
            let delay = self.table.delay(&best);
            delay + QUICKER < self.table.delay(path) && delay + trip.access <= LIFETIME
        };
        self.is_late(trip, path) && self.any_path(trip).is_some_and(is_better)
    }

    /// Whether `path` loses more than repair can make up, and a much sounder one exists.
    pub fn is_needlessly_lossy(&self, trip: Trip, path: &Path) -> bool {
        let loss = |path: &Path| path.links().map(|(from, to)| self.table.said(from, to).loss()).sum::<f32>();
        let is_sounder =
            |best: Path| loss(&best) + BEYOND_REPAIR * 2.0 / 3.0 < loss(path) && !self.is_late(trip, &best);
        loss(path) >= BEYOND_REPAIR && self.any_path(trip).is_some_and(is_sounder)
    }

    /// Whether some link of `path` is down.
    pub fn is_broken(&self, path: &Path) -> bool {
        path.links().any(|(from, to)| self.table.link(from, to).standing == Standing::Down)
    }

    /// Whether `path` works, and sheds no calls either way.
    pub fn welcomes(&self, path: &Path) -> bool {
        !self.is_broken(path) && !path.links().any(|(from, to)| self.is_congested(from, to))
    }

    /// Whether a link sheds calls, either way.
    pub fn is_congested(&self, from: SiteId, to: SiteId) -> bool {
        self.table.said(from, to).shed.percent > 0 || self.table.said(to, from).shed.percent > 0
    }

    /// What moving to `path` costs, if it works.
    pub fn cost_of_moving(&self, path: &Path) -> Option<Span> {
        path.links().map(|(from, to)| self.price(from, to)).sum()
    }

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

    /// The best route that needs nothing known to be `full`: as a primary (`None`), or as the backup
    /// of the given primary.
    pub fn route(&self, trip: Trip, full: impl Fn(Resource, Option<&Path>) -> bool) -> Result<Route, Reason> {
        let best = self.any_path(trip).ok_or(Reason::Unreachable)?;
        if [trip.from, trip.to].iter().any(|&site| full(Resource::Site(site), None)) {
            return Err(Reason::Capacity);
        }
        let least = self.journey(trip, &best);
        // The way is short enough, but its links are too thin for this call's key frames to be in time.
        if !trip.admitted
            && trip.burst >= THIN
            && least > USABLE
            && self.table.delay(&best) + trip.access <= USABLE
        {
            return Err(Reason::Capacity);
        }
        // The wait for a call's first packet is a step up in delay too.
        let limit = least.max(OVERFLOW_REACH.min(least + LONGEST_STEP));
        let mut tried = Vec::new();
        for _ in 0..PRIMARIES {
            let open =
                |from, to| !tried.contains(&(from, to)) && self.has_room(trip, from, to, |r| full(r, None));
            let primary = self.search(trip, limit, None, open).ok_or(Reason::Capacity)?;
            if let Ok(backup) = self.backup(trip, &primary, &full) {
                return Ok(Route { primary, backup });
            }
            tried.extend(primary.links().max_by_key(|&(from, to)| self.table.said(from, to).delay()));
        }
        Err(Reason::Capacity)
    }

    /// The best path on which anything would arrive in time, whatever room it has.
    pub fn any_path(&self, trip: Trip) -> Option<Path> {
        let quickest = || self.quickest(trip, |_, _| true);
        // An admitted caller may yet shorten its access leg by changing edge.
        let access = if trip.admitted { Span::ZERO } else { trip.access };
        self.search(trip, USABLE, None, |_, _| true)
            .or_else(|| quickest().filter(|path| self.table.delay(path) + access <= MAX_AGE))
    }

    /// Compares the site that a caller has `chosen`, for while its home `trip.from` is dark, with `others`.
    /// If the other party has the same home, it goes there too. With no word of the way there, there is no opinion.
    ///
    /// The ways out of home are taken from its own last word, since nobody else can measure them in the dark.
    pub fn refuge(&self, trip: Trip, chosen: SiteId, others: impl Iterator<Item = SiteId>) -> Option<Refuge> {
        let link = |from, to| match self.table.said(from, to) {
            _ if from == to => Some(Span::ZERO),
            link => link.works().then(|| link.delay()),
        };
        let there = |site| link(trip.from, site);
        let is_local = trip.from == trip.to;
        // The usual case needs no search.
        let (way, onward) = (there(chosen)?, if is_local { there(chosen) } else { link(chosen, trip.to) });
        if onward.is_some_and(|onward| way + onward + trip.access <= USABLE) {
            return Some(Refuge::WillDo);
        }
        let delay_by = |site| {
            let path = || self.quickest(Trip { from: site, ..trip }, |_, to| to != trip.from);
            let onward = if is_local { there(site)? } else { self.table.delay(&path()?) };
            Some(there(site)? + onward + trip.access)
        };
        let (best, site) = others.filter_map(|site| Some((delay_by(site)?, site))).min()?;
        let is_better = delay_by(chosen).is_none_or(|delay| delay > USABLE.max(best + QUICKER));
        Some(match is_better {
            _ if best > LIFETIME => Refuge::Hopeless,
            true => Refuge::Rather(site),
            false => Refuge::WillDo,
        })
    }

    /// A backup for `primary`: `Ok(None)` if the world has none, and an error if it has no room for one.
    pub fn backup(
        &self,
        trip: Trip,
        primary: &Path,
        full: impl Fn(Resource, Option<&Path>) -> bool,
    ) -> Result<Option<Path>, Reason> {
        if trip.from == trip.to {
            return Ok(None);
        }
        let other_link = |from, to| !primary.links().any(|link| link == (from, to) || link == (to, from));
        let other_site = |to| !primary.transit().contains(&to);
        let roomy =
            |from, to| other_link(from, to) && self.has_room(trip, from, to, |r| full(r, Some(primary)));
        let salt = Some(trip.call.0);
        let found = self
            .search(trip, USABLE, salt, |from, to| roomy(from, to) && other_site(to))
            .or_else(|| self.search(trip, MAX_AGE, salt, roomy));
        // A link goes on shedding for many seconds after its trouble. A new call would not be refused if it were down.
        let is_live = |from, to| other_link(from, to) && (trip.admitted || !self.is_out_of_order(from, to));
        match found {
            None if self.search(trip, MAX_AGE, None, is_live).is_some() => Err(Reason::Capacity),
            found => Ok(found),
        }
    }

    fn is_out_of_order(&self, from: SiteId, to: SiteId) -> bool {
        let ways = [self.table.said(from, to), self.table.said(to, from)];
        ways.iter().any(|way| way.shed.percent > 0 && way.load() < OUT_OF_ORDER)
    }

    /// How long the last packet of a burst takes from caller to caller.
    fn journey(&self, trip: Trip, path: &Path) -> Span {
        self.table.delay(path) + trip.access + trip.burst * path.links().count() as u64
    }

    fn has_room(&self, trip: Trip, from: SiteId, to: SiteId, full: impl Fn(Resource) -> bool) -> bool {
        let uncongested = if trip.admitted {
            self.table.said(from, to).shed.percent <= trip.call.lot()
        } else {
            !self.is_congested(from, to)
        };
        uncongested && !full(Resource::Link(from, to)) && !full(Resource::Site(to))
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

    fn price(&self, from: SiteId, to: SiteId) -> Option<Span> {
        let link = self.table.link(from, to);
        link.works().then(|| self.cost(link) + wariness(link))
    }

    fn cost(&self, link: Condition) -> Span {
        let fading =
            |[from, to]: [Span; 2]| self.long_hop_cost * (link.delay().min(to) - from).0 / (to - from).0;
        link.badness() + TRANSIT + fading(LONG_HOP) + fading(VERY_LONG_HOP) * 3 / 2
    }
}

fn wariness(link: Condition) -> Span {
    if link.standing == Standing::Unsettled { UNSETTLED } else { Span::ZERO }
}

/// A call's own dislike of a site, which is what spreads backups.
fn taste(salt: u64, site: SiteId) -> Span {
    Span(mix(salt, site.0.into()) % SPREAD.0)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn path(sites: &[u8]) -> Path {
        Path::new(sites.iter().copied().map(SiteId)).unwrap()
    }

    fn trip(call: u64) -> Trip {
        Trip {
            call: CallId(mix(call, 0)),
            from: SiteId(0),
            to: SiteId(1),
            admitted: false,
            access: Span::from_millis(20),
            burst: Span::ZERO,
        }
    }

    fn plan(table: &Table, call: u64, full: &[(u8, u8)]) -> Result<Route, Reason> {
        let full = |resource, _: Option<&Path>| {
            full.iter().any(|&(a, b)| resource == Resource::Link(SiteId(a), SiteId(b)))
        };
        Planner { table, long_hop_cost: Span::from_millis(20) }.route(trip(call), full)
    }

    fn ocean() -> Table {
        Table::of(5, &[(0, 1, 30), (0, 2, 4), (2, 1, 33), (0, 3, 5), (3, 1, 34), (0, 4, 50), (4, 1, 50)])
    }

    #[test]
    fn backups_are_spread_over_the_near_equal_paths_only() {
        let routes: Vec<_> = (0..100).map(|call| plan(&ocean(), call, &[]).unwrap()).collect();
        assert!(routes.iter().all(|route| route.primary == path(&[0, 1])));
        let backups: BTreeSet<_> = routes.iter().map(|route| route.backup.unwrap()).collect();
        assert_eq!(backups, [path(&[0, 2, 1]), path(&[0, 3, 1])].into());
    }

    #[test]
    fn a_full_path_gives_way_to_the_next_before_a_call_is_refused() {
        assert_eq!(plan(&ocean(), 1, &[(0, 1)]).unwrap().primary, path(&[0, 2, 1]));
        assert_eq!(plan(&ocean(), 1, &[(0, 1), (2, 1)]).unwrap().backup, Some(path(&[0, 4, 1])));
        assert_eq!(plan(&ocean(), 1, &[(0, 1), (2, 1), (0, 4)]), Err(Reason::Capacity));
    }

    #[test]
    fn a_new_call_is_not_sent_so_far_round_that_it_begins_with_a_gap() {
        let round = |millis| Table::of(4, &[(0, 1, 5), (0, 2, 60), (2, 1, millis), (0, 3, 110), (3, 1, 110)]);
        assert_eq!(plan(&round(80), 1, &[(0, 1)]).unwrap().primary, path(&[0, 2, 1]));
        assert_eq!(plan(&round(100), 1, &[(0, 1)]), Err(Reason::Capacity));
    }

    #[test]
    fn video_is_refused_where_a_thin_link_would_make_its_key_frames_slow() {
        let table = Table::of(2, &[(0, 1, 200)]);
        let planner = Planner { table: &table, long_hop_cost: Span::ZERO };
        let route = |burst| planner.route(Trip { burst: Span::from_millis(burst), ..trip(1) }, |_, _| false);
        assert_eq!([60, 80].map(|burst| route(burst).err()), [None, Some(Reason::Capacity)]);
    }

    #[test]
    fn a_call_is_unprotected_only_where_the_world_has_no_second_path() {
        let lonely = Table::of(3, &[(0, 1, 30), (0, 2, 200), (2, 1, 200)]);
        assert_eq!(plan(&lonely, 1, &[]), Ok(Route { primary: path(&[0, 1]), backup: None }));
        assert_eq!(plan(&Table::of(2, &[(0, 1, 450)]), 1, &[]), Err(Reason::Unreachable));
    }

    #[test]
    fn a_second_path_that_sheds_calls_is_full_if_it_is_busy_and_else_as_good_as_down() {
        let plan_at = |load| {
            let mut table = Table::of(3, &[(0, 1, 30), (0, 2, 20), (2, 1, 20)]);
            let mut link = Condition::up(Span::from_millis(20), 0.0, load);
            link.shed.percent = 50;
            table.set(2, 1, link);
            plan(&table, 1, &[])
        };
        assert_eq!(plan_at(0.4), Err(Reason::Capacity));
        assert_eq!(plan_at(0.04), Ok(Route { primary: path(&[0, 1]), backup: None }));
    }

    #[test]
    fn two_short_hops_beat_a_long_one_that_is_only_a_little_quicker() {
        let via =
            |millis| plan(&Table::of(3, &[(0, 1, 85), (0, 2, 45), (2, 1, millis)]), 1, &[]).unwrap().primary;
        assert_eq!([via(50), via(62)], [path(&[0, 2, 1]), path(&[0, 1])]);
    }
}
