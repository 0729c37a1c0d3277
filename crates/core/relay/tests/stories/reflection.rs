//! A source address can be forged, so no more is sent to one than came from it until it has been proved.

use std::net::SocketAddr;

use attack::{World, address, relay};
use wire::{Span, VideoRate};

use crate::{ms, three_sites};

fn victim(port: usize) -> SocketAddr {
    ([203, 0, 0, 66], port as u16).into()
}

/// The bytes that went from `address`, and to it.
fn traffic(world: &World, address: SocketAddr) -> (usize, usize) {
    let bytes = |is_counted: bool, datagram: &Vec<u8>| if is_counted { datagram.len() } else { 0 };
    let each = world
        .tap
        .iter()
        .flatten()
        .map(|(from, to, it)| (bytes(*from == address, it), bytes(*to == address, it)));
    each.fold((0, 0), |sum, one| (sum.0 + one.0, sum.1 + one.1))
}

#[test]
fn no_datagram_that_was_ever_sent_draws_a_larger_reply_from_a_relay_that_has_forgotten_it() {
    let mut world = World::empty(attack::directory(&[2], 100.0));
    world.tap = Some(Vec::new());
    (0..2).for_each(|index| world.start(relay(0, index)));
    world.run(Span::from_secs(3));
    world.call(VideoRate::NONE, [0, 0]).into_iter().for_each(|party| world.kill(party));
    let overheard = world.tap.replace(Vec::new()).unwrap();

    (0..2).for_each(|index| world.start(relay(0, index)));
    for (port, (_, to, datagram)) in overheard.iter().enumerate() {
        world.inject(victim(2 * port), *to, datagram);
        world.inject(
            victim(2 * port + 1),
            address(relay(0, 0)),
            &datagram[..datagram.len().min(29 + port % 30)],
        );
        world.run(ms(11));
    }
    world.run(Span::from_secs(6));
    let exchanges: Vec<_> = (0..2 * overheard.len()).map(|port| traffic(&world, victim(port))).collect();
    assert!(exchanges.iter().all(|(request, reply)| reply <= request));
    assert!(exchanges.iter().any(|&(_, reply)| reply > 48), "some hello was welcomed");
}

#[test]
fn a_caller_can_not_turn_its_video_on_a_victim() {
    let mut world = three_sites(100.0);
    let [talker, listener] = world.mint(VideoRate::USUAL, [0, 1]);
    let edge = listener.edges[0].id;
    world.join(&talker, VideoRate::USUAL);
    let rogue = crate::attach(&mut world, edge, &listener.token, None);
    world.run(Span::from_secs(1));
    assert!(world.rogue(rogue).heard.len() > 100);

    // Its shortest datagrams, each newer than the last, and each from another of the victim's ports.
    let (peer, probe) = (world.rogue(rogue).access.unwrap(), wire::Purpose::Probe as u8);
    world.pause(rogue);
    world.tap = Some(Vec::new());
    for port in 0..100 {
        let stamp = (world.now.0 as u32).to_le_bytes();
        let plain = [&stamp[..], &vec![0; port]].concat();
        let datagram = world.rogue(rogue).endpoint.forge(peer, probe, 10_000 + port as u64, &plain).unwrap();
        world.inject(victim(port), address(edge), &datagram);
        world.run(ms(20));
    }
    assert_eq!(world.status(edge).trunk_counters.roams, 100);
    for (request, reply) in (0..100).map(|port| traffic(&world, victim(port))) {
        assert!(reply <= request, "{reply} bytes for {request}");
    }
}
