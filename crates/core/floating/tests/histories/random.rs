//! Seeded histories: faults that overlap, then none, and then every address must settle.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::{Instant, Span};

use crate::judge::Broken;
use crate::shard::Without;
use crate::world::{Fault, Plan, World, ms};

const FAULTS_FOR: Span = Span::from_secs(12);

/// A relay that has twice lost an address to a holder that it can't hear waits 16 s, and an address then goes back in 20.
const SETTLES_IN: Span = Span::from_secs(120);

fn draw_plan(random: &mut ChaCha8Rng, without: Option<Without>) -> Plan {
    let routers = random.random_range(1..=3);
    let hooks = [None, None, Some((ms(1), ms(60))), Some((ms(20), ms(400))), Some((ms(500), ms(3_000)))];
    Plan {
        relays: [2, 2, 3, 3, 4][random.random_range(0..5)],
        addresses_each: 1,
        routers,
        has_ipv6: routers > 1 && random.random(),
        hook: hooks[random.random_range(0..hooks.len())],
        first_hook_times: 1,
        without,
    }
}

/// Faults that begin and end together.
fn draw_faults(random: &mut ChaCha8Rng, plan: Plan, has_filters: bool) -> Vec<Fault> {
    let (relay, other) = (random.random_range(0..plan.relays), random.random_range(0..plan.relays));
    let (router, routers) = (random.random_range(0..plan.routers), 0..plan.routers);
    match random.random_range(0..16) {
        0 | 1 => vec![Fault::Dead(relay)],
        2..=4 => vec![Fault::Paused(relay)],
        5 => vec![if random.random_ratio(2, 3) { Fault::Unfit(relay) } else { Fault::Removed(relay) }],
        6 => routers.flat_map(|it| [Fault::CutIn(relay, it), Fault::CutOut(relay, it)]).collect(),
        7 => routers.map(|it| Fault::CutIn(relay, it)).collect(),
        8 => routers.map(|it| Fault::CutOut(relay, it)).collect(),
        9 => vec![if random.random() { Fault::CutIn(relay, router) } else { Fault::CutOut(relay, router) }],
        // Each reaches only another router.
        10 => [(relay, router), (other, (router + 1) % plan.routers)]
            .into_iter()
            .flat_map(|(a, b)| [Fault::CutIn(a, b), Fault::CutOut(a, b)])
            .collect(),
        11 => vec![if random.random() { Fault::RouterDown(router) } else { Fault::RouterDeaf(router) }],
        12 => vec![Fault::Loss(random.random_range(1..40))],
        13 => vec![Fault::RecordLoss([30, 70, 100][random.random_range(0..3)])],
        _ if relay == other || !has_filters => vec![Fault::RouterDeaf(router)],
        14 => vec![Fault::Filtered(relay, other)],
        _ => vec![Fault::Filtered(relay, other), Fault::Filtered(other, relay)],
    }
}

/// What a history has broken, and how many terms began in it with a former holder's records.
fn history(seed: u64, without: Option<Without>) -> (Vec<Broken>, u64) {
    history_with(seed, without, false)
}

