//! What our own replays and detours do to links that are full already.

#[path = "../common/pinned.rs"]
mod pinned;

mod herd;

use std::path::Path;

use check::Report;
use scenario::{Atlas, Scenario};

fn run(seed: u64, trouble: &str) -> Report {
    run_in(include_str!("triangle.toml"), seed, trouble)
}

fn run_in(world: &str, seed: u64, trouble: &str) -> Report {
    runs_in(world, seed, trouble).next().unwrap()
}

/// The reports of a world and of its nudges.
fn runs_in(world: &str, seed: u64, trouble: &str) -> impl Iterator<Item = Report> + use<> {
    let text = format!("seed = {seed}\n{world}\n{trouble}");
    let scenario = Scenario::parse(&text, Path::new("triangle"), Atlas::built_in()).unwrap();
    let reports = pinned::nudges(scenario).map(|world| pinned::run(&world));
    reports
        .inspect(|report| assert!(figure(report, "calls.refused") > 0.0, "the links are not full: {report}"))
}

fn figure(report: &Report, key: &str) -> f64 {
    report.get(key).unwrap().as_f64().unwrap()
}

/// The `least` gap only shows that a long stall was felt.
fn stall(seed: u64, of: &str, least: f64) {
    let report = run(seed, &format!("[[stall]]\nof = '{of}'\nevery_s = 2\nlongest_ms = 100"));
    for key in ["media.lost", "links.queue_drops", "reroutes.total"] {
        assert_eq!(figure(&report, key), 0.0, "{of}: {key}: {report}");
    }
    assert!((least..200.0).contains(&figure(&report, "gap_ms.max")), "{of}: {report}");
}

#[test]
fn a_stall_costs_its_own_delay_and_neither_a_packet_nor_a_move() {
    // Seed 4's longest stall is 55 ms, and frames are 33 ms apart.
    let cases = [(1, "relay", 90.0), (2, "callers", 90.0), (4, "everything", 85.0), (5, "everything", 90.0)];
    cases.into_iter().for_each(|(seed, of, least)| stall(seed, of, least));
}

/// A call moves in about one run of six, which is the known issue below.
#[test]
fn a_stall_of_the_network_costs_its_own_delay_and_no_packet() {
    let stalls = "[[stall]]\nof = 'network'\nevery_s = 2\nlongest_ms = 100";
    let runs = runs_in(include_str!("triangle.toml"), 3, stalls).map(|report| {
        assert_eq!([report.all.media.lost, report.links.queue_drops], [0; 2], "{report}");
        assert!((90.0..200.0).contains(&figure(&report, "gap_ms.max")), "{report}");
        pinned::outcome(report.all.reroutes.total == 0, report)
    });
    pinned::fails_at_most(3, 6, runs);
}

/// A caller took its site for dead, and went to one where there was no bandwidth for its video.
#[test]
fn a_stall_of_an_edge_and_its_standby_together_costs_no_packet() {
    for seed in [4, 23] {
        let report = run(seed, "[[stall]]\nof = 'relay'\nevery_s = 0.5\nlongest_ms = 100");
        assert_eq!(figure(&report, "media.lost"), 0.0, "{report}");
    }
}

/// Now and then a stall is taken for a link's failure, and a call changes its path. With stalls this frequent, one seed in ten shows it.
#[test]
#[should_panic(expected = "network: reroutes.total")]
fn known_issue_a_stall_of_the_network_costs_neither_a_packet_nor_a_move() {
    for seed in 1..=100 {
        let report = run(seed, "[[stall]]\nof = 'network'\nevery_s = 0.5\nlongest_ms = 100");
        assert_eq!(figure(&report, "reroutes.total"), 0.0, "network: reroutes.total: {report}");
    }
}

#[test]
fn gateways_that_are_often_late_still_clear_the_line_that_a_cut_leaves() {
    let stalls = "[[stall]]\nof = 'relay'\nevery_s = 0.1\nlongest_ms = 30";
    let cut = "[[fault]]\nat_s = 3\nkind = 'cut'\ntarget = 'busiest'";
    let report = run_in(include_str!("one-way-round.toml"), 1, &format!("{stalls}\n{cut}"));
    assert!(figure(&report, "delay_ms.p50") < 95.0, "{report}");
}

#[test]
fn a_cut_loses_next_to_nothing_although_the_backup_is_full() {
    let report = run(5, "[[fault]]\nat_s = 5\nkind = 'cut'\ntarget = 'busiest'");
    assert_eq!(figure(&report, "faults.0.usable_share"), 1.0, "{report}");
    assert!(figure(&report, "faults.0.lost_per_call.max") <= 5.0, "{report}");
}
