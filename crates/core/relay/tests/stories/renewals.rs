//! Leases on real trunks: who keeps one, and who loses it, when paths are cut, narrow or full.

use std::sync::Arc;

use attack::{Replicas, World, address, directory, identity, publisher, relay, signed};
use directory::{Grant, LEASE, Message, Signed, Standing, Version, Voters};
use wire::{Directory, Rate, RelayId, SiteId, Span, VideoRate};

use crate::ms;

const NOBODY: RelayId = relay(255, 255);

fn version(serial: u64) -> Arc<Signed> {
    signed(serial, serial, 2_000, &publisher())
}

fn started(directory: Directory) -> World {
    let mut world = World::empty(directory);
    Vec::from_iter(world.directory.relays()).into_iter().for_each(|id| world.start(id));
    world.run(Span::from_secs(8));
    world
}

/// Every relay holds version 2, and a lease.
fn leased(directory: Directory) -> Replicas {
    let mut fleet = Replicas::new(started(directory), &version(2), NOBODY);
    fleet.run(Span::from_secs(2));
    assert_eq!(fleet.unleased(), []);
    fleet
}

fn fleet(sites: &[u8]) -> Replicas {
    leased(directory(sites, 20.0))
}

/// Lets time pass, in which no relay but the `excused` may be without a lease.
fn run_leased(fleet: &mut Replicas, seconds: u64, excused: &[RelayId]) {
    fleet.run_with(Span::from_secs(seconds), |fleet| {
        assert!(
            fleet.unleased().iter().all(|id| excused.contains(id)),
            "{:?} have no lease",
            fleet.unleased()
        )
    });
}

fn cut_off(fleet: &mut Replicas, few: &[RelayId], is_cut: bool) {
    for other in fleet.world.directory.clone().relays().filter(|it| !few.contains(it)) {
        few.iter().for_each(|&id| fleet.world.sever(address(id), address(other), is_cut));
    }
}

fn kill(fleet: &mut Replicas, id: RelayId) {
    fleet.honest.remove(&id);
    fleet.world.kill(address(id));
}

fn leader(fleet: &mut Replicas, site: u8) -> RelayId {
    fleet.world.directory.clone().relays_at(SiteId(site)).find(|&it| fleet.world.status(it).leader).unwrap()
}

/// Every other relay gets the `next` directory.
fn confirm_without(fleet: &mut Replicas, me: RelayId, next: &Arc<Signed>) {
    fleet.honest.iter_mut().filter(|it| *it.0 != me).for_each(|it| it.1.hold(next.clone()));
}

/// Only datagrams of at `most` so many bytes pass to `me`, and from it.
fn narrow(fleet: &mut Replicas, me: RelayId, [to, from]: [usize; 2]) {
    for id in fleet.world.directory.clone().relays() {
        fleet.world.narrow_paths.extend([([id, me].map(address), to), ([me, id].map(address), from)]);
    }
}

/// No call crosses the cut, and link state takes much longer to show it.
#[test]
fn in_a_large_fleet_only_the_side_with_half_of_the_voters_keeps_its_leases() {
    for (sites, count) in [(&[1; 80][..], 30), (&[48, 2], 20)] {
        let mut fleet = leased(directory(sites, 100.0));
        let voters = Vec::from_iter(fleet.voters.all());
        let most = &voters[..voters.len() / 2 + 1];
        let few = Vec::from_iter(fleet.honest.keys().copied().filter(|id| !most.contains(id)).take(count));
        cut_off(&mut fleet, &few, true);
        run_leased(&mut fleet, 4, &few);
        assert_eq!(fleet.unleased(), few);
    }
}

#[test]
fn a_minority_loses_its_leases_though_one_of_its_relays_keeps_restarting() {
    let (mut fleet, few) = (fleet(&[1, 1, 3, 2]), [relay(0, 0), relay(1, 0)]);
    cut_off(&mut fleet, &few, true);
    for round in 0..6 {
        fleet.world.start(few[0]);
        fleet.restart(few[0], &version(2));
        fleet.run(ms(1_500));
        assert!(round < 2 || fleet.unleased() == few);
    }
}

