//! Picks a call's primary and its backup, among the links that have room.

use wire::access::Reason;
use wire::{MAX_AGE, Path, Route, SiteId, Span};

use super::{LONGEST_STEP, Planner, Trip, USABLE};
use crate::Resource;

/// A call that finds the best path full is not sent on a slower one than this. Links that are nearly full
/// have queues, above all while a failure is being repaired, and those must fit under 300 ms too.
const OVERFLOW_REACH: Span = Span::from_millis(255);

/// A link is thin if one call's burst holds it up for this long.
const THIN: Span = Span::from_millis(20);

/// A link that sheds calls though it carries less than this of its capacity is not full, but out of order.
const OUT_OF_ORDER: f32 = 0.1;

/// How many primaries are tried in search of one whose backup has room.
const PRIMARIES: usize = 4;

impl Planner<'_> {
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
        ways.iter().any(|way| way.shed > 0 && way.load() < OUT_OF_ORDER)
    }

    fn has_room(&self, trip: Trip, from: SiteId, to: SiteId, full: impl Fn(Resource) -> bool) -> bool {
        let uncongested = if trip.admitted {
            self.table.said(from, to).shed <= trip.call.lot()
        } else {
            !self.is_congested(from, to)
        };
        uncongested && !full(Resource::Link(from, to)) && !full(Resource::Site(to))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use wire::{CallId, mix};

    use super::*;
    use crate::{Condition, Table};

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
            link.shed = 50;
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
