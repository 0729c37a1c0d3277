//! How fast a proxy admits new calls, once its cell has been overloaded.
//!
//! Most of a call's work comes after its first write. A cell that filled each idle moment with new calls would take on
//! several times what it can finish. So the rate of admissions may rise only gradually.

use std::time::Duration;

use tokio::time::Instant;

/// For how long after a backlog the rate is limited.
const CAUTION: Duration = Duration::from_secs(10);
/// The limit is the rate of about the last second, times this, plus a few.
const GROWTH: f64 = 1.2;
const FEW_PER_S: f64 = 50.0;
/// No more of the limit than this time's worth can be saved up.
const BURST_S: f64 = 0.05;

#[derive(Default)]
pub struct Ramp {
    limited_until: Option<Instant>,
    updated: Option<Instant>,
    /// Admissions a second, as an exponential average.
    rate: f64,
    credit: f64,
}

impl Ramp {
    /// Notes that calls which have begun are kept waiting.
    pub fn note_backlog(&mut self, now: Instant) {
        self.limited_until = Some(now + CAUTION);
    }

    /// How many may be admitted `now`.
    pub fn allowance(&mut self, now: Instant) -> usize {
        self.note_admitted(now, 0);
        if Some(now) < self.limited_until { self.credit as usize } else { usize::MAX }
    }

    pub fn note_admitted(&mut self, now: Instant, count: usize) {
        let passed_s = self.updated.replace(now).map_or(0.0, |then| (now - then).as_secs_f64());
        let limit = self.rate * GROWTH + FEW_PER_S;
        self.credit =
            ((self.credit + limit * passed_s).min(limit * BURST_S) - count as f64).max(-limit * BURST_S);
        self.rate = self.rate * (-passed_s).exp() + count as f64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_backlog_admissions_rise_gradually_and_are_then_free_again() {
        let (mut ramp, start) = (Ramp::default(), Instant::now());
        let second = |ramp: &mut Ramp, second: u64, offered: usize| -> usize {
            let admit = |step: u64| {
                let now = start + Duration::from_millis(1_000 * second + 20 * step);
                let count = ramp.allowance(now).min(offered / 50);
                ramp.note_admitted(now, count);
                count
            };
            (0..50).map(admit).sum()
        };
        assert!((0..5).all(|at| second(&mut ramp, at, 1_000) == 1_000));
        ramp.note_backlog(start + Duration::from_secs(5));
        let admitted: Vec<_> = (5..16).map(|at| second(&mut ramp, at, 9_000)).collect();
        assert!(admitted.is_sorted() && (1_000..1_500).contains(&admitted[0]), "{admitted:?}");
        assert_eq!(admitted[10], 9_000);
    }
}
