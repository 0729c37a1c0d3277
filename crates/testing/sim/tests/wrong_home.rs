//! Whole runs in which the backend is wrong about where the parties are.

use std::path::Path;

use check::Report;
use relay::Policy;
use scenario::{Atlas, Scenario};

const SCENARIO: &str = r#"
duration_s = 8
calls = [
  { name = "right", count = 12, from = "london", to = "new-york", ramp_s = 1, video_share = 0.5 },
  { name = "wrong", count = 12, from = "london", to = "new-york", ramp_s = 1, video_share = 0.5, guessed_from = "madrid", guessed_to = "chicago" },
]
[world]
sites = ["london", "madrid", "new-york", "chicago"]
relays_per_site = 3
relay_mbps = 200
link_mbps = 200
"#;

fn run(text: &str) -> Report {
    let scenario = Scenario::parse(text, Path::new("test"), Atlas::built_in()).unwrap();
    let (run, recordings) = meshline_sim::run(&scenario, Policy::default(), 1, &mut ());
    check::judge(&run, &recordings)
}

#[test]
fn a_wrong_guess_of_both_homes_adds_no_delay() {
    let report = run(SCENARIO);
    let [right, wrong] = ["right", "wrong"].map(|group| &report.groups[group]);
    assert_eq!((wrong.calls.admitted, wrong.media.lost), (12, 0));
    assert!(wrong.delay_ms.p99.unwrap() < right.delay_ms.p99.unwrap() + 2.0, "{:?}", wrong.delay_ms);
}

#[test]
fn such_a_call_outlives_its_edge_and_its_site_and_owes_nothing_to_the_guessed_one() {
    let faults = [
        ("kind = 'crash', target = 'london/0'", 200.0),
        ("kind = 'outage', target = 'london'", 1_000.0),
        ("kind = 'outage', target = 'madrid'", 100.0),
        ("kind = 'cut', target = ['london', 'madrid']", 100.0),
    ];
    for (fault, limit) in faults {
        let report = run(&format!("fault = [{{ at_s = 4, {fault} }}]{SCENARIO}"));
        let gap = report.groups["wrong"].gap_ms.max.unwrap();
        assert!(gap < limit, "{fault}: {gap}");
    }
}
