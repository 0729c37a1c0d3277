//! The faults as the judge sees them: when each was in force, its window, and what it excuses.

use scenario::{Action, Buffer, CallerHarm, LinkHarm, RelayHarm, Scenario, StoreTarget, World};
use serde_json::{Value, json};
use wire::{Rate, SiteId};

use super::record_index::Machine;
use super::time::{MS, Period, SECOND, Time, time};
use crate::{Struck, Target};

/// A fault's window lasts this long after its undo, and failures this close count as several at once.
pub const AFTERMATH: Time = 3 * SECOND;

/// A gap begins at the last delivery, which can be a video frame (33 ms) and some jitter before its cause.
pub const LEAD: Time = 50 * MS;

/// What one stream of audio takes of a link, with every header and acknowledgement.
const AUDIO: Rate = Rate::from_kbps(125);

/// A relay that drains has left by then.
const LONGEST_DRAIN: Time = 3_800 * MS;

pub struct Strike<'a> {
    pub struck: &'a Struck,
    pub in_force: Period,
    pub window: Period,
    /// It is one of several failures at once, as a dark site's relays are.
    pub several: bool,
    /// No recovery time is promised after it. A dark site is no such excuse, unless something else fails too.
    pub is_excuse: bool,
}

/// All the faults, in order of time.
pub struct Faults<'a> {
    pub strikes: Vec<Strike<'a>>,
    /// Each call that was hit and the index of the fault, in order.
    hits: Vec<(u32, usize)>,
}

impl<'a> Faults<'a> {
    pub fn new(machines: &[Machine<'a>], zeros: &[Time], scenario: &Scenario) -> Self {
        let curtain = time(scenario.duration);
        let mut strikes = Vec::new();
        for ((run, _), zero) in machines.iter().zip(zeros) {
            strikes.extend(run.faults.iter().map(|struck| {
                let end = struck.undo.map_or(curtain, |undo| curtain.min(undo.0 as Time - zero));
                let in_force = Period { start: struck.start.0 as Time - zero, end };
                Strike { struck, in_force, window: in_force, several: false, is_excuse: false }
            }));
        }
        strikes.sort_by_key(|strike| strike.in_force.start);
        for index in 0..strikes.len() {
            let strike = &strikes[index];
            let end = curtain.min(strike.window_end(&strikes).unwrap_or(curtain));
            let is_excuse = strike.cuts_many_links() || strikes.iter().any(|other| strike.joins(other));
            let several = is_excuse || strike.stops_many_relays(&scenario.world);
            let strike = &mut strikes[index];
            (strike.window.end, strike.several, strike.is_excuse) = (end, several, is_excuse);
        }
        let hits =
            strikes.iter().zip(0..).flat_map(|(s, index)| s.struck.hit.iter().map(move |&n| (n, index)));
        let mut hits: Vec<_> = hits.collect();
        hits.sort_unstable();
        hits.dedup();
        Self { strikes, hits }
    }

    /// The indices of the faults that hit a call.
    pub fn hitting(&self, call: u32) -> impl Iterator<Item = usize> + Clone {
        let from = self.hits.partition_point(|&(other, _)| other < call);
        self.hits[from..].iter().take_while(move |&&(other, _)| other == call).map(|&(_, fault)| fault)
    }

    pub fn calls_hit(&self, fault: usize) -> u64 {
        self.hits.iter().filter(|&&(_, other)| other == fault).count() as u64
    }

    /// Whether trouble that began at `moment` follows several failures at once, and no later single one.
    pub fn excuse(&self, moment: Time) -> bool {
        let could_cause = |strike: &&Strike| {
            let end = strike.window.end.max(strike.window.start + AFTERMATH);
            strike.is_failure() && Period { start: strike.window.start - LEAD, end }.contains(moment)
        };
        self.strikes.iter().rfind(could_cause).is_some_and(|strike| strike.is_excuse)
    }
}

impl Strike<'_> {
    /// Whether it makes a relay or a link fail, wholly or in part.
    pub fn is_failure(&self) -> bool {
        self.struck.action.is_failure()
    }

    /// Whether it is a failure after which recovery is promised.
    pub fn is_single_failure(&self) -> bool {
        self.is_failure() && !self.is_excuse
    }

    /// Whether it makes a link to one of these `sites` deliver some datagrams twice.
    pub fn makes_copies_at(&self, sites: [SiteId; 2]) -> bool {
        matches!(self.struck.action, Action::Link(_, LinkHarm::Degrade(worse)) if worse.duplicate > 0.0)
            && matches!(self.struck.target, Target::Link(ends) if ends.iter().any(|end| sites.contains(end)))
    }

    /// Whether it is an `access` fault, which excuses nothing that a link or a relay does to the calls that it hits.
    pub fn changes_last_miles(&self) -> bool {
        matches!(self.struck.action, Action::Callers { harm: CallerHarm::Access(_), .. })
    }

    /// When a call that it hits is not held to the promise of admission. A clock or a store is no excuse.
    pub fn excuses(&self) -> Option<Period> {
        let is_of_callers =
            matches!(self.struck.action, Action::Callers { .. }) && !self.changes_last_miles();
        (self.is_failure() || is_of_callers).then(|| self.until_restart().widened(LEAD, AFTERMATH))
    }

