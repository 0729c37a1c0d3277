//! Stock WebRTC clients that must change their site.

use super::*;

fn figure(report: &Report, key: &str) -> f64 {
    report.get(key).unwrap().as_f64().unwrap()
}

/// None stayed usable, and gaps reached 2.6 s.
#[test]
fn misplaced_parties_have_left_the_link_before_it_fails() {
    let report = run(include_str!("wrong-site.toml"));
    assert_eq!(
        ["calls.admitted", "calls.usable_share"].map(|it| figure(&report, it)),
        [30.0, 1.0],
        "{report}"
    );
    assert!(report.broken.is_empty(), "{report}");
}

/// Two calls in five lost their video.
#[test]
fn a_full_sites_drain_loses_nothing_even_if_its_parties_have_forgotten_a_relay() {
    let report = run(include_str!("drain-when-full.toml"));
    assert!(figure(&report, "calls.admitted") >= 38.0 && figure(&report, "calls.refused") > 0.0, "{report}");
    assert!(figure(&report, "calls.usable_share") == 1.0 && report.broken.is_empty(), "{report}");
}

/// The median gap was 536 ms, and the longest 1.5 s.
#[test]
fn busy_neighbours_take_a_full_sites_parties_over_in_200_ms() {
    let report = run(include_str!("dark-hub.toml"));
    assert!(report.faults[0].calls_hit >= 100 && report.broken.is_empty(), "{report}");
    assert!(figure(&report, "gap_ms.p50") < 200.0 && figure(&report, "gap_ms.max") < 400.0, "{report}");
}

#[test]
#[should_panic(expected = "the library's video freezes")]
fn known_issue_the_librarys_video_freezes_when_a_full_hub_goes_dark() {
    let apps = "calls = [\n{ name = 'app', count = 14, from = 'amsterdam', to = ['amsterdam', 'london'], access = 'radio', \
                video_share = 1, video_mbps = 0.8, ramp_s = 1 },";
    let report = run(&include_str!("dark-hub.toml").replace("calls = [", apps));
    assert!(figure(&report, "groups.app.calls.admitted") >= 10.0, "{report}");
    assert!(figure(&report, "groups.app.calls.usable_share") >= 0.9, "the library's video freezes: {report}");
}

/// With no way round the link, New York takes London for dark, and draws both parties of each call to itself.
fn unheard_by_the_next_site() -> Report {
    run("seed = 1
duration_s = 7
world = { sites = ['london', 'new-york'], relays_per_site = 3, relay_mbps = 1000, link_mbps = 100, access_ms = 1 }
calls = [{ name = 'local', count = 30, from = 'london', to = 'london', ramp_s = 1, client = 'webrtc' }]
fault = [{ at_s = 4, for_s = 2, kind = 'cut', target = ['london', 'new-york'], one_way = true }]
")
}

#[test]
fn calls_within_a_site_go_on_when_the_next_site_stops_hearing_it() {
    let report = unheard_by_the_next_site();
    assert!(figure(&report, "gap_ms.max") < 200.0, "{report}");
}

#[test]
fn a_false_alarm_at_the_next_site_spoils_no_call() {
    let report = unheard_by_the_next_site();
    assert_eq!(report.broken, [""; 0], "admitted calls suffer: {report}");
}
