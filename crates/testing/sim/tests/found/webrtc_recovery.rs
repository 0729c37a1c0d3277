//! Stock WebRTC clients that went without media for over a second.

use super::*;

fn recovers(text: &str) {
    let report = run(text);
    let figure = |key| report.get(key).unwrap().as_f64().unwrap();
    assert!(figure("calls.admitted") > 0.0 && report.faults[0].calls_hit > 0, "{report}");
    assert_eq!(report.promises.at_most_once, Verdict::Held, "{report}");
    assert_eq!(report.promises.recovery, Verdict::Held, "media flows again within a second\n{report}");
}

#[test]
fn an_edge_that_restarts_quickly_is_replaced_all_the_same() {
    recovers(include_str!("webrtc-quick-restart.toml"));
}

#[test]
fn a_party_that_is_away_is_moved_when_the_link_to_its_edge_is_cut() {
    recovers(include_str!("away-link-cut.toml"));
}

#[test]
fn a_standby_that_the_party_has_forgotten_does_not_hold_up_a_failover() {
    recovers(include_str!("stale-standby.toml"));
}

#[test]
#[should_panic(expected = "media flows again within a second")]
fn known_issue_a_key_frame_that_the_shaper_passes_at_the_minimum_rate_arrives_whole() {
    let text = include_str!("webrtc-frames-split-at-the-minimum.toml");
    (1..=24).for_each(|seed| recovers(&text.replace("seed = 1", &format!("seed = {seed}"))));
}

/// The gap was 4 s, which the expected failure below would not notice.
#[test]
fn the_shaper_makes_no_video_late_for_long_on_a_long_path() {
    let report = run(include_str!("webrtc-shaper-on-a-long-path.toml"));
    assert!(report.get("gap_ms.max").unwrap().as_f64().unwrap() < 1_500.0, "{report}");
}

#[test]
fn the_shaper_leaves_no_gap_in_video_on_a_long_path() {
    recovers(include_str!("webrtc-shaper-on-a-long-path.toml"));
}

#[test]
#[should_panic(expected = "media flows again within a second")]
fn known_issue_a_call_outlives_an_edge_that_dies_as_it_is_admitted() {
    recovers(include_str!("young-calls.toml"));
}

#[test]
#[should_panic(expected = "media flows again within a second")]
fn known_issue_a_bare_browser_outlives_long_outages_of_all_its_candidates_in_turn() {
    recovers(include_str!("rolling-outages.toml"));
}
