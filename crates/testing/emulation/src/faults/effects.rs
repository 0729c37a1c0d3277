//! The actions that the lab or the simulator must take when a fault begins or is undone, given the others in force.

use std::collections::BTreeMap;

use scenario::{CallerHarm, Disk, Group, ProfileId, Ration, RelayHarm, StoreHarm, Upkeep, World};
use wire::{Instant, Party, RelayId};

use super::target::{StoreNode, Target};
use crate::{Change, Harm};

/// Something for the lab or the simulator to do now.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// Tell every part of the network.
    Network(Change),
    /// To a relay's process.
    Relay(RelayId, Act),
    /// Run an operator's command.
    Command(Upkeep),
    /// To a store node's.
    Store(StoreNode, Act),
    /// A relay's wall clock is from now on so many seconds ahead of the true time.
    Clock(RelayId, i64),
    /// Each of a relay's lanes has this much processor time from now on, or its whole core again.
    Starve(RelayId, Option<Ration>),
    /// These parties, by the number of their call, go offline or come back.
    Offline(Vec<(u32, Party)>, bool),
    /// These parties change address.
    Roam(Vec<(u32, Party)>),
    /// Each of these parties has that last mile from now on.
    Access(Vec<((u32, Party), ProfileId)>),
}

impl Action {
    /// One line for a log.
    pub fn describe(&self, world: &World) -> String {
        match self {
            Self::Network(Change::Begin(fault, harm, _)) => match *harm {
                Harm::Link([a, b], harm) => {
                    format!("{fault} begins: {}-{} {harm:?}", world.name(a), world.name(b))
                }
                Harm::Risk(ref risk) => format!("{fault} begins: {} is cut", risk.name),
                Harm::Partition(_) => format!("{fault} begins: partition"),
                Harm::Sever(relay, how) => format!("{fault} begins: {} {how:?}", world.relay_name(relay)),
                Harm::Relay(relay, share) => {
                    format!("{fault} begins: {} loses {share}", world.relay_name(relay))
                }
            },
            Self::Network(Change::Undo(fault)) => format!("{fault} is undone"),
            Self::Relay(relay, act) => format!("{act:?} {}", world.relay_name(*relay)),
            Self::Command(change) => format!("the operator runs `{}`", change.kind()),
            Self::Store(at, act) => {
                format!("{act:?} the store at {}", world.name(world.stores[at.cell][at.node]))
            }
            Self::Clock(relay, offset) => {
                format!("the clock of {} is {offset:+} s out", world.relay_name(*relay))
            }
            Self::Starve(relay, Some(ration)) => format!("{} is left {ration:?}", world.relay_name(*relay)),
            Self::Starve(relay, None) => format!("{} has its cores back", world.relay_name(*relay)),
            Self::Offline(parties, true) => format!("{} parties go offline", parties.len()),
            Self::Offline(parties, false) => format!("{} parties come back", parties.len()),
            Self::Roam(parties) => format!("{} parties change address", parties.len()),
            Self::Access(parties) => format!("{} parties get another last mile", parties.len()),
        }
    }
}

/// Something done to a process. A signal to one that is not running does nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Act {
    /// SIGKILL.
    Kill,
    /// SIGTERM.
    Terminate,
    /// Start it with this disk, as soon as it has exited.
    Start(Disk),
    /// SIGSTOP.
    Stop,
    /// SIGCONT.
    Continue,
}

/// How a fault holds a process.
#[derive(Clone, Copy, Debug)]
enum Hold {
    Crash(Disk),
    Drain,
    Pause,
}

/// How many faults hold one process, in each way.
#[derive(Debug, Default)]
struct Holds {
    down: u32,
    paused: u32,
    /// The worst that a crash has done to its disk since it last ran.
    disk: Option<Disk>,
}

impl Holds {
    fn begin(&mut self, hold: Hold) -> Vec<Act> {
        *(if matches!(hold, Hold::Pause) { &mut self.paused } else { &mut self.down }) += 1;
        vec![match hold {
            Hold::Crash(disk) => {
                if disk != Disk::Kept && self.disk != Some(Disk::Empty) {
                    self.disk = Some(disk);
                }
                Act::Kill
            }
            Hold::Drain => Act::Terminate,
            Hold::Pause => Act::Stop,
        }]
    }

    fn undo(&mut self, hold: Hold) -> Vec<Act> {
        if matches!(hold, Hold::Pause) {
            self.paused -= 1;
            return if self.paused == 0 { vec![Act::Continue] } else { vec![] };
        }
        self.down -= 1;
        if self.down > 0 {
            return vec![];
        }
        let start = Act::Start(self.disk.take().unwrap_or(Disk::Kept));
        if self.paused == 0 { vec![start] } else { vec![start, Act::Stop] }
    }

    fn turn(&mut self, hold: Hold, begins: bool) -> Vec<Act> {
        if begins { self.begin(hold) } else { self.undo(hold) }
    }
}

/// The faults in force on each process, clock and party, so that undoing one leaves the others.
#[derive(Debug, Default)]
pub(super) struct Effects {
    relays: BTreeMap<RelayId, Holds>,
    stores: BTreeMap<StoreNode, Holds>,
    clocks: BTreeMap<RelayId, i64>,
    /// The faults that starve each relay. The latest is in force.
    rations: BTreeMap<RelayId, Vec<(usize, Ration)>>,
    offline: BTreeMap<(u32, Party), u32>,
    /// The faults on each party's last mile. The latest is in force.
    access: BTreeMap<(u32, Party), Vec<(usize, ProfileId)>>,
}

