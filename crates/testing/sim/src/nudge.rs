//! The same story with other luck.

use scenario::Scenario;
use wire::Span;

/// A nudge is a whole number of these, which are the simulator's ticks.
const STEP: Span = Span(100);

/// Nudges differ until there have been so many, and so are all under 100 ms.
const STEPS: u64 = 1_000;

/// It has no factor in common with [`STEPS`], and puts the first few nudges far apart.
const STRIDE: u64 = 373;

/// The `nth` nudge of a scenario: its calls, its faults and its end all come later by the same fraction of 100 ms.
/// The 0th is the scenario itself.
///
/// Another seed would also change who calls whom, and what `any` fault strikes. A nudge keeps those, and changes what a
/// change of the code can: which datagrams meet loss, jitter and stalls, and how they fall among the relays' timers.
pub fn nudged(scenario: &Scenario, nth: u64) -> Scenario {
    let (mut nudged, delay) = (scenario.clone(), STEP * (nth % STEPS * STRIDE % STEPS));
    nudged.duration += delay;
    nudged.groups.iter_mut().for_each(|group| group.start += delay);
    nudged.faults.iter_mut().for_each(|fault| fault.at += delay);
    nudged
}
