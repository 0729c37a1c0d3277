//! Waits to see the way in without a queue, after which a hop can vouch for the ages that it tells.
//!
//! A queue that stands either wanders or overflows. So there was none in a *calm* spell, in which most datagrams
//! took the least delay and the way in lost no more than the way out.

use wire::{Instant, Span};

use super::inflow::{Count, Inflow};

/// A spell lasts this long at least, and has so many datagrams. A receiving caller asks the same of a whole path.
const SPELL: Span = Span::from_millis(600);
const WITNESSES: u64 = 12;

/// Delays are the same if they differ by no more, in µs: the jitter of a sound link.
const SAME: i64 = 4_000;

#[derive(Clone, Copy)]
struct Spell {
    began: Instant,
    count: Count,
    /// The least round trip when it began, in µs.
    round_trip: i64,
    unqueued: u64,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Unwatched,
    Watching(Spell),
    /// There was a calm, when the least round trip was this.
    Seen(i64),
}

#[derive(Default)]
pub struct Calm(State);

impl Calm {
    /// Notes a datagram that took `held_up` µs longer than the least.
    pub fn note(&mut self, now: Instant, count: Count, held_up: i64, round_trip: i64, inflow: &Inflow) {
        match &mut self.0 {
            State::Seen(then) if *then - round_trip <= SAME => {}
            State::Watching(spell) if spell.round_trip - round_trip <= SAME => {
                spell.unqueued += u64::from(held_up <= SAME);
                let (sent, missing) =
                    (count.sent - spell.count.sent, count.missing.saturating_sub(spell.count.missing));
                if now - spell.began >= SPELL && sent >= WITNESSES {
                    let was_calm = spell.unqueued >= WITNESSES.max(sent.div_ceil(2))
                        && inflow.is_whole(Count { sent, missing });
                    self.0 = if was_calm { State::Seen(spell.round_trip) } else { State::Unwatched };
                }
            }
            // A path that has grown shorter may have done so behind a queue, so it must be seen afresh.
            _ => self.0 = State::Watching(Spell { began: now, count, round_trip, unqueued: 0 }),
        }
    }

    /// Whether a path with this least round trip has been seen calm.
    pub fn has_been_seen(&self, round_trip: i64) -> bool {
        matches!(self.0, State::Seen(then) if then - round_trip <= SAME)
    }
}
