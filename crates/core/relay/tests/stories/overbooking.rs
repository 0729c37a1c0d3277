//! No more calls are admitted than fit, whatever the site leaders have missed. If there are too many all the same, the
//! last give way.

use attack::{Handle, World, address, directory, relay};
use wire::{Credential, Rate, RelayId, SiteId, Span, VideoRate};

use crate::reservations::leader;
use crate::{Plot, ms, streams_held};

type Call = [Handle; 2];

/// The video calls that the link of [`two_sites`] can carry.
const FIT: usize = 5;

fn two_sites() -> World {
    World::new(directory(&[3, 3], 12.0))
}

/// Places so many video calls, a quarter of a second apart, from each end in turn.
fn place(world: &mut World, calls: usize) -> Vec<Call> {
    let place = |n| {
        let call =
            world.mint(VideoRate::USUAL, [[0, 1], [1, 0]][n % 2]).map(|it| world.join(&it, VideoRate::USUAL));
        world.run(ms(250));
        call
    };
    (0..calls).map(place).collect()
}

fn admitted(world: &mut World, calls: &[Call]) -> Vec<Call> {
    calls.iter().copied().filter(|call| world.phone(call[0]).placement.is_some()).collect()
}

fn fill(world: &mut World) -> Vec<Call> {
    let calls = place(world, FIT + 1);
    world.run(Span::from_secs(2));
    assert_eq!(admitted(world, &calls), calls[..FIT]);
    calls[..FIT].to_vec()
}

/// For each call, whether both parties may send their full video, and get all of the other's, for the next two seconds.
pub fn are_whole(world: &mut World, calls: &[Call]) -> Vec<bool> {
    let received = |world: &mut World, party| world.phone(party).caller.summary().received;
    let before: Vec<_> = calls.iter().map(|call| call.map(|party| received(world, party))).collect();
    world.run(Span::from_secs(2));
    let mut is_whole = |(&party, before): (&Handle, u64)| {
        received(world, party) >= before + 396 && world.phone(party).allowed == VideoRate::USUAL
    };
    calls.iter().zip(before).map(|(call, before)| call.iter().zip(before).all(&mut is_whole)).collect()
}

/// Checks that the `old` calls have the link to themselves, and that it takes another when one of them ends.
fn only_the_old_are_admitted(world: &mut World, old: &[Call], new: &[Call]) {
    world.run(Span::from_secs(10));
    assert_eq!(admitted(world, new).len(), 0);
    assert_eq!(are_whole(world, old), [true; FIT]);
    let now = world.now;
    world.phone(old[0][0]).caller.hang_up(now);
    world.run(Span::from_secs(3));
    let next = place(world, 1);
    assert_eq!(admitted(world, &next), next);
}

fn restart_all(world: &mut World, down_for: Span) {
    let relays: Vec<_> = world.directory.relays().collect();
    relays.iter().for_each(|&id| world.kill(address(id)));
    world.run(down_for);
    relays.iter().for_each(|&id| world.start(id));
}

/// Cuts the leader of each site from its siblings, or mends that.
fn split(world: &mut World, leaders: [RelayId; 2], is_split: bool) {
    for leader in leaders {
        for sibling in world.directory.clone().relays_at(leader.site) {
            world.sever(address(leader), address(sibling), is_split);
        }
    }
}

#[test]
fn a_fleet_that_restarts_keeps_its_links_for_the_calls_that_come_back() {
    for down_for in [1_000, 7_000] {
        let mut world = two_sites();
        let old = fill(&mut world);
        restart_all(&mut world, ms(down_for));
        // A caller that nobody has answered may not dial again for nearly three seconds.
        old.iter().flatten().for_each(|&party| world.pause(party));
        let mut new = place(&mut world, 10);
        old.iter().flatten().for_each(|&party| world.wake(party));
        new.extend(place(&mut world, 14));
        only_the_old_are_admitted(&mut world, &old, &new);
    }
}

