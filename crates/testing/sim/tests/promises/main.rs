//! Every pinned world is valid and keeps all four promises, whatever its own test looks at.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use check::Verdict;
use rayon::prelude::*;
use relay::Policy;
use scenario::{Atlas, Scenario};

/// The worlds that are expected to fail, each with the one check that it fails.
const KNOWN_ISSUES: &str = include_str!("known-issues.txt");

/// The folders whose worlds run as they are written. The other tests set up their own.
const FOLDERS: [&str; 2] = ["found", "crowded"];

/// A line for each world and check that it fails.
fn all_broken() -> BTreeSet<String> {
    let tests = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests");
    let files = FOLDERS.iter().flat_map(|folder| tests.join(folder).read_dir().unwrap());
    let worlds: Vec<PathBuf> = files.map(|file| file.unwrap().path()).collect();
    let is_world = |path: &&PathBuf| path.extension().is_some_and(|it| it == "toml");
    worlds.par_iter().filter(is_world).flat_map_iter(|path| broken(path)).collect()
}

fn broken(path: &Path) -> Vec<String> {
    let scenario = Scenario::parse(&std::fs::read_to_string(path).unwrap(), path, Atlas::built_in()).unwrap();
    let (run, recordings) = meshline_sim::run(&scenario, Policy::default(), 1, &mut ());
    let report = check::judge(&run, &recordings);
    let is_broken = |verdict| verdict == Verdict::Broken;
    let checks = [
        ("valid", !report.valid),
        ("recovery", is_broken(report.promises.recovery)),
        ("at_most_once", is_broken(report.promises.at_most_once)),
        ("control", is_broken(report.promises.control)),
        ("admission", is_broken(report.promises.admission)),
    ];
    let name = path.file_stem().unwrap().to_string_lossy();
    checks.iter().filter(|(_, has_failed)| *has_failed).map(|(check, _)| format!("{name} {check}")).collect()
}

fn known() -> BTreeSet<String> {
    KNOWN_ISSUES.lines().filter(|line| !line.is_empty() && !line.starts_with('#')).map(String::from).collect()
}

/// One test asks both questions, so that the worlds run once.
#[test]
fn every_pinned_world_is_valid_and_keeps_all_four_promises_except_for_just_the_known_issues() {
    let (broken, known) = (all_broken(), known());
    let (new, mended) = (&broken - &known, &known - &broken);
    assert!(
        new.is_empty() && mended.is_empty(),
        "these now fail: {new:#?}\nthese now pass, so take them off the list: {mended:#?}"
    );
}
