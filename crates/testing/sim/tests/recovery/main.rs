//! Failures that are partial, slow or shared.

#[path = "../common/pinned.rs"]
mod pinned;
mod severed;
mod swept;

use check::{Report, Verdict};
use pinned::{fails_at_most, held, outcome};

fn figure(report: &Report, key: &str) -> f64 {
    report.get(key).unwrap().as_f64().unwrap()
}

/// With a throttle that did not back off there were 24,000 datagrams of link state a second. While hosts took no note
/// of their own lateness there were 3,600, and 1,300 probes.
#[test]
fn link_state_backs_off_while_late_hosts_make_news_without_end() {
    let report = pinned::run(&pinned::parse("recovery", include_str!("late-hosts.toml")));
    assert!(figure(&report, "overhead.link_state_pps") < 3_100.0, "{report}");
    assert!(figure(&report, "overhead.probe_pps") < 900.0, "{report}");
    assert_eq!(["admitted", "dropped"].map(|it| figure(&report, &format!("calls.{it}"))), [10.0, 0.0]);
}

/// The reports of a world and of its nudges, without end.
fn runs(text: &str) -> impl Iterator<Item = Report> + use<> {
    pinned::nudges(pinned::parse("recovery", text)).map(|world| pinned::run(&world))
}

fn assert_media_flows_again(text: &str) {
    let report = pinned::run(&pinned::parse("recovery", text));
    assert_eq!(report.promises.recovery, Verdict::Held, "media stopped for a second: {report}");
}

#[test]
fn a_deep_queue_is_drained_before_the_estimator_has_heard_of_it() {
    assert_media_flows_again(include_str!("audio-behind-a-deep-queue.toml"));
    assert_media_flows_again(
        &include_str!("one-call-behind-a-deep-queue.toml").replace("mbps = 0.3", "mbps = 0.5"),
    );
}

/// The gap is still over a second, which the next test shows.
#[test]
fn even_a_sixfold_fall_does_not_silence_a_call_for_as_long_as_it_lasts() {
    let report = pinned::run(&pinned::parse("recovery", include_str!("one-call-behind-a-deep-queue.toml")));
    assert!(figure(&report, "gap_ms.max") < 1_500.0, "{report}");
}

#[test]
#[should_panic(expected = "media stopped for a second")]
fn known_issue_a_sixfold_fall_stops_a_call_for_over_a_second() {
    for seed in 1..=8 {
        let text = include_str!("one-call-behind-a-deep-queue.toml");
        assert_media_flows_again(&text.replace("seed = 1\n", &format!("seed = {seed}\n")));
    }
}

#[test]
fn one_gateways_loss_does_not_collapse_the_estimate_of_the_whole_link() {
    let text = include_str!("one-gateways-loss.toml");
    let report = pinned::run(&pinned::parse("recovery", text));
    // On this seed, the next test checks the whole promise.
    assert!(figure(&report, "gap_ms.max") < 1_000.0, "{report}");
    (1..=4).for_each(|seed| assert_media_flows_again(&text.replace("= 31001257", &format!("= {seed}"))));
}

/// An estimate that is too low can still grow too slowly. That bug is open, but none of these seeds shows it.
#[test]
fn media_flows_again_after_one_gateways_loss_on_more_seeds() {
    let text = include_str!("one-gateways-loss.toml");
    assert_media_flows_again(text);
    (5..=150).for_each(|seed| assert_media_flows_again(&text.replace("= 31001257", &format!("= {seed}"))));
}

/// In about one run of 24 audio is still a trickle for over a second.
#[test]
fn video_waits_as_soon_as_a_link_falls_behind() {
    let reports = runs(include_str!("sevenfold-fall.toml"));
    fails_at_most(2, 10, reports.map(|it| held(it.promises.recovery, &it)));
}

