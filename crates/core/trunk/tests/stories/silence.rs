//! A failure is noticed fast, and nothing else is taken for one.

use meshline_trunk::{Event, Health, Payloads};
use wire::{Purpose, Rate, Span};

use crate::rig::*;
use crate::seeds;

fn cut(rig: &mut Rig) {
    rig.ends.iter_mut().for_each(|end| end.wire.conditions.loss = 1.0);
}

fn silences(rig: &Rig) -> u64 {
    rig.ends.iter().map(|end| end.endpoint.counters().silences).sum()
}

fn busy(conditions: Conditions, calls: u64, seed: u64) -> Rig {
    let mut rig = Rig::relays(conditions, seed);
    rig.estimate(Rate::from_mbps(400.0));
    rig.start_calls(calls, calls / 4);
    rig.run(ms(6_000 + seed * 7));
    rig
}

#[test]
fn a_cut_is_noticed_soon_after_the_answer_was_due() {
    for (seed, (calls, within)) in seeds().flat_map(|seed| [(seed, (100, 33)), (seed, (1, 80))]) {
        let mut rig = busy(path(72), calls, seed);
        rig.ends[NEAR].wire.conditions.loss = 1.0;
        let took = rig.run_until(|rig| rig.health(NEAR) == Health::Silent);
        assert!(took <= ms(73 + within), "{calls} calls: {took:?}");
        assert!(rig.run_until(|rig| rig.health(NEAR) == Health::Down) <= ms(2_000));
    }
}

#[test]
fn a_caller_notices_that_its_edge_has_died() {
    for seed in seeds() {
        let mut rig = Rig::access(path(20), seed);
        rig.start_calls(1, 0);
        rig.run(ms(3_000 + seed * 7));
        rig.pause(FAR, ms(9_000));
        let took = rig.run_until(|rig| rig.health(NEAR) == Health::Silent);
        assert!(took <= ms(85), "{took:?}");
    }
}

#[test]
fn known_loss_and_reordering_raise_no_alarm() {
    for (seed, calls) in seeds().flat_map(|seed| [(seed, 1), (seed, 40)]) {
        let mut rig = busy(Conditions { loss: 0.1, reorder: 0.02, jitter: ms(4), ..path(72) }, calls, seed);
        let before = silences(&rig);
        rig.run(ms(30_000));
        assert_eq!(silences(&rig), before, "{calls} calls");
    }
}

#[test]
fn the_margin_learns_of_bursts() {
    for seed in seeds() {
        let mut rig = busy(Conditions { loss: 0.05, burst: ms(15), ..path(72) }, 40, seed);
        let before = silences(&rig);
        rig.run(ms(30_000));
        assert!(silences(&rig) - before <= 2, "{} in some 200 bursts", silences(&rig) - before);
        let lossy = |(_, event): &&(_, Event)| matches!(event, Event::Health(_, Health::Lossy));
        assert!(rig.ends[NEAR].events.iter().filter(lossy).count() <= 1);
    }
}

#[test]
fn a_queue_that_fills_is_not_silence_nor_a_longer_path() {
    for (seed, share) in seeds().flat_map(|seed| [(seed, 0.9), (seed, 0.5), (seed, 0.1)]) {
        let mut rig = busy(path(72), 100, seed);
        rig.ends[NEAR].wire.conditions.rate = Some(Rate::scaled(rig.quality(NEAR).sent, share));
        rig.run(ms(2_000));
        assert_eq!(rig.ends[NEAR].endpoint.counters().silences, 0, "{share}");
        assert!(rig.quality(NEAR).rtt < ms(80) && rig.is_limited(), "{:?}", rig.quality(NEAR));
    }
}

#[test]
fn queues_that_fill_in_both_directions_are_not_silence() {
    for (seed, share) in seeds().flat_map(|seed| [(seed, 0.5), (seed, 0.1)]) {
        let mut rig = busy(path(72), 100, seed);
        rig.set_path(Conditions { rate: Some(rig.quality(NEAR).sent.scaled(share)), ..path(72) });
        rig.run(ms(2_000));
        assert_eq!(silences(&rig), 0, "{share}");
        assert!(rig.quality(NEAR).rtt < ms(80) && rig.is_limited(), "{:?}", rig.quality(NEAR));
    }
}

#[test]
fn nor_are_queues_that_stay_full() {
    for (seed, share) in seeds().flat_map(|seed| [(seed, 0.8), (seed, 0.5), (seed, 0.1)]) {
        let mut rig = busy(path(72), 100, seed);
        rig.ends.iter_mut().for_each(|end| end.estimator = None);
        rig.set_path(Conditions { rate: Some(rig.quality(NEAR).sent.scaled(share)), ..path(72) });
        rig.run(ms(2_000));
        assert_eq!(silences(&rig), 0, "{share}");
    }
}

