//! Admission control: where a new call gets its primary and backup paths, or is refused.
//!
//! A call is admitted when the leader of every site on both paths has granted its reservation request. If a resource is
//! full the edge tries the next best route, and it refuses the call when none is left.
//!
//! A rendezvous point's entry may outlive its party. So it is enough to ask the leaders, but the call is admitted only on
//! word from the other edge, which is asked at the same time.
//!
//! All leaders are asked at once. Requests that come together can so each be granted a part and denied the rest, and all
//! be withdrawn. So before it is refused, a request that was granted in part is made once more, to one leader after
//! another in the order of their sites. Those can't block each other, as with locks that are taken in a fixed order.

use routing::{Requester, Reservation, ReservationRequest, Resource, Stream, Trip};
use wire::access::{Reason, Refusal};
use wire::{Instant, Party, Route, SiteId, Span, Trouble, VideoRate};

use super::balance::{is_full, is_strained};
use super::contact::Source;
use super::phase::{Phase, Prospect};
use super::rejoining::Inheritance;
use super::route_state::RouteState;
use super::{CallLeg, Context};
use forward::signal::Signal;
use forward::signal::leg_state::{LegState, Stage};

/// A request times out after its route's RTT plus this slack, which grows with each timeout.
const ANSWER_SLACK: Span = Span::from_millis(120);
const LONGEST_WAIT: Span = Span::from_millis(1_200);

/// How long a call waits for paths and answers: enough for two changes of site leader in a row.
pub(super) const PATIENCE: Span = Span::from_secs(6);

/// After this long a call does without a transit site whose leader is silent. One change of leader takes less.
const WAIT_FOR_TRANSIT: Span = Span(PATIENCE.0 / 2);

pub(super) const MOST_ROUTES: u8 = Trip::MOST_DENIALS;

/// How soon a call looks again for a path when there is none.
const NO_PATH_RETRY: Span = Span::from_millis(250);

/// A TURN call is not refused for capacity so soon. It may continue a call on another pair, which yields once it is silent.
const WAIT_FOR_YIELD: Span = Span::from_millis(800);

/// When a refused caller should try again. By then, calls that have ended have released their reservations.
const RETRY_AFTER: Span = Span::from_secs(5);

/// The state of a leg's reservation requests to the site leaders.
pub(super) struct RequestState {
    open: Option<Box<Open>>,
    turn: Turn,
    attempt: u32,
    first_try: Option<Instant>,
    silences: u8,
    /// The transit sites that left a new call's last request to them unanswered.
    silent: Vec<SiteId>,
    denials: u8,
    /// No request is sent before this time.
    pub not_before: Instant,
    last_try: LastTry,
}

/// The request that is made once more before a refusal.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LastTry {
    Unearned,
    /// The first route that was granted in part, and when the grants that were in its way will have been withdrawn.
    Due(Route, Instant),
    Made,
}

struct Open {
    request: ReservationRequest,
    /// Empty while a new call that was granted waits for word from the other edge.
    unanswered: Vec<SiteId>,
    /// Only the first of those has been asked.
    is_in_order: bool,
    sent: Instant,
    until: Instant,
}

/// A leg's place in its edge's [request window](super::request_window).
#[derive(Clone, Copy, PartialEq, Eq)]
enum Turn {
    Unwanted,
    Queued(Requester),
    Now,
}

impl RequestState {
    pub fn new(cx: &mut Context) -> Self {
        Self {
            open: None,
            turn: Turn::Unwanted,
            attempt: cx.roll() as u32,
            first_try: None,
            silences: 0,
            silent: Vec::new(),
            denials: 0,
            not_before: cx.now,
            last_try: LastTry::Unearned,
        }
    }

    pub fn deadline(&self, now: Instant) -> Instant {
        let wait = Some(self.not_before).filter(|&at| at > now);
        self.open.as_ref().map(|open| open.until).or(wait).unwrap_or(Instant::NEVER)
    }

    /// Whether a new request may be sent now.
    pub fn is_free(&mut self, cx: &mut Context) -> bool {
        self.is_idle(cx) && cx.now >= self.not_before
    }

    /// Whether no request is outstanding. One that has timed out is abandoned here.
    pub fn is_idle(&mut self, cx: &mut Context) -> bool {
        if let Some(open) = self.open.as_ref().filter(|open| cx.now >= open.until) {
            if open.request.stream.held.is_none() && !open.is_in_order {
                let Route { primary, backup } = open.request.route;
                let is_transit =
                    |site: &&SiteId| backup.iter().chain([&primary]).any(|it| it.transit().contains(site));
                self.silent.retain(|site| !open.unanswered.contains(site));
                self.silent.extend(open.unanswered.iter().filter(is_transit));
            }
            self.silences = self.silences.saturating_add(1);
            cx.edge_state.window.on_congestion();
            self.abandon(cx);
        }
        self.open.is_none()
    }

