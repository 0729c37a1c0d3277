//! `[expect]`: bounds on the keys of a report.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Group;
use crate::error::{Key, Mistake};

/// The keys that the whole run and each group have, as `table: key key ...`.
const GROUP_KEYS: &[&str] = &[
    "calls: offered admitted refused dropped peak_concurrent measured usable_share setup_ms.p50 setup_ms.p99",
    "audio: outward_share return_share",
    "calls: audio_usable_share upgrades_admitted upgrades_refused",
    "gap_ms: p50 p99 max",
    "audio_gap_ms: p50 p99 max",
    "delay_ms: p50 p99 max",
    "stretch_ms: p50 p99 max",
    "media: sent delivered lost loss_percent late_dropped duplicates foreign corrupt late_delivered webrtc_repeats",
    "reroutes: max_per_call total repeated",
    "video: delivered_share",
];

const RUN_KEYS: &[&str] = &[
    "control: offered acked acked_share ack_ms.p50 ack_ms.p99 acked_while_away lost duplicates out_of_order",
    "overhead: probe_pps link_state_pps link_state_peak_pps wire_ratio bytes_per_payload_byte",
    "overhead: site_bytes_per_payload_byte cost_per_payload_byte",
    "access: needless_edge_changes",
    "links: queue_drops peak_utilisation",
    "relays: queue_drops",
    "left_out: calls offline_ms no_path_ms",
    "cpu: relay_cores calls_per_core",
    "promises: recovery at_most_once control admission",
];

const FAULT_KEYS: &str = "kind target calls_hit calls_measured usable_share bystanders_usable_share \
    gap_ms.p50 gap_ms.p99 gap_ms.max audio_gap_ms.p50 audio_gap_ms.p99 audio_gap_ms.max \
    lost_per_call.p50 lost_per_call.max";

const VERDICTS: [&str; 3] = ["held", "broken", "not exercised"];

/// Every key that `[expect]` may bound, in a run with these groups and so many faults.
pub fn report_keys(groups: &[Group], faults: usize) -> Vec<String> {
    let under = |table: String, keys: &'static str| keys.split(' ').map(move |key| format!("{table}.{key}"));
    let mut all = Vec::new();
    let mut add = |prefix: &str, lines: &[&'static str]| {
        for (table, keys) in lines.iter().filter_map(|line| line.split_once(": ")) {
            all.extend(under(format!("{prefix}{table}"), keys));
        }
    };
    add("", GROUP_KEYS);
    add("", RUN_KEYS);
    groups.iter().for_each(|group| add(&format!("groups.{}.", group.name), GROUP_KEYS));
    all.extend((0..faults).flat_map(|index| under(format!("faults.{index}"), FAULT_KEYS)));
    all
}

/// One bound on one key. It displays as the bound, such as `< 1000`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Expectation {
    /// Such as `faults.0.usable_share`.
    pub key: String,
    /// How the key's value must compare...
    pub comparison: Comparison,
    /// ...with this.
    pub wanted: Wanted,
}

/// The right-hand side of a bound.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wanted {
    /// Such as 0.95.
    Number(f64),
    /// Such as `held`. Words are only ever compared for equality.
    Word(String),
}

/// The sign in a bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Comparison {
    /// `<`
    Below,
    /// `<=`
    AtMost,
    /// `==`
    Equal,
    /// `>=`
    AtLeast,
    /// `>`
    Above,
}

impl Comparison {
    /// The longer signs come first, since the shorter ones begin them.
    const ALL: [Self; 5] = [Self::AtMost, Self::AtLeast, Self::Equal, Self::Below, Self::Above];

    /// Whether a value that stands in this `order` to the bound meets it.
    pub fn allows(self, order: Ordering) -> bool {
        match self {
            Self::Below => order.is_lt(),
            Self::AtMost => order.is_le(),
            Self::Equal => order.is_eq(),
            Self::AtLeast => order.is_ge(),
            Self::Above => order.is_gt(),
        }
    }

    fn sign(self) -> &'static str {
        match self {
            Self::Below => "<",
            Self::AtMost => "<=",
            Self::Equal => "==",
            Self::AtLeast => ">=",
            Self::Above => ">",
        }
    }
}

impl fmt::Display for Expectation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.wanted {
            Wanted::Number(number) => write!(f, "{} {number}", self.comparison.sign()),
            Wanted::Word(word) => write!(f, "{} {word}", self.comparison.sign()),
        }
    }
}

impl Expectation {
    pub(crate) fn resolve_all(
        table: &toml::Table,
        groups: &[Group],
        faults: usize,
    ) -> Result<Vec<Self>, Mistake> {
        let known = report_keys(groups, faults);
        let resolve = |(name, bound): (&String, &toml::Value)| {
            let key = Key::top("expect").at(name);
            let Some(bound) = bound.as_str() else {
                let remedy = r#"put both key and bound in quotes: "gap_ms.max" = "< 1000""#;
                return Err(key.mistake(format!("the bound on `{name}` is not a string"), remedy));
            };
            if !known.contains(name) {
                return Err(unknown_key(name, &key, &known, faults));
            }
            Self::resolve(name, bound, &key)
        };
        table.iter().map(resolve).collect()
    }

    fn resolve(name: &str, bound: &str, key: &Key) -> Result<Self, Mistake> {
        let bad = |remedy| key.mistake(format!("\"{bound}\" is not a bound on {name}"), remedy);
        let (comparison, value) = Comparison::ALL
            .into_iter()
            .find_map(|comparison| Some((comparison, bound.trim().strip_prefix(comparison.sign())?.trim())))
            .ok_or_else(|| bad("begin it with <, <=, >, >= or =="))?;
        let is_promise = name.starts_with("promises.");
        let wanted = if is_promise || name.ends_with(".kind") || name.ends_with(".target") {
            if comparison != Comparison::Equal {
                return Err(bad("its value is a word, so compare it with =="));
            }
            if is_promise && !VERDICTS.contains(&value) {
                return Err(key.unknown("verdict", value, VERDICTS));
            }
            Wanted::Word(value.into())
        } else {
            let number = value.parse::<f64>().ok().filter(|number| number.is_finite());
            Wanted::Number(number.ok_or_else(|| bad("follow the sign with a number, such as \"< 1000\""))?)
        };
        Ok(Self { key: name.into(), comparison, wanted })
    }
}

fn unknown_key(name: &str, key: &Key, known: &[String], faults: usize) -> Mistake {
    let index = name.strip_prefix("faults.").and_then(|rest| rest.split('.').next()?.parse::<usize>().ok());
    match index {
        Some(index) if index >= faults => key.mistake(
            format!("there is no fault {index}"),
            format!("the scenario has {faults}, repeats included, numbered from 0 in order of time"),
        ),
        _ => key.unknown("report key", name, known.iter().map(String::as_str)),
    }
}
