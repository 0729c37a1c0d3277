//! Finds how long a party's packets wait in a queue on its uplink, from the RTP timestamps of its audio.
//!
//! A packet's arrival less its timestamp is constant while nothing waits, so whatever is above the least is a wait. But
//! a sender may also let its timestamps stand still. So while there seems to be a wait the party is challenged, and an
//! echo, which has been through the same queue, says how much of it is real.

use wire::{Instant, Span};

/// Opus always counts 48 kHz (RFC 7587), and usually has packets of 20 ms or a multiple. Other audio is not followed.
const TICKS_PER_MS: u32 = 48;
const PACKET_TICKS: u32 = 20 * TICKS_PER_MS;

/// A shorter wait needs no challenge: it is jitter.
pub const NOTABLE: Span = Span::from_millis(40);

#[derive(Default)]
pub struct Uplink {
    /// The SSRC, sequence number and timestamp of the newest audio, and when it arrived.
    newest: Option<(u32, u16, u32, Instant)>,
    is_opus: bool,
    wait: Span,
}

impl Uplink {
    pub fn on_audio(&mut self, arrived: Instant, (ssrc, sequence): (u32, u16), timestamp: u32) {
        if let Some((_, last_sequence, last_timestamp, last_arrived)) = self.newest.filter(|it| it.0 == ssrc)
        {
            let (step, ticks) =
                (sequence.wrapping_sub(last_sequence), timestamp.wrapping_sub(last_timestamp));
            if step.cast_signed() <= 0 {
                return;
            }
            self.is_opus |= step == 1 && ticks > 0 && ticks % PACKET_TICKS == 0;
            // A silence in audio of 8 or 16 kHz may happen to be as long as such a packet.
            self.is_opus &= !matches!(ticks, 160 | 240 | 320);
            let sending = Span(u64::from(ticks) * 1_000 / u64::from(TICKS_PER_MS));
            self.wait =
                if self.is_opus { self.wait + (arrived - last_arrived) - sending } else { Span::ZERO };
        } else {
            *self = Self::default();
        }
        self.newest = Some((ssrc, sequence, timestamp, arrived));
    }

    /// Takes the RTT of an echo, above the path's least. Nothing that came before it has waited for longer.
    pub fn on_echo(&mut self, queue: Span) {
        self.wait = self.wait.min(queue);
    }

    /// How long the newest audio waited. Video that comes after it has been in the same queue.
    pub fn wait(&self) -> Span {
        self.wait
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The wait after ten packets with these steps of timestamp and of arrival.
    fn wait_ms(ticks: u32, interval_ms: u64) -> u64 {
        let mut uplink = Uplink::default();
        (0..=10)
            .for_each(|n| uplink.on_audio(Instant(n * interval_ms * 1_000), (1, n as u16), n as u32 * ticks));
        uplink.wait().0 / 1_000
    }

    #[test]
    fn only_opus_that_arrives_more_slowly_than_it_was_sent_has_waited() {
        assert_eq!([wait_ms(960, 20), wait_ms(960, 30), wait_ms(960, 5), wait_ms(160, 20)], [0, 100, 0, 0]);
    }

    #[test]
    fn one_silence_does_not_make_other_audio_count_as_opus() {
        let mut uplink = Uplink::default();
        for (sequence, frame) in (0..).zip([0].into_iter().chain(6..50)) {
            uplink.on_audio(Instant(u64::from(frame) * 20_000), (1, sequence), frame * 160_u32);
        }
        assert_eq!(uplink.wait(), Span::ZERO);
    }
}
