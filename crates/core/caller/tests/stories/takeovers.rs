//! Which of a party's incarnations may take over: only one that has just started.

use meshline_caller::{Checkpoint, EndReason};
use wire::Span;

use crate::app::App;
use crate::world::{A, B, World, ms};

/// Party B waits, and party A joins and says "first" while the store is down.
fn joined_in_an_outage(is_heard: bool) -> World {
    let mut world = World::new(2, true, 1);
    world.join(B);
    world.run(ms(1_000));
    (world.store.down, world.apps[B].offline) = (true, !is_heard);
    world.join(A);
    world.send(A, b"first");
    world.run(ms(1_500));
    world
}

/// The store returns, and party A joins elsewhere and says "second". Returns the earlier incarnation.
fn join_elsewhere(world: &mut World) -> App {
    let earlier = world.apps[A].pause();
    (world.store.down, world.apps[B].offline) = (false, false);
    world.apps[A].address.set_port(6_000);
    // An edge here answers the incarnation that it has heard last.
    world.apps[A].talks = false;
    world.join(A);
    world.send(A, b"second");
    earlier
}

/// The same, while the earlier runs on for a `span` with some `fault`.
fn run_apart(world: &mut World, span: Span, fault: impl Fn(&mut App) -> &mut bool) -> App {
    let mut earlier = join_elsewhere(world);
    (*fault(&mut earlier), earlier.talks) = (true, false);
    world.replaced.push(earlier);
    world.run(span);
    let mut earlier = world.replaced.remove(0);
    (*fault(&mut earlier), earlier.talks) = (false, true);
    earlier
}

/// Lets the `earlier` incarnation run beside the later, which must go on. Returns why the earlier has ended.
fn run_beside(world: &mut World, earlier: App) -> Option<EndReason> {
    world.replaced.push(earlier);
    world.run(ms(5_000));
    let (later, earlier) = (&world.apps[A], &world.replaced[0]);
    assert_eq!(
        (later.ended(), later.acked(), earlier.acked()),
        (None, 1, 0),
        "the later incarnation goes on"
    );
    assert_eq!(world.apps[B].messages(), [b"second"]);
    world.replaced[0].ended().map(|it| it.reason)
}

#[test]
fn an_incarnation_that_slept_before_its_first_record_does_not_replace_a_later_one() {
    for (is_heard, reason) in [(true, EndReason::Superseded), (false, EndReason::Lost)] {
        let mut world = joined_in_an_outage(is_heard);
        let earlier = join_elsewhere(&mut world);
        world.run(ms(4_000));
        assert_eq!(run_beside(&mut world, earlier), Some(reason));
    }
}

#[test]
fn nor_does_one_that_was_offline() {
    for was_online in [true, false] {
        let mut world = if was_online { joined_in_an_outage(true) } else { World::new(2, true, 1) };
        world.apps[A].offline = true;
        if !was_online {
            [A, B].into_iter().for_each(|party| world.join(party));
            world.send(A, b"first");
        }
        let earlier = run_apart(&mut world, ms(12_000), |app| &mut app.offline);
        assert!(run_beside(&mut world, earlier).is_some());
    }
}

#[test]
fn one_that_starts_offline_and_says_something_goes_on_if_a_relay_shows_that_it_is_the_later() {
    for (has_word, ending, acked) in [(true, None, 1), (false, Some(EndReason::Lost), 0)] {
        let mut world = World::new(2, true, 1);
        [A, B].into_iter().for_each(|party| world.join(party));
        world.run(ms(250));
        if !has_word {
            world.ignore_introductions();
        }
        world.apps[A].offline = true;
        world.join(A);
        world.send(A, b"from a tunnel");
        world.run(ms(12_000));
        world.apps[A].offline = false;
        world.run(ms(8_000));
        assert_eq!((world.apps[A].ended().map(|it| it.reason), world.apps[A].acked()), (ending, acked));
    }
}

#[test]
fn nor_one_that_had_read_the_record_and_was_slow_to_write_it() {
    let mut world = World::talking(2);
    world.store.rejects = Some(wire::mail::Rejection::MailboxFull);
    world.join(A);
    world.send(A, b"first");
    world.run(ms(1_000));
    world.store.rejects = None;
    let earlier = run_apart(&mut world, ms(3_000), |app| &mut app.lacks_store);
    assert_eq!(run_beside(&mut world, earlier), Some(EndReason::Superseded));
}

#[test]
fn one_that_loses_the_race_to_the_write_of_a_killed_incarnation_tries_again() {
    for lifetime in (0..400).step_by(20) {
        let mut world = World::talking(2);
        world.store_queue = ms(500);
        world.join(A);
        world.run(ms(lifetime));
        world.join(A);
        world.send(A, b"second");
        world.run(ms(5_000));
        assert_eq!((world.apps[A].ended(), world.apps[A].acked()), (None, 1), "{lifetime}");
    }
}

/// It knows the record's writer from its state, or from the other party.
#[test]
fn one_that_slept_replaces_an_incarnation_that_it_knew_of() {
    for is_durable in [true, false] {
        let mut world = World::new(2, true, 1);
        world.apps[A].durable = is_durable;
        let mut world = world.joined();
        (world.store.down, world.apps[B].offline) = (true, is_durable);
        world.join(A);
        world.send(A, b"first");
        world.run(ms(1_000));
        let asleep = world.apps[A].pause();
        world.run(ms(4_000));
        (world.apps[A], world.store.down, world.apps[B].offline) = (asleep, false, false);
        world.run(ms(5_000));
        assert_eq!((world.apps[A].ended(), world.apps[A].acked()), (None, 1));
    }
}

