//! One track of one party: what it has sent, and what of that has reached the other party.

use wire::{Instant, Span};

use super::packet::Head;

/// A usable stream has no gap of this length, as `docs/test/reports.md` defines it.
pub const AUDIBLE_GAP: Span = Span::from_millis(200);

/// It loses at most one packet in a hundred, or this many.
const FEW_PACKETS: u32 = 5;

/// And at most one in a hundred takes this long.
const SLOW: Span = Span::from_millis(300);

/// It fits one cache line, since a large trial has a hundred thousand.
#[derive(Clone, Default)]
#[repr(align(64))]
pub struct Voice {
    pub packets: u32,
    pub frames: u32,
    /// The highest number heard of it, and which of the 128 up to that were.
    newest: u32,
    window: u128,
    /// How many were delivered in time, and how many of those slowly.
    delivered: u32,
    slow: u32,
    /// When the last whole frame came, or else when it began.
    pub last_frame: Instant,
    /// The longest gap in µs that ended before the fault, and after.
    gaps: [u32; 2],
    /// The µs from the fault to the end of that gap, and to the last packet that had waited on its way.
    resumed: u32,
    pub caught_up: u32,
}

/// How a stream fared, or the worst of several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fate {
    /// The longest gap that ended before the fault, and the longest after.
    pub gap_before: Span,
    pub gap: Span,
    pub lost: u32,
    /// Too many of its packets were lost or slow.
    pub is_impaired: bool,
}

impl Fate {
    pub fn is_usable(self) -> bool {
        self.gap < AUDIBLE_GAP && !self.is_impaired
    }

    pub fn worst(self, other: Self) -> Self {
        Self {
            gap_before: self.gap_before.max(other.gap_before),
            gap: self.gap.max(other.gap),
            lost: self.lost.max(other.lost),
            is_impaired: self.is_impaired || other.is_impaired,
        }
    }
}

pub fn micros(span: Span) -> u32 {
    span.0.try_into().unwrap_or(u32::MAX)
}

impl Voice {
    /// Says whether packet `number` is new, if it is recent enough to tell.
    pub fn hear(&mut self, number: u32) -> Option<bool> {
        let ahead = number.saturating_sub(self.newest);
        (self.window, self.newest) = (self.window.unbounded_shl(ahead), self.newest + ahead);
        let bit = 1_u128.checked_shl(self.newest - number)?;
        let is_new = self.window & bit == 0;
        self.window |= bit;
        Some(is_new)
    }

    /// Counts a packet that was [heard](Self::hear) for the first time, and in time.
    pub fn deliver(&mut self, now: Instant, head: Head, fault: Instant) {
        self.delivered += 1;
        self.slow += u32::from(now - head.sent >= SLOW);
        let last = head.number + u32::from(head.of - head.place) - 1;
        let since_last = self.newest.checked_sub(last).map_or(0, |newer| self.window.unbounded_shr(newer));
        if since_last.trailing_ones() >= head.of.into() {
            let (longest, gap) = (&mut self.gaps[usize::from(now >= fault)], micros(now - self.last_frame));
            if gap > *longest {
                (*longest, self.resumed) = (gap, micros(now - fault));
            }
            self.last_frame = self.last_frame.max(now);
        }
    }

    /// How long after the `fault` it was heard again, and had caught up, if it stopped sending at `end`.
    pub fn recovery(&self, fault: Instant, end: Instant) -> [Span; 2] {
        let is_still_silent = micros(end - self.last_frame) > self.gaps[1];
        let resumed = if is_still_silent { end - fault } else { Span(self.resumed.into()) };
        [resumed, resumed.max(Span(self.caught_up.into()))]
    }

    /// How it has fared, if it stopped sending at `end`.
    pub fn fate(&self, end: Instant) -> Fate {
        let ([gap_before, gap], lost) = (self.gaps.map(|it| Span(it.into())), self.packets - self.delivered);
        let is_impaired = lost > FEW_PACKETS.max(self.packets / 100) || self.slow > self.delivered / 100;
        Fate { gap_before, gap: gap.max(end - self.last_frame), lost, is_impaired }
    }
}
