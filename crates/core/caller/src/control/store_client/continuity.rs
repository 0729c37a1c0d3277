//! A party's own proof that its cell has gone back, as after a restore that no store and no proxy could notice.
//!
//! An answer that shows less than an earlier one proves nothing, since answers can be late. The party's own writes put
//! them in order.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// How many writes are remembered. No answer is as late as that.
const WRITES_KEPT: usize = 64;

/// What only grows in a cell that loses nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// Of this party's record.
    pub own: u64,
    /// Of the other party's.
    pub theirs: u64,
    /// The highest number that the other party has stored.
    pub highest: u64,
}

#[derive(Default)]
pub struct Continuity {
    /// The most that any answer has shown, also to the incarnations whose state this one has.
    pub seen: Versions,
    /// The highest version that this incarnation has tried to write, and what it had seen before it first did.
    furthest_write: (u64, Versions),
    /// The stamps of its last writes, each with whether its version had been taken before it was first sent.
    writes: VecDeque<(u32, bool)>,
    is_broken: bool,
}

impl Continuity {
    /// Goes on from what earlier incarnations had `seen`, which was before any write of this one.
    pub fn new(seen: Versions) -> Self {
        Self { seen, ..Self::default() }
    }

    /// Notes that the record with this `stamp` is being sent, to be this `version`.
    pub fn handle_write(&mut self, version: u64, stamp: u32) {
        if version > self.furthest_write.0 {
            self.furthest_write = (version, self.seen);
        }
        if self.writes.iter().all(|&(known, _)| known != stamp) {
            self.writes.push_back((stamp, version <= self.seen.own));
            self.writes.drain(..self.writes.len().saturating_sub(WRITES_KEPT));
        }
    }

    /// Notes that the cell has taken it. It gives no version twice.
    pub fn handle_stored(&mut self, version: u64, stamp: u32) {
        self.is_broken |= self.writes.contains(&(stamp, true));
        self.seen.own = self.seen.own.max(version);
    }

    /// Notes what a fetch has `found`, whose record `is_ours` if this incarnation wrote it. Returns whether the cell has
    /// gone back: an answer that has a write is later than all that was seen before that was sent.
    pub fn handle_read(&mut self, found: Versions, is_ours: bool) -> bool {
        let (seen, (written, before)) = (self.seen, self.furthest_write);
        self.is_broken |= is_ours
            && found.own == written
            && (found.theirs < before.theirs || found.highest < before.highest);
        self.seen = Versions {
            own: seen.own.max(found.own),
            theirs: seen.theirs.max(found.theirs),
            highest: seen.highest.max(found.highest),
        };
        self.is_broken
    }
}
