//! A stolen relay attacks the spread of the signed directory, while a call goes on beside it.

use std::collections::BTreeMap;
use std::sync::Arc;

use attack::{Handle, Replicas, World, address, directory, identity, publisher, relay, signed};
use directory::{Ballot, Head, Message, Replica, Signed, Stage, Status, Voters};
use meshline_relay::CHANGE_OF_LEADER;
use wire::{Instant, RelayId, ShortVersion, SiteId, Span, VideoRate};

use crate::ms;

/// It is a neighbour of every other relay, and the sibling of the first.
const THIEF: RelayId = relay(0, 1);
const FAR: RelayId = relay(2, 0);

/// About 100 kB.
fn version(serial: u64) -> Arc<Signed> {
    signed(serial, serial, 2_000, &publisher())
}

/// Three sites of two relays that all hold version 1, and a call.
fn fleet() -> (Replicas, [Handle; 2]) {
    let mut world = World::new(directory(&[2, 2, 2], 20.0));
    let call = world.call(VideoRate::USUAL, [0, 2]);
    (Replicas::new(world, &version(1), THIEF), call)
}

fn tell_all(fleet: &mut Replicas, message: &Message) {
    let honest: Vec<_> = fleet.honest.keys().copied().collect();
    honest.into_iter().for_each(|to| fleet.send(THIEF, to, wire::encode(message)));
}

fn claim(head: &Head) -> Message {
    Message::Announce(Status::new(head.clone(), Stage::Serving))
}

fn total(fleet: &Replicas, of: fn(directory::Counters) -> u64) -> u64 {
    fleet.honest.values().map(|replica| of(replica.counters())).sum()
}

#[test]
fn nothing_is_sent_while_all_agree() {
    let (mut fleet, _) = fleet();
    tell_all(&mut fleet, &claim(version(1).head()));
    fleet.run(Span::from_secs(2));
    let before = total(&fleet, |it| it.sent_bytes);
    fleet.run(Span::from_secs(7));
    assert_eq!((total(&fleet, |it| it.sent_bytes), fleet.caught_up.len()), (before, 5));
}

#[test]
fn a_forged_directory_is_refused_by_each_relay_once_and_does_not_block_the_next() {
    let (mut fleet, call) = fleet();
    let (own, genuine) = (signed(u64::MAX, 7, 10, &identity(THIEF)), version(1).head().clone());
    let renumbered = Head { version: own.version(), ..genuine.clone() };
    let rerooted = Head { root: own.head().root, ..version(3).head().clone() };
    for head in [own.head(), &renumbered, &rerooted, &Head { signature: vec![], ..renumbered.clone() }] {
        tell_all(&mut fleet, &claim(head));
        fleet.run(ms(200));
    }
    assert!(
        fleet.all_hold(&version(1)) && !fleet.overheard.iter().any(|it| matches!(it.1, Message::Want(_)))
    );
    assert_eq!(total(&fleet, |it| it.forged), 4 * 5);
    assert!(fleet.accusations.len() == 5 && fleet.accusations.iter().all(|&(_, by)| by == THIEF));

    fleet.publish(FAR, &version(2));
    fleet.run(Span::from_secs(2));
    assert!(fleet.all_hold(&version(2)));
    assert_eq!(fleet.world.lost(call), 0);
}

#[test]
fn an_old_directory_that_is_replayed_takes_nobody_back_and_fools_no_relay_that_restarts() {
    let (mut fleet, _) = fleet();
    let (old, new) = (version(1), version(2));
    fleet.publish(FAR, &new);
    fleet.run(Span::from_secs(2));
    // Its answer comes long before those from other sites.
    fleet.restart(relay(0, 0), &old);
    fleet.run_with(Span::from_secs(2), |fleet| {
        tell_all(fleet, &claim(old.head()));
        assert!(!fleet.caught_up.contains(&relay(0, 0)) || fleet.all_hold(&new));
    });
    assert!(fleet.all_hold(&new) && fleet.caught_up.contains(&relay(0, 0)));
}

#[test]
fn a_relay_that_offers_a_directory_and_sends_nothing_or_junk_only_delays_it() {
    for sends_junk in [false, true] {
        let (mut fleet, call) = fleet();
        let next = version(2);
        tell_all(&mut fleet, &claim(next.head()));
        fleet.run(ms(100));
        fleet.publish(FAR, &next);
        fleet.run_with(Span::from_secs(3), |fleet| {
            for (from, message) in std::mem::take(&mut fleet.overheard) {
                let Message::Want(names) = message else { continue };
                for name in names.iter().filter(|_| sends_junk) {
                    fleet.send(THIEF, from, wire::encode(&Message::Piece(name.to_vec())));
                }
            }
        });
        assert!(fleet.all_hold(&next) && total(&fleet, |it| it.timeouts) > 0);
        assert_eq!(fleet.world.lost(call), 0);
    }
}

#[test]
fn a_newer_directory_that_only_the_thief_has_keeps_out_neither_an_older_one_nor_a_relay_that_restarts() {
    let (mut fleet, _) = fleet();
    let withheld = claim(version(3).head());
    tell_all(&mut fleet, &withheld);
    fleet.publish(FAR, &version(2));
    fleet.run_with(Span::from_secs(4), |fleet| tell_all(fleet, &withheld));
    assert!(fleet.all_hold(&version(2)));

    fleet.restart(FAR, &version(1));
    fleet.run_with(ms(10_100), |fleet| tell_all(fleet, &withheld));
    assert!(fleet.all_hold(&version(2)) && fleet.caught_up.contains(&FAR));
}

