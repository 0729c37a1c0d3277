//! The keys of `report.json`. Times are in milliseconds, and a figure over nothing at all is `None`.

#![expect(missing_docs, reason = "each field is the key of the same name in docs/test/reports.md")]

use std::collections::BTreeMap;

use serde::{Serialize, Serializer};
use serde_json::Value;
use wire::{Party, VideoRate};

use crate::{Mode, Stream};

/// All that is known about a run. It displays as a summary for people.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    pub scenario: String,
    pub mode: Mode,
    pub seed: u64,
    pub duration_ms: f64,
    pub world: String,
    pub valid: bool,
    pub invalid: Vec<String>,
    pub modelled: Vec<String>,
    pub clocks: Option<Clocks>,
    pub promises: Promises,
    pub broken: Vec<String>,
    /// The text of `broken.txt`.
    #[serde(skip)]
    pub close_ups: Option<String>,
    /// The lines of `verdicts.jsonl`.
    #[serde(skip)]
    pub verdicts: Vec<CallVerdict>,
    pub expect: Vec<Expected>,
    #[serde(flatten)]
    pub all: Figures,
    pub control: Control,
    pub overhead: Overhead,
    pub access: Access,
    pub links: Links,
    pub relays: Relays,
    pub cpu: Cpu,
    pub left_out: LeftOut,
    pub faults: Vec<FaultFigures>,
    pub groups: BTreeMap<String, Figures>,
    pub worst_calls: Vec<Case>,
    pub timeline: Timeline,
}