#[test]
fn a_leader_that_restarts_beside_working_siblings_does_not_start_cold() {
    let mut world = two_sites();
    let leader = leader(&mut world, 0);
    world.start(leader);
    world.run(Span::from_secs(3));
    assert!(world.relay(leader).is_ready());
}

#[test]
fn a_link_is_kept_for_parties_that_are_away_for_most_of_their_minute() {
    let mut world = two_sites();
    let old = fill(&mut world);
    old.iter().flatten().for_each(|&party| world.pause(party));
    world.run(Span::from_secs(51));
    let mut new = place(&mut world, 16);
    old.iter().flatten().for_each(|&party| world.wake(party));
    new.extend(place(&mut world, 16));
    only_the_old_are_admitted(&mut world, &old, &new);
}

#[test]
fn the_two_leaders_of_a_split_site_do_not_both_grant_the_link() {
    let mut world = two_sites();
    let old = fill(&mut world);
    let leaders = [0, 1].map(|site| leader(&mut world, site));
    split(&mut world, leaders, true);
    let new = place(&mut world, 48);
    world.run(Span::from_secs(8));
    split(&mut world, leaders, false);
    only_the_old_are_admitted(&mut world, &old, &new);
}

/// Places calls a quarter of a second apart that have video only from London, so that only its leader can refuse them.
fn place_one_way(world: &mut World, calls: usize) -> Vec<Call> {
    let place = |_| {
        let [a, b] = world.mint(VideoRate::USUAL, [0, 1]);
        let b = crate::denials::amended(&b, |it| it.video_kbps = VideoRate::NONE);
        let call = [a, b].map(|it| world.join(&it, VideoRate::NONE));
        world.run(ms(250));
        call
    };
    (0..calls).map(place).collect()
}

/// A world whose link from London is full, with that site's leader and its siblings.
fn full_from_london() -> (World, RelayId, Vec<RelayId>) {
    let mut world = World::new(directory(&[3, 2], 12.0));
    let leader = leader(&mut world, 0);
    let siblings = Vec::from_iter(world.directory.relays_at(SiteId(0)).filter(|&it| it != leader));
    let calls = place_one_way(&mut world, FIT + 1);
    world.run(Span::from_secs(2));
    assert_eq!(admitted(&mut world, &calls).len(), FIT);
    (world, leader, siblings)
}

/// It has yet to hear what their edges hold, so it takes the link for half empty.
#[test]
fn a_leader_that_was_just_cut_off_from_its_siblings_leaves_its_successor_nothing_to_grant() {
    for gap in (100..1_200).step_by(200) {
        let (mut world, leader, siblings) = full_from_london();
        world.broken_paths.extend(siblings.iter().map(|&it| [address(it), address(leader)]));
        world.run(ms(6_000 + gap));
        world.broken_paths.clear();
        world.run(ms(gap));
        world.kill(address(leader));
        let new = place_one_way(&mut world, 12);
        world.run(Span::from_secs(3));
        assert_eq!(admitted(&mut world, &new).len(), 0, "after {gap} ms");
    }
}

/// It has heard the others all along, so nothing has told it that its ledgers are out of date.
#[test]
fn a_leader_that_nobody_has_heard_grants_nothing_as_it_comes_back() {
    for gap in (0..1_000).step_by(125) {
        let mut world = World::new(directory(&[8, 2], 12.0));
        let leader = leader(&mut world, 0);
        let old = place_one_way(&mut world, FIT);
        world.run(Span::from_secs(2));
        assert_eq!(admitted(&mut world, &old).len(), FIT);
        world.broken_paths.extend(world.directory.clone().relays().map(|it| [address(leader), address(it)]));
        world.run(ms(6_000 + gap));
        world.broken_paths.clear();
        // Only the calls whose edge it is ask it.
        let mut new = Vec::new();
        while new.len() < 6 {
            let [a, b] = world.mint(VideoRate::USUAL, [0, 1]);
            if a.edges[0].id == leader {
                let b = crate::denials::amended(&b, |it| it.video_kbps = VideoRate::NONE);
                new.push([a, b].map(|it| world.join(&it, VideoRate::NONE)));
                world.run(ms(150));
            }
        }
        world.run(Span::from_secs(3));
        assert_eq!(admitted(&mut world, &new).len(), 0, "after {gap} ms");
    }
}

