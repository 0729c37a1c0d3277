//! Keeping an admitted leg on a good path.
//!
//! It leaves a bad primary at once, for the backup whose room it holds already, and asks for a new
//! backup afterwards. Every other move waits for a grant, and waits longer each time the leg was displaced.

use routing::{Planner, Reservation, Resource, Trip};
use serde::{Deserialize, Serialize};
use wire::{Instant, Path, Route, SiteId, Span, VideoRate};

use super::{Context, Host};
use crate::{Protection, Steering};

/// A primary is left for its backup when it has got this much worse, and the backup is clearly better.
const WORSENED: Span = Span::from_millis(25);
const CLEARLY_BETTER: Span = Span::from_millis(10);

/// It is left without asking only when it has got this much worse, as by 12% of loss. Less can be a thin trunk's bad
/// luck, and calls that fled for that would take the room which all backups share.
const MUCH_WORSE: Span = Span::from_millis(50);

/// A leg moves of its own accord for this much gain; for any, to go back to where a failure drove it from.
const WORTH_MOVING: Span = Span::from_millis(15);
const WORTH_RETURNING: Span = Span::from_millis(1);

/// For this much gain it does not wait.
const CAN_NOT_WAIT: Span = Span::from_millis(70);

/// How long a leg stays put after its first displacement, its second, and later ones.
const STAY: [Span; 3] = [Span::from_secs(2), Span::from_secs(25), Span::from_secs(60)];

/// After a failure, legs ask for new backups over about this long, and not all at once.
const REPROTECT: Span = Span::from_millis(300);

/// How long a leg waits before it looks again for what it could not find.
const LOOK_AGAIN: Span = Span::from_millis(1_500);

/// A detour goes unheard if the hop's round trip and the detour's extra delay come to less than this:
/// 200 ms, less 20 between audio packets and about 50 to detect the failure.
const UNHEARD: Span = Span::from_millis(130);

/// How a leg's media crosses the overlay. It travels in the ticket, but for what each edge works out afresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Course {
    pub route: Route,
    /// The video that is reserved on it.
    pub video: VideoRate,
    /// It is false after a move that could not wait for a grant. Video is then carried as spare.
    pub is_reserved: bool,
    pub is_video_shed: bool,
    pub is_audio_doubled: bool,
    /// Little or nothing that it sends arrives in time.
    #[serde(skip)]
    pub is_late: bool,
    /// If its caller has to leave home, its video waits until there is known to be room on the way.
    #[serde(skip)]
    pub is_refuge_narrow: bool,
    /// What the primary cost when it was taken, and the backup likewise.
    costs: (Span, Span),
    /// The primary that a failure drove it from, until it returns or finds a better.
    home: Option<Path>,
    displacements: u8,
    #[serde(skip)]
    stay_until: Instant,
}

impl Course {
    pub fn at(self, video: VideoRate) -> Self {
        Self { video, ..self }
    }

    pub fn reservation(&self) -> Reservation {
        Reservation { route: self.route, video: self.video }
    }

    pub fn leads_to(&self, site: SiteId) -> bool {
        self.route.primary.sites().last() == Some(&site)
    }

    /// The broken path that is still worth a copy, since this one is late. It may only have grown slow, or be cut
    /// the other way; and if it mends, it is heard a round trip before the news of that.
    pub fn hedge(&self, planner: Planner) -> Option<Path> {
        let ends = |path: &Path| (path.sites().first().copied(), path.sites().last().copied());
        let home = self.home.filter(|&home| self.is_late && home != self.route.primary)?;
        (ends(&home) == ends(&self.route.primary) && planner.is_broken(&home)).then_some(home)
    }

    fn suits(&self, trip: Trip) -> bool {
        self.route.primary.sites().first() == Some(&trip.from) && self.leads_to(trip.to)
    }

    fn stay(&self) -> Span {
        STAY[usize::from(self.displacements).clamp(1, STAY.len()) - 1]
    }
}

