//! `meshline bench minter`

use std::time::Duration;

use clap::value_parser;

use crate::{Exit, Outcome};

/// The calls a second that one core must mint.
const AIM: f64 = 5_000.0;

#[derive(clap::Args)]
pub struct Args {
    /// Seconds for which it is measured
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u64).range(1..=240))]
    seconds: u64,
    /// How many requests are under way at once
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u16).range(1..=1_000))]
    connections: u16,
}

impl Args {
    pub fn run(self) -> Outcome {
        let length = Duration::from_secs(self.seconds);
        let it = bench::minter::measure(&std::env::current_exe()?, self.connections, length)?;
        println!(
            "{:.0} calls/s, all right. Each took {:.0} µs of the service's core. Median {:.1} ms, p99 {:.1} ms",
            it.calls_per_s, it.cpu_us, it.median_ms, it.p99_ms
        );
        Ok(Exit::passed(it.calls_per_s >= AIM))
    }
}
