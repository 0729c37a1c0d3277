//! Hanging up, and giving up.

use meshline_caller::{EndReason, Event, SendError};
use wire::Span;
use wire::access::{Reason, Refusal};
use wire::mail::Assurance::{self, OneCopy, Replicated};

use crate::world::{A, B, World, ms};

fn reasons(world: &World) -> [Option<EndReason>; 2] {
    [A, B].map(|party| world.apps[party].ended().map(|summary| summary.reason))
}

const A_HUNG_UP: [Option<EndReason>; 2] = [Some(EndReason::HungUp), Some(EndReason::PeerHungUp)];

#[test]
fn an_ordinary_hang_up_takes_three_round_trips() {
    for assurance in [Replicated, OneCopy] {
        let mut world = World::with_mailbox(assurance, 1).joined();
        let requests = world.store.requests;
        world.send(A, b"bye");
        world.send(B, b"wait");
        world.hang_up(A);
        world.run(ms(350));
        assert_eq!(reasons(&world), A_HUNG_UP);
        assert_eq!((world.apps[A].messages(), world.apps[A].acked()), (vec![b"wait".to_vec()], 1));
        assert_eq!((world.apps[B].messages(), world.apps[B].acked()), (vec![b"bye".to_vec()], 1));
        assert_eq!(world.apps[B].ended().unwrap().received, world.apps[A].spoken);
        // Each records its goodbye and then reads. Messages that cross the goodbyes add to that, and each has its check.
        assert_eq!(world.store.requests, requests + 9);
        assert!(world.edges.values().all(|edge| edge.clients() == 0));
        let now = world.now;
        assert_eq!(world.caller(B).send_control(now, b"hello?"), Err(SendError::Ended));
    }
}

#[test]
fn without_a_mailbox_it_takes_two() {
    let mut world = World::new(2, false, 1).joined();
    world.hang_up(A);
    world.run(ms(250));
    assert_eq!((reasons(&world), world.store.requests), (A_HUNG_UP, 0));
}

#[test]
fn a_quiet_hang_up_costs_each_party_a_write_and_a_read() {
    let mut world = World::talking(2);
    [A, B].into_iter().for_each(|party| world.send(party, b"hello"));
    world.run(ms(1_000));
    let requests = world.store.requests;
    world.hang_up(A);
    world.run(ms(300));
    assert_eq!((reasons(&world), world.store.requests), (A_HUNG_UP, requests + 4));
    assert!(world.apps.iter().all(|app| app.ended().unwrap().settled));
}

#[test]
fn a_hang_up_reaches_the_other_party_though_messages_wait_for_the_mailbox() {
    let mut world = World::new(2, true, 1);
    world.store.down = true;
    let mut world = world.joined();
    world.hang_up(A);
    world.run(ms(100));
    let now = world.now;
    assert_eq!(world.caller(B).send_control(now, b"hello?"), Err(SendError::Ended));
    world.store.down = false;
    world.run(ms(2_500));
    assert_eq!(reasons(&world), A_HUNG_UP);
}

#[test]
fn last_words_wait_for_a_party_that_is_offline_and_its_own_are_not_acknowledged_into_the_void() {
    let mut world = World::talking(2);
    world.apps[B].offline = true;
    world.send(A, b"bye");
    world.send(B, b"unheard");
    world.hang_up(A);
    world.run(ms(3_500));
    assert_eq!((reasons(&world), world.apps[A].acked()), ([Some(EndReason::HungUp), None], 1));

    world.apps[B].offline = false;
    world.run(ms(1_500));
    assert_eq!(reasons(&world), A_HUNG_UP);
    assert_eq!((world.apps[B].messages(), world.apps[B].acked()), (vec![b"bye".to_vec()], 0));
    assert!(world.apps[B].saw(&Event::PeerHungUp));
}

