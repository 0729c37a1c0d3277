//! `meshline bench big`

use std::path::PathBuf;

use bench::big::{FEWEST_SITES, Fault, Setting, Verdict, Victim};
use clap::{ValueEnum, value_parser};
use wire::Span;

use crate::{Exit, Outcome};

#[derive(clap::Args)]
#[command(after_help = "\
The defaults want 32 quiet cores and 16 GB. On fewer, divide --calls, --lanes and --threads alike.
The exit status is 1 if a run missed its aim, and 2 if one was invalid.")]
pub struct Args {
    /// What the relay that is killed does for the calls
    role: Role,
    /// The relays at an edge's site
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(2..=8))]
    site: u8,
    /// The calls [default: 40,000 in transit; 22,222 at an edge, which gives it 40,000 WebRTC parties]
    #[arg(long, value_parser = value_parser!(u32).range(1..=200_000))]
    calls: Option<u32>,
    /// The percentage of them that are between the library's callers
    #[arg(long, default_value_t = 10.0, value_parser = percentage)]
    library: f64,
    /// The percentage of the calls that have video [default: 2.5, and 1 in transit]
    #[arg(long, value_parser = percentage)]
    video: Option<f64>,
    /// The relay's lanes. A sibling gets as many as a full one has cores to spare
    /// [default: 32 at an edge in a site of two, 23 in a larger one, and 10 in transit]
    #[arg(long, value_parser = value_parser!(u8).range(1..=64))]
    lanes: Option<u8>,
    /// The threads that run the parties, and in transit the lanes of each edge [default: 12]
    #[arg(long, value_parser = value_parser!(u8).range(1..=64))]
    threads: Option<u8>,
    /// The sites that share link state
    #[arg(long, default_value_t = 140, value_parser = value_parser!(u8).range(i64::from(FEWEST_SITES)..=240))]
    sites: u8,
    /// Seconds over which the calls join
    #[arg(long, default_value_t = 15, value_parser = value_parser!(u64).range(1..=240))]
    ramp: u64,
    /// Seconds for which they talk before the kill, and again after it. A herd is watched four times as long
    #[arg(long, default_value_t = 6, value_parser = value_parser!(u64).range(4..=240))]
    seconds: u64,
    /// Kill nothing, to see what the load alone does
    #[arg(long)]
    no_kill: bool,
    /// Stop the relay for 100 ms, and do not kill it
    #[arg(long, conflicts_with = "no_kill")]
    stall: bool,
    /// Admit calls whatever processor time they take, to try a load that this machine's relay would refuse
    #[arg(long)]
    admit_all: bool,
    /// Make so many runs
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    runs: u16,
    /// The program whose relays are run. For an edge it must have `bench big` itself [default: this one]
    #[arg(long)]
    program: Option<PathBuf>,
    /// Keep the relays' logs of the last run in this folder
    #[arg(long, value_name = "DIR")]
    logs: Option<PathBuf>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Role {
    /// It is the edge of WebRTC parties
    Edge,
    /// It forwards calls between two other sites
    Transit,
    /// The same, but it is not killed: one of its links is halved, and the calls have two ways round
    Herd,
}

/// The arguments with which a run starts its edges.
#[derive(clap::Args)]
pub struct EdgeArgs {
    #[arg(long)]
    config: PathBuf,
    #[arg(long)]
    rings: PathBuf,
    #[arg(long)]
    threads: u8,
}

/// The most calls that one thread's parties have addresses for, with room for those that are refused and placed again.
const MOST_CALLS_ON_A_THREAD: usize = 20_000;

impl Args {
    pub fn run(self) -> Outcome {
        // These lanes and threads about fill 32 cores in the burst.
        let (victim, calls, video, lanes, threads) = match self.role {
            Role::Edge => (Victim::Edge(self.site), 22_222, 2.5, if self.site == 2 { 32 } else { 23 }, 12),
            Role::Transit | Role::Herd => (Victim::Transit, 40_000, 1.0, 10, 12),
        };
        let is_herd = matches!(self.role, Role::Herd);
        if is_herd && (self.no_kill || self.stall) {
            return Err(anyhow::anyhow!("a herd's relay is neither killed nor stalled").into());
        }
        let calls = self.calls.unwrap_or(calls) as usize;
        let library_calls = (calls as f64 * self.library / 100.0).round() as usize;
        let setting = Setting {
            program: self.program.map_or_else(std::env::current_exe, Ok)?,
            victim,
            fault: match (self.no_kill, self.stall) {
                _ if is_herd => Fault::HalvedLink,
                (true, _) => Fault::None,
                (_, true) => Fault::Stall,
                _ => Fault::Kill,
            },
            lanes: self.lanes.unwrap_or(lanes),
            calls: calls - library_calls,
            library_calls,
            video: self.video.unwrap_or(video) / 100.0,
            refuses_calls: !self.admit_all,
            sites: self.sites,
            threads: self.threads.unwrap_or(threads),
            spans: [self.ramp, self.seconds, self.seconds * if is_herd { 4 } else { 1 }].map(Span::from_secs),
            logs: self.logs,
        };
        check(&setting, self.site)?;
        let mut verdicts = Vec::new();
        for _ in 0..self.runs {
            let findings = bench::big::run(&setting)?;
            println!("{findings}\n");
            verdicts.push(findings.verdict());
        }
        Ok(match verdicts.iter().any(|it| matches!(it, Verdict::Invalid(_))) {
            true => Exit::INVALID,
            false => Exit::passed(verdicts.iter().all(|it| *it == Verdict::Met)),
        })
    }
}

impl EdgeArgs {
    pub fn run(self) -> Outcome {
        bench::big::run_relay(&self.config, &self.rings, self.threads)?;
        Ok(Exit::OK)
    }
}

fn check(setting: &Setting, site: u8) -> anyhow::Result<()> {
    let threads = (setting.calls + setting.library_calls).div_ceil(MOST_CALLS_ON_A_THREAD);
    anyhow::ensure!(threads <= setting.threads.into(), "so many calls need at least --threads {threads}");
    anyhow::ensure!(setting.victim != Victim::Transit || site == 2, "a transit relay's site has two relays");
    Ok(())
}

fn percentage(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|it| (0.0..=100.0).contains(it)).ok_or("give a number from 0 to 100")
}
