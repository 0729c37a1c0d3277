//! Timeouts after which a node that is not serving returns to the gate, where another node waits.
//!
//! A host and its guest answer nobody until the guest has caught up. If etcd has to send a snapshot, that can take
//! minutes, and giving up would waste the transfer. So they give up early only if they can't elect a leader, which
//! means that the guest has no vote. The host decides, and its guest then follows it back to the gate.

use std::time::Duration;

use tokio::time::Instant;

/// How long a node that was serving may be without a leader, in election timeouts. An election takes two at most.
const TO_ELECT: u32 = 3;
/// How long a node that has just started may be without a leader, in election timeouts. It must first load its disk.
const TO_START: u32 = 6;
/// How long a guest may take to copy the store, in election timeouts: ten minutes by default. This is a last resort.
pub const TO_COPY: u32 = 600;
/// Exponential backoff: the last two timeouts double with each failed start, up to 64 times, to allow for any disk.
const MOST_DOUBLINGS: u32 = 6;

pub struct Patience {
    election: Duration,
    to_start: Duration,
    elect_by: Instant,
    copy_by: Instant,
    stage: Stage,
}

enum Stage {
    Starting,
    Unelected,
    Copying,
    Serving,
    /// The node has served, and found at this time that it no longer does. A pause before then does not count.
    Leaderless(Instant),
}

impl Patience {
    /// The timeouts for an etcd that starts now, after this many `failures`.
    pub fn new(election: Duration, failures: u32) -> Self {
        let [to_start, to_copy] =
            [TO_START, TO_COPY].map(|elections| election * (elections << failures.min(MOST_DOUBLINGS)));
        let now = Instant::now();
        Self { election, to_start, elect_by: now + to_start, copy_by: now + to_copy, stage: Stage::Starting }
    }

    /// How long etcd may take to start.
    pub fn to_start(&self) -> Duration {
        self.to_start
    }

    /// Restarts the timeout, since the other node's etcd has not started yet.
    pub fn wait_for_guest(&mut self) {
        self.elect_by = Instant::now() + self.to_start;
        if let Stage::Leaderless(since) = &mut self.stage {
            *since = Instant::now();
        }
    }

    /// Whether the node has not served yet, and is still within its start-up timeout.
    pub fn is_early(&self) -> bool {
        matches!(self.stage, Stage::Starting) && Instant::now() < self.elect_by
    }

    pub fn note_serving(&mut self) {
        self.stage = Stage::Serving;
    }

    /// Whether it is time to give up. `is_copying` is called once, when the start-up timeout expires.
    pub fn has_run_out(&mut self, is_copying: impl FnOnce() -> bool) -> bool {
        let now = Instant::now();
        match self.stage {
            Stage::Starting if now <= self.elect_by => {}
            Stage::Starting if is_copying() => self.stage = Stage::Copying,
            Stage::Starting => self.stage = Stage::Unelected,
            Stage::Unelected => return true,
            Stage::Copying => return now > self.copy_by,
            Stage::Serving => self.stage = Stage::Leaderless(now),
            Stage::Leaderless(since) => return now > since + self.election * TO_ELECT,
        }
        false
    }
}
