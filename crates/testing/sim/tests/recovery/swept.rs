//! Worlds in which the sweeps found media stopped for a second.

use std::ops::RangeInclusive;

use super::*;

/// The world in `text` with each of these `seeds`.
fn reseeded(text: &str, seeds: RangeInclusive<u64>) -> impl Iterator<Item = String> {
    let (_, rest) = text.split_once('\n').filter(|(first, _)| first.starts_with("seed =")).unwrap();
    seeds.map(move |seed| format!("seed = {seed}\n{rest}"))
}

fn run(text: &str) -> Report {
    let report = pinned::run(&pinned::parse("recovery", text));
    assert!(figure(&report, "calls.admitted") > 0.0, "{report}");
    assert_eq!(report.promises.at_most_once, Verdict::Held, "{report}");
    report
}

fn recovers(text: &str) {
    let report = run(text);
    assert_eq!(report.promises.recovery, Verdict::Held, "media stopped for a second: {report}");
}

#[test]
fn video_that_waited_for_a_link_that_grew_longer_holds_up_no_fresh_frame() {
    reseeded(include_str!("link-grows-300-ms-longer.toml"), 1..=6).for_each(|text| recovers(&text));
}

/// Audio stops for a second on about one seed in eight for another reason, which the next test holds to the promise.
#[test]
fn a_gateway_that_adopts_a_cut_does_not_take_a_longer_link_for_a_queue() {
    let gaps = reseeded(include_str!("longer-and-lossy.toml"), 1..=48)
        .map(|it| figure(&run(&it), "audio_gap_ms.max"));
    let long: Vec<_> = gaps.filter(|&gap| gap >= 1_000.0).collect();
    assert!(long.len() <= 12, "{long:?}");
}

/// Seeds are tried until one shows it.
#[test]
#[should_panic(expected = "audio stopped for a second")]
fn known_issue_audio_stops_on_a_link_that_grows_longer_and_loses_a_third() {
    for text in reseeded(include_str!("longer-and-lossy.toml"), 1..=100) {
        let report = run(&text);
        assert!(figure(&report, "audio_gap_ms.max") < 1_000.0, "audio stopped for a second: {report}");
    }
}

/// The next test stops at the first gap in video, and would hide this.
#[test]
#[should_panic(expected = "audio was a trickle for a second")]
fn known_issue_audio_is_a_trickle_on_a_link_that_grows_longer_and_loses_a_third() {
    for text in reseeded(include_str!("longer-and-lossy.toml"), 1..=100) {
        let report = run(&text);
        let is_trickle = report.broken.iter().any(|it| it.contains("a trickle of audio"));
        assert!(!is_trickle, "audio was a trickle for a second: {report}");
    }
}

#[test]
#[should_panic(expected = "media stopped for a second")]
fn known_issue_video_stops_on_a_link_that_grows_longer_and_loses_a_third() {
    reseeded(include_str!("longer-and-lossy.toml"), 1..=12).for_each(|text| recovers(&text));
}

#[test]
#[should_panic(expected = "media stopped for a second")]
fn known_issue_video_stops_when_a_relay_on_a_long_path_loses_half() {
    reseeded(include_str!("lossy-transit-on-a-long-path.toml"), 1..=8).for_each(|text| recovers(&text));
}

#[test]
fn the_rough_measurement_of_a_short_queue_costs_no_audio() {
    recovers(include_str!("short-queue-three-gateways.toml"));
    recovers(include_str!("short-queue-long-link.toml"));
}

#[test]
fn a_call_that_gives_way_keeps_its_audio() {
    let report = run(include_str!("moved-calls-give-way.toml"));
    assert!(figure(&report, "audio_gap_ms.max") < 1_000.0, "{report}");
}

/// Such a call can still lose its video. That bug is open, but none of these seeds shows it.
#[test]
fn a_call_that_gives_way_gets_its_video_back_on_these_seeds() {
    always_recovers(include_str!("moved-calls-give-way.toml"));
}

