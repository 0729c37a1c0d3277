//! Reserved bandwidth is released when its holder has gone, and is never granted twice.

use attack::{Handle, World, address, directory, relay};
use wire::{RelayId, SiteId, Span, VideoRate};

use crate::{ms, streams_held, three_sites};

pub fn leader(world: &mut World, site: u8) -> RelayId {
    let relays: Vec<_> = world.directory.relays_at(SiteId(site)).collect();
    relays.into_iter().find(|&id| world.status(id).leader).unwrap()
}

fn has_empty_ledgers(world: &World) -> bool {
    world.total(|status| status.ledgers.len()) == 0
}

/// It finds every link silent, and its sequence numbers would still get out.
#[test]
fn a_leader_that_goes_deaf_does_not_tell_the_world_that_its_links_are_down() {
    let mut world = World::new(directory(&[3, 2, 2], 100.0));
    let calls = [1, 2, 1, 2, 1, 2, 1, 2].map(|far| world.call(VideoRate::USUAL, [0, far]));
    world.run(Span::from_secs(6));
    let deaf = address(leader(&mut world, 0));
    world.deafen(deaf);
    world.run(Span::from_secs(1));
    world.wake(deaf);
    world.run(Span::from_secs(2));
    let others: Vec<_> = world.directory.relays().filter(|&relay| address(relay) != deaf).collect();
    let reroutes: u64 = others.into_iter().map(|relay| world.status(relay).counters.reroutes).sum();
    assert_eq!((reroutes, calls.map(|call| world.lost(call))), (0, [0; 8]));
}

/// A last datagram from afar arrives after all its trunks have fallen silent.
#[test]
fn a_leader_that_is_cut_off_does_not_take_a_straggler_for_proof_that_its_links_are_down() {
    let mut world = World::new(directory(&[3, 2, 2], 100.0));
    let calls = [1, 2, 1, 2, 1, 2, 1, 2].map(|far| world.call(VideoRate::USUAL, [0, far]));
    world.run(Span::from_secs(6));
    let alone = address(leader(&mut world, 0));
    let others: Vec<_> = world.directory.relays().filter(|&relay| address(relay) != alone).collect();
    world.tap = Some(Vec::new());
    others.iter().for_each(|&other| world.sever(alone, address(other), true));
    world.run(ms(300));
    let is_from_afar = |from| others.iter().any(|&it| it.site.0 == 2 && address(it) == from);
    let straggler =
        world.tap.take().unwrap().into_iter().find(|&(from, to, _)| to == alone && is_from_afar(from));
    let ((from, _, mut datagram), now) = (straggler.unwrap(), world.now);
    let id = world.directory.relays().find(|&it| address(it) == alone).unwrap();
    world.relay(id).handle_datagram(now, from, &mut datagram);
    world.run(ms(1_000));
    others.iter().for_each(|&other| world.sever(alone, address(other), false));
    world.run(Span::from_secs(2));
    let reroutes: u64 = others.into_iter().map(|relay| world.status(relay).counters.reroutes).sum();
    assert_eq!(reroutes, 0);
    assert!(calls.iter().flatten().all(|&party| world.phone(party).has_heard()));
}

#[test]
fn bandwidth_is_returned_soon_after_a_hang_up() {
    let mut world = three_sites(100.0);
    let [a, _] = world.call(VideoRate::USUAL, [0, 1]);
    assert_eq!(streams_held(&world), 2.0);
    let now = world.now;
    world.phone(a).caller.hang_up(now);
    world.run(ms(1_300));
    assert!(has_empty_ledgers(&world));
    assert_eq!(world.total(|status| status.callers + status.standbys), 0);
}

#[test]
fn bandwidth_is_kept_for_callers_that_vanish_until_they_can_not_be_coming_back() {
    let mut world = three_sites(100.0);
    world.call(VideoRate::USUAL, [0, 1]).into_iter().for_each(|party| world.kill(party));
    world.run(Span::from_secs(32));
    assert_eq!(world.total(|status| status.callers + status.standbys), 0);
    world.run(Span::from_secs(41));
    assert_eq!(streams_held(&world), 2.0);
    world.run(Span::from_secs(4));
    assert!(has_empty_ledgers(&world));
}