/// The route of the policies that reserve nothing.
pub(super) fn unreserved_route(cx: &Context, trip: Trip) -> Option<Route> {
    let primary = match cx.view.policy.steering {
        Steering::Direct if trip.from != trip.to => Path::new([trip.from, trip.to]),
        _ => cx.view.planner().any_path(trip),
    };
    primary.map(|primary| Route { primary, backup: None })
}

impl Host {
    /// Starts a newly admitted leg on what it was granted.
    pub fn set_out(&mut self, cx: &mut Context, Reservation { route, video }: Reservation) {
        let course = Course {
            route,
            video,
            is_reserved: true,
            is_video_shed: false,
            is_audio_doubled: false,
            is_late: false,
            is_refuge_narrow: false,
            costs: (self.cost(cx, Some(route.primary)), self.cost(cx, route.backup)),
            home: None,
            displacements: 0,
            stay_until: cx.now,
        };
        self.resume(cx, course);
    }

    /// Carries on with a course that was set here or at another edge.
    pub fn resume(&mut self, cx: &mut Context, course: Course) {
        let is_reserved = course.is_reserved && !self.pass.is_stray;
        self.set_course(cx, Some(Course { is_reserved, stay_until: cx.now + course.stay(), ..course }));
        self.asking.not_before = cx.in_about(REPROTECT).max(self.claim_from);
        self.escape(cx);
    }

    pub fn steer(&mut self, cx: &mut Context) {
        self.claim(cx);
        self.escape(cx);
        self.seek_increase(cx);
        if cx.view.policy.steering == Steering::Reserved
            && !self.pass.is_stray
            && self.asking.is_free(cx)
            && let Some((course, trip)) = self.bearings(cx)
        {
            self.improve(cx, course, trip);
        }
    }

    /// The stewards have granted a new route or rate to a leg that is under way.
    pub fn take_granted(&mut self, cx: &mut Context, Reservation { route, video }: Reservation) {
        let Some(course) = self.course else { return };
        // Each route that is claimed settles one grant, and the handover has left one too.
        self.claim_from = cx.now;
        self.claim(cx);
        let home = course.home.filter(|_| route.primary == course.route.primary);
        self.follow(cx, Course { is_reserved: true, video, home, ..course }, route);
    }

    /// The one place where a course changes, so that the holdings always match.
    pub fn set_course(&mut self, cx: &mut Context, mut course: Option<Course>) {
        if let Some(course) = &mut course {
            course.is_audio_doubled = doubles_audio(cx, &course.route);
            course.is_refuge_narrow = course.video.max(self.rates.far).is_some() && self.is_refuge_narrow(cx);
            let trip = self.contact.peer.map(|peer| self.trip(cx, peer.location.edge.site));
            let (planner, primary) = (cx.view.planner(), &course.route.primary);
            // A caller that is away from home may be able to get round a broken path by changing site.
            course.is_late = (self.pass.is_away(cx) && planner.is_broken(primary))
                || trip.is_some_and(|trip| planner.is_late(trip, primary));
            course.is_video_shed |= course.video.is_some()
                && trip.is_some_and(|trip| planner.is_too_late_for_video(trip, primary));
        }
        let before = std::mem::replace(&mut self.course, course);
        self.claim(cx);
        if before.zip(course).is_some_and(|(before, after)| before.route.primary != after.route.primary) {
            self.reroutes += 1;
            cx.out.counters.reroutes += 1;
        }
        self.has_news |= before != course;
    }

    /// Has the edge claim the room that the course holds, unless its last edge may still be claiming that.
    pub fn claim(&mut self, cx: &mut Context) {
        let held = self.course.filter(|course| course.is_reserved && cx.now >= self.claim_from);
        let held = held.map(|course| course.reservation());
        if held != self.claimed {
            self.claimed.inspect(|&held| cx.desk.holdings.release(held));
            self.claimed = held.inspect(|&held| cx.desk.holdings.hold(self.pass.leg, held));
        }
    }

    fn bearings(&self, cx: &Context) -> Option<(Course, Trip)> {
        Some((self.course?, self.trip(cx, self.contact.peer?.location.edge.site)))
    }

