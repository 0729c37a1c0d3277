//! One host's part in a scenario on separate machines: its sites' relays, stores and callers, and its share of the faults.
//!
//! The hosts take no orders from each other. Each derives the same fleet from one key, and keeps to the scenario by its
//! wall clock. The first also gives the operator's commands, and judges everyone's records at the end.

mod account;
mod bottleneck;
mod collect;
mod firewall;
mod layout;
mod meter;

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use check::{Report, Run};
use daemon::admin::{Client, Console};
use emulation::{Action, Faults, Fleet, Nobody, Workload};
use scenario::{CELL_NODES, Disk, LinkTarget, RelayHarm, RelayTarget, Scenario, SiteTarget};
use wire::{Instant, Secret, Span};

use self::account::Account;
use self::bottleneck::Bottlenecks;
use self::firewall::Firewall;
pub use self::layout::HostList;
use self::layout::Layout;
use self::meter::Meter;
use crate::addresses::Service;
use crate::cores::{Cores, confine, usable_cores};
use crate::hosts::{Deployment, Hosts, Places};
use crate::operator::{Operator, Uptake};
use crate::run::{LANES_FILE, lanes_table};
use crate::sizing::Sizing;
use crate::world::claim_folder;
use crate::{Load, Options, Stop, Store, time};

/// How often processes are looked after.
const ROUND: Span = Span::from_millis(10);

/// The load generator needs this long before time 0 to work out its calls.
const PREPARATION: Span = Span::from_secs(3);

/// A caller costs about a quarter of what it costs its relays, and each thread wakes 2,000 times a second.
const CORES_FOR_A_LOADGEN: usize = 4;

const RELAYS_FILE: &str = "relays.csv";

/// One host's part in a run. All but `index`, `threads` and `options` is the same on every host.
pub struct HostRun {
    /// With its sites [moved](HostList::relocate) to their hosts' zones.
    pub scenario: Scenario,
    /// Every host.
    pub hosts: HostList,
    /// Which of them this is, from 0.
    pub index: usize,
    /// The secret from which all the fleet's keys are derived.
    pub key: Secret,
    /// When the relays start, since 1970.
    pub start: Span,
    /// The time from then until time 0.
    pub warm_up: Span,
    /// How many threads play its callers, unless that is to follow from its cores. If callers share addresses, every host needs the same.
    pub threads: Option<usize>,
    /// This host's folder and programs.
    pub options: Options,
}

/// A host whose programs are running.
struct Stage<'a> {
    scenario: &'a Scenario,
    layout: &'a Layout,
    options: &'a Options,
    stop: &'a Stop,
    hosts: Hosts,
    operator: Operator,
    account: Account,
    meter: Meter,
    bottlenecks: Bottlenecks,
    warm_up: Span,
}

impl HostRun {
    /// Plays to the end. The first host returns the report.
    pub fn run(mut self, stop: &Stop) -> Result<Option<Report>> {
        for sites in &mut self.scenario.world.stores {
            *sites = sites.iter().copied().cycle().take(CELL_NODES).collect();
        }
        let (scenario, root) = (&self.scenario, self.key.derive(&self.start.0.to_le_bytes()));
        let layout = &Layout::new(&self.hosts, &scenario.world, self.index)?;
        self.check()?;
        let (options, _folder_lock) = &claim_folder(&self.options)?;
        let listener = (self.index == 0).then(|| TcpListener::bind(layout.collector())).transpose();
        let listener = listener
            .with_context(|| format!("listening at {}: is this the first host?", layout.collector()))?;
        net::open_more_files()?;

        let lanes = |relay| scenario.world.lanes(relay).unwrap_or(1);
        let fleet = &Fleet::new(scenario, root, lanes, |relay| layout.relay(relay).first_lane);
        let (cores, bottlenecks) = (&self.cores(layout)?, Bottlenecks::prepare(scenario, layout)?);
        crate::memory::break_in(Sizing::of(scenario, cores.shared.len()).memory);
        while time::wall() < self.start {
            pause(stop, Instant::NEVER)?;
        }
        let began = time::now() - (time::wall() - self.start);
        let (warm_up, meter) = (self.warm_up, Meter::start(self.index, began + self.warm_up)?);
        confine(&cores.shared)?;
        let mut hosts = Hosts::start(&Deployment { scenario, fleet, places: layout, options, cores })?;
        // A whole site's relays read a new directory together, which would otherwise hold up all their lanes.
        hosts.relays.values_mut().flat_map(|it| &mut it.lanes).for_each(|it| it.are_favoured = true);
        let (operator, account) = (Operator::new(), Account::default());
        let mut stage =
            Stage { scenario, layout, options, stop, hosts, operator, account, meter, bottlenecks, warm_up };
        stage.await_readiness(began, began + self.warm_up - PREPARATION)?;

        let load = Load {
            scenario: scenario.clone(),
            console: Console::open(&options.dir.join("directory.toml"), None)?,
            issuer: fleet.issuer_secret(),
            ice_key: Some(fleet.ice_key()),
            start: self.start + self.warm_up,
            clock_error: None,
            shard: layout.shard(&scenario.world),
            threads: self.threads.unwrap_or(cores.shared.len().div_ceil(CORES_FOR_A_LOADGEN)),
            real_time: true,
            ferry: layout.ferry().filter(|_| options.shared_addresses == Some(true)),
            out: options.dir.clone(),
        };
        let run = stage.play(&load, began + self.warm_up)?;
        stage.conclude(run, self.index, listener, root.derive(b"records"))
    }

