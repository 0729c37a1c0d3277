//! Seeded histories of an operator's work, with one fault at the worst moment. No client may be lost, whatever moves.

use std::net::IpAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::{RelayId, Span};

use crate::judge::Broken;
use crate::random::seeds;
use crate::world::{Fault, Plan, SITE, World, address_of, ms};

const SETTLES_IN: Span = Span::from_secs(120);

/// Why the address moves, if it does.
#[derive(Clone, Copy, Debug)]
enum Occasion {
    None,
    /// Its holder has been restarted, and gets it back.
    Return,
    /// Its holder is told to stop, or its heir.
    Stop(usize),
    /// It is put on this relay's line in `hosts`, and each relay gets that directory so much later.
    Move(usize, [Span; 6]),
    DrainOfSite,
    DrainOfRelay(usize),
}

#[derive(Clone, Copy, Debug)]
enum Trouble {
    None,
    /// A relay dies soon after so many changes of the address's roles.
    Kill {
        relay: usize,
        changes: u32,
        after: Span,
    },
    /// Two relays can't hear each other, or one can't hear the other.
    Cut {
        relays: [usize; 2],
        is_mutual: bool,
        length: Span,
    },
}

fn address() -> IpAddr {
    address_of(0, 0)
}

/// From 10 µs to `most`, and as often in each power of ten.
fn some_time(random: &mut ChaCha8Rng, most: Span) -> Span {
    Span((10.0 * (most.0 as f64 / 10.0).powf(random.random())) as u64)
}

fn draw(random: &mut ChaCha8Rng) -> (Plan, Occasion, Trouble) {
    let hooks = [None, None, Some((ms(1), ms(60))), Some((ms(150), ms(400))), Some((ms(500), ms(740)))];
    let mut plan = Plan {
        relays: random.random_range(2..=4),
        routers: random.random_range(1..=2),
        hook: hooks[random.random_range(0..hooks.len())],
        ..Plan::default()
    };
    let occasion = match random.random_range(0..9) {
        0 | 1 => Occasion::None,
        2 | 3 => Occasion::Return,
        4 => Occasion::Stop(random.random_range(0..2)),
        5 => Occasion::DrainOfSite,
        6 => Occasion::DrainOfRelay(random.random_range(0..2)),
        _ => {
            plan.relays = random.random_range(3..=6);
            let mut delay = |_| {
                let most = [0, 0, 60_000, 500_000, 5_000_000][random.random_range(0..5)];
                Span(random.random_range(0..=most))
            };
            let delays = std::array::from_fn(&mut delay);
            Occasion::Move(random.random_range(1..plan.relays), delays)
        }
    };
    // The first two are the holder and its heir.
    let mut relay = || random.random_range(0..plan.relays).min(random.random_range(0..=plan.relays));
    let (first, second) = (relay(), relay());
    let trouble = match occasion {
        Occasion::None if first != second => Trouble::Cut {
            relays: [first, second],
            is_mutual: random.random_ratio(3, 4),
            length: ms(random.random_range(50..25_000)),
        },
        Occasion::Move(..) if random.random() => Trouble::None,
        _ => Trouble::Kill {
            relay: first,
            changes: random.random_range(0..10),
            after: some_time(random, ms(500)),
        },
    };
    (plan, occasion, trouble)
}

fn begin(world: &mut World, occasion: Occasion) {
    match occasion {
        Occasion::None => {}
        Occasion::Return => {
            world.suffer(&[Fault::Dead(0)], ms(2_000));
            world.judge.take_gap(world.now, address());
            world.run(ms(2_000));
        }
        Occasion::Stop(relay) => world.begin(Fault::Stopping(relay)),
        Occasion::DrainOfSite => world.publish(|it| _ = it.drained.sites.insert(SITE)),
        Occasion::DrainOfRelay(relay) => {
            world.publish(|it| _ = it.drained.relays.insert(RelayId { site: SITE, index: relay as u8 }))
        }
        Occasion::Move(to, delays) => {
            for (relay, delay) in (0..world.plan.relays).zip(delays).filter(|it| it.1 > Span::ZERO) {
                world.suffer_meanwhile(Fault::Behind(relay), delay);
            }
            // Relay 0 keeps a line with an address, so that it can still be an heir.
            world.publish(|it| {
                let relays = &mut it.sites.get_mut(&SITE).unwrap().relays;
                let moved = std::mem::replace(
                    &mut relays.get_mut(&0).unwrap().floating,
                    vec![address_of(0, 1).into()],
                );
                relays.get_mut(&(to as u8)).unwrap().floating.splice(..0, moved);
            });
        }
    }
}

