//! Relays that read their input in batches, at the beat of a busy lane. A batch passes stage by stage, so a packet is
//! switched only after later datagrams have been read.

use attack::{Handle, World, address, directory};
use wire::{Span, VideoRate};

use crate::ms;
use crate::webrtc::{edge_of, lost};

/// Twelve WebRTC calls within a site of three and from there to another. Every third has video. All send at the same
/// moments, so that batches are long.
fn calls(beat: Option<Span>) -> (World, Vec<[Handle; 2]>) {
    let mut world = World::new(directory(&[3, 3], 1_000.0));
    world.beat = beat;
    let call = |number: u8| {
        let has_video = number.is_multiple_of(3);
        let video = if has_video { VideoRate::USUAL } else { VideoRate::NONE };
        let parties = world.mint_ice(video, [0, number % 2]).map(|it| world.browse(&it));
        parties.into_iter().for_each(|it| world.browser(it).video_packets = 2 * usize::from(has_video));
        parties
    };
    let calls = (0..12).map(call).collect();
    world.run(Span::from_secs(3));
    (world, calls)
}

#[test]
fn a_beat_loses_and_repeats_nothing_and_adds_only_itself_at_each_relay() {
    let [at_once, gathered] = [None, Some(ms(4))].map(|beat| {
        let (mut world, calls) = calls(beat);
        let parties = calls.concat();
        parties.iter().for_each(|&it| world.browser(it).longest_delay = Span::ZERO);
        world.run(Span::from_secs(2));
        let longest = parties.iter().map(|&it| world.browser(it).longest_delay).max().unwrap();
        assert!(calls.iter().all(|&call| lost(&mut world, call) == [0; 2]));
        assert!(parties.iter().all(|&it| world.browser(it).client.summary().duplicates_dropped == 0));
        longest
    });
    assert!(gathered <= at_once + ms(4) * 2, "{gathered:?}, and {at_once:?} without a beat");
}

#[test]
fn callers_of_a_dead_edge_are_taken_over_in_batches_with_no_audible_gap_and_no_repeat() {
    let (mut world, calls) = calls(Some(ms(4)));
    world.run(Span::from_secs(5));
    let (parties, edge) = (calls.concat(), edge_of(&mut world, calls[0][0]));
    parties.iter().for_each(|&it| world.browser(it).longest_gap = Span::ZERO);
    world.kill(address(edge));
    world.run(Span::from_secs(2));
    for party in parties {
        let browser = world.browser(party);
        assert!(browser.longest_gap < ms(200), "{:?}", browser.longest_gap);
        assert_eq!(browser.client.summary().duplicates_dropped, 0);
    }
}