    /// Gives a core to each lane of those pinned relays that are on this host.
    fn cores(&self, layout: &Layout) -> Result<Cores> {
        let (world, usable) = (&self.scenario.world, usable_cores()?);
        Cores::share_out_among(world, &self.options.pinned, &usable, |relay| layout.has_relay(relay))
    }

    /// Refuses at once what would otherwise fail in the middle of the run.
    fn check(&self) -> Result<()> {
        use scenario::Action::{Callers, Link, Outage, Relay, Upkeep};
        Load::check(&self.scenario)?;
        for fault in &self.scenario.faults {
            let can_be_imposed = match fault.action {
                Relay(RelayTarget::BusiestEdge | RelayTarget::BusiestTransit, _) => false,
                Relay(
                    _,
                    RelayHarm::Crash(Disk::Kept | Disk::Empty) | RelayHarm::Pause | RelayHarm::Drain,
                ) => true,
                Link(LinkTarget::Between(ends), harm)
                    if firewall::limit(harm, &self.scenario.world, ends, 1).is_some()
                        || bottleneck::queue(harm, &self.scenario.world, ends).is_some() =>
                {
                    Firewall::check().map(|()| true)?
                }
                Outage(SiteTarget::Named(_)) | Upkeep(_) | Callers { .. } => true,
                _ => false,
            };
            let (kind, at) = (fault.action.kind(), crate::operator::seconds(fault.at));
            ensure!(
                can_be_imposed,
                "separate hosts can't impose the {kind} at {at} s: docs/test/machines.md lists what they can"
            );
        }
        ensure!(self.options.store == Store::Etcd, "cells on separate hosts need etcd: put it on the path");
        ensure!(self.warm_up > PREPARATION, "the relays need longer to start: raise --warm-up-s");
        ensure!(time::wall() < self.start, "the start has passed: give every host a later --start");
        Ok(())
    }
}

