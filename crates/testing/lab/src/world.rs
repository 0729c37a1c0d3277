//! A scenario's world, brought up: its network, its processes, and the keys that let callers in.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use daemon::admin::Client;
use emulation::{Fleet, StoreNode};
use net::open_more_files;
use scenario::{CELL_NODES, Scenario};
use wire::{Credential, RelayId, SiteId, Span, VideoRate};

use crate::addresses::{Addresses, MAX_LANES, MAX_SITES, Service, floating_ip};
use crate::cores::{Cores, confine, usable_cores};
use crate::hosts::{Deployment, Hosts};
use crate::net::{Network, Switch, Tunnels};
use crate::sizing::Sizing;
use crate::threads::{Stop, Threads, be_punctual};
use crate::{Options, Store, time};

/// A world is ready in a few seconds, unless hundreds of relays share a few cores.
const START_LIMIT: Span = Span::from_secs(90);

/// Longer than anyone keeps a lab up. An edge whose clock has jumped by more refuses new calls.
const CREDENTIAL_LIFETIME: Span = Span::from_secs(30 * 24 * 3_600);

/// The parts of a world that any thread may use.
pub struct World {
    /// With one entry in `stores` for each store node that really runs.
    pub scenario: Scenario,
    pub options: Options,
    pub cores: Cores,
    pub sizing: Sizing,
    pub fleet: Fleet,
    pub network: Arc<Network>,
}

/// The parts that run. Dropping them stops everything.
pub struct Machinery {
    pub hosts: Hosts,
    /// The time from the start of the first program until all were ready.
    pub ready_after: Span,
    _tunnels: Tunnels,
    pub switches: Threads,
    _folder_lock: File,
}

impl World {
    /// Starts the world, and returns once calls can be placed in it.
    ///
    /// `tidy` is given the folder as soon as no other lab can be using it.
    pub fn start(
        scenario: &Scenario,
        options: &Options,
        stop: &Stop,
        tidy: impl FnOnce(&Path) -> io::Result<()>,
    ) -> Result<(Arc<Self>, Machinery)> {
        let (options, _folder_lock) = claim_folder(options)?;
        tidy(&options.dir).with_context(|| format!("clearing {}", options.dir.display()))?;
        open_more_files()?;
        let world = Self::plan(scenario, options)?;
        let (scenario, network) = (&world.scenario, &world.network);

        crate::memory::break_in(world.sizing.memory);
        confine(&world.cores.shared).context("keeping the lab off the pinned relays' cores")?;

        let mut switches = Threads::new();
        for lane in (0..world.sizing.lanes).flat_map(|lane| vec![lane; world.sizing.switches_per_lane]) {
            let switch = Switch::bind(network.clone(), lane, world.sizing.shared_addresses)
                .context("opening the emulator's socket")?;
            switches.spawn("switch", |stop| {
                be_punctual();
                switch.run(stop);
            })?;
        }
        if network.addresses.has_own_ports() {
            let router = Switch::router(network.clone()).context("opening the emulator's socket")?;
            switches.spawn("router", |stop| {
                be_punctual();
                router.run(stop);
            })?;
        }
        let _tunnels = Tunnels::open(network).context("opening the emulator's ports for the stores")?;
        let (fleet, places, options) = (&world.fleet, &network.addresses, &world.options);
        let cores = &world.cores;
        let began = time::now();
        let mut hosts = Hosts::start(&Deployment { scenario, fleet, places, options, cores })?;
        world.await_readiness(&mut hosts, stop)?;
        Ok((
            Arc::new(world),
            Machinery { hosts, ready_after: time::now() - began, _tunnels, switches, _folder_lock },
        ))
    }

    /// The credentials of parties A and B. They name the addresses that relays advertise.
    pub fn mint(&self, call: &str, video: VideoRate, homes: [SiteId; 2]) -> [Credential; 2] {
        self.fleet.mint(call, video, homes, Self::validity())
    }

    /// The present time, and the expiry time of a credential that is minted now, in seconds since 1970.
    pub fn validity() -> [u64; 2] {
        [time::wall(), time::wall() + CREDENTIAL_LIFETIME].map(|at| Duration::from(at).as_secs())
    }

    pub fn admin(&self, relay: RelayId) -> Client {
        Client::new(&self.network.addresses.admin_url(relay), None)
    }

    /// What a store node says of itself, if it answers.
    pub fn store_status(&self, node: StoreNode) -> Option<mailbox::store::StoreStatus> {
        mailbox::store::inquire(&self.network.addresses.store(node, Service::StartupGate).to_string()).ok()
    }

