//! What an edge does while the operator has drained it, or its site. It keeps running, so no call has to hurry.
//!
//! It sends away every caller whose edge it is not, so no call begins here, and standbys move first. Each attached caller
//! then has a turn, in which this edge [asks for room](super::moves). Only a caller that gets room is told to move. One that
//! fails over to here is still taken, and so is one that restarts before it has moved.

use wire::{Instant, Span};

use super::{ClientSession, Context};
use forward::flow::Access;

/// For this long a relay that is shutting down moves a WebRTC party only to where there is room. That leaves it time to move the rest.
const SEARCH_FOR_ROOM: Span = Span::from_secs(2);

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

    /// Sends a caller away from a relay that has been shutting down `since` then.
    pub(super) fn leave_stopping_relay(&mut self, cx: &mut Context, since: Instant) {
        let is_admitted = self.call_leg.as_ref().is_some_and(|it| it.route_state.is_some());
        let may_search =
            is_admitted && cx.now < since + SEARCH_FOR_ROOM && cx.flows.has_access(self.id, Access::Ice);
        if !(may_search && cx.webrtc.agent.make_way(cx.now, self.pass.leg)) {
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
            let mut is_leaving =
                || cx.edge_state.draining_since.is_some() || cx.neighbours.is_struck_off(cx.now);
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
            Some(leg) if routing::may_leave_drained(cx.now, leg.pass.leg.call) => {
                match cx.flows.at(self.id).map(|flow| flow.access) {
                    Some(Access::Ice) => {
                        if !cx.webrtc.agent.make_way(cx.now, leg.pass.leg) {
                            cx.webrtc.agent.make_way_by_page(cx.now, leg.pass.leg);
                        }
                    }
                    Some(Access::Trunk) => {
                        let standby =
                            leg.location.standby.filter(|&it| !cx.view.directory.drained.has_relay(it));
                        standby.into_iter().for_each(|it| leg.ask_for_room(cx, it));
                    }
                    // A TURN allocation can't move.
                    Some(Access::Turn) | None => {}
                }
            }
            _ => {}
        }
    }
}
