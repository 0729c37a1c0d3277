//! `meshline bench`, with one file for each benchmark.

mod store;

use crate::Outcome;

#[derive(clap::Subcommand)]
pub enum Args {
    /// Hold a cell of three etcd nodes at a rate, with expiry and compaction running
    Store(store::Args),
}

impl Args {
    pub fn run(self) -> Outcome {
        match self {
            Self::Store(args) => args.run(),
        }
    }
}