#[test]
fn bandwidth_is_counted_once_after_an_edge_vanishes() {
    let mut world = three_sites(100.0);
    let call = world.call(VideoRate::USUAL, [0, 1]);
    world.run(Span::from_secs(6));
    let edge = world.phone(call[0]).placement.clone().unwrap().edge;
    world.kill(address(world.directory.relay_named(&edge).unwrap()));
    world.run(Span::from_secs(6));
    assert_eq!((streams_held(&world), world.lost(call)), (2.0, 0));

    let now = world.now;
    world.phone(call[1]).caller.hang_up(now);
    world.run(ms(1_300));
    assert!(has_empty_ledgers(&world));
}

/// The link has capacity for one video call. A site leader that had forgotten it would admit a second.
#[test]
fn a_leader_that_restarts_grants_nothing_until_it_has_heard_the_claims_again() {
    for wait in (0..3_000).step_by(250) {
        let mut world = World::new(directory(&[2, 2], 3.0));
        let first = world.call(VideoRate::USUAL, [0, 1]);
        let leaders = [0, 1].map(|site| leader(&mut world, site));
        leaders.iter().for_each(|&id| world.start(id));
        world.run(ms(wait));
        let second = world.call(VideoRate::USUAL, [0, 1]);
        world.run(Span::from_secs(7));
        assert!(second.iter().all(|&party| world.phone(party).is_refused), "after {wait} ms");
        assert_eq!(streams_held(&world), 2.0);
        assert!(first.iter().all(|&party| world.phone(party).caller.summary().received > 1_500));
    }
}

/// Its reservation table is empty when it falls asleep, and its successor fills the link meanwhile.
#[test]
fn a_leader_that_was_paused_grants_nothing_until_it_has_heard_the_claims_again() {
    for wait in (0..3_000).step_by(250) {
        let mut world = World::new(directory(&[2, 2], 3.0));
        let sleepers = [0, 1].map(|site| address(leader(&mut world, site)));
        sleepers.iter().for_each(|&sleeper| world.pause(sleeper));
        world.run(Span::from_secs(4));
        let first = world.call(VideoRate::USUAL, [0, 1]);
        assert!(world.phone(first[0]).placement.is_some());

        sleepers.iter().for_each(|&sleeper| world.wake(sleeper));
        world.run(ms(wait));
        let second = world.call(VideoRate::USUAL, [0, 1]);
        world.run(Span::from_secs(7));
        assert!(second.iter().all(|&party| world.phone(party).is_refused), "after {wait} ms");
        assert_eq!((streams_held(&world), world.lost(first)), (2.0, 0));
    }
}

#[test]
fn a_caller_that_is_refused_away_from_home_and_lingers_leaves_no_bandwidth_held() {
    let mut fleet = directory(&[1, 1, 1], 100.0);
    fleet.links.extend([0, 1].map(|site| ((SiteId(site), SiteId(2)), wire::Rate::from_mbps(1.0))));
    let mut world = World::new(fleet);
    let [a, b] = world.mint(VideoRate::USUAL, [1, 2]);
    let parties = [(relay(0, 0), a), (relay(2, 0), b)]
        .map(|(edge, it)| crate::attach(&mut world, edge, &it.token, None));
    world.run(Span::from_secs(10));
    assert!(matches!(world.rogue(parties[0]).state(), Some(wire::access::State::Refused(_))));
    assert!(has_empty_ledgers(&world));
}

/// The link has room for one stream of video each way. Only the direction from the caller's home is ever taken.
#[test]
fn a_call_that_begins_away_from_home_needs_room_on_the_link_from_there() {
    for taken in [VideoRate::NONE, VideoRate::USUAL] {
        let mut world = World::new(directory(&[1, 1], 3.0));
        let [a, b] = world.mint(VideoRate::USUAL, [1, 0]);
        let first = [(a, taken), (b, VideoRate::NONE)].map(|(credential, video)| {
            world.join_with(&credential, video, caller::Options { video: Some(video), ..Default::default() })
        });
        world.run(Span::from_secs(3));
        assert!(first.iter().all(|&party| world.phone(party).placement.is_some()));
        let second = world.mint(VideoRate::USUAL, [1, 0]).map(|mut credential| {
            credential.edges.retain(|edge| edge.id.site == SiteId(0));
            world.join(&credential, VideoRate::USUAL)
        });
        world.run(Span::from_secs(8));
        for party in second {
            let phone = world.phone(party);
            assert_eq!((phone.is_refused, phone.placement.is_none()), (taken.is_some(), taken.is_some()));
        }
    }
}

