//! Exactly once and in order.

use meshline_caller::{ControlError, Event, MAX_MESSAGE, SendError};
use proptest::prelude::*;
use wire::mail::Rejection;

use crate::world::{A, B, Weather, World, ms};

fn failed(error: ControlError) -> Event {
    Event::ControlFailed(error)
}

fn durable(seed: u64) -> World {
    let mut world = World::new(2, true, seed);
    world.apps.iter_mut().for_each(|app| (app.durable, app.talks) = (true, false));
    world
}

#[test]
fn a_healthy_call_is_acknowledged_in_a_round_trip_and_stores_no_message() {
    let mut world = World::talking(2);
    world.apps[B].talks = false;
    let requests = world.store.requests;
    let bodies: Vec<_> = [0, 1, 1_100, 1_101, MAX_MESSAGE].map(|size| vec![size as u8; size]).into();
    for (seq, body) in (1..).zip(&bodies) {
        world.send(A, body);
        world.run(ms(105));
        assert!(world.apps[A].saw(&Event::Acked { seq }) && world.apps[A].saw(&Event::Delivered { seq }));
        world.run(ms(5_000));
    }
    assert_eq!(world.apps[B].messages(), bodies);
    assert_eq!((requests, world.store.puts), (4, 2), "each party writes and reads once, as it joins");
    assert_eq!(world.store.requests, requests + bodies.len(), "a message costs one read");
}

#[test]
fn a_ring_waits_in_the_mailbox_for_a_party_that_joins_after_its_sender_has_gone() {
    let mut world = World::new(2, true, 1);
    world.join(A);
    world.send(A, &[7; MAX_MESSAGE]);
    world.run(ms(800));
    assert!(world.apps[A].acked() == 1 && !world.apps[A].saw(&Event::Delivered { seq: 1 }));
    world.apps[A].caller = None;
    world.join(B);
    world.run(ms(500));
    assert_eq!(world.apps[B].messages(), [[7; MAX_MESSAGE]]);
}

#[test]
fn with_nowhere_safe_to_go_there_is_no_acknowledgement_but_back_pressure() {
    let mut world = World::talking(2);
    (world.store.down, world.apps[B].offline) = (true, true);
    let now = world.now;
    assert_eq!(world.caller(A).send_control(now, &[0; MAX_MESSAGE + 1]), Err(SendError::TooLarge));
    let taken = (0..).take_while(|&n| world.caller(A).send_control(now, &[n; 4_000]).is_ok()).count();
    assert_eq!(world.caller(A).send_control(now, b"more"), Err(SendError::Full));
    world.run(ms(10_000));
    assert_eq!(world.apps[A].acked(), 0);

    world.apps[B].offline = false;
    world.run(ms(8_000));
    assert_eq!((world.apps[A].acked(), world.apps[B].messages().len()), (0, taken));
    world.store.down = false;
    world.run(ms(2_000));
    assert_eq!((world.apps[A].acked(), world.apps[B].messages().len()), (taken as u64, taken));
}

#[test]
fn a_stored_message_still_arrives_if_the_store_is_down_when_its_receiver_returns() {
    let mut world = World::talking(2);
    world.apps[B].offline = true;
    world.send(A, b"hold");
    world.run(ms(4_000));
    assert_eq!(world.apps[A].acked(), 1);
    (world.store.down, world.apps[B].offline) = (true, false);
    world.run(ms(500));
    assert_eq!(world.apps[B].messages(), [b"hold"]);
}

#[test]
fn a_rejection_is_reported_once_and_acknowledges_nothing() {
    let mut world = World::talking(2);
    (world.store.rejects, world.apps[B].offline) = (Some(Rejection::DiskFull), true);
    world.send(A, &[1; 5_000]);
    world.run(ms(12_000));
    let errors = world.apps[A].pick(|event| matches!(event, Event::ControlFailed(_)).then(|| event.clone()));
    assert_eq!(errors, [failed(ControlError::Rejected { seq: 1, why: Rejection::DiskFull })]);
    assert_eq!(world.apps[A].acked(), 0);
    world.store.rejects = None;
    world.run(ms(6_000));
    assert_eq!(world.apps[A].acked(), 1);
}

