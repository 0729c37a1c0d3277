//! The mailbox in one redb file: each batch of puts is one synced commit.
//!
//! One file can't tell that it is an old copy of itself. So it carries messages, and acknowledges none.
//! Notes outside it say how far it had come. A file that is behind one counts as made afresh, so earlier calls are told.
//! A whole disk goes back with its notes. So each call from before the file was opened is told of that, and marks its old mail.

use std::fs;
use std::io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use redb::{Database, ReadableDatabase, ReadableTable, Table, TableDefinition, WriteTransaction};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;
use tracing::warn;
use wire::Leg;
use wire::mail::{Assurance, FETCH_LIMIT, MessageFragment, Rejection, Reply, Request};

use crate::etcd::Sight;
use crate::etcd::history::date_of_loss;
use crate::job::{Job, Posting};
use crate::reserve::Space;
use crate::rules::{Account, Ledger, receipt};
use crate::{Limits, keys, note};

/// A stored value: its expiry time by the file's clock, and a fragment's body or a ledger.
type Entry = (u64, &'static [u8]);

const ENTRIES: TableDefinition<&[u8], Entry> = TableDefinition::new("entries");
/// Index of the entries by expiry time.
const DUE: TableDefinition<Entry, ()> = TableDefinition::new("due");
/// The file's clock: the total milliseconds for which it has been open.
const CLOCK: TableDefinition<(), u64> = TableDefinition::new("clock");
/// When the file was made, in seconds since 1970. The calls from before then had their mail somewhere else.
const MADE: TableDefinition<(), u64> = TableDefinition::new("made");

/// Most requests in one commit: about a megabyte of the largest fragments.
const BATCH: usize = 1_024;
/// Most entries expired in one commit. A put adds two at most, so expiry keeps up with any load.
const SWEEP: usize = 4 * BATCH;
/// Space that puts leave on the disk, and what each is taken to need. On a disk that is quite full redb can't delete either.
const LEAST_FREE: u64 = 256 << 10;
const SPACE_FOR_A_PUT: u64 = 16 << 10;
/// Space for the records of parties that collect their mail from a full disk. It is at most a sixteenth of the disk.
const RESERVE: u64 = 2 << 20;
/// A compaction is followed by a rest this many times as long, and of a tick at least.
const REST_PER_COMPACTION: u32 = 10;
/// How often an idle file expires its entries and saves its clock.
const TICK: Duration = Duration::from_secs(1);
/// Added to every entry's lifetime, because its commit comes between reading the clock and acknowledging.
const GRACE: Duration = crate::job::REQUEST_TIMEOUT;

pub struct Embedded {
    path: PathBuf,
    limits: Limits,
    /// Absent after a failure: redb refuses all further work until it is opened again.
    database: Option<Database>,
    /// One reading of the file's clock, and the monotonic time of that reading. The wall clock is never used.
    origin: (u64, Instant),
    /// See [`MADE`].
    made: u64,
    /// When it was last opened, unless it was made then.
    reopened: Option<Instant>,
    last_commit: Instant,
    /// Most entries that the next commit expires. A deletion takes space at first, so a full disk starts with one.
    sweep: usize,
    next_compaction: Instant,
    /// The latest failure, which is logged only once.
    failure: String,
    /// Whether the last commit failed, and not for want of space.
    is_failing: bool,
}

impl Embedded {
    /// A file that can't be opened is tried again each second, since its relay has media to carry all the same.
    pub fn open(path: &Path, limits: Limits) -> Self {
        let now = Instant::now();
        let (path, failure) = (path.into(), String::new());
        let mut this = Self {
            path,
            limits,
            database: None,
            origin: (0, now),
            made: 0,
            reopened: None,
            last_commit: now,
            sweep: SWEEP,
            next_compaction: now,
            failure,
            is_failing: false,
        };
        _ = this.attempt(|_, _| Ok(()));
        this
    }

    /// Where the file is, if its path is a link.
    fn target(&self) -> PathBuf {
        fs::read_link(&self.path).map_or(self.path.clone(), |target| self.path.with_file_name(target))
    }

    /// Where [`MADE`] and the clock are noted after each commit.
    fn progress_notes(&self) -> impl Iterator<Item = PathBuf> + use<> {
        let name = format!("{:08x}.reached", crc32c::crc32c(self.path.as_os_str().as_encoded_bytes()));
        note::in_memory(&name).into_iter().chain([self.path.with_added_extension("reached")])
    }

    fn open_file(&mut self) -> Result<Database, redb::Error> {
        // A file that redb began on a full disk has no header, and could never be opened. So it gets its name last.
        let path = self.target();
        if !path.try_exists()? {
            let draft = path.with_added_extension("new");
            _ = fs::remove_file(&draft);
            drop(Database::create(&draft)?);
            fs::rename(draft, path)?;
        }
        let database = Database::create(&self.path)?;
        let clock = match database.begin_read()?.open_table(CLOCK) {
            Err(redb::TableError::TableDoesNotExist(_)) => None,
            table => Some(table?.get(())?.map_or(0, |clock| clock.value())),
        };
        // Only a new file is written to here, so that one on a full disk can be opened.
        if clock.is_none() {
            let transaction = database.begin_write()?;
            OpenTables::open(&transaction)?;
            transaction.open_table(CLOCK)?;
            transaction.open_table(MADE)?.insert((), crate::unix_time())?;
            transaction.commit()?;
        }
        self.made = match database.begin_read()?.open_table(MADE) {
            Err(redb::TableError::TableDoesNotExist(_)) => 0,
            table => table?.get(())?.map_or(0, |made| made.value()),
        };
        if self
            .progress_notes()
            .filter_map(|it| note::read(&it))
            .any(|noted| noted > [self.made, clock.unwrap_or(0)])
        {
            warn!(path = %self.path.display(), "the mailbox's file was restored or replaced, so earlier calls get an error");
            self.made = crate::unix_time();
        }
        self.reopened = clock.map(|_| Instant::now());
        if clock.unwrap_or(0) > self.clock() {
            self.origin = (clock.unwrap_or(0), Instant::now());
        }
        Ok(database)
    }

    pub async fn serve(mut self, mut queue: mpsc::Receiver<Job>, sight: watch::Sender<Sight>) {
        let mut jobs = Vec::new();
        while timeout(TICK, queue.recv_many(&mut jobs, BATCH)).await != Ok(0) {
            jobs.retain(Job::is_open);
            self.store(&mut jobs);
            for mut job in jobs.drain(..) {
                if let Request::Fetch { from, .. } = job.request {
                    let replies = self.attempt(|database, _| fetch(database, job.asker.other(), from));
                    self.finish(&mut job, replies.unwrap_or_default());
                }
            }
            match self.is_failing {
                false => _ = sight.send_replace(Sight::confirmed(None)),
                true => sight.send_modify(Sight::note_failed_look),
            }
            tokio::task::yield_now().await;
        }
    }

    fn clock(&self) -> u64 {
        self.origin.0 + self.origin.1.elapsed().as_millis() as u64
    }

    fn finish(&self, job: &mut Job, mut replies: Vec<Reply>) {
        if let Some(Reply::Fetched { records, .. }) = replies.last_mut() {
            // The wall clock is read now, since it may have been wrong just after a boot.
            let opened = self.reopened.map(|it| crate::unix_time().saturating_sub(it.elapsed().as_secs()));
            records.is_reopened =
                job.validity.zip(opened).is_some_and(|(token, at)| token.since < date_of_loss(at));
        }
        let is_earlier = job.validity.is_some_and(|token| token.since < self.made);
        job.finish(if is_earlier { Assurance::Unknown } else { Assurance::OneCopy }.qualify(replies));
    }

    /// Commits and answers the puts among `jobs`.
    fn store(&mut self, jobs: &mut [Job]) {
        let has_puts = jobs.iter().any(|job| job.put().is_some());
        if !has_puts && self.last_commit.elapsed() < TICK {
            return;
        }
        self.last_commit = Instant::now();
        let mut asked: Vec<_> = jobs.iter_mut().filter(|job| job.put().is_some()).collect();
        let mut wanted = asked.len();
        if self.is_short_of_space(has_puts) {
            let (records, others): (Vec<_>, _) =
                asked.into_iter().partition(|job| self.is_for_collecting(job));
            wanted = records.len();
            asked = records.into_iter().chain(others).collect();
        }
        let limits = |job: &Job| Limits {
            quota: job.quota(self.limits),
            ..self.limits.outlasting(job.mail_s(self.limits))
        };
        let posting = |job| Some((Job::put(job)?, limits(job)));
        let puts: Vec<_> = asked.iter().filter_map(|job| posting(job)).collect();
        // The file was made in the past, whatever a wrong clock said then.
        let made = Some(crate::unix_time()).filter(|&now| self.made > date_of_loss(now)).unwrap_or(self.made);
        let (fitting, sweep) = (&puts[..self.room_for(wanted)], self.sweep);
        let commit = |database: &mut Database, now| Ok((commit(database, fitting, now, made, sweep)?, now));
        self.is_failing = false;
        let mut verdicts = match self.attempt(commit) {
            Ok((verdicts, clock)) => {
                (self.made, self.sweep) = (made, SWEEP.min(2 * sweep));
                // A note that can't be written only says less.
                self.progress_notes().for_each(|it| _ = note::update(&it, [made, clock]));
                verdicts
            }
            Err(redb::Error::Io(error))
                if [StorageFull, QuotaExceeded, FileTooLarge].contains(&error.kind()) =>
            {
                self.sweep = 1;
                Vec::new()
            }
            Err(_) => {
                self.is_failing = true;
                return;
            }
        };
        // Even for a repeat, since its retention could not be renewed.
        verdicts.resize(puts.len(), Err(Rejection::DiskFull));
        let receipts: Vec<_> =
            puts.iter().zip(verdicts).map(|((put, _), verdict)| receipt(put.1, verdict)).collect();
        asked.into_iter().zip(receipts).for_each(|(job, receipt)| self.finish(job, receipt));
    }

    /// Whether the disk has no room beside the reserve. If puts wait, the file first gives back what it does not use.
    fn is_short_of_space(&mut self, has_puts: bool) -> bool {
        let path = self.target();
        let keep = |space: Space| {
            let (reserve, bytes) = (path.with_added_extension("reserve"), RESERVE.min(space.size / 16));
            space.keep_reserve(&reserve, bytes, LEAST_FREE + SPACE_FOR_A_PUT)
        };
        let is_short = || Space::at(&path).and_then(keep).unwrap_or(false);
        let began = Instant::now();
        if !is_short() {
            return false;
        } else if has_puts && began >= self.next_compaction {
            _ = self.attempt(|database, _| Ok(database.compact(redb::CompactionMode::Balanced)?));
            self.next_compaction = Instant::now() + TICK.max(began.elapsed() * REST_PER_COMPACTION);
        }
        is_short()
    }

    /// Whether the `job` puts a record for a call that has begun.
    fn is_for_collecting(&mut self, job: &Job) -> bool {
        let has_begun = |database: &mut Database, _| {
            let entries = database.begin_read()?.open_table(ENTRIES)?;
            let has_ledger = |leg| entries.get(&keys::ledger(leg)[..]).map(|entry| entry.is_some());
            Ok(has_ledger(job.asker)? || has_ledger(job.asker.other())?)
        };
        job.is_record() && self.attempt(has_begun).unwrap_or(false)
    }

    /// How many of so many `puts` the disk has room for.
    fn room_for(&self, puts: usize) -> usize {
        let space = Space::at(&self.path).ok().filter(|space| space.size > 0);
        space.map_or(puts, |space| {
            puts.min((space.free.saturating_sub(LEAST_FREE) / SPACE_FOR_A_PUT) as usize)
        })
    }

    /// Runs `work` with the file's clock, and closes the file if it fails. Opening it again rolls back to the last commit.
    fn attempt<T>(
        &mut self,
        work: impl FnOnce(&mut Database, u64) -> Result<T, redb::Error>,
    ) -> Result<T, redb::Error> {
        let was_open = self.database.is_some();
        let run = || {
            let mut database = self.database.take().map_or_else(|| self.open_file(), Ok)?;
            let output = work(&mut database, self.clock())?;
            self.database = Some(database);
            Ok(output)
        };
        // redb panics at some kinds of damage. Nothing of it outlives that, since the file is closed.
        IS_CATCHING.set(true);
        let outcome = catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|_| {
            Err(redb::Error::Corrupted("move the file away, and a new one is made".into()))
        });
        IS_CATCHING.set(false);
        if let Err(error) = &outcome
            && (std::mem::replace(&mut self.failure, error.to_string()) != self.failure || was_open)
        {
            warn!(path = %self.path.display(), %error, "the mailbox's file failed");
        }
        outcome
    }
}