    /// The outstanding request, if every leader has granted it.
    fn granted(&self) -> Option<&Open> {
        self.open.as_deref().filter(|open| open.unanswered.is_empty())
    }

    /// The video that the outstanding request is for on the way back, if it is for both directions.
    pub fn back(&self) -> Option<VideoRate> {
        Some(self.open.as_ref()?.request.back?.video)
    }

    pub fn denials(&self) -> u8 {
        self.denials
    }

    /// Whether anything was denied since the last grant, or since it was last [forgiven](Self::forgive).
    pub fn was_denied(&self) -> bool {
        self.denials > 0
    }

    pub fn forgive(&mut self) {
        self.denials = 0;
    }

    /// Forgets the denials of an increase that is over.
    pub fn start_afresh(&mut self) {
        (self.denials, self.last_try) = (0, LastTry::Unearned);
    }

    pub fn abandon(&mut self, cx: &mut Context) {
        if let Some(request) = self.close(cx) {
            request.sites().into_iter().for_each(|site| cx.out.tell_leader(site, Signal::Withdraw(request)));
        }
    }

    fn close(&mut self, cx: &mut Context) -> Option<ReservationRequest> {
        let open = self.open.take()?;
        if open.request.requester != Requester::New {
            cx.edge_state.window.on_closed();
        }
        Some(open.request)
    }
}

impl CallLeg {
    /// Takes the next step towards admission. Party A's edge reserves both directions, and party
    /// B's follows its result.
    pub fn seek_admission(&mut self, cx: &mut Context) {
        self.review_inheritance(cx);
        // The other party may join long after the trouble is over. But a caller that is away may lack its link, so its
        // edge never looks again, and counts a loss against it only once the other party is there.
        let peer = self.contact.peer.filter(|_| self.contact.source != Source::Doubted);
        let (is_alone, is_away) = (peer.is_none(), self.pass.is_away(cx));
        match self.phase {
            _ if is_alone && is_away => {}
            Phase::Waiting if !is_alone && is_strained(cx) => self.enter(cx, Phase::EdgeFull),
            Phase::EdgeFull if is_alone && !is_full(cx, self.pass.leg, self.video()) => {
                self.enter(cx, Phase::Waiting)
            }
            _ => {}
        }
        if self.bar.take_if(|it| *it == Reason::Unreachable && cx.now < cx.view.current_until).is_some() {
            self.contact.changed(cx.now);
        }
        let Some(peer) = peer else { return };
        let is_compatible = self.is_compatible(cx);
        // A TURN server does not know what its call may inherit, and is told.
        let (is_turn, wanted) = (self.is_turn(cx), self.video());
        let wanted = if is_turn { self.pass.video_limit } else { wanted };
        match (self.phase, peer.stage) {
            (_, Stage::HungUp) => self.requests.abandon(cx),
            _ if is_compatible.is_none() => {}
            _ if is_compatible == Some(false) => self.refuse(cx, Reason::Incompatible),
            (_, Stage::Admitted(_)) if self.contact.is_hearsay() => self.requests.abandon(cx),
            (_, Stage::Admitted(route))
                if !(self.is_returning() || is_turn && self.inheritance.is_some()) =>
            {
                self.admit(cx, Reservation { route: route.reversed(), video: peer.peer_video.min(wanted) });
            }
            (_, Stage::Refused(refusal)) => self.refuse(cx, refusal.reason),
            _ if self.bar.is_some() => {}
            // A TURN server claims nothing until it has heard from the other.
            _ if self.inheritance.is_some() && self.contact.is_hearsay() && !is_turn => {
                self.requests.abandon(cx)
            }
            _ if let Some(Inheritance { own, far, .. }) = self.inheritance => {
                self.rates.far = if is_turn && !peer.is_admitted() { far } else { self.rates.far.min(far) };
                self.admit(cx, Reservation { video: own.video.min(wanted), ..own });
            }
            _ if self.pass.leg.party == Party::B && !self.is_returning() || self.pass.is_stray => {}
            (Phase::EdgeFull, _) | (_, Stage::EdgeFull) => self.refuse_for_capacity(cx),
            _ if self.way_in.is_full => self.refuse_for_capacity(cx),
            _ if self.settle_request(cx) => {}
            _ if self.requests.is_free(cx) => self.try_a_route(cx, self.trip(cx, peer.location.edge.site)),
            _ => {}
        }
    }