/// Both lead, and neither misses a sibling.
#[test]
fn a_relay_that_comes_back_slow_does_not_grant_what_its_stand_in_has() {
    let (mut world, leader, siblings) = full_from_london();
    world.kill(address(leader));
    world.run(ms(1_500));
    world.start(leader);
    let mut new = place_one_way(&mut world, 20);
    world.slow_paths.extend(siblings.iter().map(|&it| ([address(leader), address(it)], ms(450))));
    new.extend(place_one_way(&mut world, 40));
    world.run(Span::from_secs(3));
    assert_eq!(admitted(&mut world, &new).len(), 0);
}

/// The leader dies while an edge is paused, whose callers are offline and so don't move.
#[test]
#[should_panic(expected = "a new leader grants only what is surely free")]
fn known_issue_a_new_leader_takes_what_an_unheard_edge_holds_for_free() {
    let mut world = two_sites();
    let old = place_one_way(&mut world, FIT);
    let (leader, fleet) = (leader(&mut world, 0), world.directory.clone());
    let others = fleet.relays_at(SiteId(0)).filter(|&it| it != leader);
    let edge = others.max_by_key(|&it| world.status(it).callers).unwrap();
    old.iter().for_each(|call| world.pause(call[0]));
    world.pause(address(edge));
    world.kill(address(leader));
    let new = place_one_way(&mut world, 14);
    assert_eq!(admitted(&mut world, &new).len(), 0, "a new leader grants only what is surely free");
}

#[test]
fn a_split_site_still_admits_what_is_sure_to_fit() {
    let mut world = two_sites();
    let leaders = [0, 1].map(|site| leader(&mut world, site));
    split(&mut world, leaders, true);
    world.run(Span::from_secs(4));
    let calls = place(&mut world, 24);
    world.run(Span::from_secs(8));
    let admitted = admitted(&mut world, &calls).len();
    assert!((2..=FIT).contains(&admitted), "{admitted} were admitted");
}

/// The fleet restarts while the first calls are away, so nothing can know of them when the next are admitted.
#[test]
fn when_there_are_too_many_the_calls_that_were_admitted_last_give_way() {
    let mut world = two_sites();
    let old = fill(&mut world);
    old.iter().flatten().for_each(|&party| world.pause(party));
    restart_all(&mut world, Span::from_secs(1));
    world.run(Span::from_secs(6));
    let new = fill(&mut world);
    old.iter().flatten().for_each(|&party| world.wake(party));
    world.run(Span::from_secs(8));
    assert_eq!(are_whole(&mut world, &old), [true; FIT]);
    assert_eq!(streams_held(&world), 2.0 * FIT as f64);
    new.iter().flatten().for_each(|&party| world.phone(party).longest_gap = Span::ZERO);
    world.run(Span::from_secs(2));
    assert!(
        new.iter().flatten().all(|&party| world.phone(party).longest_gap < ms(200)),
        "they keep their audio"
    );

    let now = world.now;
    old.iter().for_each(|call| world.phone(call[0]).caller.hang_up(now));
    world.run(Span::from_secs(20));
    assert_eq!(are_whole(&mut world, &new), [true; FIT]);
}

#[test]
fn a_party_that_comes_back_after_its_reservation_has_lapsed_takes_nothing_from_others() {
    let mut world = World::new(directory(&[2, 2], 3.0));
    let credentials = world.mint(VideoRate::USUAL, [0, 1]);
    let old = credentials.each_ref().map(|it| world.join(it, VideoRate::USUAL));
    world.run(Span::from_secs(1));
    let saved = old.map(|party| world.phone(party).caller.checkpoint());
    old.into_iter().for_each(|party| world.kill(party));
    world.run(Span::from_secs(100));
    let new = world.call(VideoRate::USUAL, [0, 1]);
    let back: Vec<_> =
        credentials.iter().zip(saved).map(|(it, saved)| world.resume(it, VideoRate::USUAL, saved)).collect();
    world.run(Span::from_secs(5));
    assert_eq!((world.lost(new), streams_held(&world)), (0, 2.0));
    assert!(back.into_iter().all(|party| world.phone(party).has_heard()));
}