#[test]
fn a_flood_of_requests_and_forgeries_is_policed_and_holds_up_neither_calls_nor_the_directory() {
    let (mut fleet, call) = fleet();
    let forgery = claim(signed(9, 9, 1, &identity(THIEF)).head());
    // It asks for the top of the tree, 32 times over in each request.
    let [old, new] = [1, 2].map(|serial| Message::Want(vec![version(serial).head().root; 32]));
    fleet.publish(FAR, &version(2));
    let before = total(&fleet, |it| it.sent_bytes);
    fleet.run_with(Span::from_secs(4), |fleet| {
        fleet.overheard.clear();
        [&forgery, &old, &new].into_iter().for_each(|message| tell_all(fleet, message));
    });
    assert!(fleet.all_hold(&version(2)) && total(&fleet, |it| it.policed) > 10_000);
    let each_mbps = (total(&fleet, |it| it.sent_bytes) - before) as f64 * 8e-6 / 4.0 / 5.0;
    assert!(each_mbps < 42.0 && total(&fleet, |it| it.forged) < 5 * 4 * 320, "{each_mbps}");
    assert_eq!(fleet.world.lost(call), 0);
}

#[test]
fn a_site_that_restarts_with_old_disks_does_not_take_its_own_word() {
    let mut fleet = Replicas::new(World::new(directory(&[7, 2], 20.0)), &version(2), relay(1, 1));
    let site: Vec<_> = (0..7).map(|index| relay(0, index)).collect();
    // So large that fetching it takes longer than the wait for witnesses.
    let large = signed(3, 3, 80_000, &publisher());
    fleet.publish(relay(1, 0), &large);
    site.iter().for_each(|&id| fleet.restart(id, &version(1)));
    // Most voters have restarted, so the last must answer too.
    let old = claim(version(1).head());
    fleet.run_with(Span::from_secs(10), |fleet| {
        for (from, _) in std::mem::take(&mut fleet.overheard) {
            fleet.send(relay(1, 1), from, wire::encode(&old));
        }
        assert!(fleet.caught_up.iter().all(|id| fleet.honest[id].held().version() == large.version()));
    });
    assert!(fleet.all_hold(&large) && fleet.caught_up.len() == 8);
}

#[test]
fn two_directories_with_one_serial_end_as_one_wherever_they_start() {
    for places in [[relay(0, 0), FAR], [FAR, relay(0, 0)]] {
        let (mut fleet, _) = fleet();
        let rivals = [20, 21].map(|salt| signed(2, salt, 2_000, &publisher()));
        places.iter().zip(&rivals).for_each(|(&at, rival)| fleet.publish(at, rival));
        fleet.run(Span::from_secs(3));
        assert!(fleet.all_hold(rivals.iter().max_by_key(|it| it.version()).unwrap()));
    }
}

/// Every relay of such a fleet is honest, holds version 2, and is a voter.
fn voting_fleet(sites: &[u8]) -> Replicas {
    Replicas::new(World::new(directory(sites, 20.0)), &version(2), relay(9, 9))
}

/// Lets time pass, and has each relay put in force what it fetches.
fn run_voting(fleet: &mut Replicas, seconds: u64) {
    let voters = Voters { present: fleet.world.directory.relays().collect(), ..Voters::default() };
    fleet.run_with(Span::from_secs(seconds), |fleet| {
        fleet.honest.values_mut().for_each(|it| it.set_in_force(it.held().version(), voters.clone()));
    });
}

#[test]
fn a_site_that_restarts_and_hears_only_itself_waits_however_long_that_lasts() {
    let mut fleet = voting_fleet(&[7, 2]);
    let far = [relay(1, 0), relay(1, 1)].map(|id| (id, fleet.honest.remove(&id).unwrap()));
    (0..7).for_each(|index| fleet.restart(relay(0, index), &version(1)));
    run_voting(&mut fleet, 15);
    assert_eq!(fleet.caught_up.len(), 2);

    fleet.honest.extend(far);
    run_voting(&mut fleet, 7);
    assert!(fleet.all_hold(&version(2)) && fleet.caught_up.len() == 9);
}

/// Whichever relay is silent, it may have the only good disk. Most relays are not its neighbours.
#[test]
fn a_large_fleet_that_restarts_with_old_disks_waits_for_its_last_voter() {
    for last in (0..7).map(|index| relay(1, index)) {
        let mut fleet = voting_fleet(&[7, 7]);
        let all: Vec<_> = fleet.honest.keys().copied().collect();
        all.iter().for_each(|&id| fleet.restart(id, &version(1)));
        fleet.honest.remove(&last);
        run_voting(&mut fleet, 5);
        assert!(fleet.caught_up.is_empty(), "no relay serves without a confirmed directory");

        fleet.restart(last, &version(2));
        run_voting(&mut fleet, 4);
        assert!(fleet.all_hold(&version(2)) && fleet.caught_up.len() == 14);
    }
}

