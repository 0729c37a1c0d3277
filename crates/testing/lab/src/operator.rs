//! The operator's commands in a scenario, `deny` and `publish`, and how soon the relays put their changes in force.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use check::Run;
use daemon::Listing;
use scenario::Upkeep;
use serde::{Deserialize, Serialize};
use wire::Span;

use crate::threads::Threads;
use crate::{Options, time};

/// What a relay logs when it has put a change in force.
const IN_FORCE: &str = "new directory";

const DAY: Span = Span::from_secs(86_400);

/// Runs each command in the background.
pub struct Operator(Threads<Order>);

/// A command that has ended.
struct Order {
    change: Upkeep,
    /// When it began: since time 0, and by the wall clock.
    at: Span,
    wall: Span,
    took: Result<Span>,
}

/// When each of some relays put a change in force, as times of day by their logs.
#[derive(Default, Serialize, Deserialize)]
pub struct Uptake(pub Vec<Vec<Span>>);

/// How a command went.
pub struct Change {
    pub kind: &'static str,
    /// When it began, since time 0.
    pub at: Span,
    /// How long each relay of the [`Uptake`] took to put it in force, if it did.
    pub waits: Vec<Option<Span>>,
}

impl Operator {
    pub fn new() -> Self {
        Self(Threads::new())
    }

    /// Begins a `change` to the fleet in the options' folder, `at` this time since time 0.
    pub fn begin(&mut self, at: Span, change: Upkeep, options: &Options) -> std::io::Result<()> {
        let (options, wall) = (options.clone(), time::wall());
        self.0.spawn("operator", move |_| Order {
            change,
            at,
            wall,
            took: command(change, at, &options).map(|()| time::wall() - wall),
        })
    }

    /// Waits for the commands, and tells `run` how they went. One that failed has tested nothing.
    pub fn finish(self, uptake: &Uptake, run: &mut Run) -> Vec<Change> {
        let (orders, mut changes) = (self.0.finish(), Vec::new());
        for (index, Order { change, at, wall, took }) in orders.iter().enumerate() {
            let what = format!("`meshline {}` at {:.0} s", change.kind(), seconds(*at));
            let until_next = orders.get(index + 1).map_or(DAY / 2, |next| next.wall - *wall);
            let waits = uptake.waits(*wall, until_next);
            match took {
                Err(error) => run.invalid.push(format!("{what} failed: {error:#}")),
                Ok(took) => run.modelled.push(format!(
                    "{what} returned after {:.1} s. {} of {} relays had the change in force, the last after {:.1} s.",
                    seconds(*took),
                    waits.iter().flatten().count(),
                    uptake.0.len(),
                    seconds(waits.iter().flatten().copied().max().unwrap_or_default()),
                )),
            }
            changes.push(Change { kind: change.kind(), at: *at, waits });
        }
        changes
    }
}

impl Uptake {
    pub fn read<'a>(logs: impl Iterator<Item = &'a Path>) -> Self {
        let times =
            |log: &str| log.lines().filter(|it| it.contains(IN_FORCE)).filter_map(time_of_day).collect();
        Self(logs.map(|log| times(&std::fs::read_to_string(log).unwrap_or_default())).collect())
    }

    /// How long after the `wall` time each relay next took a change, if it did so `within` this time.
    fn waits(&self, wall: Span, within: Span) -> Vec<Option<Span>> {
        let wait = |at: &Span| Span((at.0 + DAY.0 - wall.0 % DAY.0) % DAY.0);
        self.0.iter().map(|times| times.iter().map(wait).min().filter(|&it| it < within)).collect()
    }
}

fn command(change: Upkeep, at: Span, options: &Options) -> Result<()> {
    let directory = options.dir.join("directory.toml");
    let mut command = Command::new(&options.program);
    command.args([change.kind(), "--directory"]).arg(&directory);
    if change == Upkeep::Deny {
        command.args(["--user", &format!("user-{}", at.0)]);
    } else {
        // The file is edited as an operator would, so that it keeps the serial number that it was made from.
        let mbps = Listing::read(&directory)?.directory.link_rate.as_mbps() * Upkeep::NEW_CAPACITY;
        let text = std::fs::read_to_string(&directory)?;
        let line = text.lines().find(|it| it.starts_with("link_mbps")).context("there is no `link_mbps`")?;
        std::fs::write(&directory, text.replacen(line, &format!("link_mbps = {mbps:.3}"), 1))?;
    }
    let output = command.output()?;
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).trim()
    );
    Ok(())
}

/// That of a log line which begins as `2027-01-08T14:22:11.123456Z`.
fn time_of_day(line: &str) -> Option<Span> {
    let mut fields = line.split_once('T')?.1.split_once('Z')?.0.split(':');
    let seconds = fields.try_fold(0.0, |sum, field| Some(sum * 60.0 + field.parse::<f64>().ok()?))?;
    Some(Span::from_millis_f64(seconds * 1e3))
}

pub fn seconds(span: Span) -> f64 {
    span.as_millis_f64() / 1e3
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_counts_if_it_took_a_change_between_this_command_and_the_next_even_across_midnight() {
        let at = |time: &str| vec![time_of_day(&format!("2027-01-08T{time}Z  INFO new directory")).unwrap()];
        let uptake = Uptake(vec![at("00:00:01.5"), at("23:59:58.0"), at("00:00:30.0"), Vec::new()]);
        let began = DAY * 20_000 - Span::from_secs(1);
        assert_eq!(
            uptake.waits(began, Span::from_secs(10)),
            [Some(Span::from_millis(2_500)), None, None, None]
        );
    }
}
