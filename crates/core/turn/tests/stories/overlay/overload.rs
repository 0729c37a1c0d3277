//! What a server leaves undone while its lane is overloaded.

use wire::embedded::Item;
use wire::{CallId, Kind, Span};

use super::AUDIO;
use super::connection::*;
use crate::client::{CHANNEL, User};
use crate::last_mile::rtp;
use crate::world::{Host, World};

/// Has the server of `user` read a `payload` from it, with a gate that `sheds` every call or none.
fn send_under_overload(world: &mut World, user: &User, payload: &[u8], sheds: bool) {
    let head = [CHANNEL, payload.len() as u16].map(u16::to_be_bytes);
    let mut datagram = [head.as_flattened(), payload].concat();
    let (now, Host { server, wires, .. }) = (world.now, world.host(user.server));
    let datagrams = [(now, user.client.address, &mut datagram[..])].into_iter();
    server.handle_datagrams(now, datagrams, Some(&|_: Option<CallId>, _: Kind, _: Span| sheds), wires);
}

#[test]
fn only_the_media_of_a_suspended_call_is_dropped_unread_and_it_goes_on_afterwards() {
    let (mut world, mut call) = connected(100.0);
    let [a, b] = call.parties.clone();
    let mut passes = |payload: &[u8], sheds| {
        send_under_overload(&mut world, &a, payload, sheds);
        b.collect_after(&mut world, Span::from_millis(100)).iter().any(|it| it.payload == payload)
    };
    assert!(passes(&rtp(0, 7, 1, 0, 100), false));
    assert!(!passes(&rtp(1, 7, 2, 4_800, 100), true));
    assert!(passes(&DATA, true));
    assert_eq!(world.host(a.server).server.counters().shed, 1);
    assert_eq!(call.loses(&mut world, [AUDIO], 1), 0);
}

/// Whether the server of `user` drops a `datagram` unread, if its `gate` is so.
fn drops(
    world: &mut World,
    user: &User,
    mut datagram: Vec<u8>,
    gate: fn(Option<CallId>, Kind, Span) -> bool,
) -> bool {
    let (now, Host { server, wires, .. }) = (world.now, world.host(user.server));
    let before = server.counters().shed;
    server.handle_datagrams(
        now,
        [(now, user.client.address, &mut datagram[..])].into_iter(),
        Some(&gate),
        wires,
    );
    server.counters().shed > before
}

#[test]
fn a_new_partys_checks_are_dropped_unread_and_not_those_of_a_call() {
    let (mut world, call) = connected(100.0);
    let new = checked_pair(&mut world, ["carol", "dave"], FIRST, 2);
    let send = || [&[0, 0x16, 0, 0, 0x21, 0x12, 0xa4, 0x42][..], &[0; 12]].concat();
    let dropped =
        [&call, &new].map(|it| drops(&mut world, &it.parties[0], send(), |call, _, _| call.is_none()));
    assert_eq!(dropped, [false, true]);
    assert!(!drops(&mut world, &new.parties[0], send(), |call, _, _| call.is_some()));
}

#[test]
fn video_is_dropped_unread_and_audio_is_not() {
    let (mut world, call) = connected(100.0);
    let dropped = [100, 1_100].map(|bytes| {
        let packet = rtp(0, 7, 1, 0, bytes);
        let datagram =
            [[CHANNEL, packet.len() as u16].map(u16::to_be_bytes).as_flattened(), &packet].concat();
        drops(&mut world, &call.parties[0], datagram, |_, kind, _| kind == Kind::Video)
    });
    assert_eq!(dropped, [false, true]);
}

#[test]
fn it_names_the_channels_of_suspended_calls_and_no_others() {
    let (mut world, call) = connected(100.0);
    checked_pair(&mut world, ["carol", "dave"], FIRST, 2);
    let (now, server) = (world.now, &world.host(FIRST[0]).server);
    assert_eq!(
        server.shed_channels(now, |_, has_video| Some(has_video)),
        [(call.parties[0].client.address, CHANNEL, false)]
    );
    assert_eq!(server.shed_channels(now, |_, _| None::<bool>), []);
}

/// A lane that suspends a call drops all of its media, and no signal.
#[test]
fn the_checks_of_an_admitted_call_do_not_travel_as_its_media() {
    let (mut world, call) = connected(100.0);
    let [mut a, b] = call.parties;
    check(&mut world, &mut a, &b, 1);
    let batch = &mut world.host(a.server).server.outboxes()[0];
    std::mem::take(batch).drain(|item| match item {
        Item::Packet(packet, body) if packet.kind == Kind::Signal => batch.send(packet, &[], body),
        _ => {}
    });
    let is_check = |payload: &[u8]| payload.starts_with(&[0, 1]) && payload.len() > rtp::CHALLENGE_BYTES;
    assert!(b.collect(&mut world).iter().any(|it| is_check(&it.payload)), "a suspended call's check is lost");
}
