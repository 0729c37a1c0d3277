//! Calls that fell silent on a link that had lost capacity.

use super::*;

/// A gateway took a copy sent to the far caller's standby for a detour, and sent nothing over its own link.
#[test]
fn a_call_that_is_shed_and_has_no_way_round_still_crosses_the_link() {
    let report = run(include_str!("turned-to-a-dead-standby.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// The backup was just under 400 ms between the edges, and just over it between the callers.
#[test]
fn a_congested_link_is_not_left_for_a_path_on_which_everything_is_late() {
    let report = run(include_str!("backup-too-slow.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// Audio left a congested link as best-effort packets, which the next gateway had no capacity for.
#[test]
fn audio_leaves_a_congested_link_only_for_room_that_is_its_own() {
    let report = run(include_str!("audio-sent-round-as-spare.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// A slow machine looks like a queue on every link. Video was sent round one link, as best effort, and dropped at the
/// next for as long as both turned calls away.
#[test]
fn a_moment_of_congestion_on_every_link_costs_no_call_a_second() {
    let report = run(include_str!("every-link-stutters.toml"));
    assert!(report.get("gap_ms.max").unwrap().as_f64().unwrap() < 1_000.0, "{report}");
}

/// The callers of a dark site overfilled a link for a moment, and their parity against that loss kept it overfilled.
#[test]
fn callers_stop_their_parity_when_it_is_what_fills_the_link() {
    let report = run(include_str!("parity-fills-the-link.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// Displaced video queued at a thin link's scheduler until it was late, and the minimum video rate, which is always
/// kept, queued with it. The next test asserts the promise itself. Should that fail, this one keeps it from getting worse.
#[test]
fn the_trickle_of_video_does_not_wait_behind_the_rest() {
    let report = run(include_str!("trickle-behind-the-gate.toml"));
    let [audio, any] = ["audio_gap_ms.max", "gap_ms.max"].map(|it| report.get(it).unwrap().as_f64().unwrap());
    assert!(audio < 1_000.0 && any < 1_400.0, "{report}");
    assert_eq!(report.get("calls.dropped").unwrap(), 0, "{report}");
}

/// Video stops in about one run of three, which the next test shows.
#[test]
fn video_mostly_flows_behind_that_gate() {
    let reports = runs(include_str!("trickle-behind-the-gate.toml")).inspect(|it| {
        let [audio, any] = [it.all.audio_gap_ms, it.all.gap_ms].map(|gaps| gaps.max.unwrap());
        assert!(audio < 1_000.0 && any < 1_400.0, "{it}");
    });
    fails_at_most(6, 9, reports.map(|it| held(it.promises.recovery, &it)));
}

/// About one nudge in three shows it.
#[test]
#[should_panic(expected = "media flows again within a second")]
fn known_issue_video_stops_for_a_second_behind_that_gate() {
    for report in runs(include_str!("trickle-behind-the-gate.toml")).take(40) {
        assert_eq!(report.promises.recovery, Verdict::Held, "media flows again within a second: {report}");
    }
}

/// The only link fell to a third. Its queue dropped the same streams every time, audio in one world and video in the other.
#[test]
fn no_stream_is_locked_out_of_the_only_link_when_that_overflows() {
    for text in [include_str!("audio-locked-out.toml"), include_str!("video-locked-out.toml")] {
        let report = run(text);
        assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
    }
}

/// A gateway went on thinning the audio that stayed on a full link after the excess had left, and 85% stayed usable.
#[test]
fn audio_that_stays_on_a_link_is_let_through_once_the_excess_has_left() {
    let text = include_str!("thinned-after-the-rest-left.toml");
    let usable = |seed| run(&text.replace("seed = 1", &format!("seed = {seed}"))).faults[0].usable_share;
    let shares = [1, 2, 3, 4, 5, 6].map(|seed| usable(seed).unwrap());
    assert!(shares.iter().sum::<f64>() / 6.0 > 0.95, "{shares:?}");
}

/// One stream's packets always came to the full queue just after another's.
#[test]
fn no_audio_stream_is_locked_out_of_the_only_link() {
    let report = run(include_str!("locked-out-audio.toml"));
    assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
}

/// The second fall is to under a third of audio and minimum video, some 300 kbit/s, where a queue holds three packets
/// of video.
#[test]
fn no_stream_is_locked_out_of_a_link_that_collapses_while_its_video_is_shed() {
    for seed in 1..=5 {
        let report =
            run(&include_str!("congested-twice.toml").replace("seed = 1", &format!("seed = {seed}")));
        assert_eq!(report.promises.recovery, Verdict::Held, "{report}");
    }
}
