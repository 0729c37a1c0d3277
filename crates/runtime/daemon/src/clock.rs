//! The only place where a relay reads the time.

use std::time::{Duration, SystemTime};

use nix::time::ClockId;
use wire::{Instant, Span};

/// The clock's first reading. It is not zero, so that subtracting a span just after the start does not saturate.
const FIRST_READING: Instant = Instant(Span::from_secs(3_600).0);

/// A monotonic clock, and the wall clock.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    started: Duration,
}

impl Clock {
    pub fn start() -> Self {
        Self { started: since_boot() }
    }

    pub fn now(&self) -> Instant {
        FIRST_READING + self.uptime().into()
    }

    /// Its reading at a time that is given as by [`since_boot`].
    pub fn at(&self, time: Duration) -> Instant {
        FIRST_READING + time.saturating_sub(self.started).into()
    }

    /// The inverse of [`Self::at`].
    pub fn since_boot_at(&self, reading: Instant) -> Duration {
        self.started + Duration::from(reading - FIRST_READING)
    }

    pub fn uptime(&self) -> Duration {
        since_boot() - self.started
    }

    /// The time since 1970. It may be stepped.
    pub fn unix(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }
}

/// Reads `CLOCK_BOOTTIME`. Unlike the standard library's clock it counts time in suspend, during which packets age too.
pub(crate) fn since_boot() -> Duration {
    ClockId::CLOCK_BOOTTIME.now().expect("Linux has had this clock since 2011").into()
}
