//! Runs a scenario in virtual time, on the shipped relay and caller.
//!
//! The same scenario and seed give the same records, byte for byte, on any number of threads.

mod cell;
pub mod compare;
mod engine;
pub mod fault_table;
mod fluid_model;
mod layout;
mod loadgen;
mod machine;
mod nudge;
mod operator;
pub mod publication;
mod sample;
pub mod scale;
mod simulation;
mod site;
mod stalls;
pub mod sweep;
mod world;

use check::{Recording, Run};
use machine::Costs;
pub use nudge::nudged;
use relay::Policy;
pub use sample::Sample;
use scenario::Scenario;
use simulation::Simulation;
pub use simulation::{Happening, Watcher};

/// Runs `scenario` on up to so many `threads`, and gives the records for [`check::judge`].
pub fn run(
    scenario: &Scenario,
    policy: Policy,
    threads: usize,
    watcher: &mut dyn Watcher,
) -> (Run, Vec<Recording>) {
    run_sampled(scenario, Sample::of(scenario, None), policy, threads, watcher)
}

/// The same, with a say in which calls send every packet.
pub fn run_sampled(
    scenario: &Scenario,
    sample: Sample,
    policy: Policy,
    threads: usize,
    watcher: &mut dyn Watcher,
) -> (Run, Vec<Recording>) {
    let costs = Costs::of(scenario, &sample);
    let mut simulation = Simulation::start(scenario, sample, costs, policy, threads, watcher);
    while simulation.step() {}
    simulation.records()
}
