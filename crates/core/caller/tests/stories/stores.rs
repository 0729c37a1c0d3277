//! Stores that have one copy, or that have lost their disks.

use meshline_caller::{ControlError, EndReason, Event};
use wire::mail::Assurance;

use crate::store::Store;
use crate::world::{A, B, World, ms};

const FORGOTTEN: Event = Event::ControlFailed(ControlError::Forgotten);

#[test]
fn one_copy_carries_a_message_but_only_a_receipt_acknowledges_it() {
    let mut world = World::new(2, true, 1);
    world.store.assurance = Assurance::OneCopy;
    world.join(A);
    world.send(A, b"ring");
    world.run(ms(5_000));
    assert_eq!(world.apps[A].acked(), 0);

    world.join(B);
    world.run(ms(2_000));
    assert_eq!(world.apps[A].acked(), 1);

    world.apps[B].offline = true;
    world.send(A, b"bye");
    world.hang_up(A);
    world.run(ms(8_000));
    assert!(world.apps[A].ended().is_some() && world.apps[A].acked() == 1);
    world.apps[B].offline = false;
    world.run(ms(15_000));
    assert_eq!(world.apps[B].messages(), [&b"ring"[..], b"bye"]);
    assert!(world.apps[B].ended().is_some_and(|summary| summary.settled));
}

#[test]
fn a_party_that_hangs_up_frees_the_mail_that_it_has_had_and_its_next_run_misses_none() {
    let mut world = World::new(2, true, 1);
    world.store.drops_collected = true;
    world.join(A);
    world.send(A, b"ring");
    world.send(A, b"are you there?");
    world.hang_up(A);
    world.run(ms(5_000));
    let kept = |world: &World| world.store.fragments[A].values().filter(|body| !body.is_empty()).count();
    assert!(world.apps[A].acked() == 2 && kept(&world) >= 2);
    for _ in 0..2 {
        world.join(B);
        world.run(ms(5_000));
        assert!(world.apps[B].ended().is_some_and(|summary| summary.settled));
        assert_eq!((world.apps[B].messages().len(), kept(&world)), (2, 0));
    }
}

#[test]
fn a_party_that_rings_stores_at_once_and_seldom_polls_and_its_callee_may_come_hours_later() {
    let mut world = World::new(1, true, 1);
    world.join(A);
    world.send(A, b"ring");
    world.run(ms(390));
    assert_eq!(world.apps[A].acked(), 1);
    let before = world.store.requests;
    world.run(ms(30_000));
    assert!((6..=9).contains(&(world.store.requests - before)), "{}", world.store.requests - before);
    world.hang_up(A);
    world.run(ms(5_000));
    assert!(world.apps[A].ended().is_some_and(|summary| summary.settled));
    world.run(ms(2 * 3_600_000));
    world.join(B);
    world.run(ms(5_000));
    assert!(world.apps[B].messages().len() == 1 && world.apps[B].ended().is_some_and(|it| it.settled));
}

/// A message is acknowledged, its sender leaves, and the store loses every disk. Then its receiver comes and goes.
fn lost_with_every_disk() -> World {
    let mut world = World::new(2, true, 1);
    world.join(A);
    world.send(A, b"ring");
    world.hang_up(A);
    world.run(ms(5_000));
    assert!(world.apps[A].ended().is_some() && world.apps[A].acked() == 1);
    world.store = Store::default();
    world.store.assurance = Assurance::Unknown;
    world.join(B);
    world.run(ms(3_000));
    world.send(B, b"hello?");
    world.hang_up(B);
    world.run(ms(40_000));
    world
}

#[test]
fn a_store_that_may_have_lost_mail_is_reported_and_neither_acknowledges_nor_settles() {
    let world = lost_with_every_disk();
    assert!(world.apps[B].saw(&FORGOTTEN) && world.apps[B].acked() == 0);
    assert!(world.apps[B].ended().is_some_and(|summary| !summary.settled));
}

#[test]
fn mail_that_was_only_on_lost_disks_is_lost_and_its_receiver_is_told() {
    let receiver = &lost_with_every_disk().apps[B];
    assert!(receiver.messages().is_empty() && receiver.saw(&FORGOTTEN));
}

