//! Trunks come up, come back, follow their peers and end.

use std::net::SocketAddr;
use std::sync::Arc;

use meshline_trunk::{Endpoint, Event, Health, Payloads, Peer, Settings, session_of};
use wire::{Outbox, Span};

use crate::rig::*;
use crate::seeds;

fn has(rig: &Rig, end: usize, wanted: impl Fn(&Event) -> bool) -> bool {
    rig.ends[end].events.iter().any(|(_, event)| wanted(event))
}

fn is_closed(rig: &Rig, end: usize) -> bool {
    has(rig, end, |event| matches!(event, Event::Closed(_)))
}

fn assert_carries(rig: &mut Rig) {
    let since = rig.now;
    rig.start_calls(2, 0);
    rig.run(ms(500));
    assert_eq!(rig.finish(since).lost, 0.0);
}

#[test]
fn relays_that_dial_each_other_at_any_offset_over_a_foul_path_end_with_one_session() {
    for seed in 0..300 {
        let foul = Conditions { loss: 0.3, duplicate: 0.2, jitter: ms(60), ..path(40) };
        let mut rig = Rig::strangers(foul, Settings::default(), seed);
        rig.link(seed as usize % 2);
        rig.run(ms(seed / 2));
        rig.link(1 - seed as usize % 2);
        rig.run(ms(1_000));
        rig.set_path(path(40));
        rig.run(ms(4_000));
        assert_carries(&mut rig);
    }
}

#[test]
fn a_restarted_relay_is_back_in_two_round_trips_and_what_it_missed_can_be_reclaimed() {
    for (seed, restarted) in seeds().flat_map(|seed| [(seed, NEAR), (seed, FAR)]) {
        let (mut rig, other) = (Rig::relays(path(72), seed), 1 - restarted);
        rig.start_calls(10, 0);
        rig.run(ms(1_000));
        rig.restart(restarted);
        assert!(
            rig.run_until(|rig| has(rig, other, |event| matches!(event, Event::Restarted(_)))) < ms(2 * 72)
        );
        let mut payloads = Payloads::default();
        let (endpoint, now) = rig.at(other);
        endpoint.reclaim(now, Peer::Relay(relay_id(restarted)), &mut payloads);
        assert!(payloads.len() > 50);
        rig.run(ms(40));
        assert_carries(&mut rig);
    }
}

#[test]
fn a_relay_that_was_gone_for_a_minute_is_found_within_a_second_or_at_once_if_it_dials() {
    for (restarted, dials, within) in
        [(NEAR, false, 1_200), (FAR, false, 1_200), (NEAR, true, 120), (FAR, true, 200)]
    {
        let mut rig = Rig::relays(path(72), 1);
        rig.set_path(Conditions { loss: 1.0, ..path(72) });
        let before = rig.ends[1 - restarted].wire.datagrams;
        rig.run(ms(60_300));
        assert!(rig.ends[1 - restarted].wire.datagrams - before < 160);
        rig.restart(restarted);
        rig.set_path(path(72));
        if dials {
            rig.link(restarted);
        }
        assert!(rig.run_until(Rig::is_up) < ms(within));
    }
}

#[test]
fn a_caller_whose_edge_restarted_is_told_that_the_trunk_is_closed() {
    let mut rig = Rig::access(path(20), 1);
    rig.start_calls(1, 0);
    rig.run(ms(1_000));
    rig.restart(FAR);
    assert!(rig.run_until(|rig| is_closed(rig, NEAR)) < ms(100));
    assert!(!rig.send(NEAR, 100));
}

/// The pause falls between its hello and the welcome, and outlasts the edge's offer.
#[test]
fn a_caller_that_was_paused_in_its_handshake_finds_the_trunk_dead() {
    for pause in [6_000, 20_000] {
        let mut rig = Rig::dialling(path(40), 1);
        rig.run(ms(10));
        rig.pause(NEAR, ms(pause));
        rig.run(ms(pause + 100));
        assert!(rig.health(NEAR) == Health::Good, "the welcome was not read");
        rig.run(ms(6_000));
        assert!(
            is_closed(&rig, NEAR) || rig.health(NEAR) >= Health::Silent,
            "a dead trunk counts as healthy"
        );
    }
}

#[test]
fn both_ends_give_up_after_thirty_silent_seconds() {
    let mut rig = Rig::access(path(20), 1);
    rig.set_path(Conditions { loss: 1.0, ..path(20) });
    rig.run(ms(28_000));
    assert!(!is_closed(&rig, NEAR) && !is_closed(&rig, FAR));
    rig.run(ms(2_100));
    assert!(is_closed(&rig, NEAR) && is_closed(&rig, FAR));
    assert!(rig.ends.iter().all(|end| end.endpoint.deadline() == wire::Instant::NEVER));
}

