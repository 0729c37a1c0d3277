//! A cold start from a database that is ahead of every log, as in backups that were copied file by file from running stores.
//!
//! etcd skips each entry that its database has applied, and the cell would use those indexes again. So the host pads its
//! log with empty entries until it is beyond its database, and has its etcd take a snapshot there. No log can make that
//! database again, so the other two set their disks aside, and are sent the snapshot.
//!
//! A database whose index is wrong starts in the same way, once that has been set right. It may have other damage, so no
//! disk is continued from its log, nor deleted because of what that has.

use std::io;

use tokio::time::sleep;
use tracing::warn;

use super::{GLANCE, StartupGate};
use crate::Error;
use crate::store::Config;
use crate::store::database::{self, Tail};
use crate::store::node::{Access, Start};
use crate::store::report::{Phase, Report};
use crate::store::wal::{Log, Wal};

/// A database that claims to be further ahead than this is damaged. That is an hour of a busy cell.
const FURTHEST_AHEAD: u64 = 4_000_000;

/// How far a log must reach into another to be sure of a committed entry there, from which it can be continued.
const OVERLAP: u64 = 100;

/// Whether the database at `place` is at odds with its log, and must not be believed. Another store then copies the rest of that
/// log, and hosts.
///
/// One disk does not overrule two that are fit. Nor does it overrule one, if its log has all of its mail.
pub fn is_damaged(all: [&Report; 3], place: usize) -> bool {
    let Some(log) = all[place].log().filter(|log| log.is_at_odds()) else { return false };
    let others = [1, 2].map(|step| all[(place + step) % 3]).map(|other| {
        let is_fit_kin = !other.is_unfit && other.history == all[place].history;
        other.log().filter(|its| is_fit_kin && its.cluster == log.cluster)
    });
    let can_copy = |its: &Log| {
        let is_near = |first| first == 1 || its.index > first + OVERLAP;
        log.has_all_mail_from.is_some_and(is_near) && log.voters.contains(&its.member)
    };
    !log.has_wrong_index && log.applied - log.index > FURTHEST_AHEAD
        || log.is_overtaken() && others.iter().all(Option::is_some)
        || others.into_iter().flatten().any(can_copy)
}

/// Gives the database the index that its contents have by the `wal`, and reads that again.
fn set_index_right(config: &Config, wal: &Wal) -> io::Result<Wal> {
    let member_dir = config.member_dir();
    if let Some(tail) = Tail::read(&member_dir).filter(|tail| wal.goes_on_within(tail)) {
        database::drop_revision(&member_dir, tail.revision)?;
    }
    for index in Tail::read(&member_dir).iter().flat_map(|tail| wal.indexes_for(tail)) {
        database::set_applied_index(&member_dir, index)?;
        if !config.has_damaged_members() {
            break;
        }
    }
    let wal = Wal::read(&member_dir)?.filter(|wal| wal.log.applied <= wal.log.index + FURTHEST_AHEAD);
    wal.ok_or(io::Error::other("the index of its database can't be set right"))
}

impl StartupGate {
    /// Pads the host's `wal`, or completes that after a crash. The node must then come to the gate again.
    pub(super) async fn pad(&mut self, wal: Wal) -> Result<(), Error> {
        self.announce(Phase::Inside { invitation: None });
        if wal.log.is_at_odds() && !wal.awaits_snapshot() {
            let how =
                if wal.log.has_wrong_index { "is set right by its log" } else { "is ahead of every log" };
            warn!("this store's database {how}, so the other two are given a copy of it");
            // The longer log would hide the loss from the next start.
            let history = self.report.borrow().history;
            let padded = self.set_history(history, true).and_then(|()| match wal.log.has_wrong_index {
                true => set_index_right(&self.config, &wal)?.pad(),
                false => wal.pad(),
            });
            padded.map_err(Error::file(&self.config.data_dir))?;
        }
        // It runs alone, since the other two wait at the gate.
        self.etcd.start(&self.config, self.place, Start::Resume, Access::GatesOnly)?;
        while matches!(Wal::read(&self.config.member_dir()), Ok(Some(wal)) if wal.awaits_snapshot()) {
            if !self.etcd.is_running() {
                self.note_exit();
                return Ok(());
            }
            sleep(GLANCE).await;
        }
        self.note_start();
        self.etcd.kill().await;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::gate::waiting_with;

    #[test]
    fn one_database_does_not_overrule_two_fit_disks() {
        let store = |applied, is_unfit| Report {
            is_unfit,
            ..waiting_with(0, Some(Log { index: 50, applied, ..Log::default() }))
        };
        let (ahead, sound) = (store(50 + (1 << 8), true), store(50, false));
        assert!(is_damaged([&ahead, &sound, &sound], 0) && !is_damaged([&ahead, &sound, &sound], 1));
        for third in [&waiting_with(2, None), &store(50, true), &ahead] {
            assert!(!is_damaged([&ahead, &sound, third], 0));
            assert!(is_damaged([&store(50 + (1 << 24), true), &sound, third], 0));
        }
    }

    #[test]
    fn a_database_with_no_mail_beyond_its_log_gives_way_only_to_a_store_that_can_copy_that() {
        let gives_way = |has_all_mail_from, member, index| {
            let own =
                Log { index: 900, applied: 999, voters: [1, 2].into(), has_all_mail_from, ..Log::default() };
            let other = Log { member, index, ..Log::default() };
            let (own, other) = (waiting_with(0, Some(own)), waiting_with(1, Some(other)));
            let beside =
                |is_unfit| is_damaged([&own, &other, &Report { is_unfit, ..waiting_with(2, None) }], 0);
            assert_eq!(beside(true), beside(false));
            beside(false)
        };
        assert!(gives_way(Some(1), 2, 20) && gives_way(Some(500), 2, 800));
        assert!(!gives_way(None, 2, 800) && !gives_way(Some(500), 2, 20) && !gives_way(Some(1), 3, 800));
    }
}
