//! The outgoing loss rate before repair, from the peer's count of received datagrams.

use wire::{Instant, Span};

/// Loss is judged in slots of at least this long, so that one burst can spoil only one or two.
const SLOT: Span = Span::from_millis(30);
/// The moving average covers this long or `MEMORY_DATAGRAMS`, whichever is more.
const MEMORY: Span = Span::from_secs(1);
const MEMORY_DATAGRAMS: f32 = 400.0;

/// Loss up to this share is remembered `LONG_MEMORY` times as long. At 1% the normal average holds only four losses,
/// and often decays to zero just before the next.
const MOST_REMEMBERED: f32 = 0.01;
const LONG_MEMORY: f32 = 8.0;

/// The prior for a new trunk: this share of `PRIOR_DATAGRAMS` lost. It decays like real samples.
const PRIOR_LOSS: f32 = 0.05;
const PRIOR_DATAGRAMS: f32 = 20.0;

/// Up to this many losses in the average are not significant.
const CHANCE_LOSSES: f32 = 2.5;

/// Log-likelihood ratios of 25% loss against 8%, for a datagram lost and for one that came. Their
/// running sum (Page's test) grows when loss is above 15%.
const IF_LOST: f32 = 1.14;
const IF_ARRIVED: f32 = -0.204;
/// The cap on one slot's evidence, so that a verdict takes five bad slots however busy the trunk is.
const MOST_PER_SLOT: f32 = 2.0;
const LOSSY_ABOVE: f32 = 9.0;
const GOOD_BELOW: f32 = 3.0;
const MOST_EVIDENCE: f32 = 16.0;

/// Routing avoids a link that loses more than this, which leaves its trunks idle. They would then take ten minutes to fill
/// their average.
const HARMFUL: f32 = 0.02;

/// So such a trunk is sampled once it has lost nothing for this long. Its loss is over when the second number of datagrams
/// would have been lost meanwhile. Chance does that after one loss in 400.
const CLEAN_RUN: (Span, f32) = (Span::from_secs(5), 6.0);

/// What a trunk has carried since it last lost a datagram, and its share lost then.
#[derive(Default)]
struct CleanRun {
    length: Span,
    sent: f32,
    share: f32,
}

/// What a lossy trunk has carried since its evidence was at its peak, which is most likely when the loss ended.
#[derive(Default)]
struct Recovery {
    peak: f32,
    length: Span,
    sent: f32,
    lost: f32,
}

#[derive(Default)]
pub struct Loss {
    /// Where the slot began: when, after how many sent, and at what count of the peer's.
    began: Instant,
    sent_before: u64,
    count_before: u16,
    fewest_missing: Option<f32>,
    /// How many of those missing at the end of the last slot may only have been reordered.
    stragglers: f32,
    /// Decaying totals. `lost` can also fall, when reordered datagrams arrive.
    sent: f32,
    lost: f32,
    /// The same two, fading more slowly.
    ever_sent: f32,
    ever_lost: f32,
    /// The share lost, as it stood a slot ago.
    share_before: f32,
    /// How far the prior has faded, from 0 to 1.
    experience: f32,
    evidence: f32,
    lossy: bool,
    is_relay: bool,
    recovery: Recovery,
    clean: CleanRun,
}

impl Loss {
    pub fn new(is_relay: bool) -> Self {
        Self { is_relay, ..Self::default() }
    }

    /// Records that the peer has received `count` of the first `sent` datagrams.
    pub fn sample(&mut self, now: Instant, sent: u64, count: u16) {
        let (in_slot, arrived) = (sent - self.sent_before, f32::from(count.wrapping_sub(self.count_before)));
        // Beyond this the count may have wrapped.
        if in_slot >= 1 << 15 {
            return self.skip(now, sent, count);
        }
        let missing = in_slot as f32 - arrived;
        let fewest =
            *self.fewest_missing.insert(self.fewest_missing.map_or(missing, |fewest| fewest.min(missing)));
        if now - self.began >= SLOT {
            self.share_before = self.share();
            self.add_slot(now - self.began, in_slot as f32, arrived);
            self.stragglers = missing - fewest;
            self.begin_slot(now, sent, count);
        }
    }

    /// Discards everything since the last sample, since an outage says nothing about the path after it.
    pub fn skip(&mut self, now: Instant, sent: u64, count: u16) {
        self.lost -= std::mem::take(&mut self.stragglers);
        self.begin_slot(now, sent, count);
    }

    fn begin_slot(&mut self, now: Instant, sent: u64, count: u16) {
        (self.began, self.sent_before, self.count_before, self.fewest_missing) = (now, sent, count, None);
    }

