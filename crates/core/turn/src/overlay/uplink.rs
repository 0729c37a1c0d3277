//! Finds how long a client's packets were held up on their way here, from the RTP timestamps of its audio.
//!
//! A packet that follows a silence has waited for as much of it as its timestamp does not explain. But the sender may
//! have let its timestamps stand still, and this is for a client that answers no challenge with which to tell. So such a
//! wait counts only while it drains, as it does when the packets that were held behind the first come in a rush. One
//! that has grown little by little counts for as long as it stands.

use wire::uplink::{TELEPHONE_KHZ, is_telephone};
use wire::{Instant, Span};

/// Other audio than a telephone's is followed only if it counts 48 kHz, as Opus does (RFC 7587).
const OPUS_KHZ: u64 = 48;

/// Packets of audio are this long, or a multiple.
const SHORTEST_PACKET: Span = Span::from_millis(10);

/// A smaller change of the wait is jitter.
const JITTER: Span = Span::from_millis(10);

/// A wait that has not fallen for this long is forgiven.
const PATIENCE: Span = Span::from_millis(100);

/// A sender's clock may be slow by one part in this many. A wait that grows no faster is forgiven.
const DRIFT: u64 = 1_000;

#[derive(Default)]
pub struct Uplink {
    /// The SSRC, sequence number and timestamp of the newest audio, and when it arrived.
    newest: Option<(u32, u16, u32, Instant)>,
    is_followed: bool,
    wait: Span,
    /// The wait when it began or last fell, and when that was.
    mark: (Span, Instant),
    /// The wait that has grown in steps of under `PATIENCE`.
    standing: Span,
}

impl Uplink {
    /// How long a `packet` that `arrived` then has waited. Video has been in the same queue as the audio before it.
    pub fn wait(&mut self, arrived: Instant, packet: &[u8], is_audio: bool) -> Span {
        let &[128..=191, 0..192 | 224.., s0, s1, t0, t1, t2, t3, a, b, c, d, ..] = packet else {
            return Span::ZERO;
        };
        if arrived >= self.mark.1 + PATIENCE {
            (self.wait, self.mark) = (Span::ZERO, (Span::ZERO, arrived));
        }
        let [ssrc, timestamp] = [[a, b, c, d], [t0, t1, t2, t3]].map(u32::from_be_bytes);
        // The end of a long rush of audio is classified as video.
        if is_audio || self.newest.is_some_and(|it| it.0 == ssrc) {
            let khz = if is_telephone(packet) { TELEPHONE_KHZ } else { OPUS_KHZ };
            self.on_audio(arrived, ssrc, u16::from_be_bytes([s0, s1]), timestamp, khz);
        }
        self.wait.max(self.standing)
    }

    fn on_audio(&mut self, arrived: Instant, ssrc: u32, sequence: u16, timestamp: u32, khz: u64) {
        let Some((_, last_sequence, last_timestamp, last_arrived)) = self.newest.filter(|it| it.0 == ssrc)
        else {
            // Padding and retransmissions of video are small too, and must not displace the audio.
            if !self.is_followed || self.newest.is_none_or(|it| arrived > it.3 + Span::from_secs(5)) {
                *self = Self { newest: Some((ssrc, sequence, timestamp, arrived)), ..Self::default() };
            }
            return;
        };
        let step = sequence.wrapping_sub(last_sequence).cast_signed();
        if step <= 0 {
            return;
        }
        self.newest = Some((ssrc, sequence, timestamp, arrived));
        let sending = Span(u64::from(timestamp.wrapping_sub(last_timestamp)) * 1_000 / khz);
        let interval = arrived - last_arrived;
        let is_on_pace = interval.0.abs_diff(sending.0) < sending.0 / 4;
        self.is_followed = sending >= SHORTEST_PACKET && (self.is_followed || is_on_pace);
        let is_regular = self.is_followed && sending.0.is_multiple_of(SHORTEST_PACKET.0);
        let step = if interval < sending + PATIENCE { interval } else { sending };
        self.standing =
            if is_regular { self.standing + step - sending - sending / DRIFT } else { Span::ZERO };
        let was_waiting = self.mark.0 > JITTER;
        self.wait = if self.is_followed { self.wait + interval - sending } else { Span::ZERO };
        if self.wait + JITTER <= self.mark.0 || (!was_waiting && self.wait > JITTER) {
            self.mark = (self.wait, arrived);
        }
    }
}