#[test]
fn a_party_that_hangs_up_while_offline_stays_for_what_was_acknowledged_to_the_other() {
    let mut world = World::talking(2);
    world.apps[A].offline = true;
    world.hang_up(A);
    (0..40).for_each(|n| world.send(B, &[n]));
    world.run(ms(20_000));
    assert_eq!(world.apps[B].acked(), 40);

    (world.apps[B].caller, world.apps[A].offline, world.store.down) = (None, false, true);
    world.run(ms(5_000));
    assert_eq!(world.apps[A].ended(), None);
    world.store.down = false;
    world.run(ms(3_000));
    assert_eq!(world.apps[A].messages().len(), 40);
    assert!(world.apps[A].ended().unwrap().settled);
}

#[test]
fn a_party_that_can_reach_nobody_leaves_in_the_end_and_says_that_it_is_unsure() {
    let mut world = World::talking(2);
    (world.apps[B].caller, world.store.down) = (None, true);
    world.hang_up(A);
    world.run(world.options.linger + ms(100));
    assert!(!world.apps[A].ended().unwrap().settled);
}

#[test]
fn a_call_is_lost_after_a_minute_without_the_other_party() {
    let mut world = World::talking(2);
    world.apps[B].offline = true;
    world.run(ms(59_000));
    assert_eq!(reasons(&world), [None, None]);
    world.run(ms(7_000));
    assert_eq!(reasons(&world), [Some(EndReason::Lost); 2]);
}

#[test]
fn but_it_ends_as_a_hang_up_if_one_is_then_collected() {
    let mut world = World::talking(2);
    world.apps[B].offline = true;
    world.send(A, b"bye");
    world.hang_up(A);
    world.run(ms(60_500));
    world.apps[B].offline = false;
    world.run(ms(10_000));
    assert_eq!((reasons(&world), world.apps[B].messages().len()), (A_HUNG_UP, 1));
}

#[test]
fn or_as_refused_if_its_party_has_been_denied() {
    let mut world = World::talking(2);
    world.apps[B].offline = true;
    world.run(ms(60_500));
    world.apps[B].offline = false;
    world.deny(B);
    world.run(ms(10_000));
    assert_eq!(reasons(&world)[B], Some(EndReason::Refused));
}

#[test]
fn a_call_in_which_nobody_speaks_is_not_lost() {
    let mut world = World::talking(2);
    world.apps.iter_mut().for_each(|app| app.talks = false);
    world.run(ms(90_000));
    assert_eq!(reasons(&world), [None, None]);
}

#[test]
fn a_sender_that_has_hung_up_stays_while_its_receiver_works_through_stored_messages() {
    let mut world = World::new(2, true, 1);
    (world.options.linger, world.apps[B].pace) = (ms(5_000), Some(ms(1)));
    world.join(A);
    (0..200).for_each(|number| world.send(A, &[number]));
    world.run(ms(4_000));
    world.join(B);
    world.run(ms(1_000));
    (200..250).for_each(|number| world.send(A, &[number]));
    world.hang_up(A);
    world.run(ms(60_000));
    assert_eq!((world.apps[B].messages().len(), world.apps[A].acked()), (250, 250));
    assert_eq!(world.apps[A].ended().map(|it| it.unacknowledged), Some(0));
}

#[test]
fn a_party_that_leaves_with_messages_unacknowledged_says_so() {
    let mut world = World::talking(2);
    (world.apps[B].caller, world.store.down) = (None, true);
    (0..3).for_each(|number| world.send(A, &[number]));
    world.hang_up(A);
    world.run(world.options.linger + ms(100));
    assert_eq!(world.apps[A].ended().map(|it| it.unacknowledged), Some(3));
}