/// Two of three confirmed the change, and one of those returns with an old disk while the other is silent.
#[test]
fn a_relay_that_returns_with_an_old_disk_is_not_content_with_one_that_missed_the_change() {
    let mut fleet = voting_fleet(&[1, 1, 1]);
    fleet.publish(FAR, &version(3));
    let far = fleet.honest.remove(&FAR).unwrap();
    fleet.restart(relay(0, 0), &version(2));
    run_voting(&mut fleet, 5);
    assert!(!fleet.caught_up.contains(&relay(0, 0)), "no relay serves without a confirmed directory");

    fleet.honest.insert(FAR, far);
    run_voting(&mut fleet, 4);
    assert!(fleet.all_hold(&version(3)) && fleet.caught_up.len() == 3);
}

#[test]
#[should_panic(expected = "no relay serves without a confirmed directory")]
fn known_issue_a_fleet_whose_disks_all_go_back_serves_without_a_confirmed_directory() {
    let mut fleet = voting_fleet(&[1, 1, 1]);
    (0..3).for_each(|site| fleet.restart(relay(site, 0), &version(1)));
    run_voting(&mut fleet, 4);
    assert!(fleet.caught_up.is_empty(), "no relay serves without a confirmed directory");
}

#[test]
fn a_relay_that_restarts_while_another_is_down_is_content_with_half_of_the_voters() {
    for sites in [&[2, 2][..], &[7, 7]] {
        let mut fleet = voting_fleet(sites);
        fleet.honest.remove(&relay(0, 1));
        fleet.restart(relay(0, 0), &version(1));
        run_voting(&mut fleet, 1);
        assert!(fleet.all_hold(&version(2)) && fleet.caught_up.contains(&relay(0, 0)));
    }
}

#[test]
fn a_relay_that_restarts_learns_again_what_it_had_promised() {
    let mut fleet = voting_fleet(&[1, 1, 1]);
    let [older, newer] = [3, 4].map(|serial| Ballot::new(version(serial).version(), &publisher()));
    [relay(0, 0), FAR].iter().for_each(|id| drop(fleet.honest.get_mut(id).unwrap().vote(&newer)));
    fleet.restart(FAR, &version(2));
    run_voting(&mut fleet, 3);
    let vote = fleet.honest.get_mut(&FAR).unwrap().vote(&older).unwrap();
    assert_eq!((vote.has_caught_up, vote.promised), (true, newer));
}

/// The publisher reached none of its witnesses.
#[test]
fn a_relay_that_restarts_in_a_large_fleet_learns_its_promise_from_its_witnesses() {
    let (mut fleet, me) = (voting_fleet(&[7, 7]), relay(0, 3));
    let [older, newer] = [3, 4].map(|serial| Ballot::new(version(serial).version(), &publisher()));
    fleet.honest.get_mut(&me).unwrap().vote(&newer);
    fleet.run(ms(300));
    fleet.restart(me, &version(2));
    run_voting(&mut fleet, 3);
    let vote = fleet.honest.get_mut(&me).unwrap().vote(&older).unwrap();
    assert_eq!((vote.has_caught_up, vote.promised), (true, newer));

    let before = total(&fleet, |it| it.sent_bytes);
    run_voting(&mut fleet, 4);
    assert_eq!(total(&fleet, |it| it.sent_bytes), before);
}

#[test]
fn a_directory_is_not_confirmed_by_a_relay_that_has_promised_a_newer_one_or_has_not_stored_it() {
    let mut replica = Replica::new(attack::START, FAR, version(2), vec![publisher().signing_key()]);
    let [second, third] = [2, 3].map(|serial| Ballot::new(version(serial).version(), &publisher()));
    let confirms = |replica: &mut Replica| replica.vote(&second).unwrap().confirms(second.version);
    assert!(!confirms(&mut replica));
    replica.set_kept(second.version);
    assert_eq!(replica.vote(&Ballot::new(third.version, &identity(THIEF))), None);
    assert!(confirms(&mut replica));
    assert_eq!(replica.vote(&third).unwrap().held, second.version);
    assert!(!confirms(&mut replica));
}

/// What its neighbours said as the pause began has waited in its socket. By now it is cut off, and a change is confirmed.
#[test]
fn a_relay_that_wakes_takes_nothing_that_waited_through_its_pause_for_an_answer() {
    let (mut fleet, me) = (voting_fleet(&[1, 1, 1]), relay(0, 0));
    run_voting(&mut fleet, 1);
    let mut paused = fleet.honest.remove(&me).unwrap();
    let ballot = Ballot::new(version(3).version(), &publisher());
    let other = fleet.honest.get_mut(&FAR).unwrap();
    other.vote(&ballot);
    other.advance(fleet.world.now);
    let waiting: Vec<_> = std::iter::from_fn(|| other.poll_event())
        .filter_map(|event| match event {
            directory::Event::Send(to, message) if to == me => Some(message),
            _ => None,
        })
        .collect();
    assert!(!waiting.is_empty());
    fleet.publish(FAR, &version(3));
    run_voting(&mut fleet, 5);

    let now = fleet.world.now;
    paused.doubt(now);
    waiting.iter().for_each(|message| paused.handle_message(now, FAR, message));
    paused.advance(now);
    assert!(!paused.is_current(), "it starts calls without a confirmed directory");

    fleet.honest.insert(me, paused);
    run_voting(&mut fleet, 1);
    assert!(fleet.all_hold(&version(3)) && fleet.honest[&me].is_current());
}

