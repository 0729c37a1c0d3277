//! A proxy's memory of how far its cell has come, by which it notices a restore that the gates can't.
//!
//! A revision does not show that, since any write raises it again. So each run of a proxy has a random name, and
//! *stamps* its writes with a key of that name, which nobody else writes. A cell that still has the latest stamp that a
//! proxy saw has everything before it too. Each write is conditional on that stamp, so none can cover up a loss.

use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use tonic::Status;
use tracing::warn;

use super::Client;
use super::history::{self, SKEW_S};
use super::proto::{Compare, Header, KeyValue, Operation, Put, Range, Ranged};
use crate::{keys, note, unix_time};

/// Names one write to a cell. The default is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp {
    revision: u64,
    writer: u64,
}

impl Stamp {
    /// What a transaction needs to be stamped by `writer`. The name is repeated, since etcd has no checksums.
    pub fn put(writer: u64) -> [Operation; 2] {
        let value = [writer, !writer].map(u64::to_be_bytes).concat();
        [Put { key: keys::LAST_WRITER.into(), value }, Put { key: keys::stamp(writer), value: Vec::new() }]
            .map(Operation::Put)
    }

    /// From the `entry` at [`keys::LAST_WRITER`], unless that is damaged.
    pub(super) fn parse(entry: &KeyValue) -> Option<Self> {
        let (writer, check) = (u64::from_be_bytes(*entry.value.first_chunk()?), entry.value.last_chunk()?);
        (u64::from_be_bytes(*check) == !writer)
            .then_some(Self { revision: entry.mod_revision as u64, writer })
    }

    pub(super) fn key(self) -> Vec<u8> {
        keys::stamp(self.writer)
    }

    /// Holds in a cell that has this write.
    pub fn is_there(self) -> Compare {
        Compare::written_since(self.key(), self.revision as i64)
    }

    /// The operations that end each transaction whose answer is to give a [`Position`].
    pub fn look_for(self, serializable: bool) -> [Operation; 3] {
        [keys::HISTORY.into(), keys::LAST_WRITER.into(), self.key()]
            .map(|key| Operation::Range(Range { serializable, ..Range::of(key) }))
    }
}

/// How far the cell has come, by one node's answer.
#[derive(Clone, Copy, Default)]
pub struct Position {
    /// etcd's identifier of the cell, which is random and new at each founding.
    cluster: u64,
    revision: u64,
    /// The start of its history. A cell has none until its gates let it serve.
    pub since: Option<u64>,
    /// The revision at which that was written.
    dated_at: u64,
    latest: Option<Stamp>,
    /// The last revision that was stamped by the writer who was looked for.
    stamped_at: u64,
}

impl Position {
    /// From the answers to [`Stamp::look_for`].
    pub fn new(header: &Header, [history, last_writer, stamp]: &[Ranged; 3]) -> Self {
        let written_at = |range: &Ranged| range.found.first().map_or(0, |entry| entry.mod_revision as u64);
        Self {
            cluster: header.cluster,
            revision: header.revision as u64,
            since: history::parse(history),
            dated_at: written_at(history),
            latest: last_writer.found.first().and_then(Stamp::parse),
            stamped_at: written_at(stamp),
        }
    }

    /// Whether the node has the write that was looked for.
    pub fn has(&self, stamp: Stamp) -> bool {
        self.stamped_at >= stamp.revision
    }
}

/// The most that two nodes have shown to a proxy.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    /// The start of the cell's history.
    since: u64,
    /// 0 is no real revision: it means that this proxy has chosen that history, and has yet to see it in the cell.
    revision: u64,
    /// When this was seen, by the wall clock.
    seen: u64,
    /// 0 if it is not known.
    cluster: u64,
    pub stamp: Stamp,
    /// When the latest call began for which this proxy has acknowledged mail.
    vouched: u64,
    /// Whether the cell has passed a comparison, since the proxy started or last had a reason to doubt it.
    is_compared: bool,
    /// The last date that it has checked, and its revision.
    checked_date: (u64, u64),
    /// How often this process has found the cell to have gone back. Answers from before then count for nothing.
    losses: u32,
}

