//! The only place where a relay reads the time.

use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

pub(crate) use net::since_boot;
use wire::{Instant, Span};

/// A trunk's timestamps wrap after so many µs.
const WRAP: u64 = 1 << 32;

/// The clock begins after so many wraps, which is three days. What a relay inherits may be a day old, and must have a time on it.
const FIRST_WRAP: u64 = 64;

/// Sleeps until the next multiple of `period`. Periodic tasks that do so share their wake-ups, and those of the lanes
/// that they ask, which are most of an idle relay's cost.
pub(crate) async fn next_period(period: Duration) {
    static ORIGIN: LazyLock<tokio::time::Instant> = LazyLock::new(tokio::time::Instant::now);
    let next = (ORIGIN.elapsed().as_millis() + 1).next_multiple_of(period.as_millis());
    tokio::time::sleep_until(*ORIGIN + Duration::from_millis(next as u64)).await;
}

/// A monotonic clock, and the wall clock. The first begins with the second's timestamp, so that trunks can see which
/// way a link is slower.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    started: Duration,
    /// It is not near zero, so that subtracting a span just after the start does not saturate.
    first_reading: Instant,
}

impl Clock {
    pub fn start() -> Self {
        // A pause between two readings would set it wrong, so the quickest pair of three is taken.
        let read = |_| (since_boot(), unix_time(), since_boot());
        let (started, unix, _) = (0..3).map(read).min_by_key(|it| it.2 - it.0).expect("there are three");
        Self { started, first_reading: Instant(FIRST_WRAP * WRAP + Span::from(unix).0 % WRAP) }
    }

    pub fn now(&self) -> Instant {
        self.first_reading + self.uptime().into()
    }

    /// Its reading at a time that is given as by [`since_boot`].
    pub fn at(&self, time: Duration) -> Instant {
        self.first_reading + time.saturating_sub(self.started).into()
    }

    /// The inverse of [`Self::at`].
    pub fn since_boot_at(&self, reading: Instant) -> Duration {
        self.started + Duration::from(reading - self.first_reading)
    }

    pub fn uptime(&self) -> Duration {
        since_boot() - self.started
    }

    /// How far the wall clock has been stepped since the start, in µs and modulo 2^32, unless a pause spoilt the reading.
    pub fn wall_step(&self) -> Option<u32> {
        let (before, unix, after) = (self.now(), unix_time(), self.now());
        (after - before < Span(200)).then(|| Span::from(unix).0.wrapping_sub(before.0) as u32)
    }

    /// The time since 1970. It may be stepped.
    pub fn unix(&self) -> Duration {
        unix_time()
    }
}

fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn its_timestamps_are_those_of_the_wall_clock() {
        let clock = Clock::start();
        let [before, now, after] = [Span::from(clock.unix()).0, clock.now().0, Span::from(clock.unix()).0];
        let slack = Span::from_millis(20).0;
        assert!(now.wrapping_sub(before - slack) % WRAP <= after - before + 2 * slack);
    }

    #[test]
    fn it_measures_a_step_of_the_wall_clock() {
        let right = Clock::start();
        let began_ahead = Clock { first_reading: right.first_reading + Span::from_millis(200), ..right };
        for (clock, step) in [(right, 0), (began_ahead, -200_000)] {
            let measured = std::iter::repeat_with(|| clock.wall_step()).flatten().next().unwrap();
            assert!(measured.cast_signed().abs_diff(step) < 20_000, "{measured}");
        }
    }
}

#[test]
fn a_new_clock_can_tell_the_age_of_an_allocation_that_is_a_day_old() {
    let (now, day) = (Clock::start().now(), Span::from_secs(24 * 3_600));
    assert_eq!(now - (now - day), day);
}
