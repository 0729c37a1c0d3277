//! The engine's scheduler: the state that its threads share, and how each finds an island that is free to advance.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use super::{Ferry, Island, Post, Sack};

/// An idle thread polls this many times before it sleeps, since work often comes at once.
const PATIENCE: u32 = 30;

/// The shortest sleep that Linux honours by default.
const NAP: Duration = Duration::from_micros(50);

/// An island publishes its progress this many times within its shortest lookahead.
/// If it advanced all the way at once, two neighbours would take turns, each waiting for the other.
const STRIDES_PER_CROSSING: u64 = 3;

pub(super) const PANICKED: &str = "another thread of the simulation panicked";

/// An island with what other threads see of it. Each has cache lines of its own.
#[repr(align(128))]
struct Berth<I> {
    /// Every tick before this one has been run, and its datagrams are in their receivers' inboxes.
    reached: AtomicU64,
    inbox: Mutex<Sack>,
    /// The islands that send here, with the ticks that their ferries take.
    senders: Vec<(usize, u64)>,
    stride: u64,
    inland: Mutex<Inland<I>>,
}

struct Inland<I> {
    /// It is here only during a run.
    island: Option<I>,
    post: Post,
    unfiled: Sack,
}

pub(super) struct Harbour<I> {
    berths: Vec<Berth<I>>,
    threads: usize,
    /// The tick before which the present run stops.
    pub goal: AtomicU64,
    /// The engine is gone, or one of its threads has panicked.
    pub closed: AtomicBool,
}

impl<I: Island> Harbour<I> {
    pub fn new(islands: usize, ferries: &[Ferry], threads: usize) -> Self {
        let berth = |number| {
            let leaving: Vec<_> = ferries.iter().copied().filter(|ferry| ferry.from == number).collect();
            let coming = ferries.iter().filter(|ferry| ferry.to == number);
            let quickest = leaving.iter().map(Ferry::ticks).min().filter(|_| threads > 1);
            let post = Post::new(number, islands, &leaving);
            Berth {
                reached: 0.into(),
                inbox: Mutex::default(),
                senders: coming.map(|ferry| (ferry.from, ferry.ticks())).collect(),
                stride: quickest.map_or(u64::MAX, |ticks| ticks.div_ceil(STRIDES_PER_CROSSING)),
                inland: Mutex::new(Inland { island: None, post, unfiled: Sack::default() }),
            }
        };
        Self { berths: (0..islands).map(berth).collect(), threads, goal: 0.into(), closed: false.into() }
    }

    /// Lends the islands to the threads, for one run.
    pub fn moor(&self, islands: impl Iterator<Item = I>) {
        for (berth, island) in self.berths.iter().zip(islands) {
            berth.inland.lock().expect(PANICKED).island = Some(island);
        }
    }

    /// Takes them back.
    pub fn release(&self) -> impl Iterator<Item = I> {
        self.berths.iter().filter_map(|berth| berth.inland.lock().expect(PANICKED).island.take())
    }

    /// Runs islands until all are at the goal.
    ///
    /// Each thread looks first at the islands nearest its own number, so they tend to stay in its cache.
    pub fn work(&self, thread: usize) {
        let _guard = CloseOnPanic(&self.closed);
        let count = self.berths.len();
        let first = thread * count / self.threads;
        let mut idle = 0;
        while !self.closed.load(Ordering::Relaxed) {
            let goal = self.goal.load(Ordering::Acquire);
            let mut behind = (first..count).chain(0..first).filter(|&n| self.reached(n) < goal).peekable();
            if behind.peek().is_none() {
                return;
            }
            let has_helped = || rayon::yield_now() == Some(rayon::Yield::Executed);
            idle = if behind.any(|number| self.try_run(number, goal)) || has_helped() { 0 } else { idle + 1 };
            if idle > PATIENCE {
                std::thread::sleep(NAP);
            }
        }
    }

    /// Whether the run is over, one way or the other.
    pub fn is_done(&self) -> bool {
        let goal = self.goal.load(Ordering::Acquire);
        self.closed.load(Ordering::Relaxed)
            || (0..self.berths.len()).all(|island| self.reached(island) >= goal)
    }

    fn reached(&self, island: usize) -> u64 {
        self.berths[island].reached.load(Ordering::Acquire)
    }

    /// The first tick at which something not yet in the island's inbox could arrive.
    fn horizon(&self, island: usize, goal: u64) -> u64 {
        let senders = self.berths[island].senders.iter();
        senders.map(|&(sender, takes)| self.reached(sender) + takes).fold(goal, u64::min)
    }

    /// Runs an island for as long as it may advance, and says whether it could.
    fn try_run(&self, number: usize, goal: u64) -> bool {
        let berth = &self.berths[number];
        let mut horizon = self.horizon(number, goal);
        if horizon <= self.reached(number) {
            return false;
        }
        let Ok(mut inland) = berth.inland.try_lock() else { return false };
        let Inland { island: Some(island), post, unfiled } = &mut *inland else { return false };
        while post.calendar.today().0 < horizon {
            std::mem::swap(&mut *berth.inbox.lock().expect(PANICKED), unfiled);
            post.calendar.file_all(unfiled);
            let stop = horizon.min(post.calendar.today().0.saturating_add(berth.stride));
            while post.calendar.today().0 < stop {
                let (now, mut page) = post.turn();
                island.tick(now, &mut page, post);
            }
            post.hand_over(|to, sack| sack.pour_into(&mut self.berths[to].inbox.lock().expect(PANICKED)));
            berth.reached.store(stop, Ordering::Release);
            if stop == horizon {
                horizon = self.horizon(number, goal);
            }
        }
        true
    }
}

/// Stops the run on a panic. Otherwise the other threads would wait for ever for that thread's island.
struct CloseOnPanic<'a>(&'a AtomicBool);

impl Drop for CloseOnPanic<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.store(true, Ordering::Relaxed);
        }
    }
}
