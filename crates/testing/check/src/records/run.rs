//! The record of a run as one machine saw it: its scenario, faults, network counters and CPU time.

use scenario::{Action, Scenario};
use serde::{Deserialize, Serialize};
use wire::{Instant, Party, Rate, RelayId, SiteId, Span};

use super::network::Network;

/// All of a run's records but the party records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    /// What was asked for.
    pub scenario: Scenario,
    /// What ran it.
    pub mode: Mode,
    /// Time 0, on the clock that the party records use.
    pub zero: Instant,
    /// With several machines: how far `zero` may be from the true time 0, if that is known.
    pub clock_error: Option<Span>,
    /// With several machines: how many parties this one played, and how many the scenario has.
    #[serde(default)]
    pub parties: (usize, usize),
    /// The faults that began.
    pub faults: Vec<Struck>,
    /// With several machines: what relays were seen to carry, for faults that are only told of afterwards.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cargoes: Vec<Cargo>,
    /// The emulated network's counters, which are saved in a file of their own.
    #[serde(skip)]
    pub network: Network,
    /// Readings of the user and system time that all relays and stores had used so far.
    pub cpu: Vec<(Instant, Span)>,
    /// What the cells had afterwards, of each sender with an [undelivered](crate::undelivered) message.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub mail: Vec<LeftInCell>,
    /// Reasons why the run proves nothing, such as a load generator that fell behind.
    pub invalid: Vec<String>,
    /// What was modelled rather than run.
    pub modelled: Vec<String>,
}

impl Run {
    /// A run in which nothing has happened yet.
    pub fn new(scenario: Scenario, mode: Mode, zero: Instant) -> Self {
        Self {
            scenario,
            parties: (0, 0),
            mode,
            zero,
            clock_error: None,
            faults: Vec::new(),
            cargoes: Vec::new(),
            network: Network::default(),
            cpu: Vec::new(),
            mail: Vec::new(),
            invalid: Vec::new(),
            modelled: Vec::new(),
        }
    }
}

/// One party's messages, as they were read from its cell after a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeftInCell {
    /// The call's number.
    pub call: u32,
    /// The party that sent them.
    pub sender: Party,
    /// The numbers of those that were there.
    pub seqs: Vec<u64>,
}

/// What a scenario was run on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    /// Real processes on one machine.
    Lab,
    /// Virtual time.
    Sim,
    /// Real processes on separate machines.
    Machines,
}

/// One start of a fault, as it really happened.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Struck {
    /// As in the scenario.
    pub action: Action,
    /// What its target turned out to be.
    pub target: Target,
    /// When it began.
    pub start: Instant,
    /// When it was undone, if it has a `for_s`.
    pub undo: Option<Instant>,
    /// The numbers of the calls whose media its target was carrying, measured or not.
    pub hit: Vec<u32>,
    /// What congestion left of the link.
    pub capacity: Option<Rate>,
}

/// A target, resolved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    /// One relay.
    Relay(RelayId),
    /// One link. A one-way cut stops what goes from the first site to the second.
    Link([SiteId; 2]),
    /// One site.
    Site(SiteId),
    /// The store nodes at these sites.
    Stores(Vec<SiteId>),
    /// The action says it all: a risk, the sides of a partition, or a group of calls.
    AsWritten,
}

/// The calls whose media one relay carried in a short time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cargo {
    /// When that time ended.
    pub until: Instant,
    /// The relay.
    pub relay: RelayId,
    /// Each call's number, and the sites to which the relay sent its media.
    pub calls: Vec<(u32, Vec<SiteId>)>,
}