/// The file's whole disk goes back, so it can't tell that from a restart.
#[test]
fn old_mail_of_a_file_that_was_opened_again_is_marked_and_later_messages_are_not() {
    let mut world = World::with_mailbox(Assurance::OneCopy, 1);
    world.apps[B].pace = Some(ms(0));
    let bodies = Vec::from_iter((0..20).map(|number| vec![number]));
    world.join(A);
    bodies.iter().for_each(|body| world.send(A, body));
    world.run(ms(5_000));
    let backup = world.store.clone();
    world.join(B);
    world.run(ms(10_000));
    assert!(world.apps[A].acked() == 20 && world.apps[B].doubtful.is_empty());

    (world.apps[A].offline, world.apps[B].caller) = (true, None);
    world.store = Store { is_reopened: true, ..backup };
    world.join(B);
    world.run(ms(10_000));
    assert_eq!(world.apps[B].messages()[20..], bodies);
    assert_eq!(world.apps[B].doubtful, bodies, "each repeat is marked");

    world.apps[A].offline = false;
    world.run(ms(10_000));
    world.send(A, b"later");
    world.run(ms(5_000));
    assert_eq!(world.apps[B].messages()[40..], [b"later"]);
    assert!(world.apps[B].doubtful == bodies && !world.apps[B].saw(&FORGOTTEN));
}

/// The cell is restored, and does not know. B has heard nothing of A's last message.
#[test]
fn a_party_that_has_seen_its_cell_further_on_does_not_end_settled() {
    for is_own_record_lost in [true, false] {
        let mut world = World::new(2, true, 1);
        world.join(if is_own_record_lost { A } else { B });
        world.run(ms(2_000));
        let backup = world.store.clone();
        world.join(if is_own_record_lost { B } else { A });
        world.run(ms(2_000));
        world.apps[B].offline = true;
        world.send(A, b"hello");
        world.run(ms(5_000));
        world.apps[B].offline = false;
        world.run(ms(5_000));
        world.apps[B].offline = true;
        world.send(A, b"last");
        world.run(ms(5_000));
        assert_eq!(world.apps[A].acked(), 2);
        (world.apps[A].caller, world.store, world.apps[B].offline) = (None, backup, false);
        world.run(ms(3_000));
        world.hang_up(B);
        world.run(ms(90_000));
        assert_eq!(world.apps[B].messages(), [b"hello"]);
        assert!(world.apps[B].saw(&FORGOTTEN), "{is_own_record_lost}");
        assert_eq!(world.apps[B].ended().map(|summary| summary.settled), Some(false), "{is_own_record_lost}");
    }
}

/// The same, and B is killed before the restore. It comes back with its state. Without a restore that shows no loss.
#[test]
fn a_party_whose_state_has_seen_its_cell_further_on_does_not_end_settled() {
    for (is_own_record_lost, is_restored) in [(true, true), (false, true), (true, false), (false, false)] {
        let mut world = World::new(2, true, 1);
        world.apps[B].durable = true;
        world.join(if is_own_record_lost { A } else { B });
        world.run(ms(2_000));
        let backup = world.store.clone();
        world.join(if is_own_record_lost { B } else { A });
        world.run(ms(2_000));
        world.apps[B].offline = true;
        world.send(A, b"hello");
        world.run(ms(5_000));
        world.apps[B].offline = false;
        world.run(ms(5_000));
        world.apps[B].caller = None;
        world.send(A, b"last");
        world.run(ms(5_000));
        assert_eq!(world.apps[A].acked(), 2);
        world.apps[A].caller = None;
        if is_restored {
            world.store = backup;
        }
        world.join(B);
        world.run(ms(3_000));
        world.hang_up(B);
        world.run(ms(90_000));
        let told = (world.apps[B].saw(&FORGOTTEN), world.apps[B].ended().map(|summary| summary.settled));
        assert_eq!(told, (is_restored, Some(!is_restored)), "{is_own_record_lost}");
    }
}

fn delivered(world: &World, party: usize) -> Vec<u64> {
    world.apps[party].pick(|event| if let Event::Delivered { seq } = event { Some(*seq) } else { None })
}

