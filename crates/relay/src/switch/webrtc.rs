//! The last step of a frame for a WebRTC party. It waits its turn in the scheduler, and then leaves as it came.

use ice::Delivery;
use trunk::{LinkId, Parcel, Peer};
use wire::{Address, IP_UDP_OVERHEAD, Instant, Leg, Location, Outbox};

use super::fate::Fate;
use super::{Frame, Switch};

impl Switch {
    /// The `parcel` is what a party with a trunk would be sent.
    pub(super) fn deliver_to_webrtc(
        &mut self,
        now: Instant,
        mut frame: Frame,
        leg: Leg,
        parcel: Parcel,
    ) -> Fate {
        match self.webrtc.agent.route(now, leg, frame.body) {
            Delivery::Here { home } => {
                self.census.saw(&frame.header, true, None);
                let is_shaped =
                    self.links.get_mut(home.index()).is_some_and(|link| link.bandwidth().is_some());
                let link = if is_shaped { LinkId::to_site(home) } else { LinkId::LOCAL };
                let (id, parcel) = (self.ports[&leg].id, Parcel { head: &[], ..parcel });
                if self.endpoint().schedule_plain(now, id, link, &parcel) {
                    self.send_to_webrtc(now, leg, parcel);
                }
                Fate::Sent
            }
            Delivery::Through(edge) => {
                frame.header.to = Address::Caller(leg, Location { edge: self.me, standby: Some(edge) });
                self.turn(now, frame)
            }
            Delivery::Repeat => Fate::Sent,
            Delivery::Unreachable => Fate::Stranded,
        }
    }

    /// Writes out the agent's datagrams, with the packets whose turn has just come.
    pub(super) fn transmit_to_webrtc(&mut self, now: Instant, out: &mut Outbox) {
        while let Some(packet) = self.endpoint().poll_plain() {
            if let Peer::Access(id) = packet.to
                && let Some(&leg) = self.webrtc.legs.get(&id)
            {
                self.send_to_webrtc(now, leg, packet.parcel());
            }
        }
        for (to, datagram) in self.webrtc.agent.outbox().iter() {
            // The scheduler has been charged for the bytes of each packet, and for nothing else.
            let unpaid = if ice::is_stun(datagram) { datagram.len() } else { 0 };
            self.neighbours.endpoint.charge(now, unpaid + IP_UDP_OVERHEAD);
            out.push(to, datagram);
        }
        self.webrtc.agent.outbox().clear();
    }

    fn send_to_webrtc(&mut self, now: Instant, leg: Leg, parcel: Parcel) {
        let is_in_time = self.webrtc.agent.send(now, leg, parcel.born.earliest(), parcel.body);
        *if is_in_time { &mut self.counters.delivered } else { &mut self.counters.late } += 1;
    }
}
