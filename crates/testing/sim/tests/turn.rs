//! Whole runs in which every party is a stock client that has only TURN servers.

use std::path::Path;

use check::{Report, Verdict};
use relay::Policy;
use scenario::{Atlas, Scenario};

/// Ten calls from London to New York with these further `keys`, and the `rest` of their scenario.
fn scenario(keys: &str, rest: &str) -> Scenario {
    let text = format!(
        "seed = 3\nworld.sites = ['london', 'paris', 'new-york']\nworld.relays_per_site = 2
        world.relay_mbps = 1000\nworld.link_mbps = 1000\n{rest}
        [[calls]]\nname = 'all'\ncount = 10\nfrom = 'london'\nto = 'new-york'\nramp_s = 1\nclient = 'turn'\n{keys}"
    );
    Scenario::parse(&text, Path::new("test"), Atlas::built_in()).unwrap()
}

fn judge(scenario: &Scenario, threads: usize) -> Report {
    let (run, recordings) = meshline_sim::run(scenario, Policy::default(), threads, &mut ());
    check::judge(&run, &recordings)
}

/// Those calls meet `fault` at 4 s.
fn run(transport: &str, duration_s: u32, fault: &str) -> Report {
    let rest = format!("duration_s = {duration_s}\nfault = [{{ at_s = 4, {fault} }}]");
    let report = judge(&scenario(&format!("transport = '{transport}'"), &rest), 1);
    assert!(report.faults[0].calls_hit > 0, "{report}");
    assert_eq!((report.all.calls.admitted, report.all.calls.dropped), (10, 0), "{report}");
    report
}

fn figure(report: &Report, key: &str) -> f64 {
    report.get(key).unwrap().as_f64().unwrap()
}

#[test]
fn calls_outlive_the_cut_of_their_link_over_udp_and_tcp() {
    for transport in ["udp", "tcp"] {
        let report = run(transport, 7, "kind = 'cut', target = ['london', 'new-york']");
        assert_eq!((report.faults[0].calls_hit, report.faults[0].usable_share), (10, Some(1.0)), "{report}");
        assert!(report.broken.is_empty() && figure(&report, "calls.setup_ms.p99") < 1_500.0, "{report}");
    }
}

#[test]
fn a_caller_that_changes_network_restarts_ice_and_is_heard_within_a_second() {
    for transport in ["udp", "tcp"] {
        let report = run(transport, 7, "kind = 'caller-roam', target = 'all', share = 1");
        assert!(report.broken.is_empty() && figure(&report, "gap_ms.p50") > 100.0, "{report}");
    }
}

/// A young call still has its pairs at the other server.
#[test]
fn the_death_of_a_calls_own_server_is_a_gap_that_the_judge_reports() {
    let report = run("udp", 12, "kind = 'crash', target = 'london/0'");
    assert_eq!(report.promises.recovery, Verdict::Broken, "{report}");
    assert!((2_500.0..7_000.0).contains(&figure(&report, "gap_ms.max")), "{report}");
}

#[test]
fn an_old_call_whose_server_dies_restarts_ice_and_comes_back() {
    let rest = "duration_s = 48\nfault = [{ at_s = 38, kind = 'crash', target = 'london/0' }]";
    let mut scenario = scenario("", rest);
    scenario.groups[0].count = 3;
    let report = judge(&scenario, 1);
    assert!((5_000.0..9_000.0).contains(&figure(&report, "gap_ms.max")), "{report}");
    assert_eq!(report.all.calls.dropped, 0, "{report}");
}

#[test]
fn a_relay_that_is_told_to_stop_serves_its_allocations_to_their_end() {
    let report = run("udp", 9, "kind = 'drain', target = 'london/0'");
    assert_eq!(figure(&report, "media.lost"), 0.0, "{report}");
}

#[test]
fn a_call_that_never_connects_counts_as_refused_and_is_tried_again() {
    let report = judge(
        &scenario(
            "start_s = 1",
            "duration_s = 18\nfault = [{ at_s = 0.5, kind = 'outage', target = 'london', for_s = 10 }]",
        ),
        1,
    );
    assert_eq!((report.all.calls.refused, report.all.calls.admitted), (10, 10), "{report}");
}

#[test]
fn what_a_last_mile_loses_is_no_relays_fault_and_tcp_makes_it_a_delay() {
    let lost = ["udp", "tcp"].map(|transport| {
        let rest = "duration_s = 8\naccess = [{ name = 'lossy', delay_ms = 10, loss_percent = 3 }]";
        let report = judge(&scenario(&format!("transport = '{transport}'\naccess = 'lossy'"), rest), 1);
        assert!(report.broken.is_empty(), "{report}");
        figure(&report, "media.loss_percent")
    });
    assert!(lost[0] > 2.0 && lost[1] < 0.5, "{lost:?}");
}

