//! A goodbye is final and true, whichever incarnations say it and hear it.

use meshline_caller::{Checkpoint, EndReason, Event, SendError};
use wire::access::Reason;
use wire::mail::Assurance::{self, OneCopy, Replicated};

use crate::app::App;
use crate::edge::Mood;
use crate::store::Store;
use crate::world::{A, B, World, ms};

const A_HUNG_UP: [Option<EndReason>; 2] = [Some(EndReason::HungUp), Some(EndReason::PeerHungUp)];

fn reasons(world: &World) -> [Option<EndReason>; 2] {
    world.apps.each_ref().map(|app| app.ended().map(|it| it.reason))
}

/// Its messages, with a full stop for [`Event::PeerHungUp`].
fn deliveries(app: &App) -> Vec<String> {
    app.pick(|event| match event {
        Event::Control { body, .. } => String::from_utf8(body.clone()).ok(),
        Event::PeerHungUp => Some(".".into()),
        _ => None,
    })
}

fn assert_the_call_goes_on(world: &mut World) {
    let before = world.apps.each_ref().map(|app| app.media.len());
    world.send(A, b"still here");
    world.run(ms(2_000));
    assert_eq!((reasons(world), deliveries(&world.apps[B])), ([None; 2], vec!["still here".into()]));
    assert!(world.apps.iter().zip(before).all(|(app, before)| app.media.len() > before + 90));
}

#[test]
fn a_hang_up_while_offline_holds_for_the_next_run() {
    for has_rung in [false, true] {
        let mut world = World::new(2, true, 1);
        (world.apps[A].durable, world.apps[A].offline, world.options.linger) = (true, !has_rung, ms(10_000));
        world.join(A);
        world.send(A, b"ring");
        world.run(ms(2_000));
        if has_rung {
            world.apps[A].offline = true;
            world.join(A);
        }
        world.hang_up(A);
        world.run(ms(11_000));
        assert_eq!(reasons(&world)[A], Some(EndReason::HungUp));
        world.apps[A].events.clear();
        world.apps[A].offline = false;
        world.join(A);
        let now = world.now;
        assert_eq!(world.caller(A).send_control(now, b"more"), Err(SendError::Ended));
        world.run(ms(3_000));
        world.join(B);
        world.run(ms(5_000));
        assert_eq!((reasons(&world), world.apps[B].media.len()), (A_HUNG_UP, 0));
        assert_eq!(deliveries(&world.apps[B]), ["ring", "."]);
    }
}

/// A has hung up while the mailbox was down, and was killed. Only B knows.
fn with_an_unrecorded_goodbye(assurance: Assurance) -> World {
    let mut world = World::with_mailbox(assurance, 1);
    (world.apps[B].durable, world.apps[B].pace) = (true, Some(ms(1)));
    let mut world = world.joined();
    world.store.down = true;
    world.hang_up(A);
    world.run(ms(3_000));
    assert_eq!(deliveries(&world.apps[B]), ["."]);
    world.apps[A].caller = None;
    world
}

#[test]
fn no_message_follows_a_goodbye_that_its_party_has_forgotten() {
    for (assurance, unheard) in [Replicated, OneCopy].into_iter().flat_map(|it| [(it, 0), (it, 150)]) {
        let mut world = with_an_unrecorded_goodbye(assurance);
        (world.store.down, world.apps[B].lacks_store, world.apps[B].lacks_peer) = (false, true, true);
        world.join(A);
        world.send(A, b"again");
        world.run(ms(if assurance == OneCopy { unheard * 20 } else { unheard }));
        world.apps[B].lacks_peer = false;
        world.run(ms(3_000));
        world.apps[B].lacks_store = false;
        world.run(ms(10_000));
        assert_eq!(deliveries(&world.apps[B]), ["."], "{assurance:?}, {unheard}");
        assert_eq!((world.apps[A].acked(), reasons(&world)), (0, A_HUNG_UP), "{assurance:?}, {unheard}");
        assert!(world.apps[B].ended().is_some_and(|it| it.settled));
    }
}

/// Nothing that A can reach knows of the goodbye, so the cell acknowledges its message. That must then be delivered.
#[test]
fn an_app_that_reads_until_the_end_gets_a_message_that_a_cell_acknowledged_after_an_unrecorded_goodbye() {
    let mut world = with_an_unrecorded_goodbye(Replicated);
    world.apps[B].offline = true;
    world.run(ms(100));
    world.store.down = false;
    world.join(A);
    world.send(A, b"again");
    world.run(ms(3_000));
    world.apps[B].offline = false;
    world.run(ms(10_000));
    assert_eq!(world.apps[A].acked(), world.apps[B].messages().len() as u64);
    assert_eq!(world.apps[B].messages().last().unwrap(), b"again");
}

