//! Stock WebRTC parties: their credentials, their addresses, their rates, and their edges' restarts.

use std::collections::VecDeque;
use std::net::SocketAddr;

use attack::{Handle, World, address, directory};
use caller::Stream;
use emulation::Signer;
use meshline_relay::{Blame, merge};
use wire::{
    CallId, Credential, IP_UDP_OVERHEAD, IceClaims, IceCredential, IceKey, LIFETIME, Outbox, Party, RelayId,
    Secret, SiteId, Span, VideoRate,
};

use crate::{ms, streams_held, three_sites};

const STRANGER: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::new(10, 200, 0, 1)), 9);

/// A call from Paris to London, whose candidates have all been checked.
pub fn call(world: &mut World, video: VideoRate) -> ([Credential; 2], [Handle; 2]) {
    let credentials = world.mint_ice(video, [1, 0]);
    let parties = credentials.each_ref().map(|it| world.browse(it));
    world.run(Span::from_secs(3));
    (credentials, parties)
}

fn ice(credential: &Credential) -> IceCredential {
    credential.ice.clone().unwrap()
}

/// What `to` is sent while `act` runs and for half a second more.
fn sent_to(world: &mut World, to: SocketAddr, act: impl FnOnce(&mut World)) -> Vec<Vec<u8>> {
    world.tap = Some(Vec::new());
    act(world);
    world.run(ms(500));
    let tap = world.tap.take().unwrap();
    tap.into_iter().filter(|(_, addressee, _)| *addressee == to).map(|(.., datagram)| datagram).collect()
}

pub fn answers(world: &mut World, edge: RelayId, ice: &IceCredential) -> usize {
    let check = Signer::new(ice, 1).check(1, false);
    sent_to(world, STRANGER, |world| world.inject(STRANGER, address(edge), &check)).len()
}

/// How many packets of audio, and of video, that were sent so far never arrive.
pub fn lost(world: &mut World, [a, b]: [Handle; 2]) -> [u64; 2] {
    let said = [a, b].map(|party| world.browser(party).said);
    assert!(said.iter().all(|said| said[0] > 0), "the call did not connect");
    [a, b].into_iter().for_each(|party| world.browser(party).is_muted = true);
    world.run(ms(400));
    [a, b].into_iter().for_each(|party| world.browser(party).is_muted = false);
    [0, 1].map(|kind| {
        said[0][kind] + said[1][kind] - world.browser(a).heard[kind] - world.browser(b).heard[kind]
    })
}

pub fn edge_of(world: &mut World, party: Handle) -> RelayId {
    let edge = world.browser(party).client.edge().unwrap();
    world.directory.relays().find(|&relay| address(relay) == edge).unwrap()
}

fn reserved(world: &mut World, credential: &Credential, party: Handle) -> u32 {
    let (edge, now) = (edge_of(world, party), world.now);
    let legs = world.relay(edge).call(now, CallId::named(&credential.call));
    legs.iter().find(|leg| leg.party == credential.party).unwrap().video_kbps.0
}

#[test]
fn a_forged_credential_or_a_mix_of_two_gets_nothing_and_is_counted() {
    let mut world = three_sites(100.0);
    let ([ours, partners], [others, _]) = [(); 2].map(|()| world.mint_ice(VideoRate::NONE, [0, 1])).into();
    let claims = IceClaims::parse(&ice(&ours).ufrag).unwrap();
    let forgeries = [
        IceKey(Secret([1; 32])).mint(&claims, &[]),
        IceCredential { ufrag: IceClaims { video_limit: VideoRate::MOST, ..claims }.ufrag(), ..ice(&ours) },
        IceCredential { ufrag: IceClaims { expires: u64::MAX, ..claims }.ufrag(), ..ice(&ours) },
        IceCredential { pwd: ice(&partners).pwd, ..ice(&ours) },
        IceCredential { pwd: ice(&others).pwd, ..ice(&ours) },
    ];
    // The first time there is no session, and the second time there is.
    for round in 1..=2 {
        assert!(forgeries.iter().all(|forgery| answers(&mut world, ours.edges[0].id, forgery) == 0));
        assert_eq!(world.total(|status| status.ice_counters.forged_checks), 5 * round);
        assert!(answers(&mut world, ours.edges[0].id, &ice(&ours)) > 0);
    }
}

#[test]
fn an_expired_credential_gets_nothing_and_is_counted() {
    let mut world = three_sites(100.0);
    let credentials = world.mint_ice(VideoRate::NONE, [0, 1]);
    world.run(Span::from_secs(62));
    let parties = credentials.each_ref().map(|it| world.browse(it));
    assert!(sent_to(&mut world, parties[0], |world| world.run(Span::from_secs(3))).is_empty());
    assert!(world.total(|status| status.ice_counters.expired_checks) > 10);
    assert_eq!(world.total(|status| status.callers + status.standbys), 0);
}

#[test]
fn a_call_older_than_its_credentials_loses_nothing_to_a_restart_of_every_relay_in_turn() {
    let mut world = three_sites(100.0);
    let (_, parties) = call(&mut world, VideoRate::NONE);
    world.run(Span::from_secs(60));
    for relay in world.directory.clone().relays().chain(world.directory.clone().relays()) {
        let now = world.now;
        world.relay(relay).drain(now);
        while !world.relay(relay).is_drained() {
            world.run(ms(50));
        }
        world.kill(address(relay));
        world.run(Span::from_secs(9));
        world.start(relay);
        world.run(Span::from_secs(8));
    }
    assert_eq!(lost(&mut world, parties), [0, 0]);
    assert!(world.total(|status| status.ice_counters.takeovers) > 0);
}

/// Its browser has forgotten every candidate by then, so the app connects again with the same credential.
#[test]
fn a_party_that_was_away_after_its_credential_had_expired_can_come_back_for_two_minutes() {
    for (away_s, is_heard) in [(25, true), (130, true), (150, false)] {
        let mut world = three_sites(100.0);
        let (credentials, [gone, other]) = call(&mut world, VideoRate::NONE);
        world.run(Span::from_secs(62));
        world.kill(gone);
        world.run(Span::from_secs(away_s));
        world.kill(other);
        let parties = credentials.each_ref().map(|it| world.browse(it));
        world.run(Span::from_secs(5));
        assert_eq!(parties.map(|it| world.browser(it).heard[0] > 0), [is_heard; 2], "after {away_s} s");
    }
}

#[test]
fn a_party_that_is_away_after_its_expiry_can_come_back_though_its_edge_has_restarted() {
    restart_the_edge_of_a_party_that_is_away(true);
}

#[test]
#[should_panic(expected = "an admitted party can come back")]
fn known_issue_a_party_that_is_away_after_its_expiry_is_forgotten_with_its_edges_disk() {
    restart_the_edge_of_a_party_that_is_away(false);
}

fn restart_the_edge_of_a_party_that_is_away(has_its_disk: bool) {
    let mut world = three_sites(100.0);
    let (credentials, [gone, other]) = call(&mut world, VideoRate::NONE);
    world.run(Span::from_secs(62));
    let edge = edge_of(&mut world, gone);
    world.kill(gone);
    world.run(Span::from_secs(25));
    world.restart(edge, has_its_disk);
    world.run(Span::from_secs(5));
    world.kill(other);
    let [party, _] = credentials.each_ref().map(|it| world.browse(it));
    world.run(Span::from_secs(5));
    assert!(world.browser(party).heard[0] > 0, "an admitted party can come back");
}

/// What the edge sends its party grows 450 ms slower, in so many `steps`. Says whether the party is heard afterwards.
fn is_heard_after_its_edge_grew_slow_towards_it(steps: u64) -> bool {
    let mut world = three_sites(100.0);
    let (_, parties) = call(&mut world, VideoRate::NONE);
    let edge = address(edge_of(&mut world, parties[0]));
    // What the edge has sent before it can know comes late.
    world.browser(parties[0]).is_judged = false;
    for step in 1..=steps {
        world.slow_paths.insert([edge, parties[0]], ms(450 * step / steps));
        world.run(Span::from_secs(1));
    }
    world.browser(parties[0]).is_judged = true;
    gap(&mut world, parties) < Span::from_secs(3)
}

#[test]
fn a_party_leaves_an_edge_that_is_suddenly_slow_only_towards_it() {
    assert!(is_heard_after_its_edge_grew_slow_towards_it(1));
}

#[test]
fn a_party_leaves_an_edge_that_gradually_grows_slow_only_towards_it() {
    assert!(is_heard_after_its_edge_grew_slow_towards_it(15), "media flows again");
}

#[test]
fn a_party_that_was_cut_off_for_long_after_its_credential_had_expired_is_answered_again() {
    let is_answered = |age_s, away_s| {
        let mut world = three_sites(100.0);
        let (credentials, [a, _]) = call(&mut world, VideoRate::NONE);
        world.run(Span::from_secs(age_s));
        let edge = edge_of(&mut world, a);
        cut_off(&mut world, a, true);
        world.run(Span::from_secs(away_s));
        answers(&mut world, edge, &ice(&credentials[0])) > 0
    };
    assert!(is_answered(0, 25) && is_answered(62, 5), "neither the absence nor the expiry alone does it");
    assert!(is_answered(62, 25), "its edge answers it again");
}

