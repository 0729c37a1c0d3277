//! The only place where a relay reads the time.

use std::time::{Duration, SystemTime};

use nix::time::ClockId;
use wire::{Instant, Span};

/// Readings start here rather than at zero, so that "a while ago" is never cut short just after a start.
const FIRST_READING: Instant = Instant(Span::from_secs(3_600).0);

/// The monotonic clock, and the wall clock as it stood at the start. A later jump changes nothing.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    started: Duration,
    unix_start: Duration,
}

impl Clock {
    pub fn start() -> Self {
        Self { started: since_boot(), unix_start: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() }
    }

    pub fn now(&self) -> Instant {
        FIRST_READING + self.uptime().into()
    }

    pub fn uptime(&self) -> Duration {
        since_boot() - self.started
    }

    /// The time since 1970.
    pub fn unix(&self) -> Duration {
        self.unix_start + self.uptime()
    }
}

/// The standard library's clock leaves out the time for which a machine was suspended, which frames have waited too.
fn since_boot() -> Duration {
    ClockId::CLOCK_BOOTTIME.now().expect("Linux has had this clock since 2011").into()
}
