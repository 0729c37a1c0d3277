//! The one measure of how far a lane is behind: how long its input waits to be read.
//!
//! As in CoDel (RFC 8289), the least wait in an interval counts, so that one stall is not taken for a standing queue.

use wire::{Instant, Span};

/// The sampling interval.
pub const LOOK: Span = Span::from_millis(20);

/// The least wait that counts as a queue.
const STANDING: Span = Span::from_millis(10);

/// Input that has waited this long could no longer keep a call usable. It is dropped, so no backlog is longer.
pub const TOO_OLD: Span = Span::from_millis(300);

/// Samples this far apart have a pause between them, which is no growth.
const PAUSE: Span = Span::from_millis(100);

/// Lack of time builds a backlog no faster than time passes, so one that is longer than it has stood came from a stall.
/// After this long a stall's backlog is shrinking, if the lane has time for its calls.
const SETTLED: Span = Span::from_millis(130);

/// The weight of each sample in the moving average of the growth.
const GROWTH_WEIGHT: f64 = 0.2;

/// The growth that is assumed while the backlog is at its limit, where none can be seen.
const GROWTH_AT_LIMIT: f64 = 0.3;

/// The backlog that has stood for one interval. It is zero if every turn read all that had come.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    pub backlog: Span,
    /// The last sample's, and how long ago that was.
    pub before: Span,
    pub elapsed: Span,
    /// It has grown twice in a row.
    pub is_growing: bool,
    /// That may be so only because of a stall, since a lane's inputs wait for each other while it catches up.
    pub is_from_a_stall: bool,
    /// Its recent growth as a share of the time, which is the share of its input that the lane has no time for.
    pub growth: f64,
    /// The same since the last sample alone.
    pub latest_growth: f64,
    /// The same since the backlog began. A starved lane takes few samples, so the recent growth lags behind this.
    pub mean_growth: f64,
}

impl Sample {
    /// Whether the lane has more work than time.
    pub fn is_falling_behind(self) -> bool {
        self.is_growing && !self.is_from_a_stall
    }
}

#[derive(Default)]
pub struct Backlog {
    /// The longest wait of any input in this turn of the event loop.
    turn: Option<Span>,
    /// When this turn read its first datagram.
    began: Option<Instant>,
    /// The least of those waits over the turns since the last sample.
    least: Option<Span>,
    /// Input has been left unread since the last sample.
    has_unread: bool,
    /// A bit for each of the last turns, this one lowest: it left input unread.
    unfinished: u8,
    /// The input wait at the last sample.
    pub wait: Span,
    /// How long there has been a backlog. The stall that began it, and any pause since, count as one interval.
    stood: Span,
    /// By how many milliseconds it has grown meanwhile, but for those.
    grown: f64,
    /// For how long there has been one since this was last taken.
    pub behind: Span,
    last: (Instant, Sample),
}

impl Backlog {
    /// Notes that a datagram is read, which `arrived` then.
    pub fn note_read(&mut self, now: Instant, arrived: Instant) {
        self.began.get_or_insert(now);
        self.note_wait(now - arrived);
    }

    pub fn note_wait(&mut self, wait: Span) {
        self.turn = self.turn.max(Some(wait));
    }

    /// The wait in this turn, or at the last sample if that is longer.
    pub fn latest_wait(&self) -> Span {
        self.turn.unwrap_or_default().max(self.wait)
    }

    pub fn note_unread(&mut self) {
        self.has_unread = true;
        self.unfinished |= 1;
    }

    /// Whether this turn and the last have both left input unread. Callers begin to probe at about this backlog, which
    /// would add to it. A starved lane's turn is as long as two, and it can't wait for another.
    pub fn is_standing(&self, now: Instant) -> bool {
        let turns = if self.began.is_some_and(|began| now >= began + STANDING) { 0b1 } else { 0b11 };
        self.unfinished & turns == turns && self.turn >= Some(STANDING)
    }

    /// Ends a turn, and takes a sample if one is due.
    pub fn end_turn(&mut self, now: Instant) -> Option<Sample> {
        self.least = self.least.into_iter().chain(self.turn.take()).min();
        (self.unfinished, self.began) = (self.unfinished << 1, None);
        let (at, last) = self.last;
        if now < at + LOOK {
            return None;
        }
        self.wait = self.least.take().unwrap_or_default();
        let backlog = if std::mem::take(&mut self.has_unread) { self.wait.min(TOO_OLD) } else { Span::ZERO };
        let (before, elapsed) = (last.backlog, (now - at).min(TOO_OLD));
        let is_at_limit = backlog.min(before).min(last.before) >= TOO_OLD - LOOK;
        let growth = match (backlog.as_millis_f64() - before.as_millis_f64()) / elapsed.as_millis_f64() {
            _ if is_at_limit => GROWTH_AT_LIMIT,
            _ if elapsed >= PAUSE => 0.0,
            growth => growth.clamp(-1.0, 1.0),
        };
        self.stood = match backlog {
            Span::ZERO => Span::ZERO,
            _ if before == Span::ZERO || elapsed >= PAUSE => self.stood + LOOK,
            _ => self.stood + elapsed,
        };
        let has_stood = backlog.min(before) > Span::ZERO;
        self.grown = if has_stood { self.grown + growth * elapsed.as_millis_f64() } else { 0.0 };
        self.behind += if backlog > Span::ZERO { elapsed } else { Span::ZERO };
        let sample = Sample {
            backlog,
            before,
            elapsed,
            is_growing: is_at_limit || backlog > before && before > last.before,
            is_from_a_stall: !is_at_limit && self.stood < backlog.min(SETTLED),
            growth: last.growth + (growth - last.growth) * GROWTH_WEIGHT,
            latest_growth: growth,
            mean_growth: self.grown / (self.stood - LOOK).max(LOOK).as_millis_f64(),
        };
        self.last = (now, sample);
        Some(sample)
    }
}
