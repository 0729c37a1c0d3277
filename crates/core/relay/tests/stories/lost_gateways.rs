//! A link whose gateways have all stopped and are still listed, or of whose gateways some can't cross it.

use attack::{World, address, directory, relay};
use wire::{SiteId, Span, VideoRate};

/// Kills every gateway at these `ends` of a fleet's only link, and then places a call over it.
fn call_without_gateways_at(ends: &[u8]) {
    let mut world = World::new(directory(&[8, 8], 20.0));
    world.run(Span::from_secs(15));
    for &end in ends {
        let gateways = routing::Gateways::of(&world.directory, SiteId(end), SiteId(1 - end));
        assert!(!gateways.whole_site);
        gateways.ranked.into_iter().for_each(|id| world.kill(address(id)));
    }
    world.run(Span::from_secs(20));
    let call = world.mint(VideoRate::NONE, [0, 1]).map(|it| world.join(&it, VideoRate::NONE));
    // Neither party may fall back on the other's site.
    for id in world.directory.clone().relays() {
        world.sever(call[usize::from(id.site == SiteId(0))], address(id), true);
    }
    world.run(Span::from_secs(8));
    assert_eq!(world.lost(call), 0);
}

#[test]
fn a_link_that_loses_all_gateways_at_one_end_finds_others() {
    call_without_gateways_at(&[0]);
}

#[test]
fn a_link_that_loses_all_gateways_at_both_ends_finds_others() {
    call_without_gateways_at(&[0, 1]);
}

/// Some of Paris's four relays lose the way to London, and nothing else. Returns the calls' longest gap.
fn gap_when_some_lose_a_link(relays: &[u8], lost: &[u8]) -> Span {
    let mut world = World::new(directory(relays, 100.0));
    let calls: Vec<_> = (0..24).map(|_| world.call(VideoRate::NONE, [0, 1])).collect();
    world.run(Span::from_secs(2));
    for (&index, london) in lost.iter().flat_map(|it| [(it, 0), (it, 1)]) {
        world.sever(address(relay(1, index)), address(relay(0, london)), true);
    }
    world.run(Span::from_secs(6));
    let stranded = |world: &World| world.total(|status| status.counters.stranded);
    let before = stranded(&world);
    assert!(calls.iter().all(|&call| heard_lately(&mut world, call)), "a call is silent");
    assert_eq!(stranded(&world), before);
    calls.concat().into_iter().map(|it| world.phone(it).longest_gap).max().unwrap()
}

fn heard_lately(world: &mut World, call: [attack::Handle; 2]) -> bool {
    let before = call.map(|it| world.phone(it).heard.len());
    world.run(Span::from_millis(100));
    call.into_iter().zip(before).all(|(it, before)| world.phone(it).heard.len() >= before + 4)
}

#[test]
fn relays_that_lose_one_link_leave_its_packets_to_a_sibling_that_has_it() {
    for (relays, lost) in [(&[2, 4, 2][..], &[1, 3][..]), (&[2, 4, 2], &[0, 1]), (&[2, 4], &[0, 1, 3])] {
        let gap = gap_when_some_lose_a_link(relays, lost);
        assert!(gap < Span::from_secs(1), "{relays:?}, {lost:?}: {gap:?}");
    }
}

#[test]
fn a_new_call_finds_the_one_gateway_that_still_has_the_link_though_no_media_flows() {
    let mut world = World::new(directory(&[2, 4], 100.0));
    for (index, london) in [0, 1, 3].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        world.sever(address(relay(1, index)), address(relay(0, london)), true);
    }
    world.run(Span::from_secs(8));
    for nth in 0..12 {
        let call = world.mint(VideoRate::NONE, [0, 1]).map(|it| world.join(&it, VideoRate::NONE));
        world.run(Span::from_secs(1));
        assert!(call.iter().all(|&it| world.phone(it).has_heard()), "call {nth}");
        call.into_iter().for_each(|it| world.kill(it));
        world.run(Span::from_secs(1));
    }
}
