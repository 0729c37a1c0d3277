//! `meshline plan`

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use daemon::admin::{Client, Console};
use daemon::{Config, Listing, Problem};
use relay::{LinkStatus, Policy};
use wire::{Directory, SiteId, Span};

use crate::operator::Whereabouts;
use crate::{Exit, Outcome};

type Delays = BTreeMap<(SiteId, SiteId), Span>;

#[derive(clap::Args)]
pub struct Args {
    /// The calls that are up at once, as CSV with the columns from, to and calls, and optionally video_share and video_kbps
    calls: PathBuf,
    /// Ask the running fleet which links work, and for their delays [default: guess the delays from the sites' positions]
    // It makes the plan truer. It is off because a fleet is often planned before it runs, so turn it on once it does. See
    // `journal/decisions/operations/a-plan-by-the-relays-own-rules.md`.
    #[arg(long)]
    measured: bool,
    /// The delay from a caller to its site, one way
    #[arg(long, value_name = "MS", default_value_t = 10, value_parser = clap::value_parser!(u64).range(..=400))]
    last_mile_ms: u64,
    /// The relays' `price_ms` [default: that of the running relays with --measured, or else of their folders beside the directory]
    #[arg(long, value_name = "MS", value_parser = price)]
    price_ms: Option<f64>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    whereabouts: Whereabouts,
}

impl Args {
    pub fn run(self) -> Outcome {
        let console = self.measured.then(|| self.whereabouts.console()).transpose()?;
        let directory = match &console {
            Some(console) => console.listing.directory.clone(),
            None => Listing::read(&self.whereabouts.directory())?.directory,
        };
        let table = ::plan::read_table(&daemon::read_text(&self.calls)?, &directory).map_err(|error| {
            Problem::new(
                format!("{}:{}: {}", self.calls.display(), error.line, error.what),
                "begin with the line from,to,calls,video_share, and write each row like london,paris,1000,0.25",
            )
        })?;
        for heading in &table.passed_over {
            eprintln!("The column \"{heading}\" is passed over.");
        }
        let delays = console.as_ref().map_or_else(|| guess(&directory), measure)?;
        // Calls between sites find that out by having no path.
        let is_dark = |site| {
            directory.linked_pairs().any(|(a, b)| [a, b].contains(&site))
                && !delays.keys().any(|it| it.0 == site)
        };
        if let Some(calls) = table.calls.iter().find(|it| it.from == it.to && is_dark(it.from)) {
            let site = directory.site_name(calls.from);
            return Err(Problem::new(format!("no link to {site} works"), "`meshline status` says why").into());
        }
        let delay = |from, to| delays.get(&(from, to)).copied();
        let last_mile = Span::from_millis(self.last_mile_ms);
        let policies = self.policies(&directory, console.as_ref());
        let plan = ::plan::plan(Arc::new(directory), delay, last_mile, policies, &table.calls);
        if self.json {
            println!("{}", serde_json::to_string_pretty(&plan)?);
        } else {
            print!("{plan}");
        }
        Ok(Exit::passed(plan.fits()))
    }

    /// The policy of each site, by the first of its relays of which anything is known, or else by the fleet's first.
    fn policies(&self, directory: &Directory, console: Option<&Console>) -> BTreeMap<SiteId, Policy> {
        let out = self.whereabouts.directory().with_file_name("");
        let reports = console.map(|it| it.ask_all(&[], Client::status)).unwrap_or_default();
        let running = |id| reports.get(&id)?.as_ref().ok()?.price_ms;
        let written = |id| {
            Some(Config::read(&operator::fleet::folder(&out, directory, id).join("relay.toml")).ok()?.policy)
        };
        let of_site = |&site: &SiteId| {
            let price_ms = self.price_ms.or_else(|| directory.relays_at(site).find_map(running));
            let written = directory.relays_at(site).find_map(written);
            let priced = price_ms.map(|price_ms| Policy { price_ms, ..written.unwrap_or_default() });
            Some((site, priced.or(written)?))
        };
        let known = BTreeMap::from_iter(directory.sites.keys().filter_map(of_site));
        let usual = known.values().next().copied().unwrap_or_default();
        directory.sites.keys().map(|site| (*site, known.get(site).copied().unwrap_or(usual))).collect()
    }
}

fn price(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|ms| (0.0..=10_000.0).contains(ms)).ok_or("it must be from 0 to 10000")
}

/// Every link, by its sites' positions.
fn guess(directory: &Directory) -> Result<Delays, Problem> {
    let guess = |(from, to)| {
        let delay = ::plan::delay_by_distance(directory, from, to).ok_or_else(|| {
            let [from, to] = [from, to].map(|site| directory.site_name(site));
            Problem::new(
                format!("the delay from {from} to {to} is not known"),
                "give both a `position` in the directory, or use --measured",
            )
        })?;
        Ok(((from, to), delay))
    };
    directory.linked_pairs().flat_map(|(a, b)| [(a, b), (b, a)]).map(guess).collect()
}

/// The links that work, by the first relay that is in touch with the fleet. Such a relay knows them all.
fn measure(console: &Console) -> Result<Delays, Problem> {
    let directory = &console.listing.directory;
    let ask = |id: wire::RelayId| {
        let relay = console.client(id)?;
        relay.route(directory.site_name(id.site)).ok().filter(|it| !it.is_cut_off)?;
        relay.links(None).ok()
    };
    let hops = directory.relays().find_map(ask).ok_or_else(|| {
        Problem::new("no relay that answers is in touch with most of the fleet", "`meshline status` says why")
    });
    let works = |hop: &relay::Hop| matches!(hop.link_status, LinkStatus::Up | LinkStatus::Unsettled);
    let delay = |hop: relay::Hop| {
        let ends = directory.site_named(&hop.from).zip(directory.site_named(&hop.to))?;
        Some((ends, Span::from_millis_f64(hop.delay_ms)))
    };
    Ok(hops?.into_iter().filter(works).filter_map(delay).collect())
}