/// What an admitted call loses when so many `calls` of audio come back to its link with lapsed tickets.
fn lost_beside_lapsed_audio(calls: usize) -> usize {
    let mut world = World::new(directory(&[2, 2], 3.0));
    let credentials: Vec<_> = (0..calls).flat_map(|_| world.mint(VideoRate::NONE, [0, 1])).collect();
    let old: Vec<_> = credentials.iter().map(|it| world.join(it, VideoRate::NONE)).collect();
    world.run(Span::from_secs(2));
    let saved: Vec<_> = old.iter().map(|&party| world.phone(party).caller.checkpoint()).collect();
    old.into_iter().for_each(|party| world.kill(party));
    world.run(Span::from_secs(100));
    let new = world.call(VideoRate::USUAL, [0, 1]);
    let back: Vec<_> =
        credentials.iter().zip(saved).map(|(it, saved)| world.resume(it, VideoRate::NONE, saved)).collect();
    world.run(Span::from_secs(5));
    assert!(back.into_iter().any(|party| world.phone(party).has_heard()));
    world.lost(new)
}

#[test]
fn nor_does_the_audio_of_a_dozen_such_calls() {
    assert_eq!(lost_beside_lapsed_audio(12), 0);
}

#[test]
#[should_panic(expected = "admitted calls are not degraded")]
fn known_issue_the_audio_of_many_calls_with_lapsed_tickets_degrades_an_admitted_one() {
    assert_eq!(lost_beside_lapsed_audio(24), 0, "admitted calls are not degraded");
}

/// Its callers could not tell it that they had left.
#[test]
fn an_edge_that_was_paused_soon_gives_back_the_bandwidth_of_the_callers_that_left_it() {
    let mut world = World::new(directory(&[3, 3], 100.0));
    let calls = place(&mut world, 12);
    let edge = world.directory.relays_at(SiteId(0)).next().unwrap();
    assert!(world.status(edge).callers > 0);
    world.pause(address(edge));
    world.run(Span::from_secs(10));
    world.wake(address(edge));
    world.run(Span::from_secs(4));
    assert_eq!(streams_held(&world), 2.0 * calls.len() as f64);
}

/// Each site's leader hears the requests of its own site first.
#[test]
fn of_calls_that_come_together_from_both_ends_as_many_are_admitted_as_fit() {
    let mut world = two_sites();
    let mut call = |n: usize| {
        world.mint(VideoRate::USUAL, [[0, 1], [1, 0]][n % 2]).map(|it| world.join(&it, VideoRate::USUAL))
    };
    let calls: Vec<_> = (0..4 * FIT).map(&mut call).collect();
    world.run(Span::from_secs(3));
    assert_eq!(admitted(&mut world, &calls).len(), FIT);
    assert_eq!(calls.iter().filter(|call| world.phone(call[0]).is_refused).count(), 3 * FIT);
}

/// The link is configured for 100 Mbit/s, but carries 3. The first two calls find that out.
#[test]
fn a_link_that_is_known_to_carry_less_takes_only_what_fits_in_that() {
    takes_only_what_fits(narrow_link(1));
}

#[test]
fn so_does_one_whose_leaders_are_not_its_gateways() {
    let is_gateway = |world: &mut World, site: u8| {
        let leader = leader(world, site);
        routing::Gateways::of(&world.directory, SiteId(site), SiteId(1 - site)).ranked.contains(&leader)
    };
    let large = |relays| Some(narrow_link(relays)).take_if(|it| !is_gateway(it, 0) && !is_gateway(it, 1));
    takes_only_what_fits((10..20).find_map(large).unwrap());
}

