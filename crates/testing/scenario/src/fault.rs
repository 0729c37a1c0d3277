//! The kinds of fault, and their targets.

use serde::{Deserialize, Serialize};
use wire::{Rate, RelayId, SiteId, Span};

use crate::{BufferKeys, ProfileId, Risk};

/// One start of a fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// When it starts.
    pub at: Span,
    /// How long until it is undone. Every fault is undone when the run ends.
    pub lasts: Option<Span>,
    /// What it does.
    pub action: Action,
    /// The index of an earlier start whose resolved target this one uses again.
    pub same_target_as: Option<usize>,
}

/// A harm and its target.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    /// To one relay.
    Relay(RelayTarget, RelayHarm),
    /// To one link.
    Link(LinkTarget, LinkHarm),
    /// Every link that shares this risk is cut.
    CutRisk(Risk),
    /// All of a site's relays crash.
    Outage(SiteTarget),
    /// The links between two sides are cut.
    Partition([Vec<SiteId>; 2]),
    /// What an operator does to the whole fleet.
    Upkeep(Upkeep),
    /// To what stores control messages.
    Store(StoreTarget, StoreHarm),
    /// To one party of some of a group's calls.
    Callers {
        /// The group's index.
        group: usize,
        /// The share of its calls.
        share: f64,
        /// What happens to them.
        harm: CallerHarm,
    },
}

impl Action {
    /// Whether it makes a relay or a link fail, wholly or in part.
    pub fn is_failure(&self) -> bool {
        !matches!(
            self,
            Self::Relay(_, RelayHarm::Clock(_))
                | Self::Store(..)
                | Self::Callers { .. }
                | Self::Upkeep(Upkeep::Deny | Upkeep::Publish)
        )
    }

    /// Its `kind` in a scenario and in a report.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Relay(_, RelayHarm::Crash(_)) => "crash",
            Self::Relay(_, RelayHarm::Pause) => "pause",
            Self::Relay(_, RelayHarm::Drain) => "drain",
            Self::Relay(_, RelayHarm::Isolate) => "isolate",
            Self::Relay(_, RelayHarm::Sever(_)) => "sever",
            Self::Relay(_, RelayHarm::Lossy(_)) => "lossy",
            Self::Relay(_, RelayHarm::Clock(_)) => "clock",
            Self::Relay(_, RelayHarm::Starve(_)) => "starve",
            Self::Link(_, LinkHarm::Cut { .. }) | Self::CutRisk(_) => "cut",
            Self::Link(_, LinkHarm::Degrade(_)) => "degrade",
            Self::Link(_, LinkHarm::Congest(..)) => "congest",
            Self::Outage(_) => "outage",
            Self::Partition(_) => "partition",
            Self::Upkeep(upkeep) => upkeep.kind(),
            Self::Store(_, StoreHarm::Crash(_)) => "store-crash",
            Self::Store(_, StoreHarm::Pause) => "store-pause",
            Self::Callers { harm: CallerHarm::Offline, .. } => "caller-offline",
            Self::Callers { harm: CallerHarm::Roam, .. } => "caller-roam",
            Self::Callers { harm: CallerHarm::Access(_), .. } => "access",
        }
    }
}

/// Routine work that every relay takes part in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Upkeep {
    /// A user is denied.
    Deny,
    /// A new directory is published.
    Publish,
    /// Each site's relays are told to stop one after another, and are started again.
    RollingRestart,
}

impl Upkeep {
    /// A new directory lists this share of the links' capacity, so every relay must work out its links again.
    pub const NEW_CAPACITY: f64 = 0.99;

    /// Its `kind`. For a denial or a directory, that is also the name of the command.
    pub fn kind(self) -> &'static str {
        match self {
            Self::Deny => "deny",
            Self::Publish => "publish",
            Self::RollingRestart => "rolling-restart",
        }
    }
}

/// Which relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelayTarget {
    /// This one.
    Named(RelayId),
    /// One at random.
    Any,
    /// One at random at this site.
    AnyAt(SiteId),
    /// The one with most callers.
    BusiestEdge,
    /// The one with most calls that are not its own callers'.
    BusiestTransit,
}

