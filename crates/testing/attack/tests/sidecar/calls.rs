//! A call's life, from its set-up to its end.

use emulation::ServerKind::Lite;
use sidecar::{Error, Request, State};
use wire::{CallId, Denied, Directory, VideoRate};

use crate::{Call, HOMES, KINDS, Stage, ms};

#[test]
fn every_kind_of_server_connects_in_either_role_and_has_standbys() {
    let mut stage = Stage::new();
    for kind in KINDS {
        let [a, b] = stage.world.mint_ice(VideoRate::USUAL, [HOMES[1], HOMES[0]]);
        let (offerer, answerer) = (stage.call(kind), stage.connect([b, a], kind));
        stage.world.browser(answerer.server).video_packets = 1;
        for call in [&offerer, &answerer] {
            assert!(stage.assert_heard(call) < ms(40), "{kind:?}");
            let status = stage.status(call);
            assert_eq!((status.state, status.standbys), (State::Admitted, call.credential.edges.len() - 1));
        }
        assert!(stage.world.browser(answerer.browser).heard[1] > 95);
    }
}

#[test]
fn two_lite_servers_call_each_other_through_their_sidecars() {
    let mut stage = Stage::new();
    for home in HOMES {
        let other = stage.world.start_sidecar(home);
        let [credential, b] = stage.world.mint_ice(VideoRate::NONE, [HOMES[0], home]);
        let server = stage.world.serve(stage.sidecar, &credential, Lite);
        let call = Call { credential, server, browser: stage.world.serve(other, &b, Lite) };
        stage.world.run(ms(1_000));
        stage.assert_heard(&call);
    }
}

/// Bids that are over by then wait in their sockets, and neither edge has any media that would draw its party back.
#[test]
fn a_call_outlives_a_pause_of_both_its_sidecars() {
    for (pause_ms, quiet_ms) in
        [3_000, 4_000, 6_000, 10_000].into_iter().flat_map(|it| [(it, 50), (it, 300), (it, 1_500)])
    {
        let mut stage = Stage::new();
        let [credential, b] = stage.world.mint_ice(VideoRate::NONE, HOMES);
        let sidecars = [stage.sidecar, stage.world.start_sidecar(HOMES[0])];
        let server = stage.world.serve(sidecars[0], &credential, Lite);
        let browser = stage.world.serve(sidecars[1], &b, Lite);
        stage.world.run(ms(5_000));
        sidecars.into_iter().for_each(|it| stage.world.pause(it));
        let waiting = stage.capture(ms(pause_ms));
        sidecars.into_iter().for_each(|it| stage.world.wake(it));
        // Media is left out, since a sidecar drops that by the kernel's time of arrival.
        for (from, to, datagram) in waiting {
            if sidecars.iter().any(|it| it.ip() == to.ip()) && datagram[0] < 0x80 {
                stage.world.inject(from, to, &datagram);
            }
        }
        // They read all that before any fresh packet of a server's.
        for is_muted in [true, false] {
            [server, browser].into_iter().for_each(|it| stage.world.browser(it).is_muted = is_muted);
            stage.world.run(ms(if is_muted { quiet_ms } else { 950 }));
        }
        stage.assert_heard(&Call { credential, server, browser });
    }
}

#[test]
fn a_call_that_has_rung_connects_without_waiting_for_the_servers_next_handshake() {
    let mut stage = Stage::new();
    let [a, credential] = stage.world.mint_ice(VideoRate::NONE, [HOMES[1], HOMES[0]]);
    let server = stage.world.serve(stage.sidecar, &credential, Lite);
    // The server has just sent its flight, and will not again for 3 s.
    stage.world.run(ms(9_300));
    assert_eq!(stage.find(&a.call).unwrap().state, State::Waiting);
    let call = Call { credential, server, browser: stage.world.browse(&a) };
    stage.world.run(ms(1_000));
    stage.assert_heard(&call);
}

#[test]
fn a_call_outlives_its_credential_even_if_the_server_only_listens() {
    let mut stage = Stage::new();
    let call = stage.call(Lite);
    stage.world.browser(call.server).is_muted = true;
    stage.world.run(ms(70_000));
    let edge = stage.edge(&call);
    stage.world.kill(meshline_attack::address(edge));
    stage.world.run(ms(3_000));
    assert_eq!(stage.status(&call).state, State::Admitted);
    assert!(stage.world.browser(call.server).longest_gap < ms(200));
}

