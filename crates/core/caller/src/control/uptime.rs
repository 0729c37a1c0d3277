//! A device's uptime: a clock that nobody can set, and so one that orders the runs of a party without a relay.

use serde::{Deserialize, Serialize};

/// A reading of a monotonic clock that outlives the process, and counts sleep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uptime {
    /// Names the device and its boot. Readings can be compared only if they have the same.
    pub boot: u32,
    /// Milliseconds since some fixed moment.
    pub ms: u64,
}

impl Uptime {
    /// How many milliseconds it comes after `other`, if both are of one boot.
    pub(super) fn ms_after(self, other: Self) -> Option<i64> {
        self.ms.checked_signed_diff(other.ms).filter(|_| self.boot == other.boot)
    }
}
