//! How long a thread lets input gather. A wake-up costs as much as several datagrams, and so does
//! each half-empty bundle, so a working thread keeps a beat. See journal/what-a-packet-costs.md.

use wire::{Instant, Span};

/// The slowest beat. Half of it is what a lightly loaded relay adds to the average packet.
const SLOWEST: Span = Span::from_micros(900);

/// The quickest. Any quicker, and waking would cost a tenth of the core.
const QUICKEST: Span = Span::from_micros(500);

/// The beat quickens to keep a turn to this many datagrams. More would save little, and each waits for
/// the rest of its turn to be worked off too.
const FULL_TURN: u64 = 48;

#[derive(Default)]
pub(super) struct Beat {
    last_turn: Instant,
    last_input: Instant,
}

impl Beat {
    /// When to take the turn after one that `began` then and `received` so many datagrams. There is no
    /// such time if input is so sparse that it costs no more to wake for each datagram.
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
        assert_eq!(turn(1_200, 72), Some(Span(800)));
        assert_eq!(turn(800, 2_000), Some(QUICKEST));
        assert_eq!(turn(500, 0), None);
    }
}
