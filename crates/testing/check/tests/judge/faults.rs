//! Faults: their windows, what they excuse, and the time that is left out.

use meshline_check::{Report, Verdict};
use serde_json::json;

use crate::play::*;

const CRASH: &str = "kind = 'crash', target = 'london/1'";
const CUT: &str = "kind = 'cut', target = ['london', 'new-york'], for_s = 2";

/// The report of one call that loses what it sends in `silence`, and that all these faults hit.
fn struck(faults: &[(u64, &str)], silence: std::ops::Range<u64>) -> Report {
    let mut play = Play::new();
    play.call(lost_in(silence));
    for (start, line) in faults {
        play.strike(*start, line, &[0]);
    }
    play.report()
}

#[test]
fn a_fault_is_judged_by_the_calls_that_it_hit_and_the_rest_are_bystanders() {
    let mut play = Play::new();
    play.call(lost_in(5_000..5_060));
    play.call(lost_in(5_000..5_240));
    play.call(prompt);
    play.call(prompt)[0].hung_up(at(4_000));
    play.call(lost_in(9_500..9_700));
    play.call(lost_in(10_500..10_700));
    play.strike(5_000, CUT, &[0, 1]);
    let report = play.report();
    let fault = &report.faults[0];
    assert_eq!((fault.kind, &fault.target, fault.calls_hit), ("cut", &json!(["london", "new-york"]), 2));
    assert_eq!([fault.gap_ms.p50, fault.gap_ms.max, fault.lost_per_call.max], [80.0, 260.0, 12.0].map(Some));
    assert_eq!([fault.usable_share, fault.bystanders_usable_share], [Some(0.5), Some(2.0 / 3.0)]);
    assert_eq!([fault.worst_calls[0].call, fault.worst_bystanders[0].call], [1, 4]);
    assert_eq!(report.promises.recovery, Verdict::Held);
    assert_eq!(report.promises.admission, Verdict::Broken, "only relays can have spoiled calls 4 and 5");
}

#[test]
fn a_fault_that_is_never_undone_answers_for_gaps_until_the_next() {
    let shares = |silence| {
        let report = struck(&[(5_000, CRASH), (12_000, CUT)], silence);
        [0, 1].map(|index| report.faults[index].usable_share.unwrap())
    };
    assert_eq!(shares(11_000..11_200), [0.0, 1.0]);
    assert_eq!(shares(11_940..12_140), [1.0, 0.0], "it begins 25 ms before the cut, which caused it");
    assert_eq!(shares(20_000..20_400), [0.0, 0.0], "loss is judged over the whole call");
}

#[test]
fn only_several_failures_within_three_seconds_excuse_a_long_gap() {
    let verdict = |faults: &[(u64, &str)]| struck(faults, 8_000..9_500).promises.recovery;
    let outage = "kind = 'outage', target = 'toronto'";
    assert_eq!(verdict(&[(5_000, CRASH), (8_000, CUT)]), Verdict::NotExercised);
    assert_eq!(verdict(&[(8_000, outage)]), Verdict::Broken, "a dark site is no excuse");
    assert_eq!(struck(&[(8_000, outage)], 8_000..8_500).promises.recovery, Verdict::Held);
    assert_eq!(verdict(&[(7_000, CUT), (8_000, outage)]), Verdict::NotExercised);
    assert_eq!(verdict(&[(7_000, CRASH), (8_000, outage), (20_000, CUT)]), Verdict::Held);
    assert_eq!(verdict(&[(4_900, CRASH), (8_000, CUT)]), Verdict::Broken);
    assert_eq!(verdict(&[(5_500, CUT), (8_000, CUT)]), Verdict::Broken, "one link that flaps");
    assert_eq!(verdict(&[(1_000, outage), (8_000, CRASH)]), Verdict::Broken);
    assert_eq!(verdict(&[(15_000, CRASH), (15_000, CUT)]), Verdict::Broken, "they came later");
    assert_eq!(verdict(&[(7_000, "kind = 'store-pause', target = 'all'"), (8_000, CUT)]), Verdict::Broken);
}

#[test]
fn time_offline_is_left_out_but_a_slow_return_is_not() {
    let back_after = |millis: u64| {
        let mut play = Play::new();
        let [_, b] = play.call(lost_in(4_960..13_000 + millis));
        b.offline(at(5_000), true);
        b.offline(at(13_000), false);
        play.report()
    };
    let report = back_after(100);
    assert_eq!((report.all.calls.usable_share, report.all.media.lost), (Some(1.0), 5));
    assert_eq!((report.left_out.calls, report.left_out.offline_ms), (1, 8_000.0));
    assert_eq!(back_after(1_000).promises.recovery, Verdict::Broken);
}

