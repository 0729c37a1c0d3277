//! A proxy's memory of how far its cell has come, by which it tells a restore from a power cut.
//!
//! A revision does not show that, since any write raises it again. So each run of a proxy has a random name, and
//! *stamps* its writes with a key of that name, which nobody else writes. A cell that still has the latest stamp that a
//! proxy saw has everything before it too. Each write is conditional on that stamp, so none can cover up a loss.

use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use super::history::{Epoch, History, Recorded};
use super::proto::{Compare, Header, KeyValue, Operation, Put, Range, Ranged};
use crate::{keys, note};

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
    pub fn look_for(self, serializable: bool) -> impl Iterator<Item = Operation> {
        let stamps = [keys::LAST_WRITER.into(), self.key()].map(Range::of);
        let ranges = History::ranges().into_iter().chain(stamps);
        ranges.map(move |range| Operation::Range(Range { serializable, ..range }))
    }
}

/// How far the cell has come, by one node's answer.
#[derive(Clone, Copy, Default)]
pub struct Position {
    /// etcd's identifier of the cell, which is random and new at each founding.
    cluster: u64,
    revision: u64,
    pub recorded: Recorded,
    latest: Option<Stamp>,
    /// The last revision that was stamped by the writer who was looked for.
    stamped_at: u64,
}

impl Position {
    /// How many operations [`Stamp::look_for`] has.
    pub const RANGES: usize = 5;

