//! Faults that last, though some way still works: calls go on, and new ones are admitted if they fit.

use attack::{Handle, World, address, directory, relay};
use routing::Gateways;
use wire::{Credential, Rate, RelayId, SiteId, Span, VideoRate};

use crate::{ms, streams_held};

const AUDIO: VideoRate = VideoRate::NONE;

fn secs(seconds: u64) -> Span {
    Span::from_secs(seconds)
}

fn at(world: &World, site: u8) -> Vec<RelayId> {
    world.directory.relays_at(SiteId(site)).collect()
}

/// The relays of a site in their order as leaders.
fn ranked(world: &World, site: u8) -> Vec<RelayId> {
    let mut relays = at(world, site);
    relays.sort_by_key(|it| std::cmp::Reverse(it.weight(0)));
    relays
}

fn cut(world: &mut World, ours: &[RelayId], theirs: &[RelayId], is_cut: bool) {
    for (&a, &b) in ours.iter().flat_map(|a| theirs.iter().map(move |b| (a, b))) {
        world.sever(address(a), address(b), is_cut);
    }
}

/// Starts a call for whose party A's credential `suits` is true.
fn call_where(world: &mut World, video: VideoRate, suits: impl Fn(&Credential) -> bool) -> [Handle; 2] {
    let credentials = (0..5_000).map(|_| world.mint(video, [0, 1])).find(|it| suits(&it[0])).unwrap();
    credentials.map(|it| world.join(&it, video))
}

fn start_call(world: &mut World, homes: [u8; 2]) -> [Handle; 2] {
    world.mint(AUDIO, homes).map(|it| world.join(&it, AUDIO))
}

#[track_caller]
fn assert_heard(world: &mut World, calls: &[[Handle; 2]], longest_gap: Span) {
    for party in calls.concat() {
        let phone = world.phone(party);
        assert!(phone.has_heard() && !phone.is_refused, "a call was not admitted");
        assert!(phone.longest_gap < longest_gap, "media stopped for {:?}", phone.longest_gap);
    }
}

#[test]
fn calls_go_on_when_the_only_link_of_a_site_is_cut() {
    let mut chain = directory(&[2, 2, 2], 100.0);
    chain.links.insert((SiteId(0), SiteId(2)), Rate::ZERO);
    for mut fleet in [directory(&[1, 1], 100.0), directory(&[2, 2], 100.0), chain] {
        fleet.sites.get_mut(&SiteId(0)).unwrap().neighbours = vec![SiteId(1)];
        let mut world = World::new(fleet);
        let calls = [[0, 1], [1, 0], [0, 0], [1, 1]].map(|homes| world.call(AUDIO, homes));
        let (london, paris) = (at(&world, 0), at(&world, 1));
        for is_cut in [true, false] {
            cut(&mut world, &london, &paris, is_cut);
            world.run(secs(12));
            assert_heard(&mut world, &calls, secs(1));
        }
    }
}

#[test]
fn callers_leave_an_edge_that_has_grown_slow_and_stay_away() {
    for (relays, to_relays, to_callers) in
        [(3, true, true), (3, true, false), (3, false, true), (2, true, false)]
    {
        let mut world = World::new(directory(&[relays, 2, 2], 100.0));
        let calls = [0, 1].map(|index| call_where(&mut world, AUDIO, |it| it.edges[0].id.index == index));
        world.run(secs(6));
        let others = world.directory.relays().map(address).filter(|_| to_relays);
        let slowed: Vec<_> = others.chain(calls.concat().into_iter().filter(|_| to_callers)).collect();
        world.slow_paths = slowed.into_iter().map(|to| ([address(relay(0, 0)), to], ms(450))).collect();
        world.run(secs(25));
        assert_heard(&mut world, &calls, secs(1));

        world.slow_paths.clear();
        world.run(secs(25));
        assert_eq!(world.phone(calls[0][0]).placement.as_ref().unwrap().edge, "london/0");
    }
}

#[test]
fn a_gateway_that_has_grown_slow_gets_no_calls_back() {
    let mut world = World::new(directory(&[8, 4], 100.0));
    let slow = Gateways::of(&world.directory, SiteId(0), SiteId(1)).ranked[0];
    let is_elsewhere = |it: &Credential| it.edges.iter().all(|edge| edge.id != slow);
    let calls: Vec<_> = (0..8).map(|_| call_where(&mut world, AUDIO, is_elsewhere)).collect();
    world.run(secs(3));
    world.slow_paths = world.directory.relays().map(|to| ([address(slow), address(to)], ms(450))).collect();
    world.run(secs(12));
    assert_heard(&mut world, &calls, secs(1));
}

