//! Distinguishes propagation delay from a standing queue.
//!
//! No measurement can tell a queue of constant depth from a longer path. But a real standing queue either varies or
//! overflows, so an RTT counts as propagation delay only once it has been steady and almost free of loss.

use wire::{Instant, Span};

use super::ClockFilter;

/// The most jitter that a steady path has.
pub const STEADY: Span = Span::from_millis(3);

/// A path that loses more than one datagram in this many may have a queue that overflows.
const LOSS_ONE_IN: u64 = 50;

/// A window's least duration and datagram count: several video frames, and as long a stretch of audio.
const WINDOW: Span = Span::from_millis(300);
const WINDOW_DATAGRAMS: u64 = 12;

/// What a [`Window`] has shown.
pub struct Outcome {
    /// Its least round trip.
    pub shortest: Span,
    /// The mean inbound delay above its minimum.
    pub jitter: Span,
    pub is_steady: bool,
    /// The bounds that its samples alone give.
    pub offset: ClockFilter,
}

/// A short stretch of time in which the delays of arriving datagrams are watched. It begins with an arrival.
#[derive(Clone, Copy)]
pub struct Window {
    /// The bounds that this window's samples alone give. Their width is its least round trip.
    pub offset: ClockFilter,
    began: Instant,
    /// The number of its first datagram.
    first: u64,
    arrived: u64,
    /// The sum of their raw delays, in µs.
    delays: i128,
}

impl Window {
    pub fn new(now: Instant, first: u64) -> Self {
        Self { offset: ClockFilter::default(), began: now, first, arrived: 0, delays: 0 }
    }

    /// Notes a datagram's raw delay: our clock at its arrival, less the peer's when it was sent.
    pub fn note_arrival(&mut self, now: Instant, delay: i64) {
        self.offset.at_most(now, delay);
        self.arrived += 1;
        self.delays += i128::from(delay);
    }

    /// Records the bound from an acknowledged datagram. Those sent before the window may have had a faster path.
    pub fn note_answer(&mut self, sent: Instant, bound: i64) {
        if sent >= self.began {
            self.offset.at_least(sent, bound);
        }
    }

    /// Whether it is too short to show anything, however many arrive.
    pub fn is_young(&self, now: Instant) -> bool {
        now - self.began < WINDOW
    }

    /// What it shows, once it is long enough. The datagram with number `next` is the first after it.
    ///
    /// Only the inbound direction is judged, since only a queue there can make packets seem younger than they are.
    pub fn outcome(&self, now: Instant, next: u64) -> Option<Outcome> {
        if self.is_young(now) || self.arrived < WINDOW_DATAGRAMS {
            return None;
        }
        let (shortest, least) = (self.offset.width(now)?, self.offset.upper(now)?);
        let jitter = Span(((self.delays / i128::from(self.arrived)) as i64 - least).max(0) as u64);
        let sent = next.saturating_sub(self.first).max(self.arrived);
        let is_steady = jitter <= STEADY && (sent - self.arrived) * LOSS_ONE_IN <= sent;
        Some(Outcome { shortest, jitter, is_steady, offset: self.offset })
    }
}
