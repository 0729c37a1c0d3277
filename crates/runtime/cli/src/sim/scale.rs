//! `meshline sim scale`

use std::path::PathBuf;

use scenario::Atlas;
use sim::scale::{Size, measure, plot, table};

use super::{Common, progress_bar};
use crate::outcome::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// The worlds to try, smallest first, each as sites x relays at each
    #[arg(long, value_name = "SITESxRELAYS", value_delimiter = ',', value_parser = size,
          default_value = "10x10,35x15,140x15,140x30,140x60,140x143")]
    sizes: Vec<Size>,
    /// What each link can carry
    #[arg(long, value_name = "N", default_value_t = 40_000.0)]
    link_mbps: f64,
    /// Where to write scale.md, scale.svg and scale.json
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    common: Common,
}

impl Args {
    pub fn run(self) -> Outcome {
        let atlas = Atlas::open(self.common.world.as_deref())?;
        let policy = self.common.policy(&mut toml::Table::new())?;
        std::fs::create_dir_all(&self.out)?;
        let bar = progress_bar(self.sizes.iter().map(|size| size.relays() as u64).sum());
        let mut all = Vec::new();
        for &size in &self.sizes {
            let size = Size { sites: size.sites.min(atlas.cities.len()), ..size };
            bar.set_message(format!("{} relays", size.relays()));
            all.push(measure(&atlas, size, self.link_mbps, policy, self.common.threads())?);
            bar.inc(size.relays() as u64);
            std::fs::write(self.out.join("scale.json"), serde_json::to_string_pretty(&all)?)?;
            std::fs::write(self.out.join("scale.md"), table(&all))?;
            std::fs::write(self.out.join("scale.svg"), plot(&all))?;
        }
        bar.finish_and_clear();
        print!("{}", table(&all));
        Ok(Exit::OK)
    }
}

fn size(text: &str) -> Result<Size, &'static str> {
    let parse = |(sites, relays): (&str, &str)| {
        Some(Size { sites: sites.parse().ok()?, relays_per_site: relays.parse().ok()? })
    };
    let size = text.split_once('x').and_then(parse).filter(|size| size.sites >= 3);
    size.ok_or("write it as 140x60, with at least three sites")
}
