//! Relays, paths and the sidecar itself fail under calls.

use emulation::ServerKind::Lite;
use meshline_attack::{APP_KEY, World, address, relay, with_ice};
use wire::{Deadline, Issuer, RelayId, SiteId, Span, VideoRate};

use crate::{HOMES, KINDS, Stage, ms};

/// The longest gap of six calls, when a `fault` hits the edge of each of three in turn. Relays then start again.
fn longest_gap(fault: impl Fn(&mut World, RelayId)) -> Span {
    let mut stage = Stage::new();
    let calls: Vec<_> = KINDS.repeat(2).into_iter().map(|kind| stage.call(kind)).collect();
    for (call, phase) in calls.iter().zip([0, 7, 13]) {
        let edge = stage.edge(call);
        assert_eq!(edge.site, SiteId(HOMES[0]));
        fault(&mut stage.world, edge);
        stage.world.run(ms(2_000));
        assert_ne!(stage.edge(call), edge);
        stage.world.wake(address(edge));
        stage.world.start(edge);
        stage.world.run(ms(8_000 + phase));
    }
    calls.iter().map(|call| stage.assert_heard(call)).max().unwrap()
}

#[test]
fn an_edge_that_dies_or_freezes_leaves_no_gap_of_200_ms() {
    assert!(longest_gap(|world, edge| world.kill(address(edge))) < ms(200));
    assert!(longest_gap(|world, edge| world.pause(address(edge))) < ms(200));
}

#[test]
fn an_edge_that_drains_leaves_no_gap() {
    let drain = |world: &mut World, edge| {
        let now = world.now;
        world.relay(edge).drain(now);
    };
    assert!(longest_gap(drain) < ms(40));
}

#[test]
fn relays_that_were_drained_as_a_call_began_stand_by_once_they_are_put_back() {
    let mut stage = Stage::new();
    let whole = (*stage.world.directory).clone();
    let mut drained = whole.clone();
    drained.drained.relays.extend(whole.relays().filter(|it| it.index > 0 || !HOMES.contains(&it.site.0)));
    stage.world.reload(drained);
    let call = stage.call(Lite);
    stage.world.run(ms(3_000));
    stage.world.reload(whole);
    stage.world.run(ms(10_000));
    for party in [call.server, call.browser] {
        stage.world.browser(party).longest_gap = Span::ZERO;
    }
    let edge = stage.edge(&call);
    stage.world.kill(address(edge));
    stage.world.run(ms(6_000));
    assert!(stage.assert_heard(&call) < ms(200));
}

#[test]
fn a_party_leaves_a_dark_site_within_a_second_and_returns_however_late_that_does() {
    let mut stage = Stage::new();
    let (calls, home) = (KINDS.map(|kind| stage.call(kind)), [0, 1, 2].map(|index| relay(HOMES[0], index)));
    home.into_iter().for_each(|it| stage.world.kill(address(it)));
    // A browser would have forgotten those candidates after 15 s.
    stage.world.run(ms(40_000));
    home.into_iter().for_each(|it| stage.world.start(it));
    stage.world.run(ms(15_000));
    for call in &calls {
        let gap = stage.assert_heard(call);
        assert!(gap < ms(1_000), "{gap:?}");
        assert!(home.contains(&stage.edge(call)));
    }
}

#[test]
fn a_party_leaves_an_edge_that_only_it_cannot_reach_within_a_second() {
    for (is_up_broken, is_down_broken) in [(true, true), (true, false), (false, true)] {
        let mut stage = Stage::new();
        let call = stage.call(Lite);
        let ([_, port], edge) = (stage.ports(&call), address(stage.edge(&call)));
        stage.world.broken_paths.extend(is_up_broken.then_some([port, edge]));
        stage.world.broken_paths.extend(is_down_broken.then_some([edge, port]));
        stage.world.run(ms(10_000));
        assert!(stage.assert_heard(&call) < ms(1_000));
    }
}

/// The browser asserts that no packet is late.
#[test]
fn a_queue_between_a_server_and_its_sidecar_makes_no_packet_late() {
    for kind in KINDS {
        let mut stage = Stage::new();
        let call = stage.call(kind);
        let [port, _] = stage.ports(&call);
        stage.world.run(ms(3_000));
        for queue_ms in (0..1_000).step_by(4).chain([1_000; 100]).chain((0..1_000).rev().step_by(10)) {
            stage.world.slow_paths.insert([call.server, port], ms(queue_ms));
            stage.world.run(ms(20));
        }
        stage.world.slow_paths.clear();
        stage.world.run(ms(2_000));
        stage.assert_heard(&call);
    }
}

#[test]
fn a_queue_towards_a_server_costs_nothing_of_what_it_sends() {
    for kind in KINDS {
        let mut stage = Stage::new();
        let call = stage.call(kind);
        let [port, _] = stage.ports(&call);
        stage.world.run(ms(3_000));
        stage.world.slow_paths.insert([port, call.server], ms(300));
        stage.world.run(ms(8_000));
        stage.assert_heard(&call);
        assert!(stage.world.browser(call.browser).longest_gap < ms(45));
    }
}

