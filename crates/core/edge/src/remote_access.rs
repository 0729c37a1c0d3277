//! Bandwidth reservation for a caller that is attached away from its home site.
//!
//! Its access leg then crosses the link between the two sites, where nothing was reserved for it. So the edge requests
//! bandwidth on that link from this site's leader. Without it a new call is refused, and an admitted one keeps its
//! audio but only minimum video, so that a dark site's callers don't congest the link.

use routing::{Requester, Reservation, ReservationRequest, Stream};
use trunk::{AccessId, Peer};
use wire::access::FAR_FALLBACK_SITE;
use wire::{Instant, Path, Route, Span, VideoRate};

use super::pass::Pass;
use super::phase::Phase;
use super::place_at_home::PlaceAtHome;
use super::ticket::TicketContents;
use super::{CallLeg, Context};
use forward::signal::Signal;

/// How soon a request is repeated, whether it was denied or not answered.
const REQUEST_AGAIN: Span = Span::from_secs(1);

/// Video is given up for `GIVEN_UP` when the queueing delay to the caller reaches `QUEUED`. The ledger alone is not
/// enough, since it counts neither the direction from the caller nor the extra traffic of a failure.
pub(super) const QUEUED: Span = Span::from_millis(70);
const GIVEN_UP: Span = Span::from_secs(3);

/// How often the queueing delay is checked.
const WATCH: Span = Span::from_millis(150);

/// How long low-priority requests wait, so that the others are granted first. They are those of new calls, of video
/// from a distant site, and of callers that would together overload the link.
const GIVING_WAY: Span = Span::from_millis(400);

pub(super) struct RemoteAccess {
    /// The request is for one direction of the link only, since the leader of the other site may be dead. It stands for
    /// both directions, at the greater of their rates.
    request: ReservationRequest,
    tenure: Tenure,
    /// The request for a higher rate than was granted, and whether it has been denied.
    growth: Option<(ReservationRequest, bool)>,
    next_request: Instant,
    pub place: PlaceAtHome,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Tenure {
    Awaited,
    Granted,
    /// The leg goes on with audio and minimum video, and reserves bandwidth for that even if the link is full.
    Denied,
}

impl Tenure {
    fn held(self, wanted: Reservation) -> Option<Reservation> {
        match self {
            Self::Awaited => None,
            Self::Granted => Some(wanted),
            Self::Denied => Some(Reservation { video: wanted.video.min(VideoRate::LEAST), ..wanted }),
        }
    }
}

impl RemoteAccess {
    /// What it holds of the link.
    pub fn held(&self) -> Option<Reservation> {
        self.tenure.held(self.request.reservation())
    }

    /// Notes that an admitted call's media has been crossing the link all along. Its request then gives way to none.
    pub fn note_use(&mut self, now: Instant) {
        (self.request.requester, self.next_request) = (Requester::Stranded, now);
    }

    /// The request for `video`, in exchange for what it holds.
    fn request_for(&self, video: VideoRate) -> ReservationRequest {
        ReservationRequest {
            stream: Stream { video, held: self.held().or(self.request.stream.held) },
            ..self.request
        }
    }

    /// Changes the rate in place.
    fn resize(&mut self, cx: &mut Context, video: VideoRate) {
        let old = self.held();
        (self.request.stream.video, self.growth) = (video, None);
        if self.held() != old {
            cx.edge_state.local_reservations.replace_at(cx.view.me.site, self.request.leg, old, self.held());
        }
    }

