//! The fleet changes under its calls.

use attack::{Handle, World, address, directory, relay};
use wire::{SiteId, Span, VideoRate};

fn path(world: &mut World, [a, _]: [Handle; 2]) -> Vec<String> {
    world.phone(a).placement.clone().expect("the call is admitted").path
}

fn calls(world: &mut World, homes: [u8; 2]) -> Vec<[Handle; 2]> {
    [VideoRate::USUAL, VideoRate::NONE, VideoRate::NONE, VideoRate::NONE]
        .map(|video| world.call(video, homes))
        .into()
}

fn lost(world: &mut World, calls: &[[Handle; 2]]) -> usize {
    calls.iter().map(|&call| world.lost(call)).sum()
}

#[test]
fn relays_and_a_site_are_added_and_used_and_no_call_is_harmed() {
    let mut world = World::new(directory(&[2, 2, 1], 100.0));
    let mut calls = calls(&mut world, [0, 2]);
    world.reload(directory(&[7, 3, 6, 2], 100.0));
    world.run(Span::from_secs(8));
    calls.extend([[0, 3], [3, 2], [2, 0]].map(|homes| world.call(VideoRate::USUAL, homes)));
    assert_eq!(lost(&mut world, &calls), 0);
}

#[test]
fn relays_are_drained_and_removed_and_no_call_is_harmed() {
    let mut world = World::new(directory(&[3, 6, 3], 100.0));
    let mut calls = calls(&mut world, [0, 2]);
    let leavers = [relay(0, 2), relay(1, 4), relay(1, 5), relay(2, 2)];
    let now = world.now;
    leavers.iter().for_each(|&id| world.relay(id).drain(now));
    world.run(Span::from_secs(4));
    leavers.iter().for_each(|&id| world.kill(address(id)));
    world.reload(directory(&[2, 4, 2], 100.0));
    world.run(Span::from_secs(6));
    calls.push(world.call(VideoRate::USUAL, [0, 2]));
    assert_eq!(lost(&mut world, &calls), 0);
}

#[test]
fn relays_that_are_removed_without_warning_hand_their_calls_on() {
    let mut world = World::new(directory(&[3, 3, 3], 100.0));
    let calls = calls(&mut world, [0, 2]);
    world.reload(directory(&[2, 2, 2], 100.0));
    world.run(Span::from_secs(6));
    assert!(world.total(|status| status.counters.resumed) > 0);
    assert_eq!(lost(&mut world, &calls), 0);
}

#[test]
fn a_second_directory_does_not_cut_their_grace_short() {
    let mut world = World::new(directory(&[3, 3, 3], 100.0));
    let calls = calls(&mut world, [0, 2]);
    world.reload(directory(&[2, 2, 2], 100.0));
    world.reload(directory(&[2, 2, 2], 100.0));
    world.run(Span::from_secs(6));
    assert_eq!(lost(&mut world, &calls), 0);
}

#[test]
fn a_site_that_is_removed_is_left_by_old_calls_and_avoided_by_new_ones() {
    let mut whole = directory(&[2, 2, 2, 2], 100.0);
    whole.prices.insert((SiteId(0), SiteId(2)), 2.0);
    let mut world = World::new(whole.clone());
    let mut calls = calls(&mut world, [0, 2]);
    assert_eq!(path(&mut world, calls[0]), ["london", "paris", "madrid"]);

    let mut smaller = whole;
    smaller.sites.remove(&SiteId(1));
    smaller.sites.values_mut().for_each(|site| site.neighbours.clear());
    world.reload(smaller);
    world.run(Span::from_secs(3));
    calls.push(world.call(VideoRate::USUAL, [0, 2]));
    for &call in &calls {
        assert_eq!(path(&mut world, call), ["london", "madrid"]);
    }
    assert_eq!(lost(&mut world, &calls), 0);
}

#[test]
fn a_relay_whose_neighbours_all_restart_at_once_keeps_its_callers() {
    for wait in (0..200).step_by(20) {
        let mut world = World::new(directory(&[2, 2, 2], 100.0));
        let [a, b] = world.call(VideoRate::NONE, [0, 0]);
        world.run(Span::from_millis(wait));
        let edge = world.phone(a).placement.clone().unwrap().edge;
        let (fleet, survivor) = (world.directory.clone(), world.directory.relay_named(&edge));
        fleet.relays().filter(|&id| Some(id) != survivor).for_each(|id| world.start(id));
        world.run(Span::from_secs(3));
        assert_eq!((world.total(|status| status.counters.resumed), world.lost([a, b])), (0, 0));
    }
}

#[test]
fn the_last_site_can_be_removed_while_video_waits_for_the_link_to_it() {
    // Packets wait for only part of the time, so the reload comes at every phase of them.
    for wait in (0..20).step_by(2) {
        let mut world = World::new(directory(&[1, 1, 1], 40.0));
        let staying = world.call(VideoRate::NONE, [0, 1]);
        for _ in 0..20 {
            for credential in world.mint(VideoRate::USUAL, [1, 2]) {
                world.join(&credential, VideoRate::USUAL);
            }
        }
        world.run(Span::from_millis(500 + wait));
        let mut smaller = directory(&[1, 1, 1], 40.0);
        smaller.sites.remove(&SiteId(2));
        smaller.sites.values_mut().for_each(|site| site.neighbours.clear());
        world.reload(smaller);
        world.run(Span::from_secs(1));
        assert_eq!(world.lost(staying), 0);
    }
}

/// The new site does not run yet, so nothing is known of its links.
#[test]
fn a_new_site_leaves_a_relay_that_has_just_started_ready() {
    let mut world = World::new(directory(&[1, 1], 100.0));
    world.reload(directory(&[1, 1, 1], 100.0));
    world.kill(address(relay(2, 0)));
    world.run(Span::from_secs(3));
    assert!(world.relay(relay(0, 0)).is_ready(), "a relay stays ready");
}

#[test]
fn a_relay_dials_hundreds_of_absent_peers_a_few_at_a_time_and_all_in_the_end() {
    let mut world = World::new(attack::directory(&[1], 100.0));
    let (now, larger) = (world.now, attack::directory(&[250], 100.0));
    world.relay(attack::relay(0, 0)).set_directory(now, larger.into());
    let mut dialled = std::collections::BTreeMap::new();
    for _ in 0..8_000 {
        world.tap = Some(Vec::new());
        world.run(crate::ms(5));
        // A hello that is sent again costs no key exchange.
        let hellos = world.tap.take().unwrap().into_iter();
        let fresh =
            hellos.filter(|(_, to, hello)| dialled.insert(*to, hello.clone()).as_ref() != Some(hello));
        assert!(fresh.count() <= 8);
    }
    assert_eq!(dialled.len(), 249);
}
