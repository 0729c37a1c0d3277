//! What a proxy sees of its cell at present: whether that confirms answers, and what it has recorded of its losses.

use std::time::Duration;

use tokio::time::Instant;

use super::history::History;

/// After so many failed looks in a row, each node has been tried.
const NODES: usize = 3;

#[derive(Clone, Copy, Default)]
pub struct Sight {
    /// The history that two nodes last agreed on, and when.
    history: Option<(History, Instant)>,
    /// The looks that have failed since.
    failed_looks: usize,
}

impl Sight {
    /// Two nodes have just agreed on this `history`, or that there is none yet.
    pub(crate) fn confirmed(history: Option<History>) -> Self {
        Self { history: history.map(|it| (it, Instant::now())), failed_looks: 0 }
    }

    /// The cell has yet to record a loss, or to be checked, so its history may be about to change.
    pub(super) fn withdraw(&mut self) {
        self.history = None;
    }

    pub(crate) fn note_failed_look(&mut self) {
        self.failed_looks += 1;
    }

    /// Whether the cell answers no caller of this proxy.
    pub fn is_down(&self) -> bool {
        self.failed_looks >= NODES
    }

    /// The history of a cell that is not down, and how long ago that was seen.
    pub fn history(&self) -> Option<(History, Duration)> {
        self.history.filter(|_| !self.is_down()).map(|(history, seen)| (history, seen.elapsed()))
    }
}
