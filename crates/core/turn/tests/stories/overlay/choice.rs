//! Users who have servers at two sites each, as those have whose own site has one relay.

use meshline_turn::Rules;
use wire::{RelayId, Span};

use super::connection::*;
use super::{AUDIO, Conversation};
use crate::client::{CHANNEL, User};
use crate::world::{PARIS, World};

/// Both users' second servers are at Paris.
const AWAY: [RelayId; 2] = [PARIS, RelayId { index: 1, ..PARIS }];

/// The two users' allocations at their first servers and at their second. Each has been told of both of its peer's.
fn gather(world: &mut World) -> [[User; 2]; 2] {
    let mut users = [(FIRST, 2), (AWAY, 1)].map(|(servers, priority)| {
        [0, 1].map(|side| {
            let mut user = allocate(world, USERS[side], servers[side]);
            (user.fragment, user.priority) = (Some(side as u8), priority);
            user
        })
    });
    for (choice, side) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let peers = users.each_ref().map(|it| it[1 - side].relayed);
        peers.into_iter().for_each(|peer| users[choice][side].permit(world, peer).unwrap());
    }
    users
}

/// Whether a check of this `session` passes.
fn passes(world: &mut World, from: &mut User, to: &User, session: u8) -> bool {
    check(world, from, to, session);
    !to.collect_after(world, Span::from_millis(100)).is_empty()
}

/// Checks a pair both ways, and binds its channels.
fn use_pair(world: &mut World, [mut a, mut b]: [User; 2], session: u8) -> Conversation {
    assert!(passes(world, &mut a, &b, session) && passes(world, &mut b, &a, session));
    a.bind(world, CHANNEL, b.relayed).unwrap();
    b.bind(world, CHANNEL, a.relayed).unwrap();
    Conversation { parties: [a, b], sent: Vec::new() }
}

#[test]
fn a_peers_best_site_has_a_head_start() {
    let mut world = World::new(100.0, Rules::default());
    let [[mut a, mut b], [_, mut b_away]] = gather(&mut world);
    assert!(passes(&mut world, &mut b_away, &a, 1), "nothing better is known yet");
    assert!(passes(&mut world, &mut b, &a, 1));
    assert!(!passes(&mut world, &mut b_away, &a, 1) && !passes(&mut world, &mut a, &b_away, 1));
    assert!(passes(&mut world, &mut b_away, &a, 2), "another session has its own choice");
    world.run(Span::from_secs(2));
    assert!(passes(&mut world, &mut b_away, &a, 1) && passes(&mut world, &mut a, &b_away, 1));
}

#[test]
fn a_call_that_its_users_own_sites_have_no_room_for_does_not_go_to_their_second() {
    let mut world = World::new(1.0, Rules::default());
    fill(&mut world);
    let [home, [mut a_away, mut b_away]] = gather(&mut world);
    assert!(!use_pair(&mut world, home, 1).connects(&mut world));
    assert!(!passes(&mut world, &mut a_away, &b_away, 1) && !passes(&mut world, &mut b_away, &a_away, 1));
}

#[test]
fn a_call_keeps_its_place_though_both_its_parties_come_back_at_other_sites() {
    let mut world = World::new(1.0, Rules::default());
    let [home, away] = gather(&mut world);
    let mut call = use_pair(&mut world, away, 1);
    assert!(call.connects(&mut world));
    assert_eq!(call.loses(&mut world, [AUDIO], 1), 0);
    fill(&mut world);
    assert_eq!(use_pair(&mut world, home, 2).loses(&mut world, [AUDIO], 2), 0);
}

/// A controlled agent may answer a check, and get the handshake, before it has sent a check of its own.
#[test]
fn a_client_that_has_only_answered_a_check_is_admitted_with_the_video_that_its_name_states() {
    let mut world = World::new(100.0, Rules::default());
    let [mut a, mut b] =
        [0, 1].map(|side| allocate(&mut world, ["v1500:alice", "v1500:bob"][side], FIRST[side]));
    a.permit(&mut world, b.relayed).unwrap();
    b.permit(&mut world, a.relayed).unwrap();
    check(&mut world, &mut a, &b, 1);
    let checks = b.collect(&mut world);
    b.send(&mut world, a.relayed, &[&[1, 1, 0, 0], &checks[0].payload[4..20]].concat());
    world.run(Span::from_millis(100));
    a.send(&mut world, b.relayed, &CLIENT_HELLO);
    world.run(Span::from_millis(500));
    assert_eq!(super::cameras(&world), 2);
}
