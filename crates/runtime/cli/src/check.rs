//! `meshline check`: from the callers' raw records to the report.

use std::path::PathBuf;

use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// The --out folder of a run, or one for each machine that took part in it
    #[arg(required = true, value_name = "DIR")]
    dirs: Vec<PathBuf>,
    /// The faults that were imposed from outside on `meshline load`, as [[fault]]s with their real times
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// Where to write report.json and report.html [default: the first DIR]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

impl Args {
    pub fn run(self) -> Outcome {
        let report = check::read_with_faults(&self.dirs, self.faults.as_deref())?;
        let out = self.out.as_ref().unwrap_or(&self.dirs[0]);
        report.write(out)?;
        Ok(Exit::with_summary(&report, out))
    }
}
