//! What the app's media costs on the wire, which is what its edge polices.
//!
//! A reservation allows for 40 kbit/s of audio, and for one header to 1,200 bytes of video. An app with richer audio or other
//! packets is told a lower video rate, at which it fits.

use wire::{Bucket, Instant, Rate, Span, VideoRate};

use crate::delivery;

/// The headers of each packet or piece: 85 bytes that edges add to its size, the seal and the timestamp.
const HEADERS: usize = 85 + 20 + 2;

/// The interval over which the cost is measured.
const INTERVAL: Span = Span::from_secs(1);

/// So much more than the reservation is only noise, and edges pass it as best effort.
const TOLERANCE: f64 = 1.015;

/// An app that sends this share of its rate is following it. Other traffic says nothing of its packets at that rate.
const FOLLOWING: std::ops::Range<f64> = 0.8..1.1;

/// The rate is raised again only by this ratio or more.
const STEP_UP: f64 = 1.05;

/// What edges carry beyond a reservation, as best effort.
const EXCESS: Rate = Rate::from_kbps(384);

/// How far video may run ahead of each of those rates: a little less than edges allow. Audio may run further.
const BURST: Span = Span::from_millis(590);
const AUDIO_BURST: Span = Span::from_millis(700);

/// A copy of the edge's policer.
#[derive(Clone, Copy, Default)]
struct Allowance {
    reserved: Bucket,
    excess: Bucket,
}

impl Allowance {
    /// Takes each piece of a packet of so many `bytes`. Returns whether all of them fit.
    fn take(&mut self, now: Instant, bytes: usize, reserved: VideoRate, burst: Span) -> bool {
        let pieces = delivery::piece_count(bytes);
        let each = cost(bytes) / pieces;
        (0..pieces).all(|_| {
            self.reserved.take(now, each, reserved.wire_rate(), burst)
                || self.excess.take(now, each, EXCESS, burst)
        })
    }
}

#[derive(Default)]
pub struct WireCost {
    reserved: VideoRate,
    /// The video that fits in that, if it is less.
    fitting: Option<VideoRate>,
    allowance: Allowance,
    /// When the interval began. The bytes that the app has offered since: of video, and its cost, and the cost of audio.
    since: Instant,
    video: usize,
    video_cost: usize,
    audio_cost: usize,
    /// The pieces of the last video packet that was sent.
    pieces: usize,
}

fn cost(bytes: usize) -> usize {
    bytes + delivery::piece_count(bytes) * HEADERS
}

impl WireCost {
    pub fn set_reserved(&mut self, reserved: VideoRate) {
        if self.reserved != reserved {
            *self = Self { reserved, ..Self::default() };
        }
    }

    /// The most video that fits in the reservation, as the app sends it.
    pub fn fitting(&self) -> VideoRate {
        self.fitting.unwrap_or(VideoRate::MOST)
    }

    /// Whether the edge would drop some of the pieces of a packet of so many `bytes`, and so waste the others.
    /// One that is longer than any burst is left to the edge, since the last mile may spread it out.
    pub fn would_be_torn(&self, now: Instant, bytes: usize) -> bool {
        let fits = |mut trial: Allowance| trial.take(now, bytes, self.reserved, BURST);
        delivery::piece_count(bytes) > 1 && !fits(self.allowance) && fits(Allowance::default())
    }

    /// How many video packets so many dropped `pieces` are taken to be.
    pub fn packets_in(&self, pieces: u64) -> u64 {
        pieces.div_ceil(self.pieces.max(1) as u64)
    }

    /// Notes a packet that the app has offered, and whether it `is_sent`.
    pub fn note(&mut self, now: Instant, is_video: bool, bytes: usize, is_sent: bool) {
        if now >= self.since + INTERVAL {
            self.review(now - self.since);
            (self.since, self.video, self.video_cost, self.audio_cost) = (now, 0, 0, 0);
        }
        if is_video {
            (self.video, self.video_cost) = (self.video + bytes, self.video_cost + cost(bytes));
        } else {
            self.audio_cost += cost(bytes);
        }
        if is_sent && is_video && bytes > 0 {
            self.pieces = delivery::piece_count(bytes);
        }
        if is_sent {
            self.allowance.take(now, bytes, self.reserved, if is_video { BURST } else { AUDIO_BURST });
        }
    }

    fn review(&mut self, elapsed: Span) {
        let rate = |bytes: usize| bytes as f64 * 8e6 / elapsed.0 as f64;
        let (told, Rate(wire)) = (self.fitting.unwrap_or(self.reserved), self.reserved.wire_rate());
        let is_over = rate(self.video_cost + self.audio_cost) > wire as f64 * TOLERANCE;
        if !FOLLOWING.contains(&(rate(self.video) / told.payload().0 as f64)) {
            return;
        }
        let kbps = (wire as f64 - rate(self.audio_cost)) * self.video as f64 / self.video_cost as f64 / 1e3;
        if is_over && kbps * TOLERANCE < told.0.into() || kbps > f64::from(told.0) * STEP_UP {
            self.fitting =
                Some(VideoRate(kbps as u32).max(VideoRate::LEAST)).filter(|&it| it < self.reserved);
        }
    }
}