/// What happens to a relay.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum RelayHarm {
    /// SIGKILL, and the host answers nothing. It comes back with this disk.
    Crash(Disk),
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// SIGTERM.
    Drain,
    /// It runs, but nothing reaches or leaves it.
    Isolate,
    /// It loses this share, from 0 to 1, of what it sends and receives.
    Lossy(f64),
    /// Its wall clock jumps by so many seconds.
    Clock(f64),
    /// It is cut off from other relays, but not from callers or stores.
    Sever(Severance),
    /// Other work takes processor time from each of its lanes.
    Starve(Ration),
}

/// The processor time that a starved lane is left with.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ration {
    /// This share of its core.
    CoreShare(f64),
    /// This share of what it used just before.
    LoadShare(f64),
}

impl Ration {
    /// No lane is left less of its core than this.
    pub const LEAST: f64 = 0.02;

    /// The share of its core that is left to a lane that has been so `busy`.
    pub fn left_to(self, busy: f64) -> f64 {
        match self {
            Self::CoreShare(share) => share,
            Self::LoadShare(share) => (share * busy).clamp(Self::LEAST, 1.0),
        }
    }
}

/// Which of a relay's datagrams to and from other relays are lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Severance {
    /// The relays that it is cut off from.
    pub from: Peers,
    /// What they send to it is lost.
    pub inbound: bool,
    /// What it sends to them is lost.
    pub outbound: bool,
}

/// Some of the other relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Peers {
    /// All of them.
    Relays,
    /// Those of its own site.
    Siblings,
    /// Those of other sites.
    OtherSites,
    /// Every second one, at every site.
    Half,
}

impl Severance {
    /// Whether a datagram between two relays is lost, when this is done to `victim`.
    pub fn loses(self, victim: RelayId, from: RelayId, to: RelayId) -> bool {
        let includes = |other: RelayId| match self.from {
            Peers::Relays => true,
            Peers::Siblings => other.site == victim.site,
            Peers::OtherSites => other.site != victim.site,
            Peers::Half => (other.site.0 ^ other.index).is_multiple_of(2),
        };
        self.outbound && from == victim && includes(to) || self.inbound && to == victim && includes(from)
    }
}

/// What a crashed process finds when it comes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Disk {
    /// All that it had.
    Kept,
    /// Nothing.
    Empty,
    /// What it had halfway between the start and the fault.
    Old,
}

/// Which link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkTarget {
    /// The one between these.
    Between([SiteId; 2]),
    /// One at random among those carrying calls.
    Any,
    /// The one carrying most calls.
    Busiest,
}

/// What happens to a link: in both directions, except for a one-way cut.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum LinkHarm {
    /// Nothing passes.
    Cut {
        /// Only from the first site to the second.
        one_way: bool,
    },
    /// Conditions get worse.
    Degrade(Degradation),
    /// Its capacity falls, and its queue may change.
    Congest(Capacity, BufferKeys),
}

/// What congestion leaves of a link.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Capacity {
    /// This rate.
    Rate(Rate),
    /// This share of what it carries at that moment.
    LoadShare(f64),
}

/// Worse conditions on a link. Shares are from 0 to 1, and what was not asked for is zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Degradation {
    /// The share lost.
    pub loss: f64,
    /// The mean length of a burst of loss.
    pub burst: Span,
    /// Added to the one-way delay.
    pub add_delay: Span,
    /// How much the delay varies.
    pub jitter: Span,
    /// The share that is overtaken.
    pub reorder: f64,
    /// The share that arrives twice.
    pub duplicate: f64,
    /// The share that arrives changed.
    pub corrupt: f64,
    /// The share of flows, each a pair of addresses and ports, that get nothing through.
    pub dead_flows: f64,
    /// Larger IP packets vanish.
    pub mtu: Option<u16>,
}

/// Which site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SiteTarget {
    /// This one.
    Named(SiteId),
    /// The one carrying most calls.
    Busiest,
}

/// Which store nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreTarget {
    /// The one that leads.
    Leader,
    /// One at random.
    Any,
    /// Every one.
    All,
}

/// What happens to a store node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreHarm {
    /// SIGKILL. It comes back with this disk.
    Crash(Disk),
    /// SIGSTOP, then SIGCONT.
    Pause,
}

/// What happens to a caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallerHarm {
    /// It is cut off.
    Offline,
    /// Its address changes.
    Roam,
    /// It has another last mile. The party is always A.
    Access(ProfileId),
}
