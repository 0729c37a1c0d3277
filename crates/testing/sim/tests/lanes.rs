//! Relays with different numbers of lanes share a fleet, and do as well as relays that have one.

use std::path::Path;

use check::{Report, Verdict};
use relay::Policy;
use scenario::{Atlas, Scenario};

const ONE: [&str; 3] = ["[1]"; 3];
const MIXED: [&str; 3] = ["[8, 1, 3]", "[2, 5, 1]", "[4]"];

/// Runs `story` in three sites, whose relays have these `lanes`.
fn run(story: &str, link_mbps: u32, lanes: [&str; 3]) -> Report {
    run_text(&world(story, link_mbps, lanes), 0)
}

fn world(story: &str, link_mbps: u32, [london, new_york, toronto]: [&str; 3]) -> String {
    format!(
        "seed = 1
         {story}
         [world]
         sites = ['london', 'new-york', 'toronto']
         relays_per_site = 3
         relay_mbps = 2000
         link_mbps = {link_mbps}
         site = [
           {{ name = 'london', lanes = {london} }},
           {{ name = 'new-york', lanes = {new_york} }},
           {{ name = 'toronto', lanes = {toronto} }},
         ]"
    )
}

fn run_text(text: &str, nudge: u64) -> Report {
    let scenario = Scenario::parse(text, Path::new("test"), Atlas::built_in()).unwrap();
    let (run, recordings) =
        meshline_sim::run(&meshline_sim::nudged(&scenario, nudge), Policy::default(), 1, &mut ());
    let report = check::judge(&run, &recordings);
    assert_eq!(report.exit_status(), 0, "{report}");
    report
}

fn figure(report: &Report, key: &str) -> f64 {
    report.get(key).unwrap().as_f64().unwrap()
}

#[test]
fn nobody_notices_the_death_of_a_large_relay_or_a_small_one_or_a_cut() {
    let story = "
        duration_s = 16
        calls = [{ name = 'all', count = 120, from = 'london', to = 'new-york', video_share = 0.2, control_per_s = 0.5 }]
        fault = [
          { at_s = 5, kind = 'crash', target = 'london/0', for_s = 1 },
          { at_s = 9, kind = 'pause', target = 'new-york/2', for_s = 1 },
          { at_s = 13, kind = 'cut', target = ['london', 'new-york'] },
        ]";
    let report = run(story, 1_000, MIXED);
    assert_eq!(figure(&report, "calls.refused"), 0.0);
    for fault in 0..3 {
        assert!(figure(&report, &format!("faults.{fault}.calls_hit")) >= 20.0, "{report}");
        assert_eq!(figure(&report, &format!("faults.{fault}.usable_share")), 1.0, "{report}");
    }
}

/// Each lane's even share of these links is less than one video stream.
#[test]
fn a_thin_link_takes_as_many_calls_however_they_fall_among_the_lanes() {
    let story = "
        duration_s = 8
        calls = [{ name = 'all', count = 30, from = 'london', to = 'new-york', video_share = 1 }]";
    let [one, mixed] = [ONE, MIXED].map(|lanes| run(story, 20, lanes));
    assert!(figure(&one, "calls.refused") > 0.0);
    assert_eq!(figure(&mixed, "calls.admitted"), figure(&one, "calls.admitted"));
    assert_eq!(figure(&mixed, "calls.usable_share"), 1.0, "{mixed}");
}

#[test]
fn probes_and_link_state_hardly_grow_with_the_lanes() {
    let story = "
        duration_s = 180
        calls = [{ name = 'one', count = 1, from = 'toronto', to = 'toronto' }]";
    let many = run(story, 1_000, ["[16]"; 3]);
    let is_near = |one: Report| {
        ["overhead.probe_pps", "overhead.link_state_pps"]
            .iter()
            .all(|key| figure(&many, key) < figure(&one, key) * 1.25)
    };
    // With 16 lanes every run has as many probes. With one they vary by a twentieth, and a third of runs have the most.
    assert!((0..20).map(|nudge| run_text(&world(story, 1_000, ONE), nudge)).any(is_near), "{many}");
}

/// With even shares of their relay's rate, the lanes that had drawn the most video overflowed after the crash.
#[test]
fn full_relays_degrade_no_call_that_a_failure_did_not_hit() {
    let text = "
        seed = 1
        duration_s = 8
        calls = [{ name = 'all', count = 90, from = 'london', to = 'new-york', video_share = 0.6, ramp_s = 2 }]
        fault = [{ at_s = 5, kind = 'crash', target = 'london/0' }]
        world = { sites = ['london', 'new-york'], relays_per_site = 3, relay_mbps = 80, link_mbps = 10000, lanes = 8 }";
    let report = run_text(text, 0);
    assert!(figure(&report, "calls.refused") > 0.0 && report.promises.admission == Verdict::Held, "{report}");
}
