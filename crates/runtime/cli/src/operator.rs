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

    pub fn console(&self) -> Result<Console, Problem> {
        Console::open(&self.directory(), self.token_file.as_deref())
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