/// A site of a large fleet is paused and cut off. One relay asks the rest before they have noticed their own pause.
#[test]
fn relays_that_wake_together_are_no_witnesses_for_each_other() {
    let (mut fleet, me) = (voting_fleet(&[7, 7, 7]), relay(0, 0));
    run_voting(&mut fleet, 1);
    let now = fleet.world.now;
    fleet.honest.values_mut().for_each(|it| it.set_reach(now, |_| true));
    let mut others = fleet.honest.split_off(&relay(1, 0));
    others.values_mut().for_each(|it| it.hold(version(3)));
    fleet.world.run(Span::from_secs(5));

    let now = fleet.world.now;
    let woken = fleet.honest.get_mut(&me).unwrap();
    woken.set_reach(now, |_| true);
    woken.doubt(now);
    fleet.run(ms(20));
    assert!(!fleet.honest[&me].is_current(), "it starts calls without a confirmed directory");

    fleet.honest.extend(others);
    let voters = Voters { present: fleet.world.directory.relays().collect(), ..Voters::default() };
    fleet.run_with(Span::from_secs(2), |fleet| {
        for it in fleet.honest.values_mut() {
            it.set_in_force(it.held().version(), voters.clone());
            it.set_reach(fleet.world.now, |_| true);
        }
    });
    assert!(fleet.all_hold(&version(3)) && fleet.honest.values().all(Replica::is_current));
}

#[test]
fn a_relay_in_doubt_that_hears_of_a_newer_directory_stays_in_doubt_until_it_has_it() {
    let mut fleet = Replicas::new(World::new(directory(&[2, 1], 20.0)), &version(1), THIEF);
    let (me, next, now) = (relay(0, 0), version(2), fleet.world.now);
    let other = fleet.honest.remove(&relay(1, 0)).unwrap();
    fleet.honest.get_mut(&me).unwrap().doubt(now);
    fleet.run_with(Span::from_secs(12), |fleet| tell_all(fleet, &claim(next.head())));
    assert!(fleet.honest[&me].is_in_doubt());

    fleet.honest.insert(relay(1, 0), other);
    fleet.publish(relay(1, 0), &next);
    fleet.run(Span::from_secs(4));
    assert!(fleet.all_hold(&next) && !fleet.honest[&me].is_in_doubt());
}

/// Two of three confirmed the change. One of those falls silent, and the other returns with an old disk, together with
/// the one that missed it.
#[test]
fn most_relays_that_start_together_do_not_serve_without_a_confirmed_directory() {
    let mut fleet = Replicas::new(World::new(directory(&[1, 1, 1], 20.0)), &version(2), FAR);
    [relay(0, 0), relay(1, 0)].into_iter().for_each(|id| fleet.restart(id, &version(1)));
    fleet.run(Span::from_secs(5));
    assert!(fleet.caught_up.is_empty(), "no relay serves without a confirmed directory");

    fleet.restart(FAR, &version(2));
    fleet.run(Span::from_secs(4));
    assert!(fleet.all_hold(&version(2)) && fleet.caught_up.len() == 3);
}

/// No call crosses the cut, so only probes and link state can show it. A publisher waits this long, and for a lease.
#[test]
fn relays_of_a_large_fleet_notice_a_cut_within_the_time_that_a_publisher_allows() {
    for (sites, cut_off) in [(&[1; 80][..], 30), (&[48, 2], 20)] {
        let mut world = World::empty(directory(sites, 100.0));
        let all: Vec<_> = world.directory.relays().collect();
        all.iter().for_each(|&id| world.start(id));
        world.run(Span::from_secs(12));
        let (voters, (few, most)) = (all.iter().copied().collect(), all.split_at(cut_off));
        let has_half =
            |world: &mut World, id| world.relay(id).voters_out_of_reach(&voters).len() * 2 <= all.len();
        assert!(all.iter().all(|&id| has_half(&mut world, id)));

        few.iter().for_each(|&a| most.iter().for_each(|&b| world.sever(address(a), address(b), true)));
        world.run(meshline_relay::time_to_notice_a_cut(&world.directory));
        assert!(!few.iter().any(|&id| has_half(&mut world, id)), "a relay that is cut off keeps its lease");
        assert!(most.iter().all(|&id| has_half(&mut world, id)));
    }
}

/// That relay never measures its links for long enough to advertise them as down.
#[test]
fn a_minority_loses_its_lease_though_one_of_its_relays_keeps_restarting() {
    for phase in 0..6 {
        let mut world = World::new(directory(&[1, 1, 3, 2], 100.0));
        let all: Vec<_> = world.directory.relays().collect();
        let (voters, (few, most)) = (all.iter().copied().collect(), all.split_at(2));
        let mut lost = 0;
        for look in 0..24 {
            if look % 6 == 0 {
                world.start(few[0]);
            }
            if look == 6 + phase {
                few.iter()
                    .for_each(|&a| most.iter().for_each(|&b| world.sever(address(a), address(b), true)));
            }
            lost = world.relay(few[1]).voters_out_of_reach(&voters).len();
            world.run(ms(250));
        }
        assert_eq!(lost, most.len(), "in phase {phase}");
    }
}

