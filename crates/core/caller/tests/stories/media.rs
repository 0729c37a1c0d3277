//! Whole, at most once, and in time.

use meshline_caller::{MAX_PAYLOAD, SendError, Stream};

use crate::world::{A, B, World, ms};

#[test]
fn payloads_of_every_size_arrive_unchanged_through_reordering_and_duplication() {
    let mut world = World::new(2, true, 1);
    world.apps[A].talks = false;
    let mut world = world.joined();
    (world.weather.jitter, world.weather.duplication) = (ms(15), 0.5);
    let sizes = [0, 1, 1_200, 1_232, 1_233, 1_472, 2_460, 2_461, MAX_PAYLOAD];
    let payloads = sizes.map(|size| (0..size).map(|at| (at % 251) as u8).collect::<Vec<_>>());
    for payload in &payloads {
        let now = world.now;
        world.caller(A).send_media(now, Stream::Video, payload).unwrap();
        world.run(ms(200));
    }
    assert!(world.apps[B].media.iter().map(|(_, payload)| payload).eq(&payloads));
    let now = world.now;
    assert_eq!(
        world.caller(A).send_media(now, Stream::Video, &[0; MAX_PAYLOAD + 1]),
        Err(SendError::TooLarge)
    );
}

#[test]
fn late_packets_and_copies_are_dropped_and_counted() {
    let mut world = World::talking(2);
    world.weather.duplication = 1.0;
    // Each last mile takes 10 ms, and counts twice.
    for delay in [355, 360, 30] {
        world.weather.delay = ms(delay);
        world.run(ms(1_000));
    }
    world.apps[A].talks = false;
    world.run(ms(1_000));
    let summary = world.caller(B).summary();
    assert_eq!((summary.late_dropped, world.apps[B].missed()), (50, 50));
    // Three seconds of packets, and the one that was on its way to the edge when they began.
    assert_eq!((summary.duplicates_dropped, summary.received), (151, world.apps[A].spoken - 50));
}

/// The hop's clock used to come round to taking half of the queue for distance, and the receiver's followed it.
#[test]
fn a_queue_that_never_drains_makes_no_late_packet_seem_in_time() {
    let mut world = World::talking(2);
    (world.weather.delay, world.uplink_queue) = (ms(281), ms(100));
    world.run(ms(1_000));
    let heard = world.caller(B).summary().received;
    world.run(ms(300_000));
    assert_eq!(world.caller(B).summary().received, heard, "each took 401 ms");

    world.uplink_queue = ms(0);
    world.run(ms(1_000));
    assert!(world.caller(B).summary().received > heard + 30);
}

#[test]
fn a_stolen_relay_can_not_hide_the_age_of_a_packet_that_was_overtaken() {
    for (held, late) in [(300, 0), (390, 50), (1_000, 50), (7_000, 50)] {
        let mut world = World::talking(2);
        world.theft = Some(ms(held));
        world.run(ms(3_000));
        world.theft = None;
        world.run(ms(8_000));
        assert_eq!(
            (world.caller(B).summary().late_dropped, world.apps[B].missed()),
            (late, late),
            "{held} ms"
        );
    }
}

/// No packet is older than 380 ms, and most are overtaken.
#[test]
fn packets_that_an_honest_path_reorders_are_all_delivered() {
    let mut world = World::talking(2);
    world.weather.jitter = ms(320);
    world.run(ms(20_000));
    world.weather.jitter = ms(0);
    world.run(ms(1_000));
    assert_eq!((world.caller(B).summary().late_dropped, world.apps[B].missed()), (0, 0));
}

#[test]
fn time_that_a_packet_waited_at_its_sender_counts() {
    let mut world = World::talking(2);
    let now = world.now;
    world.caller(A).send_media_stamped(now, now - ms(350), Stream::Video, b"stale").unwrap();
    world.run(ms(200));
    assert_eq!(world.caller(B).summary().late_dropped, 1);
}

#[test]
fn nothing_comes_twice_however_often_either_side_restarts() {
    let mut world = World::talking(2);
    (world.weather.jitter, world.weather.duplication) = (ms(300), 1.0);
    for (party, pause) in [(B, 700), (A, 150), (B, 100), (B, 120), (A, 90), (B, 300), (A, 2_000)] {
        world.join(party);
        world.run(ms(pause));
    }
    for app in &world.apps {
        assert!(app.missed() < 150);
        assert!(world.now - app.media.last().unwrap().0 < ms(100));
    }
}

#[test]
fn a_party_that_restarts_hears_again_within_a_few_round_trips() {
    let mut world = World::talking(2);
    world.join(B);
    world.run(ms(1_000));
    assert!(world.apps[B].longest_gap() < ms(200), "{:?}", world.apps[B].longest_gap());
    assert!(world.apps[A].longest_gap() < ms(100), "{:?}", world.apps[A].longest_gap());
}

#[test]
fn a_caller_that_changes_edge_behind_a_full_uplink_still_hears_what_comes_down() {
    for queue in [500, 2_000] {
        let mut world = World::talking(3);
        world.uplink_queue = ms(queue);
        // Every trunk that it has now began before the queue, so all of them must go.
        let relays: Vec<_> = world.edges.keys().copied().collect();
        for id in relays {
            world.edges.remove(&id);
            world.start_relay(id);
        }
        world.run(ms(20_000));
        let heard = world.apps[A].media.len();
        world.run(ms(10_000));
        assert!(world.apps[A].media.len() - heard >= 495, "{queue} ms");
        assert_eq!(world.caller(A).summary().late_dropped, 0, "{queue} ms");
    }
}
