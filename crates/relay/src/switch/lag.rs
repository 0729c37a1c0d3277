//! Telling a backlog from a stream that keeps its pace.

use wire::{Instant, Span};

/// A frame is behind if it is this much older than its stream's have been: more than jitter, or a key frame's wait.
const BEHIND: Span = Span::from_millis(80);

/// The usual age rises by at most this share of the time that passes, and by this much for one frame. So it
/// follows a longer path within a second, and a backlog that comes all at once does not move it.
const CREEP: u64 = 6;
const LONGEST_STEP: Span = Span::from_millis(5);

/// How old a stream's frames usually are when they get here.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Lag {
    usual: Span,
    last: Option<Instant>,
}

impl Lag {
    /// Whether a frame was held up on its way. Many such come together when a caller or a link is back, and no
    /// room was reserved for sending them on top of the live ones.
    pub fn is_behind(&mut self, now: Instant, born: Instant) -> bool {
        let age = now - born;
        let crept = self.last.replace(now).map(|last| self.usual + ((now - last) / CREEP).min(LONGEST_STEP));
        self.usual = crept.map_or(age, |crept| crept.min(age));
        age > self.usual + BEHIND
    }
}
