//! Bugs that the sweep found.

use std::path::Path;

use check::{Report, Verdict};
use relay::Policy;
use scenario::{Atlas, Scenario};

fn run(text: &str) -> Report {
    let scenario = Scenario::parse(text, Path::new("found"), Atlas::built_in()).unwrap();
    let (run, tapes) = meshline_sim::run(&scenario, Policy::default(), 2, &mut ());
    check::judge(&run, &tapes)
}

/// With their own site dark, callers reach edges over a full link and keep changing them. One edge would
/// refuse a call and the next admit it, and messages were stored for a party that had been sent away.
#[test]
fn a_caller_that_changes_edge_while_it_waits_gets_the_same_answer_as_the_other_party() {
    let report = run(include_str!("found/split-decision.toml"));
    assert!(report.get("calls.refused").unwrap().as_u64().unwrap() > 50, "{report}");
    assert_eq!(report.promises.control, Verdict::Held, "{report}");
}
