//! A call's length: the sum of its stretches, each by its edge's monotonic clock.
//!
//! An edge learns from the ticket how long a leg has lasted. It needs the clock of the ticket's writer for that, and knows
//! only those of its own site. So a length that goes through a move to another site is checked against the other stretches.

use serde::{Deserialize, Serialize};

use crate::{Cause, Ending, Stretch};

/// Two reckonings of one moment may differ by this much, since dates are whole seconds and a move takes a while.
pub(super) const ROUNDING_MS: u64 = 3_000;

/// A stretch's place in its leg.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// How long after the leg's admission this edge took it, or its party had left if that was earlier.
    pub after_ms: u64,
    /// From then until the party was last there.
    pub lasted_ms: u64,
}

/// From a leg's admission until its party was last there.
#[derive(Clone, Copy)]
pub(super) struct Length {
    pub seconds: u64,
    /// It does not rest on two sites' clocks' agreeing.
    pub is_sure: bool,
}

impl Length {
    /// Of the `stretches` of one admission, which are in order.
    pub fn of(stretches: &[&Stretch]) -> Self {
        let Some(last) = stretches.last() else { return Self { seconds: 0, is_sure: false } };
        let Some(Timing { after_ms, lasted_ms }) = last.timing else {
            let stepped_s = stretches.iter().filter_map(|it| it.stepped_s).fold(0, i64::saturating_add);
            let seconds = last.left().saturating_sub_signed(stepped_s).saturating_sub(last.admitted);
            return Self { seconds, is_sure: false };
        };
        let errors = Vec::from_iter(stretches.windows(2).filter_map(|it| clock_error(it[0], it[1])));
        let crossings =
            last.placements.windows(2).filter(|it| site(&it[0].edge) != site(&it[1].edge)).count();
        let ms =
            errors.iter().fold(after_ms.saturating_add(lasted_ms), |ms, &it| ms.saturating_sub_signed(it));
        Self { seconds: ms.saturating_add(500) / 1_000, is_sure: errors.len() >= crossings }
    }
}

/// By how much the edge of `next` misjudged the leg's age, if it was handed the leg by that of `before`, at another site.
fn clock_error(before: &Stretch, next: &Stretch) -> Option<i64> {
    let former = next.placements.iter().map(|it| &it.edge).rfind(|&it| *it != next.edge)?;
    let is_handed =
        before.ending == Ending::Moved && next.cause == Cause::EdgeChanged && *former == before.edge;
    let (own, theirs) =
        before.timing.zip(next.timing).filter(|_| is_handed && site(former) != site(&next.edge))?;
    let error = theirs.after_ms.checked_signed_diff(own.after_ms.saturating_add(own.lasted_ms))?;
    Some(if error.unsigned_abs() > ROUNDING_MS { error } else { 0 })
}

fn site(edge: &str) -> &str {
    edge.rsplit_once('/').map_or(edge, |(site, _)| site)
}
