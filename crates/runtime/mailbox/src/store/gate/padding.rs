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

/// How far a log must reach into another to be sure of a committed entry there, from which it can be continued.
const OVERLAP: u64 = 100;

/// Whether the database at `place` only claims to be ahead of its log. Another store then copies the rest of that log, and hosts.
///
/// It does if the log has all of its mail. Or else two logs that are no backups have every committed entry between them.
pub fn is_damaged(all: [&Report; 3], place: usize) -> bool {
    let Some(log) = all[place].log().filter(|log| log.is_overtaken()) else { return false };
    let others = [1, 2].map(|step| all[(place + step) % 3]);
    let can_copy = |other: &Report| {
        let is_kin = other.can_salvage && !other.is_unfit && other.history == all[place].history;
        other.log().zip(log.has_all_mail_from).is_some_and(|(its, first)| {
            let is_near = first == 1 || its.index > first + OVERLAP;
            is_kin && is_near && its.cluster == log.cluster && log.voters.contains(&its.member)
        })
    };
    let are_two_fresh =
        all.iter().filter(|it| it.is_stale).count() <= 1 && others.iter().all(|it| it.log().is_some());
    log.applied - log.index > FURTHEST_AHEAD
        || are_two_fresh && others.iter().all(|it| !it.is_unfit)
        || others.into_iter().any(can_copy)
}

/// Whether a database has applied entries that the `host`'s log lacks. Those were committed, and may have been acknowledged.
pub fn has_applied_more(all: [&Report; 3], host: usize) -> bool {
    (0..3).filter(|&place| all[place].history == all[host].history && !is_damaged(all, place)).any(|place| {
        let logs = all[place].log().zip(all[host].log());
        logs.is_some_and(|(its, own)| its.cluster == own.cluster && its.applied > own.index)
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

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::store::report::StoreStatus;
    use crate::store::wal::Log;

    /// A waiting store whose log ends at 50.
    fn store(applied: u64, is_stale: bool) -> Report {
        let log = Log { index: 50, applied, ..Log::default() };
        let report = json!({
            "cell": "", "place": 0, "witness": false, "rejoining": false,
            "is_stale": is_stale, "is_unfit": log.is_overtaken(),
            "phase": Phase::Waiting { visit: 1, log: Some(log) }, "store_status": StoreStatus::default(),
        });
        serde_json::from_value(report).unwrap()
    }

    #[test]
    fn one_damaged_database_shows_no_loss() {
        let sound = store(50, false);
        for applied in [50 + (1 << 8), 50 + (1 << 24)] {
            assert!(!has_applied_more([&sound, &sound, &store(applied, false)], 0));
            assert!(!has_applied_more([&store(applied, false), &sound, &sound], 1));
            // One store has been off for long.
            assert!(!has_applied_more([&sound, &store(50, true), &store(applied, false)], 0));
            assert!(!has_applied_more([&sound, &sound, &store(applied, true)], 0));
        }
    }

    #[test]
    fn a_database_with_no_mail_beyond_its_log_gives_way_only_to_a_store_that_can_copy_that() {
        let waiting =
            |log| Report { phase: Phase::Waiting { visit: 1, log }, can_salvage: true, ..store(0, false) };
        let gives_way = |has_all_mail_from, member, index| {
            let own =
                Log { index: 900, applied: 999, voters: [1, 2].into(), has_all_mail_from, ..Log::default() };
            let other = Log { member, index, ..Log::default() };
            let (own, other) = (waiting(Some(own)), waiting(Some(other)));
            let beside = |is_unfit| is_damaged([&own, &other, &Report { is_unfit, ..waiting(None) }], 0);
            assert_eq!(beside(true), beside(false));
            beside(false)
        };
        assert!(gives_way(Some(1), 2, 20) && gives_way(Some(500), 2, 800));
        assert!(!gives_way(None, 2, 800) && !gives_way(Some(500), 2, 20) && !gives_way(Some(1), 3, 800));
    }

    #[test]
    fn a_database_that_may_be_right_shows_a_loss() {
        let (sound, ahead) = (store(50, false), store(60, false));
        let empty = Report { phase: Phase::Waiting { visit: 1, log: None }, ..sound.clone() };
        assert!(has_applied_more([&sound, &store(50, true), &store(60, true)], 0));
        for third in [&empty, &ahead] {
            assert!(has_applied_more([&sound, third, &ahead], 0));
        }
    }
}
