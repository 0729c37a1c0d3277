//! Shedding the calls that pass through a site, while one of its relays has no CPU time for them.
//!
//! The site's LSA has a threshold, as for a congested link, and calls whose hash bucket is under it take another path if
//! they have one. It is like the overload bit of IS-IS: calls that begin or end at the site are not concerned.

use wire::{Instant, Span};

use forward::parts::Control;
use forward::signal::{Local, Signal};

/// The threshold rises in steps of so many percent, since each costs an LSA.
const STEP: u8 = 25;

/// How often a relay repeats it. Its leader believes it through one lost repeat.
const REPEAT: Span = Span::from_millis(500);

/// What a lane has told its leader, and when it will again.
#[derive(Default)]
pub(super) struct TransitReport {
    percent: u8,
    next: Instant,
}

impl TransitReport {
    /// Reports the calls that the lane has dropped. They stay away until its overload is over, since none is dropped
    /// once they have gone.
    pub fn review(&mut self, now: Instant, cx: &mut Control) {
        let dropped =
            cx.out.dropped_in_transit.take().map_or(0, |bucket| (bucket + 1).next_multiple_of(STEP));
        let is_due = dropped > self.percent || now >= self.next;
        self.percent = if cx.load.cpu_overload.is_recent(now) { self.percent.max(dropped) } else { 0 };
        if is_due && self.percent > 0 {
            self.next = now + REPEAT;
            cx.out.tell(cx.neighbours.leader(now), Signal::Local(Local::ShedsTransit(self.percent)));
        }
    }
}

/// The highest threshold that a leader has lately been told.
#[derive(Default)]
pub(super) struct TransitShedding {
    pub percent: u8,
    until: Instant,
}

impl TransitShedding {
    /// Takes a report, or 0 as time passes. Returns whether the threshold has changed.
    pub fn note(&mut self, now: Instant, percent: u8) -> bool {
        let before = self.percent;
        if percent >= before || now >= self.until {
            *self = Self { percent: percent.min(100), until: now + REPEAT * 5 / 2 };
        }
        self.percent != before
    }
}
