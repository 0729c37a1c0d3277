//! The relay's copy of the directory on disk, with which it can find its neighbours when it starts.

use std::fs;
use std::path::{Path, PathBuf};

use directory::{Ballot, Signed};
use wire::CellId;

use crate::config::DIRECTORY_FILE;
use crate::document::{self, Document};
use crate::{Config, Problem};

/// What `meshline join` leaves beside the configuration if the fleet has yet to confirm the directory that lists the host.
pub const PROVISIONAL_FILE: &str = "provisional.toml";

/// That file, for a relay whose own copy does not list it as it is now.
pub fn read_provisional(path: &Path) -> Option<Signed> {
    let file = fs::read_to_string(path.with_file_name(PROVISIONAL_FILE)).ok()?;
    Signed::open(&file, &Config::read(path).ok()?.publishers).ok()
}

/// The newer of the copy that the relay keeps, and the one that came with its configuration. Either may be damaged.
pub fn read(document: &Document, config: &Config) -> Result<Signed, Problem> {
    if config.publishers.is_empty() {
        let remedy = "add what `meshline keygen --kind publisher --show fleet/publisher.key` prints";
        return Err(document.problem("publishers", "with no publisher, no directory is believed", remedy));
    }
    let open = |path: &Path| {
        let file = document::read_text(path).map_err(|problem| problem.to_string())?;
        Signed::open(&file, &config.publishers).map_err(|why| format!("{} is refused: {why}", path.display()))
    };
    match (open(&config.directory), open(&document.path.with_file_name(DIRECTORY_FILE))) {
        (Ok(kept), Ok(first)) => Ok(std::cmp::max_by_key(kept, first, Signed::version)),
        (Ok(signed), _) | (_, Ok(signed)) => Ok(signed),
        (Err(what), Err(_)) => {
            let remedy =
                "list running relays as `seeds`, or put the published directory.toml beside this file";
            Err(document.problem("directory", what, remedy))
        }
    }
}

/// Replaces the copy that the relay keeps.
pub fn write(config: &Config, file: &str) -> Result<(), Problem> {
    document::write_text(&config.directory, file)
}

/// Where a proxy remembers how far its `cell` had come.
pub fn mark_file(directory: &Path, cell: CellId) -> PathBuf {
    directory.with_file_name(format!("cell-{}.mark", cell.0))
}

/// The last ballot that the relay promised. Its signature is yet to be checked.
pub fn read_promise(config: &Config) -> Option<Ballot> {
    serde_json::from_slice(&fs::read(config.directory.with_added_extension("promise")).ok()?).ok()
}

/// Replaces it.
pub fn write_promise(config: &Config, ballot: &Ballot) -> Result<(), Problem> {
    let text = serde_json::to_string(ballot).expect("it is plain data");
    document::write_text(&config.directory.with_added_extension("promise"), &text)
}
