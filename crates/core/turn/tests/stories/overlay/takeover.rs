//! A call keeps its place when it moves to another pair, and no other call can take that place.

use meshline_turn::Rules;
use wire::{RelayId, Span};

use super::connection::*;
use super::{AUDIO, Conversation, Flow, VIDEO, calls};
use crate::client::CHANNEL;
use crate::last_mile::rtp;
use crate::world::{LONDON, NEW_YORK, PARIS, World};

const OTHER_AUDIO: Flow = Flow { ssrc: 9, ..AUDIO };

/// A call that is talking on a full link, and how many calls that has.
fn on_a_full_link() -> (World, Conversation, u64) {
    let (mut world, mut call) = connected(1.0);
    let others = fill(&mut world).len() as u64;
    assert_eq!(call.loses(&mut world, [AUDIO], 1), 0);
    (world, call, others + 1)
}

#[test]
fn a_restart_at_any_servers_loses_nothing_on_a_full_link_and_holds_one_reservation() {
    for servers in [FIRST, SECOND, [FIRST[0], SECOND[1]]] {
        let (mut world, _, full) = on_a_full_link();
        let mut call = checked_pair(&mut world, USERS, servers, 2);
        assert_eq!((call.loses(&mut world, [AUDIO], 1), calls(&world)), (0, full));
        assert_eq!(fill(&mut world).len(), 0, "its place was free for a moment");
        assert_eq!(call.loses(&mut world, [AUDIO], 6), 0);
        assert_eq!(fill(&mut world).len(), 0, "it has no reservation");

        call.parties[0].send_on_channel(&mut world, &CLOSE);
        call.parties[0].refresh(&mut world, 0).unwrap();
        world.run(Span::from_secs(2));
        assert_eq!(fill(&mut world).len(), 1, "it had two");
    }
}

#[test]
fn so_it_does_when_either_old_server_has_died() {
    for dead in FIRST {
        let (mut world, _, _) = on_a_full_link();
        world.hosts.remove(&dead);
        world.run(Span::from_millis(600));
        let mut call = checked_pair(&mut world, USERS, SECOND, 2);
        assert_eq!(call.loses(&mut world, [AUDIO], 2), 0, "{dead:?}");
        let alive = FIRST.iter().filter_map(|it| world.hosts.get(it));
        assert_eq!(alive.map(|it| it.server.population().calls).sum::<u64>(), 0);
    }
}

#[test]
fn and_when_a_party_comes_back_at_another_site() {
    let (mut world, _, full) = on_a_full_link();
    let mut call = checked_pair(&mut world, USERS, [PARIS, SECOND[1]], 2);
    assert_eq!((call.loses(&mut world, [AUDIO], 2), calls(&world)), (0, full));
}

#[test]
fn its_video_goes_with_it() {
    for dead in [None, Some(LONDON), Some(NEW_YORK)] {
        let (mut world, mut call) = connected(3.0);
        let video = Flow { every_ms: 10, ..VIDEO };
        call.loses(&mut world, [AUDIO, video], 1);
        fill(&mut world);
        assert_eq!(call.loses(&mut world, [AUDIO, video], 1), 0);
        dead.inspect(|it| drop(world.hosts.remove(it)));
        world.run(Span::from_millis(600));
        let mut call = checked_pair(&mut world, USERS, SECOND, 2);
        assert_eq!(call.loses(&mut world, [AUDIO, video], 4), 0, "{dead:?}");
    }
}

/// ICE finds a better pair while the call is talking, and changes its mind.
#[test]
fn a_call_that_changes_pair_without_a_pause_loses_nothing() {
    let (mut world, first, full) = on_a_full_link();
    let mut pairs = [first, checked_pair(&mut world, USERS, SECOND, 1)];
    for (pair, seconds) in [(0, 1), (1, 3), (0, 3)] {
        pairs[pair].talk(&mut world, &[AUDIO], seconds);
        assert_eq!(calls(&world), full);
    }
    assert_eq!(pairs.map(|mut it| it.loses(&mut world, [AUDIO], 0)), [0, 0]);
}

#[test]
fn on_a_full_link_it_has_the_old_pairs_place_by_its_fourth_packet() {
    let (mut world, mut first, _) = on_a_full_link();
    let mut second = checked_pair(&mut world, USERS, SECOND, 1);
    first.talk(&mut world, &[AUDIO], 1);
    let yields = [(); 4].map(|()| {
        second.say(&mut world, AUDIO);
        world.run(Span::from_millis(20));
        yielded(&world)
    });
    assert_eq!(yields, [0, 0, 0, 2]);
}

