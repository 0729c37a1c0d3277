//! Failures in which no relay dies: a private network that stops, and gateways that are listed before they run.

use attack::{Handle, World, address, directory, private_address, relay};
use wire::{Span, VideoRate};

use crate::ms;

fn calls(world: &mut World, homes: &[[u8; 2]]) -> Vec<[Handle; 2]> {
    homes.iter().map(|&homes| world.call(VideoRate::default(), homes)).collect()
}

/// Checks that the `calls` flow now, and never stopped for a second.
#[track_caller]
fn assert_flowing(world: &mut World, calls: &[[Handle; 2]]) {
    let heard =
        |world: &mut World| calls.concat().into_iter().map(|it| world.phone(it).heard.len()).collect();
    let before: Vec<_> = heard(world);
    world.run(ms(500));
    assert!(before.iter().zip(heard(world)).all(|(before, after)| after >= before + 20), "a call is silent");
    for party in calls.concat() {
        let gap = world.phone(party).longest_gap;
        assert!(
            gap < Span::from_secs(1),
            "media stopped for {gap:?}, with {} relays listed",
            world.directory.relays().count()
        );
    }
}

#[test]
fn siblings_use_their_public_addresses_for_as_long_as_their_private_network_is_down() {
    let mut fleet = directory(&[6, 2], 100.0);
    for (index, member) in &mut fleet.sites.get_mut(&relay(0, 0).site).unwrap().relays {
        member.private = Some(private_address(relay(0, *index)).ip());
    }
    let mut world = World::new(fleet);
    let mut placed = calls(&mut world, &[[0, 1]; 6]);

    world.is_private_network_down = true;
    world.run(Span::from_secs(6));
    assert_flowing(&mut world, &placed);
    // A relay that starts meanwhile finds its siblings too, and new calls are admitted.
    world.start(relay(0, 5));
    world.run(Span::from_secs(4));
    placed.extend(calls(&mut world, &[[0, 1]; 3]));
    assert_flowing(&mut world, &placed);
    assert_eq!(world.total(|status| usize::from(status.leader)), 2, "one leader for each site");
    for call in &placed {
        assert!(world.phone(call[0]).placement.as_ref().unwrap().edge.starts_with("london"));
    }

    world.is_private_network_down = false;
    world.run(Span::from_secs(16));
    world.tap = Some(Vec::new());
    assert_flowing(&mut world, &placed);
    let is_in_london = |at| (0..6).any(|index| address(relay(0, index)) == at);
    assert!(!world.tap.iter().flatten().any(|&(from, to, _)| is_in_london(from) && is_in_london(to)));
}

#[test]
fn relays_that_are_listed_before_they_run_take_no_link_from_those_that_do() {
    for grown in [[12, 4], [40, 4], [40, 40]] {
        let mut world = World::new(directory(&[4, 4], 100.0));
        let placed = calls(&mut world, &[[0, 1]; 3]);
        world.directory = directory(&grown, 100.0).into();
        let (now, listed) = (world.now, world.directory.clone());
        for id in listed.relays().filter(|id| id.index < 4) {
            world.relay(id).set_directory(now, listed.clone());
        }
        world.run(Span::from_secs(4));
        assert_flowing(&mut world, &placed);

        // One site's new relays start, and then the other's.
        for site in [0, 1] {
            listed.relays().filter(|id| id.site.0 == site && id.index >= 4).for_each(|id| world.start(id));
            world.run(Span::from_secs(8));
            assert_flowing(&mut world, &placed);
        }
    }
}

#[test]
fn callers_leave_relays_that_are_cut_off_together_with_part_of_another_site() {
    for index in 0..3 {
        let mut world = World::new(directory(&[3, 3, 3], 100.0));
        let placed = calls(&mut world, &[[0, 1], [1, 0], [0, 2], [2, 1]].repeat(2));
        let browsers = [(); 4].map(|()| crate::webrtc::call(&mut world, VideoRate::NONE).1);
        let (island, rest): (Vec<_>, Vec<_>) = world
            .directory
            .relays()
            .partition(|&id| id.site.0 == 0 && id.index != index || id == relay(2, index));
        for (&a, &b) in island.iter().flat_map(|a| rest.iter().map(move |b| (a, b))) {
            world.sever(address(a), address(b), true);
        }
        world.run(Span::from_secs(6));
        let mut gaps = Vec::from_iter(placed.concat().into_iter().map(|it| world.phone(it).longest_gap));
        gaps.extend(browsers.concat().into_iter().map(|it| world.browser(it).longest_gap));
        assert!(gaps.iter().all(|&gap| gap < ms(1_500)), "{gaps:?}");
    }
}

/// Over a long hop each call is braided over both far gateways, which pass each other's strands on.
#[test]
fn a_sites_two_relays_that_lose_each_other_are_each_sent_only_their_own_calls() {
    let mut world = World::empty(directory(&[2, 2], 100.0));
    for [near, far] in [[0, 0], [0, 1], [1, 0], [1, 1]].map(|[a, b]| [relay(0, a), relay(1, b)].map(address))
    {
        world.slow_paths.extend([([near, far], ms(55)), ([far, near], ms(55))]);
    }
    world.directory.clone().relays().for_each(|id| world.start(id));
    world.run(Span::from_secs(6));
    let browsers = [(); 6].map(|()| crate::webrtc::call(&mut world, VideoRate::NONE).1).concat();
    world.sever(address(relay(0, 0)), address(relay(0, 1)), true);
    world.run(Span::from_secs(1));
    let heard = |world: &mut World| Vec::from_iter(browsers.iter().map(|&it| world.browser(it).heard[0]));
    let before = heard(&mut world);
    world.run(Span::from_secs(4));
    let heard =
        Vec::from_iter(heard(&mut world).into_iter().zip(before).map(|(after, before)| after - before));
    assert!(heard.iter().all(|&it| it >= 195), "of 200: {heard:?}");
}
