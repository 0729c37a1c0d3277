//! Notices a lane or a TURN worker that has stopped turning, in an endless loop or a deadlock.
//!
//! Nothing else would end such a process, and its peers cope better with a dead relay than with half of one. The
//! watchdog counts its own wake-ups and not the time, so a pause of the whole process counts as one.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::udp::Bell;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A thread is stuck if it has finished no turn in this many looks. A starved one may be slow, but not so slow.
const PATIENCE: usize = 15;

/// How many turns a thread has made.
#[derive(Clone, Default)]
pub(crate) struct Turns(Arc<AtomicU64>);

impl Turns {
    pub fn count(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    /// Returns if the thread is stuck. Its `bell` is rung, so that it turns even while it has nothing to do.
    pub async fn stopped(&self, bell: &Bell) {
        let mut looks = 0;
        while looks < PATIENCE {
            let before = self.0.load(Relaxed);
            bell.ring();
            tokio::time::sleep(LOOK_EVERY).await;
            looks = if self.0.load(Relaxed) == before { looks + 1 } else { 0 };
        }
        tracing::error!("a thread of the packet path has stopped turning");
    }
}