#[test]
fn a_forged_source_is_sent_no_more_than_came_from_it_and_no_media() {
    let mut world = three_sites(100.0);
    let (credentials, parties) = call(&mut world, VideoRate::NONE);
    let (edge, signer) = (address(edge_of(&mut world, parties[0])), Signer::new(&ice(&credentials[0]), 7));
    let size = |datagram: &Vec<u8>| datagram.len() + IP_UDP_OVERHEAD;
    let mut balance = 0;
    for id in 0..20 {
        let check = signer.check(id, id % 2 == 0);
        let answers = sent_to(&mut world, STRANGER, |world| world.inject(STRANGER, edge, &check));
        balance += size(&check) as i64 - answers.iter().map(size).sum::<usize>() as i64;
        assert!(balance >= 0 && !answers.is_empty() && answers.iter().all(|answer| answer[0] < 2));

        // A guess at the challenge, and what a public STUN server would answer to the real one.
        let challenge = answers.iter().find(|answer| answer[..2] == [0, 1]).unwrap();
        let guess = [&[1, 0x11, 0, 0], &challenge[4..19], &[!challenge[19]]].concat();
        let success = [&[1, 1, 0, 0], &challenge[4..20]].concat();
        let media = [0x80; 40].to_vec();
        let all = |world: &mut World| {
            [guess, success, media].iter().for_each(|it| world.inject(STRANGER, edge, it))
        };
        assert!(sent_to(&mut world, STRANGER, all).iter().all(|answer| answer.len() <= 40));
    }
    assert_eq!(lost(&mut world, parties), [0, 0]);
}

#[test]
fn a_check_in_the_name_of_another_party_or_of_a_relay_diverts_nothing() {
    let mut world = three_sites(100.0);
    let (credentials, parties) = call(&mut world, VideoRate::NONE);
    let [villain, _] = world.mint_ice(VideoRate::NONE, [1, 0]);
    let check = Signer::new(&ice(&villain), 1).check(1, false);
    let relays: Vec<_> = world.directory.relays().map(address).collect();
    for from in relays.into_iter().chain(parties) {
        credentials[0].edges.iter().for_each(|edge| world.inject(from, edge.address, &check));
    }
    world.run(Span::from_secs(3));
    assert_eq!(lost(&mut world, parties), [0, 0]);
}

#[test]
fn a_page_that_reloads_gets_its_call_back_from_a_new_address() {
    let mut world = three_sites(100.0);
    let (credentials, parties) = call(&mut world, VideoRate::NONE);
    parties.into_iter().for_each(|party| world.kill(party));
    world.run(ms(200));
    let parties = credentials.each_ref().map(|it| world.browse(it));
    world.run(ms(500));
    assert_eq!(lost(&mut world, parties), [0, 0]);
}

#[test]
fn a_call_for_which_there_is_no_capacity_fails_its_checks() {
    let mut world = World::new(directory(&[2, 2], 1.0));
    let (_, parties) = call(&mut world, VideoRate::USUAL);
    assert!(parties.iter().all(|&party| world.browser(party).is_refused));
}

#[test]
fn a_party_that_dials_again_and_again_is_admitted_once_there_is_capacity() {
    for pause_ms in [700, 1_100, 1_900] {
        let mut world = World::new(directory(&[3, 3], 3.0));
        let (_, first) = call(&mut world, VideoRate::USUAL);
        let (credentials, mut parties) = call(&mut world, VideoRate::USUAL);
        assert!(parties.iter().all(|&party| world.browser(party).is_refused));
        first.into_iter().for_each(|party| world.kill(party));
        let until = world.now + Span::from_secs(45);
        while parties.iter().any(|&party| world.browser(party).heard[0] == 0) {
            assert!(world.now < until, "still refused, with pauses of {pause_ms} ms");
            for (party, credential) in parties.iter_mut().zip(&credentials) {
                if world.browser(*party).is_refused {
                    world.kill(*party);
                    *party = world.browse(credential);
                }
            }
            world.run(ms(pause_ms));
        }
    }
}

#[test]
fn the_reservation_follows_what_is_sent_and_ends_with_the_call() {
    let mut world = three_sites(100.0);
    let (credentials, parties) = call(&mut world, VideoRate(4_000));
    let mut send = |packets, seconds| {
        world.browser(parties[0]).video_packets = packets;
        world.run(Span::from_secs(seconds));
        reserved(&mut world, &credentials[0], parties[0])
    };
    assert_eq!(send(2, 1), 4_000);
    assert!((1_400..1_600).contains(&send(2, 20)));
    assert!((2_000..2_400).contains(&send(3, 3)));
    assert_eq!(send(0, 35), 0);
    assert_eq!(send(7, 1), 4_000);
    let [audio, video] = lost(&mut world, parties);
    assert!(audio == 0 && video <= 14, "a camera that comes on loses at most two frames: {audio}, {video}");

    parties.into_iter().for_each(|party| world.kill(party));
    world.run(Span::from_secs(25));
    assert_eq!((streams_held(&world), world.total(|status| status.callers + status.standbys)), (0.0, 0));
}

#[test]
fn a_picture_that_triples_is_not_held_back_while_more_can_be_reserved() {
    let mut world = three_sites(100.0);
    let (credentials, parties) = call(&mut world, VideoRate(6_000));
    world.browser(parties[0]).video_packets = 2;
    world.run(Span::from_secs(21));
    assert!(reserved(&mut world, &credentials[0], parties[0]) < 1_600);
    world.browser(parties[0]).video_packets = 6;
    world.run(Span::from_secs(3));
    assert_eq!(world.total(|status| status.ice_counters.shaped), 0);
    assert_eq!(lost(&mut world, parties), [0, 0]);
}

#[test]
fn a_party_over_its_limit_is_delayed_before_it_loses_video_and_never_loses_audio() {
    let mut world = three_sites(100.0);
    let (credentials, parties) = call(&mut world, VideoRate(1_700));
    let usual_delay = world.browser(parties[1]).longest_delay;
    world.browser(parties[0]).video_packets = 4;
    while world.total(|status| status.ice_counters.over_rate) == 0 {
        world.run(ms(20));
    }
    assert!(world.browser(parties[1]).longest_delay > usual_delay + ms(100));

    world.browser(parties[0]).video_packets = 20;
    world.run(Span::from_secs(5));
    assert_eq!(reserved(&mut world, &credentials[0], parties[0]), 1_700);
    let [audio, video] = lost(&mut world, parties);
    assert!(audio == 0 && video > 4_000, "{audio}, {video}");
}

#[test]
fn one_credential_in_many_hands_reserves_one_stream() {
    let mut world = three_sites(100.0);
    let (credentials, _) = call(&mut world, VideoRate::USUAL);
    let held = streams_held(&world);
    for edge in credentials[1].edges.clone() {
        let clone =
            attack::with_ice(Credential { edges: vec![edge], party: Party::B, ..credentials[1].clone() });
        world.browse(&clone);
    }
    world.run(Span::from_secs(8));
    assert!(held > 0.0 && streams_held(&world) <= held, "{held} became {}", streams_held(&world));
}

#[test]
fn a_standby_that_is_itself_cut_off_takes_nothing_over() {
    let mut world = three_sites(100.0);
    let (credentials, parties) = call(&mut world, VideoRate::NONE);
    world.deafen(credentials[0].edges[1].address);
    world.run(Span::from_secs(4));
    world.wake(credentials[0].edges[1].address);
    world.run(Span::from_secs(4));
    assert_eq!(lost(&mut world, parties), [0, 0]);
}

/// It takes the edge for dead, and draws the party. No media draws that back if the other party is silent, or was drawn too.
#[test]
fn a_standby_that_goes_deaf_keeps_no_party_that_is_sent_nothing() {
    for homes in [[1, 0], [0, 0]] {
        let mut world = three_sites(100.0);
        let credentials = world.mint_ice(VideoRate::NONE, homes);
        let [talker, listener] = credentials.each_ref().map(|it| world.browse(it));
        world.run(Span::from_secs(3));
        world.browser(listener).is_muted = homes[0] != homes[1];
        world.run(Span::from_secs(1));
        let edge = edge_of(&mut world, talker);
        world.deafen(address(RelayId { index: 1 - edge.index, ..edge }));
        world.run(Span::from_secs(6));
        let gap = world.browser(listener).longest_gap;
        assert!(gap < ms(600) && edge_of(&mut world, talker) == edge, "{homes:?}: {gap:?}");
    }
}

