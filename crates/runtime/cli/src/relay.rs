//! `meshline relay`

use std::path::PathBuf;

use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// The relay's configuration, as `meshline fleet` writes it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Only check it, and the files that it names
    #[arg(long)]
    check: bool,
    /// Only store the directory of a relay that was killed as one file, which every earlier version can read
    #[arg(long, conflicts_with = "check")]
    compact: bool,
}

impl Args {
    pub fn run(self) -> Outcome {
        if self.check {
            daemon::check(&self.config)?;
        } else if self.compact {
            daemon::Config::compact_directory(&self.config)?;
        } else {
            daemon::run(&self.config)?;
        }
        Ok(Exit::OK)
    }
}
