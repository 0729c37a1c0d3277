//! The mailbox: durable store-and-forward of control messages, for a receiver that can't be reached.
//!
//! A proxy opens a [`Mailbox`] on redb or on a cell of etcd nodes. The simulator uses a [`MemoryStore`]. All three keep
//! the same rules, which are written once, in `rules`. Each etcd node runs behind the start-up gate in [`store`].

pub mod bench;
mod config;
mod embedded;
mod etcd;
mod frontend;
mod job;
mod keys;
mod memory;
mod note;
mod remote;
mod reserve;
mod rules;
pub mod store;
mod tls;

use std::io;
use std::path::PathBuf;

pub use config::{Backend, Config, Limits};
pub use embedded::is_catching_panics;
pub use etcd::access::{Roster, Tenant};
pub use etcd::history::{Epoch, History};
pub use frontend::{Counters, Mailbox, Role};
pub use memory::MemoryStore;
pub use remote::FileStore;
pub use tls::Tls;
pub use wire::mail::FETCH_LIMIT;

/// Why a mailbox or a store could not be started.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A setting can't be used. The text says what to change.
    #[error("{0}")]
    Setting(String),
    /// A file can't be used.
    #[error("can't use {}: {}", .0.display(), .1)]
    File(PathBuf, io::Error),
    /// The system refused a socket, a thread or a process.
    #[error("can't {0}: {1}")]
    System(String, io::Error),
}

impl Error {
    fn file(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        |error| Self::File(path.into(), error)
    }

    fn system(action: impl Into<String>) -> impl FnOnce(io::Error) -> Self {
        |error| Self::System(action.into(), error)
    }
}

/// The wall clock, in seconds since 1970.
fn unix_time() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs())
}

/// A single-threaded runtime. That is enough for a proxy or a gate, since the disks and etcd do the work.
fn runtime() -> Result<tokio::runtime::Runtime, Error> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .map_err(Error::system("start a runtime"))
}
