//! What the app is told of how its call is going.

use meshline_caller::{Event, Interruption, Stream};
use wire::VideoRate;

use crate::world::{A, B, World, ms};

fn interruptions(world: &World, party: usize) -> Vec<Event> {
    world.apps[party]
        .pick(|event| matches!(event, Event::Interrupted(_) | Event::Restored).then(|| event.clone()))
}

#[test]
fn each_party_is_told_whose_network_is_at_fault_and_when_it_is_back() {
    let mut world = World::talking(2);
    world.apps[A].offline = true;
    world.run(ms(700));
    assert_eq!(interruptions(&world, A), [Event::Interrupted(Interruption::Network)]);
    world.run(ms(4_000));
    world.apps[A].offline = false;
    world.run(ms(3_000));
    assert_eq!(interruptions(&world, A), [Event::Interrupted(Interruption::Network), Event::Restored]);
    assert_eq!(interruptions(&world, B), [Event::Interrupted(Interruption::Peer), Event::Restored]);
}

#[test]
fn a_party_whose_network_is_back_is_told_that_the_other_is_still_silent() {
    let mut world = World::talking(2);
    world.apps[B].offline = true;
    world.run(ms(3_000));
    world.apps[A].offline = true;
    world.run(ms(1_500));
    world.apps[A].offline = false;
    world.run(ms(5_000));
    let told = [Interruption::Peer, Interruption::Network, Interruption::Peer];
    assert_eq!(interruptions(&world, A), told.map(Event::Interrupted));
}

#[test]
fn neither_a_change_of_edge_nor_a_muted_party_is_an_interruption() {
    let mut world = World::talking(2);
    world.apps[B].talks = false;
    world.edges.remove(&world.edge());
    world.run(ms(10_000));
    assert_eq!(
        (world.apps[A].moves(), interruptions(&world, A), interruptions(&world, B)),
        (1, vec![], vec![])
    );
}

#[test]
fn loss_counts_what_never_came_and_what_came_late() {
    let mut world = World::talking(2);
    for (loss, delay, expected) in [(0.0, 30, 0.0..0.001), (0.5, 30, 0.3..0.7), (0.0, 500, 0.95..1.001)] {
        (world.weather.loss, world.weather.delay) = (loss, ms(delay));
        world.run(ms(3_000));
        let quality = world.caller(B).quality().unwrap();
        assert!(expected.contains(&quality.loss), "{quality:?}");
        assert_eq!([quality.access_round_trip, quality.round_trip].map(|it| it.0 / 2_000), [10, 50]);
    }
}

#[test]
fn an_outage_between_two_readings_counts_in_the_second() {
    let mut world = World::talking(2);
    let before = world.caller(B).quality().unwrap();
    world.weather.loss = 1.0;
    world.run(ms(2_000));
    world.weather.loss = 0.0;
    world.run(ms(6_000));
    let loss = world.caller(B).quality().unwrap().loss_since(&before);
    assert!((0.15..0.4).contains(&loss), "{loss}");
}

#[test]
fn the_app_is_told_when_all_media_is_dropped_as_late_and_when_it_is_heard_again() {
    let mut world = World::talking(2);
    for delay in [500, 30] {
        world.weather.delay = ms(delay);
        world.run(ms(3_000));
    }
    assert_eq!(interruptions(&world, B), [Event::Interrupted(Interruption::Late), Event::Restored]);
}

/// Party A offers video in packets of this `size` for so many seconds, at `kbps` or else at the rate that it is told.
/// Returns how many.
fn send_video(world: &mut World, size: usize, kbps: Option<u32>, seconds: u64) -> u64 {
    let (mut credit, mut sent) = (0, 0);
    for _ in 0..seconds * 100 {
        credit += kbps.unwrap_or(rate(world).0) as usize * 10 / 8;
        while credit >= size {
            let now = world.now;
            world.caller(A).send_media(now, Stream::Video, &vec![0; size]).unwrap();
            (credit, sent) = (credit - size, sent + 1);
        }
        world.run(ms(10));
    }
    sent
}