    fn plan(scenario: &Scenario, mut options: Options) -> Result<Self> {
        if scenario.plain {
            // No store nodes are started, since nothing sends control messages.
            options.store = Store::Redb;
        }
        let mut scenario = scenario.clone();
        let cores = Cores::share_out(&scenario.world, &options.pinned, &usable_cores()?)?;
        let mut sizing = match cores.pinned.is_empty() {
            // This heeds a container's quota too.
            true => Sizing::of(&scenario, std::thread::available_parallelism().map_or(1, usize::from)),
            false => Sizing::beside_pinned_relays(&scenario, cores.shared.len()),
        };
        sizing.shared_addresses = options.shared_addresses.unwrap_or(sizing.shared_addresses);
        ensure!(sizing.lanes <= MAX_LANES, "the lab has room for {MAX_LANES} lanes: lower world.lanes");
        ensure!(
            scenario.world.sites.len() <= MAX_SITES,
            "the lab has room for {MAX_SITES} sites: list fewer"
        );
        for sites in &mut scenario.world.stores {
            *sites = sites.iter().copied().cycle().take(CELL_NODES).collect();
        }

        // With no overlay there is no heir.
        let floating = if scenario.plain { 0 } else { scenario.world.floating_addresses };
        let floaters = scenario.world.relays().filter(|_| floating > 0);
        let addresses = Addresses::claim()?.with_own_ports(floaters, sizing.lanes)?;
        let root = daemon::secrets::random();
        let lanes = |relay| scenario.world.lanes(relay).unwrap_or(sizing.lanes);
        let mut usual_holders = Vec::new();
        let mut fleet = Fleet::new(&scenario, root, lanes, |relay| addresses.advertised(relay, 0))
            .with_floating(floating, |relay, _| {
                usual_holders.push(relay);
                floating_ip(usual_holders.len() - 1).expect("the blocks of ports run out first").into()
            });
        fleet.turn_port = addresses.turn_port();
        if options.store == Store::Redb {
            // It has the proxies of a cell, and only the first of its nodes.
            scenario.world.stores.iter_mut().chain(&mut fleet.cells).for_each(|sites| sites.truncate(1));
        }
        let network = Arc::new(Network::new(&scenario, addresses, &usual_holders));
        Ok(Self { scenario, options, cores, sizing, fleet, network })
    }

    fn is_ready(&self, relay: RelayId, hosts: &Hosts) -> bool {
        // A forwarder has no admin port, and prints one line once it listens.
        let has_printed =
            || fs::read_to_string(hosts.relays[&relay].log()).is_ok_and(|log| log.contains("forwarding"));
        let has_heirs = || {
            let Ok(report) = self.admin(relay).status() else { return false };
            let is_alone = self.fleet.directory.floating_from(relay).iter().all(|it| it.relays.len() == 1);
            report
                .floating
                .addresses
                .iter()
                .all(|it| !it.is_own || it.is_held() && (it.heir.is_some() || is_alone))
        };
        match self.scenario.plain {
            true => has_printed(),
            false => self.admin(relay).is_ready() && (!self.network.addresses.has_own_ports() || has_heirs()),
        }
    }

    fn await_readiness(&self, hosts: &mut Hosts, stop: &Stop) -> Result<()> {
        let limit = time::now() + START_LIMIT;
        let mut relays: Vec<_> = hosts.relays.keys().copied().collect();
        // A file store answers as soon as it runs.
        let is_etcd = self.options.store == Store::Etcd;
        let mut stores: Vec<_> = hosts.stores.keys().copied().filter(|_| is_etcd).collect();
        loop {
            while relays.pop_if(|relay| self.is_ready(*relay, hosts)).is_some() {}
            while stores.pop_if(|node| self.store_status(*node).is_some_and(|is| is.serving)).is_some() {}
            let laggard = relays.last().map(|relay| &hosts.relays[relay]);
            let Some(laggard) = laggard.or(stores.last().map(|node| &hosts.stores[node])) else {
                return Ok(());
            };
            let (name, log) = (&laggard.name, laggard.log().display());
            ensure!(
                time::now() < limit,
                "{name} did not become ready; see {log}. Timing of the emulated network: {}",
                self.network.switches_pace.lock()
            );
            ensure!(!stop.is_asked(), "interrupted");
            if let Some(surprise) = hosts.tend()?.first() {
                bail!("while the world was starting, {surprise}");
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    }
}

/// Makes the lab's folder and locks it. The options come back with paths that hold in any working folder.
pub fn claim_folder(options: &Options) -> Result<(Options, File)> {
    let dir = std::path::absolute(&options.dir)?;
    let made = ["hosts", "logs"].iter().try_for_each(|part| fs::create_dir_all(dir.join(part)));
    made.with_context(|| format!("{} can't be made; name a folder that you may write to", dir.display()))?;
    let lock = File::open(dir.join("hosts"))?;
    ensure!(
        lock.try_lock().is_ok(),
        "another lab is running in {}: stop it, or use another folder",
        dir.display()
    );
    let program = std::path::absolute(&options.program)?;
    let relays = options.relays.as_ref().map(|path| {
        path.canonicalize().with_context(|| format!("finding the relays' program {}", path.display()))
    });
    Ok((Options { dir, program, relays: relays.transpose()?, ..options.clone() }, lock))
}
