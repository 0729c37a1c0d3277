//! Interrupt coalescing for a thread of the packet path: how long input accumulates between two turns of its event loop.
//!
//! A wake-up costs as much as several datagrams, and so does each half-empty bundle. A thread with input therefore polls
//! at an interval, the beat, instead of waking for each datagram. The beat slows as the thread nears the load at which
//! it refuses calls, since only then is time worth more than latency, until its turns are full.
//! See journal/decisions/speed/delay-only-where-it-buys-calls.md.
//!
//! A thread that waits for its core shares the host with many others, and their wake-ups are most of that host's work.
//! So its beat slows too. See journal/decisions/speed/a-slower-beat-on-a-crowded-host.md.

use std::ops::Range;

use wire::{Instant, Span};

/// The interval of a lightly loaded thread. It adds half of that to the mean latency.
const LIGHT: Span = Span::from_micros(1_400);

/// The interval of one that is nearly full.
const LOADED: Span = Span::from_millis(4);

/// The interval grows from the one to the other over this range of [`Beat::fullness`]. A longer interval lowers that
/// figure, so in a narrower range the two would swing.
const SLOWING: Range<f64> = 0.5..0.8;

/// The longest on a crowded host. A trunk's acknowledgements may wait as long anyway.
const SLOWEST_IF_CROWDED: Span = Span::from_millis(5);

/// A timer is this late on a quiet host. Any more lateness adds `GIVE_WAY` times itself to the light interval.
const USUAL_LATENESS: Span = Span::from_micros(120);
const GIVE_WAY: u64 = 16;

/// The mean lateness is over about this many sleeps. None counts for more than `MOST_LATENESS`, so that one stall
/// changes little.
const SLEEPS: u64 = 32;
const MOST_LATENESS: Span = Span::from_millis(2);

/// The shortest interval. Below it, wake-ups would cost a tenth of the core.
const QUICKEST: Span = Span::from_micros(500);

/// The interval shrinks to keep a turn to this many bytes, where each datagram counts for `OVERHEAD` more than it holds.
/// That is about 240 datagrams of audio, or 37 full ones. A larger batch saves little CPU and adds latency, since each
/// datagram waits until the whole batch is processed. With video it also costs usable calls in a takeover.
const FULL_TURN: u64 = 48_000;
const OVERHEAD: u64 = 80;

/// What a datagram may take of a socket's buffer, as Linux counts it. Many cards take this much for a short one too.
const TRUE_SIZE: usize = 2_304;

/// One turn's input may fill one part in so many of that buffer. The rest is for bursts and stalls.
const BUFFER_SHARE: usize = 4;

/// What one turn has read.
#[derive(Clone, Copy, Default)]
pub(crate) struct Intake {
    pub datagrams: u64,
    pub bytes: u64,
}

/// Decides when a thread takes its next turn.
pub(crate) struct Beat {
    /// The thread's [`cpu_fullness`](relay::Relay::cpu_fullness). It refuses calls at 1.
    pub fullness: f64,
    /// The most datagrams that may gather in its socket.
    room: u64,
    last_turn: Instant,
    last_input: Instant,
    /// The mean lateness of its timers, times `SLEEPS`.
    lateness: Span,
}

impl Default for Beat {
    /// That of a thread whose input waits in ample buffers.
    fn default() -> Self {
        Self::new(2 * net::BUFFER_BYTES)
    }
}

impl Beat {
    /// That of a thread whose input waits in a `buffer` of so many bytes, as Linux counts them.
    pub fn new(buffer: usize) -> Self {
        let (room, never) = ((buffer / TRUE_SIZE / BUFFER_SHARE) as u64, Instant::default());
        Self { fullness: 0.0, room, last_turn: never, last_input: never, lateness: Span::ZERO }
    }

    /// Notes that a sleep has ended this `late`.
    pub fn note_lateness(&mut self, late: Span) {
        self.lateness = self.lateness - self.lateness / SLEEPS + late.min(MOST_LATENESS);
    }