fn rate(world: &World) -> VideoRate {
    world.apps[A]
        .pick(|it| if let Event::Rate(allowed) = it { Some(allowed.video) } else { None })
        .pop()
        .unwrap()
}

fn over_rate(world: &World) -> u64 {
    let counts =
        world.apps[A].pick(|it| if let Event::OverRate { packets } = it { Some(*packets) } else { None });
    counts.into_iter().map(u64::from).sum()
}

/// Both parties have talked, and are muted.
fn muted() -> World {
    let mut world = World::with_video();
    (world.apps[A].talks, world.apps[B].talks) = (false, false);
    world.run(ms(1_000));
    world
}

#[test]
fn the_counts_of_packets_are_those_that_were_sent_and_received() {
    for (size, loss, jitter) in [(1_200, 0.2, 40), (5_000, 0.1, 40), (20_000, 0.05, 0), (20_000, 0.0, 150)] {
        let mut world = muted();
        let (before, heard) = (world.caller(B).quality().unwrap(), world.apps[B].media.len());
        let mut sent = send_video(&mut world, size, Some(800), 1);
        (world.weather.loss, world.weather.jitter) = (loss, ms(jitter));
        sent += send_video(&mut world, size, Some(800), 4);
        (world.weather.loss, world.weather.jitter) = (0.0, ms(0));
        sent += send_video(&mut world, size, Some(800), 1);
        world.run(ms(1_000));
        let (after, heard) = (world.caller(B).quality().unwrap(), (world.apps[B].media.len() - heard) as u64);
        let told =
            (after.packets_expected - before.packets_expected, after.packets_lost - before.packets_lost);
        assert_eq!((told, over_rate(&world)), ((sent, sent - heard), 0), "{size} bytes");
    }
}

#[test]
fn no_loss_is_reported_while_the_other_party_is_muted() {
    let mut world = World::with_video();
    world.weather.loss = 0.5;
    world.run(ms(3_000));
    (world.weather.loss, world.apps[A].talks) = (0.0, false);
    world.run(ms(4_000));
    let quality = world.caller(B).quality().unwrap();
    assert_eq!((quality.loss, quality.loss_since(&quality)), (0.0, 0.0));
}

#[test]
fn video_that_expires_in_an_outage_is_not_over_the_rate() {
    let mut world = World::with_video();
    for offline in [false, true, false] {
        world.apps[A].offline = offline;
        send_video(&mut world, 1_200, Some(750), 2);
    }
    assert_eq!(over_rate(&world), 0);
}

#[test]
fn large_packets_beyond_the_rate_are_dropped_whole_and_each_is_counted() {
    let mut world = muted();
    let heard = world.apps[B].media.len();
    let sent = send_video(&mut world, 20_000, Some(3_000), 6);
    world.run(ms(2_500));
    let heard = (world.apps[B].media.len() - heard) as u64;
    assert!((sent * 6 / 10..sent * 8 / 10).contains(&heard), "{heard} of {sent}");
    assert_eq!([over_rate(&world), world.caller(B).quality().unwrap().packets_lost], [sent - heard; 2]);
}

#[test]
fn an_app_whose_packets_cost_more_headers_is_told_the_rate_at_which_they_fit() {
    let mut world = World::with_video();
    for (size, fitting) in
        [(1_200, 1_500..=1_500), (300, 1_230..=1_260), (1_200, 1_500..=1_500), (1_400, 1_450..=1_475)]
    {
        send_video(&mut world, size, None, 4);
        assert!(fitting.contains(&rate(&world).0), "{size} bytes at {:?}", rate(&world));
    }
    assert_eq!(over_rate(&world), 0);
}

#[test]
fn video_comes_back_after_a_dip_of_the_uplink_although_its_sender_is_muted() {
    let mut world = muted();
    send_video(&mut world, 1_000, None, 3);
    world.uplink = Some((wire::Rate::from_kbps(60), ms(400)));
    send_video(&mut world, 1_000, None, 6);
    assert!(rate(&world) <= VideoRate::LEAST, "the dip lowered the rate");
    world.uplink = None;
    send_video(&mut world, 1_000, None, 20);
    assert!(rate(&world) > VideoRate(1_400), "{:?}", rate(&world));
}