#[test]
fn a_run_with_video_and_several_lanes_is_the_same_on_any_number_of_threads() {
    let rest = "duration_s = 5\nfault = [{ at_s = 3, kind = 'caller-roam', target = 'all', share = 0.5 }]";
    let scenario = scenario("video_share = 0.3", &format!("{rest}\nworld.lanes = 3"));
    let [alone, shared] = [1, 3].map(|threads| judge(&scenario, threads));
    assert!(figure(&alone, "video.delivered_share") > 0.7, "{alone}");
    assert_eq!(alone.to_string(), shared.to_string());
}

/// Permissions last five minutes, and channels and allocations ten.
#[test]
fn a_long_call_refreshes_what_it_has() {
    let mut scenario = scenario("", "duration_s = 620");
    scenario.groups[0].count = 1;
    let report = judge(&scenario, 1);
    assert_eq!((report.all.calls.admitted, figure(&report, "media.lost")), (1, 0.0), "{report}");
}

#[test]
fn a_full_link_admits_as_many_as_of_the_library_and_each_outlives_a_change_of_network() {
    let text = include_str!("../../../../scenarios/turn-on-a-full-link.toml");
    let report = judge(&Scenario::parse(text, Path::new("test"), Atlas::built_in()).unwrap(), 2);
    assert_eq!(report.exit_status(), 0, "{report}");
}

/// Rome has one relay, so its users' second server is at Paris. Calls that began there and moved overbooked
/// a ledger in five runs of six.
#[test]
fn turn_calls_with_a_server_at_another_site_overbook_no_ledger() {
    let text = "seed = 1106\nduration_s = 4
        stall = [{ of = 'everything', every_s = 0.5, longest_ms = 49.41 }]
        [world]\nsites = ['baghdad', 'rome', 'paris']\nrelays_per_site = 1\nrelay_mbps = 21.82\nlink_mbps = 100
        loss_percent = 1\njitter_ms = 1\naccess_ms = 1
        [[calls]]\nname = 'all'\ncount = 40\nfrom = 'baghdad'\nto = 'rome'\nvideo_share = 0.5\nramp_s = 0
        client = 'turn'\ntransport = 'tcp'";
    let world = Scenario::parse(text, Path::new("test"), Atlas::built_in()).unwrap();
    let is_overbooked = |&nudge: &_| {
        let trial = meshline_sim::sweep::trial(&meshline_sim::nudged(&world, nudge), Policy::default());
        trial.failures.iter().any(|it| it.contains("overbooked"))
    };
    let overbooked: Vec<_> = (0..12).filter(is_overbooked).collect();
    assert!(overbooked.is_empty(), "a ledger is overbooked in runs {overbooked:?}");
}

/// London has room for these calls, but the hash gives one relay more than it can carry.
#[test]
fn no_server_overfills_its_relay() {
    for seed in 1..=3 {
        let text = format!(
            "seed = {seed}\nduration_s = 10
            world = {{ sites = ['london', 'new-york'], relays_per_site = 2, relay_mbps = 200, link_mbps = 200, site = [{{ name = 'london', relays = 8, relay_mbps = 10 }}] }}
            calls = [{{ name = 'all', count = 12, from = 'london', to = 'new-york', ramp_s = 2, video_share = 1.0, client = 'turn' }}]"
        );
        let report = judge(&Scenario::parse(&text, Path::new("test"), Atlas::built_in()).unwrap(), 1);
        assert!(report.broken.is_empty() && report.all.calls.admitted >= 9, "{report}");
    }
}

/// Each call needs more than one lane's share of its relay.
#[test]
fn a_relay_of_many_lanes_admits_the_calls_that_it_has_room_for() {
    let text = "seed = 1\nduration_s = 6
        world = { sites = ['london', 'new-york'], relays_per_site = 2, lanes = 8, relay_mbps = 30, link_mbps = 200 }
        calls = [{ name = 'all', count = 2, from = 'london', to = 'new-york', ramp_s = 2, video_share = 1.0, client = 'turn' }]";
    let report = judge(&Scenario::parse(text, Path::new("test"), Atlas::built_in()).unwrap(), 1);
    assert_eq!((report.all.calls.admitted, report.all.calls.refused), (2, 0), "{report}");
}