    /// Whether the other party has stayed in the call, while this one's reservation has ended. It asks for that anew.
    pub fn is_returning(&self) -> bool {
        let is_released = |peer: LegState| peer.is_admitted() && peer.peer_video == LegState::RELEASED;
        self.contact.peer.is_some_and(is_released) && !self.pass.is_stray
    }

    /// Its stage as the other edge is told it. That ignores a refusal only if its own party is admitted.
    pub fn shown_stage(&self) -> Stage {
        let stage = self.phase.shown();
        match (stage, self.bar) {
            (Stage::Waiting | Stage::EdgeFull, Some(reason)) => {
                Stage::Refused(Refusal { reason, retry_after: RETRY_AFTER })
            }
            (Stage::Waiting, None) if self.way_in.is_full => Stage::EdgeFull,
            _ => stage,
        }
    }

    fn try_a_route(&mut self, cx: &mut Context, trip: Trip) {
        let is_out_of_time = cx.now >= *self.requests.first_try.get_or_insert(cx.now) + PATIENCE;
        let (video, far) = (self.video(), Some(self.rates.far).filter(|_| !self.is_returning()));
        let route = if self.requests.denials >= MOST_ROUTES {
            Err(Reason::Capacity)
        } else {
            self.plan(cx, trip, video, far)
        };
        let (stream, back) = (Stream { video, held: None }, far.map(|video| Stream { video, held: None }));
        match route {
            Err(Reason::Capacity) if !is_out_of_time && self.try_in_order(cx, stream, back) => {}
            Err(Reason::Capacity) => self.refuse_for_capacity(cx),
            _ if is_out_of_time => self.refuse(cx, self.why_no_path(cx, trip)),
            Err(_) if self.is_too_slow_for_turn(cx, trip) => self.refuse(cx, self.why_no_path(cx, trip)),
            Err(_) => self.requests.not_before = cx.now + NO_PATH_RETRY,
            // The lease may have run out while the call rang, or waited for a leader.
            Ok(_) if cx.now >= cx.view.current_until => self.requests.not_before = cx.now + NO_PATH_RETRY,
            Ok(route) => self.request_as_new(cx, route, stream, back),
        }
    }

    /// The best route for a new call. A transit site whose leader has long been silent counts as down.
    fn plan(
        &self,
        cx: &Context,
        trip: Trip,
        video: VideoRate,
        far: Option<VideoRate>,
    ) -> Result<Route, Reason> {
        let planner = cx.view.planner_for(video.max(far.unwrap_or_default()));
        let is_full = cx.edge_state.shortages.of_request((video, far));
        let RequestState { silent, first_try, .. } = &self.requests;
        if silent.is_empty() || first_try.is_none_or(|at| cx.now < at + WAIT_FOR_TRANSIT) {
            return planner.route(trip, is_full);
        }
        let is_silent = |resource| matches!(resource, Resource::Site(site) if silent.contains(&site));
        if planner.route(trip, |it, _| is_silent(it)).is_ok() {
            return planner.route(trip, |it, backup_of| is_silent(it) || is_full(it, backup_of));
        }
        // There is no backup without that site. The leg asks for one again once it is admitted.
        let avoiding =
            planner.route(trip, |it, backup_of| backup_of.is_none() && (is_silent(it) || is_full(it, None)));
        avoiding.map(|route| Route { backup: None, ..route }).or_else(|_| planner.route(trip, is_full))
    }

    fn why_no_path(&self, cx: &Context, trip: Trip) -> Reason {
        let age = cx.view.planner().age_if_slow(trip).map(|age| age + self.call_deadline().extra());
        let age_ms = age.map(|age| age.0.div_ceil(1_000).try_into().unwrap_or(u16::MAX));
        age_ms.map_or(Reason::Unreachable, |age_ms| Reason::Slow { age_ms })
    }

    /// Whether a TURN call has a path, but a late one. Its last miles are not measured again while it waits, and its
    /// client is told of success if no refusal comes soon.
    fn is_too_slow_for_turn(&self, cx: &Context, trip: Trip) -> bool {
        self.is_turn(cx)
            && cx.view.planner_for(self.video()).any_path(Trip { admitted: true, ..trip }).is_some()
    }

