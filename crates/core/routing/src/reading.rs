//! One gateway's measurement of one link, and which changes are urgent.

use serde::{Deserialize, Serialize};
use wire::{Rate, SiteId, Span};

use crate::LinkMetrics;

/// A change in penalty of this much is published at once. A smaller one waits for the next LSA.
const URGENT: Span = Span::from_millis(10);

/// With more sites than this, the end of a hold-down is not urgent: hundreds end together after a start or an outage.
const LARGE_WORLD: usize = 40;

/// One gateway's measurement of one link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// The far site.
    pub far: SiteId,
    /// The link's metrics, except its load.
    pub link_metrics: LinkMetrics,
    /// What this gateway sends over it.
    pub sent: Rate,
}

impl Reading {
    /// The median reading, weighted by traffic. Busy trunks measure best, and one faulty relay cannot outvote them.
    pub fn median(readings: &mut [Self]) -> Option<Self> {
        readings.sort_by_key(|reading| reading.link_metrics.penalty());
        let weight = |reading: &Self| reading.sent.0.min(1 << 50) + 1;
        let mut half = readings.iter().map(weight).sum::<u64>().div_ceil(2);
        let sent = readings.iter().map(|reading| reading.sent).sum();
        let shed = readings.iter().map(|reading| reading.link_metrics.shed).max()?;
        let mut middle = *readings.iter().find(|reading| {
            half = half.saturating_sub(weight(reading));
            half == 0
        })?;
        (middle.sent, middle.link_metrics.shed) = (sent, shed);
        Some(middle)
    }

    /// Whether a change can wait for the next LSA: it only ends a hold-down, and there are many `sites`.
    pub(crate) fn can_wait(is: LinkMetrics, before: LinkMetrics, sites: usize) -> bool {
        let settled = LinkMetrics::settled(before);
        sites > LARGE_WORLD && before != settled && !Self::is_news(is, settled)
    }

    /// Whether the change from `before` to `is` is large enough to report at once.
    pub fn is_news(is: LinkMetrics, before: LinkMetrics) -> bool {
        is.link_status != before.link_status || is.shed != before.shed || distance(is, before) >= URGENT
    }
}

pub(crate) fn distance(a: LinkMetrics, b: LinkMetrics) -> Span {
    Span(a.penalty().0.abs_diff(b.penalty().0))
}