#[test]
fn parties_that_send_on_different_pairs_are_both_heard_and_take_no_more() {
    let (mut world, first) = connected(1.0);
    let mut others = fill(&mut world);
    let pairs = [first, checked_pair(&mut world, USERS, SECOND, 1)];
    for number in 0..500_u16 {
        let packet =
            [&[0x80, 0][..], &number.to_be_bytes(), &(u32::from(number) * 160).to_be_bytes(), &[1; 80]];
        (0..2).for_each(|side| pairs[side].parties[side].send_on_channel(&mut world, &packet.concat()));
        world.run(Span::from_millis(20));
    }
    for side in [0, 1] {
        let heard = pairs[side].parties[1 - side].collect(&mut world);
        assert_eq!(heard.iter().filter(|it| it.payload[0] == 0x80).count(), 500);
    }
    assert_eq!(fill(&mut world).len(), 0, "it has lost its place");
    others[0][0].refresh(&mut world, 0).unwrap();
    world.run(Span::from_secs(4));
    assert_eq!(fill(&mut world).len(), 1, "it has taken two");
}

#[test]
fn a_connection_with_only_a_data_channel_keeps_its_place_too() {
    let mut world = World::new(1.0, Rules::default());
    let call = checked_pair(&mut world, USERS, FIRST, 1);
    assert!(call.connects(&mut world) && call.carries(&mut world, 0, &DATA));
    fill(&mut world);
    assert!(checked_pair(&mut world, USERS, SECOND, 2).carries(&mut world, 0, &DATA));
}

/// The first call is silent, and the stranger knows its ICE session and its SSRC.
#[test]
fn no_other_user_can_take_its_place() {
    for names in [["eve", "bob"], ["alice", "eve"], ["eve", "eve"]] {
        let (mut world, mut call, _) = on_a_full_link();
        assert_eq!(
            checked_pair(&mut world, names, SECOND, 1).loses(&mut world, [AUDIO], 2),
            100,
            "{names:?}"
        );
        assert_eq!(call.loses(&mut world, [AUDIO], 1), 0);
        assert_eq!(yielded(&world), 0);
    }
}

fn yielded(world: &World) -> u64 {
    world.hosts.values().map(|it| it.server.counters().calls_yielded).sum()
}

/// The first is silent. The second has a handshake and the same SSRC, or has neither.
#[test]
fn a_second_call_of_the_same_users_is_admitted_or_refused_by_itself() {
    for (is_full, has_handshake) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut world, mut first) = connected(1.0);
        let others = if is_full { fill(&mut world).len() as u64 } else { 0 };
        let mut second = checked_pair(&mut world, USERS, SECOND, 2);
        has_handshake.then(|| second.parties[1].send_on_channel(&mut world, &CLIENT_HELLO));
        world.run(Span::from_millis(80));
        let lost = second.loses(&mut world, [if has_handshake { AUDIO } else { OTHER_AUDIO }], 3);
        assert_eq!((lost, calls(&world)), if is_full { (150, others + 1) } else { (0, 2) });
        assert_eq!((first.loses(&mut world, [AUDIO], 1), yielded(&world)), (0, 0));
    }
}

#[test]
fn a_pair_on_which_the_client_still_sends_does_not_yield() {
    let (mut world, first, _) = on_a_full_link();
    let mut pairs = [first, checked_pair(&mut world, USERS, SECOND, 1)];
    for _ in 0..150 {
        pairs.iter_mut().for_each(|it| it.say(&mut world, AUDIO));
        world.run(Span::from_millis(20));
    }
    assert_eq!(pairs.map(|mut it| it.loses(&mut world, [AUDIO], 0)), [0, 150]);
}

/// pion releases its allocations first, and takes seconds to select a pair.
#[test]
fn a_place_outlives_the_allocations_of_a_connection_that_was_not_closed_but_not_for_long() {
    for (seconds, lost) in [(5, 0), (9, 50)] {
        let (mut world, mut call, _) = on_a_full_link();
        call.parties.iter_mut().for_each(|it| assert_eq!(it.refresh(&mut world, 0), Ok(0)));
        world.run(Span::from_secs(seconds));
        world.run(Span::from_secs(1));
        assert_eq!(fill(&mut world).len(), lost / 50);
        assert_eq!(checked_pair(&mut world, USERS, SECOND, 2).loses(&mut world, [AUDIO], 1), lost);
    }
}

