//! Calls that took a bad path, or were slow to leave one.

use super::*;

/// A call was admitted on a path of 393 ms while the good one was said to be down, and then waited its turn to move.
#[test]
fn a_call_leaves_a_path_on_which_everything_is_late_without_asking() {
    let report = run(include_str!("admitted-on-a-late-path.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// The only path that delivers in time is cut for 3.88 s. Calls stayed silent for up to 2 s more.
#[test]
fn media_flows_within_a_second_of_the_only_timely_path_healing() {
    let report = run(include_str!("waiting-on-a-late-path.toml"));
    assert!(report.get("gap_ms.max").unwrap().as_f64().unwrap() < 3_880.0 + 1_000.0, "{report}");
}

/// An isolated relay made itself site leader and wrote that every link was down. Back among its siblings it went on
/// believing that, since the true site leader's LSA had the same sequence number.
#[test]
fn what_a_relay_wrote_while_it_was_cut_off_is_forgotten_when_it_returns() {
    let report = run(include_str!("row-written-alone.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A link grew slower and was taken for cut. Calls went on trying a path of 394 ms when it answered again.
#[test]
fn a_path_that_is_nearly_late_is_left_without_asking() {
    let report = run(include_str!("kept-a-path-of-394-ms.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A link that grew slow was taken for cut, and left for a way round on which everything was late.
#[test]
fn a_call_whose_way_round_is_late_goes_on_trying_the_broken_link() {
    let report = run_with_half_the_last_miles(include_str!("slow-link-taken-for-cut.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A transit site had no timely way round a cut, and its gateways found that out one after another, over 0.7 s.
#[test]
fn every_gateway_tries_a_doubted_link_at_once_when_there_is_no_way_round() {
    let report = run(include_str!("news-of-a-cut-came-late.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A call held a reservation through a lossy relay, and waited for capacity elsewhere.
#[test]
fn a_path_that_loses_half_is_left_without_asking() {
    let report = run(include_str!("room-on-a-lossy-path.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A call that had fled a lossy relay was routed through it. Later, the loss passed a test for congestion by chance, and
/// the link to the callers that had fled was limited.
/// Media still stops in about one run of six, which is a known issue.
#[test]
fn media_flows_again_when_a_busy_sites_only_relay_loses_half() {
    let reports = runs(include_str!("through-the-lossy-relay.toml"));
    fails_at_most(3, 6, reports.map(|it| held(it.promises.recovery, &it)));
}

/// A link kept the delay of a fault that had ended, because it seemed congested, so the only way round looked too slow.
#[test]
fn a_link_that_has_grown_quicker_says_so_even_while_it_sheds_calls() {
    let report = run(include_str!("quicker-while-congested.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// The two gateways of a crew that had lost its far crew passed each packet back and forth, and then dropped it.
#[test]
fn a_crew_with_no_trunk_left_passes_its_packets_to_another() {
    let report = run(include_str!("a-whole-crew-dies.toml"));
    assert!(report.get("gap_ms.max").unwrap().as_f64().unwrap() < 200.0, "{report}");
}

/// The far link of a path of 284 ms grows slower. Audio lives by its copies, but video waits 1.2 s for the news.
#[test]
#[should_panic(expected = "media did not flow again within a second")]
fn known_issue_video_waits_for_news_that_takes_a_second() {
    for report in on_more_seeds(include_str!("news-too-slow-for-video.toml"), 20) {
        assert_ne!(
            report.promises.recovery,
            Verdict::Broken,
            "media did not flow again within a second: {report}"
        );
    }
}

#[test]
#[should_panic(expected = "media did not flow again within a second")]
fn known_issue_callers_away_from_home_keep_a_narrow_link_full() {
    let report = run(include_str!("both-away-behind-a-narrow-link.toml"));
    assert_ne!(
        report.promises.recovery,
        Verdict::Broken,
        "media did not flow again within a second: {report}"
    );
}

/// Seed 31000092 of the sweep. It fails on about a quarter of all seeds.
const LOSSY_LONE_RELAY: &str = "
seed = 31000092
duration_s = 11
world = { sites = ['frankfurt', 'manila'], relays_per_site = 1, relay_mbps = 200, link_mbps = 100 }
calls = [
  { name = 'everyone', count = 24, from = 'any', to = 'any', video_share = 0.2, ramp_s = 1.94 },
  { name = 'crossing', count = 4, from = 'frankfurt', to = 'manila', video_share = 0.3, start_s = 1.48, ramp_s = 0 },
]
fault = [{ at_s = 4.14, kind = 'lossy', target = 'busiest-edge', for_s = 1.67, loss_percent = 54.13 }]";

/// The relay's loss was taken for narrow last miles, and senders were told to send no video for over 3 s.
#[test]
fn a_relay_whose_trunks_all_lead_one_way_owns_up_to_its_loss() {
    for report in on_more_seeds(LOSSY_LONE_RELAY, 8) {
        assert!(report.get("gap_ms.max").unwrap().as_f64().unwrap() < 2_000.0, "{report}");
    }
}

#[test]
#[should_panic(expected = "media did not flow again within a second")]
fn known_issue_video_stops_while_a_sites_only_relay_loses_half() {
    for report in on_more_seeds(LOSSY_LONE_RELAY, 60) {
        assert_ne!(
            report.promises.recovery,
            Verdict::Broken,
            "media did not flow again within a second: {report}"
        );
    }
}
