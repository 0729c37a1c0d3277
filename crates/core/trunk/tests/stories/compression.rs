//! Short headers on a caller's trunk save bytes, and cost nothing else.

use meshline_trunk::Payloads;
use wire::{Purpose, Span};

use crate::rig::*;
use crate::seeds;

fn talking(conditions: Conditions, seed: u64) -> Rig {
    let mut rig = Rig::access(conditions, seed);
    rig.marks_audio = true;
    rig.start_calls(1, 0);
    rig.run(ms(1_000));
    rig.ends.iter_mut().for_each(|end| end.wire.tap = Some(Vec::new()));
    rig
}

fn sent(rig: &Rig, end: usize) -> Vec<Vec<u8>> {
    rig.ends[end].wire.tap.iter().flatten().map(|(_, datagram)| datagram.clone()).collect()
}

#[test]
fn audio_and_its_acknowledgement_cost_nine_bytes_and_the_tag() {
    for seed in seeds() {
        let mut rig = talking(path(40), seed);
        rig.run(ms(10_000));
        for datagrams in [NEAR, FAR].map(|end| sent(&rig, end)) {
            // The rig's payload is 139 bytes and its kind.
            let shortest = datagrams.iter().filter(|datagram| datagram.len() == 9 + 139 + 16).count();
            assert!(datagrams.len() <= 505 && shortest >= 480, "{shortest} of {}", datagrams.len());
        }
    }
}

#[test]
fn no_loss_reordering_or_outage_makes_a_header_unreadable() {
    for seed in seeds() {
        let rough = Conditions { loss: 0.02, burst: ms(30), reorder: 0.05, jitter: ms(25), ..path(40) };
        let mut rig = talking(rough, seed);
        for (end, outage) in [100, 400, 520, 1_100, 1_500].into_iter().flat_map(|it| [(NEAR, it), (FAR, it)])
        {
            rig.ends[end].wire.conditions = Conditions { loss: 1.0, ..path(40) };
            rig.run(ms(outage));
            rig.set_path(path(40));
            rig.run(ms(1_000));
            rig.set_path(rough);
            rig.run(ms(1_000));
        }
        for end in [NEAR, FAR] {
            assert!(sent(&rig, end).iter().filter(|it| Purpose::has_short_header(it)).count() > 200);
            let counters = rig.ends[end].endpoint.counters();
            assert_eq!((counters.replayed, counters.malformed, counters.strangers), (0, 0, 0));
        }
    }
}

#[test]
fn brief_acknowledgements_hide_no_loss_and_invent_none() {
    for (seed, loss) in seeds().flat_map(|seed| [(seed, 0.0), (seed, 0.01)]) {
        let mut rig = talking(path(40), seed);
        rig.ends[NEAR].wire.conditions.loss = loss;
        let since = rig.now;
        rig.run(ms(30_000));
        assert_eq!(rig.finish(since).lost, 0.0);
        let [up, down] = [NEAR, FAR].map(|end| rig.ends[end].endpoint.counters().clone());
        let missed = up.sent - down.received;
        assert!(up.resent <= missed + 1 && rig.quality(FAR).loss == 0.0, "{up:?} {down:?}");
    }
}

#[test]
fn a_datagram_that_was_withheld_is_not_taken_for_a_later_one() {
    let mut rig = talking(path(40), 1);
    rig.ends[NEAR].wire.conditions.loss = 1.0;
    rig.run(ms(20));
    let withheld = sent(&rig, NEAR).pop().unwrap();
    assert!(Purpose::has_short_header(&withheld));
    // The caller falls quiet, so its numbers stay near while the stamp's low bits come round again.
    rig.stop_calls();
    rig.set_path(path(40));
    rig.run(Span(128 << 13));
    rig.send(NEAR, 100);
    rig.run(ms(30));
    let ((edge, now), mut payloads) = (rig.at(FAR), Payloads::default());
    edge.handle_datagram(now, address(NEAR), &mut withheld.clone(), &mut payloads);
    assert_eq!((payloads.len(), edge.counters().replayed), (0, 1));
}
