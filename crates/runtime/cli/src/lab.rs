//! `meshline lab`

use std::ffi::OsString;
use std::io::Write;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use lab::{Cluster, HostList, HostRun, Lab, Options, Progress, Remote, Stop, Store};
use scenario::Scenario;
use wire::Span;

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
    /// Play one host's part in a scenario on separate machines. Run it on each, with its own --index
    Host(Host),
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

#[derive(clap::Args)]
pub struct Host {
    #[command(flatten)]
    scenario: ScenarioFile,
    /// The list of hosts: on each line an address, and perhaps a city as its zone
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// This host's place in the list, from 0. Without it, the plan is only printed
    #[arg(long, requires_all = ["start", "key", "out"])]
    index: Option<usize>,
    /// When the relays start, in seconds since 1970, the same on every host: $(($(date +%s) + 30))
    #[arg(long, value_name = "SECONDS", requires = "index")]
    start: Option<u32>,
    /// A secret from `meshline keygen`, the same on every host. The fleet's keys are derived from it
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The folder for this host's files, logs and records. The first host writes the report there
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// How long the relays have to become ready, before the first call
    #[arg(long, value_name = "SECONDS", default_value = "45")]
    warm_up_s: u32,
    /// Run this `meshline` program as the relays [default: this one]
    #[arg(long, value_name = "PROGRAM")]
    relays: Option<PathBuf>,
    /// Give each lane of these sites or relays a core of its own, on its host
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    pin: Vec<String>,
    /// How many threads play this host's callers [default: one for every four cores]
    #[arg(long, value_name = "COUNT")]
    threads: Option<std::num::NonZero<usize>>,
    /// Let callers share addresses, which is cheaper. Every host then needs the same --threads
    #[arg(long, requires = "threads")]
    shared_addresses: bool,
}

impl Host {
    fn run(self) -> Outcome {
        let (mut scenario, atlas) = (self.scenario.load()?, self.scenario.atlas()?);
        let list =
            std::fs::read_to_string(&self.hosts).with_context(|| format!("reading {}", self.hosts.display()));
        let hosts = HostList::parse(&list?, &atlas)?;
        hosts.relocate(&mut scenario.world, &atlas);
        let (Some(index), Some(start), Some(key), Some(out)) = (self.index, self.start, self.key, self.out)
        else {
            std::io::stdout().write_all(hosts.describe(&scenario.world, &atlas)?.as_bytes())?;
            return Ok(Exit::OK);
        };
        let _log = show_logs();
        let [start, warm_up] = [start, self.warm_up_s].map(|it| Span::from_secs(it.into()));
        let key = daemon::secrets::read(&key)?;
        let (pinned, threads) = (self.pin, self.threads.map(usize::from));
        let options = Options {
            relays: self.relays,
            pinned,
            shared_addresses: Some(self.shared_addresses),
            ..Options::new(out.clone(), Store::best_installed())?
        };
        let report = HostRun { scenario, hosts, index, key, start, warm_up, threads, options }
            .run(&Stop::on_signals()?)?;
        Ok(report.map_or(Exit::OK, |report| Exit::with_summary(&report, &out)))
    }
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
            Self::Host(host) => return host.run(),
            Self::Up { setting, dir } => {
                let (scenario, options) = setting.load(dir)?;
                up(&scenario, &options)?;
            }
            Self::Tether { lab, program, arguments } => {
                Err(lab::tether(lab, Command::new(program).args(arguments)))?
            }
            Self::Fault { dir, fault } => println!("{}", Remote::at(&dir).fault(&fault)?),
            Self::Call { dir, call } => call.write(&Remote::at(&dir).call(
                &call.from,
                &call.to,
                call.video(),
                call.deadline,
                call.pages,
            )?)?,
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
    let _log = show_logs();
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
