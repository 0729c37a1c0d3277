//! The one measure of how far a lane is behind: how long its input waits, and whether its socket overflows.
//!
//! As in CoDel (RFC 8289), the least wait in an interval counts, so that one stall is not taken for a standing queue.

use wire::Span;

/// A full socket counts as a wait this long, since a small buffer overflows before anything has waited.
pub const FULL_SOCKET: Span = Span::from_millis(130);

#[derive(Default)]
pub(crate) struct Backlog {
    /// The longest wait of any input in this turn of the event loop, and the share of the socket's buffer in use.
    turn: (Option<Span>, f64),
    /// The least of each over the turns since the last sample.
    least: Option<(Span, f64)>,
    /// Input has been left unread since the last sample.
    has_unread: bool,
    /// The input wait at the last sample.
    pub wait: Span,
    /// How many datagrams the socket has dropped.
    pub overflows: u64,
}

impl Backlog {
    pub fn note_wait(&mut self, wait: Span) {
        self.turn.0 = self.turn.0.max(Some(wait));
    }

    pub fn note_unread(&mut self) {
        self.has_unread = true;
    }

    /// Returns whether the socket has overflowed since the last call.
    pub fn note_socket(&mut self, fill: f64, overflows: u64) -> bool {
        self.turn.1 = fill.min(1.0);
        std::mem::replace(&mut self.overflows, overflows) != overflows
    }

    pub fn end_turn(&mut self) {
        if let (Some(wait), fill) = std::mem::take(&mut self.turn) {
            let least = self.least.get_or_insert((wait, fill));
            *least = (least.0.min(wait), least.1.min(fill));
        }
    }

    /// The backlog that has stood since the last sample. It is zero if every turn read all that had come.
    pub fn sample(&mut self) -> Span {
        let (wait, fill) = self.least.take().unwrap_or_default();
        self.wait = wait;
        if std::mem::take(&mut self.has_unread) { wait.max(FULL_SOCKET.scaled(fill)) } else { Span::ZERO }
    }
}
