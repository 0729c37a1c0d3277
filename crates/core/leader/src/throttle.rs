//! LSA throttling: a token bucket whose rate backs off while the news does not stop, as in RFC 4222.
//!
//! Hosts that are short of time take each other for silent, which is news, and every LSA takes more of their time.
//! At a fixed rate that can go on for ever.

use wire::{Instant, Span};

/// The least time between LSAs, however fast links change.
const LEAST_GAP: Span = Span::from_millis(20);

/// After a short burst, LSAs are at least this far apart for each site in the network. Every leader checks the
/// signature of every LSA, and this limits it to 500 a second as a storm begins.
const BUSY_GAP_PER_SITE: Span = Span::from_millis(2);
const LSAS_IN_A_BURST: u64 = 4;

#[derive(Default)]
pub(super) struct Throttle {
    /// The time in which the bucket gains one LSA.
    gap: Span,
    full_at: Instant,
}

impl Throttle {
    /// Pays for an LSA in a network of so many `sites`. Returns when the next may follow: within the `longest` gap.
    pub fn spend(&mut self, now: Instant, has_news: bool, sites: usize, longest: Span) -> Instant {
        let owed = (self.full_at - now).0 as f64 / self.gap.0.max(1) as f64;
        let gap = if has_news && now < self.full_at { self.gap * 3 / 2 } else { self.gap / 2 };
        self.gap = gap.max(BUSY_GAP_PER_SITE * sites as u64).min(longest);
        self.full_at = now + self.gap.scaled(owed + 1.0);
        (now + LEAST_GAP).max(self.full_at - self.gap * (LSAS_IN_A_BURST - 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endless_news_is_slowed_to_the_quiet_rate_and_a_calm_restores_the_burst() {
        let (mut throttle, mut now, quiet) = (Throttle::default(), Instant(100_000_000), Span::from_secs(1));
        let mut wait = |has_news: bool| {
            let wait = throttle.spend(now, has_news, 32, quiet) - now;
            now += if has_news { wait } else { quiet };
            wait.as_millis_f64().round() as u64
        };
        let storm = [true; 20].map(&mut wait);
        assert_eq!((&storm[..3], &storm[17..]), (&[20; 3][..], &[1_000; 3][..]));
        assert!([false; 4].map(&mut wait).iter().all(|&wait| wait <= 500));
        assert_eq!([true; 3].map(wait), [20; 3]);
    }
}
