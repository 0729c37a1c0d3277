//! What a shell and the edge tell each other about calls that end.

use wire::{Instant, Leg};

use crate::{ClientReport, HangUp, Relay, Stretch};

impl Relay {
    /// Notes that the page of `leg` has hung up. Its media is encrypted, so only its socket can say so.
    pub fn note_page_goodbye(&mut self, now: Instant, leg: Leg) {
        self.edge.note_page_goodbye(now, &mut self.parts, leg);
    }

    /// Notes, for the call's record, what the page of `leg` says that it has received.
    pub fn note_page_report(&mut self, now: Instant, leg: Leg, report: ClientReport) {
        self.edge.note_page_report(now, &mut self.parts, leg, report);
    }

    /// Ends the stretches of the legs that it still carries, because it is about to exit.
    pub fn take_last_stretches(&mut self, now: Instant) -> Vec<Stretch> {
        self.edge.take_last_stretches(now, &mut self.parts)
    }

    /// All the hang-ups that it remembers, if there are new ones since the last call. The shell saves them.
    pub fn take_hang_ups(&mut self) -> Option<Vec<HangUp>> {
        self.edge.take_hang_ups()
    }

    /// Takes up those that an earlier run has `saved`, unless their vouchers have run out.
    pub fn restore_hang_ups(&mut self, now: Instant, saved: &[HangUp]) {
        self.edge.restore_hang_ups(now, saved);
    }
}