#[test]
fn a_receiver_that_comes_after_retention_is_told_and_given_no_hole() {
    let mut world = World::new(2, true, 1);
    world.join(A);
    [b"1", b"2", b"3"].iter().for_each(|body| world.send(A, *body));
    world.run(ms(1_000));
    world.apps[A].caller = None;
    let second = world.store.slot(A, 2);
    world.store.fragments[A].insert(second, Vec::new());
    world.join(B);
    world.run(ms(3_000));
    assert_eq!(world.apps[B].messages(), [b"1"]);
    assert!(world.apps[B].saw(&failed(ControlError::Expired { seq: 2 })));
    world.hang_up(B);
    world.run(ms(3_000));
    assert!(world.apps[B].ended().is_some_and(|summary| !summary.settled));
}

/// A has left three messages, and gone.
fn left_in_mailbox() -> World {
    let mut world = World::new(2, true, 1);
    world.join(A);
    [b"1", b"2", b"3"].iter().for_each(|body| world.send(A, *body));
    world.run(ms(1_000));
    assert_eq!(world.apps[A].acked(), 3);
    world.apps[A].caller = None;
    world
}

#[test]
fn a_fragment_that_is_damaged_in_one_copy_is_read_from_another() {
    let mut world = left_in_mailbox();
    world.store.damaged = vec![(0, 2), (1, 3)];
    world.join(B);
    world.run(ms(3_000));
    assert_eq!(world.apps[B].messages(), [b"1", b"2", b"3"]);
    assert!(!world.apps[B].saw(&failed(ControlError::Damaged { seq: 2 })));
}

#[test]
fn a_fragment_that_is_damaged_in_every_copy_is_reported_and_leaves_the_call_unsettled() {
    let mut world = left_in_mailbox();
    world.store.damaged = vec![(0, 2), (1, 2), (2, 2)];
    world.join(B);
    world.run(ms(5_000));
    assert!(world.apps[B].saw(&failed(ControlError::Damaged { seq: 2 })));
    world.hang_up(B);
    world.run(ms(70_000));
    assert_eq!(world.apps[B].messages(), [b"1"]);
    assert!(world.apps[B].ended().is_some_and(|summary| !summary.settled));
}

#[test]
fn a_fragment_that_keeps_being_lost_on_the_way_is_not_taken_for_a_hole() {
    let mut world = left_in_mailbox();
    world.store.drops_fragments = true;
    world.join(B);
    world.hang_up(B);
    world.run(ms(20_000));
    world.store.drops_fragments = false;
    world.run(ms(4_000));
    assert_eq!(world.apps[B].messages(), [b"1", b"2", b"3"]);
    assert!(world.apps[B].ended().is_some_and(|summary| summary.settled));
}

#[test]
fn parties_that_restart_without_state_carry_on_and_are_not_misled() {
    let mut world = World::talking(2);
    [b"old 1", b"old 2"].iter().for_each(|body| world.send(A, *body));
    world.send(B, b"first");
    world.run(ms(500));
    world.join(A);
    world.send(A, b"new 1");
    world.send(B, b"later");
    world.run(ms(1_500));
    assert_eq!(world.apps[B].messages(), [b"old 1", b"old 2", b"new 1"]);
    assert_eq!(world.apps[A].messages(), [b"first", b"later"]);
    assert!(world.apps[A].saw(&failed(ControlError::AlreadyDelivered { seq: 1 })));
}

#[test]
fn what_a_sender_stored_after_forgetting_its_state_is_found_before_the_end() {
    let mut world = World::talking(2);
    [b"old 1", b"old 2"].iter().for_each(|body| world.send(A, *body));
    world.run(ms(500));
    world.apps[B].offline = true;
    world.join(A);
    world.apps[A].events.clear();
    world.send(A, b"new 1");
    world.run(ms(3_000));
    assert_eq!(world.apps[A].acked(), 1);
    (world.apps[A].caller, world.apps[B].offline) = (None, false);
    world.hang_up(B);
    world.run(ms(4_000));
    assert_eq!(world.apps[B].messages(), [b"old 1", b"old 2", b"new 1"]);
}

