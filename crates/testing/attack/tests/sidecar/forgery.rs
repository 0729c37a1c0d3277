//! Whoever can forge a source address draws no media from a sidecar, and no more bytes than they send.

use std::net::Ipv4Addr;

use emulation::ServerKind::Lite;
use meshline_attack::{Handle, address};
use sidecar::stun::{Binding, Key, Role, Signer};
use sidecar::{Request, ServerIce};
use wire::IP_UDP_OVERHEAD;

use crate::{HOMES, KINDS, Stage, ms};

fn victim(port: u16) -> Handle {
    (Ipv4Addr::new(203, 0, HOMES[0], 9), port).into()
}

fn is_stun(datagram: &[u8]) -> bool {
    Binding::parse(datagram).is_some()
}

#[test]
fn a_forger_who_knows_the_password_draws_no_media_and_no_more_than_it_sends() {
    for kind in KINDS {
        let mut stage = Stage::new();
        let call = stage.call(kind);
        let ([port, _], ice) = (stage.ports(&call), stage.status(&call).ice);
        // The shortest check that verifies, from more addresses than a party remembers.
        let check = Signer::new("", &ice.pwd, "").check(7.into(), Role::Nominating);
        let mut captured = Vec::new();
        for count in 1..=60 {
            (0..count).for_each(|_| stage.world.inject(victim(count), port, &check));
            captured.extend(stage.capture(ms(5)));
        }
        captured.extend(stage.capture(ms(35_000)));
        for count in 1..=60 {
            let drawn: Vec<_> = captured.iter().filter(|it| it.1 == victim(count)).map(|it| &it.2).collect();
            let bytes: usize = drawn.iter().map(|it| it.len() + IP_UDP_OVERHEAD).sum();
            assert!(
                (usize::from(count > 1)..=usize::from(count) * (check.len() + IP_UDP_OVERHEAD))
                    .contains(&bytes),
                "{kind:?}"
            );
            assert!(drawn.iter().all(|it| is_stun(it)));
        }
        assert!(stage.assert_heard(&call) < ms(25), "{kind:?}");
    }
}

#[test]
fn all_of_a_call_replayed_from_another_address_draws_no_media_and_disturbs_nothing() {
    for kind in KINDS {
        let mut stage = Stage::new();
        stage.world.tap = Some(Vec::new());
        let call = stage.call(kind);
        let (recorded, ports) = (stage.world.tap.take().unwrap(), stage.ports(&call));
        for (.., datagram) in recorded.iter().filter(|it| ports.contains(&it.0) || ports.contains(&it.1)) {
            ports.into_iter().for_each(|port| stage.world.inject(victim(1), port, datagram));
        }
        for (from, _, datagram) in stage.capture(ms(5_000)).into_iter().filter(|it| it.1 == victim(1)) {
            assert!(from == ports[0] && is_stun(&datagram), "{kind:?}");
        }
        assert!(stage.assert_heard(&call) < ms(25) && stage.counters().strays > 100);
    }
}

#[test]
fn a_listed_address_that_answers_without_the_servers_password_gets_no_media() {
    let mut stage = Stage::new();
    let call = stage.call(Lite);
    let own = Key::new(&stage.status(&call).ice.pwd);
    let candidates = vec![format!("candidate:1 1 udp 1 {} 1 typ host", victim(1).ip())];
    let server = Some(ServerIce { ufrag: "other".into(), pwd: "unknown".into(), candidates });
    stage.put(&call.credential.call, Request { server, ..Request::default() }).unwrap();
    let mut checks = 0;
    for _ in 0..300 {
        for (from, to, datagram) in stage.capture(ms(10)).into_iter().filter(|it| it.1 == victim(1)) {
            let check = Binding::parse(&datagram).expect("it is sent nothing but checks");
            // As an echo service, an ICE agent and a STUN server would answer.
            for answer in [datagram.clone(), check.long_echo(), check.answer(from, &own)] {
                stage.world.inject(to, from, &answer);
            }
            checks += 1;
        }
    }
    assert!(checks > 5 && stage.counters().undeliverable > 20);
}

#[test]
fn a_challenge_in_an_edges_name_draws_no_more_bytes_than_it_has() {
    let mut stage = Stage::new();
    let call = stage.call(Lite);
    let ([_, port], edge) = (stage.ports(&call), address(stage.edge(&call)));
    let is_challenge = |it: &[u8]| Binding::parse(it).is_some_and(|it| it.is_request());
    let (.., usual) =
        stage.capture(ms(500)).into_iter().find(|it| it.1 == port && is_challenge(&it.2)).unwrap();
    let bare = [&[0, 1, 0, 0], &usual[4..20]].concat();
    for (challenge, expected) in [(&usual, usual.len()), (&bare, 0)] {
        stage.world.inject(edge, port, challenge);
        let answers =
            stage.capture(ms(100)).into_iter().filter(|it| it.0 == port && it.2[4..20] == usual[4..20]);
        assert_eq!(answers.map(|it| it.2.len()).sum::<usize>(), expected);
    }
}

#[test]
fn a_bid_in_a_standbys_name_loses_at_most_one_packet() {
    let mut stage = Stage::new();
    let call = stage.call(Lite);
    let [_, port] = stage.ports(&call);
    for hint in &call.credential.edges {
        stage.world.inject(hint.address, port, &[15; 4]);
        stage.world.run(ms(203));
    }
    assert!(stage.assert_heard(&call) < ms(45));
}
