//! Site leaders, missing links and dark sites.

use attack::{World, address, directory, relay};
use wire::{Rate, RelayId, SiteId, Span, VideoRate};

use crate::ms;

fn leaders(world: &mut World, site: u8) -> Vec<RelayId> {
    let relays: Vec<_> = world.directory.relays_at(SiteId(site)).collect();
    relays.into_iter().filter(|&id| world.status(id).leader).collect()
}

#[test]
fn a_leader_keeps_its_place_through_stalls_and_loses_it_when_it_dies() {
    let mut world = World::new(directory(&[3, 3], 100.0));
    let [leader] = leaders(&mut world, 0)[..] else { panic!("a site has one leader") };
    for _ in 0..10 {
        world.pause(address(leader));
        for _ in 0..30 {
            world.run(ms(10));
            assert_eq!(leaders(&mut world, 0), [leader]);
        }
        world.wake(address(leader));
        world.run(ms(130));
    }
    world.pause(address(leader));
    world.run(Span::from_secs(1));
    assert_eq!(leaders(&mut world, 0).len(), 2, "a successor has taken over from the frozen one");
}

#[test]
fn sites_with_no_link_exchange_nothing_and_their_calls_go_round() {
    let mut chain = directory(&[2; 4], 100.0);
    chain.links = [(0, 2), (0, 3), (1, 3)].map(|(a, b)| ((SiteId(a), SiteId(b)), Rate::ZERO)).into();
    let mut world = World::new(chain);
    world.tap = Some(Vec::new());
    let call = world.call(VideoRate::USUAL, [0, 3]);
    assert_eq!(world.phone(call[0]).placement.as_ref().unwrap().path.len(), 4);
    assert_eq!(world.lost(call), 0);

    let site = |at| world.directory.relays().find(|&id| address(id) == at).map(|id| id.site.0);
    let mut between_relays = world.tap.iter().flatten().filter_map(|it| site(it.0).zip(site(it.1)));
    assert!(between_relays.all(|(from, to)| from.abs_diff(to) <= 1));
}

#[test]
fn nobody_hears_a_site_go_dark_or_come_back() {
    let mut world = World::new(directory(&[2; 4], 100.0));
    let calls = [[2, 3], [2, 2], [0, 2]].map(|homes| world.call(VideoRate::USUAL, homes));
    let dark = [relay(2, 0), relay(2, 1)];
    dark.iter().for_each(|&id| world.kill(address(id)));
    world.run(Span::from_secs(2));
    dark.iter().for_each(|&id| world.start(id));
    world.run(Span::from_secs(12));

    for call in calls {
        let gap = call.map(|party| world.phone(party).longest_gap);
        assert!(gap.iter().all(|&gap| gap < ms(200)), "{gap:?}");
    }
    assert!(world.phone(calls[0][0]).placement.as_ref().unwrap().edge.starts_with("madrid"));
}

/// The welcome is held up, as when it is lost over UDP and comes again over TLS. Within one site, the edges exchange
/// their state before there is a second sample.
#[test]
fn a_slow_first_round_trip_does_not_refuse_a_call() {
    for (slow, homes) in [(0, [0, 1]), (1, [0, 1]), (0, [0, 0]), (1, [0, 0])] {
        let mut world = crate::three_sites(100.0);
        let credentials = world.mint(wire::VideoRate::NONE, homes);
        let other = world.join(&credentials[1 - slow], wire::VideoRate::NONE);
        world.run(crate::ms(300));
        let party = world.join(&credentials[slow], wire::VideoRate::NONE);
        world.deafen(party);
        world.tap = Some(Vec::new());
        world.run(crate::ms(20));
        world.pause(party);
        world.run(crate::ms(430));
        world.wake(party);
        let held = world.tap.take().unwrap().into_iter().filter(|it| it.1 == party);
        held.for_each(|(from, to, datagram)| world.inject(from, to, &datagram));
        world.run(crate::ms(1_000));
        assert_eq!(world.lost([party, other]), 0);
    }
}

#[test]
fn a_link_between_two_sites_that_died_together_is_not_shown_as_up() {
    let mut world = World::new(attack::directory(&[2; 5], 100.0));
    world.run(Span::from_secs(10));
    let relays = Vec::from_iter(world.directory.relays());
    let up = |world: &mut World| {
        world
            .relay(relays[0])
            .links()
            .iter()
            .filter(|it| it.link_status == meshline_relay::LinkStatus::Up)
            .count()
    };
    assert_eq!(up(&mut world), 5 * 4);
    relays.iter().filter(|it| it.site.0 >= 3).for_each(|&it| world.kill(attack::address(it)));
    world.run(Span::from_secs(10));
    assert_eq!(up(&mut world), 3 * 2);
}
