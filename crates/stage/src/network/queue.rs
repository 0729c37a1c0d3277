//! A rate limit behind a tail-drop queue.

use scenario::QUEUE;
use wire::{Instant, Rate, Span};

/// The lab's threads tell a queue of their datagrams in turns, so it hears of some after later ones. Up to
/// this much of that is spent waiting, which keeps order. More is a late thread, and not a longer queue.
const OUT_OF_TURN: Span = Span::from_millis(1);

/// A first-in, first-out queue, kept as the moment at which it will be empty.
#[derive(Clone, Copy, Debug)]
pub struct Queue {
    rate: Rate,
    /// In nanoseconds, since a small datagram on a fast link takes far less than a microsecond.
    empty_at: u64,
    latest: Instant,
}

impl Queue {
    /// An empty queue that drains at `rate`.
    pub fn new(rate: Rate) -> Self {
        Self { rate, empty_at: 0, latest: Instant(0) }
    }

    /// The rate at which it drains.
    pub fn rate(&self) -> Rate {
        self.rate
    }

    /// Changes the rate for what comes next. What is waiting leaves as it would have.
    pub fn set_rate(&mut self, rate: Rate) {
        self.rate = rate;
    }

    /// How long it will be until the queue is empty.
    pub fn backlog(&self, now: Instant) -> Span {
        Instant(self.empty_at / 1_000) - now
    }

    /// How long `bytes` take to get through, unless there is no room for them.
    pub fn pass(&mut self, now: Instant, bytes: u64) -> Option<Span> {
        self.latest = self.latest.max(now);
        let now = now.max(self.latest - OUT_OF_TURN);
        let cost = (bytes * 8_000_000_000).checked_div(self.rate.0)?;
        let through = self.empty_at.max(now.0 * 1_000) + cost;
        let wait = Instant(through / 1_000) - now;
        (wait <= QUEUE).then(|| {
            self.empty_at = through;
            wait
        })
    }
}
