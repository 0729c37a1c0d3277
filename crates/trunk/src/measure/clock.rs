//! Translates the peer's clock into ours.
//!
//! A raw delay is one machine's reading at arrival less the other's at sending: the true delay plus or
//! minus the offset between the clocks. The least raw delays in the two directions, taken to be equal
//! in truth, give the offset. Queues and pauses only raise delays, so they leave it alone.

use wire::{Instant, Span};

/// Each least delay rises by one part in this many (100 ppm), as fast as two crystals drift apart.
const CREEP: u64 = 10_000;
/// Round trips after which even a path too jittery for two of them to agree has shown its best.
const MOST_ROUNDS: u8 = 5;
/// No real path has a longer round trip; if none was shorter, something was paused.
const LONGEST_ROUND_TRIP: i64 = 800_000;

#[derive(Default)]
pub struct Clock {
    /// The peer's latest stamp, with the bits that the wire leaves out.
    newest: Option<i64>,
    inward: Option<i64>,
    outward: Option<i64>,
    crept: Instant,
    /// Round trips made one after another, so that no one pause can have covered two of them.
    rounds: u8,
    round_ended: Instant,
    last_round: Span,
}

impl Clock {
    /// Notes a stamp. Gives it in full, and by how much it was overtaken.
    pub fn heard(&mut self, now: Instant, stamp: u32) -> (i64, Span) {
        // Widening by the last stamp, not by our own clock, keeps what waited out a long pause old.
        let newest = self.newest.unwrap_or(stamp.into());
        let stamp = newest + i64::from(stamp.wrapping_sub(newest as u32).cast_signed());
        self.newest = Some(newest.max(stamp));

        let creep = (now - self.crept).0 / CREEP;
        self.crept += Span(creep * CREEP);
        for least in [&mut self.inward, &mut self.outward].into_iter().flatten() {
            *least += creep as i64;
        }
        lower(&mut self.inward, now.0 as i64 - stamp);
        (stamp, Span((newest - stamp).max(0) as u64))
    }

    /// Notes that what was `sent` by our clock `arrived` by the peer's, and took `rtt` there and back.
    pub fn answered(&mut self, now: Instant, sent: Instant, arrived: i64, rtt: Span) {
        lower(&mut self.outward, arrived - sent.0 as i64);
        if !self.is_settled() && sent >= self.round_ended {
            let agrees = rtt.0.abs_diff(self.last_round.0) <= 3_000 + rtt.0 / 32;
            self.rounds = if self.rounds > 0 && agrees { MOST_ROUNDS } else { self.rounds + 1 };
            (self.round_ended, self.last_round) = (now, rtt);
        }
    }

    /// Whether the least delays can be believed.
    pub fn is_settled(&self) -> bool {
        self.rounds >= MOST_ROUNDS
    }

    /// When the peer's clock read `stamp`, by ours. While unsure it gives the earliest time that this
    /// can have been, as if the way out took no time at all.
    pub fn local(&self, stamp: i64) -> Instant {
        let Some((inward, outward)) = self.inward.zip(self.outward) else { return Instant(0) };
        let round_trip = inward + outward;
        let way_out = if self.is_settled() && round_trip < LONGEST_ROUND_TRIP { round_trip / 2 } else { 0 };
        Instant((stamp - outward + way_out).max(0) as u64)
    }
}

fn lower(least: &mut Option<i64>, sample: i64) {
    *least = Some(least.map_or(sample, |least| least.min(sample)));
}
