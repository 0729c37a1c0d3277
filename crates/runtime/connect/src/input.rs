//! Standard input.

use std::io::{self, Read};

use nix::libc;
use nix::sys::socket::{SockType, getsockopt, sockopt};

use crate::output::is_transient;

/// Reads standard input, and waits for it even if some process that shares it has made it non-blocking.
///
/// The end of input hangs up, and a socket's reset must not pass for that. So its error is looked at, and not cleared.
pub struct Input;

impl Read for Input {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let is_stream = getsockopt(&io::stdin(), sockopt::SockType) == Ok(SockType::Stream);
        loop {
            let has_ended = wait(PATIENT) & (libc::POLLRDHUP | libc::POLLHUP | libc::POLLERR) != 0;
            if is_stream && has_ended && waiting() == 0 {
                let is_reset = wait(0) & libc::POLLERR != 0;
                return if is_reset { Err(io::ErrorKind::ConnectionReset.into()) } else { Ok(0) };
            }
            match nix::unistd::read(io::stdin(), buffer).map_err(io::Error::from) {
                Err(error) if is_transient(&error) => {}
                // `nohup` gives an input that can't be read.
                Err(error) if error.raw_os_error() == Some(libc::EBADF) => return Ok(0),
                read => return read,
            }
        }
    }
}

/// A timeout that never ends.
const PATIENT: libc::c_int = -1;

/// Waits until the input can be read, and returns what it shows.
fn wait(timeout_ms: libc::c_int) -> libc::c_short {
    let mut input =
        libc::pollfd { fd: libc::STDIN_FILENO, events: libc::POLLIN | libc::POLLRDHUP, revents: 0 };
    // SAFETY: it is given one `pollfd`.
    while unsafe { libc::poll(&raw mut input, 1, timeout_ms) } < 0
        && is_transient(&io::Error::last_os_error())
    {}
    input.revents
}

fn waiting() -> libc::c_int {
    let mut bytes = 0;
    // SAFETY: the request writes one `int`, or fails.
    unsafe { libc::ioctl(libc::STDIN_FILENO, libc::FIONREAD, &raw mut bytes) };
    bytes
}
