//! Weighted percentiles and shares. All sums are of whole numbers, so that the order in which threads
//! finish can't change a report.

use super::time::{Time, millis};
use crate::Spread;

/// How many calls a measured one stands for, in parts of [`ONE`].
pub type Weight = u64;

/// Fine enough that rounding a weight moves a total by less than a part in 30,000.
pub const ONE: Weight = 1 << 14;

/// The sum of weighted counts, as a count.
pub fn total(counts: impl Iterator<Item = (u64, Weight)>) -> u64 {
    let sum: u128 = counts.map(|(count, weight)| u128::from(count) * u128::from(weight)).sum();
    ((sum + u128::from(ONE / 2)) / u128::from(ONE)) as u64
}

pub fn ratio(part: u64, whole: u64) -> Option<f64> {
    (whole > 0).then(|| part as f64 / whole as f64)
}

/// The weighted share that is true.
pub fn share(items: impl Iterator<Item = (bool, Weight)>) -> Option<f64> {
    let (part, whole) = items
        .fold((0, 0), |(part, whole), (is, weight)| (part + if is { weight } else { 0 }, whole + weight));
    ratio(part, whole)
}

/// The spread of weighted values, in whatever unit `show` gives.
pub fn spread(values: impl Iterator<Item = (i64, Weight)>, show: fn(i64) -> f64) -> Spread {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    let at = |percent| percentile(values.iter().copied(), percent).map(show);
    Spread { p50: at(50), p99: at(99), max: values.last().map(|&(value, _)| show(value)) }
}

/// The least value that at least `percent` of the weight is at or below.
fn percentile(mut sorted: impl Iterator<Item = (i64, Weight)> + Clone, percent: u128) -> Option<i64> {
    let whole: u128 = sorted.clone().map(|(_, weight)| u128::from(weight)).sum();
    let mut below = 0;
    let found = sorted.find(|&(_, weight)| {
        below += u128::from(weight);
        below * 100 >= whole * percent
    });
    found.map(|(value, _)| value)
}

/// Delays, of which there are too many to keep, counted to the nearest `STEP` microseconds.
#[derive(Clone, Debug, Default)]
pub struct Histogram<const STEP: Time> {
    bins: Vec<Weight>,
    max: Time,
}

impl<const STEP: Time> Histogram<STEP> {
    /// Bounds the memory that one absurd delay can take. The maximum is still exact.
    const LAST_BIN: Time = 20_000;

    pub fn add(&mut self, delay: Time, weight: Weight) {
        let bin = ((delay + STEP / 2) / STEP).clamp(0, Self::LAST_BIN) as usize;
        if bin >= self.bins.len() {
            self.bins.resize(bin + 1, 0);
        }
        self.bins[bin] += weight;
        self.max = self.max.max(delay);
    }

    pub fn merge(&mut self, other: &Self) {
        self.bins.resize(self.bins.len().max(other.bins.len()), 0);
        self.bins.iter_mut().zip(&other.bins).for_each(|(mine, theirs)| *mine += theirs);
        self.max = self.max.max(other.max);
    }

    pub fn spread(&self) -> Spread {
        let bins = (0..).map(|bin| (bin * STEP).min(self.max)).zip(self.bins.iter().copied());
        let at = |percent| percentile(bins.clone(), percent).map(millis);
        Spread { p50: at(50), p99: at(99), max: (!self.bins.is_empty()).then(|| millis(self.max)) }
    }
}
