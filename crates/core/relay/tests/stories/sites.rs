//! WebRTC parties between sites: finding the nearest, and leaving one that is dark.

use attack::{Handle, World, address, directory};
use wire::{RelayId, SiteId, Span, VideoRate};

use crate::ms;
use crate::webrtc::{edge_of, lost};

/// Three sites. The first falls back to the second, and then to the third.
fn fleet() -> World {
    let mut directory = directory(&[4, 3, 3], 100.0);
    directory.sites.get_mut(&SiteId(0)).unwrap().neighbours = vec![SiteId(1), SiteId(2)];
    World::new(directory)
}

fn relays_at(world: &World, site: u8) -> Vec<RelayId> {
    world.directory.relays_at(SiteId(site)).collect()
}

/// Calls within site 0, whose candidates have all been checked.
fn local_calls<const N: usize>(world: &mut World) -> [[Handle; 2]; N] {
    let calls = [(); N].map(|()| world.mint_ice(VideoRate::NONE, [0, 0]).map(|it| world.browse(&it)));
    world.run(Span::from_secs(6));
    calls
}

fn takeovers(world: &World) -> u64 {
    world.total(|status| status.ice_counters.takeovers)
}

fn longest_gap(world: &mut World, calls: &[[Handle; 2]]) -> Span {
    calls.iter().flatten().map(|&party| world.browser(party).longest_gap).max().unwrap()
}

/// A call within site 0, says the backend. But the first party is 40 ms from site 2, 55 from site 1 and 70 from site 0.
fn misplaced_call(world: &mut World) -> [Handle; 2] {
    let parties = world.mint_ice(VideoRate::NONE, [0, 0]).map(|it| world.browse(&it));
    for (site, extra) in [(0, ms(70)), (1, ms(45))] {
        for relay in relays_at(world, site).into_iter().map(address) {
            world.slow_paths.extend([[parties[0], relay], [relay, parties[0]]].map(|way| (way, extra)));
        }
    }
    world.run(Span::from_secs(8));
    parties
}

#[test]
fn a_misplaced_party_moves_to_its_nearest_site_and_loses_nothing() {
    let mut world = fleet();
    let parties = misplaced_call(&mut world);
    assert_eq!(parties.map(|it| edge_of(&mut world, it).site.0), [2, 0]);
    let moves = takeovers(&world);
    world.run(Span::from_secs(30));
    assert_eq!((takeovers(&world), lost(&mut world, parties)), (moves, [0, 0]));
}

#[test]
fn its_successor_is_at_the_next_nearest_site_and_it_goes_back_when_it_can() {
    let mut world = fleet();
    let parties = misplaced_call(&mut world);
    world.run(Span::from_secs(9));
    relays_at(&world, 2).into_iter().for_each(|it| world.kill(address(it)));
    world.run(Span::from_secs(2));
    assert_eq!(edge_of(&mut world, parties[0]).site.0, 1);
    assert!(longest_gap(&mut world, &[parties]) < ms(500));
    relays_at(&world, 2).into_iter().for_each(|it| world.start(it));
    world.run(Span::from_secs(15));
    assert_eq!(edge_of(&mut world, parties[0]).site.0, 2);
}

/// The next site is 20 ms away and back. The gap was 460 ms.
#[test]
fn a_dark_sites_parties_are_heard_again_in_under_200_ms() {
    let mut world = fleet();
    let calls = local_calls::<6>(&mut world);
    relays_at(&world, 0).into_iter().for_each(|it| world.kill(address(it)));
    world.run(Span::from_secs(2));
    assert_eq!(takeovers(&world), 12);
    let gap = longest_gap(&mut world, &calls);
    assert!(gap < ms(200), "{gap:?}");
}

#[test]
fn the_next_gateway_watches_when_the_first_has_died() {
    for index in 0..3 {
        let mut world = fleet();
        let calls = local_calls::<4>(&mut world);
        [1, 2].into_iter().for_each(|site| world.kill(address(RelayId { site: SiteId(site), index })));
        // By then the dead are nobody's successors.
        world.run(Span::from_secs(24));
        relays_at(&world, 0).into_iter().for_each(|it| world.kill(address(it)));
        world.run(Span::from_secs(2));
        let gap = longest_gap(&mut world, &calls);
        assert!(gap < ms(200), "{gap:?}");
    }
}

