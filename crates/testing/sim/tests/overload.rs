//! A lane that is short of time makes less work, sheds load in order, and is well again when the shortage ends.

#[path = "common/pinned.rs"]
mod pinned;

use check::Report;
use relay::Policy;
use scenario::{Atlas, Scenario};

const CLIENTS: [&str; 2] = ["library", "webrtc"];

/// More calls than a relay admits, and as many as keep it about 85% busy if a quarter have video.
const TOO_MANY: u32 = 130;
const WITH_VIDEO: u32 = 48;

/// A relay of a tenth of a real one's speed is offered so many `calls`, and then meets the `fault`.
fn run(calls: u32, client: &str, video_share: f64, fault: &str) -> Report {
    let text = format!(
        "duration_s = 18\n[world]\nsites = ['london']\nrelays_per_site = 1\nlanes = 1\n\
         relay_mbps = 25000\nlink_mbps = 25000\nhost_scale = 0.1\n\
         [[calls]]\nname = 'main'\ncount = {calls}\nfrom = 'london'\nto = 'london'\nramp_s = 7\n\
         client = '{client}'\nvideo_share = {video_share}\n\
         [[fault]]\nat_s = 9\ntarget = 'london/0'\n{}",
        fault.replace(", ", "\n")
    );
    let scenario = Scenario::parse(&text, "overload.toml".as_ref(), Atlas::built_in()).unwrap();
    let (run, recordings) = meshline_sim::run(&scenario, Policy::default(), 1, &mut ());
    check::judge(&run, &recordings)
}

/// The percentage lost in each step of the timeline, from so many seconds on.
fn loss(report: &Report, from: f64) -> Vec<f64> {
    let step = report.get("timeline.step_ms").unwrap().as_f64().unwrap() / 1e3;
    let steps = report.get("timeline.loss_percent").unwrap().as_array().unwrap().clone();
    let wanted = steps.iter().skip((from / step).round() as usize);
    wanted.filter_map(|it| it.as_f64()).collect()
}

#[track_caller]
fn assert_clean_from(report: &Report, seconds: f64) {
    let loss = loss(report, seconds);
    assert!(loss.len() > 10 && loss.iter().all(|&percent| percent < 0.1), "{loss:?}\n{report}");
}

#[test]
fn at_twice_the_work_whole_calls_give_way_and_the_rest_stay_usable() {
    for client in CLIENTS {
        let report = run(TOO_MANY, client, 0.0, "kind = 'starve', load_share = 0.5, for_s = 5");
        assert!(report.all.calls.usable_share >= Some(0.35), "{client}: {report}");
        assert_eq!(report.all.calls.dropped, 0);
        assert_clean_from(&report, 15.0);
    }
}

/// Callers of the library make up for a third more work by bundling their audio, so they are also given half more.
#[test]
fn at_a_third_more_work_video_gives_way_and_audio_stays_usable() {
    for (client, share, must_shed) in
        [("library", 0.769, false), ("library", 0.667, true), ("webrtc", 0.769, true)]
    {
        let report =
            run(WITH_VIDEO, client, 0.25, &format!("kind = 'starve', load_share = {share}, for_s = 5"));
        assert!(
            report.all.calls.usable_share < Some(1.0) || !must_shed,
            "{client} had time enough: {report}"
        );
        assert!(report.all.calls.audio_usable_share >= Some(0.95), "{client}: {report}");
        assert_clean_from(&report, 15.0);
    }
}

/// Rented cores do that, with no fault.
#[test]
fn a_full_relay_keeps_its_calls_usable_while_its_core_slows_by_a_third() {
    for (client, video_share) in [("webrtc", 0.0), ("webrtc", 0.25), ("library", 0.25)] {
        let report = run(TOO_MANY, client, video_share, "kind = 'starve', core_share = 0.667, for_s = 3");
        assert!(
            report.all.calls.refused > 0 && report.all.calls.usable_share >= Some(0.99),
            "{client}: {report}"
        );
    }
}

#[test]
fn a_full_relay_is_clean_a_second_after_any_pause_or_theft() {
    let faults = [
        ("kind = 'pause', for_s = 0.15", 10.2),
        ("kind = 'pause', for_s = 3", 13.0),
        ("kind = 'starve', core_share = 0.1, for_s = 5", 15.0),
    ];
    for (client, (fault, clean)) in CLIENTS.into_iter().flat_map(|client| faults.map(|fault| (client, fault)))
    {
        println!("{client}: {fault}");
        assert_clean_from(&run(TOO_MANY, client, 0.0, fault), clean);
    }
}

