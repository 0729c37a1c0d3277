//! A relay, a link or a site that the operator has drained takes no new calls, and its own leave where there is room.

use attack::{Handle, World, address, directory, relay};
use caller::Placement;
use wire::{Directory, Drained, SiteId, Span, VideoRate};

use crate::webrtc::{edge_of, lost};
use crate::{ms, three_sites};

const LONDON: SiteId = SiteId(0);
const PARIS: SiteId = SiteId(1);

/// By then every call has had a turn to leave.
const ROUND: Span = Span::from_secs(25);

type Call = [Handle; 2];

fn drain(world: &mut World, drained: Drained) {
    world.reload(Directory { drained, ..(*world.directory).clone() });
}

fn link() -> Drained {
    Drained { links: [(LONDON, PARIS)].into(), ..Drained::default() }
}

fn paris() -> Drained {
    Drained { sites: [PARIS].into(), ..Drained::default() }
}

/// Places so many calls, and returns those that are admitted.
fn place(world: &mut World, count: usize, video: VideoRate, homes: [u8; 2]) -> Vec<Call> {
    let place = |_| {
        let call = world.mint(video, homes).map(|it| world.join(&it, video));
        world.run(ms(150));
        call
    };
    let calls: Vec<Call> = (0..count).map(place).collect();
    world.run(Span::from_secs(4));
    calls.into_iter().filter(|call| world.phone(call[0]).placement.is_some()).collect()
}

/// How many of the calls' parties are placed so.
fn count(world: &mut World, calls: &[Call], is_so: impl Fn(&Placement) -> bool) -> usize {
    calls.iter().flatten().filter(|&&it| world.phone(it).placement.as_ref().is_some_and(&is_so)).count()
}

fn assert_unharmed(world: &mut World, calls: &[Call]) {
    for &call in calls {
        assert_eq!(world.lost(call), 0);
        assert!(call.iter().all(|&it| world.phone(it).longest_gap < ms(100)));
    }
}

fn browsers(world: &mut World, count: usize) -> Vec<Call> {
    (0..count).map(|_| crate::webrtc::call(world, VideoRate::NONE).1).collect()
}

#[test]
fn a_relay_loses_its_callers_gradually_and_takes_new_ones_only_when_it_is_undrained() {
    let (mut world, drained) = (World::new(directory(&[2, 6], 100.0)), relay(1, 0));
    let is_there = |it: &Placement| it.edge == "paris/0";
    let mut calls = place(&mut world, 40, VideoRate::NONE, [1, 0]);
    let before = count(&mut world, &calls, is_there);
    drain(&mut world, Drained { relays: [drained].into(), ..Drained::default() });
    let new = place(&mut world, 15, VideoRate::NONE, [1, 0]);
    assert_eq!((new.len(), count(&mut world, &new, is_there)), (15, 0));
    assert!(before > 3 && count(&mut world, &calls, is_there) > before / 3);

    world.run(ROUND);
    calls.extend(new);
    let status = world.status(drained);
    assert_eq!((status.callers, status.ready, status.draining), (0, false, true));
    world.relay(drained).start_census();
    world.run(ms(500));
    assert_eq!(world.relay(drained).take_census().sightings().len(), 0);
    assert_unharmed(&mut world, &calls);

    drain(&mut world, Drained::default());
    let later = place(&mut world, 20, VideoRate::NONE, [1, 0]);
    assert!(count(&mut world, &later, is_there) > 0 && world.status(drained).ready);
}

#[test]
fn a_gateway_passes_on_no_calls() {
    let mut world = World::new(directory(&[6, 6], 100.0));
    let gateway = routing::Gateways::of(&world.directory, PARIS, LONDON).ranked[0];
    let calls = place(&mut world, 12, VideoRate::NONE, [1, 0]);
    drain(&mut world, Drained { relays: [gateway].into(), ..Drained::default() });
    world.run(ROUND);
    world.relay(gateway).start_census();
    world.run(ms(500));
    assert_eq!(world.relay(gateway).take_census().sightings().len(), 0);
    assert_unharmed(&mut world, &calls);
}

