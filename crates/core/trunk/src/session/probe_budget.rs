//! A limit on the probes of all of a relay's idle trunks to other sites together.
//!
//! A trunk that is new, lossy or silent wants many probes. A relay has hundreds of trunks, and if its host is
//! overloaded they are all in that state at once. Without a limit, their probes would keep it overloaded.

use wire::{Instant, Span};

/// 250 probes a second cost about 1% of a core, with their answers.
const SPACING: Span = Span::from_millis(4);

/// So many trunks use the whole budget for many seconds after a start. They get half of it, and less on a host that is
/// late, down to the rate of healthy trunks. Relays that share cores would otherwise keep each other late for good.
const MANY_TRUNKS: usize = 48;
const WIDEST_SPACING: Span = Span::from_millis(80);

/// The burst is enough to find a few dozen trunks dead with no wait.
const BURST: Span = Span::from_secs(2);

/// The probes that look for loss inside a site share a [`SampleBudget`] with this spacing. It is enough for three trunks
/// that are in doubt. If the site's network loses a few percent, they all are.
pub const LOCAL_SAMPLE_SPACING: Span = Span::from_micros(600);

/// A token bucket at which trunks queue. Each holds one place, so they share it equally.
#[derive(Default)]
pub struct ProbeBudget {
    full_at: Instant,
    trunks: usize,
}

impl super::Shared {
    /// Notes how many trunks to other sites share the budget.
    pub fn set_far_trunks(&mut self, trunks: usize) {
        self.probe_budget.trunks = trunks;
    }
}

impl ProbeBudget {
    /// Pays for a probe, and returns when its trunk may send the next.
    /// `patience` is the [host's](super::Stall::patience).
    pub fn spend(&mut self, now: Instant, patience: Span) -> Instant {
        let among_many = WIDEST_SPACING.min(SPACING * 2 + patience / 2);
        self.full_at = self.full_at.max(now) + if self.trunks < MANY_TRUNKS { SPACING } else { among_many };
        self.full_at - BURST
    }
}

/// A second limit, on the probes that only measure a path. A host that is late measures its own lateness, so it spaces
/// them by its [patience](super::Stall::patience), after a burst that is enough for a few trunks.
#[derive(Default)]
pub struct SampleBudget {
    owed: f64,
    at: Instant,
}

impl SampleBudget {
    const BURST: f64 = 100.0;

    /// Pays for a probe, and returns when its trunk may send the next.
    pub fn spend(&mut self, now: Instant, spacing: Span) -> Instant {
        let repaid = (now - self.at).0 as f64 / spacing.0.max(1) as f64;
        (self.owed, self.at) = ((self.owed - repaid).max(0.0) + 1.0, now);
        now + spacing.scaled((self.owed - Self::BURST).max(0.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many probes each of so many `trunks` sends in ten seconds, if it wants one every 50 ms.
    fn probes(trunks: usize, patience: Span) -> Vec<u32> {
        let (mut budget, mut trunks) =
            (ProbeBudget { trunks, ..ProbeBudget::default() }, vec![(Instant(0), 0); trunks]);
        for now in (10_000..20_000).map(|ms| Instant(ms * 1_000)) {
            for (next, sent) in trunks.iter_mut().filter(|(next, _)| now >= *next) {
                (*next, *sent) = (budget.spend(now, patience).max(now + Span::from_millis(50)), *sent + 1);
            }
        }
        trunks.into_iter().map(|(_, sent)| sent).collect()
    }

    #[test]
    fn a_few_trunks_never_wait_and_hundreds_share_the_budget_equally() {
        assert_eq!(probes(12, Span::from_millis(450)), [200; 12]);
        let sent = probes(260, Span::ZERO);
        assert!(sent.iter().all(|sent| (6..=7).contains(sent)), "{sent:?}");
    }

    #[test]
    fn many_trunks_on_a_late_host_send_little_more_than_healthy_ones() {
        assert!(probes(80, Span::from_millis(150)).iter().sum::<u32>() <= 80 + 150);
    }
}
