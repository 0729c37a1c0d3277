//! Packets, gaps, and what makes a call usable.

use meshline_check::{PartyRecord, Report, Stream, Verdict};

use crate::play::*;

fn is_usable(fate: impl Fate) -> bool {
    report_of(fate).all.calls.usable_share == Some(1.0)
}

/// The report of a clean call after `meddle` has had A's last packet, B's party record and another call's packet.
fn meddled(meddle: impl FnOnce(Vec<u8>, &mut PartyRecord, Vec<u8>)) -> Report {
    let mut play = Play::new();
    let strangers = packet(&mut play.call(prompt)[0], END - 1, Stream::Audio);
    let [a, b] = play.call(prompt);
    meddle(packet(a, END - 1, Stream::Audio), b, strangers);
    play.report()
}

fn assert_caught(report: &Report, counts: [u64; 4]) {
    let media = report.all.media;
    assert_eq!([media.duplicates, media.foreign, media.corrupt, media.late_delivered], counts);
    assert_eq!((report.promises.at_most_once, report.exit_status()), (Verdict::Broken, 1));
}

#[test]
fn a_clean_call_passes() {
    let report = report_of(|_| Some(BEST + 3));
    let all = &report.all;
    assert_eq!((report.exit_status(), report.promises.at_most_once), (0, Verdict::Held));
    assert_eq!([report.promises.recovery, report.promises.control], [Verdict::NotExercised; 2]);
    assert_eq!((all.media.sent, all.media.lost, all.calls.usable_share), (2_990, 0, Some(1.0)));
    assert_eq!([all.gap_ms.max, all.delay_ms.p99, all.calls.setup_ms.p50], [20.0, 58.0, 80.0].map(Some));
}

#[test]
fn a_duplicate_is_caught() {
    let report = meddled(|own, b, _| (0..2).for_each(|_| b.receive(at(END + BEST), Stream::Audio, &own)));
    assert_caught(&report, [1, 0, 0, 0]);
}

#[test]
fn a_copy_that_a_webrtc_party_drops_is_caught_unless_a_link_to_its_home_made_copies() {
    for (link, verdict) in [
        ("['london', 'new-york'], duplicate_percent = 5", Verdict::Held),
        ("['london', 'new-york'], loss_percent = 5", Verdict::Broken),
    ] {
        let mut play = Play::new();
        play.call(prompt)[1].webrtc_repeats(at(END), 1);
        play.strike(5_000, &format!("kind = 'degrade', for_s = 1, target = {link}"), &[]);
        assert_eq!(play.report().promises.at_most_once, verdict, "{link}");
    }
}

#[test]
fn a_packet_from_another_call_or_stream_or_from_oneself_is_caught() {
    let report = meddled(|own, b, strangers| {
        b.receive(at(END), Stream::Audio, &strangers);
        b.receive(at(END), Stream::Video, &own);
        let echo = packet(b, END, Stream::Audio);
        b.receive(at(END), Stream::Audio, &echo);
    });
    assert_caught(&report, [0, 3, 0, 0]);
}

#[test]
fn a_corrupt_packet_is_caught() {
    let report = meddled(|mut own, b, _| {
        own[99] ^= 1;
        b.receive(at(END + BEST), Stream::Audio, &own);
    });
    assert_caught(&report, [0, 0, 1, 0]);
}

#[test]
fn a_packet_that_took_over_400_ms_is_caught() {
    let taking = |delay| report_of(move |sent| Some(if sent == 5_000 { delay } else { BEST }));
    assert_eq!(taking(400).exit_status(), 0);
    assert_caught(&taking(401), [0, 0, 0, 1]);
}

#[test]
fn a_gap_of_200_ms_makes_a_call_unusable() {
    let held_up = |by: u64| {
        move |sent| Some(BEST + if (5_000..5_000 + by).contains(&sent) { 5_000 + by - sent } else { 0 })
    };
    assert!(is_usable(held_up(179)));
    let report = report_of(held_up(180));
    assert_eq!((report.all.calls.usable_share, report.all.media.lost), (Some(0.0), 0));
    assert_eq!(report.worst_calls[0].unusable_because, ["a gap of 200 ms from 5.035 s"]);
    assert_eq!(report.worst_calls[0].gap_at_ms, 5_035.0);
}

#[test]
fn a_gap_of_a_second_breaks_the_promise_of_recovery() {
    assert_eq!(report_of(lost_in(5_000..5_960)).promises.recovery, Verdict::NotExercised);
    let report = report_of(lost_in(5_000..5_980));
    assert_eq!((report.all.gap_ms.max, report.promises.recovery), (Some(1_000.0), Verdict::Broken));
    assert_eq!(report.exit_status(), 1);
}

#[test]
fn silence_at_the_start_and_at_the_end_are_gaps() {
    assert_eq!(report_of(lost_in(0..START + 300)).all.gap_ms.max, Some(300.0));
    assert_eq!(report_of(lost_in(END - 340..END)).all.gap_ms.max, Some((360 - BEST) as f64));
    assert_eq!(report_of(|_| None).all.gap_ms.max, Some((END - START - BEST) as f64));
}

#[test]
fn a_gap_in_video_counts_but_not_as_audio() {
    let mut play = Play::new();
    let [a, b] = play.call(prompt);
    talk(b, a, Stream::Video, lost_in(5_000..5_300));
    let all = play.report().all;
    assert_eq!([all.gap_ms.max, all.audio_gap_ms.max, all.calls.usable_share], [320.0, 20.0, 0.0].map(Some));
}

