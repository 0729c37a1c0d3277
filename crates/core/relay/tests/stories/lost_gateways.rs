//! A link whose gateways have all stopped, and are still listed.

use attack::{World, address, directory};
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
