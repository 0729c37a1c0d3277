//! The overuse detector: detects congestion from steadily rising delay or from sustained heavy loss.
//!
//! Each signal is a cumulative sum (Page's CUSUM test) over short intervals. One interval can add only part of the
//! threshold, so a step in delay, a stalled machine or one burst of loss is never enough.

use wire::{Instant, Rate, Span};

use super::Feedback;

/// Feedback is grouped into intervals at least this long, in which each busy trunk has an acknowledgement.
const INTERVAL: Span = Span::from_millis(8);

/// The interval for a single call, whose delay varies with each video frame. The least delay over one frame time shows
/// the standing queue.
const FRAME_INTERVAL: Span = Span::from_millis(35);

/// It takes at least this many intervals to reach a threshold.
const STEPS: f32 = 3.5;

/// The rise in delay that indicates a queue, in ms. On a path with jitter the threshold is `FALLS_PER_RISE` times the
/// mean fall in delay, if that is more; GCC's threshold adapts too. Uniform jitter has a mean fall of a sixth of its
/// range.
const LEAST_RISE: f32 = 20.0;
const FALLS_PER_RISE: f32 = 9.0;

/// The share of that threshold that jitter can't explain.
const BEYOND_JITTER: f64 = 0.6;

/// The sum of rises decays by this share of the elapsed time, so that small steps don't add up.
const LEAK: f32 = 0.002;

/// The loss, in datagrams beyond what is tolerated, that means a policer or a full queue.
const EXCESS_LOSS: f32 = 10.0;

/// The loss counted from one acknowledgement is capped at its delivered bytes plus this many datagrams. A bottleneck
/// drops steadily, whereas a burst of random loss is reported all at once.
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
    /// The delivery rate divided by the sending rate.
    pub share: f32,
    /// The share of bytes lost.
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
    /// Where the sum began to rise. That first interval is excluded, since part of it was normal.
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
    /// Adds feedback. At the end of an interval, returns its totals and any overuse. Ignores loss up to `tolerated`.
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
        // Video is bursty, so even a full queue has intervals without loss, and one must not reset the sum. Datagrams
        // that were counted as lost and then arrived are subtracted in full.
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

    /// The delay before it last began to rise. One step is no rise.
    pub fn delay_before_rise(&self) -> Span {
        self.rise.onset.delay
    }

    /// Whether delay has risen by more than jitter does.
    pub fn has_risen(&self) -> bool {
        f64::from(self.rise.sum) >= BEYOND_JITTER
    }

    /// Whether most of the evidence is loss.
    pub fn is_losing(&self) -> bool {
        self.loss.sum >= self.rise.sum
    }

    /// Whether the evidence has reached half of the threshold.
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
        Span::from_millis(1).scaled(f64::from(self.least_rise()) * BEYOND_JITTER)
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
        // Trunks acknowledge at different times. A sample older than one already seen would hide the trend.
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
