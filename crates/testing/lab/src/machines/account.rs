//! What each host notes about itself, so that a host which was too small can be told from a fault of the relays.

use std::fs;

use check::Run;
use serde::{Deserialize, Serialize};
use wire::Span;

use crate::operator::{Uptake, seconds};

#[derive(Default, Serialize, Deserialize)]
pub struct Account {
    /// How long after their start its relays and stores were all ready.
    pub ready_after: Option<Span>,
    pub uptake: Uptake,
    /// The share of its cores that was in use, for each second.
    busy: Vec<f64>,
    most_memory_mib: u64,
    /// The kernel's totals at the last reading: ticks in all, and idle.
    #[serde(skip)]
    ticks: Option<(u64, u64)>,
}

impl Account {
    pub const FILE: &str = "host.json";

    /// Takes a reading of the whole machine.
    pub fn sample(&mut self) {
        // The fourth and fifth are the idle time, and that spent waiting for disks.
        let ticks = numbers("/proc/stat", "cpu ");
        let now = (ticks.iter().take(8).sum::<u64>(), ticks.iter().skip(3).take(2).sum::<u64>());
        let share = |before: (u64, u64)| {
            1.0 - now.1.saturating_sub(before.1) as f64 / now.0.saturating_sub(before.0).max(1) as f64
        };
        self.busy.extend(self.ticks.replace(now).map(share));
        let [all, free] =
            ["MemTotal:", "MemAvailable:"].map(|it| numbers("/proc/meminfo", it).iter().sum::<u64>());
        self.most_memory_mib = self.most_memory_mib.max(all.saturating_sub(free) >> 10);
    }

    fn most_busy(&self) -> f64 {
        self.busy.iter().copied().fold(0.0, f64::max)
    }
}

/// Adds the worst of the hosts' `accounts` to `run`, and returns a table of them all.
pub fn sum_up(accounts: &[(usize, Account)], run: &mut Run) -> String {
    let most = |of: fn(&Account) -> f64| accounts.iter().map(|(_, it)| of(it)).fold(0.0, f64::max);
    run.modelled.push(format!(
        "Of {} hosts, the slowest was ready after {:.1} s, the busiest used {:.0}% of its cores for a second, and the \
         fullest had {:.0} MiB in use.",
        accounts.len(),
        most(|it| it.ready_after.map_or(f64::INFINITY, seconds)),
        most(|it| it.most_busy() * 100.0),
        most(|it| it.most_memory_mib as f64),
    ));
    let row = |(index, it): &(usize, Account)| {
        let (ready, mean) = (
            it.ready_after.map_or(f64::INFINITY, seconds),
            it.busy.iter().sum::<f64>() / it.busy.len() as f64,
        );
        format!("{index},{ready:.1},{mean:.2},{:.2},{}\n", it.most_busy(), it.most_memory_mib)
    };
    "host,ready_s,busy,most_busy,most_memory_mib\n".to_owned() + &accounts.iter().map(row).collect::<String>()
}

/// The numbers on the line of a file that begins with `heading`.
fn numbers(file: &str, heading: &str) -> Vec<u64> {
    let text = fs::read_to_string(file).unwrap_or_default();
    let line = text.lines().find(|line| line.starts_with(heading)).unwrap_or_default();
    line.split_whitespace().filter_map(|it| it.parse().ok()).collect()
}
