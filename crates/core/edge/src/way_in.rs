//! The link by which the media of a caller that begins away from home comes to its edge.
//!
//! [Remote access](super::remote_access) asks only this site's leader, whose ledger has the other direction. So a new call
//! also asks the leader at its home, and asks again when the other party joins, since it may have rung for minutes. That
//! leader may be dead, so silence means yes.

use routing::{Requester, Reservation, ReservationRequest, Resource, Stream};
use wire::{Instant, Path, Route, Span, VideoRate};

use super::phase::Phase;
use super::{CallLeg, Context};
use forward::signal::Signal;

/// How long an answer is awaited, beyond the link's round trip.
const ANSWER_SLACK: Span = Span::from_millis(120);

/// How long an answer is good.
const GOOD_FOR: Span = Span::from_secs(1);

#[derive(Default)]
pub(super) struct WayIn {
    /// The request that has no answer yet, and until when it is awaited.
    open: Option<Box<(ReservationRequest, Instant)>>,
    /// When to ask again, if it has ever asked.
    good_until: Option<Instant>,
    pub is_full: bool,
    /// What the admitted leg keeps new calls from.
    claimed: Option<VideoRate>,
}

impl CallLeg {
    /// Asks whether the link has room, if a new call needs to know. Returns until when it must wait for the answer.
    pub fn check_way_in(&mut self, cx: &mut Context) -> Option<Instant> {
        let (here, home) = (cx.view.me.site, self.pass.homes[0]);
        let is_new = self.phase == Phase::Waiting
            && self.inheritance.is_none()
            && (self.contact.peer.is_none_or(|peer| !peer.is_admitted()) || self.is_returning());
        if !is_new || self.remote_access.is_none() {
            return None;
        }
        if self.way_in.open.take_if(|open| cx.now >= open.1).is_some() {
            self.note_way_in(cx, false);
        }
        let is_due =
            self.way_in.good_until.is_none_or(|until| cx.now >= until && self.contact.peer.is_some());
        let link = cx.view.table.link(home, here);
        if !link.works() {
            self.way_in.is_full = false;
        } else if is_due && self.way_in.open.is_none() {
            let [route, held] =
                [Path::new([home, here])?, Path::at(home)].map(|primary| Route { primary, backup: None });
            // The media crosses none of its home's relays.
            let stream = Stream {
                video: self.video(),
                held: Some(Reservation { route: held, video: VideoRate::MOST }),
            };
            let (leg, attempt) = (self.pass.leg, ReservationRequest::REMOTE_ACCESS);
            let request =
                ReservationRequest { leg, attempt, route, stream, back: None, requester: Requester::New };
            cx.out.tell_leader(home, Signal::ReservationRequest(request));
            self.way_in.open = Some(Box::new((request, cx.now + link.delay() * 2 + ANSWER_SLACK)));
        }
        self.way_in.open.as_ref().map(|open| open.1)
    }

    /// Takes the answer. A grant is given back, or it would be in the way of the leg's own route when it goes home.
    pub fn on_way_in_answer(&mut self, cx: &mut Context, request: &ReservationRequest, is_granted: bool) {
        if self.way_in.open.take_if(|open| open.0 == *request).is_some() {
            if is_granted {
                cx.out.tell_leader(self.pass.homes[0], Signal::Withdraw(*request));
            }
            self.note_way_in(cx, !is_granted);
        }
    }

    fn note_way_in(&mut self, cx: &Context, is_full: bool) {
        self.way_in.good_until = Some(cx.now + GOOD_FOR);
        if std::mem::replace(&mut self.way_in.is_full, is_full) != is_full {
            self.contact.changed(cx.now);
        }
    }

    /// Keeps new calls from what a leg that was admitted here sends over the link.
    pub fn claim_way_in(&mut self, cx: &mut Context) {
        let claim = self.route_state.filter(|_| self.way_in.good_until.is_some()).map(|it| it.video);
        let before = std::mem::replace(&mut self.way_in.claimed, claim);
        let link = [Resource::Link(self.pass.homes[0], cx.view.me.site)];
        for (video, sign) in [(before, -1), (claim, 1)].into_iter().filter(|_| before != claim) {
            video.into_iter().for_each(|video| cx.edge_state.local_reservations.claim(&link, video, sign));
        }
    }
}
