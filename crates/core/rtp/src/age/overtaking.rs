//! Dates a packet of audio for a party by a newer one of its stream, which has overtaken it.
//!
//! The sender's edge does the same. But if the sender has just changed its edge, the old one gets only the slow packets
//! and the new one only the quick. Both come here.
//!
//! Video is left alone. Its timestamps do not count its pacer, and the overlay itself reorders it under load.

use wire::prefetch::Pass;
use wire::{Instant, Span};

use super::uplink::{MOST_OVERTAKING, MOST_STREAMS, RESTART};
use crate::Header;

/// The newest packet of a stream.
struct Newest {
    ssrc: u32,
    sequence: u16,
    timestamp: u32,
    sent: Instant,
}

/// The streams of audio that one party is sent.
#[derive(Default)]
pub struct Overtaking {
    streams: Vec<Newest>,
}

impl Overtaking {
    /// Prefetches what [`Self::date`] will need.
    pub fn prefetch(&self, pass: Pass) {
        pass.fetch(&self.streams[..]);
    }

    /// When a `packet` was sent, which its sender's edge has dated as `sent`.
    pub fn date(&mut self, now: Instant, sent: Instant, packet: &[u8]) -> Instant {
        let Some(header @ Header { ssrc, sequence, timestamp, .. }) = Header::of(packet) else { return sent };
        // A stream may begin again with lower numbers.
        self.streams.retain(|it| now < it.sent + RESTART);
        let (own, has_room) = (Newest { ssrc, sequence, timestamp, sent }, self.streams.len() < MOST_STREAMS);
        match self.streams.iter_mut().find(|it| it.ssrc == ssrc) {
            Some(newest)
                if (0..MOST_OVERTAKING).contains(&newest.sequence.wrapping_sub(sequence).cast_signed()) =>
            {
                let ticks = u64::try_from(newest.timestamp.wrapping_sub(timestamp).cast_signed());
                let lag = |ticks| Span(ticks * 1_000 / header.usual_khz());
                return ticks.map_or(sent, |ticks| sent.min(newest.sent - lag(ticks)));
            }
            Some(newest) => *newest = own,
            None => self.streams.extend(has_room.then_some(own)),
        }
        sent
    }
}