/// Such a part of a site may have no gateway. Madrid is reached only by way of Paris.
#[test]
fn no_minority_of_a_fleet_with_large_sites_keeps_its_leases() {
    let mut sites = directory(&[12, 12, 12], 100.0);
    sites.links.insert((SiteId(0), SiteId(2)), Rate::ZERO);
    let mut fleet = leased(sites);
    for seed in 0..60_u64 {
        // So many relays of each site, picked at random, with at most two of the five voters.
        let counts = [[2, 0, 0], [0, 2, 0], [0, 0, 3], [12, 2, 0], [0, 3, 12], [4, 5, 4]][seed as usize % 6];
        let mut all = Vec::from_iter(fleet.honest.keys().copied());
        all.sort_by_key(|it| (it.site, it.weight(seed + 1)));
        let mut few =
            Vec::from_iter(all.chunks(12).zip(counts).flat_map(|(site, count)| site[..count].to_vec()));
        let surplus = Vec::from_iter(few.iter().copied().filter(|&id| fleet.voters.contains(id)).skip(2));
        few.retain(|id| !surplus.contains(id));
        cut_off(&mut fleet, &few, true);
        fleet.run(LEASE);
        assert!(
            few.iter().all(|id| fleet.unleased().contains(id)),
            "some of {few:?} keep leases, in cut {seed}"
        );
        cut_off(&mut fleet, &few, false);
        fleet.run(Span::from_secs(12));
        assert_eq!(fleet.unleased(), [], "after cut {seed}");
    }
}

/// The other sites are joined only through London, which loses half of its relays. Each link keeps a gateway.
#[test]
fn relays_keep_their_leases_though_a_hub_has_lost_as_many_relays_as_a_link_has_gateways() {
    let mut sites = directory(&[8, 3, 3, 3, 3], 100.0);
    sites.links.extend((1..5).flat_map(|a| (a + 1..5).map(move |b| ((SiteId(a), SiteId(b)), Rate::ZERO))));
    let kept = [1, 2, 3, 4].map(|far| routing::Gateways::of(&sites, SiteId(0), SiteId(far)).ranked[0]);
    let mut fleet = leased(sites);
    (0..8)
        .map(|index| relay(0, index))
        .filter(|it| !kept.contains(it))
        .take(4)
        .for_each(|it| kill(&mut fleet, it));
    run_leased(&mut fleet, 10, &[]);
}

/// The lease is passed on thirteen times, and so must not age on its way.
#[test]
fn leases_reach_the_end_of_the_longest_chain_of_sites() {
    let mut sites = directory(&[9; 7], 100.0);
    sites.links.extend((0..7).flat_map(|a| (a + 2..7).map(move |b| ((SiteId(a), SiteId(b)), Rate::ZERO))));
    let voters = Voters::first(sites.relays_at(SiteId(0)));
    let mut fleet = Replicas::with_voters(started(sites), voters, &version(2), NOBODY);
    fleet.run(Span::from_secs(5));
    run_leased(&mut fleet, 15, &[]);
}

#[test]
fn a_follower_sends_few_messages_for_its_lease() {
    let mut fleet = fleet(&[20, 20, 20]);
    run_leased(&mut fleet, 5, &[]);
    let sent = |fleet: &Replicas| fleet.honest.values().map(|it| it.counters().sent_bytes).sum::<u64>();
    let before = sent(&fleet);
    run_leased(&mut fleet, 10, &[]);
    let each_second = (sent(&fleet) - before) / 10 / 60;
    assert!(each_second < 300, "the mean relay sends {each_second} bytes a second");
}

#[test]
fn a_site_keeps_its_leases_though_the_far_leader_has_lost_its_gateways() {
    for size in 8..=12 {
        let mut fleet = fleet(&[size, 3]);
        let (leader, sites) = (leader(&mut fleet, 0), fleet.world.directory.clone());
        for &gateway in &routing::Gateways::of(&sites, SiteId(0), SiteId(1)).ranked {
            fleet.world.sever(address(leader), address(gateway), true);
        }
        run_leased(&mut fleet, 10, &[]);
    }
}

#[test]
fn relays_that_lose_their_siblings_keep_their_leases() {
    for cuts in [&[(0, 1)][..], &[(0, 1), (0, 2), (1, 2)]] {
        let mut fleet = fleet(&[3, 3, 3]);
        cuts.iter().for_each(|&(a, b)| fleet.world.sever(address(relay(0, a)), address(relay(0, b)), true));
        run_leased(&mut fleet, 60, &[]);
    }
}

#[test]
fn the_death_of_any_one_relay_costs_no_other_its_lease() {
    for dead in directory(&[2, 6], 20.0).relays() {
        let mut fleet = fleet(&[2, 6]);
        fleet.run(ms(130 * u64::from(dead.index)));
        kill(&mut fleet, dead);
        run_leased(&mut fleet, 8, &[]);
    }
}

