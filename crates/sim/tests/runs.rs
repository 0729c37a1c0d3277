//! Whole worlds in virtual time.

use std::path::Path;

use check::Report;
use meshline_sim::sweep::sweep;
use relay::Policy;
use scenario::{Atlas, Scenario};

const FIRST_FAILURES: &str = include_str!("../../../scenarios/first-failures.toml");

/// Two sites 1 ms apart and callers next door, so that islands can barely run ahead of each other.
const EVERYTHING: &str = r#"
duration_s = 6
calls = [{ name = "all", count = 30, from = "any", to = "any", video_share = 0.2, ramp_s = 1, mean_length_s = 3, control_per_s = 3 }]
fault = [
  { at_s = 1.5, kind = "degrade", target = "busiest", loss_percent = 5, reorder_percent = 5, duplicate_percent = 5, corrupt_percent = 5 },
  { at_s = 2, kind = "caller-offline", target = "all", share = 0.3, for_s = 2 },
  { at_s = 2, kind = "caller-roam", target = "all", share = 0.3 },
  { at_s = 2.5, kind = "store-crash", target = "leader", disk = "old", for_s = 1 },
  { at_s = 3, kind = "pause", target = "busiest-edge", for_s = 1 },
  { at_s = 4, kind = "drain", target = "any", for_s = 0.5 },
]
[world]
sites = ["london", "paris", "new-york"]
relays_per_site = 2
relay_mbps = 200
link_mbps = 100
jitter_ms = 1
access_ms = 1
link = [{ between = ["london", "paris"], rtt_ms = 1 }]
"#;

fn run(text: &str, seed: Option<u64>, threads: usize) -> Report {
    let mut scenario = Scenario::parse(text, Path::new("test"), Atlas::built_in()).unwrap();
    scenario.seed = seed.unwrap_or(scenario.seed);
    let (run, tapes) = meshline_sim::run(&scenario, Policy::default(), threads, &mut ());
    check::judge(&run, &tapes)
}

#[test]
fn a_seed_gives_the_same_report_on_any_number_of_threads() {
    let alone = run(EVERYTHING, Some(1), 1);
    assert!(alone.get("media.delivered").unwrap().as_u64().unwrap() > 10_000, "{alone}");
    for threads in [2, 5] {
        assert!(
            run(EVERYTHING, Some(1), threads).to_json() == alone.to_json(),
            "it differs on {threads} threads"
        );
    }
    assert_ne!(run(EVERYTHING, Some(2), 1).get("media.sent"), alone.get("media.sent"));
}

#[test]
fn media_is_back_within_a_second_after_a_transit_relay_is_killed_and_after_a_link_is_cut() {
    let report = run(FIRST_FAILURES, None, 2);
    assert_eq!(report.exit_status(), 0, "{report}");
}

#[test]
fn a_small_sweep_breaks_no_promise() {
    let mut trials = Vec::new();
    sweep(0..24, Atlas::built_in(), Policy::default(), 2, |trial| trials.push(trial));
    let failed: Vec<_> = trials.iter().filter(|trial| !trial.failures.is_empty()).collect();
    assert!(failed.is_empty(), "replay with `meshline sim sweep --seeds 24`: {failed:#?}");
    assert!((0..4).all(|promise| trials.iter().any(|trial| trial.exercised[promise])));
}
