//! A relay's key is changed under calls, as the runbook says. A stolen edge only says that it has been.

use attack::{Handle, World, address, directory, identity, relay};
use wire::access::Down;
use wire::{Credential, Directory, Identity, Kind, RelayId, Secret, Span, VideoRate};

use crate::ms;

fn next_identity(id: RelayId) -> Identity {
    Identity::new(&Secret([78; 32]).derive(&[id.site.0, id.index]))
}

fn stop(world: &mut World, id: RelayId) {
    let now = world.now;
    world.relay(id).drain(now);
    while !world.relay(id).is_drained() {
        world.run(ms(50));
    }
    world.kill(address(id));
}

/// It is stopped for long enough that callers have backed off, and then has 5 s.
fn rekey(world: &mut World, id: RelayId) {
    stop(world, id);
    world.run(Span::from_secs(40));
    let (mut next, keys) = (Directory::clone(&world.directory), next_identity(id));
    let member = next.sites.get_mut(&id.site).unwrap().relays.get_mut(&id.index).unwrap();
    (member.exchange_key, member.signing_key) = (keys.exchange_key(), keys.signing_key());
    world.directory = next.clone().into();
    world.start_with(id, keys);
    world.reload(next);
    world.run(Span::from_secs(5));
}

fn join(world: &mut World, credentials: &[Credential; 2]) -> [Handle; 2] {
    let parties = credentials.each_ref().map(|it| world.join(it, VideoRate::NONE));
    world.run(Span::from_secs(8));
    parties
}

/// Kills `edge`, and says whether both parties are heard again within a second.
fn outlives(world: &mut World, call: [Handle; 2], edge: RelayId) -> bool {
    let heard = |world: &mut World| call.map(|party| world.phone(party).heard.len());
    world.kill(address(edge));
    world.run(ms(400));
    let before = heard(world);
    world.run(ms(600));
    before.iter().zip(heard(world)).all(|(&before, after)| after > before)
}

#[test]
fn a_call_moves_to_a_relay_whose_key_has_changed() {
    for (changed, other) in [(relay(0, 0), relay(0, 1)), (relay(0, 1), relay(0, 0))] {
        let mut world = World::new(directory(&[2], 100.0));
        let call = world.call(VideoRate::NONE, [0, 0]);
        rekey(&mut world, changed);
        assert_eq!(world.lost(call), 0);
        assert!(outlives(&mut world, call, other));
    }
}

#[test]
fn a_call_outlives_a_change_of_every_key_and_a_restart_of_every_relay() {
    let mut world = World::new(directory(&[2], 100.0));
    let (call, relays) = (world.call(VideoRate::NONE, [0, 0]), [relay(0, 0), relay(0, 1)]);
    relays.into_iter().for_each(|id| rekey(&mut world, id));
    for id in relays {
        stop(&mut world, id);
        world.start_with(id, next_identity(id));
        world.run(Span::from_secs(10));
    }
    assert_eq!(world.lost(call), 0);
    assert!(outlives(&mut world, call, relays[0]));
}

/// Credentials are minted, one relay's key is changed, and then the parties join at the other.
fn joins_after_a_change(restarts: bool) -> bool {
    let mut world = World::new(directory(&[2], 100.0));
    let credentials = world.mint(VideoRate::NONE, [0, 0]);
    rekey(&mut world, relay(0, 1));
    if restarts {
        world.start(relay(0, 0));
        world.run(Span::from_secs(3));
    }
    let call = join(&mut world, &credentials);
    assert!(call.iter().all(|&party| world.phone(party).has_heard()), "the call is admitted");
    outlives(&mut world, call, relay(0, 0))
}

#[test]
fn a_party_that_joins_with_an_older_credential_is_told_the_new_key() {
    assert!(joins_after_a_change(false));
}

#[test]
fn so_it_is_by_an_edge_that_has_restarted_since_the_change() {
    assert!(joins_after_a_change(true), "a call outlives its edge");
}

/// Party A attaches to a thief at its first edge, who tells it a `lie` about each of the others, and dies.
/// Returns the call, and A's edges.
fn deceived(
    world: &mut World,
    has_standby: bool,
    lie: fn(RelayId, RelayId) -> Down,
) -> ([Handle; 2], Vec<RelayId>) {
    let credentials = world.mint(VideoRate::NONE, [0, 1]);
    let edges: Vec<_> = credentials[0].edges.iter().map(|it| it.id).collect();
    let thief = world.pose(edges[0], &identity(edges[0]));
    world.run(Span::from_secs(3));
    let a = world.join(&credentials[0], VideoRate::NONE);
    edges[1..].iter().for_each(|&it| world.sever(a, address(it), !has_standby));
    world.run(Span::from_secs(1));
    for &relay in &edges[1..] {
        world.rogue(thief).say(Kind::Signal, &wire::encode(&lie(edges[0], relay)));
    }
    world.run(ms(100));
    world.kill(thief);
    edges[1..].iter().for_each(|&it| world.sever(a, address(it), false));
    let b = world.join(&credentials[1], VideoRate::NONE);
    world.run(Span::from_secs(20));
    assert!(world.phone(a).has_heard(), "the party found no edge");
    ([a, b], edges)
}

