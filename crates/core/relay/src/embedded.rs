//! The shell's interface for embedded parties. See [`wire::embedded`].

use wire::Instant;
use wire::embedded::{Envelope, FromEdge, ToEdge};

use crate::Relay;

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