#[test]
fn a_party_moves_although_the_other_is_silent() {
    let mut world = three_sites(100.0);
    let (credentials, parties) = call(&mut world, VideoRate::NONE);
    world.browser(parties[1]).is_muted = true;
    world.kill(credentials[0].edges[0].address);
    world.run(Span::from_secs(1));
    assert!(world.browser(parties[1]).longest_gap < ms(120), "{:?}", world.browser(parties[1]).longest_gap);
}

/// A packet of audio as the party at `from` would send it next, after it has fallen silent.
pub fn next_audio(world: &mut World, from: Handle) -> Vec<u8> {
    world.tap = Some(Vec::new());
    world.run(ms(20));
    world.browser(from).is_muted = true;
    let is_audio = |(source, _, datagram): &(_, _, Vec<u8>)| *source == from && datagram[0] >> 6 == 2;
    let mut packet = world.tap.take().unwrap().into_iter().find(is_audio).unwrap().2;
    packet[2] ^= 0x40;
    packet
}

/// The relay may be paused before it reads a packet, and again before it sends it.
#[test]
fn a_packet_is_dated_by_its_arrival_and_goes_to_the_socket_with_its_expiry() {
    for (waited, is_sent) in [(100, true), (400, false)] {
        let mut world = World::new(directory(&[1, 1], 100.0));
        let parties = world.mint_ice(VideoRate::NONE, [0, 0]).map(|it| world.browse(&it));
        world.run(Span::from_secs(3));
        let (mut packet, edge) = (next_audio(&mut world, parties[0]), edge_of(&mut world, parties[0]));
        let (now, mut out) = (world.now, Outbox::default());
        world.relay(edge).handle_waited(now, now - ms(waited), parties[0], &mut packet);
        world.relay(edge).advance(now, &mut out);
        let expires = out.with_expiry().find(|it| (it.1, it.2) == (parties[1], &packet)).map(|it| it.3);
        assert_eq!(expires.is_some(), is_sent);
        assert!(expires.is_none_or(|expires| expires < now - ms(waited) + LIFETIME));
    }
}

#[test]
fn a_packet_that_fills_a_frame_of_ethernet_comes_whole_and_once_and_a_longer_one_is_counted() {
    for (length, copies) in [(1_262, 1), (1_263, 1), (1_500, 1), (1_501, 0)] {
        let mut world = three_sites(100.0);
        let (_, parties) = call(&mut world, VideoRate::USUAL);
        let (mut packet, edge) = (next_audio(&mut world, parties[0]), edge_of(&mut world, parties[0]));
        packet.resize(length, 7);
        world.browser(parties[1]).is_judged = false;
        let sent = sent_to(&mut world, parties[1], |world| {
            (0..2).for_each(|_| world.inject(parties[0], address(edge), &packet))
        });
        let long: Vec<_> = sent.into_iter().filter(|it| it.len() > 1_250).collect();
        assert_eq!(long, vec![packet; copies]);
        assert_eq!(world.total(|status| status.ice_counters.too_large), 2 - 2 * copies as u64);
    }
}

/// A page may have reloaded meanwhile, and a packet of its earlier handshake would end the new one.
#[test]
fn a_handshake_that_waited_through_a_pause_is_not_passed_on() {
    for (waited, is_sent) in [(500, true), (1_500, false)] {
        let mut world = World::new(directory(&[1, 1], 100.0));
        let parties = world.mint_ice(VideoRate::NONE, [0, 0]).map(|it| world.browse(&it));
        world.run(Span::from_secs(3));
        let (mut packet, edge) = ([22; 100], edge_of(&mut world, parties[0]));
        let (now, mut out) = (world.now, Outbox::default());
        world.relay(edge).handle_waited(now, now - ms(waited), parties[0], &mut packet);
        world.relay(edge).advance(now, &mut out);
        assert_eq!(out.iter().any(|sent| sent == (parties[1], &packet[..])), is_sent);
    }
}

fn media_sent_to(world: &mut World, to: Handle) -> usize {
    sent_to(world, to, |_| {}).iter().filter(|datagram| datagram[0] >> 6 == 2).count()
}

/// A NAT may give the address to a party of another call, whose checks go to other relays.
#[test]
fn media_stops_going_to_an_address_that_has_fallen_silent_until_the_party_is_back() {
    let mut world = three_sites(100.0);
    let (_, parties) = call(&mut world, VideoRate::NONE);
    world.pause(parties[0]);
    world.run(ms(900));
    assert_eq!(media_sent_to(&mut world, parties[0]), 0, "media went to an address that may be another's");
    world.wake(parties[0]);
    assert!(media_sent_to(&mut world, parties[0]) > 20);
}

/// The newcomer answers challenges, as any party does, so the address never falls silent.
#[test]
fn media_stops_going_to_an_address_that_another_call_has_taken() {
    let mut world = three_sites(100.0);
    let (credentials, parties) = call(&mut world, VideoRate::NONE);
    let [newcomer, _] = world.mint_ice(VideoRate::NONE, [1, 0]);
    let check = Signer::new(&ice(&newcomer), 1).check(1, false);
    let mut audio = next_audio(&mut world, parties[0]);
    audio[8] ^= 1;
    world.kill(parties[0]);
    for round in 0..6 {
        for edge in &credentials[0].edges {
            audio[9] = audio[9].wrapping_add(1);
            [&check, &audio].iter().for_each(|it| world.inject(parties[0], edge.address, it));
        }
        let sent = media_sent_to(&mut world, parties[0]);
        assert!(round == 0 || sent == 0, "{sent} packets went to another call's party");
    }
}

/// For `span`, another call's party has the address of one that has left. It checks other relays, but it echoes any
/// challenge. Returns how many packets of media it gets.
pub fn media_for_a_newcomer(world: &mut World, address: Handle, span: Span) -> usize {
    let (end, mut count) = (world.now + span, 0);
    while world.now < end {
        world.tap = Some(Vec::new());
        world.run(ms(5));
        for (from, _, datagram) in world.tap.take().unwrap().into_iter().filter(|it| it.1 == address) {
            count += usize::from(datagram[0] >> 6 == 2);
            if datagram[..2] == [0, 1] {
                world.inject(address, from, &[&[1, 0x11, 0, 0], &datagram[4..20]].concat());
            }
        }
    }
    count
}

/// The edge's pleas, its draining or its death make a successor bid, and the newcomer echoes.
#[test]
fn no_successor_sends_media_to_an_address_that_its_party_has_left() {
    let pleading: fn(&mut World, RelayId) = |_, _| {};
    let draining: fn(&mut World, RelayId) = |world, edge| {
        let now = world.now;
        world.relay(edge).drain(now);
    };
    let dying: fn(&mut World, RelayId) = |world, edge| world.kill(address(edge));
    let cases = [
        (1_000, pleading, 0),
        (2_000, pleading, 0),
        (4_000, draining, 0),
        (4_000, dying, 0),
        (0, dying, 1_000),
    ];
    let sent = cases.map(|(before, act, after)| {
        [false, true].map(|is_other_silent_at_first| {
            let mut world = three_sites(100.0);
            let (_, parties) = call(&mut world, VideoRate::NONE);
            let edge = edge_of(&mut world, parties[0]);
            world.browser(parties[1]).is_muted = is_other_silent_at_first;
            world.kill(parties[0]);
            world.run(ms(before));
            act(&mut world, edge);
            world.run(ms(after));
            world.browser(parties[1]).is_muted = false;
            media_for_a_newcomer(&mut world, parties[0], Span::from_secs(4))
        })
    });
    assert_eq!(sent, [[0; 2]; 5], "packets went to another call's party");
}

/// A NAT gives a party a new port, from which it goes on sending but makes no check. Half a second later its edge dies.
/// If it `leaves` then, another call's party gets that port. Gives the packets of media that come there in the next second.
/// A NAT that `filters` lets in nothing from a relay to which that port has not sent.
fn media_after_a_move_and_a_failure(leaves: bool, filters: bool) -> usize {
    let mut world = three_sites(100.0);
    let (_, parties) = call(&mut world, VideoRate::NONE);
    let (edge, mut audio) = (address(edge_of(&mut world, parties[0])), next_audio(&mut world, parties[0]));
    let (moved, mut to, mut count) = (SocketAddr::new(parties[0].ip(), 6_000), edge, 0);
    let first = u16::from_be_bytes([audio[2] ^ 0x40, audio[3]]);
    world.kill(parties[0]);
    for tick in 1..75 {
        world.tap = Some(Vec::new());
        if tick == 25 {
            assert!(std::mem::take(&mut count) > 0, "the edge did not follow");
            world.kill(edge);
        }
        audio[2..4].copy_from_slice(&first.wrapping_add(tick).to_be_bytes());
        if tick < 25 || !leaves {
            world.inject(moved, to, &audio);
        }
        world.run(ms(20));
        let arrives = |it: &(Handle, Handle, _)| it.1 == moved && (it.0 == edge || !filters);
        for (from, _, datagram) in world.tap.take().unwrap().into_iter().filter(arrives) {
            count += usize::from(datagram[0] >> 6 == 2);
            match datagram[..2] {
                [0, 1] => world.inject(moved, from, &[&[1, 0x11, 0, 0], &datagram[4..20]].concat()),
                _ => to = from,
            }
        }
    }
    count
}

