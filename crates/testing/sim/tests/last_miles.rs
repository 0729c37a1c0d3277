//! Whole runs in which parties have last miles.

use std::path::Path;

use check::Report;
use relay::Policy;
use scenario::{Atlas, Scenario};

const SCENARIO: &str = r#"
duration_s = 8
access = [
  { name = "fibre", delay_ms = 2 },
  { name = "far", delay_ms = 40 },
  { name = "dead", loss_percent = 100 },
]
calls = [
  { name = "plain", count = 4, from = "london", to = "london", ramp_s = 1 },
  { name = "uneven", count = 4, from = "london", to = "london", ramp_s = 1, access = "fibre", far_access = "far" },
  { name = "struck", count = 8, from = "london", to = "london", ramp_s = 1 },
]
fault = [{ at_s = 4, kind = "access", target = "struck", profile = "dead", share = 0.5, for_s = 0.6 }]
[world]
sites = ["london", "paris"]
relays_per_site = 2
relay_mbps = 100
link_mbps = 100
"#;

fn run(text: &str, threads: usize) -> Report {
    let scenario = Scenario::parse(text, Path::new("test"), Atlas::built_in()).unwrap();
    let (run, recordings) = meshline_sim::run(&scenario, Policy::default(), threads, &mut ());
    check::judge(&run, &recordings)
}

#[test]
fn each_party_has_its_own_last_mile_and_an_access_fault_changes_it_for_a_while() {
    let report = run(SCENARIO, 1);
    let [plain, uneven] = ["plain", "uneven"].map(|group| report.groups[group].delay_ms.p50.unwrap());
    assert!((20.0..24.0).contains(&plain) && (42.0..46.0).contains(&uneven), "{plain}, {uneven}");

    let fault = &report.faults[0];
    assert_eq!((fault.kind, fault.calls_hit), ("access", 4));
    assert_eq!([fault.usable_share, fault.bystanders_usable_share], [Some(0.0), Some(1.0)]);
    assert!((600.0..2_000.0).contains(&fault.gap_ms.max.unwrap()), "{:?}", fault.gap_ms);
    assert_eq!(report, run(SCENARIO, 3));
}

#[test]
fn what_a_last_mile_makes_late_for_a_webrtc_party_is_lost_and_breaks_no_promise() {
    let text = SCENARIO.replace("loss_percent = 100", "stall_ms = 590, stall_every_s = 0.6");
    let report = run(&text.replace("ramp_s = 1", "ramp_s = 1, client = 'webrtc'"), 1);
    assert_eq!(report.promises.at_most_once, check::Verdict::Held);
    assert!(report.groups["struck"].media.lost > 0 && report.groups["plain"].media.lost == 0);
}

#[test]
fn a_last_mile_that_shows_no_queue_delays_no_key_frame() {
    let report = run(
        "duration_s = 8
        world = { sites = ['london', 'paris'], relays_per_site = 2, relay_mbps = 2000, link_mbps = 1000 }
        calls = [{ name = 'video', count = 8, from = 'london', to = 'paris', ramp_s = 1, video_share = 1 }]",
        1,
    );
    let delay = &report.all.delay_ms;
    assert!(delay.p99.unwrap() < delay.p50.unwrap() + 2.0, "{delay:?}");
}

#[test]
fn forty_kilobits_of_audio_take_at_most_seventy() {
    // Both parties share an edge, so each packet crosses two last miles and little else. The difference omits set-up.
    let [before, after] = [4, 24].map(|seconds| {
        let text = format!(
            "duration_s = {seconds}
            world = {{ sites = ['london', 'paris'], relays_per_site = 2, relay_mbps = 2000, link_mbps = 1000 }}
            calls = [{{ name = 'audio', count = 200, from = 'london', to = 'london', ramp_s = 1, control_per_s = 0 }}]"
        );
        let report = run(&text, 1);
        let packets = report.all.media.delivered as f64;
        (packets, packets * report.overhead.bytes_per_payload_byte.unwrap())
    });
    let kbps = 40.0 * (after.1 - before.1) / (after.0 - before.0) / 2.0;
    assert!(kbps <= 70.0, "{kbps}");
}

#[test]
fn calls_by_satellite_are_usable_under_a_deadline_of_800_ms_and_refused_without() {
    for client in ["library", "webrtc"] {
        let calls = format!(
            "count = 2, from = 'london', to = 'new-york', ramp_s = 1, video_share = 0.5, access = 'satellite', client = '{client}'"
        );
        let report = run(
            &format!(
                "duration_s = 14
                access = [{{ name = 'satellite', delay_ms = 300, jitter_ms = 4 }}]
                world = {{ sites = ['london', 'new-york'], relays_per_site = 2, relay_mbps = 100, link_mbps = 100 }}
                calls = [{{ name = 'patient', deadline_ms = 800, {calls} }}, {{ name = 'usual', {calls} }}]"
            ),
            1,
        );
        let [patient, usual] = ["patient", "usual"].map(|group| &report.groups[group]);
        assert_eq!(
            (patient.calls.admitted, patient.calls.usable_share, patient.media.lost),
            (2, Some(1.0), 0)
        );
        assert_eq!((usual.calls.admitted, usual.calls.refused, report.exit_status()), (0, 2, 0));
    }
}
