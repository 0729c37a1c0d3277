//! What an incarnation may do while it can't be sure that it is the latest.

use meshline_caller::EndReason;

use crate::world::{A, B, World, ms};

/// B's app takes this long over each message, and A has sent it so many.
fn with_a_backlog(pace: u64, count: u8) -> World {
    let mut world = World::new(2, true, 1);
    (world.apps[B].pace, world.apps[B].talks, world.options.window) = (Some(ms(pace)), false, 64);
    let mut world = world.joined();
    (0..count).for_each(|number| world.send(A, &[number]));
    world.run(ms(150));
    world
}

/// B joins again, beside its first incarnation.
fn join_beside(world: &mut World) {
    let earlier = world.apps[B].pause();
    world.replaced.push(earlier);
    world.apps[B].address.set_port(6_000);
    world.apps[B].pace = Some(ms(1));
    world.join(B);
}

fn assert_each_repeat_is_marked(world: &World, count: u8) {
    for body in (0..count).map(|number| vec![number]) {
        let mut copies = Vec::new();
        for app in [&world.apps[B], &world.replaced[0]] {
            let event = meshline_caller::Event::Control { seq: u64::from(body[0]) + 1, body: body.clone() };
            copies.extend(
                app.events.iter().filter(|it| it.1 == event).map(|it| (it.0, app.doubtful.contains(&body))),
            );
        }
        copies.sort();
        assert!(matches!(copies[..], [_] | [_, (_, true)]), "each repeat is marked: {body:?} {copies:?}");
    }
}

#[test]
fn a_replaced_incarnation_takes_no_message_after_its_successor() {
    for lacks_store in [false, true] {
        let mut world = with_a_backlog(100, 40);
        join_beside(&mut world);
        (world.replaced[0].lacks_store, world.replaced[0].lacks_peer) = (lacks_store, true);
        world.run(ms(15_000));
        assert_each_repeat_is_marked(&world, 40);
    }
}

#[test]
fn nor_in_a_cell_that_is_in_doubt() {
    for pace in (100..400).step_by(50) {
        let mut world = with_a_backlog(pace, 20);
        world.store.assurance = wire::mail::Assurance::Unknown;
        world.run(ms(1_000));
        join_beside(&mut world);
        (world.replaced[0].lacks_store, world.replaced[0].lacks_peer) = (true, true);
        world.run(ms(15_000));
        assert_each_repeat_is_marked(&world, 20);
    }
}

#[test]
fn nor_if_it_reaches_only_the_sender_and_its_successor_only_the_mailbox() {
    split_between_sender_and_mailbox(|_| {});
}

/// The earlier sees just what a party's only incarnation sees while the cell is down, and the later what it sees when the sender has gone.
#[test]
fn if_no_relay_knows_of_both_its_repeats_are_marked() {
    split_between_sender_and_mailbox(World::ignore_introductions);
}

fn split_between_sender_and_mailbox(prepare: impl Fn(&mut World)) {
    let mut world = with_a_backlog(3_000, 4);
    world.run(ms(2_000));
    prepare(&mut world);
    join_beside(&mut world);
    (world.replaced[0].lacks_store, world.apps[A].lacks_store, world.apps[B].lacks_peer) = (true, true, true);
    world.run(ms(15_000));
    assert_each_repeat_is_marked(&world, 4);
}

#[test]
fn a_partys_only_incarnation_works_through_its_backlog_while_the_cell_is_down() {
    // A slow app makes the sender store its messages, and only those that are taken in the outage are marked.
    for (pace, is_down, is_stored) in
        [(100, true, false), (700, true, true), (3_000, true, true), (700, false, true)]
    {
        let mut world = with_a_backlog(pace, 20);
        world.run(ms(1_000));
        let before = world.apps[B].messages().len();
        world.store.down = is_down;
        world.run(ms(20 * (pace + 200)));
        let messages = world.apps[B].messages();
        assert_eq!(messages.len(), 20, "{pace}");
        assert_eq!(
            world.apps[B].doubtful,
            messages[if is_down && is_stored { before } else { 20 }..],
            "{pace}"
        );
    }
}

#[test]
fn and_on_a_path_that_is_too_slow_for_media() {
    for (delay, jitter) in [(450, 0), (450, 200), (900, 0)] {
        let mut world = with_a_backlog(1, 0);
        (world.weather.delay, world.weather.jitter, world.store.down) = (ms(delay), ms(jitter), true);
        for number in 0..5 {
            world.run(ms(2_000));
            world.send(A, &[number]);
        }
        world.run(ms(5_000));
        assert_eq!(world.apps[B].messages().concat(), [0, 1, 2, 3, 4], "{delay}, {jitter}");
    }
}

/// It sees just what the replaced one sees in [`nor_if_the_cut_runs_through_sites`].
#[test]
fn if_the_sender_has_gone_it_waits_for_the_mailbox() {
    for (pace, has_edge_died) in [(100, false), (3_000, false), (700, true)] {
        let mut world = with_a_backlog(pace, 20);
        world.run(ms(1_000));
        (world.store.down, world.apps[A].caller) = (true, None);
        let edge = world.apps[B].credential.edges[0].id;
        world.edges.retain(|&id, _| id != edge || !has_edge_died);
        world.run(ms(6_000 + 20 * (pace + 200)));
        assert!(world.apps[B].messages().len() < 20, "{pace}");
        world.store.down = false;
        world.run(ms(6_000 + 20 * (pace + 200)));
        assert_eq!(world.apps[B].messages(), Vec::from_iter((0..20).map(|number| [number])), "{pace}");
    }
}