#[test]
fn a_party_that_is_denied_as_it_writes_its_record_says_goodbye_and_collects_the_rest() {
    for after in (0..200).step_by(20) {
        let mut world = World::new(2, true, 1);
        world.apps[B].pace = Some(ms(1));
        world.join(A);
        (0..50).for_each(|number| world.send(A, &[number]));
        world.run(ms(3_000));
        world.join(B);
        world.run(ms(1_000 + after));
        // The edge drops its writes before it says why.
        world.apps[B].lacks_store = true;
        world.run(ms(200));
        world.deny(B);
        world.apps[B].lacks_store = false;
        world.run(ms(20_000));
        assert_eq!(world.apps[B].messages().len(), 50, "{after} ms");
        assert!(world.apps.iter().all(|app| app.ended().is_some_and(|it| it.settled)), "{after} ms");
    }
}

#[test]
fn an_incarnation_that_is_lost_does_not_hang_up_the_call() {
    for is_store_down in [false, true] {
        let mut world = World::new(2, true, 1);
        world.apps[A].durable = true;
        let mut world = world.joined();
        (world.apps[A].offline, world.store.down) = (true, is_store_down);
        let first = world.apps[A].pause();
        world.replaced.push(first);
        world.apps[A].address.set_port(6_000);
        world.join(A);
        world.run(ms(61_000));
        world.replaced[0].offline = !is_store_down;
        world.run(ms(6_000));
        let first = &mut world.replaced[0];
        assert!(first.ended().is_some_and(|it| !it.settled));
        if !is_store_down {
            first.offline = false;
            first.start(world.now, world.options.clone(), [9; 32]);
        }
        world.run(ms(10_000));
        assert!(world.apps[B].ended().is_none() && !world.apps[B].saw(&Event::PeerHungUp), "{is_store_down}");
    }
}

#[test]
fn a_party_that_joins_again_after_a_settled_end_acknowledges_nothing() {
    for (assurance, is_durable) in [(Replicated, false), (Replicated, true), (OneCopy, true)] {
        let mut world = World::with_mailbox(assurance, 1);
        world.apps[B].durable = is_durable;
        let mut world = world.joined();
        world.apps[A].offline = true;
        world.send(A, b"late");
        world.hang_up(B);
        world.run(ms(5_000));
        assert!(world.apps[B].ended().is_some_and(|it| it.settled));
        world.join(B);
        world.apps[A].offline = false;
        world.run(ms(10_000));
        assert_eq!(world.apps[A].acked(), 0, "nothing is acknowledged after its receiver has ended settled");
    }
}

/// A is unheard until `millis` after B's hang-up. Its message may then reach B between B's verdict and its last packet.
#[test]
fn nor_does_it_if_a_message_came_just_as_the_party_was_leaving() {
    let mut missed = 0;
    for millis in (0..400).step_by(5) {
        let mut world = World::talking(2);
        (world.apps[A].lacks_peer, world.apps[A].lacks_store) = (true, true);
        world.run(ms(3_000));
        world.apps[B].lacks_peer = true;
        world.hang_up(B);
        world.run(ms(millis));
        world.apps[A].lacks_peer = false;
        world.send(A, b"late");
        world.run(ms(2_000));
        if world.apps[B].ended().is_some_and(|it| it.settled) && world.apps[B].messages().is_empty() {
            missed += 1;
            world.apps[B].lacks_peer = false;
            world.join(B);
            world.run(ms(2_000));
            world.apps[A].lacks_store = false;
            world.run(ms(10_000));
            assert_eq!(world.apps[A].acked(), 0, "acknowledged after a settled end, at {millis} ms");
        }
    }
    assert!((1..80).contains(&missed), "the timings span B's end: {missed}");
}

/// The echo that the next message waits for can't come, and the goodbye follows that message.
#[test]
fn a_party_learns_of_the_others_denial_though_its_last_messages_wait_their_turn() {
    let mut world = World::new(2, true, 1);
    world.apps[A].pace = Some(ms(1));
    let mut world = world.joined();
    (0..5).for_each(|number| world.send(B, &[number]));
    world.run(ms(60));
    world.deny(B);
    world.run(ms(10_000));
    assert_eq!(world.apps[A].messages().len(), 5);
    assert_eq!(world.apps[A].ended().map(|it| (it.reason, it.settled)), Some((EndReason::Refused, true)));
}