#[test]
fn a_peer_that_is_often_late_is_suspected_as_quickly_as_any() {
    for seed in seeds() {
        let mut rig = busy(path(20), 40, seed);
        for turn in 0..200 {
            rig.pause(FAR, ms(10 + wire::mix(seed, turn) % 40));
            rig.run(ms(70));
        }
        assert!(rig.is_up() && !rig.is_limited());
        cut(&mut rig);
        assert!(rig.run_until(|rig| rig.health(NEAR) == Health::Silent) < ms(10 + 45));
    }
}

#[test]
fn a_relay_that_was_itself_paused_suspects_nobody() {
    for (seed, pause) in seeds().flat_map(|seed| [(seed, 60), (seed, 1_500)]) {
        let mut rig = busy(path(20), 40, seed);
        // The whole host stops, so no answer is waiting when it wakes.
        rig.pause(NEAR, ms(pause));
        rig.pause(FAR, ms(pause + 2));
        rig.run(ms(3_000));
        assert_eq!(silences(&rig), 0);
    }
}

#[test]
fn a_peer_that_wakes_from_a_pause_leaves_no_trace_in_the_measures() {
    for (seed, pause) in seeds().flat_map(|seed| [(seed, 1_000), (seed, 3_000)]) {
        let mut rig = busy(path(72), 40, seed);
        rig.pause(FAR, ms(pause));
        rig.run(ms(pause));
        assert!(rig.health(NEAR) >= Health::Silent);
        assert!(rig.run_until(Rig::is_up) < ms(200));
        for _ in 0..100 {
            rig.run(ms(10));
            let quality = rig.quality(NEAR);
            assert!(quality.rtt < ms(76) && quality.loss < 0.01 && rig.is_up(), "{quality:?}");
        }
        cut(&mut rig);
        assert!(rig.run_until(|rig| rig.health(NEAR) == Health::Silent) < ms(36 + 45));
        assert!(!rig.is_limited());
    }
}

#[test]
fn an_outage_leaves_no_loss_behind() {
    for seed in seeds() {
        let mut rig = busy(path(72), 40, seed);
        cut(&mut rig);
        rig.run(ms(700));
        rig.set_path(path(72));
        assert!(rig.run_until(Rig::is_up) < ms(100));
        rig.run(ms(100));
        assert!(rig.quality(NEAR).loss < 0.01 && rig.is_up(), "{:?}", rig.quality(NEAR));
    }
}

#[test]
fn a_path_that_gains_300_ms_and_loses_it_again_shows_within_a_second() {
    for (seed, calls) in seeds().flat_map(|seed| [(seed, 1), (seed, 40)]) {
        let mut rig = busy(path(72), calls, seed);
        rig.set_path(path(672));
        assert!(rig.run_until(|rig| rig.quality(NEAR).rtt > ms(670)) < ms(1_000));
        rig.run(ms(2_000));
        assert!(rig.is_up());
        rig.set_path(path(72));
        assert!(rig.run_until(|rig| rig.quality(NEAR).rtt < ms(80)) < ms(200));
        assert!(!rig.is_limited());
    }
}

#[test]
fn a_third_lost_is_lossy_until_it_stops() {
    for seed in seeds() {
        let mut rig = busy(path(20), 100, seed);
        rig.set_path(Conditions { loss: 0.33, ..path(20) });
        assert!(rig.run_until(|rig| rig.health(NEAR) == Health::Lossy) < ms(250));
        for _ in 0..300 {
            rig.run(ms(10));
            assert_ne!(rig.health(NEAR), Health::Good);
        }
        rig.set_path(path(20));
        assert!(rig.run_until(Rig::is_up) < ms(500));
    }
}

#[test]
fn an_idle_trunk_costs_one_probe_and_one_answer_a_period_and_forgives_their_loss() {
    for seed in seeds() {
        let mut rig = Rig::relays(Conditions { loss: 0.01, ..path(72) }, seed);
        let probes =
            |rig: &Rig| rig.ends.iter().map(|end| end.wire.by_purpose[Purpose::Probe as usize]).sum::<u64>();
        let before = probes(&rig);
        rig.run(Span::from_secs(600));
        assert!(probes(&rig) - before < 1_400, "{}", probes(&rig) - before);
        assert_eq!(silences(&rig), 0);
        cut(&mut rig);
        assert!(
            rig.run_until(|rig| rig.health(NEAR) >= Health::Silent && rig.health(FAR) >= Health::Silent)
                < ms(1_600)
        );
    }
}

#[test]
fn a_probe_ends_in_confirmation_or_in_silence() {
    let mut rig = Rig::relays(path(20), 1);
    let peer = rig.ends[NEAR].peer.unwrap();
    let (endpoint, probed_at) = rig.at(NEAR);
    endpoint.probe(probed_at, peer);
    assert!(rig.run_until(|rig| rig.quality(NEAR).confirmed >= probed_at) < ms(23));
    rig.run(ms(100));
    cut(&mut rig);
    let (endpoint, probed_at) = rig.at(NEAR);
    endpoint.probe(probed_at, peer);
    assert!(rig.run_until(|rig| rig.health(NEAR) == Health::Silent) < ms(60));
}

