//! The last hop to a WebRTC party. The packet is queued in the scheduler, and then sent unchanged.

use ice::Delivery;
use trunk::{LinkId, Payload};
use wire::{Address, Instant, Leg, Location};

use super::drops::Fate;
use super::{Packet, Switch};

impl Switch<'_> {
    /// The `payload` is what a party with a trunk would be sent.
    pub(super) fn deliver_to_webrtc(
        &mut self,
        now: Instant,
        mut packet: Packet,
        leg: Leg,
        payload: Payload,
    ) -> Fate {
        match self.webrtc.agent.route(now, leg, packet.body) {
            Delivery::Here { home } => {
                self.out.census.saw(&packet.header, true, None);
                let is_shaped = self.links.get_mut(home).is_some_and(|link| link.bandwidth().is_some());
                let link = if is_shaped { LinkId::to_site(home) } else { LinkId::LOCAL };
                let (id, payload) = (self.ports[&leg].id, Payload { head: &[], ..payload });
                if self.neighbours.endpoint.schedule_plain(now, id, link, &payload) {
                    self.webrtc.send(now, leg, payload, &mut self.out.counters);
                }
                Fate::Sent
            }
            Delivery::Through(edge) => {
                packet.header.to = Address::Caller(leg, Location { edge: self.view.me, standby: Some(edge) });
                self.turn(now, packet)
            }
            Delivery::Repeat => {
                self.out.counters.repeats += 1;
                Fate::Sent
            }
            Delivery::Unreachable => Fate::Stranded,
        }
    }
}
