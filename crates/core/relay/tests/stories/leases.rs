//! A relay's lease on its directory runs out, as in a pause, and is renewed. Calls that came meanwhile are none the worse.

use attack::{World, address, directory, relay};
use wire::{Instant, RelayId, Span, VideoRate};

use crate::webrtc::lost;

const LONDON: [RelayId; 2] = [relay(0, 0), relay(0, 1)];
const PACKETS_A_SECOND: u64 = 50;

fn lease(world: &mut World, relays: &[RelayId], until: Instant) {
    relays.iter().for_each(|&relay| world.relay(relay).set_current_until(until));
}

#[test]
fn a_webrtc_call_that_comes_while_no_relay_has_a_lease_is_admitted_once_they_have() {
    let mut world = World::new(directory(&[2, 2], 20.0));
    let (relays, now): (Vec<_>, _) = (world.directory.relays().collect(), world.now);
    lease(&mut world, &relays, now);
    let parties = world.mint_ice(VideoRate::NONE, [1, 0]).map(|it| world.browse(&it));
    world.run(Span::from_secs(3));
    assert_eq!(world.total(|status| status.callers), 0);

    lease(&mut world, &relays, Instant::NEVER);
    world.run(Span::from_secs(2));
    assert!(parties.iter().all(|&party| world.browser(party).heard[0] > 0), "the call was never admitted");
}

/// Either of the only two relays lacks a lease as the call begins. Then the other dies.
#[test]
fn a_relay_that_had_no_lease_when_a_call_began_takes_it_over_in_a_failure() {
    for (is_webrtc, [lapsed, other]) in
        [false, true].into_iter().flat_map(|it| [(it, LONDON), (it, [LONDON[1], LONDON[0]])])
    {
        let mut world = World::new(directory(&[2], 20.0));
        let now = world.now;
        lease(&mut world, &[lapsed], now);
        let parties = match is_webrtc {
            true => world.mint_ice(VideoRate::NONE, [0, 0]).map(|it| world.browse(&it)),
            false => world.mint(VideoRate::NONE, [0, 0]).map(|it| world.join(&it, VideoRate::NONE)),
        };
        world.run(Span::from_secs(2));
        lease(&mut world, &[lapsed], Instant::NEVER);
        world.run(Span::from_secs(10));
        assert_eq!(world.total(|status| status.callers), 2);

        let lost =
            |world: &mut World| if is_webrtc { lost(world, parties)[0] } else { world.lost(parties) as u64 };
        let before = lost(&mut world);
        world.kill(address(other));
        world.run(Span::from_secs(5));
        let lost = lost(&mut world) - before;
        assert!(lost <= 2 * PACKETS_A_SECOND, "{lost} were lost; WebRTC: {is_webrtc}, {lapsed:?}");
    }
}

#[test]
fn a_relay_without_a_lease_is_not_ready_and_counts_the_callers_that_it_sends_away() {
    let mut world = World::new(directory(&[2], 20.0));
    let now = world.now;
    lease(&mut world, &LONDON, now);
    world.call(VideoRate::NONE, [0, 0]);
    world.run(Span::from_secs(2));
    assert!(LONDON.iter().all(|&it| !world.relay(it).is_ready()));
    assert!(world.total(|status| status.counters.refused as usize) > 0);
    lease(&mut world, &LONDON, Instant::NEVER);
    assert!(LONDON.iter().all(|&it| world.relay(it).is_ready()));
}

#[test]
fn a_call_that_rang_while_the_lease_ran_out_is_admitted_only_once_it_is_renewed() {
    let mut world = World::new(directory(&[1, 1], 20.0));
    let [a, b] = world.mint(VideoRate::NONE, [0, 1]);
    let a = world.join(&a, VideoRate::NONE);
    world.run(Span::from_secs(1));
    let now = world.now;
    lease(&mut world, &LONDON[..1], now);
    let b = world.join(&b, VideoRate::NONE);
    world.run(Span::from_secs(2));
    assert!(!world.phone(a).has_heard() && !world.phone(b).has_heard());
    lease(&mut world, &LONDON[..1], Instant::NEVER);
    world.run(Span::from_secs(1));
    assert!(world.phone(a).has_heard() && world.phone(b).has_heard());
}

/// Cuts the `island` off from all other relays, and has a call attach to its first relay. Says whether that admits it
/// while the lease from before the cut lasts. A survivor of the others' deaths would have its lease `renewed`.
fn admits_when_cut_off(island: &[RelayId], is_renewed: bool) -> bool {
    let mut world = World::new(directory(&[4, 1, 1], 20.0));
    let credentials = std::iter::repeat_with(|| world.mint(VideoRate::NONE, [0, 0]))
        .find(|call| call.iter().all(|party| party.edges[0].id == island[0]))
        .unwrap();
    for (&inside, outside) in island
        .iter()
        .flat_map(|it| Vec::from_iter(world.directory.relays().map(|other| (it, other))))
        .collect::<Vec<_>>()
    {
        world.sever(address(inside), address(outside), !island.contains(&outside));
    }
    let until = world.now + ::directory::LEASE;
    lease(&mut world, island, until);
    world.run(Span::from_millis(1_500));
    if is_renewed {
        lease(&mut world, island, until + Span::from_millis(1_500));
    }
    let parties = credentials.map(|it| crate::attach(&mut world, island[0], &it.token, None));
    world.run(Span::from_secs(3));
    parties.iter().any(|&it| world.rogue(it).ticket().is_some())
}

#[test]
fn a_relay_that_has_lost_most_others_admits_calls_only_if_its_lease_shows_that_it_is_the_survivor() {
    for index in 0..4 {
        let (first, second) = (relay(0, index), relay(0, (index + 1) % 4));
        for island in [&[first][..], &[first, second]] {
            assert_eq!([false, true].map(|it| admits_when_cut_off(island, it)), [false, true], "{island:?}");
        }
    }
}
