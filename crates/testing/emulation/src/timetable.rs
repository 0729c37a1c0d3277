//! A scenario's calls, computed in advance, so that separate hosts place the same ones without coordinating.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use check::Struck;
use relay::Sighting;
use scenario::Scenario;
use wire::{Instant, RelayId};

use crate::{Action, Call, Faults, News, Unresolved, Witness, Workload};

/// It takes every call to be admitted and to run its length. So one that is refused or dropped is not tried
/// again at once: its slot stays empty until it would have ended.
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
        let of_callers = scenario.with_faults(|it| matches!(it.action, scenario::Action::Callers { .. }));
        let mut faults = Faults::new(&of_callers, zero);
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

/// A witness that sees nothing, for faults whose targets follow from the scenario alone.
pub struct Nobody;

impl Witness for Nobody {
    fn start_census(&mut self) {}

    fn take_census(&mut self) -> Vec<(RelayId, Vec<Sighting>)> {
        Vec::new()
    }

    fn leader(&mut self, _cell: usize) -> Option<usize> {
        None
    }
}

#[cfg(test)]
mod tests {
    use scenario::Atlas;
    use wire::Span;

    use super::*;

    const SCENARIO: &str = "
        duration_s = 60
        world = { sites = ['london', 'paris'], relays_per_site = 1, relay_mbps = 100, link_mbps = 100 }
        calls = [{ name = 'all', count = 50, from = 'any', to = 'any', mean_length_s = 10 }]
        fault = [
            { at_s = 5, kind = 'crash', target = 'busiest-edge' },
            { at_s = 30, kind = 'caller-offline', target = 'all', share = 0.2, for_s = 2 },
        ]";

    #[test]
    fn hosts_with_different_clocks_agree_on_the_calls_and_keep_every_seat_full() {
        let scenario = Scenario::parse(SCENARIO, "test".as_ref(), Atlas::built_in()).unwrap();
        let [here, there] = [0, 777].map(|zero| Timetable::new(&scenario, Instant(zero)).unwrap());
        let moved: Vec<_> =
            here.calls.iter().map(|&call| Call { join: call.join + Span(777), ..call }).collect();
        assert_eq!(moved, there.calls);

        let moment = Instant(0) + Span::from_secs(30);
        let is_up = |call: &&Call| (call.join..call.join + call.length.unwrap()).contains(&moment);
        let up: Vec<_> = here.calls.iter().filter(is_up).map(|call| call.number).collect();
        assert_eq!((up.len(), here.faults.len(), here.cues.len()), (50, 1, 2));
        assert_eq!(here.faults[0].hit.iter().filter(|call| up.contains(call)).count(), 10);
        assert_eq!(here.faults[0].hit, there.faults[0].hit);
    }
}
