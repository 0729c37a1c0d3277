//! The edge's side of [`crate::offload`]: client sessions that have no trunk.

use wire::{Instant, Leg};

use super::leg_state::Stage;
use super::{CallLeg, ClientSession, Context, Edge};
use crate::parts::Parts;
use crate::{Dispatch, Ending, Offloaded, Orders};

impl Edge {
    pub fn attach_offloaded(&mut self, now: Instant, parts: &mut Parts, caller: Offloaded) {
        let id = self.offloaded(parts, caller.leg).unwrap_or_else(|| {
            let id = parts.neighbours.endpoint.reserve();
            self.register(now, parts, ClientSession::vouched_for(id, &caller));
            self.on_proof(now, parts, id);
            id
        });
        let Offloaded { epoch, standby, ticket, video, .. } = caller;
        let attach =
            wire::access::Up::Attach { epoch, standby, ticket, hung_up: false, video, last_mile: None };
        self.with(now, parts, id, |client, cx| client.on_message(cx, attach));
    }

    pub fn detach_offloaded(&mut self, now: Instant, parts: &mut Parts, leg: Leg) {
        if let Some(id) = self.offloaded(parts, leg) {
            self.with(now, parts, id, |client, cx| {
                client.call_leg.iter_mut().for_each(|it| it.pass_on_refusal(cx))
            });
            self.on_closed(now, parts, id, Ending::Left);
        }
    }

    pub fn poll_orders(&mut self) -> Option<Orders> {
        self.edge_state.orders.pop_front()
    }

    fn offloaded(&self, parts: &Parts, leg: Leg) -> Option<trunk::AccessId> {
        let client = self.clients.get(parts.ports.get(&leg)?.id.slot())?.as_ref()?;
        client.is_offloaded().then_some(client.id)
    }
}

impl CallLeg {
    /// Passes an offloaded leg's new status to the shell, as [`CallLeg::news`] does for a caller with a trunk.
    pub fn give_orders(&mut self, cx: &mut Context, tag: u32) {
        if !std::mem::take(&mut self.has_news) {
            return;
        }
        let (leg, peer) = (self.pass.leg, self.contact.peer);
        let outcome = match (self.stage, self.route_state.zip(peer)) {
            (Stage::Refused(refusal), _) => Err(refusal),
            (_, None) => return,
            (_, Some((route_state, far))) => {
                let dispatch = Dispatch {
                    route: route_state.route,
                    far_edge: far.location.edge,
                    is_reserved: route_state.is_reserved,
                    video: self.video_status(),
                    far_video: self.rates.far,
                    is_audio_doubled: route_state.is_audio_doubled,
                };
                Ok((dispatch, self.ticket(cx, route_state)))
            }
        };
        cx.edge_state.orders.push_back(Orders { tag, leg, outcome });
    }
}
