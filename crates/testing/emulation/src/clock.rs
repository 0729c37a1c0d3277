//! A machine's own monotonic clock, with a random offset and drift.

use wire::{Instant, Span};

use crate::Dice;

/// Machines have been up for anything from a minute to a month.
const LEAST_UPTIME: Span = Span::from_secs(60);
const MOST_UPTIME: Span = Span::from_secs(30 * 86_400);

/// Common quartz crystals are sold as good to 50 parts in a million.
const MOST_DRIFT_PPM: i64 = 50;

/// Turns the observer's time into a machine's, and back.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    sent_at: Instant,
    origin: Instant,
    drift_ppm: i64,
}

impl Clock {
    /// A clock that is first read at `now`.
    pub fn new(now: Instant, dice: &mut Dice) -> Self {
        let origin = Instant(0) + LEAST_UPTIME + dice.within(MOST_UPTIME);
        let drift_ppm = dice.below(2 * MOST_DRIFT_PPM as usize + 1) as i64 - MOST_DRIFT_PPM;
        Self { sent_at: now, origin, drift_ppm }
    }

    /// What the machine reads at the observer's `now`.
    pub fn read(&self, now: Instant) -> Instant {
        let age = (now - self.sent_at).0;
        self.origin + Span(age.saturating_add_signed(age as i64 * self.drift_ppm / 1_000_000))
    }

    /// A time of the observer's, at most a few microseconds late, by which the machine reads `reading`.
    pub fn when(&self, reading: Instant) -> Instant {
        match (reading - self.origin).0 {
            0 => self.sent_at,
            age if age > MOST_UPTIME.0 => Instant::NEVER,
            age => self.sent_at + Span(age * 1_000_000 / (1_000_000 + self.drift_ppm) as u64 + 2),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Use;

    #[test]
    fn a_machine_woken_for_a_deadline_finds_that_it_has_come() {
        let mut dice = Dice::new(1, Use::Clock, 0);
        for _ in 0..10_000 {
            let clock = Clock::new(Instant(500), &mut dice);
            let deadline = clock.read(Instant(500)) + dice.within(Span::from_secs(3_600));
            let woken = clock.read(clock.when(deadline));
            assert!(woken >= deadline && woken - deadline < Span(5));
            assert_eq!(clock.when(Instant::NEVER), Instant::NEVER);
        }
    }
}
