//! Translates the peer's clock into ours.
//!
//! A raw delay is one machine's reading at arrival less the other's at sending: the true delay plus or
//! minus the offset between the clocks. The least raw delays in the two directions, taken to be equal
//! in truth, give the offset. Queues and pauses only raise delays, so they leave it alone, unless the
//! session has never known the path without them, or they outlast the drift of the clocks. Most of this
//! file is about that. What it can't see, the receiving caller does (`caller/dating.rs`).

use wire::{Instant, Span};

use super::calm::Calm;
use super::inflow::{CLOSE, Count, Inflow};
use super::shortest::Shortest;

/// Each least delay rises by one part in this many (100 ppm), as fast as two crystals drift apart.
const CREEP: u64 = 10_000;
/// Round trips after which even a path too jittery for two of them to agree has shown its best.
const MOST_ROUNDS: u8 = 5;
/// No real path has a longer round trip; if none was shorter, something was paused.
const LONGEST_ROUND_TRIP: i64 = 800_000;

/// Half of a full queue, in µs, is what it takes off an age if it hides in the least delay on the way in.
const HIDDEN_QUEUE: i64 = 50_000;
/// A relay's own queue may be full as well as the link's.
const HIDDEN_QUEUES: i64 = 2 * HIDDEN_QUEUE;
/// A round trip shorter than this, in µs, has no room for a queue that overflows.
const OVERFLOWING_ROUND_TRIP: i64 = 80_000;
/// One shorter than this hides less than receivers allow for, and is that of most callers, whose delays do wander.
const TELLING_ROUND_TRIP: i64 = 40_000;

/// One of the round trips that are made one after another, so that no one pause can have covered two.
#[derive(Clone, Copy, Default)]
struct Round {
    ended: Instant,
    rtt: Span,
    outward: i64,
}

#[derive(Default)]
pub struct Clock {
    inflow: Inflow,
    calm: Calm,
    /// The peer's latest stamp, with the bits that the wire leaves out.
    newest: Option<i64>,
    inward: Option<i64>,
    outward: Option<i64>,
    crept: Instant,
    shortest: Shortest,
    /// What no round trip can be shorter than, if the owner has reason to suspect a queue.
    floor: Option<Span>,
    rounds: u8,
    last_round: Round,
    /// By how much the latest round trip was slower on the way out than on the way in, in raw delays.
    tilt: i64,
}

impl Clock {
    pub fn new(now: Instant) -> Self {
        Self { crept: now, ..Self::default() }
    }

    /// Notes a stamp. Gives it in full, and by how much it was overtaken.
    pub fn heard(&mut self, now: Instant, stamp: u32) -> (i64, Span) {
        // Widening by the last stamp, not by our own clock, keeps what waited out a long pause old.
        let newest = self.newest.unwrap_or(stamp.into());
        let stamp = newest + i64::from(stamp.wrapping_sub(newest as u32).cast_signed());
        self.newest = Some(newest.max(stamp));

        let steps = (now - self.crept).0 / CREEP;
        self.crept += Span(steps * CREEP);
        for least in [&mut self.inward, &mut self.outward].into_iter().flatten() {
            *least += steps as i64;
        }
        lower(&mut self.inward, now.0 as i64 - stamp);
        (stamp, Span((newest - stamp).max(0) as u64))
    }

    /// Notes how many datagrams the peer has `sent` so far, and how many of them are `missing`,
    /// as one with this `stamp` shows.
    pub fn counted(&mut self, now: Instant, stamp: i64, sent: u64, missing: u64) {
        let delay = now.0 as i64 - stamp;
        let (count, least) = (Count { sent, missing }, self.inward.unwrap_or(delay));
        self.inflow.note(now, count, delay, least);
        if let Some(round_trip) = self.round_trip() {
            self.calm.note(now, count, delay - least, round_trip, &self.inflow);
        }
    }

    /// Notes that of the first so many datagrams that we `sent`, the peer has had this `count`.
    pub fn counted_by_peer(&mut self, sent: u64, count: u16) {
        self.inflow.note_outward(sent, count);
    }

    /// Notes that what was `sent` by our clock `arrived` by the peer's, and took `rtt` there and back.
    ///
    /// If the path grew slow between the going and the answer, the way out has been seen at its best and the
    /// way in perhaps never. So a way out that is much quicker than before is believed only in two rounds running.
    pub fn answered(&mut self, now: Instant, sent: Instant, arrived: i64, rtt: Span) {
        let (outward, last) = (arrived - sent.0 as i64, self.last_round);
        if self.outward.is_none_or(|least| least - outward <= CLOSE / 2) {
            lower(&mut self.outward, outward);
        }
        if sent >= last.ended {
            if self.is_settled() {
                lower(&mut self.outward, outward.max(last.outward));
            } else {
                let agrees = rtt.0.abs_diff(last.rtt.0) <= 3_000 + rtt.0 / 32;
                self.rounds = if self.rounds > 0 && agrees { MOST_ROUNDS } else { self.rounds + 1 };
                self.outward = Some(if agrees { outward.min(last.outward) } else { outward });
            }
            self.last_round = Round { ended: now, rtt, outward };
        }
        self.tilt = 2 * outward - rtt.0 as i64;
        if let Some(round_trip) = self.round_trip().filter(|_| self.is_settled()) {
            self.shortest.note(now, Span(round_trip.max(0) as u64), rtt);
        }
    }

