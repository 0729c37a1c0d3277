//! One fault at a time, and what it costs.

use std::net::IpAddr;

use proptest::prelude::*;
use wire::{RelayId, Span};

use crate::world::{Fault, Plan, SITE, World, address_of, ms};

/// The first address of the first relay.
fn address() -> IpAddr {
    address_of(0, 0)
}

/// A site that has served for long enough to have floors.
fn running(plan: Plan) -> World {
    let mut world = World::new(plan, 1);
    assert!(world.settle(ms(10_000)));
    world.run(ms(2_000));
    world.judge.take_gap(world.now, address());
    world
}

/// Checks that the address has kept its clients and its promises through `act`, and returns the longest gap.
#[track_caller]
fn gap_of(world: &mut World, act: impl FnOnce(&mut World)) -> Span {
    let lineage = world.shard(address()).lineage;
    act(world);
    assert_eq!(world.judge.broken, [].into());
    assert_eq!(world.shard(address()).lineage, lineage, "its clients were lost");
    world.judge.take_gap(world.now, address())
}

fn cable(relay: usize) -> [Fault; 2] {
    [Fault::CutIn(relay, 0), Fault::CutOut(relay, 0)]
}

#[test]
fn a_site_that_starts_together_serves_within_half_a_second() {
    assert!(World::new(Plan { addresses_each: 2, ..Plan::default() }, 1).settle(ms(500)));
}

#[test]
fn a_relay_that_starts_alone_serves_every_address() {
    let mut world = World::new(Plan::default(), 1);
    world.begin(Fault::Dead(0));
    world.begin(Fault::Dead(1));
    world.run(ms(4_500));
    assert!(world.all_addresses().into_iter().all(|it| world.holder(it) == Some(2)));
}

#[test]
fn with_no_fault_nothing_moves_though_one_datagram_in_a_hundred_is_lost() {
    let mut world = running(Plan::default());
    assert!(gap_of(&mut world, |it| it.suffer(&[Fault::Loss(1)], ms(60_000))) <= ms(40));
    assert!((0..3).all(|it| world.counters(it).inherited + world.counters(it).ended == 0));
}

#[test]
fn the_heir_takes_over_from_a_holder_that_fails_and_gives_the_address_back() {
    let faults: [&[Fault]; 5] =
        [&[Fault::Dead(0)], &[Fault::Paused(0)], &cable(0), &cable(0)[..1], &cable(0)[1..]];
    for (faults, relays) in faults.into_iter().flat_map(|it| [(it, 2), (it, 3)]) {
        let mut world = running(Plan { relays, ..Plan::default() });
        let gap = gap_of(&mut world, |it| it.suffer(faults, ms(1_000)));
        assert!(gap <= ms(125) && world.holder(address()) == Some(1), "{faults:?} cost {gap:?}");
        let gap = gap_of(&mut world, |it| assert!(it.settle(ms(13_000))));
        assert!(gap <= ms(60), "going back after {faults:?} cost {gap:?}");
    }
}

#[test]
fn stalls_of_50_ms_move_nothing_and_lose_no_packet() {
    let mut world = running(Plan::default());
    let (began, before) = (world.now, world.judge.packets(address()));
    gap_of(&mut world, |world| {
        for phase in 0..100 {
            world.suffer(&[Fault::Paused(0)], ms(50));
            world.run(ms(450) + Span(phase * 211));
        }
    });
    assert!((0..3).all(|it| world.counters(it).inherited + world.counters(it).ended == 0));
    assert!(world.judge.packets(address()) - before >= ((world.now - began).0 / ms(20).0) as usize - 1);
}

#[test]
fn an_address_returns_later_after_each_needless_move_but_soon_after_a_restart() {
    let mut world = running(Plan::default());
    let mut seconds_away = |fault| {
        let began = world.now;
        world.suffer(&[fault], ms(120));
        assert!(world.holder(address()) != Some(0) && world.settle(ms(100_000)));
        (world.now - began).0 / 10_000_000 * 10
    };
    let faults = [Fault::Paused(0), Fault::Paused(0), Fault::Paused(0), Fault::Dead(0)];
    assert_eq!(faults.map(&mut seconds_away), [10, 20, 40, 10]);
}