#[test]
fn a_sidecar_that_restarts_carries_on_unasked_at_the_edges_that_it_had() {
    let mut stage = Stage::new();
    let calls = KINDS.map(|kind| stage.call(kind));
    let first = stage.edge(&calls[0]);
    stage.world.kill(address(first));
    stage.world.run(ms(62_000));
    let (edges, now) = (calls.each_ref().map(|it| stage.edge(it)), stage.world.now);
    for party in calls.iter().flat_map(|it| [it.server, it.browser]) {
        stage.world.browser(party).longest_gap = Span::ZERO;
    }
    stage.world.sidecar(stage.sidecar).restart(now, true);
    stage.world.run(ms(100));
    for (call, edge) in calls.iter().zip(edges) {
        assert!(stage.assert_heard(call) < ms(45) && stage.edge(call) == edge);
    }
}

#[test]
fn a_sidecar_that_has_lost_its_folder_gives_a_new_call_nothing_of_the_one_that_had_its_ports() {
    let mut stage = Stage::new();
    let old = stage.call(Lite);
    let (ports, now) = (stage.ports(&old), stage.world.now);
    stage.world.sidecar(stage.sidecar).restart(now, false);
    let call = stage.call(Lite);
    stage.world.run(ms(25_000));
    stage.assert_heard(&call);
    assert_eq!(stage.ports(&call), ports);
}

#[test]
fn after_a_start_with_a_new_folder_a_server_on_another_host_gets_no_new_call_for_35_s() {
    let mut stage = Stage::new();
    let (old, now) = (stage.call(Lite), stage.world.now);
    stage.world.sidecar(stage.sidecar).sidecar.keep_quiet(now, vec![stage.sidecar.ip()]);
    stage.world.run(ms(31_000));
    let call = stage.call(Lite);
    let status = stage.status(&call);
    assert!(status.server.is_none() && status.why.unwrap().contains("new folder"), "{status:?}");
    stage.world.run(ms(7_000));
    stage.assert_heard(&call);
    assert!(stage.assert_heard(&old) < ms(25));
}

#[test]
fn a_sidecar_that_stalls_passes_on_nothing_late() {
    let mut stage = Stage::new();
    let call = stage.call(Lite);
    // A slow last mile leaves a packet little time to spare.
    for relay in stage.world.directory.clone().relays().map(address) {
        stage.world.slow_paths.insert([call.browser, relay], ms(250));
    }
    stage.world.run(ms(5_000));
    for stall_ms in [25, 60, 150, 450, 3_000] {
        stage.world.sidecar(stage.sidecar).stalled_until = stage.world.now + ms(stall_ms);
        stage.world.run(ms(stall_ms + 2_000));
        stage.assert_heard(&call);
        assert_eq!(stage.counters().late > 0, stall_ms > 30);
    }
}

#[test]
fn nor_does_it_pass_on_a_data_channels_record() {
    let mut stage = Stage::new();
    let call = stage.call(Lite);
    let ([_, port], edge) = (stage.ports(&call), address(stage.edge(&call)));
    for (number, stall_ms) in [(1, 10), (2, 900)] {
        let record = [23, 0xfe, 0xfd, 0, 1, 0, 0, 0, 0, 0, number, 0, 1, 0];
        stage.world.deafen(call.server);
        stage.world.sidecar(stage.sidecar).stalled_until = stage.world.now + ms(stall_ms);
        stage.world.inject(edge, port, &record);
        let is_passed =
            stage.capture(ms(stall_ms + 40)).iter().any(|it| it.1 == call.server && it.2 == record);
        assert_eq!(is_passed, stall_ms < 30);
    }
}

/// Another call's connection may have that port next.
#[test]
fn the_port_of_a_server_that_has_died_is_sent_its_call_for_under_a_second() {
    for (kind, is_muted) in KINDS.into_iter().flat_map(|kind| [(kind, false), (kind, true)]) {
        let mut stage = Stage::new();
        let call = stage.call(kind);
        stage.world.browser(call.server).is_muted = is_muted;
        stage.world.run(ms(4_000));
        assert!(stage.world.browser(call.server).longest_gap < ms(40));
        stage.world.kill(call.server);
        stage.world.run(ms(750));
        let sent = stage.status(&call).to_server;
        stage.world.run(ms(30_000));
        assert_eq!(stage.status(&call).to_server, sent, "{kind:?}");
    }
}

