//! A caller sends a packet with no bytes to a WebRTC party, which leaves while that packet is queued.

use attack::address;
use trunk::{Endpoint, Settings};
use wire::{Credential, Kind, Outbox, VideoRate};

use crate::{attach, ms, three_sites};

#[test]
fn an_empty_packet_for_a_webrtc_party_that_has_left_does_no_harm() {
    let mut world = three_sites(100.0);
    let [a, b] = world.mint_ice(VideoRate::USUAL, [0, 1]);
    // Party B uses only its candidate at the neighbouring site, so what it is sent is shaped to that link's rate.
    let edge = a.edges[0].clone();
    let away = Credential { edges: vec![edge.clone()], ..b.clone() };
    // A call between the two kinds of client is refused. So party A keeps a ticket from before both became browsers.
    let callers = [&a, &b].map(|it| attach(&mut world, edge.id, &it.token, None));
    world.run(ms(1_000));
    let ticket = world.rogue(callers[0]).ticket();
    callers.into_iter().for_each(|it| world.kill(it));
    let [former, browser] = [a.clone(), attack::with_ice(away)].map(|it| world.browse(&it));
    (world.browser(browser).video_packets, world.browser(browser).is_judged) = (1, false);
    world.run(ms(5_000));
    world.kill(former);
    let sender = attach(&mut world, edge.id, &a.token, ticket);
    world.run(ms(200));
    world.tap = Some(Vec::new());
    world.rogue(sender).say(Kind::Video, &[0x80; 1_000]);
    world.run(ms(50));
    let is_heard = world.tap.take().unwrap().iter().any(|it| it.1 == browser && it.2.len() == 1_000);
    assert!(is_heard, "the caller's video reaches the browser");
    world.kill(browser);

    // Party B begins a second session with its token, and holds back the datagram that would complete it.
    let (from, now) = ("10.9.0.9:5000".parse().unwrap(), world.now);
    let (mut second, mut out) = (Endpoint::for_caller(now, Settings::default(), [9; 32]), Outbox::default());
    second.dial(now, edge.address, edge.key, b.token.as_bytes());
    second.advance(now, &mut out);
    world.tap = Some(Vec::new());
    out.iter().for_each(|(to, datagram)| world.inject(from, to, datagram));
    world.run(ms(3));
    out.clear();
    for (_, _, mut welcome) in world.tap.take().unwrap().into_iter().filter(|it| it.1 == from) {
        second.handle_datagram(world.now, address(edge.id), &mut welcome, &mut Default::default());
    }
    second.advance(world.now, &mut out);

    // One key frame, within the reservation, and then a packet of video that is only its kind byte.
    (0..50).for_each(|n| world.rogue(sender).say(Kind::Video, &[n; 1_000]));
    world.rogue(sender).say(Kind::Video, &[]);
    world.run(ms(1));
    out.iter().for_each(|(to, datagram)| world.inject(from, to, datagram));
    world.run(ms(100));

    let call = world.call(VideoRate::NONE, [0, 1]);
    assert_eq!(world.lost(call), 0);
}
