//! The relay's copy of the directory on disk, with which it can find its neighbours when it starts.
//!
//! A large directory is not written again for each small change. The pieces that differ from the file are kept beside it.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use directory::{Ballot, Head, Signed};
use wire::{CellId, PublicKey};

use crate::config::DIRECTORY_FILE;
use crate::document::{self, Document};
use crate::{Config, Problem};

/// What `meshline join` leaves beside the configuration if the fleet has yet to confirm the directory that lists the host.
pub const PROVISIONAL_FILE: &str = "provisional.toml";

/// A shorter directory is always written whole, which costs no more than the sync.
const SHORTEST_TO_PATCH: usize = 64 << 10;

/// A patch is at most this fraction of the directory.
const PATCH_DIVISOR: usize = 8;

/// The provisional directory, for a relay whose own copy does not list it as it is now.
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
    let open = |path: &Path| open(path, &config.publishers);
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

/// The directory at `path`, with its patch if that is newer.
pub fn open(path: &Path, publishers: &[PublicKey]) -> Result<Signed, String> {
    let file = document::read_text(path).map_err(|problem| problem.to_string())?;
    let base =
        Signed::open(&file, publishers).map_err(|why| format!("{} is refused: {why}", path.display()))?;
    let patched = fs::read(patch_file(path)).ok().and_then(|patch| base.patched(&patch, publishers));
    Ok(patched.filter(|it| it.version() > base.version()).unwrap_or(base))
}

/// Where the patch for the directory at `path` is.
pub fn patch_file(path: &Path) -> PathBuf {
    path.with_added_extension("patch")
}

/// Stores `signed`, given the `base` that the file is known to hold. Returns what the file then holds.
pub fn write(path: &Path, signed: Arc<Signed>, base: Option<Arc<Signed>>) -> Result<Arc<Signed>, Problem> {
    // An operator may have put another file there.
    if let Some(base) =
        base.filter(|it| it.text_len() >= SHORTEST_TO_PATCH && head_of(path).as_ref() == Some(it.head()))
    {
        let (patch, file) = (signed.patch_for(&base), patch_file(path));
        if patch.len() <= base.text_len() / PATCH_DIVISOR {
            return document::replace(&file, &patch, 0o666)
                .map(|()| base)
                .map_err(|it| Problem::io("write", &file, &it));
        }
    }
    document::write_text(path, &signed.file())?;
    fs::remove_file(patch_file(path)).ok();
    Ok(signed)
}

/// The head of the file at `path`, which is not verified.
pub fn head_of(path: &Path) -> Option<Head> {
    let line = BufReader::new(fs::File::open(path).ok()?).lines().next()?.ok()?;
    Head::split(&(line + "\n")).0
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
