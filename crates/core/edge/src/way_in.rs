//! The link by which the media of a caller that is away from home comes to its edge.
//!
//! [Remote access](super::remote_access) asks only this site's leader, whose ledger has the other direction. So a new call,
//! or an increase, also asks the leader at its home, and claims what that grants. A call that rings gives its claim up, and
//! asks again when the other party joins. That leader may be dead, so silence means yes.

use routing::{Requester, Reservation, ReservationRequest, Resource, Stream};
use wire::{Instant, Path, Route, Span, VideoRate};

use super::phase::Phase;
use super::{CallLeg, Context};
use forward::signal::Signal;

/// How long an answer is awaited, beyond the link's round trip.
const ANSWER_SLACK: Span = Span::from_millis(120);

/// How long a denial stands, and how long a call that rings keeps a grant.
const GOOD_FOR: Span = Span::from_secs(1);

#[derive(Default)]
pub(super) struct WayIn {
    /// The request that has no answer yet, and until when it is awaited.
    open: Option<Box<(ReservationRequest, Instant)>>,
    /// The rate of the last request that was answered, and until when that answer is good.
    answered: Option<(VideoRate, Instant)>,
    /// What was granted for an admission or an increase that has yet to be decided.
    granted: Option<VideoRate>,
    pub is_full: bool,
    /// What the leg keeps new calls from.
    claimed: Option<VideoRate>,
}

impl WayIn {
    pub fn deadline(&self) -> Instant {
        self.open.as_ref().map_or(Instant::NEVER, |open| open.1)
    }
}

impl CallLeg {
    /// Asks for room on the link, if that is needed. Returns until when a new call must wait for the answer.
    pub fn check_way_in(&mut self, cx: &mut Context) -> Option<Instant> {
        self.remote_access.as_ref()?;
        if let Some(open) = self.way_in.open.take_if(|open| cx.now >= open.1) {
            self.note_way_in(cx, open.0.video(), true);
        }
        let (wanted, way_in) = (self.wanted_on_way_in(), &mut self.way_in);
        let rings = self.contact.peer.is_none() && way_in.answered.is_some_and(|(_, until)| cx.now >= until);
        way_in.granted = way_in.granted.min(wanted).filter(|_| !rings);
        let is_answered =
            way_in.answered.is_some_and(|(video, until)| Some(video) == wanted && cx.now < until);
        let is_due =
            way_in.granted < wanted && way_in.open.is_none() && !rings && !(way_in.is_full && is_answered);
        if !cx.view.table.link(self.pass.homes[0], cx.view.me.site).works() {
            (way_in.granted, way_in.is_full) = (wanted, false);
        } else if let Some(video) = wanted.filter(|_| is_due) {
            self.request_way_in(cx, video);
        }
        self.claim_way_in(cx);
        self.way_in
            .open
            .as_ref()
            .map(|open| open.1)
            .filter(|_| wanted.is_some() && self.route_state.is_none())
    }

    /// Whether the link has room for an increase to `video`, unless the answer is awaited.
    pub fn fits_way_in(&self, video: VideoRate) -> Option<bool> {
        let fits = self.remote_access.is_none() || self.way_in.granted >= Some(video);
        (fits || self.way_in.is_full && self.way_in.open.is_none()).then_some(fits)
    }

    /// The rate of a new call, or of an increase.
    fn wanted_on_way_in(&self) -> Option<VideoRate> {
        let is_new = self.phase == Phase::Waiting
            && self.inheritance.is_none()
            && (self.contact.peer.is_none_or(|peer| !peer.is_admitted()) || self.is_returning());
        if is_new { Some(self.video()) } else { self.increases()[0] }
    }

    fn request_way_in(&mut self, cx: &mut Context, video: VideoRate) {
        let (here, home) = (cx.view.me.site, self.pass.homes[0]);
        let Some(link) = Path::new([home, here]) else { return };
        let [route, at_home] = [link, Path::at(home)].map(|primary| Route { primary, backup: None });
        let held = match self.route_state {
            Some(route_state) => Reservation { route, video: route_state.video },
            // The media crosses none of its home's relays.
            None => Reservation { route: at_home, video: VideoRate::MOST },
        };
        let (leg, attempt) = (self.pass.leg, ReservationRequest::REMOTE_ACCESS);
        let stream = Stream { video, held: Some(held) };
        let request =
            ReservationRequest { leg, attempt, route, stream, back: None, requester: Requester::New };
        cx.out.tell_leader(home, Signal::ReservationRequest(request));
        let until = cx.now + cx.view.table.link(home, here).delay() * 2 + ANSWER_SLACK;
        self.way_in.open = Some(Box::new((request, until)));
    }

    /// Takes the answer. The claim replaces a grant, which would be in the way of the leg's own route when it goes home.
    pub fn on_way_in_answer(&mut self, cx: &mut Context, request: &ReservationRequest, is_granted: bool) {
        if self.way_in.open.take_if(|open| open.0 == *request).is_some() {
            if is_granted {
                cx.edge_state.local_reservations.settle_at(self.pass.homes[0], request.leg);
            }
            self.note_way_in(cx, request.video(), is_granted);
        }
    }

    fn note_way_in(&mut self, cx: &Context, video: VideoRate, is_granted: bool) {
        (self.way_in.answered, self.way_in.granted) =
            (Some((video, cx.now + GOOD_FOR)), is_granted.then_some(video));
        if std::mem::replace(&mut self.way_in.is_full, !is_granted) == is_granted {
            self.contact.changed(cx.now);
        }
    }

    /// Keeps new calls from what the leg sends over the link, or was granted. Its way back may have part of that already.
    pub fn claim_way_in(&mut self, cx: &mut Context) {
        let (here, home) = (cx.view.me.site, self.pass.homes[0]);
        let link = [Resource::Link(home, here)];
        let sent = self.route_state.and(self.refreshed).map(|_| self.video());
        let is_crossed = self.remote_access.is_some() && cx.view.table.link(home, here).works();
        let claim = sent.max(self.way_in.granted).filter(|_| is_crossed);
        let claim = claim.filter(|_| claim > sent || !self.way_back.claims(link[0]));
        let before = std::mem::replace(&mut self.way_in.claimed, claim);
        for (video, sign) in [(before, -1), (claim, 1)].into_iter().filter(|_| before != claim) {
            video.into_iter().for_each(|video| cx.edge_state.local_reservations.claim(&link, video, sign));
        }
    }
}