#[test]
fn a_slow_return_is_not_blamed_on_a_fault_that_was_over_by_then() {
    let mut play = Play::new();
    let [_, b] = play.call(lost_in(4_960..13_200));
    b.offline(at(5_000), true);
    b.offline(at(13_000), false);
    play.strike(4_000, CUT, &[0]);
    play.strike(5_000, "kind = 'caller-offline', target = 'atlantic', for_s = 8", &[0]);
    let faults = play.report().faults;
    assert_eq!([faults[0].gap_ms.max, faults[1].gap_ms.max], [20.0, 200.0].map(Some));
}

#[test]
fn time_is_left_out_only_while_no_path_under_400_ms_exists() {
    let left_out = |faults: &[&str]| {
        let faults: Vec<_> = faults.iter().map(|&line| (5_000, line)).collect();
        struck(&faults, 5_000..7_000).left_out.no_path_ms
    };
    let slower = |ms| format!("kind = 'degrade', target = ['toronto', 'new-york'], add_delay_ms = {ms}");
    let [one, other] = ["0", "1"].map(|n| format!("kind = 'pause', target = 'toronto/{n}', for_s = 1"));
    assert_eq!(left_out(&[CUT]), 0.0);
    assert_eq!(
        left_out(&["kind = 'partition', sides = [['europe'], ['north-america']], for_s = 2"]),
        2_000.0
    );
    assert_eq!([left_out(&[CUT, &slower(329)]), left_out(&[CUT, &slower(330)])], [0.0, 2_000.0]);
    assert_eq!([left_out(&[CUT, &one]), left_out(&[CUT, &one, &other])], [0.0, 1_000.0]);

    let [london, new_york, toronto] = ["london", "new-york", "toronto"]
        .map(|site| format!("kind = 'outage', target = '{site}', for_s = 2"));
    assert_eq!(left_out(&[&london, &new_york]), 0.0, "both callers can reach Toronto");
    assert_eq!(left_out(&[&london, &new_york, &toronto]), 2_000.0);
}

#[test]
fn a_congested_link_is_a_path_for_as_long_as_one_packet_fits_in_its_queue() {
    let left_out = |kbps| {
        let mut play = Play::new();
        play.call(lost_in(5_000..7_000));
        play.strike(5_000, "kind = 'cut', target = ['london', 'toronto'], for_s = 2", &[]);
        let congest = "kind = 'congest', target = ['london', 'new-york'], load_share = 0.5, for_s = 2";
        play.strike(5_000, congest, &[0]).capacity = Some(wire::Rate::from_kbps(kbps));
        play.report().left_out.no_path_ms
    };
    assert_eq!([0, 10, 11].map(left_out), [2_000.0, 2_000.0, 0.0]);
}

#[test]
fn the_cut_of_a_shared_risk_is_one_failure_of_all_its_links() {
    let [north, atlantic, border] = ["north", "atlantic", "border"]
        .map(|risk| format!("kind = 'cut', target = 'risk:{risk}', for_s = 2"));
    let report = struck(&[(5_000, &north)], 5_000..7_000);
    assert_eq!((report.promises.recovery, &report.faults[0].target), (Verdict::Broken, &json!("risk:north")));

    let report = struck(&[(5_000, &atlantic)], 5_000..7_000);
    assert_eq!((report.left_out.no_path_ms, report.faults[0].one_of_several), (2_000.0, false));

    let are_several = |other| struck(&[(5_000, CUT), (6_000, other)], 0..0).faults[0].one_of_several;
    assert_eq!([&north, &border].map(|line| are_several(line.as_str())), [false, true]);
}

#[test]
fn a_deep_queue_some_dead_flows_or_a_small_mtu_leave_a_path() {
    let left_out = |keys: &str| {
        let mut play = Play::new();
        play.call(lost_in(5_000..7_000));
        play.strike(5_000, "kind = 'cut', target = ['london', 'toronto'], for_s = 2", &[]);
        let line = format!("target = ['london', 'new-york'], for_s = 2, {keys}");
        play.strike(5_000, &line, &[0]).capacity = keys.contains("mbps").then_some(wire::Rate::from_kbps(50));
        play.report().left_out.no_path_ms
    };
    let congested = |keys| left_out(&format!("kind = 'congest', mbps = 0.05, {keys}"));
    let buffers = ["queue_ms = 2000", "queue = 'policer', queue_ms = 10", "queue_ms = 10"];
    assert_eq!(buffers.map(congested), [0.0, 0.0, 2_000.0]);
    let degraded = |keys| left_out(&format!("kind = 'degrade', {keys}"));
    assert_eq!(["flows_percent = 99", "mtu = 576", "flows_percent = 100"].map(degraded), [0.0, 0.0, 2_000.0]);
}
