//! `meshline route`

use std::collections::BTreeSet;

use daemon::Problem;
use daemon::admin::{Client, Console, RouteReport};
use relay::Refused;
use serde::Serialize;

use crate::operator::{Fleet, print_path};
use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// The site where the call starts
    from: String,
    /// The site where it ends
    to: String,
    #[command(flatten)]
    fleet: Fleet,
}

/// What would become of a new call without video.
#[derive(Serialize)]
struct Rehearsal {
    #[serde(flatten)]
    route: RouteReport,
    /// What was full on the best route.
    full: Option<String>,
    /// The sites on the route whose leaders did not say whether they have room.
    room_unknown_at: Vec<String>,
}

impl Args {
    pub fn run(self) -> Outcome {
        let rehearsal = self.rehearse(&self.fleet.console()?)?;
        let Rehearsal { route, full, room_unknown_at } = &rehearsal;
        if self.fleet.json {
            println!("{}", serde_json::to_string_pretty(&rehearsal)?);
        } else {
            println!("{} to {}", self.from, self.to);
            print_path("primary", route.primary.as_deref());
            print_path("backup", route.backup.as_deref());
            if route.is_cut_off {
                println!("No relay that answers at {} is in touch with most of the fleet", self.from);
            }
            if let Some(full) = full {
                println!("There is no room on {full}");
            }
            if !room_unknown_at.is_empty() {
                println!("No leader said whether there is room at {}", room_unknown_at.join(", "));
            }
        }
        Ok(Exit::passed(route.primary.is_some()))
    }

    /// As an edge does, tries route after route until the leaders on one have room.
    fn rehearse(&self, console: &Console) -> Result<Rehearsal, Problem> {
        let directory = &console.listing.directory;
        for name in [&self.from, &self.to] {
            if directory.relays_at(console.listing.site(name)?).all(|it| directory.drained.has_relay(it)) {
                return Err(Problem::new(
                    format!("{name} is drained, so no new call ends there"),
                    "name another site",
                ));
            }
        }
        let mut refused = Refused::default();
        loop {
            let route = self.next_route(console, &refused)?;
            let hops = route.primary.iter().chain(&route.backup).flatten();
            let start = route.primary.as_ref().map(|_| &self.from);
            let (mut short, mut room_unknown_at) = (Vec::new(), Vec::new());
            for name in BTreeSet::from_iter(hops.map(|hop| &hop.to).chain(start)) {
                let ask = |relay: &Client| relay.shortages(route.sites?).ok()?;
                let answers = console.ask_all(&[console.listing.site(name)?], ask);
                match answers.into_values().flatten().max_by_key(Vec::len) {
                    Some(answer) => short.extend(answer),
                    None => room_unknown_at.push(name.clone()),
                }
            }
            let Some(sites) = route.sites.filter(|_| !short.is_empty()) else {
                let full = refused.first().map(|it| it.name(&console.listing.directory));
                return Ok(Rehearsal { route, full, room_unknown_at });
            };
            refused.note(sites, short);
        }
    }

    fn next_route(&self, console: &Console, refused: &Refused) -> Result<RouteReport, Problem> {
        let from = console.listing.site(&self.from)?;
        let ask = |relay: &Client| match refused.first() {
            None => relay.route(&self.to),
            Some(_) => relay.next_route(&self.to, refused),
        };
        let route = console.ask_all(&[from], ask).into_values().flatten().min_by_key(|it| it.is_cut_off);
        // If none has answered, one is asked again for the reason.
        route.map_or_else(|| console.ask_one(from, ask), Ok)
    }
}
