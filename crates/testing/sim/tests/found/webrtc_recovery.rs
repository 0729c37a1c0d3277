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
fn a_key_frame_that_the_shaper_passes_at_the_minimum_rate_arrives_whole() {
    let text = include_str!("webrtc-frames-split-at-the-minimum.toml");
    (1..=24).for_each(|seed| recovers(&text.replace("seed = 1", &format!("seed = {seed}"))));
}

/// The gap was 4 s.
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
fn a_call_outlives_an_edge_that_dies_as_it_is_admitted() {
    recovers(include_str!("young-calls.toml"));
}

#[test]
#[should_panic(expected = "media flows again within a second")]
fn known_issue_a_bare_browser_outlives_long_outages_of_all_its_candidates_in_turn() {
    recovers(include_str!("rolling-outages.toml"));
}

fn figure(report: &Report, key: &str) -> f64 {
    report.get(key).unwrap().as_f64().unwrap()
}

/// The gap is counted from when they are back. The bidders that had lost took the parties from the one that had won.
#[test]
fn parties_that_come_back_online_stay_with_the_first_relay_that_they_answer() {
    let report = run(include_str!("webrtc-back-online.toml"));
    assert!(figure(&report, "calls.admitted") == 20.0 && figure(&report, "gap_ms.max") < 500.0, "{report}");
}

/// They had no word of the edge within 150 ms, took the calls for new, and drew the other parties' media to themselves.
#[test]
fn relays_that_return_to_a_partys_home_wait_for_word_from_its_distant_edge() {
    let report = run(include_str!("webrtc-home-returns.toml"));
    assert!(figure(&report, "calls.admitted") == 12.0 && figure(&report, "gap_ms.max") < 100.0, "{report}");
}

#[test]
fn a_call_is_refused_if_the_margins_for_stalls_will_leave_it_silent() {
    let report = run(include_str!("webrtc-admitted-into-silence.toml"));
    assert!(figure(&report, "calls.admitted") >= 4.0 && figure(&report, "gap_ms.max") < 200.0, "{report}");
}

#[test]
fn a_party_whose_site_goes_dark_is_taken_to_one_from_which_its_call_works() {
    let report = run(include_str!("webrtc-nearest-site-too-far.toml"));
    assert!(figure(&report, "calls.admitted") == 6.0 && figure(&report, "gap_ms.max") < 600.0, "{report}");
}

/// It took 980 ms, so that one lost packet broke the promise.
#[test]
fn a_distant_site_takes_over_with_time_to_spare() {
    let report = run(include_str!("webrtc-lone-relay-far-from-the-next.toml"));
    assert!(figure(&report, "calls.admitted") == 6.0 && figure(&report, "gap_ms.max") < 900.0, "{report}");
}

#[test]
#[should_panic(expected = "media flows again within a second")]
fn known_issue_video_outlives_an_uplink_that_its_own_sender_overfills() {
    // No relay is to blame, so the judge's verdict would not show it.
    let report = run(include_str!("webrtc-narrow-uplink.toml"));
    assert!(figure(&report, "gap_ms.max") < 1_000.0, "media flows again within a second: {report}");
}

/// Echoes waited in the uplink's queue, and their whole RTT was counted against what the party was sent.
#[test]
fn a_queue_on_a_partys_uplink_does_not_silence_its_downlink() {
    let report = run(include_str!("uplink-queue-silences-downlink.toml"));
    assert!(figure(&report, "audio.return_share") >= 0.99, "{report}");
    assert_eq!(report.promises.at_most_once, Verdict::Held, "{report}");
}

/// The judge leaves out what that uplink lost, so its verdict does not show what the parties heard.
#[test]
#[should_panic(expected = "media flows again within a second")]
fn known_issue_media_stops_behind_that_queue() {
    for report in on_more_seeds(include_str!("uplink-queue-silences-downlink.toml"), 20) {
        assert!(figure(&report, "gap_ms.max") < 1_000.0, "media flows again within a second: {report}");
    }
}

/// The sibling that their edge preferred had not heard them yet, so they stayed, and overfilled it.
#[test]
fn new_calls_move_to_the_sibling_that_has_capacity_for_them() {
    let reports = on_more_seeds(include_str!("webrtc-fills-a-small-relay.toml"), 20).enumerate();
    let runs = reports.map(|(place, report)| {
        assert!(place > 0 || figure(&report, "calls.admitted") == 39.0, "{report}");
        outcome(report.promises.admission != Verdict::Broken, report)
    });
    // The known issue below takes about one seed in twenty.
    fails_at_most(3, 21, runs);
}

/// Their videos would overfill the first relay that they reach. About five move in each run, and none did.
#[test]
fn new_webrtc_calls_move_although_the_sibling_has_yet_to_hear_them() {
    let world = "seed = 3
duration_s = 6
calls = [{ name = 'all', count = 8, from = 'luanda', to = 'cape-town', client = 'webrtc', video_share = 1, ramp_s = 1 }]
[world]
sites = ['luanda', 'cape-town']
relays_per_site = 2
relay_mbps = 200
link_mbps = 100
jitter_ms = 1
access_ms = 25
site = [{ name = 'luanda', relays = 8, relay_mbps = 10 }]";
    let moves: Vec<_> = on_more_seeds(world, 2).map(|it| it.access.needless_edge_changes).collect();
    assert!(moves.iter().sum::<u64>() >= 5, "{moves:?}");
}

fn fits_small_relays(seed: usize) {
    let text = include_str!("webrtc-fills-a-small-relay.toml");
    let own = text.lines().find(|line| line.starts_with("seed =")).unwrap();
    let report = run(&text.replace(own, &format!("seed = {seed}")));
    assert_ne!(report.promises.admission, Verdict::Broken, "an admitted call was degraded: {report}");
}

/// About one seed in twelve shows it.
#[test]
#[should_panic(expected = "an admitted call was degraded")]
fn known_issue_video_stutters_among_small_relays_on_some_seeds() {
    (21..=80).for_each(fits_small_relays);
}

#[test]
#[should_panic(expected = "media flows again within a second")]
fn known_issue_a_very_distant_site_takes_over_within_a_second() {
    let link = "[[world.link]]\nbetween = ['mumbai', 'sao-paulo']\nrtt_ms = 400\n[[calls]]";
    recovers(&include_str!("webrtc-lone-relay-far-from-the-next.toml").replace("[[calls]]", link));
}

#[test]
#[should_panic(expected = "media flows again within a second")]
fn known_issue_whole_frames_cross_a_link_with_a_policer() {
    let policer = "load_share = 0.3\nqueue = 'policer'\nqueue_ms = 15";
    let text = include_str!("webrtc-frames-split-at-the-minimum.toml").replace("load_share = 0.4", policer);
    // Seeds are tried until one shows it.
    (1..=200).for_each(|seed| recovers(&text.replace("seed = 1", &format!("seed = {seed}"))));
}

#[test]
fn a_young_browser_leaves_a_dark_site_within_a_second() {
    let report = run(include_str!("young-in-an-outage.toml"));
    assert!(figure(&report, "audio_gap_ms.max") < 1_000.0, "a gap of over a second\n{report}");
}
