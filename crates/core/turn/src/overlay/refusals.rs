//! The ICE sessions whose call has just been refused, at any server of this site.
//!
//! Their checks are dropped on every pair. So the agent finds that it has no connection, and does not go on to try each of its
//! pairs, over a link that is full. That holds too at the sites that its user ranks lower. They are for when a server dies, and a
//! call there would have a last mile across sites, and take the room that is kept for such a time.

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
    /// Until when, and up to which priority of its candidates.
    until: BTreeMap<Session, (Instant, u32)>,
    next_sweep: Instant,
}

impl Refusals {
    pub fn insert(&mut self, now: Instant, session: Session, priority: u32) {
        if now >= self.next_sweep {
            self.next_sweep = now + REMEMBERED;
            self.until.retain(|_, (until, _)| now < *until);
        }
        if self.until.len() < MOST {
            let before = self.until.get(&session).filter(|it| now < it.0).map_or(0, |it| it.1);
            self.until.insert(session, (now + REMEMBERED, priority.max(before)));
        }
    }

    pub fn contains(&self, now: Instant, session: Session, priority: u32) -> bool {
        self.until.get(&session).is_some_and(|&(until, highest)| now < until && priority <= highest)
    }
}