impl Stage<'_> {
    fn await_readiness(&mut self, began: Instant, limit: Instant) -> Result<()> {
        let (mut relays, mut stores): (Vec<_>, Vec<_>) =
            (self.hosts.relays.keys().copied().collect(), self.hosts.stores.keys().copied().collect());
        let is_ready =
            |relay| Client::new(&format!("http://{}", self.layout.relay(relay).admin), None).is_ready();
        let gate = |node| self.layout.store(node, Service::StartupGate).to_string();
        while time::now() < limit && self.account.ready_after.is_none() {
            for relay in relays.extract_if(.., |relay| time::now() < limit && is_ready(*relay)) {
                self.account
                    .relays_ready_after
                    .insert(self.scenario.world.relay_name(relay), time::now() - began);
            }
            while stores
                .pop_if(|node| mailbox::store::inquire(&gate(*node)).is_ok_and(|it| it.serving))
                .is_some()
            {}
            self.account.ready_after = (relays.is_empty() && stores.is_empty()).then(|| time::now() - began);
            if let Some(death) = self.hosts.tend()?.first() {
                anyhow::bail!("while the fleet was starting, {death}");
            }
            self.meter.tend(&mut self.hosts);
            (0..25).try_for_each(|_| pause(self.stop, limit))?;
        }
        Ok(())
    }

    /// Places the calls, and imposes this host's share of the faults meanwhile.
    fn play(&mut self, load: &Load, zero: Instant) -> Result<Run> {
        let stop = self.stop;
        let outside = self.scenario.with_faults(|it| !matches!(it.action, scenario::Action::Callers { .. }));
        let mut faults = Faults::new(&outside, zero);
        let (deaths, run) = std::thread::scope(|scope| {
            let callers = scope.spawn(|| load.run(stop));
            let deaths = self.impose(&mut faults, zero, || callers.is_finished()).inspect_err(|_| stop.ask());
            (deaths, callers.join().expect("the load generator does not panic"))
        });
        let (deaths, mut run) = (deaths?, run?);
        run.modelled.extend(deaths.iter().map(|death| format!("Though no fault asked it to, {death}.")));
        if self.layout.is_first() {
            run.faults.extend(faults.records(|fault| self.bottlenecks.fell_to.get(&fault).copied()));
        }
        Ok(run)
    }

    /// Tells of each process that ended although no fault asked it to.
    fn impose(
        &mut self,
        faults: &mut Faults,
        zero: Instant,
        is_over: impl Fn() -> bool,
    ) -> Result<Vec<String>> {
        let (mut firewall, mut deaths) = (Firewall::default(), Vec::new());
        let no_calls = Workload::new(self.scenario, zero);
        while !is_over() {
            pause(self.stop, faults.deadline())?;
            let now = time::now();
            while faults.deadline() <= now {
                for action in faults.step(now, &mut Nobody, &no_calls)? {
                    match action {
                        Action::Relay(relay, act) if self.layout.has_relay(relay) => {
                            self.hosts.relay(relay).act(now - zero, act)
                        }
                        Action::Network(change) => {
                            firewall.apply(&change, &self.scenario.world, self.layout)?;
                            self.bottlenecks.apply(&change, &self.scenario.world, self.layout)?
                        }
                        Action::Command(change) if self.layout.is_first() => {
                            self.operator.begin(now - zero, change, self.options)?
                        }
                        _ => {}
                    }
                }
            }
            deaths.extend(self.hosts.tend()?);
            self.bottlenecks.tend(now);
            self.meter.tend(&mut self.hosts);
        }
        Ok(deaths)
    }

    /// Stops the programs, and hands the records to the first host, or judges them there.
    fn conclude(
        self,
        mut run: Run,
        index: usize,
        listener: Option<TcpListener>,
        proof: Secret,
    ) -> Result<Option<Report>> {
        let Self {
            hosts,
            operator,
            mut account,
            meter,
            warm_up,
            bottlenecks,
            layout,
            options: Options { dir, .. },
            stop,
            ..
        } = self;
        account.seconds = meter.finish();
        account.relays = hosts.relays.values().map(|host| host.name.clone()).collect();
        account.uptake = Uptake::read(hosts.relays.values().map(|host| host.log()));
        // Other hosts' parties may still be collecting their messages through these relays.
        while time::now() < run.zero + run.scenario.duration + emulation::COLLECTION {
            pause(stop, Instant::NEVER)?;
        }
        fs::write(dir.join(LANES_FILE), lanes_table(&hosts, run.zero))?;
        drop((hosts, bottlenecks));
        if account.ready_after.is_none() {
            run.invalid.push(format!("the relays and stores of host {index} were not all ready by time 0"));
        }
        let Some(listener) = listener else {
            check::save(dir, &run, &[])?;
            fs::write(dir.join(Account::FILE), serde_json::to_vec(&account)?)?;
            let records = fs::read_dir(dir.join("records"))?.flatten();
            let mut files: Vec<_> = records.map(|it| Path::new("records").join(it.file_name())).collect();
            files.extend([Account::FILE, RELAYS_FILE].map(PathBuf::from));
            collect::hand_in(layout.collector(), proof, index, dir, &files)
                .context("handing in the records")?;
            return Ok(None);
        };

        let (others, count) = (dir.join("others"), layout.addresses().len());
        if others.exists() {
            fs::remove_dir_all(&others)?;
        }
        let arrived = collect::gather(&listener, proof, count, &others, stop)?;
        let missing = (1..count).filter(|index| !arrived.contains(index));
        run.invalid.extend(missing.map(|index| format!("host {index} did not hand in its records")));
        let (mut folders, mut accounts) = (vec![dir.clone()], vec![(0, account)]);
        let mut relays = fs::read_to_string(dir.join(RELAYS_FILE))?;
        for index in arrived {
            let folder = others.join(index.to_string());
            accounts.push((index, serde_json::from_slice(&fs::read(folder.join(Account::FILE))?)?));
            relays.extend(fs::read_to_string(folder.join(RELAYS_FILE))?.split_inclusive('\n').skip(1));
            folders.push(folder);
        }
        fs::write(dir.join(RELAYS_FILE), relays)?;
        account::sum_up(&accounts, &mut run, dir)?;
        let uptake = Uptake(accounts.iter().flat_map(|(_, it)| it.uptake.0.clone()).collect());
        account::write_steps(&accounts, warm_up, &operator.finish(&uptake, &mut run), dir)?;
        check::save(dir, &run, &[])?;
        let report = check::read(&folders)?;
        report.write(dir)?;
        Ok(Some(report))
    }
}

/// Sleeps for a round, or `until` then if that is sooner.
fn pause(stop: &Stop, until: Instant) -> Result<()> {
    time::sleep_until(until.min(time::now() + ROUND));
    ensure!(!stop.is_asked(), "interrupted, so there is no report");
    Ok(())
}
