//! `meshline sim compare`

mod side;
mod subject;

use std::path::PathBuf;
use std::sync::Mutex;

use side::Side;
use sim::compare::{Comparison, LEAST_SEEDS, Verdict};
use sim::fault_table::{Column, Row, Set};
use subject::{Subject, Sweep};

use super::{Common, progress_bar, setting, write};
use crate::outcome::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// The program to compare with, such as a copy made before your change [default: this one]
    #[arg(long, value_name = "PROGRAM", required_unless_present_any = ["base_policy", "policy", "new"])]
    base: Option<PathBuf>,
    /// The program to judge [default: this one]
    #[arg(long, value_name = "PROGRAM")]
    new: Option<PathBuf>,
    /// As --policy, but for the base. --policy changes only the new side
    #[arg(long, value_name = "KEY=VALUE", value_parser = setting)]
    base_policy: Vec<(String, toml::Value)>,
    /// The sweeps to run [default: first,second,webrtc, unless there are --rows or --scenarios]
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    sweeps: Vec<Sweep>,
    /// How many seeds of each sweep
    #[arg(long, value_name = "N", default_value_t = 200, value_parser = enough_seeds())]
    seeds: u32,
    /// The rows of the fault table to run, such as cut,half-policer. With no names, all of them
    #[arg(long, value_name = "NAMES", value_delimiter = ',', num_args = 0..=1)]
    rows: Option<Vec<Row>>,
    /// The sets of columns to run those rows with: usual, turn, local or misplaced
    #[arg(long, value_name = "NAMES", value_delimiter = ',', default_value = "usual")]
    sets: Vec<Set>,
    /// Only these kinds of call, such as webrtc-video-radio. Fewer are quicker, and leave the links emptier
    #[arg(long, value_name = "NAMES", value_delimiter = ',', requires = "rows", conflicts_with = "sets")]
    columns: Vec<Column>,
    /// Scenarios' files to run
    #[arg(long, value_name = "FILES", num_args = 1..)]
    scenarios: Vec<PathBuf>,
    /// How many seeds of each row and each scenario
    #[arg(long, value_name = "N", default_value_t = LEAST_SEEDS, value_parser = enough_seeds())]
    runs: u32,
    /// The first seed
    #[arg(long, value_name = "S", default_value_t = 0)]
    first: u32,
    /// Where to write comparison.md, and to keep each run's figures so that it is not run again
    #[arg(long, value_name = "DIR", default_value = "target/compare")]
    out: PathBuf,
    #[command(flatten)]
    common: Common,
}

fn enough_seeds() -> clap::builder::RangedI64ValueParser<u32> {
    clap::value_parser!(u32).range(i64::from(LEAST_SEEDS)..=100_000)
}

impl Args {
    pub fn run(self) -> Outcome {
        let (this, world) = (std::env::current_exe()?, self.common.world.as_deref());
        let side = |program: &Option<PathBuf>, policy| {
            Side::new(program.as_ref().unwrap_or(&this), policy, world, &self.out)
        };
        let sides = [side(&self.base, &self.base_policy)?, side(&self.new, &self.common.policy)?];
        let (subjects, mut jobs) = (self.subjects(), Vec::new());
        if subjects.is_empty() {
            Err("those rows hit no call of those columns: name others")?;
        }
        for subject in &subjects {
            let seeds = if matches!(subject, Subject::Sweep(_)) { self.seeds } else { self.runs };
            let end = self.first.checked_add(seeds).ok_or("the seeds run past 2^32: give a lower --first")?;
            jobs.extend((self.first..end).map(|seed| (subject, seed)));
        }

        let bar = progress_bar(jobs.len() as u64).with_message(format!("{} pairs of runs", jobs.len()));
        let (pairs, error) = (Mutex::new(vec![None; jobs.len()]), std::sync::OnceLock::new());
        // The longest runs are listed last, and begin first.
        let left = jobs.iter().enumerate().rev().take_while(|_| error.get().is_none());
        sim::sweep::on_threads(left, self.common.threads(), |(at, &(subject, seed))| {
            let read = |side: &Side| side.read(subject, seed);
            match read(&sides[0]).and_then(|base| Ok([base, read(&sides[1])?])) {
                Ok(pair) => pairs.lock().expect("nothing panics with it")[at] = Some(pair),
                Err(why) => _ = error.set(why),
            }
            bar.inc(1);
        });
        bar.finish_and_clear();
        error.into_inner().map_or(Ok(()), Err)?;

        let mut comparison = Comparison::default();
        for ((subject, seed), pair) in jobs.into_iter().zip(pairs.into_inner()?) {
            comparison.add(&subject.to_string(), seed.into(), pair.expect("every job has been run"));
        }
        let [base, new] = &sides;
        let text = format!("Base: {base}. New: {new}. Seeds from {}.\n\n{comparison}", self.first);
        write(&self.out, "comparison.md", &text)?;
        print!("{text}");
        Ok(Exit::passed(comparison.verdicts().iter().all(|it| it.0 != Verdict::Worse)))
    }

    fn subjects(&self) -> Vec<Subject> {
        let is_unsaid = self.sweeps.is_empty() && self.rows.is_none() && self.scenarios.is_empty();
        let sweeps = if is_unsaid { &[Sweep::First, Sweep::Second, Sweep::Webrtc] } else { &self.sweeps[..] };
        let sweeps = sweeps.iter().map(|&sweep| Subject::Sweep(sweep));
        let scenarios = self.scenarios.iter().cloned().map(Subject::Scenario);
        sweeps.chain(scenarios).chain(Set::ALL.into_iter().flat_map(|set| self.rows_of(set))).collect()
    }

    fn rows_of(&self, set: Set) -> Vec<Subject> {
        let is_wanted =
            |it: &Column| self.columns.contains(it) || self.columns.is_empty() && self.sets.contains(&set);
        let columns: Vec<_> = set.columns().into_iter().filter(is_wanted).collect();
        let rows = self.rows.iter().flat_map(|rows| if rows.is_empty() { &Row::ALL } else { &rows[..] });
        let rows = rows.filter(|row| !columns.is_empty() && row.can_hit(set));
        rows.map(|&row| Subject::Row(row, columns.clone())).collect()
    }
}
