//! `meshline publish`

use std::thread::sleep;
use std::time::{Duration, Instant};

use daemon::admin::{Client, Console, Report};
use daemon::publish;
use directory::Version;

use crate::operator::Whereabouts;
use crate::{Exit, Outcome};

/// How long `--wait` waits, and how often it asks.
const PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub whereabouts: Whereabouts,
    /// The admin URL of the relay to give it to [default: the first in the directory that answers]
    #[arg(long, value_name = "URL")]
    to: Option<String>,
    /// Its serial number [default: the next, if the file has changed since it was signed]
    #[arg(long)]
    serial: Option<u64>,
    /// Wait until every relay that answers has it in force; exits with 1 if one does not take it
    #[arg(long)]
    wait: bool,
}

impl Args {
    pub fn run(self) -> Outcome {
        let signed = publish::sign(&self.whereabouts.directory(), self.serial)?;
        let version = signed.version();
        println!("{} is spreading directory {version}", publish::send(&signed, self.to)?);
        Ok(Exit::passed(!self.wait || wait(&self.whereabouts.console()?, version)))
    }
}

/// Says whether the relays that answer, of which there must be some, took up the directory or a later one.
fn wait(console: &Console, version: Version) -> bool {
    let (began, name) = (Instant::now(), version.to_string());
    let has_it =
        |report: &Report| report.directory.version == name || report.directory_serial > version.serial;
    let has_refused =
        |report: &Report| report.directory.problem.as_ref().is_some_and(|it| it.contains(&name));
    let mut reports = console.ask_all(&[], Client::status);
    loop {
        let is_awaited = |report: &Report| !has_it(report) && !has_refused(report);
        let awaited = reports.iter().filter(|(_, report)| report.as_ref().is_ok_and(is_awaited));
        let awaited: Vec<_> = awaited.map(|(&relay, _)| relay).collect();
        if awaited.is_empty() || began.elapsed() >= PATIENCE {
            break;
        }
        sleep(POLL);
        reports.extend(console.ask_each(awaited, Client::status));
    }
    let (done, behind): (Vec<_>, Vec<_>) = reports.values().flatten().partition(|report| has_it(report));
    for Report { status, directory, .. } in &behind {
        let problem = directory.problem.as_deref().unwrap_or("nothing newer has reached it");
        println!("{} has directory {}: {problem}", status.name, directory.version);
    }
    let (silent, seconds) = (reports.len() - done.len() - behind.len(), began.elapsed().as_secs_f64());
    println!(
        "in force at {} of {} relays after {seconds:.1} s; {silent} did not answer",
        done.len(),
        reports.len()
    );
    behind.is_empty() && !done.is_empty()
}
