//! The whole simulated world: access to all its islands, while the engine is stopped between two steps.

use std::net::SocketAddrV4;
use std::sync::Arc;

use emulation::{Action, Call, Fleet, Log, Script, Trail, Witness};
use rayon::prelude::*;
use relay::{Policy, Relay, Sighting};
use scenario::Scenario;
use wire::{Instant, Party, RelayId, Secret, SiteId};

use crate::Sample;
use crate::cell::Cell;
use crate::engine::{Engine, Island, Post, Sack, Tick};
use crate::fluid_model::{self, FluidModel};
use crate::layout::{Address, Layout};
use crate::loadgen::LoadGenerator;
use crate::machine::{Costs, Machine};
use crate::site::Site;

/// A site with so many relays may be too much for one thread.
const LARGE_SITE: u8 = 8;

/// A world with more is freed on all cores.
const MANY_RELAYS: usize = 200;

/// An island of any kind.
enum Part {
    Site(Box<Site>),
    Cell(Box<Cell>),
    LoadGenerator(Box<LoadGenerator>),
}

impl Island for Part {
    fn tick(&mut self, now: Tick, arrivals: &mut Sack, post: &mut Post) {
        match self {
            Self::Site(site) => site.tick(now, arrivals, post),
            Self::Cell(cell) => cell.tick(now, arrivals, post),
            Self::LoadGenerator(loadgen) => loadgen.tick(now, arrivals, post),
        }
    }
}

/// The simulated world.
pub struct World {
    engine: Engine<Part>,
    layout: Arc<Layout>,
    /// The one that it began with.
    pub(crate) directory: Arc<wire::Directory>,
}

impl World {
    /// The world of `scenario`, just switched on.
    pub fn new(scenario: &Scenario, sample: &Sample, costs: Costs, policy: Policy, threads: usize) -> Self {
        let world = &scenario.world;
        let root = Secret([0; 32]).derive(&scenario.seed.to_be_bytes());
        let address = |relay| SocketAddrV4::from(Address::Relay(relay)).into();
        // The fluid model and the plain forwarder know nothing of lanes.
        let lanes = |relay| world.lanes(relay).filter(|_| sample.is_all() && !scenario.plain).unwrap_or(1);
        let floating = if scenario.plain { 0 } else { world.floating_addresses };
        let fleet = Fleet::new(scenario, root, lanes, address);
        let fleet = Arc::new(
            fleet.with_floating(floating, |relay, it| crate::layout::floating_address(relay, it).into()),
        );
        let layout = Arc::new(Layout::new(scenario, sample));

        let share_work = threads > 1 && world.sites.iter().any(|site| site.relays >= LARGE_SITE);

        let site = |id| {
            Part::Site(Box::new(Site::new(
                scenario,
                id,
                layout.clone(),
                &fleet,
                (policy, costs),
                sample,
                share_work,
            )))
        };
        let mut parts: Vec<_> = world.ids().map(site).collect();
        parts.extend((0..world.stores.len()).map(|cell| Part::Cell(Box::new(Cell::new(scenario, cell)))));
        for site in world.ids() {
            let loadgen = |number| LoadGenerator::new(scenario, fleet.clone(), site, number as u8);
            parts.extend(
                (0..layout.loadgens(site).len()).map(|number| Part::LoadGenerator(Box::new(loadgen(number)))),
            );
        }
        let engine = Engine::new(parts, &layout.ferries(scenario), threads, share_work);
        Self { engine, layout, directory: fleet.directory.clone() }
    }

    /// The observer's clock.
    pub fn now(&self) -> Instant {
        self.engine.now().time()
    }

    /// Lets time pass.
    pub fn run_until(&mut self, time: Instant) {
        self.engine.run_until(Tick::not_before(time));
    }

    /// Every site.
    pub fn sites(&mut self) -> impl Iterator<Item = &mut Site> {
        self.engine
            .islands
            .iter_mut()
            .filter_map(|part| if let Part::Site(site) = part { Some(&mut **site) } else { None })
    }

    /// Every relay's host.
    pub fn machines(&mut self) -> impl Iterator<Item = &mut Machine> {
        self.sites().flat_map(|site| &mut site.machines)
    }

    /// The host of one relay, which will be advanced in the next tick.
    pub fn touch(&mut self, relay: RelayId) -> &mut Machine {
        self.site(relay.site).touch(relay)
    }

    /// Every load generator.
    pub fn loadgens(&mut self) -> impl Iterator<Item = &mut LoadGenerator> {
        self.engine.islands.iter_mut().filter_map(|part| {
            if let Part::LoadGenerator(loadgen) = part { Some(&mut **loadgen) } else { None }
        })
    }

    /// Every site's calls that are not in the sample.
    pub fn fluid_models(&mut self) -> impl Iterator<Item = &mut FluidModel> {
        self.sites().filter_map(|site| site.fluid_model.as_mut())
    }

