//! Load shedding: which calls must leave a link that carries less than they need.
//!
//! The link's gateways name a threshold, and each call compares it with its own hash bucket. So only the excess
//! moves, the same calls move whoever is asked, and nobody has to count or coordinate them. A call under the
//! threshold that has no other path stays, and cuts its video to the minimum rate.

use serde::{Deserialize, Serialize};
use wire::{Instant, Rate, Span};

/// Load is counted in this many bands of hash buckets.
pub const BANDS: usize = 20;
const BAND_PERCENT: u8 = (100 / BANDS) as u8;

/// The shares of the available rate above which more calls leave, to which they bring the load, and up to which they
/// may come back. The gaps between them keep a noisy estimate from moving any call twice.
const TOO_FULL: f64 = 0.97;
const FILL: f64 = 0.88;
const FILL_ON_RETURN: f64 = 0.75;

/// What is left of a video stream at the minimum rate, roughly.
const MINIMUM_VIDEO: f64 = 0.05;

/// The time for edges to hear of a threshold and act on it. It is not raised again sooner.
const REACTION: Span = Span::from_millis(400);

/// Calls that have left are taken to end at this rate, so that they don't keep a link closed for ever.
const MEAN_CALL: Span = Span::from_secs(120);

/// The admitted media that wants to cross a link, in kbit/s on the wire, by band of hash buckets.
///
/// Among thousands of calls a third of the buckets is a third of the load. Among ten it may be none of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offered {
    /// What can only move.
    pub audio: [u32; BANDS],
    /// What can also be cut.
    pub video: [u32; BANDS],
}

impl Offered {
    /// The band of the calls in this hash `bucket`.
    pub fn band(bucket: u8) -> usize {
        usize::from(bucket / BAND_PERCENT)
    }

    /// Both together.
    pub fn plus(self, other: Self) -> Self {
        self.join(other, u32::saturating_add)
    }

    /// The whole load.
    pub fn total(&self) -> Rate {
        self.remaining(0, true)
    }

    /// The lowest threshold, in percent, at which what remains fits in `rate`. Calls under it go elsewhere if
    /// they `can_leave`, and otherwise cut their video.
    pub fn threshold(&self, rate: Rate, can_leave: bool) -> u8 {
        let mut thresholds = (0..100).step_by(BAND_PERCENT.into());
        thresholds.find(|&percent| self.remaining(percent, can_leave) <= rate).unwrap_or(100)
    }

    fn remaining(&self, percent: u8, can_leave: bool) -> Rate {
        let sum = |bands: &[u32]| Rate::from_kbps(bands.iter().copied().map(u64::from).sum());
        let [(shed_audio, audio), (shed_video, video)] =
            [&self.audio, &self.video].map(|bands| bands.split_at(Self::band(percent)));
        let stuck =
            if can_leave { Rate::ZERO } else { sum(shed_audio) + sum(shed_video).scaled(MINIMUM_VIDEO) };
        sum(audio) + sum(video) + stuck
    }

    fn join(self, other: Self, by: impl Fn(u32, u32) -> u32) -> Self {
        Self {
            audio: std::array::from_fn(|band| by(self.audio[band], other.audio[band])),
            video: std::array::from_fn(|band| by(self.video[band], other.video[band])),
        }
    }
}

/// A link's load, as its gateways together see it.
#[derive(Clone, Copy, Debug)]
pub struct Pressure {
    /// What wants to cross.
    pub offered: Offered,
    /// Whether there is a way round that is quick enough for most calls.
    pub can_leave: bool,
    /// If there is, the audio that is under the threshold and crosses all the same.
    pub stuck: Rate,
}

/// The threshold of one link, while it is limited.
#[derive(Debug, Default)]
pub struct Shedding {
    percent: u8,
    raised: Option<Instant>,
    /// What the calls that were shed had been sending then.
    departed: Offered,
}

impl Shedding {
    /// Calls whose hash bucket is below this must leave.
    pub fn percent(&self) -> u8 {
        self.percent
    }

    /// What would want to cross if no call were shed.
    pub fn demand(&self, now: Instant, offered: Offered) -> Offered {
        let away = now - self.raised.unwrap_or(now);
        let still_up = (-(away.0 as f64) / MEAN_CALL.0 as f64).exp();
        offered.join(self.departed, |offered, departed| offered.max((f64::from(departed) * still_up) as u32))
    }

    /// Follows the link's `available` rate.
    pub fn review(
        &mut self,
        now: Instant,
        available: Rate,
        Pressure { offered, can_leave, stuck }: Pressure,
    ) {
        let demand = self.demand(now, offered);
        let threshold = |fill| {
            demand.threshold(available.scaled(fill) - if can_leave { stuck } else { Rate::ZERO }, can_leave)
        };
        let is_due = match self.raised {
            Some(raised) => now >= raised + REACTION && threshold(TOO_FULL) > self.percent,
            None => threshold(FILL) > 0,
        };
        if is_due {
            (self.percent, self.raised, self.departed) = (threshold(FILL), Some(now), demand);
            let staying = Offered::band(self.percent)..;
            self.departed.audio[staying.clone()].fill(0);
            self.departed.video[staying].fill(0);
        } else {
            self.percent = self.percent.min(threshold(FILL_ON_RETURN));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 100 Mbit/s, a tenth of it audio, of which the bands below `gone` have left.
    fn even_load(gone: usize, can_leave: bool) -> Pressure {
        let bands = |kbps| std::array::from_fn(|band| if band < gone { 0 } else { kbps });
        Pressure { offered: Offered { audio: bands(500), video: bands(4_500) }, can_leave, stuck: Rate::ZERO }
    }

    fn percent(shedding: &mut Shedding, second: u64, mbps: f64, pressure: Pressure) -> u8 {
        shedding.review(Instant(second * 1_000_000), Rate::from_mbps(mbps), pressure);
        shedding.percent()
    }

    #[test]
    fn the_excess_leaves_once_and_comes_back_when_there_is_room_for_it() {
        let mut shedding = Shedding::default();
        assert_eq!(percent(&mut shedding, 1, 50.0, even_load(0, true)), 60);
        let later = [(2, 46.0), (3, 55.0), (4, 100.0), (5, 140.0)];
        assert_eq!(
            later.map(|(second, mbps)| percent(&mut shedding, second, mbps, even_load(12, true))),
            [60, 60, 25, 0]
        );
    }

    #[test]
    fn more_calls_cut_their_video_than_would_have_had_to_leave() {
        let thresholds = [true, false]
            .map(|can_leave| percent(&mut Shedding::default(), 1, 50.0, even_load(0, can_leave)));
        assert_eq!(thresholds, [60, 70]);
    }

    #[test]
    fn others_make_room_for_audio_that_could_not_leave() {
        let mut shedding = Shedding::default();
        percent(&mut shedding, 1, 50.0, even_load(0, true));
        let stuck = Pressure { stuck: Rate::from_mbps(10.0), ..even_load(12, true) };
        assert_eq!(percent(&mut shedding, 2, 50.0, stuck), 70);
    }

    #[test]
    fn the_threshold_goes_by_bytes_and_not_by_buckets() {
        let mut offered = Offered::default();
        [12, 33, 41].into_iter().for_each(|bucket| offered.audio[Offered::band(bucket)] = 100);
        [57, 93].into_iter().for_each(|bucket| offered.video[Offered::band(bucket)] = 1_600);
        assert_eq!(
            [3_500, 3_300, 2_000, 1_000].map(|kbps| offered.threshold(Rate::from_kbps(kbps), true)),
            [0, 35, 60, 95]
        );
    }
}
