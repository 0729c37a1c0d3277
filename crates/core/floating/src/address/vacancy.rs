//! When a relay with no records takes an address for vacant.

use wire::{Instant, RelayId, Span};

use super::{Address, PATIENCE, PATIENCE_BY_RANK};
use crate::Context;
use crate::message::{Fitness, Standing};
use crate::probes::{INTERVAL, LEASE};
use crate::siblings::Heard;

impl Address {
    /// Time is counted in probes, so that a pause or a cut of this relay does not count.
    pub(super) fn count_unserved(&mut self, now: Instant, me: RelayId) {
        if (self.has_records(now) && self.is_claiming) || self.has_rival(now, me) {
            self.unserved = Span::ZERO;
        } else if self.probes.connected_at(now).is_some() {
            self.unserved += INTERVAL;
        }
    }

    /// Whether a sibling with a better right serves the address, or tries to.
    fn has_rival(&self, now: Instant, me: RelayId) -> bool {
        self.siblings.recent(now).any(|(relay, it)| match it.report.standing {
            // It hears a holder that this relay may not, and would claim if that failed.
            Standing::Heir { is_ready: true, .. }
                if it.report.fitness > Fitness::Unfit && !self.has_records(now) =>
            {
                true
            }
            Standing::Holder { .. } | Standing::Heir { is_ready: true, .. } => {
                (it.report.is_claiming || it.is_leased()) && self.compare(now, it).is_ge()
            }
            _ => it.report.is_claiming && self.siblings.rank(relay) < self.siblings.rank(me),
        })
    }

    /// Whether this relay is the usual holder, and hears from every sibling that it has no records. So a site starts at once.
    pub(super) fn is_surely_vacant(&self, now: Instant, me: RelayId) -> bool {
        let has_nothing = |it: &Heard| {
            matches!(it.report.standing, Standing::Spare | Standing::Heir { is_ready: false, .. })
        };
        self.siblings.rank(me) == 0
            && self.siblings.recent(now).filter(|it| has_nothing(it.1)).count() == self.siblings.all.len()
    }

    /// Whether this relay should serve the address with no records.
    pub(super) fn is_vacant(&self, now: Instant, cx: &Context) -> bool {
        let patience = (PATIENCE + PATIENCE_BY_RANK * self.siblings.rank(cx.me) as u64) * (1 << self.defeats);
        let patience = if self.is_surely_vacant(now, cx.me) { LEASE } else { patience };
        self.fitness(cx) == Fitness::Fit && self.unserved >= patience && !self.has_rival(now, cx.me)
    }
}
