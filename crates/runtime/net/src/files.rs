//! The limit on open files, and the part of it that clients may not use up.

use std::os::fd::{AsFd, AsRawFd};

use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::resource::{Resource, getrlimit, setrlimit};

/// What is kept for the admin API, the mailbox and the relay's own files, unless that is over a quarter of all.
const RESERVE: u64 = 256;

/// The descriptors that the table is made to hold at the start, if the limit allows. It then takes 2 MB.
const TABLE_SIZE: u64 = 1 << 18;

/// Lifts the usual soft limit of 1,024 open files, for a process that has a socket for each of its clients.
///
/// It also grows the table of descriptors now. Whenever the kernel doubles that, it stops each thread that opens a socket
/// for tens of milliseconds.
pub fn open_more_files() -> nix::Result<()> {
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most, most)?;
    let highest = FcntlArg::F_DUPFD_CLOEXEC(most.min(TABLE_SIZE) as i32 - 1);
    fcntl(std::io::stderr(), highest).and_then(nix::unistd::close).ok();
    Ok(())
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

#[test]
fn the_table_of_descriptors_need_not_grow_under_calls() {
    open_more_files().unwrap();
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let size = status.lines().find_map(|it| it.strip_prefix("FDSize:")).unwrap();
    let (limit, _) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    assert!(size.trim().parse::<u64>().unwrap() >= limit.min(TABLE_SIZE), "{size}");
}
