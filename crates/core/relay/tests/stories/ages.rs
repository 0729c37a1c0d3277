//! Promise 2 by ICE, for the random streams and last miles of the TURN server's stories. Times are in ms.

#[path = "../../../turn/tests/stories/last_mile.rs"]
#[expect(dead_code, reason = "only a TURN client answers its peer's checks")]
mod last_mile;

use std::collections::BTreeSet;

use attack::{World, address, directory};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::{Instant, LIFETIME, Span, VideoRate};

use self::last_mile::{Fault, OPUS, Track, draw, undated_tracks};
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

#[derive(Debug)]
struct Story {
    tracks: Vec<Track>,
    one_way: u64,
    up: Fault,
    down: Fault,
    is_page: bool,
    /// What a stall has held comes out in its order.
    keeps_order: bool,
    /// It is on TCP, and the shell dates its input to this time from then on.
    backlog_since: Option<u64>,
    /// That ends with the first echo after the fault.
    catches_up: bool,
}

impl Story {
    fn new(tracks: Vec<Track>, up: Fault) -> Self {
        Self {
            tracks,
            one_way: 20,
            up,
            down: Fault::None,
            is_page: false,
            keeps_order: true,
            backlog_since: None,
            catches_up: true,
        }
    }

    fn random(seed: u64) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let ((tracks, [up, down]), one_way) = (draw(random), random.random_range(1..70));
        Self { one_way, down, is_page: random.random(), ..Self::new(tracks, up) }
    }

    /// TCP turns a loss or a straggler into a stall.
    fn on_tcp(seed: u64) -> Self {
        let story = Self::random(seed);
        let [up, down] = [&story.up, &story.down].map(|it| it.on_tcp(2 * story.one_way));
        let since = if let (Fault::Stall(time, _), 0) = (&up, seed % 2) { time.start } else { LENGTH * 2 };
        Self { up, down, backlog_since: Some(since), ..story }
    }
}

struct Outcome {
    /// When each packet was sent that was lost over a second after the faults.
    lost: Vec<u64>,
    /// The track of each packet that came late, and when it was sent.
    late: BTreeSet<(usize, u64)>,
}

/// Nothing comes late or twice. Gives what was [lost](Outcome::lost).
fn lost_in(story: Story) -> Vec<u64> {
    let (story, Outcome { lost, late }) = (format!("{story:?}"), outcome(story));
    assert!(late.is_empty(), "packets came late, by track and time {late:?}: {story}");
    lost
}

/// Nothing comes twice.
fn outcome(story: Story) -> Outcome {
    let mut late = BTreeSet::new();
    let (story, Story { tracks, one_way, up, down, is_page, keeps_order, backlog_since, catches_up }) =
        (format!("{story:?}"), story);
    let mut world = World::new(directory(&[1, 1], 100.0));
    let credentials = world.mint_ice(VideoRate::USUAL, [1, 0]);
    let [a, b] = credentials.each_ref().map(|it| world.browse(it));
    let relays = Vec::from_iter(world.directory.relays().map(address));
    world.slow_paths.extend(relays.iter().flat_map(|&it| [[a, it], [it, a]]).map(|it| (it, ms(one_way))));
    world.browser(a).is_muted = true;
    [a, b].into_iter().for_each(|party| world.browser(party).is_judged = false);
    world.on_tcp = backlog_since.map(|since| (a, world.now + ms(3_000 + since)));
    world.run(ms(3_000));
    if is_page {
        let ([ufrag, password], own) = (world.browser(a).client.own_ice(), &credentials[0]);
        let leg = wire::Claims::peek(&own.token).unwrap().leg();
        world.relay(own.edges[0].id).note_page_password(leg, &ufrag, &password);
    }
    let (mut sequences, mut sent, mut heard) = (vec![65_000; tracks.len()], Vec::new(), BTreeSet::new());
    let (mut free, mut caught_up, up_end) = ([Span::ZERO; 2], u64::MAX, up.end());
    for now in 0..LENGTH + 400 {
        let way_up = ms(one_way) + serialisation(&up, now, &mut free[0]);
        let way_down = ms(one_way) + serialisation(&down, now, &mut free[1]);
        let [way_up, way_down] = if keeps_order { [way_up, way_down] } else { [ms(one_way); 2] };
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
        let tap = world.tap.take().unwrap();
        if catches_up && now >= up_end && tap.iter().any(|it| it.0 == a && it.2[0] == 1) {
            caught_up = caught_up.min(now + one_way);
        }
        world.on_tcp.iter_mut().filter(|_| now >= caught_up).for_each(|it| it.1 = Instant::NEVER);
        for (.., packet) in tap.into_iter().filter(|it| it.1 == b && it.2[0] > 22) {
            let age = now - u64::from_be_bytes(packet[12..20].try_into().unwrap());
            late.extend((ms(age) > LIFETIME).then_some((packet[11].into(), now - age)));
            assert!(heard.insert(packet), "a packet came twice at {now}: {story}");
        }
    }
    let calm = up.end().max(down.end()) + 1_000..LENGTH;
    let lost = sent.iter().filter(|it| calm.contains(&it.0) && !heard.contains(&it.1)).map(|it| it.0);
    Outcome { lost: lost.collect(), late }
}

