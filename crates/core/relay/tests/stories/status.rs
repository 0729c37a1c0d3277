//! What a relay tells operators of links, of itself and of live calls, beside what is so.

use attack::{World, address, directory, relay};
use meshline_relay::CallStatus;
use routing::LinkStatus;
use wire::{CallId, Credential, Leg, Party, RelayId, SiteId, Span, VideoRate};

use crate::webrtc::edge_of;

/// The paths from the relays of the first site to those of the second.
fn link_paths() -> Vec<[attack::Handle; 2]> {
    Vec::from_iter(
        [(0, 0), (0, 1), (1, 0), (1, 1)].map(|(near, far)| [relay(0, near), relay(1, far)].map(address)),
    )
}

/// That link, as a relay at a third site knows it.
fn link(world: &mut World) -> meshline_relay::Hop {
    world.relay(relay(2, 0)).link(SiteId(0), SiteId(1))
}

fn leg_at(world: &mut World, edge: RelayId, credential: &Credential) -> CallStatus {
    let now = world.now;
    let legs = world.relay(edge).call(now, CallId::named(&credential.call));
    legs.into_iter().find(|it| it.party == credential.party).unwrap()
}

#[test]
fn a_link_that_has_grown_slower_is_shown_so_until_it_is_mended() {
    let mut world = World::new(directory(&[2, 2, 2], 100.0));
    let both_ways = link_paths().into_iter().flat_map(|[near, far]| [[near, far], [far, near]]);
    world.slow_paths.extend(both_ways.map(|it| (it, Span::from_millis(80))));
    world.run(Span::from_secs(30));
    let slow = link(&mut world);
    assert!(slow.link_status == LinkStatus::Up && slow.slower_ms.abs_diff(80) <= 5, "{slow:?}");
    world.slow_paths.clear();
    world.run(Span::from_secs(5));
    assert_eq!(link(&mut world).slower_ms, 0);
}

#[test]
fn a_link_that_has_grown_slower_does_not_read_its_old_delay_while_hosts_stall() {
    for (seed, longest_ms) in [(1, 40), (3, 150)] {
        let mut world = World::new(directory(&[2, 2, 2], 100.0));
        world.call(VideoRate::NONE, [0, 1]);
        let both_ways = link_paths().into_iter().flat_map(|[near, far]| [[near, far], [far, near]]);
        world.run(Span::from_secs(2));
        let mut readings = Vec::new();
        for step in 0..180 {
            if step == 50 {
                world.slow_paths.extend(both_ways.clone().map(|it| (it, Span::from_millis(80))));
            }
            let dice = wire::mix(seed, step);
            let (host, stall) =
                (address(relay(dice as u8 % 2, (dice >> 8) as u8 % 2)), (dice >> 16) % longest_ms);
            world.pause(host);
            world.run(Span::from_millis(stall));
            world.wake(host);
            world.run(Span::from_millis(200 - stall));
            readings.push(link(&mut world).slower_ms > 0);
        }
        readings.dedup();
        assert_eq!(readings, [false, true], "with stalls of up to {longest_ms} ms");
        world.slow_paths.clear();
        world.run(Span::from_secs(5));
        assert_eq!(link(&mut world).slower_ms, 0);
    }
}

#[test]
fn an_idle_link_is_seen_to_be_mended_within_half_a_minute() {
    let mut world = World::new(directory(&[2; 12], 100.0));
    // A tenth is lost for 40 s.
    for _ in 0..400 {
        world.broken_paths.extend(link_paths());
        world.run(Span::from_micros(9_700));
        world.broken_paths.clear();
        world.run(Span::from_micros(87_300));
    }
    assert!(link(&mut world).loss > 0.04, "{:?}", link(&mut world));
    world.run(Span::from_secs(30));
    let mended = link(&mut world);
    assert!(mended.link_status == LinkStatus::Up && mended.loss <= 0.02, "{mended:?}");
}

#[test]
fn the_heir_of_a_dead_leader_is_taking_over_and_not_starting() {
    let mut world = World::new(directory(&[2, 2], 100.0));
    let mut site = [0, 1].map(|index| relay(0, index));
    site.sort_by_key(|&it| world.status(it).leader);
    world.kill(address(site[1]));
    let states = Vec::from_iter((0..50).map(|_| {
        world.run(Span::from_millis(100));
        let status = world.status(site[0]);
        (status.ready, status.taking_over)
    }));
    assert!(states.iter().all(|(ready, taking_over)| ready != taking_over), "{states:?}");
    assert!(states.contains(&(false, true)) && states.last() == Some(&(true, false)));
    world.start(site[1]);
    assert!(!world.status(site[1]).taking_over);
}

#[test]
fn a_webrtc_call_does_not_look_live_once_its_page_has_hung_up_or_its_party_is_silent() {
    let mut world = World::new(directory(&[2, 2], 100.0));
    let credentials = world.mint_ice(VideoRate::NONE, [0, 1]);
    let parties = credentials.each_ref().map(|it| world.browse(it));
    world.run(Span::from_secs(6));
    let edges = parties.map(|it| edge_of(&mut world, it));
    let legs = |world: &mut World| [0, 1].map(|it| leg_at(world, edges[it], &credentials[it]));
    assert!(
        legs(&mut world).iter().all(|it| it.stage == "admitted" && it.silent_s < 1.0 && it.echoes.is_some())
    );
    let (now, call) = (world.now, CallId::named(&credentials[0].call));
    world.relay(edges[0]).note_page_goodbye(now, Leg { call, party: Party::A });
    parties.into_iter().for_each(|it| world.kill(it));
    assert_eq!(legs(&mut world)[0].stage, "hung-up");
    world.run(Span::from_secs(5));
    let [a, b] = legs(&mut world);
    assert!(a.stage == "hung-up" && b.silent_s >= 3.0, "{a:?} {b:?}");
}

#[test]
fn a_calls_count_of_packets_goes_on_at_its_next_edge() {
    let mut world = World::new(directory(&[2, 2], 100.0));
    let credentials = world.mint(VideoRate::NONE, [0, 1]);
    credentials.iter().for_each(|it| _ = world.join(it, VideoRate::NONE));
    world.run(Span::from_secs(12));
    world.kill(address(credentials[0].edges[0].id));
    world.run(Span::from_secs(1));
    let near = leg_at(&mut world, credentials[0].edges[1].id, &credentials[0]);
    let far = leg_at(&mut world, credentials[1].edges[0].id, &credentials[1]);
    assert!(near.has_changed_edge && near.packets > 1_000, "{near:?}");
    assert!(!far.has_changed_edge && far.packets > 1_250, "{far:?}");
}