#[test]
fn a_party_learns_from_the_answer_that_it_was_the_one_to_hang_up() {
    let mut world = with_an_unrecorded_goodbye(Replicated);
    world.run(ms(100));
    world.store.down = false;
    world.run(ms(10_000));
    assert_eq!(reasons(&world)[B], Some(EndReason::PeerHungUp));
    world.join(A);
    world.run(ms(5_000));
    assert_eq!(reasons(&world), A_HUNG_UP);
}

/// The library goes by the reason so far, to tell an answer from a hang-up.
#[test]
fn and_does_so_before_it_has_read_its_record() {
    let mut world = World::new(2, true, 1);
    world.apps[B].durable = true;
    let mut world = world.joined();
    world.hang_up(A);
    world.run(ms(5_000));
    world.store.down = true;
    let mut world = world.joined();
    assert_eq!(world.caller(A).summary().reason, EndReason::HungUp);
    let now = world.now;
    assert_eq!(world.caller(A).send_control(now, b"more"), Err(SendError::Ended));
}

#[test]
fn a_run_without_state_does_not_hide_that_messages_before_the_goodbye_are_missing() {
    let mut world = World::new(2, true, 1);
    (world.store.quota, world.options.linger) = (Some(1), ms(3_000));
    world.join(A);
    [b"one", b"two"].into_iter().for_each(|body| world.send(A, body));
    world.hang_up(A);
    for party in [A, B] {
        world.run(ms(8_000));
        world.join(party);
    }
    world.run(ms(5_000));
    assert_eq!((deliveries(&world.apps[B]), reasons(&world)), (vec!["one".into()], A_HUNG_UP));
}

/// The emptied file gives the last run a lower turn than the one that B is reading.
#[test]
fn last_words_come_before_the_goodbye_though_one_file_has_gone_back() {
    let mut world = World::with_mailbox(OneCopy, 1).joined();
    world.join(A);
    world.send(A, b"one");
    world.run(ms(2_000));
    world.apps[A].caller = None;
    world.run(ms(3_000));
    world.store = Store { assurance: OneCopy, ..Store::default() };
    world.apps.iter_mut().for_each(|app| app.lacks_peer = true);
    world.join(A);
    world.send(A, b"two");
    world.hang_up(A);
    while world.store.records[A].is_none() {
        world.run(ms(1));
    }
    world.apps[A].lacks_store = true;
    world.run(ms(4_000));
    world.apps.iter_mut().for_each(|app| (app.lacks_peer, app.lacks_store) = (false, false));
    world.run(ms(10_000));
    assert_eq!(deliveries(&world.apps[B]), ["one", "two", "."]);
}

#[test]
fn a_device_that_was_replaced_before_it_ever_joined_does_not_hang_up_the_call() {
    let mut world = World::new(2, true, 1);
    world.apps[A].offline = true;
    world.join(A);
    world.run(ms(1_000));
    world.hang_up(A);
    let first = world.apps[A].pause();
    world.replaced.push(first);
    world.apps[A].address.set_port(6_000);
    let mut world = world.joined();
    (world.replaced[0].offline, world.store.down) = (false, true);
    world.run(ms(5_000));
    // These edges give the mailbox's answers to whichever device they heard last.
    (world.store.down, world.apps[A].talks) = (false, false);
    world.run(ms(15_000));
    world.apps[A].talks = true;
    assert_eq!(world.replaced[0].ended().map(|it| it.reason), Some(EndReason::Superseded));
    assert_the_call_goes_on(&mut world);
}

#[test]
fn nor_does_a_replaced_devices_hang_up_count_when_that_is_run_again() {
    for has_joined in [false, true] {
        let mut world = World::new(2, true, 1);
        (world.apps[A].durable, world.apps[A].offline, world.apps[A].talks) = (true, !has_joined, false);
        let mut world = world.joined();
        world.apps[A].offline = true;
        world.hang_up(A);
        let first = world.apps[A].pause();
        world.replaced.push(first);
        world.apps[A].address.set_port(6_000);
        world.join(A);
        world.run(ms(3_000));
        world.replaced[0].offline = false;
        world.run(ms(15_000));
        assert_eq!(world.replaced[0].ended().map(|it| it.reason), Some(EndReason::Superseded));
        (world.apps[A].durable, world.apps[A].disk) = (true, world.replaced.remove(0).disk);
        world.join(A);
        world.send(B, b"hello");
        world.run(ms(5_000));
        assert_eq!((reasons(&world), world.apps[A].messages().len()), ([None; 2], 1));
    }
}

/// A's device ends as `HungUp` while it is offline. Returns its state.
fn hang_up_offline(world: &mut World) -> Option<Checkpoint> {
    world.apps[A].offline = true;
    world.hang_up(A);
    world.run(ms(4_000));
    assert_eq!(reasons(world), [Some(EndReason::HungUp), None]);
    world.apps[A].pause().disk
}

