//! Acknowledged messages that were never delivered, because the two parties got different answers.

use super::*;

/// With their own site dark, callers reach edges over a full link and keep changing them. One edge would
/// refuse a call and the next admit it, and messages were stored for a party that had been sent away.
#[test]
fn a_caller_that_changes_edge_while_it_waits_gets_the_same_answer_as_the_other_party() {
    let report = run(include_str!("split-decision.toml"));
    assert!(report.get("calls.refused").unwrap().as_u64().unwrap() > 50, "{report}");
    assert_eq!(report.promises.control, Verdict::Held, "{report}");
}

/// A site's only relay drained while a caller waited there. The caller gave up, and the other party was admitted.
#[test]
fn a_drain_does_not_send_away_a_caller_that_is_about_to_be_admitted() {
    let report = run(include_str!("sent-away-by-a-drain.toml"));
    assert_eq!(report.promises.control, Verdict::Held, "{report}");
}

/// A draining relay's dismissal crossed a caller's first words. That party gave up, and the other was admitted.
#[test]
fn an_edge_admits_no_call_that_it_has_sent_away() {
    let report = run(include_str!("dismissal-crosses-attach.toml"));
    assert_eq!(report.promises.control, Verdict::Held, "{report}");
}
