//! `meshline store`, and the lab's `meshline file-store`

use std::path::PathBuf;

use mailbox::store;

use crate::outcome::show_logs;
use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// The store's configuration (see docs/operate/mailbox.md)
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl Args {
    pub fn run(self) -> Outcome {
        let _log = show_logs();
        store::run(store::Config::read(&self.config)?)?;
        Ok(Exit::OK)
    }

    pub fn serve_file(self) -> Outcome {
        let _log = show_logs();
        mailbox::FileStore::read(&self.config)?.serve()?;
        Ok(Exit::OK)
    }
}
