//! A new directory spreads over narrow, lossy links that are nearly full of calls, and no call feels it.

use std::path::Path;

use meshline_sim::Sample;
use meshline_sim::publication::{Publication, Spreading, run};
use relay::Policy;
use scenario::{Atlas, Scenario};
use wire::{Directory, Span};

/// The calls take most of what may be reserved, so the directory has only what is left.
const WORLD: &str = r#"
seed = 1
duration_s = 20
calls = [{ name = "all", count = 24, from = "any", to = "any", video_share = 0.5, ramp_s = 2 }]
[world]
sites = ["london", "new-york", "tokyo", "sydney"]
relays_per_site = 3
relay_mbps = 100
link_mbps = 12
loss_percent = 0.5
"#;

/// As long as the directory of 8,400 relays, with a line for each of them that changes when this fleet's entries do.
fn padded(directory: &Directory) -> String {
    let port = directory.sites.values().find_map(|site| site.relays[&0].tcp_port);
    let line =
        |n| format!("{port:?} {}\n", [1, 2, 3].map(|k| format!("{:x}", wire::mix(n, k))).concat().repeat(4));
    (0..9_400).map(line).chain(directory.relays().map(|relay| format!("{relay:?}\n"))).collect()
}

fn spread(is_rewrite: bool, faults: &str) -> (check::Report, Spreading) {
    let scenario = Scenario::parse(&[WORLD, faults].concat(), Path::new("test"), Atlas::built_in()).unwrap();
    let publication = Publication { at: Span::from_secs(5), is_rewrite, text: padded };
    let (run, recordings, spreading) =
        run(&scenario, Sample::of(&scenario, None), &publication, (Policy::default(), 2), &mut ());
    (check::judge(&run, &recordings), spreading)
}

#[test]
fn a_small_change_costs_a_hundredth_of_the_directory_and_a_whole_new_one_delays_no_call() {
    let (usual, small) = spread(false, "");
    assert!(small.bytes > 1_800_000 && small.mean_sent_bytes < 18_000, "{small:?}");
    assert!(small.all_s.is_some_and(|seconds| seconds < 4.0), "{small:?}");

    let (burdened, whole) = spread(true, "");
    assert!(whole.mean_sent_bytes > 1_500_000 && whole.all_s.is_some(), "{whole:?}");
    assert_eq!([usual.all.calls.usable_share, burdened.all.calls.usable_share], [Some(1.0); 2], "{burdened}");
    let [usual, burdened] = [usual, burdened].map(|report| report.all.delay_ms.p99.unwrap());
    assert!(burdened < usual + 10.0, "{burdened} ms against {usual}");
}

#[test]
fn it_goes_round_a_cut_link_and_reaches_a_site_that_was_dark() {
    let faults = r#"
        [[fault]]
        at_s = 4
        kind = "cut"
        target = ["london", "new-york"]
        [[fault]]
        at_s = 4
        kind = "outage"
        target = "sydney"
        for_s = 6
    "#;
    // Sydney returns 5 s after the publication.
    let (_, spreading) = spread(false, faults);
    assert!(spreading.all_s.is_some_and(|seconds| (5.0..9.0).contains(&seconds)), "{spreading:?}");
}

#[test]
fn a_scenarios_commands_reach_each_relay_as_soon_as_it_can_be_reached() {
    let faults = r#"fault = [
        { at_s = 3, kind = "deny" },
        { at_s = 7, kind = "isolate", target = "sydney/2", for_s = 5 },
        { at_s = 8, kind = "publish" },
    ]"#;
    let scenario = Scenario::parse(&[faults, WORLD].concat(), Path::new("test"), Atlas::built_in()).unwrap();
    let (run, _) = meshline_sim::run(&scenario, Policy::default(), 2, &mut ());
    let seconds = |line: &String| line.split_once("in force after ")?.1.strip_suffix(" s.")?.parse().ok();
    let times: Vec<f64> = run.modelled.iter().filter_map(seconds).collect();
    assert!(
        run.invalid.is_empty() && matches!(times[..], [0.3..2.0, 4.0..8.0]),
        "{:?}",
        (run.invalid, run.modelled)
    );
}
