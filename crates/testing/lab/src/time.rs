//! The one clock by which the lab delays, schedules and observes everything.

use std::sync::LazyLock;

use wire::{Instant, Span};

static ORIGIN: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);

/// The time since the lab first asked.
pub fn now() -> Instant {
    Instant::default() + ORIGIN.elapsed().into()
}

/// The time since 1970.
pub fn wall() -> Span {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().into()
}

pub fn sleep_until(then: Instant) {
    std::thread::sleep((then - now()).into());
}