#[test]
fn one_that_stays_awake_through_an_outage_does_not_replace_a_later_one() {
    let mut world = joined_in_an_outage(true);
    let earlier = run_apart(&mut world, ms(1_000), |app| &mut app.lacks_store);
    assert_eq!(run_beside(&mut world, earlier), Some(EndReason::Superseded));
}

#[test]
fn nor_if_their_clocks_put_them_in_the_wrong_order() {
    race_with_a_fast_clock(joined_in_an_outage(true));
}

#[test]
fn a_later_one_replaces_it_whatever_their_clocks_say() {
    for ahead in (0..6_000).step_by(500) {
        let mut world = World::new(2, true, 1);
        let right = world.apps[A].clock;
        world.apps[A].clock += ms(ahead);
        let mut world = world.joined();
        (world.apps[A].clock, world.store.down) = (right, true);
        world.join(A);
        world.send(A, b"again");
        world.run(ms(3_000));
        world.store.down = false;
        world.run(ms(4_000));
        assert_eq!((world.apps[A].ended(), world.apps[A].acked()), (None, 1), "{ahead}");
    }
}

/// Each has just started, as far as it can tell, so the store's order of their first requests decides.
#[test]
fn if_no_relay_has_seen_both_one_run_ends_and_nothing_acknowledged_is_taken_back() {
    let mut world = joined_in_an_outage(true);
    world.ignore_introductions();
    let earlier = start_after_a_fast_clock(&mut world);
    world.replaced.push(earlier);
    world.run(ms(5_000));
    let runs = [(&world.replaced[0], &b"first"[..]), (&world.apps[A], b"second")];
    let ends = Vec::from_iter(runs.iter().filter_map(|(run, _)| run.ended()).map(|it| it.reason));
    assert_eq!(ends, [EndReason::Superseded]);
    for (run, message) in runs {
        let copies = world.apps[B].messages().iter().filter(|it| *it == message).count();
        assert_eq!(copies as u64, run.acked());
        assert!(run.ended().is_some() || copies == 1);
    }
}

fn race_with_a_fast_clock(mut world: World) {
    let earlier = start_after_a_fast_clock(&mut world);
    run_beside(&mut world, earlier);
}

/// Gives the run whose clock is fast.
fn start_after_a_fast_clock(world: &mut World) -> App {
    world.apps[A].clock += ms(60_000);
    world.join(A);
    world.send(A, b"first");
    world.run(ms(1_500));
    run_apart(world, ms(1_000), |app| &mut app.lacks_store)
}

#[test]
fn a_predecessors_fast_clock_keeps_no_fresh_start_out() {
    let mut world = World::new(2, true, 1);
    let right = world.apps[A].clock;
    world.apps[A].clock += ms(60_000);
    let mut world = world.joined();
    world.apps[A].clock = right;
    world.join(A);
    world.send(A, b"again");
    world.run(ms(2_000));
    assert_eq!((world.apps[A].ended(), world.apps[A].acked()), (None, 1));
}

/// For that long the other party trusts the receipts of the incarnation that it last found in the record.
#[test]
fn a_successor_ends_settled_no_sooner_than_half_a_second_after_it_has_taken_over() {
    let mut world = World::talking(2);
    world.hang_up(A);
    world.run(ms(2_000));
    let before = world.store.records[B].clone();
    world.join(B);
    while world.store.records[B] == before {
        world.run(ms(1));
    }
    world.apps[B].events.clear();
    world.run(ms(500));
    assert_eq!(world.apps[B].ended(), None);
    world.run(ms(200));
    assert!(world.apps[B].ended().is_some_and(|it| it.settled));
}

#[test]
fn one_that_yields_to_an_earlier_incarnation_is_not_called_superseded() {
    let mut world = World::talking(2);
    world.ignore_introductions();
    world.store.down = true;
    let mut world = world.joined();
    world.send(A, b"hello");
    world.apps[A].offline = true;
    world.run(ms(2_000));
    (world.apps[A].offline, world.apps[B].lacks_store) = (false, true);
    world.run(ms(1_000));
    world.store.down = false;
    world.run(ms(5_000));
    assert_eq!(world.apps[A].ended().map(|it| it.reason), Some(EndReason::Lost));
}

/// A has moved to a second device, and its token has expired. Returns the first device's state, which has a ticket.
fn moved_and_expired() -> (World, Option<Checkpoint>) {
    let mut world = World::new(2, true, 1);
    world.apps[A].durable = true;
    let mut world = world.joined();
    let old = world.apps[A].disk.take();
    world.join(A);
    world.run(ms(2_000));
    world.set_expired(A, true);
    (world, old)
}

#[test]
fn an_old_state_with_an_expired_token_does_not_replace_the_live_incarnation() {
    for hangs_up in [false, true] {
        let (mut world, old) = moved_and_expired();
        let mut live = world.apps[A].pause();
        live.talks = false;
        world.replaced.push(live);
        world.apps[A].address.set_port(6_000);
        (world.apps[A].durable, world.apps[A].disk) = (true, old);
        world.join(A);
        if hangs_up {
            world.hang_up(A);
        }
        world.run(ms(15_000));
        assert_eq!(world.apps[A].ended().map(|it| it.reason), Some(EndReason::Refused));
        world.apps[A] = world.replaced.remove(0);
        world.send(A, b"still here");
        world.run(ms(3_000));
        assert_eq!((world.apps[A].acked(), world.apps[B].ended()), (1, None));
    }
}

#[test]
fn but_it_collects_the_mail_if_that_one_is_gone() {
    let (mut world, old) = moved_and_expired();
    (world.apps[A].caller, world.apps[A].disk) = (None, old);
    world.send(B, b"hello");
    world.run(ms(5_000));
    world.join(A);
    world.run(ms(80_000));
    assert_eq!(world.apps[A].messages(), [b"hello"]);
}
