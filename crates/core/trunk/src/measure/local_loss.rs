//! Whether a trunk inside a site is lossy.
//!
//! A site's own network loses next to nothing, so a few percent show that one of the two relays is faulty. A stock WebRTC
//! party repairs nothing, and must leave that relay at once. As on other trunks the test is a cumulative sum (Page's
//! CUSUM), but with a lower threshold and shorter slots. After one loss the trunk is probed quickly until it is decided.

use wire::{Instant, Span};

const SLOT: Span = Span::from_millis(10);

/// Log-likelihood ratios of 8% loss against 1%. Their sum grows when loss is above 3.4%.
const IF_LOST: f32 = 2.08;
const IF_ARRIVED: f32 = -0.073;

/// A verdict takes loss in four slots, so that a socket that overflows once is not enough.
const MOST_PER_SLOT: f32 = 2.5;
const LOSSY_ABOVE: f32 = 8.5;
const MOST_EVIDENCE: f32 = 16.0;

/// The time between probes while the trunk is in doubt, and while it is lossy.
const DOUBTFUL_SPACING: Span = Span::from_millis(2);
const LOSSY_SPACING: Span = Span::from_millis(20);

/// How long a hint of loss from elsewhere keeps the trunk in doubt.
const HINT_LASTS: Span = Span::from_millis(50);

#[derive(Default)]
pub struct LocalLoss {
    /// Where the slot began: when, after how many sent, and at what count of the peer's.
    slot: Option<(Instant, u64, u16)>,
    evidence: f32,
    is_lossy: bool,
    hinted_until: Instant,
}

impl LocalLoss {
    /// Records that the peer has received `count` of the first `sent` datagrams.
    pub fn sample(&mut self, now: Instant, sent: u64, count: u16) {
        let (began, sent_before, count_before) = *self.slot.get_or_insert((now, sent, count));
        let arrived = f32::from(count.wrapping_sub(count_before));
        let lost = (sent - sent_before) as f32 - arrived;
        if now - began >= SLOT {
            let weight = (lost * IF_LOST + arrived * IF_ARRIVED).clamp(-MOST_PER_SLOT, MOST_PER_SLOT);
            self.evidence = (self.evidence + weight).clamp(0.0, MOST_EVIDENCE);
            self.is_lossy = self.evidence > if self.is_lossy { 0.0 } else { LOSSY_ABOVE };
            self.slot = Some((now, sent, count));
        }
    }

    /// Discards the slot, whose loss has another cause.
    pub fn skip(&mut self) {
        self.slot = None;
    }

    /// Notes that an inbound datagram is missing. A faulty relay usually loses them in both directions.
    pub fn hint(&mut self, now: Instant) {
        self.hinted_until = now + HINT_LASTS;
    }

    pub fn is_lossy(&self) -> bool {
        self.is_lossy
    }

    /// The longest time between datagrams, if more samples are needed.
    pub fn probe_spacing(&self, now: Instant) -> Option<Span> {
        let spacing = if self.is_lossy { LOSSY_SPACING } else { DOUBTFUL_SPACING };
        (self.evidence > 0.0 || now < self.hinted_until).then_some(spacing)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first slot after which a trunk that sends `each` datagram in a slot is lossy, if it loses those `is_lost`.
    fn verdict(each: u64, is_lost: impl Fn(u64) -> bool) -> Option<u64> {
        let (mut loss, mut count) = (LocalLoss::default(), 0_u16);
        loss.sample(Instant(0), 0, 0);
        (1..1_000).find(|&slot| {
            count =
                count.wrapping_add(((slot - 1) * each..slot * each).filter(|&n| !is_lost(n)).count() as u16);
            loss.sample(Instant(0) + SLOT * slot, slot * each, count);
            loss.is_lossy()
        })
    }

    #[test]
    fn a_tenth_is_found_within_60_ms_and_a_fiftieth_or_an_overflow_never_is() {
        for each in [10, 1_000] {
            assert!(matches!(verdict(each, |n| n % 10 == 0), Some(4..=6)));
            assert_eq!(verdict(each, |n| n % 50 == 0), None);
            assert_eq!(verdict(each, |n| n / each % 20 < 3), None);
        }
    }
}
