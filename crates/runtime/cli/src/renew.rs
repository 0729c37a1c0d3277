//! `meshline renew`, and the same as a chore of `meshline enrol`

use std::collections::BTreeMap;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use daemon::admin::{Client, Console, Report};
use daemon::{CellEpoch, Problem};
use operator::publish::{Change, Edition, last_valid};
use tracing::{info, warn};
use wire::{CellId, Directory, Renewal};

use crate::{Exit, Outcome, publish};

/// New numbers are drawn from here on, and leave the lower ones to the cells that operators add.
const LOWEST_NUMBER: u16 = 1_000;

/// How long a cell that has just started is waited for. Its proxies may vote for 10 s.
const PATIENCE: Duration = Duration::from_secs(20);
const POLL: Duration = Duration::from_millis(250);

/// The rest between two looks of the registrar, and how much longer it is for each relay, since a look reads the directory.
const ROUND: Duration = Duration::from_secs(1);
const ROUND_PER_RELAY: Duration = Duration::from_millis(1);

#[derive(clap::Args)]
#[group(id = "renew")]
pub struct Args {
    #[command(flatten)]
    publish: publish::Args,
}

impl Args {
    pub fn run(self) -> Outcome {
        let (seen, unseen) = self.ask_proxies()?;
        let epochs = in_doubt(seen);
        let mut exit = Exit::OK;
        if !epochs.is_empty() {
            // A directory that was restored has forgotten its later numbers, so the next in order may be in tokens.
            let seed = rand::random();
            exit = self.publish.publish(Some(&|fleet, listing| {
                listing.directory.renewals = renewed(&fleet.listing.directory, &epochs, seed);
                Ok(())
            }))?;
        } else if unseen.is_none() {
            println!("no cell is in doubt");
        }
        let Some(cell) = unseen else { return Ok(exit) };
        let what = format!("no proxy that answers has seen cell {} serve", cell.0);
        Err(Problem::new(
            what,
            "start its stores, start and upgrade its proxies, or name a tunnel to a proxy with --to, and run this again",
        )
        .into())
    }

    /// Asks those whose admin URLs are listed, and any at the tunnels that `--to` names.
    fn ask_proxies(&self) -> Result<(Vec<CellEpoch>, Option<CellId>), Problem> {
        let (whereabouts, tunnels) = (&self.publish.whereabouts, &self.publish.to);
        let console = match tunnels.is_empty() {
            true => whereabouts.console()?,
            false => {
                Console::through(tunnels, Console::newest_listing(&whereabouts.directory(), tunnels)?, None)
            }
        };
        // Only this one may have a token.
        let listed = if tunnels.is_empty() { None } else { whereabouts.console().ok() };
        let directory = &console.listing.directory;
        let ask = || {
            let listed = reports_of_proxies(listed.as_ref().unwrap_or(&console));
            let reports = listed.chain(tunnels.iter().map(|url| Client::new(url, None).status()));
            reports.flatten().flat_map(|report| report.epochs).collect()
        };
        Ok(wait_for_epochs(directory, ask))
    }
}

/// Renews each cell that comes into doubt, for ever, in the fleet whose directory is at `path`.
pub fn keep_renewing(path: &Path) -> ! {
    let (mut logged, mut last_valid_file) = (None, None);
    // The operator's file does not show them if it lacks somebody else's change.
    let mut recorded = BTreeMap::new();
    loop {
        sleep(ROUND);
        last_valid_file = last_valid::read(path).or(last_valid_file);
        // The registrar has its own word for a folder that can't be read.
        let Some(own) = &last_valid_file else { continue };
        let Ok(mut console) = Console::of(own.listing.clone(), path, None) else { continue };
        let directory = &console.listing.directory;
        if directory.cells.keys().all(|cell| directory.one_file.contains(cell)) {
            continue;
        }
        _ = console.catch_up_from(path, own);
        let reports = Vec::from_iter(reports_of_proxies(&console));
        let failure =
            reports.first().and_then(|it| it.clone().err()).filter(|_| reports.iter().all(Result::is_err));
        let seen = Vec::from_iter(reports.into_iter().flatten().flat_map(|it| it.epochs));
        let (first, epochs) = (operator::fleet::unrecorded_epochs(&own.file, &seen), in_doubt(seen));
        let first = Some(first).filter(|it| epochs.is_empty() && !it.is_empty() && *it != recorded);
        if let Some(first) = first.filter(|it| record_unattended(path, own, it).is_ok()) {
            recorded = first;
        }
        let problem = match failure {
            Some(it) => Some(format!("no proxy can be asked, so no cell will be renewed: {}", it.in_full())),
            None => (renew_unattended(path, own, &console.listing.directory, &epochs).err())
                .map(|it| format!("a cell is in doubt, and was not renewed: {}", it.in_full())),
        };
        if let Some(problem) = problem.as_ref().filter(|_| problem != logged) {
            warn!("{problem}");
        }
        logged = problem;
        sleep(ROUND_PER_RELAY * console.listing.directory.relays().count() as u32);
    }
}

