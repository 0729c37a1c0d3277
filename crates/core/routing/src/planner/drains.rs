//! Routing round the links and sites that the operator has drained.
//!
//! Nothing new is reserved on them. An admitted call that has no other way, a detour and a signal may still use them.

use wire::{CallId, Instant, Path, SiteId, Span};

use super::Planner;

/// Each call has one turn in this time to leave what is drained, so they leave gradually, and no relay counts them.
const ROUND: Span = Span::from_secs(20);

/// A turn is a little longer than the time between a call's reviews.
const TURN: Span = Span::from_millis(1_600);

/// What a drained link or site costs those who may still use it. It exceeds any sensible detour.
const DRAINED: Span = Span::from_millis(120);

/// Whether it is the turn of `call` to leave a drained relay, link or site.
pub fn may_leave_drained(now: Instant, call: CallId) -> bool {
    (now.0 + ROUND.0 / 100 * u64::from(call.hash_bucket())) % ROUND.0 < TURN.0
}

impl Planner<'_> {
    /// Whether `path` crosses a drained link, or passes through a drained site.
    pub fn is_drained(&self, path: &Path) -> bool {
        path.links().any(|(from, to)| self.is_hop_drained(path.sites()[0], from, to))
    }

    /// The same for one hop of a path from `root`. A path may begin or end at a drained site, whose last callers need it.
    pub(super) fn is_hop_drained(&self, root: SiteId, from: SiteId, to: SiteId) -> bool {
        let drained = self.topology.drained();
        drained.has_link(from, to) || from != root && drained.has_site(from)
    }

    pub(super) fn drain_penalty(&self, root: SiteId, from: SiteId, to: SiteId) -> Span {
        if self.is_hop_drained(root, from, to) { DRAINED } else { Span::ZERO }
    }
}
