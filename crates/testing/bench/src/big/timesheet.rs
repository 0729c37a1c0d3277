//! What each lane of the victim's siblings did with its time, and each lane of the edges of calls in transit.
//!
//! A lane writes its running totals, a line of JSON every few milliseconds, to a file in memory that the rig reads after
//! the run. The lane itself times its input, its output and its sleep. The kernel counts the rest.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use daemon::Spent;
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::resource::{UsageWho, getrusage};
use nix::time::ClockId;
use relay::Pulse;
use serde::{Deserialize, Serialize};
use wire::{Instant, Span};

use super::rings::path_of;
use crate::now;

/// The variable that tells a relay where its lanes' timesheets are. An earlier program ignores it.
pub const VARIABLE: &str = "MESHLINE_BENCH_TIMESHEETS";

const EVERY: Span = Span::from_millis(4);

/// A lane's totals at one moment. Times are in µs.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Entry {
    pub at: u64,
    /// On a core, and in the run queue.
    pub running: u64,
    pub queued: u64,
    pub slept: u64,
    /// In the kernel's sockets, and in the rings that stand for them.
    pub receiving: u64,
    pub sending: u64,
    pub rings: u64,
    pub page_faults: u64,
    /// Blocks that were read or written, and pages that had to be read.
    pub disk: u64,
    /// The parties that it has taken over: all, and WebRTC's.
    pub resumed: u64,
    pub resumed_webrtc: u64,
    pub forwarded: u64,
    /// How long its input waits, and the share of its calls that it has suspended.
    pub backlog: u64,
    pub suspended: f64,
}

/// The timesheets of one relay's lanes.
pub struct Timesheets(Vec<File>);

impl Timesheets {
    pub fn create(lanes: u8) -> Result<Self> {
        let create = |_| Ok(File::from(memfd_create("timesheet", MFdFlags::MFD_CLOEXEC)?));
        Ok(Self((0..lanes).map(create).collect::<Result<_>>()?))
    }

    /// The value of [`VARIABLE`].
    pub fn paths(&self) -> Result<std::ffi::OsString> {
        Ok(std::env::join_paths(self.0.iter().map(path_of))?)
    }

    /// The end of a lane inside the rig.
    pub fn clerk(&self, lane: u8) -> Result<Clerk> {
        Ok(Clerk { sheet: self.0[usize::from(lane)].try_clone()?, schedstat: None, next: Instant(0) })
    }

    /// Each lane's entries from this time on.
    fn read(&self, from: Instant) -> Result<Vec<Vec<Entry>>> {
        let read = |file| {
            let text = std::fs::read_to_string(path_of(file))?;
            // The last line may be only half written.
            let entries = text.lines().map_while(|line| serde_json::from_str::<Entry>(line).ok());
            Ok(entries.filter(|it| it.at >= from.0).collect())
        };
        self.0.iter().map(read).collect()
    }
}

/// The entries of each lane of `all` these relays, from this time on.
pub fn read_all(all: &[Timesheets], from: Instant) -> Result<Vec<Vec<Entry>>> {
    Ok(all.iter().map(|it| it.read(from)).collect::<Result<Vec<_>>>()?.concat())
}

/// A lane's end of its timesheet.
pub struct Clerk {
    sheet: File,
    /// The thread's scheduling statistics, which only that thread can open.
    schedstat: Option<File>,
    next: Instant,
}

impl Clerk {
    /// There is none unless the rig has asked for one.
    pub fn of_lane(index: u8) -> Option<Self> {
        let path: PathBuf = std::env::split_paths(&std::env::var_os(VARIABLE)?).nth(index.into())?;
        Some(Self { sheet: File::options().append(true).open(path).ok()?, schedstat: None, next: Instant(0) })
    }

    /// Writes an entry, if one is due. It must be called on the lane's thread.
    pub fn note(&mut self, spent: &Spent, pulse: impl FnOnce() -> Pulse) -> Option<()> {
        let at = Some(now()).filter(|&now| now >= self.next)?;
        self.next = at + EVERY;
        let (pulse, usage) = (pulse(), getrusage(UsageWho::RUSAGE_THREAD).ok()?);
        let entry = Entry {
            at: at.0,
            running: Duration::from(ClockId::CLOCK_THREAD_CPUTIME_ID.now().ok()?).as_micros() as u64,
            queued: self.queued().unwrap_or_default(),
            slept: spent.sleeping.as_micros() as u64,
            receiving: spent.receiving.as_micros() as u64,
            sending: spent.sending.as_micros() as u64,
            rings: spent.in_rig.as_micros() as u64,
            page_faults: usage.minor_page_faults() as u64,
            disk: (usage.major_page_faults() + usage.block_reads() + usage.block_writes()) as u64,
            resumed: pulse.resumed,
            resumed_webrtc: pulse.webrtc_takeovers,
            forwarded: pulse.forwarded,
            backlog: (pulse.load.wait_ms * 1e3) as u64,
            suspended: pulse.load.suspended,
        };
        self.sheet.write_all((serde_json::to_string(&entry).ok()? + "\n").as_bytes()).ok()
    }

    fn queued(&mut self) -> Option<u64> {
        if self.schedstat.is_none() {
            self.schedstat = File::open("/proc/thread-self/schedstat").ok();
        }
        let mut text = [0; 64];
        let len = self.schedstat.as_ref()?.read_at(&mut text, 0).ok()?;
        Some(str::from_utf8(&text[..len]).ok()?.split(' ').nth(1)?.parse::<u64>().ok()? / 1_000)
    }
}