/// What is reported of all calls, and again of each group.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Figures {
    pub calls: Calls,
    pub gap_ms: Spread,
    pub audio_gap_ms: Spread,
    pub delay_ms: Spread,
    pub stretch_ms: Spread,
    pub media: Media,
    pub audio: Audio,
    pub video: Video,
    pub reroutes: Reroutes,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Spread {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Calls {
    pub offered: u64,
    pub admitted: u64,
    pub refused: u64,
    pub unanswered: u64,
    pub dropped: u64,
    pub upgrades_admitted: u64,
    pub upgrades_refused: u64,
    pub peak_concurrent: u64,
    pub measured: u64,
    pub usable_share: Option<f64>,
    pub audio_usable_share: Option<f64>,
    pub setup_ms: Spread,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Media {
    pub sent: u64,
    pub delivered: u64,
    pub lost: u64,
    pub loss_percent: f64,
    pub late_dropped: u64,
    pub duplicates: u64,
    pub foreign: u64,
    pub corrupt: u64,
    pub late_delivered: u64,
    pub webrtc_repeats: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Audio {
    pub outward_share: Option<f64>,
    pub return_share: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Video {
    pub delivered_share: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Reroutes {
    pub max_per_call: u64,
    pub total: u64,
    /// The calls that moved more than once before they ended.
    pub repeated: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Control {
    pub offered: u64,
    pub acked: u64,
    pub acked_share: Option<f64>,
    pub ack_ms: Spread,
    pub acked_while_away: u64,
    pub lost: u64,
    pub collected_late: u64,
    pub still_waiting: u64,
    pub gone: u64,
    pub lost_though_settled: u64,
    pub duplicates: u64,
    pub out_of_order: u64,
    pub corrupt: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Overhead {
    pub probe_pps: Option<f64>,
    pub link_state_pps: Option<f64>,
    pub link_state_peak_pps: Option<f64>,
    pub wire_ratio: Option<f64>,
    pub bytes_per_payload_byte: Option<f64>,
    pub site_bytes_per_payload_byte: Option<f64>,
    pub cost_per_payload_byte: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Access {
    pub needless_edge_changes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Links {
    pub queue_drops: u64,
    pub peak_utilisation: f64,
    pub fullest: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Relays {
    pub queue_drops: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Cpu {
    pub relay_cores: Option<f64>,
    pub calls_per_core: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct LeftOut {
    pub calls: u64,
    pub whole_calls: u64,
    pub offline_ms: f64,
    pub no_path_ms: f64,
    pub packets: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Clocks {
    pub offsets_ms: Vec<f64>,
    pub error_ms: Option<f64>,
    pub disagreement_ms: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct FaultFigures {
    pub kind: &'static str,
    pub target: Value,
    pub at_ms: f64,
    pub undone_ms: Option<f64>,
    pub window_end_ms: f64,
    pub one_of_several: bool,
    pub excuses_recovery: bool,
    pub calls_hit: u64,
    pub calls_measured: u64,
    pub usable_share: Option<f64>,
    pub bystanders_usable_share: Option<f64>,
    pub gap_ms: Spread,
    pub audio_gap_ms: Spread,
    pub lost_per_call: Spread,
    pub worst_calls: Vec<Case>,
    pub worst_bystanders: Vec<Case>,
}

/// One call that fared badly, told by its worst stream. Each pair is the sender's, then the receiver's.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Case {
    pub call: u32,
    pub group: String,
    pub video: VideoRate,
    pub sites: [String; 2],
    pub sender: Party,
    pub stream: Stream,
    pub unusable_because: Vec<String>,
    pub gap_ms: f64,
    pub gap_at_ms: f64,
    pub lost: u64,
    pub best_path_ms: f64,
    pub edges: [Option<String>; 2],
    pub path: Vec<String>,
    pub path_after: Vec<String>,
}

/// How one measured call went, over its whole lifetime.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CallVerdict {
    pub call: u32,
    pub group: String,
    pub video: VideoRate,
    pub from_ms: f64,
    pub until_ms: f64,
    pub setup_ms: f64,
    pub is_hit: bool,
    pub is_usable: bool,
    pub gap_ms: f64,
    pub lost: u64,
    pub hits: Vec<HitVerdict>,
    /// When a party was told of another path, in the direction that had more.
    pub reroutes_ms: Vec<f64>,
    /// Its worst stream, if it was unusable.
    pub case: Option<Box<Case>>,
}

/// What one fault did to a call that it hit, apart from any other faults that hit that call.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct HitVerdict {
    /// Its index in the report's `faults`.
    pub fault: usize,
    /// The fault's target was one of the call's edges.
    pub is_at_edge: bool,
    pub is_usable: bool,
    pub harms: Vec<(Stream, Harm)>,
    pub gap_ms: f64,
    pub audio_gap_ms: f64,
    /// Its worst stream, if it was unusable.
    pub case: Option<Box<Case>>,
}

/// Why a stream was unusable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Harm {
    Gap,
    Loss,
    /// It lost too much only because its sender was told a lower rate.
    Withheld,
    Slow,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Promises {
    pub recovery: Verdict,
    pub at_most_once: Verdict,
    pub control: Verdict,
    pub admission: Verdict,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    Held,
    Broken,
    #[serde(rename = "not exercised")]
    NotExercised,
}

/// One line of `[expect]`. `met` is `None` for a key that this kind of run does not measure.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Expected {
    pub key: String,
    pub bound: String,
    pub value: Value,
    pub met: Option<bool>,
}

/// Each list has a value for each step from time 0.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Timeline {
    pub step_ms: f64,
    #[serde(serialize_with = "on_one_line")]
    pub calls: Vec<u64>,
    #[serde(serialize_with = "on_one_line")]
    pub longest_gap_ms: Vec<f64>,
    #[serde(serialize_with = "on_one_line")]
    pub delay_p50_ms: Vec<Option<f64>>,
    #[serde(serialize_with = "on_one_line")]
    pub delay_p99_ms: Vec<Option<f64>>,
    #[serde(serialize_with = "on_one_line")]
    pub delay_max_ms: Vec<Option<f64>>,
    #[serde(serialize_with = "on_one_line")]
    pub loss_percent: Vec<Option<f64>>,
    #[serde(serialize_with = "on_one_line")]
    pub link_state_pps: Vec<u64>,
    pub loads: Vec<Load>,
    pub loads_left_out: u64,
}

/// One link's or relay's queue, step by step.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Load {
    pub name: String,
    #[serde(serialize_with = "on_one_line")]
    pub mbps: Vec<f64>,
    #[serde(serialize_with = "on_one_line")]
    pub capacity_mbps: Vec<f64>,
    #[serde(serialize_with = "on_one_line")]
    pub drops: Vec<u64>,
}

/// Serialises a list on one line, since a line for each number would bury the rest of the report.
fn on_one_line<S: Serializer>(list: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
    serde_json::value::to_raw_value(list).map_err(serde::ser::Error::custom)?.serialize(serializer)
}
