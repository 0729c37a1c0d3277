//! The relay's copy of the directory on disk, with which it can find its neighbours when it starts.
//!
//! It is always written whole, so that reading it depends on no earlier file.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use directory::{Ballot, Head, Signed};
use wire::{CellId, PublicKey};

use crate::config::DIRECTORY_FILE;
use crate::document::{self, Document};
use crate::publish::eras;
use crate::{Config, Problem};

/// What `meshline join` leaves beside the configuration if the fleet has yet to confirm the directory that lists the host.
pub const PROVISIONAL_FILE: &str = "provisional.toml";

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

/// The directory at `path`, or what its [patch](patch_file) makes of it if that is newer.
pub fn open(path: &Path, publishers: &[PublicKey]) -> Result<Signed, String> {
    let file = document::read_text(path).map_err(|problem| problem.to_string())?;
    let whole =
        Signed::open(&file, publishers).map_err(|why| format!("{} is refused: {why}", path.display()));
    let patched =
        fs::read(patch_file(path)).ok().and_then(|patch| Signed::patched(&file, &patch, publishers));
    patched.filter(|it| Some(it.version()) > whole.as_ref().ok().map(Signed::version)).map_or(whole, Ok)
}

/// Where 0.2.0 stored the pieces in which a large directory differed from the file at `path`.
pub fn patch_file(path: &Path) -> PathBuf {
    path.with_added_extension("patch")
}

/// Stores `signed`. If that has overruled the present copy unseen, the copy is set aside, since it may be the last with some
/// confirmed denial.
pub fn write(config: &Config, signed: &Signed) -> Result<(), Problem> {
    let (path, file) = (&config.directory, signed.file());
    if head_of(path).is_some_and(|it| it.version.serial < eras::of(&file))
        && let Ok(old) = open(path, &config.publishers)
        && eras::lacks(&file, &old.file())
    {
        let folder = overruled_folder(config);
        fs::create_dir_all(&folder)
            .and_then(|()| document::sync_name(&folder))
            .map_err(|error| Problem::io("create", &folder, &error))?;
        document::write_text(&folder.join(old.version().serial.to_string()), &old.file())?;
    }
    document::write_text(path, &file)?;
    fs::remove_file(patch_file(path)).ok();
    Ok(())
}

/// The newest copy that was set aside, and that the `present` directory has yet to merge.
pub fn read_overruled(config: &Config, present: &Signed) -> Option<String> {
    let (entries, present) = (fs::read_dir(overruled_folder(config)).ok()?, present.file());
    let files = entries.flatten().filter_map(|it| fs::read_to_string(it.path()).ok());
    let lacking = files.filter(|it| eras::lacks(&present, it));
    let newest =
        lacking.filter_map(|it| Signed::open(&it, &config.publishers).ok()).max_by_key(Signed::version);
    newest.map(|it| it.file())
}

fn overruled_folder(config: &Config) -> PathBuf {
    config.directory.with_added_extension("overruled")
}

/// Whether the `stored` directory has been deleted, damaged, or replaced by an older one. A copy that another publisher
/// signed is left alone, since that is how an operator replaces a thief's directory.
pub fn has_lost(config: &Config, stored: &Head) -> bool {
    let is_foreign = |head: &Head| !head.is_signed_by(&config.publishers);
    let is_readable =
        open(&config.directory, &config.publishers).is_ok_and(|it| it.version() >= stored.version);
    !is_readable && head_of(&config.directory).is_none_or(|it| !is_foreign(&it) && !is_foreign(stored))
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
