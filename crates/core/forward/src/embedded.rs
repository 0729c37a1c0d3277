//! Embedded parties, which run in the relay's own process. See [`wire::embedded`].

use rustc_hash::FxHashMap;
use trunk::{AccessId, Payload};
use wire::embedded::{Envelope, FromEdge, Packet};
use wire::{Kind, Leg, Span};

/// The sessions that stand for embedded parties at the edge, and what waits for them.
#[derive(Default)]
pub struct EmbeddedParties {
    /// The worker, the leg and the last mile's RTT of each.
    pub sessions: FxHashMap<AccessId, (u8, Leg, Span)>,
    pub outbox: Vec<Envelope<FromEdge>>,
}

impl EmbeddedParties {
    /// Half the RTT of a session's last mile.
    pub fn delay(&self, id: AccessId) -> Option<Span> {
        self.sessions.get(&id).map(|&(.., round_trip)| round_trip / 2)
    }

    pub fn tell(&mut self, id: AccessId, message: FromEdge) {
        self.outbox.extend(self.sessions.get(&id).map(|&(worker, leg, _)| Envelope { worker, leg, message }));
    }

    /// The `payload` is what a party with a trunk would be sent: a packet behind its kind.
    pub fn deliver(&mut self, id: AccessId, payload: Payload) {
        // What was queued for a WebRTC party that has left also comes here. It has no kind, and may be empty.
        let mut body = [payload.head, payload.body].concat();
        if self.sessions.contains_key(&id)
            && let Some(kind) = body.first().copied().and_then(Kind::from_byte)
        {
            body.remove(0);
            let packet = Packet { kind, sent_at: payload.sent_at.earliest(), body };
            self.tell(id, FromEdge::Packet(packet));
        }
    }
}
