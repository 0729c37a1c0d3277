//! The last hop to a WebRTC party. The packet is queued in the scheduler, and then sent unchanged.

use ice::{Delivery, Title};
use trunk::{AccessId, LinkId, Payload};
use wire::{Address, Header, Instant, Location, RelayId};

use super::drops::Fate;
use super::{Packet, Switch};

impl Switch<'_> {
    /// Gives the agent a reading of the trunk to a `sibling`, and forwards again the packets that waited for one.
    pub fn read_trunk_for_agent(&mut self, now: Instant, sibling: RelayId) {
        let Some(trunk) = self.neighbours.quality(sibling) else { return };
        self.webrtc.agent.handle_trunk(now, sibling, trunk.heard, trunk.confirmed);
        self.forward_waiting(now);
    }

    /// Forwards again the packets for parties that have waited, and says whether there were any.
    pub fn forward_waiting(&mut self, now: Instant) -> bool {
        self.webrtc.waiting.swap(0, 1);
        let mut due = std::mem::take(&mut self.webrtc.waiting[1]);
        for ((header, sent_at, arrived), body) in due.iter() {
            self.webrtc.waited_since = Some(arrived);
            self.forward(now, Packet { header, sent_at, body, via: self.view.me });
        }
        due.clear();
        self.webrtc.waiting[1] = due;
        self.webrtc.waited_since.take().is_some()
    }

    /// The `payload` is what a party with a trunk would be sent.
    #[inline(always)]
    pub(super) fn deliver_to_webrtc(
        &mut self,
        now: Instant,
        packet: &Packet,
        (id, party): (AccessId, ice::Handle),
        payload: Payload,
    ) -> Fate {
        let title = match packet.header.to {
            Address::Caller(_, at) if packet.header.is_pinned && at.edge == self.view.me => {
                Title::Named(at.standby.filter(|_| packet.header.kind.is_media()))
            }
            _ => Title::Handed,
        };
        let arrived = self.webrtc.waited_since.unwrap_or(now);
        match self.webrtc.agent.route_waited((now, arrived), party, title, packet.sent_at, packet.body) {
            Delivery::Here { home } => {
                self.out.census.saw(&packet.header, true, None);
                let is_shaped = self.links.get_mut(home).is_some_and(|link| link.bandwidth().is_some());
                let link = if is_shaped { LinkId::to_site(home) } else { LinkId::LOCAL };
                let payload = Payload { head: &[], ..payload };
                if self.neighbours.endpoint.schedule_plain(now, id, link, &payload) {
                    self.webrtc.send(now, party, payload, &mut self.out.counters);
                }
                Fate::Sent
            }
            Delivery::Through(edge) => {
                // A detour could take a copy to a third relay.
                let header = Header { is_pinned: false, detours: Header::MAX_DETOURS, ..packet.header };
                self.redirect(now, Packet { header, ..*packet }, party.leg, Location { edge, standby: None })
            }
            Delivery::Later => {
                self.webrtc.waiting[0].push((packet.header, packet.sent_at, arrived), packet.body);
                Fate::Sent
            }
            Delivery::Repeat => {
                self.out.counters.repeats += 1;
                Fate::Sent
            }
            Delivery::Unreachable => Fate::Stranded,
        }
    }
}