#[test]
fn the_second_heir_takes_over_from_the_first() {
    let mut world = running(Plan::default());
    let gap = gap_of(&mut world, |world| {
        world.begin(Fault::Dead(0));
        world.run(ms(200));
        world.suffer(&[Fault::Dead(1)], ms(1_000));
    });
    assert!(gap <= ms(160) && world.holder(address()) == Some(2), "{gap:?}");
}

#[test]
fn the_second_heir_takes_over_from_one_that_fails_before_it_has_its_lease() {
    for (first, second) in [Fault::Dead(0), Fault::Unfit(0)]
        .into_iter()
        .flat_map(|it| [(it, Fault::Dead(1)), (it, Fault::Paused(1))])
    {
        for after in (5..60).step_by(10) {
            let mut world = running(Plan::default());
            let gap = gap_of(&mut world, |world| {
                world.begin(first);
                while world.counters(1).inherited == 0 {
                    world.run(ms(1));
                }
                world.run(ms(after));
                world.suffer(&[second], ms(500));
            });
            assert!(gap <= ms(250) && world.holder(address()) == Some(2), "{first:?}, {after} ms: {gap:?}");
        }
    }
}

#[test]
fn an_heir_that_stalls_for_300_ms_takes_over_whenever_its_holder_dies() {
    for (relays, stall_from) in (0..400).step_by(25).flat_map(|it| [(2, it), (3, it)]) {
        let mut world = running(Plan { relays, ..Plan::default() });
        let gap = gap_of(&mut world, |world| {
            for now in 0..1_000 {
                if now == 340 {
                    world.begin(Fault::Dead(0));
                }
                if now == stall_from {
                    world.begin(Fault::Paused(1));
                } else if now == stall_from + 300 {
                    world.end(Fault::Paused(1));
                }
                world.run(ms(1));
            }
        });
        assert!(gap <= ms(480), "{relays} relays, from {stall_from} ms: {gap:?}");
    }
}

#[test]
fn a_holder_that_has_stalled_carries_on_if_its_only_sibling_takes_over_and_dies() {
    for dies_after in (80..300).step_by(20) {
        let mut world = running(Plan { relays: 2, ..Plan::default() });
        let gap = gap_of(&mut world, |world| {
            world.begin(Fault::Paused(0));
            world.run(ms(dies_after));
            assert_eq!(world.counters(1).inherited, 1);
            world.begin(Fault::Dead(1));
            world.run(ms(300 - dies_after));
            world.end(Fault::Paused(0));
            world.run(ms(700));
        });
        assert!(gap <= ms(480) && world.holder(address()) == Some(0), "after {dies_after} ms: {gap:?}");
    }
}

#[test]
fn a_takeover_loses_only_what_came_until_just_after_the_claim_and_a_short_pause_nothing() {
    let lost = |faults: &[Fault], span, phase| {
        let mut world = running(Plan::default());
        world.run(ms(phase));
        let before = world.judge.packets(address());
        gap_of(&mut world, |world| {
            world.suffer(faults, span);
            world.run(ms(1_000) - span);
        });
        50_usize.saturating_sub(world.judge.packets(address()) - before)
    };
    let by_crashes: usize = (0..20).map(|phase| lost(&[Fault::Dead(0)], ms(1_000), phase)).sum();
    assert!(by_crashes <= 80, "{by_crashes} packets of 20 ms in 20 crashes");
    assert_eq!(lost(&[Fault::Loss(100)], ms(60), 1), 0, "the lease ran out, and came back");
}

#[test]
fn an_heir_that_sheds_calls_gives_the_address_back_at_once_and_keeps_its_own() {
    let mut world = running(Plan::default());
    gap_of(&mut world, |it| it.suffer(&[Fault::Paused(0)], ms(125)));
    assert!(gap_of(&mut world, |it| it.run(ms(200))) <= ms(21) && world.holder(address()) == Some(1));
    assert!(gap_of(&mut world, |it| it.suffer(&[Fault::Shedding(1)], ms(200))) <= ms(60));
    assert_eq!([address(), address_of(1, 0)].map(|it| world.holder(it)), [Some(0), Some(1)]);
}

