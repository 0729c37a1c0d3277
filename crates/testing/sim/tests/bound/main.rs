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

/// About one nudge in twenty shows the next test's bug, and any change of timing picks others. So that may spoil a few
/// runs, and nothing else may spoil any.
#[test]
fn far_apart_degrades_no_call_on_its_own_seed_but_seldom_one_that_began_at_the_crash() {
    let is_spoilt = |nudge| {
        let scenario = meshline_sim::nudged(&load("far-apart"), nudge);
        let report = admits_and_recovers("far-apart", &scenario, 0.7);
        if report.promises.admission == Verdict::Held {
            return false;
        }
        let crash_ms = scenario.faults[1].at.as_millis_f64();
        let young = report.verdicts.iter().filter(|it| (crash_ms - 200.0..=crash_ms).contains(&it.from_ms));
        let excuses = Vec::from_iter(young.map(|it| format!("admission: call {} (", it.call)));
        let is_known = |why: &String| {
            excuses.iter().any(|it| why.starts_with(it)) && why.ends_with("took 300 ms") && !why.contains(';')
        };
        assert!(
            matches!(&report.broken[..], [why] if is_known(why)),
            "admitted calls are degraded: {report}"
        );
        true
    };
    let spoilt: usize = std::thread::scope(|scope| {
        let quarter = |first| scope.spawn(move || (first..12).step_by(4).filter(|&it| is_spoilt(it)).count());
        [0, 1, 2, 3].map(quarter).into_iter().map(|it| it.join().unwrap()).sum()
    });
    assert!(spoilt <= 3, "calls that began at the crash were slowed in {spoilt} runs of 12");
}

/// About one seed in forty shows it. The search begins at one that does, to save time.
#[test]
#[should_panic(expected = "admitted calls are not degraded")]
fn known_issue_a_call_that_begins_as_an_edge_dies_is_not_slowed() {
    for seed in 64..240 {
        let scenario = Scenario { seed, ..load("far-apart") };
        let (run, recordings) = meshline_sim::run(&scenario, Policy::default(), 4, &mut ());
        let report = check::judge(&run, &recordings);
        assert_eq!(report.promises.admission, Verdict::Held, "admitted calls are not degraded: {report}");
    }
}
