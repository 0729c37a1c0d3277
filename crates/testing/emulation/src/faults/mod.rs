//! Fault injection: when faults begin and are undone, what they are aimed at, and which calls they hit.

mod census;
mod effects;
mod target;
mod trail;

use std::collections::{BTreeMap, BTreeSet};

use census::Census;
use check::Struck;
use effects::Effects;
pub use effects::{Act, Action};
use relay::Sighting;
use scenario::{Fault, Group, Scenario, Upkeep, World};
pub use target::StoreNode;
use target::{Aim, Target};
pub use trail::Trail;
use wire::{Instant, Rate, RelayId, Span};

use crate::{Dice, Use, Workload};

/// How long relays watch before a fault. Every call sends several packets in it, even over a lossy path.
pub const CENSUS: Span = Span::from_millis(150);

/// A census shorter than two audio packets could miss calls, so the one just before it is used again.
const LEAST_CENSUS: Span = Span::from_millis(50);

/// What only the running world can tell.
pub trait Witness {
    /// Has every running relay start a census.
    fn start_census(&mut self);

    /// Ends it. Dead and paused relays are left out.
    fn take_census(&mut self) -> Vec<(RelayId, Vec<Sighting>)>;

    /// Where the calls go that send no packets, in order of their numbers.
    fn trails(&mut self) -> Vec<Trail> {
        Vec::new()
    }

    /// The index of the node that leads a cell.
    fn leader(&mut self, cell: usize) -> Option<usize>;
}

/// A fault had nothing to strike, which makes the run invalid.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("the target of the {kind} at {} s resolved to nothing; name another, or start it later", at.0 as f64 / 1e6)]
pub struct Unresolved {
    /// The fault's `kind`.
    pub kind: &'static str,
    /// When it was to start.
    pub at: Span,
}

/// A fault that has begun.
#[derive(Debug)]
struct Begun {
    target: Target,
    start: Instant,
    /// When it is due to be undone.
    until: Instant,
    undone: Option<Instant>,
    hit: Vec<u32>,
}

/// The faults of one run, numbered in the order in which they were given.
#[derive(Debug)]
pub struct Faults {
    world: World,
    groups: Vec<Group>,
    /// There is no overlay, so relays take no census.
    plain: bool,
    seed: u64,
    zero: Instant,
    end: Instant,
    planned: Vec<Fault>,
    starts: BTreeSet<(Instant, usize)>,
    undos: BTreeSet<(Instant, usize)>,
    /// The turns of a rolling restart that are still to come.
    restarts: BTreeSet<(Instant, RelayId)>,
    begun: BTreeMap<usize, Begun>,
    /// What [`Self::scout`] has found, for each fault that it has looked at.
    scouted: BTreeMap<usize, Option<Target>>,
    effects: Effects,
    watching_since: Option<Instant>,
    /// The latest census, kept only while another fault is about to start.
    census: Option<Census>,
}

impl Faults {
    /// The faults of `scenario`, whose time 0 is `zero`.
    pub fn new(scenario: &Scenario, zero: Instant) -> Self {
        let mut faults = Self {
            world: scenario.world.clone(),
            groups: scenario.groups.clone(),
            plain: scenario.plain,
            seed: scenario.seed,
            zero,
            end: zero + scenario.duration,
            planned: Vec::new(),
            starts: BTreeSet::new(),
            undos: BTreeSet::new(),
            restarts: BTreeSet::new(),
            begun: BTreeMap::new(),
            scouted: BTreeMap::new(),
            effects: Effects::default(),
            watching_since: None,
            census: None,
        };
        faults.plan(zero, &scenario.faults);
        faults
    }

    /// Adds one fault with its repeats, as [`Scenario::parse_fault`] gives them, after a [`CENSUS`].
    pub fn add(&mut self, now: Instant, starts: &[Fault]) {
        self.plan(now + CENSUS, starts);
    }

    /// When [`Self::step`] is next needed.
    pub fn deadline(&self) -> Instant {
        let notice = if self.watching_since.is_some() || self.census.is_some() { Span::ZERO } else { CENSUS };
        let start = self.starts.first().map_or(Instant::NEVER, |start| start.0 - notice);
        let restart = self.restarts.first().map_or(Instant::NEVER, |restart| restart.0);
        start.min(restart).min(self.undos.first().map_or(Instant::NEVER, |undo| undo.0))
    }

    /// What must be done now. After an error that fault is skipped, and the next call carries on.
    pub fn step(
        &mut self,
        now: Instant,
        witness: &mut impl Witness,
        workload: &Workload,
    ) -> Result<Vec<Action>, Unresolved> {
        let mut actions = Vec::new();
        while let Some(fault) = pop_due(&mut self.undos, now) {
            self.begun.entry(fault).and_modify(|begun| begun.undone = Some(now));
            actions.extend(self.turn(fault, false));
        }
        while let Some(relay) = pop_due(&mut self.restarts, now) {
            actions.extend(self.effects.restart(relay));
        }
        // One at a time, so that an error loses no action and each fault finds what the last one left.
        if actions.is_empty()
            && let Some(fault) = pop_due(&mut self.starts, now)
        {
            self.begin(now, fault, witness, workload)?;
            actions = self.turn(fault, true);
        }
        if self.starts.first().is_none_or(|start| start.0 > now + CENSUS) {
            self.census = None;
            if self.watching_since.take().is_some() {
                witness.take_census();
            }
        } else if self.watching_since.is_none() && self.needs_new_census(now) {
            self.watching_since = Some(now);
            witness.start_census();
        }
        Ok(actions)
    }

