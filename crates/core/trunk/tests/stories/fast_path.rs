//! An untroubled access trunk takes its fast path, and meets trouble just as it would without it.

use meshline_trunk::{Health, Payloads};
use wire::Span;

use crate::rig::*;
use crate::seeds;

/// One call that has settled. A trunk that shares a link has no fast path, and is otherwise the same.
fn talking(conditions: Conditions, seed: u64, has_fast_path: bool) -> Rig {
    let mut rig = Rig::access(conditions, seed);
    for end in rig.ends.iter_mut().filter(|_| !has_fast_path) {
        end.endpoint.set_link(end.peer.unwrap(), LINK);
    }
    rig.marks_audio = true;
    rig.start_calls(1, 0);
    rig.run(ms(3_000 + seed * 137 % 2_000));
    assert_eq!(rig.ends.each_ref().map(|end| end.endpoint.counters().fast_path > 0), [has_fast_path; 2]);
    rig
}

#[test]
fn nearly_all_of_a_clean_call_takes_the_fast_path_and_is_still_measured() {
    for (seed, rtt) in seeds().flat_map(|seed| [4, 40, 80].map(|rtt| (seed, rtt))) {
        let mut rig = talking(path(rtt), seed, true);
        rig.run(ms(30_000));
        for end in [NEAR, FAR] {
            let (quality, (endpoint, now)) = (rig.quality(end), rig.at(end));
            let counters = endpoint.counters();
            assert!(counters.fast_path * 10 > counters.received * 9 && counters.resent == 0, "{counters:?}");
            assert!(now - quality.heard < ms(25) && now - quality.confirmed < ms(rtt + 50), "{quality:?}");
            assert!(quality.rtt.0.abs_diff(ms(rtt).0) < 2_000 && quality.loss == 0.0, "{quality:?}");
        }
    }
}

#[test]
fn a_loss_is_repaired_as_soon() {
    for (seed, end) in seeds().flat_map(|seed| [(seed, NEAR), (seed, FAR)]) {
        let [slow, fast] = [false, true].map(|has_fast_path| {
            let mut rig = talking(path(40), seed, has_fast_path);
            let since = rig.now;
            rig.ends[end].wire.conditions.loss = 1.0;
            rig.run(ms(20));
            rig.set_path(path(40));
            rig.run(ms(1_000));
            assert_eq!(rig.finish(since).lost, 0.0);
            let oldest = rig.packets.iter().map(|packet| packet.ages.unwrap().0).max().unwrap();
            (oldest, rig.ends[end].endpoint.counters().resent)
        });
        assert!(fast.0 <= slow.0 + ms(2) && fast.1 == slow.1, "{fast:?} against {slow:?}");
    }
}

#[test]
fn a_dead_edge_is_noticed_as_soon_and_the_same_audio_is_reclaimed() {
    for seed in seeds() {
        let [slow, fast] = [false, true].map(|has_fast_path| {
            let mut rig = talking(path(40), seed, has_fast_path);
            rig.pause(FAR, Span::from_secs(60));
            let took = rig.run_until(|rig| rig.health(NEAR) == Health::Silent);
            rig.run(ms(200) - took);
            let (edge, (caller, now), mut payloads) =
                (rig.ends[NEAR].peer.unwrap(), rig.at(NEAR), Payloads::default());
            caller.reclaim(now, edge, &mut payloads);
            (took, payloads.iter().map(|(sent_at, payload)| (sent_at, payload.to_vec())).collect::<Vec<_>>())
        });
        assert!(fast.0 <= slow.0 + ms(2), "{:?} against {:?}", fast.0, slow.0);
        assert!(fast.1.len() >= 10 && fast.1 == slow.1);
    }
}

/// The rig checks every delivery.
#[test]
fn no_packet_is_delivered_twice_or_said_to_be_younger_than_it_is() {
    let clean = path(10);
    let troubles = [
        Conditions { duplicate: 0.1, ..clean },
        Conditions { corrupt: 0.05, ..clean },
        Conditions { jitter: ms(30), ..clean },
        Conditions { delay: ms(1), ..clean },
        Conditions { delay: ms(30), ..clean },
        Conditions { delay: ms(200), ..clean },
    ];
    for (seed, end) in seeds().flat_map(|seed| [(seed, NEAR), (seed, FAR)]) {
        for trouble in troubles {
            let mut rig = talking(clean, seed, true);
            let since = rig.now;
            (rig.flattery, rig.ends[end].drift) = (ms(1), 90);
            rig.run(ms(10_000));
            rig.pause(1 - end, trouble.delay);
            rig.run(ms(2_000));
            rig.ends[end].wire.conditions = trouble;
            rig.run(ms(2_000));
            assert_eq!(rig.finish(since).lost, 0.0);
        }
    }
}

#[test]
fn an_edge_that_is_behind_keeps_to_it_and_one_that_is_overloaded_says_so_at_once() {
    for seed in seeds() {
        let mut rig = talking(path(40), seed, true);
        let before = rig.ends[FAR].endpoint.counters().fast_path;
        for _ in 0..1_000 {
            let (edge, now) = rig.at(FAR);
            edge.note_backlog(now);
            rig.run(ms(5));
        }
        let (edge, now) = rig.at(FAR);
        assert!(edge.counters().fast_path > before + 230, "{:?}", edge.counters());
        edge.note_overload(now + ms(300));
        assert!(rig.run_until(|rig| rig.quality(NEAR).is_overloaded) <= ms(50));
    }
}

/// As when a transit relay dies: the edge has no audio for 150 ms, and then a replay beside the live packets.
/// For 20 ms from `lossy_at` on, it loses all that `end` sends. Returns the oldest age at which a packet arrived.
fn gap_and_replay(rig: &mut Rig, (end, lossy_at): (usize, u64)) -> Span {
    let since = rig.now;
    rig.stop_calls();
    rig.start_streams(NEAR, 1, 0);
    for at in (0..600).step_by(10) {
        rig.ends[end].wire.conditions.loss = f64::from(u8::from((lossy_at..lossy_at + 20).contains(&at)));
        if at == 150 {
            rig.start_streams(FAR, 1, 0);
        }
        for _ in 0..2 * usize::from([160, 200, 240].contains(&at)) {
            rig.send_as(FAR, 100, wire::TrafficClass::AudioProtection);
        }
        rig.run(ms(10));
    }
    assert_eq!(rig.finish(since).lost, 0.0);
    rig.packets.iter().map(|packet| packet.ages.unwrap().0).max().unwrap()
}

#[test]
fn a_gap_and_its_replay_stay_on_it() {
    let mut slow = 0;
    for seed in seeds() {
        let mut rig = talking(path(20), seed, true);
        let count = |rig: &Rig| rig.ends.iter().map(|it| it.endpoint.counters().fast_path).sum::<u64>();
        let (packets, fast) = (rig.packets.len(), count(&rig));
        gap_and_replay(&mut rig, (NEAR, 600));
        slow += ((rig.packets.len() - packets) as u64).saturating_sub(count(&rig) - fast);
    }
    assert!(slow <= 2 * seeds().count() as u64, "{slow} packets took the slow path");
}

#[test]
fn a_loss_during_them_is_repaired_as_soon() {
    for (seed, lossy_at) in (0..).zip((0..300).step_by(10)) {
        for end in [NEAR, FAR] {
            let [slow, fast] =
                [false, true].map(|it| gap_and_replay(&mut talking(path(20), seed, it), (end, lossy_at)));
            assert!(fast <= slow + ms(2), "{fast:?} against {slow:?}, from {end} at {lossy_at}");
        }
    }
}
