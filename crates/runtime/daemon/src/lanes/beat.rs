//! Interrupt coalescing for a lane's thread: how long input accumulates between two turns of the event loop.
//!
//! A wake-up costs as much as several datagrams, and so does each half-empty bundle. A busy thread therefore polls at
//! an interval, the beat, instead of waking for each datagram. See journal/decisions/speed/what-a-packet-costs.md.

use wire::{Instant, Span};

/// The longest interval. A lightly loaded relay adds half of it to the mean latency.
const SLOWEST: Span = Span::from_micros(1_400);

/// The shortest interval. Below it, wake-ups would cost a tenth of the core.
const QUICKEST: Span = Span::from_micros(500);

/// The interval shrinks to keep a turn to this many datagrams. A larger batch saves little CPU and adds latency, since
/// each datagram waits until the whole batch is processed.
const FULL_TURN: u64 = 40;

#[derive(Default)]
pub(crate) struct Beat {
    last_turn: Instant,
    last_input: Instant,
}

impl Beat {
    /// When to start the next turn, given when the last one `began` and how many datagrams it `received`. `None` means
    /// wait for input: it is so sparse that waking for each datagram costs no more.
    pub fn next(&mut self, began: Instant, received: usize) -> Option<Instant> {
        let gathered = began - std::mem::replace(&mut self.last_turn, began);
        if received == 0 {
            return None;
        }
        let is_sparse = began - std::mem::replace(&mut self.last_input, began) > SLOWEST * 2;
        let until_full = gathered * FULL_TURN / received as u64;
        (!is_sparse || received > 1).then(|| began + until_full.clamp(QUICKEST, SLOWEST))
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
}
