//! The checkpoints and mail that released programs have stored. `tests/formats/calls/README.md` says how they were made.

use std::path::Path;

use meshline_caller::{Checkpoint, ControlError, Event};
use wire::mail::Record;

use crate::world::{A, B, World, ms};

const VERSIONS: [&str; 3] = ["84367a9", "857a11e", "61ee3f41"];

fn read(version: &str, name: &str) -> Vec<u8> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/formats/calls");
    std::fs::read(folder.join(version).join(name)).unwrap()
}

/// A world whose store has the mail of this `version`, and whose parties have its checkpoints on their disks.
fn stored_by(version: &str) -> World {
    let mut world = World::new(2, true, 1);
    for line in String::from_utf8(read(version, "mail.txt")).unwrap().lines() {
        let [party, kind, number, hex] = line.split(' ').collect::<Vec<_>>()[..] else { panic!("{line}") };
        let body = (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap());
        let (party, number, body) = (usize::from(party == "b"), number.parse().unwrap(), body.collect());
        match kind {
            "record" => world.store.records[party] = Some((Record { version: number, body }, 0)),
            _ => drop(world.store.fragments[party].insert(number, body)),
        }
    }
    for (app, name) in world.apps.iter_mut().zip(["a.checkpoint", "b.checkpoint"]) {
        let bytes = read(version, name);
        (app.durable, app.disk) = (true, wire::decode(&bytes).ok().or(Checkpoint::decode_former(&bytes)));
        assert!(app.disk.as_ref().is_some_and(|it| it.belongs_to(&app.credential)), "{version}: {name}");
    }
    world
}

fn the_rest() -> [Vec<u8>; 2] {
    [b"two".to_vec(), b"three".repeat(300)]
}

#[test]
fn a_receiver_resumes_and_collects_just_what_it_had_not_had() {
    for version in VERSIONS {
        let mut world = stored_by(version);
        world.join(B);
        world.run(ms(5_000));
        assert_eq!(world.apps[B].messages(), the_rest(), "{version}");
    }
}

/// A state of `84367a9` can't be shown to be the latest, so it sends nothing.
#[test]
fn a_sender_resumes_and_sends_again_what_had_no_receipt() {
    for version in &VERSIONS[1..] {
        let mut world = stored_by(version);
        world.store.fragments[A].clear();
        let mut world = world.joined();
        world.run(ms(3_000));
        assert_eq!((world.apps[B].messages(), world.apps[A].acked()), (the_rest().into(), 3), "{version}");
        assert!(!world.apps[A].saw(&Event::ControlFailed(ControlError::StaleState)));
    }
}
