//! Datagrams in and out of the host.

pub mod expiry;
mod socket;
mod wait;

use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::time::ClockId;
pub use socket::{BUFFER_BYTES, Inbox, Sender, Socket};
pub use wait::{Bell, Waiter};

/// Reads `CLOCK_BOOTTIME`. Unlike the standard library's clock it counts time in suspend, during which packets age too.
pub fn since_boot() -> Duration {
    ClockId::CLOCK_BOOTTIME.now().expect("Linux has had this clock since 2011").into()
}

/// Lifts the usual soft limit of 1,024 open files, for a process that has a socket for each of its clients.
pub fn open_more_files() -> nix::Result<()> {
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most, most)
}
