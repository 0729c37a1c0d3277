//! Hosts that pass for relays, and relays that speak for sites that are not theirs.

use std::collections::BTreeMap;

use attack::{World, address, directory, identity, relay};
use routing::{LinkMetrics, LinkStatus, Lsa};
use wire::{Address, Header, Kind, Path, Purpose, RelayId, SiteId, Span, VideoRate};

use crate::{ms, three_sites};

/// Their places among the relays' signals, which the wire fixes for good.
const LOCAL: u8 = 1;
const SEQ: u8 = 2;
const LOCAL_LSA: u8 = 4;

/// Encodes as any struct of two fields does, such as the relay's private `Envelope` and `Signal::SignedLsa`.
#[derive(serde::Serialize)]
struct Pair<A, B> {
    first: A,
    second: B,
}

fn pair<A, B>(first: A, second: B) -> Pair<A, B> {
    Pair { first, second }
}

fn refusals(world: &World) -> [u64; 2] {
    [world.total(|it| it.trunk_counters.strangers), world.total(|it| it.trunk_counters.forged)]
}

fn is_ever_answered(world: &mut World, host: RelayId) -> bool {
    world.tap = Some(Vec::new());
    world.run(Span::from_secs(3));
    // Others may dial it, or say that they know no such session, which takes fewer bytes than a welcome.
    let is_opening = |datagram: &[u8]| Purpose::of(datagram) == Purpose::Handshake && datagram[0] >> 2 != 3;
    world.tap.take().unwrap().iter().any(|(_, to, datagram)| *to == address(host) && !is_opening(datagram))
}

#[test]
fn a_host_that_is_not_listed_or_lacks_the_listed_key_is_counted_and_never_answered() {
    let mut world = World::empty(directory(&[2, 2], 100.0));
    [relay(0, 0), relay(1, 0), relay(1, 1)].into_iter().for_each(|id| world.start(id));
    for (name, counter) in [(relay(0, 7), 0), (relay(0, 1), 1)] {
        let before = refusals(&world)[counter];
        world.pose(name, &identity(relay(0, 7)));
        assert!(!is_ever_answered(&mut world, name));
        assert!(refusals(&world)[counter] >= before + 5);
    }
}

#[test]
fn a_relay_that_a_reload_removes_loses_its_sessions_and_gets_no_new_ones() {
    let (mut world, expelled) = (three_sites(100.0), relay(0, 1));
    assert!(is_ever_answered(&mut world, expelled));
    world.reload(directory(&[1, 2, 2], 100.0));
    for restarts in [false, true] {
        let before = refusals(&world)[0];
        if restarts {
            world.pose(expelled, &identity(expelled));
        }
        assert!(!is_ever_answered(&mut world, expelled));
        assert!(refusals(&world)[0] >= before + 5);
    }
}

#[test]
fn link_state_that_is_forged_for_another_site_is_counted_and_not_believed() {
    let (mut world, forger, parisian) = (three_sites(100.0), relay(2, 1), relay(1, 0));
    let rogue = world.pose(forger, &identity(forger));
    world.run(ms(500));
    let lsa = Lsa { site: parisian.site, seq: 1_000, links: vec![LinkMetrics::DOWN; 3] };
    let (bytes, signature) = (wire::encode(&lsa), identity(forger).sign(&wire::encode(&lsa)));
    let lies = [
        wire::encode(&pair(forger, (SEQ, pair(&bytes, &signature)))),
        wire::encode(&pair(parisian, (SEQ, pair(&bytes, &signature)))),
        wire::encode(&pair(forger, (LOCAL, LOCAL_LSA, &lsa))),
        wire::encode(&pair(relay(0, 1), (LOCAL, LOCAL_LSA, &lsa))),
    ];
    let header = Header::new(Kind::Signal, Address::Relay(0), Path::new([SiteId(2), SiteId(0)]).unwrap());
    // A lie that is passed on by a sibling must not count as the sibling's own word.
    for (before, (first_hop, lie)) in (0..).zip((0..2).flat_map(|hop| lies.iter().map(move |lie| (hop, lie))))
    {
        world.rogue(rogue).pass(relay(0, first_hop), header, lie);
        world.run(ms(50));
        assert_eq!(world.total(|status| status.counters.bad_link_state), before + 1);
        assert_eq!(world.relay(relay(0, 0)).link(SiteId(1), SiteId(0)).link_status, LinkStatus::Up);
    }
}

/// A nonce is a datagram's number under its session's key, and a key is new if the ephemeral keys are.
#[test]
fn a_relay_that_restarts_with_the_same_files_repeats_no_nonce_and_takes_no_old_datagram() {
    let (mut world, phoenix) = (World::empty(directory(&[2], 100.0)), relay(0, 0));
    world.start(relay(0, 1));
    let (mut sent, mut old) = (BTreeMap::new(), Vec::new());
    for incarnation in 0..5 {
        world.start(phoenix);
        world.tap = Some(Vec::new());
        // The replayed hellos are answered, with keys that their sender can't have.
        world.pause(address(relay(0, 1)));
        old.iter()
            .for_each(|datagram: &Vec<u8>| world.inject(address(relay(0, 1)), address(phoenix), datagram));
        world.run(ms(1));
        assert_eq!(world.status(phoenix).trunk_counters.received, 0);
        world.wake(address(relay(0, 1)));
        world.run(Span::from_secs(6));
        assert_eq!(world.status(phoenix).trunks[0].health, "good");

        for (from, _, datagram) in world.tap.take().unwrap() {
            let name = match Purpose::of(&datagram) {
                _ if from != address(phoenix) => {
                    old.push(datagram);
                    continue;
                }
                Purpose::Handshake if datagram.len() < 48 => continue,
                Purpose::Handshake => datagram[datagram.len() - 48..][..32].to_vec(),
                _ => datagram[1..9].to_vec(),
            };
            let first = sent.entry(name).or_insert((incarnation, datagram.clone()));
            assert_eq!(
                *first,
                (incarnation, datagram),
                "only a handshake is repeated, as it was and in the same incarnation"
            );
        }
    }
    assert!(sent.len() > 100);
    let call = world.call(VideoRate::NONE, [0, 0]);
    assert_eq!(world.lost(call), 0);
}
