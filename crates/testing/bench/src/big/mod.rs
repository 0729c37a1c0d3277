//! Kills a real relay that carries tens of thousands of calls, on one machine, and judges every packet.
//!
//! ```text
//!  edge      parties ── 10 ms, in shared memory ── victim, siblings ══ far sites
//!  transit   parties, edge ══ 35 ms ══ victim, sibling ══ 35 ms ══ edge, parties
//!                                             ╚══ far sites
//! ```
//!
//! The victim and its siblings are processes. So is one more relay, which has the mailbox and votes on the directory.
//! The relays of the other sites are the shipped state machine, inside this process.
//!
//! - `world`: the directory and the processes
//! - `crowd`: the calls of one thread, which stand on the `edge` or the `transit` kind of ground
//! - `rings`: last miles in shared memory
//! - `hosted`: a relay inside this process, and its `links`. It is one of the two `ends` of the calls in transit, or one
//!   of the `far_sites`
//! - `delay`: the lines between those threads
//! - `herd`: a link that is halved under calls in transit
//! - `machine`: whether the rig kept up
//! - `findings`: the figures and the verdict, and `phases`: where the time went, from the lanes' `timesheet`s
//!
//! `docs/test/performance.md` says what it leaves out.

mod crowd;
mod delay;
mod edge;
mod ends;
mod far_sites;
mod findings;
mod herd;
mod hosted;
mod links;
mod machine;
mod party;
mod phases;
mod rings;
mod timesheet;
mod transit;
mod world;

use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread::{Builder, Scope, ScopedJoinHandle};

use anyhow::{Result, anyhow, ensure};
use nix::sys::signal::Signal;
use wire::{Instant, Lane, Span};

use self::crowd::{Crowd, Harvest};
pub use self::findings::{Findings, Verdict};
use self::machine::Usage;
pub use self::rings::run_relay;
use self::world::World;
use crate::{now, sleep_until};

/// The time after the fault in which the machine's idle cores are counted, and the steps of that.
const BURST: (u64, Span) = (10, Span::from_millis(100));

/// One thread runs the links of so many lanes of an edge.
const LINKS_ON_A_THREAD: usize = 4;

/// The sites that every run needs: the victim's, the mailbox's, and two for edges.
pub const FEWEST_SITES: u8 = 4;

/// What the victim does for the calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victim {
    /// It is the edge of both parties of each, in a site of so many relays.
    Edge(u8),
    /// It forwards them between two other sites, and has one sibling.
    Transit,
}

impl Victim {
    /// The delay of the longest path between two parties.
    fn path(self) -> Span {
        Span::from(rings::LAST_MILE) * 2 + if self == Self::Transit { transit::LINK * 2 } else { Span::ZERO }
    }

    /// The least time in which every party could be heard again, if relays took no time and nothing were sent twice.
    ///
    /// The death shows when the next packet, 20 ms later at most, is not answered. An edge's sibling sees that at once,
    /// and its bid goes down the last mile. The party's next packet then comes up it, and goes down the other's.
    /// In transit the news crosses one link, and a packet that is replayed then crosses both, and a last mile.
    fn limit(self) -> Span {
        let (packet, last_mile) = (Span::from_millis(20), Span::from(rings::LAST_MILE));
        match self {
            Self::Edge(_) => packet * 2 + last_mile * 3,
            Self::Transit => transit::LINK * 3 + last_mile,
        }
    }
}

/// What happens once the calls are up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The victim gets SIGKILL.
    Kill,
    /// It is stopped for 100 ms, which its siblings can't tell from its death.
    Stall,
    /// One of its links in transit is narrowed to half of its load, and there are two ways round.
    HalvedLink,
    /// Nothing, as a control.
    None,
}

/// One run.
#[derive(Clone, Debug)]
pub struct Setting {
    /// The `meshline` whose relays are run.
    pub program: PathBuf,
    /// Its relay that fails.
    pub victim: Victim,
    /// How it fails.
    pub fault: Fault,
    /// The victim's lanes.
    pub lanes: u8,
    /// The calls between lean parties: WebRTC clients at an edge, and embedded ones in transit.
    pub calls: usize,
    /// The calls on top of those between the library's callers, who also send control messages.
    pub library_calls: usize,
    /// The share of each kind that has video.
    pub video: f64,
    /// Whether the relays refuse calls for lack of processor time, as they do by default.
    pub refuses_calls: bool,
    /// How many sites share link state: at least [`FEWEST_SITES`].
    pub sites: u8,
    /// The threads that run the parties. In transit each edge has as many lanes.
    pub threads: u8,
    /// The time over which the calls join, and for which they then talk before the fault, and after it.
    pub spans: [Span; 3],
    /// A folder in which to keep the relays' logs.
    pub logs: Option<PathBuf>,
}

