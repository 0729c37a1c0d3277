//! Duplicate filtering: drops second copies of packets before they are sent to a caller.
//!
//! Replays, detours and start-up copies all duplicate packets. The caller would drop the copies, but only after they
//! had crossed its last mile, and perhaps a link too.

use wire::{Instant, Span};

/// How long the filter is kept after the last video packet or copy.
const KEPT_FOR: Span = Span::from_secs(1);

/// A caller is sent a few hundred packets a second, and a copy comes within a few tenths of one.
const REMEMBERED: usize = 256;

/// The packets lately delivered, each known by the end of its authentication tag, which is as good as random.
#[derive(Debug)]
pub struct Repeats {
    until: Instant,
    marks: [u32; REMEMBERED],
}

impl Repeats {
    pub fn until(until: Instant) -> Box<Self> {
        Box::new(Self { until, marks: [0; REMEMBERED] })
    }

    /// Keeps the filter alive, on seeing a copy, or video, whose copies would be large. Audio alone
    /// is not worth the memory.
    pub(super) fn keep(&mut self, now: Instant) {
        self.until = self.until.max(now + KEPT_FOR);
    }

    pub(super) fn is_idle(&self, now: Instant) -> bool {
        now > self.until
    }

    /// Whether `body` has been noted before. It is noted now if it `counts`.
    pub(super) fn is_repeat(&mut self, body: &[u8], counts: bool) -> bool {
        let Some(&[place, a, b, c, d]) = body.last_chunk() else { return false };
        let (noted, mark) = (&mut self.marks[usize::from(place)], u32::from_le_bytes([a, b, c, d]));
        let is_repeat = *noted == mark;
        if counts {
            *noted = mark;
        }
        is_repeat
    }
}
