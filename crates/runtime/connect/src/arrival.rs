//! The arrival time of a datagram, from the kernel's receive timestamp.
//!
//! The timestamp is by the wall clock, which may be stepped while the datagram waits in the socket. So it is converted
//! to an [`Instant`] twice, with clock readings from before its arrival and from now, and the earlier result is used.

use std::io::{self, IoSliceMut};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant, SystemTime};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg};
use nix::sys::time::{TimeVal, TimeValLike};

/// The monotonic clock and the wall clock, read at the same moment.
#[derive(Clone, Copy)]
pub struct Readings(Instant, SystemTime);

impl Readings {
    /// Reads both clocks. In this order, a pause between the two can only make datagrams seem older.
    pub fn now() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    /// Converts a timestamp to monotonic time. `None` if that is out of the monotonic clock's range.
    fn at(self, stamp: SystemTime) -> Option<Instant> {
        match stamp.duration_since(self.1) {
            Ok(later) => self.0.checked_add(later),
            Err(earlier) => self.0.checked_sub(earlier.duration()),
        }
    }
}

/// Reads a datagram from a socket that has timestamps on, and that was empty at the readings taken `before`. Returns
/// its length, and its earliest possible arrival time if that is known.
pub fn receive(
    socket: &impl AsRawFd,
    buffer: &mut [u8],
    before: Readings,
) -> io::Result<(usize, Option<Instant>)> {
    let (mut slices, mut control) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(TimeVal));
    let message = recvmsg::<()>(socket.as_raw_fd(), &mut slices, Some(&mut control), MsgFlags::empty())?;
    let stamp = message.cmsgs()?.find_map(|control| match control {
        ControlMessageOwned::ScmTimestamp(time) => {
            Some(SystemTime::UNIX_EPOCH + Duration::from_micros(time.num_microseconds() as u64))
        }
        _ => None,
    });
    let now = Readings::now();
    Ok((message.bytes, stamp.map_or(Some(now.0), |stamp| before.at(stamp).min(now.at(stamp)))))
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use nix::sys::socket::{setsockopt, sockopt};

    use super::*;

    #[test]
    fn a_wall_clock_that_was_set_back_makes_nothing_seem_younger() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        setsockopt(&socket, sockopt::ReceiveTimestamp, &true).unwrap();
        let (Readings(instant, wall), set_back) = (Readings::now(), Duration::from_secs(5));
        socket.send_to(b"hello", socket.local_addr().unwrap()).unwrap();
        let (len, came) = receive(&socket, &mut [0; 9], Readings(instant, wall + set_back)).unwrap();
        // It can't know on which side of the step the datagram came.
        assert!(len == 5 && came.unwrap().elapsed() >= set_back);
    }
}
