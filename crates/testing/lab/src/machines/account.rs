//! What each host notes about itself, so that a host which was too small can be told from a fault of the relays.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::Result;
use check::Run;
use serde::{Deserialize, Serialize};
use wire::Span;

use super::meter::Second;
use crate::operator::{Change, Uptake, seconds};

#[derive(Default, Serialize, Deserialize)]
pub struct Account {
    /// How long after their start its relays and stores were all ready.
    pub ready_after: Option<Span>,
    /// The same for each relay that was ever ready, by name.
    pub relays_ready_after: BTreeMap<String, Span>,
    /// Its relays' names, in the order of `uptake`.
    pub relays: Vec<String>,
    pub uptake: Uptake,
    pub seconds: Vec<Second>,
}

/// A line of `hosts.csv`. All but `ready_s` is from time 0 on.
#[derive(Serialize)]
struct Summary {
    host: usize,
    ready_s: f64,
    busy: f64,
    most_busy: f64,
    most_memory_mib: u64,
    withheld: f64,
    longest_stall_ms: f64,
}

/// A line of `steps.csv`: how long one relay took over its start, or over an operator's change.
#[derive(Serialize)]
struct Step<'a> {
    step: &'a str,
    began_s: f64,
    host: usize,
    relay: &'a str,
    /// Empty if it never finished.
    took_s: Option<f64>,
}

impl Account {
    pub const FILE: &str = "host.json";

    fn summary(&self, host: usize) -> Summary {
        let played = || self.seconds.iter().filter(|it| it.until_s > 0.0);
        let most = |of: fn(&Second) -> f64| played().map(of).fold(0.0, f64::max);
        let mean = |of: fn(&Second) -> f64| played().map(of).sum::<f64>() / played().count().max(1) as f64;
        Summary {
            host,
            ready_s: rounded(self.ready_after.map_or(f64::INFINITY, seconds)),
            busy: rounded(mean(Second::busy)),
            most_busy: rounded(most(Second::busy)),
            most_memory_mib: most(|it| it.memory_mib as f64) as u64,
            withheld: rounded(mean(|it| it.withheld / it.cores as f64)),
            longest_stall_ms: most(|it| it.stall_ms),
        }
    }
}

/// Adds the worst of the hosts' `accounts` to `run`, and writes `hosts.csv` and `seconds.csv` in `dir`.
pub fn sum_up(accounts: &[(usize, Account)], run: &mut Run, dir: &Path) -> Result<()> {
    let hosts = Vec::from_iter(accounts.iter().map(|(host, it)| it.summary(*host)));
    let most = |of: fn(&Summary) -> f64| hosts.iter().map(of).fold(0.0, f64::max);
    run.modelled.push(format!(
        "Of {} hosts, the slowest was ready after {:.1} s, the busiest used {:.0}% of its cores for a second, and the \
         fullest had {:.0} MiB in use. No core stalled for over {:.0} ms.",
        hosts.len(),
        most(|it| it.ready_s),
        most(|it| it.most_busy * 100.0),
        most(|it| it.most_memory_mib as f64),
        most(|it| it.longest_stall_ms),
    ));
    write_table(&dir.join("hosts.csv"), &hosts)?;
    write_table(&dir.join("seconds.csv"), accounts.iter().flat_map(|(_, it)| &it.seconds))
}

/// Writes `steps.csv` in `dir`. The relays started `warm_up` before time 0.
pub fn write_steps(
    accounts: &[(usize, Account)],
    warm_up: Span,
    changes: &[Change],
    dir: &Path,
) -> Result<()> {
    let relays =
        || accounts.iter().flat_map(|(host, it)| it.relays.iter().map(move |name| (*host, it, name)));
    let starts = relays().map(|(host, account, relay)| {
        let took_s = account.relays_ready_after.get(relay).copied().map(seconds);
        Step { step: "start", began_s: -seconds(warm_up), host, relay, took_s }
    });
    let changes = changes.iter().flat_map(|Change { kind, at, waits }| {
        relays().zip(waits).map(move |((host, _, relay), wait)| Step {
            step: kind,
            began_s: seconds(*at),
            host,
            relay,
            took_s: wait.map(seconds),
        })
    });
    write_table(&dir.join("steps.csv"), starts.chain(changes))
}

fn write_table(path: &Path, rows: impl IntoIterator<Item = impl Serialize>) -> Result<()> {
    let mut table = csv::Writer::from_writer(fs::File::create(path)?);
    rows.into_iter().try_for_each(|row| table.serialize(row))?;
    Ok(table.flush()?)
}

/// To three decimal places.
pub fn rounded(value: f64) -> f64 {
    (value * 1e3).round() / 1e3
}
