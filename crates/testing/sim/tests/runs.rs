//! Whole worlds in virtual time.

use std::path::Path;

use check::Report;
use meshline_sim::Sample;
use meshline_sim::scale::{Size, measure};
use meshline_sim::sweep::{Worlds, sweep};
use relay::Policy;
use scenario::{Atlas, Scenario};

const FIRST_FAILURES: &str = include_str!("../../../../scenarios/first-failures.toml");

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
    let (run, recordings) = meshline_sim::run(&scenario, Policy::default(), threads, &mut ());
    check::judge(&run, &recordings)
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
    sweep(
        |seed| Worlds::Basic.invent(seed, Atlas::built_in()),
        0..24,
        Atlas::built_in(),
        Policy::default(),
        2,
        |trial| trials.push(trial),
    );
    let failed: Vec<_> = trials.iter().filter(|trial| !trial.failures.is_empty()).collect();
    assert!(failed.is_empty(), "replay with `meshline sim sweep --seeds 24`: {failed:#?}");
    assert!((0..4).all(|promise| trials.iter().any(|trial| trial.exercised[promise])));
}

/// A link that is full, but for a sample of a tenth, of calls that send no packets.
const FLUID_MODEL: &str = r#"
duration_s = 12
calls = [{ name = "all", count = 6000, from = "london", to = "new-york", video_share = 0.02, ramp_s = 2 }]
fault = [
  { at_s = 4, kind = "congest", target = ["london", "new-york"], load_share = 0.5, for_s = 2 },
  { at_s = 10, kind = "crash", target = "busiest-edge" },
]
[world]
sites = ["london", "paris", "new-york", "boston"]
relays_per_site = 8
relay_mbps = 2000
link_mbps = 1000
link = [{ between = ["london", "new-york"], rtt_ms = 50 }]
"#;

#[test]
fn calls_outside_the_sample_fill_the_same_queues_and_are_moved_by_the_same_code() {
    let scenario = Scenario::parse(FLUID_MODEL, Path::new("test"), Atlas::built_in()).unwrap();
    let sample = Sample::of(&scenario, Some(600));
    let (run, recordings) = meshline_sim::run_sampled(&scenario, sample, Policy::default(), 2, &mut ());
    let report = check::judge(&run, &recordings);
    let figure = |key: &str| report.get(key).unwrap().as_f64().unwrap();
    assert_eq!((report.exit_status(), figure("calls.peak_concurrent")), (0, 6000.0), "{report}");
    assert!((0.6..0.8).contains(&figure("links.peak_utilisation")), "{report}");
    // The sample, and at most as many again for each fault.
    assert!(figure("calls.measured") <= 3.0 * 600.0, "{report}");

    // Half of the link's rate goes. Even if the whole sample left, that would not end the congestion.
    assert!(figure("faults.0.calls_hit") == 6000.0 && figure("faults.0.usable_share") > 0.95, "{report}");
    assert!(figure("reroutes.total") > 3000.0, "{report}");
    assert!(figure("faults.1.calls_measured") >= 500.0 && figure("faults.1.usable_share") > 0.95, "{report}");
}

#[test]
fn measuring_takes_under_a_hundredth_of_a_thin_link_and_a_partition_heals() {
    let size = Size { sites: 8, relays_per_site: 6 };
    let measures = measure(Atlas::built_in(), size, 4.0, Policy::default(), 2).unwrap();
    assert!(measures.fullest_link_kbps < 40.0, "{measures:?}");
    for time in [measures.cold_start_s, measures.cut_s, measures.partition_s, measures.healing_s] {
        assert!(time.is_some_and(|seconds| seconds < 8.0), "{measures:?}");
    }
}

#[test]
fn cameras_go_on_where_they_fit_and_nobody_who_was_there_before_notices() {
    let report = run(include_str!("../../../../scenarios/changing-rates.toml"), None, 2);
    assert_eq!(report.exit_status(), 0, "{report}");
}

