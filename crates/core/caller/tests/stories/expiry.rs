//! Mail that has expired in one stream, and what its sender's later streams bring.

use meshline_caller::{ControlError, EndReason, Event};
use wire::mail::Assurance::{self, OneCopy, Replicated};

use crate::world::{A, B, World, ms};

const EXPIRED: Event = Event::ControlFailed(ControlError::Expired { seq: 1 });

/// A has rung, and its message has expired. B has not joined.
fn with_an_expired_message(assurance: Assurance) -> World {
    let mut world = World::with_mailbox(assurance, 1);
    (world.apps[A].durable, world.apps[B].pace) = (true, Some(ms(1)));
    world.join(A);
    world.send(A, b"ring");
    world.run(ms(3_000));
    expire(&mut world);
    world
}

fn expire(world: &mut World) {
    assert!(!world.store.fragments[A].is_empty());
    world.store.fragments[A].values_mut().for_each(Vec::clear);
}

fn end_of_b(world: &World) -> Option<(EndReason, bool)> {
    world.apps[B].ended().map(|it| (it.reason, it.settled))
}

#[test]
fn the_messages_of_a_later_run_come_and_the_loss_is_told_to_every_run() {
    for case in 0..16 {
        let [is_cell, keeps_state, is_b_durable, is_b_first] = [1, 2, 4, 8].map(|bit| case & bit > 0);
        let mut world = with_an_expired_message(if is_cell { Replicated } else { OneCopy });
        world.apps[A].disk.take_if(|_| !(keeps_state && is_cell));
        (world.apps[A].caller, world.apps[B].durable) = (None, is_b_durable);
        if is_b_first {
            world.join(B);
            world.run(ms(5_000));
        }
        world.join(A);
        world.send(A, b"one");
        world.run(ms(2_000));
        if !is_b_first {
            world.join(B);
        }
        world.run(ms(5_000));
        world.send(A, b"two");
        world.hang_up(A);
        for run in 1..=2 {
            world.run(ms(8_000));
            assert_eq!(world.apps[B].messages(), [b"one", b"two"], "case {case}");
            assert_eq!(world.apps[B].pick(|it| (*it == EXPIRED).then_some(())).len(), run, "case {case}");
            assert_eq!(end_of_b(&world), Some((EndReason::PeerHungUp, false)), "case {case}");
            world.join(B);
        }
        assert!(!world.apps[B].saw(&Event::PeerHungUp), "case {case}");
    }
}

#[test]
fn the_receipt_for_a_later_message_does_not_make_the_lost_one_delivered() {
    let mut world = with_an_expired_message(Replicated);
    world.join(A);
    world.send(A, b"offer");
    world.run(ms(3_000));
    world.apps[A].offline = true;
    world.join(B);
    world.run(ms(5_000));
    world.apps[A].offline = false;
    world.run(ms(5_000));
    let delivered = [1, 2].map(|seq| world.apps[A].saw(&Event::Delivered { seq }));
    assert_eq!((delivered, world.apps[B].messages()), ([false, true], vec![b"offer".to_vec()]));
}

#[test]
fn nothing_is_lost_if_a_later_run_brings_the_message_again() {
    let mut world = with_an_expired_message(OneCopy).joined();
    world.send(A, b"offer");
    world.run(ms(5_000));
    world.hang_up(A);
    world.run(ms(5_000));
    assert_eq!(world.apps[B].messages(), [&b"ring"[..], b"offer"]);
    assert!(world.apps[B].saw(&Event::PeerHungUp));
    assert_eq!(end_of_b(&world), Some((EndReason::PeerHungUp, true)));
}

#[test]
fn nor_if_that_was_the_first_message_of_a_run_that_had_resumed() {
    let mut world = World::with_mailbox(OneCopy, 1);
    world.apps.iter_mut().for_each(|app| app.durable = true);
    let mut world = world.joined();
    world.send(A, b"one");
    world.run(ms(1_000));
    world.join(A);
    world.run(ms(2_000));
    world.apps[B].caller = None;
    world.send(A, b"two");
    world.run(ms(5_000));
    expire(&mut world);
    let mut world = world.joined();
    world.run(ms(5_000));
    world.hang_up(A);
    world.run(ms(5_000));
    assert_eq!(world.apps[B].messages(), [b"one", b"two"]);
    assert!(world.apps[B].saw(&Event::PeerHungUp));
    assert_eq!(end_of_b(&world), Some((EndReason::PeerHungUp, true)));
}

#[test]
fn nor_if_only_the_goodbyes_of_earlier_runs_have_expired() {
    for is_durable in [true, false] {
        let mut world = World::new(2, true, 1);
        world.apps[A].durable = is_durable;
        for _ in 0..3 {
            world.join(A);
            world.hang_up(A);
            world.run(ms(5_000));
        }
        expire(&mut world);
        world.join(B);
        world.run(ms(8_000));
        assert!(!world.apps[B].saw(&EXPIRED) && world.apps[B].saw(&Event::PeerHungUp));
        assert_eq!(end_of_b(&world), Some((EndReason::PeerHungUp, true)));
    }
}
