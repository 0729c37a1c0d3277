//! What a session does when either end is short of CPU time. Each end says so in its acknowledgements, as with ECN.
//!
//! | when | the session |
//! |---|---|
//! | either end is overloaded | sends no parity and few retransmissions, and waits longer before it probes or goes silent |
//! | the peer is | also takes no samples of loss, so neither the trunk nor its link is blamed |
//! | an edge has suspended its caller | the caller sends no media, and probes as a muted one does |

use wire::{Instant, Purpose, Span};

use super::{Session, Side, Stall};
use crate::format::Pressure;

/// What is added to the liveness margin while either end is overloaded, which still allows repair well within a second.
/// The traffic of a false failover would add to the overload.
const PATIENCE: Span = Span::from_millis(200);

impl Session {
    pub fn is_peer_overloaded(&self) -> bool {
        self.peers_pressure >= Pressure::Overloaded
    }

    /// Whether this caller's edge drops its media. A silent edge's last word does not count, so that what is said
    /// meanwhile can be replayed at another.
    pub(super) fn is_suspended(&self) -> bool {
        self.side == Side::Caller
            && self.peers_pressure == Pressure::Suspended
            && self.liveness.silent_since.is_none()
    }

    /// Tells the caller at once that its media is carried again.
    pub fn resume(&mut self, now: Instant) {
        self.suspended_until = now;
        self.receipts.owe_at_once(now, Purpose::Probe);
    }

    /// What this end's acknowledgements say.
    pub(super) fn own_pressure(&self, now: Instant, stall: Stall) -> Pressure {
        match stall.is_overloaded(now) {
            true if now < self.suspended_until => Pressure::Suspended,
            true => Pressure::Overloaded,
            false if stall.is_recent(now) => Pressure::Behind,
            false => Pressure::None,
        }
    }

    /// Follows whether either end is overloaded.
    pub(super) fn review_strain(&mut self, now: Instant, stall: Stall) {
        self.is_strained = self.is_peer_overloaded() || stall.is_overloaded(now);
        self.liveness.patience = self.liveness.patience.max(self.least_patience());
    }

    pub(super) fn least_patience(&self) -> Span {
        if self.is_strained { PATIENCE } else { Span::ZERO }
    }
}
