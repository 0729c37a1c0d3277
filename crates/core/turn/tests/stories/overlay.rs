//! Two allocations of the fleet, and the call between them.

mod choice;
mod connection;
mod first_packets;
mod first_use;
pub mod handover;
mod overload;
mod readmission;
mod rich_audio;
mod takeover;

use std::net::SocketAddr;

use meshline_turn::{Rules, password};
use stun_types::message::MessageClass;
use turn_types::message::ALLOCATE;
use wire::{Instant, RelayId, Secret, Span};

use crate::client::{CHANNEL, User};
use crate::world::{Host, LONDON, NEW_YORK, PARIS, SHARED_SECRET, World};

/// A steady stream of RTP.
#[derive(Clone, Copy)]
struct Flow {
    ssrc: u8,
    bytes: usize,
    every_ms: u64,
}

const AUDIO: Flow = Flow { ssrc: 1, bytes: 100, every_ms: 20 };
const VIDEO: Flow = Flow { ssrc: 2, bytes: 1_200, every_ms: 7 };

/// What became of one flow.
#[derive(Debug)]
struct Fate {
    lost: usize,
    /// How long after the first packet the last of those was sent.
    lossy_for_ms: u64,
    fastest_ms: u64,
    longest_gap_ms: u64,
}

struct Conversation {
    parties: [User; 2],
    /// The flow and time of each packet that each party has sent.
    sent: Vec<(u8, Instant)>,
}

impl Conversation {
    fn open(world: &mut World, servers: [RelayId; 2], number: u8) -> Result<Self, u16> {
        let [mut a, mut b] =
            [0, 1].map(|side| User::allocated(world, servers[side], number * 2 + side as u8));
        a.bind(world, CHANNEL, b.relayed)?;
        b.bind(world, CHANNEL, a.relayed)?;
        Ok(Self { parties: [a, b], sent: Vec::new() })
    }

    fn talk(&mut self, world: &mut World, flows: &[Flow], seconds: u64) {
        for ms in 0..seconds * 1_000 {
            flows.iter().filter(|flow| ms % flow.every_ms == 0).for_each(|&flow| self.say(world, flow));
            world.run(Span::from_millis(1));
        }
    }

    /// Each party sends one packet.
    fn say(&mut self, world: &mut World, flow: Flow) {
        let mut packet = vec![0; flow.bytes];
        (packet[0], packet[11]) = (0x80, flow.ssrc);
        packet[12..20].copy_from_slice(&world.now.0.to_be_bytes());
        self.parties.iter().for_each(|party| party.send_on_channel(world, &packet));
        self.sent.push((flow.ssrc, world.now));
    }

    /// Each flow's fate since this was last asked, at the worse end. Nothing may have come twice or late.
    fn fates<const N: usize>(&mut self, world: &mut World, flows: [Flow; N]) -> [Fate; N] {
        self.fates_after(world, flows, Span::from_secs(1))
    }

    /// The same, with this `wait` at each end for what is on its way.
    fn fates_after<const N: usize>(&mut self, world: &mut World, flows: [Flow; N], wait: Span) -> [Fate; N] {
        let heard = self.parties.each_ref().map(|party| party.collect_after(world, wait));
        let sent = std::mem::take(&mut self.sent);
        flows.map(|flow| {
            let mut fate = Fate { lost: 0, lossy_for_ms: 0, fastest_ms: u64::MAX, longest_gap_ms: 0 };
            for packets in &heard {
                let mut awaited: Vec<_> = sent.iter().filter(|it| it.0 == flow.ssrc).map(|it| it.1).collect();
                let mut last = None;
                for packet in packets.iter().filter(|packet| packet.payload[11] == flow.ssrc) {
                    let sent_at = Instant(u64::from_be_bytes(packet.payload[12..20].try_into().unwrap()));
                    awaited.remove(awaited.binary_search(&sent_at).expect("each packet comes once"));
                    assert!(packet.at - sent_at < wire::LIFETIME);
                    fate.fastest_ms = fate.fastest_ms.min((packet.at - sent_at).0 / 1_000);
                    let gap = packet.at - last.replace(packet.at).unwrap_or(packet.at);
                    fate.longest_gap_ms = fate.longest_gap_ms.max(gap.0 / 1_000);
                }
                fate.lost = fate.lost.max(awaited.len());
                let lossy_for = awaited.last().map_or(Span::ZERO, |&last| last - sent[0].1);
                fate.lossy_for_ms = fate.lossy_for_ms.max(lossy_for.0 / 1_000);
            }
            println!("flow {}: {fate:?}", flow.ssrc);
            fate
        })
    }
}

fn calls(world: &World) -> u64 {
    let ends: u64 = world.hosts.values().map(|host| host.server.population().calls).sum();
    assert_eq!(ends, world.hosts.values().map(|host| host.relay.status(world.now).callers).sum::<u64>());
    ends / 2
}

/// The parties that have video reserved.
fn cameras(world: &World) -> usize {
    world
        .hosts
        .values()
        .flat_map(|host| host.relay.legs(world.now))
        .filter(|leg| leg.video_kbps.is_some())
        .count()
}

fn far_call(link_mbps: f64) -> (World, Conversation) {
    let mut world = World::new(link_mbps, Rules::default());
    let call = Conversation::open(&mut world, [LONDON, NEW_YORK], 1).unwrap();
    (world, call)
}

#[test]
fn a_call_takes_the_overlays_shorter_way_and_loses_nothing_while_its_video_is_admitted() {
    let (mut world, mut call) = far_call(100.0);
    call.talk(&mut world, &[AUDIO, VIDEO], 3);
    for fate in call.fates(&mut world, [AUDIO, VIDEO]) {
        assert!(fate.lost == 0 && (35..40).contains(&fate.fastest_ms));
    }
}

#[test]
fn a_call_stays_usable_through_the_death_of_any_other_relay_and_through_a_cut() {
    let second = |relay| RelayId { index: 1, ..relay };
    for victim in [PARIS, second(PARIS), second(LONDON), second(NEW_YORK)].map(Some).into_iter().chain([None])
    {
        let (mut world, mut call) = far_call(100.0);
        call.talk(&mut world, &[AUDIO, VIDEO], 3);
        match victim {
            Some(relay) => drop(world.hosts.remove(&relay)),
            None => drop(world.cut.insert([PARIS.site, NEW_YORK.site])),
        }
        call.talk(&mut world, &[AUDIO, VIDEO], 3);
        for fate in call.fates(&mut world, [AUDIO, VIDEO]) {
            assert!(fate.lost <= 3 && fate.longest_gap_ms < 200, "{victim:?}");
        }
    }
}

#[test]
fn bandwidth_is_reserved_for_what_is_sent_and_given_back() {
    let (mut world, mut call) = far_call(100.0);
    call.talk(&mut world, &[AUDIO], 2);
    assert_eq!((calls(&world), cameras(&world)), (1, 0));
    call.talk(&mut world, &[AUDIO, VIDEO], 2);
    assert_eq!((calls(&world), cameras(&world)), (1, 2));
    call.talk(&mut world, &[AUDIO], 17);
    assert_eq!((calls(&world), cameras(&world)), (1, 0));
    call.talk(&mut world, &[AUDIO, VIDEO], 2);
    assert_eq!(call.fates(&mut world, [AUDIO, VIDEO]).map(|fate| fate.lost), [0, 0]);

    world.run(Span::from_secs(61));
    assert_eq!(calls(&world), 0);
    call.talk(&mut world, &[AUDIO], 2);
    assert_eq!(call.fates(&mut world, [AUDIO])[0].lost, 0);

    call.parties[0].refresh(&mut world, 0).unwrap();
    world.run(Span::from_secs(1));
    assert_eq!(calls(&world), 0);
}

/// A call whose user names have these further `terms`.
fn far_call_on(terms: &str) -> (World, Conversation) {
    let mut world = World::new(100.0, Rules::default());
    let [mut a, mut b] = [(LONDON, 1), (NEW_YORK, 2)].map(|(server, number)| {
        let user = User::new(server, number);
        allocate_from_afar(
            &mut world,
            user.clone().named(user.username.replace(':', &format!("{terms}:"))),
            0,
        )
    });
    a.bind(&mut world, CHANNEL, b.relayed).unwrap();
    b.bind(&mut world, CHANNEL, a.relayed).unwrap();
    (world, Conversation { parties: [a, b], sent: Vec::new() })
}

/// The rates are 1.0, 1.9 and 3.2 Mbit/s, and then 0.5.
#[test]
fn the_reservation_follows_the_video_up_to_the_limit_in_the_user_name() {
    for (terms, first, limit) in [("", 1_500, 5_000), ("v3500", 3_500, 3_500)] {
        let (mut world, mut call) = far_call_on(terms);
        let steps = [(10, 2), (5, 2), (3, 2), (20, 32)].map(|(every_ms, seconds)| {
            call.talk(&mut world, &[AUDIO, Flow { every_ms, ..VIDEO }], seconds);
            let now = world.now;
            world.host(LONDON).relay.legs(now).next().unwrap().video_kbps.0
        });
        assert!(
            matches!(steps, [_, 2_000..=5_000, 3_300..=5_000, 700..=800])
                && steps[0] == first
                && steps[2] <= limit,
            "{steps:?}"
        );
        assert_eq!(call.fates(&mut world, [AUDIO, VIDEO]).map(|fate| fate.lost), [0, 0]);
    }
}

#[test]
fn a_client_that_sends_too_much_video_keeps_all_its_audio() {
    let (mut world, mut call) = far_call_on("v1500");
    call.talk(&mut world, &[AUDIO, Flow { every_ms: 2, ..VIDEO }], 4);
    let [audio, video] = call.fates(&mut world, [AUDIO, VIDEO]);
    // Of 2,000, 4.6 s of the class and of best-effort packets, which includes their bursts, carry 900 beside the audio.
    assert!(audio.lost == 0 && (1_050..1_150).contains(&video.lost));
}

#[test]
fn when_capacity_is_short_video_and_then_calls_are_refused_and_the_admitted_lose_nothing() {
    let (mut world, mut first) = far_call(3.0);
    let mut second = Conversation::open(&mut world, [LONDON, NEW_YORK], 2).unwrap();
    // Video has no reservation for its first two round trips, and these links have no free capacity.
    first.talk(&mut world, &[AUDIO, VIDEO], 1);
    let [audio, video] = first.fates(&mut world, [AUDIO, VIDEO]);
    assert!(audio.lost == 0 && video.lost <= 21 && video.lossy_for_ms < 200);
    first.talk(&mut world, &[AUDIO, VIDEO], 2);
    second.talk(&mut world, &[AUDIO, VIDEO], 3);
    let [audio, video] = second.fates(&mut world, [AUDIO, VIDEO]);
    assert!(audio.lost == 0 && video.lost > 380);

    let refusal = (3..40).find_map(|number| Conversation::open(&mut world, [LONDON, NEW_YORK], number).err());
    assert_eq!(refusal, Some(508));
    first.talk(&mut world, &[AUDIO, VIDEO], 2);
    assert_eq!(first.fates(&mut world, [AUDIO, VIDEO]).map(|fate| fate.lost), [0, 0]);
}

