//! Where a caller should go while its home site is dark.

use wire::{LIFETIME, SiteId, Span};

use super::route::reach;
use super::{Planner, QUICKER, Trip, USABLE};

/// What is thought of the site at which a caller means to attach while its home is dark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FallbackSite {
    /// The call works from there, or nearly as well as from anywhere.
    WillDo,
    /// This one is better.
    Rather(SiteId),
    /// Nothing would come in time from there, or from any other.
    Hopeless,
}

impl Planner<'_> {
    /// Compares the site that a caller has `chosen`, for while its home `trip.from` is dark, with `others`.
    /// If the other party has the same home, it goes there too. With no word of the way there, there is no opinion.
    ///
    /// The ways out of home are taken from its own last word, since nobody else can measure them in the dark.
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
        // A call that has not begun can still be choosy.
        let limit = |least| if trip.admitted { USABLE } else { reach(least).min(USABLE) };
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
