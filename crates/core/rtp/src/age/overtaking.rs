//! Dates a packet of audio for a party by a newer one of its stream, which has overtaken it.
//!
//! The sender's edge does the same. But if the sender has just changed its edge, the old one gets only the slow packets
//! and the new one only the quick. Both come here.
//!
//! Video is left alone. Its timestamps do not count its pacer, and the overlay itself reorders it under load.

use wire::prefetch::Pass;
use wire::{Few, Instant, Span};

use super::clock_rate::ClockRate;
use super::stream::{MOST_OVERTAKING, RESTART};
use crate::Header;
use crate::classifier::MOST_STREAMS;

/// The newest packet of a stream.
#[repr(C)]
struct Newest {
    ssrc: u32,
    timestamp: u32,
    sequence: u16,
    sent: Instant,
    arrived: Instant,
    rate: ClockRate,
}

impl Newest {
    #[inline]
    fn advance(&mut self, now: Instant, sent: Instant, header: Header) {
        let interval = now - self.arrived;
        if let Ok(ticks @ 1..) = u64::try_from(header.timestamp.wrapping_sub(self.timestamp).cast_signed()) {
            if header.sequence == self.sequence.wrapping_add(1) {
                self.rate.on_step(header, ticks, interval);
            }
            self.rate.on_packet(ticks, interval, Span::ZERO, false);
        }
        (self.sequence, self.timestamp, self.sent, self.arrived) =
            (header.sequence, header.timestamp, sent, now);
    }
}

/// The streams of audio that one party is sent.
#[derive(Default)]
pub struct Overtaking {
    streams: Few<Newest, 1>,
}

impl Overtaking {
    /// One stream needs only so many of its first bytes, but at the end of a period.
    pub const USUAL_BYTES: usize =
        Few::<Newest, 1>::HEAD + std::mem::offset_of!(Newest, rate) + ClockRate::USUAL_BYTES;

    /// Prefetches what [`Self::date`] will need beyond those.
    #[inline(always)]
    pub fn prefetch(&self, pass: Pass) {
        self.streams.prefetch_rest(pass);
    }

    /// When a `packet` was sent, which its sender's edge has dated as `sent`.
    #[inline]
    pub fn date(&mut self, now: Instant, sent: Instant, packet: &[u8]) -> Instant {
        let Some(header @ Header { ssrc, sequence, timestamp, .. }) = Header::of(packet) else { return sent };
        // A stream may begin again with lower numbers.
        let is_current = |it: &Newest| now < it.sent + RESTART;
        if !self.streams.iter().all(is_current) {
            self.streams.retain(is_current);
        }
        let has_room = self.streams.len() < MOST_STREAMS;
        match self.streams.iter_mut().find(|it| it.ssrc == ssrc) {
            Some(newest)
                if (0..MOST_OVERTAKING).contains(&newest.sequence.wrapping_sub(sequence).cast_signed()) =>
            {
                let ticks = u64::try_from(newest.timestamp.wrapping_sub(timestamp).cast_signed());
                let lag = |ticks| newest.rate.likeliest().time_of(ticks);
                return ticks.map_or(sent, |ticks| sent.min(newest.sent - lag(ticks)));
            }
            Some(newest) => newest.advance(now, sent, header),
            None if has_room => {
                let rate = ClockRate::new(header, false);
                self.streams.push(Newest { ssrc, sequence, timestamp, sent, arrived: now, rate });
            }
            None => {}
        }
        sent
    }
}