#[test]
fn a_burst_of_audio_is_not_taken_for_video_that_was_refused() {
    let (mut world, mut call) = far_call(1.0);
    call.talk(&mut world, &[AUDIO], 2);
    // As if a stall of a second had held them up.
    let mut packet = [0; AUDIO.bytes];
    (packet[0], packet[11]) = (0x80, AUDIO.ssrc);
    (0..50).for_each(|_| call.parties[0].send_on_channel(&mut world, &packet));
    world.run(Span::from_millis(500));
    call.parties.iter().for_each(|party| drop(party.collect(&mut world)));
    call.sent.clear();
    call.talk(&mut world, &[AUDIO], 3);
    assert_eq!(call.fates(&mut world, [AUDIO])[0].lost, 0);
}

#[test]
fn video_in_small_packets_is_still_video() {
    let (mut world, mut call) = far_call(100.0);
    let small = Flow { bytes: 600, ..VIDEO };
    call.talk(&mut world, &[AUDIO, small], 3);
    call.fates(&mut world, [AUDIO]);
    call.talk(&mut world, &[AUDIO, small], 2);
    assert_eq!(cameras(&world), 2);
    assert_eq!(call.fates(&mut world, [AUDIO, small]).map(|fate| fate.lost), [0, 0]);
}

#[test]
#[should_panic(expected = "media flows again within a second")]
fn known_issue_a_call_outlives_its_own_server() {
    let (mut world, mut call) = far_call(100.0);
    call.talk(&mut world, &[AUDIO], 2);
    assert_eq!(call.fates(&mut world, [AUDIO])[0].lost, 0);
    world.hosts.remove(&LONDON);
    world.run(Span::from_secs(1));
    call.parties[1].send_on_channel(&mut world, &[0x80; AUDIO.bytes]);
    world.run(Span::from_secs(1));
    assert!(!call.parties[0].collect(&mut world).is_empty(), "media flows again within a second");
}

#[test]
fn a_peer_that_never_names_the_sender_hears_it_once_it_permits_the_address() {
    for servers in [[LONDON, NEW_YORK], [NEW_YORK, LONDON], [LONDON, LONDON]] {
        let mut world = World::new(100.0, Rules::default());
        let [mut a, mut b] = [0, 1].map(|side| User::allocated(&mut world, servers[side], side as u8));
        a.permit(&mut world, SocketAddr::new(b.relayed.ip(), 0)).unwrap();
        a.send(&mut world, b.relayed, b"too early");
        assert_eq!(b.collect(&mut world), []);

        b.permit(&mut world, SocketAddr::new(a.relayed.ip(), 0)).unwrap();
        world.arrive(a.relayed, b.relayed, b"forged".into());
        a.send(&mut world, b.relayed, &[7; 3_000]);
        let heard: Vec<_> =
            b.collect(&mut world).into_iter().map(|packet| (packet.peer, packet.payload)).collect();
        assert_eq!(heard, [(Some(a.relayed), vec![7; 3_000])]);
    }
}

#[test]
fn parties_that_name_each_other_meet_although_their_sites_cannot_talk_directly() {
    let mut world = World::new(100.0, Rules::default());
    world.cut.insert([LONDON.site, NEW_YORK.site]);
    world.run(Span::from_secs(5));
    let mut call = Conversation::open(&mut world, [LONDON, NEW_YORK], 1).unwrap();
    call.talk(&mut world, &[AUDIO, VIDEO], 2);
    assert_eq!(call.fates(&mut world, [AUDIO, VIDEO]).map(|fate| fate.lost), [0, 0]);
}

#[test]
fn a_client_that_goes_on_sending_does_not_reach_the_ports_next_owner() {
    let mut world = World::new(100.0, Rules { ports: (50_000, 50_000), ..Rules::default() });
    let mut call = Conversation::open(&mut world, [LONDON, NEW_YORK], 1).unwrap();
    call.talk(&mut world, &[AUDIO], 1);
    call.parties[1].refresh(&mut world, 0).unwrap();
    let mut heir = User::new(NEW_YORK, 9);
    assert_eq!(heir.allocate(&mut world, &[]), Err(508), "the port is resting");

    call.talk(&mut world, &[AUDIO], 11);
    heir.allocate(&mut world, &[]).unwrap();
    let [ghost, _] = call.parties.clone();
    heir.permit(&mut world, SocketAddr::new(ghost.relayed.ip(), 0)).unwrap();
    call.talk(&mut world, &[AUDIO], 25);
    assert_eq!(heir.collect(&mut world), []);

    heir.permit(&mut world, ghost.relayed).unwrap();
    call.talk(&mut world, &[AUDIO], 2);
    assert!(!heir.collect(&mut world).is_empty(), "it has now asked for this very peer");
}

/// The allocation ends before the sender names it, as when a caller cancels. Its port is taken again soon, or late.
#[test]
fn nor_does_one_that_never_met_the_ports_last_owner() {
    for (rest, seconds) in [(0, 11), (8, 1)] {
        let mut world = World::new(100.0, Rules { ports: (50_000, 50_000), ..Rules::default() });
        let [mut a, mut b] = [(LONDON, 1), (NEW_YORK, 2)].map(|(at, n)| User::allocated(&mut world, at, n));
        b.refresh(&mut world, 0).unwrap();
        world.run(Span::from_secs(rest));
        a.bind(&mut world, CHANNEL, b.relayed).unwrap();
        let ghost = a.relayed;
        let mut call = Conversation { parties: [a, b], sent: Vec::new() };
        call.talk(&mut world, &[AUDIO], seconds);

        let mut heir = User::allocated(&mut world, NEW_YORK, 9);
        heir.permit(&mut world, SocketAddr::new(ghost.ip(), 0)).unwrap();
        call.talk(&mut world, &[AUDIO], 25);
        assert_eq!(heir.collect(&mut world).len(), 0);

        heir.permit(&mut world, ghost).unwrap();
        call.talk(&mut world, &[AUDIO], 2);
        assert!(!heir.collect(&mut world).is_empty(), "it has now asked for this very peer");
    }
}

#[test]
fn a_later_hello_still_reaches_the_allocation_that_was_named() {
    let mut world = World::new(100.0, Rules::default());
    let [mut a, mut b] = [(LONDON, 1), (NEW_YORK, 2)].map(|(at, n)| User::allocated(&mut world, at, n));
    world.cut.insert([LONDON.site, NEW_YORK.site]);
    a.bind(&mut world, CHANNEL, b.relayed).unwrap();
    b.permit(&mut world, SocketAddr::new(a.relayed.ip(), 0)).unwrap();
    world.cut.clear();
    let mut call = Conversation { parties: [a, b], sent: Vec::new() };
    call.talk(&mut world, &[AUDIO], 15);
    assert!(call.parties[1].collect(&mut world).len() > 100);
}

/// How many of a second's packets from `a` reach the address of `b`, which sends nothing.
fn reaching(world: &mut World, [a, b]: &[User; 2]) -> usize {
    for _ in 0..50 {
        a.send_on_channel(world, b"for the first call");
        world.run(Span::from_millis(20));
    }
    b.collect(world).len()
}

/// The newcomer is another user, or the same one in another call. Two agents may also share a socket, as in a browser.
#[test]
fn an_address_at_which_another_client_allocates_is_sent_nothing_until_its_owner_is_heard() {
    for name in ["eve", "ada"] {
        let (mut world, Conversation { mut parties, .. }) = far_call(100.0);
        let mut newcomer = parties[1].clone();
        newcomer.username = newcomer.username.replace("ada", name);
        newcomer.password = password(SHARED_SECRET, &newcomer.username);
        assert_eq!(reaching(&mut world, &parties), 50);

        assert_eq!(newcomer.allocate(&mut world, &[]), Err(437));
        assert_eq!(reaching(&mut world, &parties), 0);
        parties[1].refresh(&mut world, 600).unwrap();
        assert_eq!(reaching(&mut world, &parties), 50);

        assert_eq!(newcomer.allocate(&mut world, &[]), Err(437));
        parties[1].send_on_channel(&mut world, b"still here");
        assert_eq!(reaching(&mut world, &parties), 50);

        newcomer.password = "a guess".into();
        assert_eq!(newcomer.allocate(&mut world, &[]), Err(401));
        assert_eq!(reaching(&mut world, &parties), 50, "a stranger silences nobody");
    }
}

#[test]
fn a_refresh_with_a_renewed_credential_silences_no_listener() {
    let (mut world, Conversation { parties, .. }) = far_call(100.0);
    let mut renewed = parties[1].clone();
    renewed.username.insert(0, '1');
    renewed.password = password(SHARED_SECRET, &renewed.username);
    assert_eq!(renewed.refresh(&mut world, 600), Err(441));
    assert_eq!(reaching(&mut world, &parties), 50);
}

/// How many of so many `packets` from A reach B, a client of ICE that answers challenges after a `delay`, or never.
fn reaching_ice(world: &mut World, [a, b]: &[User; 2], packets: usize, delay: Option<u64>) -> usize {
    let (mut count, mut echoes) = (0, std::collections::VecDeque::new());
    for _ in 0..packets {
        a.send_on_channel(world, b"\x17for the first call");
        world.run(Span::from_millis(20));
        for (_, message) in world.inboxes.remove(&b.client.address).unwrap_or_default() {
            let echo = |ms| (world.now + Span::from_millis(ms), [&[1, 0x11, 0, 0], &message[8..24]].concat());
            match message[4] {
                0 => echoes.extend(delay.map(echo)),
                _ => count += 1,
            }
        }
        while let Some((_, echo)) = echoes.pop_front_if(|(due, _)| *due <= world.now) {
            b.send_on_channel(world, &echo);
        }
    }
    count
}

/// A call in which B has checked its peer, sent it data, and answered a challenge.
fn call_to_ice() -> (World, [User; 2]) {
    let (mut world, Conversation { parties, .. }) = far_call(100.0);
    parties[1].send_on_channel(&mut world, &[&[0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42][..], &[0; 12]].concat());
    parties[1].send_on_channel(&mut world, &[23; 40]);
    reaching_ice(&mut world, &parties, 50, Some(0));
    (world, parties)
}

#[test]
fn a_client_of_ice_that_stops_answering_is_sent_nothing_until_it_is_back() {
    let (mut world, parties) = call_to_ice();
    for _ in 0..3 {
        assert_eq!(reaching_ice(&mut world, &parties, 200, Some(0)), 200, "it may only listen");
        assert!(reaching_ice(&mut world, &parties, 500, None) <= 40, "a newcomer is sent another's call");
        assert!(reaching_ice(&mut world, &parties, 50, Some(0)) >= 38);
    }
}

#[test]
fn nor_is_it_sent_anything_from_a_peer_outside_the_fleet() {
    let (mut world, mut parties) = call_to_ice();
    let peer = ([198, 51, 100, 7], 9).into();
    parties[1].permit(&mut world, peer).unwrap();
    for (echo_delay, is_sent) in [(Some(0), true), (None, false)] {
        reaching_ice(&mut world, &parties, 50, echo_delay);
        world.arrive(peer, parties[1].relayed, b"direct".into());
        assert_eq!(parties[1].collect(&mut world).iter().any(|it| it.peer == Some(peer)), is_sent);
    }
}