#[test]
fn a_standby_finds_a_party_that_has_not_checked_it_since_its_address_changed() {
    let heard = media_after_a_move_and_a_failure(false, false);
    assert!(heard > 25, "{heard}");
    assert_eq!(media_after_a_move_and_a_failure(true, false), 0, "packets went to another call's party");
}

#[test]
#[should_panic(expected = "media flows again within a second")]
fn known_issue_no_standby_reaches_a_new_address_behind_a_nat_that_filters() {
    assert!(media_after_a_move_and_a_failure(false, true) > 0, "media flows again within a second");
}

/// The party has another address for half a second, is back for as long, and makes no check. Then its edge dies.
#[test]
fn a_standby_finds_a_party_that_has_moved_back() {
    let mut world = three_sites(100.0);
    let (_, [party, _]) = call(&mut world, VideoRate::NONE);
    let (edge, mut audio) = (address(edge_of(&mut world, party)), next_audio(&mut world, party));
    let (first, mut to, mut heard) = (u16::from_be_bytes([audio[2] ^ 0x40, audio[3]]), edge, 0);
    world.kill(party);
    for tick in 1..100 {
        let here = if tick < 25 { SocketAddr::new(party.ip(), 6_000) } else { party };
        world.tap = Some(Vec::new());
        if tick == 50 {
            world.kill(edge);
        }
        audio[2..4].copy_from_slice(&first.wrapping_add(tick).to_be_bytes());
        world.inject(here, to, &audio);
        world.run(ms(20));
        for (from, _, datagram) in world.tap.take().unwrap().into_iter().filter(|it| it.1 == here) {
            heard += usize::from(from != edge && datagram[0] >> 6 == 2);
            match datagram[..2] {
                [0, 1] => world.inject(here, from, &[&[1, 0x11, 0, 0], &datagram[4..20]].concat()),
                _ => to = from,
            }
        }
    }
    assert!(heard > 25, "media flows again within a second: {heard}");
}

/// The party has a new port for so many `ticks` of 20 ms. Then another call's party has it, checks the first one's standby,
/// and sends there once it is answered. Then the edge dies. Gives the packets that cross between the calls, each way.
/// The newcomer's echo of the challenge that its check draws may be lost.
fn crossed_after_a_short_move(ticks: u16, loses_echo: bool) -> [usize; 2] {
    let mut world = three_sites(100.0);
    let ([credential, _], [party, other]) = call(&mut world, VideoRate::NONE);
    let [edge, standby] = [0, 1].map(|rank| credential.edges[rank].address);
    let signer = Signer::new(&ice(&world.mint_ice(VideoRate::NONE, [1, 0])[0]), 1);
    let (moved, mut audio) = (SocketAddr::new(party.ip(), 6_000), next_audio(&mut world, party));
    let (first, mut is_answered) = (u16::from_be_bytes([audio[2] ^ 0x40, audio[3]]), false);
    let (mut crossed, mut echoes) = ([0; 2], VecDeque::new());
    world.browser(other).is_judged = false;
    world.kill(party);
    for tick in 1..100 {
        world.tap = Some(Vec::new());
        audio[2..4].copy_from_slice(&first.wrapping_add(tick).to_be_bytes());
        if tick == ticks + 15 {
            world.kill(edge);
        }
        if tick <= ticks {
            world.inject(moved, edge, &audio);
        } else if is_answered {
            world.inject(moved, standby, &[&audio[..8], &[7; 32]].concat());
        } else {
            world.inject(moved, standby, &signer.check(tick.into(), false));
        }
        world.run(ms(20));
        for (from, to, datagram) in world.tap.take().unwrap() {
            crossed[0] += usize::from(to == moved && from != edge && datagram[0] >> 6 == 2);
            crossed[1] += usize::from(to == other && datagram.ends_with(&[7; 32]));
            if to == moved && datagram[..2] == [1, 1] {
                is_answered = true;
                echoes.pop_back_if(|_| loses_echo);
            }
            if to == moved && datagram[..2] == [0, 1] {
                echoes.push_back((tick + 3, from, [&[1, 0x11, 0, 0], &datagram[4..20]].concat()));
            }
        }
        while let Some((_, to, echo)) = echoes.pop_front_if(|it| it.0 <= tick) {
            world.inject(moved, to, &echo);
        }
    }
    crossed
}

#[test]
fn news_of_a_move_gives_a_party_no_address_that_another_call_has_just_taken() {
    for loses_echo in [false, true] {
        let crossed: Vec<_> = (1..30).map(|ticks| crossed_after_a_short_move(ticks, loses_echo)).collect();
        assert!(crossed.iter().all(|&it| it == [0; 2]), "packets crossed between calls: {crossed:?}");
    }
}

/// Its call began in London, and Paris has filled up since. The other party is silent, but for one packet that has waited.
#[test]
fn one_late_packet_does_not_send_a_party_to_a_home_that_is_full() {
    let (mut fleet, home) = (directory(&[1, 1, 1], 100.0), attack::relay(1, 0));
    fleet.sites.get_mut(&home.site).unwrap().relays.get_mut(&0).unwrap().rate = wire::Rate::from_mbps(2.0);
    let mut world = World::new(fleet);
    let parties = world.mint_ice(VideoRate::NONE, [1, 0]).map(|it| world.browse(&it));
    world.sever(parties[0], address(home), true);
    world.run(Span::from_secs(3));
    while {
        let [caller, _] = world.call(VideoRate::NONE, [1, 1]);
        world.phone(caller).placement.is_some()
    } {}
    world.sever(parties[0], address(home), false);
    world.run(Span::from_secs(6));
    let (away, far_edge) = (edge_of(&mut world, parties[0]), edge_of(&mut world, parties[1]));
    assert_ne!(away, home);
    let mut packet = next_audio(&mut world, parties[1]);
    for waited in (300..400).step_by(10) {
        world.run(ms(100));
        let now = world.now;
        packet[3] = packet[3].wrapping_add(1);
        world.relay(far_edge).handle_waited(now, now - ms(waited), parties[1], &mut packet.clone());
        world.run(ms(400));
        assert_eq!(edge_of(&mut world, parties[0]), away, "after a wait of {waited} ms");
        world.browser(parties[1]).is_muted = false;
        world.run(ms(200));
        world.browser(parties[1]).is_muted = true;
    }
}

/// The address never falls silent, so only the want of checks shows that the party has gone.
#[test]
fn echoes_alone_do_not_keep_media_going_to_an_address() {
    let mut world = three_sites(100.0);
    let (_, parties) = call(&mut world, VideoRate::NONE);
    world.kill(parties[0]);
    media_for_a_newcomer(&mut world, parties[0], Span::from_secs(20));
    assert_eq!(media_for_a_newcomer(&mut world, parties[0], Span::from_secs(5)), 0);
}

#[test]
fn a_silent_party_is_moved_too_when_its_own_path_fails() {
    for count in [1, 2] {
        let mut world = three_sites(100.0);
        let (credentials, parties) = call(&mut world, VideoRate::NONE);
        world.browser(parties[0]).is_muted = true;
        world.run(Span::from_secs(2));
        credentials[0].edges[..count].iter().for_each(|edge| world.sever(parties[0], edge.address, true));
        world.run(Span::from_secs(4));
        let gap = world.browser(parties[0]).longest_gap;
        assert!(gap < Span::from_secs(1), "{count}: {gap:?}");
    }
}

#[test]
fn a_party_is_moved_however_quickly_its_edge_restarts() {
    let gaps = [1, 2].map(|relays| {
        [0, 30, 100, 350].map(|down_ms| {
            let mut world = World::new(directory(&[relays, relays], 100.0));
            let (_, parties) = call(&mut world, VideoRate::NONE);
            let edge = edge_of(&mut world, parties[0]);
            world.kill(address(edge));
            world.run(ms(down_ms));
            world.start(edge);
            gap(&mut world, parties)
        })
    });
    assert!(gaps.as_flattened().iter().all(|&gap| gap < Span::from_secs(1)), "{gaps:?}");
}

/// An edge can't tell a party that has left from one whose packets are delayed, so this bounds a limit.
#[test]
fn media_goes_on_for_only_a_moment_to_an_address_that_its_party_has_left() {
    let mut world = three_sites(100.0);
    let (_, parties) = call(&mut world, VideoRate::NONE);
    world.kill(parties[0]);
    world.tap = Some(Vec::new());
    world.run(Span::from_secs(30));
    let sent = world.tap.take().unwrap().iter().filter(|it| it.1 == parties[0] && it.2[0] >> 6 == 2).count();
    assert!(sent <= 35, "{sent} packets went to an address that may be another call's");
}

