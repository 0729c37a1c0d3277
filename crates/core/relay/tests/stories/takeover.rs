//! Taking over a failed edge's callers: what is done first, and whom a lane has the CPU time for.

use attack::{Handle, World, address, directory, relay};
use meshline_relay::{BUSY_EVERY, WAKING};
use wire::access::{Epoch, Ticket, Up};
use wire::{RelayId, Span, VideoRate};

use crate::{attach, ms, overload};

type Call = [Handle; 2];

/// Joins `count` calls between two parties of one site, all at once.
fn join(world: &mut World, count: usize, site: u8, video: VideoRate) -> Vec<Call> {
    (0..count).map(|_| world.mint(video, [site; 2]).map(|it| world.join(&it, video))).collect()
}

/// Lets time pass, in which each caller takes `each` of its edge's core at the `relays`. If that is too much, they
/// are overloaded, and bundling saves what it does on a real lane.
fn work(world: &mut World, relays: &[RelayId], each: f64, span: Span) {
    for _ in 0..span.0 / BUSY_EVERY.0 {
        for &id in relays {
            let mut work = each * world.status(id).callers as f64;
            if WAKING + work > 1.0 {
                overload(world, id);
            }
            if world.status(id).lane_loads[0].overloaded {
                work *= 0.55;
            }
            world.relay(id).note_busy((WAKING + work).min(1.0));
        }
        world.run(BUSY_EVERY);
    }
}

fn edge_of(world: &mut World, party: Handle) -> Option<String> {
    world.phone(party).placement.as_ref().map(|it| it.edge.clone())
}

fn is_at(world: &mut World, party: Handle, edge: RelayId) -> bool {
    edge_of(world, party) == Some(world.directory.relay_name(edge))
}

fn admitted(world: &mut World, calls: &[Call]) -> usize {
    calls.iter().filter(|call| edge_of(world, call[0]).is_some()).count()
}

/// Whether media flows both ways now.
fn is_heard(world: &mut World, call: Call) -> bool {
    let now = world.now;
    call.iter().all(|&party| world.phone(party).heard.last().is_some_and(|&(at, _)| now - at < ms(100)))
}

/// A site of two relays, and one call at the first of the two that are returned.
fn one_call(video: VideoRate) -> (World, Call, [RelayId; 2]) {
    let mut world = World::new(directory(&[2, 2], 100.0));
    let call = world.call(video, [0, 0]);
    world.run(Span::from_secs(5));
    let edge = u8::from(is_at(&mut world, call[0], relay(0, 1)));
    (world, call, [relay(0, edge), relay(0, 1 - edge)])
}

#[test]
fn a_standby_that_is_behind_forwards_at_once_and_writes_the_ticket_later() {
    let (mut world, call, [edge, standby]) = one_call(VideoRate::NONE);
    let fall_behind = |world: &mut World, millis| {
        for _ in 0..millis * 4 {
            let now = world.now;
            world.relay(standby).note_backlog(now);
            world.relay(standby).advance(now, &mut wire::Outbox::default());
            world.relay(standby).note_backlog(now);
            world.run(Span(250));
        }
    };
    world.kill(address(edge));
    fall_behind(&mut world, 300);
    assert!(is_heard(&mut world, call));
    assert!(is_at(&mut world, call[0], edge), "no status has come");
    fall_behind(&mut world, 300);
    assert!(is_at(&mut world, call[0], standby), "but it does not wait for ever");
    assert_eq!(world.lost(call), 0);
}

#[test]
fn older_video_is_replayed_after_the_newest_and_none_is_lost() {
    let (mut world, call, [edge, _]) = one_call(VideoRate::USUAL);
    let (crash, listener) = (world.now, call[1]);
    world.kill(address(edge));
    let video_since = |world: &mut World, from, to| {
        world.phone(listener).heard.range((from, 0)..(to, 0)).filter(|(_, number)| *number > 0).count()
    };
    while video_since(&mut world, crash + ms(40), crash + ms(400)) == 0 {
        world.run(ms(1));
    }
    world.run(ms(5));
    assert_eq!(video_since(&mut world, crash, crash + ms(20)), 0);
    assert_eq!(world.lost(call), 0);
}

/// No reading can show what the surge's calls cost before they are admitted.
#[test]
fn a_surge_is_refused_at_the_limit_and_not_a_second_later() {
    let (mut world, edge) = (World::new(directory(&[1, 1], 100.0)), [relay(0, 0)]);
    work(&mut world, &edge, 0.01, Span::from_secs(1));
    let mut calls = join(&mut world, 20, 0, VideoRate::NONE);
    work(&mut world, &edge, 0.01, ms(500));
    calls.extend(join(&mut world, 60, 0, VideoRate::NONE));
    work(&mut world, &edge, 0.01, Span::from_secs(3));
    // 28 calls make it 61% busy.
    let admitted = admitted(&mut world, &calls);
    assert!((27..=34).contains(&admitted), "{admitted}");
    assert!(calls[..20].iter().all(|&call| world.lost(call) == 0));
}

