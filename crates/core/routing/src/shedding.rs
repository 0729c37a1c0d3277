//! Load shedding: which calls must leave a link that carries less than they need.
//!
//! The link's gateways publish a threshold, and each call compares it with its own hash bucket. Only the excess moves,
//! every relay picks the same calls, and no coordination is needed. A call under the threshold that has no other path
//! stays, and cuts its video to the minimum rate.

use serde::{Deserialize, Serialize};
use wire::{Instant, Rate, Span};

/// Load is counted in this many bands of hash buckets.
pub const BANDS: usize = 20;
const BAND_PERCENT: u8 = (100 / BANDS) as u8;

/// Shares of the available rate: above the first more calls are shed, shedding aims at the second, and calls may return
/// up to the third. This hysteresis keeps a noisy estimate from moving a call twice.
const TOO_FULL: f64 = 0.97;
const FILL: f64 = 0.88;
const FILL_ON_RETURN: f64 = 0.75;

/// The share of the available rate below which what could not leave counts as nothing.
const FEW_STUCK: f64 = 0.01;

/// The approximate share of a video stream's bandwidth that remains at the minimum rate.
const MINIMUM_VIDEO: f64 = 0.05;

/// The time for edges to hear of a threshold and act on it. It is not raised again sooner.
const REACTION: Span = Span::from_millis(400);

/// The assumed mean call duration. Shed demand decays at this rate, so that it does not keep a link closed for ever.
const MEAN_CALL: Span = Span::from_secs(120);

/// The offered load of admitted calls on a link, in kbit/s on the wire, by band of hash buckets.
///
/// Among thousands of calls a third of the buckets is a third of the load. Among ten it may be none of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offered {
    /// Audio, which can only be moved.
    pub audio: [u32; BANDS],
    /// Video, which can be moved or cut.
    pub video: [u32; BANDS],
}

impl Offered {
    /// The band of the calls in this hash `bucket`.
    pub fn band(bucket: u8) -> usize {
        usize::from(bucket / BAND_PERCENT)
    }

    /// The sum of two loads.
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

    /// What is left at a threshold of so many `percent`.
    pub fn remaining(&self, percent: u8, can_leave: bool) -> Rate {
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
    /// The offered load.
    pub offered: Offered,
    /// Whether another path is fast enough for most calls.
    pub can_leave: bool,
    /// If so, the audio that is under the threshold but still crosses the link.
    pub stuck: Rate,
}

/// The shedding threshold of one congested link.
#[derive(Debug, Default)]
pub struct Shedding {
    percent: u8,
    raised: Option<Instant>,
    /// Load that may return but is not offered now: what the shed calls were sending or, until any is shed, the peak.
    hidden: Offered,
}

impl Shedding {
    /// Calls whose hash bucket is below this must leave.
    pub fn percent(&self) -> u8 {
        self.percent
    }

    /// Remembers the greatest load before any call is shed. Behind a deep queue a cut takes long to confirm, and by
    /// then receivers have asked for minimal video, which hides the load that will come back.
    pub fn note_load(&mut self, offered: Offered) {
        if self.raised.is_none() && offered.total() > self.hidden.total() {
            self.hidden = offered;
        }
    }

    /// An estimate of the offered load if no call were shed.
    pub fn demand(&self, now: Instant, offered: Offered) -> Offered {
        let Some(raised) = self.raised else {
            return std::cmp::max_by_key(offered, self.hidden, Offered::total);
        };
        let away = now - raised;
        let still_up = (-(away.0 as f64) / MEAN_CALL.0 as f64).exp();
        offered.join(self.hidden, |offered, hidden| offered.max((f64::from(hidden) * still_up) as u32))
    }

    /// Adjusts the threshold to the link's `available` rate.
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
            (self.percent, self.raised, self.hidden) = (threshold(FILL), Some(now), demand);
            let staying = Offered::band(self.percent)..;
            self.hidden.audio[staying.clone()].fill(0);
            self.hidden.video[staying].fill(0);
        } else {
            // Calls that all have another path lose little there, so they wait until half of them can come back.
            let (lower, are_away) =
                (threshold(FILL_ON_RETURN), can_leave && stuck < available.scaled(FEW_STUCK));
            if lower <= if are_away { self.percent / 2 } else { self.percent } {
                self.percent = lower;
            }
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
    fn the_excess_leaves_once_and_comes_back_when_there_is_capacity_for_it() {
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
    fn others_make_way_for_audio_that_could_not_leave() {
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
