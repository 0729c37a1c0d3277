//! Maintenance of a cell: deletes what has expired, compacts its history, and clears the no-space alarm once there is space.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tonic::Status;
use tracing::info;

use crate::etcd::proto::{Alarm, AlarmRequest};
use crate::etcd::{Client, expiry};

/// The least time between two runs of either task.
const REST: Duration = Duration::from_secs(2);
/// Timeout of either task: long enough to compact or defragment a file of the largest size.
const LONGEST_CHORE: Duration = Duration::from_secs(600);
/// A compaction is followed by a rest this many times as long, so followers keep up even if slower.
const REST_PER_COMPACTION: u32 = 3;

/// Maintains the node that `own` connects to, for ever.
pub async fn tend(own: Client, quota: u64) {
    let reopening = async {
        loop {
            sleep(REST).await;
            _ = timeout(LONGEST_CHORE, reopen(&own, quota)).await;
        }
    };
    tokio::join!(expiry::count_down(&own), compact(&own), reopening);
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

async fn reopen(own: &Client, quota: u64) -> Result<(), Status> {
    // With less than a quarter free, the cell would be full again before the defragmentation had paid off.
    let comfortable = quota / 4 * 3;
    let status = own.status().await?;
    if !status.is_serving() || status.complaints.is_empty() || status.used_bytes > comfortable {
        return Ok(());
    }
    // The quota applies to the file's size, which only defragmentation reduces.
    if status.file_bytes > comfortable {
        own.defragment().await?;
    }
    // Also disarm the alarms of other members, which may be gone. One that is still full raises its alarm again.
    for Alarm { member, kind } in own.alarm(AlarmRequest::default()).await? {
        if kind == Alarm::NO_SPACE && member != super::disk::FILE_SYSTEMS {
            own.alarm(AlarmRequest { action: AlarmRequest::DISARM, member, kind }).await?;
            info!("the cell has space again");
        }
    }
    Ok(())
}
