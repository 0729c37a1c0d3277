//! The estimator finds a link's rate behind any kind of queue. Loss, jitter and longer paths don't lower it.

use meshline_trunk::{Estimator, Feedback};
use wire::{Rate, Span, VideoRate};

use crate::rig::*;
use crate::seeds;

const CAPACITY: Rate = Rate::from_kbps(400_000);

const QUEUES: [Queue; 5] = [
    Queue::TailDrop(ms(5)),
    Queue::TailDrop(ms(100)),
    Queue::TailDrop(ms(2_000)),
    Queue::Policer(ms(10)),
    Queue::Policer(ms(100)),
];

/// A trunk whose way out has just been narrowed to `share` of what it carries, and that rate.
fn narrowed(conditions: Conditions, calls: u64, share: f64, seed: u64) -> (Rig, Rate) {
    let mut rig = Rig::relays(conditions, seed);
    rig.estimate(CAPACITY);
    rig.start_calls(calls, calls / 4);
    rig.run(ms(2_000));
    let before = rig.ends[NEAR].wire.bytes;
    rig.run(ms(2_000));
    let rate = Rate::of(rig.ends[NEAR].wire.bytes - before, ms(2_000)).scaled(share);
    rig.ends[NEAR].wire.conditions.rate = Some(rate);
    (rig, rate)
}

/// Waits until the estimate is sure, and gives its error as a share of the `truth`.
fn error(rig: &mut Rig, truth: Rate) -> f64 {
    rig.run_until(|rig| rig.limit().is_some());
    (rig.limit().unwrap().0 as f64 / truth.0 as f64 - 1.0).abs()
}

#[test]
fn a_fall_in_capacity_is_found_soon_and_truly() {
    let falls = [(0.1, 60), (0.5, 75), (0.8, 200), (0.95, 700), (0.98, 1_400)];
    for (seed, (share, within)) in seeds().flat_map(|seed| falls.map(|fall| (seed, fall))) {
        let (mut rig, rate) = narrowed(Conditions { loss: 0.001, ..path(72) }, 400, share, seed);
        let (took, tested) = (rig.run_until(Rig::is_limited), rig.run_until(|rig| rig.limit().is_some()));
        let error = error(&mut rig, rate);
        assert!(took <= ms(72 + within) && error < 0.08, "{share}: {took:?}, {error}");
        assert!(tested <= ms(72 + 400), "{share}: {tested:?}");
    }
}

#[test]
fn it_is_found_behind_every_kind_of_queue_and_behind_random_loss() {
    for (seed, queue) in (1..).zip(QUEUES) {
        for loss in [0.0, 0.05] {
            let (mut rig, rate) =
                narrowed(Conditions { queue, loss, jitter: ms(3), ..path(72) }, 200, 0.5, seed);
            let filling = if let Queue::Policer(depth) = queue { depth } else { ms(0) };
            let (took, error) = (rig.run_until(Rig::is_limited), error(&mut rig, rate));
            assert!(took <= ms(72 + 80) + filling && error < 0.1, "{queue:?}, {loss}: {took:?}, {error}");
        }
    }
}

#[test]
fn while_the_link_is_short_audio_comes_in_time_and_little_more_than_fits_is_sent() {
    for (seed, queue) in (1..).zip(QUEUES) {
        let (mut rig, rate) = narrowed(Conditions { queue, ..path(72) }, 100, 0.5, seed);
        rig.run(ms(1_000));
        let (since, before) = (rig.packets.len(), rig.ends[NEAR].wire.bytes);
        rig.run(ms(6_000));
        let sent = Rate::of(rig.ends[NEAR].wire.bytes - before, ms(6_000));
        assert!((rate.scaled(0.8)..rate.scaled(1.05)).contains(&sent), "{queue:?}: {sent:?} into {rate:?}");

        let until = rig.packets.len();
        rig.run(ms(400));
        let audio = || rig.packets[since..until].iter().filter(|packet| packet.payload == 100);
        let missed = audio().filter(|packet| packet.ages.is_none_or(|(age, _)| age > ms(280))).count();
        assert!(missed * 200 < audio().count(), "{queue:?}: {missed} of {}", audio().count());
    }
}

