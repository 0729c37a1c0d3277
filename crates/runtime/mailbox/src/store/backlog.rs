//! Detects an etcd node that has stopped catching up with its cell. It is for nodes that could not copy a log.
//!
//! Until a follower has answered once, etcd's leader retransmits up to a megabyte of log at every heartbeat. On a slow
//! path those copies queue up for minutes and block all new entries, so the node looks healthy but makes no progress.
//! Stopping etcd closes the connection, which discards that queue.

use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::wal::{Log, Wal};
use crate::etcd::Client;

/// Consecutive polls needed to conclude "stuck" or "caught up". A single one could be a slow sync, or a lull.
const LOOKS: u32 = 2;

/// Whether the node whose disk is `member_dir` gets stuck before it is a voter and has caught up with the `others`. It
/// is polled at intervals of `every`. It is never called stuck before it has received something, since a large snapshot
/// is slow to arrive.
pub async fn gets_stuck(member_dir: PathBuf, others: [Client; 2], every: Duration) -> bool {
    let first = read_log(&member_dir).await.index;
    let (mut goal, mut least_gap, mut level_looks, mut vain_looks) = (None, i64::MAX, 0, 0);
    loop {
        sleep(every).await;
        let Log { index, member, voters, .. } = read_log(&member_dir).await;
        level_looks = if goal.is_some_and(|goal| index >= goal) { level_looks + 1 } else { 0 };
        // A learner that has caught up still needs the entry that promotes it, which can wait behind the copies too.
        if level_looks >= LOOKS && voters.contains(&member) {
            return false;
        }
        // A host that waits for this node answers nobody and commits nothing, so the goal may still be unknown.
        let was_known = goal.is_some();
        goal = goal.max(committed(&others, every).await);
        let gap = goal.unwrap_or(0) as i64 - index as i64;
        if index == first || level_looks > 0 || was_known != goal.is_some() {
            (least_gap, vain_looks) = (i64::MAX, 0);
        } else if gap < least_gap {
            (least_gap, vain_looks) = (gap, 0);
        } else if vain_looks + 1 == LOOKS {
            return true;
        } else {
            vain_looks += 1;
        }
    }
}

async fn read_log(member_dir: &Path) -> Log {
    let member_dir = member_dir.to_owned();
    let read = spawn_blocking(move || Wal::read(&member_dir).ok().flatten().map(|wal| wal.log));
    read.await.ok().flatten().unwrap_or_default()
}

async fn committed(others: &[Client; 2], limit: Duration) -> Option<u64> {
    let ask = async |other: &Client| Some(timeout(limit / 2, other.status()).await.ok()?.ok()?.committed);
    let (one, other) = tokio::join!(ask(&others[0]), ask(&others[1]));
    one.max(other)
}
