//! Ends a storm of retransmissions, which would otherwise take all of its sender's rate.
//!
//! pion asks for each lost packet ten times a second until 512 more have come, even once it has it. Those resends
//! displace new video, which it then asks for too. They have a stream and numbers of their own (RFC 4588), so they are
//! no duplicates. But their timestamps go back with each round. In a storm each frame may be resent only once.

use wire::{Instant, Span};

use crate::packet::{Header, VIDEO_KHZ};

/// It is a storm once timestamps have gone back by this much, beyond so many times the time that has passed. B-frames
/// go back by less than twice that time.
const TOLERATED: (Span, u64) = (Span::from_secs(2), 3);

/// One step counts for at most this, since a sender may set its clock anew.
const LONGEST_STEP: Span = Span::from_secs(1);

/// The packets of one frame are resent within this time, and the next round is later.
const ROUND: Span = Span::from_millis(50);

/// What one client's resends have shown.
#[derive(Default)]
pub struct Resends {
    /// The stream that last went back, and when that will be forgiven.
    ssrc: u32,
    forgiven: Instant,
    /// Its highest timestamp in this storm, and when that first came.
    newest: (u32, Instant),
}

impl Resends {
    /// Notes a packet of video that comes next after one with the timestamp `before`.
    #[inline]
    pub fn note(&mut self, now: Instant, header: Header, before: u32) {
        let Ok(ticks @ 1..) = u64::try_from(before.wrapping_sub(header.timestamp).cast_signed()) else {
            return;
        };
        if !self.is_storm(now) {
            (self.ssrc, self.newest) = (header.ssrc, (before, Instant(0)));
        }
        if self.ssrc == header.ssrc {
            let step = Span(ticks * 1_000 / VIDEO_KHZ).min(LONGEST_STEP);
            self.forgiven = (self.forgiven.max(now) + step / TOLERATED.1).min(now + TOLERATED.0);
        }
    }

    /// Whether a packet is part of a storm, and of a frame that has had its turn.
    #[inline]
    pub fn is_surplus(&mut self, now: Instant, packet: &[u8]) -> bool {
        let header = self.is_storm(now).then(|| Header::of(packet)).flatten();
        let Some(Header { timestamp, .. }) = header.filter(|it| it.ssrc == self.ssrc) else { return false };
        if timestamp.wrapping_sub(self.newest.0).cast_signed() > 0 {
            self.newest = (timestamp, now);
        }
        timestamp != self.newest.0 || now >= self.newest.1 + ROUND
    }

    #[inline]
    fn is_storm(&self, now: Instant) -> bool {
        self.forgiven > now + TOLERATED.0 / TOLERATED.1
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Classifier;

    /// Which of these frames pass, each given as when it is sent and its timestamp, in ms.
    fn passed(frames: impl Iterator<Item = (u64, u32)>) -> Vec<u32> {
        let mut classifier = Classifier::of_webrtc();
        let passes = |(sequence, (sent_ms, made_ms)): (u16, (u64, u32))| {
            let (now, timestamp) = (Instant((1_000 + sent_ms) * 1_000), made_ms * 90);
            let packet =
                [&[0x80, 97][..], &sequence.to_be_bytes(), &timestamp.to_be_bytes(), &[7; 1_000]].concat();
            classifier.classify(now, &packet);
            (!classifier.is_surplus_resend(now, &packet)).then_some(made_ms)
        };
        (0..).zip(frames).filter_map(passes).collect()
    }

    #[test]
    fn a_storm_ends_after_a_few_rounds_and_a_new_loss_is_still_repaired() {
        let round = |n: u64| (0..50).chain((n >= 30).then_some(99)).map(move |frame| (n * 100, frame * 40));
        let passed = passed((0..50).flat_map(round));
        assert_eq!(
            [0, 49 * 40, 99 * 40].map(|frame| passed.iter().filter(|&&it| it == frame).count()),
            [3, 3, 1]
        );
    }

    #[test]
    fn b_frames_and_a_clock_that_is_set_back_are_no_storm() {
        let pyramid = [16, 8, 4, 2, 1, 3, 6, 5, 7, 12, 10, 9, 11, 14, 13, 15];
        let b_frames = (0..960).map(|n| (u64::from(n) * 33, (n / 16 * 16 + pyramid[n as usize % 16]) * 33));
        let looped = (0..960).map(|n| (u64::from(n) * 33, n % 20 * 33_000));
        assert_eq!([passed(b_frames).len(), passed(looped).len()], [960; 2]);
    }
}
