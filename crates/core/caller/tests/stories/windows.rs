//! A receiver that asks for a window of messages, and what a call costs the store.

use meshline_caller::Event;

use crate::world::{A, B, World, ms};

/// The parties are 250 ms apart there and back, and each is nearly as far from the cell.
fn far_apart(window: u16, is_durable: bool) -> World {
    let mut world = World::new(2, true, 1);
    (world.weather.delay, world.options.window) = (ms(105), window);
    for app in &mut world.apps {
        (app.durable, app.pace) = (is_durable, Some(ms(1)));
    }
    world
}

fn numbered(numbers: std::ops::Range<u8>) -> Vec<Vec<u8>> {
    numbers.map(|number| vec![number; 40]).collect()
}

#[test]
fn a_burst_within_the_window_takes_a_round_trip_and_a_request_or_two() {
    for is_durable in [false, true] {
        for (count, limit) in [(20, 600), (200, 800)] {
            let mut world = far_apart(256, is_durable).joined();
            let before = world.store.requests;
            numbered(0..count).iter().for_each(|body| world.send(A, body));
            world.run(ms(limit));
            assert_eq!((world.apps[B].messages(), world.apps[A].acked()), (numbered(0..count), count.into()));
            assert_eq!(world.store.requests - before, 1 + usize::from(is_durable));
            assert!(world.apps[B].doubtful.is_empty());
        }
    }
}

/// The later incarnation asks for no window, so only the record can tell it how many to doubt.
#[test]
fn a_receiver_that_loses_its_state_gets_one_window_again_and_is_told_which() {
    let mut world = far_apart(5, false).joined();
    (world.apps[B].lacks_peer, world.apps[B].lacks_store) = (true, true);
    numbered(0..12).iter().for_each(|body| world.send(A, body));
    world.run(ms(2_000));
    (world.apps[B].lacks_peer, world.apps[B].lacks_store, world.options.window) = (false, false, 1);
    world.join(B);
    world.run(ms(8_000));
    assert_eq!(world.apps[B].messages(), [numbered(0..5), numbered(0..12)].concat());
    assert_eq!(world.apps[B].doubtful, numbered(0..5));
}

#[test]
fn a_message_that_is_sent_after_a_restart_is_not_doubted() {
    let mut world = far_apart(256, false).joined();
    world.join(B);
    world.run(ms(3_000));
    world.send(A, b"new");
    world.run(ms(1_000));
    assert_eq!((world.apps[B].messages().len(), world.apps[B].doubtful.len()), (1, 0));
}

#[test]
fn queued_messages_wait_after_a_pause_until_the_record_has_been_read() {
    let mut world = far_apart(256, false).joined();
    let is_waking = |world: &World| world.apps[B].caller.as_ref().unwrap().is_waking(world.now);
    world.store.down = true;
    world.run(ms(3_000));
    assert!(!is_waking(&world));
    let paused = world.apps[B].pause();
    world.run(ms(3_000));
    world.apps[B] = paused;
    assert!(is_waking(&world), "the app's thread may run before the caller's next turn");
    world.run(ms(3_000));
    assert!(is_waking(&world));
    world.store.down = false;
    world.run(ms(4_000));
    assert!(!is_waking(&world));
}

#[test]
fn they_also_wait_during_a_cut_and_after_it() {
    let mut world = far_apart(256, false).joined();
    let is_waking = |world: &World| world.apps[B].caller.as_ref().unwrap().is_waking(world.now);
    world.apps[B].pace = Some(ms(60_000));
    numbered(0..4).iter().for_each(|body| world.send(A, body));
    world.run(ms(2_000));
    assert!(!is_waking(&world));
    (world.apps[B].offline, world.store.down) = (true, true);
    world.run(ms(4_000));
    assert!(is_waking(&world));
    world.apps[B].offline = false;
    world.run(ms(4_000));
    assert!(is_waking(&world));
    world.store.down = false;
    world.run(ms(4_000));
    assert!(!is_waking(&world));
}

#[test]
fn a_call_that_was_cancelled_stops_ringing_at_once() {
    let mut world = far_apart(64, false);
    world.join(A);
    numbered(0..22).iter().for_each(|body| world.send(A, body));
    world.run(ms(2_000));
    world.hang_up(A);
    world.run(ms(2_000));
    world.join(B);
    world.run(ms(10_000));
    let when = |is_it: fn(&Event) -> bool| world.apps[B].events.iter().find(|it| is_it(&it.1)).unwrap().0;
    let rang = when(|it| *it == Event::PeerHungUp) - when(|it| matches!(it, Event::Control { .. }));
    // This store gives only eight fragments at a time, so that is two more fetches.
    assert!(rang < ms(700) && world.apps[B].messages() == numbered(0..22), "{rang:?}");
}

#[test]
fn the_mean_call_writes_twice_for_each_party_and_once_for_each_message_that_a_state_file_holds() {
    for is_durable in [false, true] {
        let mut world = far_apart(1, is_durable).joined();
        for turn in 0..12 {
            world.send(turn % 2, b"hello");
            world.run(ms(1_000));
        }
        world.hang_up(A);
        world.run(ms(3_000));
        assert!(world.apps.iter().all(|app| app.acked() == 6 && app.ended().is_some_and(|it| it.settled)));
        let (puts, fetches) = (world.store.puts, world.store.requests - world.store.puts);
        assert_eq!((puts, fetches), (if is_durable { 16 } else { 4 }, 16));
    }
}

#[test]
fn a_caller_asks_a_silent_cell_less_and_less_often_and_is_back_within_four_seconds() {
    let mut world = World::talking(2);
    world.store.down = true;
    world.send(A, b"hello");
    world.run(ms(10_000));
    let before = world.store.requests;
    world.run(ms(30_000));
    assert!((10..=15).contains(&(world.store.requests - before)), "{}", world.store.requests - before);
    world.store.down = false;
    world.run(ms(4_000));
    assert_eq!(world.apps[A].acked(), 1);
}
