//! What an edge does while the operator has drained it, or its site. It keeps running, so no call has to hurry.
//!
//! It sends away every caller whose edge it is not, so no call begins here, and standbys move first. Each attached caller
//! then has a turn, in which this edge asks its standby for room. Only a caller that gets room is told to move. One that
//! fails over to here is still taken, and so is one that restarts before it has moved.

use routing::Trip;
use wire::access::Down;
use wire::{Instant, Leg, RelayId, SiteId, VideoRate};

use super::{CallLeg, ClientSession, Context, Edge, balance};
use forward::flow::Access;
use forward::load::Motive;
use forward::parts::Parts;
use forward::signal::{Audit, Signal};

/// A call moves to another site only over links that carry less than this share of their capacity. It has no reservation
/// there until it arrives, and link state lacks the calls that have only just moved.
const MOST_LOAD: f32 = 0.6;

impl Edge {
    /// Answers the drained `edge` of a caller whose standby this relay is, if there is room.
    pub fn on_room_wanted(
        &mut self,
        now: Instant,
        parts: &mut Parts,
        edge: RelayId,
        (leg, video): (Leg, VideoRate),
    ) {
        let Some(id) = parts.flows.session_of(leg).filter(|_| !parts.view.is_drained()) else { return };
        self.with(now, parts, id, |client, cx| {
            let fits =
                cx.edge_state.load.staying() + balance::price(cx, video) * 2 <= cx.view.bandwidth_model.each;
            if fits && !cx.edge_state.is_draining && client.claim_room(cx, video, Motive::Choice) {
                cx.out.tell(edge, Signal::Audit(Audit::HasRoom(leg)));
            }
        });
    }

    /// Tells the caller to move, since its `successor` has room.
    pub fn on_room(&mut self, now: Instant, parts: &mut Parts, successor: RelayId, leg: Leg) {
        let Some(id) = parts.flows.session_of(leg).filter(|_| parts.view.is_drained()) else { return };
        self.with(now, parts, id, |client, cx| {
            // A WebRTC party that is sent away can't fail over to this relay until the drain is undone.
            if cx.flows.has_access(id, Access::Ice) && successor.site == cx.view.me.site {
                cx.out.tell_caller(id, Down::Prefer(successor));
            } else {
                client.send_away(cx);
            }
        });
    }
}

impl ClientSession {
    /// Sends away a caller that has just connected. A TURN allocation can't move, and its server takes no new ones.
    pub(super) fn turn_away_if_drained(&mut self, cx: &mut Context) {
        if cx.view.is_drained()
            && self.call_leg.is_none()
            && !cx.flows.has_access(self.id, Access::Turn)
            && !self.is_back(cx)
        {
            self.send_away(cx);
        }
    }

    /// Whether this was the edge of its party's last run, and still keeps that one's reservation.
    fn is_back(&self, cx: &Context) -> bool {
        let has_left = cx.edge_state.handovers.get(&self.pass.leg).is_some_and(|it| it.was_sent_away);
        !self.is_sent_away && !has_left && super::rejoining::left_by(cx, self.pass.leg).is_some()
    }

    /// Runs once a second.
    pub(super) fn review_drain(&mut self, cx: &mut Context) {
        if !cx.view.is_drained() {
            // Other callers dial again. A WebRTC party has its candidates for the whole call.
            let mut is_leaving = || cx.edge_state.is_draining || cx.neighbours.is_struck_off(cx.now);
            let is_welcome = self.is_sent_away && !is_leaving() && !self.pass.is_stray;
            if is_welcome && cx.flows.has_access(self.id, Access::Ice) {
                self.is_sent_away = false;
                cx.webrtc.agent.stay(cx.now, self.pass.leg);
            }
            return;
        }
        self.name_stand_ins(cx);
        match self.call_leg.as_deref() {
            None if self.has_token() && !self.is_back(cx) => self.send_away(cx),
            // A TURN allocation can't move.
            Some(leg)
                if routing::may_leave_drained(cx.now, leg.pass.leg.call)
                    && !cx.flows.has_access(self.id, Access::Turn) =>
            {
                if let Some(successor) = leg.successor(cx).filter(|it| leg.fits_at(cx, it.site)) {
                    cx.out.tell(successor, Signal::Audit(Audit::WantsRoom(leg.pass.leg, leg.call_video())));
                }
            }
            _ => {}
        }
    }
}

impl CallLeg {
    /// The relay that an admitted caller would move to. A WebRTC party keeps a standby that is drained, so that is passed over.
    fn successor(&self, cx: &Context) -> Option<RelayId> {
        let (directory, is_webrtc) = (&cx.view.directory, cx.flows.has_access(self.id, Access::Ice));
        let candidates =
            directory.edges_for(self.pass.guessed_home, self.pass.leg.call).filter(|_| is_webrtc);
        let mut relays = self.location.standby.into_iter().chain(candidates);
        relays.find(|&it| !directory.drained.has_relay(it)).filter(|_| self.route_state.is_some())
    }

    /// Whether the call would be usable from an edge at `site`, and the links to and from there have room.
    fn fits_at(&self, cx: &Context, site: SiteId) -> bool {
        if site == cx.view.me.site {
            return true;
        }
        let (table, home, planner) = (&cx.view.table, self.pass.homes[0], cx.view.planner());
        let Some(far) = self.contact.peer.map(|peer| peer.location.edge.site) else { return false };
        let has_room = |(a, b): (SiteId, SiteId)| {
            let is_free =
                |link: routing::LinkMetrics| link.works() && link.shed == 0 && link.load() < MOST_LOAD;
            a == b || is_free(table.link(a, b)) && is_free(table.link(b, a))
        };
        let trip = self.trip(cx, far);
        let access = trip.access - table.said(home, cx.view.me.site).delay() + table.said(home, site).delay();
        let trip = Trip { from: site, access, ..trip };
        let path = planner.any_path(trip).filter(|path| planner.is_usable(trip, path));
        has_room((home, site)) && path.is_some_and(|path| path.links().all(has_room))
    }
}