#[test]
fn calls_are_admitted_promptly_while_a_leader_dies_and_while_it_returns() {
    let mut world = three_sites(100.0);
    world.run(Span::from_secs(3));
    let dead = leader(&mut world, 1);
    world.kill(address(dead));
    let during = world.call(VideoRate::USUAL, [0, 2]);
    assert!(during.iter().all(|&party| world.phone(party).placement.is_some()));

    world.run(Span::from_secs(3));
    world.start(dead);
    world.run(ms(300));
    let after = world.call(VideoRate::USUAL, [0, 2]);
    assert!(after.iter().all(|&party| world.phone(party).placement.is_some()));
    // It has the lead back when its probation ends.
    for _ in 0..6 {
        let later = world.call(VideoRate::USUAL, [0, 2]);
        assert!(later.iter().all(|&party| world.phone(party).placement.is_some()));
    }
    assert_eq!(leader(&mut world, 1), dead);
}

/// The link has capacity for ten video calls. The successor has heard of none when the next ten arrive.
#[test]
fn a_leader_that_dies_as_a_link_fills_leaves_no_bandwidth_to_be_given_out_twice() {
    for (early, wait) in [(0, 0), (4, 0), (4, 40), (5, 1_000), (6, 25), (10, 25), (10, 40), (10, 70)] {
        let mut world = World::new(directory(&[2, 2], 20.0));
        let mut parties = Vec::new();
        let mut place = |world: &mut World, calls| {
            for credential in
                (0..calls).flat_map(|_| world.mint(VideoRate::USUAL, [0, 1])).collect::<Vec<_>>()
            {
                parties.push(world.join(&credential, VideoRate::USUAL));
            }
        };
        place(&mut world, early);
        world.run(ms(wait));
        for site in [0, 1] {
            let dead = leader(&mut world, site);
            world.kill(address(dead));
        }
        place(&mut world, 10);
        world.run(Span::from_secs(5));
        let admitted = parties.iter().filter(|&&party| world.phone(party).placement.is_some()).count();
        assert!((2..=2 * 10).contains(&admitted), "{admitted} parties, with {early} calls {wait} ms before");
    }
}

/// Party A is at home in Paris and attached in London, as is its peer, so no route of theirs passes Paris.
#[test]
fn a_place_at_home_is_given_up_however_its_holder_leaves() {
    let ways: [fn(&mut World, Handle); 3] = [
        |world, party| world.rogue(party).stand_by(),
        |world, party| world.kill(party),
        |world, _| world.start(relay(0, 0)),
    ];
    for leave in ways {
        let mut world = World::new(directory(&[1, 1], 100.0));
        let credentials = world.mint(VideoRate::USUAL, [1, 0]);
        let parties = credentials.map(|it| crate::attach(&mut world, relay(0, 0), &it.token, None));
        let kept = |world: &mut World| -> f64 {
            world.status(relay(1, 0)).ledgers.iter().map(|ledger| ledger.peak_mbps).sum()
        };
        world.run(Span::from_secs(3));
        assert!(kept(&mut world) > VideoRate::USUAL.wire_rate().as_mbps());
        leave(&mut world, parties[0]);
        world.run(Span::from_secs(36));
        assert_eq!(kept(&mut world), 0.0);
    }
}

#[test]
fn parties_hear_of_their_admission_however_long_the_names_of_sites() {
    let mut directory = directory(&[2, 2, 2], 100.0);
    directory.sites.values_mut().for_each(|site| site.name += &"é".repeat(130));
    let mut world = World::new(directory);
    let call = world.call(VideoRate::NONE, [0, 2]);
    assert!(call.iter().all(|&party| world.phone(party).has_heard()));
}

/// How many calls with so many `bytes` in each packet of audio a link of 1 Mbit/s admits, if they speak at once or `are_muted`.
fn audio_calls_admitted(bytes: usize, are_muted: bool) -> usize {
    fill_with_audio(&mut World::new(directory(&[2, 2], 1.0)), bytes, are_muted)
}

fn fill_with_audio(world: &mut World, bytes: usize, are_muted: bool) -> usize {
    let calls = [(); 11].map(|_| {
        let call = world.mint(VideoRate::NONE, [0, 1]).map(|it| world.join(&it, VideoRate::NONE));
        call.iter().for_each(|&party| world.phone(party).audio_bytes = bytes);
        call.iter().for_each(|&party| world.phone(party).is_muted = are_muted);
        world.run(Span::from_secs(7));
        call
    });
    world.run(Span::from_secs(2));
    let (admitted, now) =
        (calls.iter().filter(|it| world.phone(it[0]).placement.is_some()).count(), world.now);
    calls.iter().for_each(|it| world.phone(it[0]).caller.hang_up(now));
    world.run(Span::from_secs(10));
    assert_eq!(world.total(|status| status.ledgers.len()), 0);
    admitted
}

