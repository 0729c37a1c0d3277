//! Conservative parallel simulation. It knows nothing of relays or calls.
//!
//! The world is split into islands that affect each other only by datagrams, and each ferry between two
//! islands takes some least time. So an island may run ahead as far as the earliest tick at which anything
//! could still reach it, and any thread may take any island that has room to run. There is no global
//! queue, lock or barrier, and what happens never depends on which thread ran what.

mod alarms;
mod calendar;

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

pub use alarms::Alarms;
use calendar::Calendar;
pub use calendar::{Envelope, Sack, TICK, Tick};
use wire::Span;

/// A thread with nothing to run yields this many times before it naps, since work usually comes at once.
const PATIENCE: u32 = 30;

/// The shortest sleep that Linux honours by default.
const NAP: Duration = Duration::from_micros(50);

const POISONED: &str = "another thread of the simulation panicked";

/// A part of the world that one thread runs at a time.
pub trait Island: Send {
    /// Lives through one tick, in which `arrivals` come.
    fn tick(&mut self, now: Tick, arrivals: &mut Sack, post: &mut Post);
}

/// A way by which one island sends datagrams to another.
#[derive(Clone, Copy, Debug)]
pub struct Ferry {
    /// The sender's number.
    pub from: usize,
    /// The receiver's.
    pub to: usize,
    /// The least time that it ever takes.
    pub takes: Span,
}

/// Where an island posts its datagrams.
#[derive(Debug, Default)]
pub struct Post {
    island: usize,
    now: Tick,
    calendar: Calendar,
    /// For each island, the ticks that the ferry there takes, and what waits for it.
    ferries: Vec<(Option<u64>, Sack)>,
    loaded: Vec<usize>,
}

impl Post {
    /// Sends a datagram to `island`, which may be this one. It takes at least a tick.
    pub fn send(&mut self, island: usize, envelope: Envelope, datagram: &[u8]) {
        let after = |ticks| Envelope { at: envelope.at.max(Tick(self.now.0 + ticks)), ..envelope };
        if island == self.island {
            return self.calendar.file(island as u32, after(1), datagram);
        }
        let (takes, sack) = &mut self.ferries[island];
        if sack.is_empty() {
            self.loaded.push(island);
        }
        sack.push(self.island as u32, after(takes.expect("a ferry goes there")), datagram);
    }
}

/// An island with what other threads see of it. Each has cache lines of its own.
#[repr(align(128))]
struct Berth<I> {
    /// Every tick before this one has been run, and its datagrams are in their receivers' inboxes.
    reached: AtomicU64,
    inbox: Mutex<Sack>,
    /// The islands that send here, with the ticks that their ferries take.
    senders: Vec<(usize, u64)>,
    /// How far it runs before telling the others. Were it to use all its room at once, two neighbours
    /// would leapfrog, each waiting for the other, instead of running side by side.
    stride: u64,
    inland: Mutex<Inland<I>>,
}

struct Inland<I> {
    island: I,
    post: Post,
    unsorted: Sack,
}

/// The islands, and the threads that run them.
pub struct Engine<I> {
    berths: Vec<Berth<I>>,
    threads: usize,
    now: Tick,
}

impl<I: Island> Engine<I> {
    /// A world at tick 0.
    pub fn new(islands: Vec<I>, ferries: &[Ferry], threads: usize) -> Self {
        let count = islands.len();
        let berth = |(number, island)| {
            let ferries = std::iter::repeat_with(Default::default).take(count).collect();
            let post = Post { island: number, ferries, ..Post::default() };
            let inland = Mutex::new(Inland { island, post, unsorted: Sack::default() });
            Berth { reached: 0.into(), inbox: Mutex::default(), senders: vec![], stride: u64::MAX, inland }
        };
        let mut berths: Vec<_> = islands.into_iter().enumerate().map(berth).collect();
        for ferry in ferries {
            let ticks = (ferry.takes.0 / TICK.0).max(1);
            berths[ferry.to].senders.push((ferry.from, ticks));
            let sender = &mut berths[ferry.from];
            sender.inland.get_mut().expect(POISONED).post.ferries[ferry.to].0 = Some(ticks);
            sender.stride = sender.stride.min(if threads > 1 { ticks.div_ceil(3) } else { u64::MAX });
        }
        Self { berths, threads: threads.clamp(1, count.max(1)), now: Tick(0) }
    }

