//! Packets that were delivered late, or dropped although they were in time.

use check::{Struck, Target};
use scenario::{Action, RelayHarm, RelayTarget};

use super::*;

/// Trunks that began behind a full queue took half of it for distance, and the path then grew slower still.
#[test]
fn nothing_is_delivered_late_when_trunks_or_calls_begin_behind_a_full_link() {
    let stories =
        [include_str!("back-behind-a-full-link.toml"), include_str!("joined-behind-a-full-link.toml")];
    for report in stories.map(run) {
        assert!(report.get("media.late_dropped").unwrap().as_u64().unwrap() > 100, "{report}");
        assert_eq!(report.promises.at_most_once, Verdict::Held, "{report}");
    }
}

/// Each of these seeds once delivered a late packet, as the links grew short again.
#[test]
fn a_call_that_begins_behind_a_full_link_which_then_grows_longer_gets_nothing_late() {
    let text = include_str!("joined-behind-a-full-link.toml");
    for seed in [2, 8, 132, 267] {
        let report = run(&text.replace("seed = 538", &format!("seed = {seed}")));
        assert_eq!(report.promises.at_most_once, Verdict::Held, "a packet was delivered late: {report}");
    }
}

/// A site's only relay died, which left a path of 341 ms. The error bounds of two new hops made it seem too slow.
#[test]
fn a_path_that_is_slow_but_in_time_carries_media() {
    let report = run(include_str!("doubted-on-a-slow-path.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A call was 70 ms old when a cut left it a path of 364 ms, and its receivers added an error bound of 50 ms to that.
#[test]
fn a_call_that_has_had_no_calm_is_heard_on_a_slow_path() {
    let report = run(include_str!("young-call-on-a-slow-path.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// The only way round took 395 ms and some jitter. Receivers kept 4 ms for an error that had long been under one.
#[test]
fn a_path_that_is_only_just_in_time_carries_media() {
    let report = run_with_half_the_last_miles(include_str!("path-of-395-ms.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A small relay's bursts gave a caller's trunk an error bound of 25 ms, which the call carried onto a path of 393.
#[test]
fn a_hop_that_wandered_at_first_adds_no_doubt_once_it_has_been_calm() {
    let report = run_with_half_the_last_miles(include_str!("key-frames-taken-for-a-queue.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A call's first queue-free interval came while its trunks counted their delays twice, and it kept those 20 ms on a
/// path of 380.
#[test]
fn a_first_calm_gives_way_to_hops_that_have_lost_their_doubts() {
    let report = run_with_half_the_last_miles(include_str!("first-calm-counted-twice.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
    assert_eq!(report.promises.at_most_once, Verdict::Held, "{report}");
}

/// Two young callers fled to an edge 157 ms away, and each took its own 25 ms for an error bound until its trunk had
/// been queue-free.
#[test]
fn a_caller_away_from_home_does_not_take_its_last_mile_for_a_queue() {
    let report = run(include_str!("last-mile-taken-for-a-queue.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
    assert_eq!(report.promises.at_most_once, Verdict::Held, "{report}");
}

/// A link grew longer and lossy, which looked like a queue, and its bundles then waited up to 27 ms to be filled.
#[test]
fn a_packet_that_is_only_just_in_time_waits_for_no_others() {
    let report = run_with_half_the_last_miles(include_str!("late-for-waiting-in-a-bundle.toml"));
    assert_eq!(report.promises.at_most_once, Verdict::Held, "{report}");
    // Only audio is bundled. On this seed, its video is left to a later test.
    assert!(report.get("audio_gap_ms.max").unwrap().as_f64().unwrap() < 1_000.0, "{report}");
    let text = include_str!("late-for-waiting-in-a-bundle.toml").replace("259839", "2");
    let report = run_with_half_the_last_miles(&text);
    assert_eq!(report.promises.at_most_once, Verdict::Held, "{report}");
}

/// The same world. About half of its seeds fail, and any change of timing changes which.
#[test]
#[should_panic(expected = "media flows again within a second")]
fn known_issue_media_flows_on_a_path_that_is_only_just_in_time() {
    let fails = |seed: &u32| {
        let text = include_str!("late-for-waiting-in-a-bundle.toml").replace("259839", &seed.to_string());
        let scenario = pinned::parse("found", &with_half_the_last_miles(&text));
        let (mut run, recordings) = meshline_sim::run(&scenario, Default::default(), 1, &mut ());
        // Its outage shows another bug, which `dark-site-far-from-the-next.toml` has. A second failure on record excuses that.
        let outage = run.faults.iter().find(|it| it.action.kind() == "outage").unwrap().clone();
        let relay = wire::RelayId::default();
        let action = Action::Relay(RelayTarget::Named(relay), RelayHarm::Lossy(0.0));
        run.faults.push(Struck { action, target: Target::Relay(relay), hit: Vec::new(), ..outage });
        check::judge(&run, &recordings).promises.recovery != Verdict::Held
    };
    let failed: Vec<_> = (1..=12).chain([259_839]).filter(fails).collect();
    assert!(failed.len() <= 9, "more seeds fail than a change of timing explains: {failed:?}");
    assert!(failed.is_empty(), "media flows again within a second: {failed:?}");
}

fn count(report: &Report, key: &str) -> u64 {
    report.get(key).unwrap().as_u64().unwrap()
}

/// A link that was never steady counted twice, and most packets that came in 222 ms were dropped as late.
#[test]
fn calls_on_a_long_link_with_jitter_are_admitted_and_heard() {
    let report = run(include_str!("jittery-link.toml"));
    assert_eq!([count(&report, "calls.admitted"), count(&report, "media.late_dropped")], [4, 0], "{report}");
}

/// Last miles count twice in a packet's age. Admission counted them once, and let calls in that were never heard.
#[test]
fn calls_over_slow_last_miles_are_heard_or_else_refused() {
    for (client, delay_ms, admitted) in
        [("library", 100, 0), ("library", 75, 4), ("webrtc", 90, 0), ("webrtc", 65, 4)]
    {
        let text =
            include_str!("slow-last-miles.toml").replace("delay_ms = 100", &format!("delay_ms = {delay_ms}"));
        let report = run(&format!("{text}client = \"{client}\"\n"));
        let counts = ["calls.admitted", "calls.refused", "media.lost"].map(|key| count(&report, key));
        assert_eq!(counts, [admitted, 4 - admitted, 0], "{client}, {delay_ms} ms: {report}");
    }
}

/// In each world a failure leaves only a path that is in time by less than its last miles take.
#[test]
#[should_panic(expected = "media did not flow again within a second")]
fn known_issue_a_path_that_is_in_time_by_less_than_its_last_miles_carries_nothing() {
    let reports = [
        include_str!("path-of-395-ms.toml"),
        include_str!("key-frames-taken-for-a-queue.toml"),
        include_str!("late-for-waiting-in-a-bundle.toml"),
        include_str!("first-calm-counted-twice.toml"),
        include_str!("admitted-to-be-unheard.toml"),
        include_str!("nearest-site-too-far.toml"),
        include_str!("replayed-to-a-far-refuge.toml"),
        include_str!("slow-link-taken-for-cut.toml"),
    ]
    .map(run);
    reports.iter().for_each(|report| assert_eq!(report.promises.at_most_once, Verdict::Held, "{report}"));
    let is_held = reports.iter().all(|report| report.promises.recovery == Verdict::Held);
    assert!(is_held, "media did not flow again within a second");
}
