//! Standard input.

use std::io::{self, Read};
use std::os::fd::AsFd;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

use crate::output::is_transient;

/// Reads standard input, and waits for it even if some process that shares it has made it non-blocking.
pub struct Input;

impl Read for Input {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match io::stdin().read(buffer) {
                Err(error) if is_transient(&error) => {
                    poll(&mut [PollFd::new(io::stdin().as_fd(), PollFlags::POLLIN)], PollTimeout::NONE).ok();
                }
                read => return read,
            }
        }
    }
}