fn history_with(seed: u64, without: Option<Without>, has_policers: bool) -> (Vec<Broken>, u64) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let plan = draw_plan(&mut random, without);
    let mut world = World::new(plan, seed);
    println!("seed {seed}: {plan:?}");
    assert!(world.settle(SETTLES_IN), "seed {seed} did not start");
    let (mut ends, end) = (BTreeMap::<Instant, Vec<Fault>>::new(), world.now + FAULTS_FOR);
    let (mut inherited, mean_gap) = (0, [100, 400, 1_000][random.random_range(0..3)]);
    let mut next = world.now;
    while next < end || !ends.is_empty() {
        let until =
            ends.keys().next().copied().unwrap_or(next).min(if next < end { next } else { Instant::NEVER });
        world.run(until - world.now);
        if let Some(faults) = ends.remove(&until) {
            faults.into_iter().for_each(|it| world.end(it));
            continue;
        }
        let mut faults = draw_faults(&mut random, plan, seed.is_multiple_of(3));
        if has_policers && random.random_ratio(1, 3) {
            faults = vec![Fault::Policed([30, 60, 90, 100, 100][random.random_range(0..5)])];
        }
        for &fault in &faults {
            if let Fault::Dead(relay) = fault {
                inherited += world.counters(relay).inherited;
            }
            world.begin(fault);
        }
        // From 5 ms to 5 s, so that many end just as a lease or a notice does.
        let length = Span::from_millis_f64(5.0 * 1_000_f64.powf(random.random()));
        ends.entry(world.now + length).or_default().extend(faults);
        if random.random_ratio(1, 4) {
            world.age = ms(random.random_range(1..200));
        }
        next = world.now + Span(random.random_range(1..2_000 * mean_gap));
    }
    world.settle(SETTLES_IN);
    world.unsettled().inspect(|&it| world.judge.check(world.now, it, Broken::Unsettled, false));
    inherited += (0..plan.relays).map(|it| world.counters(it).inherited).sum::<u64>();
    if without.is_none() && !world.judge.broken.is_empty() {
        println!("seed {seed} breaks {:?}", world.judge.broken);
    }
    (world.judge.broken.into_keys().collect(), inherited)
}

pub fn seeds() -> Range<u64> {
    let given = std::env::var("SEEDS").unwrap_or("0..40".into());
    let (first, end) = given.split_once("..").expect("SEEDS is written 0..100");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn no_history_has_two_holders_or_a_repeat_or_brings_back_a_denied_call() {
    let outcomes = Vec::from_iter(seeds().map(|seed| (seed, history(seed, None))));
    let inherited: u64 = outcomes.iter().map(|(_, it)| it.1).sum();
    println!("{} histories, in which {inherited} terms were inherited", outcomes.len());
    let broken = Vec::from_iter(outcomes.iter().filter(|(_, it)| !it.0.is_empty()).map(|it| it.0));
    assert!(broken.is_empty(), "seeds {broken:?} break a promise");
    assert!(inherited > 0, "no address moved");
}

#[test]
fn nor_does_one_in_which_the_routers_often_drop_the_probes() {
    let broken = Vec::from_iter(seeds().filter(|&seed| !history_with(seed, None, true).0.is_empty()));
    assert!(broken.is_empty(), "seeds {broken:?} break a promise");
}

#[test]
fn a_holder_that_was_cut_off_gives_way_though_its_address_has_left_the_directory_and_come_back() {
    for seed in [9_878, 9_999] {
        assert_eq!(history(seed, None).0, []);
    }
}

/// A relay has restarted with a directory that lacks the holder, and each of the two then reaches only one router.
#[test]
fn a_removed_relay_that_still_runs_is_no_second_holder_through_a_silent_router() {
    assert_eq!(history(5_944, None).0, []);
}

/// An heir's claim works, but its probes are lost. Its second claim then hides that the holder had the address back for a moment.
#[test]
fn a_claim_that_is_repeated_after_lost_probes_makes_no_second_holder() {
    assert_eq!(history(55_426, None).0, []);
}

#[track_caller]
fn assert_caught(without: Without, promises: &[Broken]) {
    for promise in promises {
        assert!(
            (0..40).any(|seed| history(seed, Some(without)).0.contains(promise)),
            "{promise:?} went unseen"
        );
    }
}

#[test]
fn the_judge_catches_relays_that_ignore_their_lease() {
    assert_caught(Without::Lease, &[Broken::TwoHolders, Broken::Repeat]);
}

#[test]
fn the_judge_catches_relays_that_ignore_the_floor() {
    assert_caught(Without::Floor, &[Broken::Repeat]);
}

#[test]
fn the_judge_catches_relays_that_answer_before_the_heir_knows() {
    assert_caught(Without::WaitingForHeir, &[Broken::DeniedIsBack, Broken::ConfirmedIsLost]);
}
