//! A series: the packets that one sender has numbered in a row. Each stream is one, and begins another if it is renumbered.

use super::{PACKET_MS, PAUSE, Sample, Tally, millis};
use crate::Instant;

/// A larger step in the numbers is a loss only if there was time to send so many: RFC 3550's `MAX_DROPOUT`.
const MAX_DROPOUT: u64 = 3_000;

/// A series may have been sent at this many times its mean rate while nothing came.
const MOST_SPEED_UP: u64 = 4;

/// A packet can be told from a repeat if it is less than this far behind the highest.
const WINDOW: i32 = u128::BITS.cast_signed();

/// The least audio that a call's packet holds.
const SHORTEST_PACKET_MS: u32 = 10;

/// The most audio that a packet holds: Opus's limit (RFC 6716). Packets that are further apart have a pause between them.
const LONGEST_PACKET_MS: u32 = 120;

/// A browser's probes come in bursts, which in all last less than this.
const FLOWED_MS: u32 = 500;

/// What a meter remembers of a series. The default one has no packets, and takes none.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Series {
    /// The kind of its first packet.
    pub is_video: bool,
    /// Its timestamps have gone back, as those of resent video do, or its packets have been taken for both kinds.
    may_be_probes: bool,
    /// Its sender has paused it.
    pub has_paused: bool,
    source: u32,
    /// The highest number seen, and how many of its bits are known.
    highest: u32,
    bits: u8,
    /// That packet's clock, and the earliest that it was sent.
    clock: u32,
    made_ms: u32,
    /// Bit `n` is set if the packet `n` before the highest has been counted.
    window: u128,
    /// When a packet was last counted.
    pub arrived: Instant,
    /// How far its numbers have advanced, and in how long.
    pub advance: u32,
    lasted_ms: u32,
    /// The time between its last two packets of audio, and the last such time that came twice in a row.
    last_interval_ms: u8,
    interval_ms: u8,
}

