//! Detects stalls of the tunnel's thread. SRTP carries no send time, so packets that waited in a socket during a stall
//! would otherwise look fresh.

use std::sync::Mutex;

use wire::{Instant, LIFETIME, Span};

use crate::clock::Clock;

/// The shortest pause that counts as a stall. A packet that waited for less can still meet its deadline.
const SHORTEST_STALL: Span = Span(LIFETIME.0 / 2);

pub(super) struct Stalls {
    clock: Clock,
    /// When the thread last ran, and when its last stall ended.
    state: Mutex<(Instant, Instant)>,
}

impl Stalls {
    pub fn new(clock: Clock) -> Self {
        Self { clock, state: Mutex::new((clock.now(), Instant(0))) }
    }

    /// When the last stall ended, if that was so recent that some connections may not have been read since.
    pub fn recent(&self) -> Option<Instant> {
        let (now, mut state) = (self.clock.now(), self.state.lock().expect("one thread uses it"));
        *state = (now, if now - state.0 > SHORTEST_STALL { now } else { state.1 });
        Some(state.1).filter(|&ended| now - ended < LIFETIME)
    }

    /// Wakes the thread regularly, so that idle time does not look like a stall.
    pub async fn watch(&self) {
        loop {
            tokio::time::sleep((SHORTEST_STALL / 4).into()).await;
            self.recent();
        }
    }
}