/// The newcomer has the address at once, and echoes challenges, but never checks this relay. So does a muted party
/// between its checks, whose pace a young call has yet to show.
#[test]
fn media_goes_on_for_thirteen_seconds_at_most_to_a_newcomer_that_only_echoes_in_a_young_call() {
    let mut world = three_sites(100.0);
    let (_, parties) = call(&mut world, VideoRate::NONE);
    world.kill(parties[0]);
    media_for_a_newcomer(&mut world, parties[0], ms(13_050));
    let sent = media_for_a_newcomer(&mut world, parties[0], Span::from_secs(25));
    assert!(sent == 0, "{sent} packets went to another call's party");
}

/// The longest gap that either party hears in the next three seconds, by the end of which nothing is being lost.
fn gap(world: &mut World, parties: [Handle; 2]) -> Span {
    parties.into_iter().for_each(|party| world.browser(party).longest_gap = Span::ZERO);
    world.run(Span::from_secs(2));
    let before = parties.map(|party| world.browser(party).heard[0]);
    world.run(Span::from_secs(1));
    let heard = parties.map(|party| world.browser(party).heard[0]);
    let is_flowing = heard.into_iter().zip(before).all(|(heard, before)| heard >= before + 48);
    let longest = parties.map(|party| world.browser(party).longest_gap).into_iter().max().unwrap();
    if is_flowing { longest } else { Span::from_secs(3) }
}

/// Chromium goes on checking a candidate for 30 s, though it follows none that has been silent for 15.
#[test]
fn a_late_check_of_a_standby_that_was_paused_does_not_hold_up_a_failover() {
    let mut world = World::new(directory(&[2, 2], 100.0));
    let (credentials, parties) = call(&mut world, VideoRate::NONE);
    let edge = edge_of(&mut world, parties[0]);
    let standby = RelayId { index: 1 - edge.index, ..edge };
    world.pause(address(standby));
    world.run(Span::from_secs(40));
    world.wake(address(standby));
    let (now, mut check) = (world.now, Signer::new(&ice(&credentials[0]), 1).check(1, false).to_vec());
    world.relay(standby).handle_waited(now, now - Span::from_secs(10), parties[0], &mut check);
    world.run(Span::from_secs(4));
    world.kill(address(edge));
    assert!(gap(&mut world, parties) < Span::from_secs(1));
}

#[test]
fn a_lane_that_is_behind_answers_the_checks_of_its_parties_and_begins_no_set_up() {
    let mut world = World::new(directory(&[1, 1], 100.0));
    let (known, parties) = call(&mut world, VideoRate::NONE);
    let (edge, new) = (edge_of(&mut world, parties[0]), world.mint_ice(VideoRate::NONE, [1, 0]));
    let cases = [(&known[0], 100), (&new[0], 100), (&new[0], 20), (&new[0], 19)];
    let mut from = STRANGER;
    let answered = cases.map(|(credential, waited)| {
        let (now, mut check) = (world.now, Signer::new(&ice(credential), 1).check(1, false).to_vec());
        from.set_port(from.port() + 1);
        let read =
            |world: &mut World| world.relay(edge).handle_waited(now, now - ms(waited), from, &mut check);
        !sent_to(&mut world, from, read).is_empty()
    });
    assert_eq!(answered, [true, false, false, true]);
}

/// What is sent to a paused relay waits in its socket. It is the edge of some of the parties, and the standby of the rest.
#[test]
fn what_waited_through_a_long_pause_does_not_hold_up_a_failover() {
    let mut gaps = Vec::new();
    for is_edge_paused in [false, true] {
        for after_ms in [1_000, 2_500, 4_000, 6_000] {
            let mut world = three_sites(100.0);
            let (_, parties) = call(&mut world, VideoRate::NONE);
            let edge = edge_of(&mut world, parties[0]);
            let sibling = RelayId { index: 1 - edge.index, ..edge };
            let [paused, killed] = if is_edge_paused { [edge, sibling] } else { [sibling, edge] };
            world.pause(address(paused));
            let mut waiting = Vec::new();
            for _ in 0..2_500 {
                world.tap = Some(Vec::new());
                world.run(ms(10));
                let sent = world.tap.take().unwrap().into_iter().filter(|it| it.1 == address(paused));
                waiting.extend(sent.map(|(from, _, datagram)| (world.now, from, datagram)));
            }
            world.wake(address(paused));
            let now = world.now;
            for (arrived, from, mut datagram) in waiting {
                world.relay(paused).handle_waited(now, arrived, from, &mut datagram);
            }
            world.run(ms(after_ms));
            world.kill(address(killed));
            gaps.push(gap(&mut world, parties));
        }
    }
    assert!(gaps.iter().all(|&gap| gap < Span::from_secs(1)), "{gaps:?}");
}

#[test]
fn a_party_is_moved_when_only_its_own_path_to_its_edge_or_its_home_fails() {
    for (count, is_both_ways) in [(1, true), (1, false), (2, true)] {
        let mut world = three_sites(100.0);
        let (credentials, parties) = call(&mut world, VideoRate::NONE);
        let home = credentials[0].edges[0].id.site;
        let edges = credentials[0].edges.iter().filter(|edge| edge.id.site == home);
        for edge in edges.take(if count == 1 { 1 } else { usize::MAX }) {
            world.broken_paths.insert([parties[0], edge.address]);
            world.broken_paths.extend(is_both_ways.then_some([edge.address, parties[0]]));
        }
        let gap = gap(&mut world, parties);
        assert!(gap < Span::from_secs(1), "{count}, {is_both_ways}: {gap:?}");
    }
}

#[test]
fn a_party_is_moved_when_its_path_fails_only_towards_it() {
    let mut world = three_sites(100.0);
    let (credentials, parties) = call(&mut world, VideoRate::NONE);
    assert!(gap(&mut world, parties) < ms(100));
    world.broken_paths.insert([credentials[0].edges[0].address, parties[0]]);
    assert!(gap(&mut world, parties) < Span::from_secs(1), "media flows again within a second");
}

#[test]
fn the_record_shows_the_gap_of_a_party_whose_site_went_dark() {
    let mut world = three_sites(100.0);
    let parties = world.mint_ice(VideoRate::NONE, [1, 1]).map(|it| world.browse(&it));
    // The other sites are so far from the parties that the gap is heard.
    for relay in world.directory.clone().relays().filter(|it| it.site != SiteId(1)).map(address) {
        world
            .slow_paths
            .extend(parties.iter().flat_map(|&it| [[it, relay], [relay, it]]).map(|it| (it, ms(50))));
    }
    world.run(Span::from_secs(6));
    world.directory.clone().relays_at(SiteId(1)).for_each(|relay| world.kill(address(relay)));
    world.run(Span::from_secs(5));
    let gap = world.browser(parties[0]).longest_gap;
    assert!(ms(300) < gap && gap < ms(1_000), "{gap:?}");
    parties.into_iter().for_each(|party| world.kill(party));
    world.run(Span::from_secs(25));
    assert_eq!(merge(&world.stretches)[0].blame, Some(Blame::Overlay));
}

/// A browser fails the story if it gets a packet late.
#[test]
fn what_waited_in_a_queue_on_the_senders_uplink_is_not_delivered_late() {
    queue_on_the_uplink(Stream::Audio);
}

#[test]
fn video_without_audio_is_not_delivered_late_either() {
    queue_on_the_uplink(Stream::Video);
}

/// The edge takes its party for lost, and others take over, which have never seen its stream without the queue.
fn sudden_queue(depth_ms: u64, steps: usize) {
    let heard = heard_through_a_queue(Stream::Audio, [vec![depth_ms; steps], vec![0; 2_500], vec![0; 500]]);
    assert!(heard[2] >= 49, "{heard:?}");
}

#[test]
fn nothing_is_late_from_an_uplink_that_stops_and_so_moves_its_party() {
    sudden_queue(1_000, 1);
}

#[test]
fn nothing_is_late_from_an_uplink_that_slows_and_so_moves_its_party() {
    sudden_queue(600, 4_000);
}

#[test]
fn nothing_is_late_from_an_uplink_that_takes_seconds() {
    sudden_queue(2_000, 4_000);
}

fn queue_on_the_uplink(stream: Stream) {
    // The queue grows to 600 ms, drains, and stays empty.
    let heard = heard_through_a_queue(stream, [(0..600).collect(), (0..600).rev().collect(), vec![0; 500]]);
    assert!(heard[0] > 20 && heard[2] >= 49, "{heard:?}");
}