fn narrow_link(relays: u8) -> World {
    let mut fleet = directory(&[relays; 2], 3.0);
    fleet.links.insert((SiteId(0), SiteId(1)), Rate::from_mbps(100.0));
    World::new(fleet)
}

fn takes_only_what_fits(mut world: World) {
    let first =
        [0; 2].map(|_| world.mint(VideoRate::USUAL, [0, 1]).map(|it| world.join(&it, VideoRate::USUAL)));
    world.run(Span::from_secs(3));
    let now = world.now;
    first.iter().for_each(|call| world.phone(call[0]).caller.hang_up(now));
    world.run(Span::from_secs(3));
    while world.relay(relay(0, 0)).links().iter().any(|link| link.shed > 0) {
        world.run(ms(100));
    }
    let next =
        [0; 2].map(|_| world.mint(VideoRate::USUAL, [0, 1]).map(|it| world.join(&it, VideoRate::USUAL)));
    world.run(Span::from_secs(1));
    assert_eq!(admitted(&mut world, &next).len(), 1);
}

/// Until they do, they lend the same bandwidth to other backups.
#[test]
fn the_leaders_hear_at_once_that_a_backup_has_become_a_primary() {
    for phase in (0..1_000).step_by(250) {
        let mut world = World::new(directory(&[2, 1, 2], 100.0));
        let [a, _] = world.call(VideoRate::NONE, [0, 2]);
        assert_eq!(world.phone(a).placement.as_ref().unwrap().path.len(), 3);
        world.run(ms(2_000 + phase));
        world.kill(address(relay(1, 0)));
        while world.phone(a).placement.as_ref().unwrap().path.len() > 2 {
            world.run(ms(10));
        }
        world.run(ms(110));
        let leader = leader(&mut world, 0);
        let direct = world.status(leader).ledgers.into_iter().find(|it| it.to.as_deref() == Some("madrid"));
        assert!(direct.unwrap().primary_mbps > 0.0, "at phase {phase}");
    }
}

#[test]
fn a_party_that_keeps_changing_edge_stays_in_the_ledgers() {
    let mut world = World::new(directory(&[2, 2], 100.0));
    let plot = Plot::hatch(&mut world, VideoRate::USUAL, [0, 1]);
    let mut session = plot.parties[0];
    for hop in 1..20 {
        world.rogue(session).stand_by();
        session = plot.resume(&mut world, plot.edge(hop % 2));
        world.run(ms(400));
    }
    assert_eq!(streams_held(&world), 2.0);
}

/// Its socket is soon full, so on waking it reads what its callers sent before they left, and not that they have left.
#[test]
fn an_edge_that_wakes_costs_no_call_its_reservation() {
    for pause in (1_750..3_000).step_by(250) {
        let mut world = two_sites();
        let calls = fill(&mut world);
        let (leader, relays) = (leader(&mut world, 0), world.directory.clone());
        let others = relays.relays_at(SiteId(0)).filter(|&it| it != leader);
        let edge = others.max_by_key(|&it| world.status(it).callers).unwrap();
        assert!(world.status(edge).callers > 0);
        world.pause(address(edge));
        world.tap = Some(Vec::new());
        world.run(ms(40));
        let unread = world.tap.take().unwrap().into_iter().filter(|&(_, to, _)| to == address(edge));
        world.run(ms(pause));
        world.wake(address(edge));
        let now = world.now;
        unread
            .for_each(|(from, _, mut datagram)| world.relay(edge).handle_datagram(now, from, &mut datagram));
        assert_eq!(are_whole(&mut world, &calls), [true; FIT], "after {pause} ms");
    }
}

