//! The edge's side of [`crate::webrtc`]: client sessions that have the ICE agent in place of a trunk.

use trunk::AccessId;
use wire::access::Up;
use wire::{IceClaims, Instant, Leg, MAX_SEALED};

use super::guest::Stay;
use super::{Edge, Guest};
use crate::Ending;
use crate::switch::Switch;

impl Edge {
    pub fn on_webrtc_arrival(&mut self, now: Instant, switch: &mut Switch, claims: IceClaims) {
        let id = switch.endpoint().reserve();
        switch.webrtc.legs.insert(id, claims.leg);
        self.seat(now, switch, Guest::of_webrtc(switch, id, claims));
        self.on_proof(now, switch, id);
    }

    pub fn on_webrtc_signal(&mut self, now: Instant, switch: &mut Switch, leg: Leg, signal: Up) {
        let Some(id) = session_of(switch, leg) else { return };
        if self.with(now, switch, id, |guest, cx| guest.on_message(cx, signal)) == Some(Stay::No) {
            self.on_closed(now, switch, id, Ending::Left);
        }
    }

    pub fn on_webrtc_media(&mut self, now: Instant, switch: &mut Switch, media: ice::Media, packet: &[u8]) {
        if packet.len() > MAX_SEALED {
            switch.counters.malformed += 1;
        } else if let Some(id) = session_of(switch, media.leg) {
            self.with(now, switch, id, |guest, cx| {
                guest.on_packet(cx, media.kind, media.sent.into(), packet)
            });
        }
    }

    pub fn on_webrtc_departure(&mut self, now: Instant, switch: &mut Switch, leg: Leg, ending: Ending) {
        if let Some(id) = session_of(switch, leg) {
            self.on_closed(now, switch, id, ending);
        }
    }
}

fn session_of(switch: &Switch, leg: Leg) -> Option<AccessId> {
    switch.ports.get(&leg).filter(|port| port.is_webrtc).map(|port| port.id)
}
