//! Reopens a cell that was full, once letters have expired. etcd never does so by itself.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use tonic::Status;
use tracing::info;

use crate::etcd::Client;
use crate::etcd::proto::{Alarm, AlarmRequest};

/// Space comes back at each compaction, every few seconds.
const ROUND: Duration = Duration::from_secs(1);
/// Long enough to rewrite a file of the largest size.
const LONGEST_ROUND: Duration = Duration::from_secs(300);

/// Looks after the node behind `own`, for ever.
pub async fn tend(own: Client, quota: u64) {
    loop {
        sleep(ROUND).await;
        _ = timeout(LONGEST_ROUND, reopen(&own, quota)).await;
    }
}

async fn reopen(own: &Client, quota: u64) -> Result<(), Status> {
    // With less than a quarter free, it would be full again before the rewrite had paid off.
    let comfortable = quota / 4 * 3;
    let status = own.status().await?;
    if !status.is_serving() || status.complaints.is_empty() || status.used_bytes > comfortable {
        return Ok(());
    }
    // The quota is held against the file's size, which only a rewrite brings down.
    if status.file_bytes > comfortable {
        own.defragment().await?;
    }
    // Those of other members too, who may be gone. One that is still full raises its alarm again.
    for Alarm { member, kind } in own.alarm(AlarmRequest::default()).await? {
        if kind == Alarm::NO_SPACE {
            own.alarm(AlarmRequest { action: AlarmRequest::DISARM, member, kind }).await?;
            info!("the cell has space again");
        }
    }
    Ok(())
}