fn history(seed: u64) -> Vec<Broken> {
    let (plan, occasion, trouble) = draw(&mut ChaCha8Rng::seed_from_u64(seed));
    play(seed, plan, occasion, trouble)
}

fn play(seed: u64, plan: Plan, occasion: Occasion, trouble: Trouble) -> Vec<Broken> {
    println!("seed {seed}: {plan:?}, {occasion:?}, {trouble:?}");
    let mut world = World::new(plan, seed);
    assert!(world.settle(SETTLES_IN), "seed {seed} did not start");
    world.run(ms(1_000));
    world.judge.be_strict();
    world.judge.take_gap(world.now, address());
    begin(&mut world, occasion);
    match trouble {
        Trouble::None => {}
        Trouble::Kill { relay, changes, after } => {
            (0..changes).for_each(|_| world.run_until_change(address(), ms(8_000)));
            world.run(after);
            world.suffer(&[Fault::Dead(relay)], ms(5_000));
        }
        Trouble::Cut { relays: [a, b], is_mutual, length } => world
            .suffer(&[Fault::Filtered(a, b), Fault::Filtered(b, a)][..1 + usize::from(is_mutual)], length),
    }
    world.run(ms(6_000));
    if let Occasion::Stop(relay) = occasion {
        world.end(Fault::Stopping(relay));
    }
    world.publish(|it| it.drained = Default::default());
    world.settle(SETTLES_IN);
    world.unsettled().inspect(|&it| world.judge.check(world.now, it, Broken::Unsettled, false));
    let gap = world.judge.take_gap(world.now, address());
    world.judge.check(world.now, address(), Broken::Silence, gap < ms(1_000));
    if !world.judge.broken.is_empty() {
        println!("seed {seed} breaks {:?}, with a gap of {gap:?}", world.judge.broken);
    }
    world.judge.broken.into_keys().collect()
}

#[test]
fn no_client_is_lost_to_one_fault_during_any_move() {
    let broken = Vec::from_iter(seeds().filter(|&seed| !history(seed).is_empty()));
    assert!(broken.is_empty(), "seeds {broken:?} break a promise");
}

/// The holder has passed the title to its heir, which dies before the second router has turned.
#[test]
fn a_holder_keeps_its_records_when_it_passes_the_title() {
    assert_eq!(history(12_920), []);
}

fn site(relays: usize, hook_ms: Option<u64>) -> Plan {
    Plan { relays, hook: hook_ms.map(|it| (ms(it), ms(it))), ..Plan::default() }
}

/// Kills a `relay` just after each of the first changes of roles.
#[track_caller]
fn assert_outlives_kills(plan: Plan, occasion: Occasion, relay: usize, changes: std::ops::Range<u32>) {
    for changes in changes {
        assert_eq!(play(1, plan, occasion, Trouble::Kill { relay, changes, after: Span(10) }), []);
    }
}

#[test]
fn an_address_moves_to_a_far_line_though_its_holder_gets_the_directory_late() {
    for (late_ms, hook_ms) in [(100, None), (500, None), (5_000, None), (100, Some(30)), (500, Some(30))] {
        let delays = [late_ms, 0, 0, 0, 0, 0].map(ms);
        assert_eq!(play(1, site(6, hook_ms), Occasion::Move(3, delays), Trouble::None), []);
    }
}

#[test]
fn a_cut_between_siblings_loses_no_client_however_slow_the_hook() {
    for hook_ms in [150, 300, 500, 740] {
        let cut = Trouble::Cut { relays: [0, 1], is_mutual: true, length: ms(12_000) };
        assert_eq!(play(1, site(2, Some(hook_ms)), Occasion::None, cut), []);
    }
}

#[test]
fn a_relay_may_die_at_any_step_of_its_addresses_return() {
    assert_outlives_kills(site(3, None), Occasion::Return, 0, 0..10);
    assert_outlives_kills(site(2, Some(300)), Occasion::Return, 0, 0..5);
}

#[test]
fn a_holder_may_die_at_any_step_of_changing_its_heir() {
    assert_outlives_kills(site(3, None), Occasion::Stop(1), 0, 0..6);
}

#[test]
fn a_relay_that_is_drained_or_stopping_is_the_last_choice_of_heir() {
    for (relays, occasion) in
        [(3, Occasion::DrainOfSite), (2, Occasion::DrainOfRelay(1)), (2, Occasion::Stop(1))]
    {
        assert_eq!(
            play(1, site(relays, None), occasion, Trouble::Kill { relay: 0, changes: 0, after: ms(1_000) }),
            []
        );
    }
    let mut world = World::new(site(3, None), 1);
    assert!(world.settle(SETTLES_IN));
    world.begin(Fault::Stopping(1));
    world.run(ms(500));
    assert!(world.heir(address()) == Some(2) && !world.is_handing_over(1));
    // In a drained site, a relay that stops hands over all the same.
    world.publish(|it| _ = it.drained.sites.insert(SITE));
    world.suffer(&[Fault::Stopping(0)], ms(500));
    assert_eq!((world.holder(address()), world.heir(address())), (Some(2), Some(0)));
}

