//! The routing cost of a link, as a time: its latency plus penalties for loss, length, low capacity, price and
//! flapping.

use wire::{CallId, Path, SiteId, Span, mix};

use super::Planner;
use crate::{LinkMetrics, LinkStatus};

/// The cost of crossing a site: up to a millisecond of bundling, and one more thing that can fail.
pub(super) const TRANSIT: Span = Span::from_micros(1_500);

/// The one-way latencies between which the long-hop penalty rises from nothing to its full value.
///
/// Fast reroute hides a one-way cut only if RTT + 30 ms to detect + 33 ms between video frames + the detour's extra
/// latency is under 200 ms. That becomes unlikely over this range.
pub(super) const LONG_HOP: [Span; 2] = [Span::from_millis(58), Span::from_millis(72)];

/// Beyond this latency a cut in both directions freezes video too, and a replay after a gateway's death comes late.
/// The longer the hop, the more is lost, so the penalty grows again by its full value with each `VERY_LONG_STEP`.
const VERY_LONG_HOP: Span = Span::from_millis(110);
const VERY_LONG_STEP: Span = Span::from_millis(20);

/// What a call without video costs, as a share of one with it. It has a quarter of the packets.
const AUDIO_SHARE: f64 = 0.25;

/// So much harmful loss adds an ordinary link's price, so that saving a hop does not keep a call on a lossy link.
const DOUBLES_PRICE: f32 = 0.05;

/// The penalty for a link in hold-down. It exceeds any sensible detour, so that the link is the last resort.
const UNSETTLED: Span = Span::from_millis(120);

/// Backups whose costs differ by less than this count as equal, so that a failed link's calls spread over several
/// paths.
const SPREAD: Span = Span::from_millis(12);

/// The penalty for low capacity, multiplied by the square of the link's narrowness. A link with a fifth of the capacity
/// of those around it costs 0.25 ms, with a twentieth 6 ms, and with a hundredth 150 ms: a last resort.
const NARROW_LINK: Span = Span::from_micros(16);

/// The most refusals that each double a link's narrowness for a call, so the largest factor is eight.
pub(super) const MOST_CAUTION: u8 = 3;

impl Planner<'_> {
    /// What staying on `path` costs `call`, or `None` if the call must leave.
    pub fn cost_of_staying(&self, path: &Path, call: CallId) -> Option<Span> {
        let cost = |(from, to)| {
            let link = self.table.link(from, to);
            (link.link_status != LinkStatus::Down && link.shed <= call.hash_bucket())
                .then(|| self.cost(from, to))
        };
        let is_shed = path.transit().iter().any(|&site| call.hash_bucket() < self.table.transit_shed(site));
        if is_shed { None } else { path.links().map(cost).sum() }
    }

    /// What moving to `path` costs, if it works.
    pub fn cost_of_moving(&self, path: &Path) -> Option<Span> {
        path.links().map(|(from, to)| self.cost_of_joining(from, to)).sum()
    }

    pub(super) fn cost_of_joining(&self, from: SiteId, to: SiteId) -> Option<Span> {
        let link = self.table.link(from, to);
        link.works().then(|| self.cost(from, to) + flap_penalty(link))
    }

    pub(super) fn cost(&self, from: SiteId, to: SiteId) -> Span {
        let link = self.table.said(from, to);
        let [start, end] = LONG_HOP;
        let long = self.long_hop_cost * (link.delay().min(end) - start).0 / (end - start).0;
        let length = long + self.long_hop_cost * (link.delay() - VERY_LONG_HOP).0 / VERY_LONG_STEP.0;
        link.penalty() + TRANSIT + length + self.narrow_cost(from, to, 0) + self.price(from, to)
    }

    /// What the call's traffic costs on a link.
    fn price(&self, from: SiteId, to: SiteId) -> Span {
        let share = if self.has_video { 1.0 } else { AUDIO_SHARE };
        let loss = f64::from(self.table.said(from, to).harmful_loss() / DOUBLES_PRICE);
        self.price_weight.scaled(share * (self.topology.price(from, to) + loss))
    }

    /// The penalty for a link's low capacity. Each step of `caution` doubles its narrowness.
    pub(super) fn narrow_cost(&self, from: SiteId, to: SiteId, caution: u8) -> Span {
        NARROW_LINK * (self.topology.narrowness(from, to) << caution.min(MOST_CAUTION)).pow(2)
    }
}

pub(super) fn flap_penalty(link: LinkMetrics) -> Span {
    if link.link_status == LinkStatus::Unsettled { UNSETTLED } else { Span::ZERO }
}

/// A pseudo-random cost of `site` that differs from call to call, to spread backups over near-equal paths.
pub(super) fn hash_jitter(salt: u64, site: SiteId) -> Span {
    Span(mix(salt, site.0.into()) % SPREAD.0)
}
