//! `meshline relay`

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use daemon::{Problem, early_stop};
use operator::fleet::joining::{Wishes, is_listed, join, own_address};

use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// The relay's configuration, as `meshline fleet` writes it
    #[arg(long, value_name = "FILE", required_unless_present = "join", conflicts_with = "joining")]
    config: Option<PathBuf>,
    /// Only check it, and the files that it names
    #[arg(long, conflicts_with = "joining")]
    check: bool,
    /// Only store the directory of a relay that was killed as one file, which every earlier version can read
    #[arg(long, conflicts_with_all = ["check", "joining"])]
    compact: bool,
    #[command(flatten)]
    joining: Joining,
}

#[derive(clap::Args)]
#[group(id = "joining")]
#[command(next_help_heading = "In a container, or under an autoscaler")]
struct Joining {
    /// Join the fleet of the `meshline enrol` that listens there, and leave it on SIGTERM
    #[arg(long, value_name = "URL", requires_all = ["token_file", "site"])]
    join: Option<String>,
    /// A file that holds the registrar's token
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The site to join
    #[arg(long)]
    site: Option<String>,
    /// Where callers and relays reach this host [default: the public address that the registrar sees]
    #[arg(long, value_name = "HOST[:PORT]")]
    address: Option<String>,
    /// Where the relay keeps its key, its configuration and all that it writes [default: /var/lib/meshline]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// The rest of this host's line, as for `meshline fleet`: mbps=N lanes=N and so on
    #[arg(value_name = "SETTING")]
    settings: Vec<String>,
}

impl Args {
    pub fn run(self) -> Outcome {
        let Some(config) = self.config else { return self.joining.run() };
        if self.check {
            daemon::check(&config)?;
        } else if self.compact {
            daemon::disk::compact_directory(&config)?;
        } else {
            if std::process::id() == 1 {
                early_stop::listen();
            }
            daemon::run(&config)?;
        }
        Ok(Exit::OK)
    }
}

impl Joining {
    /// A relay that is listed runs whatever comes of its join. It may be a voter, without which no join can be confirmed.
    fn run(self) -> Outcome {
        early_stop::listen();
        let dir = self.dir.as_deref().unwrap_or(Path::new("/var/lib/meshline"));
        let dir = std::path::absolute(dir).map_err(|error| Problem::io("find", dir, &error))?;
        let (config, folder) = (dir.join("relay.toml"), dir.clone());
        match unless_stopped(move || self.apply(&folder)) {
            None => return Ok(Exit::OK),
            Some(Ok(name)) => eprintln!("Joined as {name}."),
            Some(Err(problem)) if is_listed(&dir) => {
                eprintln!("{}. Going on with the last configuration.", problem.in_full());
            }
            Some(Err(problem)) => {
                eprintln!("Cannot join: {}", problem.in_full());
                return Ok(Exit::passed(false));
            }
        }
        daemon::run(&config)?;
        Ok(Exit::OK)
    }

    fn apply(self, dir: &Path) -> Result<String, Problem> {
        let (url, token) =
            (self.join.unwrap_or_default(), daemon::secrets::read(&self.token_file.unwrap_or_default())?);
        let as_host = |ip: IpAddr| if ip.is_ipv6() { format!("[{ip}]") } else { ip.to_string() };
        let address = self.address.map_or_else(|| own_address(&url, dir).map(as_host), Ok)?;
        let line = Vec::from_iter([address].into_iter().chain(self.site).chain(self.settings));
        let wishes = Wishes { state: Some(dir.into()), replaces: false, is_ephemeral: true };
        let (name, is_published) = join((&url, &token), &line, dir, &wishes)?;
        let unconfirmed = "the fleet has not confirmed the directory that lists this relay";
        is_published
            .then_some(name)
            .ok_or_else(|| Problem::new(unconfirmed, "see `meshline status`, and start it again"))
    }
}

/// Does the `work` of a join. After SIGTERM it gets a little longer, so that a relay which it lists can leave again.
fn unless_stopped<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    const LOOK_EVERY: Duration = Duration::from_millis(50);
    const GRACE: Duration = Duration::from_secs(5);
    let (done, outcome) = mpsc::channel();
    std::thread::spawn(move || done.send(work()).ok());
    while !early_stop::has_come() {
        if let Ok(outcome) = outcome.recv_timeout(LOOK_EVERY) {
            return Some(outcome);
        }
    }
    outcome.recv_timeout(GRACE).ok()
}