/// G.711 takes 111 kbit/s on the wire, and 880 may be reserved.
#[test]
fn new_calls_leave_room_for_audio_that_is_over_its_reservation() {
    assert_eq!([100, 172].map(|bytes| audio_calls_admitted(bytes, false)), [10, 8]);
}

/// RED doubles the 80 bytes of Opus in a packet, and adds five.
#[test]
fn audio_that_grows_in_the_middle_of_a_call_is_booked_within_seconds() {
    let mut world = World::new(directory(&[2, 2], 1.0));
    let calls = [(); 5].map(|()| world.call(VideoRate::NONE, [0, 1]));
    world.run(Span::from_secs(15));
    calls.iter().flatten().for_each(|&party| world.phone(party).audio_bytes = 185);
    world.run(Span::from_secs(6));
    let later = [(); 5].map(|()| {
        let call = world.mint(VideoRate::NONE, [0, 1]).map(|it| world.join(&it, VideoRate::NONE));
        world.run(Span::from_secs(3));
        world.phone(call[0]).placement.is_some()
    });
    assert_eq!(later, [true, true, true, false, false], "all five would fit beside calls that had not grown");
}

#[test]
fn muted_calls_are_taken_to_have_the_codec_of_those_that_were_heard() {
    let mut world = World::new(directory(&[1, 1], 1.0));
    let rounds = [(172, false), (172, true), (100, false), (100, true)];
    assert_eq!(
        rounds.map(|(bytes, are_muted)| fill_with_audio(&mut world, bytes, are_muted)),
        [8, 8, 10, 10]
    );
}

#[test]
#[should_panic(expected = "no more are admitted than fit")]
fn known_issue_calls_that_are_muted_are_admitted_before_their_codec_is_known() {
    assert!(audio_calls_admitted(172, true) <= 8, "no more are admitted than fit");
}

#[test]
fn a_caller_that_is_away_needs_room_on_the_link_from_home_to_raise_its_rate() {
    let (mut world, video, none) = (World::new(directory(&[1, 1], 3.0)), VideoRate::USUAL, VideoRate::NONE);
    let [_, away] = [video, none].map(|sent| {
        let [mut a, b] = world.mint(video, [1, 0]);
        a.edges.retain(|edge| sent.is_some() || edge.id.site == SiteId(0));
        let [a, _] = [(a, sent), (b, none)].map(|(credential, video)| {
            world.join_with(&credential, video, caller::Options { video: Some(video), ..Default::default() })
        });
        world.run(Span::from_secs(3));
        assert!(world.phone(a).placement.is_some());
        a
    });
    let now = world.now;
    world.phone(away).caller.request_video(now, video).unwrap();
    world.run(Span::from_secs(3));
    assert_eq!(world.phone(away).allowed, none, "the increase is refused");
}

/// Party A of a call whose video goes one way only. It begins at the other party's site, and the link from its home has
/// room for two such calls.
fn begin_away(world: &mut World, is_away: bool, sent: VideoRate) -> attack::Handle {
    let [mut a, b] = world.mint(VideoRate::USUAL, [1, 0]);
    a.edges.retain(|edge| !is_away || edge.id.site == SiteId(0));
    [(a, sent), (b, VideoRate::NONE)].map(|(credential, video)| {
        world.join_with(&credential, video, caller::Options { video: Some(video), ..Default::default() })
    })[0]
}

#[test]
fn of_the_calls_that_begin_or_grow_together_away_from_home_one_gets_the_last_room() {
    for first in [VideoRate::USUAL, VideoRate::NONE] {
        let (mut world, video) = (World::new(directory(&[1, 1], 6.5)), VideoRate::USUAL);
        begin_away(&mut world, false, video);
        world.run(Span::from_secs(3));
        let late = [(); 2].map(|()| begin_away(&mut world, true, first));
        world.run(Span::from_secs(3));
        for party in late.into_iter().filter(|_| first < video) {
            let now = world.now;
            world.phone(party).caller.request_video(now, video).unwrap();
        }
        world.run(Span::from_secs(3));
        let has_video =
            late.map(|it| world.phone(it).placement.is_some() && world.phone(it).allowed == video);
        assert!(has_video[0] != has_video[1], "{first:?}: {has_video:?}");
    }
}
