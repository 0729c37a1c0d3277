//! Notices a lane or a TURN worker that has stopped turning, in an endless loop or a deadlock.
//!
//! Nothing else would end such a process, and its peers cope better with a dead relay than with half of one. The
//! watchdog counts its own wake-ups and not the time, so a pause of the whole process counts as one. Nor does it count
//! those at which the thread was only waiting for a processor or for its memory.

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crate::udp::Bell;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A thread is stuck if it has finished no turn in this many looks.
const PATIENCE: usize = 15;

/// A look at a thread that wants to run counts once it has had this many more hundredths of a second.
const FAIR_CHANCE: u64 = 20;

/// How many turns a thread has made, and where the kernel describes it.
#[derive(Clone, Default)]
pub(crate) struct Turns(Arc<(AtomicU64, OnceLock<Option<PathBuf>>)>);

impl Turns {
    pub fn count(&self) {
        self.0.0.fetch_add(1, Relaxed);
        self.0.1.get_or_init(|| fs::canonicalize("/proc/thread-self/stat").ok());
    }

    /// Returns if the thread is stuck. Its `bell` is rung, so that it turns even while it has nothing to do.
    pub async fn stopped(&self, bell: &Bell) {
        let mut watch = Watch::default();
        while watch.looks < PATIENCE {
            let before = self.0.0.load(Relaxed);
            bell.ring();
            tokio::time::sleep(LOOK_EVERY).await;
            match self.0.1.get() {
                Some(path) if self.0.0.load(Relaxed) == before => {
                    watch.look(&path.as_ref().and_then(|it| fs::read_to_string(it).ok()).unwrap_or_default())
                }
                _ => watch = Watch::default(),
            }
        }
        tracing::error!("a thread of the packet path has stopped turning");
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
        let fields: Vec<_> = stat.rsplit(')').next().unwrap_or_default().split_whitespace().collect();
        let used = fields.iter().skip(11).take(2).filter_map(|it| it.parse::<u64>().ok()).sum();
        let is_starved = matches!(fields.first(), Some(&("R" | "D"))) && used < self.used + FAIR_CHANCE;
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
