//! An end that is short of CPU time says so. What it then drops brings little more work, and is not blamed on the path.

use meshline_trunk::{Counters, Event, Health, Peer};
use wire::{Rate, Span};

use crate::rig::*;
use crate::seeds;

/// The far end's socket drops a third of what comes, for `span`. Returns what the near end has sent in that time.
fn overflow(rig: &mut Rig, span: Span, says_so: bool) -> Counters {
    let before = rig.at(NEAR).0.counters().clone();
    if says_so {
        let (far, now) = rig.at(FAR);
        far.note_overload(now + span + ms(300));
    }
    rig.ends[NEAR].wire.conditions.loss = 0.33;
    rig.run(span);
    rig.ends[NEAR].wire.conditions.loss = 0.0;
    let after = rig.at(NEAR).0.counters();
    Counters {
        sent: after.sent - before.sent,
        resent: after.resent - before.resent,
        parity: after.parity - before.parity,
        probes: after.probes - before.probes,
        ..Counters::default()
    }
}

/// Repair and probes, as a share of the other datagrams.
fn extra(Counters { sent, resent, parity, probes, .. }: Counters) -> f64 {
    let extra = resent + parity + probes;
    extra as f64 / (sent - extra) as f64
}

fn caller(seed: u64) -> Rig {
    let mut rig = Rig::access(path(30), seed);
    rig.start_calls(1, 0);
    rig.run(ms(3_000));
    rig
}

fn gateway(seed: u64) -> Rig {
    let mut rig = Rig::relays(path(30), seed);
    rig.estimate(Rate::from_mbps(400.0));
    rig.start_calls(200, 50);
    rig.run(ms(3_000));
    rig
}

#[test]
fn an_overloaded_peer_is_sent_little_repair_and_its_path_is_not_blamed() {
    for (seed, start) in seeds().flat_map(|seed| [caller, gateway].map(|start| (seed, start))) {
        let mut unaware = start(seed);
        let usual = extra(overflow(&mut unaware, ms(3_000), false));
        assert!(usual > 0.3 && unaware.quality(NEAR).loss > 0.1, "the loss was too mild: {usual}");

        let mut rig = start(seed);
        rig.ends[NEAR].events.clear();
        let extra = extra(overflow(&mut rig, ms(3_000), true));
        assert!(extra < 0.15, "{extra}");
        assert!(rig.quality(NEAR).is_overloaded && rig.quality(NEAR).loss == 0.0 && !rig.is_limited());
        assert!(!rig.ends[NEAR].events.iter().any(|(_, event)| matches!(event, Event::Health(..))));
    }
}

#[test]
fn repair_is_whole_again_once_the_overload_is_over() {
    for seed in seeds() {
        let mut rig = caller(seed);
        overflow(&mut rig, ms(1_000), true);
        rig.run(ms(500));
        assert!(!rig.quality(NEAR).is_overloaded);
        let since = rig.now;
        rig.ends[NEAR].wire.conditions.loss = 0.15;
        rig.run(ms(3_000));
        assert_eq!(rig.finish(since).lost, 0.0);
    }
}

#[test]
fn an_overloaded_peer_may_be_silent_for_longer_but_its_death_is_still_found() {
    for (seed, start) in seeds().flat_map(|seed| [caller, gateway].map(|start| (seed, start))) {
        let mut rig = start(seed);
        let (far, now) = rig.at(FAR);
        far.note_overload(now + ms(1_000));
        rig.run(ms(200));
        rig.pause(FAR, ms(5_000));
        let took = rig.run_until(|rig| rig.health(NEAR) == Health::Silent);
        assert!((ms(200)..ms(330)).contains(&took), "{took:?}");
    }
}

