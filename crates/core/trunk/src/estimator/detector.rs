//! The overuse detector: it notices a delay that keeps rising, or heavy loss that goes on.
//!
//! Each is a cumulative sum (Page's CUSUM test) over short intervals. One interval can add only a part of the
//! threshold, so a step in delay, a stalled host or one burst of loss is never enough.

use wire::{Instant, Rate, Span};

use super::Feedback;

/// Feedback is grouped into intervals at least this long, in which each busy trunk has an acknowledgement.
const INTERVAL: Span = Span::from_millis(8);

/// One call's delay rises and falls with each frame of video. The least over a frame's time is the queue that stands.
const FRAME_INTERVAL: Span = Span::from_millis(35);

/// It takes at least this many intervals to reach a threshold.
const STEPS: f32 = 3.5;

/// The rise in delay that means a queue, in ms. On a path with jitter it is this many mean falls instead, as GCC's
/// threshold adapts too. Uniform jitter has a mean fall of a sixth of its range.
const LEAST_RISE: f32 = 20.0;
const FALLS_PER_RISE: f32 = 9.0;

/// A rise of this share of the time that passes is forgiven, so that small steps don't add up.
const LEAK: f32 = 0.002;

/// The loss, in datagrams beyond what is tolerated, that means a policer or a full queue.
const EXCESS_LOSS: f32 = 10.0;

/// One acknowledgement counts as telling of no more loss than it tells of delivery, plus this many datagrams.
/// A bottleneck drops steadily, while a burst of random loss is told all at once.
const LONGEST_RUN: f32 = 3.0;

/// The weight of the newest value in a running mean.
const GAIN: f32 = 1.0 / 16.0;

/// Running totals at the end of an interval.
#[derive(Clone, Copy, Debug, Default)]
pub struct Point {
    pub sent_at: Instant,
    /// The least extra delay in the interval.
    pub delay: Span,
    pub datagrams: u64,
    bytes_sent: u64,
    bytes_delivered: u64,
}

impl Point {
    /// The share of bytes lost since `earlier`.
    pub fn loss_since(&self, earlier: &Self) -> f32 {
        let delivered = (self.bytes_delivered - earlier.bytes_delivered) as f32;
        (1.0 - delivered / (self.bytes_sent - earlier.bytes_sent).max(1) as f32).max(0.0)
    }
}

/// What the path delivered while it was overused.
#[derive(Clone, Copy, Debug)]
pub struct Overuse {
    pub onset: Point,
    /// The rate at which this sender's bytes arrived.
    pub delivered: Rate,
    /// That, over the rate at which they were sent.
    pub share: f32,
    /// The share of them that was lost.
    pub loss: f32,
    /// The extra delay at the end.
    pub delay: Span,
    /// How much the queue has grown.
    pub queue: Span,
}

/// A cumulative sum, as a share of its threshold.
#[derive(Default)]
struct Evidence {
    sum: f32,
    /// Where the evidence began. The interval in which it did is left out, since part of that one was normal.
    onset: Point,
}

impl Evidence {
    fn add(&mut self, weight: f32, point: Point) {
        if self.sum < 0.9 / STEPS {
            self.onset = point;
        }
        self.sum = (self.sum + weight.min(1.0 / STEPS)).max(0.0);
    }
}

#[derive(Default)]
pub struct Detector {
    pub is_for_one_call: bool,
    /// The end of the last interval, and when that was.
    last: Option<(Point, Instant)>,
    /// The interval under way: its totals, least delay, and the bytes that count as sent and as lost.
    totals: Point,
    least_delay: Option<Span>,
    counted: (f32, f32),
    mean_size: f32,
    /// In ms.
    mean_fall: f32,
    rise: Evidence,
    loss: Evidence,
}

