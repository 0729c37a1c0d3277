//! A site changes its leader again and again: new calls hardly wait, and no more are admitted than fit.

use attack::{Handle, World, address, directory};
use wire::{Instant, RelayId, Span, VideoRate};

use crate::ms;
use crate::reservations::leader;

fn is_admitted(world: &mut World, call: [Handle; 2]) -> bool {
    call.iter().all(|&party| world.phone(party).placement.is_some())
}

/// Calls from London that begin four times a second, to Paris and Madrid by turns, and end once they are admitted.
#[derive(Default)]
struct Dialler {
    placed: u64,
    waiting: Vec<(Instant, [Handle; 2])>,
}

impl Dialler {
    /// Lets time pass, and returns the longest that a call has waited.
    fn run(&mut self, world: &mut World, span: Span) -> Span {
        let mut longest = Span::ZERO;
        for step in 0..span.0 / ms(50).0 {
            if step % 5 == 0 {
                self.placed += 1;
                let credentials = world.mint(VideoRate::NONE, [0, 1 + (self.placed % 2) as u8]);
                self.waiting.push((world.now, credentials.map(|it| world.join(&it, VideoRate::NONE))));
            }
            world.run(ms(50));
            let now = world.now;
            longest = longest.max(self.waiting.first().map_or(Span::ZERO, |&(began, _)| now - began));
            let admitted = Vec::from_iter(self.waiting.extract_if(.., |(_, call)| is_admitted(world, *call)));
            admitted.iter().flat_map(|it| it.1).for_each(|party| world.phone(party).caller.hang_up(now));
        }
        longest
    }
}

fn cut_off(world: &mut World, relay: RelayId, is_cut: bool) {
    for other in world.directory.clone().relays() {
        world.sever(address(relay), address(other), is_cut);
    }
}

/// Madrid's leader restarts, and is cut off soon after it has the lead back. Calls to Paris have their backups there.
#[test]
fn two_faults_of_one_leader_hold_up_new_calls_no_longer_than_one() {
    for rest in [5_500, 7_000] {
        let (mut world, mut calls) = (World::new(directory(&[2, 2, 2], 100.0)), Dialler::default());
        world.run(Span::from_secs(3));
        let first = leader(&mut world, 2);
        world.kill(address(first));
        let dead = calls.run(&mut world, ms(2_500));
        world.start(first);
        let restarted = calls.run(&mut world, ms(rest));
        assert_eq!(leader(&mut world, 2), first);
        cut_off(&mut world, first, true);
        let cut = calls.run(&mut world, ms(2_500));
        cut_off(&mut world, first, false);
        let waits = [dead, restarted, cut, calls.run(&mut world, ms(7_000))];
        assert!(waits.iter().all(|&wait| wait <= ms(1_000)), "{waits:?} after {rest} ms");
    }
}

/// The link holds two dozen of these calls and is under half full. Each leader dies before it has heard from the edges.
#[test]
fn leaders_that_follow_each_other_closely_grant_less_and_less() {
    let mut world = World::new(directory(&[6, 2], 48.0));
    let mut ranked = Vec::from_iter(world.directory.relays_at(wire::SiteId(0)));
    ranked.sort_by_key(|it| std::cmp::Reverse(it.weight(0)));
    // Only London's leaders can refuse these, and their edges survive.
    let offer = |world: &mut World, count| {
        let mut calls = Vec::new();
        while calls.len() < count {
            let [a, b] = world.mint(VideoRate::USUAL, [0, 1]);
            if !ranked[..4].contains(&a.edges[0].id) {
                let b = crate::denials::amended(&b, |it| it.video_kbps = VideoRate::NONE);
                calls.push([a, b].map(|it| world.join(&it, VideoRate::NONE)));
            }
        }
        world.run(ms(1_400));
        let (now, admitted) = (world.now, Vec::from_iter(calls.extract_if(.., |it| is_admitted(world, *it))));
        calls.concat().into_iter().for_each(|party| world.phone(party).caller.hang_up(now));
        admitted.len()
    };
    world.run(Span::from_secs(3));
    assert_eq!(offer(&mut world, 10), 10);
    let admitted = ranked[..4].iter().map(|&leader| {
        world.kill(address(leader));
        offer(&mut world, 8)
    });
    assert_eq!(Vec::from_iter(admitted), [6, 3, 1, 0]);
}
