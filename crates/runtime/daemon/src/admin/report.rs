//! The API's answers, and how several lanes' states become one relay's.

use std::collections::BTreeMap;

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use relay::{Hop, Notice, Status};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use crate::lanes::Traffic;

/// One relay's state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// Its lanes', merged: totals are summed, and each trunk is as bad as its worst lane.
    #[serde(flatten)]
    pub status: Status,
    /// The program's version.
    pub version: String,
    /// How many lanes it runs.
    pub lanes: u8,
    /// The user and system time that its process has used.
    pub cpu_s: f64,
    /// What has crossed its sockets.
    pub traffic: Traffic,
    /// How it has followed its files.
    pub reloads: Reloads,
}

impl Report {
    /// `ready`, `draining` or `starting`.
    pub fn state(&self) -> &'static str {
        match (self.status.ready, self.status.draining) {
            (true, _) => "ready",
            (false, true) => "draining",
            (false, false) => "starting",
        }
    }

    /// How many of its trunks are in good health.
    pub fn good_trunks(&self) -> usize {
        self.status.trunks.iter().filter(|trunk| trunk.health == "good").count()
    }

    /// What all its trunks carry.
    pub fn mbps(&self) -> f64 {
        // The sum of no numbers is -0.0, which would be printed so.
        self.status.trunks.iter().fold(0.0, |sum, trunk| sum + trunk.mbps)
    }
}

/// How a relay has followed its files.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reloads {
    /// Changes that it took up.
    pub accepted: u64,
    /// Changes that it refused.
    pub rejected: u64,
    /// Why the files on disk are not the ones in force, if they aren't.
    pub problem: Option<String>,
}

/// A notice, with its time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bulletin {
    /// When, in milliseconds since 1970.
    pub unix_ms: u64,
    /// Which lane saw it. Most failures are seen by each.
    pub lane: u8,
    /// What, in words.
    pub text: String,
    /// What, for programs.
    #[serde(flatten)]
    pub notice: Notice,
}

/// The way from one site to another.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RouteReport {
    /// The links that media would cross, if there is any way.
    pub primary: Option<Vec<Hop>>,
    /// Those that it would turn to.
    pub backup: Option<Vec<Hop>>,
}

pub(super) fn cpu_s() -> f64 {
    let usage = getrusage(UsageWho::RUSAGE_SELF).expect("a process may ask about itself");
    (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6
}

/// The fields of a structure of counts. Walking them means that a new counter needs no code here.
pub(super) fn counts(totals: &impl Serialize) -> BTreeMap<String, u64> {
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
    let count = lanes.len() as f64;
    let mut all = lanes.into_iter().reduce(add).expect("a relay has a lane");
    // A lane leaves out its empty ledgers, but every lane has the same share.
    all.ledgers.iter_mut().for_each(|ledger| ledger.capacity_mbps *= count);
    all
}

fn add(mut all: Status, lane: Status) -> Status {
    all.ready &= lane.ready;
    all.draining |= lane.draining;
    all.leader |= lane.leader;
    all.callers += lane.callers;
    all.standbys += lane.standbys;
    all.counters = sum(&all.counters, &lane.counters);
    all.trunk_counters = sum(&all.trunk_counters, &lane.trunk_counters);
    all.ice_counters = sum(&all.ice_counters, &lane.ice_counters);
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
    for ledger in lane.ledgers {
        match all.ledgers.iter_mut().find(|known| known.to == ledger.to) {
            Some(known) => {
                known.primary_mbps += ledger.primary_mbps;
                known.peak_mbps += ledger.peak_mbps;
            }
            None => all.ledgers.push(ledger),
        }
    }
    all
}

/// A trunk's states, from best to worst.
pub(super) const HEALTHS: [&str; 4] = ["good", "lossy", "silent", "down"];
