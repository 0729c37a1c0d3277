//! A run in which a new directory is published, and spreads while calls go on.
//!
//! The change is the one that most disturbs a fleet: a relay is removed, which gives its site other gateways.

use std::sync::Arc;

use check::{Recording, Run};
use emulation::{Act, Action};
use relay::Policy;
use scenario::Scenario;
use serde::Serialize;
use wire::{Directory, RelayId, Span};

use crate::machine::{Costs, Disk};
use crate::simulation::Simulation;
use crate::world::World;
use crate::{Sample, Watcher};

/// What to publish, and when.
pub struct Publication {
    /// Since time 0.
    pub at: Span,
    /// Whether every relay's entry changes too, so that nothing of the old directory can be reused.
    pub is_rewrite: bool,
    /// Writes a directory as its file.
    pub text: fn(&Directory) -> String,
}

/// How a directory spread. Times are from its publication, in steps of 0.1 s; `None` is not before the run ended.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Spreading {
    /// The length of its text.
    pub bytes: usize,
    /// The relays that it lists.
    pub relays: usize,
    /// Until half of them had it in force.
    pub half_s: Option<f64>,
    /// Until all that were running had, and any that returned had caught up.
    pub all_s: Option<f64>,
    /// What the mean relay sent for it.
    pub mean_sent_bytes: u64,
    /// The most that any did.
    pub most_sent_bytes: u64,
}

/// Runs `scenario` with a `publication`, which is given to its first relay.
pub fn run(
    scenario: &Scenario,
    sample: Sample,
    publication: &Publication,
    (policy, threads): (Policy, usize),
    watcher: &mut dyn Watcher,
) -> (Run, Vec<Recording>, Spreading) {
    let mut world = World::new(scenario, &sample, Costs::MEASURED, policy, threads);
    let old = world.machines().next().expect("a world has relays").directory();
    let (new, removed) = changed(&old, publication.is_rewrite);
    let (first, relays) = (new.relays().next().expect("a world has relays"), new.relays().count());
    let disk = Disk::new([old, Arc::new(new)].map(|it| ((publication.text)(&it), it)));
    let signed = disk.catalogue.versions[1].0.clone();
    let mut spreading = Spreading { bytes: signed.text_len(), relays, ..Default::default() };
    world.machines().for_each(|machine| machine.insert_disk(disk.clone()));

    let mut simulation = Simulation::start_in(world, scenario, sample, Costs::MEASURED, policy, watcher);
    simulation.world.act(simulation.run.zero, &Action::Relay(removed, Act::Terminate));
    while simulation.since_zero() < publication.at && simulation.step() {}

    let (began, world) = (simulation.since_zero(), &mut simulation.world);
    let (now, before): (_, Vec<_>) = (world.now(), world.machines().map(|it| it.directory_bytes()).collect());
    world.touch(first).publish(now, signed);
    while simulation.step() {
        let seconds = (simulation.since_zero() - began).as_millis_f64() / 1e3;
        let running = simulation.world.machines().filter(|machine| machine.is_serving());
        let (done, waiting): (Vec<_>, Vec<_>) =
            running.partition(|it| it.directory().member(removed).is_none());
        spreading.half_s = spreading.half_s.or((done.len() >= waiting.len()).then_some(seconds));
        spreading.all_s = spreading.all_s.or(Some(seconds)).filter(|_| waiting.is_empty());
    }
    let sent = simulation
        .world
        .machines()
        .zip(before)
        .map(|(it, before)| it.directory_bytes().saturating_sub(before));
    let sent: Vec<_> = sent.collect();
    spreading.mean_sent_bytes = sent.iter().sum::<u64>() / sent.len() as u64;
    spreading.most_sent_bytes = sent.into_iter().max().unwrap_or_default();
    let (run, recordings) = simulation.records();
    (run, recordings, spreading)
}

/// The next directory, and the relay that it leaves out.
fn changed(old: &Directory, is_rewrite: bool) -> (Directory, RelayId) {
    let mut new = old.clone();
    let (&site, first) = new.sites.iter_mut().next().expect("a world has sites");
    let (index, _) = first.relays.pop_last().expect("a site has relays");
    let removed = RelayId { site, index };
    new.cells.values_mut().for_each(|cell| cell.proxies.retain(|&proxy| proxy != removed));
    if is_rewrite {
        new.sites
            .values_mut()
            .flat_map(|site| site.relays.values_mut())
            .for_each(|it| it.tcp_port = Some(443));
    }
    (new, removed)
}
