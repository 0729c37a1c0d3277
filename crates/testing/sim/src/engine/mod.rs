//! Conservative parallel discrete-event simulation, after Chandy, Misra and Bryant. It knows nothing of relays or
//! calls.
//!
//! The world is split into islands (logical processes) that affect each other only by datagrams. Each channel between
//! two islands (a ferry) has a minimum delay: its lookahead. So an island may run ahead as far as the earliest tick at
//! which anything could still reach it, and any thread may take any island that is free to advance. There is no global
//! queue or lock, and the result never depends on which thread ran what.

mod alarms;
mod calendar;
mod harbour;
mod post;

use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::thread::Thread;
use std::time::Duration;

pub use alarms::Alarms;
pub use calendar::{Envelope, Sack, TICK, Tick};
use harbour::{Harbour, PANICKED};
pub use post::{Ferry, Post};
use rayon::{BroadcastContext, ThreadPoolBuilder};

/// A part of the world that one thread runs at a time.
pub trait Island: Send + 'static {
    /// Runs one tick, in which `arrivals` come.
    fn tick(&mut self, now: Tick, arrivals: &mut Sack, post: &mut Post);
}

/// The islands, and the threads that run them.
pub struct Engine<I> {
    /// Between runs they are their owner's, to read and to change.
    pub islands: Vec<I>,
    now: Tick,
    harbour: Arc<Harbour<I>>,
    /// The worker threads. They last as long as the engine, so a run never waits for one that is slow to be scheduled.
    crew: Vec<Thread>,
    /// Whether the owner's thread runs islands.
    works_too: bool,
}

impl<I: Island> Engine<I> {
    /// A world at tick 0, run by so many `threads`.
    ///
    /// If islands `share_work`, they may use `rayon` within a tick, and threads with no island to run join
    /// in. That never waits for a thread to wake: what nobody takes is done by the island's own.
    pub fn new(islands: Vec<I>, ferries: &[Ferry], threads: usize, share_work: bool) -> Self {
        let threads = if share_work { threads } else { threads.min(islands.len()) }.max(1);
        let harbour = Arc::new(Harbour::new(islands.len(), ferries, threads));
        let (owner, works_too) = (std::thread::current(), !share_work || threads == 1);
        let hands = threads - usize::from(works_too);
        let (roll_call, roll) = mpsc::channel();
        let shared = harbour.clone();
        let serve = move |hand: BroadcastContext| {
            roll_call.send(std::thread::current()).ok();
            while !shared.closed.load(Ordering::Relaxed) {
                shared.work(hand.index() + usize::from(works_too));
                if !works_too {
                    owner.unpark();
                }
                std::thread::park();
            }
        };
        if hands > 0 {
            // A panic closes the harbour, which is how the owner learns of it.
            let pool = ThreadPoolBuilder::new().num_threads(hands).panic_handler(drop).build();
            pool.expect("threads can be started").spawn_broadcast(serve);
        }
        Self { islands, now: Tick(0), crew: roll.iter().take(hands).collect(), works_too, harbour }
    }

    /// The tick that every island will run next.
    pub fn now(&self) -> Tick {
        self.now
    }

    /// Runs every tick before `end`.
    pub fn run_until(&mut self, end: Tick) {
        self.now = self.now.max(end);
        self.harbour.moor(self.islands.drain(..));
        self.harbour.goal.store(self.now.0, Ordering::Release);
        self.crew.iter().for_each(Thread::unpark);
        if self.works_too {
            self.harbour.work(0);
        }
        while !self.harbour.is_done() {
            std::thread::park_timeout(Duration::from_millis(10));
        }
        assert!(!self.harbour.closed.load(Ordering::Relaxed), "{PANICKED}");
        self.islands.extend(self.harbour.release());
    }
}

impl<I> Drop for Engine<I> {
    fn drop(&mut self) {
        self.harbour.closed.store(true, Ordering::Relaxed);
        self.crew.iter().for_each(Thread::unpark);
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, SocketAddrV4};

    use wire::{Span, mix};

    use super::*;

    const ISLANDS: usize = 6;

    /// Passes each datagram on, to an island and at a time that depend on all that it has heard, in order.
    struct Gossip {
        digest: u64,
        heard: u64,
        panics: bool,
    }

    impl Island for Gossip {
        fn tick(&mut self, now: Tick, arrivals: &mut Sack, post: &mut Post) {
            assert!(!self.panics || now.0 < 500);
            let mut tell = |news: u64| {
                (self.digest, self.heard) = (mix(mix(self.digest, news), now.0), self.heard + 1);
                let nowhere = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0);
                let envelope = Envelope { at: Tick(now.0 + self.digest % 11), from: nowhere, to: nowhere };
                post.send((self.digest >> 8) as usize % ISLANDS, envelope, &self.digest.to_be_bytes());
            };
            if now.0 < 20 {
                tell(0);
            }
            arrivals.drain(|envelope, news| {
                assert_eq!(envelope.at, now);
                tell(u64::from_be_bytes(news.try_into().unwrap()));
            });
        }
    }

    fn gossip(threads: usize, stretch: usize, panics: bool) -> Vec<(u64, u64)> {
        let islands =
            (0..ISLANDS as u64).map(|digest| Gossip { digest, heard: 0, panics: panics && digest == 3 });
        let pairs = (0..ISLANDS).flat_map(|from| (0..ISLANDS).map(move |to| (from, to)));
        let ferry = |(from, to)| Ferry { from, to, takes: Span(100 * (from + to) as u64) };
        let ferries: Vec<_> = pairs.filter(|(from, to)| from != to).map(ferry).collect();
        let mut engine = Engine::new(islands.collect(), &ferries, threads, threads == 2);
        (0..=3_000).step_by(stretch).for_each(|end| engine.run_until(Tick(end)));
        engine.islands.iter().map(|island| (island.digest, island.heard)).collect()
    }

    #[test]
    fn neither_threads_nor_stops_change_what_happens() {
        let alone = gossip(1, 3_000, false);
        assert!(alone.iter().all(|island| island.1 > 5_000), "{alone:?}");
        for (threads, stretch) in [(1, 3), (2, 1_000), (6, 50)] {
            assert_eq!(gossip(threads, stretch, false), alone);
        }
    }

    #[test]
    #[should_panic]
    fn a_panic_on_any_thread_ends_the_run() {
        gossip(6, 1_000, true);
    }
}
