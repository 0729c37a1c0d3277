//! One run, from switching the world on to the last control message.

use std::sync::Arc;

use check::{Mode, Recording, Run};
use emulation::{Action, CENSUS, COLLECTION, Faults, Script, Workload};
use relay::{Notice, Policy, Stretch};
use scenario::Scenario;
use wire::{Instant, RelayId, Span, mix};

use crate::machine::Costs;
use crate::operator::Operator;
use crate::sample::{OF_A_FAULT, Sample};
use crate::world::World;

/// All islands stop this often, so that new calls can be placed. A call that ends is replaced at the next stop.
const STRETCH: Span = Span::from_millis(100);

/// How often the minting service hears from a site.
const MINTERS_ROUND: Span = Span::from_secs(1);

/// Relays are ready within seconds of a cold start. After this long they never will be.
const LONGEST_START: Span = Span::from_secs(60);

/// If a fault would hit too few of the sample, calls in its way join the sample from this long before it,
/// over this long. That leaves each more than a second to settle.
const SCOUTING: Span = Span::from_millis(2_500);
const RECRUITING: Span = Span::from_secs(1);

/// What the report says was not the real thing: if every call is measured, if not, and in any case.
const WHOLE: [&str; 2] = [EVERY_PACKET, "Computing takes no time."];
const STARVED: [&str; 2] =
    [EVERY_PACKET, "Datagrams, signals and handshakes take a relay's time, on its share of a core."];
const PLAIN: [&str; 2] = ["There is no overlay: relays only forward datagrams.", "Computing takes no time."];
const EVERY_PACKET: &str =
    "Relays and callers are the shipped state machines, and every packet of every call is sent.";
const SAMPLED: [&str; 5] = [
    "Relays are the shipped state machines, and they admit and reroute every call. The measured calls are \
     the shipped callers, and send every packet.",
    "The other callers are modelled: they have no token, last mile or control messages, and move to their \
     standby or the next site after a drawn delay.",
    "Their media is a rate, all that they are allowed, which follows the edges' routes and the gateways' \
     detours and fills the same queues. It is not repaired, and it does not keep trunks busy.",
    "Each fault is aimed 2.5 s ahead. If it would hit too few measured calls, some in its way are placed \
     again as measured ones.",
    "Modelled calls pay for their media, replays and handshakes in processor time, at measured prices. Datagrams and \
     signals take what that leaves of one core for each 25 Gbit/s.",
];
const BY_TURN: &str =
    "TURN servers are the shipped state machine. Their clients, the app's signalling and TCP are modelled.";
const MODELLED: [&str; 2] = [
    "The network, clocks and processes are modelled, in ticks of 0.1 ms.",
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

    /// A relay has logged a line of a call's record.
    fn logged(&mut self, _stretch: Stretch) {}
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
    operator: Operator,
    sample: Sample,
    watcher: &'a mut dyn Watcher,
}

impl<'a> Simulation<'a> {
    /// Starts the world, and runs it until calls can be placed.
    pub fn start(
        scenario: &Scenario,
        sample: Sample,
        costs: Costs,
        policy: Policy,
        threads: usize,
        watcher: &'a mut dyn Watcher,
    ) -> Self {
        let mut world = World::new(scenario, &sample, costs, policy, threads);
        let operator = Operator::new(scenario, &mut world);
        Self { operator, ..Self::start_in(world, scenario, sample, costs, policy, watcher) }
    }

