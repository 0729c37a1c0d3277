//! Tells a party's standby the [clock of its audio](party::AudioClock).

use party::ClockReading;
use wire::Instant;

use super::{Session, Shared};
use crate::Message;

impl Session {
    /// Tells the standby, if that is due or the clock has fallen behind.
    pub fn tell_audio_clock(&mut self, now: Instant, shared: &mut Shared) {
        let standby = self.election.lead().and_then(|lead| lead.successors.first().copied());
        if let Some(to) = standby
            && let Some(clock) = self.media.audio_clock_at(now)
            && self.told_clock.is_none_or(|(whom, told)| whom != to || told.is_stale(now, clock))
        {
            self.told_clock = Some((to, ClockReading { clock, at: now }));
            shared.tell(to, Message::AudioClock { leg: self.leg(), clock });
        }
    }
}