#[test]
fn a_drained_relay_still_takes_the_callers_of_the_last_other_one() {
    let mut world = World::new(directory(&[2], 100.0));
    drain(&mut world, Drained { relays: [relay(0, 0)].into(), ..Drained::default() });
    let calls = place(&mut world, 4, VideoRate::NONE, [0, 0]);
    world.run(Span::from_secs(10));
    world.kill(address(relay(0, 1)));
    world.run(Span::from_secs(3));
    assert_eq!(count(&mut world, &calls, |it| it.edge == "london/0"), 8);
    assert!(calls.iter().flatten().all(|&it| world.phone(it).longest_gap < Span::from_secs(1)));
}

#[test]
fn browsers_leave_each_relay_in_turn_and_can_come_back() {
    let mut world = three_sites(100.0);
    let calls = browsers(&mut world, 4);
    for (drained, other) in [(0, 1), (1, 0)] {
        drain(&mut world, Drained { relays: [relay(1, drained)].into(), ..Drained::default() });
        world.run(ROUND);
        let new = browsers(&mut world, 2 * usize::from(drained));
        for &call in calls.iter().chain(&new) {
            assert_eq!(edge_of(&mut world, call[0]), relay(1, other));
        }
    }
    assert!(calls.iter().flatten().all(|&it| world.browser(it).longest_gap < ms(100)));
}

#[test]
fn a_link_loses_its_primaries_and_backups_and_is_used_again_when_it_is_undrained() {
    let mut world = World::new(directory(&[2; 4], 100.0));
    let crosses =
        |path: &Vec<String>| path.windows(2).any(|it| it == ["london", "paris"] || it == ["paris", "london"]);
    let uses_it = |it: &Placement| crosses(&it.path) || it.backup.as_ref().is_some_and(crosses);
    let mut calls = [[0, 1], [0, 2]].map(|homes| place(&mut world, 10, VideoRate::NONE, homes)).concat();
    assert!(count(&mut world, &calls, uses_it) > 20);
    drain(&mut world, link());
    let new = place(&mut world, 5, VideoRate::NONE, [0, 1]);
    assert_eq!((new.len(), count(&mut world, &new, uses_it)), (5, 0));
    assert!(count(&mut world, &calls, uses_it) > 8, "they leave gradually");

    world.run(ROUND);
    calls.extend(new);
    assert_eq!(count(&mut world, &calls, uses_it), 0);
    assert_unharmed(&mut world, &calls);

    drain(&mut world, Drained::default());
    let later = place(&mut world, 1, VideoRate::NONE, [0, 1]);
    assert_eq!(count(&mut world, &later, |it| crosses(&it.path)), 2);
}

#[test]
fn calls_leave_a_link_for_the_only_other_way_and_outlive_its_cut() {
    let mut world = World::new(directory(&[2; 3], 100.0));
    let calls = place(&mut world, 6, VideoRate::NONE, [0, 1]);
    drain(&mut world, link());
    world.run(ROUND);
    assert_eq!(count(&mut world, &calls, |it| it.path.len() == 3), 12);
    assert_unharmed(&mut world, &calls);
    (0..2).for_each(|index| world.kill(address(relay(2, index))));
    world.run(Span::from_secs(3));
    assert_eq!(count(&mut world, &calls, |it| it.path.len() == 2), 12);
    assert!(calls.iter().flatten().all(|&it| world.phone(it).longest_gap < ms(1_000)));
}

#[test]
fn calls_stay_on_the_only_link_and_new_ones_are_refused() {
    let mut world = World::new(directory(&[2, 2], 100.0));
    let calls = place(&mut world, 2, VideoRate::USUAL, [0, 1]);
    drain(&mut world, link());
    let new = place(&mut world, 2, VideoRate::NONE, [0, 1]);
    assert_eq!(count(&mut world, &new, |it| it.path.len() > 1), 0);
    world.run(ROUND);
    assert_unharmed(&mut world, &calls);
}

