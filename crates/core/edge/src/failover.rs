//! Path failover: where an admitted leg switches to its backup, chooses a new backup, and later moves back.
//!
//! A leg leaves a bad primary at once for its backup, which is already reserved, and then requests a new backup. Only a
//! leg with no usable backup takes an unreserved path. Every other move waits for a grant, and for a hold-down time
//! that grows with each failover.

use routing::{Reservation, Resource, Trip};
use wire::{Instant, LIFETIME, Path, Route, Span, VideoRate};

use super::phase::{Prospect, Tenure};
use super::route_state::{RouteState, STAY};
use super::{CallLeg, Context, video_copies};
use forward::Protection;

/// An unusable primary is left when its cost has risen by `WORSENED`, and the backup's is lower by `CLEARLY_BETTER`.
const WORSENED: Span = Span::from_millis(25);
const CLEARLY_BETTER: Span = Span::from_millis(10);

/// A usable primary is left without a request only when its cost has risen by this much, as with 12% loss. Less can be
/// noise on a lightly loaded trunk, and calls that moved for it would use up the capacity that all backups share.
const MUCH_WORSE: Span = Span::from_millis(50);

/// The least gain for which a leg moves to a better path, and the least for which it returns to its original one.
const WORTH_MOVING: Span = Span::from_millis(15);
const WORTH_RETURNING: Span = Span::from_millis(1);

/// A gain for which a leg moves even during its hold-down time.
const CAN_NOT_WAIT: Span = Span::from_millis(70);

/// After a failure, requests for new backups are spread over about this long.
const REPROTECT: Span = Span::from_millis(300);

/// The same after a link has shed its excess. Nothing has failed, and the leaders' lanes are busy with the moves.
const REPROTECT_IF_SHED: Span = Span::from_millis(1_500);

/// How long a leg waits after a failed search for a better path or a backup.
const LOOK_AGAIN: Span = Span::from_millis(1_500);

/// A detour causes no audible gap if the hop's RTT plus the detour's extra latency is less than this: 200 ms, less 20
/// between audio packets and about 50 to detect the failure.
const UNHEARD: Span = Span::from_millis(130);

impl CallLeg {
    /// Starts a newly admitted leg on what it was granted.
    pub fn start_route(&mut self, cx: &mut Context, Reservation { route, video }: Reservation) {
        let route_state = RouteState {
            route,
            video,
            is_reserved: true,
            is_video_shed: false,
            is_audio_doubled: false,
            skips_copies: false,
            is_video_doubled: false,
            is_late: false,
            is_fallback_site_narrow: false,
            costs: (self.cost(cx, Some(route.primary)), self.cost(cx, route.backup)),
            home: None,
            displacements: 0,
            stay_until: cx.now,
        };
        self.resume(cx, route_state);
    }

    /// Continues with a route state that was set here or at another edge.
    pub fn resume(&mut self, cx: &mut Context, route_state: RouteState) {
        let is_reserved = route_state.is_reserved && !self.pass.is_stray && self.tenure.is_held();
        self.set_route_state(
            cx,
            Some(RouteState { is_reserved, stay_until: cx.now + route_state.stay(), ..route_state }),
        );
        self.requests.not_before = cx.in_about(REPROTECT).max(self.refresh_from);
        self.fail_over(cx);
    }

    pub fn steer(&mut self, cx: &mut Context) {
        self.update_refresh(cx);
        self.fail_over(cx);
        self.seek_increase(cx);
        if !self.pass.is_stray
            && self.requests.is_free(cx)
            && let Some((route_state, trip)) = self.route_and_trip(cx)
        {
            self.improve(cx, route_state, trip);
        }
    }

    /// The site leaders have granted a new route or rate to a leg that is under way.
    pub fn take_granted(&mut self, cx: &mut Context, Reservation { route, video }: Reservation) {
        let Some(route_state) = self.route_state else { return };
        // Grants are settled oldest first, and a handover may have left one.
        (self.refresh_from, self.tenure) = (cx.now, Tenure::Held);
        self.update_refresh(cx);
        cx.edge_state.local_reservations.settle(self.pass.leg, Reservation { route, video });
        // A call that is away remembers its way home, and one that is home has no use for a path from elsewhere.
        let home =
            route_state.home.filter(|home| match [home, &route.primary].map(|it| self.joins_homes(it)) {
                [was_home, is_home] if was_home != is_home => was_home,
                _ => route.primary == route_state.route.primary,
            });
        self.follow(cx, RouteState { is_reserved: true, video, home, ..route_state }, route);
    }

