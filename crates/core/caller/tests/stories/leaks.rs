//! A call's secret leaks after the call has ended.

use crate::world::{A, B, World, ms};

#[test]
fn a_recording_of_a_call_opens_only_with_its_secret() {
    let mut world = World::new(2, true, 1).joined();
    world.run(ms(2_000));
    world.apps[B].caller = None;
    world.send(A, b"private");
    world.run(ms(5_000));
    assert_eq!(world.apps[A].acked(), 1);
    let recording = (world.store.fragments.clone(), world.store.records.clone());
    world.hang_up(A);
    world.run(ms(70_000));

    let read_with = |secret| {
        let mut replay = World::new(2, true, 2);
        replay.apps[B].credential.secret = secret;
        (replay.store.fragments, replay.store.records) = recording.clone();
        replay.join(B);
        replay.run(ms(5_000));
        replay.apps[B].messages()
    };
    assert!(read_with(wire::Secret([0x5a; 32])).is_empty());
    assert_eq!(read_with(world.apps[B].credential.secret), [b"private"]);
}