    /// Wherever parties write.
    pub fn logs(&mut self) -> impl Iterator<Item = &mut Log> {
        self.engine.islands.iter_mut().filter_map(|part| match part {
            Part::LoadGenerator(loadgen) => Some(&mut loadgen.log),
            Part::Site(site) => site.fluid_model.as_mut().map(|fluid_model| &mut fluid_model.extras.log),
            Part::Cell(_) => None,
        })
    }

    /// The lanes of the relays that are neither dead nor paused, each with what its clock reads.
    pub fn running(&mut self) -> impl Iterator<Item = (RelayId, &mut Relay, Instant)> {
        let now = self.now();
        self.machines().flat_map(move |machine| {
            let id = machine.id;
            machine.running_lanes(now).map(move |(relay, reading)| (id, relay, reading))
        })
    }

    /// The hot spots of every site, as one of its relays that is ready would tell the minting service.
    pub(crate) fn hot_spots(&mut self) -> std::collections::BTreeSet<RelayId> {
        let mut by_site = std::collections::BTreeMap::new();
        for (id, relay, now) in self.running().filter(|(_, relay, _)| relay.is_ready()) {
            by_site.entry(id.site).or_insert_with(|| relay.hot_spots(now));
        }
        by_site.into_values().flatten().collect()
    }

    /// Has both parties of `call` join when it says.
    pub fn place(&mut self, call: Call, script: &Arc<Script>) {
        for (party, home) in [Party::A, Party::B].into_iter().zip(call.homes) {
            match &mut self.engine.islands[self.layout.loadgen_of(home, call.number)] {
                Part::LoadGenerator(loadgen) => loadgen.expect(call, party, script),
                _ => unreachable!("the layout names a crowd"),
            }
        }
    }

    /// The same, for a call that is not in the sample.
    pub fn place_extras(&mut self, call: Call) {
        for (party, home) in [Party::A, Party::B].into_iter().zip(call.homes) {
            self.site(home)
                .fluid_model
                .iter_mut()
                .for_each(|fluid_model| fluid_model.extras.expect(call, party));
        }
    }

    /// Does what a fault asks, in a run whose time 0 is `zero`.
    pub fn act(&mut self, zero: Instant, action: &Action) {
        let now = self.now();
        self.fluid_models().for_each(|fluid_model| fluid_model.is_shaken = true);
        match *action {
            Action::Network(ref change) => self.engine.islands.iter_mut().for_each(|part| match part {
                Part::Site(site) => site.net.apply(now, change),
                Part::Cell(cell) => cell.apply(now, change),
                Part::LoadGenerator(_) => {}
            }),
            Action::Relay(relay, act) => self.touch(relay).act(act),
            // `Simulation` has marked the run as invalid.
            Action::Command(_) => {}
            Action::Clock(relay, offset) => self.touch(relay).wall_clock_offset = offset,
            Action::Starve(relay, ration) => self.touch(relay).starve(now, ration),
            Action::Store(at, act) => self.cell(at.cell).act(now, zero, at.node, act),
            Action::Offline(ref parties, offline) => {
                self.loadgens().for_each(|loadgen| {
                    parties.iter().for_each(|&who| loadgen.set_offline(now, who, offline))
                });
            }
            Action::Access(ref parties) => self.loadgens().for_each(|loadgen| {
                parties.iter().for_each(|&(who, profile)| loadgen.set_profile(now, who, profile));
            }),
            Action::Roam(ref parties) => {
                self.loadgens().for_each(|loadgen| parties.iter().for_each(|&who| loadgen.roam(now, who)));
            }
        }
    }

    fn site(&mut self, site: SiteId) -> &mut Site {
        let Part::Site(site) = &mut self.engine.islands[Layout::site(site)] else {
            unreachable!("the layout names a site")
        };
        site
    }

    fn cell(&mut self, cell: usize) -> &mut Cell {
        let Part::Cell(cell) = &mut self.engine.islands[self.layout.cell(cell)] else {
            unreachable!("the layout names a cell")
        };
        cell
    }
}

impl Drop for World {
    /// Frees a large world on all cores, since one thread would take half a minute.
    fn drop(&mut self) {
        if self.sites().map(|site| site.machines.len()).sum::<usize>() > MANY_RELAYS {
            self.engine.islands.par_drain(..).with_max_len(1).for_each(drop);
        }
    }
}

impl Witness for World {
    fn start_census(&mut self) {
        self.running().for_each(|(_, relay, _)| relay.start_census());
    }

    fn take_census(&mut self) -> Vec<(RelayId, Vec<Sighting>)> {
        self.running().map(|(id, relay, _)| (id, relay.take_census().sightings())).collect()
    }

    fn trails(&mut self) -> Vec<Trail> {
        fluid_model::trails(&self.fluid_models().map(|fluid_model| &*fluid_model).collect::<Vec<_>>())
    }

    fn leader(&mut self, cell: usize) -> Option<usize> {
        Some(self.cell(cell).leader())
    }
}
