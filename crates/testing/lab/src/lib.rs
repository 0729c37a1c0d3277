//! Runs a scenario on real processes and sockets, over a wide-area network that is emulated outside them.
//!
//! ```text
//!  loadgen threads          relay processes           switch threads          outside callers
//!  callers + access legs ─── meshline relay ─────────── links, queues ──────── meshline connect
//!                                  │
//!                               tunnels ─── meshline store (etcd)
//! ```
//!
//! [`run`] plays a scenario and gives its report. [`Lab`] keeps a world up. `docs/test/lab.md` tells the rest.

mod addresses;
mod cores;
mod demo;
mod director;
mod hosts;
mod left_mail;
mod load;
mod loadgen;
mod machines;
mod memory;
mod net;
mod operator;
mod run;
mod sizing;
mod threads;
mod time;
mod up;
mod world;

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

pub use cores::{confine, confine_thread, usable_cores};
pub use demo::Demo;
pub use hosts::{forward, tether};
pub use load::{Load, Shard, netem};
pub use machines::{HostList, HostRun};
pub use net::{Arrival, Batch, Ends, Slot, Socket, Wheel};
pub use run::{LANES_FILE, Progress, run};
pub use threads::Stop;
pub use up::{Blow, Cluster, Handle, Lab, RelayEntry, Remote, StoreEntry};

/// Where and with what a lab runs.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `meshline` program, which starts each process and runs the store nodes.
    pub program: PathBuf,
    /// Another `meshline` program, to run as the relays.
    pub relays: Option<PathBuf>,
    /// The sites and relays whose lanes each get a core to themselves.
    pub pinned: Vec<String>,
    /// The folder for configurations, disks, logs and results.
    pub dir: PathBuf,
    /// What stores control messages.
    pub store: Store,
    /// Whether synthetic callers share addresses. By default they do only when there are very many.
    pub shared_addresses: Option<bool>,
}

impl Options {
    /// A lab in `dir` whose relays are the program that is running now.
    pub fn new(dir: PathBuf, store: Store) -> std::io::Result<Self> {
        let program = std::env::current_exe()?;
        Ok(Self { program, relays: None, pinned: Vec::new(), dir, store, shared_addresses: None })
    }
}

/// What stores control messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Store {
    /// Three etcd nodes for each cell, each behind `meshline store`.
    Etcd,
    /// One file for each cell, in a process of its own, which needs nothing installed.
    Redb,
}

impl Store {
    /// etcd if it is installed, and otherwise redb.
    pub fn best_installed() -> Self {
        let path = std::env::var_os("PATH").unwrap_or_default();
        if std::env::split_paths(&path).any(|dir| dir.join("etcd").is_file()) {
            Self::Etcd
        } else {
            Self::Redb
        }
    }
}
