//! Datagrams in and out of the host.
//!
//! A lane has one [`LaneIo`]. Behind it are UDP sockets that move many datagrams in a system call (`socket`) and, if
//! the relay is given a device, AF_XDP (`xdp`). Either way each datagram is dated when it reaches the host, and one that
//! has an [`expiry`] never leaves after it. A relay that has floating addresses also has a [`Segment`].

pub mod expiry;
mod files;
mod frame;
mod host;
mod lane_io;
mod segment;
mod socket;
mod wait;
mod xdp;

use std::time::Duration;

pub use files::{files_for_clients, is_for_clients, open_more_files};
pub use lane_io::{Incoming, LaneIo, Outgoing, Received, Sent};
use nix::time::ClockId;
pub use segment::{Heard, Macs, Question, Segment, has_rights_for_segment};
pub use socket::{BUFFER_BYTES, Inbox, RtpSource, Sender, Socket, allow_fragments, overflows};
pub use wait::{Bell, Waiter};
pub use xdp::DeviceError;

/// Reads `CLOCK_BOOTTIME`. Unlike the standard library's clock it counts time in suspend, during which packets age too.
pub fn since_boot() -> Duration {
    ClockId::CLOCK_BOOTTIME.now().expect("Linux has had this clock since 2011").into()
}

/// Turns the result of a system call into an error, if it is negative.
fn checked<T: Default + PartialOrd>(result: T) -> std::io::Result<T> {
    if result < T::default() { Err(std::io::Error::last_os_error()) } else { Ok(result) }
}
