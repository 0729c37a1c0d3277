//! The clock of a party's audio, which its edge tells its standby.
//!
//! A sender may repeat a packet at its next edge that the former one has passed on. If no newer packet has come there
//! first, only that clock shows that it is old.

use rtp::Header;
use rtp::age::ClockReading;
use wire::{Instant, LIFETIME, Span};

/// What a standby was last told of that clock, and when that stream first came here since.
#[derive(Default)]
pub struct AudioClock {
    heard: Option<ClockReading>,
    first_packet: Option<Instant>,
}

impl AudioClock {
    /// Takes the edge's word.
    pub fn on_message(&mut self, now: Instant, clock: [u32; 3]) {
        (self.heard, self.first_packet) = (Some(ClockReading { clock, at: now }), None);
    }

    /// How long ago a `packet` that `arrived` then was first due, if it may be a repeat.
    ///
    /// Only the stream's first moments here are judged so. If it stays behind, its timestamps have stood still.
    pub(crate) fn lag(&mut self, arrived: Instant, packet: &[u8]) -> Option<Span> {
        let heard = self.heard.filter(|it| arrived < it.at + ClockReading::INTERVAL * 3)?;
        let header = Header::of(packet).filter(|it| it.ssrc == heard.clock[0])?;
        let first = *self.first_packet.get_or_insert(arrived);
        heard.lag(header.timestamp, arrived).filter(|_| arrived < first + LIFETIME)
    }
}
