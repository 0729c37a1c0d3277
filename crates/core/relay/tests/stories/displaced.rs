//! The directory changes under a WebRTC call, so that a new credential would not name some of its candidates.

use attack::{APP_KEY, FLEET_SECRET, Handle, UNIX_START, World, address, directory, relay};
use wire::{CallId, Claims, Credential, Directory, IceKey, Issuer, RelayId, SiteId, Span, VideoRate};

use crate::ms;
use crate::webrtc::edge_of;

const HOME: RelayId = relay(0, 0);
const AWAY: RelayId = relay(1, 0);
const THIRD: RelayId = relay(2, 0);

/// London falls back on Madrid, and then on Paris. Paris falls back on Madrid.
fn fleet(relays: &[u8]) -> Directory {
    let mut fleet = directory(relays, 100.0);
    for (site, neighbours) in [(0, &[2, 1][..]), (1, &[2])] {
        fleet.sites.get_mut(&SiteId(site)).unwrap().neighbours =
            neighbours.iter().map(|&it| SiteId(it)).collect();
    }
    fleet
}

/// A call from London to Paris, whose party A knows only these `candidates`. Then the fleet grows to `next`, which
/// ranks others above the `displaced`.
fn call(
    world: &mut World,
    (candidates, displaced): (&[RelayId], &[RelayId]),
    next: Directory,
    is_expired: bool,
) -> [Handle; 2] {
    let mut calls = std::iter::repeat_with(|| world.mint(VideoRate::NONE, [0, 1]));
    let is_displaced = |[a, _]: &[Credential; 2]| {
        next.edges_for(SiteId(0), CallId::named(&a.call)).all(|it| !displaced.contains(&it))
    };
    let mut credentials = calls.find(is_displaced).unwrap();
    credentials[0].edges.retain(|it| candidates.contains(&it.id));
    let parties = credentials.map(|it| {
        let exp = UNIX_START + if is_expired { 10 } else { 3_600 };
        let token = Issuer::new(&APP_KEY).sign(&Claims { exp, ..Claims::peek(&it.token).unwrap() });
        world.browse(
            &Credential { token, ..it }.with_ice(&IceKey::of_fleet(&FLEET_SECRET), &Issuer::new(&APP_KEY)),
        )
    });
    world.run(Span::from_secs(3));
    world.reload(next);
    world.run(Span::from_secs(8));
    parties
}

fn stop(world: &mut World, id: RelayId) {
    let now = world.now;
    world.relay(id).drain(now);
    while !world.relay(id).is_drained() {
        world.run(ms(50));
    }
    world.kill(address(id));
}

/// Party A settles at home, and then both parties outlive its edge's crash. Returns how often it moved before that.
fn settles(world: &mut World, parties: [Handle; 2]) -> usize {
    let mut edges = vec![edge_of(world, parties[0])];
    for _ in 0..300 {
        world.run(ms(100));
        edges.push(edge_of(world, parties[0]));
    }
    assert!(edges[150..].iter().all(|&it| it == edges[150]), "the party swings");
    assert_eq!(edges[150].site, HOME.site, "the party is not at home");
    world.kill(address(edges[150]));
    world.run(Span::from_secs(3));
    for party in parties {
        let gap = world.browser(party).longest_gap;
        assert!(world.browser(party).heard[0] > 0 && gap < ms(1_000), "a gap of {gap:?}");
    }
    edges.dedup();
    edges.len() - 1
}

/// The home relay restarts while the party is at a displaced one.
fn goes_home(has_third: bool, is_expired: bool) {
    let mut world = World::new(fleet(&[1, 1, 1]));
    let candidates = &[HOME, AWAY, THIRD][..2 + usize::from(has_third)];
    let parties = call(&mut world, (candidates, &[AWAY]), fleet(&[1, 2, 1]), is_expired);
    stop(&mut world, THIRD);
    stop(&mut world, HOME);
    world.start(THIRD);
    world.run(Span::from_secs(6));
    assert_eq!(edge_of(&mut world, parties[0]), AWAY);
    world.start(HOME);
    world.run(Span::from_secs(6));
    // With nobody to tell it of the edge, the home relay first takes the party for a new one. The other party's edge does not.
    assert_eq!(world.status(HOME).counters.admitted, 0, "the call was admitted again");
    settles(&mut world, parties);
}