/// Paris is dark. London has ten calls of its own, and each caller takes `each` of its core.
fn dark_neighbour(each: f64) -> (World, Vec<Call>, Vec<Call>) {
    let mut world = World::new(directory(&[1, 1], 100.0));
    let [guests, own] =
        [(20, 1), (10, 0)].map(|(count, site)| join(&mut world, count, site, VideoRate::NONE));
    world.run(Span::from_secs(3));
    work(&mut world, &[relay(0, 0)], each, Span::from_secs(2));
    world.kill(address(relay(1, 0)));
    work(&mut world, &[relay(0, 0)], each, Span::from_secs(6));
    (world, guests, own)
}

/// At the second price they fit only while their audio is bundled.
#[test]
fn an_edge_with_time_to_spare_takes_all_of_a_dark_neighbours_callers() {
    for each in [0.01, 0.02] {
        let (mut world, guests, _) = dark_neighbour(each);
        assert!(guests.iter().all(|&call| is_heard(&mut world, call)));
        assert_eq!(world.status(relay(0, 0)).counters.guests_turned_away, 0);
    }
}

/// Sixty parties have tokens and no call. They `pretend` to London that they are coming from Paris.
fn harms_nobody(pretend: impl Fn(&mut World, &str)) {
    let (mut world, london) = (World::new(directory(&[1, 1], 100.0)), [relay(0, 0)]);
    let [guests, _] = [(5, 1), (20, 0)].map(|(count, site)| join(&mut world, count, site, VideoRate::NONE));
    work(&mut world, &london, 0.01, Span::from_secs(5));
    for video in [VideoRate::USUAL, VideoRate::NONE].into_iter().flat_map(|video| [video; 30]) {
        let [credential, _] = world.mint(video, [1, 0]);
        pretend(&mut world, &credential.token);
    }
    assert!(!world.status(london[0]).lane_loads[0].overloaded);
    let new = join(&mut world, 1, 0, VideoRate::NONE);
    world.kill(address(relay(1, 0)));
    work(&mut world, &london, 0.01, ms(750));
    assert!(new.iter().chain(&guests).all(|&call| is_heard(&mut world, call)));
}

#[test]
fn a_forged_ticket_takes_no_room_and_overloads_no_lane() {
    harms_nobody(|world, token| _ = attach(world, relay(0, 0), token, Some(Ticket(vec![7; 200]))));
}

#[test]
fn asking_for_room_keeps_out_neither_new_calls_nor_callers_in_flight() {
    harms_nobody(|world, token| {
        let (rogue, epoch) = (world.intrude(relay(0, 0), token), Epoch { incarnation: 1, moves: 1 });
        world.rogue(rogue).tell(&Up::StandBy { epoch, wants_room: Some(VideoRate::MOST) });
        world.run(ms(3));
    });
}

/// There is time for 40 callers, of whom 20 are its own.
#[test]
fn a_full_edge_turns_guests_away_by_whole_calls_and_takes_them_when_it_has_time() {
    let (mut world, guests, own) = dark_neighbour(0.038);
    let carried = guests.iter().filter(|&&call| is_heard(&mut world, call)).count();
    assert!((8..=10).contains(&carried), "{carried}");
    assert_eq!(world.status(relay(0, 0)).callers, 20 + 2 * carried as u64);
    assert!(own.iter().all(|&call| world.lost(call) == 0));
    work(&mut world, &[relay(0, 0)], 0.01, Span::from_secs(10));
    assert!(guests.iter().all(|&call| is_heard(&mut world, call)));
}

/// It is back with time for 20 of its 40 callers.
#[test]
fn callers_come_home_only_as_far_as_their_relay_has_room() {
    let (mut world, guests, _) = dark_neighbour(0.01);
    let home = relay(1, 0);
    world.start(home);
    work(&mut world, &[home], 0.04, Span::from_secs(25));
    let callers = world.status(home).callers;
    assert!((16..=22).contains(&callers), "{callers}");
    assert!(guests.iter().all(|&call| is_heard(&mut world, call)));
    work(&mut world, &[home], 0.01, Span::from_secs(6));
    assert_eq!(world.status(home).callers, 40);
}

/// A party loses what it sends until its bid comes, and a busy lane's turns are long.
#[test]
fn a_standby_bids_for_all_of_a_dead_edges_webrtc_parties_in_one_turn() {
    let (mut world, [edge, standby]) = (World::new(directory(&[2, 1], 100.0)), [relay(0, 0), relay(0, 1)]);
    for _ in 0..100 {
        let _ = world.mint_ice(VideoRate::NONE, [0, 0]).map(|it| world.browse(&it));
    }
    world.run(Span::from_secs(3));
    let parties = world.status(edge).callers as usize;
    let (mut now, lane) = (world.now, world.relay(standby));
    let mut nudges = (0..200).map(|_| {
        let mut out = wire::Outbox::default();
        now += ms(1);
        lane.advance(now, &mut out);
        out.iter().filter(|(_, datagram)| *datagram == [15; 4]).count()
    });
    assert!(parties > 80, "{parties}");
    assert_eq!(nudges.find(|&count| count > 0), Some(parties));
}
