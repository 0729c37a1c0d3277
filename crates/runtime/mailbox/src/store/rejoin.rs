//! Rejoining as a Raft learner, while the other two nodes go on serving.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use tokio::time::{Instant, sleep, timeout};
use tonic::Status;

use super::wal::Wal;
use crate::etcd::Client;
use crate::etcd::proto::AlarmRequest;

/// Timeout of one step: several commits across an ocean. A step that takes longer was lost in a change of leader.
const SLOWEST_STEP: Duration = Duration::from_secs(2);
/// How often progress is checked: a small part of the half second that a rejoin takes.
const CHECK: Duration = Duration::from_millis(50);

/// A Raft learner: a member without a vote.
#[derive(Clone, Copy)]
pub struct Learner {
    pub id: u64,
    /// The cell's commit index when the learner was added.
    catch_up_to: u64,
}

/// Proves that the cell does not need this node's disk, by committing a write while this node's etcd is stopped. That
/// write and all before it are then on both of the others. The write disarms no alarm, but works on a full disk.
pub async fn prove_unneeded(cell: &Client) -> Result<(), Status> {
    step(cell.alarm(AlarmRequest { action: AlarmRequest::DISARM, ..AlarmRequest::default() })).await.map(drop)
}

/// The start of the next wall-clock second. etcd derives a member's identifier from its address and the second in which
/// it is added. A cell that is down may have been restored from a backup, and must not repeat an identifier of its old
/// history, however fast the restore was.
pub fn when_identifiers_are_new() -> Instant {
    let into_second = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().subsec_nanos();
    Instant::now() + (Duration::from_secs(1) - Duration::from_nanos(into_second.into()))
}

/// Removes the node's membership, if it has one. Its own etcd must be stopped.
pub async fn resign(cell: &Client, peer_url: &str) -> Result<(), Status> {
    // This also proves that both have votes, so the removal can't leave a cell of one.
    prove_unneeded(cell).await?;
    for member in step(cell.members()).await? {
        if member.peer_urls.iter().any(|url| url == peer_url) {
            step(cell.remove(member.id)).await?;
        }
    }
    Ok(())
}

/// Removes the node's old membership, and adds it again as a learner. After a crash at any step, the whole can safely be
/// repeated.
pub async fn enrol(others: [&Client; 2], peer_url: &str) -> Result<Learner, Status> {
    let cell = others[0];
    resign(cell, peer_url).await?;
    let id = step(cell.add_learner(peer_url.into())).await?;
    // etcd asks either of the others which membership is its own, so both must know.
    step(async {
        while !others[1].members().await?.iter().any(|member| member.id == id) {
            sleep(CHECK).await;
        }
        Ok(())
    })
    .await?;
    Ok(Learner { id, catch_up_to: step(cell.status()).await?.committed })
}

impl Learner {
    /// Requests promotion to voter once the node's disk has caught up, and returns when it is a voter.
    ///
    /// It reads the disk instead of querying etcd. When a snapshot replaces the entry in which etcd announces itself,
    /// etcd answers nothing for 7 s, and the cell would have no redundancy meanwhile.
    pub async fn earn_vote(self, member_dir: PathBuf, cell: Client) {
        loop {
            sleep(CHECK).await;
            let log = Wal::read(&member_dir).ok().flatten().map(|wal| wal.log).unwrap_or_default();
            // A log that knows of this membership is the cell's, and not merely long.
            let has_caught_up = log.learners.contains(&self.id) && log.index >= self.catch_up_to;
            // The leader makes a check of its own, and refuses a learner that has fallen behind again.
            if log.voters.contains(&self.id) || has_caught_up && step(cell.promote(self.id)).await.is_ok() {
                return;
            }
        }
    }
}

pub async fn step<T>(request: impl Future<Output = Result<T, Status>>) -> Result<T, Status> {
    timeout(SLOWEST_STEP, request).await.unwrap_or_else(|_| Err(Status::deadline_exceeded("no answer")))
}
