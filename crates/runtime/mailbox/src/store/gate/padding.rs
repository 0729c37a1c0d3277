//! A cold start from a database that is ahead of every log, as in backups that were copied file by file from running stores.
//!
//! etcd skips each entry that its database has applied, and the cell would use those indexes again. So the host pads its
//! log with empty entries until it is beyond its database, and has its etcd take a snapshot there. No log can make that
//! database again, so the other two set their disks aside, and are sent the snapshot.

use tokio::time::sleep;
use tracing::warn;

use super::{GLANCE, StartupGate};
use crate::Error;
use crate::store::node::Start;
use crate::store::report::{Phase, Report};
use crate::store::wal::Wal;

/// A database that claims to be further ahead than this is damaged. That is an hour of a busy cell.
const FURTHEST_AHEAD: u64 = 4_000_000;

/// Whether the `host`'s database only claims to be ahead of its log. If its disk is no backup, and the other two are
/// sound, one of those has every entry that was committed. That one copies the rest of this log, and then hosts.
pub fn is_damaged(host: &Report, others: &[Report; 2]) -> bool {
    let is_sound = |other: &Report| other.log().is_some() && !other.is_unfit && !other.is_stale;
    host.log().filter(|log| log.is_overtaken()).is_some_and(|log| {
        log.applied - log.index > FURTHEST_AHEAD || !host.is_stale && others.iter().all(is_sound)
    })
}

impl StartupGate {
    /// Pads the host's `wal`, or completes that after a crash. The node must then come to the gate again.
    pub(super) async fn pad(&mut self, wal: Wal) -> Result<(), Error> {
        self.announce(Phase::Inside { invitation: None });
        if wal.log.is_overtaken() {
            warn!("this store's database is ahead of every log, so the other two are given a copy of it");
            // The longer log would hide the loss from the next start.
            let history = self.report.borrow().history;
            let padded = self.set_history(history, true).and_then(|()| wal.pad());
            padded.map_err(Error::file(&self.config.data_dir))?;
        }
        // It runs alone, since the other two wait at the gate.
        self.etcd.start(&self.config, self.place, Start::Resume)?;
        let mut exits = 0;
        while matches!(Wal::read(&self.config.member_dir()), Ok(Some(wal)) if wal.awaits_snapshot()) {
            if !self.etcd.is_running() {
                warn!("etcd exited");
                exits = self.exits + u32::from(self.etcd.has_failed());
                break;
            }
            sleep(GLANCE).await;
        }
        self.exits = exits;
        self.etcd.kill().await;
        Ok(())
    }
}