    /// The same, for a `world` that has been made for that scenario.
    pub fn start_in(
        mut world: World,
        scenario: &Scenario,
        sample: Sample,
        costs: Costs,
        policy: Policy,
        watcher: &'a mut dyn Watcher,
    ) -> Self {
        let mut unready = None;
        while world.now() == Instant(0) || (unready.is_some() && world.now() < Instant(0) + LONGEST_START) {
            world.run_until(world.now() + STRETCH);
            tell_notices(&mut world, Instant::NEVER, watcher);
            unready = world
                .running()
                .find(|(id, relay, _)| !relay.is_ready() && !scenario.world.is_drained(*id))
                .map(|(id, ..)| id);
        }
        while world.now() < Instant(0) + LONGEST_START
            && let now = world.now()
            && world.machines().any(|it| it.awaits_addresses(now))
        {
            world.run_until(now + STRETCH);
        }
        // A fault at time 0 needs its census too.
        let zero = world.now() + CENSUS;
        world.sites().for_each(|site| site.net.begin(zero));
        let mut run = Run::new(scenario.clone(), Mode::Sim, zero);
        world.fluid_models().for_each(|fluid_model| fluid_model.extras.end = zero + scenario.duration);
        let whole = if costs.is_starved { &STARVED } else { &WHOLE };
        let whole = if scenario.plain { &PLAIN } else { whole };
        let calls = if sample.is_all() { &whole[..] } else { &SAMPLED };
        run.modelled.extend(calls.iter().chain(&MODELLED).map(|&text| text.to_owned()));
        run.modelled.extend(scenario.has_turn().then(|| BY_TURN.to_owned()));
        run.invalid
            .extend(unready.map(|relay| format!("{} never became ready", scenario.world.relay_name(relay))));
        let workload = Workload::new(scenario, zero).in_fleet(world.directory.clone());
        if workload.places_on_gateways() && !sample.is_all() {
            run.invalid.push("modelled calls can't be placed on gateways".into());
        }
        let faults = Faults::new(scenario, zero);
        Self {
            world,
            run,
            script: Script::new(scenario, &policy, zero),
            workload,
            faults,
            operator: Operator::default(),
            sample,
            watcher,
        }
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
                    if let emulation::Action::Command(change) = action {
                        self.operator.begin(*change, &mut self.world, &mut self.run);
                    }
                    self.world.act(zero, action);
                }),
                Err(unresolved) => self.run.invalid.push(unresolved.to_string()),
            }
        }
        if now >= end + COLLECTION || (now >= end && self.world.loadgens().all(|loadgen| loadgen.is_empty()))
        {
            self.world.loadgens().for_each(|loadgen| loadgen.finish(now));
            self.world.fluid_models().for_each(|fluid_model| fluid_model.extras.finish());
            self.operator.watch(&mut self.world, &mut self.run, true);
            return false;
        }
        let until = (now + STRETCH).min(self.faults.deadline()).min(end + COLLECTION);
        if !self.sample.is_all() {
            self.recruit(now);
        }
        if self.workload.places_on_gateways() && now.0 / MINTERS_ROUND.0 != until.0 / MINTERS_ROUND.0 {
            self.workload.shunned = self.world.hot_spots();
        }
        while let Some(call) = self.workload.next_call(until) {
            if self.sample.takes(&call) {
                self.world.place(call, &self.script);
            } else {
                self.world.place_extras(call);
            }
        }
        self.run_until(until);
        self.operator.watch(&mut self.world, &mut self.run, false);
        true
    }

    /// Makes up the number of measured calls that the next fault will hit, with a random choice of the others.
    fn recruit(&mut self, now: Instant) {
        let Some((start, mut hit)) = self.faults.scout(now + SCOUTING, &mut self.world, &self.workload)
        else {
            return;
        };
        let lacking = OF_A_FAULT.saturating_sub((hit.len() as f64 * self.sample.least_share()) as usize);
        let share = (OF_A_FAULT as f64 / hit.len().max(OF_A_FAULT) as f64).max(self.sample.least_share());
        if !hit.is_empty() {
            self.world.fluid_models().for_each(|fluid_model| fluid_model.currents.share_of_hit = share);
        }
        let spread = RECRUITING.min((start - now) / 2).max(Span(1));
        let hash_bucket = |number: u32| mix(self.run.scenario.seed, number.into());
        hit.sort_by_cached_key(|&number| hash_bucket(number));
        let replace =
            |&number: &u32| self.workload.replace(number, now + Span(hash_bucket(number) % spread.0), start);
        let mut recruits: Vec<_> = hit.into_iter().filter(replace).take(lacking).collect();
        recruits.sort_unstable();
        self.world.fluid_models().for_each(|fluid_model| fluid_model.extras.dismiss(&recruits));
    }

    /// Lets time pass, with no new calls or faults.
    pub fn run_until(&mut self, until: Instant) {
        self.world.run_until(until);
        let now = self.world.now();
        for news in self.world.logs().flat_map(|log| log.news.drain(..)) {
            self.workload.note(now, news);
        }
        tell_notices(&mut self.world, self.run.zero, self.watcher);
        self.watcher.progress(self.since_zero());
    }

    /// What the checker needs.
    pub fn records(&mut self) -> (Run, Vec<Recording>) {
        let mut run = self.run.clone();
        let cores = self.world.sites().flat_map(|site| &site.machines).filter_map(|machine| machine.cores());
        let (busy, wait) =
            cores.fold((0.0, Span::ZERO), |(busy, wait), it| (it.worst.0.max(busy), it.worst.1.max(wait)));
        run.modelled.extend((!self.sample.is_all()).then(|| {
            let (percent, millis) = (busy * 100.0, wait.as_millis_f64());
            format!("Modelled calls took at most {percent:.0}% of a surviving relay's cores, and held its input up by {millis:.0} ms.")
        }));
        let nets: Vec<_> = self.world.sites().map(|site| &site.net).collect();
        nets.iter().for_each(|net| net.report(&mut run.network));
        run.faults = self.faults.records(|fault| nets.iter().find_map(|net| net.fell_to(fault)));
        let recorders = self.world.logs().map(|log| std::mem::take(&mut log.recorder));
        (run, recorders.map(|recorder| recorder.finish().expect("it writes to memory")).collect())
    }
}

fn tell_notices(world: &mut World, zero: Instant, watcher: &mut dyn Watcher) {
    world.sites().flat_map(|site| site.stretches.drain(..)).for_each(|it| watcher.logged(it));
    let mut notices: Vec<_> = world.sites().flat_map(|site| site.notices.drain(..)).collect();
    notices.sort_by_key(|notice| notice.0);
    for (at, relay, notice) in notices {
        watcher.happened((at >= zero).then(|| at - zero), Happening::Notice(relay, &notice));
    }
}
