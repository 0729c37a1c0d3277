//! The model of a real lane: what it can carry, what its socket holds, and the fault that starves it.

use check::Report;
use relay::Policy;
use scenario::{Atlas, Scenario};

/// One relay with a tenth of a real one's speed is offered so many calls, and meets the `faults`.
fn run(calls: u32, faults: &str) -> Report {
    let text = format!(
        "duration_s = 9\nfault = [{faults}]\n[world]\nsites = ['london']\nrelays_per_site = 1\nlanes = 1\n\
         relay_mbps = 25000\nlink_mbps = 25000\nhost_scale = 0.1\n\
         [[calls]]\nname = 'local'\ncount = {calls}\nfrom = 'london'\nto = 'london'\nramp_s = 4"
    );
    let scenario = Scenario::parse(&text, "real-lanes.toml".as_ref(), Atlas::built_in()).unwrap();
    let (run, recordings) = meshline_sim::run(&scenario, Policy::default(), 1, &mut ());
    check::judge(&run, &recordings)
}

/// A real lane is full with about 1,000 calls between its own callers.
#[test]
fn it_fills_at_about_a_tenth_of_a_real_lanes_load() {
    let calls = run(150, "").all.calls;
    assert!((60..=110).contains(&calls.peak_concurrent) && calls.refused > 0, "{calls:?}");
}

#[test]
fn a_starved_lane_loses_packets_only_if_it_is_left_less_than_it_needs() {
    let lost = |ration| {
        let fault = format!("{{ at_s = 5, kind = 'starve', target = 'london/0', {ration}, for_s = 2 }}");
        run(40, &fault).all.media.loss_percent
    };
    assert_eq!([lost("load_share = 1.5"), lost("core_share = 0.6")], [0.0; 2]);
    // Bundled audio needs little more than half of the time.
    assert!(lost("load_share = 0.25") > 5.0 && lost("core_share = 0.1") > 5.0);
}
