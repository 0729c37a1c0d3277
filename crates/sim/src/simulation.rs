//! One run, from switching the world on to the last control message.

use std::sync::Arc;

use check::{Mode, Run, Tape};
use relay::{Notice, Policy};
use scenario::Scenario;
use stage::{Action, CENSUS, COLLECTION, Faults, Script, Workload};
use wire::{Instant, RelayId, Span};

use crate::world::World;

/// All islands stop this often, for new calls to be dealt out. A call that ends is replaced at the next stop.
const STRETCH: Span = Span::from_millis(100);

/// Relays are ready within seconds of a cold start. After this long they never will be.
const LONGEST_START: Span = Span::from_secs(60);

/// What the report says was not the real thing.
const MODELLED: [&str; 3] = [
    "Relays and callers are the shipped state machines, and every packet of every call is sent.",
    "The network, clocks and processes are modelled, in ticks of 0.1 ms. Computing takes no time.",
    "Store cells are modelled: elections, quorums, gates and disks around the mailbox's own rules.",
];

/// Something that a person debugging a run would want to see.
#[derive(Debug)]
pub enum Happening<'a> {
    /// A relay noticed something.
    Notice(RelayId, &'a Notice),
    /// A fault began or was undone.
    Fault(&'a Action),
}

/// Someone who follows a run. Nothing that it does changes the run.
pub trait Watcher {
    /// The world has got so far since time 0.
    fn progress(&mut self, _since_zero: Span) {}

    /// Something happened so long after time 0, or else while the world was starting.
    fn happened(&mut self, _since_zero: Option<Span>, _what: Happening<'_>) {}
}

/// Nobody.
impl Watcher for () {}

/// A scenario being run.
pub(crate) struct Simulation<'a> {
    pub world: World,
    pub run: Run,
    script: Arc<Script>,
    workload: Workload,
    faults: Faults,
    watcher: &'a mut dyn Watcher,
}

impl<'a> Simulation<'a> {
    /// Starts the world, and runs it until calls can be placed.
    pub fn start(scenario: &Scenario, policy: Policy, threads: usize, watcher: &'a mut dyn Watcher) -> Self {
        let mut world = World::new(scenario, policy, threads);
        let mut unready = Vec::new();
        while world.now() == Instant(0) || (!unready.is_empty() && world.now() < Instant(0) + LONGEST_START) {
            world.run_until(world.now() + STRETCH);
            tell_notices(&mut world, Instant::NEVER, watcher);
            unready = world.running().filter(|(_, relay, _)| !relay.is_ready()).map(|(id, ..)| id).collect();
        }
        // A fault at time 0 needs its census too.
        let zero = world.now() + CENSUS;
        world.sites().for_each(|site| site.net.begin(zero));
        let mut run = Run::new(scenario.clone(), Mode::Sim, zero);
        run.modelled.extend(MODELLED.map(String::from));
        run.invalid.extend(unready.first().map(|&relay| {
            format!(
                "{} relays never became ready, such as {}",
                unready.len(),
                scenario.world.relay_name(relay)
            )
        }));
        let (workload, faults) = (Workload::new(scenario, zero), Faults::new(scenario, zero));
        Self { world, run, script: Script::new(scenario, &policy, zero), workload, faults, watcher }
    }

    /// The scenario's time.
    pub fn since_zero(&self) -> Span {
        self.world.now() - self.run.zero
    }

    /// Runs the next stretch, unless every party has left or has had its time to collect.
    pub fn step(&mut self) -> bool {
        let (now, zero, end) = (self.world.now(), self.run.zero, self.script.end);
        while self.faults.deadline() <= now {
            match self.faults.step(now, &mut self.world, &self.workload) {
                Ok(actions) => actions.iter().for_each(|action| {
                    self.watcher.happened(Some(now - zero), Happening::Fault(action));
                    self.world.act(zero, action);
                }),
                Err(unresolved) => self.run.invalid.push(unresolved.to_string()),
            }
        }
        if now >= end + COLLECTION || (now >= end && self.world.crowds().all(|crowd| crowd.is_empty())) {
            self.world.crowds().for_each(|crowd| crowd.finish(now));
            return false;
        }
        let until = (now + STRETCH).min(self.faults.deadline()).min(end + COLLECTION);
        while let Some(call) = self.workload.next_call(until) {
            self.world.place(call, &self.script);
        }
        self.run_until(until);
        true
    }

    /// Lets time pass, with no new calls or faults.
    pub fn run_until(&mut self, until: Instant) {
        self.world.run_until(until);
        let now = self.world.now();
        for news in self.world.crowds().flat_map(|crowd| crowd.log.news.drain(..)) {
            self.workload.note(now, news);
        }
        tell_notices(&mut self.world, self.run.zero, self.watcher);
        self.watcher.progress(self.since_zero());
    }

    /// What the checker needs.
    pub fn records(&mut self) -> (Run, Vec<Tape>) {
        let mut run = self.run.clone();
        let nets: Vec<_> = self.world.sites().map(|site| &site.net).collect();
        nets.iter().for_each(|net| net.report(&mut run.network));
        run.faults = self.faults.records(|fault| nets.iter().find_map(|net| net.fell_to(fault)));
        let recorders = self.world.crowds().map(|crowd| std::mem::take(&mut crowd.log.recorder));
        (run, recorders.map(|recorder| recorder.finish().expect("it writes to memory")).collect())
    }
}

fn tell_notices(world: &mut World, zero: Instant, watcher: &mut dyn Watcher) {
    let mut notices: Vec<_> = world.sites().flat_map(|site| site.notices.drain(..)).collect();
    notices.sort_by_key(|notice| notice.0);
    for (at, relay, notice) in notices {
        watcher.happened((at >= zero).then(|| at - zero), Happening::Notice(relay, &notice));
    }
}
