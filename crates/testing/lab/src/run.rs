//! Runs one scenario, from start to report.

use anyhow::{Context, Result, ensure};
use check::{Mode, Report, Run};
use emulation::COLLECTION;
use scenario::Scenario;
use wire::{Instant, Span};

use crate::director::{Director, Mishap, wants_old_disk};
use crate::hosts::Hosts;
use crate::loadgen::Audience;
use crate::net::Pace;
use crate::operator::{Uptake, seconds};
use crate::world::World;
use crate::{Options, Stop, Store, left_mail, time};

/// How often the CPU time of the relays and stores is read.
const SAMPLE: Span = Span::from_secs(1);

/// The table of how busy each pinned lane was, in the lab's folder.
pub const LANES_FILE: &str = "lanes.tsv";

/// How much longer than the scenario allows parties may go on collecting from a cell. What comes then still counts as
/// lost, but the report can tell mail that was slow from mail that is gone.
const OVERTIME: Span = Span::from_secs(50);

const BY_TURN: &str = "TURN's clients, the app's signalling and TCP across the emulated network were modelled. What one \
                       relayed port sent to another did not cross that network.";

/// How far a run has come.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// The time since time 0.
    pub at: Span,
    /// The calls that are up.
    pub calls: usize,
}

/// Runs `scenario` on real processes, and leaves its records, logs and report in the options' folder.
pub fn run(
    scenario: &Scenario,
    options: &Options,
    stop: &Stop,
    mut show: impl FnMut(Progress),
) -> Result<Report> {
    let started = World::start(scenario, options, stop, check::clear)?;
    let copies = scenario.faults.iter().filter(|fault| wants_old_disk(fault)).map(|fault| fault.at / 2);
    let mut director = Director::begin(started, &Audience::Records, copies)?;
    let (world, zero) = (director.world.clone(), director.zero);
    let mut run = Run::new(world.scenario.clone(), Mode::Lab, zero);
    run.modelled.extend(remarks(&world));
    let ready_after = seconds(director.machinery.ready_after);
    run.modelled
        .push(format!("All relays and stores were ready {ready_after:.1} s after the first was started."));

    let end = zero + scenario.duration;
    while round(&mut director, &mut run, stop)? < end {
        let now = time::now();
        if now >= zero + SAMPLE * run.cpu.len() as u64 {
            run.cpu.push((now, director.machinery.hosts.cpu()));
            show(Progress { at: now - zero, calls: director.workload.live().count() });
        }
    }
    run.cpu.push((time::now(), director.machinery.hosts.cpu()));
    let lanes = lanes_table(&director.machinery.hosts, zero);
    judge_pace(&mut run, "the emulated network", *world.network.switches_pace.lock());
    judge_pace(&mut run, "the load generator", director.loadgens.pace());
    let last = end + COLLECTION + if options.store == Store::Etcd { OVERTIME } else { Span::ZERO };
    while round(&mut director, &mut run, stop)? < last && director.loadgens.parties() > 0 {}

    let Director { loadgens, machinery, faults, placed, operator, .. } = director;
    let recordings = loadgens.finish().context("writing the callers' records")?;
    operator.finish(&Uptake::read(machinery.hosts.relays.values().map(|host| host.log())), &mut run);
    let placed = placed.unwrap_or_default();
    run.mail = left_mail::read(&world, &placed, &run, &recordings);
    drop(machinery);
    std::fs::write(world.options.dir.join(LANES_FILE), lanes).context("writing the lanes' table")?;
    let ids = String::from_iter(placed.iter().map(|call| format!("{}\n", call.id())));
    std::fs::write(world.options.dir.join("call-ids.txt"), ids).context("writing the calls' ids")?;
    run.faults = faults.records(|fault| world.network.sites().find_map(|site| site.fell_to(fault)));
    world.network.sites().for_each(|site| site.report(&mut run.network));
    Ok(check::conclude(&world.options.dir, &run, &recordings)?)
}

/// A line for each pinned lane and each quarter of a second since `zero`.
pub(crate) fn lanes_table(hosts: &Hosts, zero: Instant) -> String {
    let mut table = String::from("until_s\trelay\tlane\tbusy\twaiting\n");
    for host in hosts.relays.values() {
        for used in host.lanes.iter().flat_map(|lanes| &lanes.uses).filter(|used| used.until > zero) {
            let (until, name) = ((used.until - zero).as_millis_f64() / 1e3, &host.name);
            table += &format!("{until:.2}\t{name}\t{}\t{:.3}\t{:.3}\n", used.lane, used.busy, used.waiting);
        }
    }
    table
}

fn round(director: &mut Director, run: &mut Run, stop: &Stop) -> Result<Instant> {
    ensure!(!stop.is_asked(), "interrupted, so there is no report");
    director.round(|mishap| match mishap {
        Mishap::Unresolved(unresolved) => run.invalid.push(unresolved.to_string()),
        Mishap::Death(death) => run.modelled.push(format!("Though no fault asked it to, {death}.")),
    })
}

pub(crate) fn judge_pace(run: &mut Run, part: &str, pace: Pace) {
    if pace.fell_behind() {
        run.invalid
            .push(format!("{part} fell behind: {pace}. Use fewer calls, or a machine with more free cores"));
    } else {
        run.modelled.push(format!("Timing of {part}: {pace}."));
    }
}

/// What a reader of the report should know about how the world was set up.
fn remarks(world: &World) -> Vec<String> {
    let sizing = world.sizing;
    let store = match world.options.store {
        Store::Etcd => "Control messages were stored in etcd, whose traffic crossed the emulated network.",
        Store::Redb => {
            "Control messages were stored in one file for each cell, whose traffic did not cross the emulated \
             network. One file acknowledges nothing, so only receipts did."
        }
    };
    let addresses = if sizing.shared_addresses {
        "Callers shared addresses, so edges sent and received in longer batches than real callers allow."
    } else {
        "Each caller had an address of its own."
    };
    let threads = format!(
        "Most lanes in a relay: {}. Threads for the emulated network: {}, and for the callers: {}.",
        sizing.lanes,
        usize::from(sizing.lanes) * sizing.switches_per_lane,
        sizing.loadgens,
    );
    let pinned = world.cores.pinned.iter().map(|(&relay, cores)| {
        format!(
            "The lanes of {} had the cores {cores:?} to themselves.",
            world.scenario.world.relay_name(relay)
        )
    });
    let program = world.options.relays.iter().map(|program| format!("The relays ran {}.", program.display()));
    let turn = world.scenario.has_turn().then(|| BY_TURN.to_owned());
    [store.into(), addresses.into(), threads].into_iter().chain(turn).chain(pinned).chain(program).collect()
}
