//! Estimates how long a party's host stalls, from the silences in what it sends.
//!
//! A stall makes a packet older where no edge can see it: before it leaves the sender, or while it waits at the
//! receiver's socket. But a host that has stalled sends nothing either, and otherwise it sends audio every 20 ms.

use wire::{Instant, Span};

/// The usual time between packets of audio (RFC 7587, section 6.1).
const AUDIO_INTERVAL: Span = Span::from_millis(20);

/// The longest stall that is allowed for. A longer silence is more likely the last mile's, or a pause in speech, and a
/// margin for those would leave a long path nothing to carry.
const LONGEST: Span = Span::from_millis(50);

/// The margin beyond the longest stall seen: for a longer one, and for the part of a stall that falls between two packets.
const UNSEEN: Span = Span::from_millis(30);

/// The margin falls by a millisecond in each second.
const FORGETTING: u64 = 1_000;

/// What one party's silences have shown.
#[derive(Default)]
pub struct Stalls {
    last_packet: Option<Instant>,
    /// What is left of the latest stall, and of the longest.
    latest: Span,
    longest: Span,
}

impl Stalls {
    /// Notes a packet from the party, and returns how long a stall may have held it. That holds for the whole burst
    /// which follows a silence.
    #[inline]
    pub fn on_packet(&mut self, now: Instant) -> Span {
        let silence = self.last_packet.replace(now).map_or(Span::ZERO, |last| now - last);
        let seen = (silence - AUDIO_INTERVAL).min(LONGEST);
        // A host that is known to stall may have done so for the whole silence, if its packet was due at the start.
        self.latest = (seen + self.longest).min(silence).min(LONGEST).max(self.latest - silence);
        self.longest = seen.max(self.longest - silence / FORGETTING);
        self.latest
    }

    /// The most that [`Self::usual_wait`] and [`Self::margin`] can come to.
    pub const WORST: [Span; 2] = [AUDIO_INTERVAL, LONGEST];

    /// What [`Self::on_packet`] returns for audio that comes on time.
    pub fn usual_wait(&self) -> Span {
        self.longest.min(AUDIO_INTERVAL)
    }

    /// How long a stall may hold a packet that is sent to the party now.
    #[inline]
    pub fn margin(&self) -> Span {
        LONGEST.min(self.longest + UNSEEN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waits(stalls: &mut Stalls, arrivals_ms: impl IntoIterator<Item = u64>) -> Vec<u64> {
        arrivals_ms.into_iter().map(|ms| stalls.on_packet(Instant(ms * 1_000)).0 / 1_000).collect()
    }

    #[test]
    fn the_burst_after_a_silence_has_waited_and_from_then_on_any_silence_may_be_a_stall() {
        assert_eq!(waits(&mut Stalls::default(), [0, 20, 65, 66, 80, 100]), [0, 0, 25, 24, 14, 20]);
    }

    #[test]
    fn the_margin_follows_the_longest_silence_and_is_slowly_forgotten() {
        let mut stalls = Stalls::default();
        waits(&mut stalls, [0, 20, 50]);
        assert_eq!(stalls.margin(), Span::from_millis(40));
        waits(&mut stalls, (70..=5_050).step_by(20));
        assert_eq!(stalls.margin(), Span::from_millis(35));
        waits(&mut stalls, [9_000]);
        assert_eq!(stalls.margin(), LONGEST);
    }
}
