//! Moving an admitted call by choice. Its edge asks the next one for room, which that then keeps for it.
//!
//! The ICE agent chooses whom to ask for a WebRTC party, and [`super::drain`] for any other.

use std::collections::BTreeMap;

use routing::Trip;
use wire::access::Down;
use wire::{CallId, Instant, Leg, Rate, RelayId, SiteId, Span, VideoRate};

use super::{CallLeg, ClientSession, Context, Edge, balance};
use forward::flow::Access;
use forward::load::Motive;
use forward::parts::Parts;
use forward::signal::{Audit, Signal};

/// A call moves to another site only over links that carry less than this share of their capacity. It has no reservation
/// there until it arrives, and link state lacks the calls that have only just moved.
const MOST_LOAD: f32 = 0.6;

/// How long bandwidth is kept for a call that is about to come.
const INVITED_FOR: Span = Span::from_secs(1);

/// The calls that were told that this edge has room for them.
#[derive(Default)]
pub(super) struct Invitations {
    /// What is still kept for each, and until when.
    calls: BTreeMap<CallId, (Rate, Instant)>,
    pub kept: Rate,
}

impl Invitations {
    fn invite(&mut self, now: Instant, call: CallId, rate: Rate) {
        self.redeem(call);
        self.calls.insert(call, (rate, now + INVITED_FOR));
        self.kept += rate;
    }

    /// Stops keeping bandwidth for `call`, and says whether it was invited.
    fn redeem(&mut self, call: CallId) -> bool {
        self.calls.get_mut(&call).map(|(rate, _)| self.kept -= std::mem::take(rate)).is_some()
    }

    fn kept_for(&self, call: CallId) -> Rate {
        self.calls.get(&call).map_or(Rate::ZERO, |&(rate, _)| rate)
    }

    pub fn expire(&mut self, now: Instant) {
        for (_, (rate, _)) in self.calls.extract_if(.., |_, &mut (_, until)| now >= until) {
            self.kept -= rate;
        }
    }
}

impl Edge {
    /// Asks a `successor` of a WebRTC party for room.
    pub fn ask_for_room(&mut self, now: Instant, parts: &mut Parts, leg: Leg, successor: RelayId) {
        let Some(id) = parts.flows.session_of(leg) else { return };
        self.with(now, parts, id, |client, cx| {
            client.call_leg.iter().for_each(|it| it.ask_for_room(cx, successor));
        });
    }

    /// Answers the `edge` of a caller that has a session here, or a page that has asked for a standby, if there is room.
    pub fn on_room_wanted(
        &mut self,
        now: Instant,
        parts: &mut Parts,
        edge: RelayId,
        (leg, video): (Leg, VideoRate),
    ) {
        let session = parts.flows.session_of(leg);
        let pass = session.and_then(|id| self.with(now, parts, id, |client, _| client.pass));
        let Some((homes, limit)) = pass
            .map(|it| (it.homes, it.video_limit))
            .or_else(|| parts.webrtc.agent.stands_by_for(leg).map(|it| (it.homes, it.video_limit)))
            .filter(|_| !parts.view.is_drained())
        else {
            return;
        };
        let cx = &mut Context::new(now, parts, &mut self.edge_state);
        // Two parties that share an edge take as much of it as one whose other party is elsewhere.
        let (load, wanted) = (&cx.edge_state.load, balance::price(cx, video) * 2);
        let is_joining = cx.flows.get(&leg.other()).is_some_and(|flow| flow.meter.is_some());
        let others = load.staying() - load.invitations.kept_for(leg.call);
        let fits = is_joining || others + wanted <= cx.view.bandwidth_model.each;
        if fits
            && cx.edge_state.draining_since.is_none()
            && ClientSession::claim_room_for(cx, (leg, homes), video.min(limit), Motive::Choice)
        {
            let kept = if is_joining { Rate::ZERO } else { wanted };
            cx.edge_state.load.invitations.invite(now, leg.call, kept);
            cx.out.tell(edge, Signal::Audit(Audit::HasRoom(leg)));
        }
    }

    /// Tells the caller to move, since its `successor` has room. The other party goes with it, if it is here for the same reason.
    pub fn on_room(&mut self, now: Instant, parts: &mut Parts, successor: RelayId, leg: Leg) {
        let Some(id) = parts.flows.session_of(leg) else { return };
        if !parts.flows.has_access(id, Access::Ice) {
            if parts.view.is_drained() {
                self.with(now, parts, id, |client, cx| client.send_away(cx));
            }
            return;
        }
        let mut home = None;
        for id in [id].into_iter().chain(parts.flows.session_of(leg.other())) {
            self.with_call_leg(now, parts, id, |call_leg, cx| {
                if *home.get_or_insert(call_leg.pass.homes[0]) == call_leg.pass.homes[0]
                    && !call_leg.is_moving(now)
                {
                    call_leg.move_to(cx, successor, call_leg.load.reserved());
                }
            });
        }
    }
}

impl CallLeg {
    /// Asks `successor` for room, if the call would work from there.
    pub fn ask_for_room(&self, cx: &mut Context, successor: RelayId) {
        if self.route_state.is_some() && self.fits_at(cx, successor.site) {
            cx.out.tell(successor, Signal::Audit(Audit::WantsRoom(self.pass.leg, self.call_video())));
        }
    }

    /// Whether this edge has kept a place for a leg that has just come.
    pub fn has_place(&self, cx: &mut Context) -> bool {
        cx.edge_state.load.invitations.redeem(self.pass.leg.call) || self.is_back_at_once(cx)
    }

    /// Tells the caller to move to another `edge`, where it will add so much `load`.
    pub fn move_to(&mut self, cx: &mut Context, edge: RelayId, load: Rate) {
        self.note_leaving(cx, edge, load);
        cx.out.tell_caller(self.id, Down::Prefer(edge));
    }

    /// Whether the call would be usable from an edge at `site`, and the links to and from there have room. A party may
    /// always go back to the home that its credential names, since it has a claim on the way from there.
    fn fits_at(&self, cx: &Context, site: SiteId) -> bool {
        let (here, home) = (cx.view.me.site, self.pass.homes[0]);
        if site == here || [home, self.pass.guessed_home] == [site; 2] {
            return true;
        }
        let (table, planner) = (&cx.view.table, cx.view.planner());
        let Some(far) = self.contact.peer.map(|peer| peer.location.edge.site) else { return false };
        let has_room = |(a, b): (SiteId, SiteId)| {
            // The media of a party that is away crosses the link from its home already.
            let is_crossed = (a, b) == (home, here) && home != here;
            let is_free = |link: routing::LinkMetrics| {
                link.works() && (is_crossed || link.shed == 0 && link.load() < MOST_LOAD)
            };
            a == b || is_free(table.link(a, b)) && is_free(table.link(b, a))
        };
        let trip = self.trip(cx, far);
        let access = trip.access - table.said(home, here).delay() + table.said(home, site).delay();
        let trip = Trip { from: site, access, ..trip };
        let path = planner.any_path(trip).filter(|path| planner.is_usable(trip, path));
        has_room((home, site)) && path.is_some_and(|path| path.links().all(has_room))
    }
}
