//! `meshline bench sidecar`

use std::path::PathBuf;

use bench::{Media, Rig, Role, Testbed, Wiring};
use clap::value_parser;
use wire::Span;

use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// The loads to measure, in legs of audio. Each leg has 50 packets and 10 reports a second each way
    #[arg(default_values_t = [400, 800], value_parser = value_parser!(u16).range(1..=12_000))]
    legs: Vec<u16>,
    /// Seconds for which each is measured
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u64).range(1..=240))]
    seconds: u64,
    /// Connect everything over loopback [default: over veth, if this user may]
    #[arg(long)]
    loopback: bool,
    /// At the last load, restart the sidecar and then kill one of its edges
    #[arg(long)]
    faults: bool,
    /// The program whose sidecar is measured [default: this one]
    #[arg(long)]
    program: Option<PathBuf>,
}

impl Args {
    pub fn run(mut self) -> Outcome {
        let veth = || Wiring::Veth.check().inspect_err(|why| eprintln!("Measuring over loopback: {why:#}"));
        let wiring = if !self.loopback && veth().is_ok() { Wiring::Veth } else { Wiring::Loopback };
        let program = self.program.map_or_else(std::env::current_exe, Ok)?;
        let bed = Testbed { program, wiring, last_mile: Default::default(), cores: lab::usable_cores()? };
        let mut rig = Rig::start(&bed, Role::Sidecar, Media::Audio)?;
        println!("{:26}  legs /core busy% ns/pkt loss% p50ms p99ms", "");
        self.legs.sort_unstable();
        let mut all_carried = true;
        for legs in self.legs {
            rig.grow(legs.into())?;
            let reading = rig.read(Span::from_secs(self.seconds))?;
            let verdict = match (reading.is_carried(), reading.generator_fell_behind()) {
                (true, _) => "carried",
                (false, true) => "GENERATOR TOO SLOW",
                (false, false) => "NOT CARRIED",
            };
            super::relay::show(verdict, &reading);
            all_carried &= reading.is_carried();
        }
        if self.faults {
            println!("a restart cost the mean stream {:.0} ms", rig.restart_server()?.as_millis_f64());
            println!("an edge's death cost it {:.0} ms", rig.kill_edge()?.as_millis_f64());
        }
        Ok(Exit::passed(all_carried))
    }
}