/// Has the directory record these `epochs`, in which cells have begun to serve.
fn record_unattended(path: &Path, own: &Edition, epochs: &BTreeMap<CellId, u64>) -> Result<(), Problem> {
    let _lock = operator::publish::lock(path)?;
    let (amendment, epochs): (operator::publish::Amendment, _) = (&|_, _| Ok(()), epochs.clone());
    let change = Change {
        amendment: Some(amendment),
        last_valid_file: Some(own),
        epochs,
        is_enrolment: true,
        ..Change::default()
    };
    operator::fleet::note_published(path, &operator::publish::publish(path, &change)??.file)
}

/// Publishes a number for each of these `epochs`, unless the `fleet` has them all. A number for an epoch that is over does
/// no harm: the cell stays in doubt, and is renewed again.
fn renew_unattended(
    path: &Path,
    own: &Edition,
    fleet: &Directory,
    epochs: &BTreeMap<CellId, u64>,
) -> Result<(), Problem> {
    let seed = rand::random();
    if renewed(fleet, epochs, seed) == fleet.renewals {
        return Ok(());
    }
    let _lock = operator::publish::lock(path)?;
    let amendment: operator::publish::Amendment = &|fleet, listing| {
        listing.directory.renewals = renewed(&fleet.listing.directory, epochs, seed);
        Ok(())
    };
    let change = Change { amendment: Some(amendment), last_valid_file: Some(own), ..Change::default() };
    let confirmed = operator::publish::publish(path, &change)??;
    info!(cells = ?epochs.keys(), "renewed what may have lost mail, so new calls are acknowledged again");
    operator::fleet::note_published(path, &confirmed.file)
}

/// The latest of each cell's readings.
fn latest(mut seen: Vec<CellEpoch>) -> BTreeMap<CellId, CellEpoch> {
    seen.sort_by_key(|it| (it.epoch.clone(), it.is_in_doubt));
    seen.into_iter().map(|it| (it.cell, it)).collect()
}

/// The epoch of each cell that is in doubt.
fn in_doubt(seen: Vec<CellEpoch>) -> BTreeMap<CellId, u64> {
    // Before its first loss, each proxy judges a cell by its own clock. A needless renewal would doubt all running calls.
    let is_outvoted = |doubt: &CellEpoch| {
        let alike = || seen.iter().filter(|it| (it.cell, &it.epoch) == (doubt.cell, &doubt.epoch));
        !doubt.follows_a_loss() && 2 * alike().filter(|it| it.is_in_doubt).count() <= alike().count()
    };
    let in_doubt = latest(seen.clone()).into_values().filter(|it| it.is_in_doubt && !is_outvoted(it));
    in_doubt.filter_map(|it| Some((it.cell, u64::from_str_radix(&it.epoch, 16).ok()?))).collect()
}

fn reports_of_proxies(console: &Console) -> impl Iterator<Item = Result<Report, Problem>> {
    let proxies = console.listing.directory.cells.values().flat_map(|cell| cell.proxies.clone()).collect();
    console.ask_each(proxies, Client::status).into_values()
}