/// Three messages of A's are acknowledged, and A is started again with its state. Then the cell goes down, and B joins.
fn joining_while_the_cell_is_down() -> World {
    let mut world = World::new(2, true, 1);
    (world.apps[A].durable, world.apps[B].pace) = (true, Some(ms(600)));
    world.join(A);
    (1..=3).for_each(|number| world.send(A, &[number]));
    world.run(ms(2_000));
    assert_eq!(world.apps[A].acked(), 3);
    world.join(A);
    world.run(ms(2_000));
    world.store.down = true;
    world.join(B);
    world.run(ms(5_000));
    world
}

#[test]
fn a_cell_that_is_in_doubt_delivers_what_it_has_before_a_later_stream() {
    let mut world = joining_while_the_cell_is_down();
    world.send(A, &[4]);
    (world.store.down, world.store.assurance, world.store_queue) = (false, Assurance::Unknown, ms(1_500));
    world.run(ms(30_000));
    assert_eq!(world.apps[B].messages(), [[1], [2], [3], [4]]);
    assert!(world.apps.iter().all(|app| app.saw(&FORGOTTEN)) && world.apps[A].acked() == 4);
}

#[test]
fn messages_of_an_earlier_stream_are_called_delivered_only_if_the_cell_has_lost_nothing() {
    for (is_lost, is_sent_while_down) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut world = joining_while_the_cell_is_down();
        if is_sent_while_down {
            world.send(A, &[4]);
            world.run(ms(5_000));
        }
        if is_lost {
            world.store = Store { assurance: Assurance::Unknown, ..Store::default() };
        }
        world.store.down = false;
        world.run(ms(15_000));
        if !is_sent_while_down {
            world.send(A, &[4]);
        }
        world.run(ms(3_000));
        let expected = if is_lost { vec![4] } else { vec![1, 2, 3, 4] };
        assert!(world.apps[B].messages().iter().map(|it| u64::from(it[0])).eq(expected.clone()));
        assert_eq!(delivered(&world, A), expected);
        assert!(world.apps.iter().all(|app| app.saw(&FORGOTTEN) == is_lost));
    }
}

#[test]
fn one_file_that_answers_delivers_all_of_an_earlier_stream_however_long_that_takes() {
    let mut world = World::new(2, true, 1);
    world.store.assurance = Assurance::OneCopy;
    world.join(A);
    (0..100).for_each(|number| world.send(A, &[number]));
    world.run(ms(3_000));
    world.join(A);
    world.send(A, &[100]);
    world.hang_up(A);
    world.run(ms(5_000));
    world.apps[B].pace = Some(ms(200));
    world.join(B);
    world.run(ms(40_000));
    assert!(world.apps[B].messages().into_iter().eq((0..=100).map(|number| vec![number])));
    assert_eq!(world.apps[B].ended().map(|it| it.reason), Some(EndReason::PeerHungUp));
}

/// The price of the check, without which acknowledged messages can come out of order.
#[test]
#[should_panic(expected = "messages are acknowledged while the store is down")]
fn known_issue_a_message_that_is_delivered_while_the_store_is_down_is_not_acknowledged() {
    let mut world = World::talking(2);
    world.store.down = true;
    world.send(A, b"hold");
    world.run(ms(10_000));
    assert_eq!(world.apps[B].messages(), [b"hold"]);
    assert_eq!(world.apps[A].acked(), 1, "messages are acknowledged while the store is down");
}

/// The price of the records, without which a message can be acknowledged after a hang-up.
#[test]
#[should_panic(expected = "a healthy call costs the store no write")]
fn known_issue_a_healthy_call_writes_to_the_store() {
    let mut world = World::talking(2);
    world.send(A, b"hello");
    world.hang_up(A);
    world.run(ms(3_000));
    assert!(world.apps.iter().all(|app| app.ended().is_some_and(|summary| summary.settled)));
    assert_eq!(world.store.puts, 0, "a healthy call costs the store no write");
}

/// Twenty messages wait in a cell whose writes take `millis`, and B has begun to collect them.
fn collecting_from_a_slow_cell(millis: u64) -> World {
    let mut world = World::new(2, true, 1);
    world.join(A);
    (0..20).for_each(|number| world.send(A, &[number]));
    world.run(ms(2_000));
    (world.apps[A].caller, world.apps[B].pace, world.store_queue) = (None, Some(ms(1)), ms(millis));
    world.join(B);
    world.run(ms(3 * millis + 500));
    world
}