#[test]
fn a_listener_whose_ice_agent_has_stopped_is_not_silenced_for_good() {
    let (mut world, parties) = call_to_ice();
    for _ in 0..2 {
        reaching_ice(&mut world, &parties, 50, None);
        parties[1].send_on_channel(&mut world, &[23; 40]);
    }
    assert_eq!(reaching_ice(&mut world, &parties, 200, None), 200);
}

#[test]
fn a_client_of_ice_is_heard_soon_after_a_queue_on_its_downlink_has_drained() {
    let (mut world, [a, b]) = call_to_ice();
    let mut echoes = std::collections::VecDeque::new();
    for n in 0..500 {
        if n == 450 {
            world.inboxes.remove(&a.client.address);
        }
        b.send_on_channel(&mut world, &[23; 40]);
        world.run(Span::from_millis(20));
        let due = world.now + Span::from_millis(if n < 420 { 500 } else { 0 });
        for (_, challenge) in world.inboxes.remove(&b.client.address).unwrap_or_default() {
            echoes.extend(challenge.get(8..24).map(|id| (due, [&[1, 0x11, 0, 0], id].concat())));
        }
        while let Some((_, echo)) = echoes.pop_front_if(|(due, _)| *due <= world.now) {
            b.send_on_channel(&mut world, &echo);
        }
    }
    assert!(a.collect(&mut world).len() >= 50);
}

/// Its audio stops. A report comes a second later, and another once it has answered a challenge.
#[test]
fn a_report_that_is_first_in_a_stalled_uplink_is_not_delivered_late() {
    let (mut world, parties) = call_to_ice();
    for sequence in 0..50 {
        parties[1].send_on_channel(&mut world, &numbered(sequence));
        world.run(Span::from_millis(20));
    }
    parties[0].collect(&mut world);
    for number in [1, 2] {
        parties[1].send_on_channel(&mut world, &[0x81, 201, 0, 1, 0, 0, 0, number]);
        reaching_ice(&mut world, &parties, 50, Some(0));
    }
    let reports = parties[0].collect(&mut world).into_iter().filter(|it| it.payload[1] == 201);
    assert_eq!(reports.map(|it| it.payload[7]).collect::<Vec<_>>(), [2]);
}

/// The server sees just what it would of a client without ICE that only listens.
#[test]
#[should_panic(expected = "sent another's call")]
fn known_issue_an_address_is_sent_its_call_until_a_newcomer_shows_a_credential() {
    let (mut world, Conversation { parties, .. }) = far_call(100.0);
    world.run(Span::from_secs(3));
    assert!(reaching(&mut world, &parties) == 0, "a silent newcomer would be sent another's call");
}

/// The server sees just what it would of a client without ICE that only listens, so this bounds a limit.
#[test]
fn the_address_of_a_client_without_ice_is_sent_its_call_only_until_its_channel_ends() {
    let (mut world, Conversation { mut parties, .. }) = far_call(100.0);
    for _ in 0..20 {
        assert_eq!(reaching(&mut world, &parties), 50, "it may only listen");
        world.run(Span::from_secs(29));
        parties[0].refresh(&mut world, 600).unwrap();
        let peer = parties[1].relayed;
        parties[0].bind(&mut world, CHANNEL, peer).unwrap();
    }
    assert!(reaching(&mut world, &parties) == 0, "a silent newcomer would be sent another's call");
}

#[test]
fn servers_meet_while_the_fleet_secret_is_half_replaced() {
    let mut world = World::new(100.0, Rules::default());
    for (id, host) in &mut world.hosts {
        let secrets = &mut host.settings.fleet_secrets;
        secrets.insert(usize::from(id.site == LONDON.site), Secret([100; 32]));
        host.relay.set_fleet_secrets(secrets.clone());
        host.server.follow(host.settings.clone());
    }
    let mut call = Conversation::open(&mut world, [LONDON, NEW_YORK], 1).unwrap();
    call.talk(&mut world, &[AUDIO], 1);
    assert_eq!(call.fates(&mut world, [AUDIO])[0].lost, 0);
}

/// An allocation can't move, so its relay carries it for as long as the process runs.
#[test]
fn a_call_loses_nothing_while_the_servers_own_relay_drains() {
    let (mut world, mut call) = far_call(100.0);
    call.talk(&mut world, &[AUDIO, VIDEO], 2);
    let now = world.now;
    world.host(LONDON).relay.drain(now);
    call.talk(&mut world, &[AUDIO, VIDEO], 5);
    assert!(world.host(LONDON).relay.is_drained());
    assert_eq!(call.fates(&mut world, [AUDIO, VIDEO]).map(|fate| fate.lost), [0, 0]);
}

