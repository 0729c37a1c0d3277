//! A small process that outlives a kill of `connect`, to see what becomes of the line that it left.
//!
//! The reader may read that line later, or die without it. The next incarnation has another pipe, and can't tell.

use std::io::{self, PipeWriter, Read};
use std::os::fd::{AsRawFd, RawFd};

use nix::libc;
use nix::sys::signal::{SigSet, Signal, kill};
use nix::sys::wait::waitpid;
use nix::unistd::{ForkResult, Pid, fork, setpgid};

/// The process. Dropping this ends it.
pub struct Watcher {
    pid: Pid,
    /// The kernel closes it when this process dies.
    _lifeline: PipeWriter,
}

impl Watcher {
    /// Has `finish` run if this process dies, with only `keep` open.
    ///
    /// # Safety
    /// `finish` runs in a fork of a process with threads, so it must not allocate or take a lock.
    pub unsafe fn start(keep: RawFd, finish: impl FnOnce()) -> io::Result<Self> {
        let (mut death, lifeline) = io::pipe()?;
        // SAFETY: the child makes only system calls, and never returns.
        if let ForkResult::Parent { child } = unsafe { fork() }? {
            // Signals for the whole group, such as Ctrl-C, are not for it.
            setpgid(child, child).ok();
            return Ok(Self { pid: child, _lifeline: lifeline });
        }
        SigSet::all().thread_block().ok();
        nix::sys::prctl::set_name(c"output-watcher").ok();
        let (low, high) = (keep.min(death.as_raw_fd()), keep.max(death.as_raw_fd()));
        [0..low, low + 1..high, high + 1..RawFd::MAX].into_iter().for_each(close);
        death.read_exact(&mut [0]).ok();
        finish();
        // SAFETY: it ends the process without running what the parent has registered.
        unsafe { libc::_exit(0) }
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

impl Drop for Watcher {
    fn drop(&mut self) {
        kill(self.pid, Signal::SIGKILL).and_then(|()| waitpid(self.pid, None)).ok();
    }
}
