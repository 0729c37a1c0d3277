//! `meshline trace`

use relay::CallStatus;

use crate::operator::{Fleet, print_path, sites};
use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// The app's name for the call, or its id from a relay's log
    call: String,
    /// Look only at this site, which is quicker in a large fleet (may be repeated)
    #[arg(long)]
    site: Vec<String>,
    #[command(flatten)]
    fleet: Fleet,
}

impl Args {
    pub fn run(self) -> Outcome {
        let mut console = self.fleet.console()?;
        self.fleet.reports(&mut console, &self.site)?;
        let sites = sites(&console, &self.site)?;
        let mut legs = Vec::new();
        for answer in console.ask_all(&sites, |relay| relay.call(&self.call)).into_values() {
            answer.map_or_else(|problem| eprintln!("{}", problem.in_full()), |found| legs.extend(found));
        }
        legs.sort_by_key(|leg| leg.party);
        if legs.is_empty() {
            let record = console.record(&sites, &self.call);
            match &record {
                Some(record) => println!("{}", serde_json::to_string_pretty(record)?),
                None => {
                    eprintln!("No relay that answered has this call or its record. Try the relays' logs.")
                }
            }
            return Ok(Exit::passed(record.is_some()));
        }
        if self.fleet.json {
            println!("{}", serde_json::to_string_pretty(&legs)?);
        } else {
            legs.iter().for_each(print_leg);
        }
        Ok(Exit::OK)
    }
}

fn print_leg(leg: &CallStatus) {
    let or_none = |relay: &Option<String>| relay.clone().unwrap_or("none".into());
    println!("party {:?} of call {}: {}, {:.0} s at this edge", leg.party, leg.call, leg.stage, leg.seconds);
    println!("  edge {}, standby {}, far edge {}", leg.edge, or_none(&leg.standby), or_none(&leg.far_edge));
    println!("  access: {:.1} ms round trip, {:.1}% loss", leg.access_rtt_ms, leg.access_loss * 100.0);
    if leg.stage == "admitted" {
        print_path("primary", Some(&leg.path));
        print_path("backup", leg.backup.as_deref());
    }
    println!(
        "  packets: {} up, {} down, {} over its rate; {} reroutes",
        leg.packets_up, leg.packets_down, leg.packets_policed, leg.reroutes
    );
}