/// A worker that finds a backlog stamps what it reads next with an earlier time than what it has just read.
#[test]
fn packets_that_wait_for_a_call_expire_whatever_the_order_of_their_stamps() {
    let story = std::thread::spawn(|| {
        let mut world = World::new(100.0, Rules::default());
        let [a, mut b] = Conversation::open(&mut world, [LONDON, LONDON], 1).unwrap().parties;
        b.refresh(&mut world, 0).unwrap();
        world.run(Span::from_millis(50));

        let (now, host) = (world.now, world.host(LONDON));
        for sent_at in [now, now - Span::from_millis(5)] {
            let message = [&CHANNEL.to_be_bytes()[..], &[0, 4], b"data"].concat();
            host.server.handle_client(now, sent_at, a.client, &message, &mut host.wires);
        }
        world.run(Span::from_secs(1));
        assert_eq!(world.host(LONDON).server.counters().unadmitted, 2);
    });
    let began = std::time::Instant::now();
    while !story.is_finished() {
        assert!(began.elapsed().as_secs() < 20, "the server is in an endless loop");
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    story.join().unwrap();
}

/// An allocation whose client answers the server's challenge after this RTT.
pub fn far_user(world: &mut World, server: RelayId, number: u8, last_mile_ms: u64) -> User {
    allocate_from_afar(world, User::new(server, number), last_mile_ms)
}

pub fn allocate_from_afar(world: &mut World, mut user: User, last_mile_ms: u64) -> User {
    let request = user.write(MessageClass::Request, ALLOCATE, &[], &[]);
    assert_eq!(user.exchange(world, &request), Err(401));
    world.run(Span::from_millis(last_mile_ms));
    user.allocate(world, &[]).unwrap();
    user
}

fn user_with_deadline(server: RelayId, number: u8, deadline_ms: u64) -> User {
    let user = User::new(server, number);
    let username = user.username.replace(':', &format!("+{deadline_ms}:"));
    User::named(user, username)
}

/// The overlay takes 36 ms, and the first client's RTT is 600.
#[test]
fn a_user_name_can_ask_for_the_deadline_that_a_satellite_needs() {
    let outcomes = [[400, 400], [800, 400], [800, 800]].map(|[own, far]| {
        let mut world = World::new(100.0, Rules::default());
        let mut a = allocate_from_afar(&mut world, user_with_deadline(LONDON, 1, own), 600);
        let mut b = allocate_from_afar(&mut world, user_with_deadline(NEW_YORK, 2, far), 0);
        let request =
            a.write(MessageClass::Request, turn_types::message::CREATE_PERMISSION, &[], &[b.relayed]);
        b.bind(&mut world, CHANNEL, a.relayed).unwrap();
        assert_eq!(a.exchange(&mut world, &request), Err(438));
        world.run(Span::from_millis(600));
        let answer = a.bind(&mut world, CHANNEL, b.relayed).map_err(|code| (code, a.phrase[..8].to_owned()));
        for (user, waited_ms) in [(&a, 0), (&b, 0), (&a, 140), (&b, 140), (&a, 170), (&b, 170)] {
            let (now, message) = (world.now, [&CHANNEL.to_be_bytes()[..], &[0, 4, 0x80, 0, 0, 0]].concat());
            let Host { server, wires, .. } = world.host(user.server);
            server.handle_client(now, now - Span::from_millis(waited_ms), user.client, &message, wires);
            world.run(Span::from_millis(200));
        }
        (answer, [&a, &b].map(|it| it.collect(&mut world).len()))
    });
    let refused = (Err((508, "slow: 63".into())), [0, 0]);
    assert_eq!(outcomes, [refused.clone(), refused, (Ok(()), [2, 2])]);
}

#[test]
fn a_deadline_out_of_range_is_a_bad_credential() {
    let mut world = World::lone(Rules::default());
    for deadline_ms in [399, 1_501] {
        assert_eq!(user_with_deadline(LONDON, 1, deadline_ms).allocate(&mut world, &[]), Err(401));
    }
}

#[test]
fn both_last_miles_count_in_a_packets_age() {
    let mut world = World::new(100.0, Rules::default());
    let [mut a, mut b] = [(LONDON, 1), (NEW_YORK, 2)].map(|(server, n)| far_user(&mut world, server, n, 60));
    a.bind(&mut world, CHANNEL, b.relayed).unwrap();
    b.bind(&mut world, CHANNEL, a.relayed).unwrap();
    // The overlay takes 36 ms, and each last mile may take 60.
    let heard = [220, 260].map(|waited| {
        let (now, message) = (world.now, [&CHANNEL.to_be_bytes()[..], &[0, 4, 0x80, 0, 0, 0]].concat());
        let Host { server, wires, .. } = world.host(LONDON);
        server.handle_client(now, now - Span::from_millis(waited), a.client, &message, wires);
        world.run(Span::from_millis(100));
        b.collect(&mut world).len()
    });
    assert_eq!(heard, [1, 0]);
}

/// The client's first answer takes 500 ms. That may be its last mile, or a retransmission.
#[test]
fn a_long_last_mile_counts_in_full_for_a_client_without_ice() {
    let heard = [20, 300, 500].map(|last_mile_ms| {
        let mut world = World::new(100.0, Rules::default());
        let [mut a, mut b] =
            [(LONDON, 1, 500), (NEW_YORK, 2, 0)].map(|it| far_user(&mut world, it.0, it.1, it.2));
        let request =
            a.write(MessageClass::Request, turn_types::message::CREATE_PERMISSION, &[], &[b.relayed]);
        b.bind(&mut world, CHANNEL, a.relayed).unwrap();
        _ = a.exchange(&mut world, &request);
        world.run(Span::from_millis(last_mile_ms));
        let answer = a.bind(&mut world, CHANNEL, b.relayed);
        // The second packets have waited for 100 ms.
        for (user, waited_ms) in [(&a, 0), (&b, 0), (&a, 100), (&b, 100)] {
            let (now, message) = (world.now, [&CHANNEL.to_be_bytes()[..], &[0, 4, 0x80, 0, 0, 0]].concat());
            let Host { server, wires, .. } = world.host(user.server);
            server.handle_client(now, now - Span::from_millis(waited_ms), user.client, &message, wires);
            world.run(Span::from_millis(200));
        }
        (answer, [&a, &b].map(|it| it.collect(&mut world).len()))
    });
    assert_eq!(heard, [(Ok(()), [2, 2]), (Ok(()), [1, 1]), (Err(508), [0, 0])]);
}

/// The overlay takes 36 ms. Both clients answer each new nonce after their last miles' RTTs, and ask twice at once.
#[test]
fn a_call_over_long_last_miles_is_heard_or_else_refused() {
    for (last_miles_ms, is_in_time) in
        [([150, 150], true), ([20, 300], true), ([190, 190], false), ([250, 150], false), ([0, 380], false)]
    {
        let mut world = World::new(100.0, Rules::default());
        let mut users = [(LONDON, 0), (NEW_YORK, 1)]
            .map(|(server, n)| far_user(&mut world, server, n as u8 + 1, last_miles_ms[n]));
        let answers = [0, 1].map(|n| {
            let (peer, user) = (users[1 - n].relayed, &mut users[n]);
            if last_miles_ms[n] > 200 {
                let method = turn_types::message::CREATE_PERMISSION;
                for request in [(); 2].map(|()| user.write(MessageClass::Request, method, &[], &[peer])) {
                    assert_eq!(user.exchange(&mut world, &request), Err(438));
                }
                world.run(Span::from_millis(last_miles_ms[n]));
            }
            user.bind(&mut world, CHANNEL, peer)
        });
        users.iter().for_each(|it| it.send_on_channel(&mut world, &[0x80, 0, 0, 0]));
        let heard = users.each_ref().map(|it| it.collect(&mut world).len());
        let outcome = (answers.contains(&Err(508)), heard);
        assert_eq!(outcome, (!is_in_time, [usize::from(is_in_time); 2]), "{last_miles_ms:?}");
    }
}

/// How many packets are delivered of each run, which has so many packets that arrive at such an interval. Their
/// timestamps are always so many `ticks` apart.
fn heard_of<const N: usize>(ticks: u32, runs: [(u16, u64); N]) -> [usize; N] {
    heard_of_type(111, ticks, runs)
}

/// The same for any payload type.
fn heard_of_type<const N: usize>(kind: u8, ticks: u32, runs: [(u16, u64); N]) -> [usize; N] {
    heard_from(without_ice, kind, ticks, runs)
}

/// What A's agent does before a packet, in a call with B.
type Agent = fn(&mut World, &User, &User, u16);

fn without_ice(_: &mut World, _: &User, _: &User, _: u16) {}

/// It ignores challenges, and answers its peer's checks. Its peer checks it twice at the start, and reports ever after.
fn as_pion(world: &mut World, a: &User, b: &User, sequence: u16) {
    let check = [&[0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42][..], &[sequence as u8; 12]].concat();
    b.send_on_channel(world, if sequence < 3 { &check } else { &[0x81, 201, 0, 1, 0, 0, 0, 2] });
    for (_, message) in world.inboxes.remove(&a.client.address).unwrap_or_default() {
        message.get(8..24).into_iter().for_each(|id| a.send_on_channel(world, &[&[1, 1, 0, 0], id].concat()));
    }
}

/// Waits for a packet. No answer overtakes those that a stop of the uplink has held.
fn pass_time(world: &mut World, agent: Agent, [a, b]: [&User; 2], sequence: u16, interval_ms: u64) {
    world.run(Span::from_millis(interval_ms));
    if (1..1_000).contains(&interval_ms) {
        agent(world, a, b, sequence);
    }
}

/// As [`heard_of_type`], for any `agent`.
fn heard_from<const N: usize>(agent: Agent, kind: u8, ticks: u32, runs: [(u16, u64); N]) -> [usize; N] {
    let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
    let mut sequence = 0_u16;
    for (run, (packets, interval_ms)) in runs.into_iter().enumerate() {
        for _ in 0..packets {
            pass_time(&mut world, agent, [&a, &b], sequence, interval_ms);
            sequence += 1;
            let timestamp = (u32::from(sequence) * ticks).to_be_bytes();
            let parts = [&[0x80, kind][..], &sequence.to_be_bytes(), &timestamp, &[1; 60], &[run as u8]];
            a.send_on_channel(&mut world, &parts.concat());
        }
    }
    world.run(Span::from_millis(100));
    let mut heard = b.collect(&mut world);
    heard.retain(|it| it.payload[0] == 0x80);
    std::array::from_fn(|run| heard.iter().filter(|it| it.payload.last() == Some(&(run as u8))).count())
}

#[test]
fn what_was_held_up_in_a_clients_uplink_is_not_delivered_late() {
    // The uplink stops for a second, and then passes on what it has held: at once, or at twice its pace.
    let [before, first, late, _, timely, after] =
        heard_of(960, [(19, 20), (1, 1_020), (31, 0), (3, 0), (16, 0), (50, 20)]);
    assert_eq!([before, first, late, timely, after], [19, 0, 0, 16, 50]);
    let [_, first, late, _, timely] = heard_of(960, [(19, 20), (1, 1_020), (63, 10), (7, 10), (30, 10)]);
    assert_eq!([first, late, timely], [0, 0, 30]);
}

#[test]
fn nor_is_it_if_the_client_sends_g711() {
    let [before, first, late, _, timely, after] =
        heard_of_type(0, 160, [(19, 20), (1, 1_020), (31, 0), (3, 0), (16, 0), (50, 20)]);
    assert_eq!([before, first, late, timely, after], [19, 0, 0, 16, 50]);
    assert_eq!(heard_of_type(8, 160, [(19, 20), (200, 22), (10, 22)])[2], 0);
    assert_eq!(heard_of_type(0, 160, [(19, 20), (1, 1_020), (4, 20), (50, 20)])[3], 0);
    assert_eq!(heard_from(as_pion, 0, 160, [(19, 20), (1, 1_020), (4, 20), (50, 20)])[3], 50);
}

#[test]
fn nor_is_it_with_a_codec_of_another_rate() {
    for ticks in [160, 240, 320, 480, 640] {
        let [before, first, late, _, timely, after] =
            heard_of(ticks, [(19, 20), (1, 1_020), (31, 0), (3, 0), (16, 0), (50, 20)]);
        assert_eq!([before, first, late, timely, after], [19, 0, 0, 16, 50], "{ticks}");
        assert_eq!(heard_of(ticks, [(19, 20), (200, 22), (10, 22)])[2], 0, "{ticks}");
    }
}

/// Jitter makes one packet come at the pace of Opus, or a queue that drains makes many come at that of a higher rate.
#[test]
fn audio_that_was_once_taken_for_another_rate_is_still_heard() {
    assert_eq!(heard_of(480, [(50, 30), (1, 50), (1, 10), (200, 30)])[3], 200);
    assert_eq!(heard_of(960, [(3, 30), (1, 40), (1, 20), (150, 30), (200, 30)])[4], 200);
    assert_eq!(heard_of(320, [(40, 10), (50, 20), (200, 20)])[2], 200);
}

/// It comes at two thirds of its pace for a second and a half, as audio of 32 kHz would.
#[test]
fn opus_is_not_taken_for_another_rate_because_its_queue_grows() {
    assert_eq!(heard_of(960, [(3, 20), (50, 30), (20, 20)])[2], 0);
}

/// A key is pressed after a silence (RFC 4733). Its packet has another type, but the clock of the audio.
#[test]
fn a_telephones_key_is_heard_after_a_silence() {
    let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
    for (sequence, (kind, frames)) in (0_u16..).zip([(0, 1); 20].into_iter().chain([(101, 50)])) {
        world.run(Span::from_millis(20) * frames);
        let timestamp = ((u32::from(sequence) + frames as u32) * 160).to_be_bytes();
        let packet = [&[0x80, kind][..], &sequence.to_be_bytes(), &timestamp, &[1; 60]].concat();
        a.send_on_channel(&mut world, &packet);
    }
    world.run(Span::from_millis(100));
    assert_eq!(b.collect(&mut world).len(), 21);
}

/// A queue grows to 600 ms and stands. A key is pressed for 100 ms, in five packets with one timestamp. Then the queue drains, and another is pressed.
#[test]
fn a_telephones_key_does_not_hide_a_queue() {
    for (kind, ticks) in [(0, 160), (96, 320), (111, 960)] {
        let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
        let runs = [(50, 20), (300, 22), (5, 20), (50, 20), (60, 10), (20, 20), (40, 20), (50, 20)];
        let mut frames = 0_u16..;
        for (run, (count, interval)) in (0..).zip(runs) {
            let first = frames.start;
            for frame in frames.by_ref().take(count) {
                world.run(Span::from_millis(interval));
                let (kind, stamped) = if [2, 6].contains(&run) { (101, first) } else { (kind, frame) };
                let timestamp = (u32::from(stamped) * ticks).to_be_bytes();
                let parts = [&[0x80, kind][..], &frame.to_be_bytes(), &timestamp, &[1; 60], &[run]];
                a.send_on_channel(&mut world, &parts.concat());
            }
        }
        let heard = b.collect(&mut world);
        let of = |run| heard.iter().filter(|it| it.payload.last() == Some(&run)).count();
        assert_eq!([2, 3].map(of), [0, 0], "type {kind} was delivered late");
        assert_eq!([0, 5, 6, 7].map(of), [50, 20, 40, 50], "type {kind}");
    }
}

/// As above, but a second key follows the first at once, or the audio goes on between a key's packets.
#[test]
fn nor_do_two_keys_or_a_key_amid_the_audio() {
    for ((kind, ticks), is_amid) in
        [(0, 160), (96, 320), (111, 960)].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
        let runs =
            [(50, 20), (300, 22), (5, 20), (5, 20), (50, 20), (60, 10), (20, 20), (5, 20), (5, 20), (50, 20)];
        let (mut frames, mut sequences) = (0_u16.., 0_u16..);
        for (run, (count, interval)) in (0..).zip(runs) {
            let (first, is_key) = (frames.start, [2, 3, 7, 8].contains(&run));
            for frame in frames.by_ref().take(count) {
                world.run(Span::from_millis(interval));
                let packets = [(!is_key || is_amid).then_some((kind, frame)), is_key.then_some((101, first))];
                for ((kind, stamped), sequence) in packets.into_iter().flatten().zip(&mut sequences) {
                    let timestamp = (u32::from(stamped) * ticks).to_be_bytes();
                    let parts = [&[0x80, kind][..], &sequence.to_be_bytes(), &timestamp, &[1; 60], &[run]];
                    a.send_on_channel(&mut world, &parts.concat());
                }
            }
        }
        let heard = b.collect(&mut world);
        let of = |run| heard.iter().filter(|it| it.payload.last() == Some(&run)).count();
        assert_eq!([2, 3, 4].map(of), [0; 3], "type {kind} was delivered late: {is_amid}");
        let keys = if is_amid { 10 } else { 5 };
        assert_eq!([0, 6, 7, 8, 9].map(of), [50, 20, keys, keys, 50], "type {kind}: {is_amid}");
    }
}

/// A gateway that changes its source can set its timestamps back. After that the queue stays empty, grows, or drains.
#[test]
fn timestamps_that_go_back_neither_hide_a_queue_nor_cost_a_packet() {
    let heard = |(kind, ticks): (u8, u32), runs: [(u16, u64); 4]| {
        let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
        let mut sequences = 0_u16..;
        for (run, (count, interval)) in (0..).zip(runs) {
            for sequence in sequences.by_ref().take(count.into()) {
                world.run(Span::from_millis(interval));
                let timestamp =
                    (u32::from(sequence) * ticks + if run < 2 { 48_000 } else { 0 }).to_be_bytes();
                let parts = [&[0x80, kind][..], &sequence.to_be_bytes(), &timestamp, &[1; 60], &[run]];
                a.send_on_channel(&mut world, &parts.concat());
            }
        }
        world.run(Span::from_millis(100));
        b.collect(&mut world).iter().filter(|it| it.payload.last() == Some(&3)).count()
    };
    let [empty, grows, drains] = [
        [(50, 20), (1, 20), (1, 20), (350, 20)],
        [(150, 20), (1, 20), (30, 40), (15, 20)],
        [(50, 20), (300, 22), (60, 10), (50, 20)],
    ];
    let counts =
        [(0, 160), (96, 320), (111, 960)].map(|it| [empty, grows, drains].map(|runs| heard(it, runs)));
    assert_eq!(counts, [[350, 0, 50]; 3]);
}

