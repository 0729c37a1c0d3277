//! `meshline bench relay`

use std::path::PathBuf;

use anyhow::Result;
use bench::{Media, Reading, Rig, Role};
use clap::ValueEnum;
use wire::Span;

use crate::{Exit, Outcome};

/// The calls through one transit relay, and the callers of one edge, that the design asks for.
const DESIGN_LOAD: usize = 40_000;

/// How long a fixed load is measured.
const HOLD: Span = Span::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    /// What to measure [default: all, which takes about five minutes and wants 24 quiet cores]
    trials: Vec<Trial>,
    /// The program whose relay is measured [default: this one]
    #[arg(long)]
    program: Option<PathBuf>,
    /// Show every step on the way to a limit
    #[arg(long)]
    steps: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Trial {
    /// The limits of one lane as transit and as edge, against coturn's, and the delay at half of them
    Audio,
    /// The same for video
    Video,
    /// The limits of four lanes against those of one
    Lanes,
    /// A transit relay with the traffic of 40,000 calls
    Transit,
    /// 40,000 callers take one busy relay for their standby at once
    Burst,
    /// The memory of an edge with 40,000 callers
    Crowd,
    /// The processor time of a relay with no calls
    Idle,
}

impl Args {
    pub fn run(self) -> Outcome {
        let program = self.program.map_or_else(std::env::current_exe, Ok)?;
        let mut bench = Bench { program, steps: self.steps, limits: Vec::new(), all_met: true };
        println!("{:22} calls packets/s cores /CPU-s loss% p50ms p99ms  MB", "");
        for trial in if self.trials.is_empty() { Trial::value_variants() } else { &self.trials } {
            match trial {
                Trial::Audio => bench.against_coturn(Media::Audio),
                Trial::Video => bench.against_coturn(Media::Video),
                Trial::Lanes => bench.lanes(),
                Trial::Transit => bench.transit(),
                Trial::Burst => bench.burst(),
                Trial::Crowd => bench.crowd(),
                Trial::Idle => bench.idle(),
            }?;
        }
        Ok(Exit::passed(bench.all_met))
    }
}

struct Bench {
    program: PathBuf,
    steps: bool,
    limits: Vec<(Role, Media, Reading)>,
    all_met: bool,
}

impl Bench {
    fn against_coturn(&mut self, media: Media) -> Result<()> {
        let coturn = self.limit(Role::Coturn, media)?;
        let (transit, edge) = (self.limit(Role::Transit(1), media)?, self.limit(Role::Edge(1), media)?);
        let half_transit = self.hold("transit, half", Role::Transit(1), media, transit.calls / 2)?;
        let half_edge = self.hold("edge, half", Role::Edge(1), media, edge.calls / 2)?;

        let times = |ours: &Reading| ours.per_cpu_second() / coturn.per_cpu_second();
        self.at_least(
            "transit, times coturn",
            times(&transit),
            if media == Media::Audio { 12.0 } else { 2.5 },
        );
        if media == Media::Audio {
            self.at_least("edge, times coturn", times(&edge), 1.5);
        }
        self.under("p99 ms at half, transit", half_transit.tally.delay(0.99).as_millis_f64(), 2.0);
        self.under("p99 ms at half, two edges", half_edge.tally.delay(0.99).as_millis_f64(), 4.0);
        let with_transit = 1.0 / (1.0 / edge.calls_per_core() + 1.0 / transit.calls_per_core());
        println!(
            "  calls per core: coturn {:.0}, two edges {:.0}, with a transit relay {with_transit:.0}",
            coturn.calls_per_core(),
            edge.calls_per_core()
        );
        Ok(())
    }

    fn lanes(&mut self) -> Result<()> {
        for (name, role) in [("transit", Role::Transit as fn(u8) -> Role), ("edge", Role::Edge)] {
            let (one, four) = (self.limit(role(1), Media::Audio)?, self.limit(role(4), Media::Audio)?);
            self.at_least(&format!("{name}, four lanes over one"), four.rate / one.rate, 3.0);
        }
        Ok(())
    }

    fn transit(&mut self) -> Result<()> {
        let reading = self.hold("transit audio x4", Role::Transit(4), Media::Audio, DESIGN_LOAD)?;
        self.under("% lost of 40,000 calls", reading.tally.loss() * 100.0, 0.1);
        Ok(())
    }

    fn burst(&mut self) -> Result<()> {
        let burst = bench::burst(&self.program, 4, DESIGN_LOAD)?;
        row("before the burst", &burst.before);
        row("during it", &burst.during);
        self.at_least(
            &format!("welcomed in {:.1} s", burst.took.as_millis_f64() / 1e3),
            burst.welcomed as f64,
            DESIGN_LOAD as f64,
        );
        self.under("% lost during it", burst.during.tally.loss() * 100.0, 0.1);
        Ok(())
    }

    fn crowd(&mut self) -> Result<()> {
        // The callers' probes alone are 800,000 datagrams a second each way.
        let reading = bench::crowd(&self.program, 12, DESIGN_LOAD)?;
        row("edge murmur x12", &reading);
        self.under("% lost of 40,000 callers", reading.tally.loss() * 100.0, 0.1);
        self.under("MB for them", reading.memory as f64 / 1e6, 400.0);
        Ok(())
    }

    fn idle(&mut self) -> Result<()> {
        for lanes in [1, 4] {
            self.under(
                &format!("% of a core, idle x{lanes}"),
                bench::idle(&self.program, lanes)? * 100.0,
                1.0,
            );
        }
        Ok(())
    }

    /// Finds the highest load that the relay carries. It is measured only once in a run.
    fn limit(&mut self, role: Role, media: Media) -> Result<Reading> {
        if let Some((.., known)) = self.limits.iter().find(|known| (known.0, known.1) == (role, media)) {
            return Ok(known.clone());
        }
        let show = |step: &Reading| {
            if self.steps {
                row("  step", step);
            }
        };
        let reading = bench::limit(&self.program, role, media, show)?;
        let name = match role {
            Role::Transit(_) => "transit",
            Role::Edge(_) => "edge",
            Role::Coturn => "coturn",
        };
        row(&format!("{name} {media:?} x{}", role.threads()).to_lowercase(), &reading);
        self.limits.push((role, media, reading.clone()));
        Ok(reading)
    }

    fn hold(&self, label: &str, role: Role, media: Media, calls: usize) -> Result<Reading> {
        let mut rig = Rig::start(&self.program, role, media)?;
        rig.grow(calls)?;
        rig.read(HOLD).inspect(|reading| row(label, reading))
    }

    fn at_least(&mut self, what: &str, value: f64, aim: f64) {
        self.judge(what, value, value >= aim, &format!("at least {aim}"));
    }

    fn under(&mut self, what: &str, value: f64, aim: f64) {
        self.judge(what, value, value < aim, &format!("under {aim}"));
    }

    fn judge(&mut self, what: &str, value: f64, is_met: bool, aim: &str) {
        self.all_met &= is_met;
        println!("  {what}: {value:.2} ({}{aim})", if is_met { "" } else { "MISSED: " });
    }
}

fn row(label: &str, reading: &Reading) {
    let Reading { calls, tally, rate, cores, memory, .. } = reading;
    let [median, p99] = [0.5, 0.99].map(|share| tally.delay(share).as_millis_f64());
    let (thousands, loss, megabytes) =
        (reading.per_cpu_second() / 1e3, tally.loss() * 100.0, memory / 1_000_000);
    println!(
        "{label:21} {calls:6} {rate:9.0} {cores:5.2} {thousands:5.0}k {loss:5.2} {median:5.2} {p99:5.2} {megabytes:3}"
    );
}
