//! Detecting a deep queue that fills faster than the estimator can learn of it.
//!
//! A link that is sent five times its rate returns feedback at a fifth of the pace, and through the queue of the other
//! direction too. The delay of each datagram that arrives shows the trouble much sooner.

use wire::{Instant, Span};

/// A delay is rising when it has taken so many steps of this size, at separate times. A stall or a longer path is one.
const STEP: Span = Span::from_millis(15);
const STEPS: u8 = 3;
const BETWEEN_STEPS: Span = Span::from_millis(8);

/// After the first, a step this large counts twice. A narrow link gives few samples.
const LARGE_STEP: Span = Span::from_millis(25);

/// A rise that begins with a jump this large is a stall or another path, which may have jitter. For a while a
/// rise then takes twice the steps.
const JUMP: Span = Span::from_millis(120);
const AFTER_JUMP: Span = Span::from_secs(1);

/// A rise by less than one part in this many of the time is slow enough for the estimator.
const SLOWEST: u64 = 3;

/// The datagrams of one video frame leave together, so between them the link seems to have stopped.
const LEAST_PACE: f32 = 0.15;

/// A queue that won't reach this length before the sender can act makes nothing late.
const HARMFUL: Span = Span::from_millis(200);

/// A queue that is seen to stop growing for `LEVELLED` while shorter than `DEEP` is a shallow one, which drops and does
/// not delay. So is one of which there is no news for `UNSEEN`.
const DEEP: Span = Span::from_millis(150);
const LEVELLED: Span = Span::from_millis(60);
const UNSEEN: Span = Span::from_millis(250);

/// The queue has drained when it is shorter than this. Delay that outlasts `LONGEST` is a longer path.
const DRAINED: Span = Span::from_millis(100);
const LONGEST: Span = Span::from_secs(3);

/// A queue that is filling, or has yet to drain.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Overflow {
    /// The share of what was sent that the link kept up with.
    pub pace: f32,
    /// The queue has proved deep enough to make packets late.
    pub is_deep: bool,
    /// When it was last seen to grow.
    pub rose: Instant,
}

/// The rise of the delay in one direction.
#[derive(Default)]
struct Trend {
    /// The delay, and when it was seen: before the rise, at its first step and at its last.
    origin: (Span, Instant),
    first: (Span, Instant),
    last: (Span, Instant),
    steps: u8,
    wary_until: Instant,
}

impl Trend {
    /// Adds a sample, and says whether it is another step.
    fn add(&mut self, now: Instant, delay: Span) -> bool {
        let is_step = delay >= self.last.0 + STEP;
        let is_slow = now - self.origin.1 > (delay - self.origin.0).max(STEP) * SLOWEST;
        if self.steps < 2 && delay >= self.last.0 + JUMP {
            self.wary_until = now + AFTER_JUMP;
        }
        if delay <= self.origin.0 || delay + STEP < self.last.0 || is_slow {
            (self.origin, self.last, self.steps) = ((delay, now), (delay, now), 0);
        } else if is_step && (self.steps == 0 || now >= self.last.1 + BETWEEN_STEPS) {
            let counts_for = if self.steps > 0 && delay >= self.last.0 + LARGE_STEP { 2 } else { 1 };
            (self.last, self.steps) = ((delay, now), self.steps.saturating_add(counts_for));
            self.first = if self.steps == 1 { self.last } else { self.first };
            return true;
        }
        false
    }

    fn counted_steps(&self, now: Instant) -> u8 {
        if now < self.wary_until { self.steps / 2 } else { self.steps }
    }

    fn pace(&self) -> f32 {
        let growth = (self.last.0 - self.first.0).0 as f32 / (self.last.1 - self.first.1).0.max(1) as f32;
        (1.0 - growth).max(LEAST_PACE)
    }
}

#[derive(Default)]
pub struct DeepQueue {
    inbound: Trend,
    outbound: Trend,
    /// The overflow, when it was noticed, and when it ends unless there is news.
    overflow: Option<(Overflow, Instant, Instant)>,
}

impl DeepQueue {
    /// Notes the queueing delay of an incoming datagram. Returns whether the overflow is new, or newly deep.
    pub fn note_inbound(&mut self, now: Instant, delay: Span, rtt: Span) -> bool {
        let step =
            self.inbound.add(now, delay).then(|| (self.inbound.counted_steps(now), self.inbound.pace()));
        self.review(now, delay, step, rtt)
    }

    /// The same for an outgoing datagram that was `sent` then.
    pub fn note_outbound(&mut self, now: Instant, sent: Instant, delay: Span, rtt: Span) -> bool {
        self.overflow.take_if(|&mut (_, since, _)| sent >= since && delay < DRAINED);
        let step =
            self.outbound.add(now, delay).then(|| (self.outbound.counted_steps(now), self.outbound.pace()));
        self.review(now, delay, step, rtt)
    }

    pub fn overflow(&self, now: Instant) -> Option<Overflow> {
        self.overflow.filter(|&(.., until)| now < until).map(|(overflow, ..)| overflow)
    }

    /// Whether the delay has begun to rise, either way.
    pub fn is_rising(&self, now: Instant) -> bool {
        let rises = |trend: &Trend| trend.steps > 1 && now < trend.last.1 + DEEP;
        rises(&self.inbound) || rises(&self.outbound) || self.overflow(now).is_some()
    }

    fn review(&mut self, now: Instant, delay: Span, step: Option<(u8, f32)>, rtt: Span) -> bool {
        let has_levelled = |until| now + UNSEEN >= until + LEVELLED;
        let Some((steps, pace)) = step.or(Some((0, 1.0)).filter(|_| delay >= DEEP)) else {
            self.overflow.take_if(|&mut (overflow, _, until)| !overflow.is_deep && has_levelled(until));
            return false;
        };
        let known = self.overflow.filter(|&(.., until)| now < until);
        let expected = delay + rtt.scaled(f64::from(1.0 / pace - 1.0));
        if known.is_none() && (steps < STEPS || expected < HARMFUL) {
            return false;
        }
        let (before, since, _) = known.unwrap_or((Overflow { pace, is_deep: false, rose: now }, now, now));
        let rose = if step.is_some() { now } else { before.rose };
        let is_deep = before.is_deep || delay >= DEEP;
        let until = if is_deep { since + LONGEST } else { now + UNSEEN };
        self.overflow = Some((Overflow { is_deep, rose, ..before }, since, until));
        known.is_none() || is_deep != before.is_deep
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The overflow after 300 ms in which a datagram comes every 10 ms, with the delay in ms that `delay` gives for then.
    fn after(delay: impl Fn(u64) -> u64) -> Option<Overflow> {
        let (mut queue, at) = (DeepQueue::default(), |ms: u64| Instant(10_000_000) + Span::from_millis(ms));
        queue.note_inbound(at(0), Span::ZERO, Span::from_millis(80));
        for ms in (10..=300).step_by(10) {
            queue.note_inbound(at(ms), Span::from_millis(delay(ms)), Span::from_millis(80));
        }
        queue.overflow(at(300))
    }

    #[test]
    fn only_a_delay_that_keeps_rising_quickly_is_an_overflow() {
        assert!(after(|ms| ms * 4 / 5).is_some_and(|it| it.is_deep && (it.pace - 0.2).abs() < 0.01));
        assert_eq!(after(|ms| (ms * 4 / 5).min(100)), None, "a shallow queue");
        assert_eq!(after(|ms| ms / 5), None, "a slow rise");
        assert_eq!(after(|ms| 200 + ms * 5 / 2 % 75), None, "a longer path, with jitter");
    }
}
