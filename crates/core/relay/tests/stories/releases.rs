//! What an edge tells its siblings of hang-ups and lowered rates takes nothing from an honest call.

use attack::{Handle, UNIX_START, World, address, directory, identity, relay};
use serde::Serialize;
use wire::{Address, Credential, Directory, Header, Kind, Leg, Path, RelayId, Span, VideoRate};

use crate::abuse::pair;
use crate::ms;
use crate::overbooking::are_whole;

/// Their places among the signals, and among the audits.
const AUDIT: u8 = 21;
const LOWERED: u8 = 9;

#[derive(Serialize)]
struct Lowered {
    leg: Leg,
    kept: Option<VideoRate>,
    date: u64,
}

/// A call on a link that has room for no other. A second of the relays' clocks has just begun.
fn only_call() -> (World, [Credential; 2], [Handle; 2]) {
    let mut world = World::new(directory(&[3, 3], 3.0));
    let credentials = world.mint(VideoRate::USUAL, [0, 1]);
    let call = credentials.each_ref().map(|it| world.join(it, VideoRate::USUAL));
    world.run(Span::from_secs(3));
    set_clocks(&mut world, UNIX_START + 30);
    (world, credentials, call)
}

fn set_clocks(world: &mut World, to: u64) {
    let (now, relays) = (world.now, world.directory.relays().collect::<Vec<_>>());
    relays.into_iter().for_each(|relay| world.relay(relay).set_wall_clock(now, to));
}

fn request(world: &mut World, party: Handle, video: VideoRate) {
    let now = world.now;
    world.phone(party).caller.request_video(now, video).unwrap();
    world.run(ms(300));
}

fn edge_of(world: &mut World, party: Handle) -> RelayId {
    let name = world.phone(party).placement.clone().unwrap().edge;
    world.directory.relay_named(&name).unwrap()
}

/// Kills the edge of `party`, and gives the least video that it is allowed in the next four seconds.
fn allowed_after_a_crash(world: &mut World, party: Handle) -> VideoRate {
    let edge = edge_of(world, party);
    world.kill(address(edge));
    let allowed = (0..400).map(|_| {
        world.run(ms(10));
        world.phone(party).allowed
    });
    let least = allowed.min().unwrap();
    assert_ne!(edge_of(world, party), edge);
    least
}

fn keeps_its_video_through_a_crash(world: &mut World, call: [Handle; 2]) {
    assert_eq!(are_whole(world, &[call]), [true]);
    assert_eq!(allowed_after_a_crash(world, call[0]), VideoRate::USUAL, "an admitted call was degraded");
    assert_eq!(are_whole(world, &[call]), [true]);
}

#[test]
fn a_call_that_has_lowered_its_rate_and_raised_it_in_one_second_keeps_it() {
    let (mut world, _, call) = only_call();
    request(&mut world, call[0], VideoRate(VideoRate::USUAL.0 - 100));
    request(&mut world, call[0], VideoRate::USUAL);
    keeps_its_video_through_a_crash(&mut world, call);
}

#[test]
fn so_does_one_that_raised_it_before_the_clocks_were_put_back() {
    let (mut world, _, call) = only_call();
    request(&mut world, call[0], VideoRate(500));
    world.run(Span::from_secs(2));
    request(&mut world, call[0], VideoRate::USUAL);
    set_clocks(&mut world, UNIX_START);
    world.run(Span::from_secs(12));
    keeps_its_video_through_a_crash(&mut world, call);
}

#[test]
fn so_does_one_that_has_the_name_of_a_call_that_has_just_hung_up() {
    let (mut world, credentials, old) = only_call();
    let now = world.now;
    old.into_iter().for_each(|party| world.phone(party).caller.hang_up(now));
    world.run(ms(200));
    old.into_iter().for_each(|party| world.kill(party));
    world.run(Span::from_secs(4));
    // The link has room again, and for the relays it is still the same second.
    set_clocks(&mut world, UNIX_START + 30);
    let call = credentials.each_ref().map(|it| world.join(it, VideoRate::USUAL));
    world.run(Span::from_secs(1));
    keeps_its_video_through_a_crash(&mut world, call);
}

/// It still has the ticket for its former rate.
#[test]
fn a_call_whose_edge_dies_as_it_lowers_its_rate_keeps_the_lower_one() {
    let (mut world, _, call) = only_call();
    let (now, lower) = (world.now, VideoRate(VideoRate::USUAL.0 - 100));
    world.phone(call[0]).caller.request_video(now, lower).unwrap();
    world.deafen(call[0]);
    world.run(ms(50));
    world.wake(call[0]);
    assert_eq!(world.phone(call[0]).allowed, VideoRate::USUAL, "it has had the answer");
    assert_eq!(allowed_after_a_crash(&mut world, call[0]), lower, "an admitted call was degraded");
}

/// It speaks in the name of the call's edge, and from another site.
#[test]
fn a_stolen_relays_word_that_a_call_has_hung_up_does_not_outlive_its_removal() {
    let (mut world, credentials, call) = only_call();
    let (edge, far) = (edge_of(&mut world, call[0]), edge_of(&mut world, call[1]));
    let thief = credentials[1].edges[2].id;
    assert!(thief.site == far.site && thief != far);
    let leg = world.directory.verify(credentials[0].token.as_bytes()).unwrap().leg();
    let lie = pair(edge, (AUDIT, (LOWERED, Lowered { leg, kept: None, date: u64::MAX })));
    let rogue = world.pose(thief, &identity(thief));
    world.run(Span::from_secs(3));
    for to in (0..3).map(|index| relay(0, index)) {
        let path = Path::new([thief.site, to.site]).unwrap();
        let header = Header::new(Kind::Signal, Address::Relay(to.index), path);
        world.rogue(rogue).pass(to, header, &wire::encode(&lie));
    }
    world.run(ms(100));
    world.kill(rogue);
    let mut directory = Directory::clone(&world.directory);
    directory.sites.get_mut(&thief.site).unwrap().relays.remove(&thief.index);
    world.reload(directory);
    world.run(Span::from_secs(20));
    keeps_its_video_through_a_crash(&mut world, call);
}

/// The correction is best effort, so it is not repaired after its 400 ms.
#[test]
fn a_raised_rate_outlives_its_edge_though_the_siblings_missed_the_first_word_of_it() {
    let (mut world, _, call) = only_call();
    request(&mut world, call[0], VideoRate(500));
    world.run(Span::from_secs(2));
    request(&mut world, call[0], VideoRate::USUAL);
    let edge = edge_of(&mut world, call[0]);
    let siblings = Vec::from_iter((0..3).map(|index| relay(0, index)).filter(|&it| it != edge).map(address));
    siblings.iter().for_each(|&it| world.pause(it));
    set_clocks(&mut world, UNIX_START);
    world.run(Span::from_secs(2));
    siblings.iter().for_each(|&it| world.wake(it));
    world.run(Span::from_secs(12));
    assert_eq!((are_whole(&mut world, &[call])[0], edge_of(&mut world, call[0])), (true, edge));
    keeps_its_video_through_a_crash(&mut world, call);
}
