//! A halved link whose ends have several gateways, of several lanes each.

use super::{figure, pinned};

#[test]
fn the_excess_leaves_a_halved_link_once_and_only_what_its_queue_dropped_is_replayed() {
    let report = pinned::run(&pinned::parse("full_links", include_str!("herd.toml")));
    let figures = ["faults.0.calls_hit", "faults.0.usable_share", "media.lost", "reroutes.repeated"];
    assert_eq!(figures.map(|key| figure(&report, key)), [400.0, 1.0, 0.0, 0.0], "{report}");
    assert!((200.0..280.0).contains(&figure(&report, "reroutes.total")), "{report}");

    let load =
        |to: &str| &report.timeline.loads.iter().find(|it| it.name == format!("london → {to}")).unwrap().mbps;
    let before = load("new-york")[(3_500.0 / report.timeline.step_ms) as usize];
    let burst = load("dublin").iter().zip(load("boston")).map(|(a, b)| a + b).fold(0.0, f64::max);
    // Replaying all that was unacknowledged made it over twice.
    assert!(burst < 1.7 * before, "{burst} Mbit/s went round, of {before}");
}