#[test]
fn a_caller_leaves_an_edge_and_a_standby_that_together_have_lost_the_gateways() {
    let mut world = World::new(directory(&[8, 3], 100.0));
    let (gateways, mut rest) = (Gateways::of(&world.directory, SiteId(0), SiteId(1)).ranked, at(&world, 0));
    let pair: Vec<_> = rest.extract_if(.., |it| !gateways.contains(it)).take(2).collect();
    let call = call_where(&mut world, AUDIO, |it| it.edges[..2].iter().all(|edge| pair.contains(&edge.id)));
    world.run(secs(3));
    cut(&mut world, &pair, &rest, true);
    world.run(secs(8));
    assert_heard(&mut world, &[call], secs(1));
}

#[test]
fn a_second_leader_that_is_no_gateway_admits_nothing_to_a_full_link() {
    let is_hidden = |world: &World| {
        !Gateways::of(&world.directory, SiteId(0), SiteId(1)).ranked.contains(&ranked(world, 0)[1])
    };
    let fleet =
        (6..12).map(|size| directory(&[size, 2], 8.0)).find(|it| is_hidden(&World::empty(it.clone())));
    let mut world = World::new(fleet.unwrap());
    let [leader, second] = ranked(&world, 0)[..2] else { unreachable!() };
    let place = |world: &mut World, is_at_second: bool| {
        let mint = |_| world.mint(VideoRate::USUAL, [0, 1]);
        let [a, b] = (0..500).map(mint).find(|it| (it[0].edges[0].id == second) == is_at_second).unwrap();
        let options = caller::Options { video: Some(AUDIO), ..Default::default() };
        let call = [world.join(&a, VideoRate::USUAL), world.join_with(&b, AUDIO, options)];
        world.run(secs(1));
        world.phone(call[0]).placement.is_some()
    };
    let fitted = (0..8).filter(|_| place(&mut world, false)).count();
    assert!((2..8).contains(&fitted));
    cut(&mut world, &[leader], &[second], true);
    world.run(secs(6));
    assert!((0..4).all(|_| !place(&mut world, true)), "a call was admitted to a full link");
}

#[test]
fn a_leader_that_fails_again_and_again_stops_no_new_calls() {
    for is_crash in [true, false] {
        let mut world = World::new(directory(&[2, 2, 3], 100.0));
        let (first, mut calls) = (ranked(&world, 2)[0], Vec::new());
        let span = if is_crash { secs(1) } else { ms(1_800) };
        for round in 0..9 {
            if is_crash {
                world.kill(address(first))
            } else {
                world.pause(address(first))
            }
            world.run(span);
            if is_crash {
                world.start(first)
            } else {
                world.wake(address(first))
            }
            if (2..5).contains(&round) {
                calls.push(start_call(&mut world, [1, 2]));
            }
            world.run(span);
        }
        assert_heard(&mut world, &calls, secs(1));
        world.run(secs(6));
        let leaders: Vec<_> = at(&world, 2).into_iter().filter(|&it| world.status(it).leader).collect();
        assert_eq!(leaders, [first]);
    }
}

#[test]
fn a_relay_that_fails_again_and_again_does_not_take_the_lead() {
    let mut world = World::new(directory(&[2, 2], 100.0));
    let [first, second] = ranked(&world, 0)[..] else { unreachable!() };
    for round in 0..12 {
        match round % 3 {
            0 => world.kill(address(second)),
            1 => world.pause(address(second)),
            _ => cut(&mut world, &[first], &[second], true),
        }
        world.run(secs(2));
        if round % 3 == 0 {
            world.start(second)
        } else {
            world.wake(address(second))
        }
        cut(&mut world, &[first], &[second], false);
        for _ in 0..30 {
            world.run(ms(100));
            assert!(world.status(first).leader, "in round {round}");
        }
    }
}

#[test]
fn a_new_call_does_without_a_transit_site_whose_leader_does_not_answer() {
    for sites in [3, 4] {
        let mut world = World::new(directory(&[1; 4][..sites], 100.0));
        world.start(relay(2, 0));
        world.relay(relay(2, 0)).set_catching_up(true);
        world.run(secs(8));
        let calls = [(); 4].map(|()| start_call(&mut world, [0, 1]));
        world.run(secs(7));
        assert_heard(&mut world, &calls, ms(200));
        assert!(calls.iter().all(|it| world.phone(it[0]).placement.as_ref().unwrap().backup.is_some()));
    }
}