    /// Makes the last try when no route is left, or waits to. Returns false if there is none to make.
    pub fn try_in_order(&mut self, cx: &mut Context, stream: Stream, back: Option<Stream>) -> bool {
        let LastTry::Due(route, at) = self.requests.last_try else { return false };
        if route.primary.sites().last() != self.contact.peer.map(|peer| peer.location.edge.site).as_ref() {
            return false;
        } else if cx.now < at {
            self.requests.not_before = at;
        } else {
            self.requests.last_try = LastTry::Made;
            self.send_request(cx, route, (stream, back), Requester::New, true);
        }
        true
    }

    /// What the planner needs to route this leg. Until it is admitted, a leg plans for both directions.
    pub fn trip(&self, cx: &Context, to: SiteId) -> Trip {
        self.trip_at(
            cx,
            to,
            self.route_state.map_or(self.video().max(self.rates.far), |route_state| route_state.video),
        )
    }

    pub fn trip_at(&self, cx: &Context, to: SiteId, video: VideoRate) -> Trip {
        let access =
            self.access_delay(cx) + self.contact.peer.map_or(Span::ZERO, |peer| peer.last_mile_delay);
        Trip {
            call: self.pass.leg.call,
            from: cx.view.me.site,
            to,
            admitted: self.route_state.is_some(),
            access,
            age_error: self.age_error(cx),
            // A key frame, and half of another that happens to be ahead of it.
            burst_bits: video.key_frame_bits() * 3 / 2,
            denials: self.requests.denials,
        }
        .within(self.call_deadline())
    }

    /// Requests a move of an admitted leg from the route that is `held` to `route`, at the same rate.
    pub fn request(&mut self, cx: &mut Context, route: Route, held: Route) {
        let Some(RouteState { video, is_reserved, .. }) = self.route_state else { return };
        let requester = if is_reserved { Requester::Settled } else { Requester::Stranded };
        let turn = std::mem::replace(&mut self.requests.turn, Turn::Queued(requester));
        if turn == Turn::Now
            || (turn != Turn::Queued(requester) && cx.edge_state.window.admit(self.id, requester))
        {
            self.requests.turn = Turn::Unwanted;
            let stream = Stream { video, held: Some(Reservation { route: held, video }) };
            self.send_request(cx, route, (stream, None), requester, false);
        }
    }

    /// The window has space for this leg's request, if it still wants to make one.
    pub fn take_turn(&mut self, cx: &mut Context) {
        self.requests.turn = Turn::Now;
        if matches!(self.phase, Phase::Admitted(_)) {
            self.steer(cx);
        }
        self.requests.turn = Turn::Unwanted;
    }

    /// Requests new bandwidth, for a new call or an increase. It has lower priority than all that is admitted.
    pub fn request_as_new(&mut self, cx: &mut Context, route: Route, stream: Stream, back: Option<Stream>) {
        self.send_request(cx, route, (stream, back), Requester::New, false);
    }