/// The parties reach both sites by their own networks, so their echoes say nothing about the link.
#[test]
fn a_cut_link_is_not_taken_for_a_dark_site() {
    for ways in [[true, true], [true, false], [false, true]] {
        let mut world = fleet();
        let calls = local_calls::<6>(&mut world);
        for near in relays_at(&world, 0).into_iter().map(address) {
            for far in relays_at(&world, 1).into_iter().map(address) {
                let cut = [[near, far], [far, near]].into_iter().zip(ways).filter(|it| it.1);
                world.broken_paths.extend(cut.map(|it| it.0));
            }
        }
        world.run(Span::from_secs(5));
        assert_eq!(takeovers(&world), 0, "{ways:?}");
        calls.into_iter().for_each(|call| assert_eq!(lost(&mut world, call), [0, 0]));
    }
}

#[test]
fn a_watcher_that_hears_no_relay_takes_no_party() {
    for index in 0..3 {
        let mut world = fleet();
        let calls = local_calls::<6>(&mut world);
        let deaf = address(RelayId { site: SiteId(1), index });
        world.broken_paths.extend(world.directory.clone().relays().map(|it| [address(it), deaf]));
        world.run(Span::from_secs(5));
        assert_eq!(takeovers(&world), 0);
        calls.into_iter().for_each(|call| assert_eq!(lost(&mut world, call), [0, 0]));
    }
}

#[test]
fn a_call_whose_site_goes_dark_as_it_connects_goes_on() {
    let mut world = fleet();
    let parties = world.mint_ice(VideoRate::NONE, [0, 1]).map(|it| world.browse(&it));
    while parties.iter().any(|&it| world.browser(it).heard[0] == 0) {
        world.run(ms(10));
    }
    relays_at(&world, 0).into_iter().for_each(|it| world.kill(address(it)));
    world.run(Span::from_secs(3));
    let gap = longest_gap(&mut world, &[parties]);
    assert!(gap < Span::from_secs(1), "{gap:?}");
}

#[test]
fn a_dark_sites_parties_go_to_the_neighbour_that_has_time() {
    for (busy, site) in [([0.1, 0.1], 1), ([0.6, 0.1], 2), ([0.6, 0.6], 1)] {
        let mut directory = directory(&[3, 3, 3, 3], 100.0);
        // From site 1, the first is 10 ms away and the second 25.
        directory.sites.get_mut(&SiteId(1)).unwrap().neighbours = vec![SiteId(2), SiteId(3)];
        let mut world = World::new(directory);
        let calls = [(); 3].map(|()| world.mint_ice(VideoRate::NONE, [1, 1]).map(|it| world.browse(&it)));
        for _ in 0..60 {
            for (site, share) in [2, 3].into_iter().zip(busy) {
                relays_at(&world, site).into_iter().for_each(|it| world.relay(it).note_busy(share));
            }
            world.run(ms(250));
        }
        relays_at(&world, 1).into_iter().for_each(|it| world.kill(address(it)));
        world.run(Span::from_secs(1));
        assert!(
            calls.as_flattened().iter().all(|&it| edge_of(&mut world, it).site.0 == 1 + site),
            "{busy:?}"
        );
    }
}

/// The first candidate's answers are lost, or the second is of an earlier version and answers at once. The first used to take
/// the party from the second with no ticket.
#[test]
fn a_call_connects_if_the_second_candidates_answer_comes_first() {
    for delay in (0..40).step_by(4).map(ms) {
        let mut world = World::new(directory(&[2, 2], 100.0));
        let credentials = world.mint_ice(VideoRate::NONE, [0, 1]);
        let parties = credentials.each_ref().map(|it| world.browse(it));
        for relay in credentials[1].edges.iter().map(|it| it.address) {
            world.slow_paths.extend([[relay, parties[1]], [parties[1], relay]].map(|way| (way, delay)));
        }
        // A challenge gets through, and an answer does not.
        world.narrow_paths.insert([credentials[1].edges[0].address, parties[1]], 40);
        world.run(ms(400));
        world.narrow_paths.clear();
        world.run(Span::from_secs(4));
        assert!(parties.iter().all(|&it| world.browser(it).heard[0] > 0), "{delay:?}");
    }
}
