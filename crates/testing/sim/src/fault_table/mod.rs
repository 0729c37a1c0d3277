//! The fault table: the share of the calls hit that stay usable, by kind of single fault and kind of call.
//!
//! Each row is one run for each seed, in a world of ten cities. The run strikes up to eight targets in turn, so that
//! nearly every call is hit, and most only once.

mod calls;
mod rows;
mod table;

use std::path::Path;
use std::sync::Mutex;

pub use calls::{Column, Set};
use check::Report;
use relay::Policy;
pub use rows::Row;
use scenario::file::File;
use scenario::{Atlas, Scenario};
pub use table::Table;

/// Runs each row's scenario on a thread of its own, so many at once, and hands over each report as it is ready.
pub fn run(
    runs: &[(Row, File)],
    atlas: &Atlas,
    policy: Policy,
    threads: usize,
    tell: impl FnMut(Row, &Report) + Send,
) -> Result<(), scenario::Error> {
    let parse = |(row, file): &(Row, File)| {
        Scenario::parse(&file.to_string(), Path::new(row.name), atlas).map(|scenario| (*row, scenario))
    };
    let scenarios = runs.iter().map(parse).collect::<Result<Vec<_>, _>>()?;
    let tell = Mutex::new(tell);
    crate::sweep::on_threads(scenarios.into_iter(), threads, |(row, scenario)| {
        let (run, recordings) = crate::run(&scenario, policy, 1, &mut ());
        let report = check::judge(&run, &recordings);
        tell.lock().expect("the table's owner panicked")(row, &report);
    });
    Ok(())
}