    /// When it is in force. A drain that is undone sooner goes on until the relay has left.
    pub fn until_restart(&self) -> Period {
        let is_drain = matches!(self.struck.action, Action::Relay(_, RelayHarm::Drain));
        let least = self.in_force.start + if is_drain { LONGEST_DRAIN } else { 0 };
        Period { end: self.in_force.end.max(least), ..self.in_force }
    }

    pub fn removes_capacity(&self) -> bool {
        self.is_failure() && !matches!(self.struck.action.kind(), "lossy" | "degrade")
    }

    /// Whether it is aimed at the link between two sites, in either direction.
    pub fn touches(&self, [a, b]: [SiteId; 2]) -> bool {
        match (&self.struck.action, &self.struck.target) {
            (Action::Partition([left, right]), _) => {
                left.contains(&a) && right.contains(&b) || left.contains(&b) && right.contains(&a)
            }
            (Action::CutRisk(risk), _) => risk.covers(a, b),
            (_, Target::Link(link)) => link.contains(&a) && link.contains(&b),
            (_, Target::Site(site)) => [a, b].contains(site),
            _ => false,
        }
    }

    /// The share of audio that its target can still carry, with no repair and no way round.
    pub fn audio_left(&self) -> f64 {
        match self.struck.action {
            // The narrower a link, the more of it the trunks need for themselves.
            Action::Link(_, LinkHarm::Congest(..)) => self.struck.capacity.map_or(1.0, |capacity| {
                (capacity.0 as f64 / (AUDIO.0 as f64 * self.struck.hit.len().max(1) as f64)).min(1.0).powi(2)
            }),
            Action::Link(_, LinkHarm::Degrade(worse)) => (1.0 - worse.loss) * (1.0 - worse.corrupt),
            // A packet both enters and leaves it.
            Action::Relay(_, RelayHarm::Lossy(loss)) if loss < 1.0 => (1.0 - loss).powi(2),
            _ => 1.0,
        }
    }

    /// If it congests `link`: the capacity that it leaves, and the buffer before that.
    pub fn bottleneck(&self, link: &scenario::Link) -> Option<(Rate, Buffer)> {
        let Action::Link(_, LinkHarm::Congest(_, keys)) = self.struck.action else { return None };
        Some((self.struck.capacity?.min(link.rate), link.buffer.with(keys)))
    }

    /// Its target as a scenario would name it.
    pub fn target(&self, scenario: &Scenario) -> Value {
        let world = &scenario.world;
        let names = |sites: &[SiteId]| json!(sites.iter().map(|&site| world.name(site)).collect::<Vec<_>>());
        match (&self.struck.target, &self.struck.action) {
            (Target::Relay(relay), _) => json!(world.relay_name(*relay)),
            (Target::Link(link), _) => names(link),
            (Target::Site(site), _) => json!(world.name(*site)),
            (Target::Stores(sites), _) => names(sites),
            (Target::AsWritten, Action::CutRisk(risk)) => json!(format!("risk:{}", risk.name)),
            (Target::AsWritten, Action::Partition([left, right])) => json!([names(left), names(right)]),
            (Target::AsWritten, Action::Callers { group, .. }) => json!(scenario.groups[*group].name),
            (Target::AsWritten, Action::Store(StoreTarget::Leader, _)) => json!("leader"),
            (Target::AsWritten, Action::Store(..)) => json!("any"),
            (Target::AsWritten, Action::Upkeep(_)) => json!("all"),
            (Target::AsWritten, _) => Value::Null,
        }
    }

    fn window_end(&self, all: &[Self]) -> Option<Time> {
        match self.struck.undo {
            Some(_) => Some(self.in_force.end + AFTERMATH),
            // Faults set for the same moment start a little apart on real processes.
            None => {
                all.iter().map(|other| other.in_force.start).find(|&next| next > self.in_force.start + LEAD)
            }
        }
    }

    /// Whether it alone counts as several failures of links. The cut of a shared risk counts as one.
    fn cuts_many_links(&self) -> bool {
        matches!(&self.struck.action, Action::Partition([left, right]) if left.len() * right.len() > 1)
    }

    fn stops_many_relays(&self, world: &World) -> bool {
        matches!(self.struck.target, Target::Site(site) if world.site(site).relays > 1)
    }

    /// Whether it and `other` fail two different things at about the same time.
    fn joins(&self, other: &Self) -> bool {
        let same = match (&self.struck.target, &other.struck.target) {
            (Target::Link(link), Target::Link(_)) => other.touches(*link),
            (Target::Link(link), _) if matches!(other.struck.action, Action::CutRisk(_)) => {
                other.touches(*link)
            }
            (_, Target::Link(link)) if matches!(self.struck.action, Action::CutRisk(_)) => {
                self.touches(*link)
            }
            (Target::AsWritten, Target::AsWritten) => self.struck.action == other.struck.action,
            (mine, theirs) => mine == theirs,
        };
        let apart = (self.in_force.start - other.in_force.start).abs();
        self.is_failure() && other.is_failure() && !same && apart <= AFTERMATH
    }
}