    /// Makes the moves that can't wait for anyone's answer.
    fn escape(&mut self, cx: &mut Context) {
        let Some((course, trip)) = self.bearings(cx) else { return };
        if cx.view.policy.steering != Steering::Reserved {
            return unreserved_route(cx, trip).into_iter().for_each(|route| self.follow(cx, course, route));
        }
        let planner = cx.view.planner();
        let Route { primary, backup } = course.route;
        let cost = |path: &Path| planner.cost_of_staying(path, trip.call);
        let (staying, leaving) = (cost(&primary), backup.as_ref().and_then(cost));
        // A path that delivers little in time is as bad as a broken one, and an ask would cost a second more.
        let is_lost = planner.is_broken(&primary)
            || planner.is_needlessly_late(trip, &primary)
            || planner.is_needlessly_lossy(trip, &primary);
        let backup_is_better = leaving.zip(backup).is_some_and(|(leaving, backup)| match staying {
            _ if is_lost && planner.is_usable(trip, &backup) => true,
            Some(_) if planner.is_needlessly_late(trip, &backup) => false,
            Some(staying) => {
                let bearable = if planner.is_usable(trip, &primary) { MUCH_WORSE } else { WORSENED };
                staying > course.costs.0 + bearable && leaving + CLEARLY_BETTER < staying
            }
            None => {
                planner.is_broken(&primary)
                    || (planner.is_usable(trip, &backup) && planner.may_step(&primary, &backup))
            }
        });

        if let Some(backup) = backup.filter(|_| backup_is_better && course.suits(trip)) {
            self.displace(cx, course, backup);
        } else if !course.suits(trip) || is_lost {
            // With no path at all, one that ends in the right place still lets gateways try detours.
            let direct = || Path::new([trip.from, trip.to]).filter(|_| !course.suits(trip));
            match planner.any_path(trip).or_else(direct) {
                Some(path) => self.displace(cx, Course { is_reserved: false, ..course }, path),
                None => self.set_course(cx, Some(course)),
            }
        } else {
            let route = Route { primary, backup: backup.filter(|backup| !planner.is_broken(backup)) };
            let has_no_room = self.is_lodging_denied() || (!course.is_reserved && self.is_full(cx, &primary));
            let is_video_shed =
                course.video.is_some() && (has_no_room || planner.sheds_video(&primary, trip.call));
            self.set_course(cx, Some(Course { route, is_video_shed, ..course }));
        }
    }

    fn displace(&mut self, cx: &mut Context, mut course: Course, primary: Path) {
        self.asking.abandon(cx);
        self.asking.not_before = cx.in_about(REPROTECT);
        course.home = course.home.or(Some(course.route.primary));
        course.displacements = course.displacements.saturating_add(1);
        course.stay_until = cx.in_about(STAY[0]) + (course.stay() - STAY[0]);
        self.follow(cx, course, Route { primary, backup: None });
    }

    fn follow(&mut self, cx: &mut Context, course: Course, route: Route) {
        let is_same = route.primary == course.route.primary;
        let primary_cost = if is_same { course.costs.0 } else { self.cost(cx, Some(route.primary)) };
        let costs = (primary_cost, self.cost(cx, route.backup));
        self.set_course(
            cx,
            Some(Course { route, costs, is_video_shed: course.is_video_shed && is_same, ..course }),
        );
    }

    /// Asks for whatever the leg lacks: room where it is, a better primary, or a backup.
    fn improve(&mut self, cx: &mut Context, course: Course, trip: Trip) {
        let Route { primary, backup } = course.route;
        let here = Route { primary, backup: None };
        let nothing = Route { primary: Path::at(trip.from), backup: None };
        let held = if course.is_reserved { course.route } else { nothing };
        if !course.is_reserved && !self.is_full(cx, &primary) {
            return self.ask(cx, here, held);
        }
        if let Some(route) = self.better_route(cx, course, trip) {
            return self.ask(cx, route, held);
        }

        let planner = cx.view.planner();
        let cost = |path: Path| planner.cost_of_staying(&path, trip.call);
        let is_protected = backup.and_then(cost).is_some_and(|cost| cost <= course.costs.1 + WORSENED);
        if is_protected || trip.from == trip.to {
            return;
        }
        match planner.backup(trip, &primary, cx.desk.shortages.of(self.video())) {
            Ok(Some(other)) if Some(other) == backup => self.follow(cx, course, course.route),
            Ok(Some(other)) => self.ask(cx, Route { backup: Some(other), ..here }, held),
            Ok(None) | Err(_) => self.asking.not_before = cx.in_about(LOOK_AGAIN),
        }
    }

