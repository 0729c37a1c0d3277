//! `meshline leave`

use std::path::PathBuf;

use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// Where `meshline enrol` listens [default: where this host joined]
    url: Option<String>,
    /// The relay's configuration
    #[arg(long, value_name = "FILE", default_value = "/etc/meshline/relay.toml")]
    config: PathBuf,
}

impl Args {
    pub fn run(self) -> Outcome {
        operator::fleet::joining::leave(&self.config, self.url)?;
        eprintln!("This relay has left the fleet, and its key is refused from now on. Stop it.");
        Ok(Exit::OK)
    }
}