impl Series {
    pub fn beginning_with(now: Instant, sample: &Sample) -> Self {
        Self {
            is_video: sample.is_video(),
            may_be_probes: false,
            has_paused: false,
            source: sample.source,
            highest: sample.sequence,
            bits: sample.bits,
            clock: sample.clock.unwrap_or_default().0,
            made_ms: wrapping_ms(sample.made),
            window: 1,
            arrived: now,
            advance: 0,
            lasted_ms: 0,
            last_interval_ms: 0,
            interval_ms: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.window == 0
    }

    /// Whether a packet is its very next.
    #[inline]
    pub fn is_followed_by(&self, sample: &Sample) -> bool {
        self.is_stream_of(sample) && self.step_to(sample) == 1
    }

    #[inline]
    fn is_stream_of(&self, sample: &Sample) -> bool {
        // The kind of RTP is a guess, and its source alone names its stream. The library numbers each kind apart.
        let is_of_kind = sample.clock.is_some() || self.is_video == sample.is_video();
        !self.is_empty() && self.source == sample.source && is_of_kind
    }

    /// How far a packet is beyond this series' window, if it can be of this series.
    pub fn distance_to(&self, now: Instant, sample: &Sample) -> Option<u32> {
        if !self.is_stream_of(sample) {
            return None;
        }
        let step = self.step_to(sample);
        let Ok(ahead) = u64::try_from(step) else { return (step > -WINDOW).then_some(0) };
        let expected = || {
            u64::from(self.advance) * u64::from(millis(now - self.arrived)) / u64::from(self.lasted_ms.max(1))
        };
        (ahead < MAX_DROPOUT || ahead / MOST_SPEED_UP <= expected())
            .then(|| (step - WINDOW).max(0).cast_unsigned())
    }

    /// Whether this packet or an earlier one has shown that it may be a stream of resends and padding.
    pub fn may_be_probes(&mut self, sample: &Sample) -> bool {
        let is_earlier =
            sample.clock.is_some_and(|(clock, _)| clock.wrapping_sub(self.clock).cast_signed() < 0);
        self.may_be_probes |=
            self.is_video != sample.is_video() || self.is_video && is_earlier && self.step_to(sample) > 0;
        self.may_be_probes
    }

    /// Adds the loss and the gap that a packet of this series shows to `tally`. Returns false for a repeat.
    #[inline(always)]
    pub fn note(&mut self, now: Instant, sample: &Sample, step: i32, tally: &mut Tally) -> bool {
        let (distance, idle_ms) = (step.unsigned_abs(), millis(now - self.arrived));
        let pause_ms = if step > 0 {
            // Either can understate a pause: a sender's clock may stand still in one, and a packet may be taken for older than it is.
            let by_clock = sample
                .clock
                .map_or(0, |(clock, ticks_per_ms)| move_on(&mut self.clock, clock) / ticks_per_ms);
            let sending_ms = by_clock.max(move_on(&mut self.made_ms, wrapping_ms(sample.made)));
            self.highest =
                if sample.bits > self.bits { sample.sequence } else { self.highest.wrapping_add(distance) };
            self.bits = self.bits.max(sample.bits);
            self.window = self.window.unbounded_shl(distance) | 1;
            self.advance = self.advance.saturating_add(distance);
            if distance > 1 {
                tally.lost = tally.lost.saturating_add(self.most_sent(sample, sending_ms).min(distance - 1));
            } else if !self.is_video {
                // Its own clock has no jitter. One that seems to stand still is slower than was guessed.
                self.note_interval(if by_clock >= SHORTEST_PACKET_MS { by_clock } else { sending_ms });
            }
            sending_ms.saturating_sub(distance.saturating_mul(self.packet_ms()))
        } else if self.window >> distance & 1 == 0 {
            self.window |= 1 << distance;
            // One from before the first, as a failover replays, was never taken for lost.
            tally.lost = tally.lost.saturating_sub((distance < self.advance).into());
            0
        } else {
            return false;
        };
        tally.worst_gap_ms = tally.worst_gap_ms.max(idle_ms.saturating_sub(pause_ms));
        self.arrived = now;
        self.has_paused |= pause_ms.saturating_add(self.packet_ms()) >= millis(PAUSE);
        self.lasted_ms = self.lasted_ms.saturating_add(idle_ms.saturating_sub(pause_ms));
        true
    }

    /// The most packets of media that can lie between the last packet and a `sample` that was sent so much later. A browser
    /// also numbers its probes among its audio, and edges drop the surplus.
    fn most_sent(&self, sample: &Sample, sending_ms: u32) -> u32 {
        let each_ms = SHORTEST_PACKET_MS.max(self.interval_ms.into());
        let is_timed = !self.is_video && sample.clock.is_some();
        if is_timed { sending_ms.saturating_sub(each_ms / 2) / each_ms } else { u32::MAX }
    }

    /// Whether it has been sent for long enough to be media.
    pub fn has_flowed(&self) -> bool {
        self.lasted_ms >= FLOWED_MS
    }

    /// The time between two of its packets while it is being sent.
    pub fn packet_ms(&self) -> u32 {
        PACKET_MS.max(self.interval_ms.into())
    }

    /// Packets hold a multiple of 10 ms, so rounding takes out jitter.
    fn note_interval(&mut self, ms: u32) {
        let rounded = ms.saturating_add(5) / 10 * 10;
        let ms = if rounded <= LONGEST_PACKET_MS { rounded as u8 } else { 0 };
        if std::mem::replace(&mut self.last_interval_ms, ms) == ms && ms > 0 {
            self.interval_ms = ms;
        }
    }

    /// How far a packet's number is ahead of the highest.
    pub fn step_to(&self, sample: &Sample) -> i32 {
        let unknown = u32::BITS - u32::from(self.bits.min(sample.bits));
        (sample.sequence.wrapping_sub(self.highest) << unknown).cast_signed() >> unknown
    }
}

fn wrapping_ms(time: Instant) -> u32 {
    (time.0 / 1_000) as u32
}

/// Sets a `clock` that wraps to a later `reading`, and returns how far that has advanced it.
fn move_on(clock: &mut u32, reading: u32) -> u32 {
    reading.wrapping_sub(std::mem::replace(clock, reading)).cast_signed().max(0).cast_unsigned()
}