    pub fn needed(
        cx: &mut Context,
        id: AccessId,
        pass: &Pass,
        video: VideoRate,
        admission: Option<&TicketContents>,
    ) -> Option<Box<Self>> {
        let (here, home) = (cx.view.me.site, pass.homes[0]);
        let crosses_a_link =
            pass.is_away(cx) && !pass.is_stray && cx.view.directory.sites.contains_key(&home);
        // Where the two sites have no link, the caller comes some other way, on which nothing can be reserved.
        let primary = if cx.view.directory.has_link(here, home) {
            Path::new([here, home])
        } else {
            Some(Path::at(here))
        };
        let primary = primary.filter(|_| crosses_a_link)?;
        let (route, held) =
            (Route { primary, backup: None }, Route { primary: Path::at(home), backup: None });
        let stream = Stream { video, held: Some(Reservation { route: held, video: VideoRate::MOST }) };
        let requester = if admission.is_some() { Requester::Stranded } else { Requester::New };
        let is_far =
            cx.neighbours.endpoint.quality(Peer::Access(id)).is_some_and(|it| it.rtt > FAR_FALLBACK_SITE);
        let gives_way = admission.is_none_or(|it| it.is_fallback_site_narrow || (is_far && video.is_some()));
        let next_request = if gives_way { cx.now + GIVING_WAY } else { cx.now };
        let attempt = ReservationRequest::REMOTE_ACCESS;
        let request = ReservationRequest { leg: pass.leg, attempt, route, stream, back: None, requester };
        let place = PlaceAtHome::new(cx.now, home, admission);
        Some(Box::new(Self { request, tenure: Tenure::Awaited, growth: None, next_request, place }))
    }
}

impl CallLeg {
    /// Requests bandwidth on the link to the home site when that is due, or gives up video if the link is congested.
    pub fn seek_remote_access(&mut self, cx: &mut Context) {
        self.resize_remote_access(cx);
        let has_moved = self.refresh_from == Instant::NEVER;
        let Some(remote_access) = self.remote_access.as_mut().filter(|_| !has_moved) else { return };
        let access = cx.neighbours.endpoint.quality(Peer::Access(self.id));
        if remote_access.request.video().is_some()
            && access.is_some_and(|it| it.queueing_delay >= QUEUED)
            && self.route_state.is_some()
        {
            remote_access.next_request = cx.now + GIVEN_UP;
            self.reserve_remote_access(cx, Tenure::Denied);
        } else if remote_access.tenure == Tenure::Awaited
            && cx.now < remote_access.next_request
            && self.route_state.is_some()
        {
            self.reserve_remote_access(cx, Tenure::Denied);
        } else if remote_access.tenure != Tenure::Granted && cx.now >= remote_access.next_request {
            remote_access.next_request = cx.now + REQUEST_AGAIN;
            // It offers nothing in exchange: the leader never granted what it holds, and may not have counted that yet.
            cx.out.tell_leader(cx.view.me.site, Signal::ReservationRequest(remote_access.request));
        } else if let Some((request, _)) =
            remote_access.growth.filter(|_| cx.now >= remote_access.next_request)
        {
            remote_access.next_request = cx.now + REQUEST_AGAIN;
            cx.out.tell_leader(cx.view.me.site, Signal::ReservationRequest(request));
        }
    }

    /// Follows the parties' rates. An admitted call keeps what it was granted while it asks for more.
    fn resize_remote_access(&mut self, cx: &mut Context) {
        let (video, increases) = (self.call_video(), self.increases());
        let Some(remote_access) = &mut self.remote_access else { return };
        let (sized, wanted) =
            (remote_access.request.video(), increases.into_iter().flatten().fold(video, Ord::max));
        if remote_access.tenure != Tenure::Granted || self.route_state.is_none() {
            if sized != video {
                if self.route_state.is_none() {
                    self.reserve_remote_access(cx, Tenure::Awaited);
                }
                if let Some(remote_access) = &mut self.remote_access {
                    remote_access.resize(cx, video);
                    remote_access.next_request = cx.now;
                }
            }
        } else if wanted <= sized {
            remote_access.resize(cx, wanted);
        } else if remote_access.growth.is_none_or(|(request, _)| request.video() != wanted) {
            let requester = if wanted > video { Requester::New } else { Requester::Stranded };
            let request = ReservationRequest { requester, ..remote_access.request_for(wanted) };
            (remote_access.growth, remote_access.next_request) = (Some((request, false)), cx.now);
        }
    }

