//! Running pinned worlds.

#![allow(dead_code, reason = "each test program uses a part of this")]

use std::path::Path;

use check::Report;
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
    let (run, recordings) = meshline_sim::run(scenario, Policy::default(), 2, &mut ());
    check::judge(&run, &recordings)
}

/// The broken promises and wrong ledgers of a world.
pub fn failures(scenario: &Scenario) -> Vec<String> {
    meshline_sim::sweep::trial(scenario, Policy::default()).failures
}
