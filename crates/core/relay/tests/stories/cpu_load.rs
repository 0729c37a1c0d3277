//! A relay that is short of processor time turns new calls away, and keeps those that it has.

use std::collections::BTreeSet;

use attack::{World, address, relay};
use meshline_relay::{BUSY_EVERY, Shed};
use wire::{RelayId, Span, VideoRate};

use crate::{ms, three_sites};

const THROUGH_PARIS: Option<usize> = Some(3);
const DIRECT: Option<usize> = Some(2);
const REFUSED: Option<usize> = None;

/// The sites on the path of a call from London to Madrid, placed after so many `readings` from `relays`.
/// The last of those goes on being given.
fn path(world: &mut World, relays: &[RelayId], readings: &[f64]) -> Option<usize> {
    let read = |world: &mut World, busy| {
        relays.iter().for_each(|&id| world.relay(id).note_busy(busy));
        world.run(BUSY_EVERY);
    };
    readings.iter().for_each(|&busy| read(world, busy));
    let [a, _] = world.mint(VideoRate::NONE, [0, 2]).map(|it| world.join(&it, VideoRate::NONE));
    (0..12).for_each(|_| read(world, readings[readings.len() - 1]));
    let sites = world.phone(a).placement.as_ref().map(|placement| placement.path.len());
    assert_eq!(world.phone(a).is_refused, sites.is_none());
    sites
}

#[test]
fn edges_and_gateways_keep_time_for_the_calls_of_a_sibling_that_may_die() {
    for (site, when_cpu_is_short) in [(0, REFUSED), (1, DIRECT), (2, REFUSED)] {
        let (mut world, both) = (three_sites(100.0), [relay(site, 0), relay(site, 1)]);
        let first = world.call(VideoRate::NONE, [0, 2]);
        assert_eq!(path(&mut world, &both, &[0.4; 4]), THROUGH_PARIS);
        assert_eq!(path(&mut world, &both, &[0.5; 4]), when_cpu_is_short);
        assert_eq!(path(&mut world, &both, &[0.3; 12]), THROUGH_PARIS);
        assert_eq!(world.lost(first), 0);
    }
}

#[test]
fn neither_a_burst_nor_one_busy_gateway_closes_a_site() {
    assert_eq!(
        path(&mut three_sites(100.0), &[relay(0, 0), relay(0, 1)], &[1.0, 1.0, 1.0, 0.1]),
        THROUGH_PARIS
    );
    assert_eq!(path(&mut three_sites(100.0), &[relay(1, 0)], &[1.0; 8]), THROUGH_PARIS);
}

/// This shell counts hellos as work, which the daemon does not. Even so they leave capacity for calls.
#[test]
fn a_flood_of_hellos_makes_no_relay_refuse_a_call() {
    const HANDSHAKE: Span = Span::from_micros(370);
    let (mut world, edge) = (World::new(attack::directory(&[1, 1], 100.0)), relay(0, 0));
    let (first, mut sessions) = (world.call(VideoRate::NONE, [0, 1]), 0_u32..);
    let mut flood = |world: &mut World| {
        let before = world.status(edge).trunk_counters.forged;
        for _ in 0..BUSY_EVERY.0 / ms(1).0 {
            for session in sessions.by_ref().take(6) {
                let hello = [&[2 << 2], &session.to_le_bytes()[..], &[1], &[9; 48]].concat();
                world.inject(address(relay(0, 99)), address(edge), &hello);
            }
            world.run(ms(1));
        }
        let spent = HANDSHAKE * (world.status(edge).trunk_counters.forged - before);
        world.relay(edge).note_busy((spent.0 as f64 / BUSY_EVERY.0 as f64).min(1.0));
    };
    (0..6).for_each(|_| flood(&mut world));
    let second = world.mint(VideoRate::NONE, [0, 1]).map(|it| world.join(&it, VideoRate::NONE));
    (0..4).for_each(|_| flood(&mut world));
    assert_eq!([first, second].map(|call| world.lost(call)), [0, 0]);
}

/// Each relay of the first site has a trunk to all 28 at the others.
#[test]
fn a_busy_relay_reports_its_load_across_the_links_that_are_in_use_and_not_to_the_whole_fleet() {
    let mut world = World::new(attack::directory(&[2, 7, 7, 7, 7], 20_000.0));
    let call = world.call(VideoRate::NONE, [0, 1]);
    let mut handled = |busy| {
        let handled = |world: &mut World| [1, 3].map(|site| world.relay(relay(site, 0)).signals_handled());
        let before = handled(&mut world);
        for _ in 0..16 {
            (0..2).for_each(|index| world.relay(relay(0, index)).note_busy(busy));
            world.run(BUSY_EVERY);
        }
        let after = handled(&mut world);
        [0, 1].map(|at| after[at] - before[at])
    };
    let [_, calm, _, busy] = [0.1, 0.1, 0.5, 0.5].map(&mut handled);
    assert!(busy[0] >= calm[0] + 3 && busy[1] < calm[1] + 3, "{calm:?} {busy:?}");
    assert_eq!(world.lost(call), 0);
}