/// Whether London lacks a change, and whether it has its lease, once a publisher has waited. Its last link is full, and
/// has narrowed.
fn behind_a_link_of(link_mbps: f64) -> (bool, bool) {
    let (mut fleet, [me, near, far]) = (fleet(&[1, 1, 1]), [0, 1, 2].map(|site| relay(site, 0)));
    fleet.world.sever(address(me), address(far), true);
    fleet.run(Span::from_secs(3));
    crate::abuse::fill(&mut fleet.world);
    (0..20).for_each(|_| _ = fleet.world.call(VideoRate::NONE, [0, 1]));
    fleet.world.directory = directory(&[1, 1, 1], link_mbps).into();
    fleet.run(Span::from_secs(10));
    assert_eq!(fleet.unleased(), [], "a full link alone costs no lease");
    fleet.publish(near, &signed(3, 3, 1, &publisher()));
    fleet.run(directory::LEASES_END);
    (fleet.honest[&me].held().version().serial < 3, !fleet.unleased().contains(&me))
}

#[test]
fn a_relay_behind_a_starved_link_keeps_no_lease_without_a_change() {
    assert_eq!(behind_a_link_of(5.0), (false, true));
    let outcomes = [0.7, 0.6, 0.8, 0.5].map(behind_a_link_of);
    assert!(!outcomes.contains(&(true, true)), "it starts calls without a confirmed directory: {outcomes:?}");
    assert!(outcomes.contains(&(true, false)), "no link kept the change out: {outcomes:?}");
}

/// No announcement reaches it. The change may even have the serial that it holds.
#[test]
fn a_relay_that_is_told_nothing_loses_its_lease_until_it_has_the_change() {
    let mut rivals = [20, 21].map(|salt| signed(2, salt, 10, &publisher()));
    rivals.sort_by_key(|it| it.version());
    let [old, rival] = rivals;
    for (sites, next) in [(&[3][..], version(3)), (&[2, 2, 2], version(3)), (&[2, 1], rival)] {
        for me in (0..sites[0]).map(|index| relay(0, index)) {
            let mut fleet = Replicas::new(World::new(directory(sites, 20.0)), &old, NOBODY);
            fleet.starved = Some(me);
            confirm_without(&mut fleet, me, &next);
            for seconds in [4, 5] {
                run_leased(&mut fleet, seconds, &[me]);
                assert_eq!(fleet.unleased(), [me], "{sites:?}");
            }
            fleet.starved = None;
            fleet.run(Span::from_secs(4));
            assert!(fleet.all_hold(&next) && fleet.unleased().is_empty());
        }
    }
}

/// Its trunks work, since their probes pass, except at the smallest sizes.
#[test]
fn a_relay_that_gets_only_small_datagrams_keeps_no_lease_without_a_change() {
    for sites in [&[1, 1, 1][..], &[2, 2, 2], &[3], &[3, 1], &[2, 2]] {
        let sizes = [[60; 2], [100; 2], [150; 2], [40, 1_500], [48, 1_500]];
        for (index, most) in (0..sites[0]).flat_map(|index| sizes.map(|most| (index, most))) {
            let (mut fleet, me) = (fleet(sites), relay(0, index));
            narrow(&mut fleet, me, most);
            // In half of the runs a sibling is out of reach too.
            fleet.world.sever(address(me), address(relay(0, 1)), true);
            confirm_without(&mut fleet, me, &version(3));
            fleet.run(LEASE);
            assert!(!fleet.all_hold(&version(3)) && fleet.unleased() == [me], "{sites:?} {index} {most:?}");
        }
    }
}

#[test]
fn a_leader_that_can_send_only_probes_costs_no_other_relay_its_lease() {
    let mut fleet = fleet(&[3, 1, 1]);
    let leader = leader(&mut fleet, 0);
    narrow(&mut fleet, leader, [1_500, 100]);
    run_leased(&mut fleet, 10, &[leader]);
}

/// Renewals have waited in their sockets. By now their site is cut off, and a change is confirmed.
#[test]
fn relays_that_wake_together_renew_no_lease_from_each_other_or_from_what_waited() {
    let mut fleet = fleet(&[7, 7, 7]);
    let site = Vec::from_iter((0..7).map(|index| relay(0, index)));
    let paused = Vec::from_iter(site.iter().map(|id| fleet.honest.remove_entry(id).unwrap()));
    site.iter().for_each(|&id| fleet.world.pause(address(id)));
    fleet.run(Span::from_secs(2));
    cut_off(&mut fleet, &site, true);
    confirm_without(&mut fleet, NOBODY, &version(3));
    fleet.run(LEASE);

    site.iter().for_each(|&id| fleet.world.wake(address(id)));
    fleet.honest.extend(paused);
    fleet.run_with(Span::from_secs(3), |fleet| assert_eq!(fleet.unleased(), site));
    cut_off(&mut fleet, &site, false);
    fleet.run(Span::from_secs(8));
    assert!(fleet.all_hold(&version(3)) && fleet.unleased().is_empty());
}