#[test]
fn an_expired_credential_says_so_until_it_is_renewed_and_a_renewal_is_not_heard() {
    let mut stage = Stage::new();
    let [credential, _] = stage.world.mint_ice(VideoRate::NONE, HOMES);
    stage.world.run(ms(61_000));
    let name = credential.call.clone();
    let mint = |it: &mut Stage| {
        it.world.mint_named(name.clone(), VideoRate::NONE, HOMES).map(meshline_attack::with_ice)
    };
    let [fresh, other] = mint(&mut stage);
    let call = stage.connect([credential, other], Lite);
    assert_eq!(stage.status(&call).state, State::Expired);

    stage.renew(&fresh);
    stage.world.run(ms(3_000));
    stage.assert_heard(&call);
    let [next, _] = mint(&mut stage);
    stage.renew(&next);
    assert!(stage.assert_heard(&call) < ms(25));
}

#[test]
fn a_renewal_counts_only_once_a_relay_has_taken_it_and_a_bad_one_changes_nothing() {
    let mut stage = Stage::new();
    let call = stage.call(Lite);
    let name = &call.credential.call;
    for (is_good, is_edge_dead) in [(false, false), (true, false), (true, true)] {
        let [fresh, _] = stage.world.mint_named(name.clone(), VideoRate::NONE, HOMES);
        let mut ice = meshline_attack::with_ice(fresh).ice.unwrap();
        ice.pwd.extend((!is_good).then_some('x'));
        let before = stage.status(&call);
        before.edge.filter(|_| is_edge_dead).inspect(|&edge| stage.world.kill(edge));
        let request =
            Request { credential: Some(ice.clone()), generation: (!is_good).then_some(1), server: None };
        assert_eq!([(); 2].map(|()| stage.put(name, request.clone())), [Ok(()), Err(Error::Renewing)]);
        assert_eq!(stage.world.sidecar(stage.sidecar).sidecar.verdict(name, &ice), None);
        stage.world.run(ms(2_010));
        let now = stage.world.now;
        stage.world.sidecar(stage.sidecar).restart(now, true);
        let verdict = stage.world.sidecar(stage.sidecar).sidecar.verdict(name, &ice);
        assert_eq!(verdict, Some(if is_good { Ok(()) } else { Err(Error::NotTaken) }));
        stage.world.run(ms(35_000));
        assert!(stage.assert_heard(&call) < ms(200) && stage.status(&call).ice == before.ice);
    }
}

#[test]
fn a_refused_call_says_why_and_stays_refused_until_it_is_tried_again() {
    let mut stage = Stage::with_links(0.5);
    let credentials = stage.world.mint_ice(VideoRate::USUAL, HOMES);
    let call = stage.connect(credentials, Lite);
    stage.world.run(ms(1_000));
    for _ in 0..2 {
        let status = stage.status(&call);
        assert_eq!((status.state, status.refusal.as_deref()), (State::Refused, Some("capacity")));
        stage.world.run(ms(25_000));
    }
    stage.renew(&call.credential);
    stage.world.run(ms(500));
    assert_eq!((stage.status(&call).state, stage.counters().refused), (State::Waiting, 1));
}

#[test]
fn a_denied_call_ends() {
    let mut stage = Stage::new();
    let call = stage.call(Lite);
    let denied = Denied { calls: [CallId::named(&call.credential.call)].into(), ..Denied::default() };
    stage.world.reload(Directory { denied, ..(*stage.world.directory).clone() });
    stage.world.run(ms(5_000));
    let before = stage.status(&call);
    stage.world.run(ms(1_000));
    assert_eq!(stage.status(&call).to_server, before.to_server);
    assert!(before.refusal.as_deref().or(before.why).unwrap().contains("denied"), "{before:?}");
}

/// A call whose other party has just been denied.
fn call_with_denied_party(stage: &mut Stage) -> crate::Call {
    let call = call_with_party_to_deny(stage);
    deny_eve(stage);
    call
}

fn call_with_party_to_deny(stage: &mut Stage) -> crate::Call {
    let [credential, other] = stage.world.mint(VideoRate::NONE, HOMES);
    let claims = wire::Claims { sub: Some("eve".into()), ..wire::Claims::peek(&other.token).unwrap() };
    let other =
        wire::Credential { token: wire::Issuer::new(&meshline_attack::APP_KEY).sign(&claims), ..other };
    let call = stage.connect([credential, other].map(meshline_attack::with_ice), Lite);
    stage.assert_heard(&call);
    call
}

fn deny_eve(stage: &mut Stage) {
    let denied = Denied { users: [wire::UserId::named("eve")].into(), ..Denied::default() };
    stage.world.reload(Directory { denied, ..(*stage.world.directory).clone() });
}

