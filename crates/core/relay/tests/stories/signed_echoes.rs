//! Whose address it is: a page signs its echoes, and a bare party's address is given up at the first sign of another owner.

use std::net::SocketAddr;
use std::ops::Range;

use attack::{Handle, World, address};
use emulation::{ServerKind, Signer};
use wire::{Claims, Credential, Span, VideoRate};

use crate::webrtc::{call, edge_of, lost, media_for_a_newcomer};
use crate::{ms, three_sites};

/// A call whose first party has given its edge its own password, as a page does.
pub fn page_call(world: &mut World, is_muted: bool) -> (Credential, [Handle; 2]) {
    settled_call(world, true, is_muted)
}

fn settled_call(world: &mut World, is_page: bool, is_muted: bool) -> (Credential, [Handle; 2]) {
    let [credential, other] = world.mint_ice(VideoRate(1_000), [1, 0]);
    let parties = [&credential, &other].map(|it| world.browse(it));
    world.browser(parties[0]).is_muted = is_muted;
    world.run(ms(1_000));
    let ([ufrag, password], edge) = (world.browser(parties[0]).client.own_ice(), edge_of(world, parties[0]));
    if is_page {
        world.relay(edge).note_page_password(
            Claims::peek(&credential.token).unwrap().leg(),
            &ufrag,
            &password,
        );
    }
    world.run(Span::from_secs(14));
    (credential, parties)
}

#[test]
fn a_newcomer_that_echoes_is_not_taken_for_a_page() {
    for is_muted in [false, true] {
        let mut world = three_sites(100.0);
        let (_, [page, _]) = page_call(&mut world, is_muted);
        world.kill(page);
        assert!(media_for_a_newcomer(&mut world, page, ms(320)) > 0);
        assert_eq!(media_for_a_newcomer(&mut world, page, Span::from_secs(25)), 0);
    }
}

#[test]
fn nor_for_a_sidecar() {
    let mut world = three_sites(100.0);
    let (sidecar, [credential, other]) = (world.start_sidecar(1), world.mint_ice(VideoRate::NONE, [1, 0]));
    let (server, _) = (world.serve(sidecar, &credential, ServerKind::Lite), world.browse(&other));
    world.run(ms(3_000));
    world.tap = Some(Vec::new());
    world.run(ms(100));
    let port = world
        .tap
        .take()
        .unwrap()
        .iter()
        .find(|it| it.0.ip() == sidecar.ip() && it.1 == credential.edges[0].address)
        .unwrap()
        .0;
    assert!(world.browser(server).heard[0] > 0);
    world.kill(sidecar);
    assert!(media_for_a_newcomer(&mut world, port, ms(320)) > 0);
    assert_eq!(media_for_a_newcomer(&mut world, port, Span::from_secs(25)), 0);
}

#[test]
fn it_is_taken_for_a_bare_party_only_until_that_has_missed_two_checks() {
    let mut world = three_sites(100.0);
    let (_, [party, _]) = call(&mut world, VideoRate::NONE);
    world.run(Span::from_secs(15));
    world.kill(party);
    media_for_a_newcomer(&mut world, party, ms(8_050));
    assert_eq!(media_for_a_newcomer(&mut world, party, Span::from_secs(25)), 0);
}

#[test]
fn nothing_more_goes_to_an_address_from_which_another_call_has_checked() {
    let mut world = three_sites(100.0);
    let (_, [party, _]) = call(&mut world, VideoRate::NONE);
    let (edge, [newcomer, _]) = (edge_of(&mut world, party), world.mint_ice(VideoRate::NONE, [1, 0]));
    world.kill(party);
    world.run(ms(30));
    world.inject(party, address(edge), &Signer::new(newcomer.ice.as_ref().unwrap(), 1).check(1, false));
    world.run(ms(1));
    assert_eq!(media_for_a_newcomer(&mut world, party, Span::from_secs(5)), 0);
}

/// The newcomer sends a stream that no relay has had, and answers no challenge.
#[test]
fn a_stream_that_comes_just_after_a_page_has_left_does_not_keep_its_address() {
    let mut world = three_sites(100.0);
    let (_, [page, other]) = page_call(&mut world, false);
    let edge = address(edge_of(&mut world, page));
    world.kill(page);
    world.browser(other).is_judged = false;
    for n in 0..250_u16 {
        if n == 30 {
            world.tap = Some(Vec::new());
        }
        let counts = [&n.to_be_bytes()[..], &(u32::from(n) * 960).to_be_bytes()].concat();
        world.inject(page, edge, &[&[0x80, 111][..], &counts, &[7; 60]].concat());
        world.run(ms(20));
    }
    let crossed =
        world.tap.take().unwrap().into_iter().filter(|it| [page, other].contains(&it.1) && it.2[0] >> 6 == 2);
    assert_eq!(crossed.count(), 0);
}

/// A newcomer at a party's address sends these packets of a stream that no relay has had, 20 ms apart. It echoes, and
/// follows whichever relay sends it anything else. Gives the packets that cross between the calls.
fn crossed(world: &mut World, [party, other]: [Handle; 2], edge: &mut Handle, numbers: Range<u16>) -> usize {
    let mut count = 0;
    for n in numbers {
        world.tap = Some(Vec::new());
        let counts = [&n.to_be_bytes()[..], &(u32::from(n) * 960).to_be_bytes()].concat();
        world.inject(party, *edge, &[&[0x80, 111][..], &counts, &[7; 60]].concat());
        world.run(ms(20));
        for (from, to, datagram) in world.tap.take().unwrap() {
            count += usize::from([party, other].contains(&to) && datagram[0] >> 6 == 2);
            if to == party && datagram[..2] == [0, 1] {
                world.inject(to, from, &[&[1, 0x11, 0, 0], &datagram[4..20]].concat());
            } else if to == party {
                *edge = from;
            }
        }
    }
    count
}

