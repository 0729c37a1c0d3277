//! A sender that restarts without its state: every acknowledged message arrives, those of earlier incarnations first.

use meshline_caller::{EndReason, Event};
use proptest::prelude::*;
use wire::mail::Assurance;

use crate::world::{A, B, Weather, World, ms};

/// A starts afresh and says `count` things, each its incarnation's name and a number. Returns the acknowledged ones.
fn live(world: &mut World, name: u8, count: u8, millis: u64) -> Vec<Vec<u8>> {
    world.join(A);
    world.apps[A].events.clear();
    let mut said: Vec<_> = (1..=count).map(|seq| vec![name, seq]).collect();
    said.iter().for_each(|body| world.send(A, body));
    world.run(ms(millis));
    assert!(!world.apps[A].events.iter().any(|(_, it)| matches!(it, Event::ControlFailed(_))));
    said.truncate(world.apps[A].acked() as usize);
    said
}

#[test]
fn three_incarnations_leave_messages_for_a_party_that_joins_after_them_all() {
    let mut world = World::new(2, true, 1);
    let acked = [(1, 20), (2, 3), (3, 30)].map(|(name, count)| live(&mut world, name, count, 2_000)).concat();
    world.apps[A].caller = None;
    world.join(B);
    world.run(ms(3_000));
    assert_eq!((acked.len(), world.apps[B].messages()), (53, acked));
}

#[test]
fn a_later_incarnation_that_hangs_up_does_not_cut_off_what_an_earlier_one_stored() {
    let mut world = World::new(2, true, 1);
    let earlier = live(&mut world, 1, 60, 3_000);
    world.join(B);
    live(&mut world, 2, 1, 0);
    world.hang_up(A);
    world.run(ms(5_000));
    assert_eq!(world.apps[B].messages(), [earlier, vec![vec![2, 1]]].concat());
    assert!(world.apps[B].ended().is_some_and(|summary| summary.settled));
}

#[test]
fn a_later_incarnation_does_not_wait_for_ever_for_a_fragment_that_was_never_stored() {
    let mut world = World::new(2, true, 1);
    live(&mut world, 1, 3, 1_000);
    let second = world.store.slot(A, 2);
    world.store.fragments[A].remove(&second);
    world.join(B);
    live(&mut world, 2, 1, 10_000);
    assert_eq!(world.apps[B].messages(), [[1, 1], [2, 1]]);
}

/// Without the mailbox, this can't be told from a history in which another incarnation has stored messages meanwhile.
#[test]
fn a_later_incarnation_is_heard_as_soon_as_the_store_is_back_and_its_media_at_once() {
    let mut world = World::talking(2);
    world.store.down = true;
    let heard = world.apps[B].media.len();
    assert!(live(&mut world, 2, 1, 3_000).is_empty());
    assert!(world.apps[B].media.len() > heard + 140);
    world.store.down = false;
    world.run(ms(2_000));
    assert_eq!((world.apps[A].acked(), world.apps[B].messages()), (1, vec![vec![2, 1]]));
}

#[test]
fn a_later_incarnation_has_messages_only_once_one_file_has_answered() {
    let mut world = World::with_mailbox(Assurance::OneCopy, 1).joined();
    world.store.down = true;
    assert!(live(&mut world, 2, 1, 3_000).is_empty());
    world.store.down = false;
    world.run(ms(3_000));
    assert_eq!(world.apps[B].messages(), [[2, 1]]);
}

#[test]
fn parties_that_know_that_they_join_for_the_first_time_are_heard_while_the_store_is_down() {
    let mut world = World::new(2, true, 1);
    (world.options.is_first_join, world.store.down) = (true, true);
    let mut world = world.joined();
    world.send(A, b"direct");
    world.run(ms(200));
    assert_eq!((world.apps[A].acked(), world.apps[B].messages()), (0, vec![b"direct".to_vec()]));

    (world.apps[B].caller, world.store.down, world.options.is_first_join) = (None, false, false);
    world.send(A, b"stored");
    world.run(ms(5_000));
    assert_eq!(world.apps[A].acked(), 2);
    world.apps[A].caller = None;
    world.join(B);
    world.run(ms(2_000));
    assert_eq!(world.apps[B].messages(), [b"direct", b"stored"]);
}