/// Seeds are tried until one shows it.
#[test]
#[should_panic(expected = "media stopped for a second")]
fn known_issue_a_call_that_gave_way_starves_once_callers_change_site() {
    reseeded(include_str!("moved-calls-give-way.toml"), 98..=700).for_each(|text| recovers(&text));
}

#[test]
fn a_browser_that_can_not_yet_follow_its_new_edge_is_still_heard() {
    for text in [include_str!("webrtc-can-not-follow.toml"), include_str!("webrtc-can-not-follow-2.toml")] {
        let report = run(text);
        assert_ne!(report.promises.recovery, Verdict::Broken, "{report}");
    }
}

#[test]
fn a_browsers_first_edge_that_returns_does_not_keep_its_media() {
    recovers(include_str!("webrtc-first-edge-returns.toml"));
    recovers(include_str!("webrtc-first-edge-returns-2.toml"));
}

/// In about one run of six a gap is still just over a second.
#[test]
fn a_browser_goes_home_at_once_from_a_site_where_its_call_is_late() {
    let runs = runs(include_str!("webrtc-taken-too-far.toml")).map(|report| {
        assert!(report.all.calls.admitted > 0 && report.promises.at_most_once == Verdict::Held, "{report}");
        outcome(report.promises.recovery != Verdict::Broken, report)
    });
    fails_at_most(4, 10, runs);
}

/// The world in `text`, on its own seed and on others.
fn always_recovers(text: &str) {
    recovers(text);
    reseeded(text, 1..=30).for_each(|text| recovers(&text));
}

#[test]
#[should_panic(expected = "media stopped for a second")]
fn known_issue_a_browser_whose_only_relay_fails_is_taken_to_a_site_that_is_too_far() {
    always_recovers(include_str!("webrtc-two-sites-take-over.toml"));
}

#[test]
fn a_long_link_whose_mtu_falls_is_not_taken_for_a_narrow_one() {
    always_recovers(include_str!("webrtc-mtu-falls.toml").rsplit_once("[[fault]]").unwrap().0);
    // Half of these broke when it was. One in twelve still does, and any change of timing decides which.
    let reports = reseeded(include_str!("webrtc-mtu-falls-2.toml"), 1..=48).map(|text| run(&text));
    let broken = reports.filter(|it| it.promises.recovery != Verdict::Held).count();
    assert!(broken <= 4, "media stopped for a second on {broken} seeds of 48");
}

/// The next test has the seed between them.
#[test]
fn a_browsers_video_survives_a_fall_in_mtu_on_each_of_eleven_seeds() {
    let worlds = |seeds| reseeded(include_str!("webrtc-mtu-falls-2.toml"), seeds);
    worlds(1..=9).chain(worlds(11..=12)).for_each(|text| recovers(&text));
}

/// Jitter passed for a queue, so the cut stood.
#[test]
fn a_browsers_video_survives_a_fall_in_mtu_on_seed_10() {
    reseeded(include_str!("webrtc-mtu-falls-2.toml"), 10..=10).for_each(|text| recovers(&text));
}

/// That is this world's second fault.
#[test]
#[should_panic(expected = "media stopped for a second")]
fn known_issue_a_browsers_video_stops_when_a_long_link_narrows_behind_a_short_queue() {
    always_recovers(include_str!("webrtc-mtu-falls.toml"));
}

#[test]
#[should_panic(expected = "media stopped for a second")]
fn known_issue_a_browsers_video_stops_at_a_lone_edge_that_loses_half() {
    always_recovers(include_str!("webrtc-lone-lossy-edge.toml"));
}

#[test]
fn a_browser_that_has_just_roamed_is_found_by_its_standby() {
    always_recovers(include_str!("webrtc-roams-then-edge-dies.toml"));
}

#[test]
#[should_panic(expected = "media stopped for a second")]
fn known_issue_a_browsers_video_stops_on_a_small_relay_whose_host_stalls() {
    always_recovers(include_str!("webrtc-on-a-full-relay.toml"));
}
