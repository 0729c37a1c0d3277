//! Instants and periods of a run, in microseconds since time 0.

use wire::Span;

/// Microseconds since time 0. It is signed, since another machine's clock may put a moment just before time 0.
pub type Time = i64;

pub const MS: Time = 1_000;
pub const SECOND: Time = 1_000 * MS;

/// No packet may be delivered later than this after it was sent. The checker keeps its own copy of the
/// promise, so that a change to the system's can't loosen it.
pub const LIFETIME: Time = 400 * MS;

pub fn time(span: Span) -> Time {
    span.0.try_into().unwrap_or(Time::MAX)
}

pub fn millis(time: Time) -> f64 {
    time as f64 / MS as f64
}

/// A moment, for people.
pub fn seconds(time: Time) -> String {
    format!("{:.3} s", time as f64 / SECOND as f64)
}

/// From `start`, up to but not including `end`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Period {
    pub start: Time,
    pub end: Time,
}

impl Period {
    pub fn len(self) -> Time {
        (self.end - self.start).max(0)
    }

    pub fn contains(self, time: Time) -> bool {
        self.start <= time && time < self.end
    }

    /// How long both last together.
    pub fn overlap(self, other: Self) -> Time {
        self.within(other).len()
    }

    /// The part of it that lies in `other`. It may be empty.
    pub fn within(self, other: Self) -> Self {
        Self { start: self.start.max(other.start), end: self.end.min(other.end) }
    }

    pub fn widened(self, before: Time, after: Time) -> Self {
        Self { start: self.start - before, end: self.end + after }
    }
}

/// Periods in order, none touching another.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Periods(Vec<Period>);

impl Periods {
    pub fn iter(&self) -> impl Iterator<Item = Period> + Clone + '_ {
        self.0.iter().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, time: Time) -> bool {
        self.from(time).first().is_some_and(|period| period.contains(time))
    }

    /// How much of `other` they cover.
    pub fn overlap(&self, other: Period) -> Time {
        let near = self.from(other.start).iter().take_while(|period| period.start < other.end);
        near.map(|period| period.overlap(other)).sum()
    }

    /// Gives `keep` each part of `whole` that they don't cover.
    pub fn cut_from(&self, whole: Period, mut keep: impl FnMut(Period)) {
        let mut start = whole.start;
        let holes = self.from(start).iter().copied().take_while(|hole| hole.start < whole.end);
        for hole in holes.chain([Period { start: whole.end, end: whole.end }]) {
            if start < hole.start {
                keep(Period { start, end: hole.start });
            }
            start = hole.end;
        }
    }

    pub fn widened(&self, before: Time, after: Time) -> Self {
        self.iter().map(|period| period.widened(before, after)).collect()
    }

    fn from(&self, time: Time) -> &[Period] {
        &self.0[self.0.partition_point(|period| period.end <= time)..]
    }
}

impl FromIterator<Period> for Periods {
    fn from_iter<I: IntoIterator<Item = Period>>(periods: I) -> Self {
        let mut periods: Vec<_> = periods.into_iter().filter(|period| period.len() > 0).collect();
        periods.sort_unstable();
        periods.dedup_by(|later, earlier| {
            let touch = later.start <= earlier.end;
            if touch {
                earlier.end = earlier.end.max(later.end);
            }
            touch
        });
        Self(periods)
    }
}

/// After a single failure, media must flow again within this.
pub const RECOVERY: Time = SECOND;
