//! `meshline route`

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

impl Args {
    pub fn run(self) -> Outcome {
        let console = self.fleet.console()?;
        let from = console.listing.site(&self.from)?;
        console.listing.site(&self.to)?;
        let answers = console.ask_all(&[from], |relay| relay.route(&self.to)).into_values().flatten();
        let route = answers.min_by_key(|it| it.is_cut_off);
        // If none has answered, one is asked again for the reason.
        let route = route.map_or_else(|| console.ask_one(from, |relay| relay.route(&self.to)), Ok)?;
        if self.fleet.json {
            println!("{}", serde_json::to_string_pretty(&route)?);
        } else {
            println!("{} to {}", self.from, self.to);
            print_path("primary", route.primary.as_deref());
            print_path("backup", route.backup.as_deref());
            if route.is_cut_off {
                println!("No relay that answers at {} is in touch with most of the fleet", self.from);
            }
        }
        Ok(Exit::passed(route.primary.is_some()))
    }
}
