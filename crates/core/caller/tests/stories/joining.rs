//! From a credential to an admitted call, or to a refusal.

use meshline_caller::{EndReason, Event, SendError, Stream};
use wire::access::Reason;

use crate::edge::Mood;
use crate::world::{A, B, World, ms};

fn refusals(world: &World) -> Vec<Reason> {
    world.apps[A].pick(|event| if let Event::Refused(refusal) = event { Some(refusal.reason) } else { None })
}

#[test]
fn the_first_two_edges_become_edge_and_standby_and_no_first_packet_is_lost() {
    let world = World::talking(3);
    assert_eq!(world.apps[A].seat(), (world.name(world.ranked(0)), world.name(world.ranked(1))));
    assert_eq!(world.apps[A].placements().len(), 1);
    assert_eq!([world.apps[A].missed(), world.apps[B].missed()], [0, 0]);
    assert_eq!(
        world.edges.values().map(|edge| edge.clients()).sum::<usize>(),
        6,
        "two at home and a fallback, each"
    );
}

#[test]
fn dead_edges_are_passed_over() {
    for dead in 1..=4 {
        let mut world = World::new(4, true, 1);
        (0..dead).for_each(|rank| drop(world.edges.remove(&world.ranked(rank))));
        world.join(A);
        world.join(B);
        world.run(ms(1_300));
        assert_eq!(world.edge().site, world.ranked(dead).site, "with {dead} dead");
    }
}

#[test]
fn an_edge_that_starts_no_call_passes_it_to_a_sibling_or_another_site() {
    for full in 1..=3 {
        let mut world = World::new(3, true, 1);
        (0..full).for_each(|rank| world.relay(world.ranked(rank)).mood = Mood::Elsewhere);
        world.join(A);
        world.join(B);
        world.run(ms(if full < 3 { 300 } else { 1_300 }));
        assert_eq!(world.edge(), world.ranked(full));
        assert_eq!(refusals(&world), []);
    }
}

#[test]
fn a_call_that_every_site_sends_away_is_refused_as_unreachable() {
    for is_fallback_dead in [false, true] {
        let mut world = World::new(3, true, 1);
        let home = world.ranked(0).site;
        world.edges.retain(|id, _| id.site == home || !is_fallback_dead);
        let relays: Vec<_> = world.edges.keys().copied().collect();
        relays.into_iter().for_each(|id| world.relay(id).mood = Mood::Elsewhere);
        world.join(A);
        world.join(B);
        world.run(ms(7_000));
        assert_eq!(refusals(&world), [Reason::Unreachable]);
        assert_eq!(world.apps[A].ended().unwrap().reason, EndReason::Refused);
    }
}

#[test]
fn it_takes_two_edges_to_say_that_a_token_has_expired() {
    for (wrong, expected) in [(1, vec![]), (2, vec![Reason::Expired])] {
        let mut world = World::new(3, true, 1);
        (0..wrong).for_each(|rank| world.relay(world.ranked(rank)).mood = Mood::Refusing(Reason::Expired));
        world.join(A);
        world.run(ms(4_000));
        assert_eq!(refusals(&world), expected);
    }
}

#[test]
fn a_refusal_ends_the_call_and_frees_its_edges() {
    let mut world = World::new(3, true, 1);
    world.relay(world.ranked(0)).mood = Mood::Refusing(Reason::Capacity);
    world.join(A);
    world.run(ms(100));
    assert_eq!(refusals(&world), [Reason::Capacity]);
    // A refusal is settled like a hang-up, which takes 570 ms more here.
    world.run(ms(600));
    assert!(world.edges.values().all(|edge| edge.clients() == 0));
}

#[test]
fn a_party_that_is_refused_collects_what_was_acknowledged_and_tells_the_other() {
    for (seed, refused) in [(1, A), (2, B)] {
        let (mut world, ringing) = (World::new(3, true, seed), 1 - refused);
        world.apps[refused].durable = true;
        world.join(ringing);
        (0..4).for_each(|_| world.send(ringing, &[7; 16_000]));
        world.run(ms(6_000));
        assert_eq!(world.apps[ringing].acked(), 4);

        let edge = world.apps[refused].credential.edges[0].id;
        world.relay(edge).mood = Mood::Refusing(Reason::Capacity);
        world.relay(world.apps[ringing].credential.edges[0].id).mood = Mood::Undecided;
        world.join(refused);
        world.run(ms(5_000));
        assert_eq!(world.apps[refused].messages().len(), 4);
        // It is still a refusal after a restart.
        world.join(refused);
        world.run(ms(6_000));
        for summary in world.apps.iter().map(|app| app.ended().unwrap()) {
            assert_eq!((summary.reason, summary.settled), (EndReason::Refused, true));
        }
    }
}

