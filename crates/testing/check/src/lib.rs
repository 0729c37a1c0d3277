//! The checker, which turns raw records into a report. It is independent of the relay and caller code, and trusts
//! nothing that they report about themselves.
//!
//! While a run lasts, each party writes a [`PartyRecord`] onto a [`Recorder`], and the shell fills in a [`Run`].
//! Afterwards [`judge`] turns them into a [`Report`]. docs/test/reports.md gives the rules.

mod judge;
mod records;
mod report;

use std::io;
use std::path::{Path, PathBuf};

pub use records::folder::{clear, save};
pub use records::network::{Meter, Network, Totals, WINDOW};
pub use records::packets::Stream;
pub use records::party_record::{Call, Datagram, PartyRecord};
pub use records::payload::MIN_PAYLOAD;
pub use records::recording::{Recorder, Recording};
pub use records::run::{Cargo, LeftInCell, Mode, Run, Struck, Target};
pub use report::*;

/// Records that can't be read, or a report that can't be written.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say what the fields are")]
pub enum Error {
    #[error("can't read {}: {cause}\n  help: give the --out folder of a run that finished", path.display())]
    Read { path: PathBuf, cause: io::Error },
    #[error("can't write {}: {cause}\n  help: choose a writable folder with room in it", path.display())]
    Write { path: PathBuf, cause: io::Error },
    #[error("{} holds a run of another scenario or seed\n  help: merge only the folders of one run", .0.display())]
    AnotherRun(PathBuf),
    #[error("there are no records to check\n  help: give the --out folder of a run")]
    NoFolder,
    #[error(transparent)]
    Faults(#[from] scenario::Error),
    #[error("the {kind} at {at_s} s does not say what it struck\n  help: {remedy}")]
    Vague { kind: &'static str, at_s: f64, remedy: &'static str },
}

/// Judges one machine's records. It touches no file.
pub fn judge(run: &Run, recordings: &[Recording]) -> Report {
    judge::report(&[(run, recordings)])
}

/// The senders of messages that were acknowledged and never delivered, each with its call.
pub fn undelivered(run: &Run, recordings: &[Recording]) -> Vec<(Call, wire::Party)> {
    judge::undelivered(&[(run, recordings)])
}

/// Saves a run's records in `dir`, judges them, and writes the report beside them.
pub fn conclude(dir: &Path, run: &Run, recordings: &[Recording]) -> Result<Report, Error> {
    save(dir, run, recordings)?;
    let report = judge(run, recordings);
    report.write(dir)?;
    Ok(report)
}

/// Judges the records of one run, which were saved in a folder for each machine.
pub fn read(dirs: &[impl AsRef<Path>]) -> Result<Report, Error> {
    read_with_faults(dirs, None)
}

/// The same, for a run on which the faults in the file `imposed` were imposed from outside.
pub fn read_with_faults(dirs: &[impl AsRef<Path>], imposed: Option<&Path>) -> Result<Report, Error> {
    let mut folders =
        dirs.iter().map(|dir| records::folder::load(dir.as_ref())).collect::<Result<Vec<_>, _>>()?;
    let (first, _) = folders.first().ok_or(Error::NoFolder)?;
    if let Some(stray) = folders.iter().position(|(run, _)| run.scenario != first.scenario) {
        return Err(Error::AnotherRun(dirs[stray].as_ref().into()));
    }
    records::imposed::add(&mut folders.iter_mut().map(|(run, _)| run).collect::<Vec<_>>(), imposed)?;
    let machines: Vec<_> = folders.iter().map(|(run, recordings)| (run, recordings.as_slice())).collect();
    Ok(judge::report(&machines))
}
