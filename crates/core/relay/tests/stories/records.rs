//! What a call's record says, beside what happened to the call.

use attack::{Handle, World, address, directory};
use meshline_relay::{Blame, CallRecord, Reports};
use wire::{Credential, Party, RelayId, SiteId, Span, VideoRate};

use crate::webrtc::edge_of;

fn call(sites: &[u8], homes: [u8; 2]) -> (World, [Credential; 2], [Handle; 2]) {
    let mut world = World::new(directory(sites, 100.0));
    let credentials = world.mint(VideoRate::NONE, homes);
    let phones = credentials.each_ref().map(|credential| world.join(credential, VideoRate::NONE));
    world.run(Span::from_secs(5));
    (world, credentials, phones)
}

fn hang_up(world: &mut World, phone: Handle) {
    let now = world.now;
    world.phone(phone).caller.hang_up(now);
    world.run(Span::from_secs(1));
}

fn record(mut world: World) -> CallRecord {
    world.run(Span::from_secs(80));
    let (call, mut reports) = (world.reports[0].call(), Reports::default());
    world.reports.drain(..).for_each(|report| _ = reports.add(report));
    reports.record(call, &world.directory)
}

#[test]
fn a_silence_until_the_end_is_blamed_on_a_sender_that_died() {
    let (mut world, _, [a, b]) = call(&[2, 2], [0, 1]);
    world.kill(a);
    world.run(Span::from_secs(6));
    hang_up(&mut world, b);
    assert_eq!(record(world).blame, Some(Blame::LastMile(Party::A)));
}

#[test]
#[should_panic(expected = "LastMile(A)")]
fn known_issue_a_denial_is_blamed_on_its_users_last_mile() {
    let mut world = World::new(directory(&[2, 2], 100.0));
    let [for_eve, for_bob] = world.mint(VideoRate::NONE, [0, 1]);
    let for_eve = crate::denials::amended(&for_eve, |claims| claims.sub = Some("eve".into()));
    let [_, bob] = [for_eve, for_bob].map(|it| world.join(&it, VideoRate::NONE));
    world.run(Span::from_secs(5));
    let mut next = (*world.directory).clone();
    next.denied.users.insert(wire::UserId::named("eve"));
    world.reload(next);
    world.run(Span::from_secs(6));
    hang_up(&mut world, bob);
    let record = record(world);
    assert_eq!((record.blame, record.parties.len()), (None, 2));
}

#[test]
fn a_silence_until_the_end_is_blamed_on_the_overlay_if_it_began_there() {
    let (mut world, _, [a, b]) = call(&[2, 2], [0, 1]);
    let [london, paris] =
        [0, 1].map(|site| Vec::from_iter(world.directory.relays_at(SiteId(site)).map(address)));
    for (&near, &far) in london.iter().flat_map(|near| paris.iter().map(move |far| (near, far))) {
        world.broken_paths.extend([[near, far], [a, far], [near, b]]);
    }
    world.run(Span::from_secs(6));
    hang_up(&mut world, b);
    world.broken_paths.clear();
    let record = record(world);
    assert_eq!((record.blame, record.is_hit), (Some(Blame::Overlay), true));
}

#[test]
fn the_gap_of_an_edge_that_comes_back_is_blamed_on_the_overlay() {
    let (mut world, credentials, [a, _]) = call(&[1], [0, 0]);
    world.kill(address(credentials[0].edges[0].id));
    world.run(Span::from_secs(1));
    world.start(credentials[0].edges[0].id);
    world.run(Span::from_secs(6));
    hang_up(&mut world, a);
    let record = record(world);
    assert_eq!((record.blame, record.is_hit), (Some(Blame::Overlay), true));
}

#[test]
fn a_party_that_joins_again_does_not_shorten_its_call() {
    let (mut world, credentials, [a, _]) = call(&[2, 2], [0, 1]);
    world.run(Span::from_secs(10));
    world.kill(a);
    let a = world.join(&credentials[0], VideoRate::NONE);
    world.run(Span::from_secs(5));
    hang_up(&mut world, a);
    assert!((19..=21).contains(&record(world).seconds));
}

#[test]
fn a_dead_downlink_is_not_blamed_on_the_overlay_because_the_sender_gave_up_first() {
    let (mut world, _, [a, b]) = call(&[2, 2], [0, 1]);
    world.deafen(b);
    world.run(Span::from_secs(1));
    hang_up(&mut world, a);
    world.run(Span::from_secs(5));
    hang_up(&mut world, b);
    let record = record(world);
    assert_ne!(record.blame, Some(Blame::Overlay));
}

