//! The place that a caller who is away needs at its home site's relays, so that it can go there.
//!
//! A caller that has left home keeps the place that it had. One whose call began away never had one, so its edge asks
//! the home site's leader, and tells the caller to stay meanwhile. So it is for a browser that has forgotten its home.

use routing::{Load, Requester, ReservationRequest, Stream};
use trunk::Peer;
use wire::access::{Down, STAY_AWAY_FOR};
use wire::{Instant, Path, Route, SiteId, Span};

use super::remote_access::QUEUED;
use super::ticket::TicketContents;
use super::{CallLeg, Context, Edge};
use forward::flow::Access;
use forward::signal::Signal;

/// The least time between requests, and between repeats of the advice to stay.
const REPEAT: Span = Span(STAY_AWAY_FOR.0 / 4);

/// A browser gives up a candidate after 15 s. So one that has not been heard at home for longer will not go there.
pub(super) const FORGOTTEN: Span = Span::from_secs(20);

pub(super) struct PlaceAtHome {
    tenure: Tenure,
    /// What is kept of the home site's relays.
    kept: Load,
    request: Option<ReservationRequest>,
    next_request: Instant,
    /// When the advice to stay is next due, if the caller has been given it.
    next_advice: Option<Instant>,
    /// When it may next be told to go home.
    next_send_off: Instant,
    /// When the caller was last heard at home, or could not have been.
    wanted_at: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Tenure {
    Awaited,
    Denied,
    /// One grant is not enough. The place of a caller that is on its way home seems free for a moment.
    SeenFree,
    Kept,
}

impl PlaceAtHome {
    pub fn new(now: Instant, home: SiteId, admission: Option<&TicketContents>) -> Self {
        let was_home = admission.is_some_and(|it| it.history.moves.iter().any(|it| it.edge.site == home));
        let tenure = if was_home { Tenure::Kept } else { Tenure::Awaited };
        Self {
            tenure,
            kept: Load::default(),
            request: None,
            next_request: now,
            next_advice: None,
            next_send_off: now,
            wanted_at: now,
        }
    }

    /// Stops keeping it.
    pub fn give_up(self, cx: &mut Context, home: SiteId) {
        if self.kept != Load::default() {
            cx.edge_state.local_reservations.keep_at_home(home, self.kept, Load::default());
        }
    }
}

impl Edge {
    /// The site's leader finds too little capacity for the calls that are admitted.
    pub fn on_crowded(&mut self, now: Instant) {
        if std::mem::replace(&mut self.edge_state.crowded_until, now + routing::REFRESH * 2) <= now {
            self.wake(now, |call_leg| call_leg.remote_access.is_some());
        }
    }
}

impl CallLeg {
    /// Keeps the caller's place at its home site, if it has one. A route by that site has it already.
    pub fn keep_place_at_home(&mut self, cx: &mut Context) {
        let ([home, far_home], mut load) = (self.pass.homes, Load::default());
        let Some(place) = self.remote_access.as_mut().map(|it| &mut it.place) else { return };
        // A site that is dark admits nobody, and its leader would not hear.
        let is_kept = cx.view.signal_paths().cost_to(home).is_some() && place.tenure == Tenure::Kept;
        if let Some(held) =
            self.refreshed.filter(|held| is_kept && !held.route.primary.sites().contains(&home))
        {
            load = Load::of(held.video);
            load.adjust(Load::of(self.rates.far), (far_home != home).into());
        }
        let old = std::mem::replace(&mut place.kept, load);
        if old != load {
            cx.edge_state.local_reservations.keep_at_home(home, old, load);
        }
    }

    /// Asks for a place that the caller lacks, and keeps it away until it has one. Gives up one that it will not take.
    pub fn seek_place_at_home(&mut self, cx: &mut Context) {
        let (leg, home) = (self.pass.leg, self.pass.homes[0]);
        let place = self.remote_access.as_mut().map(|it| &mut it.place);
        let Some((place, route_state)) = place.zip(self.route_state) else { return };
        let is_up = cx.view.signal_paths().cost_to(home).is_some();
        let is_wanted = match cx.flows.has_access(self.id, Access::Ice) {
            true => cx.webrtc.agent.is_heard_at_home(cx.now, leg),
            false => !cx.flows.has_access(self.id, Access::Turn),
        };
        if is_wanted || !is_up {
            place.wanted_at = cx.now;
        } else if cx.now >= place.wanted_at + FORGOTTEN {
            place.tenure = Tenure::Awaited;
        }

        let by_home = route_state.held(cx.view.me.site).route.primary.sites().contains(&home);
        let lacks_place = place.tenure != Tenure::Kept && !by_home;
        if lacks_place && is_up && is_wanted && cx.now >= place.next_request {
            let [stream, back] =
                [route_state.video, self.rates.far].map(|video| Stream { video, held: None });
            let (route, attempt) = (Route { primary: Path::at(home), backup: None }, cx.roll() as u32);
            let request = ReservationRequest {
                leg,
                attempt,
                route,
                stream,
                back: Some(back),
                requester: Requester::New,
            };
            (place.request, place.next_request) = (Some(request), cx.now + REPEAT);
            cx.out.tell_leader(home, Signal::ReservationRequest(request));
        }

        // A caller's idle session can't show that its home is still losing packets.
        let (here, table) = (cx.view.me.site, &cx.view.table);
        let is_sound = is_up && !table.said(here, home).is_lossy() && !table.said(home, here).is_lossy();
        let is_in_the_way = !lacks_place && cx.now < cx.edge_state.crowded_until;
        if is_in_the_way && is_sound && cx.now >= place.next_send_off {
            place.next_send_off = cx.now + REPEAT;
            cx.out.tell_caller(self.id, Down::GoHome);
        }

        // A call that suffers here does not wait for an answer, and one that is hardly heard does not heed it.
        let access = cx.neighbours.endpoint.quality(Peer::Access(self.id));
        let suffers = route_state.is_video_shed || access.is_some_and(|it| it.queueing_delay >= QUEUED);
        let may_go = route_state.is_late || (suffers && place.tenure != Tenure::Denied);
        if !lacks_place || may_go {
            place.next_advice.take().inspect(|_| cx.out.tell_caller(self.id, Down::StayAway(false)));
        } else if place.next_advice.is_none_or(|at| cx.now >= at) {
            place.next_advice = Some(cx.now + REPEAT);
            cx.out.tell_caller(self.id, Down::StayAway(true));
        }
    }

    pub fn on_place_answer(&mut self, cx: &mut Context, request: &ReservationRequest, is_granted: bool) {
        let Some(place) = self.remote_access.as_mut().map(|it| &mut it.place) else { return };
        let Some(request) = place.request.take_if(|it| it == request) else { return };
        place.tenure = match place.tenure {
            _ if !is_granted => Tenure::Denied,
            Tenure::SeenFree => {
                for leg in [request.leg, request.leg.other()] {
                    cx.edge_state.local_reservations.settle(leg, request.reservation());
                }
                Tenure::Kept
            }
            _ => {
                cx.out.tell_leader(self.pass.homes[0], Signal::Withdraw(request));
                Tenure::SeenFree
            }
        };
    }
}
