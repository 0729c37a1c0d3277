//! Looks for signs that the least delay on the way in is that of a standing queue.

use wire::{Instant, Span};

/// A queue that never drains either overflows or wanders. So it is ruled out for good by one spell this long,
/// of so many datagrams, in which the queue lost fewer than one in so many and most were close to the least delay.
const CLEAN_SPELL: Span = Span::from_secs(2);
const CLEAN_DATAGRAMS: u64 = 200;
/// Close, in µs: more than usual jitter.
pub const CLOSE: i64 = 8_000;
/// More loss than this is put down to queues even if it is alike both ways. Two that overflow need not cancel.
const MOST_OWN_LOSS: f32 = 0.04;
/// A datagram that is missing for longer than this was not merely overtaken.
const STRAGGLING: Span = Span::from_millis(50);
/// Only a queue that stood when the session began can hide in its least delay, and it shows within this long.
const YOUTH: Span = Span::from_secs(2);

/// The datagrams sent one way since the session began, and how many of them are missing.
#[derive(Clone, Copy, Default)]
pub struct Count {
    pub sent: u64,
    pub missing: u64,
}

/// A stretch of time in which the way in is watched.
#[derive(Clone, Copy)]
struct Spell {
    began: Instant,
    /// When it began: the count, and the least delay.
    count: Count,
    least: i64,
    /// The datagrams since then whose delay was close to that.
    close: u64,
}

#[derive(Default)]
pub struct Inflow {
    spell: Option<Spell>,
    outward: Count,
    /// When no more was last missing than the way out explains.
    whole: Instant,
    /// When the first datagram came, and its delay.
    first: Option<(Instant, i64)>,
    pub overflows: bool,
    pub began_uneasily: bool,
    pub has_been_clean: bool,
}

impl Inflow {
    /// Notes a datagram with this raw `delay`, of which the `least` so far is given.
    pub fn note(&mut self, now: Instant, count: Count, delay: i64, least: i64) {
        if count.missing == 0 || self.excess(count) <= 0.0 {
            self.whole = now;
        }
        self.overflows = now - self.whole > STRAGGLING;
        if self.has_been_clean {
            return;
        }
        let (born, first_delay) = *self.first.get_or_insert((now, delay));
        self.began_uneasily |= now - born < YOUTH && (delay - first_delay).abs() > CLOSE;
        let spell = self.spell.get_or_insert(Spell { began: now, count, least, close: 0 });
        spell.close += u64::from((delay - spell.least).abs() <= CLOSE);
        let sent = count.sent - spell.count.sent;
        let is_over = |spell: &mut Spell| now - spell.began >= CLEAN_SPELL && sent >= CLEAN_DATAGRAMS;
        if let Some(spell) = self.spell.take_if(is_over) {
            let missing = count.missing.saturating_sub(spell.count.missing);
            let is_whole = self.is_whole(Count { sent, missing });
            self.has_been_clean = is_whole && spell.close * 2 > sent && spell.least - least <= CLOSE;
        }
    }

    /// Notes that of the first so many datagrams that we `sent`, the peer has had this `count`, in its low bits.
    pub fn note_outward(&mut self, sent: u64, count: u16) {
        let step = (sent as u16).wrapping_sub(count).wrapping_sub(self.outward.missing as u16).cast_signed();
        self.outward = Count { sent, missing: self.outward.missing.saturating_add_signed(step.into()) };
    }

    /// Whether so few are missing that no queue can have been overflowing.
    pub fn is_whole(&self, count: Count) -> bool {
        self.unexplained(count) < 0.0
    }

    /// What is missing beyond the share that the way out loses too. A path's own loss is alike both ways.
    fn unexplained(&self, count: Count) -> f32 {
        let outward = self.outward.missing as f32 / self.outward.sent.max(1) as f32;
        let outward = outward.min(MOST_OWN_LOSS);
        count.missing as f32 - count.sent as f32 * (outward + 1.0 / CLEAN_DATAGRAMS as f32)
    }

    /// The same, less some for chance.
    fn excess(&self, count: Count) -> f32 {
        self.unexplained(count) - (count.sent as f32).sqrt() / 4.0
    }
}
