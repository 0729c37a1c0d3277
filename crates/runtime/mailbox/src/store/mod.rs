//! One etcd node, behind a start-up gate.
//!
//! Raft assumes that a node remembers what it acknowledged. A node that returns with an old or empty disk does not, and
//! can't know it. So etcd is never simply restarted: the node waits at the gate, and starts in one of two ways.
//!
//! - If the other two can commit a write, they hold all the data, and the node joins as a learner (`rejoin`).
//! - If they can't, all three stop and wait at the gate. The one with the highest log (the host) starts with one other
//!   (its guest), as `plan` decides. The third then joins as a learner.
//!
//! Either way, the gate first copies the entries that its log lacks from another gate (`copy`).

mod aside;
mod backlog;
mod config;
mod connection;
mod copy;
mod database;
mod disk;
mod gate;
mod hashes;
mod history;
mod janitor;
mod local;
mod members;
mod node;
mod outvoted;
mod plan;
mod port;
mod rejoin;
mod report;
mod revocation;
mod scrub;
mod slow_disk;
mod version;
mod wal;

use std::convert::Infallible;
use std::io;

pub use config::{Config, Listen, Node};
pub use local::LocalCell;
pub use report::StoreStatus;
use tokio::signal::unix::{SignalKind, signal};

use crate::Error;

/// Runs the store until SIGTERM or SIGINT.
pub fn run(config: Config) -> Result<(), Error> {
    crate::runtime()?.block_on(async {
        let catch = |kind| signal(kind).map_err(Error::system("catch signals"));
        let (mut terminate, mut interrupt) =
            (catch(SignalKind::terminate())?, catch(SignalKind::interrupt())?);
        let mut gate = gate::StartupGate::open(config).await?;
        tokio::select! {
            Err(error) = gate.keep() => return Err(error),
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        gate.close().await;
        Ok(())
    })
}

/// Runs the store until the future is dropped. etcd also dies with the thread that polls it.
pub async fn serve(config: Config) -> Result<Infallible, Error> {
    gate::StartupGate::open(config).await?.keep().await
}

/// Queries the status of the gate at `address`, which must not use TLS. Blocks for 3 s at most.
pub fn inquire(address: &str) -> io::Result<StoreStatus> {
    let ask = || {
        let store_status = async { Ok(port::ask(address, None).await?.0.store_status) };
        crate::runtime().map_err(io::Error::other)?.block_on(store_status)
    };
    // On a thread of its own, since a runtime can't be started inside the caller's.
    std::thread::scope(|scope| scope.spawn(ask).join().expect("asking doesn't panic"))
}