/// Two gateways have a user name each, and their callers send nothing while they listen.
#[test]
fn a_client_without_ice_takes_no_place_from_a_call_whose_party_listens_but_gets_one_that_was_released() {
    let bind = |world: &mut World, servers: [RelayId; 2]| {
        let [mut a, mut b] = [0, 1].map(|side| allocate(world, USERS[side], servers[side]));
        a.bind(world, CHANNEL, b.relayed).and_then(|()| b.bind(world, CHANNEL, a.relayed))?;
        Ok::<_, u16>(Conversation { parties: [a, b], sent: Vec::new() })
    };
    let mut world = World::new(1.0, Rules::default());
    let mut first = bind(&mut world, FIRST).unwrap();
    first.talk(&mut world, &[AUDIO], 1);
    world.run(Span::from_millis(600));
    first.parties[1].send_on_channel(&mut world, &[0x80; 20]);
    bind(&mut world, SECOND).unwrap();
    assert_eq!(yielded(&world), 0, "there is room for both");

    first.talk(&mut world, &[AUDIO], 1);
    fill(&mut world);
    assert_eq!(bind(&mut world, SECOND).err(), Some(508), "both are silent");

    first.talk(&mut world, &[AUDIO], 1);
    world.run(Span::from_millis(150));
    first.parties[1].send_on_channel(&mut world, &[0x80; 20]);
    assert_eq!((bind(&mut world, SECOND).err(), yielded(&world)), (Some(508), 0), "one listens");

    first.parties[0].refresh(&mut world, 0).unwrap();
    world.run(Span::from_secs(2));
    assert_eq!(bind(&mut world, SECOND).unwrap().loses(&mut world, [AUDIO], 2), 0);
}

/// The second connection's first packet at this pair is the last of its handshake, which is sent again after a refusal.
#[test]
fn a_handshake_takes_no_place_from_a_silent_data_channel() {
    let mut world = World::new(1.0, Rules::default());
    let call = checked_pair(&mut world, USERS, FIRST, 1);
    assert!(call.connects(&mut world) && call.carries(&mut world, 0, &DATA));
    fill(&mut world);
    let is_carried = checked_pair(&mut world, USERS, SECOND, 2).carries(&mut world, 0, &FINISHED);
    assert_eq!((is_carried, yielded(&world)), (false, 0));
}

/// A site's other relays have no part in a call that continues no other.
#[test]
fn a_new_call_is_announced_to_no_bystander() {
    for is_ice in [true, false] {
        let mut world = World::new(100.0, Rules::default());
        SECOND.into_iter().for_each(|it| world.host(it).posts = Some(0));
        let mut call = match is_ice {
            true => checked_pair(&mut world, USERS, FIRST, 1),
            false => Conversation::open(&mut world, FIRST, 1).unwrap(),
        };
        assert!(!is_ice || call.connects(&mut world));
        call.talk(&mut world, &[AUDIO], 3);
        assert_eq!(SECOND.map(|it| world.host(it).posts), [Some(0); 2]);
    }
}

/// What the site leaders have reserved for primaries on all links.
fn reserved_mbps(world: &World) -> f64 {
    let ledgers = world.hosts.values().flat_map(|it| it.relay.status(world.now).ledgers);
    ledgers.filter(|it| it.to.is_some()).map(|it| it.primary_mbps).sum()
}

#[test]
fn a_call_whose_parties_each_leave_for_another_pair_is_never_counted_twice() {
    let (mut world, _) = connected(1.0);
    let once = reserved_mbps(&world);
    let pairs = [FIRST, SECOND].map(|servers| checked_pair(&mut world, USERS, servers, 1));
    let counts = (0..250_u16).map(|number| {
        let packet =
            [&[0x80, 0][..], &number.to_be_bytes(), &(u32::from(number) * 160).to_be_bytes(), &[1; 80]];
        (0..2).for_each(|side| pairs[side].parties[side].send_on_channel(&mut world, &packet.concat()));
        world.run(Span::from_millis(20));
        reserved_mbps(&world) / once
    });
    assert!(counts.fold(0.0, f64::max) < 1.1, "a call is counted twice");
}