    /// The one place where the route state changes, so that the local reservations always match it.
    pub fn set_route_state(&mut self, cx: &mut Context, mut route_state: Option<RouteState>) {
        if let Some(route_state) = &mut route_state {
            route_state.is_audio_doubled = doubles_audio(cx, &route_state.route);
            route_state.skips_copies = may_skip_copies(cx, &route_state.route);
            route_state.is_fallback_site_narrow =
                route_state.video.max(self.rates.far).is_some() && self.is_fallback_site_narrow(cx);
            let trip = self.contact.peer.map(|peer| self.trip(cx, peer.location.edge.site));
            route_state.is_video_doubled =
                trip.is_some_and(|it| video_copies::are_wanted(cx, route_state, it));
            let (planner, primary) = (cx.view.planner(), &route_state.route.primary);
            // A caller that is away from home may be able to get round a broken path by changing site.
            route_state.is_late = (self.pass.is_away(cx) && planner.is_broken(primary))
                || trip.is_some_and(|trip| planner.is_late(trip, primary));
            route_state.is_video_shed |= route_state.video.is_some()
                && trip.is_some_and(|trip| planner.is_too_late_for_video(trip, primary));
        }
        let before = std::mem::replace(&mut self.route_state, route_state);
        self.update_refresh(cx);
        if before.zip(route_state).is_some_and(|(before, after)| after.video < before.video) {
            self.announce_lowered(cx, self.kept());
        }
        route_state.into_iter().for_each(|after| self.record_route(cx, before, after));
        if before.zip(route_state).is_some_and(|(before, after)| before.route.primary != after.route.primary)
        {
            self.reroutes += 1;
            cx.out.counters.reroutes += 1;
        }
        self.has_news |= before != route_state;
    }

    /// Updates the reservation that this edge refreshes for the leg. There is none while its last edge may still do so.
    pub fn update_refresh(&mut self, cx: &mut Context) {
        let held = self.held(cx).filter(|_| cx.now >= self.refresh_from);
        if held != self.refreshed {
            let reservations = &mut cx.edge_state.local_reservations;
            held.inspect(|&held| reservations.hold(held));
            match std::mem::replace(&mut self.refreshed, held) {
                Some(before) => reservations.release(before),
                // The leg has a grant from its admission, or one that was kept for it while it changed edge.
                None => held.into_iter().for_each(|held| reservations.settle(self.pass.leg, held)),
            }
        }
        self.keep_place_at_home(cx);
        self.claim_way_back(cx);
        self.claim_way_in(cx);
        self.claim_rich_audio(cx);
    }

    /// Leaves the leg's reservation to the edge that the party is moving to. If both refreshed it, it would count twice.
    pub fn hand_over(&mut self, cx: &mut Context) {
        self.renew_handover(cx);
        self.note_handover(cx);
        self.stop_refreshing(cx);
    }

    /// Has the site leaders keep what the leg holds now, although this edge does not refresh it.
    fn renew_handover(&self, cx: &mut Context) {
        if let Some(held) = self.held(cx).filter(|_| self.refresh_from != Instant::NEVER) {
            cx.edge_state.local_reservations.hand_over(self.pass.leg, held);
        }
    }

    fn held(&self, cx: &Context) -> Option<Reservation> {
        let admitted = self.route_state.map(|route_state| route_state.held(cx.view.me.site));
        admitted.or(self.inheritance.map(|it| it.own)).filter(|_| !self.pass.is_stray)
    }

    /// Releases the leg's reservation until its caller attaches again.
    pub fn stop_refreshing(&mut self, cx: &mut Context) {
        self.requests.abandon(cx);
        (self.refresh_from, self.requests.not_before) = (Instant::NEVER, Instant::NEVER);
        self.release_remote_access(cx);
        self.update_refresh(cx);
    }

    /// Takes the reservation over, once the last edge has had time to let go of it.
    pub fn take_over(&mut self, cx: &mut Context) {
        self.refresh_from = cx.now + routing::HANDOVER;
        self.requests.not_before = self.refresh_from;
    }

