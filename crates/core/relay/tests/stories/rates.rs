//! A call raises and lowers its video rate, and no other call notices.

use attack::{Handle, World, address, directory};
use caller::{Event, Options, SendError};
use wire::{Claims, Issuer, Span, VideoRate};

use crate::{ms, streams_held, three_sites};

const USUAL: VideoRate = VideoRate::USUAL;
const NONE: VideoRate = VideoRate::NONE;

/// A call that may send video, but begins as audio.
fn audio_call(world: &mut World, homes: [u8; 2]) -> [Handle; 2] {
    let options = Options { video: Some(NONE), ..Options::default() };
    let parties = world.mint(USUAL, homes).map(|it| world.join_with(&it, NONE, options.clone()));
    world.run(Span::from_secs(1));
    parties
}

fn request(world: &mut World, party: Handle, video: VideoRate, is_joint: bool) {
    let (now, caller) = (world.now, &mut world.phone(party).caller);
    if is_joint { caller.request_video_jointly(now, video) } else { caller.request_video(now, video) }
        .unwrap();
}

/// The answers that a party has had since this was last asked, and the rate that it was last told.
fn news(world: &mut World, party: Handle) -> (Vec<Event>, VideoRate) {
    let phone = world.phone(party);
    (std::mem::take(&mut phone.answers), phone.allowed)
}

/// What the links hold beyond the audio of so many `calls`, in usual video streams. A session that was replaced
/// may be counted for three seconds more.
fn videos_held(world: &mut World, calls: u64) -> f64 {
    world.run(ms(4_500));
    let [audio, whole] = [NONE, USUAL].map(|video| video.wire_rate().as_mbps());
    let videos = (streams_held(world) * whole - 2.0 * calls as f64 * audio) / (whole - audio);
    (videos * 10.0).round() / 10.0
}

#[test]
fn each_direction_is_raised_and_lowered_on_its_own() {
    let mut world = World::new(directory(&[2, 2], 100.0));
    let [a, b] = audio_call(&mut world, [0, 1]);
    assert_eq!((videos_held(&mut world, 1), news(&mut world, a)), (0.0, (vec![], NONE)));
    for (party, video, held) in [(b, USUAL, 1.0), (a, VideoRate(750), 1.5), (b, NONE, 0.5)] {
        request(&mut world, party, video, false);
        world.run(ms(100));
        assert_eq!(news(&mut world, party), (vec![Event::VideoGranted(video)], video));
        assert_eq!(videos_held(&mut world, 1), held);
    }
    assert_eq!(world.lost([a, b]), 0);
}

/// The link has capacity for one video stream each way.
#[test]
fn a_refused_increase_leaves_the_call_as_it_was_and_may_be_granted_later() {
    let mut world = World::new(directory(&[2, 2], 3.0));
    let [first, second] = [0; 2].map(|_| audio_call(&mut world, [0, 1]));
    for (call, answer) in [(first, Event::VideoGranted(USUAL)), (second, Event::VideoRefused(USUAL))] {
        request(&mut world, call[0], USUAL, false);
        world.run(ms(100));
        assert_eq!(news(&mut world, call[0]).0, [answer]);
    }
    assert_eq!((videos_held(&mut world, 2), news(&mut world, second[0]).1), (1.0, NONE));

    request(&mut world, first[0], NONE, false);
    assert_eq!(videos_held(&mut world, 2), 0.0, "a refusal is not tried again unasked");
    request(&mut world, second[0], USUAL, false);
    assert_eq!((videos_held(&mut world, 2), news(&mut world, second[0]).1), (1.0, USUAL));
    assert_eq!([first, second].map(|call| world.lost(call)), [0, 0]);
}

#[test]
fn a_joint_increase_is_granted_to_both_parties_or_to_neither() {
    let mut world = World::new(directory(&[2, 2], 3.0));
    let [first, second] = [0; 2].map(|_| audio_call(&mut world, [0, 1]));
    request(&mut world, first[1], USUAL, false);
    for (answer, held) in [(Event::VideoRefused(USUAL), 1.0), (Event::VideoGranted(USUAL), 2.0)] {
        for party in second {
            request(&mut world, party, USUAL, true);
            world.run(ms(200));
        }
        second
            .into_iter()
            .for_each(|party| assert_eq!(news(&mut world, party).0, std::slice::from_ref(&answer)));
        assert_eq!(videos_held(&mut world, 2), held);
        request(&mut world, first[1], NONE, false);
        world.run(ms(2_000));
    }
}

