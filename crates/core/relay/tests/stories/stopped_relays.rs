//! Most of a fleet is stopped or drained, and stays listed, so credentials go on naming it.

use attack::{Handle, World, address, directory};
use wire::{Credential, Directory, Drained, RelayId, Span, VideoRate};

use crate::ms;

/// Two sites of ten, of which two each will go on running.
fn fleet() -> (World, Vec<RelayId>) {
    let world = World::new(directory(&[10, 10], 100.0));
    let leavers = world.directory.relays().filter(|id| id.index >= 2).collect();
    (world, leavers)
}

/// Places calls of which a party's edges are all among the `leavers`.
fn place(world: &mut World, leavers: &[RelayId], has_spares: bool) -> Vec<[Handle; 2]> {
    let is_doomed = |it: &Credential| it.edges.iter().all(|it| leavers.contains(&it.id));
    let pairs = std::iter::repeat_with(|| world.mint(VideoRate::NONE, [0, 1]));
    let mut pairs = Vec::from_iter(pairs.filter(|pair| pair.iter().any(is_doomed)).take(12));
    pairs.iter_mut().flatten().for_each(|it| it.spares.retain(|_| has_spares));
    let calls = Vec::from_iter(pairs.into_iter().map(|pair| pair.map(|it| world.join(&it, VideoRate::NONE))));
    world.run(Span::from_secs(2));
    assert!(calls.iter().flatten().all(|&it| world.phone(it).has_heard()), "a call has not begun");
    calls
}

fn assert_gaps_under(world: &mut World, calls: &[[Handle; 2]], limit: Span) {
    let gaps = Vec::from_iter(calls.iter().flatten().map(|&it| world.phone(it).longest_gap));
    assert!(gaps.iter().all(|&gap| gap < limit), "{gaps:?}");
}

#[test]
fn relays_that_stop_together_send_their_callers_to_siblings_that_do_not() {
    for stagger in [ms(0), ms(70), ms(400)] {
        let (mut world, leavers) = fleet();
        let calls = place(&mut world, &leavers, false);
        let (began, mut running) = (world.now, Vec::from_iter(leavers.iter().zip(0..)));
        while !running.is_empty() {
            let now = world.now;
            running.retain(|&(&id, turn)| {
                if now >= began + stagger * turn {
                    world.relay(id).drain(now);
                }
                world.relay(id).is_drained().then(|| world.kill(address(id))).is_none()
            });
            world.run(ms(20));
        }
        world.run(Span::from_secs(8));
        assert_gaps_under(&mut world, &calls, ms(200));
    }
}

#[test]
fn a_call_whose_edges_have_all_crashed_goes_on_or_begins_at_a_spare() {
    let (mut world, leavers) = fleet();
    let earlier = place(&mut world, &leavers, true);
    leavers.iter().for_each(|&id| world.kill(address(id)));
    world.run(Span::from_secs(10));
    let later = place(&mut world, &leavers, true);
    assert_gaps_under(&mut world, &later, ms(100));
    assert_gaps_under(&mut world, &earlier, Span::from_secs(2));
}

#[test]
fn a_call_whose_edges_are_all_drained_goes_on_or_begins_at_a_spare() {
    let (mut world, leavers) = fleet();
    let mut calls = place(&mut world, &leavers, false);
    let drained = Drained { relays: leavers.iter().copied().collect(), ..Drained::default() };
    world.reload(Directory { drained, ..(*world.directory).clone() });
    calls.extend(place(&mut world, &leavers, true));
    world.run(Span::from_secs(25));
    assert_gaps_under(&mut world, &calls, ms(100));
    assert_eq!(leavers.iter().map(|&id| world.status(id).callers).sum::<u64>(), 0);
}

#[test]
fn the_last_relay_in_a_calls_order_takes_it_if_no_other_runs() {
    let mut world = World::new(directory(&[12], 100.0));
    let credentials = world.mint(VideoRate::NONE, [0, 0]);
    credentials[0].edges.iter().chain(&credentials[0].spares).take(11).for_each(|it| world.kill(it.address));
    world.run(Span::from_secs(8));
    let call = credentials.map(|it| world.join(&it, VideoRate::NONE));
    world.run(Span::from_secs(2));
    assert_eq!(world.lost(call), 0);
}