/// The link has capacity for everyone's audio, and for 38 cameras. Half of the calls send no packets.
const CAMERAS: &str = r#"
duration_s = 9
world = { sites = ["london", "paris"], relays_per_site = 2, relay_mbps = 2000, link_mbps = 220 }
[[calls]]
name = "all"
count = 1200
from = "london"
to = "paris"
video_share = 1
video_mbps = 2.5
video_from_s = 2
ramp_s = 1
"#;

#[test]
fn calls_outside_the_sample_ask_for_video_and_are_answered_like_the_others() {
    let scenario = Scenario::parse(CAMERAS, Path::new("test"), Atlas::built_in()).unwrap();
    let sample = Sample::of(&scenario, Some(600));
    let (run, recordings) = meshline_sim::run_sampled(&scenario, sample, Policy::default(), 2, &mut ());
    let report = check::judge(&run, &recordings);
    let calls = report.all.calls;
    assert_eq!((calls.admitted, calls.measured, calls.usable_share), (1_200, 600, Some(1.0)), "{report}");
    assert!((35..=40).contains(&calls.upgrades_admitted), "{report}");
    assert_eq!(calls.upgrades_refused, 2 * (1_200 - calls.upgrades_admitted), "{report}");
}

/// The busiest site of `sim-big-relays`, at a twenty-fifth of its size. One edge dies, and later another is paused.
const BIG_EDGES: &str = r#"
seed = 11
duration_s = 9
world = { sites = ["tokyo", "osaka", "seoul"], relays_per_site = 4, relay_mbps = 4000, link_mbps = 5000 }
calls = [{ name = "tokyo", count = 6400, from = "tokyo", to = "any", video_share = 0.25, ramp_s = 3 }]
fault = [
  { at_s = 4.5, kind = "crash", target = "busiest-edge" },
  { at_s = 7.5, kind = "pause", target = "any:tokyo" },
]
"#;

/// The simulator has a core for control for each 25 Gbit/s. At this rate all four can resume callers, as lanes would.
#[test]
fn one_big_edge_dies_unnoticed_by_the_calls_of_siblings_that_use_all_their_cores() {
    // Its calls make an edge up to 66% busy, which leaves time for a sibling's but is more than the default slack allows.
    let report = one_big_edge_dies(Policy { most_busy: 0.96, ..Policy::default() });
    assert_eq!((report.all.calls.refused, report.promises.admission), (0, check::Verdict::Held), "{report}");
}

#[test]
fn one_big_edge_dies_unnoticed_in_a_site_that_is_full_by_default() {
    let report = one_big_edge_dies(Policy::default());
    assert!((1..70).contains(&report.all.calls.refused), "{report}");
    assert_eq!(report.promises.admission, check::Verdict::Held, "{report}");
}

fn one_big_edge_dies(policy: Policy) -> check::Report {
    let text = BIG_EDGES.replace("relay_mbps = 4000", "relay_mbps = 100000, lanes = 4");
    let text = text.lines().filter(|line| !line.contains("pause")).collect::<Vec<_>>().join("\n");
    let text = text.replace("duration_s = 9", "duration_s = 7.5");
    let scenario = Scenario::parse(&text, Path::new("test"), Atlas::built_in()).unwrap();
    let sample = Sample::of(&scenario, Some(40));
    let (run, recordings) = meshline_sim::run_sampled(&scenario, sample, policy, 2, &mut ());
    check::judge(&run, &recordings)
}

#[test]
#[should_panic(expected = "an admitted call was degraded")]
fn known_issue_the_loss_of_a_big_edge_degrades_its_siblings_own_calls() {
    let scenario = Scenario::parse(BIG_EDGES, Path::new("test"), Atlas::built_in()).unwrap();
    let sample = Sample::of(&scenario, Some(40));
    let (run, recordings) = meshline_sim::run_sampled(&scenario, sample, Policy::default(), 2, &mut ());
    let report = check::judge(&run, &recordings);
    assert_ne!(report.promises.admission, check::Verdict::Broken, "an admitted call was degraded: {report}");
}
