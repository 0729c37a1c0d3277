use super::*;

const START: Instant = Instant(1_000_000);

fn ms(millis: u64) -> Instant {
    START + Span::from_millis(millis)
}

/// What party 0 of one call sends in four seconds.
fn sent(tracks: Tracks) -> Vec<(Instant, Track, usize)> {
    let (mut talk, mut sent) = (Talk::new(START, 7), Vec::new());
    talk.begin(START, 0, tracks);
    for now in (0..40_000).map(|slot| START + SLOT * slot) {
        talk.speak(now, |party, it| sent.extend((party == 0).then_some((now, it.track, it.bytes.len()))));
    }
    sent
}

/// The fate of a call of ten seconds, with a fault after five. `delay` is given each packet, and when it was sent.
fn fate(tracks: Tracks, delay: impl Fn(u64, Said) -> Option<u64>) -> (Fate, Tally) {
    let (mut talk, mut on_the_way) = (Talk::new(START, 7), Vec::new());
    talk.begin(START, 0, tracks);
    talk.fault = ms(5_000);
    for now in 0..10_000 {
        talk.speak(ms(now), |party, it| {
            on_the_way.extend(delay(now, it).map(|delay| (now + delay, party ^ 1, it.bytes.to_vec())));
        });
    }
    on_the_way.sort_by_key(|it| it.0);
    on_the_way.iter().for_each(|(at, listener, packet)| talk.hear(ms(*at), *listener, packet));
    (talk.fate(0, ms(10_000)), talk.take_tally())
}

#[test]
fn a_frame_leaves_at_once_in_packets_of_one_size() {
    let sent = sent(Media::Video.of_call(0));
    let frames: Vec<_> = sent.chunk_by(|a, b| a.0 == b.0).collect();
    assert!((120..=121).contains(&frames.len()), "{}", frames.len());
    assert!(frames.iter().all(|it| it.len() > 1 && it.iter().all(|packet| packet.2.abs_diff(it[0].2) <= 1)));
    assert_eq!(frames.iter().filter(|it| it.len() > frames[0].len().min(frames[1].len())).count(), 2);
}

#[test]
fn a_quarter_of_mixed_calls_have_video_and_those_send_more_rtcp() {
    let each_second = |call| {
        let sent = sent(Media::Mixed.of_call(call).with_reports());
        let count = |wanted: fn(Track) -> bool| sent.iter().filter(|it| wanted(it.1)).count() / 4;
        (count(|it| it == Track::Audio), count(|it| it == Track::Video) > 0, count(Track::is_rtcp))
    };
    assert_eq!(
        [4, 5, 6, 7].map(each_second),
        [(50, false, 10), (50, true, 17), (50, false, 10), (50, false, 10)]
    );
}

#[test]
fn only_a_whole_packet_heard_once_by_the_other_party_counts() {
    let (mut talk, mut said) = (Talk::new(START, 7), Vec::new());
    (0..2).for_each(|call| talk.begin(START, call, Tracks::call(false)));
    talk.window = START..Instant::NEVER;
    let now = ms(20);
    talk.speak(now, |party, it| said.push((party, it.bytes.to_vec())));
    said.sort();
    let [first, second, third, fourth] = [0, 1, 2, 3].map(|party| said[party].1.clone());

    talk.hear(now + Span(90), 1, &first);
    talk.hear(now, 1, &first);
    talk.hear(now, 2, &second);
    talk.hear(now, 3, &third[..third.len() - 1]);
    for at in 0..fourth.len() {
        talk.hear(now, 2, &[&fourth[..at], &[!fourth[at]], &fourth[at + 1..]].concat());
    }

    let (tally, wrong) = (talk.tally, 3 + fourth.len() as u64);
    assert_eq!((tally.sent, tally.heard, tally.wrong, tally.delay(0.5)), (4, 1, wrong, Span(90)));
}

#[test]
fn a_call_is_usable_unless_a_gap_loss_or_delay_can_be_heard() {
    let is_usable =
        |delay: fn(u64) -> Option<u64>| fate(Tracks::call(false), |at, _| delay(at)).0.is_usable();
    assert!(is_usable(|at| (!(5_000..5_100).contains(&at)).then_some(10)));
    assert!(!is_usable(|at| (!(5_000..5_120).contains(&at)).then_some(10)), "six are lost");
    assert!(is_usable(|at| Some(if at < 5_000 { 10 } else { 5_150_u64.saturating_sub(at) })));
    assert!(!is_usable(|at| Some(if at < 5_000 { 10 } else { 5_220_u64.saturating_sub(at) })), "a gap");
    assert!(!is_usable(|_| Some(300)), "slow");
}

#[test]
fn a_gap_counts_where_it_ends_and_silence_lasts_to_the_end() {
    let (early, _) = fate(Tracks::call(false), |at, _| (!(1_000..1_300).contains(&at)).then_some(0));
    assert_eq!((early.gap_before, early.gap), (Span::from_millis(320), Span::from_millis(20)));
    let (cut, _) = fate(Tracks::call(false), |at, _| (at < 8_000).then_some(0));
    assert!(cut.gap >= Span::from_secs(2) && cut.lost == 100, "{cut:?}");
}

#[test]
fn only_a_whole_frame_ends_a_gap_and_a_late_packet_is_a_lost_one() {
    let is_hit =
        |at, said: Said| (6_000..6_300).contains(&at) && said.track == Track::Video && said.ends_frame;
    let (frozen, _) = fate(Tracks::call(true), |at, said| (!is_hit(at, said)).then_some(10));
    let (late, tally) = fate(Tracks::call(true), |at, said| Some(if is_hit(at, said) { 401 } else { 10 }));
    assert!(frozen.gap > Span::from_millis(300) && frozen == late, "{frozen:?} {late:?}");
    assert_eq!((tally.late, tally.wrong), (18, 0));
}