/// A gateway without ICE changes its source every two seconds, which takes 100 ms.
#[test]
fn short_gaps_at_steps_ahead_do_not_add_up() {
    let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
    for sequence in 0..1_000 {
        world.run(Span::from_millis(if sequence % 100 == 0 { 120 } else { 20 }));
        let packet = [&numbered(sequence)[..4], &numbered(sequence + sequence / 100 * 500)[4..]].concat();
        a.send_on_channel(&mut world, &packet);
    }
    assert_eq!(b.collect(&mut world).len(), 1_000);
}

/// The client has used another pair for eleven minutes. Soon after it is back, its queue grows.
#[test]
fn numbers_that_have_wrapped_elsewhere_do_not_hide_a_queue() {
    let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
    let mut sent = 0_u32..;
    for (run, (count, interval)) in (0..).zip([(50, 20), (150, 20), (30, 40), (15, 20)]) {
        for n in sent.by_ref().take(count).map(|n| n + if run > 0 { 33_600 } else { 0 }) {
            world.run(Span::from_millis(interval));
            let parts = [&[0x80, 111][..], &n.to_be_bytes()[2..], &(n * 960).to_be_bytes(), &[1; 60], &[run]];
            a.send_on_channel(&mut world, &parts.concat());
        }
    }
    world.run(Span::from_millis(100));
    let heard = b.collect(&mut world);
    assert_eq!([1, 3].map(|run| heard.iter().filter(|it| it.payload.last() == Some(&run)).count()), [150, 0]);
}

/// No audio comes between the keys, and their timestamps are a multiple of 960 apart, like those of Opus.
#[test]
fn every_key_of_a_number_that_is_dialled_evenly_is_heard() {
    for (kind, ticks) in [(0, 160), (96, 320), (111, 960)] {
        let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
        let keys = (1..=6).flat_map(|key| (0..5).map(move |repeat| (101, key * 48 + repeat, key * 48)));
        let mut last = 0;
        for (sequence, (kind, frame, stamped)) in (0_u16..).zip((0..48).map(|it| (kind, it, it)).chain(keys))
        {
            world.run(Span::from_millis(20) * (frame - std::mem::replace(&mut last, frame)));
            let timestamp = (stamped as u32 * ticks).to_be_bytes();
            let packet = [&[0x80, kind][..], &sequence.to_be_bytes(), &timestamp, &[1; 60]].concat();
            a.send_on_channel(&mut world, &packet);
        }
        world.run(Span::from_millis(100));
        assert_eq!(b.collect(&mut world).len(), 78, "type {kind}");
    }
}

/// The uplink stops for a second, before any rate has a vote, or while that of Opus has its head start.
#[test]
fn a_client_without_ice_that_is_held_up_before_its_rate_is_known_is_not_delivered_late() {
    for (ticks, pace, held) in [(160, 20, 20), (320, 20, 20), (640, 20, 20), (960, 30, 15), (960, 60, 7)] {
        let rest = 1_000 / pace as u16 - held;
        let [before, first, late, _, _, after] = heard_of(
            ticks,
            [(5, pace), (1, 1_000 + pace), (held, 0), (rest, 0), (900 / pace as u16, pace), (100, pace)],
        );
        let stays_behind = [(5, pace), (1, 1_000 + pace), (held, 0), (120, pace)];
        assert_eq!(heard_of(ticks, stays_behind), [5, 0, 0, 0], "{ticks} in {pace} ms");
        assert_eq!([before, first, late, after], [5, 0, 0, 100], "{ticks} in {pace} ms");
    }
}

/// Its first two packets come a second apart.
#[test]
fn a_client_without_ice_that_is_held_up_before_it_has_kept_any_pace_is_not_delivered_late() {
    for ticks in [160, 320, 441, 640, 882, 960, 1_024] {
        let [before, first, late, _, _, after] =
            heard_of(ticks, [(1, 20), (1, 1_020), (20, 0), (30, 0), (45, 20), (100, 20)]);
        assert_eq!(heard_of(ticks, [(1, 20), (1, 1_020), (20, 0), (120, 20)]), [1, 0, 0, 0], "{ticks}");
        assert_eq!([before, first, late, after], [1, 0, 0, 100], "{ticks}");
    }
}

#[test]
fn such_a_client_is_heard_within_twenty_packets_of_its_backlog() {
    for ticks in [160, 320, 441, 640, 882, 960, 1_024] {
        let [.., after] = heard_of(ticks, [(1, 20), (1, 1_020), (50, 0), (20, 20), (100, 20)]);
        assert_eq!(after, 100, "packets that were in time were dropped: {ticks}");
    }
}

/// No codec has these rates: 10, 14, 20, 28 and 38 kHz.
#[test]
fn nor_is_one_whose_rate_is_none_of_the_usual() {
    for ticks in [200, 280, 400, 560, 760] {
        let [before, first, late, _, after] =
            heard_of(ticks, [(100, 20), (1, 1_020), (31, 0), (19, 0), (100, 20)]);
        assert_eq!(heard_of(ticks, [(100, 20), (1, 1_020), (31, 0), (120, 20)]), [100, 0, 0, 0], "{ticks}");
        assert_eq!([before, first, late, after], [100, 0, 0, 100], "{ticks}");
    }
}

/// Real-time text counts 1 kHz (RFC 4103), and a test's packets may come at any pace.
#[test]
fn a_sparse_stream_of_an_unknown_rate_loses_one_packet_at_most() {
    for (ticks, interval_ms) in [(300, 300), (1_000, 1_000), (2_000, 2_000), (160, 500), (1, 1_000)] {
        assert_eq!(heard_of(ticks, [(1, 20), (1, interval_ms), (20, interval_ms)])[2], 20, "{ticks}");
    }
}

/// The queue grows to 400 ms in audio of 44.1, 22.05 and 11.025 kHz. With no queue, all of a minute is heard.
#[test]
fn a_standing_queue_counts_at_the_rate_of_a_compact_disc() {
    for (ticks, pace) in [(882, 20), (441, 20), (441, 40)] {
        let slow = pace + pace / 20;
        assert_eq!(heard_of(ticks, [(50, pace), (400, slow), (10, pace)])[2], 0, "{ticks} in {pace} ms");
        assert_eq!(heard_of(ticks, [(3_000, pace)]), [3_000], "{ticks} in {pace} ms");
    }
}

/// Packets of 320 ticks come 20 ms apart. They are 16 kHz on time, or as here 32 kHz in a queue that grows by 10 ms with each.
#[test]
#[should_panic(expected = "a packet was delivered late")]
fn known_issue_a_client_without_ice_has_a_rare_codec_and_a_queue_from_the_start() {
    assert!(heard_of(320, [(50, 20), (10, 20)])[1] == 0, "a packet was delivered late");
}

/// This bounds that limit: a queue counts as far as it grows any faster.
#[test]
fn a_queue_that_grows_from_the_start_of_a_rare_codec_is_hidden_only_while_it_keeps_the_pace_of_another_rate()
{
    assert!(heard_of(320, [(100, 20), (200, 22), (10, 20)])[2] == 0, "a packet was delivered late");
}

/// The same for video with no audio, of 25 frames a second with `pieces` packets in each. A run counts packets.
fn seen_of<const N: usize>(pieces: u16, runs: [(u16, u64); N]) -> [usize; N] {
    seen_from(without_ice, pieces, runs)
}

fn seen_from<const N: usize>(agent: Agent, pieces: u16, runs: [(u16, u64); N]) -> [usize; N] {
    let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
    let mut sequences = 0_u16..;
    for (run, (packets, interval_ms)) in (0..).zip(runs) {
        for sequence in sequences.by_ref().take(packets.into()) {
            pass_time(&mut world, agent, [&a, &b], sequence, interval_ms);
            let timestamp = (u32::from(sequence / pieces) * 3_600).to_be_bytes();
            let parts = [&[0x80, 96][..], &sequence.to_be_bytes(), &timestamp, &[1; 720], &[run]];
            a.send_on_channel(&mut world, &parts.concat());
        }
    }
    let mut heard = b.collect(&mut world);
    heard.retain(|it| it.payload[0] == 0x80);
    std::array::from_fn(|run| heard.iter().filter(|it| it.payload.last() == Some(&(run as u8))).count())
}

/// The uplink stops for a second, between two frames or within one. It then passes on all at once, or at twice its pace.
#[test]
fn video_that_was_held_up_in_the_uplink_of_a_client_without_ice_is_not_delivered_late() {
    for before in [100, 101] {
        let [heard, first, late, _, timely] =
            seen_of(2, [(before, 20), (1, 1_020), (29, 0), (20, 0), (50, 20)]);
        assert_eq!([heard, first, late, timely], [before.into(), 0, 0, 50]);
        let [_, first, late, _, timely] =
            seen_of(2, [(before, 20), (1, 1_020), (59, 10), (12, 10), (30, 10)]);
        assert_eq!([first, late, timely], [0, 0, 30]);
    }
}

/// Every third frame is sent ahead of the two before it. The uplink stops for a second, at each place in that group.
#[test]
fn nor_is_video_with_b_frames() {
    for first_held in 50..53_u16 {
        let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
        let (began, sent_at) = (world.now, |n: u16| Span::from_millis(40) * u64::from(n));
        for n in 0..100_u16 {
            let due =
                began + sent_at(if (first_held..first_held + 25).contains(&n) { first_held + 25 } else { n });
            world.run(due - world.now);
            let frame = u32::from(n) + if n.is_multiple_of(3) { 3 } else { 0 };
            let parts = [&[0x80, 96][..], &n.to_be_bytes(), &(frame * 3_600).to_be_bytes(), &[1; 720]];
            a.send_on_channel(&mut world, &parts.concat());
        }
        let heard = b.collect(&mut world);
        let oldest = heard.iter().map(|it| it.at - (began + sent_at(it.payload[3].into()))).max();
        assert!(heard.len() > 75 && oldest < Some(wire::LIFETIME), "{} heard, {oldest:?}", heard.len());
    }
}

/// A pacer takes 600 ms over each frame, or the timestamps stand still for a second.
#[test]
fn video_of_such_a_client_is_not_dropped_for_its_own_pace() {
    assert_eq!(seen_of(30, [(150, 20)]), [150]);
    assert_eq!(seen_from(as_pion, 2, [(100, 20), (1, 1_020), (6, 20), (50, 20)])[3], 50);
}

/// The uplink stops for a second. Its packets are as small as those of speech, and count 90 kHz.
#[test]
fn nor_is_video_that_is_as_thin_as_speech() {
    assert_eq!(
        heard_of(1_800, [(100, 20), (1, 1_020), (30, 0), (20, 0), (50, 20)]).map(|it| it.min(1)),
        [1, 0, 0, 1, 1]
    );
}