impl Setting {
    /// A sibling has no calls of its own. So it gets only about as many lanes as a full one has cores to spare: 56% of
    /// them in a site of two, and 34% in one of four.
    pub fn sibling_lanes(&self) -> u8 {
        (u32::from(self.lanes) * 6 / (5 * u32::from(self.relays()))).max(1) as u8
    }

    fn relays(&self) -> u8 {
        if let Victim::Edge(relays) = self.victim { relays } else { 2 }
    }

    fn all_calls(&self) -> usize {
        self.calls + self.library_calls
    }
}

/// What the run's threads know of its progress.
#[derive(Default)]
struct Progress {
    /// When the calls begin to join.
    start: OnceLock<Instant>,
    /// How many are up.
    up: AtomicUsize,
    /// When no more may join, when the fault comes, and when the parties fall silent.
    times: OnceLock<[Instant; 3]>,
    is_over: AtomicBool,
}

impl Progress {
    fn is_talking(&self) -> bool {
        !self.is_over.load(Relaxed) && self.times.get().is_none_or(|&[.., end]| now() < end)
    }
}

/// Ends the run's threads when it is dropped, whether or not the run has failed.
struct Ending<'a>(&'a Progress);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.is_over.store(true, Relaxed);
    }
}

/// What the machine and the victim's site did about the time of the fault.
struct Measures {
    /// In the last two seconds before it, and in each step of the burst.
    before: Usage,
    burst: Vec<Usage>,
    /// The victim's share of the packets that its site forwarded in those two seconds.
    victims_share: f64,
    /// When the fault came, and what each lane of the siblings and of the edges did from then on.
    fault: Instant,
    lanes: Vec<Vec<timesheet::Entry>>,
    edge_lanes: Vec<Vec<timesheet::Entry>>,
    /// See [`herd::Herd::load`].
    link_load: Vec<[f64; 2]>,
}

/// Makes one run.
pub fn run(setting: &Setting) -> Result<Findings> {
    ensure!(setting.sites >= FEWEST_SITES && setting.relays() > 1, "it takes four sites, and a sibling");
    ensure!(
        setting.fault != Fault::HalvedLink
            || setting.victim == Victim::Transit && setting.sites > FEWEST_SITES,
        "a herd takes calls in transit, and five sites"
    );
    let (world, progress) = (&World::new(setting)?, &Progress::default());
    // Threads inherit their cores, and the caller keeps its own.
    std::thread::scope(|scope| {
        let run = || {
            lab::confine(world.rig_cores())?;
            run_in(world, progress)
        };
        join(spawn(scope, "director", run)?)?
    })
    .map(|(harvest, measures, host)| Findings::new(setting, harvest, measures, host, world.longest_stalls()))
}

fn run_in(world: &World, progress: &Progress) -> Result<(Harvest, Measures, machine::Interference)> {
    let setting = world.setting;
    std::thread::scope(|scope| {
        let ending = Ending(progress);
        for sites in far_sites::host(world)? {
            spawn(scope, "far-sites", move || sites.run(progress))?;
        }
        let crowd = |thread| Crowd::new(setting, thread, progress);
        let (mut crowds, mut others) = (Vec::new(), Vec::new());
        if setting.victim == Victim::Transit {
            let mut start = |side| start_edge(scope, world, side, progress, &mut others);
            let both = start(0)?.into_iter().zip(start(1)?);
            for (thread, (west, east)) in Lane::all(setting.threads).zip(both) {
                let (crowd, ground) = (crowd(thread), transit::BehindEdges::new(world, thread, [west, east]));
                crowds.push(spawn(scope, "crowd", move || crowd.run(ground))?);
            }
        } else {
            for thread in Lane::all(setting.threads) {
                let (crowd, ground) = (crowd(thread), edge::AtEdge::new(world, thread));
                crowds.push(spawn(scope, "crowd", move || crowd.run(ground))?);
            }
        }
        let mut relays = world.start()?;
        let watch = spawn(scope, "watch", || machine::watch(&world.cores, progress))?;
        let mut measures = direct(world, &mut relays, progress)?;
        let gather = |all: Harvest, it| join(it).map(|it| all.merge(it));
        let harvest = crowds.into_iter().try_fold(Harvest::default(), gather)?;
        drop(ending);
        let harvest = others.into_iter().try_fold(harvest, gather)?;
        let host = join(watch)??;
        relays.check_survivors()?;
        measures.lanes = timesheet::read_all(&world.sibling_sheets, measures.fault)?;
        measures.edge_lanes = timesheet::read_all(&world.edge_sheets, measures.fault)?;
        Ok((harvest, measures, host))
    })
}