#[test]
fn a_link_that_flaps_stops_no_new_calls_on_one_that_is_half_full() {
    let mut world = World::new(directory(&[2, 2, 2], 12.0));
    let mut calls: Vec<_> = (0..3).map(|_| world.call(VideoRate::USUAL, [0, 1])).collect();
    let (london, madrid) = (at(&world, 0), at(&world, 2));
    for round in 0..20 {
        cut(&mut world, &london, &madrid, round % 2 == 0);
        if (6..10).contains(&round) {
            calls.push(start_call(&mut world, [0, 1]));
        }
        world.run(ms(800));
    }
    assert_heard(&mut world, &calls, ms(200));
}

#[test]
fn a_new_caller_goes_to_another_site_when_its_own_has_no_lease() {
    let mut world = World::new(directory(&[2, 2, 2], 100.0));
    let (now, madrid) = (world.now, at(&world, 2));
    madrid.iter().for_each(|&it| world.relay(it).set_current_until(now));
    let [a, b] = world.mint(AUDIO, [2, 1]);
    let a = world.join(&a, AUDIO);
    world.run(secs(20));
    let b = world.join(&b, AUDIO);
    world.run(secs(5));
    assert_heard(&mut world, &[[a, b]], secs(1));
}

/// London has two neighbours. Calls within it have joined as `join` says, and it has then been cut off for 10 s.
fn island<T>(join: impl FnOnce(&mut World) -> T) -> (World, T) {
    let mut fleet = directory(&[2, 2, 2], 100.0);
    fleet.sites.get_mut(&SiteId(0)).unwrap().neighbours = vec![SiteId(1), SiteId(2)];
    let mut world = World::new(fleet);
    let joined = join(&mut world);
    world.run(secs(3));
    let (london, others) = (at(&world, 0), [at(&world, 1), at(&world, 2)].concat());
    cut(&mut world, &london, &others, true);
    let lapse = world.now + secs(5);
    london.iter().for_each(|&it| world.relay(it).set_current_until(lapse));
    world.run(secs(10));
    (world, joined)
}

#[test]
fn a_local_call_that_rings_as_its_site_is_cut_off_is_admitted_at_another() {
    for side in [0, 1] {
        let (mut world, (ringing, other)) = island(|world| {
            let credentials = world.mint(AUDIO, [0, 0]);
            (world.join(&credentials[side], AUDIO), credentials[1 - side].clone())
        });
        let call = [ringing, world.join(&other, AUDIO)];
        world.run(secs(5));
        assert_heard(&mut world, &[call], secs(1));
    }
}

#[test]
fn it_rings_on_if_it_is_behind_that_cut() {
    let (mut world, (ringing, other)) = island(|world| {
        let [a, b] = world.mint(AUDIO, [0, 0]);
        let a = world.join(&a, AUDIO);
        [at(world, 1), at(world, 2)].concat().into_iter().for_each(|it| world.sever(a, address(it), true));
        (a, b)
    });
    world.run(secs(15));
    let (london, others) = (at(&world, 0), [at(&world, 1), at(&world, 2)].concat());
    cut(&mut world, &london, &others, false);
    london.iter().for_each(|&it| world.relay(it).set_current_until(wire::Instant::NEVER));
    world.run(secs(5));
    let call = [ringing, world.join(&other, AUDIO)];
    world.run(secs(5));
    assert_heard(&mut world, &[call], secs(1));
}

#[test]
fn an_admitted_one_stays_there_when_its_edge_dies() {
    let (mut world, calls) = island(|world| [(); 4].map(|()| start_call(world, [0, 0])));
    world.kill(address(at(&world, 0)[0]));
    world.run(secs(5));
    assert_heard(&mut world, &calls, ms(500));
}

#[test]
fn an_edge_that_was_cut_off_releases_the_calls_that_moved_or_ended_meanwhile() {
    for (hangs_up, lasts, held) in [(true, 2, 0.0), (false, 33, 2.0)] {
        let mut world = World::new(directory(&[2, 2], 20.0));
        let edge = ranked(&world, 0)[1];
        let call = call_where(&mut world, VideoRate::USUAL, |it| it.edges[0].id == edge);
        world.run(secs(3));
        let others: Vec<_> = world.directory.relays().map(address).collect();
        others.iter().chain(&call).for_each(|&it| world.sever(address(edge), it, true));
        world.run(secs(2));
        if hangs_up {
            let now = world.now;
            world.phone(call[0]).caller.hang_up(now);
        }
        world.run(secs(lasts));
        others.iter().for_each(|&it| world.sever(address(edge), it, false));
        world.run(secs(9));
        assert_eq!(streams_held(&world), held);
    }
}

