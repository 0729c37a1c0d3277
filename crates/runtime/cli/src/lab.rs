//! `meshline lab`

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use lab::{Cluster, Lab, Options, Progress, Remote, Stop, Store};
use scenario::Scenario;

use crate::arguments::{NewCall, ScenarioFile};
use crate::outcome::show_logs;
use crate::{Exit, Outcome};

#[derive(clap::Subcommand)]
pub enum Args {
    /// Run a scenario, and write its report
    Run {
        #[command(flatten)]
        setting: Setting,
        /// The folder for the report, the records and the logs
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// Use this seed instead of the scenario's
        #[arg(long)]
        seed: Option<u64>,
        /// Whether callers share addresses, which is far cheaper [default: only above 600,000 packets/s]
        #[arg(long, value_name = "BOOL")]
        shared_addresses: Option<bool>,
        /// Run the same calls with no overlay: each packet once, by one relay at each site and the direct link
        #[arg(long)]
        plain: bool,
    },
    /// Start a scenario's world, without its calls or faults, and keep it up until Ctrl-C
    Up {
        #[command(flatten)]
        setting: Setting,
        /// The folder for cluster.json and the logs
        #[arg(long)]
        dir: PathBuf,
    },
    /// Start one fault in a world that is up
    Fault {
        /// The world's folder
        #[arg(long)]
        dir: PathBuf,
        /// Its keys, as in a scenario: 'kind = "cut", target = ["london", "paris"], for_s = 2'
        fault: String,
    },
    /// Write the two credentials of a new call in a world that is up, for `meshline connect`
    Call {
        /// The world's folder
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        call: NewCall,
    },
    /// Become a program that dies with the lab that started it
    #[command(hide = true)]
    Tether { lab: u32, program: PathBuf, arguments: Vec<OsString> },
}

#[derive(clap::Args)]
pub struct Setting {
    #[command(flatten)]
    scenario: ScenarioFile,
    /// Store control messages in redb even if etcd is installed
    #[arg(long)]
    redb: bool,
    /// Give each lane of these sites or relays a core of its own, such as london,paris/0
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    pin: Vec<String>,
    /// Run this `meshline` program as the relays [default: this one]
    #[arg(long, value_name = "PROGRAM")]
    relays: Option<PathBuf>,
}

impl Setting {
    fn load(&self, dir: PathBuf) -> anyhow::Result<(Scenario, Options)> {
        let store = if self.redb { Store::Redb } else { Store::best_installed() };
        let (pinned, relays) = (self.pin.clone(), self.relays.clone());
        Ok((self.scenario.load()?, Options { pinned, relays, ..Options::new(dir, store)? }))
    }
}

impl Args {
    pub fn run(self) -> Outcome {
        match self {
            Self::Run { setting, out, seed, shared_addresses, plain } => {
                let (scenario, options) = setting.load(out)?;
                let scenario = Scenario { seed: seed.unwrap_or(scenario.seed), plain, ..scenario };
                return run(&scenario, &Options { shared_addresses, ..options });
            }
            Self::Up { setting, dir } => {
                let (scenario, options) = setting.load(dir)?;
                up(&scenario, &options)?;
            }
            Self::Tether { lab, program, arguments } => {
                Err(lab::tether(lab, Command::new(program).args(arguments)))?
            }
            Self::Fault { dir, fault } => println!("{}", Remote::at(&dir).fault(&fault)?),
            Self::Call { dir, call } => {
                call.write(&Remote::at(&dir).call(&call.from, &call.to, call.video(), call.pages)?)?
            }
        }
        Ok(Exit::OK)
    }
}

fn run(scenario: &Scenario, options: &Options) -> Outcome {
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len} s  {msg}")?;
    let bar = ProgressBar::new(Duration::from(scenario.duration).as_secs()).with_style(style);
    bar.set_message("starting the world");
    let report = lab::run(scenario, options, &Stop::on_signals()?, |Progress { at, calls }| {
        bar.set_position(Duration::from(at).as_secs());
        bar.set_message(format!("{calls} calls"));
    });
    bar.finish_and_clear();
    Ok(Exit::with_summary(&report?, &options.dir))
}

fn up(scenario: &Scenario, options: &Options) -> anyhow::Result<()> {
    show_logs();
    let stop = Stop::on_signals()?;
    let lab = Lab::up(scenario, options, &stop)?;
    let (relays, file) = (lab.handle().cluster().relays.len(), options.dir.join(Cluster::FILE));
    println!("{relays} relays are up, and listed in {}. Ctrl-C stops them.", file.display());
    println!("The dashboard is at {}", lab.handle().cluster().dashboard);
    while !stop.is_asked() && !lab.has_failed() {
        std::thread::sleep(Duration::from_millis(50));
    }
    lab.stop()
}
