//! The clock of a party's audio, which its edge tells its standby.
//!
//! A sender may repeat a packet at its next edge that the former one has passed on. If no newer packet has come there
//! first, only that clock shows that it is old.

use rtp::Header;
use rtp::age::{NOTABLE, OLDEST_RESENT};
use wire::{Instant, RelayId, Span};

use super::{Session, Shared};
use crate::Message;

/// It is told again this often, since a message may be lost and a clock may drift.
const INTERVAL: Span = Span::from_secs(8);

#[derive(Default)]
pub struct AudioClock {
    /// Whom this relay last told, and when.
    told: Option<(RelayId, Instant)>,
    /// What it was last told, and when.
    heard: Option<([u32; 3], Instant)>,
}

impl AudioClock {
    pub fn on_message(&mut self, now: Instant, clock: [u32; 3]) {
        self.heard = Some((clock, now));
    }

    /// How long ago a `packet` that `arrived` then was first due, if that is more than jitter and it may be a repeat.
    pub fn lag(&self, arrived: Instant, packet: &[u8]) -> Option<Span> {
        let ([ssrc, timestamp, hertz], heard) = self.heard.filter(|it| arrived < it.1 + INTERVAL * 3)?;
        let header = Header::of(packet).filter(|it| it.ssrc == ssrc)?;
        let ticks = i64::from(header.timestamp.wrapping_sub(timestamp).cast_signed());
        let due = Instant(heard.0.saturating_add_signed((ticks * 1_000_000).checked_div(hertz.into())?));
        Some(arrived - due).filter(|lag| (NOTABLE..OLDEST_RESENT).contains(lag))
    }
}

impl Session {
    /// Tells the standby, if that is due. Between two sites the other party's edge drops the copy, since no one failure
    /// changes both.
    pub fn tell_audio_clock(&mut self, now: Instant, shared: &mut Shared) {
        let standby = self.election.lead().and_then(|lead| lead.successors.first().copied());
        let is_due =
            |&to: &RelayId| self.audio_clock.told.is_none_or(|it| it.0 != to || now >= it.1 + INTERVAL);
        if self.claims.homes[0] == self.claims.homes[1]
            && let Some(to) = standby.filter(is_due)
            && let Some(clock) = self.uplink.audio_clock(now)
        {
            self.audio_clock.told = Some((to, now));
            shared.tell(to, Message::AudioClock { leg: self.leg(), clock });
        }
    }
}