#[test]
fn a_write_that_is_only_slow_is_not_sent_again_to_ever_farther_proxies() {
    for millis in [600, 900, 1_500, 2_200] {
        let mut world = collecting_from_a_slow_cell(millis);
        let (proxy, puts) = (world.proxy(B), world.store.puts);
        world.run(ms(20 * (millis + 100)));
        assert_eq!((world.apps[B].messages().len(), world.proxy(B)), (20, proxy), "{millis} ms");
        assert!(world.store.puts - puts <= 20, "{} puts at {millis} ms", world.store.puts - puts);
    }
}

#[test]
fn a_proxy_that_fails_is_left_within_twice_the_usual_time_of_a_write() {
    for (millis, limit) in [(0, 600), (900, 2_000)] {
        let mut world = collecting_from_a_slow_cell(millis);
        // The time that one failure took is not held against the next proxy.
        for _ in 0..3 {
            let (had, began) = (world.apps[B].messages().len(), world.now);
            world.stop_proxy(world.proxy(B));
            // One write is under way, the next is lost, and its repeat is answered.
            while world.apps[B].messages().len() < had + 2 {
                world.run(ms(10));
                assert!(world.now - began < ms(limit + 2 * (millis + 100)), "{millis} ms");
            }
            world.run(ms(millis + 100));
        }
    }
}

/// A proxy serves one party's requests in turn, so a fetch between two writes holds up the next message.
#[test]
fn a_party_that_has_hung_up_does_not_fetch_between_the_writes_for_its_backlog() {
    let mut world = World::new(2, true, 1);
    world.join(A);
    (0..200).for_each(|number| world.send(A, &[number]));
    world.run(ms(5_000));
    (world.apps[A].caller, world.apps[B].pace) = (None, Some(ms(1)));
    world.join(B);
    world.run(ms(4_000));
    let fetches = |world: &World| world.store.requests - world.store.puts;
    let (before, left) = (fetches(&world), 200 - world.apps[B].messages().len());
    world.hang_up(B);
    world.run(ms(20_000));
    assert_eq!(
        (world.apps[B].messages().len(), world.apps[B].ended().map(|it| it.settled)),
        (200, Some(true))
    );
    let fetches = fetches(&world) - before;
    assert!(left > 150 && fetches < 20, "{fetches} fetches for {left} messages");
}

/// Each party's record is also due for the receipts of its own messages.
#[test]
fn a_stored_message_takes_one_write_though_messages_wait_both_ways() {
    let mut world = World::new(2, true, 1);
    world.apps.iter_mut().for_each(|app| (app.durable, app.pace) = (true, Some(ms(1))));
    let mut world = world.joined();
    world.store_queue = ms(900);
    for party in [A, B] {
        world.apps[party].lacks_peer = true;
        (0..20).for_each(|number| world.send(party, &[number]));
    }
    world.run(ms(4_000));
    world.apps.iter_mut().for_each(|app| app.lacks_peer = false);
    world.run(ms(22_000));
    assert_eq!(world.apps.each_ref().map(|app| (app.messages().len(), app.acked())), [(20, 20); 2]);
}

/// An earlier version kept no record, and sealed its fragments in another form.
#[test]
fn a_receiver_that_can_not_read_an_earlier_versions_mail_does_not_end_settled() {
    use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};

    for (has_mail, sender_is_upgraded) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = World::new(1, true, 1);
        let secret = world.apps[A].credential.secret.derive(b"meshline call story").derive(b"mail\0");
        let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, &secret.0).unwrap());
        let mut body = wire::encode(&(77_u32, "a fragment"));
        let nonce = Nonce::assume_unique_for_key([0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1]);
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut body).unwrap();
        world.store.fragments[A].extend(has_mail.then_some((1, body)));
        // Without the sender's record, the end of an answer is enough.
        world.store.drops_fragments = !sender_is_upgraded;
        if sender_is_upgraded {
            world.join(A);
            world.run(ms(2_000));
        }
        world.join(B);
        world.run(ms(5_000));
        world.hang_up(B);
        world.run(ms(70_000));
        assert_eq!(world.apps[B].ended().map(|it| it.settled), Some(!has_mail), "{sender_is_upgraded}");
    }
}