#[test]
fn with_no_edge_in_reach_the_call_is_refused_as_unreachable() {
    let mut world = World::new(3, true, 1);
    world.apps[A].offline = true;
    world.join(A);
    world.run(ms(26_000));
    assert_eq!(refusals(&world), [Reason::Unreachable]);
}

#[test]
fn a_party_waits_minutes_for_the_other() {
    let mut world = World::new(2, true, 1);
    world.join(A);
    world.run(ms(120_000));
    let now = world.now;
    assert_eq!(world.caller(A).send_media(now, Stream::Audio, b""), Err(SendError::NotAdmitted));
    world.join(B);
    world.run(ms(500));
    assert_eq!([world.apps[A].missed(), world.apps[B].missed()], [0, 0]);
}

#[test]
fn a_caller_that_nobody_answers_dials_ever_more_slowly_but_tries_every_relay() {
    let mut world = World::new(4, true, 1);
    let last = world.apps[A].credential.edges.last().unwrap().id;
    world.edges.retain(|id, _| id.site != world.apps[A].credential.edges[0].id.site && id.site != last.site);
    world.join(A);
    world.join(B);
    world.run(ms(15_000));
    assert!(world.hellos.len() <= 25, "{} key exchanges", world.hellos.len());
    assert_eq!(world.pings, 4 + 1, "one for each edge at home, and one for the other site");
    world.start_relay(last);
    world.run(ms(9_000));
    assert_eq!(world.edge(), last);
}

/// In a surge, the hellos of all who are kept waiting would fill the links to other sites.
#[test]
fn a_new_caller_waits_for_a_home_that_is_busy_but_not_for_ever() {
    for is_busy in [false, true] {
        let mut world = World::new(3, true, 1);
        let home = world.apps[A].credential.edges[0].id.site;
        world.edges.retain(|id, _| id.site != home);
        world.is_busy = is_busy;
        world.join(A);
        let is_abroad = |world: &World| world.edges.values().any(|edge| edge.clients() > 0);
        world.run(ms(2_400));
        assert_eq!(is_abroad(&world), !is_busy);
        world.run(ms(6_000));
        assert!(is_abroad(&world));
    }
}

/// B has joined and gone, and A has left it fifty messages. B's token has expired since.
fn with_mail_for_an_expired_token(is_durable: bool, has_hung_up: bool) -> World {
    let mut world = World::new(2, true, 1);
    (world.apps[B].durable, world.apps[B].pace) = (is_durable, Some(ms(1)));
    world.join(B);
    world.run(ms(2_000));
    world.edges.values_mut().for_each(|edge| edge.mood = Mood::Undecided);
    world.apps[B].caller = None;
    world.join(A);
    (0..50).for_each(|number| world.send(A, &[number]));
    if has_hung_up {
        world.hang_up(A);
    }
    world.run(ms(5_000));
    assert_eq!(world.apps[A].acked(), 50);
    world.set_expired(B, true);
    world
}

#[test]
fn a_party_that_has_a_record_collects_its_mail_after_its_token_has_expired() {
    for (is_durable, has_hung_up) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = with_mail_for_an_expired_token(is_durable, has_hung_up);
        world.join(B);
        world.send(B, b"unwelcome");
        world.run(ms(if is_durable || has_hung_up { 10_000 } else { 75_000 }));
        assert!(world.apps[A].messages().is_empty() && world.apps[B].acked() == 0);
        assert!(world.apps[B].messages().into_iter().eq((0..50).map(|number| vec![number])));
        let end = world.apps[B].ended().map(|it| (it.reason, it.settled));
        assert_eq!(end, Some((EndReason::Refused, has_hung_up)));
        if !has_hung_up {
            // It has said no goodbye, so a token that is minted again is of use.
            world.set_expired(B, false);
            world.edges.values_mut().for_each(|edge| edge.mood = Mood::Willing);
            world.join(B);
            world.run(ms(3_000));
            world.send(A, b"again");
            world.run(ms(3_000));
            assert_eq!((world.apps[B].messages().len(), world.apps[A].ended()), (51, None));
        }
    }
}

#[test]
fn an_expired_token_writes_nothing_unless_it_has_a_record_and_mail() {
    for has_record in [false, true] {
        let mut world = World::new(2, true, 1);
        world.join(A);
        if has_record {
            world.join(B);
        } else {
            world.send(A, b"ring");
        }
        world.run(ms(2_000));
        let (before, _elsewhere) = (world.store.clone(), world.apps[B].pause());
        world.set_expired(B, true);
        world.join(B);
        world.run(ms(1_000));
        assert_eq!(
            world.apps[B].ended().map(|it| (it.reason, it.settled)),
            Some((EndReason::Refused, false))
        );
        assert!(world.store.holds_the_same(&before) && world.apps[B].messages().is_empty());
    }
}

