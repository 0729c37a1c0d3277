//! Promise 2 by ICE, for the random streams and last miles of the TURN server's stories. Times are in ms.

#[path = "../../../turn/tests/stories/last_mile.rs"]
#[expect(dead_code, reason = "only a TURN client answers its peer's checks")]
mod last_mile;

use std::collections::BTreeSet;

use attack::{World, address, directory};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::{LIFETIME, Span, VideoRate};

use self::last_mile::{Fault, draw};
use crate::ms;

const LENGTH: u64 = 18_000;

/// How much later than a `fault` says a packet that is sent `now` comes out. A burst takes a twentieth of the time in which it
/// was sent, so that it keeps its order. The link is `free` from then.
fn serialisation(fault: &Fault, now: u64, free: &mut Span) -> Span {
    let exit = ms(fault.exits(now, &[0]).first().copied().unwrap_or(now));
    *free = exit.max(*free + ms(1) / 20);
    *free - exit
}

/// The delay that a `fault` has for what is sent `now`. What is lost takes longer than the story.
fn delay(fault: &Fault, now: u64) -> Span {
    ms(fault.exits(now, &[0]).first().copied().unwrap_or(LENGTH * 2) - now)
}

fn play(seed: u64) {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let ((tracks, [up, down]), one_way) = (draw(random), random.random_range(1..70));
    let mut world = World::new(directory(&[1, 1], 100.0));
    let credentials = world.mint_ice(VideoRate::USUAL, [1, 0]);
    let [a, b] = credentials.each_ref().map(|it| world.browse(it));
    let relays = Vec::from_iter(world.directory.relays().map(address));
    world.slow_paths.extend(relays.iter().flat_map(|&it| [[a, it], [it, a]]).map(|it| (it, ms(one_way))));
    world.browser(a).is_muted = true;
    [a, b].into_iter().for_each(|party| world.browser(party).is_judged = false);
    world.run(ms(3_000));
    if random.random() {
        let ([ufrag, password], own) = (world.browser(a).client.own_ice(), &credentials[0]);
        let leg = wire::Claims::peek(&own.token).unwrap().leg();
        world.relay(own.edges[0].id).note_page_password(leg, &ufrag, &password);
    }
    let (mut sequences, mut sent, mut heard) = (vec![65_000; tracks.len()], Vec::new(), BTreeSet::new());
    let story = format!("seed {seed}: {one_way} ms, {up:?}, {down:?}, {tracks:?}");
    let mut free = [Span::ZERO; 2];
    for now in 0..LENGTH + 400 {
        let way_up = ms(one_way) + serialisation(&up, now, &mut free[0]);
        let way_down = ms(one_way) + serialisation(&down, now, &mut free[1]);
        world.tap = Some(Vec::new());
        let edge = world.browser(a).client.edge().unwrap();
        for ((ssrc, track), sequence) in (0..).zip(&tracks).zip(&mut sequences) {
            let Some(packet) = track.packet(now, ssrc, sequence) else { continue };
            for exit in up.exits(now, &packet) {
                world.slow_paths.insert([a, edge], ms(exit - now) + way_up);
                world.inject(a, edge, &packet);
            }
            sent.push((now, packet));
        }
        for &relay in &relays {
            world.slow_paths.insert([a, relay], delay(&up, now) + way_up);
            world.slow_paths.insert([relay, a], delay(&down, now) + way_down);
        }
        world.run(ms(1));
        for (.., packet) in world.tap.take().unwrap().into_iter().filter(|it| it.1 == b && it.2[0] == 0x80) {
            let age = now - u64::from_be_bytes(packet[12..20].try_into().unwrap());
            assert!(ms(age) <= LIFETIME, "a packet came {age} ms old at {now}: {story}");
            assert!(heard.insert(packet), "a packet came twice at {now}: {story}");
        }
    }
    let calm = up.end().max(down.end()) + 1_000..LENGTH;
    let lost = Vec::from_iter(
        sent.iter().filter(|it| calm.contains(&it.0) && !heard.contains(&it.1)).map(|it| it.0),
    );
    assert!(
        lost.is_empty(),
        "{} packets that were in time were dropped, from {:?} to {:?}: {story}",
        lost.len(),
        lost.first(),
        lost.last()
    );
}

/// `SEEDS=100..5000` runs others.
#[test]
fn whatever_the_streams_and_the_last_mile_nothing_comes_late_or_twice_and_media_is_back_within_a_second() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..100".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let fails = |&seed: &u64| std::panic::catch_unwind(|| play(seed)).is_err();
    let failed: Vec<_> = (first.parse().unwrap()..end.parse().unwrap()).filter(fails).collect();
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}

#[test]
#[should_panic(expected = "packets that were in time were dropped")]
fn known_issue_a_frame_is_lost_long_after_a_downlink_was_cut() {
    play(254);
}