#[test]
fn an_incarnation_that_wakes_after_a_later_one_took_over_is_told_and_gets_nothing_more() {
    for is_peer_there in [true, false] {
        let mut world = World::talking(2);
        let earlier = (world.apps[A].caller.take(), world.apps[A].address);
        world.send(B, b"for the later one");
        world.run(ms(2_000));
        live(&mut world, 2, 1, 2_000);
        assert_eq!(world.apps[A].messages().len(), 1);
        (world.apps[A].caller, world.apps[A].address) = earlier;
        (world.apps[A].events, world.apps[B].offline) = (Vec::new(), !is_peer_there);
        world.send(A, b"too late");
        world.run(ms(5_000));
        assert_eq!(
            world.apps[A].ended().map(|it| (it.reason, it.settled)),
            Some((EndReason::Superseded, false))
        );
        assert_eq!((world.apps[A].acked(), world.apps[A].messages().len()), (0, 0));
        assert_eq!((world.apps[B].messages(), world.apps[B].ended()), (vec![vec![2, 1]], None));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// In each incarnation the receiver is there or not, and has restarted from its own state or not.
    #[test]
    fn no_incarnation_loses_a_message_or_overtakes_another(
        seed: u64,
        incarnations in prop::collection::vec((0..25_u8, 300..4_000_u64, any::<[bool; 2]>()), 2..6),
    ) {
        let mut world = World::new(2, true, seed);
        world.apps[B].durable = true;
        let mut world = world.joined();
        world.weather = Weather { delay: ms(20), jitter: ms(60), loss: 0.02, duplication: 0.1 };
        let mut acked = Vec::new();
        for (name, (count, millis, [offline, restarts])) in (0..).zip(incarnations) {
            world.apps[B].offline = offline;
            if restarts {
                world.join(B);
            }
            acked.extend(live(&mut world, name, count, millis));
        }
        (world.apps[A].caller, world.apps[B].offline) = (None, false);
        world.hang_up(B);
        world.run(ms(50_000));
        let mut received = world.apps[B].messages();
        received.retain(|body| acked.contains(body));
        prop_assert_eq!(received, acked);
        prop_assert!(world.apps[B].ended().is_some_and(|summary| summary.settled));
    }
}

/// The receiver has heard of no message stream at all, and the first that it meets is the second.
#[test]
fn a_receiver_that_was_offline_throughout_collects_an_earlier_incarnation_first() {
    let mut world = World::new(2, true, 1);
    world.join(B);
    world.run(ms(1_000));
    world.apps[B].offline = true;
    assert_eq!(live(&mut world, 1, 3, 3_000).len(), 3);
    world.apps[A].caller = None;
    world.apps[B].offline = false;
    live(&mut world, 2, 1, 0);
    world.hang_up(A);
    world.run(ms(70_000));
    assert_eq!(world.apps[B].messages().len(), 4);
}

#[test]
fn a_hang_up_while_the_store_is_down_does_not_cut_off_what_an_earlier_incarnation_stored() {
    for is_collected in [true, false] {
        let mut world = World::new(2, true, 1);
        let earlier = live(&mut world, 1, 3, 3_000);
        world.store.down = true;
        world.join(B);
        live(&mut world, 2, 1, 0);
        world.hang_up(A);
        world.run(if is_collected { ms(10_000) } else { world.options.linger + ms(10_000) });
        assert_eq!(world.caller(B).summary().reason, EndReason::PeerHungUp);
        world.store.down = false;
        world.run(ms(5_000));
        let all = [earlier, vec![vec![2, 1]]].concat();
        assert_eq!(world.apps[B].messages(), if is_collected { all } else { Vec::new() });
        assert_eq!(world.apps[B].saw(&Event::PeerHungUp), is_collected);
        assert_eq!(world.apps[B].ended().map(|summary| summary.settled), Some(is_collected));
    }
}

#[test]
fn an_incarnation_that_missed_the_answer_to_its_first_write_is_superseded_too() {
    let mut world = World::new(1, true, 1);
    world.join(A);
    world.join(B);
    while world.store.records[B].is_none() {
        world.run(ms(1));
    }
    world.apps[B].offline = true;
    let first = world.apps[B].pause();
    world.replaced.push(first);
    world.apps[B].address.set_port(6_000);
    world.join(B);
    world.run(ms(5_000));
    world.replaced[0].offline = false;
    world.run(ms(10_000));
    assert_eq!(world.replaced[0].ended().map(|it| it.reason), Some(EndReason::Superseded));
    assert_eq!(world.apps[B].ended(), None);
}