    fn better_route(&mut self, cx: &mut Context, course: Course, trip: Trip) -> Option<Route> {
        let (planner, primary) = (cx.view.planner(), course.route.primary);
        let staying = planner.cost_of_staying(&primary, trip.call).filter(|_| course.is_reserved);
        let staying = staying.filter(|_| !planner.is_needlessly_slow(trip, &primary));
        let pays = |cost: Span, is_home: bool| {
            let worth = if is_home { WORTH_RETURNING } else { WORTH_MOVING };
            let worth = if cx.now < course.stay_until { CAN_NOT_WAIT } else { worth };
            staying.is_none_or(|staying| cost + worth <= staying)
        };
        let best = cx.desk.best_paths.get(planner.table, || planner.best(trip.from));
        best.cost_to(trip.to).filter(|&cost| pays(cost, course.home.is_some()))?;

        // What is full for a new call need not be for this one, if it is where its own room is.
        let is_own = |resource| {
            [primary, course.route.backup.unwrap_or_default()]
                .iter()
                .flat_map(routing::resources)
                .any(|own| own == resource)
                && !self.asking.was_denied()
        };
        // A lot says which of a congested link's own calls may stay, or come back. It invites no others.
        let is_closed = |resource| {
            matches!(resource, Resource::Link(from, to) if planner.is_congested(from, to))
                && ![primary, course.home.unwrap_or_default()]
                    .iter()
                    .flat_map(routing::resources)
                    .any(|it| it == resource)
        };
        let is_full = |resource, backup_of: Option<&Path>| {
            (cx.desk.shortages.of(self.video())(resource, backup_of) && !is_own(resource))
                || (backup_of.is_none() && is_closed(resource))
        };
        let route = planner.route(trip, is_full).ok();
        let route = route.filter(|route| {
            route.primary != primary
                && (!course.is_reserved || planner.may_step(&primary, &route.primary))
                && planner
                    .cost_of_moving(&route.primary)
                    .is_some_and(|cost| pays(cost, course.home == Some(route.primary)))
        });
        let Some(mut route) = route else {
            self.asking.forgive();
            self.asking.not_before = cx.in_about(LOOK_AGAIN);
            return None;
        };
        // The path being left makes a good backup, since its room is held already.
        let is_sound = staying.is_some_and(|cost| cost <= course.costs.0 + WORSENED);
        if is_sound && planner.are_disjoint(&route.primary, &primary) {
            route.backup = Some(primary);
        }
        Some(route)
    }

    fn is_full(&self, cx: &Context, path: &Path) -> bool {
        routing::resources(path).any(|resource| cx.desk.shortages.of(self.video())(resource, None))
    }

    fn cost(&self, cx: &Context, path: Option<Path>) -> Span {
        path.and_then(|path| cx.view.planner().cost_of_staying(&path, self.pass.leg.call)).unwrap_or_default()
    }
}

fn doubles_audio(cx: &Context, route: &Route) -> bool {
    let table = &cx.view.table;
    let longest_hop =
        route.primary.links().map(|(from, to)| table.said(from, to).delay()).max().unwrap_or_default();
    let (primary, backup) = (table.delay(&route.primary), table.delay(&route.backup.unwrap_or_default()));
    match cx.view.policy.protection {
        Protection::Detour => false,
        Protection::DualAudio => true,
        // The call would come to live by the copies on a much quicker backup, and those are the first to be dropped.
        Protection::Mixed => longest_hop * 2 + backup > primary + UNHEARD && primary < backup + UNHEARD,
    }
}