#[test]
fn last_words_go_out_after_close_and_the_id_is_then_dead() {
    let mut rig = Rig::access(path(20), 1);
    let Some(Peer::Access(id)) = rig.ends[NEAR].peer else { panic!("a caller has an access trunk") };
    assert!(rig.send(NEAR, 100));
    rig.ends[NEAR].endpoint.close(id);
    assert!(!rig.send(NEAR, 100));
    rig.run(ms(15));
    assert!(rig.packets[0].ages.is_some());
    let (caller, now) = rig.at(NEAR);
    let next = caller.dial(now, address(FAR), identity(FAR).exchange_key(), GREETING);
    assert!(next != id && next.slot() == id.slot());
    caller.close(id);
    assert!(rig.run_until(|rig| rig.ends[NEAR].endpoint.health(Peer::Access(next)) == Health::Good) < ms(25));
}

#[test]
fn a_caller_that_changes_address_loses_nothing() {
    for seed in seeds() {
        let mut rig = Rig::access(path(20), seed);
        let since = rig.now;
        rig.start_calls(1, 1);
        rig.run(ms(1_000 + seed));
        rig.ends[NEAR].address = SocketAddr::from(([10, 9, 9, 9], 1));
        rig.run(ms(1_000));
        let tally = rig.finish(since);
        assert!(tally.lost == 0.0 && tally.late == 0.0, "{tally:?}");
    }
}

#[test]
fn the_directory_moves_a_relay_rekeys_it_and_removes_it() {
    let mut rig = Rig::relays(path(20), 1);
    let mut fleet = directory();
    let publish = |rig: &mut Rig, fleet: &wire::Directory| {
        let (endpoint, now) = rig.at(NEAR);
        endpoint.set_directory(now, Arc::new(fleet.clone()));
    };
    rig.ends[FAR].address = address(9);
    fleet.sites.get_mut(&relay_id(FAR).site).unwrap().relays.get_mut(&0).unwrap().address = address(9);
    publish(&mut rig, &fleet);
    assert_carries(&mut rig);

    fleet.sites.get_mut(&relay_id(FAR).site).unwrap().relays.get_mut(&0).unwrap().exchange_key =
        identity(9).exchange_key();
    publish(&mut rig, &fleet);
    rig.run(ms(3_000));
    assert!(rig.health(NEAR) == Health::Down && !rig.send(NEAR, 100), "the old key must no longer do");

    fleet.sites.remove(&relay_id(FAR).site);
    publish(&mut rig, &fleet);
    rig.run(ms(10));
    assert_eq!(rig.ends[NEAR].endpoint.deadline(), wire::Instant::NEVER);
}

#[test]
fn many_callers_on_one_socket_are_let_in_at_a_steady_pace_and_a_relay_goes_first() {
    let mut rig = Rig::strangers(path(20), Settings::default(), 1);
    let (edge, began) = rig.at(FAR);
    let (mut out, mut sessions) = (Outbox::default(), std::collections::BTreeSet::new());
    for caller in 0..2_000 {
        let mut endpoint = Endpoint::for_caller(began, Settings::default(), secret_seed(caller));
        endpoint.dial(began, address(FAR), identity(FAR).exchange_key(), GREETING);
        endpoint.advance(began, &mut out);
    }
    for (_, hello) in out.iter() {
        sessions.insert(session_of(hello));
        edge.handle_datagram(began, address(7), &mut hello.to_vec(), &mut Payloads::default());
    }
    rig.ends[FAR].wire.tap = Some(Vec::new());
    rig.link(NEAR);
    assert!(rig.run_until(Rig::is_up) < ms(35));
    rig.run(ms(500));

    let greeted = rig.ends[FAR].events.iter().filter(|(_, event)| matches!(event, Event::Greeted { .. }));
    let times: Vec<_> = greeted.map(|(at, _)| *at).collect();
    assert!(times.len() == 2_000 && times.windows(5).all(|five| five[4] - five[0] > Span::ZERO));
    let welcomes = rig.ends[FAR].wire.tap.iter().flatten().filter(|(to, _)| *to == address(7));
    assert_eq!(
        welcomes.map(|(_, welcome)| session_of(welcome)).collect::<std::collections::BTreeSet<_>>(),
        sessions
    );

    rig.run(ms(5_000));
    let closed = rig.ends[FAR].events.iter().filter(|(_, event)| matches!(event, Event::Closed(_)));
    assert_eq!(closed.count(), 2_000, "none of them followed up");
}

#[test]
fn a_seed_replays_byte_for_byte() {
    let [first, second] = [(); 2].map(|()| {
        let mut rig = Rig::strangers(Conditions { loss: 0.1, ..path(290) }, Settings::default(), 5);
        rig.ends[NEAR].wire.tap = Some(Vec::new());
        rig.link(NEAR);
        rig.start_calls(8, 2);
        rig.run(ms(3_000));
        rig.ends[NEAR].wire.tap.take()
    });
    assert!(first == second && first.is_some_and(|tap| tap.len() > 500));
}