/// Starts the lanes and the links of the edge at one `side`, and adds them to the `threads`. Returns the way to each lane.
fn start_edge<'scope>(
    scope: &'scope Scope<'scope, '_>,
    world: &'scope World,
    side: usize,
    progress: &'scope Progress,
    threads: &mut Vec<ScopedJoinHandle<'scope, Harvest>>,
) -> Result<Vec<ends::Ways>> {
    let (lanes, mut links, ways): (Vec<_>, Vec<_>, _) = ends::host(world, side)?.into_iter().collect();
    for lane in lanes {
        threads.push(spawn(scope, "edge", move || lane.run(progress))?);
    }
    while !links.is_empty() {
        let own = links.split_off(links.len().saturating_sub(LINKS_ON_A_THREAD));
        threads.push(spawn(scope, "links", move || links::run(own, progress))?);
    }
    Ok(ways)
}

/// Lets the calls join, and brings the fault about.
fn direct(world: &World, relays: &mut world::Relays, progress: &Progress) -> Result<Measures> {
    let (setting, start) = (world.setting, *progress.start.get_or_init(now));
    let [ramp, before, after] = setting.spans;
    // A call that is refused is placed again, as an app would, for as long as the ramp again and a little more.
    while progress.up.load(Relaxed) < setting.all_calls() && now() < start + ramp * 2 + Span::from_secs(10) {
        sleep_until(now() + BURST.1);
    }
    let [_, fault, _] = *progress.times.get_or_init(|| [now(), now() + before, now() + before + after]);
    if setting.victim == Victim::Transit && setting.fault != Fault::HalvedLink {
        // A relay that has just started is a last resort for five seconds. So the victim keeps all the calls.
        sleep_until(fault - Span::from_millis(3_500));
        world.start_siblings(relays)?;
    }
    sleep_until(fault - Span::from_millis(2_200));
    world.pin_siblings(relays)?;
    let (forwarded, first) = (world.forwarded()?, machine::read(world, relays)?);
    let on_link = || world.bottlenecks.each_ref().map(|it| it.totals());
    let (counted_from, offered) = (now(), on_link());
    sleep_until(fault - Span::from_millis(200));
    let forwarded: Vec<_> =
        world.forwarded()?.iter().zip(forwarded).map(|(end, start)| end - start).collect();
    let victims_share = forwarded[0] as f64 / forwarded.iter().sum::<u64>().max(1) as f64;
    sleep_until(fault);
    let mut readings = vec![machine::read(world, relays)?];
    let (counted, mut last) = (now() - counted_from, on_link());
    let rates = [0, 1].map(|way| (last[way][0] - offered[way][0]) * herd::STEP.0 / counted.0.max(1));
    match setting.fault {
        Fault::HalvedLink => world.bottlenecks.iter().zip(rates).for_each(|(it, rate)| it.limit(rate / 2)),
        Fault::Kill => relays.site[0].kill()?,
        Fault::Stall => relays.site[0].signal(Signal::SIGSTOP)?,
        Fault::None => {}
    }
    for step in 1..=BURST.0 {
        sleep_until(fault + BURST.1 * step);
        if (setting.fault, step) == (Fault::Stall, 1) {
            relays.site[0].signal(Signal::SIGCONT)?;
        }
        readings.push(machine::read(world, relays)?);
    }
    let mut link_load = Vec::new();
    for step in (1..=after.0 / herd::STEP.0).take_while(|_| setting.fault == Fault::HalvedLink) {
        sleep_until(fault + herd::STEP * step);
        let before = std::mem::replace(&mut last, on_link());
        let bytes = |nth: usize| (0..2).map(|way| last[way][nth] - before[way][nth]).sum::<u64>();
        link_load.push([0, 1].map(|nth| bytes(nth) as f64 / (rates[0] + rates[1]).max(1) as f64));
    }
    let burst = readings.windows(2).map(|it| it[1].since(&it[0])).collect();
    Ok(Measures {
        before: readings[0].since(&first),
        burst,
        victims_share,
        fault,
        lanes: Vec::new(),
        edge_lanes: Vec::new(),
        link_load,
    })
}

fn spawn<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    work: impl FnOnce() -> T + Send + 'scope,
) -> Result<ScopedJoinHandle<'scope, T>> {
    Ok(Builder::new().name(name.into()).spawn_scoped(scope, work)?)
}

fn join<T>(thread: ScopedJoinHandle<T>) -> Result<T> {
    thread.join().map_err(|_| anyhow!("a thread of the rig panicked"))
}
