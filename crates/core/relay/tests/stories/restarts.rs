//! A party dies, and comes back remembering nothing, or what is no longer true.

use attack::{Handle, World, address, directory};
use wire::{Credential, SiteId, Span, VideoRate};

use crate::ms;

#[test]
fn a_party_without_its_ticket_is_soon_heard_again_wherever_the_two_had_moved() {
    for (party, moves) in [0, 1].into_iter().flat_map(|party| (0..3).map(move |moves| (party, moves))) {
        let mut world = World::new(directory(&[4, 4], 100.0));
        let credentials = world.mint(VideoRate::NONE, [0, 1]);
        let phones = credentials.each_ref().map(|credential| world.join(credential, VideoRate::NONE));
        for rank in 0..moves {
            world.run(Span::from_secs(1));
            credentials.iter().for_each(|credential| world.pause(address(credential.edges[rank].id)));
        }
        world.run(Span::from_secs(1));
        credentials.iter().flat_map(|it| &it.edges).for_each(|edge| world.wake(address(edge.id)));
        world.run(ms(2_500));

        world.kill(phones[party]);
        world.phone(phones[1 - party]).longest_gap = Span::ZERO;
        let reborn = world.join(&credentials[party], VideoRate::NONE);
        world.run(Span::from_secs(1));
        assert!(world.phone(reborn).placement.is_some(), "party {party}, after {moves} moves");
        assert!(world.phone(phones[1 - party]).longest_gap < ms(300), "party {party}, after {moves} moves");
    }
}

/// Whether both have heard each other in the second after they were last started.
fn are_in_touch(world: &mut World, phones: [Handle; 2]) -> bool {
    world.run(ms(700));
    phones.into_iter().for_each(|phone| world.phone(phone).longest_gap = Span::ZERO);
    world.run(ms(300));
    phones.into_iter().all(|phone| world.phone(phone).has_heard() && world.phone(phone).longest_gap < ms(100))
}

#[test]
fn a_party_whose_ticket_says_that_the_other_is_abroad_looks_for_it_at_home_too() {
    let mut directory = directory(&[2, 2, 2], 100.0);
    directory.sites.get_mut(&SiteId(0)).unwrap().neighbours = vec![SiteId(1)];
    let mut world = World::new(directory);
    let credentials = world.mint(VideoRate::NONE, [0, 2]);
    let [a, b] = credentials.each_ref().map(|credential| world.join(credential, VideoRate::NONE));
    world.run(Span::from_secs(1));
    let home: Vec<_> =
        credentials[0].edges.iter().filter(|it| it.id.site.0 == 0).map(|it| address(it.id)).collect();
    home.iter().for_each(|&edge| world.pause(edge));
    world.run(Span::from_secs(3));
    assert!(world.phone(a).placement.as_ref().unwrap().edge.starts_with("paris"));
    let [saved_a, saved_b] = [a, b].map(|phone| world.phone(phone).caller.checkpoint());
    world.kill(a);
    home.iter().for_each(|&edge| world.wake(edge));
    world.run(Span::from_secs(4));

    let a = world.resume(&credentials[0], VideoRate::NONE, saved_a);
    world.run(ms(300));
    world.kill(b);
    let b = world.resume(&credentials[1], VideoRate::NONE, saved_b);
    assert!(are_in_touch(&mut world, [a, b]));
}

#[test]
fn two_parties_that_restart_at_about_the_same_time_soon_hear_each_other() {
    for (homes, apart) in
        [[0, 0], [0, 1]].into_iter().flat_map(|homes| (0..40).map(move |n| (homes, ms(4 * n))))
    {
        let mut world = World::new(directory(&[3, 3], 100.0));
        let credentials = world.mint(VideoRate::NONE, homes);
        let [a, b] = credentials.each_ref().map(|credential| world.join(credential, VideoRate::NONE));
        world.run(Span::from_secs(1));
        let [saved_a, saved_b] = [a, b].map(|phone| world.phone(phone).caller.checkpoint());
        world.kill(b);
        world.run(ms(240));
        let b = world.resume(&credentials[1], VideoRate::NONE, saved_b);
        world.run(apart);
        world.kill(a);
        world.run(ms(35));
        let a = world.resume(&credentials[0], VideoRate::NONE, saved_a);
        assert!(are_in_touch(&mut world, [a, b]), "{homes:?}, {apart:?} apart");
    }
}

