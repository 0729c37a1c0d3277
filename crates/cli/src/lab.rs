//! `meshline lab`

use std::ffi::OsString;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use lab::{Cluster, Lab, Options, Progress, Remote, Stop, Store};
use scenario::Scenario;
use wire::{Class, Credential};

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
        /// Where party A is
        #[arg(long, value_name = "SITE")]
        from: String,
        /// Where party B is
        #[arg(long, value_name = "SITE")]
        to: String,
        /// Let the call carry video as well as audio
        #[arg(long)]
        video: bool,
        /// The file for party A's credential
        a: PathBuf,
        /// The file for party B's
        b: PathBuf,
    },
    /// Become a program that dies with the lab that started it
    #[command(hide = true)]
    Tether { lab: u32, program: PathBuf, arguments: Vec<OsString> },
}

#[derive(clap::Args)]
pub struct Setting {
    /// The scenario's file
    scenario: PathBuf,
    /// A folder with sites.csv and rtt.csv, instead of the built-in world
    #[arg(long, value_name = "DIR")]
    world: Option<PathBuf>,
    /// Store control messages in redb even if etcd is installed
    #[arg(long)]
    redb: bool,
}

impl Setting {
    fn load(&self, dir: PathBuf) -> anyhow::Result<(Scenario, Options)> {
        let store = if self.redb { Store::Redb } else { Store::best_installed() };
        Ok((Scenario::load(&self.scenario, self.world.as_deref())?, Options::new(dir, store)?))
    }
}

impl Args {
    pub fn run(self) -> Outcome {
        match self {
            Self::Run { setting, out, seed, shared_addresses } => {
                let (scenario, options) = setting.load(out)?;
                let scenario = Scenario { seed: seed.unwrap_or(scenario.seed), ..scenario };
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
            Self::Call { dir, from, to, video, a, b } => {
                let class = if video { Class::Video } else { Class::Audio };
                for (credential, path) in Remote::at(&dir).call(&from, &to, class)?.iter().zip([a, b]) {
                    write(credential, &path).with_context(|| format!("writing {}", path.display()))?;
                }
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
    Ok(Exit::with_summary(&report?))
}

fn up(scenario: &Scenario, options: &Options) -> anyhow::Result<()> {
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).with_target(false).init();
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

/// A credential has the call's secret in it, so only its owner may read it.
fn write(credential: &Credential, path: &Path) -> std::io::Result<()> {
    let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
    writeln!(file, "{}", serde_json::to_string_pretty(credential)?)
}
