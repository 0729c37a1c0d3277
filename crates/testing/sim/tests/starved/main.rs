//! Hosts that are short of cores. What suspicion adds to their work must not feed on itself.

#[path = "../common/pinned.rs"]
mod pinned;

use std::path::Path;

use check::Report;
use scenario::{Atlas, Scenario};

/// The busiest edge dies, and each relay has this `share` of a core.
fn lose_an_edge(share: f64) -> Report {
    lose_an_edge_with(share, "")
}

fn lose_an_edge_with(share: f64, more_calls: &str) -> Report {
    let world =
        include_str!("three-sites.toml").replace("[world]", &format!("[world]\ncore_share = {share}"));
    let text = format!(
        "seed = 1\n{world}\n{more_calls}\n[[fault]]\nat_s = 8\nkind = 'crash'\ntarget = 'busiest-edge'\nfor_s = 3"
    );
    let name = format!("three-sites-at-{share}.toml");
    pinned::run(&Scenario::parse(&text, Path::new(&name), Atlas::built_in()).unwrap())
}

fn figure(report: &Report, key: &str) -> f64 {
    report.get(key).unwrap().as_f64().unwrap()
}

#[test]
fn a_failure_that_the_survivors_have_just_enough_time_for_goes_unheard() {
    let report = lose_an_edge(0.08);
    assert_eq!(figure(&report, "calls.usable_share"), 1.0, "{report}");
    assert_eq!(figure(&report, "reroutes.total"), 0.0, "{report}");
}

#[test]
fn one_that_they_have_not_costs_some_video_and_no_audio() {
    let report = lose_an_edge(0.07);
    assert!(figure(&report, "groups.video.media.lost") > 0.0, "they had time enough: {report}");
    assert_eq!(figure(&report, "groups.audio.calls.usable_share"), 1.0, "{report}");
    assert!(figure(&report, "gap_ms.max") < 300.0, "{report}");
}

#[test]
fn calls_are_refused_as_soon_as_an_admitted_one_goes_without_video() {
    let late =
        "[[calls]]\nname = 'late'\ncount = 8\nfrom = 'london'\nto = 'new-york'\nstart_s = 9.2\nramp_s = 0.2";
    let report = lose_an_edge_with(0.06, late);
    assert!(figure(&report, "groups.video.media.lost") > 0.0, "they had time enough: {report}");
    assert!(figure(&report, "groups.late.calls.refused") > 0.0, "{report}");
}