    fn add_slot(&mut self, length: Span, sent: f32, arrived: f32) {
        let lost = sent - arrived;
        let fade = (length.0 as f32 / MEMORY.0 as f32).min(sent / MEMORY_DATAGRAMS).min(1.0);
        self.experience += (1.0 - self.experience) * fade;
        self.sent = self.sent * (1.0 - fade) + sent;
        self.lost = self.lost * (1.0 - fade) + lost;

        let kept = 1.0 - fade / LONG_MEMORY;
        self.ever_sent = self.ever_sent * kept + sent;
        self.ever_lost = (self.ever_lost * kept + lost).min(1.0 + self.ever_sent * MOST_REMEMBERED);

        self.follow_clean_run(length, sent, lost);

        let weight = (lost * IF_LOST + arrived * IF_ARRIVED).clamp(-MOST_PER_SLOT, MOST_PER_SLOT);
        self.evidence = (self.evidence + weight).clamp(0.0, MOST_EVIDENCE);
        let was_lossy = self.lossy;
        self.lossy = self.evidence > if was_lossy { GOOD_BELOW } else { LOSSY_ABOVE };

        let it = &mut self.recovery;
        (it.length, it.sent, it.lost) = (it.length + length, it.sent + sent, it.lost + lost);
        if !was_lossy || self.evidence >= it.peak {
            *it = Recovery { peak: self.evidence, ..Recovery::default() };
        } else if !self.lossy && it.length >= MEMORY && self.is_relay {
            // Once it is no longer lossy, an idle link is probed so seldom that its average would stay for minutes.
            (self.sent, self.lost) = (it.sent, it.lost);
        }
    }

    fn follow_clean_run(&mut self, length: Span, sent: f32, lost: f32) {
        if lost > 0.0 {
            return self.clean = CleanRun { share: self.proven(), ..CleanRun::default() };
        }
        let run = &mut self.clean;
        (run.length, run.sent) = (run.length + length, run.sent + sent);
        if run.sent * run.share >= CLEAN_RUN.1 && self.may_be_mended() {
            (self.sent, self.lost) = (self.clean.sent.min(self.sent), 0.0);
        }
    }

    fn may_be_mended(&self) -> bool {
        self.is_relay && self.clean.length >= CLEAN_RUN.0 && self.proven() > HARMFUL
    }

    /// The share lost. One loss among a trunk's first few probes is not taken for a large share.
    pub fn share(&self) -> f32 {
        ((self.lost - self.stragglers) / self.sent.max(20.0)).clamp(0.0, 1.0)
    }

    /// The share lost, or zero if it rests on only one or two losses. Among a million idle trunks, hundreds lose a
    /// probe each second, and that must not move calls.
    pub fn proven(&self) -> f32 {
        // Otherwise a third loss among a new trunk's first twenty datagrams would read as 15%.
        let luck = CHANCE_LOSSES * (1.0 - self.experience) / self.sent.max(20.0);
        if self.lost - self.stragglers > CHANCE_LOSSES { (self.share() - luck).max(0.0) } else { 0.0 }
    }

    /// The loss rate to size parity for: 5% on a new trunk, converging to the measured rate.
    pub fn pessimistic(&self) -> f32 {
        let prior = PRIOR_DATAGRAMS * (1.0 - self.experience);
        // A datagram that is missing for only one slot may have been reordered.
        let lost = (self.lost - self.stragglers).min(self.share_before * self.sent.max(20.0)).max(0.0);
        let share = (lost + PRIOR_LOSS * prior) / (self.sent + prior).max(1.0);
        let remembered = ((self.ever_lost + 0.5) / (self.ever_sent + 1.0)).min(MOST_REMEMBERED);
        share.max(remembered).clamp(if self.lossy { 0.15 } else { 0.0 }, 1.0)
    }

    pub fn is_lossy(&self) -> bool {
        self.lossy
    }

    /// Whether more samples are needed to decide if the trunk is lossy, or to see its loss end.
    pub fn needs_samples(&self) -> bool {
        self.evidence > GOOD_BELOW || self.may_be_mended()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A trunk sends `each` datagram in a slot. It loses a third for `bad` slots, and then none until it is good.
    fn share_when_good_again(each: u64, bad: u64) -> f32 {
        let (mut loss, mut count) = (Loss::new(true), 0);
        for slot in 1.. {
            count += ((slot - 1) * each..slot * each).filter(|n| slot > bad || n % 3 > 0).count() as u16;
            loss.sample(Instant(0) + SLOT * slot, slot * each, count);
            assert!(slot != bad || loss.is_lossy());
            if slot > bad && !loss.is_lossy() {
                break;
            }
        }
        loss.proven()
    }

    #[test]
    fn an_idle_link_forgets_a_loss_that_is_over_and_a_short_pause_does_not_clear_a_busy_one() {
        assert_eq!(share_when_good_again(1, 300), 0.0);
        assert!(share_when_good_again(30, 100) > 0.2);
    }
}
