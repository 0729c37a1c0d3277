//! The cell's history: the time since which it has lost nothing. It knows nothing of calls that began before then.
//!
//! The time is kept in the cell itself, under [`keys::HISTORY`]. The start-up gate sets it when it founds the cell, or
//! sees that disks were lost. But three disks that went back to one backup look just as they would after a power cut.
//! So each proxy also remembers how far the cell had come, and begins a new history if it has gone back.

use std::sync::Mutex;

use tonic::Status;
use tracing::warn;

use super::Client;
use super::proto::{Operation, Put, Range, Ranged, Txn};
use crate::keys;

/// The time in the answer to a read of [`keys::HISTORY`].
pub fn parse(range: &Ranged) -> Option<u64> {
    std::str::from_utf8(&range.found.first()?.value).ok()?.parse().ok()
}

/// Makes sure that the cell's history begins no earlier than `since`. Each of its transactions has one operation, which
/// is all that etcd takes while the gate keeps proxies out.
pub async fn begin(client: &Client, since: u64) -> Result<(), Status> {
    let read = client.transact(Txn::new(None, [Operation::Range(Range::of(keys::HISTORY))])).await?;
    if read.outcomes.first().and_then(|outcome| parse(outcome.range.as_ref()?)) < Some(since) {
        let put = Put { key: keys::HISTORY.into(), value: since.to_string().into(), lease: 0 };
        client.transact(Txn::new(None, [Operation::Put(put)])).await?;
    }
    Ok(())
}

/// How far a cell has come: the start of its history, and its revision. It never goes back unless mail is lost.
pub type Progress = (u64, i64);

/// The most progress that two nodes have shown to this proxy.
#[derive(Default)]
pub struct Watermark(Mutex<Progress>);

impl Watermark {
    pub fn get(&self) -> Progress {
        *self.0.lock().expect("nothing panics under this lock")
    }

    fn raise(&self, to: Progress) {
        let mut mark = self.0.lock().expect("nothing panics under this lock");
        *mark = to.max(*mark);
    }

    /// Checks two nodes' answers to a request that was sent when the mark was at `before`.
    pub async fn check(
        &self,
        client: &Client,
        before: Progress,
        since: u64,
        revisions: [i64; 2],
    ) -> Result<(), Status> {
        if (since, revisions[0].max(revisions[1])) >= before {
            self.raise((since, revisions[0].min(revisions[1])));
            return Ok(());
        }
        // Revision 0 is no real one: it means that the new history is chosen, and only has to be written.
        if self.get().1 != 0 && self.get().0 == before.0 {
            warn!(
                "the cell has gone back to an earlier state, so calls that began before now may have lost mail"
            );
            self.raise((crate::unix_time().max(before.0) + 1, 0));
        }
        begin(client, self.get().0).await?;
        Err(Status::aborted("the cell has begun a new history"))
    }
}
