//! When a datagram reached the host, from the kernel's receive timestamp (`SO_TIMESTAMPNS`).
//!
//! The timestamp is by the wall clock, which may be stepped while the datagram waits in the socket. So it is converted
//! with readings from before its arrival and from after it, and the earlier result is used.

use std::time::{Duration, SystemTime};

use crate::since_boot;

/// The clock that counts from boot, and the wall clock, at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Readings {
    boot: Duration,
    wall: Duration,
}

impl Readings {
    /// In this order, a pause between the two readings can only make datagrams seem older.
    pub fn now() -> Self {
        Self { boot: since_boot(), wall: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() }
    }

    fn convert(self, stamp: Duration) -> Duration {
        (self.boot + stamp).saturating_sub(self.wall)
    }
}

/// The earliest that a datagram with this `stamp` came to a socket that was empty `before`, and that was read just
/// before the readings taken `after`. A stamp that is missing, or that can't be right, says nothing.
pub(super) fn earliest(stamp: Option<Duration>, before: Readings, after: Readings) -> Duration {
    let converted = stamp.map(|stamp| before.convert(stamp).min(after.convert(stamp)));
    converted.filter(|&time| time <= after.boot).unwrap_or_default().max(before.boot)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_step_of_the_wall_clock_makes_a_datagram_seem_younger() {
        let s = Duration::from_secs;
        let before = Readings { boot: s(10), wall: s(1_010) };
        // It came at 12 and was read at 15. Each case is its stamp, and the wall clock when it was read.
        for (stamp, wall, found) in [(1_012, 1_015, 12), (1_012, 915, 12), (912, 915, 10), (1_112, 1_115, 12)]
        {
            let after = Readings { boot: s(15), wall: s(wall) };
            assert_eq!(earliest(Some(s(stamp)), before, after), s(found));
        }
    }
}