    /// Takes word of a round trip that was once measured between the two sites.
    pub fn recall(&mut self, round_trip: Span) {
        self.shortest.recall(self.crept, round_trip);
    }

    /// Takes word that a queue may have stood on the way in from the start, though there was no sign of it,
    /// and that without one the round trip would still be `at_least` so long.
    pub fn suspect_queue(&mut self, at_least: Span) {
        self.floor = self.floor.max(Some(at_least));
    }

    /// The shortest round trip that other sessions should be told of.
    pub fn shortest(&self) -> Option<Span> {
        self.shortest.handed_down()
    }

    /// By how much this session's least round trip is longer than the shortest known.
    pub fn excess(&self) -> Span {
        let both = self.round_trip().zip(self.shortest.known());
        both.map_or(Span::ZERO, |(own, shortest)| Span(own.max(0) as u64) - shortest)
    }

    /// How much longer than the least a datagram with this `stamp` has taken.
    pub fn held_up(&self, now: Instant, stamp: i64) -> Span {
        Span(self.inward.map_or(0, |least| now.0 as i64 - stamp - least).max(0) as u64)
    }

    /// Whether the least delays can be believed.
    pub fn is_settled(&self) -> bool {
        self.rounds >= MOST_ROUNDS
    }

    /// When the peer's clock read `stamp`, by ours. While unsure it gives the earliest time that this can have been.
    pub fn local(&self, stamp: i64) -> Instant {
        let Some((_, outward)) = self.inward.zip(self.outward) else { return Instant(0) };
        Instant((stamp - outward + self.way_out().0 as i64).max(0) as u64)
    }

    /// How long the way out takes at least. While unsure, that is only as long as what it is known to cross.
    pub fn way_out(&self) -> Span {
        let Some(round_trip) = self.round_trip() else { return Span::ZERO };
        let way_out = if self.is_settled() && round_trip < LONGEST_ROUND_TRIP {
            let doubt =
                self.doubt_from_memory().max(self.doubt_from_signs(round_trip)).max(self.doubt_from_latest());
            round_trip / 2 - doubt
        } else {
            // What is well above the round trip is out of date, and what others remember may have had queues in it.
            let half = |known: Option<Span>| {
                let known = known.map(|known| known.0 as i64).filter(|&known| known <= round_trip + CLOSE);
                known.unwrap_or(0).min(round_trip) / 2
            };
            half(self.floor).max(half(self.shortest.known()) - HIDDEN_QUEUES)
        };
        Span(way_out.max(0) as u64)
    }

    /// How much too late [`Self::local`] can be: until there has been a calm, by all that it takes for the way out.
    pub fn leeway(&self) -> Span {
        match self.round_trip() {
            Some(round_trip) if self.calm.has_been_seen(round_trip) => Span::ZERO,
            round_trip => Span(round_trip.unwrap_or(LONGEST_ROUND_TRIP).max(0) as u64 / 2),
        }
    }

    fn round_trip(&self) -> Option<i64> {
        Some(self.inward? + self.outward?)
    }

    /// How much of the way out, in µs, may really be a queue on the way in: all that it seems to have
    /// gained since the path was at its shortest.
    fn doubt_from_memory(&self) -> i64 {
        self.excess().0 as i64 / 2
    }

    /// The same by the latest round trip alone. A queue in the least delay is found out when it drains, but
    /// not if the path has grown longer meanwhile: then the way out only seems to have grown more.
    fn doubt_from_latest(&self) -> i64 {
        let least =
            self.outward.zip(self.inward).filter(|_| self.inflow.began_uneasily || self.floor.is_some());
        least.map_or(0, |(outward, inward)| ((self.tilt - (outward - inward)) / 2).clamp(0, HIDDEN_QUEUES))
    }

    /// The same where neither end remembers the path without the queue.
    fn doubt_from_signs(&self, round_trip: i64) -> i64 {
        let Inflow { overflows, began_uneasily, has_been_clean, .. } = self.inflow;
        // A calm rules out a queue that wanders, but small datagrams can slip evenly through one that is full.
        let is_uneasy = self.floor.is_some() || (began_uneasily && !self.calm.has_been_seen(round_trip));
        let is_suspect = (is_uneasy && round_trip >= TELLING_ROUND_TRIP)
            || (overflows && round_trip >= OVERFLOWING_ROUND_TRIP);
        if is_suspect && !has_been_clean {
            ((round_trip - self.floor.unwrap_or_default().0 as i64) / 2).clamp(0, HIDDEN_QUEUE)
        } else {
            0
        }
    }
}

fn lower(least: &mut Option<i64>, sample: i64) {
    *least = Some(least.map_or(sample, |least| least.min(sample)));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its ages are then anything at all. A receiver that took one for true would misdate later packets by it.
    #[test]
    fn a_clock_that_has_had_no_answer_is_too_far_out_to_vouch() {
        let (now, mut clock) = (Instant(9_000_000), Clock::new(Instant(9_000_000)));
        let (stamp, _) = clock.heard(now, 77);
        assert_eq!(clock.local(stamp), Instant(0));
        assert!(clock.leeway() >= wire::access::SHORT_ACCESS);
    }
}
