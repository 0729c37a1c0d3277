//! Junk, forgeries and replays are counted, change nothing, and can't be used to flood a third party.

use std::net::SocketAddr;

use meshline_trunk::{Counters, Endpoint, Event, Payloads, Settings};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::rig::*;

fn dropped(counters: &Counters) -> u64 {
    counters.malformed + counters.forged + counters.replayed + counters.strangers
}

/// A working trunk of either kind, and all that its near end has ever sent.
fn overheard(access: bool) -> (Rig, Vec<Vec<u8>>) {
    let mut rig =
        if access { Rig::dialling(path(20), 1) } else { Rig::strangers(path(20), Settings::default(), 1) };
    rig.ends[NEAR].wire.tap = Some(Vec::new());
    rig.link(NEAR);
    rig.run(ms(100));
    rig.start_calls(1, 0);
    rig.run(ms(100));
    let tap = rig.ends[NEAR].wire.tap.take().unwrap();
    rig.run(ms(20));
    (rig, tap.into_iter().map(|(_, datagram)| datagram).collect())
}

fn inject(rig: &mut Rig, end: usize, from: SocketAddr, datagram: &[u8]) {
    let (endpoint, now) = rig.at(end);
    endpoint.handle_datagram(now, from, &mut datagram.to_vec(), &mut Payloads::default());
}

fn bytes_to(rig: &Rig, victim: SocketAddr) -> usize {
    rig.ends[FAR].wire.tap.iter().flatten().filter(|(to, _)| *to == victim).map(|(_, sent)| sent.len()).sum()
}

#[derive(Clone, Debug)]
enum Mischief {
    Junk(Vec<u8>),
    Replay(Index),
    Flip(Index, Index, u8),
    Truncate(Index, Index),
}

fn mischief() -> impl Strategy<Value = Mischief> {
    prop_oneof![
        prop::collection::vec(any::<u8>(), 0..1_500).prop_map(Mischief::Junk),
        any::<Index>().prop_map(Mischief::Replay),
        (any::<Index>(), any::<Index>(), 1..=255_u8)
            .prop_map(|(which, at, bits)| Mischief::Flip(which, at, bits)),
        (any::<Index>(), any::<Index>()).prop_map(|(which, at)| Mischief::Truncate(which, at)),
    ]
}

impl Mischief {
    fn datagram(&self, overheard: &[Vec<u8>]) -> Vec<u8> {
        match self {
            Self::Junk(junk) => junk.clone(),
            Self::Replay(which) => which.get(overheard).clone(),
            Self::Flip(which, at, bits) => {
                let mut datagram = which.get(overheard).clone();
                *at.get_mut(&mut datagram) ^= bits;
                datagram
            }
            Self::Truncate(which, at) => {
                which.get(overheard)[..at.index(which.get(overheard).len())].to_vec()
            }
        }
    }
}

proptest! {
    #[test]
    fn every_bad_datagram_is_counted_and_the_call_goes_on(
        access: bool,
        tricks in prop::collection::vec((mischief(), 0..2_usize), 1..40),
    ) {
        let (mut rig, overheard) = overheard(access);
        let (since, events) = (rig.now, rig.ends.each_ref().map(|end| end.events.len()));
        rig.ends[FAR].wire.tap = Some(Vec::new());
        for (trick, end) in tricks {
            let (datagram, before) = (trick.datagram(&overheard), dropped(rig.ends[end].endpoint.counters()));
            let sent = bytes_to(&rig, address(66));
            inject(&mut rig, end, address(66), &datagram);
            rig.run(ms(1));
            prop_assert_eq!(dropped(rig.ends[end].endpoint.counters()), before + 1);
            prop_assert!(bytes_to(&rig, address(66)) - sent <= datagram.len());
        }
        // One more frame, so that there is a packet to lose however few the tricks were.
        rig.run(ms(20));
        prop_assert_eq!(rig.finish(since).lost, 0.0);
        prop_assert_eq!(rig.ends.each_ref().map(|end| end.events.len()), events);
    }
}

#[test]
fn the_replay_of_an_earlier_sessions_handshake_does_not_disturb_the_present_one() {
    let (mut rig, overheard) = overheard(false);
    rig.restart(NEAR);
    rig.run(ms(500));
    let (since, events) = (rig.now, rig.ends[FAR].events.len());
    overheard.iter().for_each(|datagram| inject(&mut rig, FAR, address(NEAR), datagram));
    rig.run(ms(10));
    overheard.iter().for_each(|datagram| inject(&mut rig, FAR, address(NEAR), datagram));
    rig.run(ms(6_000));
    assert_eq!(rig.finish(since).lost, 0.0);
    assert_eq!(rig.ends[FAR].events.len(), events);
}