#[test]
fn a_replaced_incarnation_takes_none_on_its_relays_word() {
    for delay in [0, 4_000, 9_000] {
        let mut world = with_a_backlog(1_000, 20);
        world.run(ms(2_000));
        (world.apps[A].caller, world.apps[B].lacks_store) = (None, true);
        world.run(ms(delay));
        join_beside(&mut world);
        world.run(ms(40_000));
        assert_each_repeat_is_marked(&world, 20);
    }
}

/// Its successor may be at work on the other side, with the cell and the sender.
#[test]
fn nor_does_any_on_the_word_of_relays_that_are_on_one_side_of_a_cut() {
    for is_fallback_beyond in [false, true] {
        let mut world = with_a_backlog(3_000, 4);
        world.run(ms(1_000));
        (world.store.down, world.apps[A].caller) = (true, None);
        if is_fallback_beyond {
            world.edges.retain(|id, _| id.site.0 == 1);
        }
        world.run(ms(30_000));
        assert_eq!(world.apps[B].messages().len(), 1, "{is_fallback_beyond}");
    }
}

/// Each site is on both sides, so all relays that the first incarnation reaches are well, and none has seen the second.
#[test]
fn nor_if_the_cut_runs_through_sites() {
    let mut world = with_a_backlog(3_000, 4);
    world.run(ms(2_000));
    (world.apps[A].caller, world.apps[B].lacks_store) = (None, true);
    let earlier = world.apps[B].pause();
    world.replaced.push(earlier);
    world.apps[B].credential.edges = world.apps[A].credential.edges.clone();
    world.apps[B].credential.edges.retain(|it| it.id.site.0 == 0);
    world.apps[B].address.set_port(6_000);
    (world.apps[B].pace, world.apps[B].lacks_store) = (Some(ms(1)), false);
    world.join(B);
    world.run(ms(30_000));
    assert_eq!(world.apps[B].messages().last(), Some(&vec![3]));
    assert_each_repeat_is_marked(&world, 4);
}

#[test]
fn a_later_incarnation_that_never_took_over_stops_no_message_in_a_later_outage() {
    let mut world = with_a_backlog(700, 0);
    join_beside(&mut world);
    world.apps[B].lacks_store = true;
    world.run(ms(1_000));
    world.apps[B] = world.replaced.remove(0);
    world.run(ms(15_000));
    (0..10).for_each(|number| world.send(A, &[number]));
    world.run(ms(1_500));
    world.store.down = true;
    world.run(ms(12_000));
    assert_eq!(world.apps[B].messages().len(), 10);
}

#[test]
fn a_partys_only_incarnation_waits_for_the_cell_if_it_has_no_witness() {
    let mut world = with_a_backlog(3_000, 2);
    world.ignore_introductions();
    world.run(ms(1_000));
    (world.store.down, world.apps[A].caller) = (true, None);
    world.run(ms(20_000));
    assert_eq!((world.apps[A].acked(), world.apps[B].messages().len()), (2, 1));
    world.store.down = false;
    world.run(ms(4_000));
    assert_eq!(world.apps[B].messages(), [[0], [1]]);
}

#[test]
fn an_app_that_was_refused_a_message_gets_it_however_late_it_asks_again() {
    let mut world = with_a_backlog(600_000, 2);
    for is_first in [true, false, false] {
        world.run(ms(7_300));
        let now = world.now;
        assert_eq!(world.caller(B).may_take(now), !is_first);
    }
}

fn cut_off(world: &mut World, parties: &[usize], meanwhile: impl Fn(&mut World)) {
    parties.iter().for_each(|&it| world.apps[it].offline = true);
    world.run(ms(2_000));
    meanwhile(world);
    world.store.down = true;
    parties.iter().for_each(|&it| world.apps[it].offline = false);
    world.run(ms(3_000));
    world.send(A, b"back");
    world.run(ms(3_000));
}

#[test]
fn after_a_cut_a_party_sends_on_the_others_word_while_the_cell_is_down() {
    let mut world = World::talking(2);
    cut_off(&mut world, &[A], |_| {});
    assert_eq!((world.apps[B].messages(), world.apps[A].acked()), (vec![b"back".to_vec()], 0));
}

#[test]
fn but_not_if_the_other_may_have_missed_its_successor() {
    let mut world = World::talking(2);
    cut_off(&mut world, &[A, B], |world| {
        let earlier = world.apps[A].pause();
        world.replaced.push(earlier);
        world.apps[A].address.set_port(6_000);
        world.join(A);
        world.send(A, b"elsewhere");
        world.run(ms(3_000));
        assert_eq!(world.apps[A].acked(), 1);
        world.apps[A] = world.replaced.remove(0);
    });
    world.store.down = false;
    world.run(ms(8_000));
    assert_eq!(world.apps[B].messages(), [b"elsewhere"]);
    assert_eq!(world.apps[A].ended().map(|it| it.reason), Some(EndReason::Superseded));
}
