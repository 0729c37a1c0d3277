//! `meshline demo`

use std::path::PathBuf;

use lab::{Demo, Options, Stop, Store};
use wire::Span;

use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// End after this many seconds, instead of at Ctrl-C
    #[arg(long = "for", value_name = "SECONDS")]
    length: Option<u32>,
    /// Keep the world's files and logs here, instead of in a temporary folder
    #[arg(long)]
    dir: Option<PathBuf>,
}

impl Args {
    pub fn run(self) -> Outcome {
        let temporary = tempfile::Builder::new().prefix("meshline-demo-").tempdir()?;
        let dir = self.dir.unwrap_or_else(|| temporary.path().into());
        let options = Options::new(dir, Store::Redb)?;
        let length = self.length.map(|seconds| Span::from_secs(seconds.into()));
        Demo::start(&options, length, &Stop::on_signals()?)?.play()?;
        Ok(Exit::OK)
    }
}