#[test]
fn a_joint_increase_that_the_other_party_never_asks_for_is_refused() {
    let mut world = three_sites(100.0);
    let [a, _] = audio_call(&mut world, [0, 1]);
    request(&mut world, a, USUAL, true);
    world.run(Span::from_secs(8));
    assert_eq!(news(&mut world, a), (vec![Event::VideoRefused(USUAL)], NONE));
}

#[test]
fn a_rate_survives_the_death_of_the_edge_and_a_restart_wins_no_more_than_there_is() {
    let mut world = World::new(directory(&[2, 2], 3.0));
    let credentials = world.mint(USUAL, [0, 1]);
    let as_audio = Options { video: Some(NONE), ..Options::default() };
    let other = credentials.each_ref().map(|it| world.join_with(it, NONE, as_audio.clone()));
    let [a, _] = audio_call(&mut world, [0, 1]);
    request(&mut world, a, USUAL, false);
    world.run(Span::from_secs(5));
    let edge = world.phone(a).placement.clone().unwrap().edge;
    world.kill(address(world.directory.relay_named(&edge).unwrap()));
    world.run(Span::from_secs(5));
    assert_eq!((videos_held(&mut world, 2), news(&mut world, a).1), (1.0, USUAL));

    world.kill(other[0]);
    let greedy = world.join(&credentials[0], NONE);
    assert_eq!((videos_held(&mut world, 2), news(&mut world, greedy).1), (1.0, NONE));
    assert!(world.phone(greedy).has_heard());
}

#[test]
fn each_party_is_held_to_the_limit_in_its_own_token() {
    let mut world = World::new(directory(&[2, 2], 100.0));
    let [mut for_a, for_b] = world.mint(USUAL, [0, 1]);
    let claims = Claims { video_kbps: VideoRate(750), ..Claims::peek(&for_a.token).unwrap() };
    for_a.token = Issuer::new(&attack::APP_KEY).sign(&claims);
    let [a, b] = [&for_a, &for_b].map(|it| world.join(it, NONE));
    assert_eq!(videos_held(&mut world, 1), 1.5);
    assert_eq!([a, b].map(|party| news(&mut world, party).1), [VideoRate(750), USUAL]);
    let now = world.now;
    assert_eq!(world.phone(a).caller.request_video(now, USUAL), Err(SendError::OverLimit(VideoRate(750))));

    world.kill(a);
    // It asks for the most that there is.
    crate::attach(&mut world, for_a.edges[0].id, &for_a.token, None);
    assert_eq!(videos_held(&mut world, 1), 1.5);
}

/// Most of its video still arrives, so the other party does not ask for less, and only the edge polices it.
#[test]
fn a_party_that_sends_more_than_its_rate_is_told_so() {
    let mut world = three_sites(100.0);
    let [a, b] = world.call(USUAL, [0, 1]);
    request(&mut world, a, VideoRate(750), false);
    world.run(Span::from_secs(10));
    let policed: u64 = world.total(|status| status.counters.policed);
    world.run(ms(1_600));
    assert_eq!(world.phone(a).allowed, VideoRate(750));
    assert!(policed > 300 && world.phone(a).over_rate >= policed, "{policed}");
    assert_eq!(world.phone(b).over_rate, 0);
}

/// So little arrives that the other party asks for the minimum, and from then on the excess is dropped at its source.
#[test]
fn one_that_sends_three_times_its_rate_is_told_of_every_packet_that_is_dropped() {
    let mut world = three_sites(100.0);
    let [a, b] = world.call(USUAL, [0, 1]);
    request(&mut world, a, VideoRate(500), false);
    world.run(Span::from_secs(5));
    let policed: u64 = world.total(|status| status.counters.policed);
    let lost = world.lost([a, b]) as u64;
    world.run(ms(1_200));
    assert!(policed > 0 && lost > 300, "{policed} policed, {lost} lost");
    assert!(world.phone(a).over_rate >= lost.max(policed), "{policed} policed, {lost} lost");
    assert_eq!(world.phone(b).over_rate, 0);
}

#[test]
fn each_packet_that_the_edge_drops_is_counted_under_one_reason() {
    let mut world = three_sites(100.0);
    let call = world.call(USUAL, [0, 1]);
    request(&mut world, call[0], VideoRate(750), false);
    world.run(Span::from_secs(10));
    let dropped = |world: &mut World| world.total(|status| status.counters.over_limit);
    let (before, lost, after) = (dropped(&mut world), world.lost(call) as u64, dropped(&mut world));
    assert!(lost > 50 && (before..=after).contains(&lost), "{lost} lost, {before} to {after} counted");
    let otherwise = world.total(|status| {
        let it = &status.counters;
        it.late + it.stranded + it.overloaded + it.unadmitted + it.expired_audio + it.expired_video
    });
    assert_eq!(otherwise, 0);
}