    fn route_and_trip(&self, cx: &Context) -> Option<(RouteState, Trip)> {
        Some((self.route_state?, self.trip(cx, self.contact.peer?.location.edge.site)))
    }

    /// Fails over at once if the primary is bad, without waiting for a grant: to the backup, or else to any path.
    fn fail_over(&mut self, cx: &mut Context) {
        let Some((route_state, trip)) = self.route_and_trip(cx) else { return };
        let planner = cx.view.planner();
        let Route { primary, backup } = route_state.route;
        let cost = |path: &Path| planner.cost_of_staying(path, trip.call);
        let (staying, leaving) = (cost(&primary), backup.as_ref().and_then(cost));
        // A path that delivers little in time is as bad as a broken one, and a request would cost a second more.
        let is_lost = planner.is_broken(&primary)
            || planner.is_needlessly_late(trip, &primary)
            || planner.is_needlessly_lossy(trip, &primary);
        // Without a reservation it has none to lose, and the grant for a quicker path may be long in coming.
        let gains_nothing_by_staying =
            || !route_state.is_reserved && planner.is_needlessly_slow(trip, &primary);
        let backup_is_better = leaving.zip(backup).is_some_and(|(leaving, backup)| match staying {
            _ if is_lost && planner.is_usable(trip, &backup) => true,
            Some(_) if planner.is_needlessly_late(trip, &backup) => false,
            Some(staying) => {
                let bearable = if planner.is_usable(trip, &primary) { MUCH_WORSE } else { WORSENED };
                staying > route_state.costs.0 + bearable && leaving + CLEARLY_BETTER < staying
            }
            None => {
                planner.is_broken(&primary)
                    || (planner.is_usable(trip, &backup) && planner.may_step(&primary, &backup))
            }
        });

        if let Some(backup) = backup.filter(|_| backup_is_better && route_state.suits(trip)) {
            self.displace(cx, route_state, backup);
            if staying.is_none() && !is_lost {
                self.requests.not_before = cx.in_about(REPROTECT_IF_SHED);
            }
        } else if !route_state.suits(trip) || is_lost || gains_nothing_by_staying() {
            // With no path at all, one that ends in the right place still lets gateways try detours.
            let direct = || Path::new([trip.from, trip.to]).filter(|_| !route_state.suits(trip));
            let is_home = !self.pass.is_away(cx) && trip.to == self.pass.homes[1];
            self.prospect = match self.prospect {
                _ if is_home && route_state.is_reserved && !route_state.suits(trip) => Prospect::Homecoming,
                Prospect::Homecoming => Prospect::Unknown,
                other => other,
            };
            match planner.any_path(trip).or_else(direct) {
                Some(path) => self.displace(cx, RouteState { is_reserved: false, ..route_state }, path),
                None => self.set_route_state(cx, Some(route_state)),
            }
        } else {
            let route = Route { primary, backup: backup.filter(|backup| !planner.is_broken(backup)) };
            // The memory of a denial fades, but only a grant shows that there is capacity again.
            let was_denied = self.prospect == Prospect::Denied && route_state.is_video_shed;
            self.prospect = match self.prospect {
                Prospect::Homecoming => Prospect::Homecoming,
                _ if !route_state.is_reserved && (was_denied || self.is_full(cx, &primary)) => {
                    Prospect::Denied
                }
                _ => Prospect::Unknown,
            };
            let lacks_capacity = self.is_remote_access_denied() || self.prospect == Prospect::Denied;
            let is_video_shed =
                route_state.video.is_some() && (lacks_capacity || planner.sheds_video(&primary, trip.call));
            self.set_route_state(cx, Some(RouteState { route, is_video_shed, ..route_state }));
        }
    }

    fn displace(&mut self, cx: &mut Context, mut route_state: RouteState, primary: Path) {
        self.requests.abandon(cx);
        self.requests.not_before = cx.in_about(REPROTECT);
        route_state.home = route_state.home.or(Some(route_state.route.primary));
        route_state.displacements = route_state.displacements.saturating_add(1);
        route_state.stay_until = cx.in_about(STAY[0]) + (route_state.stay() - STAY[0]);
        self.follow(cx, route_state, Route { primary, backup: None });
        // Backups share their bandwidth, so the leaders must not go on lending what this one now uses.
        match self.refreshed {
            Some(held) if route_state.is_reserved => cx.edge_state.local_reservations.hurry(held),
            None if route_state.is_reserved => self.renew_handover(cx),
            _ => {}
        }
    }

