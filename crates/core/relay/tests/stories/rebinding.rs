//! An edge follows a WebRTC party's audio to a new address, as after NAT rebinding. A stranger may guess that stream.

use std::net::SocketAddr;

use attack::{World, address};
use emulation::Signer;
use wire::{Span, VideoRate};

use crate::webrtc::{call, edge_of, next_audio};
use crate::{ms, three_sites};

/// What the sender at the new address does besides going on with the party's audio.
#[derive(Clone, Copy, Default)]
struct Sender {
    /// It first tries so many sequence numbers that are far off.
    wrong_guesses: u16,
    /// It has the party's credential, and checks every 2.5 s.
    checks: bool,
    /// It goes to whichever other relay has challenged it, once it has been sent nothing for a second.
    roams: bool,
}

/// A party's socket closes, and its audio goes on from another for 40 s. Gives how long media came there.
fn served_for(sender: Sender) -> Span {
    let mut world = three_sites(100.0);
    let (credentials, [party, other]) = call(&mut world, VideoRate::NONE);
    let signer = Signer::new(credentials[0].ice.as_ref().unwrap(), 1);
    let mut relays = vec![address(edge_of(&mut world, party))];
    let mut audio = next_audio(&mut world, party);
    let first = u16::from_be_bytes([audio[2] ^ 0x40, audio[3]]);
    world.kill(party);
    world.browser(other).is_judged = false;
    world.run(ms(100));
    let (moved, began, mut served) = (SocketAddr::new(party.ip(), 6_000), world.now, Span::ZERO);
    let mut send = |world: &mut World, to, sequence: u16| {
        audio[2..4].copy_from_slice(&first.wrapping_add(sequence).to_be_bytes());
        world.inject(moved, to, &audio);
    };
    (1..=sender.wrong_guesses).for_each(|guess| send(&mut world, relays[0], guess * 1_000));
    for tick in 1..2_000_u16 {
        world.tap = Some(Vec::new());
        if sender.roams && tick % 50 == 0 && world.now > began + served + ms(1_000) {
            relays.rotate_left(1);
        }
        send(&mut world, relays[0], tick);
        if sender.checks && tick % 125 == 0 {
            world.inject(moved, relays[0], &signer.check(tick.into(), false));
        }
        world.run(ms(20));
        for (from, _, datagram) in world.tap.take().unwrap().into_iter().filter(|it| it.1 == moved) {
            relays.extend(Some(from).filter(|it| !relays.contains(it)));
            match datagram[..2] {
                [0, 1] => world.inject(moved, from, &[&[1, 0x11, 0, 0], &datagram[4..20]].concat()),
                [128..=191, _] => served = world.now - began,
                _ => {}
            }
        }
    }
    served
}

#[test]
fn a_stream_is_not_followed_after_three_wrong_guesses() {
    let served = [2, 3].map(|wrong_guesses| served_for(Sender { wrong_guesses, ..Sender::default() }));
    assert!(served[0] > Span::ZERO && served[1] == Span::ZERO, "{served:?}");
}

#[test]
fn an_address_from_which_no_check_comes_is_served_for_13_seconds_at_most_by_any_relay() {
    for roams in [false, true] {
        let served = served_for(Sender { roams, ..Sender::default() });
        assert!((ms(9_000)..ms(13_000)).contains(&served), "{served:?}");
    }
}

#[test]
fn a_party_that_checks_from_its_new_address_stays_whatever_was_guessed() {
    for wrong_guesses in [0, 3] {
        assert!(served_for(Sender { wrong_guesses, checks: true, roams: false }) > ms(39_000));
    }
}