#[test]
fn a_restarted_home_relay_is_told_of_a_displaced_edge_by_another_candidate() {
    goes_home(true, false);
}

#[test]
fn a_displaced_edge_finds_the_relay_that_has_taken_its_party() {
    goes_home(false, false);
}

#[test]
fn a_restarted_home_relay_finds_a_displaced_edge_after_the_credential_has_expired() {
    goes_home(false, true);
}

#[test]
fn two_displaced_siblings_find_each_other_after_a_restart() {
    for is_expired in [false, true] {
        let (mut world, pair) = (World::new(fleet(&[2, 1, 1])), [HOME, relay(0, 1)]);
        let parties = call(&mut world, (&pair, &pair), fleet(&[8, 1, 1]), is_expired);
        let edge = edge_of(&mut world, parties[0]);
        stop(&mut world, edge);
        world.start(edge);
        assert_eq!(settles(&mut world, parties), 0);
    }
}

/// Candidates that tell each other of the edge must not take that for its own answer.
#[test]
fn a_party_outlives_the_crash_of_a_displaced_edge() {
    let (mut world, all) = (World::new(fleet(&[3, 1, 1])), [HOME, relay(0, 1), relay(0, 2)]);
    let parties = call(&mut world, (&all, &all), fleet(&[8, 1, 1]), true);
    for _ in 0..2 {
        assert_eq!(settles(&mut world, parties), 0);
    }
}

/// The edge is ninth or lower for the call when the home relay restarts, and the credential has expired.
#[test]
fn an_edge_below_the_first_eight_of_its_site_finds_a_restarted_candidate() {
    let (mut world, next) = (World::new(fleet(&[1, 1, 1])), fleet(&[1, 60, 1]));
    let parties = call(&mut world, (&[HOME, AWAY], &[AWAY]), next, true);
    stop(&mut world, HOME);
    world.run(Span::from_secs(6));
    assert_eq!(edge_of(&mut world, parties[0]), AWAY);
    world.start(HOME);
    world.run(Span::from_secs(36));
    let gap = world.browser(parties[0]).longest_gap;
    assert!(gap < ms(1_000), "the call did not last until the crash");
    let edge = edge_of(&mut world, parties[0]);
    world.kill(address(edge));
    world.run(Span::from_secs(3));
    for party in parties {
        let gap = world.browser(party).longest_gap;
        assert!(gap < ms(1_000), "a gap of {gap:?}");
    }
}

/// Only the displaced sibling still has the password, since its fleet secret is gone.
#[test]
fn a_displaced_edge_gives_a_restarted_relay_the_password() {
    let (mut world, pair) = (World::new(fleet(&[2, 1, 1])), [HOME, relay(0, 1)]);
    let parties = call(&mut world, (&pair, &pair), fleet(&[8, 1, 1]), false);
    let edge = edge_of(&mut world, parties[0]);
    stop(&mut world, edge);
    world.start(edge);
    world.relay(edge).set_fleet_secrets(vec![wire::Secret([77; 32])]);
    settles(&mut world, parties);
}

/// The site has grown from one relay to four, and none of the new ones has the password.
#[test]
fn a_restarted_relay_asks_a_listed_edge_for_the_password_however_low_it_ranks() {
    let (mut world, next) = (World::new(fleet(&[1, 1, 1])), fleet(&[4, 1, 1]));
    let parties = call(&mut world, (&[HOME, AWAY], &[]), next, false);
    stop(&mut world, HOME);
    world.run(Span::from_secs(6));
    world.start(HOME);
    world.relay(HOME).set_fleet_secrets(vec![wire::Secret([77; 32])]);
    settles(&mut world, parties);
}