#[test]
fn a_site_loses_its_callers_to_its_neighbour_and_gets_them_back() {
    let mut world = three_sites(100.0);
    let at_paris = |it: &Placement| it.edge.starts_with("paris");
    let (mut calls, browsers) = (place(&mut world, 8, VideoRate::NONE, [1, 2]), browsers(&mut world, 2));
    let lost_before: Vec<_> = browsers.iter().map(|&call| lost(&mut world, call)).collect();
    drain(&mut world, paris());
    let new = place(&mut world, 4, VideoRate::NONE, [1, 2]);
    assert_eq!((new.len(), count(&mut world, &new, at_paris)), (4, 0));

    world.run(ROUND * 2);
    calls.extend(new);
    assert_eq!([0, 1].map(|index| world.status(relay(1, index)).callers), [0, 0]);
    assert_unharmed(&mut world, &calls);
    assert_eq!(Vec::from_iter(browsers.iter().map(|&call| lost(&mut world, call))), lost_before);

    drain(&mut world, Drained::default());
    world.run(ROUND * 2);
    assert_eq!(count(&mut world, &calls, at_paris), 12);

    let now = world.now;
    calls.iter().flatten().for_each(|&it| world.phone(it).caller.hang_up(now));
    browsers.iter().flatten().for_each(|&it| world.kill(it));
    world.run(ROUND * 2);
    let records = meshline_relay::merge(&world.stretches);
    assert_eq!(records.len(), 14);
    assert_eq!(records.iter().find(|it| it.is_hit), None, "a drain is no failure");
}

#[test]
fn a_sites_callers_stay_while_the_link_to_its_neighbour_is_full() {
    let mut world = World::new(directory(&[2, 2], 12.0));
    let across = place(&mut world, 6, VideoRate::USUAL, [0, 1]);
    let local = place(&mut world, 3, VideoRate::USUAL, [1, 1]);
    assert_eq!((across.len(), local.len()), (5, 3));
    drain(&mut world, paris());
    world.run(ROUND);
    assert_eq!(count(&mut world, &local, |it| it.edge.starts_with("paris")), 6);
    assert_eq!(crate::overbooking::are_whole(&mut world, &[across, local].concat()), [true; 8]);
}

#[test]
fn a_call_may_turn_its_camera_on_again_on_a_drained_link_that_it_can_not_leave() {
    let mut world = World::new(directory(&[2, 2], 100.0));
    let [party, _] = place(&mut world, 1, VideoRate::USUAL, [0, 1])[0];
    drain(&mut world, link());
    for video in [VideoRate::NONE, VideoRate::USUAL] {
        let now = world.now;
        world.phone(party).caller.request_video(now, video).unwrap();
        world.run(Span::from_secs(8));
        assert_eq!(world.phone(party).allowed, video);
    }
    assert!(place(&mut world, 1, VideoRate::NONE, [0, 1]).is_empty());
}

#[test]
fn a_party_that_restarts_without_state_rejoins_its_call_at_a_drained_site() {
    let (mut world, none) = (World::new(directory(&[1, 3], 100.0)), VideoRate::NONE);
    let credentials = world.mint(none, [1, 1]);
    let [_, b] = credentials.each_ref().map(|it| world.join(it, none));
    world.run(Span::from_secs(3));
    world.kill(address(relay(0, 0)));
    let (next, now) = (Directory { drained: paris(), ..(*world.directory).clone() }, world.now);
    next.relays_at(PARIS).for_each(|it| world.relay(it).set_directory(now, next.clone().into()));
    world.run(ROUND);
    world.kill(b);
    let again = world.join(&credentials[1], none);
    world.run(Span::from_secs(1));
    assert!(world.phone(again).has_heard(), "it was turned away");
    assert!(place(&mut world, 1, none, [1, 1]).is_empty());
}
