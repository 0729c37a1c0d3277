//! Models of loss and jitter, shared by links and last miles.
//!
//! Every draw follows from the place and the time, and not from how many datagrams went before. So two builds that
//! send slightly different traffic meet the same bad moments (common random numbers).

use wire::{Instant, Span};

use crate::Dice;

/// Datagrams are numbered afresh in each slot of this length, so one more shifts the draws of only that slot.
const SLOT: Span = Span::from_millis(20);

/// Gives each datagram that passes one place dice of its own.
#[derive(Debug)]
pub(crate) struct Luck {
    dice: Dice,
    slot: u64,
    /// How many have passed in that slot.
    passed: u64,
}

impl Luck {
    pub fn new(dice: Dice) -> Self {
        Self { dice, slot: 0, passed: 0 }
    }

    /// The dice of a datagram that passes `now`. One that the lab reports out of order counts in the latest slot, so
    /// no two ever share their draws.
    pub fn next(&mut self, now: Instant) -> Dice {
        let slot = now.0 / SLOT.0;
        if slot > self.slot {
            (self.slot, self.passed) = (slot, 0);
        }
        self.passed += 1;
        self.dice.fork(self.slot).fork(self.passed)
    }
}

/// Loss that is random, or that comes in bursts (Gilbert's model, in continuous time).
///
/// Bursts are spells of time, not runs of datagrams, so sending more neither shortens nor moves them.
#[derive(Debug)]
pub(crate) struct Loss {
    is_bursting: bool,
    /// When that next changes.
    until: Instant,
    spells: Dice,
}

impl Loss {
    /// It begins `now`, between two bursts.
    pub fn new(now: Instant, spells: Dice) -> Self {
        Self { is_bursting: true, until: now, spells }
    }

    /// Begins again, with spells that do not depend on how far the last ones had been drawn.
    pub fn restart(&mut self, now: Instant) {
        *self = Self::new(now, self.spells.fork(0));
    }

    /// Whether the datagram with these `dice` is lost, if this `share` is, in bursts of the mean length `burst`.
    pub fn loses(&mut self, now: Instant, share: f64, burst: Span, dice: &mut Dice) -> bool {
        if burst == Span::ZERO || share <= 0.0 || share >= 1.0 {
            return dice.chance(share);
        }
        while self.until <= now {
            self.is_bursting = !self.is_bursting;
            let mean = if self.is_bursting { burst } else { burst.scaled((1.0 - share) / share) };
            self.until += self.spells.wait(mean).max(Span(1));
        }
        self.is_bursting
    }
}

/// A delay that wanders, as cross traffic makes it do, without changing the order of datagrams.
///
/// It is drawn afresh as time passes rather than for each datagram: on a busy link, independent draws
/// that keep their order would all end up at the maximum, which is no jitter at all.
#[derive(Debug)]
pub(crate) struct Jitter {
    dice: Dice,
    /// So that links do not all change their delay at the same moments.
    phase: u32,
    latest: Instant,
}

impl Jitter {
    pub fn new(mut dice: Dice) -> Self {
        Self { phase: dice.bits() as u32, dice, latest: Instant(0) }
    }

    /// When a datagram that `leaves` then has had its jitter of at `most` so much.
    pub fn shake(&mut self, leaves: Instant, most: Span) -> Instant {
        let Some(period) = (leaves.0 + u64::from(self.phase)).checked_div(most.0) else { return leaves };
        self.latest = self.latest.max(leaves + self.dice.fork(period).within(most));
        self.latest
    }
}
