//! `meshline store`

use std::io::{self, IsTerminal};
use std::path::PathBuf;

use mailbox::store;

use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// The store's configuration (see docs/mailbox.md)
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl Args {
    pub fn run(self) -> Outcome {
        tracing_subscriber::fmt()
            .with_writer(io::stderr)
            .with_ansi(io::stderr().is_terminal())
            .with_target(false)
            .init();
        store::run(store::Config::read(&self.config)?)?;
        Ok(Exit::OK)
    }
}
