//! What a link costs, as a delay: its own, and what would be given to avoid its risks.

use wire::{CallId, Path, SiteId, Span, mix};

use super::Planner;
use crate::{LinkMetrics, LinkStatus};

/// What crossing a site costs: up to a millisecond of bundling, and one more thing that can fail.
pub(super) const TRANSIT: Span = Span::from_micros(1_500);

/// A hop can repair a one-way cut unheard if its round trip + 30 ms to detect + 33 ms between video
/// frames + a detour's extra delay is under 200 ms. Over these one-way delays that chance fades.
const LONG_HOP: [Span; 2] = [Span::from_millis(58), Span::from_millis(72)];

/// A cut in both directions is noticed in half the round trip, so that chance fades only over these.
/// Such cuts are the commoner, and count for half as much again.
const VERY_LONG_HOP: [Span; 2] = [Span::from_millis(100), Span::from_millis(125)];

/// More than any sensible detour, so that a link that has just failed is the last resort.
const UNSETTLED: Span = Span::from_millis(120);

/// Backups within this much of the best count as equal, so that one cut scatters its calls.
const SPREAD: Span = Span::from_millis(12);

/// The square of a link's narrowness costs this much. So a link that is a fifth as wide as those around it costs
/// 0.25 ms, one of a twentieth 6 ms, and one of a hundredth 150 ms: it is used only for want of another.
const NARROW_LINK: Span = Span::from_micros(16);

/// After so many denials a call counts narrowness eight times over, and no more.
pub(super) const MOST_CAUTION: u8 = 3;

impl Planner<'_> {
    /// What staying on `path` costs `call`, or `None` if the call must leave.
    pub fn cost_of_staying(&self, path: &Path, call: CallId) -> Option<Span> {
        let cost = |(from, to)| {
            let link = self.table.link(from, to);
            (link.link_status != LinkStatus::Down && link.shed <= call.hash_bucket())
                .then(|| self.cost(from, to))
        };
        path.links().map(cost).sum()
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
        let fading =
            |[from, to]: [Span; 2]| self.long_hop_cost * (link.delay().min(to) - from).0 / (to - from).0;
        let length = fading(LONG_HOP) + fading(VERY_LONG_HOP) * 3 / 2;
        link.penalty() + TRANSIT + length + self.narrow_cost(from, to, 0) + self.topology.price(from, to)
    }

    /// What a link's narrowness costs. Each step of `caution` makes it seem twice as narrow.
    pub(super) fn narrow_cost(&self, from: SiteId, to: SiteId, caution: u8) -> Span {
        NARROW_LINK * (self.topology.narrowness(from, to) << caution.min(MOST_CAUTION)).pow(2)
    }
}

pub(super) fn flap_penalty(link: LinkMetrics) -> Span {
    if link.link_status == LinkStatus::Unsettled { UNSETTLED } else { Span::ZERO }
}

/// A call's own dislike of a site, which is what spreads backups.
pub(super) fn hash_jitter(salt: u64, site: SiteId) -> Span {
    Span(mix(salt, site.0.into()) % SPREAD.0)
}