thread_local! {
    static IS_CATCHING: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Whether a panic of this thread would now be caught, and so need not end the process.
pub fn is_catching_panics() -> bool {
    IS_CATCHING.get()
}

fn commit(
    database: &Database,
    puts: &[(Posting, Limits)],
    now: u64,
    made: u64,
    sweep: usize,
) -> Result<Vec<Result<(), Rejection>>, redb::Error> {
    let mut transaction = database.begin_write()?;
    // Otherwise opening the file after a crash or a full disk would have to read all of it.
    transaction.set_quick_repair(true);
    transaction.open_table(CLOCK)?.insert((), now)?;
    transaction.open_table(MADE)?.insert((), made)?;
    let mut open_tables = OpenTables::open(&transaction)?;
    open_tables.expire(now, sweep)?;
    let verdicts = puts.iter().map(|&(put, limits)| open_tables.put(put, limits, now));
    let verdicts = verdicts.collect::<Result<_, _>>()?;
    drop(open_tables);
    transaction.commit()?;
    Ok(verdicts)
}

fn fetch(database: &Database, sender: Leg, from: u64) -> Result<Vec<Reply>, redb::Error> {
    let entries = database.begin_read()?.open_table(ENTRIES)?;
    let (first, end) = (keys::fragment(sender, from), keys::end(sender));
    let fragments = entries.range(&first[..]..&end[..])?.take(FETCH_LIMIT).map(|entry| {
        entry.map(|(key, value)| MessageFragment {
            number: keys::number(key.value()),
            body: value.value().1.to_vec(),
        })
    });
    let own = ledger(&entries, sender.other())?;
    Ok(ledger(&entries, sender)?.answer(from, fragments.collect::<Result<_, _>>()?, &own))
}

fn ledger(entries: &impl ReadableTable<&'static [u8], Entry>, sender: Leg) -> Result<Ledger, redb::Error> {
    let Some(entry) = entries.get(&keys::ledger(sender)[..])? else { return Ok(Ledger::default()) };
    Ledger::decode(entry.value().1).ok_or_else(|| redb::Error::Corrupted("a ledger is unreadable".into()))
}

/// The tables, open for writing.
struct OpenTables<'t> {
    entries: Table<'t, &'static [u8], Entry>,
    due: Table<'t, Entry, ()>,
}

