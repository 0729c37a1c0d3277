//! The shell's interface for embedded parties. See [`wire::embedded`].

use wire::access::Down;
use wire::embedded::{Batch, Envelope, Item, ToEdge};
use wire::prefetch::{Pipeline, Way};
use wire::{CallId, Instant, Kind, Span};

use crate::Relay;

const PIPELINE: Pipeline = Pipeline { way: Way::In, depth: 2, stride: 2 };

impl Relay {
    /// Takes all of a `batch` from embedded parties, whose calls must be in this lane.
    pub fn handle_embedded_batch(&mut self, now: Instant, batch: &mut Batch<ToEdge>) {
        let find = |relay: &Self, item: &Item<_>| relay.parts.flows.slot_of(&item.leg());
        let fetch = |relay: &Self, pass, slot| _ = relay.parts.flows.prefetch(pass, slot);
        batch.drain_with(|items| {
            PIPELINE.run(self, items, find, fetch, |relay, item| match item {
                Item::Message(envelope) => relay.handle_embedded(now, *envelope),
                Item::Packet(packet, body) => {
                    relay.edge.on_embedded_packet(now, &mut relay.parts, packet, body)
                }
            })
        });
        self.handle_signals(now);
    }

    /// The bandwidth that this lane has left, if a TURN client that does not fit should try a sibling.
    pub fn spare(&mut self, now: Instant) -> Option<wire::embedded::Spare> {
        self.edge.spare(now, &mut self.parts)
    }

    /// Takes one message from such a party.
    pub fn handle_embedded(&mut self, now: Instant, envelope: Envelope<ToEdge>) {
        self.edge.on_embedded(now, &mut self.parts, envelope);
        self.handle_signals(now);
    }

    /// Notes that embedded parties' input has piled up, and waits this long. That counts as this lane's own backlog, so
    /// that their calls are shed in the same order as any others.
    pub fn note_embedded_backlog(&mut self, wait: Span) {
        let backlog = &mut self.parts.load.cpu_overload.backlog;
        backlog.note_wait(wait);
        backlog.note_unread();
    }

    /// Notes how long their input has waited in this turn if some is left unread, unless most is of strangers. Otherwise give zero.
    pub fn note_embedded_wait(&mut self, wait: Span) {
        self.parts.load.cpu_overload.embedded_wait = wait;
    }

    /// If this lane is overloaded: whether it has no time for a packet of a call that has waited so long, or for a new party's
    /// check. Their server should drop that before it does any work for it.
    pub fn embedded_gate(&self, now: Instant) -> Option<impl Fn(Option<CallId>, Kind, Span) -> bool> {
        let overload = &self.parts.load.cpu_overload;
        overload.has_gate(now).then_some(|call, kind, wait| overload.turns_away(call, kind, wait))
    }

    /// Whether this lane suspends whole calls of its own callers for lack of time.
    pub fn suspends_calls(&self) -> bool {
        self.parts.load.cpu_overload.suspends_own_calls()
    }

    /// What waits for embedded parties, by their worker. Empty these after [`Self::advance`].
    pub fn embedded_outboxes(&mut self) -> &mut [Batch<Down>] {
        &mut self.parts.out.embedded.outboxes
    }
}
