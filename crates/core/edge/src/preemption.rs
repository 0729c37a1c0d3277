//! The edge's side of pre-emption: it tells a site leader what its callers have of an overbooked ledger, and makes the
//! legs that the leader chooses give way.

use routing::{Overbooking, Resource, Role, Shortage};
use wire::{Instant, Leg, RelayId, Route};

use super::phase::Tenure;
use super::route_state::RouteState;
use super::{CallLeg, Context, Edge};
use forward::parts::Parts;
use forward::signal::{Audit, Signal};

impl Edge {
    /// Answers for the callers that are really here. One that has moved is counted by its new edge.
    ///
    /// One that is silent may only be muted. It counts where no more than backups are at stake, and is the first to lose its own.
    pub fn on_overbooked(
        &mut self,
        now: Instant,
        parts: &mut Parts,
        leader: RelayId,
        overbooking: Overbooking,
    ) {
        let cx = Context::new(now, parts, &mut self.edge_state);
        let legs = self.clients.iter().flatten().filter_map(|client| {
            let call_leg = client.call_leg.as_deref()?;
            let held = call_leg.refreshed.filter(|held| held.role_on(overbooking.resource).is_some())?;
            let admitted = call_leg.is_surely_here(&cx).then(|| call_leg.admitted_at());
            let admitted = admitted.or(overbooking.risk.map(|_| cx.unix_time() + 1))?;
            Some((admitted, call_leg.pass.leg, held))
        });
        // Backups must also fit beside what callers from another site take of the link to it.
        let call_legs = self.clients.iter().flatten().filter_map(|client| client.call_leg.as_deref());
        let remote = call_legs.filter_map(|it| Some((0, it.pass.leg, it.remote_access.as_ref()?.held()?)));
        let counts = overbooking.risk.is_some() && matches!(overbooking.resource, Resource::Link(..));
        let holdings = overbooking.holdings(legs.chain(remote.filter(|_| counts)), &cx.view.directory);
        cx.out.tell(leader, Signal::Audit(Audit::Holdings(overbooking, holdings)));
    }

    pub fn on_revoke(&mut self, now: Instant, parts: &mut Parts, overbooking: Overbooking, leg: Leg) {
        if let Some(id) = parts.flows.session_of(leg) {
            self.with_call_leg(now, parts, id, |call_leg, cx| call_leg.give_way(cx, overbooking));
        }
    }
}

impl CallLeg {
    /// Whether its party was using this edge so lately that no other can be counting it yet.
    fn is_surely_here(&self, cx: &Context) -> bool {
        let webrtc = cx.webrtc.agent.last_media(self.pass.leg).filter(|_| self.is_webrtc(cx));
        webrtc.map_or_else(|| self.silence(cx), |last_media| cx.now - last_media) < routing::HANDOVER
    }

    /// Gives up its backup, or else its whole reservation. It then looks for another, as after a failure.
    fn give_way(&mut self, cx: &mut Context, overbooking: Overbooking) {
        let (resource, role) = (overbooking.resource, overbooking.role());
        let is_meant = |it: &RouteState| it.is_reserved && it.reservation().role_on(resource) == Some(role);
        let Some(route_state) = self.route_state.filter(is_meant) else { return };
        let route = Route { backup: None, ..route_state.route };
        self.requests.abandon(cx);
        cx.edge_state.shortages.note(cx.now, route_state.reservation(), None, &[Shortage { resource, role }]);
        self.tenure = if role == Role::Primary { Tenure::Preempted } else { Tenure::Held };
        self.set_route_state(
            cx,
            Some(RouteState { route, is_reserved: role == Role::Backup, ..route_state }),
        );
    }
}