/// The uplink holds a packet for a second. It shows no sending time, so it might as well have been sent then.
#[test]
#[should_panic(expected = "a packet was delivered late")]
fn known_issue_a_packet_that_is_not_rtp_is_held_up() {
    let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
    world.run(Span::from_secs(1));
    a.send_on_channel(&mut world, b"sent a second ago");
    assert!(b.collect(&mut world).is_empty(), "a packet was delivered late");
}

/// Without ICE it shows no sending time, so a wait on the uplink is unseen. This bounds that limit: all else counts.
#[test]
fn a_packet_that_is_not_rtp_is_dated_by_its_clients_first_round_trip_and_its_wait_at_the_server() {
    let mut world = World::new(100.0, Rules::default());
    let [mut a, mut b] =
        [(LONDON, 1, 150), (NEW_YORK, 2, 0)].map(|it| far_user(&mut world, it.0, it.1, it.2));
    a.bind(&mut world, CHANNEL, b.relayed).unwrap();
    b.bind(&mut world, CHANNEL, a.relayed).unwrap();
    let heard = [180, 220].map(|waited| {
        let (now, message) = (world.now, [&CHANNEL.to_be_bytes()[..], &[0, 4], b"text"].concat());
        let Host { server, wires, .. } = world.host(LONDON);
        server.handle_client(now, now - Span::from_millis(waited), a.client, &message, wires);
        b.collect(&mut world).len()
    });
    assert_eq!(heard, [1, 0]);
}

#[test]
fn a_packet_that_was_overtaken_in_a_clients_uplink_is_not_delivered_late() {
    let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
    for sequence in (1..20).chain(21..50).chain(51..55).chain([20, 50]).chain(55..60_u16) {
        world.run(Span::from_millis(20));
        let timestamp = (u32::from(sequence) * 960).to_be_bytes();
        a.send_on_channel(
            &mut world,
            &[&[0x80, 111][..], &sequence.to_be_bytes(), &timestamp, &[1; 60]].concat(),
        );
    }
    world.run(Span::from_millis(100));
    let heard: Vec<_> = b.collect(&mut world).iter().map(|it| it.payload[3]).collect();
    assert_eq!((heard.len(), heard.contains(&20)), (58, false));
}

/// The sender's uplink makes a copy of its last packet.
#[test]
fn a_copy_from_a_clients_uplink_is_dropped() {
    let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
    for sequence in (1..=20).chain([20_u16]) {
        world.run(Span::from_millis(20));
        let timestamp = (u32::from(sequence) * 960).to_be_bytes();
        a.send_on_channel(
            &mut world,
            &[&[0x80, 111][..], &sequence.to_be_bytes(), &timestamp, &[1; 60]].concat(),
        );
    }
    world.run(Span::from_millis(100));
    let heard: Vec<_> = b.collect(&mut world).iter().map(|it| it.payload[3]).collect();
    assert!((1..=20).all(|sequence| heard.contains(&sequence)));
    assert_eq!(heard.len(), 20, "each packet comes once");
}

fn numbered(sequence: u16) -> Vec<u8> {
    [&[0x80, 111][..], &sequence.to_be_bytes(), &(u32::from(sequence) * 960).to_be_bytes(), &[1; 60]].concat()
}

/// The packets that are heard of those that are sent, 20 ms apart. At each 0 the receiver sends RTCP instead.
fn heard_between_reports(steps: impl IntoIterator<Item = u16>) -> Vec<u16> {
    let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
    for step in steps {
        match step {
            0 => b.send_on_channel(&mut world, &[0x81, 201, 0, 1, 0, 0, 0, 2]),
            sequence => a.send_on_channel(&mut world, &numbered(sequence)),
        }
        world.run(Span::from_millis(20));
    }
    world.run(Span::from_millis(100));
    b.collect(&mut world).iter().map(|it| u16::from_be_bytes([it.payload[2], it.payload[3]])).collect()
}

#[test]
fn so_is_a_copy_that_others_have_overtaken() {
    assert_eq!(heard_between_reports([0, 1, 2, 2, 3, 4, 2, 3, 5, 1]), [1, 2, 3, 4, 5]);
}

/// It can't be told from a packet that is sent again because its receiver has asked.
#[test]
fn so_is_a_copy_that_follows_its_receivers_rtcp() {
    assert_eq!(heard_between_reports([0, 1, 2, 3, 4, 5, 0, 1, 6]), [1, 2, 3, 4, 5, 6]);
    assert_eq!(heard_between_reports([1, 2, 3, 4, 2, 5, 2]), [1, 2, 3, 4, 5]);
}

#[test]
fn a_packet_that_was_lost_before_the_server_may_be_sent_again() {
    assert_eq!(heard_between_reports([1, 2, 4, 5, 0, 3, 6]), [1, 2, 4, 5, 3, 6]);
}

/// A check, a handshake, a format of the client's own, and data that only looks like RTP.
#[test]
fn a_copy_of_a_data_channels_packet_is_dropped() {
    let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
    b.collect(&mut world);
    // DTLS 1.2, and 1.3.
    for header in [&[23, 0xfe, 0xfd, 0, 1, 0, 0, 0, 0, 0][..], &[0x2f, 0]] {
        for number in [1, 1, 2, 1, 3] {
            a.send_on_channel(&mut world, &[header, &[number, 0, 40], &[7; 40]].concat());
            world.run(Span::from_millis(100));
        }
        assert_eq!(b.collect(&mut world).len(), 3);
    }
}

#[test]
fn so_is_one_that_has_two_records() {
    let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
    let record = |number| [&[23, 0xfe, 0xfd, 0, 1, 0, 0, 0, 0, 0, number, 0, 40][..], &[7; 40]].concat();
    (0..2).for_each(|_| a.send_on_channel(&mut world, &[record(1), record(2)].concat()));
    assert_eq!(b.collect(&mut world).len(), 1);
}

#[test]
fn so_are_all_copies_of_srtcp_and_of_a_handshake_that_both_ends_have_finished() {
    let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
    let (hello, report) =
        (&[22, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0][..], &[0x81, 201, 0, 1, 0, 0, 0, 2][..]);
    for (user, packet) in
        [(&a, hello), (&a, report), (&a, report), (&a, report), (&a, hello), (&b, report), (&a, hello)]
    {
        user.send_on_channel(&mut world, packet);
        world.run(Span::from_millis(if packet == hello { 3_000 } else { 100 }));
    }
    assert_eq!(
        Vec::from_iter(b.collect(&mut world).into_iter().map(|it| it.payload)),
        [hello, report, hello]
    );
}

/// It has a packet every 2.5 s. Only after a handshake of DTLS is even its first known to be RTP.
#[test]
fn so_is_one_of_a_sparse_stream() {
    let heard = [&[22, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0][..], b"hello"].map(|first| {
        let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
        a.send_on_channel(&mut world, first);
        for (n, sequence) in (0..).zip([1, 2, 4, 6, 8]) {
            world.run(Span::from_millis(2_500));
            let packet = [&numbered(sequence)[..4], &numbered(n * 125)[4..]].concat();
            (0..2).for_each(|_| a.send_on_channel(&mut world, &packet));
        }
        b.collect(&mut world).len() - 1
    });
    assert_eq!(heard, [5, 6]);
}

#[test]
fn what_is_not_rtp_may_be_repeated() {
    let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
    let check = [&[0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42][..], &[0; 12]].concat();
    b.send_on_channel(&mut world, &[0x81, 201, 0, 1, 0, 0, 0, 2]);
    for packet in [&[200; 40][..], &[0x80; 40], &[22; 40], &check] {
        for _ in 0..5 {
            a.send_on_channel(&mut world, packet);
            world.run(Span::from_millis(20));
        }
    }
    world.run(Span::from_millis(100));
    assert_eq!(b.collect(&mut world).len(), 20);
}

/// An array or map of MessagePack or CBOR begins as RTP does. Here "go" and "no" are where its number would be.
#[test]
fn so_may_messages_that_differ_where_rtp_has_its_number() {
    let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
    let messages =
        [b"go", b"no", b"no", b"go", b"go"].map(|it| [b"\x92\xa2", &it[..], b"\xaaplayer-one"].concat());
    for message in &messages {
        a.send_on_channel(&mut world, message);
        world.run(Span::from_millis(20));
    }
    world.run(Span::from_millis(100));
    assert_eq!(b.collect(&mut world).into_iter().map(|it| it.payload).collect::<Vec<_>>(), messages);
}

/// SRTCP, and a format of the client's own. Then that comes to send the same frame of silence again and again.
#[test]
fn a_copy_is_dropped_in_any_format_whose_packets_have_all_differed() {
    for start in [[0x81, 201], [200, 0]] {
        let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
        for number in (0..20).chain([19, 20, 20, 21, 17, 22]).chain([99; 5]) {
            a.send_on_channel(&mut world, &[&start[..], &[number; 20]].concat());
            world.run(Span::from_millis(20));
        }
        let heard: Vec<_> = b.collect(&mut world).iter().map(|it| it.payload[2]).collect();
        assert_eq!(heard, Vec::from_iter((0..23).chain([99; 4])));
    }
}

/// Raw audio: a second of speech, and then a tone whose frames come in a cycle.
#[test]
fn packets_that_are_repeated_in_turn_pass_from_their_third_round() {
    for cycle in [2, 5, 20] {
        let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
        let mut frames = Vec::from_iter((100..150).chain((0..200).map(|it| it % cycle)));
        for &frame in &frames {
            a.send_on_channel(&mut world, &[&[200][..], &[frame; 20]].concat());
            world.run(Span::from_millis(20));
        }
        let heard: Vec<_> = b.collect(&mut world).iter().map(|it| it.payload[1]).collect();
        frames.drain(usize::from(50 + cycle)..usize::from(50 + 2 * cycle));
        assert_eq!(heard, frames);
    }
}

#[test]
fn a_copy_is_dropped_though_the_packet_before_it_was_lost() {
    assert_eq!(heard_between_reports([0, 1, 2, 4, 4, 6, 6]), [1, 2, 4, 6]);
}

#[test]
fn a_packet_that_thousands_have_overtaken_is_not_taken_for_new() {
    let heard = heard_between_reports((1..20).chain(21..4_200).chain([20]));
    assert!(heard.len() > 4_000);
    assert!(!heard.contains(&20), "a packet was delivered late");
}

#[test]
fn timestamps_that_stand_still_cost_a_client_of_ice_a_tenth_of_a_second_at_most() {
    assert_eq!(heard_from(as_pion, 111, 960, [(19, 20), (1, 1_020), (4, 20), (50, 20)])[3], 50);
    let [before, _, _, after] = heard_from(as_pion, 111, 160, [(100, 20), (1, 1_020), (4, 20), (50, 20)]);
    assert_eq!([before, after], [100, 50]);
    let [before, _, _, after] = heard_from(as_pion, 111, 1_800, [(100, 20), (1, 1_020), (4, 20), (50, 20)]);
    assert_eq!([before, after], [100, 50]);
}

