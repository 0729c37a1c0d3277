//! The only place where a relay reads the time.

use std::time::{Duration, SystemTime};

use wire::{Instant, Span};

/// Readings start here rather than at zero, so that "a while ago" is never cut short just after a start.
const FIRST_READING: Instant = Instant(Span::from_secs(3_600).0);

/// The monotonic clock, and the wall clock as it stood at the start. A later jump changes nothing.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    started: std::time::Instant,
    unix_start: Duration,
}

impl Clock {
    pub fn start() -> Self {
        Self {
            started: std::time::Instant::now(),
            unix_start: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
        }
    }

    pub fn now(&self) -> Instant {
        FIRST_READING + self.uptime().into()
    }

    pub fn uptime(&self) -> Duration {
        self.started.elapsed()
    }

    /// The time since 1970.
    pub fn unix(&self) -> Duration {
        self.unix_start + self.uptime()
    }
}
