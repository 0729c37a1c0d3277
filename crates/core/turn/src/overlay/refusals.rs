//! The ICE sessions whose call has just been refused, at any server of this site.
//!
//! Their checks are dropped on every pair. So the agent finds that it has no connection, and does not go on to try each of its
//! pairs, over a link that is full.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::{Instant, Span};

/// It outlasts the pause after which the refused pair asks again, and the wait for that answer.
const REMEMBERED: Span = Span::from_secs(8);

/// Bounds what a stolen relay can make a worker remember.
const MOST: usize = 1 << 16;

/// One user's part in a [session](super::takeover::Evidence::session).
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Session {
    pub owner: u64,
    pub digest: u64,
}

#[derive(Default)]
pub struct Refusals {
    until: BTreeMap<Session, Instant>,
    next_sweep: Instant,
}

impl Refusals {
    pub fn insert(&mut self, now: Instant, session: Session) {
        if now >= self.next_sweep {
            self.next_sweep = now + REMEMBERED;
            self.until.retain(|_, until| now < *until);
        }
        if self.until.len() < MOST {
            self.until.insert(session, now + REMEMBERED);
        }
    }

    pub fn contains(&self, now: Instant, session: Session) -> bool {
        self.until.get(&session).is_some_and(|&until| now < until)
    }
}
