//! A stolen relay attacks the spread of the signed directory, while a call goes on beside it.

use std::sync::Arc;

use attack::{Handle, Replicas, World, address, directory, identity, publisher, relay, signed};
use directory::{Ballot, Head, Message, Replica, Signed, Stage, Standing, Status, Voters};
use wire::{Instant, RelayId, SiteId, Span, VideoRate};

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
fn nothing_is_announced_while_all_agree() {
    let (mut fleet, _) = fleet();
    tell_all(&mut fleet, &claim(version(1).head()));
    fleet.run(Span::from_secs(2));
    fleet.overheard.clear();
    fleet.run(Span::from_secs(7));
    assert!(
        fleet.overheard.iter().all(|it| it.1.channel() != wire::Channel::Spread)
            && fleet.caught_up.len() == 5
    );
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
    let (old, first) = (claim(version(1).head()), version(1).version());
    fleet.run_with(Span::from_secs(10), |fleet| {
        for (from, message) in std::mem::take(&mut fleet.overheard) {
            let standing = Standing { held: first, has_caught_up: true, promised: None };
            let answer = if let Message::Poll(poll) = message {
                Message::Standing(poll, standing)
            } else {
                old.clone()
            };
            let now = fleet.world.now;
            fleet.world.relay(relay(1, 1)).send_directory_message(
                now,
                from,
                answer.channel(),
                wire::encode(&answer),
            );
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
    let world = World::new(directory(sites, 20.0));
    let voters = Voters { present: world.directory.relays().collect(), ..Voters::default() };
    Replicas::with_voters(world, voters, &version(2), relay(9, 9))
}

#[test]
fn a_site_that_restarts_and_hears_only_itself_waits_however_long_that_lasts() {
    let mut fleet = voting_fleet(&[7, 2]);
    let far = [relay(1, 0), relay(1, 1)].map(|id| (id, fleet.honest.remove(&id).unwrap()));
    (0..7).for_each(|index| fleet.restart(relay(0, index), &version(1)));
    fleet.run(Span::from_secs(15));
    assert_eq!(fleet.caught_up.len(), 2);

    fleet.honest.extend(far);
    fleet.run(Span::from_secs(7));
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
        fleet.run(Span::from_secs(5));
        assert!(fleet.caught_up.is_empty(), "no relay serves without a confirmed directory");

        fleet.restart(last, &version(2));
        fleet.run(Span::from_secs(4));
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
    fleet.run(Span::from_secs(5));
    assert!(!fleet.caught_up.contains(&relay(0, 0)), "no relay serves without a confirmed directory");

    fleet.honest.insert(FAR, far);
    fleet.run(Span::from_secs(4));
    assert!(fleet.all_hold(&version(3)) && fleet.caught_up.len() == 3);
}

#[test]
fn a_fleet_whose_disks_all_go_back_serves_and_takes_the_change_when_it_is_published_again() {
    let mut fleet = voting_fleet(&[1, 1, 1]);
    (0..3).for_each(|site| fleet.restart(relay(site, 0), &version(1)));
    fleet.run(Span::from_secs(4));
    assert!(fleet.all_hold(&version(1)) && fleet.caught_up.len() == 3);
    fleet.publish(FAR, &version(2));
    fleet.run(Span::from_secs(4));
    assert!(fleet.all_hold(&version(2)));
}

#[test]
fn a_relay_that_restarts_while_another_is_down_is_content_with_half_of_the_voters() {
    for sites in [&[2, 2][..], &[7, 7]] {
        let mut fleet = voting_fleet(sites);
        fleet.honest.remove(&relay(0, 1));
        fleet.restart(relay(0, 0), &version(1));
        fleet.run(Span::from_secs(1));
        assert!(fleet.all_hold(&version(2)) && fleet.caught_up.contains(&relay(0, 0)));
    }
}

#[test]
fn a_relay_that_restarts_learns_again_what_it_had_promised() {
    let mut fleet = voting_fleet(&[1, 1, 1]);
    let [older, newer] = [3, 4].map(|serial| Ballot::new(version(serial).version(), &publisher()));
    [relay(0, 0), FAR].iter().for_each(|id| drop(fleet.honest.get_mut(id).unwrap().vote(&newer)));
    fleet.restart(FAR, &version(2));
    fleet.run(Span::from_secs(3));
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
    fleet.run(Span::from_secs(3));
    let vote = fleet.honest.get_mut(&me).unwrap().vote(&older).unwrap();
    assert_eq!((vote.has_caught_up, vote.promised), (true, newer));
}

#[test]
fn a_directory_is_not_confirmed_by_a_relay_that_has_promised_a_newer_one_or_has_not_stored_it() {
    let mut replica = attack::replica(attack::START, FAR, version(2));
    let [second, third] = [2, 3].map(|serial| Ballot::new(version(serial).version(), &publisher()));
    let confirms = |replica: &mut Replica| replica.vote(&second).unwrap().confirms(second.version);
    assert!(!confirms(&mut replica));
    replica.set_kept(second.version);
    assert_eq!(replica.vote(&Ballot::new(third.version, &identity(THIEF))), None);
    assert!(confirms(&mut replica));
    assert_eq!(replica.vote(&third).unwrap().held, second.version);
    assert!(!confirms(&mut replica));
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

#[test]
fn calls_are_admitted_though_a_leader_has_lost_the_gateways_of_their_link() {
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
    let mut replica = attack::replica(now, FAR, version(1));
    replica.set_neighbours(&Vec::from_iter((0..100).map(|index| relay(0, index)).map(|id| (id, true))));
    for _ in 0..400 {
        replica.advance(now);
        while let Some(event) = replica.poll_event() {
            if let directory::Event::Send(to, wire::Channel::Spread, _) = event {
                asked.push(to);
            }
        }
        now += ms(10);
    }
    assert!(asked.len() < 130, "{} announcements in 4 s", asked.len());
    assert_eq!(std::collections::BTreeSet::from_iter(asked).len(), 100);
}

/// The last relay stands for one of 0.2.0, which asks for pieces and says nothing of setting its directory aside.
#[test]
fn a_relay_that_would_erase_an_overruled_directory_gets_no_piece_until_that_is_kept() {
    let (mut fleet, _) = fleet();
    let (overruled, next) = (version(1).version(), version(directory::LEAP));
    fleet.honest.values_mut().for_each(|it| it.guard_overruled(move |it| it == overruled));
    fleet.publish(FAR, &next);
    fleet.run(Span::from_secs(1));
    assert!(fleet.all_hold(&next), "those that set theirs aside do not wait");

    let pieces = |fleet: &mut Replicas| {
        fleet.overheard.clear();
        tell_all(fleet, &Message::Announce(Status::new(next.head().clone(), Stage::Behind)));
        tell_all(fleet, &Message::Want(vec![next.head().root]));
        fleet.run(ms(500));
        fleet.overheard.iter().filter(|it| matches!(it.1, Message::Piece(_))).count()
    };
    assert_eq!(pieces(&mut fleet), 0);
    assert!(fleet.honest[&FAR].withheld(fleet.world.now).eq([THIEF]));
    fleet.honest.get_mut(&FAR).unwrap().guard_overruled(|_| false);
    assert_eq!(pieces(&mut fleet), 1);
}

#[test]
fn a_directory_whose_serial_is_too_high_is_not_fetched() {
    let (mut fleet, _) = fleet();
    fleet.honest.values_mut().for_each(|it| it.set_highest_serial(directory::highest_serial(0)));
    fleet.publish(FAR, &version(u64::MAX));
    fleet.run(Span::from_secs(2));
    assert!(fleet.honest.iter().all(|(&id, it)| id == FAR || it.held().version().serial == 1));
}

#[test]
fn a_flood_of_polls_in_the_voters_names_gets_few_answers_and_ends_no_lease() {
    let (mut fleet, _) = fleet();
    let (voters, mut sent, mut answered) = (fleet.voters.all(), 0, 0);
    fleet.run_with(Span::from_secs(6), |fleet| {
        let now = fleet.world.now;
        for replica in fleet.honest.values_mut() {
            for &author in &voters {
                sent += 1;
                let poll = Message::Poll(directory::Poll { tag: sent, sent: now });
                let before = replica.counters().sent_bytes;
                replica.handle_message(now, author, poll.channel(), &wire::encode(&poll));
                answered += usize::from(replica.counters().sent_bytes > before);
            }
        }
        assert_eq!(fleet.unleased(), []);
    });
    let answered = answered / fleet.honest.len();
    assert!(sent > 50_000 && answered < 2_000, "each answered {answered}");
}