#[test]
fn such_a_stream_keeps_a_bare_partys_address_only_until_its_sender_checks_or_the_party_has_missed_two_checks()
{
    for (packets, checks) in [(0, true), (5, true), (100, true), (405, false)] {
        let mut world = three_sites(100.0);
        let (_, parties @ [party, other]) = settled_call(&mut world, false, false);
        let (mut edge, [newcomer, _]) =
            (address(edge_of(&mut world, party)), world.mint_ice(VideoRate::NONE, [1, 0]));
        world.run(Span::from_secs(5));
        world.kill(party);
        world.browser(other).is_judged = false;
        world.run(ms(30));
        crossed(&mut world, parties, &mut edge, 0..packets);
        if checks {
            world.inject(party, edge, &Signer::new(newcomer.ice.as_ref().unwrap(), 1).check(1, false));
        }
        world.run(ms(20));
        assert_eq!(crossed(&mut world, parties, &mut edge, packets..1_500), 0, "after {packets} packets");
    }
}

/// The newcomer sends to the standby, 200 ms after the party of a young call has left. Half a second later the edge dies.
#[test]
fn so_it_does_at_a_standby() {
    let mut world = three_sites(100.0);
    let ([credential, _], parties) = call(&mut world, VideoRate::NONE);
    let [edge, mut standby] = [0, 1].map(|rank| credential.edges[rank].address);
    world.browser(parties[1]).is_judged = false;
    world.kill(parties[0]);
    world.run(ms(200));
    crossed(&mut world, parties, &mut standby, 0..25);
    world.kill(edge);
    crossed(&mut world, parties, &mut standby, 25..680);
    assert_eq!(crossed(&mut world, parties, &mut standby, 680..2_000), 0, "packets crossed between calls");
}

#[test]
fn a_bare_party_keeps_a_stream_that_it_began_just_before_it_was_cut_off() {
    let mut world = three_sites(100.0);
    let (credential, [party, other]) = settled_call(&mut world, false, true);
    world.browser(party).is_muted = false;
    for (is_cut, length) in [(false, 100), (true, 9_000), (false, 1_000)] {
        credential.edges.iter().for_each(|edge| world.sever(party, edge.address, is_cut));
        world.run(ms(length));
    }
    let before = world.browser(other).heard[0];
    world.run(Span::from_secs(30));
    assert!(world.browser(other).heard[0] >= before + 1_499);
}

#[test]
fn nor_does_its_standby_wait_for_a_check_if_its_uplink_fails_just_then() {
    for phase in 0..8 {
        let mut world = three_sites(100.0);
        let (credential, parties @ [party, _]) = settled_call(&mut world, false, true);
        world.run(ms(phase * 370));
        world.browser(party).is_muted = false;
        world.run(ms(300));
        world.broken_paths.extend(credential.edges.iter().map(|edge| [party, edge.address]));
        world.run(ms(1_000));
        world.broken_paths.clear();
        world.run(ms(300));
        let before = parties.map(|it| world.browser(it).heard[0]);
        world.run(ms(1_000));
        assert!((0..2).all(|n| world.browser(parties[n]).heard[0] >= before[n] + 45), "{phase}");
    }
}

#[test]
fn a_page_loses_no_more_than_a_bare_party_as_it_unmutes_and_turns_on_its_camera() {
    let [page, bare] = [true, false].map(|is_page| {
        let mut world = three_sites(100.0);
        let (_, parties) = settled_call(&mut world, is_page, true);
        world.browser(parties[0]).is_muted = false;
        world.run(ms(2_000));
        world.browser(parties[0]).video_packets = 1;
        world.run(ms(2_000));
        lost(&mut world, parties)
    });
    assert_eq!(page, [0, bare[1]]);
}

#[test]
fn a_muted_page_whose_address_was_doubted_does_not_wait_for_its_next_check() {
    for phase in 0..8 {
        let mut world = three_sites(100.0);
        let (credential, [page, _]) = page_call(&mut world, true);
        world.run(ms(phase * 370));
        for (is_cut, length) in [(true, 1_500), (false, 300)] {
            credential.edges.iter().for_each(|edge| world.sever(page, edge.address, is_cut));
            world.run(ms(length));
        }
        let before = world.browser(page).heard[0];
        world.run(ms(1_000));
        assert!(world.browser(page).heard[0] >= before + 49, "{phase}");
    }
}

/// The page and its edge are gone. An observer behind its NAT replays a check at the standby.
#[test]
fn an_observer_does_not_answer_for_a_page() {
    for is_muted in [false, true] {
        let mut world = three_sites(100.0);
        let (credential, [page, _]) = page_call(&mut world, is_muted);
        let (observer, standby) = (SocketAddr::new(page.ip(), 6_000), credential.edges[1].address);
        world.tap = Some(Vec::new());
        world.run(ms(1_000));
        let check =
            world.tap.take().unwrap().into_iter().find(|it| it.0 == page && it.2[..2] == [0, 1]).unwrap().2;
        world.kill(page);
        world.kill(credential.edges[0].address);
        for _ in 0..10 {
            world.inject(observer, standby, &check);
            assert_eq!(media_for_a_newcomer(&mut world, observer, ms(500)), 0, "{is_muted}");
        }
    }
}