#[test]
fn nor_if_it_had_ended_while_still_offline() {
    for case in 0..4 {
        let [has_joined, is_cell] = [1, 2].map(|bit| case & bit > 0);
        let mut world = World::with_mailbox(if is_cell { Replicated } else { OneCopy }, 1);
        (world.apps[A].durable, world.apps[A].offline, world.options.linger) = (true, !has_joined, ms(3_000));
        // One that has had the record needs no clock.
        world.apps[A].clock += ms(if has_joined { 60_000 } else { 0 });
        let mut world = world.joined();
        let state = hang_up_offline(&mut world);
        world.apps[A].talks = false;
        world.join(A);
        world.run(ms(3_000));
        let second = world.apps[A].pause();
        world.replaced.push(second);
        (world.apps[A].durable, world.apps[A].disk) = (true, state);
        world.join(A);
        world.run(ms(5_000));
        assert_eq!(reasons(&world), [Some(EndReason::Superseded), None], "case {case}");
        world.apps[A] = world.replaced.remove(0);
        world.apps[A].talks = true;
        assert_the_call_goes_on(&mut world);
    }
}

#[test]
fn nor_if_its_party_has_been_denied_since() {
    deny_after_a_void_hang_up([A, B]);
}

#[test]
fn nor_if_the_other_party_has_already_ended_for_that_denial() {
    deny_after_a_void_hang_up([B, A]);
}

/// The parties return in this `order`, A with the state of its hang-up. The first is told of the denial by its edge.
fn deny_after_a_void_hang_up(order: [usize; 2]) {
    for case in 0..4 {
        let [has_joined, is_unseen] = [1, 2].map(|bit| case & bit > 0);
        let mut world = World::new(2, true, 1);
        if is_unseen {
            world.ignore_introductions();
        }
        (world.apps[A].durable, world.apps[A].offline, world.options.linger) = (true, !has_joined, ms(3_000));
        let mut world = world.joined();
        let state = hang_up_offline(&mut world);
        world.join(A);
        world.run(ms(3_000));
        world.apps[A].pause();
        world.send(B, b"hello");
        world.run(ms(3_000));
        assert_eq!(world.apps[B].acked(), 1);
        world.apps[B].pause();
        world.deny(A);
        world.deny(order[0]);
        (world.apps[A].durable, world.apps[A].disk) = (true, state);
        for party in order {
            world.join(party);
            world.run(ms(5_000));
        }
        assert_eq!(reasons(&world), [Some(EndReason::Refused); 2], "case {case}");
        assert_eq!(world.apps[A].messages(), [b"hello"], "case {case}");
        for app in &world.apps {
            let refusals = app.pick(|it| if let Event::Refused(it) = it { Some(it.reason) } else { None });
            assert_eq!((refusals, app.ended().map(|it| it.settled)), (vec![Reason::Denied], Some(true)));
        }
    }
}

/// In some cases it is killed and run again, and its clock may have been put right in between.
#[test]
fn nor_if_its_clock_is_ahead() {
    for case in 0..16 {
        let [is_rerun, is_put_right, is_unseen, is_long] = [1, 2, 4, 8].map(|bit| case & bit > 0);
        let mut world = World::new(2, true, 1);
        if is_unseen {
            world.ignore_introductions();
        }
        let right = world.apps[A].clock;
        (world.apps[A].durable, world.apps[A].offline, world.apps[A].talks) = (true, true, false);
        world.apps[A].clock += ms(15_000);
        world.join(A);
        world.run(ms(11_000));
        world.hang_up(A);
        world.run(ms(100));
        let mut first = world.apps[A].pause();
        world.apps[A].address.set_port(6_000);
        let mut world = world.joined();
        world.run(ms(if is_long { 20_000 } else { 0 }));
        first.offline = false;
        let second = std::mem::replace(&mut world.apps[A], first);
        world.replaced.push(second);
        if is_put_right {
            world.apps[A].clock = right;
        }
        if is_rerun {
            world.join(A);
        }
        world.run(ms(10_000));
        assert!(
            matches!(reasons(&world), [Some(EndReason::Superseded | EndReason::Lost), None]),
            "case {case}"
        );
        world.apps[A] = world.replaced.remove(0);
        world.apps[A].talks = true;
        assert_the_call_goes_on(&mut world);
    }
}