#[test]
fn a_denial_is_not_reported_as_the_other_partys_hang_up() {
    let (mut world, denial) = (with_state(), Refusal { reason: Reason::Denied, retry_after: Span::ZERO });
    world.deny(B);
    for _ in 0..2 {
        world.run(ms(10_000));
        assert_eq!(reasons(&world), [Some(EndReason::Refused); 2]);
        assert!(world.apps[A].saw(&Event::Refused(denial)));
        world.join(A);
    }
}

#[test]
fn a_hang_up_is_not_reported_as_a_denial_that_came_later() {
    for is_away in [true, false] {
        let mut world = with_state();
        world.apps[B].caller.take_if(|_| is_away);
        world.send(A, b"bye");
        world.hang_up(A);
        world.run(ms(10_000));
        world.deny(A);
        world.apps[A].disk = None;
        for (party, reason) in [(A, EndReason::Refused), (B, EndReason::PeerHungUp)] {
            world.join(party);
            world.run(ms(10_000));
            assert_eq!(world.apps[party].ended().map(|it| (it.reason, it.settled)), Some((reason, true)));
        }
        assert_eq!(world.apps[B].messages().len(), 1);
    }
}

/// Both parties keep their state, and have been talking.
fn with_state() -> World {
    let mut world = World::new(2, true, 1);
    world.apps.iter_mut().for_each(|app| (app.durable, app.pace) = (true, Some(ms(1))));
    world.joined()
}

#[test]
fn messages_that_are_given_up_are_counted_as_unacknowledged() {
    for has_hung_up in [false, true] {
        let mut world = with_state();
        world.apps[B].caller = None;
        if has_hung_up {
            world.hang_up(A);
            world.run(ms(5_000));
            world.apps[A].disk = None;
        }
        world.join(A);
        (0..3).for_each(|number| world.send(A, &[number]));
        world.hang_up(A);
        world.run(ms(10_000));
        assert_eq!((world.apps[A].acked(), world.apps[A].ended().map(|it| it.unacknowledged)), (0, Some(3)));
    }
}

#[test]
fn a_backlog_of_over_a_minute_ends_with_its_senders_hang_up() {
    let mut world = with_state();
    world.apps[B].caller = None;
    (0..14).for_each(|number| world.send(A, &[number]));
    world.hang_up(A);
    world.run(ms(10_000));
    world.apps[B].pace = Some(ms(7_000));
    world.join(B);
    world.run(ms(130_000));
    assert_eq!(world.apps[B].messages().len(), 14);
    assert_eq!(world.apps[B].ended().map(|it| (it.reason, it.settled)), Some((EndReason::PeerHungUp, true)));
}

#[test]
fn a_denial_just_after_a_hang_up_ends_the_call_for_both() {
    let mut world = World::talking(2);
    (0..8).for_each(|_| world.send(A, &[7; 16_000]));
    world.hang_up(A);
    world.run(ms(200));
    world.deny(A);
    world.run(ms(20_000));
    let ends = [A, B].map(|party| world.apps[party].ended().map(|it| (it.reason, it.settled)));
    assert_eq!(ends, [Some((EndReason::Refused, true)); 2]);
}

#[test]
fn a_party_that_is_run_again_says_who_hung_up() {
    for has_state in [true, false] {
        let mut world = with_state();
        world.hang_up(A);
        world.run(ms(5_000));
        for (party, reason) in [(A, EndReason::HungUp), (B, EndReason::PeerHungUp)] {
            world.apps[party].disk.take_if(|_| !has_state);
            world.apps[party].events.clear();
            world.join(party);
            world.run(ms(10_000));
            assert_eq!(world.apps[party].ended().map(|it| it.reason), Some(reason));
        }
    }
}

