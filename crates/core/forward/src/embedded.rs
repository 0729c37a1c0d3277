//! Embedded parties, which run in the relay's own process. See [`wire::embedded`].

use rustc_hash::FxHashMap;
use trunk::{AccessId, Payload};
use wire::access::Down;
use wire::embedded::{Batch, Envelope, NO_LEG, Packet, Postmark};
use wire::{Instant, Kind, Span};

use crate::flow::Flow;

/// What waits for embedded parties, and their last miles.
#[derive(Default)]
pub struct EmbeddedParties {
    /// The RTT of each session's last mile.
    pub round_trips: FxHashMap<AccessId, Span>,
    /// One for each of the TURN server's workers.
    pub outboxes: Vec<Batch<Down>>,
}

impl EmbeddedParties {
    pub fn join(&mut self, id: AccessId, worker: u8, round_trip: Span) {
        self.round_trips.insert(id, round_trip);
        self.note_worker(worker);
    }

    pub fn note_worker(&mut self, worker: u8) {
        self.outboxes.resize_with(self.outboxes.len().max(usize::from(worker) + 1), Batch::default);
    }

    /// Gives a `post` from another TURN server to the workers that it is for. A relay without TURN has none.
    pub fn deliver_post(&mut self, now: Instant, postmark: Postmark, post: &[u8]) {
        let packet = Packet { leg: NO_LEG, kind: Kind::Signal, sent_at: now, error: Span::ZERO };
        for (worker, outbox) in self.outboxes.iter_mut().enumerate() {
            if postmark.worker.is_none_or(|it| usize::from(it) == worker) {
                outbox.send(packet, &postmark.to_bytes(), post);
            }
        }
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
            let packet =
                Packet { leg, kind, sent_at: payload.sent_at.earliest(), error: payload.sent_at.error };
            self.outboxes[handle as usize].send(packet, &[], body);
        }
    }
}
