//! A call's secret leaks after the call has ended.

use crate::world::{A, B, World, ms};

#[test]
#[should_panic(expected = "a recording stays sealed")]
fn known_issue_a_secret_that_leaks_later_opens_a_recording_of_its_call() {
    let mut world = World::new(2, true, 1).joined();
    world.run(ms(2_000));
    world.apps[B].caller = None;
    world.send(A, b"private");
    world.run(ms(5_000));
    assert_eq!(world.apps[A].acked(), 1);
    let recording = (world.store.fragments.clone(), world.store.records.clone());
    world.hang_up(A);
    world.run(ms(70_000));

    let mut replay = World::new(2, true, 2);
    replay.apps[B].credential.secret = world.apps[B].credential.secret;
    (replay.store.fragments, replay.store.records) = recording;
    replay.join(B);
    replay.run(ms(5_000));
    assert!(replay.apps[B].messages().is_empty(), "a recording stays sealed");
}
