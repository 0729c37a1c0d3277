//! Paths that drop long datagrams, and paths with a dead route among parallel ones.

use meshline_trunk::{Counters, Event, Health, Settings};
use wire::{MAX_PAYLOAD, MAX_TOKEN, Span};

use crate::rig::*;
use crate::seeds;

fn narrow(rtt_ms: u64, mtu: u64) -> Conditions {
    Conditions { mtu: Some(mtu), ..path(rtt_ms) }
}

fn counters(rig: &Rig) -> Counters {
    rig.ends[NEAR].endpoint.counters().clone()
}

/// The longest that any packet took. The gap between complete frames is at most one frame's time more than
/// this exceeds the usual.
fn slowest(rig: &Rig) -> Span {
    let took = |packet: &Packet| packet.ages.map_or(Span::from_secs(1), |(age, _)| age);
    rig.packets.iter().map(took).max().expect("packets were sent")
}

#[test]
fn video_loses_nothing_and_has_no_gap_when_the_mtu_falls_in_a_call() {
    for seed in seeds() {
        for (is_access, rtt, calls, mtu) in
            [(false, 70, 1, 1_280), (false, 70, 40, 1_280), (false, 100, 10, 1_200), (true, 40, 1, 1_200)]
        {
            let mut rig = if is_access { Rig::access(path(rtt), seed) } else { Rig::relays(path(rtt), seed) };
            let began = rig.now;
            rig.start_calls(calls, calls);
            rig.run(ms(2_000));
            rig.set_path(narrow(rtt, mtu));
            rig.run(ms(2_000));
            assert_eq!(rig.finish(began).lost, 0.0);
            let gap = slowest(&rig) - ms(10 + rtt / 2) + ms(34);
            assert!(gap < ms(200), "a gap of {gap:?} with {calls} calls and a round trip of {rtt} ms");
            assert!(rig.is_up() && rig.quality(NEAR).loss < 0.01, "{:?}", rig.quality(NEAR));
        }
    }
}

#[test]
fn a_call_that_begins_in_a_tunnel_needs_no_resend() {
    for seed in seeds() {
        let mut rig = Rig::access(narrow(40, 1_200), seed);
        let began = rig.now;
        rig.start_calls(1, 1);
        rig.run(ms(2_000));
        assert_eq!((rig.finish(began).lost, counters(&rig).resent), (0.0, 0));
    }
}

#[test]
fn the_longest_payload_crosses_the_narrowest_path_with_nothing_else_to_show_the_way() {
    for seed in seeds() {
        let mut rig = Rig::relays(narrow(40, 1_200), seed);
        assert!(rig.send(NEAR, MAX_PAYLOAD - 40));
        rig.run(ms(400));
        assert!(rig.packets[0].ages.is_some());
    }
}

#[test]
fn the_longest_token_is_greeted_over_the_narrowest_path() {
    let mut rig = Rig::dialling(narrow(40, 1_200), 1);
    let ((caller, now), token) = (rig.at(NEAR), [7; MAX_TOKEN + 2]);
    caller.dial(now, address(FAR), identity(FAR).exchange_key(), &token);
    rig.run(ms(100));
    let is_greeted = |event: &Event| matches!(event, Event::Greeted { greeting, .. } if *greeting == token);
    assert!(rig.ends[FAR].events.iter().any(|(_, event)| is_greeted(event)));
}

/// The short hop needs no parity, and the long one has no time for a resend.
#[test]
fn resends_and_parity_each_repair_halves() {
    for seed in seeds() {
        for rtt in [20, 290] {
            let conditions = Conditions { loss: 0.02, reorder: 0.02, duplicate: 0.02, ..narrow(rtt, 1_200) };
            let mut rig = Rig::relays(conditions, seed);
            rig.start_calls(10, 10);
            rig.run(ms(2_000));
            let began = rig.now;
            rig.run(ms(3_000));
            let lost = rig.finish(began).lost;
            assert!(lost < 0.003, "{rtt} ms: {lost} lost");
            let Counters { split, resent, recovered, .. } = counters(&rig);
            assert!(
                split > 0 && [resent, recovered].map(|it| it > 0) == [rtt == 20, rtt == 290],
                "{rtt} ms: {resent} {recovered}"
            );
        }
    }
}