#[test]
fn a_server_that_was_cut_off_hears_as_soon_as_it_is_back() {
    for (kind, is_muted) in KINDS.into_iter().flat_map(|kind| [(kind, false), (kind, true)]) {
        let mut stage = Stage::new();
        let call = stage.call(kind);
        let [port, _] = stage.ports(&call);
        stage.world.browser(call.server).is_muted = is_muted;
        for cut_ms in [900, 2_000, 4_000, 12_000] {
            stage.world.sever(port, call.server, true);
            stage.world.run(ms(cut_ms));
            stage.world.sever(port, call.server, false);
            stage.world.run(ms(250));
            let heard = stage.world.browser(call.server).heard[0];
            stage.world.run(ms(5_000));
            assert!(stage.world.browser(call.server).heard[0] >= heard + 249, "{kind:?} after {cut_ms} ms");
        }
    }
}

#[test]
fn a_packet_that_the_network_copies_is_passed_on_once() {
    let mut stage = Stage::new();
    let call = stage.call(Lite);
    let ports = stage.ports(&call);
    for (from, to, datagram) in stage.capture(ms(300)).into_iter().filter(|it| ports.contains(&it.1)) {
        stage.world.inject(from, to, &datagram);
    }
    stage.assert_heard(&call);
    assert_eq!(stage.counters().repeats, 15);
}

#[test]
fn a_copy_is_known_for_as_long_as_the_calls_deadline() {
    let mut stage = Stage::new();
    let patient = |it| with_ice(Issuer::new(&APP_KEY).with_deadline(it, Deadline::LONGEST));
    let credentials = stage.world.mint_ice(VideoRate::NONE, HOMES).map(patient);
    let call = stage.connect(credentials, Lite);
    let [_, port] = stage.ports(&call);
    for (from, to, datagram) in stage.capture(ms(1_400)).into_iter().filter(|it| it.1 == port) {
        stage.world.inject(from, to, &datagram);
    }
    stage.assert_heard(&call);
    assert_eq!(stage.counters().repeats, 70);
}

/// `SIDECAR_SEEDS=500` tries more.
#[test]
fn after_random_faults_every_call_is_heard_and_no_packet_was_late_or_repeated() {
    for seed in 0..std::env::var("SIDECAR_SEEDS").map_or(4, |it| it.parse().unwrap()) {
        println!("seed {seed}");
        let mut stage = Stage::new();
        let calls = KINDS.map(|kind| stage.call(kind));
        for step in 0..8 {
            let [kind, call, length, rest, ..] = wire::mix(seed, step).to_le_bytes();
            let (call, length) = (&calls[usize::from(call) % calls.len()], ms(u64::from(length).pow(2) / 16));
            let (edge, now) = (stage.edge(call), stage.world.now);
            let Stage { world, sidecar } = &mut stage;
            match kind % 6 {
                0 => world.kill(address(edge)),
                1 => world.relay(edge).drain(now),
                2 => world.pause(address(edge)),
                3 => world.deafen(*sidecar),
                4 => world.sidecar(*sidecar).stalled_until = now + length,
                _ => world.sidecar(*sidecar).restart(now, true),
            }
            world.run(length);
            [address(edge), *sidecar].into_iter().for_each(|host| world.wake(host));
            if kind % 6 < 2 {
                world.start(edge);
            }
            world.run(ms(100 + u64::from(rest) * 10));
        }
        stage.world.run(ms(5_000));
        calls.iter().for_each(|call| _ = stage.assert_heard(call));
    }
}

/// Candidates bid for it meanwhile, and it then follows the last, whose bid is over. No media comes that would draw it back.
#[test]
fn a_sidecar_that_was_paused_for_seconds_finds_its_edge_again() {
    for pause_ms in [2_000, 4_000, 6_000] {
        let mut stage = Stage::new();
        let call = stage.call(Lite);
        let Stage { world, sidecar } = &mut stage;
        world.run(ms(3_000));
        world.browser(call.browser).is_muted = true;
        world.sidecar(*sidecar).stalled_until = world.now + ms(pause_ms);
        world.run(ms(pause_ms + 1_000));
        let before = world.browser(call.browser).heard[0];
        world.run(ms(1_000));
        assert!(world.browser(call.browser).heard[0] >= before + 49, "{pause_ms}");
    }
}

/// The server resends its last packet, as after a NACK, just after the edge of both parties has died.
#[test]
fn a_packet_that_went_to_one_edge_is_not_resent_to_the_next() {
    let mut stage = Stage::new();
    let credentials = stage.world.mint_ice(wire::VideoRate::NONE, [1, 1]);
    let call = stage.connect(credentials, Lite);
    stage.world.run(ms(3_000));
    let (from, to, packet) =
        stage.capture(ms(20)).into_iter().rfind(|it| it.0 == call.server && it.2[0] >> 6 == 2).unwrap();
    stage.world.browser(call.server).is_muted = true;
    stage.world.run(ms(10));
    let edge = stage.edge(&call);
    stage.world.kill(address(edge));
    stage.world.run(ms(300));
    stage.world.inject(from, to, &packet);
    stage.world.run(ms(50));
    stage.world.browser(call.server).is_muted = false;
    stage.assert_heard(&call);
}