#[test]
fn a_hang_up_that_is_repeated_in_a_new_run_counts_if_the_later_device_has_gone() {
    for has_gone in [false, true] {
        let mut world = World::new(2, true, 1);
        (world.apps[A].durable, world.apps[A].talks, world.options.linger) = (true, false, ms(3_000));
        let mut world = world.joined();
        let state = hang_up_offline(&mut world);
        world.join(A);
        world.run(ms(3_000));
        let second = world.apps[A].pause();
        world.replaced.extend((!has_gone).then_some(second));
        world.run(ms(3_000));
        (world.apps[A].durable, world.apps[A].disk) = (true, state);
        world.join(A);
        world.hang_up(A);
        world.run(ms(5_000));
        assert_eq!(reasons(&world), if has_gone { A_HUNG_UP } else { [Some(EndReason::Superseded), None] });
        assert_eq!(world.apps[A].ended().map(|it| it.settled), Some(has_gone));
    }
}

#[test]
fn but_it_counts_if_the_other_device_was_the_earlier() {
    let mut world = World::talking(2);
    (world.apps[A].durable, world.options.linger) = (true, ms(3_000));
    world.join(A);
    (world.apps[A].disk, world.apps[A].durable) = (hang_up_offline(&mut world), true);
    world.join(A);
    world.run(ms(5_000));
    assert_eq!(reasons(&world), A_HUNG_UP);
}

#[test]
fn and_a_fresh_starts_hang_up_counts_whatever_its_predecessors_clock() {
    let mut world = World::new(2, true, 1);
    let right = world.apps[A].clock;
    world.apps[A].clock += ms(60_000);
    let mut world = world.joined();
    world.apps[A].clock = right;
    world.join(A);
    world.hang_up(A);
    world.run(ms(5_000));
    assert_eq!(reasons(&world), A_HUNG_UP);
}

#[test]
fn but_a_partys_only_run_can_hang_up_without_the_mailbox() {
    let mut world = World::talking(2);
    world.store.down = true;
    world.join(A);
    world.hang_up(A);
    world.run(ms(4_000));
    assert_eq!(world.caller(B).summary().reason, EndReason::PeerHungUp);
}

fn set_mood_at_a(world: &mut World, mood: Mood) {
    world.edges.values_mut().filter(|edge| edge.id.site.0 != 1).for_each(|edge| edge.mood = mood);
}

/// A has lost its ticket, and its edge refuses it so long after it has joined again.
fn refused_on_rejoining(millis: u64) -> World {
    let mut world = World::talking(2);
    set_mood_at_a(&mut world, Mood::Undecided);
    world.join(A);
    world.run(ms(millis));
    set_mood_at_a(&mut world, Mood::Refusing(Reason::Capacity));
    world.run(ms(8_000));
    world
}

#[test]
fn a_party_that_rejoins_an_admitted_call_outlasts_a_refusal() {
    let mut world = refused_on_rejoining(500);
    set_mood_at_a(&mut world, Mood::Willing);
    world.run(ms(5_000));
    assert_the_call_goes_on(&mut world);
}

#[test]
fn one_that_is_refused_before_it_has_read_its_record_may_join_once_more() {
    let mut world = refused_on_rejoining(0);
    set_mood_at_a(&mut world, Mood::Willing);
    world.apps[A].events.clear();
    world.join(A);
    world.run(ms(3_000));
    assert_the_call_goes_on(&mut world);
}

#[test]
fn a_refusal_that_lasts_is_not_reported_as_a_hang_up() {
    let mut world = refused_on_rejoining(500);
    world.run(ms(70_000));
    assert_eq!(reasons(&world), [Some(EndReason::Refused); 2]);
}

#[test]
fn one_that_was_put_off_is_told_if_no_admission_follows() {
    let mut world = refused_on_rejoining(500);
    set_mood_at_a(&mut world, Mood::Undecided);
    world.run(ms(70_000));
    assert_eq!(reasons(&world), [Some(EndReason::Refused); 2]);
}

#[test]
fn an_admitted_call_that_resumes_offline_is_lost_and_not_refused() {
    let mut world = World::new(2, true, 1);
    world.apps[A].durable = true;
    let mut world = world.joined();
    world.apps[A].offline = true;
    world.join(A);
    world.run(ms(70_000));
    assert_eq!(reasons(&world), [Some(EndReason::Lost); 2]);
}

#[test]
fn a_state_that_can_not_be_saved_does_not_hide_a_hang_up() {
    for has_message in [false, true] {
        let mut world = World::new(2, true, 1);
        world.apps[A].durable = true;
        let mut world = world.joined();
        world.apps[A].is_disk_full = true;
        if has_message {
            world.send(A, b"bye");
        }
        world.hang_up(A);
        world.run(ms(2_000));
        assert_eq!(world.caller(B).summary().reason, EndReason::PeerHungUp);
        assert_eq!(world.apps[B].saw(&Event::PeerHungUp), !has_message);
        world.apps[A].is_disk_full = false;
        world.run(ms(5_000));
        assert_eq!(deliveries(&world.apps[B]), ["bye", "."][usize::from(!has_message)..]);
        assert_eq!(reasons(&world), A_HUNG_UP);
    }
}