#[test]
fn a_relays_two_addresses_go_to_different_siblings_in_both_families() {
    let mut world = running(Plan { addresses_each: 2, routers: 2, has_ipv6: true, ..Plan::default() });
    gap_of(&mut world, |it| it.suffer(&[Fault::Dead(0)], ms(200)));
    let next_hops = |address| [0, 1].map(|router| world.routes[&(router, address)]);
    assert_eq!([address_of(0, 0), address_of(0, 1)].map(next_hops), [[1, 1], [2, 2]]);
}

#[test]
fn a_drain_is_a_move_however_slow_the_network() {
    for hook in [None, Some((ms(3_000), ms(3_000)))] {
        let mut world = running(Plan { hook, ..Plan::default() });
        world.begin(Fault::Unfit(0));
        let gap = gap_of(&mut world, |world| {
            world.run(ms(20));
            assert!(world.is_handing_over(0));
            world.run(ms(200) + hook.map_or(Span::ZERO, |it| it.1));
        });
        assert!(gap <= ms(60) && world.holder(address()) == Some(1) && !world.is_handing_over(0), "{gap:?}");
    }
}

#[test]
fn a_relay_that_the_directory_drains_or_no_longer_lists_hands_over() {
    let mut world = running(Plan::default());
    world.publish(|it| _ = it.drained.relays.insert(RelayId { site: SITE, index: 0 }));
    assert!(gap_of(&mut world, |it| it.run(ms(300))) <= ms(60));
    assert_eq!(world.holder(address()), Some(1));

    // With other lanes it can stand in for nobody.
    world.publish(|it| it.sites.get_mut(&SITE).unwrap().relays.get_mut(&1).unwrap().lanes = 2);
    assert!(gap_of(&mut world, |it| it.run(ms(300))) <= ms(60));
    assert_eq!((world.holder(address()), world.status(1, address())), (Some(2), None));
}

#[test]
fn an_heir_that_is_removed_from_the_directory_and_does_not_know_takes_nothing() {
    let mut world = running(Plan::default());
    world.begin(Fault::Removed(1));
    assert!(gap_of(&mut world, |it| it.run(ms(10_000))) <= ms(21));
    assert_eq!((world.holder(address()), world.heir(address())), (Some(0), Some(2)));
    world.begin(Fault::Unfit(1));
    assert!(gap_of(&mut world, |it| it.run(ms(30_000))) <= ms(21));
}

#[test]
fn a_holder_whose_heir_fails_serves_alone_and_answers_within_half_a_second() {
    let mut world = running(Plan { relays: 2, ..Plan::default() });
    let answers = world.judge.answers;
    world.begin(Fault::Dead(1));
    assert!(gap_of(&mut world, |it| it.run(ms(2_000))) <= ms(21));
    assert!(world.judge.answers > answers + 50 && (ms(250)..ms(500)).contains(&world.judge.slowest_answer));
    world.begin(Fault::Unfit(0));
    assert!(gap_of(&mut world, |it| it.run(ms(1_000))) <= ms(21) && !world.is_handing_over(0));
}

#[test]
fn an_heir_that_lacks_records_takes_none_over() {
    let lacks: [&[Fault]; 3] = [&[Fault::Paused(1)], &cable(1), &[Fault::RecordLoss(100)]];
    for faults in lacks {
        let mut world = running(Plan { relays: 2, ..Plan::default() });
        let lineage = world.shard(address()).lineage;
        world.suffer(faults, ms(1_500));
        world.begin(Fault::Dead(0));
        world.run(ms(2_500));
        assert_eq!((world.holder(address()), world.heir(address())), (None, None));
        world.run(ms(1_500));
        assert!(world.shard(address()).lineage != lineage && world.judge.broken.is_empty());
    }
}

