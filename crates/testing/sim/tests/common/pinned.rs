//! Running pinned worlds.

#![allow(dead_code, reason = "each test program uses a part of this")]

use std::path::Path;

use check::{Report, Verdict};
use relay::Policy;
use scenario::{Atlas, Scenario};

/// The world in `text`, named after the file in `tests/<folder>` that holds it, whatever its seed.
pub fn parse(folder: &str, text: &str) -> Scenario {
    let unseeded = |text: &str| text.lines().filter(|line| !line.starts_with("seed =")).collect::<String>();
    let files = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(folder).read_dir().unwrap();
    let mut paths = files.map(|file| file.unwrap().path());
    let path = paths.find(|path| unseeded(&std::fs::read_to_string(path).unwrap()) == unseeded(text));
    Scenario::parse(text, &path.unwrap_or(folder.into()), Atlas::built_in()).unwrap()
}

/// Runs a world, and judges it.
pub fn run(scenario: &Scenario) -> Report {
    let (run, recordings) = meshline_sim::run(scenario, Policy::default(), 1, &mut ());
    check::judge(&run, &recordings)
}

/// The broken promises and wrong ledgers of a world.
pub fn failures(scenario: &Scenario) -> Vec<String> {
    meshline_sim::sweep::trial(scenario, Policy::default()).failures
}

/// A world as it is written, and then each of its nudges: the same calls and faults, with other luck.
pub fn nudges(scenario: Scenario) -> impl Iterator<Item = Scenario> {
    (0..).map(move |nth| meshline_sim::nudged(&scenario, nth))
}

/// The outcome of a run that had to keep one promise.
pub fn held(verdict: Verdict, report: &Report) -> Outcome {
    outcome(verdict == Verdict::Held, report)
}

/// What became of one run. An error is bad luck, of which a test allows some. What must never happen is asserted.
pub type Outcome = Result<(), String>;

/// The outcome of a run that `is_good` or not.
pub fn outcome(is_good: bool, evidence: impl ToString) -> Outcome {
    if is_good { Ok(()) } else { Err(evidence.to_string()) }
}

/// Checks that at `most` so many go wrong, `of` the first so many `runs`. It stops as soon as that is certain.
#[track_caller]
pub fn fails_at_most(most: usize, of: usize, mut runs: impl Iterator<Item = Outcome>) {
    let (mut passed, mut failed) = (0, Vec::new());
    while passed + most < of {
        match runs.next().expect("there are enough runs") {
            Ok(()) => passed += 1,
            Err(evidence) => failed.push(format!("run {}: {evidence}", passed + failed.len())),
        }
        assert!(failed.len() <= most, "over {most} of {of} runs went wrong:\n{}", failed.join("\n"));
    }
}