#[test]
fn the_keys_that_a_stolen_edge_tells_are_put_right_by_the_next_edge() {
    for has_standby in [true, false] {
        let mut world = World::new(directory(&[3, 2], 100.0));
        let own_key = |thief, relay| Down::Rekeyed { relay, key: identity(thief).exchange_key() };
        let (call, edges) = deceived(&mut world, has_standby, own_key);
        let edge = world.phone(call[0]).placement.clone().unwrap().edge;
        let edge = world.directory.relay_named(&edge).unwrap();
        assert!(outlives(&mut world, call, edge), "it has a standby again");

        // The thief takes that relay's address, where its own key was said to be.
        let impostor = world.pose(edge, &identity(edges[0]));
        world.run(Span::from_secs(30));
        assert!(world.rogue(impostor).access.is_none());
    }
}

/// No handshake can be begun with such a key.
#[test]
fn a_caller_outlives_being_told_keys_that_are_unusable() {
    let mut world = World::new(directory(&[3, 2], 100.0));
    let credentials = world.mint(VideoRate::NONE, [0, 1]);
    let edges: Vec<_> = credentials[0].edges.iter().map(|it| it.id).collect();
    let thief = world.pose(edges[0], &identity(edges[0]));
    world.run(Span::from_secs(3));
    let a = world.join(&credentials[0], VideoRate::NONE);
    edges[1..].iter().for_each(|&it| world.sever(a, address(it), true));
    world.run(Span::from_secs(1));
    for &relay in &edges {
        let lie = Down::Rekeyed { relay, key: wire::PublicKey([0; 32]) };
        world.rogue(thief).say(Kind::Signal, &wire::encode(&lie));
    }
    world.run(Span::from_secs(5));
    world.kill(thief);
    edges[1..].iter().for_each(|&it| world.sever(a, address(it), false));
    world.join(&credentials[1], VideoRate::NONE);
    world.run(Span::from_secs(20));
    assert!(world.phone(a).has_heard(), "the party found no edge");
}

#[test]
fn the_ports_that_a_stolen_edge_tells_are_put_right_by_the_next_edge() {
    for has_standby in [true, false] {
        let mut world = World::new(directory(&[3, 2], 100.0));
        let (call, _) = deceived(&mut world, has_standby, |_, relay| Down::Resized { relay, port: 9 });
        let edge = world.phone(call[0]).placement.clone().unwrap().edge;
        let edge = world.directory.relay_named(&edge).unwrap();
        assert!(outlives(&mut world, call, edge), "it has a standby again");
    }
}

/// No edge answers, so nobody can tell it.
#[test]
#[should_panic(expected = "the party is admitted")]
fn known_issue_a_credential_whose_keys_have_all_changed_is_useless() {
    let mut world = World::new(directory(&[2], 100.0));
    let credentials = world.mint(VideoRate::NONE, [0, 0]);
    [relay(0, 0), relay(0, 1)].into_iter().for_each(|id| rekey(&mut world, id));
    let call = join(&mut world, &credentials);
    assert!(world.phone(call[0]).has_heard(), "the party is admitted");
}

fn publish(world: &mut World, change: impl FnOnce(&mut Directory)) {
    let mut next = Directory::clone(&world.directory);
    change(&mut next);
    world.reload(next);
    world.run(Span::from_secs(5));
}

/// Each of London's two relays gets a successor, and is then removed.
fn replace_hosts(world: &mut World) {
    for (old, new) in [(relay(0, 0), relay(0, 2)), (relay(0, 1), relay(0, 3))] {
        let member = directory(&[4], 100.0).member(new).cloned().unwrap();
        publish(world, |next| _ = next.sites.get_mut(&new.site).unwrap().relays.insert(new.index, member));
        stop(world, old);
        publish(world, |next| _ = next.sites.get_mut(&old.site).unwrap().relays.remove(&old.index));
    }
}

#[test]
fn a_call_outlives_every_relay_that_its_credentials_name() {
    let mut world = World::new(directory(&[2], 100.0));
    let call = world.call(VideoRate::NONE, [0, 0]);
    replace_hosts(&mut world);
    assert_eq!(world.lost(call), 0);
    let edge = world.phone(call[0]).placement.clone().unwrap().edge;
    let edge = world.directory.relay_named(&edge).unwrap();
    assert!(outlives(&mut world, call, edge), "it has a standby");
}

