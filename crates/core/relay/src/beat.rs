//! Interrupt coalescing for a shell's thread: how long input accumulates between two turns of the event loop.
//!
//! A wake-up costs as much as several datagrams, and so does each half-empty bundle. A thread with input therefore polls
//! at an interval, the beat, instead of waking for each datagram. The busier it is, the slower is its beat, because time
//! is then worth more than latency. See journal/decisions/speed/a-longer-beat-under-load.md.
//!
//! A thread that waits for its core shares the host with many others, and their wake-ups are most of that host's work.
//! So its beat slows too. See journal/decisions/speed/a-slower-beat-on-a-crowded-host.md.

use wire::{Instant, Span};

/// The interval of a lightly loaded thread. It adds half of that to the mean latency.
const LIGHT: Span = Span::from_micros(1_400);

/// The interval of one that is at least so busy. In between, the two are in proportion.
const LOADED: (Span, f64) = (Span::from_millis(4), 0.2);

/// The longest on a crowded host. A trunk's acknowledgements may wait as long anyway.
const SLOWEST: Span = Span::from_millis(5);

/// A timer is this late on a quiet host. Any more lateness adds `GIVE_WAY` times itself to the light interval.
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
    busy: f64,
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
        Self { room, busy: 0.0, last_turn: never, last_input: never, lateness: Span::ZERO }
    }

    /// Notes the `share` of its time for which the thread has lately been busy.
    pub fn note_busy(&mut self, share: f64) {
        self.busy = share;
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
        let for_crowd = SLOWEST.min(LIGHT + (self.lateness / SLEEPS - USUAL_LATENESS) * GIVE_WAY);
        let interval = for_crowd.max(LOADED.0.scaled((self.busy / LOADED.1).min(1.0)));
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
        assert_eq!(intervals(Beat::default(), turns), [None, Some(LIGHT), None, None]);
    }

    #[test]
    fn the_beat_slows_as_the_thread_gets_busy() {
        let at = |busy| intervals(Beat { busy, ..Beat::new(8 << 20) }, [(4_000, 400); 2])[1];
        assert_eq!(
            [0.0, 0.07, 0.1, 0.2, 1.0].map(at),
            [1_400, 1_400, 2_000, 4_000, 4_000].map(|it| Some(Span(it)))
        );
    }

    #[test]
    fn it_quickens_so_that_input_fills_only_a_quarter_of_the_buffer() {
        let (beat, turns) =
            (Beat { busy: 1.0, ..Beat::default() }, [(0, 2), (4_000, 46), (1_200, 69), (800, 2_000)]);
        assert_eq!(intervals(beat, turns)[1..], [LOADED.0, Span(800), QUICKEST].map(Some));
    }

    #[test]
    fn the_beat_slows_while_timers_are_late_and_not_for_one_stall() {
        let (mut beat, mut now) = (Beat::default(), Instant(1_000_000));
        let mut after = |sleeps, late_us| {
            (0..sleeps).for_each(|_| beat.note_lateness(Span(late_us)));
            now += LIGHT;
            beat.next(now, 2).map(|next| next - now)
        };
        assert_eq!(after(100, 55), Some(LIGHT));
        assert_eq!(after(1, 90_000), Some(LIGHT));
        assert_eq!(after(100, 500), Some(SLOWEST));
        assert_eq!(after(100, 55), Some(LIGHT));
    }
}
