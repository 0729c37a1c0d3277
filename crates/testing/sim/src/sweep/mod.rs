//! The sweep: a search for broken promises in many small random scenarios.

mod audit;
mod homes;
mod invent;
mod lanes;
mod last_miles;
mod realistic;
mod severed;
mod summary;
mod trial;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Mutex;

use audit::Audit;
use relay::Policy;
use scenario::file::File;
use scenario::{Atlas, Client, Scenario, Transport};
pub use summary::Summary;
pub(crate) use summary::counts;
pub use trial::{Hit, Trial, Usable};

use crate::simulation::Simulation;
use crate::{Costs, Sample};

/// Which scenarios a sweep draws.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Worlds {
    /// The first sweep: even meshes, queues of 100 ms and punctual hosts.
    Basic,
    /// The second: also other queues, stalls, shared risks, gigabit links, dead flows, small MTUs and uneven shapes.
    /// One in four has last miles.
    Realistic,
    /// The second sweep's scenarios again, all with callers on Wi-Fi, mobile networks and narrow uplinks.
    LastMiles,
    /// The same again, with a stock WebRTC client for every party, and last miles in every other world.
    WebRtc,
    /// The same by TURN. In one world of three it is over TCP.
    Turn,
}

impl Worlds {
    /// The scenario for `seed`, among the cities of `atlas`, and the name of its shape. It takes a second or so to run.
    pub fn invent(self, seed: u64, atlas: &Atlas) -> (File, &'static str) {
        match self {
            Self::Basic => (invent::basic(seed, atlas), "mesh"),
            Self::Realistic | Self::LastMiles | Self::WebRtc | Self::Turn => {
                let (mut file, shape) = realistic::realistic(seed, atlas);
                let one_in = match self {
                    Self::LastMiles => 1,
                    Self::WebRtc | Self::Turn => 2,
                    _ => 4,
                };
                if seed % one_in == one_in - 1 {
                    last_miles::add(&mut file);
                }
                for group in &mut file.calls {
                    (group.client, group.transport) = match self {
                        Self::WebRtc => (Some(Client::Webrtc), None),
                        Self::Turn => (Some(Client::Turn), (seed % 3 == 2).then_some(Transport::Tcp)),
                        _ => (None, None),
                    };
                }
                (file, shape.name())
            }
        }
    }
}

/// The same scenario with relays of different sizes.
pub fn with_mixed_lanes((mut file, shape): (File, &'static str), atlas: &Atlas) -> (File, &'static str) {
    let sites = sites(&file, atlas);
    lanes::mix(&mut file, &sites);
    (file, shape)
}

/// The same scenario with more calls, whose two parties are at one site.
pub fn with_local_calls((mut file, shape): (File, &'static str)) -> (File, &'static str) {
    homes::add_local_calls(&mut file);
    (file, shape)
}

/// The same scenario with more calls, of which one party is given the wrong home.
pub fn with_misplaced_callers(
    (mut file, shape): (File, &'static str),
    atlas: &Atlas,
) -> (File, &'static str) {
    let sites = sites(&file, atlas);
    homes::add_misplaced_callers(&mut file, &sites);
    (file, shape)
}

/// The same scenario with other faults: relays lose other relays, while their callers still reach them.
pub fn with_severed_relays((mut file, shape): (File, &'static str)) -> (File, &'static str) {
    severed::sever(&mut file);
    (file, shape)
}

fn sites(file: &File, atlas: &Atlas) -> Vec<String> {
    parse(file, atlas).world.sites.into_iter().map(|site| site.city.name).collect()
}

fn parse(file: &File, atlas: &Atlas) -> Scenario {
    Scenario::parse(&file.to_string(), Path::new("sweep"), atlas).expect("it is invented to be valid")
}

/// Tries the scenario that `invent` makes of each seed, and hands over each trial as it ends.
pub fn sweep(
    invent: impl Fn(u64) -> (File, &'static str) + Sync,
    seeds: Range<u64>,
    atlas: &Atlas,
    policy: Policy,
    threads: usize,
    tell: impl FnMut(Trial) + Send,
) {
    let tell = Mutex::new(tell);
    on_threads(seeds, threads, |seed| {
        let (file, shape) = invent(seed);
        let mut trial = trial(&parse(&file, atlas), policy);
        trial.traits.insert(0, shape);
        tell.lock().expect("the sweep's owner panicked")(trial);
    });
}

/// Has so many `threads` each take the next job, until none is left.
pub fn on_threads<T>(jobs: impl Iterator<Item = T> + Send, threads: usize, work: impl Fn(T) + Sync) {
    let jobs = Mutex::new(jobs);
    let next = || jobs.lock().expect("taking a job does not panic").next();
    let worker = || std::iter::from_fn(next).for_each(&work);
    std::thread::scope(|scope| (0..threads.max(1)).for_each(|_| drop(scope.spawn(worker))));
}

/// Runs one scenario on this thread, and checks the four promises and the ledgers.
pub fn trial(scenario: &Scenario, policy: Policy) -> Trial {
    catch_unwind(AssertUnwindSafe(|| examine(scenario, policy))).unwrap_or_else(|panic| {
        let message =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        let failures = vec![format!("panic: {}", message.unwrap_or("no message"))];
        Trial { seed: scenario.seed, failures, ..Trial::default() }
    })
}

fn examine(scenario: &Scenario, policy: Policy) -> Trial {
    let mut nobody = ();
    let mut simulation =
        Simulation::start(scenario, Sample::of(scenario, None), Costs::default(), policy, 1, &mut nobody);
    // Later, a run becomes invalid only when a random fault finds no target, which is no fault of the relays.
    let mut failures = simulation.run.invalid.clone();
    let mut audit = Audit::new(scenario);
    while simulation.step() {
        audit.check_capacity(&mut simulation);
    }
    let (run, recordings) = simulation.records();
    audit.check_return(&mut simulation);

    let report = check::judge(&run, &recordings);
    failures.extend(report.broken.iter().cloned().chain(audit.findings));
    Trial::of(&run, &report, failures)
}