impl<'t> OpenTables<'t> {
    fn open(transaction: &'t WriteTransaction) -> Result<Self, redb::Error> {
        Ok(Self { entries: transaction.open_table(ENTRIES)?, due: transaction.open_table(DUE)? })
    }

    fn put(
        &mut self,
        (sender, fragment, claim): Posting,
        limits: Limits,
        now: u64,
    ) -> Result<Result<(), Rejection>, redb::Error> {
        let key = keys::fragment(sender, fragment.number);
        let waiting =
            self.entries.range(&keys::fragment(sender, 0)[..]..&keys::end(sender)[..])?.count() as u64;
        let mut account = Account { ledger: ledger(&self.entries, sender)?, waiting };
        let present = self.entries.get(&key[..])?.map(|entry| entry.value().1.to_vec());
        let verdict = account.admit(fragment, claim, present.as_deref(), limits.quota);
        if verdict.is_ok() {
            let until = |lifetime: Duration| now + (lifetime + GRACE).as_millis() as u64;
            self.set(&key, &fragment.body, until(limits.fragment_lifetime()))?;
            self.set(&keys::ledger(sender), &account.ledger.encode(), until(limits.ledger_lifetime()))?;
        }
        Ok(verdict)
    }

    /// Writes an entry that lasts `until` then, or as long as the one that it replaces.
    fn set(&mut self, key: &[u8], value: &[u8], until: u64) -> Result<(), redb::Error> {
        let until = until.max(self.entries.get(key)?.map_or(0, |earlier| earlier.value().0));
        if let Some(earlier) = self.entries.insert(key, (until, value))? {
            self.due.remove((earlier.value().0, key))?;
        }
        self.due.insert((until, key), ())?;
        Ok(())
    }

