//! Hosts that are short of cores. What suspicion adds to their work must not feed on itself.

#[path = "../common/pinned.rs"]
mod pinned;

use std::path::Path;

use check::{Report, Verdict};
use relay::Policy;
use scenario::{Atlas, Scenario};

/// The busiest edge dies, and each relay has this `share` of a core.
fn lose_an_edge(share: f64) -> Report {
    lose_an_edge_with(share, "", 1)
}

/// The relays admit all that comes before it, so that what they do when overloaded can be seen.
fn lose_an_edge_with(share: f64, more_calls: &str, seed: u64) -> Report {
    let policy = Policy { most_busy: 10.0, ..Policy::default() };
    let (run, recordings) = meshline_sim::run(&scenario(share, more_calls, seed), policy, 1, &mut ());
    check::judge(&run, &recordings)
}

fn scenario(share: f64, more_calls: &str, seed: u64) -> Scenario {
    let world =
        include_str!("three-sites.toml").replace("[world]", &format!("[world]\ncore_share = {share}"));
    let text = format!(
        "seed = {seed}\n{world}\n{more_calls}\n[[fault]]\nat_s = 8\nkind = 'crash'\ntarget = 'busiest-edge'\nfor_s = 3"
    );
    let name = format!("three-sites-at-{share}.toml");
    Scenario::parse(&text, Path::new(&name), Atlas::built_in()).unwrap()
}

fn figure(report: &Report, key: &str) -> f64 {
    report.get(key).unwrap().as_f64().unwrap()
}

#[test]
fn a_failure_that_the_survivors_have_just_enough_time_for_goes_unheard() {
    for report in [0.08, 0.068].map(lose_an_edge) {
        assert_eq!(figure(&report, "calls.usable_share"), 1.0, "{report}");
        assert_eq!(figure(&report, "reroutes.total"), 0.0, "{report}");
    }
}

#[test]
fn one_that_they_have_not_costs_some_video_and_no_audio() {
    (1..=2).for_each(costs_some_video_and_no_audio);
}

fn costs_some_video_and_no_audio(seed: u64) {
    // Bundling their audio would save enough, so the relays also lose a fifth of their time.
    let starve = |relay: String| {
        format!("[[fault]]\nat_s = 8.1\nkind = 'starve'\ntarget = '{relay}'\ncore_share = 0.8\nfor_s = 2.8\n")
    };
    let relays =
        ["london", "new-york"].into_iter().flat_map(|site| (0..3).map(move |it| format!("{site}/{it}")));
    let report = lose_an_edge_with(0.068, &relays.map(starve).collect::<String>(), seed);
    assert!(figure(&report, "groups.video.media.lost") > 0.0, "they had time enough: {report}");
    assert!(figure(&report, "gap_ms.max") < 300.0, "{report}");
    assert_eq!(report.promises.at_most_once, Verdict::Held, "{report}");
    assert_eq!(figure(&report, "groups.audio.calls.usable_share"), 1.0, "audio is not degraded: {report}");
}

#[test]
fn calls_are_refused_as_soon_as_an_admitted_one_goes_without_video() {
    let late =
        "[[calls]]\nname = 'late'\ncount = 8\nfrom = 'london'\nto = 'new-york'\nstart_s = 9.2\nramp_s = 0.2";
    let report = lose_an_edge_with(0.054, late, 1);
    assert!(figure(&report, "groups.video.media.lost") > 0.0, "they had time enough: {report}");
    assert!(figure(&report, "groups.late.calls.refused") > 0.0, "{report}");
}

/// The calls that are offered would fit on three relays, but not on two.
fn admits_what_two_relays_can_carry(seed: u64) {
    let late =
        "[[calls]]\nname = 'late'\ncount = 8\nfrom = 'london'\nto = 'new-york'\nstart_s = 9.2\nramp_s = 0.2";
    let report = pinned::run(&scenario(0.06, late, seed));
    assert!(figure(&report, "calls.admitted") >= 65.0, "{report}");
    assert_eq!(report.promises.admission, Verdict::Held, "an admitted call was degraded: {report}");
}

#[test]
fn relays_keep_the_time_to_take_over_from_a_sibling_and_refuse_the_rest() {
    (1..=8).for_each(admits_what_two_relays_can_carry);
}

/// The hosts have under half of the time that their calls need, as if they had grown slower since admitting them.
#[test]
#[should_panic(expected = "admitted calls suffer")]
fn known_issue_an_overloaded_host_stays_overloaded() {
    let report = lose_an_edge(0.03);
    assert_eq!(report.broken, [""; 0], "admitted calls suffer: {report}");
}
