//! One direction of a last mile stops for seconds.

use wire::{Instant, LIFETIME};

use crate::rig::*;
use crate::seeds;

/// Audio flows both ways, over an uplink that once showed a queue.
fn talking(seed: u64) -> Rig {
    let mut rig = Rig::access(path(40), seed);
    rig.start_calls(1, 0);
    rig.ends[NEAR].wire.conditions.delay = ms(100);
    rig.run(ms(100));
    rig.set_path(path(40));
    rig.run(ms(2_000));
    rig
}

/// What `end` sends is lost for 3 s. Gives when that began, and the bytes that were lost.
fn stop(end: usize, seed: u64) -> (Rig, Instant, u64) {
    let mut rig = talking(seed);
    let (began, before) = (rig.now, rig.ends[end].wire.bytes);
    rig.ends[end].wire.conditions.loss = 1.0;
    rig.run(ms(3_000));
    let bytes = rig.ends[end].wire.bytes - before;
    rig.set_path(path(40));
    rig.run(ms(1_000));
    rig.finish(began);
    (rig, began, bytes)
}

fn all_arrive(rig: &Rig, from: usize, since: Instant) -> bool {
    let mut packets = rig.packets.iter().filter(|packet| packet.from == from && packet.sent_at >= since);
    packets.all(|packet| packet.ages.is_some_and(|(age, _)| age < LIFETIME))
}

#[test]
fn a_blocked_direction_gets_a_quarter_of_its_audios_bytes_and_resumes_with_the_newest() {
    for (seed, end) in seeds().flat_map(|seed| [(seed, NEAR), (seed, FAR)]) {
        let (rig, began, bytes) = stop(end, seed);
        // As plain UDP, 150 of the rig's packets take 25,200 bytes.
        assert!(bytes < 6_300, "{bytes}");
        assert!(all_arrive(&rig, end, began + ms(2_850)));
    }
}

#[test]
fn the_direction_that_works_loses_nothing_although_it_is_not_acknowledged() {
    for (seed, end) in seeds().flat_map(|seed| [(seed, NEAR), (seed, FAR)]) {
        let (rig, began, _) = stop(end, seed);
        assert!(all_arrive(&rig, 1 - end, began));
    }
}

#[test]
fn an_edge_keeps_sending_through_a_long_stop_of_an_uplink_that_has_shown_a_queue() {
    let mut rig = talking(1);
    let began = rig.now;
    rig.ends[NEAR].wire.conditions.loss = 1.0;
    rig.run(ms(15_000));
    rig.finish(began);
    assert!(all_arrive(&rig, FAR, began));
}
