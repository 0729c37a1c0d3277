//! Worlds in which the judge blamed the relays for what they had not done.

use super::*;

#[test]
fn a_full_queue_is_not_blamed_for_what_a_last_mile_loses() {
    let report = run(include_str!("judge-blames-a-queue-for-the-last-mile.toml"));
    assert_ne!(report.promises.admission, Verdict::Broken, "{report}");
}

#[test]
fn the_first_packet_is_expected_by_the_best_path_that_there_is() {
    let report = run(include_str!("judge-call-begins-far-away.toml"));
    assert_eq!((report.all.calls.admitted, report.promises.admission), (1, Verdict::Held), "{report}");
}
