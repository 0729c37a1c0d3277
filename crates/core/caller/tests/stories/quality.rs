//! What the app is told of how its call is going.

use meshline_caller::{Event, Interruption};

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
