//! A stock WebRTC party drops no copies and no late packets, so none may be sent to it.

use std::collections::{BTreeSet, VecDeque};

use attack::{FLEET_SECRET, Handle, UNIX_START, World, address, directory, relay};
use emulation::{Dice, Signer, Use};
use ice::{Agent, Delivery, Title};
use wire::{Lane, LaneId, RelayId, Secret, Span, VideoRate, WallClock};

use crate::webrtc::{call, edge_of};
use crate::{ms, overload, three_sites};

fn is_rtp(datagram: &[u8]) -> bool {
    datagram[0] >> 6 == 2
}

/// How many packets the `parties` were sent since the tap was opened, and how many of them were copies.
fn sent_to(world: &mut World, parties: &[Handle]) -> (usize, usize) {
    let tap = world.tap.take().unwrap();
    let sent: Vec<_> = tap
        .iter()
        .filter(|it| parties.contains(&it.1) && (is_rtp(&it.2) || it.2[0] == 23))
        .map(|it| &it.2)
        .collect();
    (sent.len(), sent.len() - sent.iter().collect::<BTreeSet<_>>().len())
}

/// Holds up all that goes on these `paths` for so long, and then lets it go on.
fn hold(world: &mut World, paths: &[[Handle; 2]], span: Span) {
    world.broken_paths.extend(paths);
    let before = world.tap.as_ref().unwrap().len();
    world.run(span);
    world.broken_paths.retain(|it| !paths.contains(it));
    let tap = world.tap.take().unwrap();
    tap[before..]
        .iter()
        .filter(|it| paths.contains(&[it.0, it.1]))
        .for_each(|it| world.inject(it.0, it.1, &it.2));
    world.tap = Some(tap);
}

/// Faults overlap, and follow each other within a failover's time. Gives the packets sent, and the copies.
fn under_random_faults(seed: u64, overloads: bool) -> (usize, usize) {
    with_traffic(seed, overloads, |world, _, span| world.run(span))
}

/// Lets a `span` pass, in which each of the `parties` also sends on a data channel.
fn send_data(world: &mut World, parties: &[Handle], span: Span) {
    for _ in 0..span.0 / ms(10).0 {
        for (n, &party) in (0..).zip(parties) {
            let record =
                [&[23, 0xfe, 0xfd, 0, 1][..], &(world.now.0 / 10_000).to_be_bytes()[2..], &[0, 1, n]]
                    .concat();
            world.browser(party).client.edge().inspect(|&edge| world.inject(party, edge, &record));
        }
        world.run(ms(10));
    }
}

fn with_traffic(seed: u64, overloads: bool, run: fn(&mut World, &[Handle], Span)) -> (usize, usize) {
    let mut dice = Dice::new(seed, Use::Sweep, 0);
    let relays = 2 + dice.below(3) as u8;
    let mut world = World::new(directory(&[relays; 3], dice.pick(&[3.0, 5.0, 100.0]).unwrap()));
    let credentials = [[1, 0], [1, 2], [1, 1]].map(|homes| world.mint_ice(VideoRate::USUAL, homes));
    let parties: Vec<_> = credentials.as_flattened().iter().map(|it| world.browse(it)).collect();
    for &party in &parties {
        (world.browser(party).video_packets, world.browser(party).is_judged) = (dice.below(3), false);
    }
    world.run(ms(500) + dice.within(ms(3_000)));
    world.tap = Some(Vec::new());
    let all: Vec<_> = world.directory.relays().collect();
    let (home, mut dead): (Vec<_>, BTreeSet<RelayId>) =
        (all.iter().copied().filter(|it| it.site.0 == 1).collect(), BTreeSet::new());
    for _ in 0..30 {
        let victims = if dice.chance(0.8) { &home } else { &all };
        let victim = dice.pick(victims).unwrap();
        let (share, direction) = (dice.pick(&[0.4, 0.7, 1.0]).unwrap(), dice.below(3));
        let mut paths: Vec<[Handle; 2]> = Vec::new();
        for &other in [&home, &all][dice.below(2)].iter().filter(|_| dice.chance(share)) {
            let (out, back) = ([victim, other].map(address), [other, victim].map(address));
            paths.extend([&[out][..], &[back], &[out, back]][direction]);
        }
        match dice.below(11) {
            0..=2 => world.broken_paths.extend(paths),
            3..=4 => hold(&mut world, &paths, dice.within(ms(200))),
            8 => world.broken_paths.extend(parties.iter().map(|&party| [party, address(victim)])),
            5 if dead.insert(victim) => world.kill(address(victim)),
            6 if !dead.contains(&victim) => {
                let now = world.now;
                world.relay(victim).drain(now);
            }
            7 => {
                dead.remove(&victim);
                world.start(victim);
            }
            _ => world.broken_paths.clear(),
        }
        if overloads && !dead.contains(&victim) && dice.chance(0.3) {
            overload(&mut world, victim);
        }
        run(&mut world, &parties, dice.within(ms(300)));
    }
    sent_to(&mut world, &parties)
}

