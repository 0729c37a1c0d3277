//! Chooses a fallback site: where a caller should attach while every relay at its home site is down.

use wire::{LIFETIME, SiteId, Span};

use super::primary_and_backup::reach;
use super::{HEARD, Planner, QUICKER, Trip, USABLE};

/// The verdict on the fallback site that a caller has chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FallbackSite {
    /// The call works from that site, or nearly as well as from any other.
    WillDo,
    /// The caller should use this site instead.
    Rather(SiteId),
    /// Media would miss its deadline from that site and from every other.
    Hopeless,
}

impl Planner<'_> {
    /// Compares the fallback site that a caller has `chosen` with `others`, while its home `trip.from` is down. If the
    /// other party has the same home, it is assumed to move there too. Returns `None` if link state is missing.
    ///
    /// Latencies from the home site come from its last LSA, since nobody can measure them while it is down.
    pub fn fallback_site(
        &self,
        trip: Trip,
        chosen: SiteId,
        others: impl Iterator<Item = SiteId>,
    ) -> Option<FallbackSite> {
        let link = |from, to| match self.table.said(from, to) {
            _ if from == to => Some(Span::ZERO),
            link => link.works().then(|| link.delay()),
        };
        let there = |site| link(trip.from, site);
        let is_local = trip.from == trip.to;
        // A call that is not yet admitted has a stricter latency limit.
        let usable = USABLE.min(HEARD - trip.age_error);
        let limit = |least| if trip.admitted { usable } else { reach(least).min(usable) };
        // The usual case needs no search.
        let (way, onward) = (there(chosen)?, if is_local { there(chosen) } else { link(chosen, trip.to) });
        if onward.is_some_and(|onward| way + onward + trip.access <= limit(trip.access)) {
            return Some(FallbackSite::WillDo);
        }
        let delay_by = |site| {
            let path = || self.quickest(Trip { from: site, ..trip }, |_, to| to != trip.from);
            let onward = if is_local { there(site)? } else { self.table.delay(&path()?) };
            Some(there(site)? + onward + trip.access)
        };
        let (best, site) = others.filter_map(|site| Some((delay_by(site)?, site))).min()?;
        let is_better = delay_by(chosen).is_none_or(|delay| delay > limit(best).max(best + QUICKER));
        Some(match is_better {
            _ if best > LIFETIME => FallbackSite::Hopeless,
            true => FallbackSite::Rather(site),
            false => FallbackSite::WillDo,
        })
    }
}