    fn expire(&mut self, now: u64, most: usize) -> Result<(), redb::Error> {
        for expired in self.due.extract_if(..(now, &[][..]), |_, ()| true)?.take(most) {
            self.entries.remove(expired?.0.value().1)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::ops::Range;
    use std::process::{Child, Command, Stdio};

    use wire::mail::{Claim, RECORD};
    use wire::{CallId, Party};

    use super::*;

    /// Puts one fragment for each of these `calls`, and returns whether they were taken.
    fn takes(file: &mut Embedded, calls: Range<u64>) -> bool {
        takes_from(file, calls, Party::A, &Request::put(MessageFragment { number: 1, body: vec![7; 1_100] }))
    }

    fn takes_from(file: &mut Embedded, calls: Range<u64>, party: Party, request: &Request) -> bool {
        let tally = std::sync::Arc::<crate::job::Tally>::default();
        let job = |call| Job {
            asker: Leg { call: CallId(wire::mix(call, 1)), party },
            request: request.clone(),
            validity: None,
            numbering: wire::Numbering::First,
            due: tokio::time::Instant::now(),
            tally: tally.clone(),
            then: Some(Box::new(drop)),
        };
        file.store(&mut calls.map(job).collect::<Vec<_>>());
        tally.stored.load(std::sync::atomic::Ordering::Relaxed) > 0
    }

    #[test]
    fn mail_waits_for_the_day_in_which_it_may_be_collected_and_leaves_a_long_call_its_quota() {
        let dir = tempfile::tempdir().unwrap();
        let mut file =
            Embedded::open(&dir.path().join("mail.redb"), Limits { quota: 1, ..Limits::default() });
        let takes = |file: &mut Embedded, number, overdue_s| {
            let (leg, tally) = (Leg { call: CallId(1), party: Party::A }, std::sync::Arc::default());
            let token = Some(wire::mail::Validity { since: 1, lasts_s: 3_600, overdue_s });
            let put = Request::put(MessageFragment { number, body: vec![7] });
            let mut jobs = [Job::new(leg, wire::Numbering::First, token, put, tally, Box::new(drop))];
            file.store(&mut jobs);
            jobs[0].tally.stored.load(std::sync::atomic::Ordering::Relaxed) > 0
        };
        assert!(takes(&mut file, 1, 0));
        file.origin.0 += (3_600 + 86_400) * 1_000;
        // Each put also sweeps what has expired.
        assert!(!takes(&mut file, 2, 0) && !takes(&mut file, 2, 0), "the first is still there");
        assert!(takes(&mut file, 2, 1) && !takes(&mut file, 3, 1));
    }

    /// A new file, on a disk that lasts until the process's input is closed.
    fn on_a_small_disk(dir: &Path, kib: u64) -> (Child, Embedded) {
        let mut disk = Command::new("unshare");
        let script = format!("mount -t tmpfs -o size={kib}k small $0 && echo && read end");
        disk.args(["--map-root-user", "--mount", "sh", "-c", &script]).arg(dir);
        let mut disk = disk.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        disk.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
        let path = format!("/proc/{}/root{}/mail.redb", disk.id(), dir.display());
        (disk, Embedded::open(path.as_ref(), Limits::default()))
    }

    #[test]
    fn a_file_whose_disk_another_has_filled_takes_only_the_records_of_calls_that_have_begun() {
        let dir = tempfile::tempdir().unwrap();
        let (mut disk, mut file) = on_a_small_disk(dir.path(), 16_000);
        let filler = file.path.with_file_name("filler");
        let record = |after| {
            Request::Put(MessageFragment { number: RECORD, body: vec![7; 100] }, Some(Claim::new(1, after)))
        };
        for call in [0, 2] {
            assert!(takes(&mut file, call..call + 1));
            fs::write(&filler, vec![0; 16 << 20]).unwrap_err();
            assert!((0..50).all(|version| takes_from(&mut file, call..call + 1, Party::B, &record(version))));
            assert!(!takes_from(&mut file, call + 1..call + 2, Party::B, &record(0)));
            assert!(!takes(&mut file, call..call + 2));
            fs::remove_file(&filler).unwrap();
        }
        disk.wait().unwrap();
    }

    #[test]
    fn a_file_that_has_filled_its_disk_takes_mail_again_once_that_has_expired() {
        for (kib, batch) in [(900, 1), (1_000, 4), (1_200, 16), (1_400, 2), (2_000, 8), (3_000, 1)] {
            let dir = tempfile::tempdir().unwrap();
            let (mut disk, mut file) = on_a_small_disk(dir.path(), kib);
            let refused = (0..).filter(|wave| !takes(&mut file, wave * batch..(wave + 1) * batch));
            assert!(refused.take(20).last() > Some(20));

            file.origin.0 += 2 * 86_400_000;
            let tries_again = |_| {
                file.next_compaction = Instant::now();
                takes(&mut file, 9_000..9_001)
            };
            assert!((0..100).any(tries_again), "{kib} KiB stay full");
            drop(disk.stdin.take());
            disk.wait().unwrap();
        }
    }
}
