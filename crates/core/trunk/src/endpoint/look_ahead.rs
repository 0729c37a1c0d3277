//! Lets a relay that is far behind find a dead neighbour without waiting for its own backlog.
//!
//! Such a relay has moved its input from the socket to a queue, so it knows when each neighbour's last datagram arrived long
//! before it reads that. The datagrams are not authenticated. A forged one only leaves the verdict to the usual detector.

use wire::Instant;

use super::Endpoint;
use crate::Peer;

#[derive(Default)]
pub struct LookAhead {
    /// By slot: when its last datagram arrived, if that is in the queue or has come through it.
    arrivals: Vec<Option<Instant>>,
    /// The relays among those. Each has the arrival since which it owes an answer, and by when all that asks for it had left.
    relays: Vec<(u32, Option<(Instant, Instant)>)>,
}

impl Endpoint {
    /// Notes a `datagram` that `arrived` then, and has joined the owner's queue.
    #[inline]
    pub fn note_queued(&mut self, arrived: Instant, datagram: &[u8]) {
        let Some(slot) = self.slot_of(datagram) else { return };
        let LookAhead { arrivals, relays } = &mut self.look_ahead;
        arrivals.resize(arrivals.len().max(slot + 1), None);
        let is_relay = || self.trunks.get(slot as u32).is_some_and(|it| matches!(it.peer, Peer::Relay(_)));
        if arrivals[slot].is_none() && is_relay() {
            relays.push((slot as u32, None));
        }
        arrivals[slot] = arrivals[slot].max(Some(arrived));
    }

    /// Forgets those, since the queue has been empty and later datagrams have not passed through it.
    pub fn forget_queued(&mut self) {
        self.look_ahead.arrivals.clear();
        self.look_ahead.relays.clear();
    }

    /// Finds the relays that have fallen silent. All that had arrived by the time `seen` has been noted, and all output has left.
    pub fn review_queued(&mut self, now: Instant, seen: Instant) {
        for index in 0..self.look_ahead.relays.len() {
            let (slot, owed) = &mut self.look_ahead.relays[index];
            let (slot, last) = (*slot, self.look_ahead.arrivals[*slot as usize].unwrap_or(seen));
            if self.trunks.get(slot).is_none_or(|it| !matches!(it.peer, Peer::Relay(_))) {
                continue;
            }
            let Some(session) = &mut self.trunks[slot].session else { continue };
            *owed = owed
                .filter(|it| it.0 == last)
                .or_else(|| session.has_asked_since(last).then_some((last, seen)));
            if owed.is_some_and(|(_, asked)| {
                session.review_unanswered(now, last, seen - asked, self.shared.stall)
            }) {
                self.shared.counters.silences += 1;
                self.make_ready(slot);
            }
        }
    }
}
