//! The session with the fallback relay, which is at another site.
//!
//! When a whole site fails, edge and standby fail together. With a session ready elsewhere the caller needs no
//! handshake, and gateways can deliver to it there before anyone knows that it has moved.

use wire::Instant;

use super::Attachment;
use super::edges::Fitness;

impl Attachment {
    /// The relay that [`wire::Directory::fallback_relay`] names, while neither edge nor standby is away from home.
    pub(super) fn fallback(&self) -> Option<usize> {
        let is_home = |role: Option<usize>| role.is_some_and(|index| self.candidates[index].distance == 0);
        let is_wanted = self.admission.ticket.is_some() && is_home(self.active) && is_home(self.standby);
        let there =
            (0..self.candidates.len()).filter(|&index| is_wanted && self.candidates[index].distance == 1);
        there.min_by_key(|&index| self.place_in_list(index))
    }

    /// Whether the session at `index` is the fallback's, and still worth having.
    pub(super) fn is_kept_as_fallback(&self, now: Instant, index: usize) -> bool {
        let edge = &self.candidates[index];
        self.fallback() == Some(index) && (edge.fitness(now) < Fitness::Dead || edge.is_connecting())
    }

    /// Dials the fallback if it has no session.
    pub(super) fn tend_fallback(&mut self, now: Instant) {
        if let Some(index) = self.fallback() {
            if self.candidates[index].has_rejected() {
                self.drop_session(now, index, true);
            }
            let relay = self.candidates[index].hint.id;
            self.dial_first(now, |edge| edge.hint.id == relay && edge.redial.is_due(now));
        }
    }
}