    fn send_request(
        &mut self,
        cx: &mut Context,
        route: Route,
        (stream, back): (Stream, Option<Stream>),
        requester: Requester,
        is_in_order: bool,
    ) {
        let (awaits_other_edge, requests) = (self.awaits_other_edge(), &mut self.requests);
        requests.attempt = requests.attempt.wrapping_add(1);
        let request = ReservationRequest {
            leg: self.pass.leg,
            attempt: requests.attempt,
            route,
            stream,
            back,
            requester,
        };
        let unanswered = request.sites();
        if unanswered.is_empty() && !awaits_other_edge {
            return self.on_grant(cx, &request);
        }
        let paths: Vec<_> = unanswered.iter().map(|&site| cx.view.path_to(site)).collect();
        let farthest = paths.iter().map(|path| cx.view.table.delay(path)).max().unwrap_or_default();
        let wait = LONGEST_WAIT.min(farthest * 2 + ANSWER_SLACK * (u64::from(requests.silences) + 1));
        let (asked, wait) =
            if is_in_order { (&unanswered[..1], LONGEST_WAIT) } else { (&unanswered[..], wait) };
        asked.iter().for_each(|&site| cx.out.tell_leader(site, Signal::ReservationRequest(request)));
        requests.open =
            Some(Box::new(Open { request, unanswered, is_in_order, sent: cx.now, until: cx.now + wait }));
        if requester != Requester::New {
            cx.edge_state.window.on_sent();
        }
    }

    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        from: SiteId,
        request: &ReservationRequest,
        is_granted: bool,
    ) {
        self.on_remote_access_answer(cx, request, is_granted);
        self.on_place_answer(cx, request, is_granted);
        self.on_way_in_answer(cx, request, is_granted);
        self.requests.silent.retain(|&site| site != from);
        let Some(open) = self.requests.open.as_mut().filter(|open| open.request == *request) else { return };
        let is_next = open.is_in_order && open.unanswered.first() == Some(&from);
        open.unanswered.retain(|&site| site != from);
        let path = cx.view.path_to(from);
        cx.edge_state
            .window
            .on_answer(cx.now - open.sent - cx.view.table.delay(&path) * 2, open.unanswered.is_empty());
        if self.prospect == Prospect::Homecoming && (!is_granted || open.unanswered.is_empty()) {
            self.prospect = Prospect::Unknown;
        }
        if !is_granted {
            let is_partial =
                request.requester == Requester::New && open.unanswered.len() + 1 < request.sites().len();
            if is_partial && self.requests.last_try == LastTry::Unearned {
                let wait = open.until - open.sent - ANSWER_SLACK / 2;
                self.requests.last_try = LastTry::Due(request.route, cx.now + wait);
            }
            self.requests.denials = self.requests.denials.saturating_add(1);
            self.requests.abandon(cx);
        } else if open.unanswered.is_empty() {
            self.settle_request(cx);
        } else if is_next {
            open.sent = cx.now;
            cx.out.tell_leader(open.unanswered[0], Signal::ReservationRequest(*request));
        }
    }

    fn awaits_other_edge(&self) -> bool {
        self.route_state.is_none() && self.contact.is_hearsay()
    }

    /// Acts on a request that every leader has granted. Returns false if there is none, or another is needed.
    fn settle_request(&mut self, cx: &mut Context) -> bool {
        let Some(&Open { request, until, .. }) = self.requests.granted() else { return false };
        // The answers took a round trip, in which the route may have failed or filled, or the lease have run out.
        let has_no_lease = self.route_state.is_none() && cx.now >= cx.view.current_until;
        if request.requester == Requester::New
            && (has_no_lease || !cx.view.planner().welcomes(&request.route.primary))
        {
            self.requests.abandon(cx);
            return false;
        }
        if !self.awaits_other_edge() {
            self.requests.close(cx);
            self.on_grant(cx, &request);
        } else if cx.now >= until {
            self.requests.abandon(cx);
            self.requests.start_afresh();
            (self.contact.source, self.requests.first_try) = (Source::Doubted, None);
        }
        true
    }

    fn on_grant(&mut self, cx: &mut Context, request: &ReservationRequest) {
        (self.requests.silences, self.requests.denials) = (0, 0);
        if self.route_state.is_none() {
            request.back.inspect(|back| self.rates.far = back.video);
            return self.admit(cx, request.reservation());
        }
        self.take_granted(cx, request.reservation());
        if request.requester == Requester::New {
            self.on_increase_granted(cx, request.route, request.back);
        }
    }

    /// Admits the leg. If the party wants more than was `granted`, the rest is requested as an increase.
    fn admit(&mut self, cx: &mut Context, granted: Reservation) {
        cx.out.events.extend(self.requests.first_try.map(|since| forward::Event::SetUp(cx.now - since)));
        self.requests.abandon(cx);
        (self.requests.last_try, self.inheritance) = (LastTry::Unearned, None);
        cx.out.counters.admitted += 1;
        self.rates.increase.take_if(|wanted| wanted.video <= granted.video);
        self.enter(cx, Phase::Admitted(granted.route));
        // The end of a call on another pair may have yet to let go of it.
        if self.is_turn(cx) {
            self.take_over(cx);
        }
        self.start_route(cx, granted);
        self.startup_copies = super::startup_copies::begin(cx, granted);
    }

    /// Refuses the call for lack of capacity, once the other party's edge has answered or the wait has timed out.
    ///
    /// An edge that the caller has left may have admitted the call. Once the other party's edge has answered this one,
    /// it has either reported that admission or will ignore the old edge.
    fn refuse_for_capacity(&mut self, cx: &mut Context) {
        if self.is_turn(cx) && cx.now < self.started + WAIT_FOR_YIELD {
            self.requests.not_before = self.started + WAIT_FOR_YIELD;
        } else if self.contact.is_known || cx.now >= *self.requests.first_try.get_or_insert(cx.now) + PATIENCE
        {
            self.refuse(cx, Reason::Capacity);
        }
    }

    fn refuse(&mut self, cx: &mut Context, reason: Reason) {
        self.requests.abandon(cx);
        cx.out.counters.refused += 1;
        cx.out.counters.refused_slow += u64::from(reason.age_ms().is_some());
        cx.out.note_trouble(cx.now, self.pass.leg, self.pass.user, Trouble::Refused(reason));
        self.enter(cx, Phase::Refusing(Refusal { reason, retry_after: RETRY_AFTER }));
    }
}