#[test]
fn such_a_refusal_outlives_a_restart_and_can_be_tried_again_at_once() {
    for restarts in [false, true] {
        let mut stage = Stage::new();
        let call = call_with_denied_party(&mut stage);
        while stage.status(&call).state != State::Refused {
            stage.world.run(ms(50));
        }
        if restarts {
            stage.world.run(ms(7_000));
            let now = stage.world.now;
            stage.world.sidecar(stage.sidecar).restart(now, true);
            stage.world.run(ms(2_000));
            assert_eq!(stage.status(&call).state, State::Refused);
        }
        stage.renew(&call.credential);
        stage.world.run(ms(8_000));
        assert_eq!(stage.status(&call).state, State::Waiting);
    }
}

#[test]
fn a_sidecar_that_is_away_as_the_other_party_is_denied_learns_of_that_when_it_is_back() {
    for (away_s, restarts) in [(7, false), (7, true), (25, false), (45, true)] {
        let mut stage = Stage::new();
        let call = call_with_party_to_deny(&mut stage);
        stage.world.pause(stage.sidecar);
        deny_eve(&mut stage);
        stage.world.run(ms(away_s * 1_000));
        stage.world.wake(stage.sidecar);
        let now = stage.world.now;
        restarts.then(|| stage.world.sidecar(stage.sidecar).restart(now, true));
        stage.world.run(ms(10_000));
        assert_eq!(stage.status(&call).state, State::Refused, "after {away_s} s");
        stage.renew(&call.credential);
        stage.world.run(ms(8_000));
        assert_ne!(stage.status(&call).state, State::Refused);
    }
}

#[test]
fn a_call_whose_other_party_is_denied_stays_refused_until_it_is_tried_again() {
    let mut stage = Stage::new();
    let call = call_with_denied_party(&mut stage);
    for wait_ms in [4_000, 30_000] {
        stage.world.run(ms(wait_ms));
        let status = stage.status(&call);
        assert_eq!((status.state, status.refusal.as_deref()), (State::Refused, Some("denied")));
    }
    assert_eq!(stage.world.total(|status| status.callers), 0);
    stage.renew(&call.credential);
    stage.world.run(ms(500));
    assert_eq!(stage.status(&call).state, State::Waiting);
}

#[test]
fn a_server_that_dies_leaves_no_reservation_and_at_last_no_port() {
    let mut stage = Stage::new();
    let call = stage.call(Lite);
    [call.server, call.browser].into_iter().for_each(|party| stage.world.kill(party));
    stage.world.run(ms(5_000));
    assert_eq!(stage.status(&call).state, State::SeekingServer);
    stage.world.run(ms(60_000));
    assert_eq!(stage.world.total(|it| it.callers), 0);

    stage.world.directory.clone().relays().for_each(|it| stage.world.kill(meshline_attack::address(it)));
    stage.world.run(ms(570_000));
    assert_eq!((stage.counters().abandoned, stage.world.sidecar(stage.sidecar).open_ports()), (1, 0));
}

#[test]
fn a_server_that_restarts_is_connected_again_by_its_new_parameters() {
    for (kind, down_ms) in KINDS.into_iter().zip([100, 5_000, 40_000]) {
        let mut stage = Stage::new();
        let credentials = stage.world.mint_ice(VideoRate::NONE, HOMES);
        let old = stage.connect(credentials.clone(), kind);
        // Its keys are gone, so the browser needs a new connection too.
        [old.server, old.browser].into_iter().for_each(|party| stage.world.kill(party));
        stage.world.run(ms(down_ms));
        stage.put(&old.credential.call, Request { generation: Some(1), ..Request::default() }).unwrap();
        let call = stage.connect(credentials, kind);
        stage.world.run(ms(1_000));
        stage.assert_heard(&call);
    }
}

#[test]
fn a_removed_partys_ports_go_to_no_other_while_its_server_still_sends() {
    let mut stage = Stage::new();
    let old = stage.call(Lite);
    let (ports, now) = (stage.ports(&old), stage.world.now);
    assert!(stage.world.sidecar(stage.sidecar).sidecar.remove(now, &old.credential.call));
    assert!(stage.capture(ms(40_000)).iter().all(|(from, ..)| !ports.contains(from)));
    let call = stage.call(Lite);
    assert!(stage.ports(&call).iter().all(|it| !ports.contains(it)));
    stage.world.kill(old.server);
    stage.world.run(ms(31_000));
    assert_eq!(stage.world.sidecar(stage.sidecar).open_ports(), 2);
}
