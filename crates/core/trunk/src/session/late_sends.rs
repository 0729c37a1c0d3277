//! The turns in which this machine may have sent long after it read its clock.
//!
//! A datagram is dated when its turn begins. If the machine then stalls before it sends, the stall looks like a queue on
//! the link. Only what was sent in that turn is suspect, so a lane that is merely behind still measures its links.

use wire::{Instant, Span};

/// A shorter stall is less than the rise in delay that counts as a queue.
const LONG: Span = Span::from_millis(20);

#[derive(Default)]
pub struct LateSends {
    last_turn: Instant,
    /// The turns after which the machine was away for [`LONG`], the newest first. They cover a round trip of stalls.
    suspect: [Instant; 8],
}

impl LateSends {
    /// Notes that datagrams are written, and dated `now`.
    pub fn note_turn(&mut self, now: Instant) {
        self.last_turn = now;
    }

    /// Notes that a timer runs late, so that the machine did not choose to be away.
    pub fn note_late_timer(&mut self, now: Instant) {
        if now - self.last_turn >= LONG && self.suspect[0] != self.last_turn {
            self.suspect.rotate_right(1);
            self.suspect[0] = self.last_turn;
        }
    }

    /// Whether a datagram that is dated `sent` may have left much later.
    pub fn may_include(&self, sent: Instant) -> bool {
        self.suspect.contains(&sent)
    }
}
