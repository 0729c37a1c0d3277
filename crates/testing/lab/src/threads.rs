//! Threads that are stopped and joined when their owner is dropped.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use parking_lot::Mutex;

/// A thousand relays that were all asked something at one moment would keep their own lanes from the cores.
const MOST_AT_ONCE: usize = 16;

/// The nice value of the threads that emulate links: enough to win the CPU from a relay about three times in four.
const PUNCTUAL_NICENESS: i32 = -5;

/// A request to stop, shared by those who make it and those who heed it.
#[derive(Clone, Debug, Default)]
pub struct Stop(Arc<AtomicBool>);

impl Stop {
    /// One that SIGINT and SIGTERM make, in place of ending the process.
    pub fn on_signals() -> std::io::Result<Self> {
        let stop = Self::default();
        for signal in [libc::SIGINT, libc::SIGTERM] {
            signal_hook::flag::register(signal, stop.0.clone())?;
        }
        Ok(stop)
    }

    /// Makes the request.
    pub fn ask(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    /// Whether it has been made.
    pub fn is_asked(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// A group of threads. Dropping it asks them to stop, and waits.
pub struct Threads<T = ()> {
    stop: Stop,
    running: Vec<JoinHandle<T>>,
}

impl<T: Send + 'static> Threads<T> {
    pub fn new() -> Self {
        Self { stop: Stop::default(), running: Vec::new() }
    }

    pub fn spawn(
        &mut self,
        name: &str,
        work: impl FnOnce(&Stop) -> T + Send + 'static,
    ) -> std::io::Result<()> {
        let stop = self.stop.clone();
        self.running.push(std::thread::Builder::new().name(name.into()).spawn(move || work(&stop))?);
        Ok(())
    }

    pub fn any_has_ended(&self) -> bool {
        self.running.iter().any(JoinHandle::is_finished)
    }

    /// Stops them, and gives what each returned.
    pub fn finish(mut self) -> Vec<T> {
        self.stop.ask();
        let join =
            |thread: JoinHandle<T>| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        std::mem::take(&mut self.running).into_iter().map(join).collect()
    }
}

impl<T> Drop for Threads<T> {
    fn drop(&mut self) {
        self.stop.ask();
        // A thread that panicked has said so already.
        self.running.drain(..).for_each(|thread| drop(thread.join()));
    }
}

/// Asks the kernel to wake this thread on time, and ahead of others where the user may ask that.
pub fn be_punctual() {
    let _ = nix::sys::prctl::set_timerslack(1_000);
    // SAFETY: the call takes only a number. On Linux it applies to this thread alone.
    unsafe { libc::nice(PUNCTUAL_NICENESS) };
}

/// Asks the kernel to run this thread before every ordinary one, in a real-time class, if the user may ask that.
/// Threads and processes that it starts are ordinary again.
pub fn go_first() {
    be_punctual();
    let lowest = libc::sched_param { sched_priority: 1 };
    // SAFETY: the call only reads `lowest`. On Linux it applies to this thread alone.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_RR | libc::SCHED_RESET_ON_FORK, &raw const lowest) };
}

/// Does `work` for many items at once, for work that mostly waits. The results are in the order of the items.
pub fn in_parallel<I: Send, T: Send>(
    items: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> T + Sync,
) -> Vec<T> {
    let items: Vec<_> = items.into_iter().enumerate().collect();
    let (threads, items) = (items.len().min(MOST_AT_ONCE), Mutex::new(items.into_iter()));
    let share = || {
        Vec::from_iter(std::iter::from_fn(|| items.lock().next()).map(|(place, item)| (place, work(item))))
    };
    let mut results: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(share)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("the work does not panic")).collect()
    });
    results.sort_by_key(|(place, _)| *place);
    results.into_iter().map(|(_, result)| result).collect()
}