/// The world's datagrams never wait, so the relay is driven by hand meanwhile.
fn fall_behind(world: &mut World, edge: RelayId, behind: Span) {
    world.pause(address(edge));
    for wait in (60..140).map(|it| ms(it).min(behind)) {
        let (now, lane) = (world.now, world.relay(edge));
        lane.handle_waited(now, now - wait, address(relay(0, 99)), &mut []);
        lane.note_backlog(now);
        lane.advance(now, &mut wire::Outbox::default());
        world.run(ms(1));
    }
    world.wake(address(edge));
    assert!(world.status(edge).lane_loads[0].overloaded);
}

#[test]
fn a_stall_of_its_host_closes_a_relay_only_if_it_has_work() {
    for (busy, is_open) in [(0.06, true), (0.3, false)] {
        let (mut world, edge) = (World::new(attack::directory(&[1, 1, 1], 100.0)), relay(0, 0));
        assert_ne!(path(&mut world, &[edge], &[busy; 4]), REFUSED);
        fall_behind(&mut world, edge, ms(140));
        assert_eq!(path(&mut world, &[edge], &[busy]) != REFUSED, is_open);
    }
}

/// A relay is fully busy for 2 s, and falls so far `behind`. Its callers then stay, but send no video for `lull`.
/// Returns whether it admits a call after that.
fn admits_after_a_lull(behind: Span, lull: Span) -> bool {
    let (mut world, edge) = (World::new(attack::directory(&[1, 1], 100.0)), relay(0, 0));
    let calls = [(); 3].map(|_| world.call(VideoRate::USUAL, [0, 1]));
    let read = |world: &mut World, busy, span: Span| {
        for _ in 0..span.0 / BUSY_EVERY.0 {
            world.relay(edge).note_busy(busy);
            world.run(BUSY_EVERY);
        }
    };
    read(&mut world, 1.0, ms(2_000));
    fall_behind(&mut world, edge, behind);

    calls.as_flattened().iter().for_each(|&party| world.phone(party).has_video = false);
    read(&mut world, 0.3, lull);
    let [a, _] = world.mint(VideoRate::NONE, [0, 1]).map(|it| world.join(&it, VideoRate::NONE));
    read(&mut world, 0.3, ms(500));
    world.phone(a).placement.is_some()
}

#[test]
fn a_relay_that_has_shed_video_admits_no_call_in_the_lull_that_follows() {
    assert!(!admits_after_a_lull(ms(140), ms(2_000)), "its calls had only slowed down");
    assert!(admits_after_a_lull(ms(140), ms(9_000)), "no lull lasts so long");
}

/// It is not far enough behind to shed video, and its callers slow down by themselves.
#[test]
#[should_panic(expected = "its calls had only slowed down")]
fn known_issue_a_relay_that_has_shed_nothing_admits_a_call_in_a_lull() {
    assert!(!admits_after_a_lull(ms(60), ms(2_000)), "its calls had only slowed down");
}

#[test]
fn a_party_that_joined_a_full_relay_is_admitted_if_the_other_joins_when_it_has_time_again() {
    let mut world = World::new(attack::directory(&[1, 1], 100.0));
    let read = |world: &mut World, busy, readings| {
        for _ in 0..readings {
            world.relay(relay(0, 0)).note_busy(busy);
            world.run(BUSY_EVERY);
        }
    };
    read(&mut world, 1.0, 8);
    let [a, b] = world.mint(VideoRate::NONE, [0, 1]);
    let a = world.join(&a, VideoRate::NONE);
    read(&mut world, 1.0, 4);
    read(&mut world, 0.1, 48);
    let b = world.join(&b, VideoRate::NONE);
    read(&mut world, 0.1, 8);
    assert_eq!(world.lost([a, b]), 0);
    assert!(world.phone(a).placement.is_some());
}

/// The kernel drops the media of those addresses, so they must be right, and must go when the suspension does.
#[test]
fn a_lane_that_suspends_calls_names_the_addresses_of_the_newest() {
    let (mut world, edge) = (World::new(attack::directory(&[1], 100.0)), relay(0, 0));
    let calls = [VideoRate::USUAL, VideoRate::NONE, VideoRate::NONE, VideoRate::USUAL].map(|video| {
        let parties = world.mint_ice(video, [0, 0]).map(|it| world.browse(&it));
        world.run(ms(1_000));
        parties
    });
    world.pause(address(edge));
    for wait in 0..400 {
        let (now, lane) = (world.now, world.relay(edge));
        lane.handle_waited(now, now - ms(wait) / 2, address(relay(0, 99)), &mut []);
        lane.note_backlog(now);
        lane.advance(now, &mut wire::Outbox::default());
        world.run(ms(1));
    }
    let suspended: BTreeSet<_> = world.relay(edge).shed_addresses().collect();
    let expected = [(calls[0], Shed::Video), (calls[2], Shed::All), (calls[3], Shed::All)];
    assert_eq!(suspended, expected.iter().flat_map(|&(call, shed)| call.map(|it| (it, shed))).collect());
    assert!(world.relay(edge).shedding().is_some());
    world.wake(address(edge));
    // The first reading covers the backlog.
    for _ in 0..2 {
        world.relay(edge).note_busy(0.1);
        world.run(BUSY_EVERY);
    }
    assert_eq!((world.relay(edge).shedding(), world.relay(edge).shed_addresses().count()), (None, 0));
}
