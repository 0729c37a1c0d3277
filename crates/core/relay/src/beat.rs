//! Interrupt coalescing for a shell's thread: how long input accumulates between two turns of the event loop.
//!
//! A wake-up costs as much as several datagrams, and so does each half-empty bundle. A thread with input therefore polls
//! at an interval, the beat, instead of waking for each datagram. See journal/decisions/speed/a-longer-beat-under-load.md.
//!
//! A thread that waits for its core shares the host with many others, and their wake-ups are most of that host's work.
//! So its beat slows too. See journal/decisions/speed/a-slower-beat-on-a-crowded-host.md.

use wire::{Instant, Span};

/// The usual interval, which adds half of itself to the mean latency. With 2.5 ms or more, audio is late in some takeovers
/// that overload an edge.
const USUAL: Span = Span::from_micros(1_400);

/// The longest on a crowded host. A trunk's acknowledgements may wait as long anyway.
const SLOWEST: Span = Span::from_millis(5);

/// A timer is this late on a quiet host. Any more lateness adds `GIVE_WAY` times itself to the interval.
const USUAL_LATENESS: Span = Span::from_micros(120);
const GIVE_WAY: u64 = 16;

/// The mean lateness is over about this many sleeps. None counts for more than `MOST_LATENESS`, so that one stall
/// changes little.
const SLEEPS: u64 = 32;
const MOST_LATENESS: Span = Span::from_millis(2);

/// The shortest interval, however small the socket's buffer. Below it, wake-ups would cost a tenth of the core.
const QUICKEST: Span = Span::from_micros(500);

/// What a full datagram takes of a socket's buffer, as Linux counts it.
const TRUE_SIZE: usize = 2_304;

/// One turn's input may fill one part in so many of that buffer. The rest is for bursts and stalls.
const BUFFER_SHARE: usize = 4;

/// The size of that buffer where `net.core.rmem_max` is as most distributions have it.
const USUAL_BUFFER: usize = 2 * 212_992;

/// Decides when a thread takes its next turn.
pub struct Beat {
    /// The most datagrams that may gather.
    room: u64,
    last_turn: Instant,
    last_input: Instant,
    /// The mean lateness of its timers, times `SLEEPS`.
    lateness: Span,
}

impl Default for Beat {
    fn default() -> Self {
        Self::new(USUAL_BUFFER)
    }
}

impl Beat {
    /// That of a thread whose input waits in a `buffer` of so many bytes, as Linux counts them.
    pub fn new(buffer: usize) -> Self {
        let (room, never) = ((buffer / TRUE_SIZE / BUFFER_SHARE) as u64, Instant(0));
        Self { room, last_turn: never, last_input: never, lateness: Span::ZERO }
    }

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
        let interval = SLOWEST.min(USUAL + (self.lateness / SLEEPS - USUAL_LATENESS) * GIVE_WAY);
        let is_sparse = began - std::mem::replace(&mut self.last_input, began) > interval * 2;
        let until_full = gathered * self.room / received as u64;
        (!is_sparse || received > 1).then(|| began + until_full.clamp(QUICKEST, interval))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The intervals after some turns, each given by the µs since the last and the datagrams that it received.
    fn intervals<const N: usize>(mut beat: Beat, turns: [(u64, usize); N]) -> [Option<Span>; N] {
        let mut now = Instant(1_000_000);
        turns.map(|(after_us, received)| {
            now += Span(after_us);
            beat.next(now, received).map(|next| next - now)
        })
    }

    #[test]
    fn there_is_no_beat_while_input_is_sparse() {
        let turns = [(20_000, 1), (300, 1), (1_400, 0), (9_000, 1)];
        assert_eq!(intervals(Beat::default(), turns), [None, Some(USUAL), None, None]);
    }

    #[test]
    fn it_quickens_only_so_that_input_fills_no_more_than_a_quarter_of_the_buffer() {
        let turns = [(0, 2), (1_400, 46), (1_200, 69), (800, 2_000)];
        assert_eq!(intervals(Beat::default(), turns)[1..], [USUAL, Span(800), QUICKEST].map(Some));
        assert_eq!(intervals(Beat::new(16 << 20), turns)[1..], [USUAL, USUAL, Span(728)].map(Some));
    }

    #[test]
    fn the_beat_slows_while_timers_are_late_and_not_for_one_stall() {
        let (mut beat, mut now) = (Beat::default(), Instant(1_000_000));
        let mut after = |sleeps, late_us| {
            (0..sleeps).for_each(|_| beat.note_lateness(Span(late_us)));
            now += USUAL;
            beat.next(now, 2).map(|next| next - now)
        };
        assert_eq!(after(100, 55), Some(USUAL));
        assert_eq!(after(1, 90_000), Some(USUAL));
        assert_eq!(after(100, 500), Some(SLOWEST));
        assert_eq!(after(100, 55), Some(USUAL));
    }
}
