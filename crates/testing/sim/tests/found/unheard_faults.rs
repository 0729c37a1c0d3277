//! Faults that the fault table showed to be heard, each in a small world of its own.

use super::*;

/// Twelve calls from London to New York, with these `keys`, and this `fault` from 3 s to 5 s.
fn struck(relays: u8, keys: &str, fault: &str) -> impl Iterator<Item = Report> + use<> {
    let reports = runs(&format!(
        "seed = 1
duration_s = 12
world = {{ sites = ['london', 'new-york', 'toronto', 'paris'], relays_per_site = {relays}, relay_mbps = 1000, link_mbps = 50 }}
access = [{{ name = 'lte', delay_ms = 20, jitter_ms = 20, stall_ms = 50, stall_every_s = 2 }}]
calls = [{{ name = 'all', count = 12, from = 'london', to = 'new-york', ramp_s = 1, {keys} }}]
fault = [{{ at_s = 3, for_s = 2, {fault} }}]
"
    ));
    reports.inspect(|report| assert!(report.faults[0].calls_hit >= 3 && report.broken.is_empty(), "{report}"))
}

fn median_gap_ms(report: &Report) -> f64 {
    report.faults[0].gap_ms.p50.unwrap()
}

#[test]
fn webrtc_parties_leave_a_relay_that_loses_a_tenth_and_it_takes_none_from_its_siblings() {
    for relays in [2, 3] {
        let fault = "kind = 'lossy', target = 'london/0', loss_percent = 10";
        let runs = struck(relays, "client = 'webrtc', video_share = 1", fault).map(|report| {
            // A call that stayed would lose about 160 packets.
            assert!(report.faults[0].lost_per_call.max.unwrap() < 50.0, "{report}");
            outcome(report.access.needless_edge_changes == 0, report)
        });
        // It takes one party in about one run of ten.
        fails_at_most(3, 8, runs);
    }
}

#[test]
fn video_takes_its_backup_before_the_estimator_has_found_a_policer() {
    let fault = "kind = 'congest', target = ['london', 'new-york'], load_share = 0.5, queue = 'policer', queue_ms = 20";
    let report = struck(3, "video_share = 1", fault).next().unwrap();
    assert!(median_gap_ms(&report) < 200.0, "{report}");
}

#[test]
fn audio_on_a_radio_is_not_interrupted_when_its_site_goes_dark() {
    let reports = struck(3, "access = 'lte'", "kind = 'outage', target = 'london'");
    // A gap is just over 200 ms in about one run of 24.
    fails_at_most(2, 7, reports.map(|it| outcome(it.faults[0].usable_share == Some(1.0), it)));
}

#[test]
fn links_that_lose_some_flows_or_large_packets_cause_no_gap_of_a_second_beside_policers_and_stalls() {
    for report in on_more_seeds(include_str!("grey-links-beside-policers-and-stalls.toml"), 2) {
        assert!(
            report.faults.iter().all(|it| it.calls_hit > 0) && report.all.gap_ms.max.unwrap() < 1_000.0,
            "{report}"
        );
    }
}

/// Twelve video calls from London to Singapore, whose link is halved behind this `queue`.
fn halved_far_away(queue: &str) -> impl Iterator<Item = Report> + use<> {
    runs(&format!(
        "seed = 1
duration_s = 6
world = {{ sites = ['london', 'singapore', 'frankfurt', 'paris'], relays_per_site = 3, relay_mbps = 1000, link_mbps = 50 }}
calls = [{{ name = 'all', count = 12, from = 'london', to = 'singapore', ramp_s = 1, video_share = 1 }}]
fault = [{{ at_s = 3, for_s = 2, kind = 'congest', target = ['london', 'singapore'], load_share = 0.5, {queue} }}]
"
    ))
}

/// It does in about eight runs of nine.
#[test]
fn video_takes_its_backup_as_soon_as_acknowledgements_are_late() {
    let reports = halved_far_away("queue = 'tail-drop', queue_ms = 100");
    fails_at_most(3, 8, reports.map(|it| outcome(median_gap_ms(&it) < 125.0, it)));
}

/// They do in about eight runs of nine.
#[test]
fn three_gaps_on_a_clean_link_start_the_copies() {
    let reports = halved_far_away("queue = 'policer', queue_ms = 20");
    fails_at_most(3, 8, reports.map(|it| outcome(median_gap_ms(&it) < 180.0, it)));
}

#[test]
fn a_browsers_whole_frames_do_not_crowd_out_audio_on_the_only_link() {
    let report = run("seed = 1
duration_s = 12
world = { sites = ['london', 'new-york'], relays_per_site = 3, relay_mbps = 1000, link_mbps = 50 }
calls = [{ name = 'all', count = 12, from = 'london', to = 'new-york', ramp_s = 1, client = 'webrtc', video_share = 1 },
         { name = 'audio', count = 2, from = 'london', to = 'new-york', ramp_s = 1, client = 'webrtc' }]
fault = [{ at_s = 3, for_s = 2, kind = 'congest', target = ['london', 'new-york'], load_share = 0.1 }]
");
    let losses = report.verdicts.iter().filter(|call| call.group == "audio").map(|call| call.lost);
    assert!(losses.max().unwrap() < 25, "{report}");
}

#[test]
fn a_gateway_that_returns_to_a_limited_link_has_no_more_calls_shed() {
    let [returned, stayed_down] = [4, 7].map(|down_s| {
        let reports = runs(&format!(
            "seed = 1
duration_s = 9
world = {{ sites = ['london', 'paris'], relays_per_site = 2, relay_mbps = 1000, link_mbps = 50 }}
calls = [{{ name = 'all', count = 12, from = 'london', to = 'paris', ramp_s = 1, video_share = 1 }}]
fault = [{{ at_s = 2, for_s = {down_s}, kind = 'crash', target = 'london/0' }},
         {{ at_s = 3, for_s = 6, kind = 'congest', target = ['london', 'paris'], load_share = 0.9 }}]
"
        ));
        reports.map(|report| report.verdicts.iter().filter(|call| call.lost > 100).count())
    });
    // By chance, more are shed in about one pair of runs in thirteen.
    let pairs = returned.zip(stayed_down).inspect(|shed| assert!(shed.1 > 0));
    fails_at_most(2, 7, pairs.map(|shed| outcome(shed.0 <= shed.1, format!("{shed:?}"))));
}
