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
