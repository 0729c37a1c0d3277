//! `meshline publish`

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use daemon::admin::{Client, Console};
use daemon::publish;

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
        let version = signed.version().to_string();
        println!("{} is spreading directory {version}", publish::send(&signed, self.to)?);
        Ok(Exit::passed(!self.wait || wait(&self.whereabouts.console()?, &version)))
    }
}

/// Says whether every relay that answers took up the directory.
fn wait(console: &Console, version: &str) -> bool {
    let (began, directory) = (Instant::now(), &console.listing.directory);
    let mut reports = console.ask_all(&[], Client::status);
    let behind = |reports: &BTreeMap<_, Result<daemon::admin::Report, _>>| -> BTreeMap<_, _> {
        let answers = reports.iter().filter_map(|(&id, it)| Some((id, it.as_ref().ok()?.directory.clone())));
        answers.filter(|(_, it)| it.version != version).collect()
    };
    while began.elapsed() < PATIENCE {
        let has_refused = |problem: &String| problem.contains(version);
        let mut awaited = behind(&reports);
        awaited.retain(|_, it| !it.problem.as_ref().is_some_and(has_refused));
        if awaited.is_empty() {
            break;
        }
        sleep(POLL);
        reports.extend(console.ask_each(awaited.into_keys().collect(), Client::status));
    }
    let (behind, silent) = (behind(&reports), reports.values().filter(|report| report.is_err()).count());
    for (&relay, it) in &behind {
        let problem = it.problem.as_deref().unwrap_or("nothing newer has reached it");
        println!("{} has directory {}: {problem}", directory.relay_name(relay), it.version);
    }
    let (done, seconds) = (reports.len() - behind.len() - silent, began.elapsed().as_secs_f64());
    println!("in force at {done} of {} relays after {seconds:.1} s; {silent} did not answer", reports.len());
    behind.is_empty()
}