/// Each new incarnation was answered by the edge of the other party's previous one, and believed it.
#[test]
fn an_edge_does_not_speak_for_a_caller_that_has_fallen_silent() {
    let mut world = World::new(directory(&[3, 3], 100.0));
    let credentials = world.mint(VideoRate::NONE, [0, 1]);
    let [a, b] = credentials.each_ref().map(|credential| world.join(credential, VideoRate::NONE));
    world.run(Span::from_secs(1));
    // Party B ends up at an edge that its next incarnation will not dial.
    let first_two = [0, 1].map(|rank| address(credentials[1].edges[rank].id));
    first_two.into_iter().for_each(|edge| world.pause(edge));
    world.run(Span::from_secs(2));
    let [saved_a, saved_b] = [a, b].map(|phone| world.phone(phone).caller.checkpoint());
    world.kill(b);
    first_two.into_iter().for_each(|edge| world.wake(edge));
    world.run(ms(300));
    let b = world.resume(&credentials[1], VideoRate::NONE, saved_b);
    world.run(ms(400));
    world.kill(a);
    let a = world.resume(&credentials[0], VideoRate::NONE, saved_a);
    assert!(are_in_touch(&mut world, [a, b]));
}

/// Nobody sends a message, and parties that talk send no heartbeats.
#[test]
fn an_incarnation_that_talks_on_after_a_later_one_has_joined_is_superseded() {
    for is_paused in [true, false] {
        let (mut world, none) = (crate::three_sites(100.0), wire::VideoRate::NONE);
        let credentials = world.mint(none, [0, 1]);
        let [earlier, _] = credentials.each_ref().map(|it| world.join(it, none));
        world.run(crate::ms(3_007));
        if is_paused {
            world.pause(earlier);
        }
        let later = world.join(&credentials[0], none);
        world.run(crate::ms(5_003));
        world.wake(earlier);
        world.run(crate::ms(8_000));
        assert_eq!(world.phone(earlier).caller.summary().reason, caller::EndReason::Superseded);
        let heard = world.phone(later).heard.len();
        world.run(crate::ms(2_000));
        assert_eq!(world.phone(later).heard.len(), heard + 100);
    }
}

/// The earlier one loses its edge to the later, and attaches at another before it learns why.
#[test]
fn and_the_later_one_is_not_left_deaf() {
    for paused_ms in (0..2_000).step_by(100) {
        let (mut world, none) = (crate::three_sites(100.0), VideoRate::NONE);
        let credentials = world.mint(none, [0, 1]);
        let [earlier, _] = credentials.each_ref().map(|it| world.join(it, none));
        world.run(ms(3_007));
        world.pause(earlier);
        let later = world.join(&credentials[0], none);
        world.run(ms(paused_ms));
        world.wake(earlier);
        for _ in 0..5 {
            let heard = world.phone(later).heard.len();
            world.run(ms(1_000));
            assert!(world.phone(later).heard.len() > heard, "after a pause of {paused_ms} ms");
        }
    }
}

/// No store answers in these worlds.
fn with_a_cell_that_is_down() -> World {
    let mut fleet = directory(&[2, 2], 100.0);
    fleet.cells.insert(wire::CellId(0), wire::Cell { proxies: vec![attack::relay(0, 0)] });
    World::new(fleet)
}

#[test]
#[should_panic(expected = "Superseded")]
fn known_issue_it_is_not_while_their_cell_is_down() {
    for (is_first_join, is_paused) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut world, none) = (with_a_cell_that_is_down(), VideoRate::NONE);
        let credentials = world.mint(none, [0, 1]);
        let options = || caller::Options { is_first_join, ..Default::default() };
        let [earlier, other] = credentials.each_ref().map(|it| world.join_with(it, none, options()));
        world.run(ms(3_007));
        if is_paused {
            world.pause(earlier);
        }
        let later = world.join(&credentials[0], none);
        world.run(ms(5_003));
        world.wake(earlier);
        world.run(ms(3_000));
        assert_eq!(world.phone(earlier).caller.summary().reason, caller::EndReason::Superseded);
        let before = [later, other].map(|it| world.phone(it).heard.len());
        world.run(ms(2_000));
        assert_eq!([later, other].map(|it| world.phone(it).heard.len()), before.map(|it| it + 100));
    }
}