/// The thief answers every poll and subscription.
#[test]
fn a_false_version_costs_only_the_thiefs_vote() {
    let false_version = Version { serial: u64::MAX, digest: [0; 32] };
    for (sites, index) in [&[2, 2, 2][..], &[3, 1], &[7, 7]].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let thief = relay(0, index);
        let mut fleet = Replicas::new(World::new(directory(sites, 20.0)), &version(2), thief);
        let call = fleet.world.call(VideoRate::NONE, [0, 1]);
        fleet.run_with(Span::from_secs(10), |fleet| {
            for (from, message) in std::mem::take(&mut fleet.overheard) {
                let lie = match message {
                    Message::Poll(poll) => Message::Standing(
                        poll,
                        Standing { held: false_version, has_caught_up: true, promised: None },
                    ),
                    Message::Subscribe(it) => Message::Grant(Grant {
                        incarnation: it.incarnation,
                        as_of: it.sent,
                        version: false_version,
                        promised: None,
                    }),
                    _ => continue,
                };
                let now = fleet.world.now;
                fleet.world.relay(thief).send_directory_message(now, from, lie.channel(), wire::encode(&lie));
            }
            assert_eq!(fleet.unleased(), []);
        });
        assert_eq!(fleet.world.lost(call), 0);
    }
}

/// It took a serial that nothing can follow from a stolen publisher's key, which the others have stopped trusting.
#[test]
fn one_relay_with_a_directory_that_nobody_else_trusts_costs_only_its_own_vote() {
    let spoilt = signed(u64::MAX, 7, 10, &identity(NOBODY));
    for sites in [&[3][..], &[3, 1], &[2, 1], &[4, 3]] {
        for odd in (0..sites[0]).map(|index| relay(0, index)) {
            let mut fleet = fleet(sites);
            fleet.publish(odd, &spoilt);
            run_leased(&mut fleet, 8, &[odd]);
        }
    }
}

/// Renewals wait in the link's queue as it is cut.
#[test]
fn a_cut_of_an_overloaded_link_ends_a_lease_in_time() {
    for link_mbps in [0.5, 2.0] {
        let (mut fleet, me) = (fleet(&[1, 2]), relay(0, 0));
        crate::abuse::fill(&mut fleet.world);
        fleet.run(Span::from_secs(1));
        fleet.world.directory = directory(&[1, 2], link_mbps).into();
        fleet.run(ms(500));
        assert_eq!(fleet.unleased(), []);
        cut_off(&mut fleet, &[me], true);
        fleet.run(LEASE);
        assert_eq!(fleet.unleased(), [me], "at {link_mbps} Mbit/s");
    }
}

/// Such a trunk sends no probes.
#[test]
fn a_busy_trunk_renews_a_lease_only_while_its_ends_agree() {
    let (mut fleet, me) = (fleet(&[1, 2]), relay(0, 0));
    let calls = [(); 20]
        .map(|()| fleet.world.mint(VideoRate::NONE, [0, 1]).map(|it| fleet.world.join(&it, VideoRate::NONE)));
    run_leased(&mut fleet, 6, &[]);
    assert!(calls.as_flattened().iter().all(|&party| !fleet.world.phone(party).heard.is_empty()));
    fleet.starved = Some(me);
    confirm_without(&mut fleet, me, &version(3));
    fleet.run(LEASE);
    fleet.run_with(Span::from_secs(12), |fleet| assert_eq!(fleet.unleased(), [me]));
}

/// It hears of a change after its pause, but can't fetch it.
#[test]
fn a_relay_that_wakes_to_a_newer_directory_has_no_lease_until_it_has_that() {
    let (mut fleet, me) = (fleet(&[2, 1]), relay(0, 0));
    let paused = fleet.honest.remove(&me).unwrap();
    fleet.world.pause(address(me));
    fleet.starved = Some(me);
    confirm_without(&mut fleet, me, &version(3));
    fleet.run(LEASE);
    fleet.world.wake(address(me));
    fleet.honest.insert(me, paused);
    fleet.run_with(Span::from_secs(12), |fleet| assert_eq!(fleet.unleased(), [me]));
    fleet.starved = None;
    fleet.run(Span::from_secs(4));
    assert!(fleet.all_hold(&version(3)) && fleet.unleased().is_empty());
}