    pub fn on_remote_access_answer(
        &mut self,
        cx: &mut Context,
        request: &ReservationRequest,
        is_granted: bool,
    ) {
        let is_ours = |it: &&mut RemoteAccess| {
            (it.request.attempt, it.request.route) == (request.attempt, request.route)
        };
        let Some(remote_access) = self.remote_access.as_deref_mut().filter(is_ours) else { return };
        if let Some((_, is_denied)) = remote_access.growth.as_mut().filter(|it| it.0 == *request) {
            *is_denied = true;
            if is_granted {
                remote_access.resize(cx, request.video());
            }
            return;
        } else if remote_access.tenure == Tenure::Granted || remote_access.request.video() != request.video()
        {
            return;
        }
        if !is_granted && self.phase == Phase::Waiting {
            return self.enter(cx, Phase::EdgeFull);
        }
        self.reserve_remote_access(
            cx,
            if is_granted || !request.video().is_some() { Tenure::Granted } else { Tenure::Denied },
        );
    }

    /// The time of the next request, if this is a new call that still waits for bandwidth on the link to its home site.
    pub fn awaits_remote_access(&self) -> Option<Instant> {
        let remote_access = self.remote_access.as_ref().filter(|it| it.tenure == Tenure::Awaited)?;
        (self.phase == Phase::Waiting).then_some(remote_access.next_request)
    }

    pub fn postpone_remote_access(&mut self, until: Instant) {
        self.remote_access.iter_mut().for_each(|remote_access| remote_access.next_request = until);
    }

    /// When the queueing delay to the caller should next be checked.
    pub fn remote_access_deadline(&self, now: Instant) -> Instant {
        let has_video = self
            .remote_access
            .as_ref()
            .is_some_and(|it| it.tenure == Tenure::Granted && it.request.video().is_some());
        if has_video { now + WATCH } else { Instant::NEVER }
    }

    /// Whether the link to the caller has no capacity for its video.
    pub fn is_remote_access_denied(&self) -> bool {
        self.remote_access.as_ref().is_some_and(|remote_access| remote_access.tenure == Tenure::Denied)
    }

    /// The rate that the link to the caller has been granted, and whether more was denied, if the caller is away.
    pub fn remote_link(&self) -> Option<(VideoRate, bool)> {
        self.remote_access.as_ref().map(|it| match it.tenure {
            Tenure::Granted => (it.request.video(), it.growth.is_some_and(|(_, is_denied)| is_denied)),
            tenure => (VideoRate::NONE, tenure == Tenure::Denied),
        })
    }

    /// That rate, if the other party has reserved more than the link can have. Its edge may not have known of the link.
    pub fn remote_access_limit(&self) -> Option<VideoRate> {
        let (granted, is_denied) = self.remote_link()?;
        (is_denied && granted < self.rates.far).then_some(granted.max(VideoRate::LEAST))
    }

    /// Gives the link up, for a caller that has another edge. If that is at its home, its route needs the same link.
    pub fn release_remote_access(&mut self, cx: &mut Context) {
        self.reserve_remote_access(cx, Tenure::Awaited);
        self.postpone_remote_access(cx.now);
    }

    pub fn end_remote_access(&mut self, cx: &mut Context) {
        self.release_remote_access(cx);
        if let Some(remote_access) = self.remote_access.take() {
            remote_access.place.give_up(cx, self.pass.homes[0]);
        }
        self.claim_way_in(cx);
        self.way_in = Default::default();
    }

    /// The one place where a tenure changes, so that the local reservations and the port always match it.
    fn reserve_remote_access(&mut self, cx: &mut Context, tenure: Tenure) {
        let Some(remote_access) = self.remote_access.as_mut().filter(|it| it.tenure != tenure) else {
            return;
        };
        let (leg, wanted) = (remote_access.request.leg, remote_access.request.reservation());
        let before = std::mem::replace(&mut remote_access.tenure, tenure);
        remote_access.growth = None;
        // The media crosses the link to the home site, but none of its relays.
        let (old, new) = (before.held(wanted), tenure.held(wanted));
        cx.edge_state.local_reservations.replace_at(cx.view.me.site, leg, old, new);
        if let Some(flow) = cx.flows.get_mut(&leg) {
            flow.is_thinned = tenure == Tenure::Denied;
        }
    }
}
