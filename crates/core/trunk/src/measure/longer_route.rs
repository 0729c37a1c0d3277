//! Keeps the bounds on a clock offset tight after a link's route has grown longer.
//!
//! A longer RTT can't be taken as the new base, since it may have risen in one direction only. But for a while the old
//! bounds still hold, and they tell how much each direction has grown. Later samples are corrected by that much.

use serde::{Deserialize, Serialize};
use wire::{Instant, Span};

use super::ClockFilter;

/// A smaller rise is not worth following: ages are then too high by at most this much.
const NOTABLE: Span = Span::from_millis(5);

/// How much longer each direction is, at least, than at the base RTT.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Rise {
    outward: Span,
    inward: Span,
    /// The route's last steady RTT, by which another session knows that it is still that route.
    #[serde(default)]
    pub rtt: Span,
}

impl Rise {
    pub fn total(self) -> Span {
        Span(self.outward.0.saturating_add(self.inward.0))
    }

    /// How much more than half of it is on the way out, unless that is within the error of measurement.
    pub fn outward_excess(self) -> Span {
        Some((self.outward - self.inward) / 2).filter(|&excess| excess > NOTABLE * 5).unwrap_or_default()
    }

    pub fn is_well_above(self, other: Self) -> bool {
        self.total() > other.total() + NOTABLE
    }

    /// Whether a route with this `rtt` may be the one that has risen.
    pub fn fits(self, rtt: Span) -> bool {
        rtt.0.abs_diff(self.rtt.0) <= NOTABLE.0
    }

    /// As the peer sees it.
    pub fn reversed(self) -> Self {
        Self { outward: self.inward, inward: self.outward, ..self }
    }
}

/// The bounds that the samples would give if the route were still as short as its base RTT.
pub struct LongerRoute {
    pub rise: Rise,
    pub offset: ClockFilter,
    /// How far apart those were at first, and at least the base RTT.
    width: Span,
}

impl LongerRoute {
    /// Compares the bounds from a steady `window` with those that were `known` before it.
    pub fn measure(now: Instant, base: Span, known: &ClockFilter, window: &ClockFilter) -> Option<Self> {
        let rise = Rise {
            outward: span(known.lower(now)? - window.lower(now)?),
            inward: span(window.upper(now)? - known.upper(now)?),
            rtt: window.width(now)?,
        };
        Some(Self { rise, offset: *known, width: known.width(now)?.max(base) })
    }

    /// Applies another session's `rise` to this one's `own` bounds, unless they show another route, which may be longer
    /// in the other direction. A small fall may have been in either direction, so it is taken off both.
    pub fn inherit(now: Instant, base: Span, rise: Rise, own: &ClockFilter) -> Option<Self> {
        let rtt = own.width(now).filter(|&rtt| rise.fits(rtt))?;
        let fall = rise.total() - (rtt - base);
        let rise = Rise { outward: rise.outward - fall, inward: rise.inward - fall, rtt };
        let mut offset = ClockFilter::default();
        offset.at_least(now, own.lower(now)?.saturating_add_unsigned(rise.outward.0));
        offset.at_most(now, own.upper(now)?.saturating_sub_unsigned(rise.inward.0));
        Some(Self { rise, offset, width: offset.width(now)?.max(base) })
    }

    /// Takes a lower bound from a datagram that was `sent` then. Returns whether any rise is left.
    ///
    /// Corrected bounds are never closer than at first. If this one would be, the way out may have grown shorter again.
    pub fn at_least(&mut self, now: Instant, sent: Instant, bound: i64) -> bool {
        let Some(upper) = self.offset.upper(now) else { return false };
        self.rise.outward = self.rise.outward.min(span(upper - bound) - self.width);
        self.offset.at_least(sent, bound + self.rise.outward.0 as i64);
        self.rise.is_well_above(Rise::default())
    }

    /// The same for an upper bound, and the way in.
    pub fn at_most(&mut self, now: Instant, bound: i64) -> bool {
        let Some(lower) = self.offset.lower(now) else { return false };
        self.rise.inward = self.rise.inward.min(span(bound - lower) - self.width);
        self.offset.at_most(now, bound - self.rise.inward.0 as i64);
        self.rise.is_well_above(Rise::default())
    }
}

fn span(micros: i64) -> Span {
    Span(micros.max(0) as u64)
}