#[test]
fn a_goodbye_that_has_expired_is_no_lost_message_and_ends_the_call_even_behind_one() {
    for is_one_missed in [false, true] {
        let mut world = World::new(2, true, 1);
        world.apps[B].durable = true;
        let mut world = world.joined();
        world.send(A, b"one");
        world.run(ms(1_000));
        world.apps[B].caller = None;
        world.run(ms(4_000));
        if is_one_missed {
            world.send(A, b"two");
        }
        world.hang_up(A);
        world.run(ms(5_000));
        world.store.fragments[A].values_mut().for_each(Vec::clear);
        world.join(B);
        world.run(ms(10_000));
        let end = world.apps[B].ended().map(|it| (it.reason, it.settled));
        assert_eq!(end, Some((EndReason::PeerHungUp, !is_one_missed)));
        assert_eq!(world.apps[B].saw(&Event::ControlFailed(ControlError::Expired { seq: 2 })), is_one_missed);
    }
}

/// Each proxy counts the copies from its own nearest, so a change of both could name the same one again.
#[test]
fn every_copy_of_a_damaged_fragment_is_asked_for_at_one_proxy() {
    let mut world = World::new(2, true, 1);
    world.join(A);
    world.send(A, b"ring");
    world.run(ms(2_000));
    (world.apps[A].caller, world.store.damaged) = (None, vec![(0, 1), (1, 1)]);
    world.join(B);
    world.run(ms(10_000));
    assert_eq!((world.apps[B].messages().len(), world.proxy(B)), (1, 0));
}

#[test]
fn two_parties_that_both_wait_for_an_echo_do_not_answer_each_other_without_end() {
    let mut world = World::new(2, true, 1);
    world.apps.iter_mut().for_each(|app| (app.durable, app.pace, app.talks) = (true, Some(ms(1)), false));
    let mut world = world.joined();
    world.store.down = true;
    (0..6).for_each(|number| world.send(number % 2, b"burst"));
    world.run(ms(5_000));
    let before = world.bytes;
    world.run(ms(10_000));
    let kbps = (world.bytes - before) * 8 / 10_000;
    assert!(kbps < 10, "{kbps} kbit/s");
    world.store.down = false;
    world.run(ms(5_000));
    assert_eq!(world.apps.each_ref().map(|app| app.acked()), [3, 3]);
}

#[test]
fn nothing_is_passed_over_while_one_file_is_down() {
    for (has_mail, is_durable) in [(false, false), (true, false), (true, true)] {
        let mut world = World::new(2, true, 1);
        (world.store.assurance, world.apps[A].durable) = (Assurance::OneCopy, is_durable);
        let mut world = world.joined();
        world.apps[B].offline = true;
        if has_mail {
            world.send(A, b"first");
        }
        world.run(ms(4_000));
        (world.store.down, world.apps[B].offline) = (true, false);
        world.join(A);
        world.send(A, b"second");
        world.run(ms(8_000));
        world.store.down = false;
        world.run(ms(3_000));
        assert_eq!(world.apps[B].messages(), [&b"first"[..], b"second"][usize::from(!has_mail)..]);
    }
}

#[test]
fn a_sender_stores_again_what_a_cell_may_have_lost() {
    let mut world = World::new(2, true, 1);
    world.join(A);
    (1..=3).for_each(|number| world.send(A, &[number]));
    world.run(ms(2_000));
    world.store = Store { assurance: Assurance::Unknown, ..Store::default() };
    world.send(A, &[4]);
    world.hang_up(A);
    world.run(ms(10_000));
    assert!(world.apps[A].ended().is_some());
    world.join(B);
    world.run(ms(5_000));
    assert_eq!(world.apps[B].messages(), [[1], [2], [3], [4]]);
}

