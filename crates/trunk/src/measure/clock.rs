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

/// A session may begin while a queue stands on the way in, and then its least delay includes the queue.
/// Half of the longest queue, in µs, is the most that this can take off an age.
const HIDDEN_QUEUE: i64 = 50_000;
/// A queue that never drains either overflows or wanders. So it is ruled out for good by one spell this long,
/// of so many datagrams, in which fewer than one in so many went missing and most were close to the least delay.
const CLEAN_SPELL: Span = Span::from_secs(2);
const CLEAN_DATAGRAMS: u64 = 200;
/// Close, in µs: more than usual jitter, and as much as receivers allow for the error of clocks.
const CLOSE: i64 = 8_000;
/// A datagram that is missing for longer than this was not merely overtaken.
const STRAGGLING: Span = Span::from_millis(50);
/// A caller that seems farther than this, one way in µs, has probably lost its own site and is crossing
/// a link with many others. Its idle trunks send too little to show loss, so it is doubted from the start.
const FAR_CALLER: i64 = 20_000;

/// Only a queue that stood when the session began can hide in its least delay, and it shows within this long.
const YOUTH: Span = Span::from_secs(2);

/// A stretch of time in which the way in is watched.
#[derive(Clone, Copy)]
struct Spell {
    began: Instant,
    /// When it began: the datagrams sent, those missing, and the least delay.
    sent: u64,
    missing: u64,
    least: i64,
    /// The datagrams since then whose delay was close to that.
    close: u64,
}

/// Looks for signs that the least delay on the way in is that of a standing queue.
#[derive(Default)]
struct Inflow {
    spell: Option<Spell>,
    /// When none was last missing.
    whole: Instant,
    has_lost: bool,
    /// When the first datagram came, and its delay.
    first: Option<(Instant, i64)>,
    began_uneasily: bool,
    has_been_clean: bool,
}

impl Inflow {
    fn count(&mut self, now: Instant, sent: u64, missing: u64, delay: i64, least: i64) {
        if missing == 0 {
            self.whole = now;
        }
        self.has_lost = now - self.whole > STRAGGLING;
        let (born, first_delay) = *self.first.get_or_insert((now, delay));
        self.began_uneasily |= now - born < YOUTH && (delay - first_delay).abs() > CLOSE;
        let spell = self.spell.get_or_insert(Spell { began: now, sent, missing, least, close: 0 });
        spell.close += u64::from((delay - spell.least).abs() <= CLOSE);
        let datagrams = sent - spell.sent;
        if now - spell.began >= CLEAN_SPELL && datagrams >= CLEAN_DATAGRAMS {
            let is_whole = missing.saturating_sub(spell.missing) * CLEAN_DATAGRAMS < datagrams;
            self.has_been_clean |= is_whole && spell.close * 2 > datagrams && spell.least - least <= CLOSE;
            self.spell = None;
        }
    }
}

#[derive(Default)]
pub struct Clock {
    /// It is a caller's, or an edge's for a caller.
    is_access: bool,
    inflow: Inflow,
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
    pub fn new(is_access: bool) -> Self {
        Self { is_access, ..Self::default() }
    }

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

    /// Notes how many datagrams the peer has `sent` so far, and how many of them are `missing`,
    /// as one with this `stamp` shows.
    pub fn counted(&mut self, now: Instant, stamp: i64, sent: u64, missing: u64) {
        let delay = now.0 as i64 - stamp;
        self.inflow.count(now, sent, missing, delay, self.inward.unwrap_or(delay));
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

    /// How much longer than the least a datagram with this `stamp` has taken.
    pub fn held_up(&self, now: Instant, stamp: i64) -> Span {
        Span(self.inward.map_or(0, |least| now.0 as i64 - stamp - least).max(0) as u64)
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
        Instant((stamp - outward + way_out - self.doubt(way_out)).max(0) as u64)
    }

    /// How much of the way out, in µs, may really be a queue on the way in.
    fn doubt(&self, way_out: i64) -> i64 {
        let began_badly = if self.is_access { way_out > FAR_CALLER } else { self.inflow.began_uneasily };
        let is_suspect = self.inflow.has_lost || began_badly;
        if is_suspect && !self.inflow.has_been_clean { way_out.clamp(0, HIDDEN_QUEUE) } else { 0 }
    }
}

fn lower(least: &mut Option<i64>, sample: i64) {
    *least = Some(least.map_or(sample, |least| least.min(sample)));
}