/// Such a part of a site has a leader, but may have no gateway to measure a link. Rome is reached only by way of Paris.
#[test]
fn no_minority_of_a_fleet_with_large_sites_keeps_its_lease() {
    let mut fleet = directory(&[12, 12, 12], 100.0);
    fleet.links.insert((SiteId(0), SiteId(2)), wire::Rate::ZERO);
    let mut world = World::new(fleet);
    let all: Vec<_> = world.directory.relays().collect();
    let voters = all.iter().copied().collect();
    let has_half =
        |world: &mut World, id| world.relay(id).voters_out_of_reach(&voters).len() * 2 <= all.len();
    // Each relay looks four times a second, as its daemon does.
    let run = |world: &mut World, span: Span| {
        for _ in 0..span.0.div_ceil(ms(250).0) {
            all.iter().for_each(|&id| _ = has_half(world, id));
            world.run(ms(250));
        }
    };
    for seed in 0..60_u64 {
        // So many relays of each site, picked at random.
        let counts = [[2, 0, 0], [0, 2, 0], [0, 0, 3], [12, 2, 0], [0, 3, 12], [4, 5, 4]][seed as usize % 6];
        let mut shuffled = all.clone();
        shuffled.sort_by_key(|it| (it.site, it.weight(seed + 1)));
        let few: Vec<_> =
            shuffled.chunks(12).zip(counts).flat_map(|(site, count)| site[..count].to_vec()).collect();
        let cut = |world: &mut World, is_cut| {
            let most = all.iter().filter(|it| !few.contains(it));
            most.for_each(|&a| few.iter().for_each(|&b| world.sever(address(a), address(b), is_cut)));
        };
        assert!(all.iter().all(|&id| has_half(&mut world, id)), "a relay has no lease before cut {seed}");
        cut(&mut world, true);
        let allowed = meshline_relay::time_to_notice_a_cut(&world.directory);
        run(&mut world, allowed);
        let kept: Vec<_> = few.iter().filter(|&&id| has_half(&mut world, id)).collect();
        assert!(kept.is_empty(), "{kept:?} of {few:?} keep their lease, in cut {seed}");
        cut(&mut world, false);
        run(&mut world, Span::from_secs(12));
    }
}

/// The other sites are joined only through London, which loses half of its relays. Each link keeps a gateway.
#[test]
fn relays_keep_their_lease_though_a_hub_has_lost_as_many_relays_as_a_link_has_gateways() {
    let mut fleet = directory(&[8, 3, 3, 3, 3], 100.0);
    for (a, b) in (1..5).flat_map(|a| (a + 1..5).map(move |b| (a, b))) {
        fleet.links.insert((SiteId(a), SiteId(b)), wire::Rate::ZERO);
    }
    let mut world = World::new(fleet);
    let voters: std::collections::BTreeSet<_> = world.directory.relays().collect();
    let gateways = |far| routing::Gateways::of(&world.directory, SiteId(0), SiteId(far)).ranked;
    let kept: Vec<_> = (1..5).map(|far| gateways(far)[0]).collect();
    let dead: Vec<_> = world.directory.relays_at(SiteId(0)).filter(|it| !kept.contains(it)).take(4).collect();
    dead.iter().for_each(|&it| world.kill(address(it)));
    let mut lost = Vec::new();
    for _ in 0..20 {
        let running = voters.iter().filter(|it| !dead.contains(it));
        lost = running.map(|&id| world.relay(id).voters_out_of_reach(&voters).len()).collect();
        world.run(ms(250));
    }
    assert_eq!(lost, [4; 16]);
}

/// London's leader then advertises the link as down, though Paris's trunks over it work.
#[test]
fn a_site_keeps_its_lease_though_the_far_leader_has_lost_its_gateways() {
    for size in 8..=12 {
        let mut world = World::new(directory(&[size, 3], 100.0));
        let london: std::collections::BTreeSet<_> = world.directory.relays_at(SiteId(0)).collect();
        let gateways = routing::Gateways::of(&world.directory, SiteId(0), SiteId(1)).ranked;
        let leader = *london.iter().find(|&&it| world.status(it).leader).unwrap();
        gateways.iter().for_each(|&it| world.sever(address(leader), address(it), true));
        for _ in 0..200 {
            world.run(ms(50));
            assert_ne!(world.relay(relay(1, 0)).voters_out_of_reach(&london), london, "with {size} relays");
        }
    }
}

#[test]
fn a_leader_that_has_lost_the_gateways_of_a_link_stands_aside() {
    let mut world = World::new(directory(&[8, 3], 100.0));
    let leader = (0..8).map(|index| relay(0, index)).find(|&it| world.status(it).leader).unwrap();
    let gateways = routing::Gateways::of(&world.directory, SiteId(0), SiteId(1)).ranked;
    gateways.iter().for_each(|&it| world.sever(address(leader), address(it), true));
    world.run(Span::from_secs(3));
    let calls: Vec<_> = (0..8).map(|_| world.call(VideoRate::NONE, [0, 1])).collect();
    world.run(Span::from_secs(10));
    assert!(
        calls.iter().all(|it| world.phone(it[0]).has_heard()),
        "a call is admitted over a link that works"
    );
}

