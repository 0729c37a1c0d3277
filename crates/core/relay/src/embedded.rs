//! Embedded parties, which run in the relay's own process. See [`wire::embedded`].

use rustc_hash::FxHashMap;
use trunk::{AccessId, Payload};
use wire::embedded::{Envelope, FromEdge, Packet, ToEdge};
use wire::{Instant, Kind, Leg, Span};

use crate::Relay;

/// The sessions that stand for embedded parties at the edge, and what waits for them.
#[derive(Default)]
pub(crate) struct EmbeddedParties {
    /// The worker, the leg and the last mile's RTT of each.
    pub sessions: FxHashMap<AccessId, (u8, Leg, Span)>,
    outbox: Vec<Envelope<FromEdge>>,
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

impl Relay {
    /// Takes a message from an embedded party, whose call must be in this lane.
    pub fn handle_embedded(&mut self, now: Instant, envelope: Envelope<ToEdge>) {
        self.edge.on_embedded(now, &mut self.parts, envelope);
        self.handle_signals(now);
    }

    /// Notes that embedded parties' messages have piled up `since` then, which counts as input that waits in the socket.
    pub fn note_embedded_backlog(&mut self, now: Instant, since: Instant) {
        self.parts.load.cpu_overload.backlog.note_wait(now - since);
        self.note_backlog(now);
    }

    /// Takes out the messages for embedded parties. Call it after [`Self::advance`].
    pub fn drain_embedded(&mut self) -> impl Iterator<Item = Envelope<FromEdge>> {
        self.parts.out.embedded.outbox.drain(..)
    }
}
