//! Looking for broken promises in many small random scenarios.

mod audit;
mod invent;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Mutex;

use audit::Audit;
use check::{Report, Run, Tape, Verdict};
pub use invent::invent;
use relay::Policy;
use scenario::{Atlas, Scenario};

use crate::simulation::Simulation;
use crate::{Costs, Sample};

type Judge = fn(&Run, &[Tape]) -> Report;

/// What became of one scenario.
#[derive(Clone, Debug, Default)]
pub struct Trial {
    /// Its seed.
    pub seed: u64,
    /// Each broken promise, wrong ledger or panic.
    pub failures: Vec<String>,
    /// Which of recovery, at most once, control and admission were put to the test.
    pub exercised: [bool; 4],
    /// How many calls its faults hit.
    pub calls_hit: usize,
}

/// Tries the scenario that [`invent`] makes of each seed, and hands over each trial as it ends.
pub fn sweep(
    seeds: Range<u64>,
    atlas: &Atlas,
    policy: Policy,
    threads: usize,
    tell: impl FnMut(Trial) + Send,
) {
    let (seeds, tell) = (Mutex::new(seeds), Mutex::new(tell));
    let next = || seeds.lock().expect("counting does not panic").next();
    let work = || {
        while let Some(seed) = next() {
            let text = invent(seed, atlas).to_string();
            let scenario =
                Scenario::parse(&text, Path::new("sweep"), atlas).expect("it is invented to be valid");
            let trial = trial(&scenario, policy);
            tell.lock().expect("the sweep's owner panicked")(trial);
        }
    };
    std::thread::scope(|scope| (0..threads.max(1)).for_each(|_| drop(scope.spawn(work))));
}

/// Runs one scenario on this thread, and checks the four promises and the ledgers.
pub fn trial(scenario: &Scenario, policy: Policy) -> Trial {
    trial_judged_by(scenario, policy, check::judge)
}

/// The same, with another judge.
pub fn trial_judged_by(scenario: &Scenario, policy: Policy, judge: Judge) -> Trial {
    catch_unwind(AssertUnwindSafe(|| examine(scenario, policy, judge))).unwrap_or_else(|panic| {
        let message =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        let failures = vec![format!("panic: {}", message.unwrap_or("no message"))];
        Trial { seed: scenario.seed, failures, ..Trial::default() }
    })
}

fn examine(scenario: &Scenario, policy: Policy, judge: Judge) -> Trial {
    let mut nobody = ();
    let mut simulation =
        Simulation::start(scenario, Sample::of(scenario, None), Costs::default(), policy, 1, &mut nobody);
    // Later, a run becomes invalid only when a random fault finds no target, which is no fault of the relays.
    let mut failures = simulation.run.invalid.clone();
    let mut audit = Audit::new(scenario);
    while simulation.step() {
        audit.check_room(&mut simulation);
    }
    let (run, tapes) = simulation.records();
    audit.check_return(&mut simulation);

    let report = judge(&run, &tapes);
    failures.extend(report.broken.iter().cloned().chain(audit.findings));
    let promises = &report.promises;
    let verdicts = [promises.recovery, promises.at_most_once, promises.control, promises.admission];
    Trial {
        seed: scenario.seed,
        failures,
        exercised: verdicts.map(|verdict| verdict != Verdict::NotExercised),
        calls_hit: run.faults.iter().map(|fault| fault.hit.len()).sum(),
    }
}