#[test]
fn all_that_a_dead_peer_missed_can_be_reclaimed_once_and_in_order() {
    let mut rig = busy(path(20), 40, 1);
    rig.pause(FAR, ms(9_000));
    rig.run_until(|rig| rig.health(NEAR) == Health::Silent);
    let (peer, mut payloads) = (rig.ends[NEAR].peer.unwrap(), Payloads::default());
    let (endpoint, now) = rig.at(NEAR);
    endpoint.reclaim(now, peer, &mut payloads);
    endpoint.reclaim(now, peer, &mut payloads);
    let reclaimed: Vec<_> = payloads
        .iter()
        .map(|(_, payload)| u64::from_le_bytes(*payload.first_chunk().unwrap()) as usize)
        .collect();
    assert!(reclaimed.is_sorted_by(|a, b| a < b));
    let missed =
        rig.packets.iter().enumerate().filter(|(_, packet)| packet.from == NEAR && packet.ages.is_none());
    let missed: Vec<_> = missed.map(|(id, _)| id).collect();
    assert!(missed.iter().all(|id| reclaimed.contains(id)) && reclaimed.len() < missed.len() * 5 / 4);
}

#[test]
fn an_edge_spends_nothing_on_an_offline_caller_and_takes_it_back() {
    let mut rig = Rig::access(path(20), 1);
    rig.start_calls(1, 1);
    rig.run(ms(1_000));
    cut(&mut rig);
    rig.run(ms(3_000));
    let sent = rig.ends[FAR].wire.datagrams;
    rig.run(ms(17_000));
    assert_eq!(rig.ends[FAR].wire.datagrams, sent);
    rig.set_path(path(20));
    assert!(rig.run_until(Rig::is_up) < ms(100));
    let since = rig.now;
    rig.run(ms(1_000));
    assert_eq!(rig.finish(since).lost, 0.0);
}

/// An acknowledgement is overdue, and then turns out to be held up in a queue. Waiting for it must take no work.
#[test]
fn a_trunk_sleeps_while_an_answer_is_held_up_in_a_queue() {
    for (seed, longer) in seeds().flat_map(|seed| [20, 40, 80, 160].map(|longer| (seed, longer))) {
        let mut rig = Rig::relays(path(40), seed);
        rig.start_calls(1, 0);
        rig.run(ms(3_000 + seed * 7));
        let turns = std::cell::Cell::new(0);
        for _ in 0..5 {
            rig.ends.iter_mut().for_each(|end| end.wire.conditions.delay += ms(longer));
            let until = rig.now + ms(400);
            rig.run_until(|rig| turns.replace(turns.get() + 1) > 0 && rig.now >= until);
        }
        assert!(turns.get() < 3_000, "{} turns in 2 s, with steps of {longer} ms", turns.get());
    }
}

/// The same, for an end that has little to send, on a path that has become too narrow for what it is sent.
#[test]
fn a_trunk_sends_few_probes_while_an_answer_is_held_up_in_a_queue() {
    let mut worst = [0; 2];
    for (seed, kbps) in seeds().flat_map(|seed| [100, 500, 1_000, 1_400].map(|kbps| (seed, kbps))) {
        for (is_access, audio) in [(false, 0), (true, 0), (true, 1)] {
            let mut rig = if is_access { Rig::access(path(20), seed) } else { Rig::relays(path(20), seed) };
            rig.start_streams(FAR, 1, 1);
            rig.start_streams(NEAR, audio, 0);
            rig.run(ms(3_000 + seed * 7));
            rig.ends[FAR].wire.conditions.rate = Some(Rate::from_kbps(kbps));
            rig.run(ms(5_000));
            let worst = &mut worst[usize::from(is_access)];
            *worst = rig.ends[NEAR].endpoint.counters().probes.max(*worst);
        }
    }
    assert!(worst.iter().all(|&probes| probes < 2_000), "most probes from a relay and a caller: {worst:?}");
}

/// Its samples would be discarded, and its probes would keep a site whose relays share cores late.
#[test]
fn a_late_host_sends_few_probes_to_measure_loss_inside_its_site() {
    let probes = |stall_ms| {
        let mut rig = Rig::relays(Conditions { loss: 0.02, ..path(1) }, 1);
        rig.start_calls(1, 0);
        let before = rig.ends[NEAR].endpoint.counters().probes;
        for _ in 0..100 {
            [NEAR, FAR].into_iter().for_each(|end| rig.pause(end, ms(stall_ms)));
            rig.run(ms(200));
        }
        (rig.ends[NEAR].endpoint.counters().probes - before) / 20
    };
    let (punctual, late) = (probes(0), probes(30));
    assert!(punctual > 500 && late < punctual / 5, "probes a second: {punctual} on time, and {late} if late");
}
