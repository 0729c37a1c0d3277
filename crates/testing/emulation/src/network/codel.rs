//! CoDel's decision to drop, from RFC 8289, with its default settings.

use wire::{Instant, Span};

/// The standing delay that is acceptable (section 4.3).
const TARGET: Span = Span::from_millis(5);

/// How long the delay must stay above the target before the first drop (section 4.2).
const INTERVAL: Span = Span::from_millis(100);

/// A queue that holds no more than one packet of this size is never too long (section 4.4).
const MAX_PACKET: u64 = 1_500;

/// The state of one queue. The fields are the RFC's variables.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Codel {
    first_above_time: Option<Instant>,
    drop_next: Instant,
    count: u32,
    last_count: u32,
    dropping: bool,
}

impl Codel {
    /// Whether to drop the packet that reaches the head `now` after `sojourn`, with `backlog` other bytes queued.
    pub fn drops(&mut self, now: Instant, sojourn: Span, backlog: u64) -> bool {
        if sojourn < TARGET || backlog <= MAX_PACKET {
            (self.first_above_time, self.dropping) = (None, false);
            return false;
        }
        if now < *self.first_above_time.get_or_insert(now + INTERVAL) || self.dropping && now < self.drop_next
        {
            return false;
        }
        if self.dropping {
            self.count += 1;
        } else {
            // Soon after an earlier spell, it resumes at the drop rate that ended that one.
            let delta = self.count - self.last_count;
            self.count = if delta > 1 && now - self.drop_next < INTERVAL * 16 { delta } else { 1 };
            (self.dropping, self.last_count, self.drop_next) = (true, self.count, now);
        }
        self.drop_next += INTERVAL.scaled(1.0 / f64::from(self.count).sqrt());
        true
    }
}
