//! `meshline drain`

use crate::deny::amend;
use crate::{Outcome, publish};

#[derive(clap::Args)]
#[group(id = "drain")]
#[command(group = clap::ArgGroup::new("what").required(true).multiple(true))]
pub struct Args {
    /// A relay, such as london/2; may be repeated
    #[arg(long, value_name = "NAME", group = "what")]
    relay: Vec<String>,
    /// The link between two sites; may be repeated
    #[arg(long, value_names = ["SITE", "SITE"], num_args = 2, group = "what")]
    link: Vec<String>,
    /// A whole site; may be repeated
    #[arg(long, value_name = "NAME", group = "what")]
    site: Vec<String>,
    /// Put them back in use instead
    #[arg(long)]
    undo: bool,
    #[command(flatten)]
    publish: publish::Args,
}

impl Args {
    pub fn run(self) -> Outcome {
        self.publish.publish(Some(&|_, listing| {
            let relays = self.relay.iter().map(|name| listing.relay(name)).collect::<Result<_, _>>()?;
            let sites = self.site.iter().map(|name| listing.site(name)).collect::<Result<_, _>>()?;
            let links = self.link.as_chunks().0.iter().map(|[a, b]| listing.link([a, b]));
            let links = links.collect::<Result<_, _>>()?;
            let drained = &mut listing.directory.drained;
            amend(&mut drained.relays, &relays, self.undo);
            amend(&mut drained.sites, &sites, self.undo);
            amend(&mut drained.links, &links, self.undo);
            Ok(())
        }))
    }
}
