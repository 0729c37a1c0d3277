//! Stock clients on floating addresses, whose relay fails or stops.

use std::path::Path;

use check::Report;
use relay::Policy;
use scenario::{Atlas, Scenario};

const CLIENTS: [&str; 2] = ["turn", "webrtc"];

const PAIR: &str = "world.relays_per_site = 2";
const THREE: &str = "world.relays_per_site = 3\nworld.lanes = 2";

/// Twelve calls from London `to` a site meet `faults`.
fn run(client: &str, to: &str, world: &str, duration_s: u32, faults: &str) -> Report {
    let text = format!(
        "seed = 3\nduration_s = {duration_s}\nfault = [{faults}]\nworld.sites = ['london', 'paris', 'new-york']
        world.relay_mbps = 1000\nworld.link_mbps = 1000\nworld.floating_addresses = 2\n{world}
        [[calls]]\nname = 'all'\ncount = 12\nfrom = 'london'\nto = '{to}'\nramp_s = 1\nvideo_share = 0.3\nclient = '{client}'"
    );
    let scenario = Scenario::parse(&text, Path::new("test"), Atlas::built_in()).unwrap();
    let (run, recordings) = meshline_sim::run(&scenario, Policy::default(), 1, &mut ());
    check::judge(&run, &recordings)
}

/// Every call must go on, with no promise broken and no gap of so many ms.
#[track_caller]
fn assert_carried(report: &Report, gap_ms: f64) {
    let gap = report.get("gap_ms.max").unwrap().as_f64().unwrap_or(0.0);
    println!("gap {gap} ms, hit {:?}", Vec::from_iter(report.faults.iter().map(|it| it.calls_hit)));
    assert_eq!((report.all.calls.admitted, report.all.calls.dropped), (12, 0), "{report}");
    assert!(report.faults[0].calls_hit > 0 && report.broken.is_empty() && gap < gap_ms, "{report}");
    assert!(report.faults.iter().all(|it| it.usable_share.is_none_or(|it| it == 1.0)), "{report}");
}

/// Each kind of client is in one of these `sites`.
fn outlive(fault: &str, sites: [&str; 2], gap_ms: f64) {
    for (client, site) in CLIENTS.into_iter().zip(sites) {
        let fault = format!("{{ at_s = 4, target = 'london/0', {fault} }}");
        assert_carried(&run(client, "new-york", site, 20, &fault), gap_ms);
    }
}

#[test]
fn calls_outlive_the_crash_of_their_relay() {
    outlive("kind = 'crash'", [PAIR, THREE], 200.0);
}

#[test]
fn calls_outlive_a_pause_of_their_relay() {
    outlive("kind = 'pause', for_s = 1", [THREE, PAIR], 200.0);
}

#[test]
fn calls_outlive_a_cut_of_their_relays_cable() {
    outlive("kind = 'isolate', for_s = 1", [PAIR, THREE], 200.0);
}

#[test]
fn a_drain_is_a_short_gap() {
    outlive("kind = 'drain'", [THREE, PAIR], 100.0);
}

#[test]
fn calls_outlive_their_relay_and_then_its_heir_and_go_back() {
    let faults = "{ at_s = 4, kind = 'crash', target = 'london/0', for_s = 4 }, \
                  { at_s = 6, kind = 'crash', target = 'london/1', for_s = 2 }";
    for client in CLIENTS {
        assert_carried(&run(client, "new-york", "world.relays_per_site = 3", 30, faults), 200.0);
    }
}

#[test]
fn both_parties_of_a_call_can_move_at_once() {
    for (client, kind) in CLIENTS.into_iter().flat_map(|it| [(it, "crash"), (it, "drain")]) {
        let fault = |site| format!("{{ at_s = 4, kind = '{kind}', target = '{site}/0' }}");
        assert_carried(&run(client, "london", PAIR, 20, &fault("london")), 200.0);
        assert_carried(
            &run(client, "new-york", PAIR, 20, &["london", "new-york"].map(fault).join(",")),
            200.0,
        );
    }
}

/// A server that answers late makes ICE begin on a worse pair, and leave it after a frame or two.
#[test]
fn calls_that_begin_while_their_relay_stutters_lose_no_first_frame() {
    let text = "seed = 1\nduration_s = 3\nworld.sites = ['london', 'paris']\nworld.relays_per_site = 3\nworld.floating_addresses = 2
        world.relay_mbps = 25000\nworld.link_mbps = 25000\naccess = [{ name = 'radio', delay_ms = 8, jitter_ms = 10 }]
        fault = [{ at_s = 0.2, kind = 'pause', target = 'london/0', for_s = 0.025, repeat = 16, every_s = 0.13, same_target = true }]
        [[calls]]\nname = 'all'\ncount = 200\nfrom = 'london'\nto = 'london'\nramp_s = 2\nvideo_share = 1\nclient = 'turn'\naccess = 'radio'";
    let scenario = Scenario::parse(text, Path::new("test"), Atlas::built_in()).unwrap();
    let (run, recordings) = meshline_sim::run(&scenario, Policy::default(), 1, &mut ());
    let report = check::judge(&run, &recordings);
    assert!(report.all.calls.admitted == 200 && report.get("media.lost").unwrap() == 0, "{report}");
}

#[test]
fn four_drains_in_half_a_second_spoil_no_call() {
    for (client, second_s) in CLIENTS.into_iter().flat_map(|it| [(it, 4.1), (it, 4.2), (it, 4.4)]) {
        let faults = |site| {
            format!(
                "{{ at_s = 4, kind = 'drain', target = '{site}/0' }}, {{ at_s = {second_s}, kind = 'drain', target = '{site}/1' }}"
            )
        };
        assert_carried(&run(client, "paris", THREE, 20, &["london", "paris"].map(faults).join(",")), 300.0);
    }
}

/// `SEEDS=400` runs more of them.
#[test]
fn a_crash_among_stalling_relays_silences_no_turn_call() {
    for seed in 1..=std::env::var("SEEDS").map_or(46, |it| it.parse().unwrap()) {
        let text = format!(
            "seed = {seed}\nduration_s = 9\nfault = [{{ at_s = 6, kind = 'crash', target = 'london/0' }}]
            stall = [{{ of = 'relay', every_s = 1, longest_ms = 300 }}]
            world.sites = ['london', 'paris']\nworld.relays_per_site = 3\nworld.floating_addresses = 2
            world.relay_mbps = 1000\nworld.link_mbps = 1000
            [[calls]]\nname = 'all'\ncount = 12\nfrom = 'london'\nto = 'london'\nramp_s = 1\nclient = 'turn'"
        );
        let scenario = Scenario::parse(&text, Path::new("test"), Atlas::built_in()).unwrap();
        let (run, recordings) = meshline_sim::run(&scenario, Policy::default(), 1, &mut ());
        let gap = check::judge(&run, &recordings).get("gap_ms.max").unwrap().as_f64().unwrap_or(0.0);
        assert!(gap < 2_000.0, "calls fell silent for {gap} ms on seed {seed}");
    }
}