#[test]
fn nothing_is_split_once_a_path_has_widened_or_proved_wide() {
    for seed in seeds() {
        for mut rig in [Rig::relays(narrow(40, 1_280), seed), Rig::access(path(40), seed)] {
            rig.start_calls(1, 1);
            rig.run(ms(1_000));
            rig.set_path(path(40));
            rig.run(ms(1_000));
            let split = counters(&rig).split;
            rig.run(ms(2_000));
            assert!(split > 0 && counters(&rig).split == split);
        }
    }
}

#[test]
fn a_callers_probe_is_answered_in_kind_so_that_the_edge_need_split_nothing() {
    for seed in seeds() {
        let mut rig = Rig::access(path(40), seed);
        rig.start_streams(NEAR, 1, 1);
        rig.run(ms(500));
        rig.start_streams(FAR, 1, 1);
        rig.run(ms(500));
        assert_eq!(rig.ends[FAR].endpoint.counters().split, 0);
    }
}

#[test]
fn a_trunk_leaves_a_dead_route_in_either_direction_or_both_and_stays_off_it() {
    for seed in seeds() {
        for dead in [[0b0101, 0], [0, 0b0101], [0b0011, 0b1001]] {
            let mut rig = Rig::relays(path(70), seed);
            rig.start_calls(10, 2);
            rig.run(ms(1_000));
            (0..2).for_each(|end| rig.ends[end].wire.conditions.dead_ports = dead[end]);
            rig.run(ms(300));
            let (mended, silences) = (rig.now, counters(&rig).silences);
            assert!(rig.health(NEAR) < Health::Silent && rig.health(FAR) < Health::Silent);
            rig.run(ms(3_000));
            assert_eq!((rig.finish(mended).lost, counters(&rig).silences), (0.0, silences));
        }
    }
}

/// The first answer to get through is an old one, which proves no port and must not end the search.
#[test]
fn a_trunk_that_is_dead_both_ways_falls_silent_only_once() {
    for seed in seeds() {
        for alternate in 1..8 {
            let mut rig = Rig::relays(path(70), seed * 8 + alternate);
            rig.start_calls(10, 2);
            rig.run(ms(500));
            rig.set_path(Conditions { dead_ports: 1 | 1 << alternate, ..path(70) });
            rig.run_until(|rig| rig.health(NEAR) == Health::Silent);
            // As a relay does, which has other ways for them.
            rig.stop_calls();
            rig.run_until(Rig::is_up);
            let mended = rig.now;
            rig.start_calls(10, 2);
            rig.run(ms(500));
            rig.finish(mended);
            assert_eq!(rig.ends.each_ref().map(|end| end.endpoint.counters().silences), [1, 1]);
        }
    }
}

#[test]
fn relays_connect_although_the_routes_between_their_listening_ports_are_dead() {
    for seed in seeds() {
        let mut rig = Rig::strangers(Conditions { dead_ports: 1, ..path(70) }, Settings::default(), seed);
        rig.link(NEAR);
        rig.link(FAR);
        rig.run(ms(15_000));
        let began = rig.now;
        rig.start_calls(1, 0);
        rig.run(ms(1_000));
        assert_eq!(rig.finish(began).lost, 0.0);
    }
}

#[test]
fn a_firewall_that_passes_only_the_listening_port_does_not_keep_a_trunk_silent() {
    for seed in seeds() {
        let open = Conditions { dead_ports: !1, ..path(70) };
        let mut rig = Rig::relays(open, seed);
        rig.start_calls(10, 0);
        rig.set_path(Conditions { loss: 1.0, ..open });
        rig.run(ms(500));
        rig.set_path(open);
        assert!(rig.run_until(Rig::is_up) < ms(150));
    }
}