#[test]
fn no_mix_of_faults_gets_a_packet_sent_twice() {
    let outcomes: Vec<_> = (0..24).map(|seed| under_random_faults(seed, seed >= 12)).collect();
    assert!(outcomes.iter().all(|&(sent, copies)| sent > 100 && copies == 0), "{outcomes:?}");
}

#[test]
fn nor_one_of_a_data_channel() {
    let outcomes: Vec<_> = (0..24).map(|seed| with_traffic(seed, seed >= 12, send_data)).collect();
    assert!(outcomes.iter().all(|&(sent, copies)| sent > 100 && copies == 0), "{outcomes:?}");
}

/// werift and a sidecar retransmit the very same bytes. Either end may be the one that still waits, and so sends no media.
#[test]
fn a_handshakes_packet_may_be_sent_again_until_both_ends_have_finished() {
    for waiting in [0, 1] {
        let mut world = three_sites(100.0);
        let (_, parties @ [a, b]) = call(&mut world, VideoRate::NONE);
        let (edge, record) =
            (address(edge_of(&mut world, a)), [22, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 9, 0, 1, 7]);
        (world.browser(parties[waiting]).is_muted, world.tap) = (true, Some(Vec::new()));
        for _ in 0..2 {
            world.run(ms(450));
            world.inject(a, edge, &record);
            world.run(ms(450));
        }
        assert_eq!(
            world.tap.take().unwrap().iter().filter(|it| it.1 == b && it.2 == record).count(),
            2,
            "{waiting}"
        );
    }
}

/// The sender's uplink repeats it after 0.9 s.
#[test]
fn a_late_copy_of_a_finished_handshakes_packet_is_dropped() {
    let mut world = three_sites(100.0);
    let (_, [a, b]) = call(&mut world, VideoRate::NONE);
    let (edge, record) = (address(edge_of(&mut world, a)), [22, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 9, 0, 1, 7]);
    world.tap = Some(Vec::new());
    for _ in 0..2 {
        world.inject(a, edge, &record);
        world.run(ms(900));
    }
    assert_eq!(
        world.tap.take().unwrap().iter().filter(|it| it.1 == b && it.2 == record).count(),
        1,
        "each packet is sent to a party at most once"
    );
}

/// Its siblings' datagrams wait for 80 ms, as they would in its backlog, so no lease holds.
#[test]
fn an_overloaded_edge_does_not_pass_its_packets_through_its_standby() {
    let mut world = World::new(directory(&[3, 3], 100.0));
    let parties = world.mint_ice(VideoRate::NONE, [0, 0]).map(|it| world.browse(&it));
    world.run(Span::from_secs(5));
    let edge = edge_of(&mut world, parties[0]);
    let paths: Vec<_> = world.directory.relays_at(edge.site).map(|it| [it, edge].map(address)).collect();
    let [_, forwarded] = [(); 2].map(|()| {
        let before = world.status(edge).counters.forwarded;
        world.tap = Some(Vec::new());
        for _ in 0..25 {
            overload(&mut world, edge);
            world.run(ms(1));
            hold(&mut world, &paths, ms(79));
        }
        world.status(edge).counters.forwarded - before
    });
    let (sent, copies) = sent_to(&mut world, &parties);
    // Signals count too. With every packet lent, it forwards more than it sends.
    assert!(sent >= 195 && copies == 0 && forwarded < 150, "{sent} {copies} {forwarded}");
}

