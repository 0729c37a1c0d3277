//! `meshline sim run`

use std::path::PathBuf;

use daemon::Listing;
use indicatif::ProgressBar;
use scenario::Scenario;
use sim::publication::{self, Publication};
use sim::{Happening, Watcher};
use wire::{Directory, Span};

use super::{Common, progress_bar};
use crate::outcome::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// The scenario's file
    scenario: PathBuf,
    /// Where to write report.json, report.html and the records
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Use this instead of the scenario's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Keep the calls and faults, but change their luck: begin them the Nth of 999 fractions of 100 ms later
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u64).range(..1_000))]
    nudge: u64,
    /// Have only about N calls send every packet [default: all, or 10,200 if over 50,000 are up at once]
    #[arg(long, value_name = "N")]
    sample: Option<u32>,
    /// Print faults and what relays notice to standard error: all, or the lines that contain TEXT
    #[arg(long, value_name = "TEXT", num_args = 0..=1, default_missing_value = "")]
    notices: Option<String>,
    /// Run the same calls with no overlay: each packet once, by one relay at each site and the direct link
    #[arg(long)]
    plain: bool,
    /// Stop one relay at the start, publish a directory without it so many seconds later, and time its spread
    #[arg(long, value_name = "SECONDS", conflicts_with = "plain")]
    publish_at: Option<f64>,
    /// Have that directory change every relay's entry, so that all of it must be sent
    #[arg(long, requires = "publish_at")]
    rewrite: bool,
    #[command(flatten)]
    common: Common,
}

impl Args {
    pub fn run(self) -> Outcome {
        let scenario = Scenario::load(&self.scenario, self.common.world.as_deref())?;
        let mut scenario = sim::nudged(&scenario, self.nudge);
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        scenario.plain = self.plain;
        let policy = self.common.policy(&mut scenario.policy)?;
        check::clear(&self.out).map_err(|error| format!("can't write to {}: {error}", self.out.display()))?;

        let bar = progress_bar(scenario.duration.0).with_message("starting the relays");
        let mut screen = Screen { world: &scenario.world, bar, notices: self.notices };
        let sample = sim::Sample::of(&scenario, self.sample);
        if scenario.plain && !sample.is_all() {
            Err("--plain sends every packet of every call, and can't take a sample: use fewer calls"
                .to_owned())?;
        }
        let threads = self.common.threads();
        let (run, recordings) = match self.publish_at {
            None => sim::run_sampled(&scenario, sample, policy, threads, &mut screen),
            Some(seconds) => {
                let text =
                    |it: &Directory| Listing { directory: it.clone(), admin: Default::default() }.text();
                let plan =
                    Publication { at: Span::from_millis_f64(seconds * 1e3), is_rewrite: self.rewrite, text };
                let (run, recordings, spreading) =
                    publication::run(&scenario, sample, &plan, (policy, threads), &mut screen);
                let figures = serde_json::to_string(&spreading)?;
                screen.bar.suspend(|| println!("The directory's spread: {figures}"));
                std::fs::write(self.out.join("directory.json"), figures)?;
                (run, recordings)
            }
        };
        screen.bar.set_message("judging the records");
        let report = check::conclude(&self.out, &run, &recordings);
        screen.bar.finish_and_clear();

        Ok(Exit::with_summary(&report?, &self.out))
    }
}

struct Screen<'a> {
    world: &'a scenario::World,
    bar: ProgressBar,
    notices: Option<String>,
}

impl Watcher for Screen<'_> {
    fn progress(&mut self, since_zero: Span) {
        self.bar.set_position(since_zero.0);
        self.bar.set_message(format!("{:.1} s simulated", since_zero.as_millis_f64() / 1e3));
    }

    fn happened(&mut self, since_zero: Option<Span>, what: Happening<'_>) {
        let Some(wanted) = &self.notices else { return };
        let when =
            since_zero.map_or("starting".into(), |since| format!("{:.4}", since.as_millis_f64() / 1e3));
        let line = match what {
            Happening::Notice(relay, notice) => {
                format!("{when:>9} {:<18} {notice}", self.world.relay_name(relay))
            }
            Happening::Fault(action) => format!("{when:>9} {:<18} {}", "FAULT", action.describe(self.world)),
        };
        if line.contains(wanted) || matches!(what, Happening::Fault(_)) {
            self.bar.suspend(|| eprintln!("{line}"));
        }
    }
}
