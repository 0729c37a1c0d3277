//! Plays a scenario in a running world: places its calls, and starts and undoes its faults on time.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use emulation::{Act, Action, Faults, Script, StoreNode, Unresolved, Witness, Workload};
use relay::Sighting;
use scenario::{Disk, Fault, RelayHarm, StoreHarm};
use wire::{Instant, RelayId, Span};

use crate::hosts::Hosts;
use crate::loadgen::{Audience, LoadGenerators};
use crate::operator::Operator;
use crate::threads::in_parallel;
use crate::world::{Machinery, World};
use crate::{Store, time};

/// How often processes are looked after. A restart waits for this at most.
const ROUND: Span = Span::from_millis(10);

/// Calls are handed to the load generators so far ahead that a census does not make them late.
const LOOKAHEAD: Span = Span::from_millis(250);
const LOOKAHEAD_PER_RELAY: Span = Span::from_millis(3);

/// A cell that has no leader just now should have one within three election timeouts.
const ELECTION: Span = Span::from_secs(3);

/// Something that the scenario did not foresee.
pub enum Mishap {
    Unresolved(Unresolved),
    /// A process ended although no fault asked it to.
    Death(String),
}

pub struct Director {
    pub world: Arc<World>,
    pub zero: Instant,
    pub faults: Faults,
    pub workload: Workload,
    /// Each call, by its number, if the run is recorded.
    pub placed: Option<Vec<emulation::Call>>,
    pub operator: Operator,
    // Declared before the machinery, so that the callers are dropped before their relays.
    pub loadgens: LoadGenerators,
    pub machinery: Machinery,
    /// When disks are to be copied, latest first.
    copies: Vec<Span>,
}

impl Director {
    /// Time 0 is now. Disks are copied at each of `copies`, for faults that bring back an old one.
    pub fn begin(
        (world, machinery): (Arc<World>, Machinery),
        audience: &Audience,
        copies: impl Iterator<Item = Span>,
    ) -> Result<Self> {
        let (scenario, zero) = (&world.scenario, time::now());
        world.network.begin(zero);
        let script = Script::new(scenario, &emulation::policy(scenario)?, zero);
        let loadgens =
            LoadGenerators::start(&world, &script, audience).context("starting the load generator")?;
        let (faults, workload) = (
            Faults::new(scenario, zero),
            Workload::new(scenario, zero).in_fleet(world.fleet.directory.clone()),
        );
        let mut copies: Vec<_> = copies.collect();
        copies.sort_unstable_by(|a, b| b.cmp(a));
        let placed = matches!(audience, Audience::Records).then(Vec::new);
        Ok(Self {
            world,
            zero,
            faults,
            workload,
            placed,
            operator: Operator::new(),
            loadgens,
            machinery,
            copies,
        })
    }

    /// Sleeps until there may be something to do, and does all that was due by the time that it returns.
    pub fn round(&mut self, mut tell: impl FnMut(Mishap)) -> Result<Instant> {
        time::sleep_until(self.faults.deadline().min(time::now() + ROUND));
        ensure!(
            !self.machinery.switches.any_has_ended() && !self.loadgens.have_failed(),
            "a thread of the lab panicked"
        );
        let now = time::now();
        self.loadgens.take_news().into_iter().for_each(|news| self.workload.note(now, news));
        let lookahead = LOOKAHEAD.max(LOOKAHEAD_PER_RELAY * self.machinery.hosts.relays.len() as u64);
        while let Some(call) = self.workload.next_call(now + lookahead) {
            self.placed.iter_mut().for_each(|placed| placed.push(call));
            self.loadgens.place(call);
        }
        while self.faults.deadline() <= now {
            let mut inquiry = Inquiry { world: &self.world, hosts: &self.machinery.hosts };
            match self.faults.step(time::now(), &mut inquiry, &self.workload) {
                Ok(actions) => actions.into_iter().try_for_each(|action| self.perform(action))?,
                Err(unresolved) => tell(Mishap::Unresolved(unresolved)),
            }
        }
        if let Some(at) = self.copies.pop_if(|at| self.zero + *at <= now) {
            self.machinery.hosts.all().try_for_each(|host| host.keep_copy(at))?;
        }
        self.machinery.hosts.tend()?.into_iter().for_each(|death| tell(Mishap::Death(death)));
        Ok(now)
    }

