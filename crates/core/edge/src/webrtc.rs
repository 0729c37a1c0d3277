//! Stock WebRTC parties: client sessions that have the ICE agent in place of a trunk.

use trunk::AccessId;
use wire::access::Up;
use wire::{IceClaims, Instant, Leg, SiteId, UserId};

use super::client::Stay;
use super::{ClientSession, Edge};
use forward::flow::{Access, FromParty, Grade};
use forward::parts::Parts;
use record::Ending;

impl Edge {
    pub fn on_webrtc_arrival(&mut self, now: Instant, parts: &mut Parts, claims: IceClaims) {
        let id = parts.neighbours.endpoint.reserve();
        self.register(now, parts, ClientSession::of_webrtc(parts, id, claims), Access::Ice);
        if let Some((flow, slot)) =
            parts.flows.at_mut(id).zip(parts.webrtc.agent.link_flow(claims.leg, id.slot() as u32))
        {
            flow.handle = slot;
        }
        self.on_proof(now, parts, id);
    }

    pub fn on_webrtc_renewal(&mut self, now: Instant, parts: &mut Parts, claims: IceClaims) {
        if let Some(id) = session_of(parts, claims.leg) {
            self.with(now, parts, id, |client, cx| client.renew(cx, claims));
        }
    }

    pub fn on_webrtc_home(&mut self, now: Instant, parts: &mut Parts, leg: Leg, home: SiteId) {
        if let Some(id) = session_of(parts, leg) {
            self.with(now, parts, id, |client, cx| client.set_home(cx, home));
        }
    }

    /// Its pass is from its latest credential, which may name another user.
    pub fn on_webrtc_denial(&mut self, now: Instant, parts: &mut Parts, leg: Leg, user: UserId) {
        if let Some(id) = session_of(parts, leg) {
            self.with(now, parts, id, |client, _| client.set_user(user));
        }
    }

    /// See [`super::CallLeg::peer_denial`].
    pub fn peer_denial(&self, parts: &Parts, leg: Leg) -> Option<wire::access::Refusal> {
        self.clients.get(session_of(parts, leg)?.slot())?.as_ref()?.call_leg.as_ref()?.peer_denial()
    }

    pub fn on_webrtc_signal(&mut self, now: Instant, parts: &mut Parts, leg: Leg, signal: Up) {
        let Some(id) = session_of(parts, leg) else { return };
        if self.with(now, parts, id, |client, cx| client.on_message(cx, signal)) == Some(Stay::No) {
            self.on_closed(now, parts, id, Ending::Left);
        }
    }

    pub fn on_webrtc_media(&mut self, now: Instant, parts: &mut Parts, media: ice::Media, packet: &[u8]) {
        let grade = match media {
            ice::Media { is_excess: true, .. } => Grade::Excess,
            ice::Media { is_unreserved: true, .. } => Grade::Unreserved,
            _ => Grade::Usual,
        };
        let flow = parts
            .flows
            .in_slot(media.flow as usize)
            .filter(|it| (it.leg, it.access) == (media.leg, Access::Ice));
        let Some(id) = flow.map(|flow| flow.id) else { return };
        rtp::pieces::split(packet, |body| {
            self.on_packet(
                now,
                parts,
                id,
                &FromParty { kind: media.kind, sent_at: media.sent.into(), body, grade },
            )
        });
    }

    pub fn on_webrtc_superseded(&mut self, now: Instant, parts: &mut Parts, leg: Leg) {
        if let Some(id) = session_of(parts, leg) {
            self.with(now, parts, id, |client, cx| {
                client.call_leg.iter_mut().for_each(|it| it.hand_over(cx))
            });
        }
    }

    pub fn on_webrtc_departure(&mut self, now: Instant, parts: &mut Parts, leg: Leg, ending: Ending) {
        if let Some(id) = session_of(parts, leg) {
            self.on_closed(now, parts, id, ending);
        }
    }
}

fn session_of(parts: &Parts, leg: Leg) -> Option<AccessId> {
    parts.flows.get(&leg).filter(|flow| flow.access == Access::Ice).map(|flow| flow.id)
}
