//! The message in which a relay tells its neighbours how loaded it is.

use serde::{Deserialize, Serialize};
use wire::{Lane, Rate, Span};

/// Below this load, hashing would have to be out by a factor of two to fill a relay, so nothing is reported.
const BUSY: f64 = 0.5;

/// From this load a relay can't afford to pass on the second strands of braids.
const NEARLY_FULL: f64 = 0.9;

/// A report is repeated this often. One repeat may be lost.
pub const REPEAT: Span = Span::from_secs(1);

/// How loaded a relay is, or one lane of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadReport {
    pub(super) load: f64,
    /// The bandwidth reserved for its own callers. Transit is balanced by this figure, which transit does not change,
    /// so the balance can't oscillate.
    pub callers: Rate,
}

impl LoadReport {
    /// The report of lane `from`, in proportion to the size of lane `to`, which compares it with its own.
    pub fn rescaled(self, from: Lane, to: Lane) -> Self {
        Self { callers: Rate(self.callers.0.saturating_mul(from.count().into())) / to.count().into(), ..self }
    }

    /// The more loaded of two.
    pub fn max(self, other: Self) -> Self {
        if other.load > self.load { other } else { self }
    }

    pub fn is_busy(self) -> bool {
        self.load >= BUSY
    }

    pub fn is_nearly_full(self) -> bool {
        self.load >= NEARLY_FULL
    }

    pub fn is_full(self) -> bool {
        self.load >= 1.0
    }
}
