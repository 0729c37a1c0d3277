//! The table's rows: the kinds of fault.

use std::str::FromStr;

use scenario::Discipline;
use scenario::file::{Calls, Fault, File, Names, Site};

use super::calls::{self, CORRIDORS, DURATION_S, HUBS};
use super::{Column, Set};

const FIRST_FAULT_S: f64 = 5.0;
const FAULT_S: f64 = 2.0;

/// For faults that strike every group of calls in turn.
const GROUPS_A_SECOND: f64 = 2.25;

const RELAYS: [&str; 8] = [
    "london/0",
    "los-angeles/0",
    "new-york/0",
    "singapore/0",
    "london/1",
    "los-angeles/1",
    "sao-paulo/2",
    "singapore/1",
];
const DARK_SITES: [&str; 6] = ["frankfurt", "tokyo", "new-york", "hong-kong", "sao-paulo", "bangalore"];

/// A kind of fault. It is parsed from its name.
#[derive(Clone, Copy, Debug)]
pub struct Row {
    /// Such as `relay-loses-10`.
    pub name: &'static str,
    add_faults: fn(&mut File),
}

impl Row {
    pub(super) const NO_FAULT: &str = "none";
    pub(super) const SITE_OUTAGE: &str = "site-outage";

    /// All of them, in the table's order.
    pub const ALL: [Self; 18] = [
        Self::new(Self::NO_FAULT, |_| {}),
        Self::new("edge-crash", |file| at_relays(file, fault("crash"))),
        Self::new("gateway-crash", gateway_crashes),
        Self::new("pause", |file| at_relays(file, fault("pause"))),
        Self::new("drain", |file| at_relays(file, fault("drain"))),
        Self::new("relay-loses-10", |file| at_relays(file, losing("lossy", 10.0))),
        Self::new("relay-loses-30", |file| at_relays(file, losing("lossy", 30.0))),
        Self::new("cut", |file| on_links(file, fault("cut"))),
        Self::new("one-way-cut", |file| on_links(file, Fault { one_way: Some(true), ..fault("cut") })),
        Self::new("link-loses-10", |file| on_links(file, losing("degrade", 10.0))),
        Self::new("delay-plus-100", |file| {
            on_links(file, Fault { add_delay_ms: Some(100.0), ..fault("degrade") })
        }),
        Self::new("half-tail-drop", |file| on_links(file, halved(Discipline::TailDrop, 100.0))),
        Self::new("half-deep-queue", |file| on_links(file, halved(Discipline::TailDrop, 1_000.0))),
        Self::new("half-codel", |file| on_links(file, halved(Discipline::Codel, 1_000.0))),
        Self::new("half-policer", |file| on_links(file, halved(Discipline::Policer, 20.0))),
        Self::new(Self::SITE_OUTAGE, |file| in_turn(file, &DARK_SITES.map(Names::from), fault("outage"))),
        Self::new("new-address", |file| at_groups(file, |_| fault("caller-roam"))),
        Self::new("stall-120", |file| at_groups(file, stalls)),
    ];

    const fn new(name: &'static str, add_faults: fn(&mut File)) -> Self {
        Self { name, add_faults }
    }

    /// Its scenario for one seed, with only the calls of these `columns`, which are of one set.
    pub fn scenario(self, seed: u64, columns: &[Column]) -> File {
        let mut file = calls::quiet(seed, columns.first().map_or(Set::Usual, |it| it.set));
        (self.add_faults)(&mut file);
        let is_left_out = |group: &str| Column::of_group(group).is_some_and(|it| !columns.contains(&it));
        file.calls.retain(|group| !is_left_out(&group.name));
        file.faults.retain(|it| !it.target.as_ref().and_then(Names::single).is_some_and(is_left_out));
        file
    }

    /// Whether its faults can hit the calls of a `set`. Those within a site cross no link and no gateway.
    pub fn can_hit(self, set: Set) -> bool {
        let is_between_sites = |it: &Fault| {
            it.target.as_ref().is_some_and(|it| it.single().is_none_or(|name| name == "busiest-transit"))
        };
        set != Set::Local || !self.scenario(0, &set.columns()).faults.iter().any(is_between_sites)
    }

    /// Whether a call counts in this row, if the relay that failed was, or was not, one of its edges.
    pub(super) fn counts(self, is_at_edge: bool) -> bool {
        self.name != if is_at_edge { "gateway-crash" } else { "edge-crash" }
    }
}

impl FromStr for Row {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let unknown = || format!("the rows are {}", Self::ALL.map(|row| row.name).join(", "));
        Self::ALL.into_iter().find(|row| row.name == name).ok_or_else(unknown)
    }
}

fn fault(kind: &str) -> Fault {
    Fault { kind: kind.into(), ..Fault::default() }
}

fn losing(kind: &str, percent: f64) -> Fault {
    Fault { loss_percent: Some(percent), ..fault(kind) }
}

/// Leaves a link half of its load, behind this queue.
fn halved(queue: Discipline, queue_ms: f64) -> Fault {
    Fault { load_share: Some(0.5), queue: Some(queue), queue_ms: Some(queue_ms), ..fault("congest") }
}

fn stalls(group: &Calls) -> Fault {
    Fault { profile: group.access.as_deref().map(calls::stalling), for_s: Some(FAULT_S), ..fault("access") }
}

/// The hubs have six relays here, so that a gateway need not be an edge.
fn gateway_crashes(file: &mut File) {
    let larger = |name: &str| Site { name: name.into(), relays: Some(6), ..Site::default() };
    file.world.site_overrides = HUBS.map(larger).into();
    in_turn(file, &["busiest-transit"; 8].map(Names::from), fault("crash"));
}

fn at_relays(file: &mut File, fault: Fault) {
    in_turn(file, &RELAYS.map(Names::from), fault);
}

fn on_links(file: &mut File, fault: Fault) {
    in_turn(file, &CORRIDORS.map(Names::from_iter), fault);
}

fn in_turn(file: &mut File, targets: &[Names], fault: Fault) {
    let step = (DURATION_S - FIRST_FAULT_S) / targets.len() as f64;
    file.faults.extend(targets.iter().zip(0..).map(|(target, n)| Fault {
        at_s: Some(FIRST_FAULT_S + step * f64::from(n)),
        target: Some(target.clone()),
        for_s: Some(FAULT_S),
        ..fault.clone()
    }));
}

fn at_groups(file: &mut File, fault: fn(&Calls) -> Fault) {
    file.faults.extend(file.calls.iter().zip(0..).map(|(group, n)| Fault {
        at_s: Some(FIRST_FAULT_S + f64::from(n) / GROUPS_A_SECOND),
        target: Some(group.name.as_str().into()),
        ..fault(group)
    }));
}
