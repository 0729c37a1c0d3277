//! The clock of a party's audio, which its edge tells its standby.
//!
//! A sender may repeat a packet at its next edge that the former one has passed on. If no newer packet has come there
//! first, only that clock shows that it is old.

use rtp::Header;
use rtp::age::{NOTABLE, OLDEST_RESENT};
use wire::{Instant, LIFETIME, Span};

/// It is told again this often, since a message may be lost and a clock may drift.
const INTERVAL: Span = Span::from_secs(8);

/// How far a stream of audio had got at some time.
#[derive(Clone, Copy)]
pub struct ClockReading {
    /// Its SSRC, its timestamp, and its ticks in a second.
    pub clock: [u32; 3],
    /// That time.
    pub at: Instant,
}

impl ClockReading {
    /// Whether it must be told again: it is old, or the present `clock` has fallen behind it.
    pub fn is_stale(self, now: Instant, [ssrc, timestamp, _]: [u32; 3]) -> bool {
        now >= self.at + INTERVAL || (self.clock[0] == ssrc && self.lag(timestamp, now).is_some())
    }

    /// How far off it is from the `clock` of `now`, if that is of the same stream.
    pub fn error(self, now: Instant, [ssrc, timestamp, _]: [u32; 3]) -> Option<Span> {
        self.due(timestamp).filter(|_| ssrc == self.clock[0]).map(|due| (due - now) + (now - due))
    }

    /// When a packet with this `timestamp` would arrive if it met no queue.
    pub fn due(self, timestamp: u32) -> Option<Instant> {
        let [_, start, hertz] = self.clock;
        let ticks = i64::from(timestamp.wrapping_sub(start).cast_signed());
        Some(Instant(self.at.0.saturating_add_signed((ticks * 1_000_000).checked_div(hertz.into())?)))
    }

    /// How long before this `time` a `timestamp` was due, if that is more than jitter and a sender may resend after as long.
    fn lag(self, timestamp: u32, time: Instant) -> Option<Span> {
        Some(time - self.due(timestamp)?).filter(|lag| (NOTABLE..OLDEST_RESENT).contains(lag))
    }
}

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
        let heard = self.heard.filter(|it| arrived < it.at + INTERVAL * 3)?;
        let header = Header::of(packet).filter(|it| it.ssrc == heard.clock[0])?;
        let first = *self.first_packet.get_or_insert(arrived);
        heard.lag(header.timestamp, arrived).filter(|_| arrived < first + LIFETIME)
    }
}
