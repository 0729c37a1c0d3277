//! `meshline plan`

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use daemon::admin::Console;
use daemon::{Listing, Problem};
use relay::LinkStatus;
use wire::{SiteId, Span};

use crate::operator::Whereabouts;
use crate::{Exit, Outcome};

type Delays = BTreeMap<(SiteId, SiteId), Span>;

#[derive(clap::Args)]
pub struct Args {
    /// The calls that are up at once, as CSV with the columns from, to and calls, and optionally video_share and video_kbps
    calls: PathBuf,
    /// Ask the running fleet for its links' delays [default: guess them from the sites' positions]
    #[arg(long)]
    measured: bool,
    /// The delay from a caller to its site, one way
    #[arg(long, value_name = "MS", default_value_t = 10, value_parser = clap::value_parser!(u64).range(..=400))]
    last_mile_ms: u64,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    whereabouts: Whereabouts,
}

impl Args {
    pub fn run(self) -> Outcome {
        let directory = Listing::read(&self.whereabouts.directory())?.directory;
        let calls = ::plan::read_table(&daemon::read_text(&self.calls)?, &directory).map_err(|error| {
            Problem::new(
                format!("{}:{}: {}", self.calls.display(), error.line, error.what),
                "begin with the line from,to,calls,video_share, and write each row like london,paris,1000,0.25",
            )
        })?;
        let mut delays = Delays::new();
        if self.measured {
            for hop in measure(&self.whereabouts.console()?)? {
                let ends = directory.site_named(&hop.from).zip(directory.site_named(&hop.to));
                delays.extend(ends.map(|ends| (ends, Span::from_millis_f64(hop.delay_ms))));
            }
        }
        for (&from, &to) in
            directory.sites.keys().flat_map(|from| directory.sites.keys().map(move |to| (from, to)))
        {
            if from != to && directory.has_link(from, to) && !delays.contains_key(&(from, to)) {
                let guess = ::plan::delay_by_distance(&directory, from, to).ok_or_else(|| {
                    let [from, to] = [from, to].map(|site| directory.site_name(site));
                    Problem::new(
                        format!("the delay from {from} to {to} is not known"),
                        "give both a `position` in the directory, or use --measured",
                    )
                })?;
                delays.insert((from, to), guess);
            }
        }
        let last_mile = Span::from_millis(self.last_mile_ms);
        let plan = ::plan::plan(Arc::new(directory), |from, to| delays[&(from, to)], last_mile, &calls);
        if self.json {
            println!("{}", serde_json::to_string_pretty(&plan)?);
        } else {
            print!("{plan}");
        }
        Ok(Exit::passed(plan.fits()))
    }
}

/// The links that work, by the first site that answers. Every relay knows them all.
fn measure(console: &Console) -> Result<Vec<relay::Hop>, Problem> {
    let mut hops = Ok(Vec::new());
    for &site in console.listing.directory.sites.keys() {
        hops = console.ask_one(site, |relay| relay.links(None));
        if hops.is_ok() {
            break;
        }
    }
    let works = |hop: &relay::Hop| matches!(hop.link_status, LinkStatus::Up | LinkStatus::Unsettled);
    Ok(hops?.into_iter().filter(works).collect())
}
