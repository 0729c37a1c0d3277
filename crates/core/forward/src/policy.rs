//! Policy options, for the mechanisms that have alternatives. The defaults measured best; `journal/` has the figures.

use serde::{Deserialize, Serialize};
use wire::Span;

/// How a relay routes and protects calls. A fleet should have one policy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// What covers the time between a link's failure and the ingress edge's hearing of it.
    pub protection: Protection,
    /// Which calls send their video on both of their paths, so that it does not freeze when a long link is cut.
    #[serde(skip_serializing_if = "VideoCopies::is_default")]
    pub video_copies: VideoCopies,
    /// Whether gateways send media round a link that has failed. Without that its calls are silent until link state has
    /// reached their edges. Turn it off only to see that `meshline sim compare` finds a real loss. See
    /// `journal/decisions/testing/judging-a-change-by-rates.md`.
    pub detours: bool,
    /// How late an acknowledgement must be before a trunk is suspected, if not the trunk's own default.
    /// A shorter one shortens gaps, but raises more false alarms. Lengthen it on hosts that often stall. See
    /// `journal/decisions/failover/detection-time-against-false-alarms.md`.
    pub margin_ms: Option<f64>,
    /// How much extra latency is worth taking to save a video call one link of price 1. At 0, price is ignored.
    pub price_ms: f64,
    /// How much extra latency is worth taking to avoid a hop that is too long to repair without an audible gap.
    pub long_hop_cost_ms: f64,
    /// Whether a long hop sends each call to two far gateways by turns, so that losing one leaves no gap.
    pub braid: bool,
    /// New calls are refused when a lane would be busy for more than this share of its time after a sibling's death.
    pub most_busy: f64,
}

/// What covers the time between a link's failure and the ingress edge's hearing of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Protection {
    /// Fast reroute: the link's gateway sends packets round it.
    Detour,
    /// Detours, and audio on both paths for the calls that cross a hop too long to repair without an audible gap.
    Mixed,
}

/// Which calls send their video on both of their paths. That about triples their bytes between sites. See
/// `journal/decisions/failover/video-on-a-link-too-long-for-repair.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum VideoCopies {
    /// None. Video freezes for a little over the link's RTT when one direction of it is cut.
    Never,
    /// Those between two sites that no path of short hops joins.
    LastResort,
    /// All whose video would freeze for 200 ms. It is not the default, since it doubles a worldwide fleet's bytes.
    /// Choose it where links are paid for by their capacity, and not by use.
    LongHops,
}

impl VideoCopies {
    fn is_default(&self) -> bool {
        *self == Policy::default().video_copies
    }
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            protection: Protection::Mixed,
            video_copies: VideoCopies::LastResort,
            detours: true,
            margin_ms: None,
            price_ms: 48.0,
            long_hop_cost_ms: 20.0,
            braid: true,
            most_busy: 0.9,
        }
    }
}

impl Policy {
    /// The part that concerns a hop. Callers should be given the same.
    pub fn trunk_settings(&self) -> trunk::Settings {
        let margin = self.margin_ms.map_or(trunk::Settings::default().margin, Span::from_millis_f64);
        trunk::Settings { margin }
    }

    /// The first key whose value gives up a promise, and how. Such values are only for comparisons in tests.
    pub fn broken_promise(&self) -> Option<(&'static str, &'static str)> {
        /// A failure is noticed after the margin, and may have to be noticed on both sides of a link.
        const WIDEST_MARGIN_MS: f64 = 250.0;
        let kept = [
            ("detours", self.detours, "leaves calls silent when a link fails"),
            ("most_busy", self.most_busy <= 1.0, "admits more calls than a lane has time for"),
            (
                "margin_ms",
                self.margin_ms.is_none_or(|it| it <= WIDEST_MARGIN_MS),
                "notices failures too late",
            ),
        ];
        kept.into_iter().find(|&(_, is_kept, _)| !is_kept).map(|(key, _, harm)| (key, harm))
    }

    pub fn makes_detours(&self) -> bool {
        self.detours
    }
}