/// How many packets are heard in each of the `phases`, which give the depth of the sender's queue for every 2 ms.
fn heard_through_a_queue(stream: Stream, phases: [Vec<u64>; 3]) -> Vec<u64> {
    let mut world = three_sites(100.0);
    let is_video = stream == Stream::Video;
    let credentials = world.mint_ice(if is_video { VideoRate::USUAL } else { VideoRate::NONE }, [1, 0]);
    let [a, b] = credentials.each_ref().map(|it| world.browse(it));
    (world.browser(a).video_packets, world.browser(a).has_microphone) = (is_video.into(), !is_video);
    world.run(Span::from_secs(3));
    world.broken_paths.extend(world.directory.clone().relays().map(|relay| [a, address(relay)]));
    let (mut queue, mut heard) = (VecDeque::new(), Vec::new());
    for depths in phases {
        let before = world.browser(b).heard[stream as usize];
        for depth in depths {
            world.tap = Some(Vec::new());
            world.run(ms(2));
            let (now, sent) = (world.now, world.tap.take().unwrap());
            queue.extend(sent.into_iter().filter(|it| it.0 == a).map(|it| (now + ms(depth), it)));
            while let Some((_, (_, to, mut datagram))) = queue.pop_front_if(|(due, _)| *due <= now) {
                let relay = world.directory.relays().find(|&relay| address(relay) == to).unwrap();
                let mut out = Outbox::default();
                world.relay(relay).handle_datagram(now, a, &mut datagram);
                world.relay(relay).advance(now, &mut out);
                out.iter().for_each(|(next, datagram)| world.inject(to, next, datagram));
            }
        }
        heard.push(world.browser(b).heard[stream as usize] - before);
    }
    heard
}

/// The edge dies after it has sent a packet to its party, and before it has acknowledged that packet.
#[test]
fn a_new_edge_does_not_repeat_what_the_old_one_had_just_sent() {
    let mut world = three_sites(100.0);
    let (_, parties) = call(&mut world, VideoRate::NONE);
    let edge = address(edge_of(&mut world, parties[0]));
    let mut sent = sent_to(&mut world, parties[0], |world| {
        world.broken_paths.extend(world.directory.clone().relays().map(|relay| [edge, address(relay)]));
        world.run(ms(40));
        world.kill(edge);
    });
    sent.retain(|datagram| datagram[0] >> 6 == 2);
    sent.sort();
    assert!(sent.windows(2).all(|two| two[0] != two[1]), "each packet is sent to a party at most once");
}

/// Nothing but the silence shows the stall: the packet's number and timestamp are of no use.
#[test]
fn a_packet_that_follows_a_silence_expires_sooner() {
    let [prompt, stalled] = [0, 70].map(|silence| {
        let mut world = World::new(directory(&[1, 1], 100.0));
        let parties = world.mint_ice(VideoRate::NONE, [0, 0]).map(|it| world.browse(&it));
        world.run(Span::from_secs(3));
        let (mut packet, edge) = (next_audio(&mut world, parties[0]), edge_of(&mut world, parties[0]));
        packet[2] ^= 0x80;
        world.run(ms(silence));
        let (now, mut out) = (world.now, Outbox::default());
        world.relay(edge).handle_waited(now, now, parties[0], &mut packet);
        world.relay(edge).advance(now, &mut out);
        out.with_expiry().find(|it| (it.1, it.2) == (parties[1], &packet)).unwrap().3 - now
    });
    assert!(stalled + ms(30) <= prompt, "{stalled:?} and {prompt:?}");
}

#[test]
fn a_new_edge_repeats_nothing_after_a_plain_kill() {
    for after in 0..20 {
        let mut world = three_sites(100.0);
        let (_, parties) = call(&mut world, VideoRate::NONE);
        let edge = address(edge_of(&mut world, parties[0]));
        let mut sent = sent_to(&mut world, parties[0], |world| {
            world.run(ms(100 + after));
            world.kill(edge);
        });
        sent.retain(|datagram| datagram[0] >> 6 == 2);
        sent.sort();
        assert!(sent.windows(2).all(|two| two[0] != two[1]), "each packet is sent to a party at most once");
    }
}

/// Whatever befalls the edge or its standby, and at whatever moment. A young call's start-up copies are still being sent.
#[test]
fn an_edges_death_costs_its_party_at_most_two_packets_of_audio() {
    for phase_ms in [0, 5, 10, 15] {
        let mut world = World::new(directory(&[3; 3], 100.0));
        let (_, [party, other]) = call(&mut world, VideoRate::NONE);
        world.run(ms(phase_ms));
        let edge = edge_of(&mut world, party);
        world.kill(address(edge));
        world.run(ms(600));
        world.browser(other).is_muted = true;
        world.run(ms(400));
        let lost = world.browser(other).said[0] - world.browser(party).heard[0];
        assert!(lost <= 2, "{lost}, at {phase_ms} ms");
    }
}

/// By then the first party repeats its hello only every 3 s.
#[test]
fn a_party_that_has_waited_long_connects_as_soon_as_the_other_joins() {
    for first in [0, 1] {
        let mut world = three_sites(100.0);
        let credentials = world.mint_ice(VideoRate::NONE, [1, 0]);
        let waiting = world.browse(&credentials[first]);
        world.run(ms(6_500));
        world.browse(&credentials[1 - first]);
        world.run(ms(1_500));
        assert!(world.browser(waiting).heard[0] > 0, "party {first} waited for its next hello");
    }
}

#[test]
fn no_fault_of_an_edge_or_a_standby_gets_a_packet_sent_twice() {
    let faults: [fn(&mut World, RelayId, RelayId); 5] = [
        |world, edge, standby| world.sever(address(edge), address(standby), true),
        |world, edge, standby| _ = world.broken_paths.insert([address(edge), address(standby)]),
        |world, edge, _| {
            let relays = world.directory.clone();
            world.broken_paths.extend(relays.relays().map(|relay| [address(edge), address(relay)]));
        },
        |world, edge, _| {
            let now = world.now;
            world.relay(edge).drain(now);
        },
        // It stalls, and then reads what has waited for it.
        |world, edge, _| {
            world.pause(address(edge));
            let (since, before) = (world.now, world.tap.as_ref().unwrap().len());
            world.run(ms(150));
            world.wake(address(edge));
            let (now, waiting) = (world.now, world.tap.as_ref().unwrap()[before..].to_vec());
            for (from, _, mut datagram) in waiting.into_iter().filter(|it| it.1 == address(edge)) {
                world.relay(edge).handle_waited(now, since, from, &mut datagram);
            }
        },
    ];
    let copies = faults.map(|fault| {
        let copies =
            [(2, 600), (2, 3_013), (3, 600), (3, 607), (3, 3_000), (3, 3_013)].map(|(relays, age_ms)| {
                let mut world = World::new(directory(&[relays; 3], 100.0));
                let credentials = world.mint_ice(VideoRate::NONE, [1, 0]);
                let parties = credentials.each_ref().map(|it| world.browse(it));
                world.run(ms(age_ms));
                let mut sent = sent_to(&mut world, parties[0], |world| {
                    world.run(ms(200));
                    fault(world, credentials[0].edges[0].id, credentials[0].edges[1].id);
                    world.run(ms(1_500));
                });
                sent.retain(|datagram| datagram[0] >> 6 == 2);
                let count = sent.len();
                sent.sort();
                sent.dedup();
                assert!(sent.len() > 60, "media flows again within a second");
                count - sent.len()
            });
        copies.iter().sum::<usize>()
    });
    assert_eq!(copies, [0; 5], "each packet is sent to a party at most once");
}

/// A party leaves, and after a `pause` its port sends to its standby, with no check. That is the party itself if it
/// `is_back`, and otherwise a party of another call, to which a NAT has given the port. The edge dies half a second later,
/// or else as the party leaves. Gives the packets that pass between that port and the other party, each way.
fn passed_after_a_pause(pause: Span, is_back: bool, dies_at_once: bool) -> [usize; 2] {
    let mut world = three_sites(100.0);
    let ([credential, _], [party, other]) = call(&mut world, VideoRate::NONE);
    let [edge, standby] = [0, 1].map(|rank| credential.edges[rank].address);
    let ssrc = if is_back { next_audio(&mut world, party)[8..12].to_vec() } else { vec![7; 4] };
    let mut passed = [0; 2];
    world.browser(other).is_judged = false;
    world.kill(party);
    if dies_at_once {
        world.kill(edge);
    }
    world.run(pause);
    for tick in 1..100_u16 {
        world.tap = Some(Vec::new());
        let packet = [&[0x80, 111][..], &tick.to_be_bytes(), &[7; 4], &ssrc, &[7; 28]].concat();
        world.inject(party, standby, &packet);
        if tick == 25 && !dies_at_once {
            world.kill(edge);
        }
        world.run(ms(20));
        for (from, to, datagram) in world.tap.take().unwrap() {
            passed[0] += usize::from(to == party && datagram[0] >> 6 == 2);
            passed[1] += usize::from(to == other && datagram.ends_with(&[7; 28]));
            if to == party && datagram[..2] == [0, 1] {
                world.inject(party, from, &[&[1, 0x11, 0, 0], &datagram[4..20]].concat());
            }
        }
    }
    passed
}

#[test]
fn a_standby_takes_only_the_partys_own_stream_for_proof_of_it() {
    let crossed = [false, true].map(|dies_at_once| passed_after_a_pause(ms(2_000), false, dies_at_once));
    assert_eq!(crossed, [[0; 2]; 2], "packets crossed between calls");
    let passed = passed_after_a_pause(ms(2_000), true, false);
    assert!(passed.iter().all(|&it| it > 70), "the party itself is served: {passed:?}");
}

