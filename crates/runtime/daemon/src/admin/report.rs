//! Response types of the admin API, and the merging of the lanes' statuses into one for the relay.

use std::collections::BTreeMap;

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use relay::{Hop, Notice, Status};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use crate::floating::{AddressReport, FloatingCounters, FloatingReport};
pub use crate::lanes::Traffic;

/// One relay's state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// The merged status of all lanes: totals are summed, and each trunk has the health of its worst lane.
    #[serde(flatten)]
    pub status: Status,
    /// The program's version.
    pub version: String,
    /// How many lanes it runs.
    pub lanes: u8,
    /// CPU time that the process has used, user and system.
    pub cpu_s: f64,
    /// Socket counters.
    pub traffic: Traffic,
    /// Outcomes of configuration reloads.
    pub reloads: Reloads,
    /// The serial of the directory in force.
    pub directory_serial: u64,
    /// More about the directory.
    pub directory: DirectoryReport,
    /// Its limits for each cell of which it is a proxy.
    #[serde(default)]
    pub limits: Vec<(wire::CellId, mailbox::Limits)>,
    /// How many stores do not serve it, in each of those cells that the directory lists.
    #[serde(default)]
    pub stores_out: Vec<(wire::CellId, usize)>,
    /// The addresses of those. A store that serves with a damaged database is not among them.
    #[serde(default)]
    pub silent_stores: Vec<(wire::CellId, String)>,
    /// The listed cells that answer none of its callers.
    #[serde(default)]
    pub cells_down: Vec<wire::CellId>,
    /// The epoch of each of the others, if it has seen one.
    #[serde(default)]
    pub epochs: Vec<crate::CellEpoch>,
    /// Its policy's `price_ms`. An earlier version does not say.
    #[serde(default)]
    pub price_ms: Option<f64>,
    /// Which of the fleet's shared secrets it has.
    #[serde(default)]
    pub secrets: super::fingerprints::Fingerprints,
    /// Its floating addresses.
    #[serde(default)]
    pub floating: FloatingReport,
}

/// Which directory a relay has, and how it came by it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectoryReport {
    /// The serial and the start of the hash of the one in force.
    pub version: String,
    /// Why a newer one is not in force, or is not on disk.
    pub problem: Option<String>,
    /// Whether that is only that it has yet to hear from enough relays.
    #[serde(default)]
    pub is_waiting: bool,
    /// Whether the one in force makes it a voter.
    #[serde(default)]
    pub is_voter: bool,
    /// Directories that were refused: forged, older or invalid.
    pub refused: u64,
    /// The totals of its spread.
    pub counters: directory::Counters,
}

impl Report {
    /// What is wrong with the cells of which it is a proxy, in words.
    pub fn cell_troubles(&self) -> Vec<(wire::CellId, String)> {
        let mut troubles = Vec::new();
        for doubt in self.epochs.iter().filter(|it| it.is_in_doubt) {
            let what = match doubt.follows_a_loss() {
                true => "may have lost mail, and acknowledges none: run `meshline renew`",
                false => {
                    "was founded in the future, by this relay's clock: if that is right, run `meshline renew`"
                }
            };
            troubles.push((doubt.cell, format!("cell {} {what}", doubt.cell.0)));
        }
        for &cell in &self.cells_down {
            troubles.push((cell, format!("cell {} answers no caller: read its stores' logs", cell.0)));
        }
        for &(cell, count) in self.stores_out.iter().filter(|(_, count)| *count > 0) {
            let silent =
                Vec::from_iter(self.silent_stores.iter().filter(|it| it.0 == cell).map(|it| &it.1[..]));
            let which = if silent.is_empty() { String::new() } else { format!(" ({})", silent.join(", ")) };
            troubles.push((cell, format!("stores of cell {} that do not serve: {count}{which}", cell.0)));
        }
        troubles
    }

