//! Maintenance of a cell: deletes what has expired, compacts its history, and says when it is full.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tonic::Status;
use tracing::info;

use super::port;
use crate::etcd::expiry::SecondClock;
use crate::etcd::proto::{Alarm, AlarmRequest, Delete, Operation, Put, Range, Txn};
use crate::etcd::{Client, expiry};
use crate::keys;

/// The least time between two runs of either task.
const REST: Duration = Duration::from_secs(2);
/// Timeout of either task: long enough to compact or defragment a file of the largest size.
const LONGEST_CHORE: Duration = Duration::from_secs(600);
/// A compaction is followed by a rest this many times as long, so followers keep up even if slower.
const REST_PER_COMPACTION: u32 = 3;
/// How often the cell's size is compared with its quota.
const LOOK: Duration = Duration::from_millis(100);
/// The least space beyond the quota: for records, and for what arrives before the cell says that it is full.
const LEAST_RESERVED: u64 = 16 << 20;
/// More than etcd allows in one request.
const LARGEST_WRITE: u64 = 2 << 20;

/// The size at which etcd itself refuses every write, in a cell that refuses mail at `quota`.
pub fn hard_quota(quota: u64) -> u64 {
    quota + LEAST_RESERVED.max(quota / 2)
}

/// Maintains the node that `own` connects to, for ever.
pub async fn tend(own: Client, quota: u64, gates: [String; 2], tls: Option<TlsConnector>) {
    let second = SecondClock::default();
    let reopening = async {
        loop {
            sleep(REST).await;
            _ = timeout(LONGEST_CHORE, reopen(&own, hard_quota(quota))).await;
        }
    };
    let limiting = async {
        loop {
            sleep(LOOK).await;
            _ = timeout(REST, enforce(&own, quota)).await;
        }
    };
    let following = follow_clock(&gates, tls.as_ref(), &second);
    tokio::join!(expiry::count_down(&own, &second), following, compact(&own), reopening, limiting);
}

/// Advances `second` by the clock of one of the other `gates` for as long as that answers, and then by the next.
async fn follow_clock(gates: &[String; 2], tls: Option<&TlsConnector>, second: &SecondClock) {
    for gate in gates.iter().cycle() {
        let mut last = None;
        loop {
            sleep(expiry::LOOK).await;
            let Ok((report, _)) = port::ask(gate, tls).await else { break };
            second.advance(match report.uptime_ms {
                Some(now) => Duration::from_millis(now.saturating_sub(last.replace(now).unwrap_or(now))),
                // A gate of an earlier version shows no clock.
                None => expiry::LOOK,
            });
        }
    }
}

/// While this node leads, has the cell refuse mail from when it reaches its `quota` until a quarter of that is free.
async fn enforce(own: &Client, quota: u64) -> Result<(), Status> {
    let status = own.status().await?;
    if status.is_leader() {
        let is_up = is_flagged(own, keys::FULL_QUOTA).await?;
        if is_up != (status.used_bytes >= if is_up { quota / 4 * 3 } else { quota }) {
            set_flag(own, keys::FULL_QUOTA, !is_up).await?;
        }
    }
    Ok(())
}

pub async fn is_flagged(own: &Client, flag: &[u8]) -> Result<bool, Status> {
    Ok(own.range(Range { serializable: true, ..Range::of(flag) }).await?.count > 0)
}

/// Raises or lowers one of the flags that say that the cell is full.
pub async fn set_flag(own: &Client, flag: &[u8], is_up: bool) -> Result<(), Status> {
    let change = match is_up {
        true => Operation::Put(Put { key: flag.into(), ..Put::default() }),
        false => Operation::Delete(Delete { key: flag.into() }),
    };
    own.transact(Txn::new(None, [change])).await.map(drop)
}

/// Drops old revisions, which nobody reads, while this node leads. etcd's automatic compaction is not used: each
/// compaction visits every live key, and on a timer they queue up without end once the cell is large.
async fn compact(own: &Client) {
    let mut compacted = 0;
    loop {
        sleep(REST).await;
        if let Ok(Ok(status)) = timeout(REST, own.status()).await
            && status.is_leader()
            && status.header.revision != compacted
        {
            let began = Instant::now();
            if let Ok(Ok(_)) = timeout(LONGEST_CHORE, own.compact(status.header.revision)).await {
                compacted = status.header.revision;
                sleep(began.elapsed() * REST_PER_COMPACTION).await;
            }
        }
    }
}

/// Clears etcd's own no-space alarm, once there is space below its `quota`.
async fn reopen(own: &Client, quota: u64) -> Result<(), Status> {
    // With less than a quarter free, the cell would be full again before the defragmentation had paid off.
    let comfortable = quota / 4 * 3;
    let status = own.status().await?;
    // Another store may have cleared the alarm already, and this one's file would raise it again with the next write.
    let is_full = !status.complaints.is_empty() || status.file_bytes + LARGEST_WRITE > quota;
    if !status.is_serving() || !is_full {
        return Ok(());
    }
    if status.used_bytes > comfortable {
        return if status.complaints.is_empty() { Ok(()) } else { recount(own).await };
    }
    // The quota applies to the file's size, which only defragmentation reduces.
    if status.file_bytes > comfortable {
        own.defragment().await?;
    }
    disarm(own).await
}

/// Has each node commit to its database, since it counts freed pages as used until then. Under an alarm nothing else may
/// be left to write, so this raises and clears another, for no member.
async fn recount(own: &Client) -> Result<(), Status> {
    for action in [AlarmRequest::RAISE, AlarmRequest::DISARM] {
        own.alarm(AlarmRequest { action, member: 0, kind: Alarm::NO_SPACE }).await?;
    }
    Ok(())
}

/// Clears the no-space alarms, also of other members, which may be gone. One that is still full raises its alarm again.
pub async fn disarm(own: &Client) -> Result<(), Status> {
    for Alarm { member, kind } in own.alarm(AlarmRequest::default()).await? {
        if kind == Alarm::NO_SPACE {
            own.alarm(AlarmRequest { action: AlarmRequest::DISARM, member, kind }).await?;
            info!("the cell has space again");
        }
    }
    Ok(())
}
