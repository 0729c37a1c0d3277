//! The files of one machine's records: `records/run.json`, `records/network.bin` and `records/*.tape`.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use super::recording::{RECORDING, RECORDS, Recording};
use super::run::Run;
use crate::Error;

const RUN: &str = "run.json";
const NETWORK: &str = "network.bin";
pub(crate) const REPORT_JSON: &str = "report.json";
pub(crate) const BROKEN: &str = "broken.txt";
pub(crate) const VERDICTS: &str = "verdicts.jsonl";
pub(crate) const REPORT_HTML: &str = "report.html";

/// Readies `dir` for a run. It removes an earlier run's records and reports, and nothing else.
pub fn clear(dir: &Path) -> io::Result<()> {
    let records = dir.join(RECORDS);
    fs::create_dir_all(&records)?;
    let named = [
        dir.join(REPORT_JSON),
        dir.join(REPORT_HTML),
        dir.join(BROKEN),
        dir.join(VERDICTS),
        records.join(RUN),
        records.join(NETWORK),
    ];
    named
        .into_iter()
        .filter(|path| path.exists())
        .chain(recordings_in(&records)?)
        .try_for_each(fs::remove_file)
}

/// Saves the run, and those of the recordings that are still in memory.
pub fn save(dir: &Path, run: &Run, recordings: &[Recording]) -> Result<(), Error> {
    let records = dir.join(RECORDS);
    for (index, bytes) in recordings.iter().filter_map(Recording::unsaved).enumerate() {
        write(&records.join(format!("memory-{index}.{RECORDING}")), bytes)?;
    }
    write(&records.join(NETWORK), &postcard::to_stdvec(&run.network).expect("counters are plain data"))?;
    write(&records.join(RUN), &serde_json::to_vec(run).expect("a run is plain data"))
}

pub(crate) fn load(dir: &Path) -> Result<(Run, Vec<Recording>), Error> {
    let records = dir.join(RECORDS);
    let mut run: Run = parse(&records.join(RUN), |bytes| Ok(serde_json::from_slice(bytes)?))?;
    run.network =
        parse(&records.join(NETWORK), |bytes| postcard::from_bytes(bytes).map_err(io::Error::other))?;
    let open = |path: PathBuf| {
        File::open(&path).and_then(|file| Recording::map(&file)).map_err(|cause| Error::Read { path, cause })
    };
    let paths = recordings_in(&records).map_err(|cause| Error::Read { path: records, cause })?;
    Ok((run, paths.into_iter().map(open).collect::<Result<_, _>>()?))
}

pub(crate) fn write(path: &Path, bytes: &[u8]) -> Result<(), Error> {
    let written = path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| fs::write(path, bytes));
    written.map_err(|cause| Error::Write { path: path.into(), cause })
}

fn parse<T>(path: &Path, parse: impl FnOnce(&[u8]) -> io::Result<T>) -> Result<T, Error> {
    fs::read(path).and_then(|bytes| parse(&bytes)).map_err(|cause| Error::Read { path: path.into(), cause })
}

fn recordings_in(records: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = fs::read_dir(records)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|end| end == RECORDING));
    paths.sort();
    Ok(paths)
}
