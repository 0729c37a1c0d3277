//! The gateways of this site that have lost a link which others can still cross.
//!
//! Link state says that such a link works, so no edge reroutes. A gateway that has lost it passes its packets to another,
//! and must know which of those have lost it too.

use wire::{Instant, RelayId, Span};

/// A gateway repeats its notice this often while it has packets for the link. It is believed through one lost repeat.
const REPEAT: Span = Span::from_millis(200);
const BELIEVED_FOR: Span = Span(REPEAT.0 * 5 / 2);

#[derive(Default)]
pub struct LostGateways {
    /// The siblings that have said so, and until when that holds.
    siblings: Vec<(RelayId, Instant)>,
    next_notice: Instant,
}

impl LostGateways {
    /// Takes the notice of a `sibling`.
    pub fn note(&mut self, now: Instant, sibling: RelayId) {
        self.siblings.retain(|&(other, until)| other != sibling && now < until);
        self.siblings.push((sibling, now + BELIEVED_FOR));
    }

    pub fn contains(&self, now: Instant, sibling: RelayId) -> bool {
        self.siblings.iter().any(|&(other, until)| other == sibling && now < until)
    }

    /// Whether this gateway, which has lost the link, should say so now.
    pub fn take_notice(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_notice;
        if is_due {
            self.next_notice = now + REPEAT;
        }
        is_due
    }
}
