//! Scrubbing: a node compares its database with the other two, since etcd has no checksums and never repairs one.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::etcd::Client;

/// The wait for the first comparison, in election timeouts. A node that has just started has enough to do.
const FIRST: u32 = 100;
/// The interval, in election timeouts: ten minutes by default, since each comparison reads three whole databases.
const EVERY: u32 = 600;
/// Tries to find all three nodes at the same compaction.
const TRIES: usize = 10;

/// Returns when the database of `own` has twice in a row differed from two `others` that agree.
pub async fn differs(own: Client, others: [Client; 2], election: Duration) {
    sleep(election * FIRST).await;
    loop {
        let mut differences = 0;
        for _ in 0..TRIES {
            match timeout(election * FIRST, compare(&own, &others)).await {
                Ok(Some(true)) if differences > 0 => return,
                Ok(Some(true)) => differences += 1,
                Ok(Some(false)) => break,
                _ => {}
            }
            sleep(election).await;
        }
        sleep(election * EVERY).await;
    }
}

/// Whether `own` is outvoted, if the three can be compared just now.
async fn compare(own: &Client, [one, other]: &[Client; 2]) -> Option<bool> {
    // An idle cell has compacted its latest revision, which etcd may then hash only as revision 0.
    for revision in [one.status().await.ok()?.header.revision, 0] {
        let Ok(hashes) = tokio::try_join!(own.hash(revision), one.hash(revision), other.hash(revision))
        else {
            continue;
        };
        let hashes: [_; 3] = hashes.into();
        let [own, one, other] = hashes
            .map(|it| ((it.compacted, if revision == 0 { it.header.revision } else { revision }), it.hash));
        return (one == other && own.0 == one.0).then_some(own.1 != one.1);
    }
    None
}
