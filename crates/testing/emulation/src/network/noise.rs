//! Models of loss and jitter, shared by links and last miles.

use wire::{Instant, Span};

use crate::Dice;

/// Loss that is random, or that comes in bursts (Gilbert's model, in continuous time).
///
/// Bursts are spells of time, not runs of datagrams, so sending more does not shorten them.
#[derive(Debug)]
pub(crate) struct Loss {
    is_bursting: bool,
    /// When that next changes.
    until: Instant,
}

impl Loss {
    /// It begins `now`, between two bursts.
    pub fn new(now: Instant) -> Self {
        Self { is_bursting: true, until: now }
    }

    /// Whether a datagram is lost, if this `share` is, in bursts of the mean length `burst`.
    pub fn loses(&mut self, now: Instant, share: f64, burst: Span, dice: &mut Dice) -> bool {
        if burst == Span::ZERO || share <= 0.0 || share >= 1.0 {
            return dice.chance(share);
        }
        while self.until <= now {
            self.is_bursting = !self.is_bursting;
            let mean = if self.is_bursting { burst } else { burst.scaled((1.0 - share) / share) };
            self.until += dice.wait(mean).max(Span(1));
        }
        self.is_bursting
    }
}

/// A delay that wanders, as cross traffic makes it do, without changing the order of datagrams.
///
/// It is drawn afresh as time passes rather than for each datagram: on a busy link, independent draws
/// that keep their order would all end up at the maximum, which is no jitter at all.
#[derive(Debug, Default)]
pub(crate) struct Jitter {
    extra: Span,
    redraw_at: Instant,
    latest: Instant,
}

impl Jitter {
    /// When a datagram that `leaves` then has had its jitter of at `most` so much.
    pub fn shake(&mut self, leaves: Instant, most: Span, dice: &mut Dice) -> Instant {
        if most == Span::ZERO {
            return leaves;
        }
        if leaves >= self.redraw_at {
            (self.extra, self.redraw_at) = (dice.within(most), leaves + most);
        }
        self.latest = self.latest.max(leaves + self.extra);
        self.latest
    }
}
