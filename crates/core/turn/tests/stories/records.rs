//! What the record of a call between two TURN servers says.

use std::net::SocketAddr;
use std::ops::Range;

use relay::{CallRecord, Ending};
use wire::{Instant, Span};

use crate::client::User;
use crate::overlay::far_user;
use crate::world::{LONDON, NEW_YORK, World};

/// Two clients that have permitted each other's host. The first has this RTT.
fn call(last_mile_ms: u64) -> (World, [User; 2]) {
    let mut world = World::new(100.0, Default::default());
    let [mut a, mut b] =
        [(LONDON, 1, last_mile_ms), (NEW_YORK, 2, 0)].map(|it| far_user(&mut world, it.0, it.1, it.2));
    a.permit(&mut world, SocketAddr::new(b.relayed.ip(), 0)).unwrap();
    b.permit(&mut world, SocketAddr::new(a.relayed.ip(), 0)).unwrap();
    (world, [a, b])
}

fn audio(now: Instant, number: u16) -> Vec<u8> {
    let clock = (now.0 * 48 / 1_000) as u32;
    [&[0x80, 111][..], &number.to_be_bytes(), &clock.to_be_bytes(), &[1; 80]].concat()
}

/// The first client sends the packets of audio that have these `numbers`, one every 20 ms.
fn talk(world: &mut World, [a, b]: &mut [User; 2], numbers: Range<u16>) {
    for number in numbers {
        let packet = audio(world.now, number);
        a.send(world, b.relayed, &packet);
        world.run(Span::from_millis(20));
    }
}

fn record(world: &World) -> CallRecord {
    let [record] = relay::merge(&world.stretches).try_into().unwrap();
    record
}

#[test]
fn packets_that_waited_for_admission_are_not_slow_where_they_arrive() {
    let (mut world, mut users) = call(195);
    talk(&mut world, &mut users, 0..150);
    world.run(Span::from_secs(70));
    let record = record(&world);
    let audio = record.parties.iter().map(|it| it.at_edge.audio).find(|it| it.received > 140);
    assert_eq!((audio.map(|it| it.slow), record.blame), (Some(0), None));
}

#[test]
fn a_call_keeps_its_verdict_if_a_server_dies_while_it_waits_for_its_silent_client() {
    let (mut world, mut users) = call(0);
    talk(&mut world, &mut users, 0..150);
    world.run(Span::from_secs(5));
    assert!(!record(&world).is_complete && record(&world).blame.is_some(), "it may go on");
    world.hosts.remove(&LONDON);
    world.run(Span::from_secs(65));
    let record = record(&world);
    assert_eq!((record.blame, record.is_hit, record.is_complete), (None, false, false), "{record:#?}");
    assert!(record.parties.iter().any(|it| it.ending == Ending::Idle));
}

#[test]
fn a_silence_in_a_call_counts_no_packet_twice() {
    let (mut world, mut users) = call(0);
    for first in [0, 100, 200] {
        talk(&mut world, &mut users, first..first + 100);
        world.run(Span::from_secs(4));
    }
    world.run(Span::from_secs(65));
    let (record, last) = (record(&world), world.stretches.iter().filter(|it| !it.is_provisional));
    assert_eq!((world.stretches.len(), record.is_complete), (8, true));
    assert_eq!(relay::merge(last), [record]);
}

#[test]
fn a_client_whose_downlink_loses_half_is_blamed_by_its_challenges() {
    for is_lossy in [false, true] {
        let (mut world, mut users) = call(0);
        let (peer, mut challenges) = (users[1].relayed, 0);
        users[0].send(&mut world, peer, &[&[0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42][..], &[7; 12]].concat());
        for number in 0..1_000 {
            let [a, b] = &mut users;
            let packet = audio(world.now, number);
            b.send(&mut world, a.relayed, &packet);
            talk(&mut world, &mut users, number..number + 1);
            for packet in users[0].collect_after(&mut world, Span::ZERO) {
                let [0, 1, _, _, id @ ..] = &packet.payload[..20] else { continue };
                challenges += 1;
                if !is_lossy || challenges % 2 == 1 {
                    users[0].send(&mut world, peer, &[&[1, 0x11, 0, 0], id].concat());
                }
            }
        }
        world.run(Span::from_secs(65));
        let record = record(&world);
        let party = record.parties.iter().find(|it| it.echoes.answered > 0).unwrap();
        assert_eq!(record.blame, is_lossy.then_some(relay::Blame::LastMile(party.party)), "{record:#?}");
    }
}