#[test]
fn a_message_is_not_acknowledged_if_its_first_fragments_expired_while_the_rest_waited_for_space() {
    let mut world = World::new(2, true, 1);
    world.store.quota = Some(4);
    world.join(A);
    world.send(A, &[7; 6_000]);
    world.run(ms(3_000));
    world.store.fragments[A].values_mut().for_each(Vec::clear);
    world.run(ms(20_000));
    assert_eq!(world.apps[A].acked(), 0);
    world.store.quota = Some(100);
    world.run(ms(10_000));
    world.apps[A].caller = None;
    world.join(B);
    world.run(ms(5_000));
    assert_eq!((world.apps[A].acked(), world.apps[B].messages().len()), (1, 1));
}

#[test]
fn a_party_that_rings_gives_up_after_a_minute_on_one_whose_last_messages_found_no_space() {
    let mut world = World::new(2, true, 1);
    (world.store.quota, world.options.linger) = (Some(4), ms(8_000));
    world.join(A);
    (0..6).for_each(|number| world.send(A, &[number]));
    world.hang_up(A);
    world.run(ms(20_000));
    world.join(B);
    world.run(ms(70_000));
    assert_eq!(world.apps[B].messages().len(), 4);
    assert_eq!(world.apps[B].ended().map(|it| (it.reason, it.settled)), Some((EndReason::PeerHungUp, true)));
}

#[test]
fn it_ends_at_once_if_that_party_has_left() {
    let mut world = World::new(2, true, 1);
    (world.store.quota, world.options.linger) = (Some(4), ms(8_000));
    world.join(A);
    (0..6).for_each(|number| world.send(A, &[number]));
    world.hang_up(A);
    world.run(ms(20_000));
    assert_eq!(world.apps[A].ended().map(|it| (it.unacknowledged, it.settled)), Some((2, true)));
    world.join(B);
    world.run(ms(3_000));
    assert_eq!(world.apps[B].messages().len(), 4);
    assert_eq!(world.apps[B].ended().map(|it| (it.reason, it.settled)), Some((EndReason::PeerHungUp, true)));
    assert!(!world.apps[B].saw(&Event::PeerHungUp), "that event follows only a party's last message");
}

#[test]
fn a_party_whose_app_is_busy_with_a_message_stays_for_those_behind_it() {
    let mut world = with_state();
    // This keeps the app from finishing with the first.
    world.apps[B].is_disk_full = true;
    (0..3).for_each(|number| world.send(A, &[number]));
    world.hang_up(A);
    world.run(ms(1_000));
    world.caller(B).taken();
    world.run(ms(200_000));
    world.apps[B].is_disk_full = false;
    world.run(ms(5_000));
    assert_eq!(world.apps[B].messages(), [[0], [1], [2]]);
    assert_eq!(world.apps[B].ended().map(|it| (it.reason, it.settled)), Some((EndReason::PeerHungUp, true)));
}

#[test]
fn last_words_are_acknowledged_though_their_receiver_resumes_among_them() {
    let mut world = with_state();
    world.apps[B].pace = Some(ms(250));
    (0..40).for_each(|number| world.send(A, &[number]));
    world.hang_up(A);
    world.run(ms(4_000));
    world.join(B);
    world.run(ms(30_000));
    assert_eq!((world.apps[A].acked(), world.apps[B].messages().len()), (40, 40));
}

/// Its record shows that it had not ended settled.
#[test]
fn and_though_it_has_hung_up_too_and_lost_its_state() {
    let mut world = with_state();
    world.apps[B].pace = Some(ms(250));
    (0..40).for_each(|number| world.send(A, &[number]));
    world.hang_up(A);
    world.run(ms(1_000));
    world.hang_up(B);
    world.run(ms(3_000));
    world.apps[B].disk = None;
    world.join(B);
    world.run(ms(30_000));
    assert_eq!((world.apps[A].acked(), world.apps[B].messages().pop()), (40, Some(vec![39])));
}