#[test]
fn a_backup_that_shares_a_risk_is_replaced_when_a_disjoint_one_is_back() {
    let mut fleet = directory(&[2; 4], 100.0);
    fleet.risks = [("cable".to_owned(), [1, 2].map(|far| (SiteId(0), SiteId(far))).into())].into();
    let mut world = World::new(fleet);
    let call = world.call(AUDIO, [0, 1]);
    let (london, rome) = (at(&world, 0), at(&world, 3));
    for (is_cut, by) in [(true, "madrid"), (false, "rome")] {
        cut(&mut world, &london, &rome, is_cut);
        world.run(secs(8));
        let backup = world.phone(call[0]).placement.clone().unwrap().backup.unwrap();
        assert_eq!(backup[1], by);
    }
}

#[test]
fn a_caller_keeps_its_video_at_a_fallback_site_that_has_no_link_to_its_home() {
    let mut fleet = directory(&[2, 2, 1], 100.0);
    fleet.links.insert((SiteId(1), SiteId(2)), Rate::ZERO);
    let mut world = World::new(fleet);
    let call = world.call(VideoRate::USUAL, [2, 0]);
    world.kill(address(relay(2, 0)));
    world.run(secs(8));
    assert!(world.phone(call[0]).placement.as_ref().unwrap().edge.starts_with("paris"));
    assert_eq!(call.map(|party| world.phone(party).allowed), [VideoRate::USUAL; 2]);
}

#[test]
fn calls_are_admitted_and_counted_though_the_second_lane_of_a_leader_hears_nothing() {
    let mut fleet = directory(&[2, 3], 100.0);
    fleet.sites.values_mut().flat_map(|site| site.relays.values_mut()).for_each(|member| member.lanes = 2);
    let mut world = World::empty(fleet);
    for id in world.directory.clone().relays() {
        wire::Lane::all(2).for_each(|lane| world.start_lane(id, attack::identity(id), lane));
    }
    world.run(secs(6));
    let first_lane = address(ranked(&world, 1)[0]);
    world.deafen((first_lane.ip(), first_lane.port() + 1).into());
    world.run(secs(5));
    let calls = [(); 8].map(|()| world.call(VideoRate::USUAL, [0, 1]));
    world.run(secs(8));
    assert_heard(&mut world, &calls, secs(1));
    assert_eq!(streams_held(&world), 16.0);
}

#[test]
fn a_stock_webrtc_party_is_taken_from_an_edge_that_has_grown_slow() {
    let mut world = World::new(directory(&[3, 2], 100.0));
    let parties = world.mint_ice(AUDIO, [0, 1]).map(|it| world.browse(&it));
    world.run(secs(6));
    let slow = address(crate::webrtc::edge_of(&mut world, parties[0]));
    let others = world.directory.relays().map(address);
    world.slow_paths = others.map(|to| ([slow, to], ms(450))).collect();
    world.run(secs(25));
    let lost = crate::webrtc::lost(&mut world, parties)[0];
    assert!(lost <= 100, "{lost} packets were lost");
}

#[test]
fn a_new_call_is_admitted_though_every_relay_lacked_its_lease_for_a_moment() {
    let mut world = World::new(directory(&[1, 1, 1], 100.0));
    let (now, relays): (_, Vec<_>) = (world.now, world.directory.relays().collect());
    relays.iter().for_each(|&it| world.relay(it).set_current_until(now));
    let call = start_call(&mut world, [2, 1]);
    world.run(secs(3));
    relays.iter().for_each(|&it| world.relay(it).set_current_until(wire::Instant::NEVER));
    world.run(secs(6));
    assert_heard(&mut world, &[call], secs(1));
}

