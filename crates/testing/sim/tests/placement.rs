//! Calls between large sites whose edges are gateways of their link.

use check::{Report, Verdict};
use relay::Policy;
use scenario::{Atlas, Scenario};

/// WebRTC calls from London to Paris, which have so many `relays`. With 6 a wide link is a mesh, and with 18 it has crews.
fn run(relays: u8, on_gateways: bool, calls: u32, more: &str) -> Report {
    let text = format!(
        "seed = 1\nduration_s = 8\n[[calls]]\nname = 'all'\ncount = {calls}\nfrom = 'london'\nto = 'paris'\n\
         client = 'webrtc'\nramp_s = 4\non_gateways = {on_gateways}\n\
         [world]\nsites = ['london', 'paris', 'frankfurt', 'milan', 'madrid', 'dublin']\nrelays_per_site = 1\n\
         relay_mbps = 1000\nlink_mbps = 2000\n\
         site = [{{ name = 'london', relays = {relays} }}, {{ name = 'paris', relays = {relays} }}]\n{more}"
    );
    play(&text)
}

fn play(text: &str) -> Report {
    let scenario = Scenario::parse(text, "placement.toml".as_ref(), Atlas::built_in()).unwrap();
    let (run, recordings) = meshline_sim::run(&scenario, Policy::default(), 1, &mut ());
    check::judge(&run, &recordings)
}

fn figure(report: &Report, key: &str) -> f64 {
    report.get(key).unwrap().as_f64().unwrap()
}

/// How many relays a call crosses, by the calls that a fault of each hits. The faults change only wall clocks.
#[test]
fn a_call_crosses_two_relays_in_a_mesh_or_if_it_is_placed_and_otherwise_more() {
    let fault = |site, index| {
        format!("[[fault]]\nat_s = 7\nkind = 'clock'\noffset_s = 1\ntarget = '{site}/{index}'\n")
    };
    let crossed = |relays, on_gateways| {
        let faults = String::from_iter((0..relays).flat_map(|it| [fault("london", it), fault("paris", it)]));
        let report = run(relays, on_gateways, 20, &faults);
        (0..2 * relays).map(|it| figure(&report, &format!("faults.{it}.calls_hit"))).sum::<f64>() / 20.0
    };
    assert_eq!([crossed(6, false), crossed(18, true)], [2.0; 2]);
    assert!(crossed(18, false) > 2.5);
}

#[test]
fn calls_outlive_an_edge_that_is_also_their_gateway() {
    for relays in [6, 18] {
        let report = run(relays, true, 60, "[[fault]]\nat_s = 6\nkind = 'crash'\ntarget = 'busiest-edge'");
        assert!(figure(&report, "faults.0.calls_hit") >= 5.0, "{report}");
        assert_eq!(figure(&report, "calls.usable_share"), 1.0, "{report}");
        assert_eq!([report.promises.recovery, report.promises.at_most_once], [Verdict::Held; 2], "{report}");
    }
}

/// Two gateways in twelve carry the link, and have time for about 200 of these calls.
#[test]
#[should_panic(expected = "admitted calls suffer")]
fn known_issue_a_rush_of_calls_overloads_a_links_few_gateways() {
    let report = play(
        "duration_s = 5\n[world]\nsites = ['london', 'paris']\nrelays_per_site = 12\nrelay_mbps = 25000\n\
         link_mbps = 2000\nhost_scale = 0.06\n[[calls]]\nname = 'all'\ncount = 300\nfrom = 'london'\nto = 'paris'\n\
         client = 'webrtc'\nvideo_share = 0.25\nramp_s = 1.5",
    );
    assert_eq!(report.promises.admission, Verdict::Held, "admitted calls suffer: {report}");
}
