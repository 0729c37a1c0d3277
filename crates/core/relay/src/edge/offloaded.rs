//! The edge's side of [`crate::offload`]: guests that have no trunk.

use wire::{Instant, Leg};

use super::host::Stage;
use super::{Context, Edge, Guest, Host};
use crate::parts::Parts;
use crate::{Dispatch, Ending, Offloaded, Orders};

impl Edge {
    pub fn attach_offloaded(&mut self, now: Instant, parts: &mut Parts, caller: Offloaded) {
        let id = self.offloaded(parts, caller.leg).unwrap_or_else(|| {
            let id = parts.neighbours.endpoint.reserve();
            self.seat(now, parts, Guest::vouched_for(id, &caller));
            self.on_proof(now, parts, id);
            id
        });
        let Offloaded { epoch, standby, ticket, video, .. } = caller;
        let attach =
            wire::access::Up::Attach { epoch, standby, ticket, hung_up: false, video, last_mile: None };
        self.with(now, parts, id, |guest, cx| guest.on_message(cx, attach));
    }

    pub fn detach_offloaded(&mut self, now: Instant, parts: &mut Parts, leg: Leg) {
        if let Some(id) = self.offloaded(parts, leg) {
            self.with(now, parts, id, |guest, cx| {
                guest.host.iter_mut().for_each(|it| it.pass_on_refusal(cx))
            });
            self.on_closed(now, parts, id, Ending::Left);
        }
    }

    pub fn poll_orders(&mut self) -> Option<Orders> {
        self.desk.orders.pop_front()
    }

    fn offloaded(&self, parts: &Parts, leg: Leg) -> Option<trunk::AccessId> {
        let guest = self.guests.get(parts.ports.get(&leg)?.id.slot())?.as_ref()?;
        guest.is_offloaded().then_some(guest.id)
    }
}

impl Host {
    /// What [`Host::news`] is for a caller with a trunk.
    pub fn give_orders(&mut self, cx: &mut Context, tag: u32) {
        if !std::mem::take(&mut self.has_news) {
            return;
        }
        let (leg, peer) = (self.pass.leg, self.contact.peer);
        let outcome = match (self.stage, self.course.zip(peer)) {
            (Stage::Refused(refusal), _) => Err(refusal),
            (_, None) => return,
            (_, Some((course, far))) => {
                let dispatch = Dispatch {
                    route: course.route,
                    far_edge: far.location.edge,
                    is_reserved: course.is_reserved,
                    video: self.video_status(),
                    far_video: self.rates.far,
                    is_audio_doubled: course.is_audio_doubled,
                };
                Ok((dispatch, self.ticket(cx, course)))
            }
        };
        cx.desk.orders.push_back(Orders { tag, leg, outcome });
    }
}