/// The holder is paused while it has no heir, and a sibling that has just started takes the address for vacant.
#[test]
fn a_term_that_began_empty_gives_way_to_one_with_clients() {
    let mut world = World::new(site(2, None), 1);
    assert!(world.settle(SETTLES_IN));
    let lineage = world.shard(address()).lineage;
    world.begin(Fault::Dead(1));
    world.run(ms(2_000));
    world.begin(Fault::Paused(0));
    world.end(Fault::Dead(1));
    world.run(ms(4_000));
    assert!(world.holder(address()) == Some(1) && world.shard(address()).lineage != lineage);
    world.end(Fault::Paused(0));
    world.run(ms(1_000));
    assert_eq!((world.shard(address()).lineage, world.heir(address())), (lineage, Some(1)));
    assert_eq!(world.judge.broken, [].into());
}

#[test]
fn an_address_leaves_a_host_whose_firewall_drops_it_and_comes_back_when_that_is_mended() {
    let mut world = World::new(site(3, None), 1);
    assert!(world.settle(SETTLES_IN));
    world.judge.be_strict();
    world.begin(Fault::Blocked(0));
    world.run(ms(15_000));
    let places = [world.holder(address()), world.heir(address()), world.heir(address_of(2, 0))];
    assert_eq!(places, [Some(1), Some(2), Some(0)]);
    world.end(Fault::Blocked(0));
    assert!(world.settle(ms(13_000)) && world.judge.broken.is_empty());
}

/// The holder goes on alone before its heir's claim takes effect. That heir can't tell this from a death, and so carries the calls
/// that it knows until the holder has the address back. It must grant nothing meanwhile, and the holder's records must win.
#[test]
fn a_cut_with_a_hook_of_seconds_loses_nothing_that_was_granted() {
    assert_eq!(cuts_that_lose_a_grant(800..4_000, 1), [0; 0]);
}

#[test]
fn nor_does_one_where_the_holders_hook_is_much_slower_than_its_heirs() {
    assert_eq!([2, 4].map(|times| cuts_that_lose_a_grant(800..1_500, times)), [[0; 0]; 2]);
}

/// An heir can't tell a holder whose hook is still running from one that is dead.
#[test]
#[should_panic(expected = "every grant is kept")]
fn known_issue_a_hook_that_slows_just_as_the_cut_begins_loses_grants() {
    let mut world = World::new(site(2, Some(1_200)), 1);
    assert!(world.settle(SETTLES_IN));
    world.run(ms(1_000));
    world.judge.be_strict();
    world.plan.first_hook_times = 3;
    world.suffer(&[Fault::Filtered(0, 1), Fault::Filtered(1, 0)], ms(10_000));
    world.run(ms(6_000));
    assert!(!world.judge.broken.contains_key(&Broken::AnsweredWithoutAll), "every grant is kept");
}

fn cuts_that_lose_a_grant(hook_ms: std::ops::Range<u64>, first_hook_times: u64) -> Vec<u64> {
    let broken = seeds().filter(|&seed| {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (relays, hook) = (random.random_range(2..=3), ms(random.random_range(hook_ms.clone())));
        let plan = Plan { relays, hook: Some((hook, hook + hook / 4)), first_hook_times, ..Plan::default() };
        let cut =
            Trouble::Cut { relays: [0, 1], is_mutual: true, length: ms(random.random_range(500..15_000)) };
        let broken = play(seed, plan, Occasion::None, cut);
        broken
            .iter()
            .any(|it| !matches!(it, Broken::ConfirmedIsLost | Broken::DeniedIsBack | Broken::Silence))
    });
    broken.collect()
}

#[test]
fn after_a_death_a_slow_heir_carries_the_calls_at_once_and_answers_after_its_trial() {
    let mut world = World::new(site(2, Some(2_000)), 1);
    assert!(world.settle(SETTLES_IN));
    world.run(ms(1_000));
    world.judge.be_strict();
    world.judge.take_gap(world.now, address());
    world.begin(Fault::Dead(0));
    world.run(ms(6_000));
    assert!(world.judge.take_gap(world.now, address()) < ms(2_200) && world.judge.broken.is_empty());
    assert!((ms(3_000)..ms(3_300)).contains(&world.judge.slowest_answer));
}
