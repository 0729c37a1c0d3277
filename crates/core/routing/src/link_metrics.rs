//! Link metrics: the status, latency, loss and load of one direction of one link.

use serde::{Deserialize, Serialize};
use wire::Span;

/// Whether a link may be used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LinkStatus {
    /// Not reported yet. No call is routed onto the link, and none is moved off it.
    #[default]
    Unknown,
    /// No packets pass, in at least one direction.
    Down,
    /// Working, but in hold-down after a recent failure: used only as a last resort.
    Unsettled,
    /// It works.
    Up,
}

/// A link's metrics, quantised to four bytes so that a site's LSA fits in one datagram.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[u8; 4]", into = "[u8; 4]")]
pub struct LinkMetrics {
    /// Whether it may be used.
    pub link_status: LinkStatus,
    /// If it is congested, calls whose hash bucket is below this must leave it or cut their video.
    pub shed: u8,
    quarter_millis: u16,
    half_percents: u8,
    twenty_fifths: u8,
}

/// Loss that routing ignores. Repair hides it cheaply, so moving calls would only cause churn.
const HARMLESS_LOSS: f32 = 0.02;

/// The latency that each further percent of loss is worth: 10% loss justifies a path that is 40 ms longer.
const LOSS_PERCENT_COSTS: Span = Span::from_millis(5);

impl LinkMetrics {
    /// A link on which nothing passes.
    pub const DOWN: Self = Self {
        link_status: LinkStatus::Down,
        shed: 0,
        quarter_millis: 0,
        half_percents: 0,
        twenty_fifths: 0,
    };

    /// A working link with this one-way delay, and these shares of its packets lost and capacity used.
    pub fn up(delay: Span, loss: f32, load: f32) -> Self {
        Self {
            link_status: LinkStatus::Up,
            shed: 0,
            quarter_millis: ((delay.0 + 125) / 250).min(2_047) as u16,
            half_percents: (loss * 200.0).round().min(63.0) as u8,
            twenty_fifths: (load * 25.0).round().min(31.0) as u8,
        }
    }

    /// A site has no link to itself. That entry of its LSA has the percentage to `shed` of the calls that
    /// [pass through](crate::Table::transit_shed) the site.
    pub fn of_own_site(shed: u8) -> Self {
        Self { shed, ..Self::default() }
    }

    /// These metrics as they will be when the hold-down has ended.
    pub(crate) fn settled(self) -> Self {
        if self.link_status == LinkStatus::Unsettled {
            Self { link_status: LinkStatus::Up, ..self }
        } else {
            self
        }
    }

    /// Whether packets pass.
    pub fn works(self) -> bool {
        matches!(self.link_status, LinkStatus::Up | LinkStatus::Unsettled)
    }

    /// Whether media that crosses it is late.
    pub fn is_too_slow(self) -> bool {
        self.delay() > wire::MAX_AGE
    }

    /// The one-way latency.
    pub fn delay(self) -> Span {
        Span::from_micros(u64::from(self.quarter_millis) * 250)
    }

    /// The share of packets lost before repair.
    pub fn loss(self) -> f32 {
        f32::from(self.half_percents) / 200.0
    }

    /// Whether the loss is high enough to add to the link's penalty.
    pub fn is_lossy(self) -> bool {
        self.loss() > HARMLESS_LOSS
    }

    /// The share lost beyond what repair hides cheaply.
    pub(crate) fn harmful_loss(self) -> f32 {
        (self.loss() - HARMLESS_LOSS).max(0.0)
    }

    /// The share of its capacity in use.
    pub fn load(self) -> f32 {
        f32::from(self.twenty_fifths) / 25.0
    }

    /// The routing metric: latency plus a penalty for loss.
    pub fn penalty(self) -> Span {
        let harmful = self.half_percents.saturating_sub((HARMLESS_LOSS * 200.0) as u8);
        self.delay() + LOSS_PERCENT_COSTS * u64::from(harmful) / 2
    }

    /// These metrics with the load of `other`.
    pub(crate) fn with_load_of(self, other: Self) -> Self {
        Self { twenty_fifths: other.twenty_fifths, ..self }
    }
}

impl From<LinkMetrics> for [u8; 4] {
    fn from(link: LinkMetrics) -> Self {
        let word = (link.link_status as u32) << 30
            | u32::from(link.shed.min(100)) << 23
            | u32::from(link.quarter_millis) << 11
            | u32::from(link.half_percents) << 5
            | u32::from(link.twenty_fifths);
        word.to_be_bytes()
    }
}

impl From<[u8; 4]> for LinkMetrics {
    fn from(bytes: [u8; 4]) -> Self {
        use LinkStatus::{Down, Unknown, Unsettled, Up};
        let word = u32::from_be_bytes(bytes);
        Self {
            link_status: [Unknown, Down, Unsettled, Up][(word >> 30) as usize],
            shed: ((word >> 23 & 127) as u8).min(100),
            quarter_millis: (word >> 11 & 2_047) as u16,
            half_percents: (word >> 5 & 63) as u8,
            twenty_fifths: (word & 31) as u8,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn four_bytes_hold_even_the_worst_link() {
        let worst = LinkMetrics { shed: 100, ..LinkMetrics::up(Span::from_secs(9), 1.0, 9.0) };
        let usual = LinkMetrics::up(Span::from_micros(36_300), 0.011, 0.4);
        for link in [worst, usual, LinkMetrics::DOWN, LinkMetrics::default()] {
            assert_eq!(LinkMetrics::from(<[u8; 4]>::from(link)), link);
        }
        assert_eq!((usual.delay(), usual.loss(), usual.load()), (Span::from_micros(36_250), 0.01, 0.4));
    }
}
