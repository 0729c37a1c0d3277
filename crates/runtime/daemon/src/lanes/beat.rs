//! Interrupt coalescing for a lane's thread: how long input accumulates between two turns of the event loop.
//!
//! A wake-up costs as much as several datagrams, and so does each half-empty bundle. A busy thread therefore polls at
//! an interval, the beat, instead of waking for each datagram. See journal/decisions/speed/what-a-packet-costs.md.
//!
//! A thread that waits for its core shares the host with many others, and their wake-ups are most of that host's work.
//! So its beat slows. See journal/decisions/speed/a-slower-beat-on-a-crowded-host.md.

use wire::{Instant, Span};

/// The longest interval on a host that has cores to spare. A lightly loaded relay adds half of it to the mean latency.
const SLOWEST: Span = Span::from_micros(1_400);

/// The longest on a crowded host. A trunk's acknowledgements may wait as long anyway.
const SLOWEST_IF_CROWDED: Span = Span::from_millis(5);

/// A timer is this late on a quiet host. Any more lateness adds `GIVE_WAY` times itself to the interval.
const USUAL_LATENESS: Span = Span::from_micros(120);
const GIVE_WAY: u64 = 16;

/// The mean lateness is over about this many sleeps. None counts for more than `MOST_LATENESS`, so that one stall
/// changes little.
const SLEEPS: u64 = 32;
const MOST_LATENESS: Span = Span::from_millis(2);

/// The shortest interval. Below it, wake-ups would cost a tenth of the core.
const QUICKEST: Span = Span::from_micros(500);

/// The interval shrinks to keep a turn to this many datagrams. A larger batch saves little CPU and adds latency, since
/// each datagram waits until the whole batch is processed.
const FULL_TURN: u64 = 40;

pub(crate) fn knob(name: &str, default: u64) -> u64 {
    std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(default)
}
static LOADED: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| knob("XP_BEAT", 0));
static CALM: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| knob("XP_CALM", 0));

#[derive(Default)]
pub(crate) struct Beat {
    pub busy: f64,
    pub is_troubled: bool,
    last_turn: Instant,
    last_input: Instant,
    /// The mean lateness of its timers, times `SLEEPS`.
    lateness: Span,
}

impl Beat {
    /// Notes that a sleep has ended this `late`.
    pub fn note_lateness(&mut self, late: Span) {
        self.lateness = self.lateness - self.lateness / SLEEPS + late.min(MOST_LATENESS);
    }

    /// When to start the next turn, given when the last one `began` and how many datagrams it `received`. `None` means
    /// wait for input: it is so sparse that waking for each datagram costs no more.
    pub fn next(&mut self, began: Instant, received: usize) -> Option<Instant> {
        let gathered = began - std::mem::replace(&mut self.last_turn, began);
        if received == 0 {
            return None;
        }
        let slowest = SLOWEST_IF_CROWDED.min(SLOWEST + (self.lateness / SLEEPS - USUAL_LATENESS) * GIVE_WAY);
        let is_sparse = began - std::mem::replace(&mut self.last_input, began) > slowest * 2;
        let (slowest, full) = match *LOADED {
            0 => (slowest, FULL_TURN),
            _ if self.is_troubled && *CALM == 1 => (slowest, 900),
            loaded => (slowest.max(Span(loaded).scaled((self.busy / 0.2).min(1.0))), 900),
        };
        let until_full = gathered * full / received as u64;
        (!is_sparse || received > 1).then(|| began + until_full.clamp(QUICKEST, slowest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_beat_quickens_with_the_load_and_stops_with_it() {
        let (mut beat, mut now) = (Beat::default(), Instant(1_000_000));
        let mut turn = |after_us, received| {
            now += Span(after_us);
            beat.next(now, received).map(|next| next - now)
        };
        assert_eq!(turn(20_000, 1), None);
        assert_eq!(turn(300, 1), Some(SLOWEST));
        assert_eq!(turn(1_200, 60), Some(Span(800)));
        assert_eq!(turn(800, 2_000), Some(QUICKEST));
        assert_eq!(turn(500, 0), None);
    }

    #[test]
    fn the_beat_slows_while_timers_are_late_and_not_for_one_stall() {
        let (mut beat, mut now) = (Beat::default(), Instant(1_000_000));
        let mut after = |sleeps, late_us| {
            (0..sleeps).for_each(|_| beat.note_lateness(Span(late_us)));
            now += SLOWEST;
            beat.next(now, 2).map(|next| next - now)
        };
        assert_eq!(after(100, 55), Some(SLOWEST));
        assert_eq!(after(1, 90_000), Some(SLOWEST));
        assert_eq!(after(100, 500), Some(SLOWEST_IF_CROWDED));
        assert_eq!(after(100, 55), Some(SLOWEST));
    }
}
