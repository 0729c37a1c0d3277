//! A rate limit behind a tail-drop queue.

use scenario::QUEUE;
use wire::{Instant, Rate, Span};

use super::stream::{Poured, Stream};

/// The lab's threads tell a queue of their datagrams in turns, so it hears of some after later ones. Up to
/// this much of that is spent waiting, which keeps order. More is a late thread, and not a longer queue.
const OUT_OF_TURN: Span = Span::from_millis(1);

/// With a stream, a queue this near its limit is full: the stream takes up any room at once.
const BRIM: Span = Span::from_millis(1);

/// A first-in, first-out queue, kept as the moment at which it will be empty.
#[derive(Clone, Copy, Debug)]
pub struct Queue {
    rate: Rate,
    /// In nanoseconds, since a small datagram on a fast link takes far less than a microsecond.
    empty_at: u64,
    latest: Instant,
    stream: Stream,
}

impl Queue {
    /// An empty queue that drains at `rate`.
    pub fn new(rate: Rate) -> Self {
        Self { rate, empty_at: 0, latest: Instant(0), stream: Stream::default() }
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
        if self.stream.rate > Rate::ZERO {
            return self.pass_beside_stream(now, bytes, cost);
        }
        let through = self.empty_at.max(now.0 * 1_000) + cost;
        let wait = Instant(through / 1_000) - now;
        (wait <= QUEUE).then(|| {
            self.empty_at = through;
            wait
        })
    }

    /// From now on so much comes in steadily, beside the datagrams.
    pub fn set_stream(&mut self, now: Instant, rate: Rate) {
        self.settle(now);
        self.stream.rate = rate;
    }

    /// What the stream has brought since this was last asked.
    pub(super) fn take_poured(&mut self, now: Instant) -> Poured {
        self.settle(now);
        std::mem::take(&mut self.stream.poured)
    }

    fn pass_beside_stream(&mut self, now: Instant, bytes: u64, cost: u64) -> Option<Span> {
        self.settle(now);
        if self.stream.crowds_out(now, bytes, self.rate) && self.backlog(now) >= QUEUE - BRIM {
            return None;
        }
        self.empty_at = self.empty_at.max(now.0 * 1_000) + cost;
        Some(self.backlog(now).min(QUEUE))
    }

    /// Adds what the stream has brought until `now`, and spills what there is no room for.
    fn settle(&mut self, now: Instant) {
        let since = std::mem::replace(&mut self.stream.settled, now);
        if self.stream.rate == Rate::ZERO {
            return;
        }
        let bytes = self.stream.rate.0 as f64 * (now - since).0 as f64 / 8e6;
        let nanos_per_byte = 8e9 / self.rate.0.max(1) as f64;
        let through = self.empty_at.max(since.0 * 1_000).saturating_add((bytes * nanos_per_byte) as u64);
        self.empty_at = through.min((now + QUEUE).0 * 1_000);
        self.stream.poured.offered += bytes;
        self.stream.poured.spilled += (through - self.empty_at) as f64 / nanos_per_byte;
    }
}
