//! Maintenance of a cell: deletes what has expired, compacts its history, and says when it is full.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tonic::Status;
use tracing::info;

use super::{Config, port};
use crate::etcd::expiry::SecondClock;
use crate::etcd::proto::{Alarm, AlarmRequest, Delete, Operation, Put, Range, Txn};
use crate::etcd::{Client, expiry, sweep};
use crate::keys;
use crate::tls::GateTls;

/// The least time between two runs of a task.
const REST: Duration = Duration::from_secs(2);
/// Timeout of a compaction: long enough for a file of the largest size.
const LONGEST_CHORE: Duration = Duration::from_secs(600);
/// A compaction is followed by a rest of at least and at most so many times as long. Followers then keep up even if slower.
const REST_PER_COMPACTION: [u32; 2] = [3, 30];
/// The default of [`Config::shelve_above`]. So many ledgers take each node about 30 MB of memory.
const SHELVE_ABOVE: u64 = 50_000;
/// How often the cell's size is compared with its quota.
const LOOK: Duration = Duration::from_millis(100);

/// Maintains the node that `own` connects to, for ever.
pub async fn tend(own: Client, config: Config, gates: [String; 2], tls: Option<GateTls>) {
    let (second, quota) = (SecondClock::default(), config.quota_bytes());
    let limiting = async {
        loop {
            sleep(LOOK).await;
            _ = timeout(REST, enforce(&own, quota)).await;
        }
    };
    let following = follow_clock(&gates, tls.as_ref(), &second);
    let sweeping = sweep::run(&own, &second, config.shelve_above.unwrap_or(SHELVE_ABOVE));
    tokio::join!(expiry::count_down(&own, &second), sweeping, following, compact(&own, quota), limiting);
}

/// Advances `second` by the clock of one of the other `gates` for as long as that answers, and then by the next.
async fn follow_clock(gates: &[String; 2], tls: Option<&GateTls>, second: &SecondClock) {
    for gate in gates.iter().cycle() {
        let mut last = None;
        loop {
            sleep(expiry::LOOK).await;
            let Ok((report, _)) = port::ask(gate, tls).await else { break };
            let now = report.uptime_ms;
            second.advance(Duration::from_millis(now.saturating_sub(last.replace(now).unwrap_or(now))));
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
    Ok(own.range(Range::local(flag)).await?.count > 0)
}

/// Raises or lowers a flag, such as one that says that the cell is full.
pub async fn set_flag(own: &Client, flag: &[u8], is_up: bool) -> Result<(), Status> {
    let change = match is_up {
        true => Operation::Put(Put { key: flag.into(), ..Put::default() }),
        false => Operation::Delete(Delete { key: flag.into() }),
    };
    own.transact(Txn::new(None, [change])).await.map(drop)
}

/// Drops old revisions, which nobody reads, while this node leads. etcd's automatic compaction is not used: each
/// compaction visits every live key, and on a timer they queue up without end once the cell is large.
async fn compact(own: &Client, quota: u64) {
    let mut compacted = 0;
    loop {
        sleep(REST).await;
        if let Ok(Ok(status)) = timeout(REST, own.status()).await
            && status.is_leader()
            && status.header.revision != compacted
        {
            let began = Instant::now();
            if let Ok(Ok(_)) = timeout(LONGEST_CHORE, own.compact(status.header.revision, true)).await {
                compacted = status.header.revision;
                let [least, most] = REST_PER_COMPACTION.map(|times| began.elapsed() * times);
                _ = tokio::join!(sleep(least), timeout(most, needs_space(own, quota)));
            }
        }
    }
}

/// Returns once the database has grown by a quarter, or takes half of the `quota`.
async fn needs_space(own: &Client, quota: u64) -> Result<(), Status> {
    let enough = (own.status().await?.used_bytes / 4 * 5).min(quota / 2);
    while own.status().await?.used_bytes < enough {
        sleep(LOOK).await;
    }
    Ok(())
}

/// Clears etcd's own no-space alarms, which the disks of `61ee3f41` may have. Those of other members count too, who may be gone.
pub async fn disarm(own: &Client) -> Result<(), Status> {
    for Alarm { member, kind } in own.alarm(AlarmRequest::default()).await? {
        if kind == Alarm::NO_SPACE {
            own.alarm(AlarmRequest { action: AlarmRequest::DISARM, member, kind }).await?;
            info!("the cell has space again");
        }
    }
    Ok(())
}
