//! A clock that runs while the device sleeps.
//!
//! On Unix [`std::time::Instant`] stops during sleep, so packets that waited in a socket would look fresh.

use std::time::Duration;

/// The time since some fixed moment.
#[cfg(unix)]
pub fn uptime() -> Duration {
    use nix::time::ClockId;

    #[cfg(any(target_os = "linux", target_os = "android"))]
    let clock = ClockId::CLOCK_BOOTTIME;
    // On Apple's systems this one counts sleep.
    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    let clock = ClockId::CLOCK_MONOTONIC;
    clock.now().expect("the system has this clock").into()
}

/// The time since some fixed moment. Windows' performance counter counts sleep.
#[cfg(windows)]
pub fn uptime() -> Duration {
    static ORIGIN: std::sync::LazyLock<std::time::Instant> =
        std::sync::LazyLock::new(std::time::Instant::now);
    ORIGIN.elapsed()
}
