//! Bounds on the offset between two clocks.

use wire::{Instant, Span};

/// Two clocks drift apart by at most one part in this many (100 ppm): crystals are sold as good to 50 ppm.
const DRIFT: u64 = 10_000;

/// An interval that holds the offset between two clocks: our reading less the other's, in µs.
///
/// It keeps the tightest bounds that it was given, and widens them as fast as the clocks can drift, like the clock
/// filter of NTP (RFC 5905, section 10). A queue only makes a sample looser, so it never moves the interval.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClockFilter {
    /// Both are kept as they would have been at time zero, so that nothing needs updating as time passes.
    lower: Option<i64>,
    upper: Option<i64>,
}

impl ClockFilter {
    /// Notes that the offset was no less than `bound` at time `when`.
    ///
    /// An upper bound that this contradicts is dropped: a clock has stepped, or that bound was wrong.
    pub fn at_least(&mut self, when: Instant, bound: i64) {
        self.lower = self.lower.max(Some(bound + drift(when)));
        self.upper.take_if(|upper| *upper + drift(when) < bound);
    }

    /// The same for a bound that is only learnt `now`. The clocks may have drifted since, so it contradicts less.
    pub fn was_at_least(&mut self, now: Instant, when: Instant, bound: i64) {
        self.at_least(now, bound - (drift(now) - drift(when)));
    }

    /// Notes that the offset was no more than `bound` at time `when`, and drops a lower bound that this contradicts.
    pub fn at_most(&mut self, when: Instant, bound: i64) {
        self.upper = Some(self.upper.unwrap_or(i64::MAX).min(bound - drift(when)));
        self.lower.take_if(|lower| *lower - drift(when) > bound);
    }

    /// The least that the offset can be `now`.
    pub fn lower(&self, now: Instant) -> Option<i64> {
        Some(self.lower? - drift(now))
    }

    /// The most that it can be.
    pub fn upper(&self, now: Instant) -> Option<i64> {
        Some(self.upper? + drift(now))
    }

    /// How far apart the two are.
    pub fn width(&self, now: Instant) -> Option<Span> {
        Some(Span((self.upper(now)? - self.lower(now)?).max(0) as u64))
    }
}

fn drift(time: Instant) -> i64 {
    (time.0 / DRIFT) as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Instant = Instant(5_000_000);

    fn between(lower: i64, upper: i64) -> ClockFilter {
        let mut filter = ClockFilter::default();
        filter.at_least(START, lower);
        filter.at_most(START, upper);
        filter
    }

    #[test]
    fn looser_samples_change_nothing_and_time_widens_both_bounds() {
        let (mut filter, later) = (between(-300, 700), START + Span::from_secs(10));
        filter.at_least(later, -2_000_000);
        filter.at_most(later, 2_000_000);
        assert_eq!((filter.lower(later), filter.upper(later)), (Some(-1_300), Some(1_700)));
    }

    #[test]
    fn a_sample_drops_the_bound_that_it_contradicts() {
        let (mut ahead, mut behind) = (between(-300, 700), between(-300, 700));
        ahead.at_least(START, 701);
        behind.at_most(START, -301);
        assert_eq!((ahead.lower(START), ahead.upper(START)), (Some(701), None));
        assert_eq!((behind.lower(START), behind.upper(START)), (None, Some(-301)));
    }
}
