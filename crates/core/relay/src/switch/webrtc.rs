//! The last step of a frame for a WebRTC party. It waits its turn in the scheduler, and then leaves as it came.

use ice::Delivery;
use trunk::{LinkId, Parcel};
use wire::{Address, Instant, Leg, Location};

use super::fate::Fate;
use super::{Frame, Switch};

impl Switch<'_> {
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
                self.out.census.saw(&frame.header, true, None);
                let is_shaped = self.links.get_mut(home).is_some_and(|link| link.bandwidth().is_some());
                let link = if is_shaped { LinkId::to_site(home) } else { LinkId::LOCAL };
                let (id, parcel) = (self.ports[&leg].id, Parcel { head: &[], ..parcel });
                if self.neighbours.endpoint.schedule_plain(now, id, link, &parcel) {
                    self.webrtc.send(now, leg, parcel, &mut self.out.counters);
                }
                Fate::Sent
            }
            Delivery::Through(edge) => {
                frame.header.to = Address::Caller(leg, Location { edge: self.view.me, standby: Some(edge) });
                self.turn(now, frame)
            }
            Delivery::Repeat => {
                self.out.counters.repeats += 1;
                Fate::Sent
            }
            Delivery::Unreachable => Fate::Stranded,
        }
    }
}
