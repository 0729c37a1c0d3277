//! Embedded parties, which run in the relay's own process. See [`wire::embedded`].

use rustc_hash::FxHashMap;
use trunk::{AccessId, Payload};
use wire::access::Down;
use wire::embedded::{Batch, Envelope, Packet};
use wire::{Kind, Span};

use crate::flow::Flow;

/// What waits for embedded parties, and their last miles.
#[derive(Default)]
pub struct EmbeddedParties {
    /// The RTT of each session's last mile.
    pub round_trips: FxHashMap<AccessId, Span>,
    /// One for each of the TURN server's workers, up to the highest that has had a party here.
    pub outboxes: Vec<Batch<Down>>,
}

impl EmbeddedParties {
    pub fn join(&mut self, id: AccessId, worker: u8, round_trip: Span) {
        self.round_trips.insert(id, round_trip);
        self.outboxes.resize_with(self.outboxes.len().max(usize::from(worker) + 1), Batch::default);
    }

    /// Half the RTT of a session's last mile.
    pub fn delay(&self, id: AccessId) -> Option<Span> {
        self.round_trips.get(&id).map(|&round_trip| round_trip / 2)
    }

    pub fn tell(&mut self, &Flow { leg, handle, .. }: &Flow, message: Down) {
        self.outboxes[handle as usize].tell(Envelope { worker: handle as u8, leg, message });
    }

    /// The `payload` is what a party with a trunk would be sent: a packet behind its kind.
    pub fn deliver(&mut self, &Flow { leg, handle, .. }: &Flow, payload: Payload) {
        // A payload that has waited in the scheduler is in one piece.
        let (([kind], body) | ([], [kind, body @ ..])) = (payload.head, payload.body) else { return };
        if let Some(kind) = Kind::from_byte(*kind) {
            let packet = Packet { leg, kind, sent_at: payload.sent_at.earliest() };
            self.outboxes[handle as usize].send(packet, &[], body);
        }
    }
}