impl Effects {
    /// The relays that are down or paused.
    pub fn out(&self) -> impl Iterator<Item = RelayId> {
        self.relays.iter().filter(|(_, holds)| holds.down + holds.paused > 0).map(|(&relay, _)| relay)
    }

    /// Begins or undoes the fault numbered `fault`, which lasts `until` then.
    pub fn turn(
        &mut self,
        (world, groups): (&World, &[Group]),
        (fault, until): (usize, Instant),
        (action, target): (&scenario::Action, &Target),
        begins: bool,
    ) -> Vec<Action> {
        use scenario::Action::{Callers, CutRisk, Link, Outage, Partition, Relay, Store};
        let network = |harm| {
            vec![Action::Network(if begins {
                Change::Begin(fault, harm, until)
            } else {
                Change::Undo(fault)
            })]
        };
        match (action, target) {
            (&Relay(_, harm), &Target::Relay(relay)) => match harm {
                RelayHarm::Crash(disk) => self.hold(relay, Hold::Crash(disk), begins),
                RelayHarm::Drain => self.hold(relay, Hold::Drain, begins),
                RelayHarm::Pause => self.hold(relay, Hold::Pause, begins),
                RelayHarm::Isolate => network(Harm::Relay(relay, 1.0)),
                RelayHarm::Sever(how) => network(Harm::Sever(relay, how)),
                RelayHarm::Lossy(share) => network(Harm::Relay(relay, share)),
                RelayHarm::Starve(ration) => {
                    let faults = self.rations.entry(relay).or_default();
                    faults.retain(|&(other, _)| other != fault);
                    faults.extend(begins.then_some((fault, ration)));
                    vec![Action::Starve(relay, faults.last().map(|&(_, ration)| ration))]
                }
                RelayHarm::Clock(seconds) => {
                    let offset = self.clocks.entry(relay).or_default();
                    *offset += seconds.round() as i64 * if begins { 1 } else { -1 };
                    vec![Action::Clock(relay, *offset)]
                }
            },
            (&Link(_, harm), &Target::Link(ends)) => network(Harm::Link(ends, harm)),
            (CutRisk(_), Target::Risk(risk)) => network(Harm::Risk(risk.clone())),
            (Partition(_), Target::Sides(sides)) => network(Harm::Partition(sides.clone())),
            (Outage(_), &Target::Site(site)) => {
                let relays = world.relays().filter(|relay| relay.site == site);
                relays.flat_map(|relay| self.hold(relay, Hold::Crash(Disk::Kept), begins)).collect()
            }
            (&scenario::Action::Upkeep(change), Target::Fleet) => Vec::from_iter(
                (begins && change != Upkeep::RollingRestart).then_some(Action::Command(change)),
            ),
            (&Store(_, harm), Target::Stores(nodes)) => {
                let hold = if let StoreHarm::Crash(disk) = harm { Hold::Crash(disk) } else { Hold::Pause };
                nodes.iter().flat_map(|&node| self.hold_store(node, hold, begins)).collect()
            }
            (&Callers { harm, group, .. }, Target::Callers(parties)) => match harm {
                CallerHarm::Offline => vec![self.cut_off(parties, begins)],
                CallerHarm::Roam if begins => vec![Action::Roam(parties.clone())],
                CallerHarm::Roam => vec![],
                CallerHarm::Access(profile) => {
                    vec![self.change_access(parties, (fault, begins.then_some(profile)), &groups[group])]
                }
            },
            _ => unreachable!("a target is resolved from its own action, or from a repeat of it"),
        }
    }

    /// Tells `relay` to stop, and starts it again, unless a fault keeps it down.
    pub fn restart(&mut self, relay: RelayId) -> Vec<Action> {
        [true, false].into_iter().flat_map(|begins| self.hold(relay, Hold::Drain, begins)).collect()
    }

    fn hold(&mut self, relay: RelayId, hold: Hold, begins: bool) -> Vec<Action> {
        let acts = self.relays.entry(relay).or_default().turn(hold, begins);
        acts.into_iter().map(|act| Action::Relay(relay, act)).collect()
    }

    fn hold_store(&mut self, node: StoreNode, hold: Hold, begins: bool) -> Vec<Action> {
        let acts = self.stores.entry(node).or_default().turn(hold, begins);
        acts.into_iter().map(|act| Action::Store(node, act)).collect()
    }

    /// Begins a fault that brings a `profile`, or undoes it.
    fn change_access(
        &mut self,
        parties: &[(u32, Party)],
        (fault, profile): (usize, Option<ProfileId>),
        group: &Group,
    ) -> Action {
        let change = |&party: &(u32, Party)| {
            let faults = self.access.entry(party).or_default();
            faults.retain(|&(other, _)| other != fault);
            faults.extend(profile.map(|profile| (fault, profile)));
            (party, faults.last().map_or(group.access[party.1 as usize], |&(_, profile)| profile))
        };
        Action::Access(parties.iter().map(change).collect())
    }

    fn cut_off(&mut self, parties: &[(u32, Party)], begins: bool) -> Action {
        let changes = |party: &(u32, Party)| {
            let faults = self.offline.entry(*party).or_default();
            *faults = if begins { *faults + 1 } else { *faults - 1 };
            *faults == u32::from(begins)
        };
        Action::Offline(parties.iter().copied().filter(changes).collect(), begins)
    }
}