/// A last mile holds up one packet, or a copy of it, while the later ones go ahead.
#[test]
fn a_packet_that_was_overtaken_on_the_senders_last_mile_is_dated_by_those_that_overtook_it() {
    let times_sent = [(100, false), (600, false), (100, true), (1_500, true)].map(|(wait, is_copy)| {
        let mut world = three_sites(100.0);
        let (_, [a, b]) = call(&mut world, VideoRate::NONE);
        let edge = world.browser(a).client.edge().unwrap();
        (world.tap, world.browser(b).is_judged) = (Some(Vec::new()), false);
        world.broken_paths.extend((!is_copy).then_some([a, edge]));
        world.run(ms(20));
        world.broken_paths.clear();
        let packet = world.tap.iter().flatten().find(|it| it.0 == a && is_rtp(&it.2)).unwrap().2.clone();
        world.run(ms(wait));
        world.inject(a, edge, &packet);
        world.run(ms(500));
        assert!(world.browser(b).longest_gap < ms(2_100));
        world.tap.take().unwrap().iter().filter(|it| it.1 == b && it.2 == packet).count()
    });
    assert_eq!(times_sent, [1, 0, 1, 1]);
}

/// An edge remembers packets only for their lifetime, so one that is older could also be a copy.
#[test]
fn a_data_channels_packet_has_the_lifetime_of_media_and_a_handshakes_a_longer_one() {
    let times_sent = [(23, 100), (23, 600), (22, 600)].map(|(content, delay)| {
        let mut world = three_sites(100.0);
        let (_, [a, b]) = call(&mut world, VideoRate::NONE);
        let edge = world.browser(a).client.edge().unwrap();
        let relays: Vec<_> = world.directory.relays().map(address).collect();
        world.slow_paths.extend(relays.into_iter().map(|relay| ([edge, relay], ms(delay))));
        (world.tap, world.browser(b).is_judged) = (Some(Vec::new()), false);
        let record = [&[content, 0xfe, 0xfd, 0, 1, 0, 0, 0, 0, 0, 9, 0, 40][..], &[7; 40]].concat();
        world.inject(a, edge, &record);
        world.run(ms(900));
        world.tap.take().unwrap().iter().filter(|it| it.1 == b && it.2 == record).count()
    });
    assert_eq!(times_sent, [1, 0, 1]);
}

/// The sender's uplink repeats each packet 100 ms later, and the receiver's edge drains or dies.
#[test]
fn a_copy_from_the_senders_uplink_is_not_sent_by_the_receivers_next_edge() {
    for is_killed in [false, true] {
        let mut world = three_sites(100.0);
        let (_, [a, b]) = call(&mut world, VideoRate::NONE);
        let (edge, mut copied) = (edge_of(&mut world, b), VecDeque::new());
        (world.tap, world.browser(b).is_judged) = (Some(Vec::new()), false);
        for step in 0..100 {
            let (now, before) = (world.now, world.tap.as_ref().unwrap().len());
            match (step, is_killed) {
                (20, true) => world.kill(address(edge)),
                (20, false) => world.relay(edge).drain(now),
                _ => {}
            }
            world.run(ms(20));
            let sent = world.tap.as_ref().unwrap()[before..].iter().filter(|it| it.0 == a && is_rtp(&it.2));
            copied.push_back(sent.cloned().collect::<Vec<_>>());
            if step >= 5 {
                copied.pop_front().into_iter().flatten().for_each(|it| world.inject(it.0, it.1, &it.2));
            }
        }
        assert_ne!(edge_of(&mut world, b), edge);
        let (sent, copies) = sent_to(&mut world, &[b]);
        assert!(sent > 60 && copies == 0, "{copies} of {sent}");
    }
}

