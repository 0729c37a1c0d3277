//! Detects a *rush*: many callers that have just failed over to this lane together.
//!
//! Taking them over is work that is done only once, and the backlog that it makes says little of the load to come.
//! So during a rush only those callers are suspended.

use wire::{Instant, Span};

use super::backlog::LOOK;

/// Callers count as newcomers for between one and two such spans.
const SPAN: Span = Span::from_millis(400);

/// A rush has at least so many callers, and so great a share of all the lane's.
const FEWEST: u64 = 16;
const LEAST_SHARE: f64 = 0.02;

#[derive(Default)]
pub struct Rush {
    /// While there is one: the time after which its callers came.
    pub since: Option<Instant>,
    /// The start of the last span and of this one, with the count of legs resumed by then.
    marks: [(Instant, u64); 2],
    /// The same for the present [`LOOK`].
    look: (Instant, u64),
}

impl Rush {
    /// Takes the count of all legs that the lane has `resumed`, and that of its `callers`. Returns whether enough for a
    /// rush have come in this moment.
    pub fn note(&mut self, now: Instant, resumed: u64, callers: u64) -> bool {
        let enough = FEWEST.max((callers as f64 * LEAST_SHARE) as u64);
        let is_sudden = resumed >= self.look.1 + enough;
        if now >= self.look.0 + LOOK {
            self.look = (now, resumed);
        }
        if now >= self.marks[1].0 + SPAN {
            self.marks = [self.marks[1], (now, resumed)];
        }
        self.since = (resumed >= self.marks[0].1 + enough).then_some(self.marks[0].0);
        is_sudden
    }
}
