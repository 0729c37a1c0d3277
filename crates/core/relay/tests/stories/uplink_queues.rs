//! A stock WebRTC sender's uplink grows slow and quick again, while its relays restart. A browser fails the story if it gets a packet late.

use attack::{Handle, World, address, directory};
use emulation::{Dice, Use};
use wire::{SiteId, Span, VideoRate};

use crate::ms;

struct Story {
    world: World,
    calls: Vec<[Handle; 2]>,
    /// By how much a delay can fall in a millisecond. At more than that, packets overtake each other.
    fall: Span,
}

impl Story {
    fn new(dice: &mut Dice, fall: Span) -> Self {
        let mut world = World::new(directory(&[3, 3], 100.0));
        let mut call = |_| {
            world.run(dice.within(ms(300)));
            world.mint_ice(VideoRate::NONE, [1, 0]).map(|it| world.browse(&it))
        };
        let calls = (0..10).map(&mut call).collect();
        world.run(ms(3_000));
        Self { world, calls, fall }
    }

    /// Runs for so long, while each sender's uplink has this `delay`.
    fn run(&mut self, delay: Span, span: Span) {
        let Self { world, calls, fall } = self;
        let relays: Vec<_> = world.directory.relays().map(address).collect();
        let (end, mut now) = (world.now + span, world.slow_paths.values().copied().max().unwrap_or_default());
        while world.now < end {
            now = delay.max(now - *fall);
            for &[sender, _] in calls.iter() {
                world.slow_paths.extend(relays.iter().map(|&relay| ([sender, relay], now)));
            }
            world.run(if now == delay { end - world.now } else { ms(1) });
        }
    }

    /// Two relays of the senders' site restart, as their uplinks grow slow. Shorter delays follow.
    fn play(seed: u64, fall: Span) {
        let mut dice = Dice::new(seed, Use::Sweep, 0);
        let mut story = Self::new(&mut dice, fall);
        for relay in story.world.directory.clone().relays_at(SiteId(1)).take(2) {
            story.world.start(relay);
            story.run(ms(1_000), dice.within(ms(1_400)));
        }
        story.run(ms(1_000), ms(5_000));
        for _ in 0..3 {
            story.run(Span::ZERO, ms(3_000) + dice.within(ms(3_000)));
            story.run(ms(450) + dice.within(ms(500)), ms(3_000));
        }
        story.run(Span::ZERO, ms(2_000));
        let Self { mut world, calls, .. } = story;
        let before: Vec<_> = calls.iter().map(|it| world.browser(it[1]).heard[0]).collect();
        world.run(ms(1_000));
        let is_heard =
            calls.iter().zip(before).all(|(it, before)| world.browser(it[1]).heard[0] >= before + 49);
        assert!(is_heard, "a call is heard once its uplink is sound");
    }
}

#[test]
fn nothing_is_late_through_a_relay_that_first_met_its_sender_in_a_queue() {
    (7..10).for_each(|seed| Story::play(seed, Span(800)));
}

/// A former edge gets the slow packets and quick echoes, as it would from a sender whose timestamps had stood still.
#[test]
fn nothing_is_late_when_echoes_overtake_media_on_its_way_to_a_former_edge() {
    (0..12).for_each(|seed| Story::play(seed, Span::from_secs(1)));
}

/// In the first four, over 16 challenges are open before a slow echo comes. In the others, the least RTT has the queue in it.
#[test]
fn nor_when_they_overtake_it_after_many_challenges() {
    [105, 116, 122, 131, 107, 127].into_iter().for_each(|seed| Story::play(seed, Span::from_secs(1)));
}