    fn follow(&mut self, cx: &mut Context, route_state: RouteState, route: Route) {
        let is_same = route.primary == route_state.route.primary;
        let primary_cost = if is_same { route_state.costs.0 } else { self.cost(cx, Some(route.primary)) };
        let costs = (primary_cost, self.cost(cx, route.backup));
        self.set_route_state(
            cx,
            Some(RouteState {
                route,
                costs,
                is_video_shed: route_state.is_video_shed && is_same,
                ..route_state
            }),
        );
    }

    /// Requests whatever the leg lacks: a reservation on its present path, a better primary, or a backup.
    fn improve(&mut self, cx: &mut Context, route_state: RouteState, trip: Trip) {
        let Route { primary, backup } = route_state.route;
        let here = Route { primary, backup: None };
        let held = route_state.held(trip.from).route;
        // The calls that come home all fitted on the paths that they had, and may not on the best one.
        let planner = cx.view.planner();
        let is_open = |it: &Path| self.joins_homes(it) && planner.welcomes(it) && planner.is_usable(trip, it);
        if let Some(before) = route_state
            .home
            .filter(|it| self.prospect == Prospect::Homecoming && !route_state.is_reserved && is_open(it))
        {
            return self.request(cx, Route { primary: before, backup: None }, held);
        }
        if !route_state.is_reserved && !self.is_full(cx, &primary) {
            return self.request(cx, here, held);
        }
        if let Some(route) = self.better_route(cx, route_state, trip) {
            return self.request(cx, route, held);
        }
        // Others' denials say little: a new call needs more room than this one does.
        if !route_state.is_reserved {
            self.requests.not_before = cx.in_about(LOOK_AGAIN);
            return self.request(cx, here, held);
        }

        let planner = cx.view.planner();
        let cost = |path: Path| planner.cost_of_staying(&path, trip.call);
        let is_protected = backup
            .filter(|it| !self.should_leave(cx, it))
            .and_then(cost)
            .is_some_and(|cost| cost <= route_state.costs.1 + WORSENED);
        let is_disjoint = |backup: Path| planner.are_disjoint(&primary, &backup);
        if is_protected && backup.is_some_and(is_disjoint) || trip.from == trip.to {
            return;
        }
        match planner.backup(trip, &primary, cx.edge_state.shortages.of(self.video())) {
            Ok(other) if is_protected && !other.is_some_and(is_disjoint) => {
                self.requests.not_before = cx.in_about(LOOK_AGAIN)
            }
            Ok(Some(other)) if Some(other) == backup => self.follow(cx, route_state, route_state.route),
            Ok(Some(other)) => self.request(cx, Route { backup: Some(other), ..here }, held),
            Ok(None) | Err(_) => self.requests.not_before = cx.in_about(LOOK_AGAIN),
        }
    }

