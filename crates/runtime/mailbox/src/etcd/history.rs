//! The cell's history: the time since which it has lost nothing. It knows nothing of calls that began before then.
//!
//! The time is kept in the cell itself, under [`keys::HISTORY`]. The start-up gate sets it when it founds the cell, or
//! sees that disks were lost. But three disks that went back to one backup look just as they would after a power cut.
//! So each proxy also remembers how far the cell had come, and begins a new history if it has gone back, or if
//! another cell has taken its place.

use std::path::{Path, PathBuf};
use std::sync::Mutex;

use tonic::Status;
use tracing::warn;

use super::Client;
use super::proto::{Compare, Operation, Put, Range, Ranged, Txn};
use crate::{keys, note, unix_time};

/// The time in the answer to a read of [`keys::HISTORY`]. There is none while the key holds two, for [`decide`].
pub fn parse(range: &Ranged) -> Option<u64> {
    std::str::from_utf8(&range.found.first()?.value).ok()?.parse().ok()
}

/// Makes sure that the cell's history begins no earlier than `since`.
pub async fn begin(client: &Client, since: u64) -> Result<(), Status> {
    begin_between(client, since, since).await
}

/// As [`begin`], and leaves it to a proxy to [`decide`] whether the history begins as late as `latest`.
pub async fn begin_between(client: &Client, since: u64, latest: u64) -> Result<(), Status> {
    amend(client, |low, high| Some((low.max(since), high.max(latest)))).await
}

/// If the stores' clocks differed on when the history began, this proxy's decides. So it takes two clocks that are
/// ahead to date a loss in the future, and three that are behind to date it too early.
pub async fn decide(client: &Client) -> Result<(), Status> {
    amend(client, |low, high| (low < high).then(|| (unix_time().clamp(low, high), 0))).await
}

/// Changes the earliest and the latest time at which the history may begin. Each of its transactions has one
/// operation, which is all that etcd takes while the gate keeps proxies out.
async fn amend(client: &Client, change: impl Fn(u64, u64) -> Option<(u64, u64)>) -> Result<(), Status> {
    let ordered = |(low, high): (u64, u64)| (low, high.max(low));
    loop {
        let read = client.transact(Txn::new(None, [Operation::Range(Range::of(keys::HISTORY))])).await?;
        let entry = read.outcomes.first().and_then(|outcome| outcome.range.as_ref()?.found.first());
        let text = entry.and_then(|entry| std::str::from_utf8(&entry.value).ok()).unwrap_or_default();
        let mut times = text.split(' ').map(|time| time.parse().unwrap_or(0));
        let old = ordered((times.next().unwrap_or(0), times.next().unwrap_or(0)));
        let value = match change(old.0, old.1).map(ordered) {
            Some((low, high)) if low < high => format!("{low} {high}"),
            Some((low, _)) => low.to_string(),
            None => return Ok(()),
        };
        if value == text {
            return Ok(());
        }
        // Another gate or proxy may record a later loss meanwhile.
        let put = Operation::Put(Put { key: keys::HISTORY.into(), value: value.into() });
        let unchanged = Compare::unchanged(keys::HISTORY.into(), entry.map_or(0, |entry| entry.mod_revision));
        if client.transact(Txn::new(Some(unchanged), [put])).await?.succeeded {
            return Ok(());
        }
    }
}

/// How far a cell has come. It never goes back unless mail is lost.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Progress {
    /// The start of its history.
    since: u64,
    /// 0 is no real revision: it means that this proxy has chosen that history, and has yet to see it in the cell.
    revision: u64,
    /// When this was seen, by the wall clock.
    seen: u64,
}

/// The most progress that two nodes have shown to this proxy.
pub struct Watermark(Mutex<Progress>);

impl Watermark {
    pub fn load(file: Option<&Path>) -> Self {
        let [since, revision, seen] = file.and_then(note::read).unwrap_or_default();
        Self(Mutex::new(Progress { since, revision, seen }))
    }

    /// A disk that is full or hung costs only this memory.
    pub async fn save(&self, file: PathBuf) {
        let Progress { since, revision, seen } = self.get();
        _ = tokio::task::spawn_blocking(move || note::update(&file, [since, revision, seen])).await;
    }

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
        let [low, high] =
            [revisions[0].min(revisions[1]), revisions[0].max(revisions[1])].map(|it| it as u64);
        let has_gone_back = (since, high) < (before.since, before.revision);
        // A history that began while the last one was still in use is another cell's, which lacks the calls in between.
        let is_another = (before.since + 1..before.seen).contains(&since);
        if !has_gone_back && !is_another {
            self.raise(Progress { since, revision: low, seen: unix_time() });
            return Ok(());
        }
        if self.get().revision != 0 && self.get().since == before.since {
            warn!("the cell was restored or replaced, so calls that began before now may have lost mail");
            self.raise(Progress {
                since: unix_time().max(before.since).max(since) + 1,
                ..Progress::default()
            });
        }
        begin(client, self.get().since).await?;
        Err(Status::aborted("the cell has begun a new history"))
    }
}
