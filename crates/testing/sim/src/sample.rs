//! The sample: the calls that are simulated packet by packet.

use emulation::Call;
use scenario::{Action, Group, Scenario};

/// Up to this many calls at once, all are in the sample. It is about what the lab can run.
const ALL_UP_TO: u64 = 50_000;

/// The sample's size otherwise: 10,000, and a few more to make up for those that are refused.
const USUAL_SIZE: u32 = 10_200;

/// The least to sample of each group: 500, and some for those that hang up first.
const STRATUM: usize = 600;

/// The least to sample of the calls in a fault's way. 500 must be left when it starts, and by then a busy edge may have
/// sent a third of its callers to its siblings.
pub const OF_A_FAULT: usize = 750;

/// A random sample of each group's calls.
#[derive(Clone, Debug)]
pub struct Sample {
    /// For each group, the share that is taken, and how much of a call it is owed.
    groups: Vec<(f64, f64)>,
}

impl Sample {
    /// About `size` calls over the whole run, or else as many as suit the scenario.
    pub fn of(scenario: &Scenario, size: Option<u32>) -> Self {
        let at_once: u64 = scenario.groups.iter().map(|group| u64::from(group.count)).sum();
        let in_all: f64 = scenario.groups.iter().map(|group| calls_placed(scenario, group)).sum();
        let size = size.or((at_once > ALL_UP_TO).then_some(USUAL_SIZE));
        // The fluid model stands in for the TURN server at each edge, so a world can have only one of the two.
        let share = size.filter(|_| !scenario.has_turn()).map_or(1.0, |size| f64::from(size) / in_all);
        let group = |(index, group): (usize, &Group)| {
            let struck = scenario.faults.iter().filter_map(|fault| match fault.action {
                Action::Callers { group, share, .. } if group == index => Some(share),
                _ => None,
            });
            let least = STRATUM as f64 / f64::from(group.count) / struck.fold(1.0, f64::min);
            (share.max(least).min(1.0), 0.0)
        };
        Self { groups: scenario.groups.iter().enumerate().map(group).collect() }
    }

    /// Whether it is every call.
    pub fn is_all(&self) -> bool {
        self.groups.iter().all(|&(share, _)| share >= 1.0)
    }

    /// The share that it takes of one group.
    pub fn share(&self, group: usize) -> f64 {
        self.groups[group].0
    }

    /// The least share that it takes of any.
    pub fn least_share(&self) -> f64 {
        self.groups.iter().map(|&(share, _)| share).fold(1.0, f64::min)
    }

    /// Whether it takes `call`. Calls are drawn independently, so every nth is as random as any.
    pub fn takes(&mut self, call: &Call) -> bool {
        if call.named_after != call.number {
            return true;
        }
        let (share, owed) = &mut self.groups[call.group];
        *owed += *share;
        let is_due = *owed >= 1.0;
        *owed -= f64::from(u8::from(is_due));
        is_due
    }
}

/// Those that fill a group's slots, and those that replace them.
fn calls_placed(scenario: &Scenario, group: &Group) -> f64 {
    let seated = scenario.duration - group.start - group.ramp / 2;
    f64::from(group.count) * (1.0 + group.mean_length.map_or(0.0, |mean| seated.0 as f64 / mean.0 as f64))
}
