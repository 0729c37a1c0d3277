//! An heir knows which ports are in use, in quarantine or kept, before it hands out any.

use meshline_turn::worker_of;
use stun_types::message::Message;
use turn_types::attribute::{EvenPort, ReservationToken};

use super::*;

fn move_to_heir(world: &mut World, place: (u8, u8)) {
    let records = records(world, LONDON);
    world.hosts.remove(&LONDON);
    begin_term_as(world, HEIR, records, place);
    world.run(ms(50));
}

/// The port that a new client gets.
fn port_for(world: &mut World, number: u8) -> Result<u16, u16> {
    let mut user = User::new(HEIR, number);
    user.allocate(world, &[]).map(|_| user.relayed.port())
}

#[test]
fn a_worker_hands_out_no_port_that_another_has_yet_to_adopt() {
    let mut world = floating_world(Rules { ports: (50_000, 50_008), ..Rules::default() });
    let users = Vec::from_iter((1..=8).map(|it| User::allocated(&mut world, LONDON, it)));
    assert!(users.iter().any(|it| worker_of(it.client.address, 2) == 1));
    move_to_heir(&mut world, (0, 2));
    let port = port_for(&mut world, 20).unwrap();
    assert!(users.iter().all(|it| it.relayed.port() != port));
    assert_eq!(port_for(&mut world, 21), Err(508));
}

/// Its record does not say whether it has a call with a peer outside the fleet.
#[test]
fn an_overloaded_heir_takes_no_inherited_client_for_a_new_party() {
    let mut world = floating_world(Rules::default());
    let user = User::allocated(&mut world, LONDON, 1);
    move_to_heir(&mut world, (0, 1));
    let (now, crate::world::Host { server, wires, .. }) = (world.now, world.host(HEIR));
    let mut send = [&[0, 0x16, 0, 0, 0x21, 0x12, 0xa4, 0x42][..], &[0; 12]].concat();
    let gate = |call: Option<wire::CallId>, _: wire::Kind, _: Span| call.is_none();
    server.handle_datagrams(now, [(now, user.client.address, &mut send[..])].into_iter(), Some(&gate), wires);
    assert_eq!((server.counters().inherited, server.counters().shed), (1, 0));
}

#[test]
fn a_port_that_was_freed_before_a_move_rests_after_it_and_is_then_forgotten() {
    let mut world = floating_world(Rules { ports: (50_000, 50_000), ..Rules::default() });
    User::allocated(&mut world, LONDON, 1).refresh(&mut world, 0).unwrap();
    world.run(ms(5_000));
    move_to_heir(&mut world, (0, 1));
    assert_eq!(port_for(&mut world, 2), Err(508));
    world.run(ms(5_000));
    assert_eq!(port_for(&mut world, 2), Ok(50_000));
    world.run(ms(150_000));
    assert_eq!(Vec::from_iter(records(&mut world, HEIR).into_keys()), [Key::Allocation(50_000)]);
}

#[test]
fn a_port_that_was_kept_before_a_move_goes_only_to_its_token() {
    let mut world = floating_world(Rules { ports: (50_000, 50_001), ..Rules::default() });
    let answer = User::new(LONDON, 1).allocate(&mut world, &[&EvenPort::new(true)]).unwrap();
    let token = Message::from_bytes(&answer).unwrap().attribute::<ReservationToken>().unwrap();
    move_to_heir(&mut world, (0, 1));
    assert_eq!(port_for(&mut world, 2), Err(508));
    let mut rtcp = User::new(HEIR, 3);
    rtcp.allocate(&mut world, &[&token]).unwrap();
    assert_eq!(rtcp.relayed.port(), 50_001);
}

#[test]
fn every_free_port_is_found_and_an_empty_range_is_an_error() {
    for (ports, count) in [((50_000, 50_199), 200), ((1, 0), 0)] {
        let mut world = World::lone(Rules { ports, allocations_per_user: 256, ..Rules::default() });
        let codes =
            Vec::from_iter((0..=count).map(|it| User::new(LONDON, it).allocate(&mut world, &[]).err()));
        assert_eq!(codes, [vec![None; count.into()], vec![Some(508)]].concat());
    }
}

#[test]
fn an_heir_adopts_a_batch_in_a_turn_and_any_client_that_it_hears() {
    let mut world = floating_world(Rules { allocations_per_user: 256, ..Rules::default() });
    let users = Vec::from_iter((0..=255).map(|it| User::allocated(&mut world, LONDON, it)));
    hand_over(&mut world);
    assert_eq!(world.host(HEIR).server.counters().inherited, 128);
    let mut last = users.into_iter().find(|it| !world.host(HEIR).server.serves(it.client)).unwrap();
    last.server = HEIR;
    assert_eq!(last.refresh(&mut world, 600), Ok(600));
    assert_eq!(world.host(HEIR).server.counters().inherited, 256);
}

#[test]
fn a_block_of_ports_that_another_program_has_refuses_nobody() {
    let mut world = World::lone(Rules { ports: (50_000, 50_999), ..Rules::default() });
    world.host(LONDON).wires.open.extend(50_000..50_300);
    assert!((0..60).all(|it| User::new(LONDON, it).allocate(&mut world, &[]).is_ok()));
}
