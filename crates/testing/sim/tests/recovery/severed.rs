//! A relay loses other relays, while its callers still reach it.

use std::path::Path;

use check::{Report, Verdict};
use scenario::{Atlas, Scenario};

use crate::{figure, pinned};

/// Calls from London, some of them placed during the `faults`, which last from 4 s to the end.
fn run(relays: u8, faults: &[String]) -> Report {
    let faults: String = faults.iter().map(|it| format!("{{ at_s = 4, kind = 'sever', {it} }},")).collect();
    let text = format!(
        r#"seed = 1
        duration_s = 13
        world = {{ sites = ["london", "paris", "madrid"], relays_per_site = {relays}, relay_mbps = 200, link_mbps = 100 }}
        calls = [
            {{ name = "abroad", count = 12, from = "london", to = "madrid", ramp_s = 1, control_per_s = 1 }},
            {{ name = "local", count = 4, from = "london", to = "london", ramp_s = 1 }},
            {{ name = "later", count = 6, from = "london", to = "madrid", start_s = 8, ramp_s = 1 }},
        ]
        fault = [{faults}]"#
    );
    pinned::run(&Scenario::parse(&text, Path::new("severed"), Atlas::built_in()).unwrap())
}

fn assert_recovers(relays: u8, faults: &[String]) {
    let report = run(relays, faults);
    assert!(figure(&report, "gap_ms.max") < 1_000.0, "{relays} relays, {faults:?}: {report}");
    assert_eq!(figure(&report, "calls.admitted"), 22.0, "{relays} relays, {faults:?}: {report}");
    assert_eq!(figure(&report, "calls.dropped"), 0.0, "{report}");
    assert_eq!(report.promises.control, Verdict::Held, "{report}");
}

#[test]
fn callers_leave_a_relay_that_has_lost_all_the_others_in_either_direction() {
    for (relays, direction) in [(1, "both"), (2, "out"), (3, "both"), (6, "in")] {
        assert_recovers(relays, &[format!("target = 'london/0', direction = '{direction}'")]);
    }
}

#[test]
fn a_gateway_that_has_lost_the_other_sites_hands_its_packets_to_a_sibling() {
    assert_recovers(3, &["target = 'london/0', from = 'other-sites'".into()]);
}

/// Some of the six are gateways to Madrid, and some are not.
#[test]
fn any_relay_of_a_large_site_may_lose_its_siblings_or_half_of_all_relays() {
    for (index, from) in (0..6).flat_map(|index| [(index, "siblings"), (index, "half")]) {
        assert_recovers(6, &[format!("target = 'london/{index}', from = '{from}'")]);
    }
}

#[test]
fn callers_leave_a_site_that_has_lost_all_its_links() {
    assert_recovers(2, &[0, 1].map(|index| format!("target = 'london/{index}', from = 'other-sites'")));
}

/// The relay takes every edge for dead, and wins their WebRTC parties before it knows that the fault is its own.
#[test]
fn a_relay_that_is_cut_off_gives_up_the_webrtc_parties_that_it_has_won() {
    for (relays, target, from, direction) in [
        (2, "london/0", "relays", "in"),
        (3, "london/0", "relays", "in"),
        (6, "london/0", "siblings", "out"),
        (6, "london/1", "siblings", "both"),
    ] {
        let text = format!(
            r#"seed = 1
            duration_s = 14
            world = {{ sites = ["london", "paris", "madrid"], relays_per_site = {relays}, relay_mbps = 200, link_mbps = 200 }}
            calls = [{{ name = "all", count = 6, from = "london", to = "madrid", ramp_s = 1, client = "webrtc" }}]
            fault = [{{ at_s = 4, kind = "sever", target = "{target}", from = "{from}", direction = "{direction}" }}]"#
        );
        let report = pinned::run(&Scenario::parse(&text, Path::new("severed"), Atlas::built_in()).unwrap());
        assert!(figure(&report, "gap_ms.max") < 1_000.0, "{text}: {report}");
        assert_eq!(["admitted", "dropped"].map(|it| figure(&report, &format!("calls.{it}"))), [6.0, 0.0]);
    }
}

#[test]
fn webrtc_parties_do_not_wait_at_a_relay_that_has_lost_only_some_others() {
    crate::assert_media_flows_again(include_str!("webrtc-deaf-to-half.toml"));
    crate::assert_media_flows_again(include_str!("webrtc-severed-twice.toml"));
}
