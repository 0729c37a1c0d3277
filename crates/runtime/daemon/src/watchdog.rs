//! Notices a thread of the packet path that has stopped turning, in an endless loop or a deadlock.
//!
//! Nothing else would end such a process, and its peers cope better with a dead relay than with half of one. The
//! watchdog counts its own wake-ups and not the time, so a pause of the whole process counts as one. Nor does it count
//! those at which the thread was only waiting for a processor or for its memory.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use std::{io, thread};

use net::Bell;
use tokio::runtime;

use crate::Problem;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A thread is stuck if it has finished no turn in this many looks.
const PATIENCE: usize = 15;

/// A look at a thread that wants to run counts once it has had this many more hundredths of a second.
const FAIR_CHANCE: u64 = 20;

/// How long the rest of the process is given to log the fault and exit.
const GRACE: Duration = Duration::from_secs(3);

/// Runs a task on a thread and a runtime of its own, in which it is `made`. The caller's runtime watches that thread, and ends
/// the process if it hangs or ends.
pub(crate) fn spawn<T: Future<Output = ()> + Send + 'static>(
    name: &str,
    made: impl FnOnce() -> io::Result<T>,
) -> Result<(), Problem> {
    spawn_with(runtime::Builder::new_current_thread(), name, made)
}

/// The same, with a `builder` of the runtime that has been given hooks.
pub(crate) fn spawn_with<T: Future<Output = ()> + Send + 'static>(
    mut builder: runtime::Builder,
    name: &str,
    made: impl FnOnce() -> io::Result<T>,
) -> Result<(), Problem> {
    let runtime = builder.enable_all().build().map_err(Problem::exhausted)?;
    let task = {
        let _inside = runtime.enter();
        made().map_err(Problem::exhausted)?
    };
    let turns = Turns::default();
    runtime.spawn(turns.clone().count_for_ever());
    thread::Builder::new()
        .name(name.into())
        .spawn(move || runtime.block_on(task))
        .map_err(Problem::exhausted)?;
    tokio::spawn(async move { turns.stopped(None).await });
    Ok(())
}

/// How many turns a thread has made, and the file in which the kernel describes it.
#[derive(Clone, Default)]
pub(crate) struct Turns(Arc<(AtomicU64, OnceLock<Option<File>>)>);

impl Turns {
    pub fn count(&self) {
        self.0.0.fetch_add(1, Relaxed);
        self.0.1.get_or_init(|| File::open("/proc/thread-self/stat").ok());
    }

    async fn count_for_ever(self) {
        loop {
            self.count();
            crate::clock::next_period(LOOK_EVERY).await;
        }
    }

    /// Returns if the thread is stuck, and ends the process soon after. Any `bell` is rung, so that it turns even while
    /// it has nothing to do.
    pub async fn stopped(&self, bell: Option<&Arc<Bell>>) {
        let is_stuck = Arc::new(AtomicBool::new(false));
        let (turns, bell, verdict) = (self.clone(), bell.cloned(), Arc::downgrade(&is_stuck));
        let watchdog = thread::Builder::new().name("watchdog".into());
        if let Err(error) = watchdog.spawn(move || turns.watch(bell.as_deref(), &verdict)) {
            return tracing::error!(%error, "cannot start a watchdog");
        }
        while !is_stuck.load(Relaxed) {
            crate::clock::next_period(LOOK_EVERY).await;
        }
        tracing::error!("a thread of the packet path has stopped turning");
    }

    /// Watches for as long as the `verdict` is wanted. This neither allocates, nor logs, nor takes any lock, since the
    /// thread that is stuck may hold it.
    fn watch(&self, bell: Option<&Bell>, verdict: &Weak<AtomicBool>) {
        let (mut watch, mut stat) = (Watch::default(), [0; 1_024]);
        while watch.looks < PATIENCE {
            let before = self.0.0.load(Relaxed);
            bell.inspect(|it| it.ring());
            thread::sleep(LOOK_EVERY);
            match self.0.1.get() {
                _ if verdict.strong_count() == 0 => return,
                Some(file) if self.0.0.load(Relaxed) == before => {
                    let length = file.as_ref().and_then(|it| it.read_at(&mut stat, 0).ok()).unwrap_or(0);
                    watch.look(str::from_utf8(&stat[..length]).unwrap_or_default())
                }
                _ => watch = Watch::default(),
            }
        }
        let Some(verdict) = verdict.upgrade() else { return };
        verdict.store(true, Relaxed);
        thread::sleep(GRACE);
        // SAFETY: it is one system call. `process::exit` would run handlers, which take locks.
        unsafe { nix::libc::_exit(2) }
    }
}

/// What has been seen of a thread since its last turn.
#[derive(Default)]
struct Watch {
    looks: usize,
    /// Its processor time at the last look that counted.
    used: u64,
}

impl Watch {
    /// Takes the thread's line in `/proc`. Without one, every look counts.
    fn look(&mut self, stat: &str) {
        let mut fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
        let used = fields.clone().skip(11).take(2).filter_map(|it| it.parse::<u64>().ok()).sum();
        let is_starved = matches!(fields.next(), Some("R" | "D")) && used < self.used + FAIR_CHANCE;
        if !is_starved {
            (self.looks, self.used) = (self.looks + 1, used);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_spins_or_sleeps_is_stuck_and_one_that_is_starved_is_not() {
        let is_stuck = |(state, each_look): (char, u64)| {
            let mut watch = Watch::default();
            for look in 0..60 {
                let used = 900 + look * each_look;
                watch.look(&format!("7 (lane-0) {state} 1 7 7 0 -1 64 90 0 0 0 {used} 35 0 0 20 0 9"));
            }
            watch.looks >= PATIENCE
        };
        assert_eq!([('R', 100), ('R', 10), ('S', 0)].map(is_stuck), [true; 3]);
        assert_eq!([('R', 0), ('R', 1), ('D', 0)].map(is_stuck), [false; 3]);
    }
}
