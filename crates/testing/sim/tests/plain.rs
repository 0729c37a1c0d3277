//! Runs with no overlay.

use std::path::Path;

use check::Report;
use relay::Policy;
use scenario::{Atlas, Scenario};

fn run(fault: &str) -> Report {
    let text = format!(
        "duration_s = 8
        world = {{ sites = ['london', 'paris', 'new-york'], relays_per_site = 2, relay_mbps = 500, link_mbps = 500 }}
        calls = [
            {{ name = 'far', count = 30, from = 'london', to = 'new-york', video_share = 0.3, ramp_s = 1 }},
            {{ name = 'local', count = 10, from = 'paris', to = 'same-site', ramp_s = 1, mean_length_s = 4 }},
        ]
        fault = [{fault}]"
    );
    let scenario = Scenario::parse(&text, Path::new("plain"), Atlas::built_in()).unwrap();
    let (run, recordings) =
        meshline_sim::run(&Scenario { plain: true, ..scenario }, Policy::default(), 1, &mut ());
    check::judge(&run, &recordings)
}

#[test]
fn each_packet_crosses_the_direct_link_once() {
    let report = run("");
    assert_eq!((report.all.calls.usable_share, report.all.media.lost), (Some(1.0), 0), "{report}");
    assert!((1.0..1.1).contains(&report.overhead.site_bytes_per_payload_byte.unwrap()), "{report}");
    assert_eq!((report.overhead.probe_pps, report.exit_status()), (Some(0.0), 0), "{report}");
}

#[test]
fn a_call_is_silent_until_its_relay_or_link_is_back_and_the_others_hear_nothing_of_it() {
    for (fault, hit) in
        [("kind = 'crash', target = 'london/0'", 5..26), ("kind = 'cut', target = 'busiest'", 30..31)]
    {
        let report = run(&format!("{{ at_s = 3, for_s = 2, {fault} }}"));
        let fault = &report.faults[0];
        assert!(hit.contains(&fault.calls_hit), "{report}");
        assert_eq!([fault.usable_share, fault.bystanders_usable_share], [Some(0.0), Some(1.0)], "{report}");
        assert!(fault.gap_ms.p50 >= Some(2_000.0) && fault.gap_ms.max < Some(2_150.0), "{report}");
    }
}