#[test]
fn a_long_message_on_a_thin_uplink_leaves_room_for_audio() {
    let mut world = World::with_video();
    world.uplink = Some((wire::Rate::from_kbps(128), ms(1_000)));
    world.run(ms(2_000));
    world.send(A, &[7; 16_384]);
    world.run(ms(6_000));
    assert_eq!(world.apps[B].messages().len(), 1);
    assert!(
        world.apps[B].longest_gap() < ms(700) && world.apps[B].missed() < 30,
        "{}",
        world.apps[B].missed()
    );
}

#[test]
#[should_panic(expected = "a message leaves room for audio")]
fn known_issue_a_long_message_on_a_thin_downlink_stops_audio() {
    let mut world = World::with_video();
    world.downlink = Some((wire::Rate::from_kbps(128), ms(1_000)));
    world.run(ms(2_000));
    assert_eq!(world.apps[B].missed(), 0);
    world.send(A, &[7; 16_384]);
    world.run(ms(6_000));
    assert!(world.apps[B].longest_gap() < ms(700), "a message leaves room for audio");
}

#[test]
fn the_circuit_breaker_lets_go_although_the_sender_has_muted() {
    let mut world = World::with_video();
    world.weather.loss = 0.5;
    let has_tripped =
        (0..10).any(|_| send_video(&mut world, 1_200, None, 1) > 0 && world.receivable(B).is_some());
    assert!(has_tripped);
    (world.weather.loss, world.apps[A].talks) = (0.0, false);
    send_video(&mut world, 1_200, Some(50), 10);
    assert_eq!(world.receivable(B), None);
}

/// Its edge carries 600 ms of its reservation, and of 384 kbit/s more.
#[test]
fn a_key_frame_of_large_packets_is_sent_if_its_edge_would_carry_it() {
    let mut world = muted();
    let (now, heard) = (world.now, world.apps[B].media.len());
    for _ in 0..90 {
        world.caller(A).send_media(now, Stream::Video, &[0; 1_400]).unwrap();
    }
    world.run(ms(2_500));
    assert_eq!((world.apps[B].media.len() - heard, over_rate(&world)), (90, 0));
}

#[test]
fn jitter_is_not_taken_for_a_queue_of_messages() {
    for (jitter, hangs_up) in [(120, false), (200, true)] {
        let mut world = World::with_video();
        world.uplink_jitter = ms(jitter);
        world.run(ms(if hangs_up { 0 } else { 4_000 }));
        (0..4).for_each(|_| world.send(A, &[7; 16_384]));
        if hangs_up {
            world.hang_up(A);
        }
        world.run(ms(3_500));
        assert_eq!(world.apps[B].messages().len(), 4, "{jitter} ms");
    }
}

#[test]
fn a_second_long_message_on_a_thin_uplink_leaves_room_for_audio() {
    for pause in [3_000, 3_500, 4_000, 5_000, 6_000] {
        let mut world = World::with_video();
        world.uplink = Some((wire::Rate::from_kbps(128), ms(1_000)));
        for wait in [2_000, pause] {
            world.run(ms(wait));
            world.send(A, &[7; 16_384]);
        }
        world.run(ms(8_000));
        let b = &world.apps[B];
        assert_eq!(b.messages().len(), 2);
        assert!(
            b.longest_gap() < ms(700) && b.missed() < 60,
            "{pause}: {:?}, {}",
            b.longest_gap(),
            b.missed()
        );
    }
}

#[test]
#[should_panic(expected = "all have come")]
fn known_issue_a_burst_that_begins_with_the_jitter_is_slow() {
    let mut world = World::with_video();
    world.uplink_jitter = ms(200);
    (0..4).for_each(|_| world.send(A, &[7; 16_384]));
    world.run(ms(3_500));
    assert_eq!(world.apps[B].messages().len(), 4, "all have come");
}