/// Up to the pause's end these are the very packets of `nor_is_video_that_is_as_thin_as_speech`, but here none has waited.
#[test]
#[should_panic(expected = "a packet that was in time was dropped")]
fn known_issue_thin_video_whose_timestamps_stood_still_loses_packets() {
    let heard = heard_of(1_800, [(100, 20), (1, 1_020), (50, 20)]);
    assert!(heard == [100, 1, 50], "a packet that was in time was dropped");
}

/// A shared screen counts each frame as 40 ms, but has always sent only one a second.
#[test]
fn video_whose_timestamps_always_lag_is_not_dropped_for_good() {
    assert_eq!(seen_of(1, [(7, 1_000), (20, 1_000)])[1], 20);
}

/// The timestamps stand still for half a minute, and then keep their pace. Or the uplink stops for 8 s, or twice running.
#[test]
fn a_stop_still_counts_in_video_that_has_lagged() {
    let [_, _, heard, first, late] =
        seen_from(as_pion, 1, [(50, 40), (1, 30_000), (500, 40), (1, 1_040), (14, 0)]);
    assert_eq!([heard > 490, first + late == 0], [true; 2]);
    assert_eq!(seen_of(1, [(50, 40), (1, 8_040), (185, 0)]), [50, 0, 0]);
    assert_eq!(seen_of(1, [(50, 40), (1, 1_040), (1, 1_040), (14, 0)]), [50, 0, 0, 0]);
}

/// Its echoes stop for 4 s, while its packets go on. So they would behind a long burst on its uplink.
#[test]
fn a_client_with_a_format_of_its_own_is_not_heard_while_its_echoes_are_missing() {
    let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
    a.send_on_channel(&mut world, &[&[0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42][..], &[0; 12]].concat());
    for tick in 0..400_u16 {
        a.send_on_channel(&mut world, &[200, (tick / 50) as u8]);
        for (_, challenge) in world.inboxes.remove(&a.client.address).unwrap_or_default() {
            if !(100..300).contains(&tick) {
                a.send_on_channel(&mut world, &[&[1, 0x11, 0, 0], &challenge[8..24]].concat());
            }
        }
        world.run(Span::from_millis(20));
    }
    let heard = b.collect(&mut world);
    let counts = [1, 3, 4, 5, 7].map(|run| heard.iter().filter(|it| it.payload == [200, run]).count());
    assert_eq!(counts, [50, 0, 0, 0, 50]);
}

/// The uplink stops for a second. The first packets after that repeat the timestamp before them, or step back from it.
#[test]
fn a_packet_whose_timestamp_says_nothing_has_waited_for_the_whole_stop() {
    for frames in [[49, 49, 52], [44, 45, 46]] {
        let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
        for (sequence, frame) in (0_u16..).zip((0..50_u32).chain(frames)) {
            world.run(Span::from_millis([20, 1_020, 0][usize::from(sequence.clamp(49, 51) - 49)]));
            let parts = [&[0x80, 111][..], &sequence.to_be_bytes(), &(frame * 960).to_be_bytes(), &[1; 60]];
            a.send_on_channel(&mut world, &parts.concat());
        }
        assert_eq!(b.collect(&mut world).len(), 50, "{frames:?}");
    }
}

/// A queue grows to 600 ms and stands, on one way of a client's last mile. Its echoes are as slow in both cases.
#[test]
fn only_a_queue_on_its_downlink_keeps_packets_from_a_client_of_ice() {
    let heard = [true, false].map(|is_on_uplink| {
        let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
        a.send_on_channel(&mut world, &[&[0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42][..], &[0; 12]].concat());
        let (mut queue, mut heard) = (std::collections::VecDeque::new(), 0);
        for n in 0..750_u16 {
            let now = world.now;
            let due = now + Span::from_millis(u64::from(n.clamp(50, 200) - 50) * 4);
            b.send_on_channel(&mut world, &numbered(n));
            match is_on_uplink {
                true => queue.push_back((due, numbered(n))),
                false => a.send_on_channel(&mut world, &numbered(n)),
            }
            for (_, message) in world.inboxes.remove(&a.client.address).unwrap_or_default() {
                match message[4] {
                    0 => queue.push_back((due, [&[1, 0x11, 0, 0], &message[8..24]].concat())),
                    _ => heard += usize::from(n >= 500),
                }
            }
            while let Some((_, packet)) = queue.pop_front_if(|(due, _)| *due <= now) {
                a.send_on_channel(&mut world, &packet);
            }
            world.run(Span::from_millis(20));
        }
        heard
    });
    assert_eq!(heard, [250, 0]);
}

/// Timestamps and sequence numbers wrap, in speech with silences, and in video that pauses with its clock running.
#[test]
fn silences_and_wraps_cost_nothing() {
    let streams = [
        (0, 8_000, 60),
        (96, 16_000, 60),
        (97, 44_100, 60),
        (111, 48_000, 60),
        (98, 90_000, 60),
        (98, 90_000, 900),
    ];
    for (kind, hz, size) in streams {
        let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
        let mut timestamp = u32::MAX - hz * 3;
        let gaps = [400, 20, 400, 400, 3_000, 20, 120, 20_000]
            .into_iter()
            .flat_map(|it| [it].into_iter().chain([20; 30]));
        for (n, gap_ms) in (0_u16..).zip(gaps) {
            world.run(Span::from_millis(gap_ms));
            timestamp = timestamp.wrapping_add(hz / 100 * gap_ms as u32 / 10);
            let sequence = n.wrapping_sub(100).to_be_bytes();
            let parts = [&[0x80, kind][..], &sequence, &timestamp.to_be_bytes(), &vec![1; size]];
            a.send_on_channel(&mut world, &parts.concat());
        }
        assert_eq!(b.collect(&mut world).len(), 248, "{hz} Hz, {size} bytes");
    }
}

/// The queue grows by a tenth of each packet's length, and holds the last ten for over 400 ms.
#[test]
fn what_waited_in_a_standing_queue_on_a_clients_uplink_is_not_delivered_late() {
    assert!(heard_of(960, [(19, 20), (200, 22), (10, 22)])[2] == 0, "a packet was delivered late");
}

/// A client of ICE sends 20 ms of audio in so many `ticks`, for so many packets in each run. A run has its queue on the
/// uplink, in ms, and says whether the timestamps stood still for a second before it. Returns how many are heard of each.
fn heard_from_ice<const N: usize>(ticks: u32, runs: [(u32, u64, bool); N]) -> [usize; N] {
    heard_from_ice_as(0x80, ticks, runs)
}

/// The same for packets with any `first` byte.
fn heard_from_ice_as<const N: usize>(first: u8, ticks: u32, runs: [(u32, u64, bool); N]) -> [usize; N] {
    let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
    a.send_on_channel(&mut world, &[&[0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42][..], &[0; 12]].concat());
    let (mut queue, mut sequence) = (std::collections::VecDeque::new(), 0_u32);
    for (run, (packets, depth_ms, is_resumed)) in runs.into_iter().chain([(0, 0, true)]).enumerate() {
        let silence = if is_resumed { 1_000 } else { 0 };
        for ms in 0..silence + packets * 20 {
            let (now, due) = (world.now, world.now + Span::from_millis(depth_ms));
            if ms >= silence && ms % 20 == 0 {
                sequence += 1;
                let position = [&sequence.to_be_bytes()[2..], &(sequence * ticks).to_be_bytes()].concat();
                let parts = [&[first, 0][..], &position, &[1; 60], &now.0.to_be_bytes(), &[run as u8]];
                queue.push_back((due, parts.concat()));
            }
            for (_, challenge) in world.inboxes.remove(&a.client.address).unwrap_or_default() {
                queue.push_back((due, [&[1, 0x11, 0, 0], &challenge[8..24]].concat()));
            }
            while let Some((_, packet)) = queue.pop_front_if(|(due, _)| *due <= now) {
                a.send_on_channel(&mut world, &packet);
            }
            world.run(Span::from_millis(1));
        }
    }
    let mut heard = [0; N];
    for packet in b.collect(&mut world).into_iter().filter(|it| !it.payload.starts_with(&[0, 1])) {
        let (run, rest) = packet.payload.split_last().unwrap();
        assert_eq!(rest[0], first, "an echo was passed on");
        let sent_at = Instant(u64::from_be_bytes(*rest.last_chunk().unwrap()));
        assert!(packet.at - sent_at < wire::LIFETIME, "a packet was delivered late");
        heard[usize::from(*run)] += 1;
    }
    heard
}

#[test]
fn a_queue_still_counts_when_a_client_of_ice_moves_to_another_pair() {
    move_behind_a_queue(0);
}

#[test]
fn it_also_does_if_that_pair_has_carried_other_data() {
    move_behind_a_queue(3);
}

/// Its uplink takes a second from the third second to the ninth, and in the sixth it moves its media to another pair.
/// That has had so many `records` of DTLS at the start.
fn move_behind_a_queue(records: u32) {
    let (mut world, Conversation { parties: [mut a, b], .. }) = far_call(100.0);
    let mut other = User::allocated(&mut world, NEW_YORK, 9);
    a.bind(&mut world, CHANNEL + 1, other.relayed).unwrap();
    other.bind(&mut world, CHANNEL, a.relayed).unwrap();
    let check = [&[0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42][..], &[0; 12]].concat();
    let peers = [b.relayed, other.relayed];
    peers.into_iter().for_each(|peer| a.send(&mut world, peer, &check));
    let mut queue = std::collections::VecDeque::new();
    for n in 0..600_u32 {
        let now = world.now;
        let due = now + Span::from_secs((150..450).contains(&n).into());
        let position = [&n.to_be_bytes()[2..], &(n * 960).to_be_bytes()].concat();
        let packet = [&[0x80, 111][..], &position, &[1; 60], &now.0.to_be_bytes()].concat();
        queue.push_back((due, peers[usize::from(n >= 300)], packet));
        if n % 5 == 0 && n / 5 < records {
            queue.push_back((due, peers[1], vec![23; 60]));
        }
        for (_, challenge) in world.inboxes.remove(&a.client.address).unwrap_or_default() {
            let peer = peers[usize::from(challenge[..2] != CHANNEL.to_be_bytes())];
            queue.push_back((due, peer, [&[1, 0x11, 0, 0], &challenge[8..24]].concat()));
        }
        while let Some((_, peer, packet)) = queue.pop_front_if(|(due, ..)| *due <= now) {
            a.send(&mut world, peer, &packet);
        }
        world.run(Span::from_millis(20));
    }
    let heard = other.collect(&mut world);
    for packet in &heard[1 + records as usize..] {
        let sent_at = Instant(u64::from_be_bytes(*packet.payload.last_chunk().unwrap()));
        assert!(packet.at - sent_at < wire::LIFETIME, "a packet was delivered late");
    }
    assert!(heard.len() > 100, "it is heard again: {}", heard.len());
}

/// The uplink stops for half a second and stays that far behind, which looks just like timestamps that stood still.
#[test]
fn a_client_of_ice_is_heard_when_its_timestamps_stood_still_and_not_when_a_queue_stands() {
    for ticks in [960, 160] {
        let [before, queued, _, after, _, resumed] = heard_from_ice(
            ticks,
            [(50, 0, false), (100, 500, false), (25, 0, false), (50, 0, false), (2, 0, true), (50, 0, false)],
        );
        assert_eq!([before, queued, resumed], [50, 0, 50], "{ticks}");
        assert!(after >= 45, "{after}");
    }
}