/// Its neighbours are too busy to answer. A hundred relays that each asked them all again and again kept them so.
#[test]
fn a_relay_with_a_hundred_neighbours_announces_to_each_in_turn() {
    let (mut now, mut asked) = (Instant(1_000_000), Vec::new());
    let mut replica = Replica::new(now, FAR, version(1), Vec::new());
    replica.set_neighbours((0..100).map(|index| relay(0, index)));
    for _ in 0..400 {
        replica.advance(now);
        while let Some(event) = replica.poll_event() {
            if let directory::Event::Send(to, _) = event {
                asked.push(to);
            }
        }
        now += ms(10);
    }
    assert!(asked.len() < 130, "{} announcements in 4 s", asked.len());
    assert_eq!(std::collections::BTreeSet::from_iter(asked).len(), 100);
}

/// Its last neighbour may hear no other relay, and keeps its lease meanwhile. So a publisher waits this long too.
#[test]
fn a_relay_tells_all_its_neighbours_within_the_time_that_a_publisher_allows() {
    for sites in [&[3; 5][..], &[3; 38], &[4; 140], &[60; 140]] {
        let (mut world, me) = (World::empty(directory(sites, 100.0)), relay(0, 0));
        world.start(me);
        let mut untold = std::collections::BTreeSet::from_iter(world.relay(me).neighbours());
        let mut replica = Replica::new(world.now, me, version(2), vec![publisher().signing_key()]);
        replica.set_neighbours(untold.iter().copied());
        let (mut now, mut next) = (world.now, world.now);
        while !untold.is_empty() {
            (now, next) = (next, replica.advance(next));
            while let Some(directory::Event::Send(to, _)) = replica.poll_event() {
                untold.remove(&to);
            }
        }
        let allowed = directory::time_to_announce(meshline_relay::most_neighbours(&world.directory));
        let took = now - world.now;
        assert!(took <= allowed, "{took:?} of {allowed:?}");
    }
}

const LEASE: Span = Span::from_secs(2);

/// Lets time pass, while each relay keeps its lease as its daemon does. Notes when each lease ends.
fn run_leases(fleet: &mut Replicas, span: Span, leases: &mut BTreeMap<RelayId, Instant>) {
    let voters = Voters { present: fleet.world.directory.relays().collect(), ..Voters::default() };
    for _ in 0..span.0.div_ceil(ms(250).0) {
        let now = fleet.world.now;
        for (&id, replica) in &mut fleet.honest {
            let (relay, held) = (fleet.world.relay(id), replica.held().version());
            let lost = relay.voters_out_of_reach(&voters.present);
            replica.set_in_force(held, voters.clone());
            replica.set_advertised(relay.exchange_versions(now, held.short()));
            replica.set_reach(now, |id| !lost.contains(&id));
            leases.extend(replica.is_current().then_some((id, now + LEASE)));
        }
        fleet.run(ms(250));
    }
}

/// Whether London lacks a change, and whether it has its lease, once a publisher has waited. Its last link is full, and
/// has narrowed.
fn behind_a_link_of(link_mbps: f64) -> (bool, bool) {
    let (mut fleet, [me, near]) = (voting_fleet(&[1, 1, 1]), [0, 1].map(|site| relay(site, 0)));
    let mut leases = BTreeMap::new();
    fleet.world.sever(address(me), address(FAR), true);
    run_voting(&mut fleet, 3);
    crate::abuse::fill(&mut fleet.world);
    (0..20).for_each(|_| _ = fleet.world.call(VideoRate::NONE, [0, 1]));
    fleet.world.directory = directory(&[1, 1, 1], link_mbps).into();
    run_leases(&mut fleet, Span::from_secs(10), &mut leases);
    assert!(leases[&me] > fleet.world.now, "a full link alone costs no lease");
    fleet.publish(near, &signed(3, 3, 1, &publisher()));
    let wait = meshline_relay::time_to_notice_a_cut(&fleet.world.directory) + LEASE;
    run_leases(&mut fleet, wait, &mut leases);
    (fleet.honest[&me].held().version().serial < 3, leases.get(&me) > Some(&fleet.world.now))
}

#[test]
fn a_relay_behind_a_starved_link_keeps_no_lease_without_a_change() {
    assert_eq!(behind_a_link_of(5.0), (false, true));
    let outcomes = [0.7, 0.6, 0.8, 0.5].map(behind_a_link_of);
    assert!(!outcomes.contains(&(true, true)), "it starts calls without a confirmed directory: {outcomes:?}");
    assert!(outcomes.contains(&(true, false)), "no link kept the change out: {outcomes:?}");
}