#[test]
fn a_relay_without_the_listed_key_gets_no_answer() {
    let mut rig = Rig::strangers(path(20), Settings::default(), 1);
    let (endpoint, now) = rig.at(NEAR);
    *endpoint = Endpoint::for_relay(
        now,
        relay_id(NEAR),
        &identity(9),
        directory().into(),
        Settings::default(),
        [9; 32],
    );
    rig.link(NEAR);
    rig.run(ms(3_000));
    assert!(rig.ends[FAR].wire.datagrams == 0 && rig.ends[FAR].endpoint.counters().forged > 0);
}

#[test]
fn a_caller_that_is_not_accepted_gets_no_answer() {
    let mut rig = Rig::strangers(path(20), Settings::default(), 1);
    let (endpoint, now) = rig.at(NEAR);
    *endpoint = Endpoint::for_caller(now, Settings::default(), [9; 32]);
    endpoint.dial(now, address(FAR), identity(FAR).exchange_key(), b"no token");
    rig.run(ms(31_000));
    assert_eq!(rig.ends[FAR].wire.datagrams, 0);
    assert!(matches!(rig.ends[NEAR].events[..], [(_, Event::Closed(_))]));
}

#[test]
fn a_caller_can_not_turn_its_video_on_a_victim() {
    let mut rig = Rig::access(path(20), 1);
    rig.start_streams(FAR, 1, 1);
    rig.run(ms(500));
    // Its next datagram bears the victim's address, and it sees nothing of what is sent there.
    rig.ends[NEAR].wire.conditions.loss = 1.0;
    (rig.ends[NEAR].wire.tap, rig.ends[FAR].wire.tap) = (Some(Vec::new()), Some(Vec::new()));
    rig.run(ms(50));
    let (_, spoofed) = rig.ends[NEAR].wire.tap.take().unwrap().pop().unwrap();
    inject(&mut rig, FAR, address(66), &spoofed);
    rig.run(ms(5_000));
    assert!((1..=spoofed.len()).contains(&bytes_to(&rig, address(66))));
}

#[test]
fn a_forged_word_that_the_session_is_unknown_does_not_end_it() {
    for access in [false, true] {
        let (mut rig, _) = overheard(access);
        let since = rig.now;
        for _ in 0..20 {
            rig.ends[NEAR].wire.tap = Some(Vec::new());
            rig.run_until(|rig| rig.ends[NEAR].wire.tap.as_ref().is_some_and(|tap| !tap.is_empty()));
            let (_, seen) = rig.ends[NEAR].wire.tap.take().unwrap().remove(0);
            inject(&mut rig, NEAR, address(FAR), &[&[4 << 2], &seen[1..9]].concat());
            rig.run(ms(100));
        }
        assert!(rig.is_up());
        assert_eq!(rig.finish(since).lost, 0.0);
    }
}

#[test]
fn a_hello_is_welcomed_at_a_second_address_which_leaves_the_first_unproved() {
    let (victim, mut rig) = (address(7), Rig::dialling(path(20), 1));
    let ((caller, now), mut hello) = (rig.at(NEAR), wire::Outbox::default());
    caller.advance(now, &mut hello);
    rig.ends[FAR].wire.tap = Some(Vec::new());
    inject(&mut rig, FAR, victim, hello.iter().next().unwrap().1);
    rig.run(ms(140));
    let welcome = bytes_to(&rig, victim);
    rig.ends[NEAR].wire.tap = Some(Vec::new());
    rig.run(ms(25));
    let sent = rig.ends[NEAR].wire.tap.clone().unwrap();
    assert!(welcome > 0 && sent.len() == 1, "only the hello has been repeated");

    assert!(rig.run_until(Rig::is_up) < ms(100));
    assert_eq!(rig.ends[FAR].endpoint.counters().roams, 1, "the address was challenged");
    assert_eq!(bytes_to(&rig, victim), welcome);
}

#[test]
fn a_ping_is_answered_in_as_many_bytes_and_a_pong_is_not() {
    let (victim, mut rig) = (address(7), Rig::relays(path(20), 1));
    let [ping, pong] = meshline_trunk::ping_and_pong(9);
    rig.ends[FAR].wire.tap = Some(Vec::new());
    [&ping, &pong].iter().for_each(|datagram| inject(&mut rig, FAR, victim, datagram));
    rig.run(ms(10));
    assert!(rig.ends[FAR].wire.tap.iter().flatten().any(|sent| *sent == (victim, pong.clone())));
    assert_eq!(bytes_to(&rig, victim), ping.len());
}
