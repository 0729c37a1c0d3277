//! Callers who had to leave their edge or their site, and were not heard.

use super::*;

/// A site's only relay paused, and its callers' video, on its way to the next site, drowned their own audio.
#[test]
fn callers_whose_site_is_dark_give_up_video_that_the_link_has_no_room_for() {
    let report = run(include_str!("refugees-on-a-thin-link.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// Delhi's only relay died. Its callers took Milan, from where Dallas was 449 ms away; by Dallas itself it was 164.
#[test]
fn a_caller_whose_site_goes_dark_turns_to_one_from_which_its_call_works() {
    let report = run_with_half_the_last_miles(include_str!("nearest-site-too-far.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A lossy relay fell silent for a moment. Its callers fled to one from which their calls took 456 ms, and stayed.
#[test]
fn a_caller_comes_straight_back_from_an_edge_at_which_its_call_is_late() {
    let report = run(include_str!("stayed-on-a-far-edge.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// Two parties in Chicago both turned to Atlanta, 261 ms away, with another site at 98.
#[test]
fn two_parties_with_one_home_are_told_where_to_go_if_it_goes_dark() {
    let report = run(include_str!("neighbours-flee-too-far.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A dark site's callers overfilled a thin link with video before the next edge could tell them not to.
#[test]
fn video_waits_for_room_where_the_way_to_the_next_site_is_narrow() {
    let report = run(include_str!("all-flee-over-a-thin-link.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A site's only relay was restarted, and sent its callers to one from which nothing came in time.
#[test]
fn a_drain_keeps_the_callers_whose_calls_work_from_nowhere_else() {
    let report = run(include_str!("drained-to-nowhere.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// The callers of a dark site were at one that lost its only link to the other parties. They could have joined those.
#[test]
fn a_caller_away_from_home_changes_site_when_its_edge_is_cut_off() {
    let report = run(include_str!("cut-off-at-the-refuge.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// Callers away from home who were denied capacity for video held none for their audio, and it was given to others.
#[test]
fn a_caller_that_is_denied_video_still_holds_room_for_its_audio() {
    let report = run(include_str!("audio-of-denied-lodgers.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// Its edge learnt the caller's new address at once, and its standby only a second later.
#[test]
fn a_caller_that_changes_address_shows_it_to_its_standby_too() {
    let report = run(include_str!("roamed-from-the-standby.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// The way by the fallback site left 26 ms to spare, and the callers' replays stood in its queue for half a second.
#[test]
fn callers_replay_no_audio_to_a_fallback_site_that_is_far_away() {
    let report = run_with_half_the_last_miles(include_str!("replayed-to-a-far-refuge.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// With its home dark, a call was admitted on a path of 364 ms, to which its caller's error bound added 38.
/// In about one run of six some call has a gap of just over a second.
#[test]
fn a_call_that_would_be_unheard_away_from_home_is_not_admitted() {
    let reports = runs(&with_half_the_last_miles(include_str!("admitted-to-be-unheard.toml")));
    let reports = reports.inspect(|it| assert_eq!(it.promises.at_most_once, Verdict::Held, "{it}"));
    fails_at_most(3, 8, reports.map(|it| held(it.promises.recovery, &it)));
}

/// Both relays were down. One came back and said so, but callers waited a second for their next round of dials.
#[test]
fn a_caller_with_no_edge_dials_at_once_a_relay_that_has_forgotten_it() {
    let report = run(include_str!("only-relay-comes-back.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
    assert_eq!(report.promises.at_most_once, Verdict::Held, "{report}");
}

/// By Paris the packets took 275 ms, which passed for usable. But slow last miles count twice, so all were dropped.
#[test]
fn a_caller_with_a_slow_last_mile_turns_to_a_site_from_which_it_is_heard() {
    let report = run(include_str!("refuge-too-far-for-slow-last-miles.toml"));
    assert_eq!(report.get("calls.admitted").unwrap().as_u64(), Some(4), "{report}");
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
    assert_eq!(report.promises.at_most_once, Verdict::Held, "{report}");
}

#[test]
#[should_panic(expected = "media flows again within a second")]
fn known_issue_a_dark_sites_callers_reach_a_far_relay_that_has_just_restarted_within_a_second() {
    let report = run(include_str!("dark-site-far-from-the-next.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "media flows again within a second\n{report}");
}
