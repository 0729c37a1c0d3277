//! The last step of a frame for a WebRTC party.

use ice::Delivery;
use wire::{Address, Instant, Leg, Location};

use super::fate::Fate;
use super::{Frame, Switch};

impl Switch {
    pub(super) fn deliver_to_webrtc(&mut self, now: Instant, mut frame: Frame, leg: Leg) -> Fate {
        match self.webrtc.agent.deliver(now, leg, frame.header.kind, frame.born, frame.body) {
            Delivery::To(address) => {
                self.counters.delivered += 1;
                self.census.saw(&frame.header, true, None);
                self.webrtc.agent.outbox().push(address, frame.body);
                Fate::Sent
            }
            Delivery::Through(edge) => {
                frame.header.to = Address::Caller(leg, Location { edge: self.me, standby: Some(edge) });
                self.turn(now, frame)
            }
            Delivery::Late => {
                // It has come as far as it can, and is not to be tried at the standby.
                self.counters.late += 1;
                Fate::Sent
            }
            Delivery::Repeat => Fate::Sent,
            Delivery::Unreachable => Fate::Stranded,
        }
    }
}