/// It then leads itself, and takes the site's only link for down.
#[test]
fn either_party_leaves_an_edge_that_the_other_relays_do_not_hear() {
    for (sizes, site) in [([2, 2], 0), ([2, 2], 1), ([1, 2], 0), ([2, 1], 1)] {
        let mut fleet = directory(&sizes, 100.0);
        fleet.sites.get_mut(&SiteId(0)).unwrap().neighbours = vec![SiteId(1)];
        let mut world = World::new(fleet);
        let calls = [[0, 1], [1, 0]].repeat(3).into_iter().map(|homes| world.call(AUDIO, homes));
        let calls: Vec<_> = calls.collect();
        world.broken_paths =
            world.directory.relays().map(|to| [address(relay(site, 0)), address(to)]).collect();
        world.run(secs(20));
        assert_heard(&mut world, &calls, secs(1));
    }
}

#[test]
fn a_relay_that_is_heard_but_hears_no_sibling_does_not_take_the_lead() {
    for size in [2, 3, 8] {
        let mut world = World::new(directory(&[size, 2], 100.0));
        let london = ranked(&world, 0);
        let (first, last) = (london[0], london[london.len() - 1]);
        world.broken_paths = london.iter().map(|&from| [address(from), address(last)]).collect();
        for _ in 0..120 {
            world.run(ms(50));
            assert!(world.status(first).leader, "with {size} relays");
        }
    }
}

#[test]
fn stock_webrtc_parties_are_heard_again_when_the_link_of_two_sites_is_cut() {
    let mut fleet = directory(&[2, 2], 100.0);
    fleet.sites.get_mut(&SiteId(0)).unwrap().neighbours = vec![SiteId(1)];
    let mut world = World::new(fleet);
    let parties = world.mint_ice(AUDIO, [0, 1]).map(|it| world.browse(&it));
    world.run(secs(6));
    let (london, paris) = (at(&world, 0), at(&world, 1));
    cut(&mut world, &london, &paris, true);
    world.run(secs(10));
    assert!(crate::webrtc::lost(&mut world, parties)[0] <= 200, "the call is heard again");
}

#[test]
fn a_call_goes_on_when_the_only_neighbour_of_a_site_is_cut_off() {
    for size in [2, 1] {
        for fallbacks in [[2, 0], [1, 0], [1, 2], [2, 2]] {
            let mut fleet = directory(&[size; 4], 100.0);
            fleet.links.extend([2, 3].map(|far| ((SiteId(0), SiteId(far)), Rate::ZERO)));
            for (site, first) in [0, 1].into_iter().zip(fallbacks) {
                let rest = (0..4).filter(|&it| it != site && it != first);
                fleet.sites.get_mut(&SiteId(site)).unwrap().neighbours =
                    [first].into_iter().chain(rest).map(SiteId).collect();
            }
            let mut world = World::new(fleet);
            let calls = [[0, 1], [1, 0]].repeat(3).into_iter().map(|homes| world.call(AUDIO, homes));
            let calls: Vec<_> = calls.collect();
            world.run(secs(5));
            let (paris, rest): (Vec<_>, Vec<_>) =
                world.directory.relays().partition(|it| it.site == SiteId(1));
            cut(&mut world, &paris, &rest, true);
            world.run(secs(15));
            assert_heard(&mut world, &calls, secs(1));
        }
    }
}

#[test]
fn either_party_moves_if_the_other_can_not_when_the_link_of_two_sites_is_cut() {
    assert_either_party_moves_within(secs(2));
}

#[test]
#[should_panic(expected = "media stopped")]
fn known_issue_that_can_take_over_a_second() {
    assert_either_party_moves_within(secs(1));
}

fn assert_either_party_moves_within(longest_gap: Span) {
    for (size, homes) in [(1, [0, 1]), (1, [1, 0]), (2, [0, 1]), (2, [1, 0])] {
        let mut fleet = directory(&[size; 2], 100.0);
        fleet.sites.get_mut(&SiteId(0)).unwrap().neighbours = vec![SiteId(1)];
        let mut world = World::new(fleet);
        let call = world.call(AUDIO, homes);
        world.run(secs(5));
        let (london, paris) = (at(&world, 0), at(&world, 1));
        cut(&mut world, &london, &paris, true);
        london.iter().for_each(|&it| world.sever(address(it), call[usize::from(homes[1])], true));
        world.run(secs(15));
        assert_heard(&mut world, &[call], longest_gap);
    }
}

/// Replaces a relay with one that answers on its trunks and heeds no signal.
fn deafen(world: &mut World, id: RelayId) {
    world.pose(id, &attack::identity(id));
}