/// Each time that they come back they are given a new ticket.
#[test]
fn calls_that_have_given_way_do_not_get_their_rank_back_by_resuming_again() {
    let mut world = World::new(directory(&[2, 2], 3.0));
    let credentials: Vec<_> = (0..25).flat_map(|_| world.mint(VideoRate::NONE, [0, 1])).collect();
    let mut old: Vec<_> = credentials.iter().map(|it| world.join(it, VideoRate::NONE)).collect();
    world.run(Span::from_secs(3));
    assert!(old.iter().all(|&party| world.phone(party).has_heard()));
    let mut new = None;
    for away in [100, 0] {
        let saved: Vec<_> = old.iter().map(|&party| world.phone(party).caller.checkpoint()).collect();
        old.iter().for_each(|&party| world.kill(party));
        world.run(Span::from_secs(away));
        let new = *new.get_or_insert_with(|| world.call(VideoRate::USUAL, [0, 1]));
        old = credentials
            .iter()
            .zip(saved)
            .map(|(it, saved)| world.resume(it, VideoRate::NONE, saved))
            .collect();
        world.run(Span::from_secs(4));
        assert_eq!(are_whole(&mut world, &[new]), [true], "after {away} s away");
    }
}

/// A call saves its tickets and then `ends`. Its successor is admitted, `then` something happens, and its parties come back.
fn old_tickets_take_nothing(ends: impl Fn(&mut World, Call), then: impl Fn(&mut World, &mut Credential)) {
    let mut world = World::new(directory(&[2, 2], 3.0));
    let mut credentials = world.mint(VideoRate::USUAL, [0, 1]);
    let old = credentials.each_ref().map(|it| world.join(it, VideoRate::USUAL));
    world.run(Span::from_secs(1));
    let saved = old.map(|party| world.phone(party).caller.checkpoint());
    ends(&mut world, old);
    world.run(Span::from_secs(5));
    old.into_iter().for_each(|party| world.kill(party));
    let new = world.call(VideoRate::USUAL, [0, 1]);
    credentials.iter_mut().for_each(|credential| then(&mut world, credential));
    assert_eq!(are_whole(&mut world, &[new]), [true]);
    let back: Vec<_> =
        credentials.iter().zip(saved).map(|(it, saved)| world.resume(it, VideoRate::USUAL, saved)).collect();
    for _ in 0..3 {
        assert_eq!(are_whole(&mut world, &[new]), [true], "an admitted call was degraded");
    }
    assert!(back.into_iter().all(|party| world.phone(party).has_heard()));
}

fn hang_up(world: &mut World, call: Call) {
    let now = world.now;
    world.phone(call[0]).caller.hang_up(now);
}

#[test]
fn the_tickets_of_a_call_that_has_hung_up_take_nothing_from_its_successor() {
    old_tickets_take_nothing(hang_up, |_, _| {});
}

fn turn_video_off(world: &mut World, call: Call) {
    let now = world.now;
    call.into_iter().for_each(|party| world.phone(party).caller.request_video(now, VideoRate::NONE).unwrap());
}

#[test]
fn nor_do_those_from_before_it_turned_its_video_off() {
    old_tickets_take_nothing(turn_video_off, |_, _| {});
}

#[test]
fn nor_do_they_at_another_edge() {
    old_tickets_take_nothing(hang_up, |_, credential| credential.edges.swap(0, 1));
}

/// It says that it is only changing edge.
#[test]
fn nor_does_that_of_a_party_that_lies() {
    let mut world = World::new(directory(&[2, 2], 3.0));
    let plot = Plot::hatch(&mut world, VideoRate::USUAL, [0, 1]);
    plot.parties.into_iter().for_each(|party| world.rogue(party).stand_by());
    world.run(Span::from_secs(5));
    let new = world.call(VideoRate::USUAL, [0, 1]);
    world.run(Span::from_secs(2));
    let back = world.intrude(plot.edge(1), &plot.credentials[0].token);
    (0..2).for_each(|_| world.rogue(back).stand_by());
    world.rogue(back).attach(Some(plot.tickets[0].clone()), None);
    world.run(Span::from_secs(4));
    assert_eq!(are_whole(&mut world, &[new]), [true]);
}

/// Only their siblings remember that the call has ended, and its ticket says that it came first.
#[test]
fn nor_do_they_if_the_edges_that_wrote_them_have_restarted() {
    old_tickets_take_nothing(hang_up, |world, credential| {
        world.start(credential.edges[0].id);
        world.run(Span::from_secs(5));
    });
}

