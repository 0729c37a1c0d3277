use wire::RelayId;
use wire::TrafficClass::{Audio, BestEffort, Control, Video, VideoProtection};

use super::*;
use crate::format::PAYLOAD_HEADER;

const LINK: LinkId = LinkId(1);
const PEER: Peer = Peer::Relay(RelayId { site: SiteId(0), index: 0 });

/// A stream of packets: its link, class, packet size, and the packets that it sends each millisecond.
type Stream = (LinkId, TrafficClass, usize, u32);

fn at(millis: u64) -> Instant {
    Instant((1_000 + millis) * 1_000)
}

/// A scheduler with a link of 8 Mbit/s, which is 1,000 bytes in each millisecond.
fn scheduler() -> Scheduler {
    let mut scheduler = Scheduler::default();
    scheduler.set_link_rate(at(0), LINK, Rate::from_kbps(8_000));
    scheduler
}

/// Runs the streams for ten seconds. Gives the bytes of each that were sent in a millisecond, and its longest wait.
fn run<const N: usize>(scheduler: &mut Scheduler, streams: [Stream; N]) -> [(usize, Span); N] {
    let mut sent = [(0, Span::ZERO); N];
    for now in (0..10_000).map(at) {
        let mut count = |payload: &Payload| {
            let (bytes, wait) = &mut sent[payload.flow as usize];
            (*bytes, *wait) =
                (*bytes + PAYLOAD_HEADER + payload.body.len(), (now - payload.sent_at.at).max(*wait));
        };
        for (flow, (link, class, size, packets)) in (0..).zip(streams) {
            let (deadline, body) = (now + Span::from_millis(300), &[0; 1_000][..size - PAYLOAD_HEADER]);
            let payload = Payload {
                sent_at: now.into(),
                deadline,
                class,
                flow,
                content: crate::Content::Media,
                head: &[],
                body,
            };
            (0..packets)
                .filter(|_| scheduler.submit(now, link, PEER, &payload))
                .for_each(|_| count(&payload));
        }
        scheduler.serve(now, |packet| count(&packet.payload()));
    }
    sent.map(|(bytes, wait)| ((bytes + 50_000) / 100_000 * 10, wait))
}

#[test]
fn a_class_gets_only_what_the_higher_ones_leave() {
    let streams = [
        (LINK, BestEffort, 500, 1),
        (LINK, VideoProtection, 500, 1),
        (LINK, Video, 600, 1),
        (LINK, Audio, 100, 1),
    ];
    let sent = run(&mut scheduler(), streams);
    assert_eq!(sent.map(|(bytes, _)| bytes), [0, 300, 600, 100]);
    // Video is served in batches, so it may wait for as long as the shaper's burst.
    assert!(sent[2].1 <= Span::from_millis(5) && sent[3].1 == Span::ZERO, "{sent:?}");
}

#[test]
fn streams_of_one_class_share_equally_and_a_light_one_does_not_wait() {
    let sent = run(&mut scheduler(), [(LINK, Audio, 1_000, 3), (LINK, Audio, 300, 2), (LINK, Audio, 100, 1)]);
    assert_eq!(sent.map(|(bytes, _)| bytes), [450, 450, 100]);
    assert!(sent[2].1 <= Span::from_millis(10), "{sent:?}");
}

#[test]
fn a_flood_of_video_delays_another_stream_by_one_turn_at_most() {
    let sent = run(&mut scheduler(), [(LINK, Video, 1_000, 3), (LINK, Video, 200, 1)]);
    assert!(sent[1].0 == 200 && sent[1].1 < Span::from_millis(50), "{sent:?}");
}

#[test]
fn what_can_not_be_sent_in_time_is_dropped_and_counted() {
    let mut scheduler = scheduler();
    let sent = run(&mut scheduler, [(LINK, Audio, 200, 10), (LINK, Video, 1_000, 1)]);
    assert_eq!((sent[0].0, sent[0].1, sent[1].0), (1_000, AUDIO_WAIT, 0));
    let [audio, video] = [Audio, Video].map(|class| scheduler.expired[class as usize]);
    assert!((49_000..50_000).contains(&audio) && (9_600..10_000).contains(&video), "{audio}, {video}");
}

/// A round takes so long that each stream's oldest packet has expired by its turn.
#[test]
fn streams_take_turns_even_when_most_of_their_packets_expire() {
    let mut scheduler = Scheduler::default();
    scheduler.set_link_rate(at(0), LINK, Rate::from_kbps(60));
    let mut last_sent = [at(0); 8];
    for (millis, now) in (0..10_000).map(|millis| (millis, at(millis))) {
        let (flow, deadline) = (millis as u32 % 20, now + Span::from_millis(300));
        let payload = Payload {
            sent_at: now.into(),
            deadline,
            class: Audio,
            flow,
            content: crate::Content::Media,
            head: &[],
            body: &[0; 130],
        };
        if flow < 8 && scheduler.submit(now, LINK, PEER, &payload) {
            last_sent[flow as usize] = now;
        }
        scheduler.serve(now, |packet| last_sent[packet.flow as usize] = now);
        assert!(last_sent.iter().all(|&sent| now - sent < Span::from_millis(250)), "at {millis} ms");
    }
}

#[test]
fn a_flood_of_control_can_not_starve_audio() {
    let sent = run(&mut scheduler(), [(LINK, Control, 1_000, 5), (LINK, Audio, 300, 1)]);
    assert_eq!(sent[1].0, 300);
}

#[test]
fn the_machines_rate_goes_by_class_across_links() {
    let mut scheduler = scheduler();
    scheduler.set_rate(at(0), Rate::from_kbps(12_000));
    let sent = run(&mut scheduler, [(LinkId::LOCAL, VideoProtection, 1_000, 2), (LINK, Video, 1_000, 2)]);
    assert_eq!(sent.map(|(bytes, _)| bytes), [500, 1_000]);
}

#[test]
fn repair_waits_for_higher_classes_and_padding_for_all() {
    let mut scheduler = scheduler();
    assert!(scheduler.allows_padding(at(0), LINK));
    run(&mut scheduler, [(LINK, Video, 1_000, 2)]);
    let allows = [Audio, Video].map(|class| scheduler.allows_repair(at(10_000), LINK, class.protection()));
    assert_eq!((allows, scheduler.allows_padding(at(10_000), LINK)), ([true, false], false));
}

#[test]
fn a_standing_queue_sends_whole_frames_that_can_cross_the_link_in_time() {
    let (mut scheduler, delay) = (Scheduler::default(), Span::from_millis(100));
    scheduler.set_link_rate(at(0), LINK, Rate::from_kbps(800));
    scheduler.set_link_delay(LINK, delay);
    let mut in_time = [0; 300];
    for (millis, now) in (0..9_900).map(|millis| (millis, at(millis))) {
        let mut count = |payload: &Payload| {
            in_time[(payload.sent_at.at - at(0)).0 as usize / 33_000] +=
                u32::from(now + delay <= payload.deadline);
        };
        let payload = Payload {
            sent_at: now.into(),
            deadline: now + Span::from_millis(385),
            class: Video,
            flow: 0,
            content: crate::Content::Media,
            head: &[],
            body: &[0; 1_200],
        };
        (0..5)
            .filter(|_| millis % 33 == 0 && scheduler.submit(now, LINK, PEER, &payload))
            .for_each(|_| count(&payload));
        scheduler.serve(now, |packet| count(&packet.payload()));
    }
    // The link has room for 164.
    let whole = in_time.iter().filter(|&&packets| packets == 5).count();
    assert!(whole >= 155, "{whole} frames");
}
