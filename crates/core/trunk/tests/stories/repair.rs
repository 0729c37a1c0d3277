//! Loss is made up for, in time and at a bounded cost.

use wire::Purpose;

use crate::rig::*;
use crate::seeds;

/// Runs calls for five seconds, and gives their fate and the bytes sent for each byte of payload.
fn carry(rig: &mut Rig, calls: u64, video: u64) -> (Tally, f64) {
    let (since, before) = (rig.now, rig.bytes());
    rig.start_calls(calls, video);
    rig.run(ms(if calls > 10 { 5_000 } else { 120_000 }));
    let tally = rig.finish(since);
    let ratio = (rig.bytes() - before) as f64 / tally.payload as f64;
    (tally, ratio)
}

#[test]
fn resends_hide_a_tenth_lost_on_the_atlantic() {
    for seed in seeds() {
        let mut rig = Rig::relays(path(72), seed);
        rig.set_path(Conditions { loss: 0.1, jitter: ms(2), ..path(72) });
        let (tally, ratio) = carry(&mut rig, 150, 37);
        assert!(tally.lost < 0.000_5 && tally.late < 0.003 && ratio < 1.4, "{tally:?} {ratio}");
    }
}

#[test]
fn bursts_reordering_duplicates_and_damage_are_all_hidden_at_once() {
    for seed in seeds() {
        let mut rig = Rig::relays(path(72), seed);
        let foul = Conditions { loss: 0.05, burst: ms(15), jitter: ms(2), ..path(72) };
        rig.set_path(Conditions { reorder: 0.02, duplicate: 0.02, corrupt: 0.005, ..foul });
        let (tally, ratio) = carry(&mut rig, 150, 37);
        assert!(tally.lost < 0.000_5 && tally.late < 0.005 && ratio < 1.4, "{tally:?} {ratio}");
    }
}

#[test]
fn parity_hides_loss_from_the_first_packet_where_a_resend_would_be_too_late() {
    for seed in seeds() {
        let mut rig = Rig::relays(Conditions { loss: 0.05, jitter: ms(2), ..path(290) }, seed);
        let (tally, ratio) = carry(&mut rig, 150, 37);
        assert!(tally.lost < 0.001 && tally.p99 <= ms(220) && ratio < 1.6, "{tally:?} {ratio}");
    }
}

#[test]
fn a_lone_call_is_repaired_too() {
    for (seed, rtt) in seeds().flat_map(|seed| [(seed, 72), (seed, 290)]) {
        let mut rig = Rig::relays(Conditions { loss: 0.05, ..path(rtt) }, seed);
        let (tally, _) = carry(&mut rig, 1, 0);
        assert!(tally.lost < 0.002 && tally.late < 0.005, "{rtt} {tally:?}");
    }
}

#[test]
fn the_last_packet_is_resent_though_nothing_follows_it() {
    let mut rig = Rig::relays(path(40), 1);
    rig.ends[NEAR].wire.conditions.loss = 1.0;
    rig.send(NEAR, 100);
    rig.run(ms(1));
    rig.set_path(path(40));
    rig.run(ms(80));
    assert!(rig.packets[0].ages.is_some());
}

#[test]
fn repair_is_nearly_free_on_a_clean_link_however_it_jitters() {
    for (seed, rtt) in seeds().flat_map(|seed| [(seed, 72), (seed, 290)]) {
        let clean = Conditions { loss: 0.001, jitter: ms(5), ..path(rtt) };
        let mut perfect = Rig::relays(path(rtt), seed);
        let (tally, ratio) = carry(&mut perfect, 150, 37);
        let links = perfect.ends.iter().flat_map(|end| end.endpoint.bytes_by_link());
        let bare = ratio - links.map(|(_, bytes)| bytes.repair).sum::<u64>() as f64 / tally.payload as f64;
        let (_, repaired) = carry(&mut Rig::relays(clean, seed), 150, 37);
        assert!(repaired < bare * 1.02, "{rtt}: {repaired} against {bare}");
    }
}