#[test]
fn clients_outlive_a_move_of_ten_seconds_and_a_holder_that_restarts_meanwhile() {
    let mut world = running(Plan::default());
    world.plan.hook = Some((ms(10_000), ms(10_000)));
    let gap = gap_of(&mut world, |world| {
        world.suffer(&[Fault::Dead(0)], ms(1_000));
        world.run(ms(10_000));
    });
    assert!(gap <= ms(10_200), "{gap:?}");
}

#[test]
fn two_routers_that_disagree_give_no_second_holder() {
    let mut world = running(Plan { routers: 2, ..Plan::default() });
    world.begin(Fault::RouterDeaf(1));
    let gap = gap_of(&mut world, |it| it.suffer(&[Fault::Filtered(0, 1), Fault::Filtered(1, 0)], ms(100)));
    assert!(gap <= ms(21) && world.holder(address()) == Some(0) && world.counters(1).claims > 0);

    // Each of the two reaches only the router that sends the address to it.
    let apart = [Fault::CutIn(0, 0), Fault::CutOut(0, 0), Fault::CutIn(1, 1), Fault::CutOut(1, 1)];
    let gap = gap_of(&mut world, |world| {
        world.suffer(&apart, ms(1_000));
        assert_eq!([0, 1].map(|router| world.routes[&(router, address())]), [1, 0]);
    });
    assert!(gap <= ms(21) && world.holder(address()) == Some(0));
}

/// Each claims the address from the other, and each router follows in its own time. One may turn away and back within a lease.
#[test]
fn two_relays_that_fight_through_slow_routers_never_both_hold_the_lease() {
    for seed in 0..200 {
        let mut world =
            World::new(Plan { relays: 2, routers: 3, hook: Some((ms(1), ms(60))), ..Plan::default() }, seed);
        assert!(world.settle(ms(10_000)));
        world.suffer(&[Fault::Filtered(0, 1), Fault::Filtered(1, 0)], ms(1_000));
        assert_eq!(world.judge.broken, [].into(), "seed {seed}");
    }
}

#[test]
fn a_router_that_is_down_stops_neither_the_holder_nor_a_drain() {
    let mut world = running(Plan { routers: 2, ..Plan::default() });
    world.begin(Fault::RouterDown(0));
    assert!(gap_of(&mut world, |it| it.run(ms(1_000))) <= ms(21));
    assert_eq!(world.status(0, address()).unwrap().silent_routers.len(), 1);
    assert!(gap_of(&mut world, |it| it.suffer(&[Fault::Unfit(0)], ms(500))) <= ms(140));
    assert_eq!(world.holder(address()), Some(1));
}

#[test]
fn with_a_router_down_a_holder_goes_on_after_a_pause_or_a_cut_whether_or_not_its_heir_lives() {
    for faults in [&[Fault::Paused(0)][..], &[Fault::CutIn(0, 1)], &[Fault::Paused(0), Fault::Dead(1)]] {
        let mut world = running(Plan { routers: 2, ..Plan::default() });
        world.begin(Fault::RouterDown(0));
        world.run(ms(500));
        let gap = gap_of(&mut world, |world| {
            world.suffer(faults, ms(1_000));
            world.run(ms(500));
        });
        assert!(gap <= ms(1_120) && world.holder(address()) == Some(0), "{faults:?} cost {gap:?}");
    }
}

#[test]
fn with_a_router_down_a_drained_address_stays_with_the_heir_until_the_router_is_back() {
    let mut world = running(Plan { routers: 2, ..Plan::default() });
    world.begin(Fault::RouterDown(0));
    world.suffer(&[Fault::Unfit(0)], ms(500));
    world.run(ms(13_000));
    assert_eq!(world.holder(address()), Some(1));
    world.end(Fault::RouterDown(0));
    gap_of(&mut world, |it| assert!(it.settle(ms(13_000))));
}