#[test]
fn a_leader_does_not_stay_beside_a_relay_that_does_not_heed_it() {
    for deaf in [0, 2] {
        let mut world = World::new(directory(&[3, 2], 100.0));
        let london = ranked(&world, 0);
        world.kill(address(london[0]));
        world.run(secs(3));
        assert!(world.status(london[1]).leader);
        world.start(london[0]);
        deafen(&mut world, london[deaf]);
        world.run(secs(1));
        assert!(!world.status(london[1]).leader);
    }
}

#[test]
fn a_leader_does_not_stand_aside_for_a_relay_that_does_not_heed_it() {
    let mut world = World::new(directory(&[8, 3], 100.0));
    let (london, gateways) = (ranked(&world, 0), Gateways::of(&world.directory, SiteId(0), SiteId(1)).ranked);
    deafen(&mut world, *london[1..].iter().rfind(|it| !gateways.contains(it)).unwrap());
    world.run(secs(1));
    cut(&mut world, &london[..1], &gateways, true);
    for _ in 0..100 {
        world.run(ms(100));
        assert!(world.status(london[0]).leader);
    }
}

#[test]
fn callers_leave_a_lone_relay_that_is_slow_to_the_others() {
    let mut world = World::new(directory(&[2, 1, 2], 100.0));
    let call = world.call(AUDIO, [1, 2]);
    world.run(secs(6));
    world.slow_paths =
        world.directory.relays().map(|to| ([address(relay(1, 0)), address(to)], ms(450))).collect();
    world.run(secs(15));
    world.slow_paths.clear();
    world.run(secs(5));
    assert_heard(&mut world, &[call], secs(1));
}

#[test]
fn a_leader_in_a_quick_crash_loop_stops_no_new_calls() {
    for (size, down, up) in [(3, 200, 1_000), (2, 0, 400), (2, 450, 1_000), (6, 600, 1_500), (3, 100, 2_000)]
    {
        let mut world = World::new(directory(&[2, size], 100.0));
        let (first, mut calls) = (ranked(&world, 1)[0], Vec::new());
        for round in 0..14_400 / (down + up) {
            world.kill(address(first));
            world.run(ms(down));
            world.start(first);
            if round == 4_800 / (down + up) {
                calls.push(start_call(&mut world, [0, 1]));
            }
            world.run(ms(up));
        }
        println!("{size} relays, down for {down} ms and up for {up} ms");
        assert_heard(&mut world, &calls, secs(1));
        world.run(secs(6));
        let leaders: Vec<_> = at(&world, 1).into_iter().filter(|&it| world.status(it).leader).collect();
        assert_eq!(leaders, [first]);
    }
}

#[test]
fn a_slow_leader_does_not_stay_beside_one_that_has_returned() {
    for is_crash in [true, false] {
        let mut world = World::new(directory(&[3, 2], 100.0));
        let london = ranked(&world, 0);
        let others = world.directory.relays().map(address);
        world.slow_paths = others.map(|to| ([address(london[1]), to], ms(450))).collect();
        world.run(secs(6));
        world.pause(address(london[0]));
        world.run(secs(3));
        world.wake(address(london[0]));
        if is_crash {
            world.start(london[0]);
        }
        world.run(ms(1_200));
        for _ in 0..60 {
            assert_eq!(london.iter().filter(|&&it| world.status(it).leader).count(), 1);
            world.run(ms(100));
        }
    }
}

#[test]
#[should_panic(expected = "the party has moved")]
fn known_issue_a_stock_webrtc_party_stays_at_an_edge_that_is_slow_towards_it_alone() {
    let mut world = World::new(directory(&[3, 2], 100.0));
    let parties = world.mint_ice(AUDIO, [0, 1]).map(|it| world.browse(&it));
    world.run(secs(6));
    let slow = crate::webrtc::edge_of(&mut world, parties[0]);
    world.slow_paths.insert([address(slow), parties[0]], ms(250));
    world.run(secs(25));
    assert_ne!(crate::webrtc::edge_of(&mut world, parties[0]), slow, "the party has moved");
}

#[test]
fn calls_leave_a_link_that_has_grown_too_slow_in_one_direction() {
    let mut world = World::new(directory(&[1, 1, 1], 100.0));
    let call = world.call(AUDIO, [0, 1]);
    let [london, paris, madrid] = [0, 1, 2].map(|site| address(relay(site, 0)));
    world.slow_paths.extend([([london, madrid], ms(220)), ([madrid, london], ms(220))]);
    world.run(secs(30));
    world.slow_paths.insert([london, paris], ms(420));
    world.run(secs(40));
    assert_heard(&mut world, &[call], secs(1));
}