#[test]
fn an_incarnation_that_has_died_replaces_nobody() {
    for lives_ms in [500, 3_000] {
        let (mut world, none) = (with_a_cell_that_is_down(), VideoRate::NONE);
        let credentials = world.mint(none, [0, 1]);
        let [survivor, _] = credentials.each_ref().map(|it| world.join(it, none));
        world.run(ms(3_007));
        let victim = world.join(&credentials[0], none);
        world.run(ms(lives_ms));
        world.kill(victim);
        world.run(ms(5_000));
        let before = world.phone(survivor).heard.len();
        world.run(ms(2_000));
        assert_eq!(world.phone(survivor).heard.len(), before + 100);
    }
}

/// A call that has just been refused, and whose parties have ended. The call that filled the link has hung up since.
fn refused_call(b_is_ahead: Span) -> (World, [Credential; 2]) {
    let (mut world, video) = (World::new(directory(&[2, 2], 3.0)), VideoRate::USUAL);
    let first = world.call(video, [0, 1]);
    let credentials = world.mint(video, [0, 1]);
    let b = world.join(&credentials[1], video);
    world.run(b_is_ahead);
    let a = world.join(&credentials[0], video);
    world.run(ms(500));
    for (admitted, refused) in first.into_iter().zip([a, b]) {
        assert!(world.phone(admitted).has_heard() && world.phone(refused).is_refused);
        let now = world.now;
        world.phone(admitted).caller.hang_up(now);
        world.kill(refused);
    }
    (world, credentials)
}

/// The rendezvous points still said that the other party was waiting.
#[test]
fn a_refused_party_that_joins_again_is_admitted_only_once_the_other_has_too() {
    for (ahead, pause) in [0, 6, 400].into_iter().flat_map(|it| [700, 1_300, 1_900].map(|pause| (it, pause)))
    {
        let (mut world, credentials) = refused_call(ms(ahead));
        world.run(ms(pause));
        let a = world.join(&credentials[0], VideoRate::USUAL);
        world.run(ms(300));
        assert!(world.phone(a).placement.is_none(), "{ahead} ms ahead, after {pause} ms");
        let b = world.join(&credentials[1], VideoRate::USUAL);
        world.run(ms(200));
        assert!(
            world.phone(a).has_heard() && world.phone(b).has_heard(),
            "{ahead} ms ahead, after {pause} ms"
        );
    }
}

/// No relay has had a report of its end.
#[test]
fn a_party_whose_peer_has_just_died_rings_until_that_returns() {
    for homes in [[0, 1], [0, 0]] {
        let (mut world, video) = (World::new(directory(&[2, 2], 3.0)), VideoRate::USUAL);
        let credentials = world.mint(video, homes);
        let b = world.join(&credentials[1], video);
        world.run(ms(100));
        world.kill(b);
        world.run(ms(2_100));
        let a = world.join(&credentials[0], video);
        world.run(ms(3_000));
        // The link has room for one call, so this one holds no reservation.
        let other = world.call(video, [0, 1]);
        world.run(ms(6_000));
        assert!(world.phone(a).placement.is_none() && !world.phone(a).is_refused, "{homes:?}");
        for party in other {
            let now = world.now;
            assert!(world.phone(party).has_heard());
            world.phone(party).caller.hang_up(now);
        }
        world.run(ms(1_000));
        let b = world.join(&credentials[1], video);
        world.run(ms(300));
        assert!(world.phone(a).has_heard() && world.phone(b).has_heard(), "{homes:?}");
    }
}

/// A browser on TCP gives up a candidate whose connection has closed.
#[test]
fn no_candidate_waits_for_a_standby_that_has_restarted_and_lost_its_browser() {
    let mut world = crate::three_sites(100.0);
    let (_, [party, _]) = crate::webrtc::call(&mut world, VideoRate::NONE);
    world.run(Span::from_secs(5));
    let edge = crate::webrtc::edge_of(&mut world, party);
    let standby = wire::RelayId { index: 1 - edge.index, ..edge };
    world.sever(party, address(standby), true);
    world.start(standby);
    world.run(Span::from_secs(7));
    world.pause(address(edge));
    world.run(Span::from_secs(6));
    let (heard, gap) = (world.browser(party).heard[0], world.browser(party).longest_gap);
    world.run(Span::from_secs(1));
    assert!(world.browser(party).heard[0] > heard + 40 && gap < Span::from_secs(1), "{gap:?}");
}