/// Two parties share an edge, which drains or dies. From step `first` of 5 ms on, one repeats each packet so many `steps`
/// later, to whichever relay is its edge by then. Gives the packets that the other is sent, and the copies.
fn repeated_across_a_change_of_edge(is_killed: bool, first: usize, steps: usize) -> (usize, usize) {
    let mut world = three_sites(100.0);
    let [a, b] = world.mint_ice(VideoRate::NONE, [1, 1]).map(|it| world.browse(&it));
    world.run(Span::from_secs(3));
    let (edge, mut copied) = (edge_of(&mut world, b), VecDeque::new());
    assert_eq!(edge_of(&mut world, a), edge);
    (world.tap, world.browser(b).is_judged) = (Some(Vec::new()), false);
    for step in 0..400 {
        let (now, before) = (world.now, world.tap.as_ref().unwrap().len());
        match (step, is_killed) {
            (100, true) => world.kill(address(edge)),
            (100, false) => world.relay(edge).drain(now),
            _ => {}
        }
        world.run(ms(5));
        let sent = world.tap.as_ref().unwrap()[before..].iter().filter(|it| it.0 == a && is_rtp(&it.2));
        copied.push_back(sent.map(|it| it.2.clone()).collect::<Vec<_>>());
        let to = world.browser(a).client.edge().unwrap();
        let due = (step >= steps).then(|| copied.pop_front()).flatten();
        due.into_iter().flatten().filter(|_| step >= first).for_each(|it| world.inject(a, to, &it));
    }
    assert_ne!(edge_of(&mut world, b), edge);
    sent_to(&mut world, &[b])
}

#[test]
fn a_packet_that_its_sender_repeats_at_its_next_edge_is_sent_once() {
    let outcomes = [false, true].map(|is_killed| {
        [3, 20, 21, 22, 23, 40, 70].map(|steps| repeated_across_a_change_of_edge(is_killed, 0, steps))
    });
    assert!(outcomes.as_flattened().iter().all(|&(sent, copies)| sent > 70 && copies == 0), "{outcomes:?}");
}

/// The sender is 90 ms from every relay, and repeats each packet after 350 ms. Its site's only relay dies, or is cut off.
#[test]
fn a_far_sender_that_repeats_packets_is_heard_within_a_second_and_never_twice() {
    for (phase, is_killed) in [(0, true), (5, true), (10, true), (0, false)] {
        let mut world = World::new(directory(&[1; 3], 100.0));
        let [a, b] = world.mint_ice(VideoRate::NONE, [1, 0]).map(|it| world.browse(&it));
        let relays = Vec::from_iter(world.directory.relays().map(address));
        world.slow_paths.extend(relays.iter().flat_map(|&it| [([a, it], ms(90)), ([it, a], ms(90))]));
        [a, b].into_iter().for_each(|party| world.browser(party).is_judged = false);
        world.run(Span::from_secs(9));
        let (edge, mut copied) = (address(edge_of(&mut world, a)), VecDeque::new());
        let (mut heard, mut gap) = (world.now, Span::ZERO);
        world.tap = Some(Vec::new());
        for step in 0..800 {
            match step == 200 + phase {
                true if is_killed => world.kill(edge),
                true => relays.iter().for_each(|&other| world.sever(edge, other, true)),
                false => {}
            }
            let before = world.tap.as_ref().unwrap().len();
            world.run(ms(5));
            let media = || world.tap.as_ref().unwrap()[before..].iter().filter(|it| is_rtp(&it.2));
            heard = if media().any(|it| it.1 == b) { world.now } else { heard };
            gap = gap.max(world.now - heard);
            copied.push_back(Vec::from_iter(media().filter(|it| it.0 == a).map(|it| it.2.clone())));
            let to = world.browser(a).client.edge().unwrap();
            let due = (step >= 70).then(|| copied.pop_front()).flatten();
            due.into_iter().flatten().for_each(|it| world.inject(a, to, &it));
        }
        assert_eq!(sent_to(&mut world, &[b]).1, 0);
        assert!(!is_killed || gap < ms(950), "{gap:?}");
    }
}

/// The sender had never repeated a packet before its edge died.
#[test]
fn a_first_repeat_that_a_newer_packet_has_overtaken_is_not_passed_on_by_the_next_edge() {
    assert_eq!([40, 41, 42, 43].map(|steps| repeated_across_a_change_of_edge(true, 101, steps).1), [0; 4]);
}