#[test]
fn a_party_that_hung_up_in_time_is_not_refused_when_it_is_run_again_too_late() {
    let mut world = World::new(2, true, 1);
    world.apps[A].durable = true;
    world.join(A);
    world.hang_up(A);
    world.run(ms(5_000));
    world.set_expired(A, true);
    world.apps[A].events.clear();
    world.join(A);
    world.run(ms(10_000));
    assert_eq!(world.apps[A].ended().map(|it| (it.reason, it.settled)), Some((EndReason::HungUp, true)));
}

#[test]
fn a_copy_of_the_state_from_before_a_settled_end_acknowledges_nothing() {
    join_again_after_a_settled_end(Replicated, true);
    join_again_after_a_settled_end(OneCopy, true);
}

#[test]
fn nor_does_a_party_without_state_whose_mailbox_is_one_file() {
    join_again_after_a_settled_end(OneCopy, false);
}

fn join_again_after_a_settled_end(assurance: Assurance, has_copy: bool) {
    let mut world = World::with_mailbox(assurance, 1);
    world.apps.iter_mut().for_each(|app| (app.durable, app.pace) = (true, Some(ms(1))));
    let mut world = world.joined();
    world.apps[A].offline = true;
    world.send(A, b"late");
    world.hang_up(B);
    world.run(ms(500));
    let copy = world.apps[B].disk.clone();
    world.run(ms(5_000));
    assert!(world.apps[B].ended().is_some_and(|it| it.settled));
    world.apps[B].disk = copy.filter(|_| has_copy);
    world.join(B);
    world.apps[A].offline = false;
    world.run(ms(10_000));
    assert_eq!(world.apps[A].acked(), 0, "nothing is acknowledged after its receiver has ended settled");
}

/// Each later run ends as the first did, with its state or without, and even if its app hangs up at once.
#[test]
fn a_later_run_copies_the_reason_for_which_its_party_ended() {
    for (assurance, is_denied) in [Replicated, OneCopy].into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut world = World::with_mailbox(assurance, 1);
        world.apps[B].durable = true;
        let mut world = world.joined();
        if is_denied {
            world.deny(A)
        } else {
            world.hang_up(A)
        }
        world.run(ms(5_000));
        for (has_state, hangs_up) in [(true, false), (false, true), (false, false), (true, true)] {
            world.apps[B].disk.take_if(|_| !has_state);
            world.apps[B].events.clear();
            world.join(B);
            if hangs_up {
                world.hang_up(B);
            }
            world.run(ms(5_000));
            let refusals = world.apps[B].pick(|it| matches!(it, Event::Refused(_)).then_some(())).len();
            let expected = if is_denied { (EndReason::Refused, 1) } else { (EndReason::PeerHungUp, 0) };
            assert_eq!(
                (world.apps[B].ended().unwrap().reason, refusals),
                expected,
                "{has_state}, {hangs_up}"
            );
        }
    }
}

/// The store stalls as the message is sent, and its sender is away while its receiver ends and is run again.
#[test]
fn a_later_run_hides_no_acknowledgement_of_a_message_that_came_in_time() {
    for (has_receipt, runs) in [(true, 1), (false, 1), (true, 3)] {
        let mut world = World::talking(2);
        (world.store.down, world.apps[B].lacks_peer) = (true, !has_receipt);
        world.send(A, b"in time");
        world.run(ms(500));
        (world.store.down, world.apps[A].offline) = (false, true);
        world.send(A, b"late");
        world.hang_up(B);
        for _ in 0..runs {
            world.run(ms(5_000));
            assert!(world.apps[B].ended().is_some_and(|it| it.settled));
            world.join(B);
        }
        world.run(ms(5_000));
        world.apps[A].offline = false;
        world.run(ms(15_000));
        assert_eq!((world.apps[A].acked(), world.apps[A].ended().map(|it| it.unacknowledged)), (1, Some(1)));
    }
}
