//! What relays tell a party's incarnations of each other.

use attack::{Handle, World, directory, relay};
use wire::access::{Down, Up};
use wire::sightings::{Introduction, Rival};
use wire::{Cell, CellId, Credential, Span, VideoRate};

use crate::ms;

fn fleet() -> World {
    let mut fleet = directory(&[2, 2, 2], 100.0);
    fleet.cells.insert(CellId(0), Cell { proxies: vec![relay(0, 0)] });
    World::new(fleet)
}

fn join(world: &mut World, credential: &Credential) -> Handle {
    let options = caller::Options { unix_time: Some(Span::from_secs(1)), ..Default::default() };
    world.join_with(credential, VideoRate::NONE, options)
}

fn ask(world: &mut World, asker: Handle, age_ms: u32) -> Vec<Rival> {
    world.rogue(asker).heard.clear();
    world.rogue(asker).tell(&Up::Introduce(Introduction { incarnation: 7, age_ms, wants_answer: true }));
    world.run(ms(100));
    let rivals = |it| if let Down::Rivals { rivals, .. } = it { Some(rivals) } else { None };
    world.rogue(asker).messages().find_map(rivals).expect("the relay answers")
}

#[test]
fn edge_and_standby_order_two_incarnations_by_their_starts_and_then_forget_them() {
    for (rank, gone_s, age_ms) in [(0, 0, 1_000), (1, 0, 9_000), (0, 100, 1_000), (1, 700, 1_000)] {
        let mut world = fleet();
        let ([credential, _], started) = (world.mint(VideoRate::NONE, [0, 1]), world.now);
        let first = join(&mut world, &credential);
        world.run(ms(3_000));
        world.kill(first);
        world.run(Span::from_secs(gone_s));
        let asker = world.intrude(credential.edges[rank].id, &credential.token);
        let truth = i64::from(age_ms) - ((world.now - started).0 / 1_000).cast_signed();
        let errors = ask(&mut world, asker, age_ms).into_iter().map(|it| it.started_ms.unwrap() - truth);
        let errors: Vec<_> = errors.collect();
        assert!(
            errors.len() == usize::from(gone_s < 600) && errors.iter().all(|it| it.abs() < 20),
            "{errors:?}"
        );
    }
}

#[test]
fn an_edge_learns_from_the_rendezvous_point_of_an_incarnation_at_another_site() {
    let mut world = fleet();
    let [here, _] = world.mint_named("twins".into(), VideoRate::NONE, [0, 1]);
    let [mut there, _] = world.mint_named("twins".into(), VideoRate::NONE, [2, 1]);
    there.edges.truncate(2);
    let asker = world.intrude(here.edges[0].id, &here.token);
    world.rogue(asker).attach(None, None);
    assert_eq!(ask(&mut world, asker, 0), []);
    join(&mut world, &there);
    world.run(ms(1_000));
    assert!(ask(&mut world, asker, 1_100).iter().any(|it| it.heard_ms > 0));
}

/// Half of the round trip is only a guess at the way up, and here it is far too much.
#[test]
fn a_slow_way_down_does_not_date_an_incarnation_before_the_one_that_it_follows() {
    for down_ms in [20, 50, 400] {
        let mut world = fleet();
        let [credential, _] = world.mint(VideoRate::NONE, [0, 1]);
        let (edge, first) = (credential.edges[0].id, join(&mut world, &credential));
        world.run(ms(5));
        world.kill(first);
        let started = world.now;
        let second = world.dial(edge, credential.token.as_bytes());
        world.slow_paths.insert([attack::address(edge), second], ms(down_ms));
        world.run(ms(down_ms + 3));
        let age_ms = ((world.now - started).0 / 1_000) as u32;
        world.rogue(second).tell(&Up::Introduce(Introduction { incarnation: 7, age_ms, wants_answer: true }));
        world.run(ms(down_ms + 10));
        let rivals = |it| if let Down::Rivals { rivals, .. } = it { Some(rivals) } else { None };
        let rivals = world.rogue(second).messages().find_map(rivals).expect("the relay answers");
        assert!(matches!(rivals[..], [Rival { started_ms: Some(..0), .. }]), "{down_ms} ms: {rivals:?}");
    }
}