    /// From the answers to those.
    pub fn new(header: &Header, [date, copy, epoch, last_writer, stamp]: &[Ranged; Self::RANGES]) -> Self {
        let written_at = |range: &Ranged| range.found.first().map_or(0, |entry| entry.mod_revision as u64);
        Self {
            cluster: header.cluster,
            revision: header.revision as u64,
            recorded: History::parse([date, copy, epoch]),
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
    /// 0 if it has seen nothing.
    revision: u64,
    /// 0 if it is not known.
    cluster: u64,
    pub stamp: Stamp,
    pub epoch: Epoch,
    /// The history that this process last saw with no check open. Without one, all the rest is from its disk.
    pub watched: Option<History>,
    /// Whether the cell has passed a comparison, since the proxy started or last had a reason to doubt it.
    is_compared: bool,
}

impl Progress {
    /// Whether the proxy may write, on the condition that its stamp is there.
    pub fn allows_writes(&self) -> bool {
        self.is_compared || self.revision == 0
    }

    /// Whether a node that is at `now` has all that this proxy knows of, or has recorded a loss since.
    pub fn is_explained_by(&self, now: &Position) -> bool {
        let Recorded::History(History { epoch, .. }) = now.recorded else { return false };
        let has_all = [0, now.cluster].contains(&self.cluster)
            && (self.epoch == epoch || self.epoch == Epoch::default())
            && now.revision >= self.revision
            && now.has(self.stamp);
        self.revision == 0 || has_all || epoch.losses() > self.epoch.losses()
    }
}

pub struct Watermark(Mutex<Progress>);

impl Watermark {
    pub fn load(file: Option<&Path>) -> Self {
        let [cluster, revision, writer, stamped_at, epoch] = file.and_then(read_mark).unwrap_or_default();
        let (stamp, epoch) = (Stamp { revision: stamped_at, writer }, Epoch(epoch));
        Self(Mutex::new(Progress { revision, cluster, stamp, epoch, ..Progress::default() }))
    }

    /// A disk that is full or hung costs only this memory.
    pub async fn save(&self, file: PathBuf) -> std::io::Result<()> {
        let Progress { revision, cluster, stamp, epoch, .. } = self.get();
        let numbers = [cluster, revision, stamp.writer, stamp.revision, epoch.0];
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

    /// Raises the mark to two nodes' `answers`, which agree on a `history` and explain the mark as it was `before` they
    /// were asked. Returns false if they are out of date: a new epoch has been seen meanwhile.
    pub fn raise(&self, before: Progress, history: History, answers: [Position; 2]) -> bool {
        let mut mark = self.lock();
        if mark.epoch != history.epoch {
            if mark.epoch != before.epoch {
                return false;
            }
            *mark = Progress { epoch: history.epoch, ..Progress::default() };
        }
        let revision = answers[0].revision.min(answers[1].revision);
        if revision >= mark.revision {
            (mark.revision, mark.cluster) = (revision, answers[0].cluster);
        }
        mark.stamp = mark.stamp.max(answers.iter().filter_map(|it| it.latest).min().unwrap_or_default());
        mark.is_compared = history.check.is_none();
        if mark.is_compared {
            mark.watched = Some(history);
        }
        true
    }
}

/// Reads a mark in any of its formats: the cluster, the revision, the stamp's writer and revision, and the epoch.
fn read_mark(file: &Path) -> Option<[u64; 5]> {
    // A date without a revision was a loss that the proxy had yet to record. No cell reaches this revision.
    let reached = |date: u64, revision| if date > 0 && revision == 0 { u64::MAX } else { revision };
    let of_61ee3f41 = |[date, revision, _, cluster, writer, stamped_at, _]: [u64; 7]| {
        [cluster, reached(date, revision), writer, stamped_at, 0]
    };
    let of_857a11e = |[date, revision, _]: [u64; 3]| [0, reached(date, revision), 0, 0, 0];
    note::read(file)
        .or_else(|| note::read(file).map(of_61ee3f41))
        .or_else(|| note::read(file).map(of_857a11e))
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn in_epoch(losses: u64, name: u64) -> History {
        History {
            epoch: Epoch(losses << 48 | name),
            date: 100,
            first_date: None,
            check: None,
            has_shelves: false,
            are_nodes_apart: false,
        }
    }

    const HISTORY: History = in_epoch(1, 7);
    const SEEN: Position = Position {
        cluster: 1,
        revision: 50,
        recorded: Recorded::History(HISTORY),
        latest: Some(Stamp { revision: 40, writer: 7 }),
        stamped_at: 40,
    };

    fn watching() -> Watermark {
        let mark = Watermark::load(None);
        assert!(mark.raise(mark.get(), HISTORY, [SEEN; 2]));
        mark
    }

    #[test]
    fn no_revision_makes_up_for_a_missing_stamp_or_for_another_cell() {
        let mark = watching().get();
        assert!(mark.is_explained_by(&Position { revision: 900, ..SEEN }));
        assert!(!mark.is_explained_by(&Position { revision: 900, stamped_at: 39, ..SEEN }));
        assert!(!mark.is_explained_by(&Position { cluster: 2, ..SEEN }));
    }

    #[test]
    fn only_a_later_epoch_explains_a_loss() {
        let mark = watching().get();
        let explains = |history, stamped_at| {
            mark.is_explained_by(&Position { recorded: Recorded::History(history), stamped_at, ..SEEN })
        };
        assert!(explains(in_epoch(2, 9), 0));
        // The disks that began this epoch are put back. They lack nothing that was seen in it.
        assert!(!explains(in_epoch(0, 9), 40) && !explains(in_epoch(1, 9), 40));
    }

    #[test]
    fn a_proxy_has_watched_an_epoch_only_once_it_has_seen_it_with_no_check_open() {
        let (mark, next) = (watching(), History { check: Some(1), ..in_epoch(2, 9) });
        let before = mark.get();
        assert!(mark.raise(before, History { check: Some(1), ..HISTORY }, [SEEN; 2]));
        assert!(mark.get().watched == Some(HISTORY) && !mark.get().allows_writes());
        assert!(mark.raise(before, next, [SEEN; 2]) && mark.get().watched.is_none());
        assert!(!mark.raise(before, HISTORY, [SEEN; 2]), "an answer from before the loss counts for nothing");
    }

    #[test]
    fn a_mark_in_an_earlier_format_is_compared_before_the_first_write() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let released = Position { recorded: Recorded::History(History::default()), ..SEEN };
        for (revision, is_sound) in [(50, true), (51, false), (0, false)] {
            for line in [note::line([100, revision, 1_000]), note::line([100, revision, 1_000, 1, 7, 40, 0])]
            {
                std::fs::write(file.path(), line).unwrap();
                let mark = Watermark::load(Some(file.path())).get();
                assert!(!mark.allows_writes() && mark.watched.is_none());
                assert_eq!(mark.is_explained_by(&released), is_sound);
            }
        }
    }
}
