//! The run's time series, for plots.

use std::cmp::Reverse;

use scenario::World;
use wire::{Purpose, Rate, Span};

use super::census::Concurrency;
use super::queues::{Place, Queue};
use super::stats::{Histogram, Weight, ratio};
use super::stream::{Fate, Gap};
use super::time::{MS, Period, Time, millis, time};
use crate::{Load, Timeline, Totals, WINDOW};

/// More points than this would be finer than a plot's pixels can show.
const MOST_STEPS: u64 = 300;

/// Every link of a world of eight sites. Of a larger one's, the most eventful are kept.
const MOST_LOADS: usize = 56;

/// Packets by when they were sent, and gaps by when they began.
pub struct TimeSeries {
    step: Time,
    steps: Vec<Step>,
}

#[derive(Clone, Default)]
struct Step {
    delays: Histogram<{ 2 * MS }>,
    sent: Weight,
    lost: Weight,
    longest_gap: Time,
}

impl TimeSeries {
    pub fn new(curtain: Time) -> Self {
        let step = (curtain as u64).div_ceil(WINDOW.0 * MOST_STEPS) * WINDOW.0;
        Self { step: step as Time, steps: vec![Step::default(); (curtain as u64).div_ceil(step) as usize] }
    }

    pub fn packet(&mut self, fate: &Fate, weight: Weight) {
        let step = self.at(fate.sent);
        step.sent += weight;
        match fate.delay {
            Some(delay) => step.delays.add(delay, weight),
            None => step.lost += weight,
        }
    }

    pub fn gap(&mut self, gap: &Gap) {
        let step = self.at(gap.0.start);
        step.longest_gap = step.longest_gap.max(gap.len());
    }

    pub fn merge(&mut self, other: &Self) {
        for (mine, theirs) in self.steps.iter_mut().zip(&other.steps) {
            mine.delays.merge(&theirs.delays);
            mine.sent += theirs.sent;
            mine.lost += theirs.lost;
            mine.longest_gap = mine.longest_gap.max(theirs.longest_gap);
        }
    }

    pub fn timeline(
        &self,
        calls: &Concurrency,
        queues: &[Queue],
        totals: &Totals,
        world: &World,
    ) -> Timeline {
        let delays: Vec<_> = self.steps.iter().map(|step| step.delays.spread()).collect();
        let worth_a_plot =
            |queue: &&Queue| matches!(queue.place, Place::Link(_)) || queue.untouched_drops() > 0;
        let mut queues: Vec<_> = queues.iter().filter(worth_a_plot).collect();
        queues.sort_by_cached_key(|queue| {
            Reverse((queue.is_named_by_a_fault, queue.untouched_drops(), queue.peak_utilisation().to_bits()))
        });
        Timeline {
            step_ms: millis(self.step),
            calls: self.periods().map(|period| calls.at(period.end - 1)).collect(),
            longest_gap_ms: self.steps.iter().map(|step| millis(step.longest_gap)).collect(),
            delay_p50_ms: delays.iter().map(|delays| delays.p50).collect(),
            delay_p99_ms: delays.iter().map(|delays| delays.p99).collect(),
            delay_max_ms: delays.iter().map(|delays| delays.max).collect(),
            loss_percent: self
                .steps
                .iter()
                .map(|s| ratio(s.lost, s.sent).map(|l| rounded(l * 100.0)))
                .collect(),
            link_state_pps: self.periods().map(|period| self.link_state_pps(totals, period)).collect(),
            loads_left_out: queues.len().saturating_sub(MOST_LOADS) as u64,
            loads: queues.iter().take(MOST_LOADS).map(|queue| self.load(queue, world)).collect(),
        }
    }

    fn link_state_pps(&self, totals: &Totals, period: Period) -> u64 {
        let link_state = &totals.datagrams[Purpose::LinkState as usize];
        let count: u64 = windows(period).map(|window| link_state.at(window)).sum();
        count * Span::from_secs(1).0 / self.step as u64
    }

    fn load(&self, queue: &Queue, world: &World) -> Load {
        let bytes = |period| windows(period).map(|window| queue.meter.bytes.at(window)).sum();
        let mbps = |rate: Rate| rounded(rate.as_mbps());
        Load {
            name: queue.place.name(world),
            mbps: self
                .periods()
                .map(|period| mbps(Rate::of(bytes(period), Span(self.step as u64))))
                .collect(),
            capacity_mbps: self.periods().map(|period| mbps(queue.capacity(period))).collect(),
            drops: self
                .periods()
                .map(|period| windows(period).map(|w| queue.meter.drops.at(w)).sum())
                .collect(),
        }
    }

    fn periods(&self) -> impl Iterator<Item = Period> {
        (0..self.steps.len() as Time)
            .map(|index| Period { start: index * self.step, end: (index + 1) * self.step })
    }

    fn at(&mut self, moment: Time) -> &mut Step {
        let index = (moment / self.step).clamp(0, self.steps.len() as Time - 1);
        &mut self.steps[index as usize]
    }
}

/// The network's counting windows that make up `period`.
fn windows(period: Period) -> std::ops::Range<usize> {
    (period.start / time(WINDOW)) as usize..(period.end / time(WINDOW)) as usize
}

/// Three decimals are more than a plot shows, and keep the report short.
fn rounded(value: f64) -> f64 {
    (value * 1e3).round() / 1e3
}
