//! An edge of many WebRTC parties dies, and its successors fall behind: who waits for whom, and what each party costs.

use attack::{Handle, World, address, directory, relay};
use wire::{CallId, RelayId, SiteId, Span, VideoRate};

use crate::webrtc::edge_of;
use crate::{ms, overload};

const PARTIES: u64 = 24;
const EDGE: RelayId = relay(0, 0);
const STANDBY: RelayId = relay(0, 1);

/// Calls from a site of so many `relays` to the `far` one. Its parties all have the same edge, and the same standby.
fn crowd(relays: u8, far: u8) -> (World, Vec<[Handle; 2]>) {
    let mut world = World::new(directory(&[relays, 2, 1], 100.0));
    let directory = world.directory.clone();
    let is_wanted =
        |name: &String| directory.ranked(SiteId(0), CallId::named(name)).take(2).eq([EDGE, STANDBY]);
    let names = (0..)
        .map(|number| format!("call {number}"))
        .filter(is_wanted)
        .take(PARTIES as usize / if far == 0 { 2 } else { 1 });
    let join = |name| {
        world.mint_named(name, VideoRate::NONE, [0, far]).map(|it| world.browse(&attack::with_ice(it)))
    };
    let calls = names.map(join).collect();
    world.run(Span::from_secs(4));
    assert_eq!(world.status(EDGE).callers, PARTIES);
    (world, calls)
}

/// Lets time pass in which a relay always has input unread, and so does no chore that is not overdue.
fn fall_behind(world: &mut World, id: RelayId, span: Span) {
    for _ in 0..span.0 / 50 {
        let now = world.now;
        world.relay(id).note_backlog(now);
        world.run(Span(50));
    }
}

fn takeovers(world: &mut World, id: RelayId) -> u64 {
    world.status(id).ice_counters.takeovers
}

/// The longest silence at either end of any call. A browser itself checks that nothing comes late or from another call.
fn longest_gap(world: &mut World, calls: &[[Handle; 2]]) -> Span {
    calls.iter().flatten().map(|&party| world.browser(party).longest_gap).max().unwrap()
}

#[test]
fn siblings_wait_for_a_standby_that_is_behind_and_hear_nothing_of_each_party_meanwhile() {
    for relays in [3, 4, 8] {
        let (mut world, calls) = crowd(relays, 0);
        let others: Vec<_> = (2..relays).map(|index| relay(0, index)).collect();
        let heard =
            |world: &mut World| others.iter().map(|&it| world.status(it).counters.call_signals).sum::<u64>();
        let before = heard(&mut world);
        world.kill(address(EDGE));
        fall_behind(&mut world, STANDBY, ms(400));
        assert_eq!(takeovers(&mut world, STANDBY), PARTIES);
        let early = heard(&mut world) - before;
        assert!(early <= PARTIES, "{early} signals in a site of {relays}");
        world.run(Span::from_secs(2));
        assert_eq!(world.total(|status| status.ice_counters.takeovers), PARTIES);
        assert!(longest_gap(&mut world, &calls) < ms(200));
    }
}

/// The other party's edge knows the standby's epoch, and the next successor does not.
#[test]
fn a_standby_that_dies_while_it_owes_its_leads_is_succeeded_within_the_second() {
    let (mut world, calls) = crowd(4, 1);
    world.kill(address(EDGE));
    fall_behind(&mut world, STANDBY, ms(300));
    assert_eq!(takeovers(&mut world, STANDBY), PARTIES);
    world.kill(address(STANDBY));
    world.run(Span::from_secs(2));
    assert_eq!(world.total(|status| status.ice_counters.takeovers), PARTIES);
    assert!(longest_gap(&mut world, &calls) < ms(500), "{:?}", longest_gap(&mut world, &calls));
}

#[test]
fn a_party_that_its_standby_cannot_reach_goes_to_the_next_once_that_has_caught_up() {
    let (mut world, calls) = crowd(4, 1);
    let party = calls[0][0];
    world.sever(party, address(STANDBY), true);
    world.kill(address(EDGE));
    fall_behind(&mut world, STANDBY, ms(300));
    world.run(Span::from_secs(2));
    assert!(![EDGE, STANDBY].contains(&edge_of(&mut world, party)));
    assert_eq!(world.total(|status| status.ice_counters.takeovers), PARTIES);
    assert!(longest_gap(&mut world, &calls) < Span::from_secs(1));
}

