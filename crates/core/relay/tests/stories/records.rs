//! What a call's record says, beside what happened to the call.

use attack::{Handle, World, address, directory};
use meshline_relay::{Blame, CallRecord, Reports};
use wire::{Credential, Party, SiteId, Span, VideoRate};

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

/// A WebRTC party in Paris has left. Says whether its keeper counts the call, after that has happened `then`.
fn counts_a_lone_half(then: impl Fn(&mut World, Handle)) -> bool {
    let mut world = World::new(directory(&[2, 2], 100.0));
    let (_, [in_paris, in_london]) = crate::webrtc::call(&mut world, VideoRate::NONE);
    world.kill(in_paris);
    then(&mut world, in_london);
    world.run(Span::from_secs(60));
    let mut keepers = std::mem::take(&mut world.reports).into_iter().map(|report| {
        let mut reports = Reports::default();
        reports.add(report);
        reports
    });
    let mut reports = keepers.find(|it| it.half_in_doubt().is_some()).unwrap();
    for _ in 0..2 {
        let (halves, now) = (Vec::from_iter(reports.half_in_doubt().cloned()), world.now);
        world.relay(attack::relay(1, 0)).call_roll(now, &halves).iter().for_each(|_| reports.note_deserted());
        world.run(Span::from_secs(1));
    }
    reports.take_count()
}

#[test]
fn a_webrtc_call_that_ended_just_before_its_edge_restarted_is_counted() {
    assert!(counts_a_lone_half(|world, other| {
        world.kill(other);
        world.run(Span::from_secs(5));
        (0..2).for_each(|index| world.start(attack::relay(0, index)));
    }));
}

#[test]
fn but_not_while_its_other_party_stays_or_may_do_so() {
    assert!(!counts_a_lone_half(|_, _| {}));
    assert!(!counts_a_lone_half(|world, _| {
        world.run(Span::from_secs(25));
        (0..2).for_each(|index| world.pause(address(attack::relay(0, index))));
    }));
}