#[test]
fn padding_finds_that_it_has_recovered_although_no_call_is_left() {
    for (seed, queue) in (1..).zip(QUEUES) {
        let (mut rig, rate) = narrowed(Conditions { queue, ..path(72) }, 40, 0.5, seed);
        rig.run(ms(1_000));
        rig.stop_calls();
        rig.run(ms(5_000));
        // A probe may have just found the limit again, and the new figure is not sure until it has been tested.
        rig.run_until(|rig| rig.limit().is_some() || !rig.is_limited());
        assert!(rig.limit().is_some_and(|limit| limit < rate.scaled(1.2)), "{queue:?}: {:?}", rig.limit());

        rig.ends[NEAR].wire.conditions.rate = None;
        let took = rig.run_until(|rig| rig.limit().is_none_or(|limit| limit > rate * 4));
        assert!(took < ms(3_300), "{queue:?}: {took:?}");
    }
}

#[test]
fn loss_jitter_and_steps_in_delay_are_not_congestion_even_together() {
    for (seed, calls) in seeds().flat_map(|seed| [(seed, 1), (seed, 8), (seed, 60)]) {
        let mut rig = Rig::relays(path(72), seed);
        rig.estimate(CAPACITY);
        rig.start_calls(calls, calls / 4);
        for turn in 0..16 {
            let pick = |salt, choices: [u64; 4]| choices[(wire::mix(seed * 100 + turn, salt) % 4) as usize];
            let conditions = Conditions {
                delay: ms(36 + pick(0, [0, 20, 60, 150])),
                jitter: ms(pick(1, [0, 2, 10, 30])),
                loss: pick(2, [1, 10, 100, 200]) as f64 / 1e3,
                burst: ms(pick(3, [0, 0, 15, 15])),
                reorder: 0.02,
                ..Conditions::default()
            };
            rig.flattery = ms(20);
            rig.set_path(conditions);
            let until = rig.now + ms(2_000);
            rig.run_until(|rig| rig.now >= until || rig.is_limited());
            assert!(!rig.is_limited(), "{calls} calls, seed {seed}, turn {turn}");
        }
    }
}

#[test]
fn heavy_random_loss_is_tested_and_found_not_to_be_congestion() {
    for seed in seeds() {
        let mut rig = Rig::relays(path(72), seed);
        rig.estimate(CAPACITY);
        rig.start_calls(60, 15);
        rig.run(ms(1_000));
        rig.ends[NEAR].wire.conditions.loss = 0.4;
        rig.run_until(Rig::is_limited);
        assert!(rig.run_until(|rig| !rig.is_limited()) < ms(72 + 120));
        assert!(rig.run_until(Rig::is_limited) > ms(3_000));
    }
}

#[test]
fn a_peer_that_reads_too_slowly_is_neither_a_queue_nor_a_longer_path() {
    for seed in seeds() {
        let mut rig = Rig::relays(path(72), seed);
        rig.estimate(CAPACITY);
        rig.start_calls(400, 100);
        rig.run(ms(2_000));
        let rtt = rig.quality(NEAR).rtt;
        // About four fifths of what comes.
        rig.ends[FAR].turns = Some((280, ms(20)));
        let until = rig.now + ms(700);
        rig.run_until(|rig| rig.now >= until || rig.is_limited());
        assert!(!rig.is_limited());
        assert!(
            rig.ends[NEAR].clock(rig.now) - rig.quality(NEAR).confirmed > rtt + ms(60),
            "it did not fall behind"
        );
        assert!(rig.quality(NEAR).rtt < rtt + ms(5));
        rig.ends[FAR].turns = None;
        rig.run(ms(1_000));
        assert!(!rig.is_limited());
    }
}

/// Makes both ends overloaded for `span`. The far one reads everything, but falls further and further behind.
fn overload_both(rig: &mut Rig, span: Span) {
    for end in [NEAR, FAR] {
        let (endpoint, now) = rig.at(end);
        endpoint.note_overload(now + span);
    }
    rig.ends[FAR].turns = Some((150, ms(10)));
}

#[test]
fn overloaded_ends_still_find_a_halved_link_and_keep_their_cut() {
    for seed in seeds() {
        let (mut rig, rate) = narrowed(path(72), 400, 0.5, seed);
        overload_both(&mut rig, ms(2_000));
        let took = rig.run_until(Rig::is_limited);
        rig.run_until(|rig| rig.limit().is_some() || !rig.is_limited());
        assert!(took <= ms(72 + 100) && rig.is_limited(), "{took:?}");
        assert!(error(&mut rig, rate) < 0.15);
    }
}

