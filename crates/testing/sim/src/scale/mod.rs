//! Control-plane overhead and convergence time, as a world grows.
//!
//! There are no calls, which is the hard case: every trunk must be probed, and only a probe can find a cut.

mod figure;

use std::fmt::Write as _;
use std::path::Path;

use check::Network;
use emulation::{Action, Change, Harm};
pub use figure::{plot, table};
use rayon::prelude::*;
use relay::Policy;
use scenario::{Atlas, LinkHarm, Scenario};
use serde::{Deserialize, Serialize};
use wire::{Instant, Purpose, SiteId, Span};

use crate::simulation::Simulation;
use crate::world::World;
use crate::{Costs, Sample};

/// After the relays are ready, the last traces of the cold start take this long to go.
const SETTLING: Span = Span::from_secs(8);

/// Costs are measured over this long, in which each site of a large, quiet world issues two LSAs.
const WATCHING: Span = Span::from_secs(7);

/// How often relays are polled for their link state, and the timeout for convergence.
const POLL: Span = Span::from_millis(100);
const PATIENCE: Span = Span::from_secs(40);

/// The size of a world.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Size {
    /// So many of the heaviest sites.
    pub sites: usize,
    /// With so many relays each.
    pub relays_per_site: u8,
}

impl Size {
    /// In all.
    pub fn relays(self) -> usize {
        self.sites * usize::from(self.relays_per_site)
    }
}

/// What was measured of one world. Times are until the very last relay knows; `None` is never.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Measures {
    /// The world.
    pub size: Size,
    /// Datagrams a second from the mean relay that only measure, answers included.
    pub probe_pps: f64,
    /// Those that carry or acknowledge link state.
    pub link_state_pps: f64,
    /// All that crossed the fullest link.
    pub fullest_link_kbps: f64,
    /// From switching on until every relay is ready.
    pub cold_start_s: Option<f64>,
    /// From cutting the link between the two heaviest sites.
    pub cut_s: Option<f64>,
    /// From cutting off the heaviest site's continent.
    pub partition_s: Option<f64>,
    /// From undoing that, until every link is known to work.
    pub healing_s: Option<f64>,
    /// The process's resident memory over the number of relays, with the simulator's own.
    pub memory_kib: Option<f64>,
}

/// Starts an idle world of this `size`, measures its overhead, and injects faults.
pub fn measure(
    atlas: &Atlas,
    size: Size,
    link_mbps: f64,
    policy: Policy,
    threads: usize,
) -> Result<Measures, scenario::Error> {
    let (scenario, mut nobody) = (scenario(atlas, size, link_mbps)?, ());
    let sample = Sample::of(&scenario, None);
    let mut simulation = Simulation::start(&scenario, sample, Costs::MEASURED, policy, threads, &mut nobody);
    let cold_start = simulation.run.invalid.is_empty().then(|| Span(simulation.world.now().0));
    simulation.run_until(simulation.world.now() + SETTLING);

    let before = counters(&mut simulation.world);
    simulation.run_until(simulation.world.now() + WATCHING);
    let after = counters(&mut simulation.world);
    let per_relay = |purpose| {
        let count = after.totals.datagrams(purpose) - before.totals.datagrams(purpose);
        count as f64 / seconds(WATCHING) / size.relays() as f64
    };
    let carried = after.links.iter().map(|(link, meter)| meter.bytes() - before.links[link].bytes());
    let memory_kib = resident_kib().map(|kib| kib / size.relays() as f64);

    let world = &scenario.world;
    let continent = |site| &world.site(site).city.continent;
    let (near, far): (Vec<_>, Vec<_>) =
        world.ids().partition(|&site| continent(site) == continent(SiteId(0)));
    let crossing = 2 * near.len() * far.len();
    let mut learns = |change, down| time_to_learn(&mut simulation, change, down).map(seconds);
    let cut = Harm::Link([SiteId(0), SiteId(1)], LinkHarm::Cut { one_way: false });
    let cut_s = learns(Change::Begin(0, cut, Instant::NEVER), 2);
    learns(Change::Undo(0), 0);
    Ok(Measures {
        size,
        probe_pps: per_relay(Purpose::Probe),
        link_state_pps: per_relay(Purpose::LinkState),
        fullest_link_kbps: carried.max().unwrap_or(0) as f64 * 8e-3 / seconds(WATCHING),
        cold_start_s: cold_start.map(seconds),
        cut_s,
        partition_s: learns(Change::Begin(1, Harm::Partition([near, far]), Instant::NEVER), crossing),
        healing_s: learns(Change::Undo(1), 0),
        memory_kib,
    })
}

/// The planet's conditions, at the heaviest sites, heaviest first.
fn scenario(atlas: &Atlas, size: Size, link_mbps: f64) -> Result<Scenario, scenario::Error> {
    let mut cities: Vec<_> = atlas.cities.iter().collect();
    cities.sort_by(|a, b| b.weight.total_cmp(&a.weight));
    let mut sites = String::new();
    for city in cities.iter().take(size.sites) {
        write!(sites, "{:?},", city.name).expect("it writes to memory");
    }
    let text = format!(
        "duration_s = 600\n[world]\nsites = [{sites}]\nrelays_per_site = {}\nrelay_mbps = 25000\n\
         link_mbps = {link_mbps:?}\nloss_percent = 0.1\njitter_ms = 1\n",
        size.relays_per_site
    );
    Scenario::parse(&text, Path::new("scale"), atlas)
}

/// Makes a change, and waits until every relay sees exactly so many links as `down`.
fn time_to_learn(simulation: &mut Simulation, change: Change, down: usize) -> Option<Span> {
    let began = simulation.world.now();
    simulation.world.act(simulation.run.zero, &Action::Network(change));
    while simulation.world.now() < began + PATIENCE {
        simulation.run_until(simulation.world.now() + POLL);
        let relays: Vec<_> = simulation.world.running().map(|(_, relay, _)| relay).collect();
        if relays.into_par_iter().all(|relay| relay.links_down() == down) {
            return Some(simulation.world.now() - began);
        }
    }
    None
}

fn counters(world: &mut World) -> Network {
    let mut network = Network::default();
    world.sites().for_each(|site| site.net.report(&mut network));
    network
}

fn seconds(span: Span) -> f64 {
    span.as_millis_f64() / 1e3
}

fn resident_kib() -> Option<f64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?.split_whitespace().next()?.parse().ok()
}
