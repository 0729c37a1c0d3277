//! How long a node that is not serving carries on, while another waits at the gate.
//!
//! A host and its guest answer nobody until the guest has caught up. If etcd has to send it a snapshot, that can take minutes.
//! Giving up then would throw the copy away. So they are quick to give up only if they can't elect a leader,
//! which means that the guest has no vote, and it is the host that decides: its guest then follows it back.

use std::time::Duration;

use tokio::time::Instant;

/// Election timeouts for which a node that was serving may be without a leader. An election takes two at most.
const TO_ELECT: u32 = 3;
/// The same for a node that has just started, and must first load its disk.
const TO_START: u32 = 6;
/// And for a guest to copy the store: ten minutes, by default. It ends only waits that nothing else explains.
const TO_COPY: u32 = 600;
/// The last two double with each start that came to nothing, up to 64 times, so that any disk gets time enough.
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
    /// It has served, and found then that it no longer does. A pause before that does not count.
    Leaderless(Instant),
}

impl Patience {
    /// For an etcd that starts now, after so many `failures`.
    pub fn new(election: Duration, failures: u32) -> Self {
        let [to_start, to_copy] =
            [TO_START, TO_COPY].map(|elections| election * (elections << failures.min(MOST_DOUBLINGS)));
        let now = Instant::now();
        Self { election, to_start, elect_by: now + to_start, copy_by: now + to_copy, stage: Stage::Starting }
    }

    /// The time for starting begins again, since the other node's etcd has not started yet.
    pub fn wait_for_guest(&mut self) {
        self.elect_by = Instant::now() + self.to_start;
    }

    /// Whether it has not served yet, and a start can still be expected to take this long.
    pub fn is_early(&self) -> bool {
        matches!(self.stage, Stage::Starting) && Instant::now() < self.elect_by
    }

    pub fn note_serving(&mut self) {
        self.stage = Stage::Serving;
    }

    /// Whether it is time to give up. `is_copying` is asked once, when the time for starting is over.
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