/// No announcement reaches it, whether it leads its site or not. The change may even have the serial that it holds.
#[test]
fn a_relay_that_is_told_nothing_loses_its_lease_until_it_has_the_change() {
    let [old, rival] = {
        let mut rivals = [20, 21].map(|salt| signed(2, salt, 10, &publisher()));
        rivals.sort_by_key(|it| it.version());
        rivals
    };
    for (sites, next) in [(&[3][..], version(3)), (&[2, 2, 2], version(3)), (&[2, 1], rival)] {
        for me in (0..sites[0]).map(|index| relay(0, index)) {
            let mut fleet = Replicas::new(World::new(directory(sites, 20.0)), &old, relay(9, 9));
            let mut leases = BTreeMap::new();
            run_leases(&mut fleet, Span::from_secs(2), &mut leases);
            fleet.starved = Some(me);
            fleet.honest.iter_mut().filter(|it| *it.0 != me).for_each(|it| it.1.hold(next.clone()));
            let wait = meshline_relay::time_to_notice_a_cut(&fleet.world.directory) + LEASE;
            for span in [wait, Span::from_secs(5)] {
                run_leases(&mut fleet, span, &mut leases);
                let lapsed: Vec<_> =
                    leases.iter().filter(|it| *it.1 <= fleet.world.now).map(|it| *it.0).collect();
                assert_eq!(lapsed, [me], "{sites:?}");
            }
            fleet.starved = None;
            run_leases(&mut fleet, Span::from_secs(4), &mut leases);
            assert!(fleet.all_hold(&next) && leases[&me] > fleet.world.now);
        }
    }
}

/// Its trunks work, since their probes pass.
#[test]
fn a_relay_that_gets_only_small_datagrams_keeps_no_lease_without_a_change() {
    let mut kept = Vec::new();
    for sites in [&[1, 1, 1][..], &[2, 2, 2], &[3], &[3, 1]] {
        for (index, most) in (0..sites[0]).flat_map(|index| [60, 100, 150].map(|most| (index, most))) {
            let (mut fleet, me, mut leases) = (voting_fleet(sites), relay(0, index), BTreeMap::new());
            run_leases(&mut fleet, Span::from_secs(2), &mut leases);
            for (&id, replica) in fleet.honest.iter_mut().filter(|it| *it.0 != me) {
                fleet.world.narrow_paths.extend([[id, me], [me, id]].map(|it| (it.map(address), most)));
                replica.hold(version(3));
            }
            let wait =
                meshline_relay::time_to_notice_a_cut(&fleet.world.directory) + CHANGE_OF_LEADER + LEASE;
            run_leases(&mut fleet, wait, &mut leases);
            assert!(!fleet.all_hold(&version(3)));
            kept.extend((leases[&me] > fleet.world.now).then_some((sites, index, most)));
        }
    }
    assert!(kept.is_empty(), "it starts calls without a confirmed directory: {kept:?}");
}

#[test]
fn nor_does_it_if_a_sibling_is_down_too() {
    let (mut fleet, me, mut leases) = (voting_fleet(&[2, 2, 2]), relay(0, 0), BTreeMap::new());
    run_leases(&mut fleet, Span::from_secs(2), &mut leases);
    for (&id, replica) in fleet.honest.iter_mut().filter(|it| *it.0 != me) {
        fleet.world.narrow_paths.extend([[id, me], [me, id]].map(|it| (it.map(address), 100)));
        replica.hold(version(3));
    }
    fleet.world.sever(address(me), address(relay(0, 1)), true);
    run_leases(&mut fleet, Span::from_secs(8), &mut leases);
    assert!(leases[&me] <= fleet.world.now, "it starts calls");
}

/// It has its own LSA, and with its sibling it is half of the voters. At the smallest sizes not even probes pass.
#[test]
fn nor_does_a_leader_that_gets_little_more_than_probes() {
    for most in 38..=52 {
        let (mut fleet, mut leases) = (voting_fleet(&[2, 2]), BTreeMap::new());
        let me = [0, 1]
            .map(|index| relay(0, index))
            .into_iter()
            .find(|&it| fleet.world.status(it).leader)
            .unwrap();
        run_leases(&mut fleet, Span::from_secs(2), &mut leases);
        for (&id, replica) in fleet.honest.iter_mut().filter(|it| *it.0 != me) {
            fleet.world.narrow_paths.insert([id, me].map(address), most);
            replica.hold(version(3));
        }
        let wait = meshline_relay::time_to_notice_a_cut(&fleet.world.directory) + CHANGE_OF_LEADER + LEASE;
        run_leases(&mut fleet, wait, &mut leases);
        assert!(leases[&me] <= fleet.world.now, "it starts calls, with datagrams of {most} bytes");
    }
}

/// Its site has most of the voters, and its LSAs reach nobody.
#[test]
fn a_leader_that_can_send_only_probes_costs_no_other_relay_its_lease() {
    let (mut fleet, mut leases) = (voting_fleet(&[3, 1, 1]), BTreeMap::new());
    let leader = (0..3).map(|index| relay(0, index)).find(|&it| fleet.world.status(it).leader).unwrap();
    let others: Vec<_> = fleet.honest.keys().copied().filter(|&it| it != leader).collect();
    run_leases(&mut fleet, Span::from_secs(2), &mut leases);
    fleet.world.narrow_paths.extend(others.iter().map(|&it| ([leader, it].map(address), 100)));
    for _ in 0..40 {
        run_leases(&mut fleet, ms(250), &mut leases);
        assert!(others.iter().all(|it| leases[it] > fleet.world.now));
    }
}

