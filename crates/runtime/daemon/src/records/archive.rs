//! A relay's own files of stretches and refusals. One thread writes them, behind a bounded queue, and another searches them.
//! So a disk that is slow, full or hung costs lines, which are counted, and delays nothing else.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, ErrorKind};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use relay::Line;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, oneshot, watch};
use tokio::time::timeout;
use tracing::warn;

use super::series::Series;
use super::{Query, read_log};
use crate::node::Node;
use crate::{Config, Problem};

/// The pause after each write, which bounds the rate of syncs. A relay that is killed loses the lines of this last moment.
const PAUSE: Duration = Duration::from_millis(250);

/// Refusals have one in so many of the bytes, in files of their own, so that no flood of them displaces a stretch.
const REFUSALS_SHARE: u64 = 16;

/// The most lines in one answer, of about 1.3 kB each.
const MOST_FOUND: usize = 2_000;

/// The longest that a search may take, with its wait for earlier ones.
pub(crate) const SEARCH_LIMIT: Duration = Duration::from_secs(30);

/// A search waits this long at most for the latest lines to be written.
const FLUSH_LIMIT: Duration = Duration::from_secs(5);

/// One relay's answer to a [`Query`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Found {
    /// The lines, oldest first.
    pub lines: Vec<Line>,
    /// Why it may have more.
    pub problem: Option<String>,
}

pub(crate) struct Archive {
    /// Those of stretches, and of refusals.
    series: Arc<[Series; 2]>,
    /// Lines, each with the index of its series.
    queue: mpsc::SyncSender<(usize, String)>,
    writer: thread::Thread,
    /// How many lines were queued, and how many of those the writer is done with.
    queued: AtomicU64,
    done: watch::Receiver<u64>,
    unwritten: Arc<AtomicU64>,
    /// Held for as long as a search's thread runs, so that a hung disk holds only one.
    searching: Arc<Mutex<()>>,
}

impl Archive {
    /// Starts the writer. The disk is not touched until there is a line.
    ///
    /// An ephemeral relay gets a new name after each stop, so it takes over the files of other names. It does not in a folder
    /// that the operator has named, which other relays may share.
    pub(super) fn start(config: &Config, is_ephemeral: bool) -> Result<Self, Problem> {
        let folder = config.records.folder.clone().unwrap_or(config.directory.with_file_name("records"));
        let (name, bytes) = (config.name.replace('/', "-"), u64::from(config.records.keep_mib) << 20);
        let shares = [("stretches", bytes - bytes / REFUSALS_SHARE), ("refusals", bytes / REFUSALS_SHARE)];
        let series = Arc::new(shares.map(|(kind, most_bytes)| Series {
            folder: folder.clone(),
            stem: format!("{name}.{kind}"),
            most_bytes,
            former_stems_end: (is_ephemeral && config.records.folder.is_none()).then(|| format!(".{kind}")),
        }));
        let ((queue, lines), (progress, done)) = (mpsc::sync_channel(super::KEPT), watch::channel(0));
        let unwritten = Arc::<AtomicU64>::default();
        let shared = (series.clone(), unwritten.clone());
        let writer = thread::Builder::new().name("records".into());
        let writer = writer.spawn(move || write(&shared.0, &lines, &progress, &shared.1));
        let writer = writer.map_err(Problem::exhausted)?.thread().clone();
        Ok(Self { series, queue, writer, queued: 0.into(), done, unwritten, searching: Arc::default() })
    }

    /// Queues the `text` of a `line`, and never waits.
    pub(super) fn append(&self, line: &Line, text: String) {
        let index = usize::from(matches!(line, Line::Refusal(_)));
        if self.series[index].most_bytes > 0 {
            let is_queued = self.queue.try_send((index, text)).is_ok();
            if is_queued { &self.queued } else { &self.unwritten }.fetch_add(1, Relaxed);
        }
    }

    /// How many lines were dropped.
    pub fn unwritten(&self) -> u64 {
        self.unwritten.load(Relaxed)
    }

    /// Returns when the writer is done with the lines so far.
    pub async fn flush(&self) {
        let queued = self.queued.load(Relaxed);
        self.writer.unpark();
        self.done.clone().wait_for(|&done| done >= queued).await.ok();
    }