/// A controlled agent may never check a pair on which its peer has begun the handshake.
#[test]
fn an_end_whose_client_has_sent_no_check_yields_too() {
    let mut world = World::new(100.0, Rules::default());
    let [mut a, mut b] = [0, 1].map(|side| allocate(&mut world, USERS[side], FIRST[side]));
    a.permit(&mut world, b.relayed).unwrap();
    b.permit(&mut world, a.relayed).unwrap();
    check(&mut world, &mut a, &b, 1);
    let mut second = checked_pair(&mut world, USERS, SECOND, 1);
    a.send(&mut world, b.relayed, &CLIENT_HELLO);
    world.run(Span::from_millis(200));
    second.talk(&mut world, &[AUDIO], 1);
    assert_eq!(yielded(&world), 2);
}

/// A client may send a packet or two on another pair, and go on where it was.
#[test]
fn a_stray_packet_on_another_pair_costs_a_call_on_a_full_link_no_video() {
    let mut world = World::new(3.0, Rules::default());
    let [mut call, stray] = [SECOND, FIRST].map(|servers| checked_pair(&mut world, USERS, servers, 1));
    assert!(call.connects(&mut world));
    let video = Flow { every_ms: 10, ..VIDEO };
    call.loses(&mut world, [AUDIO, video], 1);
    // Its edge has just been told that the link has no room for another call's video.
    let other = checked_pair(&mut world, ["v1500:carol", "v1500:dave"], SECOND, 2);
    other.parties[1].send_on_channel(&mut world, &CLIENT_HELLO);
    world.run(Span::from_millis(300));
    let before = yielded(&world);
    stray.parties.iter().for_each(|it| it.send_on_channel(&mut world, &DATA));
    world.run(Span::from_millis(20));
    assert_eq!(yielded(&world), before + 2);
    for number in 0..200_u16 {
        let packet = rtp(number.into(), 7, number, u64::from(number) * 900, VIDEO.bytes);
        call.parties.iter().for_each(|it| it.send_on_channel(&mut world, &packet));
        world.run(Span::from_millis(10));
    }
    for party in &call.parties {
        let heard = party.collect(&mut world);
        assert_eq!(heard.iter().filter(|it| it.payload.len() == VIDEO.bytes).count(), 200);
    }
}

/// London's other calls are at its second relay, and fill the site.
#[test]
fn a_place_outlives_a_relay_that_had_both_its_ends_and_goes_only_to_its_call() {
    let mut world = World::with_small_relays(3.0);
    let mut call = checked_pair(&mut world, USERS, [LONDON; 2], 1);
    assert!(call.connects(&mut world));
    assert_eq!(call.loses(&mut world, [AUDIO], 2), 0);
    fill_at(&mut world, [SECOND[0]; 2]);
    world.hosts.remove(&LONDON);
    world.run(Span::from_millis(500));
    let [mut stranger, mut restart] =
        [(["alice", "eve"], 3), (USERS, 2)].map(|it| checked_pair(&mut world, it.0, [SECOND[0]; 2], it.1));
    assert_eq!(restart.loses(&mut world, [AUDIO], 2), 0);
    assert_eq!(stranger.loses(&mut world, [AUDIO], 1), 50);
}

/// The link has room for audio, so the new pair is admitted by itself before the surviving end yields.
#[test]
fn its_video_goes_with_it_in_both_directions_if_it_has_been_admitted_as_audio() {
    for dead in FIRST {
        let (mut world, mut call) = connected(3.0);
        let video = Flow { every_ms: 10, ..VIDEO };
        call.loses(&mut world, [AUDIO, video], 1);
        let mut others = fill(&mut world);
        others[..2].iter_mut().for_each(|it| assert_eq!(it[0].refresh(&mut world, 0), Ok(0)));
        assert_eq!(call.loses(&mut world, [AUDIO, video], 2), 0);
        world.hosts.remove(&dead);
        world.run(Span::from_secs(3));
        let mut call = checked_pair(&mut world, USERS, SECOND, 2);
        // A data channel shows nothing of which call it continues.
        assert!(call.carries(&mut world, 0, &DATA));
        assert_eq!(call.loses(&mut world, [AUDIO], 1), 0);
        let cameras = SECOND
            .map(|it| world.hosts[&it].relay.legs(world.now).filter(|it| it.video_kbps.is_some()).count());
        assert_eq!(cameras, [1, 1], "{dead:?}");
    }
}