/// It says that it is only changing edge, and comes while its successor's load is yet to show.
#[test]
fn nor_does_that_of_a_liar_that_comes_just_after_its_successor() {
    let mut world = World::new(directory(&[2, 2], 3.0));
    let plot = Plot::hatch(&mut world, VideoRate::USUAL, [0, 1]);
    plot.parties.into_iter().for_each(|party| world.rogue(party).stand_by());
    world.run(Span::from_secs(5));
    let new = world.mint(VideoRate::USUAL, [0, 1]).map(|it| world.join(&it, VideoRate::USUAL));
    while world.phone(new[0]).placement.is_none() {
        assert!(!world.phone(new[0]).is_refused);
        world.run(ms(10));
    }
    let back = world.intrude(plot.edge(1), &plot.credentials[0].token);
    (0..2).for_each(|_| world.rogue(back).stand_by());
    world.rogue(back).attach(Some(plot.tickets[0].clone()), None);
    world.run(Span::from_secs(4));
    assert_eq!(are_whole(&mut world, &[new]), [true], "an admitted call was degraded");
}

/// A call `ends`, and its edges are killed just before its parties come back.
fn old_tickets_of_dead_edges_take_nothing(ends: fn(&mut World, Call)) {
    let mut world = World::new(directory(&[3, 3], 3.0));
    let credentials = world.mint(VideoRate::USUAL, [0, 1]);
    let old = credentials.each_ref().map(|it| world.join(it, VideoRate::USUAL));
    world.run(Span::from_secs(1));
    let saved = old.map(|party| world.phone(party).caller.checkpoint());
    ends(&mut world, old);
    world.run(Span::from_secs(5));
    old.into_iter().for_each(|party| world.kill(party));
    let dead = credentials.each_ref().map(|it| it.edges[0].id);
    let mut next = world.mint(VideoRate::USUAL, [0, 1]);
    next.iter_mut().for_each(|it| it.edges.retain(|edge| !dead.contains(&edge.id)));
    let new = next.map(|it| world.join(&it, VideoRate::USUAL));
    world.run(Span::from_secs(3));
    assert_eq!(are_whole(&mut world, &[new]), [true]);
    dead.into_iter().for_each(|edge| world.kill(address(edge)));
    world.run(Span::from_secs(1));
    let back: Vec<_> =
        credentials.iter().zip(saved).map(|(it, saved)| world.resume(it, VideoRate::USUAL, saved)).collect();
    world.run(Span::from_secs(2));
    for _ in 0..3 {
        assert_eq!(are_whole(&mut world, &[new]), [true], "an admitted call was degraded");
    }
    assert!(back.into_iter().all(|party| world.phone(party).has_heard()));
}

#[test]
fn nor_do_the_tickets_of_edges_that_have_died() {
    old_tickets_of_dead_edges_take_nothing(hang_up);
    old_tickets_of_dead_edges_take_nothing(turn_video_off);
}

/// Its parties hang up at their next edges, so nobody tells the siblings that the first ones keep nothing.
#[test]
#[should_panic(expected = "an admitted call was degraded")]
fn known_issue_nor_do_those_of_dead_edges_that_the_call_had_left_without_hanging_up() {
    old_tickets_of_dead_edges_take_nothing(|world, call| {
        for party in call {
            let name = world.phone(party).placement.clone().unwrap().edge;
            let edge = world.directory.relay_named(&name).unwrap();
            world.sever(party, address(edge), true);
        }
        world.run(Span::from_secs(5));
        hang_up(world, call);
    });
}

/// The siblings were told of the hang-up, but have forgotten it too.
#[test]
#[should_panic(expected = "an admitted call was degraded")]
fn known_issue_nor_do_they_if_their_whole_sites_have_restarted() {
    old_tickets_take_nothing(hang_up, |world, credential| {
        let relays: Vec<_> = world.directory.relays_at(credential.edges[0].id.site).collect();
        relays.into_iter().for_each(|relay| world.start(relay));
        world.run(Span::from_secs(8));
    });
}
