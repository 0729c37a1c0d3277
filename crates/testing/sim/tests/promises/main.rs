//! Every pinned world is valid and keeps all four promises, whatever its own test looks at.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use check::Verdict;
use rayon::prelude::*;
use relay::Policy;
use scenario::{Atlas, Scenario};

/// The worlds that are expected to fail, each with the check that it fails, and how often.
const KNOWN_ISSUES: &str = include_str!("known-issues.txt");

/// The folders whose worlds run as they are written. The other tests set up their own.
const FOLDERS: [&str; 2] = ["found", "crowded"];

const CHECKS: [&str; 5] = ["valid", "recovery", "at_most_once", "control", "admission"];

/// In how many runs a check may fail, `of` a world's first so many nudges.
struct Rate {
    fails: RangeInclusive<u64>,
    of: u64,
    /// If any are listed, it fails for no other call in any of those runs.
    calls: Vec<&'static str>,
}

impl Rate {
    /// Whether a failure with this `evidence` is one that it allows.
    fn covers(&self, evidence: &str) -> bool {
        self.calls.is_empty() || self.calls.iter().any(|call| evidence.starts_with(&format!("call {call} ")))
    }

    /// Whether the rate is as expected, once that is certain.
    fn verdict(&self, failed: u64, runs: u64) -> Option<bool> {
        let (least, most) = (failed, failed + self.of - runs);
        if most < *self.fails.start() || least > *self.fails.end() {
            return Some(false);
        }
        (self.fails.contains(&least) && self.fails.contains(&most)).then_some(true)
    }
}

fn known() -> BTreeMap<[&'static str; 2], Rate> {
    let entry = |line: &'static str| {
        let (line, calls) = line.split_once(" for ").unwrap_or((line, ""));
        let calls = calls.split_whitespace().collect();
        match line.split(' ').collect::<Vec<_>>()[..] {
            [world, check] => Some(([world, check], Rate { fails: 1..=1, of: 1, calls })),
            [world, check, range, "of", runs] => {
                let (least, most) = range.split_once("..=")?;
                let fails = least.parse().ok()?..=most.parse().ok()?;
                Some(([world, check], Rate { fails, of: runs.parse().ok()?, calls }))
            }
            _ => None,
        }
    };
    let lines = KNOWN_ISSUES.lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
    lines.map(|line| entry(line).unwrap_or_else(|| panic!("can't read `{line}`"))).collect()
}

fn worlds() -> BTreeMap<String, PathBuf> {
    let tests = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests");
    let files = FOLDERS.iter().flat_map(|folder| tests.join(folder).read_dir().unwrap());
    let paths =
        files.map(|file| file.unwrap().path()).filter(|it| it.extension().is_some_and(|it| it == "toml"));
    paths.map(|path| (path.file_stem().unwrap().to_string_lossy().into(), path)).collect()
}

/// Each check that fails, once for each piece of evidence.
fn failures(scenario: &Scenario) -> Vec<(&'static str, String)> {
    let (run, recordings) = meshline_sim::run(scenario, Policy::default(), 1, &mut ());
    let report = check::judge(&run, &recordings);
    let mut failures = Vec::from_iter((!report.valid).then(|| ("valid", report.invalid.join("; "))));
    for (check, verdict) in report.promises.each() {
        let evidence = report.broken.iter().filter_map(|it| it.strip_prefix(check)?.strip_prefix(": "));
        assert_eq!(verdict == Verdict::Broken, evidence.clone().count() > 0, "{report}");
        failures.extend(evidence.map(|it| (check, it.into())));
    }
    failures
}

/// Runs a world until each of its rates is settled. A check that is not listed must hold in all of those runs.
fn surprises(name: &str, path: &Path, known: &BTreeMap<[&str; 2], Rate>) -> Vec<String> {
    let scenario = Scenario::parse(&std::fs::read_to_string(path).unwrap(), path, Atlas::built_in()).unwrap();
    let listed = |check| known.get(&[name, check]);
    let mut open: Vec<_> = CHECKS.into_iter().filter_map(|it| Some((it, listed(it)?, 0))).collect();
    let mut surprises = Vec::new();
    for nudge in 0.. {
        let failed = failures(&meshline_sim::nudged(&scenario, nudge));
        let new = failed.iter().filter(|(check, why)| !listed(check).is_some_and(|it| it.covers(why)));
        surprises
            .extend(new.map(|(check, why)| format!("{name} now fails {check}, with --nudge {nudge}: {why}")));
        open.retain_mut(|(check, rate, count)| {
            *count += u64::from(failed.iter().any(|it| it.0 == *check));
            let (verdict, Rate { fails, of, .. }) = (rate.verdict(*count, nudge + 1), rate);
            if verdict == Some(false) {
                let runs = nudge + 1;
                surprises.push(format!(
                    "{name} fails {check} in {count} of {runs}, but is listed with {fails:?} of {of}"
                ));
            }
            verdict.is_none()
        });
        if open.is_empty() {
            break;
        }
    }
    surprises
}

/// One test asks both questions, so that the worlds run once.
#[test]
fn every_pinned_world_is_valid_and_keeps_all_four_promises_except_for_just_the_known_issues() {
    let (worlds, known) = (worlds(), known());
    for [world, check] in known.keys() {
        assert!(worlds.contains_key(*world) && CHECKS.contains(check), "there is no `{world} {check}`");
    }
    let surprises: Vec<_> =
        worlds.par_iter().flat_map_iter(|(name, path)| surprises(name, path, &known)).collect();
    assert!(surprises.is_empty(), "{surprises:#?}");
}

#[test]
fn a_rate_is_judged_as_soon_as_no_further_run_could_change_the_verdict() {
    let verdicts = |fails, of, tallies: [(u64, u64); 3]| {
        let rate = Rate { fails, of, calls: Vec::new() };
        tallies.map(|(failed, runs)| rate.verdict(failed, runs))
    };
    assert_eq!(verdicts(0..=2, 7, [(2, 6), (0, 5), (3, 3)]), [None, Some(true), Some(false)]);
    assert_eq!(verdicts(1..=9, 9, [(0, 8), (1, 2), (0, 9)]), [None, Some(true), Some(false)]);
}

#[test]
fn a_rate_with_calls_covers_no_other_call() {
    let rate = Rate { fails: 0..=1, of: 2, calls: vec!["7"] };
    let evidence = ["call 7 (a and b): a gap", "call 70 (a and b): a gap", "and 2 more"];
    assert_eq!(evidence.map(|it| rate.covers(it)), [true, false, false]);
}