    /// The tick that every island will run next.
    pub fn now(&self) -> Tick {
        self.now
    }

    /// One island, between runs.
    pub fn island(&mut self, number: usize) -> &mut I {
        &mut self.berths[number].inland.get_mut().expect(POISONED).island
    }

    /// Every island, between runs.
    pub fn islands(&mut self) -> impl Iterator<Item = &mut I> {
        self.berths.iter_mut().map(|berth| &mut berth.inland.get_mut().expect(POISONED).island)
    }

    /// Runs every tick before `end`.
    pub fn run_until(&mut self, end: Tick) {
        let (engine, abandoned) = (&*self, &AtomicBool::new(false));
        std::thread::scope(|scope| {
            for thread in 1..engine.threads {
                scope.spawn(move || engine.work(thread, end, abandoned));
            }
            engine.work(0, end, abandoned);
        });
        self.now = self.now.max(end);
    }

    /// Each thread looks first at the islands nearest its own number, so they tend to stay in its cache.
    fn work(&self, thread: usize, end: Tick, abandoned: &AtomicBool) {
        let _alarm = AbandonOnPanic(abandoned);
        let count = self.berths.len();
        let first = thread * count / self.threads;
        let mut idle = 0;
        while !abandoned.load(Ordering::Relaxed) {
            let mut behind = (first..count).chain(0..first).filter(|&n| self.reached(n) < end.0).peekable();
            if behind.peek().is_none() {
                return;
            }
            idle = if behind.any(|number| self.try_run(number, end)) { 0 } else { idle + 1 };
            match idle {
                0 => {}
                1..PATIENCE => std::thread::yield_now(),
                _ => std::thread::sleep(NAP),
            }
        }
    }

    fn reached(&self, island: usize) -> u64 {
        self.berths[island].reached.load(Ordering::Acquire)
    }

    /// The first tick at which something not yet in the island's inbox could arrive.
    fn horizon(&self, island: usize, end: Tick) -> u64 {
        let senders = self.berths[island].senders.iter();
        senders.map(|&(sender, takes)| self.reached(sender) + takes).fold(end.0, u64::min)
    }

    /// Runs an island for as long as it has room, and says whether it had any.
    fn try_run(&self, number: usize, end: Tick) -> bool {
        let berth = &self.berths[number];
        let mut horizon = self.horizon(number, end);
        if horizon <= self.reached(number) {
            return false;
        }
        let Ok(mut inland) = berth.inland.try_lock() else { return false };
        let Inland { island, post, unsorted } = &mut *inland;
        while post.calendar.today().0 < horizon {
            berth.inbox.lock().expect(POISONED).pour_into(unsorted);
            post.calendar.file_all(unsorted);
            let stop = horizon.min(post.calendar.today().0.saturating_add(berth.stride));
            while post.calendar.today().0 < stop {
                post.now = post.calendar.today();
                let mut page = post.calendar.turn();
                island.tick(post.now, &mut page, post);
                post.calendar.recycle(page);
            }
            for to in post.loaded.drain(..) {
                post.ferries[to].1.pour_into(&mut self.berths[to].inbox.lock().expect(POISONED));
            }
            berth.reached.store(stop, Ordering::Release);
            if stop == horizon {
                horizon = self.horizon(number, end);
            }
        }
        true
    }
}

/// Without it, the other threads would wait for ever for an island whose thread has panicked.
struct AbandonOnPanic<'a>(&'a AtomicBool);

impl Drop for AbandonOnPanic<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.store(true, Ordering::Relaxed);
        }
    }
}
