//! A call that was admitted is not refused as a new one after a fault, or at a drained relay.

use std::sync::Arc;

use wire::{Directory, Span};

use super::{AUDIO, Conversation, calls, far_call};
use crate::world::{LONDON, NEW_YORK, PARIS, World};

fn cut_off_new_york(world: &mut World) {
    world.cut.extend([[LONDON.site, NEW_YORK.site], [PARIS.site, NEW_YORK.site]]);
}

fn drain_london(world: &mut World) {
    let mut directory = Directory::clone(&world.host(LONDON).settings.directory);
    directory.drained.relays.insert(LONDON);
    let (now, directory) = (world.now, Arc::new(directory));
    world.hosts.values_mut().for_each(|host| host.relay.set_directory(now, directory.clone()));
}

#[track_caller]
fn assert_heard_after(world: &mut World, call: &mut Conversation, seconds: u64) {
    call.talk(world, &[AUDIO], seconds);
    call.fates(world, [AUDIO]);
    call.talk(world, &[AUDIO], 2);
    assert_eq!(call.fates(world, [AUDIO])[0].lost, 0, "an admitted call is silent");
}

#[test]
fn a_call_stays_admitted_through_a_long_cut() {
    for seconds in [12, 90] {
        let (mut world, mut call) = far_call(100.0);
        call.talk(&mut world, &[AUDIO], 1);
        cut_off_new_york(&mut world);
        call.talk(&mut world, &[AUDIO], seconds);
        world.cut.clear();
        assert_heard_after(&mut world, &mut call, 5);
        assert_eq!([LONDON, NEW_YORK].map(|it| world.host(it).server.counters().calls_admitted), [1, 1]);
    }
}

#[test]
fn a_listener_whose_end_closed_during_a_cut_is_called_back() {
    let (mut world, call) = far_call(100.0);
    let speak = |world: &mut World, packets: u8| {
        for number in 0..packets {
            call.parties[0].send_on_channel(world, &[number]);
            world.run(Span::from_secs(1));
        }
        call.parties[1].collect(world).len()
    };
    cut_off_new_york(&mut world);
    speak(&mut world, 70);
    world.cut.clear();
    speak(&mut world, 15);
    assert_eq!(speak(&mut world, 5), 5);
}

#[test]
fn a_call_whose_far_server_has_died_ends_once_its_client_gives_up() {
    let (mut world, mut call) = far_call(100.0);
    call.talk(&mut world, &[AUDIO], 1);
    world.hosts.remove(&NEW_YORK);
    world.run(Span::from_secs(62));
    assert_eq!((calls(&world), world.host(LONDON).server.population().calls), (0, 0));
}

#[test]
fn a_call_at_a_drained_relay_goes_on_after_a_hold() {
    let (mut world, mut call) = far_call(100.0);
    call.talk(&mut world, &[AUDIO], 1);
    drain_london(&mut world);
    world.run(Span::from_secs(63));
    assert_heard_after(&mut world, &mut call, 1);
}