#[test]
fn a_sender_that_resumes_from_old_state_gets_an_error_and_no_acknowledgement() {
    let mut world = durable(1).joined();
    let old = world.apps[A].disk.clone();
    world.send(A, b"forgotten");
    world.run(ms(500));
    (world.apps[A].disk, world.apps[A].events) = (old, Vec::new());
    world.join(A);
    world.send(A, b"in its place");
    world.run(ms(3_000));
    assert!(world.apps[A].saw(&failed(ControlError::StaleState)));
    assert_eq!(world.apps[A].acked(), 0);
}

#[test]
fn a_sender_that_has_been_told_that_its_state_is_old_goes_on_without_it() {
    let mut world = durable(1).joined();
    let old = world.apps[A].disk.clone();
    world.send(A, b"forgotten");
    world.run(ms(500));
    (world.apps[A].disk, world.apps[A].events) = (old, Vec::new());
    world.join(A);
    world.run(ms(500));
    assert!(world.apps[A].saw(&failed(ControlError::StaleState)));
    // An app that has yet to read that would send again what came after its checkpoint.
    let now = world.now;
    assert_eq!(world.caller(A).send_control(now, b"forgotten"), Err(SendError::StaleState));
    world.apps[A].disk = None;
    world.join(A);
    world.send(A, b"in its place");
    world.run(ms(3_000));
    assert_eq!(world.apps[A].acked(), 1);
    assert_eq!(world.apps[B].messages(), [&b"forgotten"[..], b"in its place"]);
}

#[test]
fn messages_that_another_incarnation_has_passed_over_are_neither_sent_nor_acknowledged() {
    let mut world = durable(1).joined();
    world.apps[A].offline = true;
    world.send(A, b"passed over");
    world.run(ms(500));
    let old = world.apps[A].disk.take();
    world.apps[A].offline = false;
    world.join(A);
    world.send(A, b"later");
    world.run(ms(2_000));
    (world.apps[A].disk, world.apps[A].events) = (old, Vec::new());
    world.join(A);
    world.run(ms(3_000));
    assert!(world.apps[A].saw(&failed(ControlError::StaleState)));
    let now = world.now;
    assert_eq!(world.caller(A).send_control(now, b"more"), Err(SendError::StaleState));
    assert_eq!((world.apps[A].acked(), world.apps[B].messages()), (0, vec![b"later".to_vec()]));
}

#[test]
fn a_crash_while_it_takes_over_does_not_make_stale_state_good() {
    for millis in (100..300).step_by(10) {
        let mut world = durable(1).joined();
        world.apps[A].offline = true;
        world.send(A, b"passed over");
        world.run(ms(500));
        let old = world.apps[A].disk.take();
        world.apps[A].offline = false;
        world.join(A);
        world.send(A, b"later");
        world.run(ms(2_000));
        world.apps[A].disk = old;
        for millis in [millis, 3_000] {
            world.join(A);
            world.run(ms(millis));
        }
        assert_eq!(world.apps[B].messages(), [b"later"], "after {millis} ms");
    }
}

#[test]
fn a_copy_from_before_the_verdict_does_not_make_stale_state_good() {
    let mut world = durable(1).joined();
    world.apps[A].offline = true;
    world.send(A, b"passed over");
    world.run(ms(500));
    let old = world.apps[A].disk.take();
    world.apps[A].offline = false;
    world.join(A);
    world.send(A, b"later");
    world.run(ms(2_000));
    world.apps[A].disk = old;
    world.join(A);
    world.run(ms(20));
    let copy = world.apps[A].disk.clone();
    world.run(ms(2_000));
    world.apps[A].disk = copy;
    world.join(A);
    world.run(ms(3_000));
    assert_eq!(world.apps[B].messages(), [b"later"]);
}

#[test]
fn a_party_that_loses_its_state_and_crashes_before_it_has_taken_over_still_resumes() {
    let mut world = durable(1).joined();
    (world.apps[A].disk, world.store.down) = (None, true);
    world.join(A);
    world.send(A, b"saved");
    world.run(ms(500));
    world.store.down = false;
    world.join(A);
    world.run(ms(2_000));
    assert_eq!((world.apps[A].acked(), world.apps[B].messages()), (1, vec![b"saved".to_vec()]));
}