#[test]
fn a_run_with_an_expired_token_does_not_end_its_partys_admitted_call() {
    for (has_mail, hangs_up) in [(true, false), (false, true), (true, true)] {
        let mut world = World::talking(2);
        world.set_expired(B, true);
        world.apps[B].offline = has_mail;
        if has_mail {
            world.send(A, b"one");
        }
        world.run(ms(4_000));
        let admitted = world.apps[B].pause();
        world.replaced.push(admitted);
        world.apps[B].address.set_port(6_000);
        world.join(B);
        if hangs_up {
            world.send(B, b"unwelcome");
            world.hang_up(B);
        }
        world.run(ms(if has_mail { 20_000 } else { 2_000 }));
        world.replaced[0].offline = false;
        world.run(ms(30_000));
        assert_eq!(
            world.apps[B].ended().map(|it| (it.reason, it.settled)),
            Some((EndReason::Refused, false))
        );
        assert_eq!((world.replaced[0].ended(), world.apps[A].ended()), (None, None));
        assert_eq!(
            (world.replaced[0].messages().len(), world.apps[A].messages().len()),
            (has_mail.into(), 0)
        );
    }
}

#[test]
fn a_party_that_is_refused_as_expired_while_it_waits_can_join_with_another_token() {
    let mut world = World::new(2, true, 1);
    world.join(A);
    world.run(ms(2_000));
    world.set_expired(A, true);
    world.edges.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| world.start_relay(id));
    world.run(ms(20_000));
    assert_eq!((refusals(&world), world.apps[A].ended().is_some()), (vec![Reason::Expired], true));
    world.set_expired(A, false);
    let world = world.joined();
    assert!(world.apps[B].ended().is_none() && !world.apps[B].media.is_empty());
}

#[test]
fn hanging_up_on_hearing_of_an_expiry_spoils_no_later_token() {
    let mut world = World::new(2, true, 1);
    world.apps[A].durable = true;
    world.set_expired(A, true);
    world.join(A);
    while refusals(&world).is_empty() {
        world.run(ms(1));
    }
    world.hang_up(A);
    world.run(ms(5_000));
    world.set_expired(A, false);
    let world = world.joined();
    assert!(world.apps[B].ended().is_none() && !world.apps[B].media.is_empty());
}

#[test]
fn a_party_that_was_refused_collects_the_rest_after_its_token_has_expired() {
    // Without state it can't tell that the run which was reading has been killed, until that one's lease is over.
    for (is_durable, lease) in [(true, 0), (false, 63_000)] {
        let mut world = with_mail_for_an_expired_token(is_durable, false);
        world.set_expired(B, false);
        world.relay(world.apps[B].credential.edges[0].id).mood = Mood::Refusing(Reason::Capacity);
        world.join(B);
        world.run(ms(1_500));
        assert!(world.apps[B].messages().len() < 40);
        world.set_expired(B, true);
        world.join(B);
        world.run(ms(lease + 15_000));
        assert_eq!(world.apps[B].messages().last(), Some(&vec![49]));
    }
}

#[test]
fn what_an_expired_token_says_is_not_sent_however_often_it_is_run() {
    for (is_durable, hangs_up) in [(true, false), (true, true), (false, true)] {
        let mut world = with_mail_for_an_expired_token(is_durable, false);
        for (run, is_killed) in [true, false, false, false].into_iter().enumerate() {
            (world.apps[B].offline, world.store.down) = (is_killed, is_killed);
            world.join(B);
            // The state keeps the first run's hang-up, until an edge says that the token has expired.
            let (now, has_hung_up) = (world.now, is_durable && hangs_up && run == 1);
            assert_eq!(world.caller(B).send_control(now, b"unwelcome").is_err(), has_hung_up);
            if hangs_up {
                world.hang_up(B);
            }
            world.run(ms(if is_killed { 100 } else { 80_000 }));
        }
        assert_eq!(world.apps[B].messages().len(), 50);
        assert_eq!((world.apps[A].messages().len(), world.apps[A].ended()), (0, None));
    }
}

#[test]
fn a_run_with_an_expired_token_does_not_replace_a_party_whose_app_is_busy() {
    run_beside_a_busy_party(false, |_| {});
}

#[test]
fn nor_does_it_after_a_hang_up() {
    run_beside_a_busy_party(true, |_| {});
    run_beside_a_busy_party(true, |world| world.replaced[0].offline = true);
}