#[test]
fn a_stream_may_lose_one_packet_in_a_hundred() {
    let losing = |count: u64| move |sent| (sent % 1_000 != 0 || sent > count * 1_000).then_some(BEST);
    assert!(is_usable(losing(14)));
    assert!(!is_usable(losing(15)), "1,475 packets were owed");
}

#[test]
fn a_short_call_may_lose_five_packets_and_those_of_its_last_400_ms() {
    let share = |count: u64| {
        let mut play = Play::new();
        let scattered = move |sent| sent % 100 == 0 && (sent <= count * 100 || sent >= 1_600);
        play.call(|sent| (!scattered(sent) && sent < 2_000).then_some(BEST))[1].hung_up(at(2_000));
        play.report().all.calls.usable_share
    };
    assert_eq!([share(5), share(6)], [Some(1.0), Some(0.0)]);
}

#[test]
fn one_packet_in_a_hundred_may_take_300_ms() {
    let slowing =
        |count: u64| move |sent| Some(if sent % 1_000 == 0 && sent <= count * 1_000 { 300 } else { BEST });
    assert!(is_usable(slowing(14)));
    assert!(!is_usable(slowing(15)));
}

#[test]
fn stretch_is_against_the_best_path_and_not_the_direct_one() {
    let mut play = Play::with("[[world.link]]\nbetween = ['london', 'new-york']\nrtt_ms = 180");
    let [a, b] = play.admit();
    a.measured(at(0), 1.0);
    b.measured(at(0), 1.0);
    talk(a, b, Stream::Audio, |_| Some(110));
    assert_eq!(play.report().all.stretch_ms.p50, Some(40.0), "through Toronto it is 10 + 40 + 10 + 10");
}

#[test]
fn a_dropped_call_breaks_the_promise_of_recovery_but_one_that_had_hung_up_does_not() {
    let ending = |hung_up| {
        let mut play = Play::new();
        let [a, b] = play.call(prompt);
        a.hung_up(at(hung_up));
        b.dropped(at(9_000));
        let report = play.report();
        (report.all.calls.dropped, report.all.calls.usable_share, report.promises.recovery)
    };
    assert_eq!(ending(9_001), (1, Some(0.0), Verdict::Broken));
    assert_eq!(ending(8_999), (0, Some(1.0), Verdict::NotExercised));
}

#[test]
fn a_call_has_the_reroutes_of_its_worse_direction() {
    let mut play = Play::new();
    let [a, b] = play.call(prompt);
    a.route(at(1_000), None, &[LONDON, NEW_YORK]);
    a.route(at(2_000), None, &[LONDON, TORONTO, NEW_YORK]);
    a.route(at(3_000), None, &[LONDON, NEW_YORK]);
    b.route(at(2_000), None, &[NEW_YORK, TORONTO, LONDON]);
    let report = play.report();
    let reroutes = report.all.reroutes;
    assert_eq!((reroutes.max_per_call, reroutes.total, reroutes.repeated), (2, 2, 1));
    assert_eq!(report.verdicts[0].reroutes_ms, [2_000.0, 3_000.0]);
}

#[test]
fn only_a_complete_frame_ends_a_gap_in_video() {
    let mut play = Play::new();
    let [a, b] = play.call(prompt);
    for sent in (START..END).step_by(50) {
        let frame = [0; 3].map(|_| packet(a, sent, Stream::Video));
        let arriving = if (5_000..6_000).contains(&sent) { &frame[1..] } else { &frame };
        arriving.iter().for_each(|payload| b.receive(at(sent + BEST), Stream::Video, payload));
    }
    play.strike(5_000, "kind = 'crash', target = 'london/1'", &[0]);
    let report = play.report();
    assert_eq!((report.all.gap_ms.max, report.promises.recovery), (Some(1_050.0), Verdict::Broken));
    assert_eq!([report.all.calls.usable_share, report.all.calls.audio_usable_share], [0.0, 1.0].map(Some));
    assert_eq!(report.get("groups.atlantic.video.delivered_share").unwrap(), 578.0 / 598.0);
}

/// A call whose video frames, of 100 bytes, are made smaller by `bytes` in `period`, or are not sent at all.
fn withholding(period: std::ops::Range<u64>, bytes: usize, is_stopped: bool) -> meshline_check::Report {
    let mut play = Play::new();
    let [a, b] = play.call(prompt);
    for sent in (START..END).step_by(50) {
        if period.contains(&sent) {
            a.withheld(at(sent), bytes);
        }
        if !(is_stopped && period.contains(&sent)) {
            let payload = packet(a, sent, Stream::Video);
            b.receive(at(sent + BEST), Stream::Video, &payload);
        }
    }
    play.report()
}

#[test]
fn video_that_is_withheld_counts_as_lost_in_whole_packets() {
    for (bytes, lost, usable) in [(300, 5, 1.0), (301, 6, 0.0)] {
        let all = withholding(5_000..6_000, bytes, false).all;
        assert_eq!((all.media.lost, all.calls.usable_share), (lost, Some(usable)));
        assert_eq!(all.video.delivered_share, Some(59_800.0 / (59_800 + 20 * bytes) as f64));
    }
}

#[test]
fn a_stream_that_is_told_to_stop_has_a_gap_even_at_its_end() {
    assert_eq!(withholding(29_000..END, 100, true).all.gap_ms.max, Some(995.0));
}