/// A peer says nothing of its wait if it has dropped datagrams unread, or is of version 0.3.0.
#[test]
fn the_backlog_of_an_overloaded_peer_is_no_queue_whether_or_not_it_tells_its_wait() {
    for (seed, tells) in seeds().flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut rig = Rig::relays(path(72), seed);
        rig.estimate(CAPACITY);
        rig.start_calls(400, 100);
        rig.run(ms(2_000));
        let (rtt, until) = (rig.quality(NEAR).rtt, rig.now + ms(800));
        overload_both(&mut rig, ms(2_000));
        if !tells {
            rig.at(FAR).0.note_wait(ms(300));
            rig.ends[NEAR].wire.conditions.loss = 0.1;
        }
        rig.run_until(|rig| rig.now >= until || rig.is_limited());
        assert!(!rig.is_limited());
        let waited = rig.ends[NEAR].clock(rig.now) - rig.quality(NEAR).confirmed - rtt;
        assert!(waited > ms(40), "it did not fall behind: {waited:?}");
    }
}

#[test]
fn key_frames_through_a_narrow_access_link_leave_bandwidth_for_the_video() {
    for (seed, mbps) in seeds().flat_map(|seed| [(seed, 2.5), (seed, 4.0), (seed, 10.0)]) {
        let mut rig = Rig::access(Conditions { rate: Some(Rate::from_mbps(mbps)), ..path(20) }, seed);
        rig.start_calls(1, 1);
        // An app is told to fill 80% of the estimate.
        let (until, least) = (rig.now + ms(20_000), VideoRate::fitting(Rate::from_mbps(0.9 * mbps * 0.8)));
        rig.run_until(|rig| rig.now >= until || rig.video_limit().is_some_and(|limit| limit < least));
        assert!(rig.now >= until, "{mbps} Mbit/s: {:?}", rig.video_limit());
    }
}

#[test]
fn a_caller_whose_video_does_not_fit_finds_out() {
    for seed in seeds() {
        let mut rig = Rig::access(path(20), seed);
        rig.start_calls(1, 1);
        rig.run(ms(3_000));
        rig.ends[NEAR].wire.conditions.rate = Some(Rate::from_mbps(1.2));
        assert!(rig.run_until(|rig| rig.video_limit().is_some()) < ms(1_000));
    }
}

#[test]
fn a_session_that_begins_behind_a_full_queue_finds_the_rate() {
    for seed in seeds() {
        let (mut rig, rate) = narrowed(path(72), 40, 0.6, seed);
        rig.ends[NEAR].estimator = None;
        rig.run(ms(1_000));
        rig.restart(NEAR);
        rig.run_until(Rig::is_up);
        rig.estimate(CAPACITY);
        assert!(rig.run_until(Rig::is_limited) < ms(3_000));
        assert!(error(&mut rig, rate) < 0.2);
    }
}

/// Sending less would not help, so it is for routing to leave the link.
#[test]
fn a_queue_that_others_keep_full_is_a_longer_and_lossy_path() {
    for seed in seeds() {
        let mut rig = Rig::relays(path(72), seed);
        rig.start_calls(40, 10);
        rig.ends[NEAR].wire.conditions = Conditions { loss: 0.3, ..path(72 + 200) };
        rig.restart(NEAR);
        rig.run_until(Rig::is_up);
        rig.estimate(CAPACITY);
        rig.run(ms(3_000));
        let quality = rig.quality(NEAR);
        assert!(quality.rtt > ms(160) && (0.2..0.4).contains(&quality.loss), "{quality:?}");
    }
}

