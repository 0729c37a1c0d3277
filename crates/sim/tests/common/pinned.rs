//! Judging pinned worlds, some of which are known to fail.

#![allow(dead_code, reason = "each test program uses a part of this")]

use std::path::Path;

use check::{Report, Run, Tape, Verdict};
use relay::Policy;
use scenario::{Atlas, Scenario};

/// What a listed world still misses, when video is judged by complete frames.
#[derive(Clone, Copy)]
enum Miss {
    Recovery,
    /// Its longest gap is at least this many milliseconds, which is its test's bound.
    Gap(f64),
}

/// Worlds that fail today. **This list may only shrink.**
///
/// A listed world still has to pass all its checks under [`check::judge_leniently`]. Once it no longer has its
/// miss, its test fails until it is taken off.
const KNOWN_FAILURES: &[(&str, Option<u64>, Miss)] = &[
    // The world, its seed if the test tries several, and the miss.
    ("three-sites-at-0.07", None, Miss::Gap(300.0)),
];

/// The world in `text`, named after the file in `tests/<folder>` that holds it, whatever its seed.
pub fn parse(folder: &str, text: &str) -> Scenario {
    let unseeded = |text: &str| text.lines().filter(|line| !line.starts_with("seed =")).collect::<String>();
    let files = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(folder).read_dir().unwrap();
    let mut paths = files.map(|file| file.unwrap().path());
    let path = paths.find(|path| unseeded(&std::fs::read_to_string(path).unwrap()) == unseeded(text));
    Scenario::parse(text, &path.unwrap_or(folder.into()), Atlas::built_in()).unwrap()
}

/// Runs a world, and gives the report that its checks apply to.
pub fn run(scenario: &Scenario) -> Report {
    let (run, tapes) = meshline_sim::run(scenario, Policy::default(), 2, &mut ());
    judge(&run, &tapes)
}

/// The broken promises and wrong ledgers of a world.
pub fn failures(scenario: &Scenario) -> Vec<String> {
    meshline_sim::sweep::trial_judged_by(scenario, Policy::default(), judge).failures
}

fn judge(run: &Run, tapes: &[Tape]) -> Report {
    let (report, Scenario { name, seed, .. }) = (check::judge(run, tapes), &run.scenario);
    let listed =
        KNOWN_FAILURES.iter().find(|(world, only, _)| world == name && only.is_none_or(|only| only == *seed));
    let Some(&(_, _, miss)) = listed else { return report };
    let still_fails = match miss {
        Miss::Recovery => report.promises.recovery == Verdict::Broken,
        Miss::Gap(bound) => report.all.gap_ms.max >= Some(bound),
    };
    assert!(still_fails, "{name} (seed {seed}) passes now: take it off KNOWN_FAILURES in {}", file!());
    check::judge_leniently(run, tapes)
}
