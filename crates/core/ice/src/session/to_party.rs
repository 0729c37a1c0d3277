//! Control's part in a packet for a party that is not settled.

use wire::{Instant, Timestamp};

use super::{Session, Shared};
use crate::rebinding::Held;
use crate::{Delivery, Title};

impl Session {
    /// Where a packet for the party must go.
    pub fn route(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        origin: (Title, Timestamp),
        packet: &[u8],
    ) -> Delivery {
        let elsewhere = self.redirect(now, shared);
        if elsewhere.is_none() {
            self.note_delivery(now, shared);
            self.challenge_originals(now, shared, None);
        }
        self.carrier(shared).route(now, shared, origin, packet, elsewhere)
    }

    /// Sends it a packet that the other party `sent` then, or holds that while it moves. Says whether it is in time.
    pub fn send(&mut self, now: Instant, shared: &mut Shared, sent: Instant, packet: &[u8]) -> bool {
        match &mut self.rebinding {
            Some(rebinding) => rebinding.hold(Held::ForParty { sent }, packet),
            None => self.carrier(shared).send(now, shared, sent, packet),
        }
    }
}