/// Until the address is in doubt, such a stream looks like a new one of the party's own. This bounds that limit.
#[test]
fn a_newcomers_stream_passes_for_a_partys_own_only_if_it_comes_just_after_that_has_left() {
    for dies_at_once in [false, true] {
        let [soon, late] = [200, 800].map(|pause| passed_after_a_pause(ms(pause), false, dies_at_once));
        assert!(soon.iter().all(|&it| it > 0) && late == [0; 2], "{soon:?} {late:?}");
    }
}

/// The port changes hands before any relay doubts it, and goes to a party whose edge is the first party's edge or standby.
#[test]
fn a_running_call_that_is_given_a_partys_port_does_not_pass_for_it() {
    give_a_partys_port_to_a_running_call(Stream::Audio);
}

#[test]
fn nor_does_one_that_sends_only_video() {
    give_a_partys_port_to_a_running_call(Stream::Video);
}

fn give_a_partys_port_to_a_running_call(stream: Stream) {
    let video = if stream == Stream::Video { VideoRate::USUAL } else { VideoRate::NONE };
    let mut roles = std::collections::BTreeSet::new();
    for others in 1..=4 {
        let mut world = three_sites(100.0);
        let (_, [party, other]) = call(&mut world, VideoRate::NONE);
        let newcomer = (0..others).map(|_| call(&mut world, video).1[0]).collect::<Vec<_>>()[others - 1];
        if stream == Stream::Video {
            (world.browser(newcomer).has_microphone, world.browser(newcomer).video_packets) = (false, 1);
            world.run(Span::from_secs(1));
        }
        let (edge, mut packet) = (edge_of(&mut world, newcomer), next_audio(&mut world, newcomer));
        roles.insert(edge == edge_of(&mut world, party));
        world.browser(other).is_judged = false;
        [party, newcomer].into_iter().for_each(|it| world.kill(it));
        let first = u16::from_be_bytes([packet[2] ^ 0x40, packet[3]]);
        for tick in 5..150_u16 {
            world.tap = Some(Vec::new());
            packet[2..4].copy_from_slice(&first.wrapping_add(tick).to_be_bytes());
            world.inject(party, address(edge), &packet);
            world.run(ms(20));
            for (from, to, datagram) in world.tap.take().unwrap() {
                assert!(to != other || datagram != packet, "the newcomer is heard in another call");
                assert!(to != party || datagram[0] >> 6 != 2 || tick < 45, "it is sent another call");
                if to == party && datagram[..2] == [0, 1] && from == address(edge) {
                    world.inject(party, from, &[&[1, 0x11, 0, 0], &datagram[4..20]].concat());
                }
            }
        }
    }
    assert_eq!(roles.len(), 2);
}

/// For half a second, the `senders` play one stream to the `edge`, from this `tick` on, and answer its challenges. Gives the
/// packets of media that each is sent.
fn play_one_stream<const N: usize>(
    world: &mut World,
    senders: [Handle; N],
    edge: Handle,
    tick: u16,
) -> [usize; N] {
    let mut sent = [0; N];
    for tick in tick..tick + 25 {
        world.tap = Some(Vec::new());
        let timestamp = (u32::from(tick) * 960).to_be_bytes();
        let packet = [&[0x80, 111][..], &tick.to_be_bytes(), &timestamp, &[7; 32]].concat();
        senders.iter().for_each(|&from| world.inject(from, edge, &packet));
        world.run(ms(20));
        for (from, to, datagram) in world.tap.take().unwrap() {
            let Some(place) = senders.iter().position(|&it| it == to) else { continue };
            sent[place] += usize::from(datagram[0] >> 6 == 2);
            if datagram[..2] == [0, 1] {
                world.inject(to, from, &[&[1, 0x11, 0, 0], &datagram[4..20]].concat());
            }
        }
    }
    sent
}

/// A gateway plays one stream into two calls, and its NAT gives both sockets new ports. Only one call's other party talks.
#[test]
fn two_calls_with_one_ssrc_are_not_crossed_when_their_ports_change() {
    for talker in 0..2 {
        let mut world = World::new(directory(&[1, 1], 100.0));
        let calls = [(); 2].map(|()| call(&mut world, VideoRate::NONE).1);
        let edge = address(edge_of(&mut world, calls[0][0]));
        for (place, [sender, other]) in calls.into_iter().enumerate() {
            world.kill(sender);
            (world.browser(other).is_muted, world.browser(other).is_judged) = (place != talker, false);
        }
        assert!(play_one_stream(&mut world, calls.map(|it| it[0]), edge, 0)[talker] > 20);
        world.run(ms(100));
        let moved = calls.map(|it| SocketAddr::new(it[0].ip(), 6_000));
        assert_eq!(play_one_stream(&mut world, moved, edge, 30)[1 - talker], 0, "it is sent another call");
    }
}

/// This relay has had that stream from one call only, whose party has just left.
#[test]
fn a_check_takes_an_address_that_another_call_has_only_by_its_stream() {
    let mut world = World::new(directory(&[1, 1], 100.0));
    let (_, [gone, other]) = call(&mut world, VideoRate::NONE);
    let edge = address(edge_of(&mut world, gone));
    world.kill(gone);
    world.browser(other).is_judged = false;
    play_one_stream(&mut world, [gone], edge, 0);
    world.run(ms(100));
    let moved = SocketAddr::new(gone.ip(), 6_000);
    assert!(play_one_stream(&mut world, [moved], edge, 30)[0] > 0, "the edge follows the stream");
    let [newcomer, _] = world.mint_ice(VideoRate::NONE, [1, 0]);
    world.inject(moved, edge, &Signer::new(&ice(&newcomer), 1).check(1, false));
    world.run(ms(1));
    assert_eq!(play_one_stream(&mut world, [moved], edge, 55), [0], "it is sent another call");
}

/// A gateway goes on with one call's stream in another at the same relay.
#[test]
fn a_stream_that_goes_on_in_another_call_passes_once_its_sender_has_checked() {
    let mut world = World::new(directory(&[1, 1], 100.0));
    let ((_, [old, _]), (_, [new, other])) =
        (call(&mut world, VideoRate::NONE), call(&mut world, VideoRate::NONE));
    let (edge, mut packet) = (address(edge_of(&mut world, old)), next_audio(&mut world, old));
    world.kill(old);
    (world.browser(new).is_muted, world.browser(other).is_judged) = (true, false);
    world.run(ms(100));
    packet[2] ^= 0x40;
    let first = u16::from_be_bytes([packet[2], packet[3]]);
    // Slowly, so that its numbers stay near the old call's.
    let mut passes = (1..=50).map(|tick| {
        packet[2..4].copy_from_slice(&first.wrapping_add(tick).to_be_bytes());
        sent_to(&mut world, other, |world| world.inject(new, edge, &packet)).contains(&packet)
    });
    assert!(passes.by_ref().take(16).any(|it| it) && passes.all(|it| it));
}

/// Both parties must hear each other within a second of the end of a `fault`, wherever it falls between two checks. It is
/// given one party, that party's edge and its standby.
fn resumes_after(fault: impl Fn(&mut World, [Handle; 3])) {
    for phase in 0..8 {
        let mut world = three_sites(100.0);
        let ([credential, _], parties) = call(&mut world, VideoRate(1_000));
        world.run(ms(10_000 + phase * 370));
        assert!(parties.iter().all(|&it| world.browser(it).heard[0] > 400), "the call did not connect");
        fault(&mut world, [parties[0], credential.edges[0].address, credential.edges[1].address]);
        world.run(ms(40));
        let heard = |world: &mut World| parties.map(|it| world.browser(it).heard.iter().sum::<u64>());
        let before = heard(&mut world);
        world.run(ms(960));
        assert!(
            heard(&mut world).iter().zip(before).all(|(&now, then)| now > then),
            "media stopped for a second"
        );
    }
}

fn cut_off(world: &mut World, party: Handle, is_cut_off: bool) {
    world.directory.clone().relays().for_each(|relay| world.sever(party, address(relay), is_cut_off));
}

/// The party never stops sending to its edge, which so never warns of its absence.
#[test]
fn a_standby_that_has_lately_lost_its_party_waits_for_no_check() {
    resumes_after(|world, [party, edge, standby]| {
        for (is_severed, span) in [(true, 1_000), (false, 700)] {
            [party, edge].into_iter().for_each(|it| world.sever(standby, it, is_severed));
            world.run(ms(span));
        }
        world.kill(edge);
    });
}

#[test]
fn a_standby_that_got_another_calls_check_from_its_partys_address_waits_for_no_check() {
    resumes_after(|world, [party, edge, standby]| {
        let [forger, _] = world.mint_ice(VideoRate::NONE, [1, 0]);
        world.inject(party, standby, &Signer::new(&ice(&forger), 1).check(1, false));
        world.run(ms(50));
        world.kill(edge);
    });
}

