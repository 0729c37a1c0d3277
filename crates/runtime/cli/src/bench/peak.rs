//! `meshline bench peak`

use std::path::PathBuf;

use bench::peak::{Bench, Engine, Figures, News, Row, USUAL_ROWS, Verdict};

use crate::{Exit, Outcome};

#[derive(clap::Args)]
#[command(after_help = "\
A row is named WORLD-TROUBLE[-webrtc|-turn|-turn-tcp][-video][-floating][-placed], such as two-crash or three-pause-webrtc-video.
  worlds:   one, two, three, eight, eights, sixty, lanes, lone, link, gateway, neighbour, sites
  troubles: crash, isolate, hiccup, pause, cut, theft, overload, double, dark, restart, surge, steady
The exit status is 1 if a row missed its aim, and 2 if one was invalid or not at peak, or a named one lacked cores.")]
pub struct Args {
    /// The rows to run [default: those of --list that this machine has cores for]
    rows: Vec<Row>,
    /// Print the rows and the cores that each needs, and run none
    #[arg(long)]
    list: bool,
    /// The folder for each row's scenario, report and logs
    #[arg(long, value_name = "DIR", default_value = "target/peak")]
    out: PathBuf,
    /// Run each row so many times, each with the next seed
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    runs: u16,
    /// The first run's seed
    #[arg(long, default_value_t = 1)]
    seed: u32,
    /// Take it that the relays admit so many calls, instead of finding out. A quarter more are offered
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    calls: Option<u32>,
    /// Run this `meshline` program as the relays only
    #[arg(long, value_name = "PROGRAM")]
    relays: Option<PathBuf>,
    /// Run this `meshline` program as everything: callers, relays and judge. It must have `bench peak` itself
    #[arg(long, value_name = "PROGRAM")]
    program: Option<PathBuf>,
    /// Use the simulator, with hosts that have this share of a real one's speed and socket, such as 0.25
    #[arg(long, value_name = "SCALE", conflicts_with = "relays")]
    sim: Option<f64>,
    /// Run rows at once, as far as there are cores. They then share the caches, and admit fewer calls
    #[arg(long)]
    parallel: bool,
}

impl Args {
    pub fn run(self) -> Outcome {
        let usual = || USUAL_ROWS.iter().map(|name| name.parse().expect("the usual rows exist")).collect();
        let rows: Vec<Row> = if self.rows.is_empty() { usual() } else { self.rows.clone() };
        if self.list {
            for row in rows {
                let [least, wanted] = row.setting.cores();
                println!("{row:26} {wanted:2} cores, or at least {least}");
            }
            return Ok(Exit::OK);
        }
        let bench = Bench {
            program: self.program.map_or_else(std::env::current_exe, Ok)?,
            engine: self.sim.map_or(Engine::Lab(self.relays), Engine::Sim),
            out: self.out,
            cores: lab::usable_cores()?,
            side_by_side: self.parallel,
            limit: self.calls,
            seeds: self.seed.into()..u64::from(self.seed) + u64::from(self.runs),
        };
        println!("{}", Figures::HEADING);
        let verdicts = bench.run(&rows, |news| show(news, bench.cores.len()))?;
        let lacks_a_row = verdicts.is_empty() || self.rows.iter().any(|&row| !bench.has_cores_for(row));
        let proves_nothing = |it: &Verdict| matches!(it, Verdict::Invalid(_) | Verdict::NotAtPeak);
        Ok(match lacks_a_row || verdicts.iter().any(proves_nothing) {
            true => Exit::INVALID,
            false => Exit::passed(verdicts.iter().all(|it| *it == Verdict::Met)),
        })
    }
}

/// The table goes to standard output, and remarks to standard error.
fn show(news: News, cores: usize) {
    match news {
        News::Skipped(row) => {
            let [least, wanted] = row.setting.cores();
            println!("{row:26} not run: it needs {least} to {wanted} cores, and has {cores}");
        }
        News::Probed(setting, [offered, admitted]) => {
            eprintln!("  {setting}: {admitted} of {offered} admitted")
        }
        News::Measured(figures) => {
            println!("{figures}");
            if let Verdict::Invalid(why) = &figures.verdict {
                let (row, [_, wanted]) = (figures.row, figures.row.setting.cores());
                eprintln!("  {row}: {why}. This row uses {wanted} quiet cores, and there are {cores}");
            }
        }
    }
}