    /// Aims the next fault that starts `by` then, ahead of time and by the witness's trails alone. Gives its
    /// start, and the calls that it would hit among those that send no packets.
    pub fn scout(
        &mut self,
        by: Instant,
        witness: &mut impl Witness,
        workload: &Workload,
    ) -> Option<(Instant, Vec<u32>)> {
        use scenario::Action::{Callers, Store};
        let is_due = |&&(start, number): &&(Instant, usize)| {
            let is_on_a_path = !matches!(self.planned[number].action, Callers { .. } | Store(..));
            start <= by && is_on_a_path && !self.scouted.contains_key(&number)
        };
        let &(start, number) = self.starts.iter().find(is_due)?;
        let census = Census::new(Vec::new(), witness.trails(), workload);
        let (out, dice) = (self.effects.out().collect(), Dice::new(self.seed, Use::Victims, number as u64));
        let mut aim = Aim { world: &self.world, census: &census, workload, out, witness, dice };

        let Fault { action, same_target_as, .. } = &self.planned[number];
        let same = same_target_as.and_then(|first| self.scouted.get(&first).cloned().flatten());
        let target = same.or_else(|| aim.resolve(action));
        let hit = target.as_ref().map(|target| aim.hit(action, target).unseen);
        self.scouted.insert(number, target);
        Some((start, hit.unwrap_or_default()))
    }

    /// The faults that have begun. `fell_to` gives, by its number, the capacity that a `congest` left.
    pub fn records(&self, fell_to: impl Fn(usize) -> Option<Rate>) -> Vec<Struck> {
        let struck = |(&number, begun): (&usize, &Begun)| Struck {
            action: self.planned[number].action.clone(),
            target: match &begun.target {
                Target::Relay(relay) => check::Target::Relay(*relay),
                Target::Link(ends) => check::Target::Link(*ends),
                Target::Site(site) => check::Target::Site(*site),
                Target::Stores(nodes) => check::Target::Stores(
                    nodes.iter().map(|at| self.world.stores[at.cell][at.node]).collect(),
                ),
                Target::Risk(_) | Target::Sides(_) | Target::Fleet | Target::Callers(_) => {
                    check::Target::AsWritten
                }
            },
            start: begun.start,
            undo: self.planned[number].lasts.and(begun.undone),
            hit: begun.hit.clone(),
            capacity: fell_to(number),
        };
        self.begun.iter().map(struck).collect()
    }

    /// Whether the last census will not do for all the faults that are near. Asking a thousand real relays takes so long
    /// that faults which belong together would come apart.
    fn needs_new_census(&self, now: Instant) -> bool {
        let later = (now + LEAST_CENSUS, 0)..=(now + LEAST_CENSUS + CENSUS, usize::MAX);
        self.census.is_none() || self.starts.range(later).next().is_some()
    }

    fn plan(&mut self, origin: Instant, faults: &[Fault]) {
        let first = self.planned.len();
        for fault in faults {
            self.starts.insert((origin + fault.at, self.planned.len()));
            let same_target_as = fault.same_target_as.map(|index| first + index);
            self.planned.push(Fault { same_target_as, ..fault.clone() });
        }
    }

    fn begin(
        &mut self,
        now: Instant,
        number: usize,
        witness: &mut impl Witness,
        workload: &Workload,
    ) -> Result<(), Unresolved> {
        if self.census.is_none() || self.watching_since.is_some_and(|since| now - since >= LEAST_CENSUS) {
            self.watching_since = None;
            let relays = match self.plain {
                true => crate::plain::census(&self.world, workload, &self.effects.out().collect()),
                false => witness.take_census(),
            };
            self.census = Some(Census::new(relays, witness.trails(), workload));
        }
        let census = self.census.as_ref().expect("one was just taken");
        let (out, dice) = (self.effects.out().collect(), Dice::new(self.seed, Use::Victims, number as u64));
        let mut aim = Aim { world: &self.world, census, workload, out, witness, dice };

        let Fault { action, lasts, same_target_as, .. } = &self.planned[number];
        let same = same_target_as.and_then(|first| self.begun.get(&first)).map(|first| first.target.clone());
        let is_out = |target: &Target| matches!(target, Target::Relay(relay) if aim.out.contains(relay));
        let scouted = self.scouted.get(&number).cloned().flatten().filter(|target| !is_out(target));
        let target = same.or(scouted).or_else(|| aim.resolve(action));
        let target = target.ok_or(Unresolved { kind: action.kind(), at: now - self.zero })?;
        let hit = aim.hit(action, &target).numbers(workload);

        let until = lasts.map_or(self.end, |lasts| self.end.min(now + lasts));
        if *action == scenario::Action::Upkeep(Upkeep::RollingRestart) {
            self.restarts.extend(restart_turns(&self.world, now, until));
        }
        self.undos.insert((until, number));
        self.begun.insert(number, Begun { target, start: now, until, undone: None, hit });
        Ok(())
    }

    fn turn(&mut self, fault: usize, begins: bool) -> Vec<Action> {
        let aimed = (&self.planned[fault].action, &self.begun[&fault].target);
        self.effects.turn((&self.world, &self.groups), (fault, self.begun[&fault].until), aimed, begins)
    }
}

/// When each relay is told to stop. Each site spreads its relays over the whole time, and no two sites are in step.
fn restart_turns(world: &World, from: Instant, until: Instant) -> impl Iterator<Item = (Instant, RelayId)> {
    world.relays().map(move |relay| {
        let turn = f64::from(relay.index) + f64::from(relay.site.0) / world.sites.len() as f64;
        (from + (until - from).scaled(turn / f64::from(world.site(relay.site).relays)), relay)
    })
}

fn pop_due<T: Ord>(queue: &mut BTreeSet<(Instant, T)>, now: Instant) -> Option<T> {
    queue.first().filter(|first| first.0 <= now)?;
    queue.pop_first().map(|first| first.1)
}
