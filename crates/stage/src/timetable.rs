//! A scenario's calls, all worked out ahead, so that hosts which can't confer still place the same ones.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use check::Struck;
use relay::Sighting;
use scenario::Scenario;
use wire::{Instant, RelayId};

use crate::{Action, Call, Faults, News, Unresolved, Witness, Workload};

/// It takes every call to be admitted and to run its length. So one that is refused or dropped is not tried
/// again at once: its seat stays empty until it would have ended.
#[derive(Debug, Default)]
pub struct Timetable {
    /// In the order in which they join.
    pub calls: Vec<Call>,
    /// What is done to the callers themselves, in order of time.
    pub cues: Vec<(Instant, Action)>,
    /// The faults that those cues carry out.
    pub faults: Vec<Struck>,
}

impl Timetable {
    /// The calls and the `caller-*` faults of `scenario`, whose time 0 is `zero`.
    pub fn new(scenario: &Scenario, zero: Instant) -> Result<Self, Unresolved> {
        let mut faults = Faults::new(&with_only_caller_faults(scenario), zero);
        let (mut workload, mut table) = (Workload::new(scenario, zero), Self::default());
        let mut ends = BinaryHeap::<Reverse<(Instant, u32)>>::new();
        loop {
            let now = ends.peek().map_or(Instant::NEVER, |end| end.0.0).min(faults.deadline());
            if let Some(call) = workload.next_call(now) {
                workload.note(call.join, News::Admitted(call.number));
                ends.extend(call.length.map(|length| Reverse((call.join + length, call.number))));
                table.calls.push(call);
            } else if now == Instant::NEVER {
                return Ok(Self { faults: faults.records(|_| None), ..table });
            } else if faults.deadline() == now {
                let actions = faults.step(now, &mut Nobody, &workload)?;
                table.cues.extend(actions.into_iter().map(|action| (now, action)));
            } else if let Some(Reverse((_, number))) = ends.pop() {
                workload.note(now, News::Ended(number, now));
            }
        }
    }
}

fn with_only_caller_faults(scenario: &Scenario) -> Scenario {
    let is_kept = |fault: &&scenario::Fault| matches!(fault.action, scenario::Action::Callers { .. });
    let renumber = |fault: &scenario::Fault| scenario::Fault {
        same_target_as: fault
            .same_target_as
            .map(|first| scenario.faults[..first].iter().filter(is_kept).count()),
        ..fault.clone()
    };
    Scenario { faults: scenario.faults.iter().filter(is_kept).map(renumber).collect(), ..scenario.clone() }
}

/// Callers are picked from the workload alone.
struct Nobody;

impl Witness for Nobody {
    fn start_census(&mut self) {}

    fn take_census(&mut self) -> Vec<(RelayId, Vec<Sighting>)> {
        Vec::new()
    }

    fn leader(&mut self, _cell: usize) -> Option<usize> {
        None
    }
}
