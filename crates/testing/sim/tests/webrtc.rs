//! Whole runs in which every party is a stock WebRTC client.

use std::path::Path;

use check::{Report, Verdict};
use relay::Policy;
use scenario::{Atlas, Scenario};

/// Calls from London to `far`, which meet `fault` at 5 s.
fn run(far: &str, fault: &str) -> Report {
    let text = format!(
        "seed = 3\nduration_s = 11\nfault = [{{ at_s = 5, {fault} }}]
        calls = [{{ name = 'all', count = 18, from = 'london', to = '{far}', ramp_s = 1, video_share = 0.2, client = 'webrtc' }}]
        [world]\nsites = ['london', 'paris', '{far}']\nrelays_per_site = 3\nrelay_mbps = 1000\nlink_mbps = 1000"
    );
    let report = judge(&text);
    assert!(report.faults[0].calls_hit > 0 && figure(&report, "calls.admitted") == 18.0, "{report}");
    assert_eq!(
        (report.promises.at_most_once, figure(&report, "calls.dropped")),
        (Verdict::Held, 0.0),
        "{report}"
    );
    report
}

fn judge(text: &str) -> Report {
    let scenario = Scenario::parse(text, Path::new("test"), Atlas::built_in()).unwrap();
    let (run, recordings) = meshline_sim::run(&scenario, Policy::default(), 1, &mut ());
    check::judge(&run, &recordings)
}

fn figure(report: &Report, key: &str) -> f64 {
    report.get(key).unwrap().as_f64().unwrap()
}

#[test]
fn an_edge_that_is_killed_paused_or_cut_off_is_not_missed_for_200_ms() {
    for (far, kind) in
        [("new-york", "crash"), ("new-york", "pause"), ("new-york", "isolate"), ("sydney", "crash")]
    {
        let report = run(far, &format!("kind = '{kind}', target = 'london/1', for_s = 2"));
        assert!(figure(&report, "audio_gap_ms.max") < 200.0, "{kind}: {report}");
        assert_eq!(figure(&report, "access.needless_edge_changes"), 0.0, "{kind}: {report}");
    }
}

/// What waited at its socket is too old to deliver, though SRTP does not say so.
#[test]
fn an_edge_that_wakes_passes_on_nothing_late_and_wins_nobody_back() {
    for seconds in [0.1, 0.3, 0.45, 1.0] {
        let report = run("new-york", &format!("kind = 'pause', target = 'london/1', for_s = {seconds}"));
        assert!(figure(&report, "audio_gap_ms.max") < 200.0, "{seconds}: {report}");
        assert_eq!(figure(&report, "access.needless_edge_changes"), 0.0, "{seconds}: {report}");
    }
}

#[test]
fn a_drain_loses_no_packet() {
    for far in ["new-york", "sydney"] {
        assert_eq!(figure(&run(far, "kind = 'drain', target = 'london/1'"), "media.lost"), 0.0);
    }
}

#[test]
fn the_loss_of_a_whole_site_or_of_an_address_takes_under_a_second() {
    for fault in
        ["kind = 'outage', target = 'london', for_s = 2", "kind = 'caller-roam', target = 'all', share = 1"]
    {
        let report = run("sydney", fault);
        assert!(figure(&report, "gap_ms.max") < 1_000.0, "{fault}: {report}");
    }
}

#[test]
fn a_lossy_edge_is_left() {
    let report = run("new-york", "kind = 'lossy', target = 'london/1', loss_percent = 30, for_s = 5");
    assert!(figure(&report, "faults.0.lost_per_call.p50") < 30.0, "{report}");
}

/// To the lossy relay it is its one sibling that seems to fail.
#[test]
fn a_lossy_relay_does_not_keep_the_parties_that_it_takes_from_its_sibling() {
    for seed in 0..4 {
        let report = judge(&format!(
            "seed = {seed}\nduration_s = 8
            fault = [{{ at_s = 4, kind = 'lossy', target = 'busiest-edge', loss_percent = 40, for_s = 3 }}]
            calls = [{{ name = 'all', count = 16, from = 'london', to = 'new-york', ramp_s = 1, video_share = 0.5, client = 'webrtc' }}]
            [world]\nsites = ['london', 'new-york']\nrelays_per_site = 2\nrelay_mbps = 1000\nlink_mbps = 1000"
        ));
        assert!(figure(&report, "gap_ms.max") < 1_000.0, "{report}");
    }
}

/// The second camera comes on after the edge has given back the video that was reserved at admission.
#[test]
fn a_camera_that_comes_on_later_is_carried() {
    for (from_s, duration_s) in [(2, 6), (18, 22)] {
        let report = judge(&format!(
            "duration_s = {duration_s}
            calls = [{{ name = 'all', count = 2, from = 'london', to = 'paris', ramp_s = 1, video_share = 1, video_from_s = {from_s}, client = 'webrtc' }}]
            [world]\nsites = ['london', 'paris']\nrelays_per_site = 2\nrelay_mbps = 1000\nlink_mbps = 1000"
        ));
        assert!(figure(&report, "video.delivered_share") > 0.95, "{report}");
        assert_eq!(figure(&report, "calls.usable_share"), 1.0, "{report}");
    }
}
