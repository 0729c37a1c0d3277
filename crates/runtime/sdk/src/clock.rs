//! A clock that runs while the device sleeps.
//!
//! On Unix [`std::time::Instant`] stops during sleep, so packets that waited in a socket would look fresh.

use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};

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

/// The uptime as a party of this `call` tells it to its later runs, if the system names its boots, as Linux does.
///
/// The other party can read it too. So the boot's name is hashed with the call's, and the reading is shifted by that hash.
pub fn uptime_for(call: &str) -> Option<caller::Uptime> {
    let boot = std::fs::read("/proc/sys/kernel/random/boot_id").ok()?;
    // A container's clock may be shifted from its host's.
    let offsets = std::fs::read("/proc/self/timens_offsets").unwrap_or_default();
    let hash = digest(&SHA256, &[&boot, &offsets, call.as_bytes()].concat());
    let [boot, shift] = [0, 1].map(|at| u32::from_le_bytes(hash.as_ref().as_chunks().0[at]));
    Some(caller::Uptime { boot, ms: uptime().as_millis() as u64 + u64::from(shift) })
}