impl Progress {
    /// Whether the proxy may write, on the condition that its stamp is there.
    pub fn allows_writes(&self) -> bool {
        self.is_compared || (self.since, self.revision) == (0, 0)
    }

    /// Whether a node that is at `now` has all that this proxy knows of.
    fn leads_to(&self, now: &Position) -> bool {
        if self.revision == 0 {
            return now.since >= Some(self.since);
        }
        let is_same_cell =
            if self.cluster == 0 { now.since == Some(self.since) } else { now.cluster == self.cluster };
        // A history may be dated earlier, but only by a later write.
        let has_history = now.since >= Some(self.since) || now.dated_at > self.revision;
        is_same_cell && has_history && now.revision >= self.revision && now.has(self.stamp)
    }

    /// Whether each of these `answers` lacks something that this proxy has seen in the cell.
    pub fn is_missed_by<const N: usize>(&self, answers: [Position; N]) -> bool {
        self.revision != 0 && !answers.iter().any(|answer| self.leads_to(answer))
    }

    /// No call that the cell was seen to serve claims to have begun after this.
    pub fn latest_call(&self) -> u64 {
        (self.seen + SKEW_S).max(self.vouched).max(self.since)
    }
}

pub struct Watermark(Mutex<Progress>);

impl Watermark {
    pub fn load(file: Option<&Path>) -> Self {
        let earlier_format = |file| note::read(file).map(|[a, b, c]| [a, b, c, 0, 0, 0, 0]);
        let [since, revision, seen, cluster, writer, stamped_at, vouched] =
            file.and_then(|file| note::read(file).or_else(|| earlier_format(file))).unwrap_or_default();
        let stamp = Stamp { revision: stamped_at, writer };
        Self(Mutex::new(Progress { since, revision, seen, cluster, stamp, vouched, ..Progress::default() }))
    }

    /// A disk that is full or hung costs only this memory.
    pub async fn save(&self, file: PathBuf) -> std::io::Result<()> {
        let Progress { since, revision, seen, cluster, stamp, vouched, .. } = self.get();
        let numbers = [since, revision, seen, cluster, stamp.writer, stamp.revision, vouched];
        tokio::task::spawn_blocking(move || note::update(&file, numbers)).await?
    }