#[test]
fn a_party_that_was_offline_for_longer_than_its_edge_waits_is_blamed_for_that() {
    for (seconds, has_uplink) in [(35, false), (55, false), (40, true)] {
        let (mut world, _, [a, b]) = call(&[2, 2], [0, 1]);
        let relays = Vec::from_iter(world.directory.relays().map(address));
        world.broken_paths.extend(relays.iter().map(|&relay| [relay, a]));
        world.broken_paths.extend(relays.iter().map(|&relay| [a, relay]).filter(|_| !has_uplink));
        world.run(Span::from_secs(seconds));
        world.broken_paths.clear();
        world.run(Span::from_secs(15));
        hang_up(&mut world, a);
        hang_up(&mut world, b);
        assert_eq!(record(world).blame, Some(Blame::LastMile(Party::A)), "after {seconds} s");
    }
}

#[test]
fn a_cut_is_not_forgotten_when_its_party_restarts() {
    let (mut world, credentials, [a, b]) = call(&[2, 2], [0, 1]);
    let [london, paris] =
        [0, 1].map(|site| Vec::from_iter(world.directory.relays_at(SiteId(site)).map(address)));
    for (&near, &far) in london.iter().flat_map(|near| paris.iter().map(move |far| (near, far))) {
        world.broken_paths.extend([[near, far], [a, far], [near, b]]);
    }
    world.run(Span::from_secs(2));
    world.broken_paths.clear();
    world.run(Span::from_secs(15));
    let saved = world.phone(b).caller.checkpoint();
    world.kill(b);
    let b = world.resume(&credentials[1], VideoRate::NONE, saved);
    world.run(Span::from_secs(5));
    hang_up(&mut world, a);
    hang_up(&mut world, b);
    assert_eq!(record(world).parties[1].blame, Some(Blame::Overlay));
}

#[test]
fn a_keeper_that_stood_in_returns_its_half_to_the_one_that_is_back() {
    let (mut world, _, [a, b]) = call(&[2], [0, 0]);
    world.kill(b);
    hang_up(&mut world, a);
    let (half, now) = (world.reports.pop().unwrap(), world.now);
    let relays: Vec<_> = world.directory.relays().collect();
    let returned = relays.into_iter().filter(|&it| world.relay(it).return_report(now, half.clone())).count();
    world.run(Span::from_secs(1));
    assert_eq!((returned, world.reports.len()), (1, 1));
}

#[test]
fn harm_that_only_a_party_saw_is_not_forgotten_when_it_restarts() {
    let (mut world, credentials, [a, b]) = call(&[2, 2], [0, 1]);
    world.deafen(b);
    world.run(Span::from_secs(1));
    world.wake(b);
    world.run(Span::from_secs(2));
    let saved = wire::decode(&wire::encode(&world.phone(b).caller.checkpoint())).unwrap();
    world.kill(b);
    let b = world.resume(&credentials[1], VideoRate::NONE, saved);
    world.run(Span::from_secs(5));
    hang_up(&mut world, a);
    hang_up(&mut world, b);
    let party = &record(world).parties[1];
    assert!(party.blame.is_some() && party.at_party.unwrap().audio.worst_gap_ms >= 500, "{party:?}");
}

/// A WebRTC call between these `homes`, and its parties' edges.
fn webrtc_call(homes: [u8; 2]) -> (World, [Credential; 2], [Handle; 2], [RelayId; 2]) {
    let mut world = World::new(directory(&[3, 3], 100.0));
    let credentials = world.mint_ice(VideoRate::NONE, homes);
    let parties = credentials.each_ref().map(|it| world.browse(it));
    world.run(Span::from_secs(6));
    parties.into_iter().for_each(|it| world.browser(it).is_judged = false);
    let edges = parties.map(|it| edge_of(&mut world, it));
    (world, credentials, parties, edges)
}

/// What a keeper logs that gets all reports so far, and then gives up waiting.
fn logged(world: &World) -> Option<CallRecord> {
    let mut reports = Reports::default();
    let mut halves = world.reports.iter().filter(|it| !it.is_spare());
    let is_counted =
        halves.any(|it| reports.add(it.clone()) && reports.is_complete() && reports.take_count());
    (is_counted || reports.take_count()).then(|| reports.record(world.reports[0].call(), &world.directory))
}

#[test]
fn a_webrtc_party_that_was_away_and_leaves_last_does_not_shorten_its_call() {
    let (mut world, credentials, [a, b], _) = webrtc_call([0, 1]);
    world.kill(a);
    world.run(Span::from_secs(25));
    let a = world.browse(&credentials[0]);
    world.browser(a).is_judged = false;
    world.run(Span::from_secs(12));
    for party in [b, a] {
        world.kill(party);
        world.run(Span::from_secs(1));
    }
    world.run(Span::from_secs(25));
    let record = logged(&world).unwrap();
    assert!(record.seconds >= 43 && record.blame != Some(Blame::Overlay), "{record:?}");
}

