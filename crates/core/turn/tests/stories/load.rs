//! What a packet costs, and what gives way when a worker lacks the time.

use std::net::SocketAddr;

use meshline_turn::{Client, Rules, Sockets};
use wire::{Instant, Span};

use crate::client::{CHANNEL, User};
use crate::world::{Host, LONDON, World};

/// Calls within one server, oldest first.
fn calls(world: &mut World, count: u8) -> Vec<[User; 2]> {
    let call = |number| {
        let [mut a, mut b] = [0, 1].map(|side| User::allocated(world, LONDON, number * 2 + side));
        a.bind(world, CHANNEL, b.relayed).unwrap();
        b.bind(world, CHANNEL, a.relayed).unwrap();
        [a, b]
    };
    (0..count).map(call).collect()
}

fn packet(sequence: u16, is_video: bool) -> Vec<u8> {
    let (ticks, bytes) = if is_video { (1_800, 1_000) } else { (960, 100) };
    let timestamp = (u32::from(sequence) * ticks).to_be_bytes();
    [&[0x80, 96][..], &sequence.to_be_bytes(), &timestamp, &vec![is_video.into(); bytes]].concat()
}

/// Sockets that only count the packets for clients.
struct Counting(usize);

impl Sockets for Counting {
    fn open(&mut self, _: u16) -> bool {
        false
    }
    fn close(&mut self, _: u16) {}
    fn send_to_client(&mut self, _: Client, _: &[u8]) {}
    fn send_to_peer(&mut self, _: u16, _: SocketAddr, _: &[u8]) {}
    fn pass_to_workers(&mut self, _: u16, _: SocketAddr, _: &[u8]) {}
    fn relay_to_client(&mut self, _: Client, _: &[&[u8]], _: Instant) {
        self.0 += 1;
    }
}

#[test]
fn a_packet_allocates_nothing_from_one_client_to_the_other() {
    let mut world = World::new(100.0, Rules::default());
    let (client, mut sent, mut allocations) = (calls(&mut world, 1)[0][0].client, Counting(0), 0);
    for sequence in 0..400 {
        world.run(Span::from_millis(20));
        let data = [&CHANNEL.to_be_bytes()[..], &108_u16.to_be_bytes(), &packet(sequence, false)].concat();
        let (now, Host { relay, server, .. }) = (world.now, world.host(LONDON));
        let cost = allocation_counter::measure(|| {
            server.handle_client(now, now, client, &data, &mut sent);
            relay.handle_embedded_batch(now, &mut server.outboxes()[0]);
            server.handle_edge(now, &mut relay.embedded_outboxes()[0], &mut sent);
        });
        allocations += if sequence < 200 { 0 } else { cost.count_total };
    }
    assert_eq!((sent.0, allocations), (400, 0));
}

#[test]
fn a_workers_backlog_sheds_all_video_and_then_the_newest_calls() {
    let mut world = World::new(100.0, Rules::default());
    let calls = calls(&mut world, 4);
    for sequence in 0..200_u16 {
        for [sender, _] in &calls {
            [false, true].iter().for_each(|&it| sender.send_on_channel(&mut world, &packet(sequence, it)));
        }
        // From 2 s on, its input waits longer and longer.
        for ms in (0..20).map(|ms| u64::from(sequence) * 20 + ms) {
            if ms > 2_000 {
                world.host(LONDON).backlog = Some(Span::from_millis(ms - 2_000) / 8);
            }
            world.run(Span::from_millis(1));
        }
    }
    let mut heard = |[_, receiver]: &[User; 2]| {
        let packets = receiver.collect(&mut world);
        [0, 1].map(|kind| packets.iter().filter(|it| it.payload[11] == kind).count())
    };
    let ([oldest_audio, oldest_video], [newest_audio, newest_video]) = (heard(&calls[0]), heard(&calls[3]));
    assert_eq!(oldest_audio, 200);
    assert!(
        (oldest_video.max(newest_video)..200).contains(&newest_audio),
        "{oldest_video}, {newest_video}, {newest_audio}"
    );
}
