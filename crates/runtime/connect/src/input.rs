//! Standard input.

use std::collections::VecDeque;
use std::io::{self, BufRead, BufReader, Read};
use std::sync::mpsc::{Receiver, RecvTimeoutError, sync_channel};
use std::thread;
use std::time::Duration;

use nix::libc;
use nix::sys::socket::{SockType, getsockopt, sockopt};

use crate::output::is_transient;

/// The most bytes of input that are read ahead of a line that waits. It is room for a thousand of the longest messages.
const MOST_PREVIEWED: usize = 16 << 20;

/// One line of standard input.
pub struct Line {
    /// Its bytes, without the newline.
    pub text: Vec<u8>,
    /// Whether [`InputLines::preview`] has shown it.
    pub was_previewed: bool,
}

/// The lines of standard input, in order. Later ones can be looked at ahead of their turn.
pub struct InputLines {
    incoming: Receiver<io::Result<Vec<u8>>>,
    previewed: VecDeque<io::Result<Vec<u8>>>,
    previewed_bytes: usize,
}

impl InputLines {
    /// Starts a thread that reads them. It can't be interrupted, so it ends with the process.
    pub fn start() -> Self {
        let (lines, incoming) = sync_channel(0);
        thread::spawn(move || BufReader::new(Input).split(b'\n').try_for_each(|line| lines.send(line).ok()));
        Self { incoming, previewed: VecDeque::new(), previewed_bytes: 0 }
    }

    /// The next line that has not been shown, or `None` after the `timeout`. It still comes in its turn.
    pub fn preview(&mut self, timeout: Duration) -> Option<&[u8]> {
        let has_room =
            self.previewed_bytes < MOST_PREVIEWED && !matches!(self.previewed.back(), Some(Err(_)));
        match has_room.then(|| self.incoming.recv_timeout(timeout)) {
            Some(Ok(line)) => {
                self.previewed_bytes += cost(&line);
                self.previewed.push_back(line);
                self.previewed.back()?.as_deref().ok()
            }
            Some(Err(RecvTimeoutError::Timeout)) => None,
            Some(Err(RecvTimeoutError::Disconnected)) | None => {
                thread::sleep(timeout);
                None
            }
        }
    }
}

impl Iterator for InputLines {
    type Item = io::Result<Line>;

    fn next(&mut self) -> Option<Self::Item> {
        let previewed = self.previewed.pop_front().inspect(|line| self.previewed_bytes -= cost(line));
        let was_previewed = previewed.is_some();
        Some(previewed.or_else(|| self.incoming.recv().ok())?.map(|text| Line { text, was_previewed }))
    }
}

/// The memory that a line takes while it waits.
fn cost(line: &io::Result<Vec<u8>>) -> usize {
    size_of_val(line) + line.as_ref().map_or(0, Vec::len)
}

/// Reads standard input, and waits for it even if some process that shares it has made it non-blocking.
///
/// The end of input hangs up, and a socket's reset must not pass for that. So its error is looked at, and not cleared.
struct Input;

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