/// The parties leave, the second so many seconds after the first, and then the second one's edge dies.
fn logged_after_a_crash(seconds: u64, before: impl Fn(&mut World, Handle)) -> Option<CallRecord> {
    let (mut world, _, [a, b], [_, edge]) = webrtc_call([0, 1]);
    before(&mut world, b);
    world.kill(a);
    world.run(Span::from_secs(seconds));
    world.kill(b);
    world.run(Span::from_secs(5));
    world.kill(address(edge));
    world.run(Span::from_secs(25));
    logged(&world)
}

#[test]
fn a_webrtc_call_that_ended_just_before_an_edge_died_is_logged() {
    assert_eq!(logged_after_a_crash(1, |_, _| {}).map(|it| it.blame), Some(None));
}

#[test]
fn harm_that_its_other_half_would_have_explained_is_of_unknown_cause() {
    let record = logged_after_a_crash(0, |world, sender| {
        let path = [sender, world.browser(sender).client.edge().unwrap()];
        for _ in 0..10 {
            world.broken_paths.insert(path);
            world.run(Span::from_millis(40));
            world.broken_paths.clear();
            world.run(Span::from_millis(200));
        }
    });
    assert_eq!(record.unwrap().blame, Some(Blame::Unknown));
}

#[test]
#[should_panic(expected = "each call leaves one record")]
fn known_issue_the_edge_of_the_party_that_stayed_longer_dies() {
    assert!(logged_after_a_crash(5, |_, _| {}).is_some(), "each call leaves one record");
}

#[test]
fn an_edge_that_drains_reports_the_webrtc_parties_that_have_just_left() {
    let (mut world, _, parties, [edge, other]) = webrtc_call([0, 0]);
    assert_eq!(edge, other);
    parties.into_iter().for_each(|it| world.kill(it));
    let now = world.now;
    world.relay(edge).drain(now);
    while !world.relay(edge).is_drained() {
        world.run(Span::from_millis(50));
    }
    assert_eq!(logged(&world).map(|it| (it.parties.len(), it.blame)), Some((2, None)));
}

#[test]
fn no_webrtc_call_is_logged_while_it_goes_on() {
    for fault in ["away", "paused", "cut off", "cut off and drained", "site cut off"] {
        let (mut world, _, [a, b], [edge, _]) = webrtc_call([0, 1]);
        let relays = Vec::from_iter(world.directory.relays());
        let is_inside = |it: &RelayId| *it == edge || fault == "site cut off" && it.site == edge.site;
        let (inside, outside): (Vec<_>, Vec<_>) = relays.into_iter().partition(is_inside);
        match fault {
            "away" => world.kill(a),
            "paused" => world.pause(address(edge)),
            _ => {
                for near in inside.into_iter().map(address) {
                    let others = outside.iter().copied().map(address).chain([a, b]);
                    others.for_each(|far| world.sever(near, far, true));
                }
            }
        }
        world.run(Span::from_secs(5));
        if fault == "cut off and drained" {
            let now = world.now;
            world.relay(edge).drain(now);
            world.run(Span::from_secs(4));
            assert!(world.reports.is_empty());
        }
        world.run(Span::from_secs(15));
        world.wake(address(edge));
        world.run(Span::from_secs(20));
        assert!(logged(&world).is_none(), "{fault}");
    }
}

#[test]
#[should_panic(expected = "no call is logged while it goes on")]
fn known_issue_both_webrtc_parties_are_away_and_come_back() {
    let (mut world, credentials, parties, _) = webrtc_call([0, 1]);
    parties.into_iter().for_each(|it| world.kill(it));
    world.run(Span::from_secs(25));
    let [a, _] = credentials.map(|it| world.browse(&it));
    world.run(Span::from_secs(5));
    assert!(world.browser(a).heard[0] > 0);
    assert!(logged(&world).is_none(), "no call is logged while it goes on");
}

#[test]
#[should_panic(expected = "the record has the gap")]
fn known_issue_a_party_that_joins_again_without_state_has_forgotten_its_harm() {
    let (mut world, credentials, [a, b]) = call(&[2, 2], [0, 1]);
    world.deafen(b);
    world.run(Span::from_secs(1));
    world.wake(b);
    world.run(Span::from_secs(2));
    world.kill(b);
    let b = world.join(&credentials[1], VideoRate::NONE);
    world.run(Span::from_secs(5));
    hang_up(&mut world, a);
    hang_up(&mut world, b);
    assert!(record(world).parties[1].blame.is_some(), "the record has the gap");
}