    /// `ready`, `draining`, `electing` or `starting`.
    pub fn state(&self) -> &'static str {
        match (self.status.ready, self.status.draining) {
            (true, _) => "ready",
            (false, true) => "draining",
            (false, false) if self.status.taking_over => "electing",
            (false, false) => "starting",
        }
    }

    /// How many of its trunks are in good health.
    pub fn good_trunks(&self) -> usize {
        self.status.trunks.iter().filter(|trunk| trunk.health == "good").count()
    }

    /// Total throughput of the relay's trunks.
    pub fn mbps(&self) -> f64 {
        // Not `sum`, which gives -0.0 for an empty list.
        self.status.trunks.iter().fold(0.0, |sum, trunk| sum + trunk.mbps)
    }
}

/// Outcomes of a relay's configuration reloads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reloads {
    /// Reloads that were applied.
    pub accepted: u64,
    /// Reloads that were rejected.
    pub rejected: u64,
    /// Why the last reload was rejected, if the files on disk are not in force.
    pub problem: Option<String>,
}

/// A notice, with its time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bulletin {
    /// When, in milliseconds since 1970.
    pub unix_ms: u64,
    /// The lane that reported it. Most failures are reported by every lane.
    pub lane: u8,
    /// The notice as text, for people.
    pub text: String,
    /// The notice as fields, for programs.
    #[serde(flatten)]
    pub notice: Notice,
}

/// The route from one site to another.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RouteReport {
    /// The links of the primary path, if there is a route.
    pub primary: Option<Vec<Hop>>,
    /// The links of the backup path.
    pub backup: Option<Vec<Hop>>,
    /// Whether the relay hears too little of the fleet to start calls. It then gives no route, though a sibling may.
    #[serde(default)]
    pub is_cut_off: bool,
    /// The same route by its sites' numbers, in which form their leaders are asked for room.
    pub sites: Option<wire::Route>,
}

pub(super) fn cpu_s() -> f64 {
    let usage = getrusage(UsageWho::RUSAGE_SELF).expect("a process may ask about itself");
    (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6
}

/// The fields of a struct of counters, by name. Going through serde means that a new counter needs no code here.
pub fn counts(totals: &impl Serialize) -> BTreeMap<String, u64> {
    serde_json::to_value(totals).and_then(serde_json::from_value).expect("totals are named whole numbers")
}

pub(super) fn sum<T: Serialize + DeserializeOwned>(a: &T, b: &T) -> T {
    let mut totals = counts(a);
    for (name, count) in counts(b) {
        *totals.entry(name).or_default() += count;
    }
    serde_json::to_value(totals).and_then(serde_json::from_value).expect("the names are unchanged")
}

pub(super) fn merge(lanes: Vec<Status>) -> Status {
    lanes.into_iter().reduce(add).expect("a relay has a lane")
}

/// Adds a later lane's status to that of the first, which alone can be site leader and have ledgers.
fn add(mut all: Status, lane: Status) -> Status {
    all.ready &= lane.ready;
    all.draining |= lane.draining;
    all.callers += lane.callers;
    all.standbys += lane.standbys;
    all.counters = sum(&all.counters, &lane.counters);
    all.trunk_counters = sum(&all.trunk_counters, &lane.trunk_counters);
    all.ice_counters = sum(&all.ice_counters, &lane.ice_counters);
    all.lane_loads.extend(lane.lane_loads);
    for (site, bytes) in lane.link_bytes {
        all.link_bytes.entry(site).and_modify(|known| *known = sum(known, &bytes)).or_insert(bytes);
    }
    for trunk in lane.trunks {
        match all.trunks.iter_mut().find(|known| known.peer == trunk.peer) {
            Some(known) => {
                let severity = |health: &String| HEALTHS.iter().position(|named| named == health);
                known.health = std::cmp::max_by_key(known.health.clone(), trunk.health, severity);
                known.rtt_ms = known.rtt_ms.max(trunk.rtt_ms);
                known.loss = known.loss.max(trunk.loss);
                known.mbps += trunk.mbps;
            }
            None => all.trunks.push(trunk),
        }
    }
    all
}

/// A trunk's states, from best to worst.
pub(super) const HEALTHS: [&str; 4] = ["good", "lossy", "silent", "down"];
