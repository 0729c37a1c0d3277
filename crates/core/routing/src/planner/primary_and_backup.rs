//! Chooses a call's primary path and its disjoint backup path, over links that have free capacity.

use wire::access::Reason;
use wire::{MAX_AGE, Path, Route, SiteId, Span};

use super::{LONGEST_STEP, Planner, Trip, USABLE};
use crate::Resource;

/// The most latency for a call that overflows from a full best path. Nearly full links have queues, above all during a
/// failover, and those must also fit under 300 ms.
const OVERFLOW_REACH: Span = Span::from_millis(255);

/// A link is thin if one call's burst occupies it for this long.
const THIN: Span = Span::from_millis(20);

/// A link that sheds calls while its load is below this share of its capacity is faulty, not full.
const OUT_OF_ORDER: f32 = 0.1;

/// How many primaries are tried to find one whose backup has capacity.
const PRIMARIES: usize = 4;

/// The latency limit for a call whose fastest path takes `least`. The wait for the first packet counts as a step up in
/// latency too.
pub(super) fn reach(least: Span) -> Span {
    least.max(OVERFLOW_REACH.min(least + LONGEST_STEP))
}

impl Planner<'_> {
    /// The best route that avoids every resource known to be `full`, or the reason to refuse the call.
    ///
    /// `full` is given `None` for use by a primary, or the primary path for use by its backup.
    pub fn route(&self, trip: Trip, full: impl Fn(Resource, Option<&Path>) -> bool) -> Result<Route, Reason> {
        let best = self.any_path(trip).ok_or(Reason::Unreachable)?;
        if [trip.from, trip.to].iter().any(|&site| full(Resource::Site(site), None)) {
            return Err(Reason::Capacity);
        }
        let least = self.journey(trip, &best);
        // The path is short enough, but its links are too slow to deliver this call's key frames in time.
        if !trip.admitted
            && self.bursts(trip, &best).any(|burst| burst >= THIN)
            && least > USABLE
            && self.table.delay(&best) + trip.access <= USABLE
        {
            return Err(Reason::Capacity);
        }
        // The cheapest path may be a long way round a link in hold-down, so also consider the fastest.
        let quickest = self.quickest(trip, |_, _| true).filter(|_| !trip.admitted);
        let limit = reach(quickest.map_or(least, |path| least.min(self.journey(trip, &path))));
        let mut tried = Vec::new();
        for _ in 0..PRIMARIES {
            let open = |from, to| {
                !tried.contains(&(from, to)) && self.has_capacity(trip, from, to, |r| full(r, None))
            };
            let primary = self.search(trip, limit, None, open);
            let is_heard = |path: &Path| self.is_heard(trip, path) || !self.is_heard(trip, &best);
            let primary = primary.filter(is_heard).ok_or(Reason::Capacity)?;
            if let Ok(backup) = self.backup(trip, &primary, &full) {
                return Ok(Route { primary, backup });
            }
            tried.extend(primary.links().max_by_key(|&(from, to)| self.table.said(from, to).delay()));
        }
        Err(Reason::Capacity)
    }

    /// Chooses a backup path for `primary`. It shares no link with the primary, and avoids the primary's shared-risk
    /// link groups and transit sites where it can.
    ///
    /// Returns `Ok(None)` if no second path exists, and an error if one exists but lacks capacity.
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
        let shares_risk = self.topology.shares_risk_with(primary);
        // Until a failure it carries no video, and then each extra millisecond lengthens the gap.
        let planner = Planner { has_video: false, ..*self };
        match planner.backup_over(trip, primary, &full, |a, b| other_link(a, b) && !shares_risk(a, b)) {
            Ok(None) if primary.links().any(|(a, b)| shares_risk(a, b)) => {
                planner.backup_over(trip, primary, &full, other_link)
            }
            found => found,
        }
    }

    /// Whether no single failure of a link, a transit site or a shared risk can break both paths.
    pub fn are_disjoint(&self, one: &Path, other: &Path) -> bool {
        let shares_risk = self.topology.shares_risk_with(one);
        !other.links().any(|(from, to)| shares_risk(from, to) || one.links().any(|link| link == (from, to)))
            && !other.transit().iter().any(|site| one.transit().contains(site))
    }

    fn backup_over(
        &self,
        trip: Trip,
        primary: &Path,
        full: impl Fn(Resource, Option<&Path>) -> bool,
        other_link: impl Fn(SiteId, SiteId) -> bool,
    ) -> Result<Option<Path>, Reason> {
        let other_site = |to| !primary.transit().contains(&to);
        let available =
            |from, to| other_link(from, to) && self.has_capacity(trip, from, to, |r| full(r, Some(primary)));
        let salt = Some(trip.call.0);
        // A faulty link keeps shedding for many seconds. Treat it as down, which is no reason to refuse a new call.
        let is_live = |from, to| {
            other_link(from, to)
                && !self.is_hop_drained(trip.from, from, to)
                && (trip.admitted || !(self.is_out_of_order(from, to) || self.is_shed_at(trip, from)))
        };
        let disjoint =
            |limit| self.search(trip, limit, salt, |from, to| available(from, to) && other_site(to));
        if let Some(found) = disjoint(USABLE).or_else(|| disjoint(MAX_AGE)) {
            return Ok(Some(found));
        }
        // An admitted call can't be refused, and half a backup is better than none.
        if !trip.admitted && self.search(trip, MAX_AGE, None, |a, b| is_live(a, b) && other_site(b)).is_some()
        {
            return Err(Reason::Capacity);
        }
        match self.search(trip, MAX_AGE, salt, available) {
            None if self.search(trip, MAX_AGE, None, is_live).is_some() => Err(Reason::Capacity),
            found => Ok(found),
        }
    }

    fn is_out_of_order(&self, from: SiteId, to: SiteId) -> bool {
        let ways = [self.table.said(from, to), self.table.said(to, from)];
        ways.iter().any(|way| way.shed > 0 && way.load() < OUT_OF_ORDER)
    }

    /// Whether `site` has no time to pass this call on. If it sheds any call, it takes no new one.
    fn is_shed_at(&self, trip: Trip, site: SiteId) -> bool {
        site != trip.from
            && self.table.transit_shed(site) > if trip.admitted { trip.call.hash_bucket() } else { 0 }
    }

    fn has_capacity(&self, trip: Trip, from: SiteId, to: SiteId, full: impl Fn(Resource) -> bool) -> bool {
        let uncongested = if trip.admitted {
            self.table.said(from, to).shed <= trip.call.hash_bucket()
        } else {
            !self.is_congested(from, to)
        };
        uncongested
            && !self.is_shed_at(trip, from)
            && !self.is_hop_drained(trip.from, from, to)
            && !full(Resource::Link(from, to))
            && !full(Resource::Site(to))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use wire::{CallId, Directory, Rate, mix};

    use super::*;
    use crate::{LinkMetrics, Table, Topology};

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
            age_error: Span::ZERO,
            burst_bits: 0,
            denials: 0,
        }
    }

    /// A planner that minds neither long hops nor price.
    fn planner<'a>(table: &'a Table, topology: &'a Topology) -> Planner<'a> {
        Planner { table, topology, long_hop_cost: Span::ZERO, price_weight: Span::ZERO, has_video: false }
    }

    fn priced(planner: Planner, has_video: bool) -> Planner {
        Planner {
            long_hop_cost: Span::from_millis(20),
            price_weight: Span::from_millis(40),
            has_video,
            ..planner
        }
    }

    fn plan(table: &Table, call: u64, full: &[(u8, u8)]) -> Result<Route, Reason> {
        let full = |resource, _: Option<&Path>| {
            full.iter().any(|&(a, b)| resource == Resource::Link(SiteId(a), SiteId(b)))
        };
        let topology = &Topology::of(8, |_| {});
        Planner { long_hop_cost: Span::from_millis(20), ..planner(table, topology) }.route(trip(call), full)
    }

    /// Calls `request` with a planner for the `ocean` table, after applying `change` to its directory.
    fn on_ocean<T>(change: impl FnOnce(&mut Directory), request: impl FnOnce(Planner) -> T) -> T {
        request(planner(&ocean(), &Topology::of(5, change)))
    }

    fn link(a: u8, b: u8) -> (SiteId, SiteId) {
        (SiteId(a), SiteId(b))
    }

    #[test]
    fn a_narrow_link_is_avoided_the_more_after_a_denial_and_by_a_detour() {
        let primary = |mbps, denials| {
            let narrow = |it: &mut Directory| it.links = [(link(0, 1), Rate::from_mbps(mbps))].into();
            on_ocean(narrow, |it| it.route(Trip { denials, ..trip(1) }, |_, _| false).unwrap().primary)
        };
        let (direct, round) = (path(&[0, 1]), path(&[0, 2, 1]));
        assert_eq!([primary(10.0, 0), primary(10.0, 2), primary(1.0, 0)], [direct, round, round]);

        let narrow = |it: &mut Directory| it.links = [(link(1, 2), Rate::from_mbps(20.0))].into();
        let detours = on_ocean(narrow, |it| it.detours(SiteId(0), SiteId(1), 0, |_| false));
        assert_eq!(detours.path_to(SiteId(1)), Some(path(&[0, 3, 1])));
    }

    #[test]
    fn an_expensive_link_is_left_for_a_cheaper_way_that_is_little_longer() {
        let primary = |price| {
            let expensive = |it: &mut Directory| it.prices = [(link(0, 1), price)].into();
            on_ocean(expensive, |it| priced(it, false).route(trip(1), |_, _| false).unwrap().primary)
        };
        assert_eq!([primary(2.0), primary(4.0)], [path(&[0, 1]), path(&[0, 2, 1])]);
    }

    #[test]
    fn a_video_call_takes_a_second_hop_only_to_avoid_being_slow_lossy_or_unprotected() {
        let hops = |has_video, direct, loss, [first, second]: [u64; 2]| {
            let mut table = Table::of(3, &[(0, 1, direct), (0, 2, first), (2, 1, second)]);
            table.set(0, 1, LinkMetrics::up(Span::from_millis(direct), loss, 0.0));
            let topology = Topology::of(3, |_| {});
            let route = priced(planner(&table, &topology), has_video).route(trip(1), |_, _| false);
            route.unwrap().primary.links().count()
        };
        assert_eq!([false, true].map(|has_video| hops(has_video, 50, 0.0, [15, 15])), [2, 1]);
        assert_eq!(hops(true, 80, 0.0, [20, 20]), 2, "slow");
        assert_eq!([0.03, 0.07].map(|loss| hops(true, 30, loss, [15, 20])), [1, 2], "lossy");
        assert_eq!(
            [115, 165].map(|direct| hops(true, direct, 0.0, [50, direct - 50])),
            [1, 2],
            "unprotected"
        );
    }

    #[test]
    fn backups_and_detours_avoid_a_shared_cable_wherever_the_world_allows() {
        let cable = |far: &'static [u8]| {
            let links = far.iter().map(|&site| link(site.min(1), site.max(1))).collect();
            |it: &mut Directory| it.risks = [("cable".to_owned(), links)].into()
        };
        let backup = |it: Planner| it.backup(trip(1), &path(&[0, 1]), |_, _| false);
        let detour = |it: Planner| it.detours(SiteId(0), SiteId(1), 0, |_| false).path_to(SiteId(1));
        let full = |it: Planner| it.backup(trip(1), &path(&[0, 1]), |it, _| it == Resource::Site(SiteId(4)));
        assert_eq!(on_ocean(cable(&[0, 2, 3]), backup), Ok(Some(path(&[0, 4, 1]))));
        assert_eq!(on_ocean(cable(&[0, 2, 3]), detour), Some(path(&[0, 4, 1])));
        assert_eq!(on_ocean(cable(&[0, 2, 3]), full), Err(Reason::Capacity));
        assert!(on_ocean(cable(&[0, 2, 3, 4]), backup).is_ok_and(|backup| backup.is_some()));
    }

    #[test]
    fn a_new_call_is_refused_rather_than_given_a_backup_through_its_primarys_transit_site() {
        let links =
            [(0, 2, 8), (2, 1, 8), (0, 3, 8), (3, 2, 8), (2, 4, 8), (4, 1, 8), (0, 5, 20), (5, 1, 20)];
        assert_eq!(plan(&Table::of(6, &links), 1, &[]).unwrap().backup, Some(path(&[0, 5, 1])));
        assert_eq!(plan(&Table::of(6, &links), 1, &[(0, 5)]), Err(Reason::Capacity));
        assert_eq!(plan(&Table::of(6, &links[..6]), 1, &[]).unwrap().backup, Some(path(&[0, 3, 2, 4, 1])));
    }

    #[test]
    fn a_new_call_takes_no_path_whose_way_back_is_too_slow() {
        let slow_back = |mut table: Table| {
            table.set(1, 0, LinkMetrics::up(Span::from_millis(410), 0.0, 0.0));
            plan(&table, 1, &[])
        };
        assert_eq!(slow_back(Table::of(2, &[(0, 1, 180)])), Err(Reason::Unreachable));
        let round = slow_back(Table::of(3, &[(0, 1, 20), (0, 2, 40), (2, 1, 40)]));
        assert_eq!(round, Ok(Route { primary: path(&[0, 2, 1]), backup: None }));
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
        let topology = Topology::of(2, |_| {});
        let planner = planner(&table, &topology);
        let route =
            |millis: u64| planner.route(Trip { burst_bits: millis * 100_000, ..trip(1) }, |_, _| false);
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
            let mut link = LinkMetrics::up(Span::from_millis(20), 0.0, load);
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