#[test]
fn mail_stops_at_a_lost_fragment_once_its_sender_is_gone_and_the_receiver_is_told() {
    let mut world = World::new(2, true, 1);
    world.join(A);
    (1..=3).for_each(|number| world.send(A, &[number]));
    world.run(ms(2_000));
    world.apps[A].caller = None;
    let second = world.store.slot(A, 2);
    world.store.fragments[A].remove(&second);
    world.store.assurance = Assurance::Unknown;
    world.join(B);
    world.run(ms(10_000));
    assert!(world.apps[B].saw(&FORGOTTEN));
    assert_eq!(world.apps[B].messages(), [[1]]);
}

#[test]
fn nothing_is_stored_again_in_a_cell_that_lacks_its_senders_record() {
    let mut world = World::new(2, true, 1);
    world.join(A);
    world.send(A, b"ring");
    world.run(ms(2_000));
    world.store = Store { assurance: Assurance::Unknown, ..Store::default() };
    for _ in 0..1_000 {
        world.run(ms(10));
        assert!(world.store.fragments[A].is_empty() || world.store.records[A].is_some());
    }
    assert_eq!(world.store.fragments[A].len(), 1);
}

#[test]
fn with_one_file_a_goodbye_does_not_end_the_call_before_the_last_stream_is_read() {
    let mut world = World::new(2, true, 1);
    (world.store.assurance, world.apps[B].pace) = (Assurance::OneCopy, Some(ms(1)));
    let mut world = world.joined();
    world.apps[B].caller = None;
    for body in [b"one", b"two"] {
        world.join(A);
        world.send(A, body);
        world.run(ms(5_000));
    }
    world.hang_up(A);
    world.run(ms(5_000));
    world.join(B);
    world.run(ms(10_000));
    assert_eq!(world.apps[B].messages(), [b"one", b"two"]);
    assert!(world.apps[B].saw(&Event::PeerHungUp));
}

/// Both states get the same turn, so their marks decide which looks later.
#[test]
fn an_old_copy_sends_no_lost_message_behind_those_of_a_state_that_began_after_the_loss() {
    for seed in 0..8 {
        let mut world = World::new(2, true, seed);
        world.apps[A].durable = true;
        world.join(A);
        world.run(ms(1_000));
        world.send(A, b"first");
        world.run(ms(30));
        let copy = world.apps[A].disk.clone();
        world.run(ms(2_000));
        assert_eq!(world.apps[A].acked(), 1);
        (world.store, world.apps[A].disk) =
            (Store { assurance: Assurance::Unknown, ..Store::default() }, None);
        let mut world = world.joined();
        world.send(A, b"second");
        world.run(ms(2_000));
        world.apps[A].disk = copy;
        world.join(A);
        world.run(ms(5_000));
        assert_eq!(world.apps[B].messages(), [b"second"], "seed {seed}");
        assert!(world.apps[A].saw(&Event::ControlFailed(ControlError::StaleState)));
    }
}

/// A's first message is acknowledged, and it is killed. Its next run sends a second, and hangs up.
#[test]
fn no_event_says_that_all_messages_have_come_if_the_cell_has_lost_one() {
    for case in 0..12 {
        let (has_state, does_receiver_restart) = (case & 1 > 0, case & 2 > 0);
        let (is_in_doubt, is_lost) = (case >= 4, case >= 8);
        let mut world = World::new(2, true, 1);
        (world.apps[A].durable, world.apps[B].durable) = (has_state, true);
        world.join(A);
        world.send(A, b"one");
        world.run(ms(2_000));
        assert_eq!(world.apps[A].acked(), 1);
        world.store.down = true;
        if has_state {
            world.send(A, b"two");
        }
        world.run(ms(500));
        world.store.down = false;
        if is_lost {
            world.store = Store::default();
        }
        if is_in_doubt {
            world.store.assurance = Assurance::Unknown;
        }
        world.join(A);
        if !has_state {
            world.send(A, b"two");
        }
        world.join(B);
        world.run(ms(10_000));
        if does_receiver_restart {
            world.join(B);
            world.run(ms(5_000));
        }
        world.hang_up(A);
        world.run(ms(3_000));
        assert_eq!(world.apps[B].messages().len(), if is_lost { 1 } else { 2 });
        assert_eq!(world.apps[B].ended().map(|it| it.reason), Some(EndReason::PeerHungUp));
        assert_eq!(world.apps[B].saw(&Event::PeerHungUp), !is_in_doubt);
    }
}
