//! What `status`, `route`, `trace` and `dashboard` share: finding a fleet, and showing a path.

use std::collections::BTreeMap;
use std::path::PathBuf;

use daemon::admin::{Client, Console, Report};
use daemon::{Listing, Problem};
use relay::{Hop, LinkStatus};
use wire::{RelayId, SiteId};

use crate::arguments::USUAL_DIRECTORY;

type Reports = BTreeMap<RelayId, Result<Report, Problem>>;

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

    pub fn console(&self) -> Result<Console, Problem> {
        Console::open(&self.directory(), self.token_file.as_deref())
    }

    /// That of the fleet whose directory is this `file`, with the relays at these `tunnels`.
    pub fn console_of(&self, file: String, tunnels: &[String]) -> Result<Console, Problem> {
        let secret = Console::secret(&self.directory(), self.token_file.as_deref())?;
        let listing =
            Listing::parse(self.directory(), file)?.with_urls_of(&Listing::read(&self.directory())?);
        Ok(Console::through(tunnels, listing, secret))
    }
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

    /// The reports of the relays at the sites with these `names`, or of all. If the file lacks relays, the `console` is
    /// given the fleet's directory. Also says whether it is known to lack none.
    pub fn reports(&self, console: &mut Console, names: &[String]) -> Result<(Reports, bool), Problem> {
        let (path, reports) =
            (self.whereabouts.directory(), console.ask_all(&sites(console, names)?, Client::status));
        match console.catch_up(&path, &reports) {
            Ok(false) => Ok((reports, true)),
            Ok(true) => {
                eprintln!("{} is behind, so this goes by the fleet's directory.", path.display());
                Ok((console.ask_all(&sites(console, names)?, Client::status), true))
            }
            Err(problem) => {
                eprintln!("{}", problem.in_full());
                Ok((reports, false))
            }
        }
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
