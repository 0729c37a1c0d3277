//! The message in which a relay tells its neighbours how loaded it is.

use serde::{Deserialize, Serialize};
use wire::{Lane, Rate, Span};

/// Below this load, hashing would have to be out by a factor of two to fill a relay, so nothing is reported.
const BUSY: f64 = 0.5;

/// From this load a relay can't afford to pass on the second strands of braids.
const NEARLY_FULL: f64 = 0.9;

/// A relay is a hot spot if its load is this much above its site's mean.
const HOT: f64 = 0.1;

/// A report is repeated this often. One repeat may be lost.
pub const REPEAT: Span = Span::from_secs(1);

/// How loaded a relay is, or one lane of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadReport {
    pub(super) load: f64,
    /// The bandwidth reserved for its own callers. Transit is balanced by this figure, which transit does not change,
    /// so the balance can't oscillate.
    pub callers: Rate,
    /// Their packets a second, if its CPU time is measured.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) packets: Option<u64>,
    /// It carries media and has lost all its siblings, so it can pass no packet on to them. Fields are known by their place, so `packets` must
    /// then be there too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_apart: bool,
}

impl LoadReport {
    /// The report of lane `from`, in proportion to the size of lane `to`, which compares it with its own.
    pub fn rescaled(self, from: Lane, to: Lane) -> Self {
        let rescaled = |it: u64| it.saturating_mul(from.count().into()) / u64::from(to.count());
        Self { callers: Rate(rescaled(self.callers.0)), packets: self.packets.map(rescaled), ..self }
    }

    /// How many times the work of `own` callers its callers have. Bandwidth is a poor guide, since it overstates video.
    pub(super) fn times(self, own: Self) -> f64 {
        let (theirs, own) = self.packets.zip(own.packets).unwrap_or((self.callers.0, own.callers.0));
        theirs as f64 / own.max(1) as f64
    }

    /// The more loaded of two.
    pub fn max(self, other: Self) -> Self {
        Self {
            is_apart: self.is_apart || other.is_apart,
            ..if other.load > self.load { other } else { self }
        }
    }

    /// Which of a site's relays should get no new callers: those that are full, or much busier than the rest.
    pub fn hot_spots<T>(site: Vec<(T, Self)>) -> Vec<T> {
        let mean = site.iter().map(|(_, it)| it.load.max(BUSY)).sum::<f64>() / site.len() as f64;
        let is_hot = |(_, it): &(T, Self)| it.is_full() || it.load > mean + HOT;
        site.into_iter().filter(is_hot).map(|(relay, _)| relay).collect()
    }

    /// The load, which is 1 when the relay is full.
    pub fn load(self) -> f64 {
        self.load
    }

    pub fn is_busy(self) -> bool {
        self.load >= BUSY
    }

    pub fn is_nearly_full(self) -> bool {
        self.load >= NEARLY_FULL
    }

    pub fn is_full(self) -> bool {
        self.load >= 1.0
    }
}

#[test]
fn a_hot_spot_is_full_or_well_above_its_site_and_over_half_full() {
    let hot = |loads: &[f64]| {
        let reports = loads.iter().map(|&load| LoadReport { load, ..LoadReport::default() });
        LoadReport::hot_spots(reports.enumerate().collect())
    };
    assert_eq!(hot(&[0.55, 0.0, 0.0, 0.0]), [0; 0]);
    assert_eq!(hot(&[0.0, 0.7, 0.0, 0.0]), [1]);
    assert_eq!(hot(&[0.85, 0.95, 0.9, 0.8]), [0; 0]);
    assert_eq!(hot(&[0.95, 0.95, 1.0, 0.95]), [2]);
}