#[test]
fn a_joint_increase_that_needed_no_partner_is_one_for_the_other_party() {
    for first in [0, 1] {
        let mut world = three_sites(100.0);
        let call = audio_call(&mut world, [0, 1]);
        let (first, second) = (call[first], call[1 - first]);
        for (party, kbps, is_joint) in [(second, 1_000, false), (first, 800, true), (second, 1_500, true)] {
            request(&mut world, party, VideoRate(kbps), is_joint);
            world.run(Span::from_secs(1));
            assert_eq!(news(&mut world, party).0, [Event::VideoGranted(VideoRate(kbps))]);
        }
    }
}

#[test]
fn a_joint_increase_that_is_matched_at_the_last_moment_goes_to_both_or_neither() {
    let mut world = World::new(directory(&[1, 1, 1, 1, 1], 1_000.0));
    let calls: Vec<_> = (0..40).map(|_| audio_call(&mut world, [2, 4])).collect();
    calls.iter().for_each(|call| request(&mut world, call[1], USUAL, true));
    world.run(ms(5_700));
    for call in &calls {
        request(&mut world, call[0], USUAL, true);
        world.run(ms(30));
    }
    world.run(Span::from_secs(8));
    for call in calls {
        assert_eq!(news(&mut world, call[0]), news(&mut world, call[1]));
    }
}

#[test]
fn an_increase_is_granted_although_calls_are_refused_for_the_other_direction() {
    let mut world = World::new(directory(&[1, 1], 3.0));
    let ([a, _], [_, other]) = (audio_call(&mut world, [0, 1]), audio_call(&mut world, [0, 1]));
    request(&mut world, other, USUAL, false);
    world.run(Span::from_secs(1));
    let [refused, _] = world.mint(USUAL, [0, 1]).map(|it| world.join(&it, NONE));
    while !world.phone(refused).is_refused {
        world.run(ms(10));
    }
    request(&mut world, a, USUAL, false);
    world.run(ms(200));
    assert_eq!(news(&mut world, a).0, [Event::VideoGranted(USUAL)]);
}

/// Party A's home is dark. The link from there to its fallback site has room for one stream of 1 Mbit/s, and not of 1.5.
#[test]
fn a_call_that_is_away_changes_its_rate_as_far_as_the_link_to_its_home_allows() {
    let mut fleet = directory(&[2, 1, 2], 100.0);
    fleet.links.insert((wire::SiteId(0), wire::SiteId(1)), wire::Rate::from_mbps(1.7));
    let mut world = World::new(fleet);
    let call = audio_call(&mut world, [1, 2]);
    world.kill(address(attack::relay(1, 0)));
    world.run(Span::from_secs(8));
    let (some, less) = (VideoRate(1_000), VideoRate(900));
    for party in call {
        for (video, answer, rate) in [
            (some, Event::VideoGranted(some), some),
            (USUAL, Event::VideoRefused(USUAL), some),
            (less, Event::VideoGranted(less), less),
        ] {
            request(&mut world, party, video, false);
            world.run(Span::from_secs(2));
            assert_eq!(news(&mut world, party), (vec![answer], rate));
        }
    }
}

#[test]
fn an_increase_waits_for_a_leg_that_has_lost_its_reservation() {
    let mut world = three_sites(100.0);
    let [a, _] = audio_call(&mut world, [1, 2]);
    (0..2).for_each(|index| world.kill(address(attack::relay(1, index))));
    request(&mut world, a, USUAL, false);
    world.run(Span::from_secs(7));
    assert_eq!(news(&mut world, a), (vec![Event::VideoGranted(USUAL)], USUAL));
}

/// Its edge carries the excess as best effort, so the library sends it all.
#[test]
fn a_large_packet_that_is_over_the_rate_is_counted_once() {
    for size in [2_458, 2_460, 5_000] {
        let mut world = three_sites(100.0);
        let [a, b] = world.mint(VideoRate(100), [0, 1]).map(|it| world.join(&it, VideoRate::NONE));
        world.run(Span::from_secs(2));
        let (call, sent) = (world.phone(a).leg.call, 60);
        for _ in 0..sent {
            let now = world.now;
            let mut payload = wire::encode(&(call, now, 0u32, 1u8));
            payload.resize(size, 0);
            world.phone(a).caller.send_media(now, caller::Stream::Video, &payload).unwrap();
            world.run(ms(size as u64 / 40));
        }
        world.run(Span::from_secs(3));
        assert_eq!(world.phone(b).heard.iter().filter(|it| it.1 == 1).count() as u64, sent);
        let told = world.phone(a).over_rate;
        assert!((sent / 2..=sent).contains(&told), "{told} of {sent} packets of {size} bytes");
    }
}
