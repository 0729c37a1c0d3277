//! Keeps an address away from a sibling that loses it again and again, as flap damping does for a route (RFC 2439).
//!
//! A sibling that comes back in the same run had only stalled, or was cut off. Each return costs its calls a gap, and so does the next stall.

use wire::{Instant, Span};

/// The wait doubles with each takeover, up to so many times.
const MOST_DOUBLINGS: u32 = 3;

/// Takeovers that are further apart are not counted together.
const REMEMBERED: Span = Span::from_secs(600);

/// The last run of a sibling from which this relay took the address unasked, when that was, and how often it had before.
#[derive(Default)]
pub struct Stalls(Option<(u64, Instant, u32)>);

impl Stalls {
    pub fn on_takeover(&mut self, now: Instant, run: u64) {
        let earlier = self.0.filter(|&(last, at, _)| last == run && now < at + REMEMBERED);
        self.0 = Some((run, now, earlier.map_or(0, |(_, _, count)| (count + 1).min(MOST_DOUBLINGS))));
    }

    /// How many times longer than usual this `run` of a sibling must be steady before it gets the address back.
    pub fn factor(&self, run: u64) -> u64 {
        self.0.filter(|it| it.0 == run).map_or(1, |(_, _, count)| 1 << count)
    }
}