#[test]
fn a_hiccup_at_one_of_two_full_relays_starts_no_collapse() {
    let text = include_str!("../../../../scenarios/hiccup-lone-relays.toml");
    let scenario = Scenario::parse(text, "hiccup-lone-relays.toml".as_ref(), Atlas::built_in()).unwrap();
    let (run, recordings) = meshline_sim::run(&scenario, Policy::default(), 1, &mut ());
    assert_clean_from(&check::judge(&run, &recordings), 12.2);
}

/// Two such relays, each the only one of its site, are full of calls between these `ends` when they meet the `faults`.
fn run_two(ends: &[[&str; 2]], faults: &str) -> Report {
    pinned::run(&two_relays(ends, faults))
}

fn two_relays(ends: &[[&str; 2]], faults: &str) -> Scenario {
    let group = |[from, to]: &[&str; 2]| {
        let count = 200 / ends.len();
        format!("[[calls]]\nname = '{from}'\ncount = {count}\nfrom = '{from}'\nto = '{to}'\nramp_s = 6\n")
    };
    let text = format!(
        "duration_s = 11\nfault = [{faults}]\n\
         [world]\nsites = ['london', 'paris']\nrelays_per_site = 1\nlanes = 1\n\
         relay_mbps = 25000\nlink_mbps = 25000\nhost_scale = 0.1\n{}",
        ends.iter().map(group).collect::<String>()
    );
    Scenario::parse(&text, "overload.toml".as_ref(), Atlas::built_in()).unwrap()
}

fn figure(report: &Report, key: &str) -> f64 {
    report.get(key).unwrap().as_f64().unwrap()
}

#[test]
fn callers_that_a_starved_relay_suspends_are_heard_at_its_neighbour_within_half_a_second() {
    let theft = "{ at_s = 7, target = 'london/0', kind = 'starve', core_share = 0.25, for_s = 3 }";
    let report = run_two(&[["london", "paris"]], theft);
    assert!(report.all.calls.refused > 0 && figure(&report, "audio_gap_ms.max") < 500.0, "{report}");
}

/// Its core has slowed a little since it admitted its calls, as real ones do.
#[test]
fn a_full_relay_takes_over_from_its_paused_neighbour_unheard() {
    let faults = "{ at_s = 6.7, target = 'paris/0', kind = 'starve', core_share = 0.85, for_s = 4 }, \
                  { at_s = 7, target = 'london/0', kind = 'pause', for_s = 3 }";
    let report = run_two(&[["london", "paris"]], faults);
    assert!(report.all.calls.refused > 0 && report.all.calls.usable_share >= Some(0.95), "{report}");
}

/// London goes dark. Since Paris admitted its calls, it has been left only this share of its core.
fn beside_a_dark_site_with(core_share: f64) -> impl Iterator<Item = Report> {
    let faults = format!(
        "{{ at_s = 6.7, target = 'paris/0', kind = 'starve', core_share = {core_share}, for_s = 4 }}, \
         {{ at_s = 7, target = 'london', kind = 'outage' }}"
    );
    let worlds = pinned::nudges(two_relays(&[["london"; 2], ["paris"; 2]], &faults));
    worlds.map(|world| pinned::run(&world)).inspect(|it| assert!(it.all.calls.refused > 0, "{it}"))
}

/// With one queue for guests and all, hardly one of its own calls stays usable, in any run.
#[test]
fn a_neighbour_that_falls_behind_reads_its_own_callers_before_a_dark_sites() {
    let is_spared = |report: &Report| figure(report, "groups.paris.calls.usable_share") >= 0.8;
    pinned::fails_at_most(1, 3, beside_a_dark_site_with(0.55).map(|it| pinned::outcome(is_spared(&it), it)));
}

/// Paris must bundle its calls. A run is good if all its own stay usable, and no call has a gap of a second.
fn beside_a_dark_site() -> impl Iterator<Item = pinned::Outcome> {
    beside_a_dark_site_with(0.6).map(|report| {
        let is_spared = figure(&report, "groups.paris.calls.usable_share") == 1.0;
        pinned::outcome(is_spared && figure(&report, "audio_gap_ms.max") < 1_000.0, report)
    })
}

/// About four runs in ten are good. With one queue for guests and all, one in ten is.
#[test]
fn a_dark_sites_callers_leave_no_gap_in_the_calls_of_a_neighbour_that_has_no_time_to_spare() {
    pinned::fails_at_most(15, 18, beside_a_dark_site());
}

#[test]
#[should_panic(expected = "a neighbour's calls were heard to suffer")]
fn known_issue_a_dark_sites_callers_often_leave_a_gap_at_that_neighbour() {
    for outcome in beside_a_dark_site().take(20) {
        outcome.unwrap_or_else(|report| panic!("a neighbour's calls were heard to suffer: {report}"));
    }
}

