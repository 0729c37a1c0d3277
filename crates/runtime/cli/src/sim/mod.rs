//! `meshline sim`

mod compare;
mod faults;
mod progress;
mod run;
mod scale;
mod sweep;

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use progress::progress_bar;

use crate::outcome::Outcome;

#[derive(clap::Subcommand)]
pub enum Args {
    /// Run a scenario, and write its report
    Run(run::Args),
    /// Look for broken promises in many small random scenarios
    Sweep(sweep::Args),
    /// Measure how many calls stay usable, for each kind of fault and of call
    Faults(faults::Args),
    /// Compare two builds, or two policies, on the same seeds, and say which differences are beyond noise
    Compare(compare::Args),
    /// Measure probes, link state, convergence and memory in ever larger worlds
    Scale(scale::Args),
}

impl Args {
    pub fn run(self) -> Outcome {
        match self {
            Self::Run(args) => args.run(),
            Self::Sweep(args) => args.run(),
            Self::Faults(args) => args.run(),
            Self::Compare(args) => args.run(),
            Self::Scale(args) => args.run(),
        }
    }
}

#[derive(clap::Args)]
struct Common {
    /// A folder with sites.csv and rtt.csv [default: the built-in world]
    #[arg(long, value_name = "DIR")]
    world: Option<PathBuf>,
    /// Change one of the relays' settings, as under [policy]; may be repeated
    #[arg(long, value_name = "KEY=VALUE", value_parser = setting)]
    policy: Vec<(String, toml::Value)>,
    /// How many cores to use, which never changes a result [default: all]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

impl Common {
    fn threads(&self) -> usize {
        self.threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get)
    }

    /// Writes the command line's settings over `table`, and gives what it then means.
    fn policy(&self, table: &mut toml::Table) -> Result<relay::Policy, String> {
        table.extend(self.policy.iter().cloned());
        table.clone().try_into().map_err(|error| format!("in [policy] or --policy: {error}"))
    }
}

/// Writes a file in the folder `out`, and gives its path.
fn write(out: &Path, name: &str, text: &str) -> Result<PathBuf, String> {
    let path = out.join(name);
    std::fs::create_dir_all(out)
        .and_then(|()| std::fs::write(&path, text))
        .map_err(|error| format!("can't write {}: {error}; give another --out", path.display()))?;
    Ok(path)
}

/// A value is read as TOML, or else as a word, so that words need no quotes.
fn setting(text: &str) -> Result<(String, toml::Value), String> {
    let (key, value) = text.split_once('=').ok_or("write it as key=value")?;
    let parsed = value.trim().parse().unwrap_or_else(|_| toml::Value::from(value.trim()));
    Ok((key.trim().to_owned(), parsed))
}
