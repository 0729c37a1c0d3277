//! What `status`, `route`, `trace` and `dashboard` share: finding a fleet, and showing a path.

use std::path::PathBuf;

use daemon::Problem;
use daemon::admin::Console;
use relay::{Hop, LinkStatus};
use wire::SiteId;

use crate::arguments::USUAL_DIRECTORY;

#[derive(clap::Args)]
pub struct Whereabouts {
    /// The fleet's directory file
    #[arg(long, value_name = "FILE", default_value = USUAL_DIRECTORY)]
    directory: PathBuf,
    /// Or the folder of a running lab
    #[arg(long, conflicts_with = "directory")]
    dir: Option<PathBuf>,
    /// The admin secret, from which each relay's token is derived [default: admin.key beside the directory, if it is there]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
}

impl Whereabouts {
    pub fn directory(&self) -> PathBuf {
        self.dir.as_ref().map_or(self.directory.clone(), |lab| lab.join("directory.toml"))
    }

    /// The fleet, by its own directory if the file is behind. Also says whether it is known to lack no relay.
    fn current_console(&self) -> Result<(Console, bool), Problem> {
        let path = self.directory();
        let mut console = Console::open(&path, self.token_file.as_deref())?;
        let outcome = console.catch_up(&path);
        match &outcome {
            Ok(false) => {}
            Ok(true) => eprintln!("{} is behind, so this goes by the fleet's directory.", path.display()),
            Err(problem) => eprintln!("{}", problem.in_full()),
        }
        name_the_moved(&console);
        Ok((console, outcome.is_ok()))
    }

    pub fn console(&self) -> Result<Console, Problem> {
        self.current_console().map(|(console, _)| console)
    }

    /// One for a command that may outlast the admin secret.
    pub fn lasting_console(&self) -> Result<Console, Problem> {
        let mut console = self.console()?;
        console.follow_secret(&self.directory(), self.token_file.as_deref());
        Ok(console)
    }

    /// That of the fleet whose directory is this `file`, with the relays at these `tunnels`.
    pub fn console_of(&self, file: String, tunnels: &[String]) -> Result<Console, Problem> {
        Console::after_publishing(&self.directory(), file, tunnels, self.token_file.as_deref())
            .inspect(name_the_moved)
    }
}

fn name_the_moved(console: &Console) {
    for &relay in &console.moved {
        eprintln!("{}: {}", console.listing.directory.relay_name(relay), has_moved().in_full());
    }
}

/// Why a relay in [`Console::moved`] is not asked.
pub fn has_moved() -> Problem {
    Problem::new(
        "the fleet's directory gives it another admin URL, so it is sent no token",
        "fetch a relay's /v1/directory, and check that URL",
    )
}

/// A fleet to report on.
#[derive(clap::Args)]
pub struct Fleet {
    #[command(flatten)]
    whereabouts: Whereabouts,
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

impl Fleet {
    pub fn console(&self) -> Result<Console, Problem> {
        self.whereabouts.console()
    }

    /// The same, and whether it is known to lack no relay.
    pub fn current_console(&self) -> Result<(Console, bool), Problem> {
        self.whereabouts.current_console()
    }
}

/// Looks up sites by name.
pub fn sites(console: &Console, names: &[String]) -> Result<Vec<SiteId>, Problem> {
    names.iter().map(|name| console.listing.site(name)).collect()
}

/// Prints a path, one hop a line.
pub fn print_path(title: &str, path: Option<&[Hop]>) {
    let Some(hops) = path else { return println!("  {title}: none") };
    if hops.is_empty() {
        return println!("  {title}: within the site");
    }
    println!("  {title}: {:.1} ms one way", hops.iter().map(|hop| hop.delay_ms).sum::<f64>());
    for hop in hops {
        let trouble = match (hop.link_status, hop.shed) {
            (LinkStatus::Up, 0) => String::new(),
            (LinkStatus::Up, shed) => format!("  congested, shedding {shed}%"),
            (link_status, _) => format!("  {link_status:?}").to_lowercase(),
        };
        let (link, loss, load) = (format!("{} > {}", hop.from, hop.to), hop.loss * 100.0, hop.load * 100.0);
        println!("    {link:<32} {:>6.1} ms  {loss:>4.1}% loss  {load:>3.0}% load{trouble}", hop.delay_ms);
    }
}