/// Calls from London to `far`, whose only link falls to a `share` of its load behind a queue of `queue_ms`.
fn assert_survives_a_fall(far: &str, relays: u8, (calls, video): (u8, f32), share: f32, queue_ms: u32) {
    assert_media_flows_again(&format!(
        "seed = 1
        duration_s = 9
        world = {{ sites = ['london', '{far}'], relays_per_site = {relays}, relay_mbps = 400, link_mbps = 200 }}
        calls = [{{ name = 'c', count = {calls}, from = 'london', to = '{far}', video_share = {video}, ramp_s = 1 }}]
        [[fault]]
        at_s = 3.5
        for_s = 5
        kind = 'congest'
        target = ['london', '{far}']
        load_share = {share}
        queue = 'tail-drop'
        queue_ms = {queue_ms}"
    ));
}

/// The estimate was several times too high, so the queue filled again. Replays and copies to callers added to it.
#[test]
fn a_deep_queue_fills_only_once() {
    assert_survives_a_fall("paris", 2, (30, 0.5), 0.15, 2_000);
}

#[test]
#[should_panic(expected = "media stopped for a second")]
fn known_issue_a_long_link_queues_over_a_second_before_its_gateways_know() {
    for share in [0.3, 0.2, 0.12] {
        assert_survives_a_fall("singapore", 3, (4, 1.0), share, 2_000);
    }
}

#[test]
fn a_buffer_that_is_smaller_than_a_bundle_passes_its_share_of_audio() {
    assert_survives_a_fall("singapore", 3, (3, 0.0), 0.6, 12);
}

#[test]
#[should_panic(expected = "media stopped for a second")]
fn known_issue_the_trunks_of_large_sites_fill_a_trickle_by_themselves() {
    assert_media_flows_again(include_str!("sixteen-trunks-on-a-trickle.toml"));
}

#[test]
#[should_panic(expected = "media stopped for a second")]
fn known_issue_a_buffer_of_one_packet_starves_some_streams() {
    assert_media_flows_again(include_str!("buffer-of-one-packet.toml"));
}

#[test]
#[should_panic(expected = "media stopped for a second")]
fn known_issue_a_link_that_is_slow_and_lossy_is_taken_for_a_narrow_one() {
    let text = include_str!("slow-and-lossy.toml");
    (1..=100).for_each(|seed| assert_media_flows_again(&text.replace("41000089", &seed.to_string())));
}

#[test]
#[should_panic(expected = "media stopped for a second")]
fn known_issue_video_stops_when_its_last_mile_narrows_behind_a_deep_queue() {
    let text = include_str!("last-mile-narrows.toml");
    (1..=8).for_each(|seed| assert_media_flows_again(&text.replace("73002535", &seed.to_string())));
}

#[test]
#[should_panic(expected = "media stopped for a second")]
fn known_issue_media_stops_while_a_fleets_last_relay_loses_half() {
    let text = include_str!("last-relay-is-lossy.toml");
    (1..=20).for_each(|seed| assert_media_flows_again(&text.replace("73001826", &seed.to_string())));
}

#[test]
#[should_panic(expected = "media stopped for a second")]
fn known_issue_callers_that_are_away_get_a_trickle_through_a_policer() {
    let text = include_str!("away-behind-a-policer.toml");
    assert_media_flows_again(text);
    (1..=60).for_each(|seed| assert_media_flows_again(&text.replace("73003375", &seed.to_string())));
}

/// Eight calls must leave, and four more may. Each call that left has changed its path at least once.
#[test]
#[should_panic(expected = "more than the excess left")]
fn known_issue_only_the_excess_leaves_a_congested_link() {
    for seed in 1..=100 {
        let text = include_str!("way-round.toml").replace("seed = 1", &format!("seed = {seed}"));
        let report = pinned::run(&pinned::parse("recovery", &text));
        let at_least = figure(&report, "reroutes.total") / figure(&report, "reroutes.max_per_call");
        assert!(at_least > 0.0, "no call left: {report}");
        assert!(at_least <= 12.0, "more than the excess left: {report}");
    }
}
