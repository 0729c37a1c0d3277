//! Failures that are partial, slow or shared.

#[path = "../common/pinned.rs"]
mod pinned;

use check::Report;

fn figure(report: &Report, key: &str) -> f64 {
    report.get(key).unwrap().as_f64().unwrap()
}

/// With a throttle that did not back off there were 24,000 datagrams of link state a second.
#[test]
fn link_state_backs_off_while_late_hosts_make_news_without_end() {
    let report = pinned::run(&pinned::parse("recovery", include_str!("late-hosts.toml")));
    assert!(figure(&report, "overhead.link_state_pps") < 7_000.0, "{report}");
    assert_eq!(["admitted", "dropped"].map(|it| figure(&report, &format!("calls.{it}"))), [10.0, 0.0]);
}
