//! A small process that writes each message's line and sees what becomes of it, even if `connect` is killed meanwhile.
//!
//! Writing a line and recording it are two steps, which a kill must not part. And the reader may read that line later,
//! or die without it. The next incarnation has another pipe, and can't tell.

use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::os::unix::net::UnixStream;

use nix::libc;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::{SigSet, Signal, kill};
use nix::sys::wait::waitpid;
use nix::unistd::{ForkResult, Pid, fork, setpgid};

/// The process. Dropping this ends it.
pub struct Writer {
    pid: Pid,
    /// Carries a byte for each request, and an error number or zero for each answer. It closes when either end dies.
    channel: UnixStream,
}

impl Writer {
    /// Has `work` run for each request, with only `keep` open. It is given a test of whether this process still lives.
    ///
    /// # Safety
    /// `work` runs in a fork of a process with threads, so it must not allocate or take a lock.
    pub unsafe fn start(
        keep: RawFd,
        mut work: impl FnMut(&dyn Fn() -> bool) -> io::Result<()>,
    ) -> io::Result<Self> {
        let (channel, requests) = UnixStream::pair()?;
        // SAFETY: the child makes only system calls, and never returns.
        if let ForkResult::Parent { child } = unsafe { fork() }? {
            // Signals for the whole group, such as Ctrl-C, are not for it.
            setpgid(child, child).ok();
            return Ok(Self { pid: child, channel });
        }
        SigSet::all().thread_block().ok();
        nix::sys::prctl::set_name(c"output-writer").ok();
        let (low, high) = (keep.min(requests.as_raw_fd()), keep.max(requests.as_raw_fd()));
        [0..low, low + 1..high, high + 1..RawFd::MAX].into_iter().for_each(close);
        let is_parent_alive =
            || poll(&mut [PollFd::new(requests.as_fd(), PollFlags::empty())], PollTimeout::ZERO) != Ok(1);
        while (&requests).read_exact(&mut [0]).is_ok() {
            let error =
                work(&is_parent_alive).map_or_else(|it| it.raw_os_error().unwrap_or(libc::EPIPE), |()| 0);
            (&requests).write_all(&error.to_ne_bytes()).ok();
        }
        // SAFETY: it ends the process without running what the parent has registered.
        unsafe { libc::_exit(0) }
    }

    /// Has the work done once. `None` means that the process was dead before it could begin.
    pub fn run(&mut self) -> Option<io::Result<()>> {
        self.channel.write_all(&[0]).ok()?;
        let mut error = [0; 4];
        Some(match self.channel.read_exact(&mut error).map(|()| i32::from_ne_bytes(error)) {
            Ok(0) => Ok(()),
            Ok(error) => Err(io::Error::from_raw_os_error(error)),
            Err(_) => Err(io::Error::other("the process `output-writer` was killed")),
        })
    }
}

/// Closes descriptors in the child, which must not keep the state file's lock or the ports.
fn close(range: std::ops::Range<RawFd>) {
    // SAFETY: their owners are never dropped or used in this process.
    unsafe {
        // Linux has had the first call since 5.9.
        if !range.is_empty() && libc::syscall(libc::SYS_close_range, range.start, range.end - 1, 0) != 0 {
            range.take(1_024).for_each(|fd| _ = libc::close(fd));
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        kill(self.pid, Signal::SIGKILL).and_then(|()| waitpid(self.pid, None)).ok();
    }
}
