//! The one value that another relay would need in order to carry on a WebRTC party.

use attack::{World, address};
use party::{Proof, State};
use wire::{Claims, Credential, RelayId, Span};

use crate::signed_echoes::page_call;
use crate::webrtc::edge_of;
use crate::{ms, three_sites};

fn state_at(world: &mut World, relay: RelayId, credential: &Credential) -> Option<State> {
    let now = world.now;
    world.relay(relay).party_state(now, Claims::peek(&credential.token).unwrap().leg())
}

#[test]
fn a_partys_state_is_small_and_whole_and_its_packets_do_not_change_it() {
    let mut world = three_sites(100.0);
    let (credential, [page, _]) = page_call(&mut world, false);
    world.browser(page).video_packets = 1;
    world.run(Span::from_secs(3));
    let edge = edge_of(&mut world, page);
    let state = state_at(&mut world, edge, &credential).unwrap();
    let (Proof::Ice(proof), [ufrag, password]) = (&state.proof, world.browser(page).client.own_ice()) else {
        panic!("it has come by ICE")
    };
    let (ice, signing) = (credential.ice.as_ref().unwrap(), proof.signing.as_ref().unwrap());
    assert_eq!((state.address, &proof.password, state.calls[0].streams.len()), (page, &ice.pwd, 2));
    assert_eq!(
        (&signing.username, &signing.own_password),
        (&format!("{ufrag}:{}", ice.ufrag), &Some(password))
    );
    let bytes = wire::encode(&state);
    assert!(bytes.len() < 600, "{} bytes", bytes.len());
    assert_eq!(wire::decode::<State>(&bytes).unwrap(), state);
    for _ in 0..200 {
        world.run(ms(7));
        assert_eq!(state_at(&mut world, edge, &credential).as_ref(), Some(&state));
    }
}

#[test]
fn only_its_edge_has_it_and_only_while_the_party_is_there() {
    let mut world = three_sites(100.0);
    let (credential, [page, _]) = page_call(&mut world, false);
    let holders = |world: &mut World| {
        let relays = Vec::from_iter(world.directory.relays());
        Vec::from_iter(relays.into_iter().filter_map(|it| Some((it, state_at(world, it, &credential)?))))
    };
    let [(edge, before)] = &holders(&mut world)[..] else { panic!("one relay has it") };
    assert_eq!(world.browser(page).client.edge(), Some(address(*edge)));
    let now = world.now;
    world.relay(*edge).drain(now);
    world.run(Span::from_secs(2));
    let [(next, after)] = &holders(&mut world)[..] else { panic!("one relay has it") };
    assert!(next != edge && before.calls[0].epoch.is_before(after.calls[0].epoch));
    world.kill(page);
    world.run(Span::from_secs(2));
    assert_eq!(holders(&mut world), []);
}
