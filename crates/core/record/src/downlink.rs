//! What a stock client's answers to challenges show of its downlink, which no meter sees.
//!
//! A challenge is missed if it or its echo is lost. The uplink's loss is measured, so the rest is the downlink's. There
//! are few challenges beside the packets, so a downlink is blamed only if chance can't explain those that were missed.

use wire::reception::{AUDIBLE_GAP_MS, Echoes, Reception, Tally};

use crate::Media;

/// A downlink that is just usable would miss so many challenges with less than these probabilities: it is then unusable,
/// or else in doubt.
const UNUSABLE_BELOW: f64 = 0.01;
const IN_DOUBT_BELOW: f64 = 0.1;

/// One missed challenge shows nothing, however few there were.
const FEWEST_MISSED: u32 = 2;

/// The longest outage that a lossy uplink's echoes may seem to show.
const CHANCE_OUTAGE_MS: u32 = 1_000;

/// With fewer packets from the party, the uplink's loss is not known.
const FEWEST_SENT: u32 = 50;

/// The verdict on a stock client's downlink.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Downlink {
    /// Nothing shows that it did harm.
    Unsuspected,
    /// It may have made the media unusable.
    InDoubt,
    /// It did.
    Unusable,
}

impl Media {
    /// The verdict on the party's downlink.
    pub fn downlink(&self) -> Downlink {
        self.downlink_by(self.echoes)
    }

    /// The same by outages and stalls alone, for a party that has counted its own loss.
    pub(super) fn downlink_in_time(&self) -> Downlink {
        self.downlink_by(Echoes { missed: 0, ..self.echoes })
    }

    fn downlink_by(&self, echoes: Echoes) -> Downlink {
        let (up, down) = (self.from_party.audio, self.for_party.audio);
        if down.received == 0 {
            return Downlink::Unsuspected;
        }
        let spare = down.least_unusable_loss().saturating_sub(down.lost).max(1);
        let tolerable = (f64::from(spare) / f64::from(down.received)).min(1.0);
        let share = 1.0 - (1.0 - tolerable) * (1.0 - uplink_loss(self.from_party));
        let by_loss =
            match chance_of_at_least(echoes.missed, echoes.answered.saturating_add(echoes.missed), share) {
                _ if echoes.missed < FEWEST_MISSED => Downlink::Unsuspected,
                ..UNUSABLE_BELOW => Downlink::Unusable,
                ..IN_DOUBT_BELOW => Downlink::InDoubt,
                _ => Downlink::Unsuspected,
            };
        // An outage or a stall may have been the uplink's alone, if that had a gap as long. A queue delays without a gap.
        // An uplink that loses much also loses several echoes in a row by chance.
        let by_chance = if up.lost >= up.least_unusable_loss() { CHANCE_OUTAGE_MS } else { AUDIBLE_GAP_MS };
        let by_time = match echoes.worst_outage_ms.max(echoes.worst_delay_ms) {
            ..AUDIBLE_GAP_MS => Downlink::Unsuspected,
            _ if echoes.worst_outage_ms >= by_chance.max(up.worst_gap_ms) => Downlink::Unusable,
            _ => Downlink::InDoubt,
        };
        // The challenges of such an outage are missed together, and so are no sample of the downlink.
        let is_uplinks = (AUDIBLE_GAP_MS..=up.worst_gap_ms).contains(&echoes.worst_outage_ms);
        let most =
            if up.received < FEWEST_SENT || is_uplinks { Downlink::InDoubt } else { Downlink::Unusable };
        by_loss.max(by_time).min(most)
    }
}

/// The share of a party's packets that its uplink lost.
fn uplink_loss(Reception { audio, video, .. }: Reception) -> f64 {
    let sum = |part: fn(Tally) -> u32| f64::from(part(audio)) + f64::from(part(video));
    sum(|it| it.lost) / (sum(|it| it.lost) + sum(|it| it.received)).max(1.0)
}

/// The probability that at least `missed` of so many `trials` fail, if each does with this `share`: the binomial's tail.
/// It is 1 where `missed` is no more than the mean, and beyond `EXACT` trials it is that of a sample as large.
fn chance_of_at_least(missed: u32, trials: u32, share: f64) -> f64 {
    const EXACT: u32 = 100_000;
    let scale = trials.div_ceil(EXACT).max(1);
    let (missed, trials) = (missed / scale, trials / scale);
    if f64::from(missed) <= f64::from(trials) * share {
        return 1.0;
    }
    // Each term is relative to that of `missed`, so that none underflows. An overflow of those below gives 0, rightly.
    let next = |k: u32| f64::from(trials - k) / f64::from(k + 1) * share / (1.0 - share);
    let sum = |(total, term): (f64, f64), ratio: f64| (total + term * ratio, term * ratio);
    let (above, _) = (missed..trials).map(next).fold((1.0, 1.0), sum);
    let (below, _) = (0..missed).rev().map(|k| 1.0 / next(k)).fold((0.0, 1.0), sum);
    above / (above + below)
}

#[cfg(test)]
mod tests {
    use super::Downlink::{InDoubt, Unsuspected, Unusable};
    use super::*;

    /// The verdict on a call of 12 s whose uplink `lost` so many of its 600 packets, with its `worst_gap_ms`.
    fn verdict(echoes: Echoes, lost: u32, worst_gap_ms: u32) -> Downlink {
        let audio = |audio| Reception { audio, ..Reception::default() };
        let from_party = audio(Tally { received: 600 - lost, lost, worst_gap_ms, ..Tally::default() });
        Media { from_party, for_party: audio(Tally { received: 600, ..Tally::default() }), echoes }.downlink()
    }

    #[test]
    fn missed_challenges_count_against_the_downlink_unless_chance_or_the_uplink_explains_them() {
        let of =
            |missed, lost| verdict(Echoes { answered: 70 - missed, missed, ..Echoes::default() }, lost, 20);
        assert_eq!(
            [0, 2, 3, 5, 14].map(|it| of(it, 0)),
            [Unsuspected, Unsuspected, InDoubt, Unusable, Unusable]
        );
        assert_eq!([14, 30].map(|it| of(it, 120)), [Unsuspected, Unusable]);
    }

    #[test]
    fn an_outage_is_the_downlinks_if_the_uplink_had_no_such_gap() {
        let outage = Echoes { answered: 5_000, missed: 5, worst_outage_ms: 400, worst_delay_ms: 0 };
        assert_eq!([20, 520].map(|it| verdict(outage, 0, it)), [Unusable, InDoubt]);
        assert_eq!(verdict(Echoes { worst_outage_ms: 0, worst_delay_ms: 250, ..outage }, 0, 20), InDoubt);
    }

    #[test]
    fn the_tail_is_the_binomials_and_any_counts_give_a_probability() {
        assert!((chance_of_at_least(8, 10, 0.5) - 56.0 / 1_024.0).abs() < 1e-12);
        for (missed, trials) in [(0, 0), (1, 1), (9_000, 10_000), (u32::MAX, u32::MAX), (2, u32::MAX)] {
            for share in [1e-9, 0.01, 1.0] {
                assert!((0.0..=1.0).contains(&chance_of_at_least(missed, trials, share)));
            }
        }
    }
}