    fn better_route(&mut self, cx: &mut Context, route_state: RouteState, trip: Trip) -> Option<Route> {
        // What video costs on a long way round is no reason to cut the hold-down short.
        let video = if cx.now < route_state.stay_until { VideoRate::NONE } else { self.call_video() };
        let (planner, primary) = (cx.view.planner_for(video), route_state.route.primary);
        let staying = planner.cost_of_staying(&primary, trip.call).filter(|_| route_state.is_reserved);
        let staying = staying
            .filter(|_| !planner.is_needlessly_slow(trip, &primary) && !self.should_leave(cx, &primary));
        let pays = |cost: Span, is_home: bool| {
            let worth = if is_home { WORTH_RETURNING } else { WORTH_MOVING };
            let worth = if cx.now < route_state.stay_until { CAN_NOT_WAIT } else { worth };
            staying.is_none_or(|staying| cost + worth <= staying)
        };
        let best = cx.edge_state.best_paths[usize::from(planner.has_video)]
            .get(planner.table, || planner.best(trip.from));
        best.cost_to(trip.to).filter(|&cost| pays(cost, route_state.home.is_some()))?;

        // A resource that is full for a new call may not be for this one, if it already has a reservation there.
        let held = route_state.held(trip.from).route;
        let is_own = |resource| {
            [held.primary, held.backup.unwrap_or_default()]
                .iter()
                .flat_map(routing::resources)
                .any(|own| own == resource)
                && !self.requests.was_denied()
        };
        // The hash bucket decides which of a congested link's own calls may stay or return. No
        // other call may move onto it.
        let is_closed = |resource| {
            matches!(resource, Resource::Link(from, to) if planner.is_congested(from, to))
                && ![primary, route_state.home.unwrap_or_default()]
                    .iter()
                    .flat_map(routing::resources)
                    .any(|it| it == resource)
        };
        let is_full = |resource, backup_of: Option<&Path>| {
            (cx.edge_state.shortages.of(self.video())(resource, backup_of) && !is_own(resource))
                || (backup_of.is_none() && is_closed(resource))
        };
        let route = if route_state.is_reserved {
            planner.route(trip, is_full).ok()
        } else {
            // Any path with room is better than none. Its backup can wait.
            let route = planner.route(trip, |it, backup_of| backup_of.is_none() && is_full(it, None));
            route.ok().map(|route| Route { backup: None, ..route })
        };
        let route = route.filter(|route| {
            route.primary != primary
                && (!route_state.is_reserved || planner.may_step(&primary, &route.primary))
                && planner
                    .cost_of_moving(&route.primary)
                    .is_some_and(|cost| pays(cost, route_state.home == Some(route.primary)))
        });
        let Some(mut route) = route else {
            self.requests.forgive();
            self.requests.not_before = cx.in_about(LOOK_AGAIN);
            return None;
        };
        // The path being left makes a good backup, since it is already reserved.
        let is_sound = staying.is_some() && self.cost(cx, Some(primary)) <= route_state.costs.0 + WORSENED;
        if is_sound && planner.are_disjoint(&route.primary, &primary) {
            route.backup = Some(primary);
        }
        Some(route)
    }

    /// Whether the operator has drained part of `path`, and it is this call's turn to look for another.
    fn should_leave(&self, cx: &Context, path: &Path) -> bool {
        routing::may_leave_drained(cx.now, self.pass.leg.call) && cx.view.planner().is_drained(path)
    }

    fn is_full(&self, cx: &Context, path: &Path) -> bool {
        self.prospect != Prospect::Homecoming
            && routing::resources(path)
                .any(|resource| cx.edge_state.shortages.of(self.video())(resource, None))
    }

    fn cost(&self, cx: &Context, path: Option<Path>) -> Span {
        path.and_then(|path| cx.view.planner().cost_of_staying(&path, self.pass.leg.call)).unwrap_or_default()
    }
}

fn doubles_audio(cx: &Context, route: &Route) -> bool {
    let table = &cx.view.table;
    let longest_hop = longest_hop(cx, &route.primary);
    let (primary, backup) = (table.delay(&route.primary), table.delay(&route.backup.unwrap_or_default()));
    match cx.view.policy.protection {
        Protection::Detour => false,
        // With a much quicker backup the call would come to depend on the copies, and those are the
        // first to be dropped.
        Protection::Mixed => longest_hop * 2 + backup > primary + UNHEARD && primary < backup + UNHEARD,
    }
}

/// Whether every other copy is enough. That holds while the copies only bridge a failover: a speech codec conceals
/// a single missing packet, and the replay brings the rest. On a troubled primary they are the call's audio, and on one
/// that loses packets they are its repair, since so long a hop has no time to retransmit.
fn may_skip_copies(cx: &Context, route: &Route) -> bool {
    /// The least loss that link state can show, which a clean link shows now and then.
    const CLEAN: f32 = 0.005;
    let table = &cx.view.table;
    let replay = longest_hop(cx, &route.primary) * 2 + table.delay(&route.backup.unwrap_or_default());
    cx.view.policy.makes_detours()
        && replay < LIFETIME
        && cx.view.planner().welcomes(&route.primary)
        && !route.primary.links().any(|(from, to)| table.said(from, to).loss() > CLEAN)
}

fn longest_hop(cx: &Context, path: &Path) -> Span {
    path.links().map(|(from, to)| cx.view.table.said(from, to).delay()).max().unwrap_or_default()
}
