//! `meshline load`

use std::num::NonZeroUsize;
use std::path::PathBuf;

use daemon::admin::Console;
use daemon::secrets;
use lab::{Load, Shard, Stop};
use wire::Span;

use crate::arguments::{ScenarioFile, USUAL_DIRECTORY};
use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    scenario: ScenarioFile,
    /// The fleet's directory file, with issuer.key and any admin.key beside it. It must list the scenario's
    /// sites and relays, under the same names
    #[arg(long, value_name = "FILE", default_value = USUAL_DIRECTORY)]
    directory: PathBuf,
    /// Time 0 in seconds since 1970, the same on every host: $(($(date +%s) + 30))
    #[arg(long, value_name = "SECONDS")]
    start: u32,
    /// Play only the parties who are at these sites, and watch only the relays there [default: all]
    #[arg(long, value_name = "SITE,..", value_delimiter = ',')]
    sites: Vec<String>,
    /// Which of the hosts with the same sites this is, from 0
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    shard: String,
    /// How far this host's clock can be from the true time, if you know [default: found from the packets]
    #[arg(long, value_name = "MS")]
    clock_error_ms: Option<f64>,
    /// How many threads play the parties [default: one for each two cores]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// The folder for this host's records
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Args {
    pub fn run(self) -> Outcome {
        let scenario = self.scenario.load()?;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let has_webrtc = scenario.groups.iter().any(|group| group.client == scenario::Client::Webrtc);
        let ice_key = has_webrtc.then(|| secrets::read(&self.directory.with_file_name("ice.key")));
        let load = Load {
            ice_key: ice_key.transpose()?.map(wire::IceKey),
            shard: Shard::new(&scenario.world, &self.sites, &self.shard)?,
            scenario,
            console: Console::open(&self.directory, None)?,
            issuer: secrets::read(&self.directory.with_file_name("issuer.key"))?,
            start: Span::from_secs(self.start.into()),
            clock_error: self.clock_error_ms.map(Span::from_millis_f64),
            threads: self.threads.map_or(cores.div_ceil(2), usize::from),
            real_time: false,
            ferry: None,
            out: self.out,
        };
        for reason in load.run(&Stop::on_signals()?)?.invalid {
            eprintln!("The run is invalid: {reason}.");
        }
        println!("The records are in {}. Give every host's folder to `meshline check`.", load.out.display());
        Ok(Exit::OK)
    }
}
