//! What a party with nothing to say, or with nobody to hear it, costs its battery and its network.

use crate::world::{A, B, World, ms};

fn datagrams_a_second(world: &mut World) -> f64 {
    world.run(ms(5_000));
    let before = world.datagrams;
    world.run(ms(40_000));
    (world.datagrams - before) as f64 / 40.0
}

#[test]
fn a_ringing_party_sends_at_most_two_datagrams_a_second() {
    let mut world = World::new(3, true, 1);
    world.join(A);
    let rate = datagrams_a_second(&mut world);
    assert!(rate <= 2.0, "{rate}");
}

#[test]
fn a_muted_party_sends_at_most_eight_whether_or_not_the_other_talks() {
    for other_talks in [true, false] {
        let mut world = World::talking(3);
        (world.apps[A].talks, world.apps[B].talks) = (false, other_talks);
        let rate = datagrams_a_second(&mut world);
        assert!(rate <= 8.0, "{rate} with {other_talks}");
        assert_eq!(world.apps[A].missed(), 0);
    }
}

#[test]
fn when_both_are_muted_a_dead_site_is_still_left_within_half_a_second() {
    let mut world = World::talking(3);
    (world.apps[A].talks, world.apps[B].talks) = (false, false);
    world.run(ms(3_000));
    let home = world.edge().site;
    world.edges.retain(|id, _| id.site != home);
    world.run(ms(500));
    assert_ne!(world.edge().site, home);
}

#[test]
fn a_party_that_hears_no_relay_sends_little_more_than_before() {
    let mut world = World::talking(3);
    let mut bytes_in_three_seconds = |offline| {
        let before = world.bytes;
        world.apps[A].offline = offline;
        world.run(ms(3_000));
        world.bytes - before
    };
    let [_, usual, cut_off] = [false, false, true].map(&mut bytes_in_three_seconds);
    assert!(cut_off < usual * 5 / 4, "{cut_off} against {usual}");
}
