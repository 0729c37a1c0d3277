//! One etcd node, behind a gate.
//!
//! Raft trusts a node to remember what it acknowledged. One that returns with an old or empty disk
//! doesn't, and can't know it. So no node simply starts: it waits at the gate, which lets it in by one
//! of two ways.
//!
//! - The other two can commit a write. They hold everything, so it joins as a learner (`rejoin`).
//! - They can't. All three come to the gate, and the one with the highest log starts with one guest
//!   (`plan`). The third then joins as a learner.
//!
//! Either way, the gate first fetches what its log lacks from another gate (`copy`).

mod backlog;
mod config;
mod connection;
mod copy;
mod gate;
mod janitor;
mod local;
mod node;
mod plan;
mod port;
mod rejoin;
mod report;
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

/// Asks the gate at `address`, which must not use TLS, how its node is. Blocks for 3 s at most.
pub fn inquire(address: &str) -> io::Result<StoreStatus> {
    let ask = || {
        let store_status = async { Ok(port::ask(address, None).await?.0.store_status) };
        crate::runtime().map_err(io::Error::other)?.block_on(store_status)
    };
    // On a thread of its own, since a runtime can't be started inside the caller's.
    std::thread::scope(|scope| scope.spawn(ask).join().expect("asking doesn't panic"))
}
