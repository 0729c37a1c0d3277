//! `meshline bench store`

use std::path::PathBuf;
use std::time::Duration;

use clap::value_parser;
use mailbox::Limits;
use mailbox::bench::{self, Load, Sample};
use mailbox::store::{Config, LocalCell};
use wire::mail::MAX_FRAGMENT;

use crate::{Exit, Outcome};

/// The design's target for the whole fleet, in messages a second.
const FLEET_RATE: f64 = 200_000.0;
/// The size counts as level if it grows by less than this, which is the noise of ten samples of a sawtooth.
const LEVEL: f64 = 1.05;
/// The rate counts as held if this share of it was: a stall across the end of the run costs a little.
const HELD: f64 = 0.995;

#[derive(clap::Args)]
pub struct Args {
    /// Messages a second
    #[arg(long, default_value_t = 8_000, value_parser = value_parser!(u64).range(1..))]
    rate: u64,
    /// Seconds to hold it for. The size can be level only if this is well over six times the retention
    #[arg(long, default_value_t = 600, value_parser = value_parser!(u64).range(3..))]
    duration: u64,
    /// Bytes in each message
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u64).range(..=MAX_FRAGMENT as u64))]
    bytes: u64,
    /// Seconds for which a message is kept, and then remembered as expired
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u64).range(10..))]
    retention: u64,
    /// The folder to keep the cell under, which decides the disk that is measured
    #[arg(long, default_value = ".")]
    dir: PathBuf,
}

impl Args {
    pub fn run(self) -> Outcome {
        let dir = tempfile::tempdir_in(&self.dir)?;
        let mut cell = LocalCell::new(std::env::current_exe()?, Config::local(&dir.path().canonicalize()?));
        (0..3).try_for_each(|place| cell.start(place))?;
        cell.settle(Duration::from_secs(30))?;

        let limits = Limits { retention_s: self.retention, memory_s: self.retention, ..Limits::default() };
        let [duration, interval] = [self.duration, self.duration.div_ceil(30)].map(Duration::from_secs);
        let load = Load { rate: self.rate, duration, bytes: self.bytes as usize, limits, interval };
        println!("  time   stored/s   p50 ms   p99 ms   max ms   file MB   in use MB");
        let verdict = bench::run(&cell, load, |sample| row(&format!("{} s", sample.at.as_secs()), sample))?;
        row("all", &verdict.whole);

        let bench::Verdict { verified, lost, failed, growth, whole } = verdict;
        println!("read back {verified}, lost {lost}, failed {failed}");
        println!("size in the last third: {growth:.3} times that in the middle third");
        let passed = lost + failed == 0 && growth < LEVEL && whole.rate >= self.rate as f64 * HELD;
        if passed {
            let [some, all] = [0.05, 1.0].map(|share| (FLEET_RATE * share / whole.rate.round()).ceil());
            println!("cells for {FLEET_RATE} messages/s: {some} if 5% are stored, {all} if all are");
        } else {
            println!("the cell did not hold {} messages/s at a level size", self.rate);
        }
        Ok(Exit::passed(passed))
    }
}

fn row(label: &str, sample: &Sample) {
    let Sample { rate, latency_ms: [median, p99, max], .. } = sample;
    let [file, used] = [sample.bytes, sample.used_bytes].map(|bytes| bytes as f64 / 1e6);
    println!("{label:>6} {rate:>10.0} {median:>8.1} {p99:>8.1} {max:>8.1} {file:>9.1} {used:>11.1}");
}