/// Brussels has calls of its own that can't leave, so its overload lasts.
#[test]
fn calls_leave_a_site_that_has_no_time_to_pass_them_on() {
    let text = "duration_s = 20\n\
        calls = [{ name = 'through', count = 20, from = 'london', to = 'paris', ramp_s = 2 },\n\
          { name = 'local', count = 30, from = 'brussels', to = 'brussels', client = 'webrtc', start_s = 2.5, ramp_s = 2 }]\n\
        fault = [{ at_s = 8, target = 'brussels/0', for_s = 10, kind = 'starve', load_share = 0.4 }]\n\
        [world]\nsites = ['london', 'paris', 'brussels', 'amsterdam']\nrelays_per_site = 2\nlanes = 1\n\
        relay_mbps = 2000\nlink_mbps = 1000\nhost_scale = 0.1\n\
        link = [{ between = ['london', 'paris'], mbps = 0 }]\nsite = [{ name = 'brussels', relays = 1 }]";
    let scenario = Scenario::parse(text, "overload.toml".as_ref(), Atlas::built_in()).unwrap();
    let (run, recordings) = meshline_sim::run(&scenario, Policy::default(), 1, &mut ());
    let report = check::judge(&run, &recordings);
    assert_eq!(figure(&report, "groups.through.calls.admitted"), 20.0);
    assert!(figure(&report, "groups.through.audio_gap_ms.max") < 1_000.0, "{report}");
}

#[test]
fn the_callers_of_a_full_site_do_not_hear_its_outage() {
    let text = "duration_s = 10\n\
        calls = [{ name = 'london', count = 110, from = 'london', to = 'london', ramp_s = 6 },\n\
          { name = 'paris', count = 110, from = 'paris', to = 'paris', ramp_s = 6 }]\n\
        fault = [{ at_s = 8, target = 'london', kind = 'outage' }]\n\
        [world]\nsites = ['london', 'paris']\nrelays_per_site = 2\nlanes = 1\n\
        relay_mbps = 25000\nlink_mbps = 25000\nhost_scale = 0.1";
    let scenario = Scenario::parse(text, "overload.toml".as_ref(), Atlas::built_in()).unwrap();
    let (run, recordings) = meshline_sim::run(&scenario, Policy::default(), 1, &mut ());
    let report = check::judge(&run, &recordings);
    assert!(figure(&report, "groups.london.audio_gap_ms.max") < 1_000.0, "{report}");
    assert!(
        figure(&report, "groups.london.calls.usable_share") >= 0.99,
        "the calls that were hit stay usable"
    );
}

/// Paris had no time for London's parties, and suspended them all for good.
#[test]
fn a_full_lone_relay_has_time_for_the_webrtc_calls_of_its_lone_neighbour() {
    let mut world =
        two_relays(&[["london"; 2], ["paris"; 2]], "{ at_s = 8, target = 'london', kind = 'outage' }");
    world.groups.iter_mut().for_each(|group| group.client = scenario::Client::Webrtc);
    let report = pinned::run(&world);
    assert!(report.all.calls.refused > 0 && report.all.calls.admitted >= 60, "{report}");
    assert!(report.broken.is_empty() && figure(&report, "gap_ms.max") < 400.0, "{report}");
    assert_eq!(figure(&report, "groups.paris.calls.usable_share"), 1.0, "{report}");
    assert!(figure(&report, "groups.london.gap_ms.p50") < 200.0, "{report}");
}

/// Suspended callers sent media again whenever their edge wrote to them, which kept it swamped.
#[test]
fn messages_flow_while_most_calls_are_suspended() {
    for seed in 1..=3 {
        let text = format!(
            "seed = {seed}\nduration_s = 30\n\
            calls = [{{ name = 'main', count = 30, from = 'london', to = 'london', ramp_s = 2, control_per_s = 0.2 }}]\n\
            fault = [{{ at_s = 5, target = 'london/0', kind = 'starve', load_share = 0.15, for_s = 20 }}]\n\
            [world]\nsites = ['london']\nrelays_per_site = 1\nlanes = 1\n\
            relay_mbps = 25000\nlink_mbps = 25000\nhost_scale = 0.1"
        );
        let scenario = Scenario::parse(&text, "overload.toml".as_ref(), Atlas::built_in()).unwrap();
        let (run, recordings) = meshline_sim::run(&scenario, Policy::default(), 1, &mut ());
        let report = check::judge(&run, &recordings);
        assert!(figure(&report, "media.loss_percent") > 30.0 && figure(&report, "control.offered") > 300.0);
        assert_eq!(figure(&report, "control.acked_share"), 1.0);
        assert!(figure(&report, "control.ack_ms.p99") < 4_000.0, "{report}");
    }
}
