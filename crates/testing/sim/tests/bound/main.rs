//! Refusing is not the way out: an overloaded world admits most of what it possibly could.
//!
//! `cargo test -p meshline-sim --test bound -- --nocapture` prints the figures, and `BOUND_SEED` picks the seed.

mod ceiling;

use std::path::Path;

use ceiling::{call_rate, ceiling};
use check::Verdict;
use relay::Policy;
use scenario::{Atlas, Scenario};

/// Each world is full by then, and must then live through these.
const FAILURES: &str = r#"
[[fault]]
at_s = 9
kind = "cut"
target = "busiest"
for_s = 0.5

[[fault]]
at_s = 13
kind = "crash"
target = "busiest-edge"
"#;

fn load(name: &str) -> Scenario {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/bound/worlds/{name}.toml"));
    let text = format!("duration_s = 14.5\n{}{FAILURES}", std::fs::read_to_string(&path).unwrap());
    let mut scenario = Scenario::parse(&text, &path, Atlas::built_in()).unwrap();
    scenario.seed = std::env::var("BOUND_SEED").map_or(1, |seed| seed.parse().unwrap());
    scenario
}

fn admits(name: &str, least_share: f64) {
    let report = admits_and_recovers(name, &load(name), least_share);
    assert_eq!(report.promises.admission, Verdict::Held, "admitted calls are not degraded: {report}");
}

fn admits_and_recovers(name: &str, scenario: &Scenario, least_share: f64) -> check::Report {
    let (run, recordings) = meshline_sim::run(scenario, Policy::default(), 1, &mut ());
    let report = check::judge(&run, &recordings);
    let (mut offered, mut admitted) = (0.0, 0.0);
    for group in &scenario.groups {
        let calls = report.get(&format!("groups.{}.calls.peak_concurrent", group.name)).unwrap();
        admitted += calls.as_f64().unwrap() * call_rate(group);
        offered += f64::from(group.count) * call_rate(group);
    }
    let (ceiling, usable) = (ceiling(scenario), report.get("calls.usable_share").unwrap());
    println!(
        "| {name} | {offered:.0} | {ceiling:.1} | {admitted:.1} | {:.0}% | {usable} |",
        100.0 * admitted / ceiling
    );
    assert!(offered > ceiling * 1.2, "the world is not overloaded");
    assert!((least_share..=1.0).contains(&(admitted / ceiling)), "{report}");
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
    report
}

/// Of three ways from one site to another, with 90, 45 and 25 Mbit/s, the widest may fail.
#[test]
fn the_ceiling_of_a_world_that_can_be_worked_out_by_hand() {
    let mut scenario = load("three-ways");
    assert!((ceiling(&scenario) - 70.1).abs() < 1e-6);
    scenario.world.sites[0].relay_rate = wire::Rate::from_mbps(50.0);
    assert!((ceiling(&scenario) - 50.0).abs() < 1e-6);
}

macro_rules! worlds {
    ($($name:ident: $least_share:expr),*) => {$(
        #[test]
        fn $name() {
            admits(&stringify!($name).replace('_', "-"), $least_share);
        }
    )*};
}

worlds!(three_ways: 0.75, two_shores: 0.75, uneven_mesh: 0.75, weak_source: 0.75, weak_and_far: 0.75);
worlds!(audio_only: 0.75, many_small_relays: 0.75, weak_ends: 0.75, weak_hub: 0.75, weak_everywhere: 0.75);

/// This one falls short on most seeds, for reasons that the journal gives. It must at least get no worse.
#[test]
fn far_apart() {
    admits_and_recovers("far-apart", &load("far-apart"), 0.7);
}

#[test]
fn far_apart_degrades_no_call_on_its_own_seed() {
    admits("far-apart", 0.7);
}

/// Calls are admitted just before its crash, and each nudge has others.
#[test]
fn far_apart_degrades_no_call_however_it_is_nudged() {
    let play = |nudge| {
        let report = admits_and_recovers("far-apart", &meshline_sim::nudged(&load("far-apart"), nudge), 0.7);
        assert_eq!(
            report.promises.admission,
            Verdict::Held,
            "nudge {nudge} degrades admitted calls: {report}"
        );
    };
    std::thread::scope(|scope| {
        for first in 0..4 {
            scope.spawn(move || (first..12).step_by(4).for_each(play));
        }
    });
}

/// The crash does not count as hitting a call that the relay has yet to see. No replay of its first frames can be in time.
#[test]
fn a_call_that_begins_as_a_far_relay_dies_is_not_slowed() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/bound/worlds/young-calls.toml");
    let world = Scenario::parse(&std::fs::read_to_string(&path).unwrap(), &path, Atlas::built_in()).unwrap();
    let mut young = 0;
    for seed in 1..=8 {
        let (run, recordings) =
            meshline_sim::run(&Scenario { seed, ..world.clone() }, Policy::default(), 1, &mut ());
        let report = check::judge(&run, &recordings);
        for call in report.verdicts.iter().filter(|it| !it.is_hit) {
            assert!(call.is_usable, "seed {seed}, call {}: {report}", call.call);
            young += u32::from((3_850.0..4_000.0).contains(&call.from_ms));
        }
    }
    assert!(young >= 6, "only {young} calls began just before the crash");
}
