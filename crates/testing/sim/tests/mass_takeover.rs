//! An edge fails whose WebRTC parties will take most of its three siblings' time. The site falls behind, and catches up.

use check::Report;
use relay::Policy;
use scenario::{Atlas, Scenario};

/// The siblings are down while the `calls` join, so the first relay has them all. Then it meets the `fault`, and
/// each of them that of the `siblings`, if any.
fn run(calls: u32, fault: &str, siblings: Option<&str>) -> Report {
    let absent =
        (1..4).map(|it| format!("{{ at_s = 0, kind = 'crash', target = 'london/{it}', for_s = 4.5 }},"));
    let harms = siblings.iter().flat_map(|harm| {
        (1..4).map(move |it| format!("{{ at_s = 12.999, target = 'london/{it}', {harm} }},"))
    });
    let text = format!(
        "duration_s = 17\nfault = [{} {} {{ at_s = 13, target = 'london/0', {fault} }}]\n\
         [world]\nsites = ['london', 'paris', 'madrid']\nrelays_per_site = 2\nrelay_mbps = 10000\nlink_mbps = 10000\n\
         host_scale = 0.1\nsite = [{{ name = 'london', relays = 4, lanes = [8, 1, 1, 1] }}]\n\
         [[calls]]\nname = 'local'\ncount = {calls}\nfrom = 'london'\nto = 'london'\nclient = 'webrtc'\n\
         start_s = 1\nramp_s = 3",
        absent.collect::<String>(),
        harms.collect::<String>()
    );
    let scenario = Scenario::parse(&text, "mass-takeover.toml".as_ref(), Atlas::built_in()).unwrap();
    let policy = Policy { most_busy: f64::INFINITY, ..Policy::default() };
    let (run, recordings) = meshline_sim::run(&scenario, policy, 1, &mut ());
    let report = check::judge(&run, &recordings);
    assert_eq!(report.faults.last().unwrap().calls_hit as u32, calls, "{report}");
    assert!(report.broken.is_empty() && report.all.media.webrtc_repeats == 0, "{report}");
    report
}

/// Their media alone takes two thirds of each sibling's time.
#[test]
fn its_calls_stay_usable_when_it_dies() {
    let report = run(220, "kind = 'crash'", None);
    assert!(report.faults[3].usable_share >= Some(0.99), "{report}");
    assert_eq!(report.access.needless_edge_changes, 0, "{report}");
}

#[test]
fn they_stay_usable_when_it_only_stalls_and_is_back_in_the_middle_of_the_takeover() {
    let report = run(180, "kind = 'pause', for_s = 0.12", None);
    assert!(report.faults[3].usable_share >= Some(0.99), "{report}");
}

#[test]
fn they_are_heard_within_the_second_though_the_siblings_are_starved_just_then() {
    let report = run(200, "kind = 'crash'", Some("kind = 'starve', core_share = 0.3, for_s = 0.35"));
    assert!(report.all.gap_ms.max < Some(1_000.0), "{report}");
}
