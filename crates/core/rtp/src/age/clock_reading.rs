//! How far a stream's timestamps had got at some time. By that, another relay can date the stream's first packet there.

use wire::{Instant, Span};

use super::{NOTABLE, OLDEST_RESENT};

/// One reading of a stream's clock.
#[derive(Clone, Copy)]
pub struct ClockReading {
    /// Its SSRC, its timestamp, and its ticks in a second.
    pub clock: [u32; 3],
    /// That time.
    pub at: Instant,
}

impl ClockReading {
    /// It is told again this often, since a message may be lost and a clock may drift.
    pub const INTERVAL: Span = Span::from_secs(8);

    /// Whether it must be told again: it is old, or the present `clock` has fallen behind it.
    pub fn is_stale(self, now: Instant, [ssrc, timestamp, _]: [u32; 3]) -> bool {
        now >= self.at + Self::INTERVAL || (self.clock[0] == ssrc && self.lag(timestamp, now).is_some())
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
    pub fn lag(self, timestamp: u32, time: Instant) -> Option<Span> {
        Some(time - self.due(timestamp)?).filter(|lag| (NOTABLE..OLDEST_RESENT).contains(lag))
    }
}