#[test]
fn an_overloaded_edge_and_its_caller_send_a_third_of_the_datagrams_and_lose_nothing() {
    for seed in seeds() {
        let mut rig = caller(seed);
        let (since, (edge, now)) = (rig.now, rig.at(FAR));
        edge.note_overload(now + ms(3_500));
        rig.ends[NEAR].events.clear();
        let each_second = |rig: &mut Rig| {
            rig.run(ms(500));
            let before = [NEAR, FAR].map(|end| rig.at(end).0.counters().sent);
            rig.run(ms(3_000));
            [NEAR, FAR].map(|end| (rig.at(end).0.counters().sent - before[end]) / 3)
        };
        let [during, after] = [(); 2].map(|()| each_second(&mut rig));
        assert!(
            during.iter().all(|&it| it <= 18) && after.iter().all(|&it| it >= 49),
            "{during:?} {after:?}"
        );
        assert_eq!([NEAR, FAR].map(|end| rig.at(end).0.counters().resent), [0; 2]);
        assert!(!rig.ends[NEAR].events.iter().any(|(_, event)| matches!(event, Event::Health(..))));
        assert_eq!(rig.finish(since).lost, 0.0);
    }
}

#[test]
fn a_relay_that_is_overloaded_itself_finds_a_dead_peer_late_only_by_its_backlog() {
    for seed in seeds() {
        let mut rig = gateway(seed);
        let (near, now) = rig.at(NEAR);
        near.note_overload(now + ms(1_000));
        near.note_wait(ms(15));
        rig.run(ms(200));
        rig.pause(FAR, ms(5_000));
        let took = rig.run_until(|rig| rig.health(NEAR) == Health::Silent);
        assert!((ms(60)..ms(120)).contains(&took), "{took:?}");
    }
}

/// Nothing that arrives is read sooner than that, and no more than the usual margin is added to it.
#[test]
fn a_relay_that_is_far_behind_counts_its_wait_only_once() {
    for seed in seeds() {
        let [prompt, behind] = [0, 90].map(|wait| {
            let mut rig = gateway(seed);
            let (near, now) = rig.at(NEAR);
            near.note_overload(now + ms(2_000));
            near.note_wait(ms(wait));
            rig.ends[FAR].wire.conditions.delay += ms(wait);
            rig.ends[NEAR].backlog = ms(wait);
            rig.run(ms(200));
            assert_eq!(rig.at(NEAR).0.counters().silences, 0);
            rig.pause(FAR, ms(5_000));
            rig.run_until(|rig| rig.health(NEAR) == Health::Silent)
        });
        assert!(behind < prompt + ms(90 + 10), "{prompt:?}, and {behind:?}");
    }
}

/// The acknowledgements that it reads afterwards are from before the death, and must not end the silence.
#[test]
fn a_relay_that_sees_what_has_arrived_finds_a_dead_peer_as_soon_as_with_no_backlog() {
    for seed in seeds() {
        let [prompt, behind] = [0, 150].map(|wait| {
            let mut rig = gateway(seed);
            let (near, now) = rig.at(NEAR);
            near.note_overload(now + ms(9_000));
            near.note_wait(ms(wait));
            rig.ends[FAR].wire.conditions.delay += ms(wait);
            rig.ends[NEAR].backlog = ms(wait);
            rig.run(ms(300));
            rig.ends[NEAR].looks_ahead = wait > 0;
            rig.run(ms(3_000));
            assert_eq!(rig.at(NEAR).0.counters().silences, 0);
            rig.pause(FAR, ms(5_000));
            let took = rig.run_until(|rig| rig.health(NEAR) == Health::Silent);
            rig.run(ms(300));
            assert_eq!((rig.health(NEAR), rig.at(NEAR).0.counters().silences), (Health::Silent, 1));
            rig.run(ms(5_500));
            assert!(rig.health(NEAR) < Health::Silent);
            took
        });
        assert!(behind < prompt + ms(40), "{prompt:?}, and {behind:?}");
    }
}

#[test]
fn audio_that_ends_a_gap_waits_for_no_bundle() {
    for seed in seeds() {
        let mut rig = caller(seed);
        let (edge, now) = rig.at(FAR);
        edge.note_overload(now + ms(2_000));
        rig.run(ms(500));
        rig.stop_calls();
        rig.run(ms(100));
        rig.send_as(FAR, 100, wire::TrafficClass::Control);
        rig.run(ms(5));
        rig.send(FAR, 100);
        rig.run(ms(25));
        assert!(rig.packets.last().is_some_and(|it| it.ages.is_some()));
    }
}