/// The sibling restarts with a directory that lacks the holder, and each of the two reaches only one router.
#[test]
fn a_relay_takes_no_address_from_a_holder_that_it_has_never_heard_of() {
    let mut world = running(Plan { relays: 3, routers: 2, ..Plan::default() });
    // The address is moved to another relay's line, so it stays in the directory when its holder leaves.
    world.publish(|it| {
        let relays = &mut it.sites.get_mut(&SITE).unwrap().relays;
        let first = relays[&0].floating.clone();
        let second = std::mem::replace(&mut relays.get_mut(&1).unwrap().floating, first);
        relays.get_mut(&0).unwrap().floating = second;
    });
    let apart = [(0, 0), (1, 1), (2, 1)].map(|(a, b)| [Fault::CutIn(a, b), Fault::CutOut(a, b)]);
    apart.into_iter().flatten().chain([Fault::Removed(0)]).for_each(|it| world.begin(it));
    world.suffer(&[Fault::Dead(1), Fault::Dead(2)], ms(10));
    assert!(gap_of(&mut world, |it| it.run(ms(10_000))) <= ms(21));
    assert_eq!(world.holder(address()), Some(0));
}

#[test]
fn clients_outlive_the_restart_of_the_only_router() {
    let mut world = running(Plan::default());
    let gap = gap_of(&mut world, |world| {
        world.suffer(&[Fault::RouterDown(0)], ms(5_000));
        world.run(ms(500));
    });
    assert!(gap <= ms(5_200), "{gap:?}");
}

#[test]
fn clients_are_served_and_answered_while_the_router_drops_or_polices_the_probes() {
    for (relays, rate) in [100, 90, 70, 50, 30].into_iter().flat_map(|it| [(2, it), (3, it)]) {
        let mut world = running(Plan { relays, ..Plan::default() });
        let gap = gap_of(&mut world, |it| it.suffer(&[Fault::Policed(rate)], ms(10_000)));
        assert!(gap < ms(200) && world.judge.slowest_answer < ms(500), "{relays} relays, {rate}%: {gap:?}");
        // Its heir has kept up.
        let gap = gap_of(&mut world, |world| {
            world.run(ms(100));
            world.suffer(&[Fault::Dead(world.holder(address()).unwrap())], ms(500));
        });
        assert!(gap < ms(200), "{relays} relays, after {rate}%: {gap:?}");
    }
}

#[test]
fn a_relay_that_cannot_hear_the_holder_does_not_take_its_clients() {
    let mut world = running(Plan { relays: 2, ..Plan::default() });
    let gap = gap_of(&mut world, |it| it.suffer(&[Fault::Filtered(0, 1), Fault::Filtered(1, 0)], ms(30_000)));
    assert!(gap <= ms(160), "{gap:?}");
}

#[test]
fn replays_of_all_that_was_said_move_nothing_and_keep_no_dead_holder() {
    let mut world = running(Plan { relays: 2, ..Plan::default() });
    world.overheard = Some(Vec::new());
    world.suffer(&[Fault::Unfit(0)], ms(300));
    assert!(world.settle(ms(13_000)));
    let overheard = world.overheard.take().unwrap();
    let replay = |world: &mut World| {
        for some in overheard.chunks(100) {
            some.iter().for_each(|(_, it)| (0..2).for_each(|relay| world.inject(relay, it.datagram.clone())));
            world.run(ms(5));
        }
    };
    world.judge.take_gap(world.now, address());
    assert!(gap_of(&mut world, replay) <= ms(21) && world.holder(address()) == Some(0));
    let gap = gap_of(&mut world, |world| {
        world.begin(Fault::Dead(0));
        replay(world);
    });
    assert!(gap <= ms(160) && world.holder(address()) == Some(1));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    #[test]
    fn a_datagram_that_is_changed_or_cut_short_is_rejected(changes in prop::collection::vec(any::<(usize, u8)>(), 200)) {
        let mut world = World::new(Plan { relays: 2, ..Plan::default() }, 1);
        world.overheard = Some(Vec::new());
        world.run(ms(500));
        let before = world.counters(1).rejected;
        for ((_, mut it), &(place, bits)) in world.overheard.take().unwrap().into_iter().rev().zip(&changes) {
            let place = place % it.datagram.len();
            if bits == 0 { it.datagram.truncate(place) } else { it.datagram[place] ^= bits }
            world.inject(1, it.datagram);
        }
        world.run(ms(1));
        prop_assert_eq!(world.counters(1).rejected - before, 200);
    }
}
