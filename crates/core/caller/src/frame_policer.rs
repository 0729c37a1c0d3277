//! Drops video at the source when the app exceeds its allowed rate. It drops whole frames, as part of one is useless.

use wire::access::{AllowedVideo, Bottleneck};
use wire::{Bucket, FrameDropper, Instant, Span, VideoRate};

/// An app may run this far ahead of its rate: a key frame, and an encoder's inaccuracy.
const BURST: Span = Span::from_millis(300);

/// How long an encoder takes to follow a lower rate. Its last large frames must not count against the small ones.
const REACTION: Span = Span::from_millis(100);

/// A policer that decides once for each frame.
#[derive(Default)]
pub struct FramePolicer {
    bucket: Bucket,
    dropper: FrameDropper,
    /// The rate that it charges at, and when that was last allowed.
    rate: (VideoRate, Instant),
}

impl FramePolicer {
    /// Whether to send a packet that was made at `sent_at`. The reservation itself is left to the edge to police,
    /// unless the packet `would_be_torn` there.
    pub fn passes(
        &mut self,
        now: Instant,
        sent_at: Instant,
        bytes: usize,
        allowed: AllowedVideo,
        would_be_torn: bool,
    ) -> bool {
        if allowed.video >= self.rate.0 || now >= self.rate.1 + REACTION {
            self.rate = (allowed.video, now);
        }
        let is_limited = allowed.reason != Bottleneck::None;
        let is_within_rate = !is_limited || (allowed.video.is_some() && self.bucket.debt(now) < BURST);
        let passes = self.dropper.passes(sent_at, is_within_rate && !would_be_torn);
        if passes && is_limited {
            // The limit keeps one large frame at a low rate from stopping the picture for a second.
            self.bucket.charge(now, bytes, self.rate.0.payload(), BURST * 3);
        }
        passes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of the five packets of each frame pass, in ten seconds at 1.5 Mbit/s.
    fn frames(allowed: AllowedVideo) -> Vec<usize> {
        let mut policer = FramePolicer::default();
        let mut send = |micros| policer.passes(Instant(micros), Instant(micros), 1_250, allowed, false);
        (0..300).map(|frame| (0..5).filter(|packet| send(frame * 33_333 + packet * 100)).count()).collect()
    }

    #[test]
    fn video_over_the_rate_is_dropped_in_whole_frames() {
        let frames = frames(AllowedVideo { video: VideoRate(500), reason: Bottleneck::Access });
        assert!(frames.iter().all(|&packets| packets == 0 || packets == 5));
        assert!((100..=105).contains(&frames.iter().filter(|&&packets| packets == 5).count()));
    }

    #[test]
    fn the_last_large_frame_before_a_fall_does_not_stop_the_small_ones() {
        let (mut policer, least) = (FramePolicer::default(), VideoRate::LEAST);
        let mut send = |ms: u64, bytes, allowed| {
            policer.passes(Instant(ms * 1_000), Instant(ms * 1_000), bytes, allowed, false)
        };
        let limited = AllowedVideo { video: least, reason: Bottleneck::Access };
        assert!(send(0, 6_250, AllowedVideo::all_of(VideoRate::USUAL)) && send(33, 6_250, limited));
        assert!((2..60).all(|frame| send(frame * 33, 200, limited)));
    }

    #[test]
    fn with_no_limit_but_the_reservation_nothing_is_dropped() {
        assert_eq!(frames(AllowedVideo::all_of(VideoRate(500))), [5; 300]);
    }
}