fn play(story: Story) {
    let (story, lost) = (format!("{story:?}"), lost_in(story));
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
    assert_all_sound(Story::random);
}

#[test]
fn so_it_is_on_tcp() {
    assert_all_sound(Story::on_tcp);
}

#[test]
fn nothing_comes_late_or_twice_on_tcp_if_the_shell_never_sees_a_backlog_end() {
    (0..100).step_by(2).for_each(|seed| _ = lost_in(Story { catches_up: false, ..Story::on_tcp(seed) }));
}

/// This is the model that the TURN server passes.
#[test]
#[should_panic(expected = "these seeds failed")]
fn known_issue_media_is_not_back_by_ice_if_the_shell_never_sees_a_backlog_end() {
    assert_all_sound(|seed| Story { catches_up: false, ..Story::on_tcp(seed) });
}

#[test]
fn so_it_is_if_a_burst_reorders_echoes() {
    assert_all_sound(|seed| Story { keeps_order: false, ..Story::random(seed) });
}

#[test]
fn reports_and_data_are_not_delivered_late_after_a_stall_however_short() {
    for (tracks, end) in undated_tracks().flat_map(|it| [5_380, 5_450, 6_500].map(|end| (it.clone(), end))) {
        play(Story { is_page: true, ..Story::new(tracks, Fault::Stall(5_000..end, 0)) });
    }
}

#[test]
fn timestamps_that_step_ahead_hide_no_backlog() {
    for (start, step) in [(7_900, 700), (7_900, 60_000), (8_000, 5_000)] {
        play(Story::new(vec![Track { step: (8_000, step), ..OPUS }], Fault::Stall(start..9_500, 0)));
    }
}

fn assert_all_sound(story: fn(u64) -> Story) {
    let seeds = std::env::var("SEEDS").unwrap_or("0..100".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let fails = |&seed: &u64| std::panic::catch_unwind(|| play(story(seed))).is_err();
    let failed: Vec<_> = (first.parse().unwrap()..end.parse().unwrap()).filter(fails).collect();
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}

#[test]
#[should_panic(expected = "packets that were in time were dropped")]
fn known_issue_a_frame_is_lost_long_after_a_downlink_was_cut() {
    play(Story::random(254));
}

/// They look like frames that waited for their encoder.
#[test]
fn a_burst_that_puts_frames_behind_their_echoes_makes_only_video_late() {
    let story = Story { keeps_order: false, ..Story::random(7_298) };
    let tracks = story.tracks.clone();
    let late = outcome(story).late;
    assert!(late.iter().all(|&(track, _)| tracks[track].hertz == 90_000), "{late:?}");
}

/// Each party's RTT is up to 150 ms, and each sends one packet a second.
#[test]
#[should_panic(expected = "packets that were in time were dropped")]
fn known_issue_an_admitted_call_of_sparse_senders_is_silent_on_long_last_miles() {
    let heard = Vec::from_iter((66..=75).filter_map(heard_of_four_sparse_packets));
    assert!(heard.iter().all(|&it| it == 4), "packets that were in time were dropped: {heard:?}");
}

/// There is no count if the call is refused.
fn heard_of_four_sparse_packets(one_way: u64) -> Option<u64> {
    let mut world = World::new(directory(&[1, 1], 100.0));
    let parties = world.mint_ice(VideoRate::NONE, [1, 0]).map(|it| world.browse(&it));
    for (party, relay) in
        world.directory.clone().relays().flat_map(|it| parties.map(|party| (party, address(it))))
    {
        world.slow_paths.extend([([party, relay], ms(one_way)), ([relay, party], ms(one_way))]);
    }
    world.run(ms(6_000));
    let is_admitted = world.browser(parties[0]).heard[0] > 50;
    let heard = [(); 6].map(|()| {
        for (is_muted, length) in [(false, 20), (true, 980)] {
            parties.into_iter().for_each(|it| world.browser(it).is_muted = is_muted);
            world.run(ms(length));
        }
        world.browser(parties[0]).heard[0]
    });
    is_admitted.then_some(heard[5] - heard[1])
}

#[test]
fn a_late_copy_of_the_only_frame_that_a_relay_has_had_is_dropped() {
    play(Story::on_tcp(254));
}