    /// When to start the next turn, given when the last one `began` and what it read. `None` means wait for input: it is
    /// so sparse that waking for each datagram costs no more.
    pub fn next(&mut self, began: Instant, Intake { datagrams, bytes }: Intake) -> Option<Instant> {
        let gathered = (began - std::mem::replace(&mut self.last_turn, began)).min(Span::from_secs(1));
        if datagrams == 0 {
            return None;
        }
        let for_crowd = SLOWEST_IF_CROWDED.min(LIGHT + (self.lateness / SLEEPS - USUAL_LATENESS) * GIVE_WAY);
        let slowed = ((self.fullness - SLOWING.start) / (SLOWING.end - SLOWING.start)).clamp(0.0, 1.0);
        let slowest = for_crowd.max(LIGHT + (LOADED - LIGHT).scaled(slowed));
        let is_sparse = began - std::mem::replace(&mut self.last_input, began) > slowest * 2;
        let until_full =
            (gathered * FULL_TURN / (bytes + datagrams * OVERHEAD)).min(gathered * self.room / datagrams);
        (!is_sparse || datagrams > 1).then(|| began + until_full.clamp(QUICKEST, slowest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const AUDIO: u64 = 120;
    const VIDEO: u64 = 1_200;

    /// The interval in µs after a turn that has read so many `datagrams` of one `size`, which came within 4 ms.
    fn interval(mut beat: Beat, datagrams: u64, size: u64) -> u64 {
        let (now, intake) = (Instant(1_000_000), Intake { datagrams, bytes: datagrams * size });
        beat.next(now - LOADED, intake);
        (beat.next(now, intake).unwrap() - now).0
    }

    #[test]
    fn there_is_no_beat_while_input_is_sparse() {
        let (mut beat, mut now) = (Beat::default(), Instant(1_000_000));
        let intervals = [(20_000, 1), (300, 1), (1_400, 0), (9_000, 1)].map(|(after_us, datagrams)| {
            now += Span(after_us);
            beat.next(now, Intake { datagrams, bytes: datagrams * AUDIO }).map(|next| next - now)
        });
        assert_eq!(intervals, [None, Some(LIGHT), None, None]);
    }

    #[test]
    fn the_beat_slows_only_as_the_thread_nears_its_limit() {
        let at = |fullness| interval(Beat { fullness, ..Beat::default() }, 100, AUDIO);
        assert_eq!([0.0, 0.5, 0.8, 1.2].map(at), [1_400, 1_400, 4_000, 4_000]);
        assert!(at(0.65).abs_diff(2_700) <= 1);
    }

    #[test]
    fn it_quickens_once_turns_are_full_and_video_fills_them_sooner() {
        let with = |(datagrams, size)| interval(Beat { fullness: 1.0, ..Beat::default() }, datagrams, size);
        let loads = [(240, AUDIO), (480, AUDIO), (150, VIDEO), (2_000, VIDEO)];
        assert_eq!(loads.map(with), [4_000, 2_000, 1_000, QUICKEST.0]);
    }

    #[test]
    fn input_fills_only_a_quarter_of_the_small_buffer_that_linux_grants_by_default() {
        let with = |datagrams| interval(Beat { fullness: 1.0, ..Beat::new(2 * 212_992) }, datagrams, AUDIO);
        assert_eq!([46, 184].map(with), [4_000, 1_000]);
    }

    #[test]
    fn the_beat_slows_while_timers_are_late_and_not_for_one_stall() {
        let (mut beat, mut now) = (Beat::default(), Instant(1_000_000));
        let mut after = |sleeps, late_us| {
            (0..sleeps).for_each(|_| beat.note_lateness(Span(late_us)));
            now += LIGHT;
            beat.next(now, Intake { datagrams: 2, bytes: 2 * AUDIO }).map(|next| next - now)
        };
        assert_eq!(after(100, 55), Some(LIGHT));
        assert_eq!(after(1, 90_000), Some(LIGHT));
        assert_eq!(after(100, 500), Some(SLOWEST_IF_CROWDED));
        assert_eq!(after(100, 55), Some(LIGHT));
    }
}
