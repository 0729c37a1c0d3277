//! The messages just before a hang-up, which the other party may hear of first.

use meshline_caller::{EndReason, Event};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::mail::Assurance;

use crate::world::{A, B, World, ms};

fn assert_all_came(world: &World, count: usize, story: impl std::fmt::Debug) {
    let [a, b] = &world.apps;
    assert_eq!(b.messages().len(), count, "all have come: {story:?}");
    assert!(b.saw(&Event::PeerHungUp), "{story:?}");
    let ends = [a, b].map(|app| app.ended().map(|it| (it.reason, it.settled)));
    assert_eq!(ends, [Some((EndReason::HungUp, true)), Some((EndReason::PeerHungUp, true))], "{story:?}");
}

#[test]
fn they_outlast_a_cut_of_either_party() {
    let broken = (0..150).filter(|&seed| std::panic::catch_unwind(|| hang_up_and_cut(seed)).is_err());
    assert_eq!(broken.collect::<Vec<_>>(), [0; 0]);
}

fn hang_up_and_cut(seed: u64) {
    let (mut random, mut world) = (ChaCha8Rng::seed_from_u64(seed), World::new(2, true, seed));
    if seed % 3 < 2 {
        world.store.assurance = Assurance::OneCopy;
    }
    for app in &mut world.apps {
        (app.durable, app.pace) = (random.random(), Some(ms(random.random_range(1..100))));
    }
    let mut world = world.joined();
    (world.weather.jitter, world.weather.loss) = (ms(random.random_range(0..200)), 0.05);
    (0..7).for_each(|number| world.send(A, &vec![number; random.random_range(1..16_000)]));
    world.hang_up(A);
    world.run(ms(random.random_range(0..2_500)));
    let party = random.random_range(A..=B);
    world.apps[party].offline = true;
    world.run(ms(random.random_range(3_000..20_000)));
    (world.apps[party].offline, world.weather.loss) = (false, 0.0);
    world.run(ms(70_000));
    assert_all_came(&world, 7, seed);
}

#[test]
fn they_are_not_waited_for_once_their_sender_has_come_back_without_its_state() {
    let mut world = World::with_mailbox(Assurance::OneCopy, 1);
    world.apps[B].pace = Some(ms(1));
    let mut world = world.joined();
    world.uplink_queue = ms(100);
    (0..6).for_each(|number| world.send(A, &[number; 15_000]));
    world.hang_up(A);
    // Only a note without fragments tells of the hang-up, as one that answers a message does.
    for _ in 0..100 {
        if world.caller(B).summary().reason != EndReason::PeerHungUp {
            world.send(B, b"hello");
            world.run(ms(20));
        }
    }
    assert_eq!(
        (world.apps[B].messages().len() < 6, world.caller(B).summary().reason),
        (true, EndReason::PeerHungUp)
    );
    world.join(A);
    world.run(ms(5_000));
    let ends = world.apps.each_ref().map(|app| app.ended().is_some());
    assert_eq!(ends, [true; 2]);
}

#[test]
fn they_pass_a_thin_uplink() {
    for (kbps, queue) in
        [(48, 500), (64, 300), (64, 3_000), (96, 300), (128, 300), (128, 1_000), (128, 3_000)]
    {
        hang_up_behind_a_thin_uplink(kbps, queue);
    }
}

#[test]
fn long_messages_do_not_jam_an_uplink_of_64_kbps() {
    (1_000..=2_000).step_by(100).for_each(|queue| hang_up_behind_a_thin_uplink(64, queue));
}

fn hang_up_behind_a_thin_uplink(kbps: u64, queue_ms: u64) {
    let mut world = World::talking(2);
    world.uplink = Some((wire::Rate::from_kbps(kbps), ms(queue_ms)));
    (0..7).for_each(|number| world.send(A, &[number; 16_384]));
    world.hang_up(A);
    world.run(ms(200_000));
    assert_all_came(&world, 7, (kbps, queue_ms));
}
