//! `meshline sim sweep`

use std::path::PathBuf;

use scenario::Atlas;
use scenario::file::File;
use sim::sweep::{Trial, invent, sweep};

use super::{Common, progress_bar};
use crate::outcome::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// How many scenarios to try
    #[arg(long, value_name = "N")]
    seeds: u32,
    /// The first seed
    #[arg(long, value_name = "S", default_value_t = 0)]
    first: u32,
    /// Where to write the scenarios that fail
    #[arg(long, value_name = "DIR", default_value = "target/sweep")]
    out: PathBuf,
    #[command(flatten)]
    common: Common,
}

impl Args {
    pub fn run(self) -> Outcome {
        let atlas = Atlas::open(self.common.world.as_deref())?;
        let mut settings = toml::Table::new();
        let policy = self.common.policy(&mut settings)?;
        let seeds = u64::from(self.first)..u64::from(self.first) + u64::from(self.seeds);

        let (bar, mut trials) = (progress_bar(self.seeds.into()), Vec::new());
        let mut failed = 0;
        sweep(seeds, &atlas, policy, self.common.threads(), |trial| {
            failed += usize::from(!trial.failures.is_empty());
            trials.push(trial);
            bar.inc(1);
            bar.set_message(format!("{} seeds, {failed} failed", trials.len()));
        });
        bar.finish_and_clear();

        trials.sort_by_key(|trial| trial.seed);
        for trial in trials.iter().filter(|trial| !trial.failures.is_empty()) {
            self.explain(trial, &File { policy: settings.clone(), ..invent(trial.seed, &atlas) })?;
        }
        let exercised = |promise: usize| trials.iter().filter(|trial| trial.exercised[promise]).count();
        let [recovery, at_most_once, control, admission] = [0, 1, 2, 3].map(exercised);
        let hit: usize = trials.iter().map(|trial| trial.calls_hit).sum();
        println!("{failed} of {} seeds failed. Their faults hit {hit} calls.", trials.len());
        println!(
            "Seeds that exercised each promise: recovery {recovery}, at most once {at_most_once}, \
             control {control}, admission {admission}."
        );
        Ok(Exit::passed(failed == 0))
    }

    fn explain(&self, trial: &Trial, scenario: &File) -> Result<(), String> {
        let stem = self.out.join(format!("seed-{}", trial.seed));
        let path = stem.with_extension("toml");
        std::fs::create_dir_all(&self.out)
            .and_then(|()| std::fs::write(&path, scenario.to_string()))
            .map_err(|error| format!("can't write {}: {error}; give another --out", path.display()))?;
        let kinds: Vec<_> = scenario.faults.iter().map(|fault| fault.kind.as_str()).collect();
        println!("seed {} ({})", trial.seed, kinds.join(", "));
        trial.failures.iter().for_each(|failure| println!("  {failure}"));
        let world =
            self.common.world.as_ref().map_or(String::new(), |dir| format!(" --world {}", dir.display()));
        println!("  replay: meshline sim run {} --out {}{world} --notices", path.display(), stem.display());
        if trial.failures.iter().any(|failure| failure.starts_with("ledgers")) {
            println!("  audit:  meshline sim sweep --first {} --seeds 1{world}", trial.seed);
        }
        Ok(())
    }
}
