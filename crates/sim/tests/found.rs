//! Bugs that the sweep found.

use std::path::Path;

use check::{Report, Verdict};
use relay::Policy;
use scenario::{Atlas, Scenario};

fn run(text: &str) -> Report {
    let scenario = Scenario::parse(text, Path::new("found"), Atlas::built_in()).unwrap();
    let (run, tapes) = meshline_sim::run(&scenario, Policy::default(), 2, &mut ());
    check::judge(&run, &tapes)
}

/// With their own site dark, callers reach edges over a full link and keep changing them. One edge would
/// refuse a call and the next admit it, and messages were stored for a party that had been sent away.
#[test]
fn a_caller_that_changes_edge_while_it_waits_gets_the_same_answer_as_the_other_party() {
    let report = run(include_str!("found/split-decision.toml"));
    assert!(report.get("calls.refused").unwrap().as_u64().unwrap() > 50, "{report}");
    assert_eq!(report.promises.control, Verdict::Held, "{report}");
}

/// A gateway took a copy sent to the far caller's standby for a detour, and sent nothing over its own link.
#[test]
fn a_call_that_is_shed_and_has_no_way_round_still_crosses_the_link() {
    let report = run(include_str!("found/turned-to-a-dead-standby.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// The backup was just under 400 ms between the edges, and just over it between the callers.
#[test]
fn a_congested_link_is_not_left_for_a_path_on_which_everything_is_late() {
    let report = run(include_str!("found/backup-too-slow.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A site's only relay drained while a caller waited there. The caller gave up, and the other party was admitted.
#[test]
fn a_drain_does_not_send_away_a_caller_that_is_about_to_be_admitted() {
    let report = run(include_str!("found/sent-away-by-a-drain.toml"));
    assert_eq!(report.promises.control, Verdict::Held, "{report}");
}

/// A site's only relay paused, and its callers' video, on its way to the next site, drowned their own audio.
#[test]
fn callers_whose_site_is_dark_give_up_video_that_the_link_has_no_room_for() {
    let report = run(include_str!("found/refugees-on-a-thin-link.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// Audio left a congested link as spare frames, which the next gateway had no room for.
#[test]
fn audio_leaves_a_congested_link_only_for_room_that_is_its_own() {
    let report = run(include_str!("found/audio-sent-round-as-spare.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A slow machine looks like a queue on every link. Video was sent round one link, as spare, and dropped at the
/// next for as long as both turned calls away.
#[test]
fn a_moment_of_congestion_on_every_link_costs_no_call_a_second() {
    let report = run(include_str!("found/every-link-stutters.toml"));
    assert!(report.get("gap_ms.max").unwrap().as_f64().unwrap() < 1_000.0, "{report}");
}

/// A call was admitted on a path of 393 ms while the good one was said to be down, and then waited its turn to move.
#[test]
fn a_call_leaves_a_path_on_which_everything_is_late_without_asking() {
    let report = run(include_str!("found/admitted-on-a-late-path.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// The only path that delivers in time is cut for 3.88 s. Calls stayed silent for up to 2 s more.
#[test]
fn media_flows_within_a_second_of_the_only_timely_path_healing() {
    let report = run(include_str!("found/waiting-on-a-late-path.toml"));
    assert!(report.get("gap_ms.max").unwrap().as_f64().unwrap() < 3_880.0 + 1_000.0, "{report}");
}

/// An isolated relay made itself steward and wrote that every link was down. Back among its mates it went on
/// believing that, since the true steward's edition had the same number.
#[test]
fn what_a_relay_wrote_while_it_was_cut_off_is_forgotten_when_it_returns() {
    let report = run(include_str!("found/row-written-alone.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// The callers of a dark site overfilled a link for a moment, and their parity against that loss kept it overfilled.
#[test]
fn callers_stop_their_parity_when_it_is_what_fills_the_link() {
    let report = run(include_str!("found/parity-fills-the-link.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// When a partition healed, new calls were given the room before those that had been cut off could ask for it.
#[test]
fn calls_that_a_failure_stranded_get_room_before_new_ones() {
    let report = run(include_str!("found/new-calls-after-a-partition.toml"));
    assert_eq!(report.promises.admission, Verdict::Held, "{report}");
}

/// Shedding had made room in a congested link's ledger, and a call that was well elsewhere moved there.
#[test]
fn a_congested_link_draws_no_call_that_was_not_on_it() {
    let report = run(include_str!("found/drawn-to-a-congested-link.toml"));
    assert_eq!(report.promises.admission, Verdict::Held, "{report}");
}

/// A video call overflowed onto two thin links, which were quick enough for all but its key frames.
#[test]
fn a_video_call_is_not_sent_where_its_key_frames_would_be_slow() {
    let report = run(include_str!("found/key-frames-on-a-long-path.toml"));
    assert_eq!(report.promises.admission, Verdict::Held, "{report}");
}

/// Trunks that began behind a full queue took half of it for distance, and the path then grew slower still.
#[test]
fn nothing_is_delivered_late_when_trunks_or_calls_begin_behind_a_full_link() {
    let stories = [
        include_str!("found/back-behind-a-full-link.toml"),
        include_str!("found/joined-behind-a-full-link.toml"),
    ];
    for report in stories.map(run) {
        assert!(report.get("media.late_dropped").unwrap().as_u64().unwrap() > 100, "{report}");
        assert_eq!(report.promises.at_most_once, Verdict::Held, "{report}");
    }
}

/// Delhi's only relay died. Its callers took Milan, from where Dallas was 449 ms away; by Dallas itself it was 164.
#[test]
fn a_caller_whose_site_goes_dark_turns_to_one_from_which_its_call_works() {
    let report = run(include_str!("found/nearest-site-too-far.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A site's only relay died, which left a path of 341 ms. The doubts of two new hops made it seem too slow.
#[test]
fn a_path_that_is_slow_but_in_time_carries_media() {
    let report = run(include_str!("found/doubted-on-a-slow-path.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A call was 70 ms old when a cut left it a path of 364 ms, and its receivers added a doubt of 50 to that.
#[test]
fn a_call_that_has_had_no_calm_is_heard_on_a_slow_path() {
    let report = run(include_str!("found/young-call-on-a-slow-path.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// The only way round took 395 ms and some jitter. Receivers kept 4 ms for an error that had long been under one.
#[test]
fn a_path_that_is_only_just_in_time_carries_media() {
    let report = run(include_str!("found/path-of-395-ms.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A small relay's bursts made a caller's trunk doubt itself by 25 ms, which the call carried onto a path of 393.
#[test]
fn a_hop_that_wandered_at_first_adds_no_doubt_once_it_has_been_calm() {
    let report = run(include_str!("found/key-frames-taken-for-a-queue.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A lossy relay fell silent for a moment. Its callers fled to one from which their calls took 456 ms, and stayed.
#[test]
fn a_caller_comes_straight_back_from_an_edge_at_which_its_call_is_late() {
    let report = run(include_str!("found/stayed-on-a-far-edge.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// Two parties in Chicago both turned to Atlanta, 261 ms away, with another site at 98.
#[test]
fn two_parties_with_one_home_are_told_where_to_go_if_it_goes_dark() {
    let report = run(include_str!("found/neighbours-flee-too-far.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A link grew slower and was taken for cut. Calls went on trying a path of 394 ms when it answered again.
#[test]
fn a_path_that_is_nearly_late_is_left_without_asking() {
    let report = run(include_str!("found/kept-a-path-of-394-ms.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// Displaced video queued at a thin link's gate until it was late, and the trickle that is always kept queued with it.
#[test]
fn the_trickle_of_video_does_not_wait_behind_the_rest() {
    let report = run(include_str!("found/trickle-behind-the-gate.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A dark site's callers overfilled a thin link with video before the next edge could tell them not to.
#[test]
fn video_waits_for_room_where_the_way_to_the_next_site_is_narrow() {
    let report = run(include_str!("found/all-flee-over-a-thin-link.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A site's only relay was restarted, and sent its callers to one from which nothing came in time.
#[test]
fn a_drain_keeps_the_callers_whose_calls_work_from_nowhere_else() {
    let report = run(include_str!("found/drained-to-nowhere.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A draining relay's dismissal crossed a caller's first words. That party gave up, and the other was admitted.
#[test]
fn an_edge_admits_no_call_that_it_has_sent_away() {
    let report = run(include_str!("found/dismissal-crosses-attach.toml"));
    assert_eq!(report.promises.control, Verdict::Held, "{report}");
}

/// A link that grew slow was taken for cut, and left for a way round on which everything was late.
#[test]
fn a_call_whose_way_round_is_late_goes_on_trying_the_broken_link() {
    let report = run(include_str!("found/slow-link-taken-for-cut.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A transit site had no timely way round a cut, and its gateways found that out one after another, over 0.7 s.
#[test]
fn every_gateway_tries_a_doubted_link_at_once_when_there_is_no_way_round() {
    let report = run(include_str!("found/news-of-a-cut-came-late.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// The callers of a dark site were at one that lost its only link to the other parties. They could have joined those.
#[test]
fn a_caller_away_from_home_changes_site_when_its_edge_is_cut_off() {
    let report = run(include_str!("found/cut-off-at-the-refuge.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A call that had fled a lossy relay was routed through it, and another held room there. Both waited for room elsewhere.
#[test]
fn a_path_that_loses_half_is_left_without_asking() {
    for text in
        [include_str!("found/through-the-lossy-relay.toml"), include_str!("found/room-on-a-lossy-path.toml")]
    {
        let report = run(text);
        assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
    }
}

/// Callers away from home who were denied room for video held none for their audio, and it was given to others.
#[test]
fn a_caller_that_is_denied_video_still_holds_room_for_its_audio() {
    let report = run(include_str!("found/audio-of-denied-lodgers.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// The only link fell to a third. Its queue dropped the same streams every time, audio in one world and video in the other.
#[test]
fn no_stream_is_locked_out_of_the_only_link_when_that_overflows() {
    for text in [include_str!("found/audio-locked-out.toml"), include_str!("found/video-locked-out.toml")] {
        let report = run(text);
        assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
    }
}

/// A gateway went on thinning the audio that stayed on a full link after the excess had left, and 85% stayed usable.
#[test]
fn audio_that_stays_on_a_link_is_let_through_once_the_excess_has_left() {
    let text = include_str!("found/thinned-after-the-rest-left.toml");
    let usable = |seed| run(&text.replace("seed = 1", &format!("seed = {seed}"))).faults[0].usable_share;
    let shares = [1, 2, 3, 4, 5, 6].map(|seed| usable(seed).unwrap());
    assert!(shares.iter().sum::<f64>() / 6.0 > 0.95, "{shares:?}");
}

/// A call's second ask overtook its first, which then took its grant away. The room was given out again.
#[test]
fn an_ask_that_was_overtaken_does_not_undo_the_grant_that_followed_it() {
    let text = include_str!("found/asks-out-of-order.toml");
    let scenario = Scenario::parse(text, Path::new("found"), Atlas::built_in()).unwrap();
    assert_eq!(meshline_sim::sweep::trial(&scenario, Policy::default()).failures, [""; 0]);
}

/// A brief queue was taken for congestion, and the calls that left took more room than their backups had.
#[test]
fn calls_that_begin_together_are_not_taken_for_congestion() {
    let text = include_str!("found/calls-begin-together.toml");
    let scenario = Scenario::parse(text, Path::new("found"), Atlas::built_in()).unwrap();
    assert_eq!(meshline_sim::sweep::trial(&scenario, Policy::default()).failures, [""; 0]);
}

/// One way round was cut, and the other still shed calls although its congestion was over. The direct link was idle.
#[test]
fn a_nearly_empty_fleet_refuses_nobody_just_after_congestion() {
    let text = include_str!("found/refused-after-congestion.toml");
    for seed in [1, 3, 6] {
        let report = run(&text.replace("seed = 1", &format!("seed = {seed}")));
        assert_eq!(report.get("calls.refused").unwrap(), 0, "{report}");
    }
}

/// Each of a narrow link's trunks sent parity of its own. It did not fit, so it was stopped, and loss went unrepaired.
#[test]
fn a_narrow_lossy_link_has_room_to_repair_what_it_admits() {
    let report = run(include_str!("found/parity-on-nine-trunks.toml"));
    assert_ne!(report.promises.admission, Verdict::Broken, "{report}");
}

/// Frames on their way round a failure were older than those of the link's own calls, and so all went first.
#[test]
fn what_a_failure_brings_to_a_link_does_not_hold_up_its_own_calls() {
    let report = run(include_str!("found/waiting-behind-guests.toml"));
    assert_ne!(report.promises.admission, Verdict::Broken, "{report}");
}

/// One video call was most of a link's load, and the threshold took 2.5 s to creep up to its lot.
#[test]
fn a_congested_link_with_few_calls_sheds_those_that_matter() {
    let report = run(include_str!("found/one-heavy-call.toml"));
    assert_ne!(report.promises.admission, Verdict::Broken, "{report}");
}

/// One stream's packets always came to the full queue just after another's.
#[test]
fn no_audio_stream_is_locked_out_of_the_only_link() {
    let report = run(include_str!("found/locked-out-audio.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// Copies for callers with a standby at another site crossed the link home on the callers' own trunks, past the gate.
#[test]
fn a_standby_abroad_does_not_overfill_the_link_to_its_callers() {
    let report = run(include_str!("found/copies-for-a-standby.toml"));
    assert_ne!(report.promises.admission, Verdict::Broken, "{report}");
}

/// A caller whose edge was at the other party's site crossed the link, but a fault there was not taken to hit it.
#[test]
fn a_fault_on_a_link_hits_those_who_cross_it_to_reach_their_edge() {
    let report = run(include_str!("found/both-at-one-site.toml"));
    assert_eq!(report.get("faults.1.calls_hit").unwrap(), 10, "{report}");
}

/// Its key frames took as long to cross the link as the call had to spare, and anything else made them slow.
#[test]
fn video_is_not_admitted_to_a_link_that_is_too_thin_for_its_length() {
    let report = run(include_str!("found/key-frames-on-a-long-thin-link.toml"));
    assert_ne!(report.promises.admission, Verdict::Broken, "{report}");
}

/// Its edge learnt the caller's new address at once, and its standby only a second later.
#[test]
fn a_caller_that_changes_address_shows_it_to_its_standby_too() {
    let report = run(include_str!("found/roamed-from-the-standby.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// The site had room, but on a relay that had only just woken, and to which no caller could be sent.
#[test]
fn a_full_edge_does_not_count_on_a_mate_that_is_not_ready() {
    let report = run(include_str!("found/no-mate-to-take-it.toml"));
    assert_ne!(report.promises.admission, Verdict::Broken, "{report}");
}

/// The way by the refuge left 26 ms to spare, and the callers' replays stood in its queue for half a second.
#[test]
fn callers_replay_no_audio_to_a_refuge_that_is_far_away() {
    let report = run(include_str!("found/replayed-to-a-far-refuge.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}