#[test]
fn a_call_can_store_every_message() {
    let mut world = World::new(2, true, 1);
    world.options.always_store = true;
    let mut world = world.joined();
    world.send(A, b"kept");
    world.run(ms(300));
    assert_eq!((world.store.fragments[A].len(), world.apps[A].acked()), (1, 1));
    assert_eq!(world.apps[B].messages(), [b"kept"]);
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Send(usize, usize),
    Restart(usize),
    Offline(usize, bool),
    HangUp(usize),
    StoreDown(bool),
    RestartEdge(usize),
}

fn steps() -> impl Strategy<Value = Vec<(Step, u64)>> {
    let party = || A..=B;
    let step = prop_oneof![
        20 => (party(), prop_oneof![4 => 0..40_usize, 1 => 0..MAX_MESSAGE]).prop_map(|(p, n)| Step::Send(p, n)),
        4 => party().prop_map(Step::Restart),
        6 => (party(), any::<bool>()).prop_map(|(p, offline)| Step::Offline(p, offline)),
        1 => party().prop_map(Step::HangUp),
        3 => any::<bool>().prop_map(Step::StoreDown),
        2 => (0..4_usize).prop_map(Step::RestartEdge),
    ];
    prop::collection::vec((step, prop_oneof![3 => 0..60_u64, 2 => 0..700_u64, 1 => 0..3_500_u64]), 0..50)
}

/// Plays the steps, heals everything, lets both parties end, and returns what each of them sent.
fn play(world: &mut World, steps: Vec<(Step, u64)>) -> [Vec<Vec<u8>>; 2] {
    let mut sent: [Vec<Vec<u8>>; 2] = Default::default();
    for (turn, (step, pause)) in (0..).zip(steps) {
        let now = world.now;
        match step {
            Step::Send(party, size) => {
                let body = vec![turn; size];
                if world.caller(party).send_control(now, &body).is_ok() {
                    sent[party].push(body);
                }
            }
            Step::Restart(party) if world.apps[party].ended().is_none() => {
                let saved = world.apps[party].disk.as_ref().map_or(0, |checkpoint| checkpoint.sent());
                sent[party].truncate(saved as usize);
                world.join(party);
            }
            Step::Restart(_) => {}
            Step::Offline(party, offline) => world.apps[party].offline = offline,
            Step::HangUp(party) => world.hang_up(party),
            Step::StoreDown(down) => world.store.down = down,
            Step::RestartEdge(rank) => world.start_relay(world.ranked(rank)),
        }
        world.run(ms(pause));
    }
    (world.store.down, world.apps[A].offline, world.apps[B].offline) = (false, false, false);
    world.weather.loss = 0.0;
    world.hang_up(A);
    world.run(ms(20_000));
    sent
}

proptest! {
    #[test]
    fn whatever_was_acknowledged_arrives_once_and_in_order(seed: u64, loss in 0.0..0.3, steps in steps()) {
        let mut world = durable(seed).joined();
        world.weather = Weather { delay: ms(20), jitter: ms(150), loss, duplication: 0.2 };
        let sent = play(&mut world, steps);
        for (sender, receiver) in [(A, B), (B, A)] {
            let received = world.apps[receiver].messages();
            prop_assert!(sent[sender].starts_with(&received), "party {receiver} got what was not sent");
            prop_assert!(received.len() as u64 >= world.apps[sender].acked(), "party {receiver} lost a message");
            prop_assert!(world.apps[receiver].ended().is_some_and(|summary| summary.settled));
            prop_assert!(!world.apps[sender].events.iter().any(|(_, it)| matches!(it, Event::ControlFailed(_))));
        }
    }
}

#[test]
fn both_parties_settle_though_one_has_restarted_after_its_hang_up() {
    use Step::*;
    let mut world = durable(0).joined();
    world.weather = Weather { delay: ms(20), jitter: ms(150), loss: 0.0, duplication: 0.2 };
    let before = [StoreDown(true), Offline(B, true), Send(B, 0), HangUp(A)].map(|it| (it, 0));
    let after = [
        (Offline(A, false), 15),
        (Restart(A), 0),
        (Restart(B), 14),
        (Send(B, 0), 0),
        (Restart(A), 19),
        (Send(A, 0), 19),
        (Send(A, 0), 0),
        (Send(A, 0), 12),
    ];
    play(&mut world, before.into_iter().chain(after).collect());
    assert!(world.apps.iter().all(|app| app.ended().is_some_and(|it| it.settled)));
}
