//! `meshline bench relay`

use std::path::PathBuf;

use anyhow::Result;
use bench::{Access, Media, Reading, Rig, Role};
use clap::ValueEnum;
use wire::Span;

use crate::{Exit, Outcome};

/// The calls through one transit relay, and the callers of one edge, that the design asks for.
const DESIGN_LOAD: usize = 40_000;

/// How long a fixed load is measured.
const HOLD: Span = Span::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    /// What to measure [default: all, which takes about a quarter of an hour and wants 32 quiet cores]
    trials: Vec<Trial>,
    /// Compare with coturn for this kind of media only
    #[arg(long)]
    media: Option<Stream>,
    /// Measure at one moderate load instead of finding each limit. No aim for a limit is judged
    #[arg(long)]
    quick: bool,
    /// The program whose relay is measured [default: this one]
    #[arg(long)]
    program: Option<PathBuf>,
    /// Show every step on the way to a limit
    #[arg(long)]
    steps: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Stream {
    Audio,
    Video,
}

#[derive(Clone, Copy, ValueEnum)]
enum Trial {
    /// Calls for each core with the library, against coturn's, and the delay at half the limit
    Library,
    /// The same for WebRTC parties, whose edges are the far ends of ICE
    Webrtc,
    /// The same for Meshline's TURN servers, with one lane and with four
    Turn,
    /// The limits of eight lanes against those of one, as transit and as edge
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
        let Self { steps, quick, .. } = self;
        let mut bench = Bench { program, steps, quick, limits: Vec::new(), all_met: true };
        let media = match self.media {
            Some(Stream::Audio) => [Media::Audio].iter(),
            Some(Stream::Video) => [Media::Video].iter(),
            None => [Media::Audio, Media::Video].iter(),
        }
        .copied();
        println!("{:22} calls packets/s cores /CPU-s loss% p50ms p99ms  MB", "");
        for trial in if self.trials.is_empty() { Trial::value_variants() } else { &self.trials } {
            match trial {
                Trial::Library => media.clone().try_for_each(|media| bench.library(media)),
                Trial::Webrtc => media.clone().try_for_each(|media| bench.webrtc(media)),
                Trial::Turn => media.clone().try_for_each(|media| bench.turn(media)),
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
    quick: bool,
    limits: Vec<(Role, Media, Reading)>,
    all_met: bool,
}

impl Bench {
    fn library(&mut self, media: Media) -> Result<()> {
        let (edges, transit) = (Role::Edges(Access::Library, 1), Role::Transit(1));
        let is_audio = media == Media::Audio;
        self.against_coturn("two edges", &[edges], media, if is_audio { 2.5 } else { 1.7 })?;
        self.against_coturn("with transit", &[edges, transit], media, if is_audio { 2.5 } else { 1.0 })?;
        if self.quick {
            return Ok(());
        }
        for (role, aim) in [(transit, 2.0), (edges, 4.0)] {
            let calls = self.limit(role, media)?.calls / 2;
            let half = self.hold(&format!("{}, half", name(role)), role, media, calls)?;
            self.under("p99 ms", half.tally.delay(0.99).as_millis_f64(), aim);
        }
        Ok(())
    }

    fn webrtc(&mut self, media: Media) -> Result<()> {
        let aim = if media == Media::Audio { 1.5 } else { 1.3 };
        self.against_coturn("two edges", &[Role::Edges(Access::Ice, 1)], media, aim)
    }

    fn turn(&mut self, media: Media) -> Result<()> {
        self.against_coturn("one lane", &[Role::Edges(Access::Turn, 1)], media, 1.0)?;
        if media == Media::Audio && !self.quick {
            self.scaling(|lanes| Role::Edges(Access::Turn, lanes), 4, 3.0)?;
        }
        Ok(())
    }

    fn lanes(&mut self) -> Result<()> {
        self.scaling(Role::Transit, 8, 6.0)?;
        // Two edges of eight lanes would leave too few of 32 cores for their callers.
        self.scaling(Role::LoneEdge, 8, 6.0)
    }

    /// Compares calls for each core, when every call touches all of `roles`.
    fn against_coturn(&mut self, what: &str, roles: &[Role], media: Media, aim: f64) -> Result<()> {
        let theirs = self.limit(Role::Coturn, media)?.calls_per_core();
        let cores = roles.iter().map(|&role| Ok(1.0 / self.limit(role, media)?.calls_per_core()));
        let ours = 1.0 / cores.sum::<Result<f64>>()?;
        let what = format!("{what}: {ours:.0} calls a core, times coturn's {theirs:.0}");
        self.at_limit(&what, ours / theirs, aim);
        Ok(())
    }

    fn scaling(&mut self, role: fn(u8) -> Role, lanes: u8, aim: f64) -> Result<()> {
        let (one, many) = (self.limit(role(1), Media::Audio)?, self.limit(role(lanes), Media::Audio)?);
        self.at_limit(&format!("{lanes} lanes over one"), many.rate / one.rate, aim);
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
        for lanes in [1, 8] {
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
        let reading = if self.quick {
            bench::fixed_load(&self.program, role, media)?
        } else {
            bench::limit(&self.program, role, media, show)?
        };
        row(&format!("{} {media:?} x{}", name(role), role.threads()).to_lowercase(), &reading);
        self.limits.push((role, media, reading.clone()));
        Ok(reading)
    }

    fn hold(&self, label: &str, role: Role, media: Media, calls: usize) -> Result<Reading> {
        let mut rig = Rig::start(&self.program, role, media)?;
        rig.grow(calls)?;
        rig.read(HOLD).inspect(|reading| row(label, reading))
    }

    /// Judges an aim that applies only to limits.
    fn at_limit(&mut self, what: &str, value: f64, aim: f64) {
        if self.quick { println!("  {what}: {value:.2}") } else { self.at_least(what, value, aim) }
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

fn name(role: Role) -> &'static str {
    match role {
        Role::Transit(_) => "transit",
        Role::Edges(Access::Library, _) => "library",
        Role::Edges(Access::Ice, _) => "webrtc",
        Role::Edges(Access::Turn, _) => "turn",
        Role::LoneEdge(_) => "lone edge",
        Role::Coturn => "coturn",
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
