//! `meshline join`

use std::path::PathBuf;

use operator::fleet::joining::{Wishes, join};
use wire::Secret;

use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// Where `meshline enrol` listens
    url: String,
    /// The token that it printed
    #[arg(long, allow_hyphen_values = true, required_unless_present = "token_file")]
    token: Option<Secret>,
    /// A file that holds the token, which keeps it out of the list of processes
    #[arg(long, value_name = "FILE", conflicts_with = "token")]
    token_file: Option<PathBuf>,
    /// This host's line, as for `meshline fleet`: HOST[:PORT] SITE [mbps=N] and so on
    #[arg(required = true, num_args = 2..)]
    line: Vec<String>,
    /// Where to write the relay's key and configuration
    #[arg(long, value_name = "DIR", default_value = "/etc/meshline")]
    out: PathBuf,
    /// Where the relay keeps the files that it writes, such as /var/lib/meshline [default: as `enrol` was told]
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
    /// Take the name and place of the relay that is listed at this address with other keys
    #[arg(long)]
    replace: bool,
    /// Leave the fleet when the relay stops, or has been silent for long, as the host of an autoscaler should
    // It keeps dead hosts out of the directory. It is off because a fixed host would have to join again after each restart.
    // See `journal/decisions/operations/hosts-that-come-and-go.md`.
    #[arg(long)]
    ephemeral: bool,
}

impl Args {
    pub fn run(self) -> Outcome {
        let token =
            self.token.map_or_else(|| daemon::secrets::read(&self.token_file.unwrap_or_default()), Ok)?;
        if self.out.join("relay.key").exists() && !self.ephemeral {
            eprintln!("This host keeps the key that is in relay.key. For a new one, delete that file first.");
        }
        let wishes = Wishes { state: self.state, replaces: self.replace, is_ephemeral: self.ephemeral };
        let (name, is_published) = join((&self.url, &token), &self.line, &self.out, &wishes)?;
        println!("{name}");
        eprintln!("Start it with `meshline relay --config {}`.", self.out.join("relay.toml").display());
        if !is_published {
            eprintln!(
                "The fleet has NOT confirmed the directory that lists it. Run `meshline publish` until that succeeds."
            );
        }
        Ok(Exit::passed(is_published))
    }
}
