//! The clock of a party's audio, which its edge tells its standby.
//!
//! A sender may repeat a packet at its next edge that the former one has passed on. If no newer packet has come there
//! first, only that clock shows that it is old.

use rtp::Header;
use rtp::age::{NOTABLE, OLDEST_RESENT};
use wire::{Instant, LIFETIME, RelayId, Span};

use super::{Session, Shared};
use crate::Message;

/// It is told again this often, since a message may be lost and a clock may drift.
const INTERVAL: Span = Span::from_secs(8);

/// A stream's SSRC, timestamp and ticks in a second, and when it had that timestamp.
type Reading = ([u32; 3], Instant);

#[derive(Default)]
pub struct AudioClock {
    /// Whom this relay last told, and what.
    told: Option<(RelayId, Reading)>,
    /// What it was last told, and when that stream first came here since.
    heard: Option<Reading>,
    first_packet: Option<Instant>,
}

impl AudioClock {
    pub fn on_message(&mut self, now: Instant, clock: [u32; 3]) {
        (self.heard, self.first_packet) = (Some((clock, now)), None);
    }

    /// How long ago a `packet` that `arrived` then was first due, if it may be a repeat.
    ///
    /// Only the stream's first moments here are judged so. If it stays behind, its timestamps have stood still.
    pub fn lag(&mut self, arrived: Instant, packet: &[u8]) -> Option<Span> {
        let heard @ ([ssrc, ..], _) = self.heard.filter(|it| arrived < it.1 + INTERVAL * 3)?;
        let header = Header::of(packet).filter(|it| it.ssrc == ssrc)?;
        let first = *self.first_packet.get_or_insert(arrived);
        lag_behind(heard, header.timestamp, arrived).filter(|_| arrived < first + LIFETIME)
    }
}

/// How long before this `time` a `timestamp` was due, if that is more than jitter and a sender may resend after as long.
fn lag_behind(([_, start, hertz], read): Reading, timestamp: u32, time: Instant) -> Option<Span> {
    let ticks = i64::from(timestamp.wrapping_sub(start).cast_signed());
    let due = Instant(read.0.saturating_add_signed((ticks * 1_000_000).checked_div(hertz.into())?));
    Some(time - due).filter(|lag| (NOTABLE..OLDEST_RESENT).contains(lag))
}

impl Session {
    /// Tells the standby, if that is due or the clock has fallen behind. Between two sites the other party's edge drops
    /// the copy, since no one failure changes both.
    pub fn tell_audio_clock(&mut self, now: Instant, shared: &mut Shared) {
        let standby = self.election.lead().and_then(|lead| lead.successors.first().copied());
        let is_stale = |told: Reading, [ssrc, timestamp, _]: [u32; 3]| {
            now >= told.1 + INTERVAL || (told.0[0] == ssrc && lag_behind(told, timestamp, now).is_some())
        };
        if self.claims.homes[0] == self.claims.homes[1]
            && let Some(to) = standby
            && let Some(clock) = self.uplink.audio_clock(now)
            && self.audio_clock.told.is_none_or(|(whom, told)| whom != to || is_stale(told, clock))
        {
            self.audio_clock.told = Some((to, (clock, now)));
            shared.tell(to, Message::AudioClock { leg: self.leg(), clock });
        }
    }
}