/// The call is between two sites, and both its edges die.
#[test]
fn nor_is_the_first_packet_there_if_the_other_party_changes_its_edge_too() {
    let mut world = three_sites(100.0);
    let (_, [a, b]) = call(&mut world, VideoRate::NONE);
    let [edge, far_edge] = [a, b].map(|party| edge_of(&mut world, party));
    world.tap = Some(Vec::new());
    world.run(ms(20));
    world.browser(a).is_muted = true;
    world.run(ms(30));
    let packet = world.tap.iter().flatten().find(|it| it.0 == a && is_rtp(&it.2)).unwrap().2.clone();
    assert!(world.tap.iter().flatten().any(|it| it.1 == b && it.2 == packet), "it has come once");
    [edge, far_edge].into_iter().for_each(|it| world.kill(address(it)));
    world.run(ms(280));
    assert!(edge_of(&mut world, a) != edge && edge_of(&mut world, b) != far_edge);
    let next = world.browser(a).client.edge().unwrap();
    world.inject(a, next, &packet);
    world.run(ms(100));
    assert_eq!(sent_to(&mut world, &[b]).1, 0, "each packet is sent to a party at most once");
}

#[test]
fn nor_is_one_that_is_the_first_packet_there() {
    let mut world = three_sites(100.0);
    let [a, b] = world.mint_ice(VideoRate::NONE, [1, 1]).map(|it| world.browse(&it));
    world.run(Span::from_secs(3));
    let edge = address(edge_of(&mut world, a));
    world.tap = Some(Vec::new());
    world.run(ms(20));
    world.browser(a).is_muted = true;
    world.run(ms(5));
    let packet = world.tap.iter().flatten().find(|it| it.0 == a && is_rtp(&it.2)).unwrap().2.clone();
    world.kill(edge);
    world.run(ms(300));
    let next = world.browser(a).client.edge().unwrap();
    world.inject(a, next, &packet);
    world.run(ms(100));
    assert_eq!(sent_to(&mut world, &[b]).1, 0, "each packet is sent to a party at most once");
}

/// A sender within one site pauses for 2 s, and its timestamps with it. Its edge is killed at this tick of 20 ms, where
/// 250 is the end of the pause. Gives how many packets were lost from then on.
fn lost_after_timestamps_stood_still(killed_at: u16) -> usize {
    let mut world = three_sites(100.0);
    let patient = |it| crate::denials::amended(&it, |claims| claims.deadline = 1_500_u64.try_into().unwrap());
    let [a, b] = world.mint(VideoRate::NONE, [1, 1]).map(|it| world.browse(&attack::with_ice(patient(it))));
    world.browser(a).is_muted = true;
    [a, b].into_iter().for_each(|it| world.browser(it).is_judged = false);
    world.run(Span::from_secs(3));
    let mut missing = Vec::new();
    for (number, tick) in (0..150).chain(250..400).enumerate() {
        if tick == 250 {
            world.run(Span::from_secs(2));
        }
        let edge = world.browser(a).client.edge().unwrap();
        if tick == killed_at {
            world.kill(edge);
        }
        let counts = [&(number as u16).to_be_bytes()[..], &(number as u32 * 960).to_be_bytes()].concat();
        let packet = [&[0x80, 111][..], &counts, &[7; 60]].concat();
        world.tap = Some(Vec::new());
        world.inject(a, edge, &packet);
        missing.extend((killed_at..390).contains(&tick).then_some(packet));
        world.run(ms(20));
        missing.retain(|packet| !world.tap.iter().flatten().any(|it| it.1 == b && it.2 == *packet));
    }
    missing.len()
}

#[test]
fn audio_whose_timestamps_stood_still_is_not_taken_for_repeats_at_the_next_edge() {
    let lost = lost_after_timestamps_stood_still(275);
    assert!(lost < 10, "{lost} packets were lost");
}

#[test]
fn it_is_heard_within_a_second_even_if_its_edge_had_no_time_to_tell_of_that() {
    let lost = lost_after_timestamps_stood_still(250);
    assert!(lost < 30, "{lost} packets were lost");
}

