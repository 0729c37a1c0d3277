//! Policy options, for the mechanisms that have alternatives. The defaults measured best; `journal/` has the figures.

use serde::{Deserialize, Serialize};
use trunk::Repair;
use wire::Span;

/// How a relay steers, protects and repairs calls. A fleet should have one policy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// How paths are chosen.
    pub steering: Steering,
    /// What covers the time between a link's failure and the ingress edge's hearing of it.
    pub protection: Protection,
    /// How a hop repairs its loss.
    pub repair: Repair,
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
    /// For a scenario's callers: store each control message, instead of only those that get no receipt.
    /// Near a cell that acknowledges 15 ms sooner. It is off because it takes a write for each message, so use it only to
    /// load a store. See `journal/decisions/call-control/direct-first-or-always-store.md`.
    pub always_store: bool,
}

/// How paths are chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Steering {
    /// A primary and a backup, with bandwidth reserved on both.
    Reserved,
    /// Always the best path by the latest link state, with nothing reserved. All calls then move at once.
    /// It is only for comparisons: `journal/decisions/admission/moving-without-a-stampede.md`.
    Naive,
    /// Always the direct link, as if there were no overlay.
    /// It shows what the overlay gains, and survives no failure of a link, so it is only for comparisons. See
    /// `journal/decisions/operations/safe-defaults-and-typed-files.md`.
    Direct,
}

/// What covers the time between a link's failure and the ingress edge's hearing of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Protection {
    /// Fast reroute: the link's gateway sends packets round it.
    Detour,
    /// Audio always takes the backup too, and gateways make no detours.
    /// Audio then never hears a cut, but video has no protection, so it suits only a fleet without video.
    /// See `journal/decisions/failover/a-detour-or-audio-on-both-paths.md`.
    DualAudio,
    /// Detours, and audio on both paths for the calls that cross a hop too long to repair without an audible gap.
    Mixed,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            steering: Steering::Reserved,
            protection: Protection::Mixed,
            repair: Repair::default(),
            margin_ms: None,
            price_ms: 48.0,
            long_hop_cost_ms: 20.0,
            braid: true,
            most_busy: 0.9,
            always_store: false,
        }
    }
}

impl Policy {
    /// The part that concerns a hop. Callers should be given the same.
    pub fn trunk_settings(&self) -> trunk::Settings {
        let margin = self.margin_ms.map_or(trunk::Settings::default().margin, Span::from_millis_f64);
        trunk::Settings { repair: self.repair, margin }
    }

    /// The first key whose value gives up a promise, and how. Such values are only for comparisons in tests.
    pub fn broken_promise(&self) -> Option<(&'static str, &'static str)> {
        /// A failure is noticed after the margin, and may have to be noticed on both sides of a link.
        const WIDEST_MARGIN_MS: f64 = 250.0;
        let kept = [
            ("steering", self.steering == Steering::Reserved, "admits calls with no reservation"),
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
        self.steering != Steering::Direct && self.protection != Protection::DualAudio
    }
}
