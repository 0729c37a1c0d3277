//! An SFU sends many streams in one call, and the same stream in many.

use std::ops::Range;

use emulation::ServerKind::Lite;
use meshline_attack::address;
use wire::VideoRate;

use crate::{Call, HOMES, Stage, ms};

/// The length of the packets that these tests add. The modelled server's own have another.
const BYTES: usize = 111;

/// Has the server add these streams of audio to all `calls`, for so many `frames`. Returns how many packets are lost.
fn lost(stage: &mut Stage, calls: &[Call], ssrcs: Range<u32>, frames: u32) -> usize {
    let ports: Vec<_> = calls.iter().map(|call| stage.ports(call)[0]).collect();
    let mut missing = 0;
    for frame in 0..frames + 20 {
        for ssrc in ssrcs.clone().filter(|_| frame < frames) {
            let mut packet = [0x806f_0000 + frame, frame * 960, ssrc].map(u32::to_be_bytes).concat();
            packet.resize(BYTES, 0);
            calls.iter().zip(&ports).for_each(|(call, &port)| stage.world.inject(call.server, port, &packet));
            missing += calls.len();
        }
        let is_browser = |to| calls.iter().any(|call| call.browser == to);
        missing -= stage.capture(ms(20)).iter().filter(|it| is_browser(it.1) && it.2.len() == BYTES).count();
    }
    missing
}

#[test]
fn further_streams_of_audio_are_reserved_as_video_is_and_dated_like_the_first() {
    for streams in [2, 12, 40] {
        let mut stage = Stage::new();
        let credentials = stage.world.mint_ice(VideoRate(4_000), HOMES);
        let call = stage.connect(credentials, Lite);
        // A slow last mile leaves no room for an error in a packet's age.
        for relay in stage.world.directory.clone().relays().map(address) {
            stage.world.slow_paths.insert([relay, call.browser], ms(270));
        }
        // The unused reservation has been given back by then.
        stage.world.run(ms(20_000));
        assert_eq!(lost(&mut stage, &[call], 1..streams, 1_700), 0, "{streams} streams");
        // Two frames may go as best effort while the reservation grows.
        let policed = stage.world.total(|it| it.counters.policed);
        assert!(
            policed < 2 * u64::from(streams),
            "{streams} streams: {policed} packets were beyond the reservation"
        );
    }
}

#[test]
fn a_listener_hears_a_stream_again_after_it_has_skipped_to_where_that_is_in_another_call() {
    let mut stage = Stage::new();
    let first = stage.call(Lite);
    let second = loop {
        let call = stage.call(Lite);
        if stage.edge(&call) == stage.edge(&first) {
            break call;
        }
        stage.world.kill(call.server);
    };
    let calls = [first, second];
    let ports = calls.each_ref().map(|call| stage.ports(call)[0]);
    calls.iter().for_each(|call| stage.world.browser(call.server).is_muted = true);
    let mut heard = 0;
    for frame in 0..650 {
        let mut packet = [0x806f_0000 + frame, frame * 960, 7].map(u32::to_be_bytes).concat();
        packet.resize(BYTES, 0);
        if !(100..250).contains(&frame) {
            stage.world.inject(calls[0].server, ports[0], &packet);
        }
        let mut sent = stage.capture(ms(10));
        stage.world.inject(calls[1].server, ports[1], &packet);
        sent.extend(stage.capture(ms(10)));
        heard +=
            sent.iter().filter(|it| frame >= 450 && it.1 == calls[0].browser && it.2.len() == BYTES).count();
    }
    assert_eq!(heard, 200);
}

/// An edge takes such a stream for that of another call, whose party a NAT has moved, until the next check.
#[test]
fn a_stream_that_another_call_already_has_under_the_same_ssrc_loses_at_most_its_first_packet() {
    let mut stage = Stage::new();
    let calls = [(); 5].map(|()| stage.call(Lite));
    for ssrc in 1..4 {
        let packet = [0x806f_ffff, 0_u32.wrapping_sub(960), ssrc].map(u32::to_be_bytes).concat();
        for call in &calls[..2] {
            let [port, _] = stage.ports(call);
            stage.world.inject(call.server, port, &packet);
            stage.world.browser(call.server).is_muted = true;
        }
        stage.world.run(ms(10_000));
        let lost = lost(&mut stage, &calls[2..], ssrc..ssrc + 1, 200);
        assert!(lost <= 3, "{lost}");
        calls[..2].iter().for_each(|call| stage.world.browser(call.server).is_muted = false);
    }
    assert!(calls[2..].iter().all(|call| stage.assert_heard(call) < ms(25)));
}
