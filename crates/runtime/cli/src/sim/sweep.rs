//! `meshline sim sweep`

use std::path::PathBuf;

use scenario::Atlas;
use scenario::file::File;
use sim::sweep::{
    Summary, Trial, Worlds, sweep, with_local_calls, with_misplaced_callers, with_mixed_lanes,
    with_severed_relays,
};

use super::{Common, progress_bar, write};
use crate::outcome::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// How many scenarios to try
    #[arg(long, value_name = "N")]
    seeds: u32,
    /// The first seed
    #[arg(long, value_name = "S", default_value_t = 0)]
    first: u32,
    /// Draw the second sweep's worlds: real queues, stalls, shared risks, hubs and more
    #[arg(long)]
    realistic: bool,
    /// Also give the second sweep's callers last miles: Wi-Fi, mobile networks and narrow uplinks
    #[arg(long, requires = "realistic")]
    last_miles: bool,
    /// Make the second sweep's callers stock WebRTC clients, with last miles for odd seeds
    #[arg(long, requires = "realistic", conflicts_with = "last_miles")]
    webrtc: bool,
    /// The same by TURN, over TCP for one seed in three
    #[arg(long, requires = "realistic", conflicts_with_all = ["last_miles", "webrtc"])]
    turn: bool,
    /// Add calls within one site
    #[arg(long)]
    local: bool,
    /// Add callers whose credentials name the wrong site
    #[arg(long)]
    misplaced: bool,
    /// Give the relays different numbers of lanes, from 1 to 8
    #[arg(long)]
    lanes: bool,
    /// Replace the faults with relays that lose other relays, but not their callers
    #[arg(long)]
    severed: bool,
    /// Where to write seeds.tsv, with a line for each seed, and the scenarios that fail
    #[arg(long, value_name = "DIR", default_value = "target/sweep")]
    out: PathBuf,
    #[command(flatten)]
    common: Common,
}

impl Args {
    pub fn run(self) -> Outcome {
        let atlas = Atlas::open(self.common.world.as_deref())?;
        let mut settings = toml::Table::new();
        let policy = self.common.policy(&mut settings)?;
        let seeds = u64::from(self.first)..u64::from(self.first) + u64::from(self.seeds);

        let (bar, mut trials) = (progress_bar(self.seeds.into()), Vec::new());
        let mut failed = 0;
        sweep(
            |seed| self.invent(seed, &atlas),
            seeds,
            &atlas,
            policy,
            self.common.threads(),
            |trial| {
                failed += usize::from(!trial.failures.is_empty());
                trials.push(trial);
                bar.inc(1);
                bar.set_message(format!("{} seeds, {failed} failed", trials.len()));
            },
        );
        bar.finish_and_clear();

        trials.sort_by_key(|trial| trial.seed);
        for trial in trials.iter().filter(|trial| !trial.failures.is_empty()) {
            self.explain(trial, &File { policy: settings.clone(), ..self.invent(trial.seed, &atlas).0 })?;
        }
        let lines: Vec<_> = trials.iter().map(|trial| format!("{trial}\n")).collect();
        write(&self.out, "seeds.tsv", &format!("{}\n{}", Trial::HEADINGS, lines.concat()))?;
        print!("{}", Summary(&trials));
        Ok(Exit::passed(failed == 0))
    }

    fn invent(&self, seed: u64, atlas: &Atlas) -> (File, &'static str) {
        let invented = self.worlds().0.invent(seed, atlas);
        let invented = if self.local { with_local_calls(invented) } else { invented };
        let invented = if self.misplaced { with_misplaced_callers(invented, atlas) } else { invented };
        let invented = if self.severed { with_severed_relays(invented) } else { invented };
        if self.lanes { with_mixed_lanes(invented, atlas) } else { invented }
    }

    /// The worlds that were asked for, and the option that asks for them.
    fn worlds(&self) -> (Worlds, &'static str) {
        match (self.realistic, self.last_miles) {
            (false, _) => (Worlds::Basic, ""),
            _ if self.webrtc => (Worlds::WebRtc, " --realistic --webrtc"),
            _ if self.turn => (Worlds::Turn, " --realistic --turn"),
            (true, false) => (Worlds::Realistic, " --realistic"),
            (true, true) => (Worlds::LastMiles, " --realistic --last-miles"),
        }
    }

    fn explain(&self, trial: &Trial, scenario: &File) -> Result<(), String> {
        let stem = self.out.join(format!("seed-{}", trial.seed));
        let path = write(&self.out, &format!("seed-{}.toml", trial.seed), &scenario.to_string())?;
        let kinds: Vec<_> = trial.hits.iter().map(|hit| hit.kind).collect();
        println!("seed {} ({}: {})", trial.seed, trial.traits.join(", "), kinds.join(", "));
        trial.failures.iter().for_each(|failure| println!("  {failure}"));
        let world =
            self.common.world.as_ref().map_or(String::new(), |dir| format!(" --world {}", dir.display()));
        println!("  replay: meshline sim run {} --out {}{world} --notices", path.display(), stem.display());
        if trial.failures.iter().any(|failure| failure.starts_with("ledgers")) {
            let options = [
                (true, self.worlds().1),
                (self.local, " --local"),
                (self.misplaced, " --misplaced"),
                (self.lanes, " --lanes"),
                (self.severed, " --severed"),
            ];
            let options = options.map(|(is_given, option)| if is_given { option } else { "" }).concat();
            println!("  audit:  meshline sim sweep --first {} --seeds 1{options}{world}", trial.seed);
        }
        Ok(())
    }
}
