//! The limit on open files, and the part of it that clients may not use up.

use std::os::fd::{AsFd, AsRawFd};

use nix::sys::resource::{Resource, getrlimit, setrlimit};

/// What is kept for the admin API, the mailbox and the relay's own files, unless that is over a quarter of all.
const RESERVE: u64 = 256;

/// Lifts the usual soft limit of 1,024 open files, for a process that has a socket for each of its clients.
pub fn open_more_files() -> nix::Result<()> {
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most, most)
}

/// How many descriptors may be open before no client gets another.
pub fn files_for_clients() -> u64 {
    getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(limit, _)| limit - RESERVE.min(limit / 4))
}

/// Whether a client may keep a `socket` that was just opened. The kernel gives the lowest number that is free, so the
/// reserve is the highest numbers, and nothing needs to be counted.
pub fn is_for_clients(socket: &impl AsFd) -> bool {
    (socket.as_fd().as_raw_fd() as u64) < files_for_clients()
}