/// For a second, a party's audio comes from a new port, whose echoes take 60 ms. If it `stays`, that is an observer's
/// copy, which has overtaken the party's own. Gives how many packets reach the other party, the old port and the new one.
/// The first count has one more, which was on its way.
fn passed_around_a_move(stays: bool) -> [usize; 3] {
    let mut world = three_sites(100.0);
    let (_, [party, other]) = call(&mut world, VideoRate::NONE);
    let (edge, mut audio) = (address(edge_of(&mut world, party)), next_audio(&mut world, party));
    let sequence = u16::from_be_bytes([audio[2] ^ 0x40, audio[3]]);
    let timestamp = u32::from_be_bytes(audio[4..8].try_into().unwrap());
    let (moved, mut echoes, mut passed) = (SocketAddr::new(party.ip(), 6_000), Vec::new(), [0; 3]);
    world.kill(party);
    world.browser(other).is_judged = false;
    for tick in 1..=55_u16 {
        world.tap = Some(Vec::new());
        audio[2..4].copy_from_slice(&sequence.wrapping_add(tick).to_be_bytes());
        audio[4..8].copy_from_slice(&timestamp.wrapping_add(u32::from(tick) * 960).to_be_bytes());
        for from in [moved, party].into_iter().filter(|&from| tick <= 50 && (stays || from == moved)) {
            world.inject(from, edge, &audio);
        }
        world.run(ms(20));
        for (from, to, datagram) in world.tap.take().unwrap() {
            let Some(place) = [other, party, moved].iter().position(|&it| it == to) else { continue };
            passed[place] += usize::from(datagram[0] >> 6 == 2);
            if datagram[..2] == [0, 1] && (to == moved || (to == party && stays)) {
                let due = if to == moved { tick + 2 } else { tick };
                echoes.push((due, to, from, [&[1, 0x11, 0, 0], &datagram[4..20]].concat()));
            }
        }
        echoes
            .extract_if(.., |it| it.0 <= tick)
            .for_each(|(_, from, to, echo)| world.inject(from, to, &echo));
    }
    passed
}

#[test]
fn packets_wait_both_ways_until_a_new_address_is_proved() {
    let [up, lost, down] = passed_around_a_move(false);
    assert!(up == 51 && lost <= 1 && lost + down == 55, "{up}, {lost}, {down}");
}

#[test]
fn an_observer_whose_copies_come_first_gets_nothing_and_costs_no_packet() {
    assert_eq!(passed_around_a_move(true), [51, 55, 0]);
}

/// A party sends audio with this `period`, and its echoes take this long a `delay`. At each of the times of `copies`, its
/// next packet comes first from another new port, which echoes at once. All are in ms. Gives how much media goes there.
fn sent_to_a_near_observer(period: u16, delay: u16, copies: &[u16]) -> usize {
    let mut world = three_sites(100.0);
    let (_, [party, other]) = call(&mut world, VideoRate::NONE);
    let (edge, mut audio) = (address(edge_of(&mut world, party)), next_audio(&mut world, party));
    let sequence = u16::from_be_bytes([audio[2] ^ 0x40, audio[3]]);
    let (mut echoes, mut media) = (Vec::new(), [0; 2]);
    world.kill(party);
    world.browser(other).is_judged = false;
    for time in 0..300_u16 {
        world.tap = Some(Vec::new());
        audio[2..4].copy_from_slice(&sequence.wrapping_add(1 + time.div_ceil(period)).to_be_bytes());
        let observer = copies.contains(&time).then(|| SocketAddr::new(party.ip(), 6_000 + time));
        for from in observer.into_iter().chain((time % period == 0).then_some(party)) {
            world.inject(from, edge, &audio);
        }
        world.run(ms(1));
        let is_near = |to: SocketAddr| to != other && to.ip() == party.ip();
        for (from, to, datagram) in world.tap.take().unwrap().into_iter().filter(|it| is_near(it.1)) {
            media[usize::from(to != party)] += usize::from(datagram[0] >> 6 == 2);
            if datagram[..2] == [0, 1] {
                let due = if to == party { time + delay } else { time };
                echoes.push((due, to, from, [&[1, 0x11, 0, 0], &datagram[4..20]].concat()));
            }
        }
        for (_, from, to, echo) in echoes.extract_if(.., |it| it.0 <= time) {
            world.inject(from, to, &echo);
        }
    }
    assert!(media[0] + media[1] >= 14, "{media:?}");
    media[1]
}

#[test]
fn an_observer_who_echoes_sooner_than_the_party_gets_nothing() {
    for first in (0..250).step_by(42) {
        assert_eq!(sent_to_a_near_observer(21, 18, &[first]), 0, "at {first} ms");
    }
}

#[test]
fn an_observer_who_changes_ports_quickly_gets_nothing_of_a_muted_partys() {
    for last in (100..200).step_by(10) {
        assert_eq!(sent_to_a_near_observer(400, 0, &[10, last - 26, last]), 0, "at {last} ms");
    }
}
