//! Bugs that the sweep found. Each test replays the world in which one showed.

mod admission;
mod control;
mod dating;
mod overflow;
mod paths;
mod refuges;

use std::path::Path;

use check::{Report, Verdict};
use relay::Policy;
use scenario::{Atlas, Scenario};

fn parse(text: &str) -> Scenario {
    Scenario::parse(text, Path::new("found"), Atlas::built_in()).unwrap()
}

fn run(text: &str) -> Report {
    let (run, tapes) = meshline_sim::run(&parse(text), Policy::default(), 2, &mut ());
    check::judge(&run, &tapes)
}