/// The copy has no ticket, so no edge lets it in.
#[test]
fn nor_does_it_with_an_old_copy_of_that_partys_state() {
    for has_hung_up in [false, true] {
        let mut world = World::new(2, true, 1);
        world.apps[B].durable = true;
        world.join(B);
        world.run(ms(1_000));
        let copy = world.apps[B].disk.clone();
        world.join(A);
        world.run(ms(25_000));
        run_beside_busy_b(world, has_hung_up, |world| {
            (world.apps[B].durable, world.apps[B].disk) = (true, copy.clone());
        });
    }
}

/// That is how a party resumes after a kill, so the token need not be valid.
#[test]
fn a_copy_of_that_partys_latest_state_replaces_it_and_gets_its_mail() {
    let mut world = World::new(2, true, 1);
    world.apps[B].durable = true;
    let mut world = world.joined();
    start_beside_busy_b(&mut world, true, |world| {
        (world.apps[B].durable, world.apps[B].disk) = (true, world.replaced[0].disk.clone());
    });
    assert_eq!(world.replaced[0].ended().map(|it| it.reason), Some(EndReason::Superseded));
    assert_eq!(world.apps[B].messages(), [b"one"]);
}

fn run_beside_a_busy_party(has_hung_up: bool, meanwhile: impl Fn(&mut World)) {
    let mut world = World::new(2, true, 1);
    world.apps[B].durable = true;
    run_beside_busy_b(world.joined(), has_hung_up, meanwhile);
}

fn run_beside_busy_b(mut world: World, has_hung_up: bool, meanwhile: impl Fn(&mut World)) {
    start_beside_busy_b(&mut world, has_hung_up, meanwhile);
    let end = world.replaced[0].ended().map(|it| it.reason);
    assert_ne!(end, Some(EndReason::Superseded), "an expired token replaces no party");
    assert_eq!((end, world.replaced[0].messages().len()), (has_hung_up.then_some(EndReason::PeerHungUp), 1));
    assert_eq!(world.apps[B].ended().map(|it| it.reason), Some(EndReason::Refused));
    assert!(world.apps[B].messages().is_empty());
}

fn start_beside_busy_b(world: &mut World, has_hung_up: bool, meanwhile: impl Fn(&mut World)) {
    world.set_expired(B, true);
    world.apps[B].is_disk_full = true;
    world.send(A, b"one");
    if has_hung_up {
        world.hang_up(A);
    }
    world.run(ms(8_000));
    let admitted = world.apps[B].pause();
    world.replaced.push(admitted);
    world.apps[B].address.set_port(6_000);
    meanwhile(world);
    world.join(B);
    world.run(ms(if has_hung_up { 20_000 } else { 150_000 }));
    (world.replaced[0].is_disk_full, world.replaced[0].offline) = (false, false);
    world.run(ms(2_000));
}

#[test]
fn a_party_that_was_let_in_collects_after_its_token_has_expired_though_it_has_no_record() {
    assert_eq!(return_without_a_record(true).apps[B].messages(), [b"ring"], "acknowledged mail is collected");
}

/// With the expired one it looks like a party that was never let in.
#[test]
fn without_its_state_it_collects_with_a_valid_token() {
    let mut world = return_without_a_record(false);
    assert!(world.apps[B].messages().is_empty());
    world.edges.values_mut().for_each(|edge| edge.mood = Mood::Willing);
    world.set_expired(B, false);
    world.join(B);
    world.run(ms(10_000));
    assert_eq!(world.apps[B].messages(), [b"ring"]);
}

fn return_without_a_record(is_durable: bool) -> World {
    let mut world = World::new(2, true, 1);
    (world.apps[B].durable, world.store.down) = (is_durable, true);
    world.join(B);
    world.run(ms(2_000));
    world.edges.values_mut().for_each(|edge| edge.mood = Mood::Undecided);
    (world.apps[B].caller, world.store.down) = (None, false);
    world.join(A);
    world.send(A, b"ring");
    world.run(ms(3_000));
    assert!(world.apps[A].acked() == 1 && world.store.records[B].is_none());
    world.set_expired(B, true);
    world.join(B);
    world.run(ms(10_000));
    world
}

#[test]
fn a_first_join_that_no_edge_let_in_collects_nothing_however_often_it_is_run() {
    let mut world = World::new(2, true, 1);
    world.join(A);
    world.send(A, b"ring");
    world.set_expired(B, true);
    (world.apps[B].durable, world.options.is_first_join) = (true, true);
    for _ in 0..3 {
        world.run(ms(5_000));
        world.join(B);
    }
    world.run(ms(5_000));
    assert_eq!((world.apps[A].acked(), world.apps[B].messages().len()), (1, 0));
    world.set_expired(B, false);
    world.join(B);
    world.send(B, b"answer");
    world.run(ms(5_000));
    assert_eq!((world.apps[B].messages().len(), world.apps[B].acked()), (1, 1));
}
