//! `meshline forward`

use std::path::PathBuf;

use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// The configuration of the relay that it stands in for
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl Args {
    pub fn run(self) -> Outcome {
        lab::forward(&self.config)?;
        Ok(Exit::OK)
    }
}
