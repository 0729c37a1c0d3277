//! The session with the fallback relay, which is at another site.
//!
//! When a whole site fails, edge and standby fail together. With a session ready elsewhere the caller needs no
//! handshake, and gateways can deliver to it there before anyone knows that it has moved.

use wire::Instant;

use super::Attachment;
use super::edges::EdgeRank;

impl Attachment {
    /// The relay that [`wire::Directory::fallback_relay`] names, while neither edge nor standby is away from home.
    pub(super) fn fallback(&self) -> Option<usize> {
        let is_home = |role: Option<usize>| role.is_some_and(|at| self.edges[at].distance == 0);
        let is_wanted = self.admission.ticket.is_some() && is_home(self.edge) && is_home(self.standby);
        self.edges.iter().position(|edge| edge.distance == 1).filter(|_| is_wanted)
    }

    /// Whether the session at `at` is the fallback's, and still worth having.
    pub(super) fn is_kept_as_fallback(&self, now: Instant, at: usize) -> bool {
        let edge = &self.edges[at];
        self.fallback() == Some(at) && (edge.edge_rank(now) < EdgeRank::Dead || edge.is_ringing())
    }

    /// Dials the fallback if it has no session.
    pub(super) fn tend_fallback(&mut self, now: Instant) {
        if let Some(at) = self.fallback() {
            if self.edges[at].is_dismissed() {
                self.drop_session(now, at, true);
            }
            let relay = self.edges[at].hint.id;
            self.dial_first(now, |edge| edge.hint.id == relay && edge.redial.is_due(now));
        }
    }
}
