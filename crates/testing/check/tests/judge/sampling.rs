//! Runs in which only some calls are measured.

use crate::play::*;

#[test]
fn a_sample_that_favours_the_calls_hit_is_weighted_back() {
    let mut play = Play::new();
    play.call(lost_in(5_000..5_400));
    play.call(lost_in(5_000..5_020));
    play.call(prompt);
    for _ in 3..100 {
        play.admit();
    }
    play.strike(5_000, "kind = 'crash', target = 'london/0'", &[0, 1, 3, 4]);
    let report = play.report();
    let all = &report.all;
    assert_eq!([all.calls.peak_concurrent, all.calls.measured, report.faults[0].calls_hit], [100, 3, 4]);
    assert_eq!([all.calls.usable_share, report.faults[0].usable_share], [0.98, 0.5].map(Some));
    assert_eq!([all.media.sent, all.media.lost], [299_000, 42]);
    assert_eq!([all.gap_ms.p50, all.gap_ms.p99], [20.0, 420.0].map(Some));
}

#[test]
fn a_call_is_judged_only_from_when_it_was_followed() {
    let mut play = Play::new();
    let [a, b] = play.admit();
    a.measured(at(10_000), 1.0);
    b.measured(at(10_000), 1.0);
    talk(a, b, meshline_check::Stream::Audio, lost_in(0..10_000));
    assert_eq!(play.report().all.calls.usable_share, Some(1.0));
}

#[test]
fn a_call_that_is_not_measured_can_still_be_dropped() {
    let mut play = Play::new();
    play.admit()[1].dropped(at(9_000));
    assert_eq!(play.report().exit_status(), 1);
}