/// It takes all its siblings for failed, and they still hear it.
#[test]
fn an_overloaded_edge_that_hears_no_relay_does_not_keep_its_parties_by_saying_that_it_is_catching_up() {
    let (mut world, calls) = crowd(4, 0);
    let others: Vec<_> = world.directory.relays().filter(|&it| it != EDGE).collect();
    world.broken_paths.extend(others.into_iter().map(|it| [address(it), address(EDGE)]));
    for _ in 0..20 {
        overload(&mut world, EDGE);
        world.run(ms(100));
    }
    assert!(calls.iter().all(|call| edge_of(&mut world, call[0]) != EDGE));
    assert!(longest_gap(&mut world, &calls) < Span::from_secs(1));
}

/// After a pause such a packet would not show where its party sends now.
#[test]
fn media_that_has_waited_150_ms_wins_a_bid_only_in_a_backlog() {
    for has_backlog in [true, false] {
        let (mut world, calls) = crowd(3, 1);
        let party = calls[0][0];
        world.broken_paths.insert([party, address(STANDBY)]);
        world.tap = Some(Vec::new());
        world.kill(address(EDGE));
        fall_behind(&mut world, STANDBY, ms(300));
        if has_backlog {
            overload(&mut world, STANDBY);
        }
        world.run(ms(5));
        let is_answer = |(from, to, bytes): &(_, _, Vec<u8>)| {
            (*from, *to) == (party, address(STANDBY)) && bytes[0] >= 128
        };
        let (.., mut media) = world.tap.take().unwrap().into_iter().find(is_answer).unwrap();
        let (now, before) = (world.now, takeovers(&mut world, STANDBY));
        world.relay(STANDBY).handle_waited(now, now - ms(150), party, &mut media);
        assert_eq!(takeovers(&mut world, STANDBY) - before, u64::from(has_backlog));
    }
}

/// Their probes wait in the standby's backlog, which a slow path stands for here.
#[test]
fn a_standby_of_many_parties_tells_wired_callers_unasked_that_their_edge_is_dead() {
    let (mut world, _) = crowd(2, 0);
    let directory = world.directory.clone();
    let is_wanted = |name: &String| directory.ranked(SiteId(0), CallId::named(name)).next() == Some(EDGE);
    let names = (0..).map(|number| format!("wired {number}")).filter(is_wanted).take(120);
    let join = |name| {
        world.run(ms(10));
        world.mint_named(name, VideoRate::NONE, [0, 0]).map(|it| world.join(&it, VideoRate::NONE))
    };
    let callers: Vec<_> = names.flat_map(join).collect();
    world.run(Span::from_secs(2));
    assert_eq!(world.status(EDGE).callers, PARTIES + 240);
    world.kill(address(EDGE));
    world.slow_paths.extend(callers.iter().map(|&caller| ([caller, address(STANDBY)], ms(60))));
    let mut has_moved = vec![false; callers.len()];
    for _ in 0..18 {
        world.run(ms(5));
        for (has_moved, &it) in has_moved.iter_mut().zip(&callers) {
            *has_moved |= world.phone(it).caller.edge().is_some_and(|edge| edge.id == STANDBY);
        }
    }
    assert_eq!(has_moved.iter().filter(|&&it| it).count(), callers.len());
}

#[test]
fn an_overloaded_edge_that_hears_no_relay_takes_no_party_of_another_site() {
    let (mut world, calls) = crowd(4, 1);
    let others: Vec<_> = world.directory.relays().filter(|&it| it != EDGE).collect();
    world.broken_paths.extend(others.into_iter().map(|it| [address(it), address(EDGE)]));
    for _ in 0..20 {
        overload(&mut world, EDGE);
        world.run(ms(100));
    }
    assert_eq!(takeovers(&mut world, EDGE), 0);
    assert!(calls.iter().all(|call| edge_of(&mut world, call[0]) != EDGE));
    assert!(longest_gap(&mut world, &calls) < Span::from_secs(1));
}

/// Their tickets name two dead relays, and the next successor has heard nothing of where either party went.
#[test]
fn parties_of_one_site_find_each_other_at_once_if_their_standby_dies_in_the_middle_of_a_takeover() {
    let (mut world, calls) = crowd(4, 0);
    world.kill(address(EDGE));
    fall_behind(&mut world, STANDBY, ms(300));
    assert_eq!(takeovers(&mut world, STANDBY), PARTIES);
    world.kill(address(STANDBY));
    world.run(Span::from_secs(2));
    assert!(longest_gap(&mut world, &calls) < ms(400), "{:?}", longest_gap(&mut world, &calls));
}