#[test]
fn loss_is_measured_although_it_is_repaired() {
    let mut rig = Rig::relays(Conditions { loss: 0.1, ..path(72) }, 1);
    let (tally, _) = carry(&mut rig, 150, 0);
    assert!(tally.lost < 0.01 && (0.07..0.13).contains(&rig.quality(NEAR).loss));
}

#[test]
fn repair_is_capped_when_most_is_lost() {
    let (_, clean) = carry(&mut Rig::relays(path(20), 1), 150, 37);
    let mut rig = Rig::relays(path(20), 1);
    rig.set_path(Conditions { loss: 0.6, ..path(20) });
    let (_, lossy) = carry(&mut rig, 150, 37);
    assert!(lossy < clean * 1.65, "{lossy} against {clean}");
}

#[test]
fn an_audio_call_costs_its_edge_no_datagram_but_its_own() {
    let mut rig = Rig::access(path(20), 1);
    let before =
        rig.ends.each_ref().map(|end| (end.wire.datagrams, end.wire.by_purpose[Purpose::Probe as usize]));
    let (_, ratio) = carry(&mut rig, 1, 0);
    for (end, (datagrams, probes)) in rig.ends.iter().zip(before) {
        assert!(end.wire.datagrams - datagrams <= 6_000 + 2);
        assert!(end.wire.by_purpose[Purpose::Probe as usize] - probes <= 1);
    }
    // The payload, the layers above, the payload's header, the trunk's with its acknowledgement, and UDP's.
    assert!(ratio <= f64::from(100 + 40 + 4 + 42 + 28) / 100.0, "{ratio}");
}

#[test]
fn a_busy_trunk_bundles_and_holds_nothing_over_a_millisecond() {
    let mut rig = Rig::relays(Conditions { delay: ms(10), ..Conditions::default() }, 1);
    let (tally, ratio) = carry(&mut rig, 1_000, 0);
    assert!(tally.p99 <= ms(31) && ratio < 1.52, "{tally:?} {ratio}");
}

#[test]
fn parity_outlasts_most_bursts_where_a_resend_would_be_too_late() {
    let (mut of_audio, mut of_all) = (0.0, 0.0);
    for seed in seeds() {
        let mut rig = Rig::relays(path(290), seed);
        rig.set_path(Conditions { loss: 0.05, burst: ms(15), ..path(290) });
        let (since, before) = (rig.now, rig.bytes());
        rig.start_calls(40, 10);
        rig.run(ms(60_000));
        let tally = rig.finish(since);
        let ratio = (rig.bytes() - before) as f64 / tally.payload as f64;
        assert!(tally.lost < 0.01 && tally.late < 0.01 && ratio < 1.9, "{tally:?} {ratio}");

        let audio = rig.packets.iter().filter(|packet| packet.payload == 100);
        of_audio +=
            audio.clone().filter(|packet| packet.ages.is_none()).count() as f64 / audio.count() as f64;
        of_all += tally.lost;
    }
    // One long burst decides a seed, so they are taken together.
    assert!(of_audio < of_all * 0.8, "speech fares no better than video: {of_audio} against {of_all}");
}

#[test]
fn every_byte_on_the_wire_is_counted_once_by_its_purpose() {
    let mut rig = Rig::relays(Conditions { loss: 0.05, ..path(40) }, 1);
    let (peer, before) = (rig.ends[NEAR].peer.unwrap(), rig.ends[NEAR].wire.bytes);
    rig.ends[NEAR].endpoint.set_link(peer, LINK);
    rig.start_streams(NEAR, 20, 0);
    rig.run(ms(5_000));
    assert_eq!(rig.finish(rig.now - ms(5_000)).lost, 0.0);
    let (_, bytes) = rig.ends[NEAR].endpoint.bytes_by_link().find(|&(link, _)| link == LINK).unwrap();
    // Each payload is 140 bytes, behind a header of four.
    assert_eq!((bytes.first_copy, bytes.second_copy, bytes.control), (rig.packets.len() as u64 * 144, 0, 0));
    assert_eq!(bytes.first_copy + bytes.repair + bytes.framing, rig.ends[NEAR].wire.bytes - before);
    assert!((bytes.first_copy / 25..bytes.first_copy / 5).contains(&bytes.repair), "{bytes:?}");
}
