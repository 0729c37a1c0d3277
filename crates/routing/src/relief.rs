//! How many calls must leave a congested link, and when they may come back.
//!
//! The gateway names a threshold, and each call compares it with its own lot. So only the excess
//! moves, the same calls move whoever is asked, and nobody has to count or to coordinate them.

use wire::{Instant, Span};

/// What stays is held this far under what was delivered, so that the queue drains and repair has room.
const UNDERSHOOT: f32 = 0.92;

/// A cut shows in the acknowledgements after a round trip and about this much measuring.
const REACTION: Span = Span::from_millis(80);

/// How long calls stay away at first. Each relapse doubles it.
const FIRST_HOLD: Span = Span::from_secs(5);
const LONGEST_HOLD: Span = Span::from_secs(80);

/// Then a tenth comes back each second: slowly enough for a relapse to show as delay, before any loss.
const STEP: u8 = 5;
const STEP_EVERY: Span = Span::from_millis(500);

/// One gateway's verdict on one link.
#[derive(Clone, Copy, Debug, Default)]
pub struct Relief {
    shed: u8,
    hold: Span,
    deaf_until: Instant,
    held_until: Instant,
}

impl Relief {
    /// The percentage of calls that must stay off the link.
    pub fn shed(&self, now: Instant) -> u8 {
        let steps = (now - self.held_until).0 / STEP_EVERY.0;
        u64::from(self.shed).saturating_sub(steps * u64::from(STEP)) as u8
    }

    /// The link `delivered` only this share of what was sent, although `already` percent had left.
    pub fn congested(&mut self, now: Instant, delivered: f32, already: u8, rtt: Span) {
        if now < self.deaf_until {
            return;
        }
        let staying = f32::from(100 - self.shed(now).max(already).min(100));
        self.shed = 100 - (staying * delivered.clamp(0.0, 1.0) * UNDERSHOOT).round() as u8;
        if self.hold == Span::ZERO || now > self.held_until + LONGEST_HOLD {
            self.hold = FIRST_HOLD;
        } else if now > self.held_until {
            self.hold = LONGEST_HOLD.min(self.hold * 2);
        }
        (self.deaf_until, self.held_until) = (now + rtt + REACTION, now + self.hold);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_excess_leaves_once_and_returns_more_slowly_after_a_relapse() {
        let (at, rtt) = (|ms: u64| Instant(ms * 1_000), Span::from_millis(60));
        let mut relief = Relief::default();
        relief.congested(at(1_000), 0.5, 0, rtt);
        relief.congested(at(1_020), 0.5, 0, rtt);
        assert_eq!([1_020, 6_000, 7_000].map(|ms| relief.shed(at(ms))), [54, 54, 44]);

        relief.congested(at(7_000), 0.9, 44, rtt);
        assert_eq!([7_000, 17_000, 18_000, 23_000].map(|ms| relief.shed(at(ms))), [54, 54, 44, 0]);
    }
}
