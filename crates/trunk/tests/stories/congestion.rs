//! A queue is reported, with the share that gets through; loss, jitter and longer paths are not.

use wire::Rate;

use crate::rig::*;
use crate::seeds;

/// A trunk whose way out has just been narrowed to `share` of what it carries.
fn narrowed(conditions: Conditions, calls: u64, share: f64, seed: u64) -> Rig {
    let mut rig = Rig::relays(conditions, seed);
    rig.start_calls(calls, calls / 4);
    rig.run(ms(2_000));
    let before = rig.ends[NEAR].wire.bytes;
    rig.run(ms(2_000));
    let load = Rate::of(rig.ends[NEAR].wire.bytes - before, ms(2_000));
    rig.ends[NEAR].wire.conditions.rate = Some(load.scaled(share));
    rig
}

#[test]
fn a_fall_in_capacity_is_reported_soon_and_truly() {
    let falls = [(0.1, 60), (0.5, 75), (0.8, 200), (0.95, 700), (0.98, 1_400)];
    for (seed, (share, within)) in seeds().flat_map(|seed| falls.map(|fall| (seed, fall))) {
        let mut rig = narrowed(Conditions { loss: 0.001, ..path(72) }, 400, share, seed);
        let took = rig.run_until(|rig| !rig.congestion().is_empty());
        let delivered = f64::from(rig.congestion()[0].1);
        println!("{share} {took:?} {delivered}");
        assert!(
            took <= ms(72 + within) && (delivered - share).abs() < 0.08,
            "{share}: {took:?}, {delivered}"
        );
    }
}

#[test]
fn it_is_reported_again_while_the_queue_is_full_and_no_more_once_it_drains() {
    for seed in seeds() {
        let mut rig = narrowed(path(72), 400, 0.7, seed);
        rig.run(ms(2_000));
        let reports = rig.congestion();
        assert!((4..=10).contains(&reports.len()), "{reports:?}");
        assert!(reports.iter().all(|(_, delivered)| (0.55..0.8).contains(delivered)), "{reports:?}");

        rig.run_until(|rig| rig.congestion().len() > reports.len());
        rig.stop_calls();
        rig.start_calls(220, 55);
        rig.run(ms(3_000));
        assert_eq!(rig.congestion().len(), reports.len() + 1);
        assert_eq!(rig.quality(NEAR).queue, ms(0));
    }
}

#[test]
fn it_is_found_behind_random_loss() {
    for seed in seeds() {
        let mut rig = narrowed(Conditions { loss: 0.05, jitter: ms(3), ..path(72) }, 400, 0.5, seed);
        assert!(rig.run_until(|rig| !rig.congestion().is_empty()) <= ms(72 + 80));
        assert!((0.4..0.6).contains(&rig.congestion()[0].1), "{:?}", rig.congestion());
    }
}

#[test]
fn repair_gives_way_to_it() {
    let mut rig = narrowed(path(72), 400, 0.7, 1);
    let capacity = rig.ends[NEAR].wire.conditions.rate.unwrap();
    rig.run(ms(500));
    let before = rig.ends[NEAR].wire.bytes;
    rig.run(ms(2_000));
    let offered = Rate::of(rig.ends[NEAR].wire.bytes - before, ms(2_000));
    assert!(offered < capacity.scaled(1.05 / 0.7), "{offered:?} into {capacity:?}");
}

#[test]
fn loss_jitter_and_steps_in_delay_are_not_congestion_even_together() {
    for (seed, calls) in seeds().flat_map(|seed| [(seed, 1), (seed, 8), (seed, 60)]) {
        let mut rig = Rig::relays(path(72), seed);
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
            rig.run(ms(2_000));
        }
        assert_eq!(rig.congestion(), [], "{calls} calls");
    }
}

#[test]
fn a_peer_that_reads_too_slowly_is_neither_a_queue_nor_a_longer_path() {
    for seed in seeds() {
        let mut rig = Rig::relays(path(72), seed);
        rig.start_calls(400, 100);
        rig.run(ms(2_000));
        let rtt = rig.quality(NEAR).rtt;
        // About four fifths of what comes.
        rig.ends[FAR].turns = Some((280, ms(20)));
        rig.run(ms(700));
        assert!(
            rig.ends[NEAR].clock(rig.now) - rig.quality(NEAR).confirmed > rtt + ms(60),
            "it did not fall behind"
        );
        assert!(rig.quality(NEAR).rtt < rtt + ms(5));
        rig.ends[FAR].turns = None;
        rig.run(ms(1_000));
        assert_eq!(rig.congestion(), []);
    }
}

#[test]
fn key_frames_through_a_narrow_access_link_are_not_congestion() {
    for (seed, mbps) in seeds().flat_map(|seed| [(seed, 2.5), (seed, 4.0), (seed, 10.0)]) {
        let mut rig = Rig::access(Conditions { rate: Some(Rate::from_mbps(mbps)), ..path(20) }, seed);
        rig.start_calls(1, 1);
        rig.run(ms(20_000));
        assert_eq!(rig.congestion(), [], "{mbps} Mbit/s");
    }
}

#[test]
fn a_caller_whose_video_does_not_fit_is_told() {
    for seed in seeds() {
        let mut rig = Rig::access(path(20), seed);
        rig.start_calls(1, 1);
        rig.run(ms(3_000));
        rig.ends[NEAR].wire.conditions.rate = Some(Rate::from_mbps(1.2));
        assert!(rig.run_until(|rig| !rig.congestion().is_empty()) < ms(1_000));
    }
}

#[test]
fn a_session_that_begins_behind_a_full_queue_reports_it() {
    for seed in seeds() {
        let mut rig = Rig::relays(path(72), seed);
        rig.start_calls(40, 10);
        // Others keep the queue full, so that this trunk sees it neither fill nor drain.
        rig.ends[NEAR].wire.conditions = Conditions { loss: 0.3, ..path(72 + 200) };
        rig.restart(NEAR);
        assert!(rig.run_until(|rig| !rig.congestion().is_empty()) < ms(3_000));
        assert!((0.6..0.8).contains(&rig.congestion()[0].1), "{:?}", rig.congestion());
        // It might be only a longer, lossy path, which no shedding would cure.
        rig.run(ms(5_000));
        assert!(rig.congestion().len() <= 2, "{:?}", rig.congestion());
    }
}