    /// What the files have for a `query`, and the last error in reading them.
    async fn read(&self, query: Query) -> io::Result<(Latest, io::Result<()>)> {
        timeout(FLUSH_LIMIT, self.flush()).await.ok();
        let (turn, series) = (self.searching.clone().lock_owned().await, self.series.clone());
        let (reply, answer) = oneshot::channel();
        thread::Builder::new().name("records-search".into()).spawn(move || {
            // SAFETY: it takes no pointers. On Linux it lowers only this thread's priority, so that lanes go first.
            unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, 19) };
            let (mut latest, _turn) = (Latest::default(), turn);
            let outcomes = series.each_ref().map(|it| scan(it, &query, &mut latest, || reply.is_closed()));
            reply.send((latest, outcomes.into_iter().collect())).ok();
        })?;
        answer.await.map_err(io::Error::other)
    }
}

fn write(
    series: &[Series; 2],
    lines: &mpsc::Receiver<(usize, String)>,
    progress: &watch::Sender<u64>,
    unwritten: &AtomicU64,
) {
    let mut is_failing = [false; 2];
    while let Ok(first) = lines.recv() {
        let mut batches = [Vec::new(), Vec::new()];
        for (index, text) in [first].into_iter().chain(lines.try_iter().take(super::KEPT)) {
            batches[index].push(text);
        }
        for (index, batch) in batches.iter().enumerate().filter(|(_, it)| !it.is_empty()) {
            let mut rest = &batch[..];
            let outcome = series[index].append(&mut rest);
            unwritten.fetch_add(rest.len() as u64, Relaxed);
            if let (false, Err(error)) =
                (std::mem::replace(&mut is_failing[index], outcome.is_err()), outcome)
            {
                warn!(folder = %series[index].folder.display(), %error, "cannot keep call records; only this log has them");
            }
        }
        progress.send_modify(|done| *done += batches.iter().map(Vec::len).sum::<usize>() as u64);
        thread::park_timeout(PAUSE);
    }
}

/// Reads every file of a `series` that may have lines for a `query`, also after one has failed.
fn scan(
    series: &Series,
    query: &Query,
    latest: &mut Latest,
    is_abandoned: impl Fn() -> bool,
) -> io::Result<()> {
    let mut outcome = Ok(());
    for part in series.parts()?.iter().take_while(|_| !is_abandoned()) {
        let written = part.metadata.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        // A file's date may be from another clock.
        if query.since.is_none_or(|since| since <= written + 3_600) {
            let read = |file| read_log(BufReader::with_capacity(1 << 18, file), query, |it| latest.add(it));
            match File::open(&part.path).and_then(read) {
                Err(error) if error.kind() != ErrorKind::NotFound => outcome = Err(error),
                Ok(1..) => outcome = Err(io::Error::other("a line is cut short or damaged")),
                _ => {}
            }
        }
    }
    outcome
}

/// The latest [`MOST_FOUND`] of some lines, without repeats.
#[derive(Default)]
struct Latest {
    lines: BTreeMap<(u64, String), Line>,
    has_more: bool,
}

impl Latest {
    fn add(&mut self, line: Line) {
        let text = serde_json::to_string(&line).expect("a line is plain data");
        self.lines.insert((*line.period().end(), text), line);
        if self.lines.len() > MOST_FOUND {
            self.has_more = self.lines.pop_first().is_some();
        }
    }
}

/// Answers a `query` from the relay's files and its memory.
pub(crate) async fn search(node: &Node, query: Query) -> Found {
    let archive = node.records().archive.clone();
    let read = timeout(SEARCH_LIMIT, archive.read(query.clone())).await.unwrap_or_else(|it| Err(it.into()));
    let (mut latest, outcome) = read.unwrap_or_else(|error| (Latest::default(), Err(error)));
    node.records().remembered(&query).rev().take(MOST_FOUND + 1).for_each(|it| latest.add(it.clone()));
    let cut = latest.has_more.then(|| format!("it gave only its latest {MOST_FOUND} lines"));
    let problem = outcome.err().map(|error| format!("it could not read all its files: {error}")).or(cut);
    Found { lines: latest.lines.into_values().collect(), problem }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hung_disk_costs_counted_lines_and_blocks_nobody() {
        let folder = tempfile::tempdir().unwrap();
        let mut config = Config::new("a/0", ([127, 0, 0, 1], 1).into(), wire::PublicKey([0; 32]));
        config.records.folder = Some(folder.path().into());
        let (queue, _never_read) = mpsc::sync_channel(100);
        let archive = Archive { queue, ..Archive::start(&config, false).unwrap() };
        let text = include_str!("../../../../../tests/formats/records/stretch.jsonl");
        let line = serde_json::from_str(text).unwrap();
        (0..150).for_each(|_| archive.append(&line, text.into()));
        assert_eq!(archive.unwritten(), 50);
    }
}