/// The agent of a party's edge, alone, which has validated the party's `address`.
fn lone_agent(world: &World, credential: &wire::Credential, address: Handle) -> Agent {
    let (id, now) = (LaneId { relay: credential.edges[0].id, lane: Lane::of(0, 1) }, world.now);
    let clock = WallClock::read(now, UNIX_START);
    let mut agent = Agent::new(now, id, world.directory.clone(), &[FLEET_SECRET], clock, Secret([1; 32]));
    agent.handle_datagram(
        now,
        now,
        agent.source(address),
        &Signer::new(credential.ice.as_ref().unwrap(), 1).check(1, false),
    );
    let echo = [&[1, 0x11, 0, 0], &agent.outbox().iter().next().unwrap().1[4..20]].concat();
    [&echo[..], &[22; 40]]
        .into_iter()
        .for_each(|it| _ = agent.handle_datagram(now, now, agent.source(address), it));
    agent
}

/// A batch of datagrams is looked up before any of it is read.
#[test]
fn a_datagram_is_not_taken_for_the_party_that_had_its_address_when_its_batch_began() {
    let mut world = World::new(directory(&[3, 3], 100.0));
    let [credential, _] = world.mint_ice(VideoRate::NONE, [0, 1]);
    let party = address(relay(0, 200));
    let mut agent = lone_agent(&world, &credential, party);
    let source = agent.source(party);
    assert!(agent.accepts(source, &[0x80; 40]));
    agent.close(agent.leg_at(party).unwrap());
    assert!(!agent.accepts(source, &[0x80; 40]));
    assert_eq!(agent.handle_datagram(world.now, world.now, source, &[0x80; 40]), None);
}

/// Only something short, such as an echo, shows the shell that a connection has no backlog.
#[test]
fn a_party_on_tcp_is_challenged_while_its_input_counts_as_a_backlog() {
    let mut world = World::new(directory(&[3, 3], 100.0));
    let [credential, _] = world.mint_ice(VideoRate::NONE, [0, 1]);
    let party = std::net::SocketAddrV6::new("2001:db8::1".parse().unwrap(), 5_000, 1, 0).into();
    let challenges = [0, 500].map(|backlog| {
        let (mut agent, now) = (lone_agent(&world, &credential, party), world.now + ms(backlog));
        let before = agent.outbox().iter().count();
        agent.handle_datagram(now, world.now, agent.source(party), &[0x80; 40]);
        agent.outbox().iter().count() - before
    });
    assert_eq!(challenges, [0, 1]);
}

/// One copy of a packet waits for the edge's own link. Then its lease lapses, and the standby is lent another copy.
#[test]
fn an_edge_does_not_send_what_it_has_lent_while_that_waited_in_its_queue() {
    let mut world = World::new(directory(&[3, 3], 100.0));
    let [credential, _] = world.mint_ice(VideoRate::NONE, [0, 1]);
    let (standby, mut now) = (credential.edges[1].id, world.now);
    let party = address(relay(0, 200));
    let mut agent = lone_agent(&world, &credential, party);
    let (leg, named) =
        (ice::Handle { leg: agent.leg_at(party).unwrap(), slot: 0 }, Title::Named(Some(standby)));
    let packet = |n: u8| [0x80, 111, 0, n, 0, 0, 0, 0, 0, 0, 0, 0];
    for n in 0..10 {
        now += ms(20);
        agent.route(now, leg, named, now.into(), &packet(n));
        agent.handle_trunk(now, standby, now, now);
    }
    let (sent, later) = (now, now + ms(60));
    let times_sent = [(10, false), (11, true)].map(|(n, is_handed_back)| {
        assert!(matches!(agent.route(sent, leg, named, sent.into(), &packet(n)), Delivery::Here { .. }));
        assert_eq!(agent.route(later, leg, named, sent.into(), &packet(n)), Delivery::Through(standby));
        if is_handed_back {
            agent.route(later, leg, Title::Handed, sent.into(), &packet(n));
        }
        agent.send(later, leg, sent, &packet(n));
        agent.outbox().iter().filter(|it| it.1 == packet(n)).count()
    });
    assert_eq!(times_sent, [0, 1]);
}