/// Such a host reads its acknowledgements late, and sends long after it has looked at its clock.
#[test]
fn a_starved_sender_does_not_take_its_own_lateness_for_congestion() {
    for seed in seeds() {
        let mut rig = Rig::relays(path(4), seed);
        rig.estimate(CAPACITY);
        rig.start_calls(100, 25);
        rig.run(ms(2_000));
        for turn in 1..=30 {
            // It is preempted between reading the clock and sending, each time for longer.
            let preempted = ms(10 + 4 * turn);
            rig.ends[NEAR].wire.conditions.delay = ms(2) + preempted;
            rig.run(ms(1));
            rig.ends[NEAR].wire.conditions.delay = ms(2);
            rig.pause(NEAR, preempted);
            rig.run(preempted - ms(1));
            assert!(!rig.is_limited(), "turn {turn}");
        }
        // A real queue is still found.
        rig.run(ms(1_000));
        rig.ends[NEAR].wire.conditions.rate = Some(Rate::from_kbps(20_000));
        assert!(rig.run_until(Rig::is_limited) < ms(200));
    }
}

/// Each passes on news at once, so two lanes that keep making news do nothing else.
#[test]
fn two_senders_do_not_set_and_lift_one_limit_for_ever() {
    let (capacity, measured) = (Rate::from_kbps(100), Rate::from_kbps(80));
    let (mut measurer, mut prober) = (Estimator::default(), Estimator::default());
    measurer.set_capacity(capacity);
    prober.set_capacity(capacity);
    // A later queue's measurement counts as much as the first.
    for drained in [10_000, 20_000].map(|at| wire::Instant(0) + ms(at)) {
        let (now, mut rounds) = (drained + ms(150), 0);
        while measurer.set_measured(drained, measured) {
            rounds += 1;
            assert!(rounds < 100, "the news never ends");
            assert!(prober.adopt(now, measurer.share(now)) && prober.available(now) == measured);
            prober.hurry_probing(now, 0.5);
            assert!(prober.lift_limit(now, capacity) && measurer.adopt(now, prober.share(now)));
        }
        assert_eq!(rounds, 1);
        assert_eq!(measurer.share(now), prober.share(now));
    }
}

/// Behind a policer, a link's second trunk had lost a key frame, and reported that in the middle of the test.
#[test]
fn loss_from_before_a_cut_does_not_undo_it() {
    let at = |millis: u64| wire::Instant(0) + ms(10_000 + millis);
    let feedback = |since: u64, sent: u64, datagrams: u32, delivered: u32| Feedback {
        since: at(since),
        sent_at: at(sent),
        extra_delay: Some(ms(0)),
        datagrams,
        bytes_sent: datagrams * 1_200,
        bytes_delivered: delivered * 1_200,
        reordering: ms(0),
        is_strained: false,
    };
    let (mut estimator, mut cut) = (Estimator::default(), None::<u64>);
    estimator.set_capacity(CAPACITY);
    for sent in (10..1_000).step_by(10) {
        let now = at(sent + 100);
        let usual = match cut.is_some_and(|cut| sent > cut) {
            true => feedback(sent - 10, sent, 2, 2),
            false => feedback(sent - 10, sent, 10, 4),
        };
        estimator.handle_feedback(now, &usual, Default::default);
        if cut.is_some_and(|cut| sent == cut + 40) {
            estimator.handle_feedback(now, &feedback(0, sent, 40, 1), Default::default);
        }
        cut = cut.or(estimator.is_limited().then_some(sent + 100));
    }
    assert!(cut.is_some() && estimator.is_confirmed(at(1_100)));
}

/// The link loses six datagrams in ten, whatever is sent. By chance it loses only three for a moment after the cut.
#[test]
fn a_lucky_moment_does_not_confirm_a_cut() {
    let at = |millis: u64| wire::Instant(0) + ms(10_000 + millis);
    let (mut estimator, mut cut) = (Estimator::default(), None::<u64>);
    estimator.set_capacity(CAPACITY);
    for sent in (10..1_000_u64).step_by(10) {
        let since_cut = cut.and_then(|cut| sent.checked_sub(cut));
        let (datagrams, delivered) = match since_cut {
            Some(..=120) => (3, 2),
            _ => (10, 4),
        };
        let feedback = Feedback {
            since: at(sent - 10),
            sent_at: at(sent),
            extra_delay: Some(ms(0)),
            datagrams,
            bytes_sent: datagrams * 1_200,
            bytes_delivered: delivered * 1_200,
            reordering: ms(0),
            is_strained: false,
        };
        estimator.handle_feedback(at(sent + 100), &feedback, Default::default);
        cut = cut.or(estimator.is_limited().then_some(sent + 100));
    }
    assert!(cut.is_some() && !estimator.is_limited());
}
