//! `meshline store` under faults, with real etcd processes.

mod calls;
mod certificates;
mod cold_starts;
mod comparisons;
mod damage;
mod forgetful_quorum;
mod formats;
mod full_disks;
mod hung_node;
mod lifecycle;
mod links;
mod live_backups;
mod logs;
mod losses;
mod members;
mod mid_rejoin;
mod outvoted;
mod random_faults;
mod refusals;
mod restores;
mod slow_copy;
mod sound_disks;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Mutex, MutexGuard, mpsc};
use std::time::{Duration, Instant};

use mailbox::Mailbox;
use mailbox::store::{Config, LocalCell};
use tempfile::TempDir;
use wire::mail::{MessageFragment, Reply, Request};
use wire::{CallId, Leg, Party, mix};

/// No step of a test takes this long, even on a busy machine.
const AGES: Duration = Duration::from_secs(60);

/// The disk that a store comes back with.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    Kept,
    Empty,
    /// An earlier copy.
    Old,
}

/// A cell, and the folder that it lives in.
struct Rig {
    cell: LocalCell,
    dir: TempDir,
    _turn: MutexGuard<'static, ()>,
}

impl Rig {
    fn new(program: &str, adjust: impl Fn(Config) -> Config) -> Self {
        // One cell at a time, since a small machine has only so much disk to sync.
        static TURN: Mutex<()> = Mutex::new(());
        let _turn = TURN.lock().unwrap_or_else(|failed| failed.into_inner());
        let dir = tempfile::tempdir().unwrap();
        Self { cell: LocalCell::new(program, Config::local(dir.path()).map(adjust)), dir, _turn }
    }

    /// Three gated stores, all serving.
    fn serving(adjust: impl Fn(Config) -> Config) -> Self {
        let mut rig = Self::new(env!("CARGO_BIN_EXE_meshline"), adjust);
        (0..3).for_each(|place| rig.start(place));
        rig.settle();
        rig
    }

    fn start(&mut self, place: usize) {
        self.cell.start(place).unwrap();
    }

    /// Waits until all three serve, and gives the leader.
    fn settle(&self) -> usize {
        self.cell.settle(AGES).unwrap_or_else(|error| panic!("{error}"))
    }

    /// A proxy that knows the first `nodes` stores, counted from `place`.
    fn proxy(&self, place: usize, nodes: usize) -> Mailbox {
        Mailbox::open(&mailbox::Config::etcd(self.cell.endpoints(place)[..nodes].to_vec())).unwrap()
    }

    fn old_disk(&self, place: usize) -> PathBuf {
        self.dir.path().join(format!("old-{place}"))
    }

    /// Copies a running store's disk, to come back with as [`Disk::Old`].
    fn back_up(&self, place: usize) {
        _ = std::fs::remove_dir_all(self.old_disk(place));
        self.cell.pause(place);
        run(Command::new("cp").arg("-a").args([&self.cell.config(place).data_dir, &self.old_disk(place)]));
        self.cell.resume(place);
    }

    fn crash(&mut self, place: usize, disk: Disk) {
        self.cell.crash(place);
        let data_dir = &self.cell.config(place).data_dir;
        if disk != Disk::Kept {
            std::fs::remove_dir_all(data_dir).unwrap();
        }
        if disk == Disk::Old {
            run(Command::new("cp").arg("-a").args([&self.old_disk(place), data_dir]));
        }
    }

    /// Crashes all three, and waits until they serve again.
    fn restart_all(&mut self, disks: [Disk; 3]) {
        (0..3).for_each(|place| self.crash(place, disks[place]));
        (0..3).for_each(|place| self.start(place));
        self.settle();
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for place in 0..3 {
                let log = std::fs::read_to_string(self.cell.config(place).data_dir.with_extension("log"));
                eprintln!("--- store {place}\n{}", log.unwrap_or_default());
            }
        }
    }
}

fn run(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?} failed");
}

fn is_etcd_3_4() -> bool {
    Command::new("etcd").arg("--version").output().unwrap().stdout.starts_with(b"etcd Version: 3.4.")
}

fn wait_until(what: &str, is_so: impl Fn() -> bool) {
    let began = Instant::now();
    while !is_so() {
        assert!(began.elapsed() < AGES, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn sender(call: u64) -> Leg {
    Leg { call: CallId(call), party: Party::A }
}

/// The fragment that `call` sends under `number`.
fn fragment(call: u64, number: u64) -> MessageFragment {
    MessageFragment { number, body: mix(call, number).to_le_bytes().repeat(128) }
}

/// Asks everything at once, and gives the answers in order.
fn ask_all(proxy: &Mailbox, requests: impl IntoIterator<Item = (Leg, Request)>) -> Vec<Vec<Reply>> {
    let ask = |(asker, request)| {
        let (sender, answer) = mpsc::channel();
        proxy.ask(asker, wire::Numbering::First, None, request, move |replies| _ = sender.send(replies));
        answer
    };
    let pending: Vec<_> = requests.into_iter().map(ask).collect();
    pending.into_iter().map(|answer| answer.recv().unwrap()).collect()
}

/// Fragments, as call and number.
type Fragments = BTreeSet<(u64, u64)>;

/// Tries to store `fragments`, and gives those that were acknowledged.
fn put(proxy: &Mailbox, fragments: &Fragments) -> Fragments {
    let puts = fragments.iter().map(|&(call, number)| (sender(call), Request::put(fragment(call, number))));
    let answered = fragments.iter().zip(ask_all(proxy, puts)).filter(|(_, replies)| !replies.is_empty());
    answered
        .inspect(|((call, number), replies)| assert_eq!(*replies, [fragment(*call, *number).stored()]))
        .map(|(&key, _)| key)
        .collect()
}

/// Fetches each of `fragments`, and gives those that were found intact and those that were denied.
/// The rest got no answer.
fn fetch(proxy: &Mailbox, fragments: &Fragments) -> (Fragments, Fragments) {
    let fetches = fragments.iter().map(|&(call, from)| (sender(call).other(), Request::fetch(from)));
    let (mut found, mut denied) = (Fragments::new(), Fragments::new());
    for (&(call, number), replies) in fragments.iter().zip(ask_all(proxy, fetches)) {
        if let Some(first) = replies.first() {
            let is_intact = *first == Reply::MessageFragment(fragment(call, number));
            if is_intact { &mut found } else { &mut denied }.insert((call, number));
        }
    }
    (found, denied)
}

/// Calls `attempt` on `fragments` in portions, until it has returned each one as dealt with.
fn work_through(fragments: &Fragments, mut attempt: impl FnMut(&Fragments) -> Fragments) {
    let (mut left, mut last_progress) = (fragments.clone(), Instant::now());
    while !left.is_empty() {
        for done in attempt(&left.iter().copied().take(200).collect()) {
            left.remove(&done);
            last_progress = Instant::now();
        }
        assert!(last_progress.elapsed() < AGES, "the cell stopped answering");
    }
}

fn store(proxy: &Mailbox, fragments: &Fragments) {
    work_through(fragments, |some| put(proxy, some));
}

/// How many of `fragments` the cell denies having.
fn count_lost(proxy: &Mailbox, fragments: &Fragments) -> usize {
    let mut lost = 0;
    work_through(fragments, |some| {
        let (found, denied) = fetch(proxy, some);
        lost += denied.len();
        &found | &denied
    });
    lost
}
