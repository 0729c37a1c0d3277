//! A client moves its media to a pair at other servers, which know nothing of its streams.

use std::collections::VecDeque;

use wire::{LIFETIME, Span};

use super::connection::*;
use crate::last_mile::rtp;

const LIFETIME_MS: u64 = LIFETIME.0 / 1_000;

/// When each packet that is heard was sent, and its age. The client sends audio on the new pair for three seconds, and what
/// it sends at each time comes out of its uplink at that time's `exit`. It answers checks, and perhaps `echoes` challenges.
fn heard_on_a_new_pair(echoes: bool, exit: impl Fn(u64) -> u64) -> Vec<(u64, u64)> {
    let (mut world, _) = connected(100.0);
    let [mut a, mut b] = checked_pair(&mut world, USERS, SECOND, 1).parties;
    check(&mut world, &mut b, &a, 1);
    world.run(Span::from_secs(1));
    let (mut uplink, mut heard) = (VecDeque::new(), Vec::new());
    for now in 0..4_000 {
        for (_, message) in world.inboxes.remove(&a.client.address).unwrap_or_default() {
            let class = if message.len() > 4 + rtp::CHALLENGE_BYTES { 1 } else { 0x11 };
            if class == 1 || echoes {
                uplink.push_back((exit(now), [&[1, class, 0, 0], &message[8..24]].concat()));
            }
        }
        if now % 20 == 0 && now < 3_000 {
            uplink.push_back((exit(now), rtp(now, 7, (now / 20) as u16, now * 48, 60)));
        }
        if now == 2_000 {
            check(&mut world, &mut a, &b, 1);
        }
        while let Some((_, packet)) = uplink.pop_front_if(|it| it.0 <= now) {
            a.send_on_channel(&mut world, &packet);
        }
        for (_, message) in world.inboxes.remove(&b.client.address).unwrap_or_default() {
            let sent = (message[4] == 0x80).then(|| u64::from_be_bytes(message[16..24].try_into().unwrap()));
            heard.extend(sent.map(|sent| (sent, now - sent)));
        }
        world.run(Span::from_millis(1));
    }
    heard
}

#[test]
fn packets_that_waited_in_a_stall_as_a_client_changed_servers_are_not_delivered_late() {
    for (echoes, stall) in [true, false].into_iter().flat_map(|it| [(it, 390), (it, 700)]) {
        let heard = heard_on_a_new_pair(echoes, |sent| sent.max(stall));
        assert_eq!(heard.iter().find(|it| it.1 > LIFETIME_MS), None, "a packet was delivered late");
        assert_eq!(heard.iter().filter(|it| it.0 >= 700).count(), 115, "echoes: {echoes}");
    }
}

#[test]
fn nor_are_those_that_wait_in_a_standing_queue() {
    for echoes in [true, false] {
        let heard = heard_on_a_new_pair(echoes, |sent| (sent + 600).min(sent.max(2_000)));
        assert_eq!(heard.iter().find(|it| it.1 > LIFETIME_MS), None, "a packet was delivered late");
        assert_eq!(heard.iter().filter(|it| it.0 >= 2_500).count(), 25, "echoes: {echoes}");
    }
}

#[test]
fn those_that_did_not_wait_are_all_heard() {
    for echoes in [true, false] {
        let heard = heard_on_a_new_pair(echoes, |sent| sent + 30);
        assert_eq!((heard.len(), heard.iter().find(|it| it.1 > 250)), (150, None), "echoes: {echoes}");
    }
}

/// The uplink passes one of the frame's packets every 50 ms, and no answer before those.
#[test]
fn the_end_of_a_first_frame_that_stalls_is_not_delivered_late() {
    let (mut world, _) = connected(100.0);
    let [a, mut b] = checked_pair(&mut world, ["v1500:alice", "v1500:bob"], SECOND, 2).parties;
    check(&mut world, &mut b, &a, 2);
    let checks = a.collect(&mut world);
    a.send_on_channel(&mut world, &[&[1, 1, 0, 0], &checks[0].payload[4..20]].concat());
    a.send_on_channel(&mut world, &FINISHED);
    b.send_on_channel(&mut world, &FINISHED);
    while a.collect_after(&mut world, Span::from_millis(1)).iter().all(|it| it.payload != FINISHED) {}
    let sent = world.now;
    for number in 0..16 {
        a.send_on_channel(&mut world, &rtp(0, 7, number, 0, 1_100));
        world.run(Span::from_millis(50));
    }
    let heard: Vec<_> = b.collect(&mut world).into_iter().filter(|it| it.payload[0] == 0x80).collect();
    assert!(heard.iter().all(|it| it.at - sent <= LIFETIME), "a packet was delivered late");
    assert!(heard.len() >= 7, "only {} were heard", heard.len());
}
