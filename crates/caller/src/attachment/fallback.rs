//! The session at the fallback relay, which is at another site.
//!
//! When a whole site goes dark, edge and standby die together. With a session ready elsewhere the caller needs no
//! handshake, and gateways can deliver to it there before anyone knows that it has moved.

use trunk::Peer;
use wire::{Instant, Span};

use super::Attachment;
use super::edges::Standing;
use super::moving::STANDBY_PROBE;

/// Keeps the session and a NAT's mapping alive, though one or two probes be lost. Either lasts at least 30 s.
const FALLBACK_PROBE: Span = Span::from_secs(10);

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
        self.fallback() == Some(at) && (edge.standing(now) < Standing::Dead || edge.is_ringing())
    }

    /// Dials the fallback if it has no session, and probes it only as often as its role needs.
    pub(super) fn tend_fallback(&mut self, now: Instant) {
        if let Some(at) = self.fallback() {
            if self.edges[at].is_dismissed() {
                self.drop_session(now, at, true);
            }
            let relay = self.edges[at].hint.id;
            self.dial_first(now, |edge| edge.hint.id == relay && edge.redial.is_due(now));
        }
        for (role, every) in [(self.fallback(), FALLBACK_PROBE), (self.standby, STANDBY_PROBE)] {
            if let Some(session) = role.and_then(|at| self.edges[at].session.as_ref()) {
                self.trunks.set_idle_probe(now, session.id, every);
            }
        }
    }

    /// The edge has fallen silent, so the caller asks whether another site still hears it.
    pub(super) fn probe_fallback(&mut self, now: Instant) {
        if let Some(session) = self.fallback().and_then(|at| self.edges[at].session.as_ref()) {
            self.trunks.probe(now, Peer::Access(session.id));
        }
    }

    /// Two relays in a row have been silent: either their site is dark, or the fault is the caller's own.
    /// It is the site if `other` has answered since the first of them was left.
    pub(super) fn has_witnessed_outage(&self, other: usize) -> bool {
        let trunk = self.trunks.quality(Peer::Access(self.session(other).id));
        self.former.is_none_or(|(_, left)| trunk.is_some_and(|trunk| trunk.confirmed >= left))
    }
}
