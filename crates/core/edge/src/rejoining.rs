//! A party that restarts without its ticket inherits the reservation of its earlier run. As a new call it could be
//! refused for the very bandwidth that is kept for it.
//!
//! If the other party is still there, its edge says that the call is admitted. If not, the new run inherits from its own
//! earlier leg, if that was at the same edge. Or else from the other party's last edge, which gets its first leg state.
//! A TURN call inherits from the pair that it had before, whose edge yields.

use routing::Reservation;
use wire::{Instant, Leg, RelayId, Span, VideoRate};

use super::ticket::RESERVED_FOR_S;
use super::{CallLeg, ClientSession, Context, Edge};
use forward::flow::Access;
use forward::parts::Parts;
use forward::signal::leg_state::{LegState, Stage};
use forward::signal::{Audit, Signal};

/// For how long after a party was last heard its reservation is sure to be kept.
const RESERVED_FOR: Span = Span::from_secs(RESERVED_FOR_S);

/// What is reserved for a call, as one of its legs sees it.
#[derive(Clone, Copy)]
pub(super) struct Inheritance {
    pub own: Reservation,
    /// The other party's video.
    pub far: VideoRate,
    until: Instant,
}

impl CallLeg {
    /// What a later run of its party would inherit.
    pub fn legacy(&self, cx: &Context) -> Option<Inheritance> {
        let Some(route_state) = self.route_state else { return self.inheritance };
        let flow = cx.flows.at(self.id).filter(|flow| flow.access == Access::Trunk)?;
        let is_held = route_state.is_reserved && self.refresh_from != Instant::NEVER;
        let both_heard = flow.last_packet.min(cx.now - self.silence(cx));
        let (own, far, until) = (route_state.reservation(), self.rates.far, both_heard + RESERVED_FOR);
        (is_held && !has_left(&self.contact.peer?)).then_some(Inheritance { own, far, until })
    }

    /// Holds an `inheritance` for as long as the leg waits for the other party.
    pub fn inherit(&mut self, cx: &mut Context, inheritance: Inheritance) {
        // The other party's TURN server may have died, so that no end yields its video. Its new leg may be admitted without that.
        if let Some(peer) = self.contact.peer.filter(|it| self.is_turn(cx) && inheritance.far > it.video) {
            let own = Reservation { video: VideoRate::NONE, ..inheritance.own };
            tell_kept(cx, peer.location.edge, peer.leg, Inheritance { own, ..inheritance });
        }
        let is_heir = !self.pass.is_stray && !self.is_webrtc(cx);
        if is_heir && self.phase.is_waiting() && self.inheritance.is_none() {
            self.inheritance = Some(inheritance);
            self.take_over(cx);
        } else if self.is_turn(cx) && self.route_state.is_some() {
            self.take_yielded(cx, inheritance.own);
        }
    }

    /// Refreshes what a waiting leg has inherited, or releases it if the call is over.
    pub fn review_inheritance(&mut self, cx: &mut Context) {
        let is_over = self.contact.peer.as_ref().is_some_and(|peer| peer.stage == Stage::HungUp);
        if let Some(inheritance) = self.inheritance {
            self.inheritance = Some(inheritance).filter(|it| cx.now < it.until && !is_over);
            self.update_refresh(cx);
        }
    }
}

fn has_left(peer: &LegState) -> bool {
    matches!(peer.stage, Stage::HungUp | Stage::Refused(_))
}

/// What a leg that has left this edge, or timed out here, has left behind.
pub(super) fn left_by(cx: &Context, leg: Leg) -> Option<Inheritance> {
    let moving = cx.edge_state.handovers.get(&leg).filter(|it| it.is_kept(cx.now)).and_then(|it| it.legacy);
    moving.or_else(|| cx.edge_state.absentees.get(&leg)?.legacy).filter(|it| cx.now < it.until)
}

impl Edge {
    /// Tells a leg that waits if its call is admitted, and the other party can't say so because it is silent or gone.
    pub(super) fn answer_for_absent(&mut self, now: Instant, parts: &mut Parts, waiting: &LegState) {
        let (leg, cx) = (waiting.leg.other(), &mut Context::new(now, parts, &mut self.edge_state));
        if waiting.stage == Stage::HungUp {
            cx.edge_state.absentees.get_mut(&leg).into_iter().for_each(|it| it.legacy = None);
        }
        if waiting.is_admitted() || has_left(waiting) {
            return;
        }
        let client = cx.flows.session_of(leg).and_then(|id| self.clients.get(id.slot())?.as_ref());
        let legacy = match client.and_then(|it: &ClientSession| it.call_leg.as_deref()) {
            Some(call_leg) if call_leg.is_present(cx) && call_leg.route_state.is_some() => None,
            Some(call_leg) => call_leg.legacy(cx),
            None => left_by(cx, leg),
        };
        legacy.into_iter().for_each(|it| tell_kept(cx, waiting.location.edge, waiting.leg, it));
    }

    /// The other party's last edge says what is `held` for `leg`, and for that party, and for how long.
    pub fn on_kept(
        &mut self,
        now: Instant,
        parts: &mut Parts,
        leg: Leg,
        (held, far): (Reservation, VideoRate),
        lasts: Span,
    ) {
        let Some(id) = parts.flows.session_of(leg) else { return };
        self.with_call_leg(now, parts, id, |call_leg, cx| {
            let own = Reservation { video: held.video.min(call_leg.pass.video_limit), ..held };
            let (far, until) = (far.min(VideoRate::MOST), now + lasts.min(RESERVED_FOR));
            call_leg.inherit(cx, Inheritance { own, far, until });
        });
    }
}

fn tell_kept(cx: &mut Context, edge: RelayId, leg: Leg, Inheritance { own, far, until }: Inheritance) {
    if cx.now < until {
        let held = Reservation { route: own.route.reversed(), video: far };
        cx.out.tell(edge, Signal::Audit(Audit::Kept { leg, held, far: own.video, lasts: until - cx.now }));
    }
}
