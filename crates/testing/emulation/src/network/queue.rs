//! A rate limit behind a tail-drop queue, CoDel or a policer.
//!
//! It holds no datagrams: each one's departure is worked out as it enters.

use scenario::{Buffer, Discipline};
use wire::{Instant, Rate, Span};

use super::codel::Codel;
use super::stream::{Poured, Stream};

/// The most that a datagram waits for having been reported out of order.
/// The lab's threads take turns, so a queue learns of some datagrams after later ones. A short wait keeps the order.
/// Anything longer means a late thread, and not a longer queue.
const OUT_OF_TURN: Span = Span::from_millis(1);

/// With a stream, a queue this near its limit is full: the stream takes up any free space at once.
const BRIM: Span = Span::from_millis(1);

/// A first-in, first-out queue, kept as the moment at which it will be empty.
///
/// A token bucket is kept in the same way (the virtual scheduling algorithm of ITU-T I.371): its missing
/// tokens are a backlog that nothing waits for.
#[derive(Clone, Debug)]
pub struct Queue {
    rate: Rate,
    buffer: Buffer,
    /// The longest backlog that it takes.
    limit: Span,
    /// At the present rate. In nanoseconds, since a small datagram on a fast link takes far less than a microsecond.
    empty_at: u64,
    /// The rates that will follow, in order of time. They apply to what is waiting by then.
    coming: Vec<(Instant, Rate)>,
    latest_in: Instant,
    latest_out: Instant,
    codel: Codel,
    stream: Stream,
}

impl Queue {
    /// An empty queue, or a full bucket.
    pub fn new(rate: Rate, buffer: Buffer) -> Self {
        let (empty_at, coming, latest_in, latest_out, codel, stream) = Default::default();
        Self {
            rate,
            buffer,
            limit: limit(rate, buffer),
            empty_at,
            coming,
            latest_in,
            latest_out,
            codel,
            stream,
        }
    }

    /// Changes the rate and the buffer, and says which rates are `coming` after that.
    pub fn change(&mut self, now: Instant, rate: Rate, buffer: Buffer, coming: Vec<(Instant, Rate)>) {
        self.settle(now);
        self.coming = coming;
        if (rate, buffer) == (self.rate, self.buffer) {
            return;
        }
        let keeps_backlog = !self.is_policer() && buffer.discipline != Discipline::Policer;
        let backlog =
            if keeps_backlog { at_new_rate(self.backlog(now), self.rate, rate) } else { Span::ZERO };
        (self.rate, self.buffer, self.limit) = (rate, buffer, limit(rate, buffer));
        (self.empty_at, self.codel) = ((now + backlog).0 * 1_000, Codel::default());
    }

    /// How long it will be until the queue is empty, or the bucket is full, at the present rate.
    pub fn backlog(&self, now: Instant) -> Span {
        Instant(self.empty_at / 1_000) - now
    }

    /// How long a datagram that entered now would wait for those before it.
    pub fn wait(&self, now: Instant) -> Span {
        if self.is_policer() { Span::ZERO } else { self.time_to_drain(now, self.backlog(now)) }
    }

    /// How long `bytes` take to get through, unless they are dropped.
    pub fn pass(&mut self, now: Instant, bytes: u64) -> Option<Span> {
        self.latest_in = self.latest_in.max(now);
        let now = now.max(self.latest_in - OUT_OF_TURN);
        let cost = (bytes * 8_000_000_000).checked_div(self.rate.0)?;
        if self.stream.rate > Rate::ZERO {
            return self.pass_beside_stream(now, bytes, cost);
        }
        let through = self.empty_at.max(now.0 * 1_000) + cost;
        if Instant(through / 1_000) - now > self.limit || self.codel_drops(now) {
            return None;
        }
        self.empty_at = through;
        self.latest_out = self.latest_out.max(now + self.wait(now));
        Some(self.latest_out - now)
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

    fn is_policer(&self) -> bool {
        self.buffer.discipline == Discipline::Policer
    }

    /// How long a `backlog` at the present rate really takes, given the rates that are coming.
    fn time_to_drain(&self, now: Instant, backlog: Span) -> Span {
        let (mut done, mut rate) = (now + backlog, self.rate);
        for &(at, next) in &self.coming {
            let at = at.max(now);
            if done > at {
                (done, rate) = (at + at_new_rate(done - at, rate, next), next);
            }
        }
        done - now
    }

    /// Whether CoDel drops a datagram that enters now, when it reaches the head. What will be behind it
    /// by then is not known, so what is ahead of it stands in for that.
    fn codel_drops(&mut self, now: Instant) -> bool {
        self.buffer.discipline == Discipline::Codel && {
            let sojourn = self.wait(now);
            self.codel.drops(now + sojourn, sojourn, self.rate.bytes_in(self.backlog(now)))
        }
    }

    /// CoDel is left out: it drops some hundreds of packets a second, which a stream would not notice.
    fn pass_beside_stream(&mut self, now: Instant, bytes: u64, cost: u64) -> Option<Span> {
        self.settle(now);
        if self.stream.crowds_out(now, bytes, self.rate) && self.backlog(now) >= self.limit - BRIM {
            return None;
        }
        self.empty_at = self.empty_at.max(now.0 * 1_000) + cost;
        Some(self.wait(now).min(self.limit))
    }

    /// Adds what the stream has brought until `now`, and spills what does not fit.
    fn settle(&mut self, now: Instant) {
        let since = std::mem::replace(&mut self.stream.settled, now);
        if self.stream.rate == Rate::ZERO {
            return;
        }
        let bytes = self.stream.rate.0 as f64 * (now - since).0 as f64 / 8e6;
        let nanos_per_byte = 8e9 / self.rate.0.max(1) as f64;
        let through = self.empty_at.max(since.0 * 1_000).saturating_add((bytes * nanos_per_byte) as u64);
        self.empty_at = through.min((now + self.limit).0 * 1_000);
        self.stream.poured.offered += bytes;
        self.stream.poured.spilled += (through - self.empty_at) as f64 / nanos_per_byte;
    }
}

fn limit(rate: Rate, buffer: Buffer) -> Span {
    let to_fill = (u128::from(buffer.bytes(rate)) * 8_000_000).div_ceil(rate.0.max(1).into());
    buffer.depth.max(Span(to_fill as u64))
}

/// How long the bytes that took `time` at the `old` rate take at the `new` one. A rate of 0 keeps no backlog.
fn at_new_rate(time: Span, old: Rate, new: Rate) -> Span {
    Span((u128::from(time.0) * u128::from(old.0)).checked_div(new.0.into()).unwrap_or(0) as u64)
}
