//! The shipped replicas, leases and proposers in virtual time, under random faults, with old and empty disks.
//!
//! Two operators keep publishing, and so replace voters. Then everything heals, and all must agree.
//! `SEEDS=100..5000` runs other histories.

mod checker;
mod host;
mod operator;
mod world;

use rayon::prelude::*;
use wire::Span;

use self::operator::Operator;
use self::world::World;

#[test]
fn a_confirmed_change_holds_and_no_relay_starts_calls_without_it() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..100".into());
    let [first, last] = <[_; 2]>::from(seeds.split_once("..").unwrap()).map(|it| it.parse::<u64>().unwrap());
    let add = |a: [usize; 3], b: [usize; 3]| std::array::from_fn(|at| a[at] + b[at]);
    let [changes, sets, lost_disks] = (first..last).into_par_iter().map(play).reduce(Default::default, add);
    println!("{changes} changes, {sets} sets of voters, {lost_disks} old or empty disks");
    assert!(sets as u64 > last - first && lost_disks > 0, "the faults were too mild to show anything");
}

fn play(seed: u64) -> [usize; 3] {
    let (mut world, mut operators) = (World::new(seed), [Operator::default(), Operator::default()]);
    let mut run = |world: &mut World, seconds, publishers: usize, has_faults: bool| {
        let end = world.now + Span::from_secs(seconds);
        while world.now < end {
            if has_faults {
                world.perhaps_impose_a_fault();
            }
            operators[..publishers].iter_mut().for_each(|it| it.advance(world));
            world.step();
        }
    };
    run(&mut world, 5, 0, false);
    run(&mut world, 120, 2, true);
    world.heal();
    run(&mut world, 15, 1, false);
    let before = world.checker.changes();
    run(&mut world, 15, 1, false);
    assert!(world.checker.changes() > before, "seed {seed}: nothing is confirmed after the faults");
    run(&mut world, 8, 0, false);
    world.check_agreement();
    [world.checker.changes(), world.checker.sets_of_voters(), world.lost_disks]
}