#[test]
fn an_overloaded_standby_bundles_replays_although_it_has_nothing_to_acknowledge() {
    for seed in seeds() {
        let mut rig = caller(seed);
        rig.stop_calls();
        rig.run(ms(200));
        let (since, (edge, now)) = (rig.now, rig.at(FAR));
        edge.note_overload(now + ms(300));
        let before = edge.counters().sent;
        for _ in 0..6 {
            rig.send_as(FAR, 100, wire::TrafficClass::AudioProtection);
            rig.run(ms(4));
        }
        assert!(rig.at(FAR).0.counters().sent <= before + 2);
        assert_eq!(rig.finish(since).lost, 0.0);
    }
}

#[test]
fn a_suspended_caller_sends_no_media_until_its_edge_has_time_again() {
    for seed in seeds() {
        let mut rig = caller(seed);
        let Some(Peer::Access(id)) = rig.ends[FAR].peer else { panic!("the far end is an edge") };
        let (edge, now) = rig.at(FAR);
        edge.note_overload(now + ms(2_000));
        edge.suspend(id.slot(), now + ms(2_000));
        rig.run(ms(100));
        let arrived =
            |rig: &Rig| rig.packets.iter().filter(|it| it.from == NEAR && it.ages.is_some()).count();
        let before = arrived(&rig);
        rig.run(ms(1_800));
        assert!(rig.quality(NEAR).is_suspended && rig.is_up());
        assert_eq!(arrived(&rig), before);
        let (edge, now) = rig.at(FAR);
        edge.announce_suspension(now, id.slot(), now);
        rig.run(ms(30));
        let since = rig.now;
        rig.run(ms(1_000));
        assert_eq!(rig.finish(since).lost, 0.0);
    }
}

#[test]
fn a_suspended_caller_probes_seldom_and_still_finds_that_its_edge_has_died() {
    for seed in seeds() {
        let mut rig = caller(seed);
        let Some(Peer::Access(id)) = rig.ends[FAR].peer else { panic!("the far end is an edge") };
        let Some(Peer::Access(own)) = rig.ends[NEAR].peer else { panic!("the near end is a caller") };
        let (near, now) = rig.at(NEAR);
        near.set_idle_probe(now, own, ms(180));
        let (edge, now) = rig.at(FAR);
        edge.note_overload(now + ms(9_000));
        edge.suspend(id.slot(), now + ms(9_000));
        rig.run(ms(100));
        rig.stop_calls();
        rig.run(ms(400));
        let before = rig.at(NEAR).0.counters().sent;
        rig.run(ms(4_000));
        assert!((8..=9).contains(&(rig.at(NEAR).0.counters().sent - before)));
        rig.pause(FAR, ms(5_000));
        let took = rig.run_until(|rig| rig.health(NEAR) == Health::Silent);
        assert!(took < ms(1_100), "{took:?}");
    }
}

#[test]
fn an_edge_tells_a_caller_of_its_overload_without_having_read_anything_from_it() {
    for seed in seeds() {
        let mut rig = caller(seed);
        rig.stop_calls();
        rig.run(ms(100));
        rig.ends[NEAR].wire.conditions.loss = 1.0;
        let (edge, now) = rig.at(FAR);
        edge.note_overload(now + ms(300));
        edge.announce_overload(now);
        rig.run(ms(25));
        assert!(rig.quality(NEAR).is_overloaded);
    }
}

/// Whatever the loss, and although its edge does not say why.
#[test]
fn a_callers_repair_and_probes_are_bounded_by_its_own_rate() {
    for seed in seeds() {
        let mut rig = Rig::access(path(150), seed);
        rig.start_calls(1, 0);
        let before = rig.at(NEAR).0.counters().sent;
        rig.ends[NEAR].wire.conditions.loss = 0.55;
        rig.run(ms(20_000));
        let each_second = (rig.at(NEAR).0.counters().sent - before) / 20;
        assert!((100..=150).contains(&each_second), "{each_second}");
    }
}