/// The latest epoch that a proxy has seen of each cell since this began, and one that takes new calls and that none has seen.
///
/// An earlier reading may be from before a restore. So may one without an age, which can only show that there is doubt.
fn wait_for_epochs(
    directory: &Directory,
    ask: impl Fn() -> Vec<CellEpoch>,
) -> (Vec<CellEpoch>, Option<CellId>) {
    let began = Instant::now();
    let is_wanted = |id: &CellId| !directory.one_file.contains(id) && !directory.retiring.contains(id);
    loop {
        let waited_ms = began.elapsed().as_millis() as u64;
        let is_fresh = |it: &CellEpoch| it.age_ms.map_or(it.is_in_doubt, |age_ms| age_ms <= waited_ms);
        let (seen, earlier): (Vec<_>, Vec<_>) = ask().into_iter().partition(is_fresh);
        let latest = latest(seen);
        let unseen = directory.cells.keys().copied().find(|id| is_wanted(id) && !latest.contains_key(id));
        let is_whole = unseen.is_none() && earlier.iter().all(|it| latest.contains_key(&it.cell));
        if is_whole || began.elapsed() > PATIENCE {
            return (latest.into_values().collect(), unseen);
        }
        sleep(POLL);
    }
}

/// The `fleet`'s renewals, with a number for each of these `epochs` that has none yet.
fn renewed(fleet: &Directory, epochs: &BTreeMap<CellId, u64>, seed: u64) -> BTreeMap<CellId, Renewal> {
    let mut next = fleet.clone();
    for (&cell, &epoch) in epochs {
        let last = fleet.renewals.get(&cell);
        if last.is_none_or(|last| last.epoch != epoch) {
            let draws = (0..).map(|draw| CellId(wire::mix(seed, draw) as u16));
            let mut free =
                draws.filter(|&it| it.0 >= LOWEST_NUMBER && !next.cells.contains_key(&next.cell_named(it).0));
            let number = free.next().expect("the draws never end");
            let superseded = last.map_or(Vec::new(), |last| [&last.superseded[..], &[last.number]].concat());
            next.renewals.insert(cell, Renewal { number, epoch, superseded });
        }
    }
    next.renewals
}

#[cfg(test)]
mod tests {
    use wire::{Cell, Numbering, Rate};

    use super::*;

    #[test]
    fn a_reading_from_before_the_command_began_is_not_believed() {
        let (mut fleet, cell) = (Directory::new(BTreeMap::new(), Rate::ZERO), CellId(3));
        fleet.cells.insert(cell, Cell { proxies: Vec::new() });
        for (retiring, old_ms) in
            [None, Some(cell)].into_iter().flat_map(|it| [(it, Some(9_000)), (it, None)])
        {
            fleet.retiring.extend(retiring);
            let is_back = std::cell::Cell::new(false);
            let ask = || {
                let is_in_doubt = is_back.replace(true);
                vec![CellEpoch {
                    cell,
                    epoch: String::new(),
                    is_in_doubt,
                    age_ms: if is_in_doubt { old_ms.and(Some(0)) } else { old_ms },
                }]
            };
            assert!(wait_for_epochs(&fleet, ask).0[0].is_in_doubt);
        }
    }

    #[test]
    fn one_proxy_with_a_slow_clock_has_no_new_cell_renewed() {
        let is_renewed = |losses: u64, doubts: &[bool]| {
            let epoch = format!("{:016x}", losses << 48 | 7);
            let reading = |&is_in_doubt| CellEpoch {
                cell: CellId(3),
                epoch: epoch.clone(),
                is_in_doubt,
                age_ms: Some(0),
            };
            !in_doubt(doubts.iter().map(reading).collect()).is_empty()
        };
        assert!(!is_renewed(0, &[true, false]));
        assert!(
            is_renewed(0, &[true]) && is_renewed(0, &[true, true, false]) && is_renewed(1, &[true, false])
        );
    }

    #[test]
    fn each_epoch_gets_one_number_that_no_other_has_had() {
        let (mut fleet, cell) = (Directory::new(BTreeMap::new(), Rate::ZERO), CellId(3));
        fleet.cells.insert(cell, Cell { proxies: Vec::new() });
        let numbers = [7, 7, 8].map(|epoch| {
            fleet.renewals = renewed(&fleet, &[(cell, epoch)].into(), 1);
            fleet.present_number(cell)
        });
        assert!(numbers[0] == numbers[1] && numbers[1] != numbers[2]);
        assert_eq!(
            [cell, numbers[0], numbers[2]].map(|number| fleet.cell_named(number)),
            [Numbering::First, Numbering::Superseded, Numbering::Renewed { epoch: 8 }].map(|it| (cell, it))
        );
    }
}