#[test]
fn a_party_whose_edge_died_while_it_was_cut_off_waits_for_no_check() {
    resumes_after(|world, [party, edge, _]| {
        cut_off(world, party, true);
        world.run(ms(500));
        world.kill(edge);
        world.run(ms(500));
        cut_off(world, party, false);
    });
}

#[test]
#[should_panic(expected = "media stopped for a second")]
fn known_issue_a_party_that_comes_back_with_only_a_new_stream_waits_for_a_check() {
    resumes_after(|world, [party, ..]| {
        cut_off(world, party, true);
        world.run(ms(1_000));
        let browser = world.browser(party);
        (browser.has_microphone, browser.video_packets) = (false, 1);
        cut_off(world, party, false);
    });
}

#[test]
fn a_credential_whose_home_has_been_removed_starts_a_call_that_outlives_its_edge() {
    for homes in [[2, 0], [2, 2]] {
        let mut world = three_sites(100.0);
        let mut credentials = world.mint_ice(VideoRate::NONE, homes);
        let gone: Vec<_> = world.directory.relays_at(SiteId(2)).collect();
        world.reload(directory(&[2, 2], 100.0));
        gone.into_iter().for_each(|relay| world.kill(address(relay)));
        world.run(Span::from_secs(3));
        // A party stands at the site of its first edge.
        credentials.iter_mut().for_each(|it| it.edges.sort_by_key(|edge| edge.id.site == SiteId(2)));
        let parties = credentials.each_ref().map(|it| world.browse(it));
        world.run(Span::from_secs(5));
        for has_crashed in [false, true] {
            let before = parties.map(|it| world.browser(it).heard[0]);
            world.run(Span::from_secs(1));
            let heard = [0, 1].map(|it| world.browser(parties[it]).heard[0] - before[it]);
            assert!(heard.iter().all(|&it| it >= 49), "{homes:?}, {has_crashed}: {heard:?}");
            let edge = edge_of(&mut world, parties[0]);
            world.kill(address(edge));
            world.run(Span::from_secs(1));
        }
    }
}

/// One `party` leaves for 30 s, in which another call may fill its way. Returns its credential.
fn leave(world: &mut World, party: usize, is_full: bool) -> (Credential, Handle) {
    let (credentials, parties) = call(world, VideoRate::USUAL);
    world.kill(parties[party]);
    world.run(Span::from_secs(30));
    for (at, credential) in world.mint(VideoRate::USUAL, [1, 0]).iter().enumerate().filter(|_| is_full) {
        let options =
            caller::Options { video: (at != party).then_some(VideoRate::NONE), ..Default::default() };
        world.join_with(credential, VideoRate::NONE, options);
    }
    world.run(Span::from_secs(2));
    assert_eq!(world.total(|status| status.callers), if is_full { 3 } else { 1 });
    (credentials[party].clone(), parties[1 - party])
}

#[test]
fn a_party_that_comes_back_after_its_reservation_has_ended_needs_a_grant() {
    for (party, is_full) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut world = World::new(directory(&[2, 2], 3.0));
        let (credential, _) = leave(&mut world, party, is_full);
        let before = streams_held(&world);
        for _ in 0..if is_full { 2 } else { 1 } {
            let back = world.browse(&credential);
            world.run(Span::from_secs(4));
            assert_eq!(world.browser(back).is_refused, is_full);
            assert_eq!(streams_held(&world), before + f64::from(u8::from(!is_full)));
            world.kill(back);
        }
    }
}

#[test]
#[should_panic(expected = "it is refused")]
fn known_issue_it_gets_none_if_the_other_party_has_just_changed_edge() {
    let mut world = World::new(directory(&[2, 2], 3.0));
    let (credential, other) = leave(&mut world, 0, true);
    let (edge, now) = (edge_of(&mut world, other), world.now);
    world.relay(edge).drain(now);
    world.run(Span::from_secs(6));
    let back = world.browse(&credential);
    world.run(Span::from_secs(4));
    assert!(world.browser(back).is_refused, "it is refused");
}

/// The newcomer follows the media that still comes to its new port, and so sends to a relay that is not its own edge.
#[test]
fn a_newcomer_that_follows_another_calls_media_does_not_pass_for_its_party() {
    follow_another_calls_media(false, false);
}

#[test]
fn nor_does_it_if_it_overtakes_that_partys_last_packet() {
    follow_another_calls_media(true, false);
}

#[test]
fn nor_if_its_stream_has_only_just_begun() {
    follow_another_calls_media(false, true);
}

fn follow_another_calls_media(overtakes: bool, is_new: bool) {
    let mut world = three_sites(100.0);
    let (_, [party, other]) = call(&mut world, VideoRate::NONE);
    let edge = edge_of(&mut world, party);
    let [newcomer, its_peer] = loop {
        let (_, parties) = call(&mut world, VideoRate::NONE);
        if edge_of(&mut world, parties[0]) != edge {
            break parties;
        }
    };
    world.run(Span::from_secs(10));
    let mut packet = next_audio(&mut world, newcomer);
    if is_new {
        packet[8] ^= 1;
        let own_edge = address(edge_of(&mut world, newcomer));
        world.browser(its_peer).is_judged = false;
        world.inject(newcomer, own_edge, &packet);
        world.run(ms(200));
    }
    let last = overtakes.then(|| next_audio(&mut world, party));
    world.browser(other).is_judged = false;
    [party, newcomer].into_iter().for_each(|it| world.kill(it));
    let first = u16::from_be_bytes([packet[2] ^ 0x40, packet[3]]);
    for tick in 5..150_u16 {
        world.tap = Some(Vec::new());
        packet[2..4].copy_from_slice(&first.wrapping_add(tick).to_be_bytes());
        world.inject(party, address(edge), &packet);
        if let Some(mut last) = last.clone().filter(|_| tick == 5) {
            last[2] ^= 0x40;
            world.inject(party, address(edge), &last);
        }
        world.run(ms(20));
        for (from, to, datagram) in world.tap.take().unwrap() {
            assert!(to != other || datagram != packet, "the newcomer is heard in another call");
            assert!(to != party || datagram[0] >> 6 != 2 || tick < 45, "it is sent another call");
            if to == party && datagram[..2] == [0, 1] {
                world.inject(party, from, &[&[1, 0x11, 0, 0], &datagram[4..20]].concat());
            }
        }
    }
}

/// Its edge is a standby of the call whose stream it passes on.
#[test]
fn a_party_that_adds_another_calls_stream_to_its_own_is_heard() {
    let mut world = three_sites(100.0);
    let (_, [party, other]) = call(&mut world, VideoRate::NONE);
    let edge = edge_of(&mut world, party);
    let source = loop {
        let (_, [source, _]) = call(&mut world, VideoRate::NONE);
        if edge_of(&mut world, source) != edge {
            break source;
        }
    };
    world.run(Span::from_secs(10));
    let (mut packet, mut heard) = (next_audio(&mut world, source), 0);
    world.browser(other).is_judged = false;
    for n in 0..20_u16 {
        world.tap = Some(Vec::new());
        packet[2..8].copy_from_slice(&[&n.to_be_bytes()[..], &(u32::from(n) * 4_800).to_be_bytes()].concat());
        world.inject(party, address(edge), &packet);
        world.run(ms(100));
        heard += world.tap.take().unwrap().iter().filter(|it| it.1 == other && it.2 == packet).count();
    }
    assert!(heard >= 13, "{heard} of 20");
}

/// Two calls use one SSRC, each with its own numbers, and a NAT gives one sender the other's port.
#[test]
fn two_calls_with_one_ssrc_are_told_apart_by_their_numbers() {
    let mut world = World::new(directory(&[1, 1], 100.0));
    let [[party, other], [newcomer, its_other]] = [(); 2].map(|()| call(&mut world, VideoRate::NONE).1);
    let edge = address(edge_of(&mut world, party));
    [party, newcomer].into_iter().for_each(|it| world.kill(it));
    [other, its_other].into_iter().for_each(|it| world.browser(it).is_judged = false);
    let packet =
        |n: u16| [&[0x80, 111][..], &n.to_be_bytes(), &(u32::from(n) * 960).to_be_bytes(), &[7; 32]].concat();
    for tick in 0..50 {
        world.inject(party, edge, &packet(tick + 150));
        world.inject(newcomer, edge, &packet(tick));
        world.run(ms(20));
    }
    let sent = sent_to(&mut world, other, |world| {
        for (tick, from_newcomer) in (50..300).enumerate() {
            world.inject(party, edge, &packet(from_newcomer));
            if tick == 0 {
                world.inject(party, edge, &packet(200));
            }
            world.run(ms(20));
        }
    });
    assert_eq!(Vec::from_iter(sent.into_iter().filter(|it| it.ends_with(&[7; 32]))), [packet(200)]);
}