    fn lock(&self) -> MutexGuard<'_, Progress> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub fn get(&self) -> Progress {
        *self.lock()
    }

    /// Stops writes until the next comparison.
    pub fn doubt(&self) {
        self.lock().is_compared = false;
    }

    /// Notes that mail is being acknowledged for a call that began at `since`.
    pub fn vouch(&self, since: u64) {
        let mut mark = self.lock();
        mark.vouched = mark.vouched.max(since);
    }

    /// Checks two nodes' answers to a request that was sent when the mark was at `before`. They agree on `since`.
    pub async fn check(
        &self,
        client: &Client,
        before: Progress,
        since: u64,
        answers: [Position; 2],
    ) -> Result<(), Status> {
        if self.get().checked_date != (since, answers[0].dated_at) {
            if !history::check_age(client, since).await? {
                return Err(Status::aborted("the cell's history has been dated anew"));
            }
            self.lock().checked_date = (since, answers[0].dated_at);
        }
        // This comes first, since the mark forgets a loss that the cell has already recorded.
        if before.is_missed_by(answers) {
            history::note_lost_call(client, self.get().vouched).await?;
        }
        if self.compare(before, since, answers, unix_time()) {
            return Ok(());
        }
        let mark = self.get();
        if mark.revision == 0 {
            history::begin_after_call(client, mark.since, mark.vouched).await?;
        }
        Err(Status::aborted("the cell has begun a new history"))
    }

    /// Raises the mark, and returns true, unless the cell has a loss to record. One damaged node can do neither.
    fn compare(&self, before: Progress, since: u64, answers: [Position; 2], now: u64) -> bool {
        let mut mark = self.lock();
        if mark.losses != before.losses {
            return false;
        }
        if !answers.iter().any(|answer| before.leads_to(answer)) {
            if before.revision == 0 {
                return false;
            }
            // Another cell's history may have begun while this one was still in use, and lacks the calls in between.
            let is_recorded = since > mark.latest_call() && mark.vouched <= now + SKEW_S;
            let since = if is_recorded { since } else { now.max(mark.latest_call()).max(since) + 1 };
            *mark = Progress { since, vouched: mark.vouched, losses: mark.losses + 1, ..Progress::default() };
            if !is_recorded {
                warn!("the cell was restored or replaced, so calls that began before now may have lost mail");
                return false;
            }
        }
        let revision = answers[0].revision.min(answers[1].revision);
        if revision >= mark.revision {
            (mark.since, mark.revision, mark.cluster) = (since, revision, answers[0].cluster);
        }
        mark.stamp = mark.stamp.max(answers.iter().filter_map(|it| it.latest).min().unwrap_or_default());
        (mark.seen, mark.is_compared) = (now, true);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STAMP: Stamp = Stamp { revision: 40, writer: 7 };
    const SEEN: Position = Position {
        cluster: 1,
        revision: 50,
        since: Some(100),
        dated_at: 2,
        latest: Some(STAMP),
        stamped_at: 40,
    };

    /// The history that a proxy begins at time 2,000 on these `answers`, if it saw [`SEEN`] when its clock said `seen`.
    fn verdict(seen: u64, answers: [Position; 2]) -> Option<u64> {
        let mark = Watermark::load(None);
        assert!(mark.compare(mark.get(), 100, [SEEN; 2], seen));
        let is_sound = mark.compare(mark.get(), answers[0].since.unwrap(), answers, 2_000);
        assert_eq!(mark.get().allows_writes(), is_sound);
        (!is_sound).then_some(mark.get().since)
    }

    #[test]
    fn no_revision_makes_up_for_a_missing_stamp_unless_only_one_node_lacks_it() {
        let overtaken = Position { revision: 900, stamped_at: 39, ..SEEN };
        assert_eq!(verdict(1_000, [overtaken; 2]), Some(2_001));
        assert_eq!(verdict(1_000, [overtaken, SEEN]), None);
    }

    #[test]
    fn a_loss_is_not_recorded_again_unless_its_date_misses_calls() {
        let restored = |since| Position { since: Some(since), stamped_at: 0, ..SEEN };
        assert_eq!(verdict(1_000, [restored(1_003); 2]), None);
        assert_eq!(verdict(1_000, [restored(1_002); 2]), Some(2_001));
        assert_eq!(verdict(1_000, [Position { cluster: 2, since: Some(500), ..SEEN }; 2]), Some(2_001));
    }

    #[test]
    fn a_clock_that_is_ahead_finds_no_loss_in_a_cell_that_has_everything() {
        let after_outage = Position { revision: 51, since: Some(1_500), dated_at: 51, ..SEEN };
        assert_eq!(verdict(9_000, [after_outage; 2]), None);
    }

    #[test]
    fn an_earlier_date_is_a_loss_unless_it_was_written_later() {
        let dated_at = |dated_at| Position { revision: 60, since: Some(90), dated_at, ..SEEN };
        assert_eq!([1, 55].map(|at| verdict(1_000, [dated_at(at); 2])), [Some(2_001), None]);
    }

    #[test]
    fn a_mark_in_the_earlier_format_is_compared_before_the_first_write() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (revision, is_sound) in [(50, true), (51, false)] {
            note::update(file.path(), [100, revision, 1_000]).unwrap();
            let mark = Watermark::load(Some(file.path()));
            assert!(!mark.get().allows_writes());
            assert_eq!(mark.compare(mark.get(), 100, [SEEN; 2], 2_000), is_sound);
        }
    }
}
