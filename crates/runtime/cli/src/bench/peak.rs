//! `meshline bench peak`

use std::path::PathBuf;

use bench::peak::{Bench, Figures, Row, Setting, USUAL_ROWS, Verdict};

use crate::{Exit, Outcome};

#[derive(clap::Args)]
#[command(after_help = "\
A row is named WORLD-TROUBLE[-webrtc][-video], such as two-crash or three-pause-webrtc-video.
  worlds:   one, two, three, eight, lanes, lone, link, gateway, neighbour, sites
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
    /// Take it that the relays admit so many calls, instead of finding out. A fifth more are offered
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    calls: Option<u32>,
    /// Run this `meshline` program as the relays only
    #[arg(long, value_name = "PROGRAM")]
    relays: Option<PathBuf>,
    /// Run this `meshline` program as the whole lab: callers, relays and judge. It must have `lab run --pin`
    #[arg(long, value_name = "PROGRAM")]
    lab: Option<PathBuf>,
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
        let lab = self.lab.map_or_else(std::env::current_exe, Ok)?;
        let bench = Bench { lab, relays: self.relays, out: self.out, cores: lab::usable_cores()? };
        let (mut limits, mut verdicts) = (Vec::<(Setting, u32)>::new(), Vec::new());
        println!("{}", Figures::HEADING);
        for row in rows {
            let ([least, wanted], cores) = (row.setting.cores(), bench.cores.len());
            if cores < least {
                println!("{row:26} not run: it needs {least} to {wanted} cores, and has {cores}");
                verdicts.extend((!self.rows.is_empty()).then(|| Verdict::Invalid("too few cores".into())));
                continue;
            }
            let known = limits.iter().find(|(setting, _)| *setting == row.setting).map(|&(_, limit)| limit);
            let show = |offered, admitted| eprintln!("  {}: {admitted} of {offered} admitted", row.setting);
            let limit = self.calls.or(known).map_or_else(|| bench.find_limit(row.setting, show), Ok)?;
            limits.push((row.setting, limit));
            for seed in (u64::from(self.seed)..).take(self.runs.into()) {
                let figures = bench.measure(row, limit, seed)?;
                println!("{figures}");
                if let Verdict::Invalid(why) = &figures.verdict {
                    eprintln!("  {why}. This row uses {wanted} quiet cores, and {cores} were given");
                }
                verdicts.push(figures.verdict);
            }
        }
        let proves_nothing = |it: &Verdict| matches!(it, Verdict::Invalid(_) | Verdict::NotAtPeak);
        Ok(match verdicts.is_empty() || verdicts.iter().any(proves_nothing) {
            true => Exit::INVALID,
            false => Exit::passed(verdicts.iter().all(|it| *it == Verdict::Met)),
        })
    }
}
