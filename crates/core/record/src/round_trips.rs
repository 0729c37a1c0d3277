//! A leg's round trips: over its last mile, and across the overlay.

use serde::{Deserialize, Serialize};
use wire::Span;

use crate::Stretch;

/// A leg's round trips, rounded up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundTrips {
    /// Between the party and its edge: the mean of the edge's estimates.
    pub last_mile_ms: u32,
    /// The longest of those estimates. They are smoothed, so one packet may have taken longer.
    pub last_mile_worst_ms: u32,
    /// Between the two parties' sites, by the link state of the leg's last path.
    pub overlay_ms: u32,
}

impl RoundTrips {
    /// Those of one party's `stretches`, which are in order. Each counts for its length.
    pub(super) fn over(stretches: &[&Stretch]) -> Option<Self> {
        let seconds = |it: &Stretch| u128::from(it.left().saturating_sub(it.began).max(1));
        let known = || stretches.iter().filter_map(|it| Some((it.round_trips?, seconds(it))));
        let sum: u128 = known().map(|(it, seconds)| u128::from(it.last_mile_ms) * seconds).sum();
        Some(Self {
            last_mile_ms: sum.checked_div(known().map(|(_, seconds)| seconds).sum())? as u32,
            last_mile_worst_ms: known().map(|(it, _)| it.last_mile_worst_ms).max()?,
            overlay_ms: known().next_back()?.0.overlay_ms,
        })
    }
}

/// Adds up an edge's estimates, of which there is about one a second.
#[derive(Default)]
pub struct RoundTripMeter {
    sum: Span,
    count: u64,
    worst: Span,
    overlay: Span,
}

impl RoundTripMeter {
    /// Takes an estimate of the last mile. Zero stands for none.
    pub fn note_last_mile(&mut self, round_trip: Span) {
        self.sum += round_trip;
        self.count += u64::from(round_trip > Span::ZERO);
        self.worst = self.worst.max(round_trip);
    }

    /// Takes the round trip of the leg's present path.
    pub fn set_overlay(&mut self, round_trip: Span) {
        self.overlay = round_trip;
    }

    /// That round trip.
    pub fn overlay(&self) -> Span {
        self.overlay
    }

    /// The totals, if the last mile was ever measured.
    pub fn totals(&self) -> Option<RoundTrips> {
        let ms = |span: Span| span.as_millis_f64().ceil() as u32;
        Some(RoundTrips {
            last_mile_ms: ms(Span(self.sum.0.checked_div(self.count)?)),
            last_mile_worst_ms: ms(self.worst),
            overlay_ms: ms(self.overlay),
        })
    }
}
