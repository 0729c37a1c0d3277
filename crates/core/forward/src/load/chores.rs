//! Work that a failover causes but no packet waits for: new tickets, and leads for a WebRTC party's successors.
//!
//! A standby takes over hundreds of callers within a few milliseconds, and each must be heard again within 200. So a
//! lane does only a few chores in each turn of its event loop, and none while input is left unread.

use std::collections::VecDeque;

use trunk::AccessId;
use wire::{Instant, Leg, Span};

/// The chores of one turn, which take about a third of a millisecond.
const PER_TURN: u8 = 16;

/// The time between turns while chores wait.
const TURN: Span = Span::from_millis(1);

/// A chore that has waited this long is done even in a backlog, so that a second failure finds it done.
const LONGEST_WAIT: Span = Span::from_millis(400);

/// Bounds the queue's memory. A lane's worst takeover queues a third of this.
const MOST_WAITING: usize = 1 << 16;

pub enum Chore {
    /// Send this caller its status, with a new ticket.
    Status(AccessId),
    /// Send this WebRTC party's other candidates the leads that they are owed.
    Leads(Leg),
}

#[derive(Default)]
pub struct Chores {
    waiting: VecDeque<(Instant, Chore)>,
    /// How many have been done in this turn, and when it began.
    done: u8,
    turn_began: Instant,
    has_unread_input: bool,
}

impl Chores {
    /// Counts a chore that is about to be done, unless it must be [postponed](Self::postpone).
    pub fn try_now(&mut self) -> bool {
        let is_free = self.waiting.is_empty() && self.done < PER_TURN;
        self.done += u8::from(is_free);
        is_free || self.waiting.len() >= MOST_WAITING
    }

    pub fn postpone(&mut self, now: Instant, chore: Chore) {
        self.waiting.push_back((now, chore));
    }

    pub fn note_unread_input(&mut self) {
        self.has_unread_input = true;
    }

    /// Begins a turn, once its input has been read.
    pub fn begin_turn(&mut self, now: Instant) {
        let is_overdue = self.waiting.front().is_some_and(|(since, _)| now >= *since + LONGEST_WAIT);
        if std::mem::take(&mut self.has_unread_input) && !is_overdue {
            (self.done, self.turn_began) = (PER_TURN, now);
        } else if now >= self.turn_began + TURN {
            (self.done, self.turn_began) = (0, now);
        }
    }

    /// The next chore of this turn.
    pub fn poll(&mut self) -> Option<Chore> {
        let (_, chore) = self.waiting.pop_front_if(|_| self.done < PER_TURN)?;
        self.done += 1;
        if self.waiting.is_empty() {
            self.waiting.shrink_to_fit();
        }
        Some(chore)
    }

    pub fn are_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn deadline(&self) -> Instant {
        if self.waiting.is_empty() { Instant::NEVER } else { self.turn_began + TURN }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_done_a_few_at_a_time_and_input_goes_first_unless_a_chore_is_overdue() {
        let (mut chores, start) = (Chores::default(), Instant(0));
        let leg = Leg { call: wire::CallId(1), party: wire::Party::A };
        let mut at_once = 0;
        for _ in 0..60 {
            match chores.try_now() {
                true => at_once += 1,
                false => chores.postpone(start, Chore::Leads(leg)),
            }
        }
        let done =
            [(1, false), (1, false), (2, true), (400, true), (401, false)].map(|(millis, is_behind)| {
                if is_behind {
                    chores.note_unread_input();
                }
                chores.begin_turn(start + Span::from_millis(millis));
                std::iter::from_fn(|| chores.poll()).count()
            });
        assert_eq!((at_once, done), (16, [16, 0, 0, 16, 12]));
        assert_eq!(chores.deadline(), Instant::NEVER);
    }
}