    fn perform(&mut self, action: Action) -> Result<()> {
        let (now, hosts) = (time::now(), &mut self.machinery.hosts);
        match action {
            Action::Network(change) => self.world.network.apply(now, &change),
            Action::Relay(relay, act) => {
                match act {
                    Act::Kill => _ = self.world.network.crashed.lock().insert(relay),
                    Act::Start(_) => _ = self.world.network.crashed.lock().remove(&relay),
                    Act::Terminate | Act::Stop | Act::Continue => {}
                }
                hosts.relay(relay).act(now - self.zero, act)
            }
            Action::Command(change) => self.operator.begin(now - self.zero, change, &self.world.options)?,
            Action::Clock(relay, seconds) => hosts.relay(relay).clock.set(seconds)?,
            Action::Starve(relay, ration) => {
                hosts.relay(relay).lanes.iter_mut().try_for_each(|lanes| lanes.starve(ration))?;
            }
            Action::Store(..) if self.world.scenario.plain => {}
            Action::Store(node, act) => self.act_on_store(node, act),
            Action::Offline(legs, offline) => self.loadgens.set_offline(&legs, offline),
            Action::Roam(legs) => self.loadgens.roam(&legs),
            Action::Access(legs) => self.loadgens.set_profiles(&legs),
        }
        Ok(())
    }

    fn act_on_store(&mut self, node: StoreNode, act: Act) {
        let (at, hosts) = (time::now() - self.zero, &mut self.machinery.hosts);
        let Some(host) = hosts.stores.get_mut(&node) else { return };
        match act {
            Act::Kill => drop(self.world.network.dark.lock().insert(node)),
            Act::Start(_) => drop(self.world.network.dark.lock().remove(&node)),
            Act::Terminate | Act::Stop | Act::Continue => {}
        }
        host.act(at, act);
    }
}

/// Whether undoing `fault` needs a copy of a disk.
pub fn wants_old_disk(fault: &Fault) -> bool {
    use scenario::Action::{Relay, Store};
    matches!(fault.action, Relay(_, RelayHarm::Crash(Disk::Old)) | Store(_, StoreHarm::Crash(Disk::Old)))
}

/// Asks the processes themselves, directly, so that the answers pass whatever the network's state.
struct Inquiry<'a> {
    world: &'a World,
    hosts: &'a Hosts,
}

impl Inquiry<'_> {
    fn awake_relays(&self) -> impl Iterator<Item = RelayId> {
        self.hosts.relays.iter().filter(|(_, host)| host.is_awake()).map(|(&relay, _)| relay)
    }

    fn present_leader(&self, cell: usize) -> Option<usize> {
        let nodes = self.hosts.stores.iter().filter(|(node, host)| node.cell == cell && host.is_awake());
        let mut nodes = nodes.map(|(&node, _)| node);
        nodes.find(|&node| self.world.store_status(node).is_some_and(|is| is.leader)).map(|node| node.node)
    }
}

impl Witness for Inquiry<'_> {
    fn start_census(&mut self) {
        // A relay that is just starting or leaving may not answer, and carries nothing.
        in_parallel(self.awake_relays(), |relay| self.world.admin(relay).start_census().ok());
    }

    fn take_census(&mut self) -> Vec<(RelayId, Vec<Sighting>)> {
        let take = |relay| Some((relay, self.world.admin(relay).take_census().ok()?));
        in_parallel(self.awake_relays(), take).into_iter().flatten().collect()
    }

    fn leader(&mut self, cell: usize) -> Option<usize> {
        if self.world.options.store == Store::Redb {
            return Some(0);
        }
        let limit = time::now() + ELECTION;
        loop {
            match self.present_leader(cell) {
                None if time::now() < limit => std::thread::sleep((ROUND * 10).into()),
                leader => return leader,
            }
        }
    }
}