/// It sends on a data channel, or in a format of its own. Its uplink grows slower every 8 s, and then recovers.
#[test]
fn a_standing_queue_counts_for_a_client_of_ice_that_sends_no_rtp() {
    for first in [23, 200] {
        let depths = [0, 200, 361, 500, 0, 0];
        let [before, slow, _, queued, _, after] =
            heard_from_ice_as(first, 960, depths.map(|depth_ms| (400, depth_ms, false)));
        assert_eq!([before, slow, queued, after], [400, 400, 0, 400], "{first}");
    }
}

/// Its uplink stops for half a second and stays so far behind, and then recovers. After a silence it is heard at once.
#[test]
fn a_sudden_queue_counts_for_a_client_of_ice_with_a_format_of_its_own() {
    let runs =
        [(50, 0, false), (100, 500, false), (25, 0, false), (50, 0, false), (1, 0, true), (50, 200, true)];
    let [before, queued, _, after, alone, slow] = heard_from_ice_as(200, 960, runs);
    assert_eq!([before, queued, after, alone, slow], [50, 0, 50, 1, 50]);
}

/// Its uplink falls 4 s behind at once, so no echo comes for that long.
#[test]
fn a_deep_queue_is_not_taken_for_a_client_that_has_stopped_answering() {
    assert_eq!(heard_from_ice_as(200, 960, [(50, 0, false), (500, 4_000, false)]), [50, 0]);
}

/// It sends nothing for so long that its call ends, and with it the challenges.
#[test]
fn such_a_client_is_heard_again_after_its_call_has_ended() {
    let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
    a.send_on_channel(&mut world, &[&[0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42][..], &[0; 12]].concat());
    let mut challenges = [0; 2];
    for tick in 0..7_500 {
        if [0, 7_000, 7_100, 7_200].contains(&tick) {
            a.send_on_channel(&mut world, &[200; 20]);
        }
        for (_, challenge) in world.inboxes.remove(&a.client.address).unwrap_or_default() {
            a.send_on_channel(&mut world, &[&[1, 0x11, 0, 0], &challenge[8..24]].concat());
            challenges[usize::from((6_500..7_000).contains(&tick))] += 1;
        }
        world.run(Span::from_millis(10));
    }
    assert!(matches!(challenges, [700..900, 0]), "{challenges:?}");
    assert_eq!(b.collect(&mut world).iter().filter(|it| it.payload[0] == 200).count(), 4);
}

#[test]
fn a_sudden_queue_counts_for_a_data_channel() {
    assert_eq!(heard_from_ice_as(23, 960, [(50, 0, false), (50, 500, false)]), [50, 0]);
}

/// The queue grows to 400 ms. A pacer that falls behind its encoder would send the very same.
#[test]
fn a_queue_counts_that_stands_in_the_video_of_a_client_without_ice() {
    assert!(seen_of(2, [(50, 20), (200, 22), (10, 20)])[2] == 0, "a packet was delivered late");
}

/// These are the very packets of a client whose timestamps stood still, but here they have all waited for a second.
#[test]
fn a_client_without_ice_that_stays_behind_after_a_stop_is_not_heard() {
    assert!(heard_of(960, [(19, 20), (1, 1_020), (50, 20)])[2] == 0, "a packet was delivered late");
}

/// The uplink passes a frame a second, and so falls ever further behind.
#[test]
fn an_uplink_that_is_over_five_seconds_behind_is_not_heard() {
    let [before, _, late] = seen_of(1, [(100, 40), (6, 1_000), (20, 1_000)]);
    assert_eq!(before, 100);
    assert!(late == 0, "a packet was delivered late");
}

/// The timestamps stand still for half a minute. A second after that, the uplink stops for a second.
#[test]
fn one_long_pause_does_not_hide_the_next_stop_of_an_uplink() {
    let [before, _, resumed, first, late] =
        seen_from(as_pion, 1, [(50, 40), (1, 30_000), (25, 40), (1, 1_040), (14, 0)]);
    assert!(before == 50 && resumed > 20);
    assert!(first + late == 0, "a packet was delivered late");
}

#[test]
fn a_call_that_outlives_a_long_cut_has_one_record_which_blames_the_overlay() {
    let (mut world, mut call) = far_call(100.0);
    call.talk(&mut world, &[AUDIO], 3);
    world.cut.extend([[LONDON.site, NEW_YORK.site], [PARIS.site, NEW_YORK.site]]);
    call.talk(&mut world, &[AUDIO], 12);
    world.cut.clear();
    call.talk(&mut world, &[AUDIO], 15);
    world.run(Span::from_secs(65));
    let [record] = &relay::merge(&world.stretches)[..] else { panic!("{:#?}", world.stretches) };
    assert_eq!((record.is_complete, record.is_hit, record.blame), (true, true, Some(relay::Blame::Overlay)));
    assert!((29..=33).contains(&record.seconds), "{record:#?}");
}

#[test]
fn a_call_whose_clients_give_up_during_a_short_cut_is_blamed_on_the_overlay() {
    let (mut world, mut call) = far_call(100.0);
    call.talk(&mut world, &[AUDIO], 3);
    world.cut.extend([[LONDON.site, NEW_YORK.site], [PARIS.site, NEW_YORK.site]]);
    call.talk(&mut world, &[AUDIO], 2);
    world.run(Span::from_secs(1));
    world.cut.clear();
    world.run(Span::from_secs(65));
    let [record] = &relay::merge(&world.stretches)[..] else { panic!("{:#?}", world.stretches) };
    assert_eq!((record.is_hit, record.blame), (true, Some(relay::Blame::Overlay)));
}

#[test]
fn a_record_has_both_users_and_the_round_trips() {
    let (mut world, mut call) = far_call(100.0);
    call.talk(&mut world, &[AUDIO], 3);
    world.run(Span::from_secs(70));
    let [record] = &relay::merge(&world.stretches)[..] else { panic!("{:#?}", world.stretches) };
    for (index, client) in call.parties.iter().enumerate() {
        let (party, user) = (&record.parties[index], client.username.split_once(':').unwrap().1);
        assert_eq!(party.user, Some(wire::UserId::named(user).to_string()));
        assert!((70..=76).contains(&party.round_trips.unwrap().overlay_ms), "{party:?}");
    }
    assert_eq!(world.refusals, []);
}

/// The client's RTT is 195 ms, and it talks as soon as it has permitted its peer's host.
#[test]
fn packets_that_waited_for_admission_are_not_slow_on_their_last_mile() {
    let mut world = World::new(100.0, Rules::default());
    let [mut a, mut b] =
        [(LONDON, 1, 195), (NEW_YORK, 2, 0)].map(|it| far_user(&mut world, it.0, it.1, it.2));
    a.permit(&mut world, SocketAddr::new(b.relayed.ip(), 0)).unwrap();
    b.permit(&mut world, SocketAddr::new(a.relayed.ip(), 0)).unwrap();
    for sequence in 0..150 {
        a.send(&mut world, b.relayed, &numbered(sequence));
        world.run(Span::from_millis(20));
    }
    world.run(Span::from_secs(70));
    let mut uplinks = world.stretches.iter().map(|it| it.carried.from_party.audio);
    assert_eq!(uplinks.find(|it| it.received > 140).map(|it| it.slow), Some(0));
}

#[test]
fn a_denied_user_is_recorded_as_denied() {
    let (mut world, mut call) = far_call(100.0);
    call.talk(&mut world, &[AUDIO], 3);
    let Host { server, settings, .. } = world.host(LONDON);
    let user = call.parties[0].username.split_once(':').unwrap().1;
    std::sync::Arc::make_mut(&mut settings.directory).denied.users.insert(wire::UserId::named(user));
    server.follow(settings.clone());
    world.run(Span::from_secs(65));
    let [record] = &relay::merge(&world.stretches)[..] else { panic!("{:#?}", world.stretches) };
    let denied = world.stretches.iter().filter(|it| it.ending == relay::Ending::Denied);
    assert_eq!((denied.count(), record.is_complete, record.blame, calls(&world)), (1, true, None, 0));
}

/// A client ignores challenges, as pion does, and answers its peer's checks, which come so often. Each of its packets has
/// 20 ms of audio, and arrives 21 ms after the last. Returns how many of 1,500 are heard.
fn heard_of_a_slow_stream(check_every_ms: u32, is_queued: bool) -> usize {
    let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
    let mut uplink = std::collections::VecDeque::new();
    for ms in 0..34_000_u32 {
        let (n, pace) = if is_queued { (ms / 20, 20) } else { (ms / 21, 21) };
        let (now, queue) = (world.now, Span::from_millis(if is_queued { n.into() } else { 0 }));
        if ms % pace == 0 && n < 1_500 {
            uplink.push_back((now + queue, [&numbered(n as u16)[..], &now.0.to_be_bytes()].concat()));
        }
        if ms % check_every_ms == 0 {
            let check = [&[0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42][..], &ms.to_be_bytes().repeat(3)].concat();
            b.send_on_channel(&mut world, &check);
        }
        for (_, check) in world.inboxes.remove(&a.client.address).unwrap_or_default() {
            uplink.push_back((now + queue, [&[1, 1, 0, 0], &check[8..24]].concat()));
        }
        while let Some((_, packet)) = uplink.pop_front_if(|(due, _)| *due <= now) {
            a.send_on_channel(&mut world, &packet);
        }
        world.run(Span::from_millis(1));
    }
    let mut heard = b.collect(&mut world);
    heard.retain(|it| it.payload[0] == 0x80);
    for packet in &heard {
        let sent_at = Instant(u64::from_be_bytes(*packet.payload.last_chunk().unwrap()));
        assert!(packet.at - sent_at < wire::LIFETIME, "a packet was delivered late");
    }
    heard.len()
}

#[test]
#[should_panic(expected = "a packet that was in time was dropped")]
fn known_issue_a_slow_clock_silences_a_client_that_answers_nothing() {
    assert!(heard_of_a_slow_stream(60_000, false) == 1_500, "a packet that was in time was dropped");
}

#[test]
fn its_peers_checks_tell_a_slow_clock_from_a_growing_queue() {
    assert_eq!(
        [2_000, 6_000].map(|check_every_ms| heard_of_a_slow_stream(check_every_ms, false)),
        [1_500; 2]
    );
    assert!((300..400).contains(&heard_of_a_slow_stream(2_000, true)));
}

/// The overlay takes 36 ms. A packet that is 380 ms old when it leaves would be late after a stall of its receiver's host.
#[test]
fn a_packet_is_sent_only_with_a_margin_for_its_receivers_stalls() {
    let (mut world, Conversation { parties: [a, b], .. }) = far_call(100.0);
    let heard = [320, 344].map(|waited| {
        let (now, message) = (world.now, [&CHANNEL.to_be_bytes()[..], &[0, 4, 0x80, 0, 0, 0]].concat());
        let Host { server, wires, .. } = world.host(LONDON);
        server.handle_client(now, now - Span::from_millis(waited), a.client, &message, wires);
        b.collect(&mut world).len()
    });
    assert_eq!(heard, [1, 0]);
}