impl Detector {
    /// Takes feedback. At the end of an interval, gives that and any overuse. Loss up to `tolerated` is no evidence.
    pub fn add(
        &mut self,
        now: Instant,
        feedback: &Feedback,
        tolerated: f32,
    ) -> Option<(Point, Option<Overuse>)> {
        self.count(feedback);
        let interval = if self.is_for_one_call { FRAME_INTERVAL } else { INTERVAL };
        if self.last.is_some_and(|(_, ended)| now < ended + interval) {
            return None;
        }
        self.totals.delay = self.least_delay.take().unwrap_or(self.totals.delay);
        let (point, (sent, lost)) = (self.totals, std::mem::take(&mut self.counted));
        let Some((before, ended)) = self.last.replace((point, now)) else { return Some((point, None)) };

        let rise = (point.delay.as_millis_f64() - before.delay.as_millis_f64()) as f32;
        let leak = LEAK * (now - ended).as_millis_f64() as f32;
        self.rise.add((rise - leak) / self.least_rise(), point);
        self.mean_fall += GAIN * ((-rise).clamp(0.0, LEAST_RISE) - self.mean_fall);
        // Video comes in bursts, so a full queue has quiet moments, and one of them must not wipe out the evidence.
        // What was taken for lost and has come after all is forgiven in full.
        let weight = |bytes: f32| bytes / self.mean_size / EXCESS_LOSS;
        let excess = weight(lost - tolerated * sent).max(weight(lost.min(0.0)) - 0.5 / STEPS);
        // Reordering smears a burst of loss over several intervals, so it takes more of them.
        let most = INTERVAL.0 as f32 / feedback.reordering.max(INTERVAL).0 as f32 / STEPS;
        self.loss.add(excess.min(most), point);

        let onset = if self.is_losing() { self.loss.onset } else { self.rise.onset };
        Some((point, (self.evidence() >= 1.0).then(|| overuse(now, &onset, &point))))
    }

    /// What the path has delivered from `onset` to the end of the last interval.
    pub fn overuse_since(&self, now: Instant, onset: Point) -> Overuse {
        overuse(now, &onset, &self.last.map_or(onset, |(last, _)| last))
    }

    /// Whether most of the evidence is loss.
    pub fn is_losing(&self) -> bool {
        self.loss.sum >= self.rise.sum
    }

    /// Whether there is half of the evidence that overuse takes.
    pub fn is_suspicious(&self) -> bool {
        self.evidence() >= 0.5
    }

    /// Forgets the evidence, but not the jitter.
    pub fn restart(&mut self) {
        (self.rise.sum, self.loss.sum, self.last, self.least_delay) = (0.0, 0.0, None, None);
    }

    pub fn forget_loss(&mut self) {
        self.loss.sum = 0.0;
    }

    /// The least change in delay that jitter can't explain.
    pub fn least_change(&self) -> Span {
        Span::from_millis(1).scaled(f64::from(self.least_rise()) * 0.6)
    }

    /// A shallow queue makes delay rise by one step before it overflows, and that step adds to the evidence of loss.
    fn evidence(&self) -> f32 {
        self.rise.sum.max(self.loss.sum + self.rise.sum.min(1.0 / STEPS))
    }

    fn least_rise(&self) -> f32 {
        LEAST_RISE.max(FALLS_PER_RISE * self.mean_fall)
    }

    fn count(&mut self, feedback: &Feedback) {
        let &Feedback { sent_at, extra_delay, datagrams, bytes_sent, bytes_delivered, .. } = feedback;
        // Trunks answer at different times. A delay that is older than one already seen would hide the trend.
        let extra_delay = extra_delay.filter(|_| sent_at >= self.totals.sent_at);
        self.totals.sent_at = self.totals.sent_at.max(sent_at);
        self.totals.datagrams += u64::from(datagrams);
        self.totals.bytes_sent += u64::from(bytes_sent);
        self.totals.bytes_delivered += u64::from(bytes_delivered);
        self.least_delay = self.least_delay.into_iter().chain(extra_delay).min();

        let (sent, delivered) = (bytes_sent as f32, bytes_delivered as f32);
        let size = sent / datagrams.max(1) as f32;
        self.mean_size =
            if self.mean_size > 0.0 { self.mean_size + GAIN * (size - self.mean_size) } else { size };
        let lost = (sent - delivered).min(delivered + LONGEST_RUN * self.mean_size);
        self.counted = (self.counted.0 + delivered + lost, self.counted.1 + lost);
    }
}

fn overuse(now: Instant, onset: &Point, last: &Point) -> Overuse {
    let sending = last.sent_at - onset.sent_at;
    let arriving = (sending + last.delay - onset.delay).max(sending).max(INTERVAL);
    let (loss, pace) = (last.loss_since(onset), sending.0.max(1) as f32 / arriving.0 as f32);
    // The queue has gone on growing in the round trip that this feedback took.
    let growth = (now - last.sent_at).scaled(f64::from(1.0 / pace - 1.0));
    Overuse {
        onset: *onset,
        delivered: Rate::of(last.bytes_delivered - onset.bytes_delivered, arriving),
        share: pace * (1.0 - loss),
        loss,
        delay: last.delay,
        queue: last.delay - onset.delay + growth,
    }
}
