//! Parties of an admitted call are killed, and join again without their state.

use attack::{Handle, World, address, directory};
use wire::{Credential, Span, VideoRate};

use crate::{ms, streams_held};

const VIDEO: VideoRate = VideoRate::USUAL;

/// A call that fills the only link. If it `has_moved`, its edges are not those that a new run tries first.
fn only_call(has_moved: bool) -> (World, [Credential; 2], [Handle; 2]) {
    let mut world = World::new(directory(&[3, 3], 3.0));
    let credentials = world.mint(VIDEO, [0, 1]);
    let call = credentials.each_ref().map(|it| world.join(it, VIDEO));
    world.run(Span::from_secs(3));
    for edge in credentials.iter().map(|it| it.edges[0].id).filter(|_| has_moved) {
        world.kill(address(edge));
        world.run(Span::from_secs(1));
        world.start(edge);
        world.run(Span::from_secs(7));
    }
    assert!(is_full(&mut world));
    (world, credentials, call)
}

fn is_full(world: &mut World) -> bool {
    let other = world.call(VIDEO, [0, 1]);
    world.run(Span::from_secs(1));
    world.phone(other[0]).is_refused
}

#[test]
fn a_call_whose_parties_both_rejoin_has_the_bandwidth_that_is_kept_for_it() {
    for (has_moved, away_ms, apart_ms, first) in [
        (false, 300, 0, 0),
        (false, 3_000, 0, 0),
        (false, 35_000, 0, 0),
        (false, 3_000, 10_000, 0),
        (false, 35_000, 10_000, 1),
        (true, 3_000, 0, 0),
        (true, 35_000, 0, 0),
        (true, 3_000, 10_000, 1),
    ] {
        let (mut world, credentials, call) = only_call(has_moved);
        call.iter().for_each(|&it| world.kill(it));
        let again = [(first, away_ms), (1 - first, apart_ms)].map(|(party, wait_ms)| {
            world.run(ms(wait_ms));
            assert!(wait_ms < 10_000 || is_full(&mut world), "its bandwidth went to another call");
            world.join(&credentials[party], VIDEO)
        });
        world.run(Span::from_secs(6));
        let case = (has_moved, away_ms, apart_ms, first);
        for party in again {
            let phone = world.phone(party);
            assert!(!phone.is_refused && phone.has_heard() && phone.allowed == VIDEO, "{case:?}");
        }
        assert_eq!(streams_held(&world), 2.0, "{case:?}");
    }
}

#[test]
fn one_whose_bandwidth_has_gone_to_another_call_is_refused() {
    for has_hung_up in [false, true] {
        let (mut world, credentials, call) = only_call(false);
        let now = world.now;
        match has_hung_up {
            true => world.phone(call[0]).caller.hang_up(now),
            false => call.iter().for_each(|&it| world.kill(it)),
        }
        world.run(Span::from_secs(if has_hung_up { 4 } else { 80 }));
        assert!(!is_full(&mut world));
        call.iter().for_each(|&it| world.kill(it));
        let again = credentials.each_ref().map(|it| world.join(it, VIDEO));
        world.run(Span::from_secs(3));
        assert!(again.iter().all(|&it| world.phone(it).placement.is_none()));
        assert_eq!(streams_held(&world), 2.0);
    }
}

#[test]
fn a_party_rejoins_at_its_edge_though_no_relay_has_a_lease() {
    for has_moved in [false, true] {
        let (mut world, credentials, call) = only_call(has_moved);
        let now = world.now;
        world.directory.clone().relays().for_each(|relay| world.relay(relay).set_current_until(now));
        world.kill(call[0]);
        let again = world.join(&credentials[0], VIDEO);
        world.run(Span::from_secs(8));
        assert!(!world.phone(again).is_refused && world.phone(again).has_heard(), "{has_moved}");
    }
}