/// It sends no probes, but some of its acknowledgements find no bundle to ride on.
#[test]
fn a_busy_trunk_names_the_directory_too() {
    let (mut fleet, mut leases) = (voting_fleet(&[1, 1]), BTreeMap::new());
    (0..20).for_each(|_| _ = fleet.world.call(VideoRate::NONE, [0, 1]));
    run_leases(&mut fleet, Span::from_secs(1), &mut leases);
    for _ in 0..20 {
        run_leases(&mut fleet, ms(250), &mut leases);
        let (now, held) = (fleet.world.now, version(2).version().short());
        let named = fleet.world.relay(relay(0, 0)).exchange_versions(now, held).neighbours;
        assert_eq!(named, [(relay(1, 0), held)].into());
    }
}

#[test]
fn relays_that_lose_their_siblings_still_reach_the_other_sites() {
    for cuts in [&[(0, 1)][..], &[(0, 1), (0, 2), (1, 2)]] {
        let mut world = World::new(directory(&[3, 3, 3], 100.0));
        let voters = std::collections::BTreeSet::from_iter(world.directory.relays());
        cuts.iter().for_each(|&(a, b)| world.sever(address(relay(0, a)), address(relay(0, b)), true));
        for look in 0..240 {
            let (now, held) = (world.now, ShortVersion(1, 1));
            voters.iter().for_each(|&it| _ = world.relay(it).exchange_versions(now, held));
            world.run(ms(250));
            for me in (0..3).map(|index| relay(0, index)) {
                let lost = world.relay(me).voters_out_of_reach(&voters);
                assert!(lost.len() <= 4, "with {cuts:?} cut, at {look}, {me:?} has lost {lost:?}");
            }
        }
    }
}

/// Most voters are at the far site, whose next leader must take over its link state.
#[test]
fn no_site_seems_out_of_reach_while_it_changes_its_leader() {
    for phase in 0..10 {
        let mut world = World::new(directory(&[2, 4], 100.0));
        let voters = std::collections::BTreeSet::from_iter(world.directory.relays());
        let leader = (0..4).map(|index| relay(1, index)).find(|&it| world.status(it).leader).unwrap();
        for look in 0..80 {
            if look == 20 + phase {
                world.kill(address(leader));
            }
            for &me in voters.iter().filter(|&&it| it != leader) {
                assert!(
                    world.relay(me).voters_out_of_reach(&voters).len() <= 2,
                    "in phase {phase}, at {look}"
                );
            }
            world.run(ms(100));
        }
    }
}

/// The link's queue overflows as it is cut, which delays the verdict of its trunks.
#[test]
fn a_cut_of_an_overloaded_link_is_noticed_within_the_time_that_a_publisher_allows() {
    for link_mbps in [0.5, 2.0] {
        let (mut fleet, me) = (voting_fleet(&[1, 2]), relay(0, 0));
        let mut leases = BTreeMap::new();
        crate::abuse::fill(&mut fleet.world);
        run_leases(&mut fleet, Span::from_secs(1), &mut leases);
        fleet.world.directory = directory(&[1, 2], link_mbps).into();
        run_leases(&mut fleet, ms(500), &mut leases);
        (0..2).for_each(|index| fleet.world.sever(address(me), address(relay(1, index)), true));
        let wait = meshline_relay::time_to_notice_a_cut(&fleet.world.directory) + CHANGE_OF_LEADER + LEASE;
        run_leases(&mut fleet, wait, &mut leases);
        assert!(leases[&me] <= fleet.world.now, "at {link_mbps} Mbit/s");
    }
}

/// It leads its site or it does not. Its site may have most voters.
#[test]
fn a_false_version_costs_only_the_thiefs_vote() {
    for (sites, index) in [&[2, 2, 2][..], &[3, 1]].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let (thief, mut leases) = (relay(0, index), BTreeMap::new());
        let mut fleet = Replicas::new(World::new(directory(sites, 20.0)), &version(2), thief);
        let call = fleet.world.call(VideoRate::NONE, [0, 1]);
        let mut tell = |fleet: &mut Replicas, version| {
            for _ in 0..20 {
                let now = fleet.world.now;
                fleet.world.relay(thief).exchange_versions(now, version);
                run_leases(fleet, ms(250), &mut leases);
            }
            leases.values().all(|&until| until > fleet.world.now)
        };
        assert!(tell(&mut fleet, version(2).version().short()));
        assert!(tell(&mut fleet, ShortVersion(u64::MAX, u32::MAX)));
        assert!(tell(&mut fleet, ShortVersion::default()));
        assert_eq!(fleet.world.lost(call), 0);
    }
}

/// It took a serial that nothing can follow from a stolen publisher's key, which the others have stopped trusting.
#[test]
fn one_relay_with_a_directory_that_nobody_else_trusts_costs_only_its_own_vote() {
    let spoilt = signed(u64::MAX, 7, 10, &identity(THIEF));
    for sites in [&[3][..], &[3, 1], &[2, 1], &[4, 3]] {
        for odd in (0..sites[0]).map(|index| relay(0, index)) {
            let mut fleet = Replicas::new(World::new(directory(sites, 20.0)), &version(2), relay(9, 9));
            let mut leases = BTreeMap::new();
            fleet.publish(odd, &spoilt);
            run_leases(&mut fleet, Span::from_secs(8), &mut leases);
            let mut others = fleet.honest.keys().filter(|&&id| id != odd);
            assert!(others.all(|id| leases[id] > fleet.world.now), "{sites:?}, {odd:?}");
        }
    }
}
