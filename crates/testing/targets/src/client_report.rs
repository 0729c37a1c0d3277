//! A client's report of what it has received, from its JSON to the verdict on its call.

use std::sync::LazyLock;

use relay::{Blame, CallRecord, ClientReport, Stretch, merge};
use wire::{Party, Span, VideoRate};

use attack::{World, directory};

/// The stretches of a call between two WebRTC parties.
static CALL: LazyLock<Vec<Stretch>> = LazyLock::new(|| {
    let mut world = World::new(directory(&[1, 1], 100.0));
    let parties = world.mint_ice(VideoRate::NONE, [0, 1]).map(|it| world.browse(&it));
    world.run(Span::from_secs(12));
    parties.into_iter().for_each(|it| world.kill(it));
    world.run(Span::from_secs(25));
    world.stretches
});

/// The first two bytes are the packets that the overlay lost, and whether A's edge failed. Each line after them is one of A's reports.
pub fn client_report(input: &[u8]) {
    let Some((&[lost, flags], lines)) = input.split_first_chunk() else { return };
    let mut stretches = CALL.clone();
    let own = stretches.iter().position(|it| it.party == Party::A).expect("A has a stretch");
    let audio = &mut stretches[own].carried.for_party.audio;
    (audio.received, audio.lost) = (audio.received - u32::from(lost), lost.into());
    stretches[own].has_lost_edge = flags & 1 == 1;
    let record = |stretches: &[Stretch]| -> CallRecord { merge(stretches).remove(0) };
    let without = record(&stretches);

    for line in lines.split(|&it| it == b'\n') {
        serde_json::from_slice::<ClientReport>(line)
            .into_iter()
            .for_each(|it| stretches[own].reports.note(it));
    }
    assert!(serde_json::to_vec(&stretches[own].reports).expect("it is plain data").len() < 1_200);
    let with = record(&stretches);
    assert_eq!(with.parties[1], without.parties[1], "it speaks only for itself");
    let (with, without) = (&with.parties[0], &without.parties[0]);
    assert_eq!((with.at_far_edge, with.at_edge), (without.at_far_edge, without.at_edge));
    let is_about_others = |it| matches!(it, Some(Blame::Overlay | Blame::LastMile(Party::B)));
    let blames_itself = with.blame == Some(Blame::LastMile(Party::A));
    assert!(
        with.blame == without.blame
            || blames_itself
            || !is_about_others(with.blame) && !is_about_others(without.blame)
    );
}