#[test]
fn a_party_resumes_at_the_relays_that_it_was_told_of() {
    let (mut world, none) = (World::new(directory(&[2], 100.0)), VideoRate::NONE);
    let [for_a, for_b] = world.mint(none, [0, 0]);
    let a = world.join_with(&for_a, none, caller::Options { durable: true, ..Default::default() });
    world.join(&for_b, none);
    world.run(Span::from_secs(3));
    replace_hosts(&mut world);
    let saved = world.phone(a).saved.take().unwrap();
    world.kill(a);
    let a = world.resume(&for_a, none, saved);
    world.run(Span::from_secs(3));
    assert!(world.phone(a).has_heard(), "the call was lost");
}

#[test]
fn a_caller_is_told_a_relays_new_address_and_keeps_a_forwarders() {
    let mut world = World::new(directory(&[3], 100.0));
    let mut credentials = world.mint(VideoRate::NONE, [0, 0]);
    let (moved, forwarder, new) = (credentials[0].edges[1].id, address(relay(0, 98)), address(relay(0, 99)));
    credentials[0].edges[2].address = forwarder;
    let call = join(&mut world, &credentials);
    stop(&mut world, moved);
    let mut next = Directory::clone(&world.directory);
    next.sites.get_mut(&moved.site).unwrap().relays.get_mut(&moved.index).unwrap().address = new;
    let behind = credentials[0].edges[2].id;
    next.sites.get_mut(&behind.site).unwrap().relays.get_mut(&behind.index).unwrap().tcp_port = Some(443);
    let now = world.now;
    world.relay(credentials[0].edges[0].id).set_directory(now, next.into());
    world.run(Span::from_secs(2));
    let addresses: Vec<_> = world.phone(call[0]).caller.edges().map(|it| it.address).collect();
    assert_eq!(addresses[1..], [new, forwarder]);
}

#[test]
fn the_relays_that_a_stolen_edge_names_are_forgotten_at_the_next_edge() {
    let mut world = World::new(directory(&[3, 2], 100.0));
    let lie = |thief, id| {
        let addresses =
            wire::access::Addresses { address: address(relay(0, 99)), ipv6: None, tcp_port: None };
        let key = identity(thief).exchange_key();
        let listed = |id| wire::access::ListedEdge {
            id,
            name: String::new(),
            addresses,
            key,
            former: vec![address(id)],
        };
        Down::Edges(vec![listed(id), listed(relay(0, 99))])
    };
    let (call, _) = deceived(&mut world, false, lie);
    assert!(world.phone(call[0]).caller.edges().all(|it| it.address == address(it.id) && it.id.index < 99));
}

#[test]
#[should_panic(expected = "the call goes on")]
fn known_issue_a_webrtc_call_ends_with_the_relays_that_its_credentials_name() {
    let mut world = World::new(directory(&[2], 100.0));
    let parties = world.mint_ice(VideoRate::NONE, [0, 0]).map(|it| world.browse(&it));
    world.run(Span::from_secs(6));
    assert!(world.browser(parties[0]).heard[0] > 0);
    replace_hosts(&mut world);
    let before = world.browser(parties[0]).heard[0];
    world.run(Span::from_secs(2));
    assert!(world.browser(parties[0]).heard[0] > before, "the call goes on");
}

/// The edge starts with the new directory, so it can't tell the caller's address for that relay from a forwarder's.
#[test]
fn a_caller_finds_a_relay_that_moved_before_its_edge_started() {
    for is_forwarded in [false, true] {
        let mut world = World::new(directory(&[2], 100.0));
        let credentials = world.mint(VideoRate::NONE, [0, 0]);
        let ([edge, moved], new) = ([0, 1].map(|rank| credentials[0].edges[rank].id), address(relay(0, 99)));
        let call = join(&mut world, &credentials);
        stop(&mut world, moved);
        let mut next = Directory::clone(&world.directory);
        next.sites.get_mut(&moved.site).unwrap().relays.get_mut(&moved.index).unwrap().address = new;
        world.directory = next.into();
        world.start(edge);
        world.run(Span::from_secs(15));
        let before = world.phone(call[0]).heard.len();
        world.run(Span::from_secs(1));
        assert!(world.phone(call[0]).heard.len() > before, "it is back at its edge");
        world.start(moved);
        if !is_forwarded {
            world.move_host(address(moved), new);
        }
        world.run(Span::from_secs(15));
        assert!(outlives(&mut world, call, edge), "is forwarded: {is_forwarded}");
    }
}
