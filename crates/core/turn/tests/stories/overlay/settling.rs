//! Users who have servers at two sites each, as those have whose own site has one relay.

use meshline_turn::Rules;
use wire::{RelayId, Span};

use super::connection::*;
use super::{AUDIO, Conversation};
use crate::client::{CHANNEL, User};
use crate::world::{LONDON, NEW_YORK, PARIS, World};

/// The first user's second server is at Paris, and so is the other's.
const AWAY: [RelayId; 2] = [PARIS, RelayId { index: 1, ..PARIS }];

/// A call that is up between its users' second servers, and their allocations at the first, which they have named to each other.
fn up_away_from_home(world: &mut World) -> (Conversation, [User; 2]) {
    let mut home = [0, 1].map(|side| allocate(world, USERS[side], FIRST[side]));
    let mut call = checked_pair(world, USERS, AWAY, 1);
    for (side, far) in [(0, 1), (1, 0)] {
        let peers = [home[far].relayed, call.parties[far].relayed];
        call.parties[side].permit(world, peers[0]).unwrap();
        peers.into_iter().for_each(|peer| home[side].permit(world, peer).unwrap());
    }
    assert!(call.connects(world));
    (call, home)
}

/// Whether checks of this `session` pass between two allocations, each way.
fn checks_pass(world: &mut World, [a, b]: &mut [User; 2], session: u8) -> [bool; 2] {
    check(world, a, b, session);
    check(world, b, a, session);
    [b, a].map(|it| !it.collect_after(world, Span::from_millis(100)).is_empty())
}

#[test]
fn a_connection_that_is_up_gets_no_new_pair_between_other_sites_until_its_server_dies() {
    let mut world = World::new(100.0, Rules::default());
    let (mut call, mut home) = up_away_from_home(&mut world);
    // The stories' user name fragments are made from the servers' sites.
    home.iter_mut().for_each(|it| it.fragment = Some(PARIS.site.0));
    assert_eq!(call.loses(&mut world, [AUDIO], 5), 0);
    assert_eq!(checks_pass(&mut world, &mut home, 1), [false; 2]);
    assert_eq!(checks_pass(&mut world, &mut home, 2), [true; 2], "a restart may go anywhere");
    world.hosts.remove(&AWAY[1]);
    world.run(Span::from_secs(4));
    assert_eq!(checks_pass(&mut world, &mut home, 1), [true; 2]);
}

#[test]
fn a_call_keeps_its_place_though_both_its_parties_come_back_at_other_sites() {
    let mut world = World::new(1.0, Rules::default());
    let (mut call, mut home) = up_away_from_home(&mut world);
    assert_eq!(call.loses(&mut world, [AUDIO], 1), 0);
    assert!(fill(&mut world).len() > 5 && home.iter().map(|it| it.server).eq([LONDON, NEW_YORK]));
    assert_eq!(checks_pass(&mut world, &mut home, 2), [true; 2]);
    for (side, far) in [(0, 1), (1, 0)] {
        let peer = home[far].relayed;
        home[side].bind(&mut world, CHANNEL, peer).unwrap();
    }
    assert_eq!(Conversation { parties: home, sent: Vec::new() }.loses(&mut world, [AUDIO], 2), 0);
}
