//! Leaving an edge that still answers, but says that it has lost the other relays.
//!
//! It may be the others that have failed, so the caller moves only to a relay that has answered since the report.

use trunk::Peer;
use wire::access::{ISOLATED_FOR, Isolation};
use wire::{Instant, Span};

use super::Attachment;
use super::edges::Edge;

/// A relay that first answers this long after the report was probably paused, or behind the same cut, which has just
/// ended. It must then answer for `STEADY`, by when the edge will have withdrawn its report. That is sooner for a sibling.
const PROMPT: Span = Span::from_millis(500);
const STEADY: Span = Span::from_secs(1);
const STEADY_SIBLING: Span = Span::from_millis(200);

/// What a relay last said of its isolation.
#[derive(Clone, Copy, Default)]
pub struct Report {
    isolation: Isolation,
    since: Instant,
    until: Instant,
}

impl Edge {
    pub fn isolation(&self, now: Instant) -> Isolation {
        if now < self.report.until { self.report.isolation } else { Isolation::None }
    }

    /// Whether it has said that it can't carry the call.
    pub fn is_isolated(&self, now: Instant) -> bool {
        self.isolation(now) >= Isolation::Relay
    }
}

impl Attachment {
    /// Handles the report of the relay at `index`. What the edge says of its site holds for its siblings too.
    pub(super) fn handle_isolation(&mut self, now: Instant, index: usize, isolation: Isolation) {
        let reporter = &self.candidates[index];
        let (id, was) = (reporter.hint.id, reporter.isolation(now));
        let is_for_site = self.active == Some(index) && isolation.max(was) == Isolation::Site;
        for edge in &mut self.candidates {
            if edge.hint.id == id || is_for_site && edge.hint.id.site == id.site {
                let since = if edge.isolation(now) == isolation { edge.report.since } else { now };
                edge.report = Report { isolation, since, until: now + ISOLATED_FOR };
            }
        }
    }

    /// Whether to move from `active` to `next`, if the isolation of either decides that.
    pub(super) fn should_escape(&self, now: Instant, active: usize, next: usize) -> Option<bool> {
        let (here, there) = self.isolations(now, active, next);
        let (edge, since) = (&self.candidates[active], self.session(next).since);
        let has_answered = self.quality(next).is_some_and(|trunk| trunk.confirmed >= edge.report.since);
        let is_sibling = self.candidates[next].hint.id.site == edge.hint.id.site;
        let is_steady = since < edge.report.since + PROMPT
            || now >= since + if is_sibling { STEADY_SIBLING } else { STEADY };
        (here.max(there) != Isolation::None).then_some(there < here && has_answered && is_steady)
    }

    /// Probes the relay that the caller would escape to, unless it has been asked since the report.
    pub(super) fn probe_escape(&mut self, now: Instant) {
        let Some((active, next)) = self.active.zip(self.runner_up(now)) else { return };
        let (since, (here, there)) =
            (self.candidates[active].report.since, self.isolations(now, active, next));
        if there < here && self.quality(next).is_some_and(|it| it.confirmed < since && it.awaited > now) {
            self.trunks.probe(now, Peer::Access(self.session(next).id));
        }
    }

    /// The loss of its siblings alone counts against a relay only in comparison with them.
    fn isolations(&self, now: Instant, active: usize, next: usize) -> (Isolation, Isolation) {
        let (edge, candidate) = (&self.candidates[active], &self.candidates[next]);
        let are_siblings = edge.hint.id.site == candidate.hint.id.site;
        let of =
            |it: &Edge| if are_siblings || it.is_isolated(now) { it.isolation(now) } else { Isolation::None };
        (of(edge), of(candidate))
    }
}
