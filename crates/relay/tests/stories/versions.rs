//! Users upgrade their apps when they like.

use std::collections::BTreeSet;

use wire::access::{Epoch, Extensions, Up};
use wire::{Kind, VideoRate};

use crate::{ms, three_sites};

/// The kinds of all that a caller who attaches with this message is sent, and how much of it is audio.
fn sent_to_one_who_says(attach: &[u8]) -> (BTreeSet<u8>, usize) {
    let mut world = three_sites(100.0);
    // An idle hop takes a while to see twelve datagrams, and so to vouch.
    world.run(ms(20_000));
    let [talker, listener] = world.mint(VideoRate::NONE, [0, 1]);
    world.join(&talker, VideoRate::NONE);
    let listener = world.intrude(listener.edges[0].id, &listener.token);
    world.rogue(listener).say(Kind::Signal, attach);
    world.run(ms(3_000));
    let listener = world.rogue(listener);
    (listener.heard.iter().map(|parcel| parcel[0]).collect(), listener.parcels(Kind::Audio).count())
}

fn attach(understands: Extensions) -> Vec<u8> {
    let epoch = Epoch { life: 5, moves: 6 };
    wire::encode(&Up::Attach {
        epoch,
        standby: None,
        ticket: None,
        hung_up: false,
        understands,
        last_mile: ms(0),
        video: Default::default(),
    })
}

#[test]
fn a_caller_is_sent_only_the_kinds_that_it_understands() {
    let first_form = [1, 0, 5, 6, 0, 0, 0];
    assert!(attach(Extensions::OURS).starts_with(&first_form), "an older edge could not read it");
    let (kinds, audio) = sent_to_one_who_says(&first_form);
    assert!(audio > 100 && !kinds.contains(&Kind::VOUCHED_AUDIO), "{audio} of {kinds:?}");

    for understands in [Extensions::OURS, Extensions(u8::MAX)] {
        let (kinds, as_much) = sent_to_one_who_says(&attach(understands));
        assert!(as_much == audio && kinds.contains(&Kind::VOUCHED_AUDIO), "{as_much} of {kinds:?}");
    }
}
