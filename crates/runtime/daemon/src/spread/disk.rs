//! The relay's copy of the directory on disk, with which it can find its neighbours when it starts.
//!
//! A small change of a large directory is stored as a patch beside the file. The two are joined when the relay stops or starts.

use std::fs;
use std::io::{BufRead, BufReader, ErrorKind};
use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use directory::{Ballot, Head, Signed, Version};
use wire::{CellId, PublicKey};

use super::Published;
use crate::document::{self, Document};
use crate::reload::{Stamp, stamp};
use crate::{Config, Problem};
use config::DIRECTORY_FILE;
use config::{eras, preamble};

/// What `meshline join` leaves beside the configuration if the fleet has yet to confirm the directory that lists the host.
pub const PROVISIONAL_FILE: &str = "provisional.toml";

/// A shorter directory is always written whole, which costs no more than the sync.
const SHORTEST_TO_PATCH: usize = 64 << 10;

/// A patch is at most this fraction of the directory.
const PATCH_DIVISOR: usize = 8;

/// Held while the relay's copies are written.
static WRITING: Mutex<()> = Mutex::new(());

/// What is known of the relay's copy.
#[derive(Clone)]
pub struct Known {
    /// What its file was last known to hold, without the patch.
    base: Arc<Signed>,
    /// Those of the file and of the patch, when they were last written or found sound.
    stamps: [Stamp; 2],
}

impl Known {
    /// A copy that may hold `base`, and has yet to be checked.
    pub fn unchecked(base: Arc<Signed>) -> Self {
        Self { base, stamps: Default::default() }
    }

    /// Has it checked again.
    pub fn doubt(&mut self) {
        self.stamps = Default::default();
    }

    /// Whether the `stored` directory has been lost. It is read only if its files seem to have changed.
    pub fn has_lost(&mut self, config: &Config, stored: &Head) -> bool {
        let found = stamps(&config.directory);
        let is_lost = found != self.stamps && has_lost(config, stored);
        self.stamps = if is_lost { Default::default() } else { found };
        is_lost
    }

    /// The patch for `next`, if a restart could read that, also as 0.2.0. The file under it must be sound, and have the same
    /// publisher, since any other may be taken out.
    fn patch_for(&self, next: &Published, config: &Config) -> Option<Vec<u8>> {
        let (path, base) = (&config.directory, &self.base);
        let signs_both =
            |&key: &PublicKey| [base.head(), next.head()].iter().all(|it| it.is_signed_by(&[key]));
        let can_patch = base.text_len() >= SHORTEST_TO_PATCH
            && stamps(path) == self.stamps
            && head_of(path).as_ref() == Some(base.head())
            && config.publishers.iter().any(signs_both)
            && eras::of(next.top()) <= base.version().serial;
        can_patch.then(|| next.patch_for(base)).filter(|it| it.len() <= base.text_len() / PATCH_DIVISOR)
    }
}

fn stamps(path: &Path) -> [Stamp; 2] {
    [stamp(path), stamp(&patch_file(path))]
}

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
    let follows =
        |new: Version, old: Version| new > old && !eras::is_left_above_ceiling(new.serial, old.serial);
    let base = whole.as_ref().ok().map(Signed::version);
    patched.filter(|it| base.is_none_or(|base| follows(it.version(), base))).map_or(whole, Ok)
}

/// Where the pieces are in which a large directory differs from the file at `path`.
pub fn patch_file(path: &Path) -> PathBuf {
    path.with_added_extension("patch")
}

/// Stores `next` in place of the `known` copy.
pub fn write(config: &Config, next: &Published, known: Known) -> Result<Known, Problem> {
    let (_turn, path) = (WRITING.lock(), &config.directory);
    let Some(patch) = known.patch_for(next, config) else {
        write_whole(config, next)?;
        // The file may have changed since it got its name, so its stamp counts only if it is sound afterwards.
        let (stamps, known) = (stamps(path), Known::unchecked(next.tree.clone()));
        let is_sound = fs::read_to_string(path).is_ok_and(|it| it == next.file());
        return Ok(if is_sound { Known { stamps, ..known } } else { known });
    };
    let file = patch_file(path);
    document::replace(&file, patch, 0o666).map_err(|error| Problem::io("write", &file, &error))?;
    Ok(Known { stamps: [known.stamps[0], stamp(&file)], ..known })
}

/// Does for the stopped relay whose file is at `path` what it does as it stops, unless it is killed: joins its directory's two files.
pub fn compact_directory(path: &Path) -> Result<(), Problem> {
    let config = Config::read(path)?.anchored(path);
    // A relay that runs could store a later patch meanwhile. None can start while this has its port.
    match UdpSocket::bind(config.listen) {
        Err(error) if error.kind() == ErrorKind::AddrInUse => {
            Err(Problem::new(format!("a relay is running at {}", config.listen), "stop it first"))
        }
        _port => check(&config).and_then(|()| compact(&config)),
    }
}

/// Says so if the relay's copy, or its patch, is of no use.
fn check(Config { directory: path, publishers, .. }: &Config) -> Result<(), Problem> {
    let remedy = "put the fleet's present directory in its place, from a running relay's /v1/directory";
    open(path, publishers).map_err(|what| Problem::new(what, remedy))?;
    let (file, patch) = (document::read_text(path)?, patch_file(path));
    if patch.exists()
        && fs::read(&patch).ok().and_then(|it| Signed::patched(&file, &it, publishers)).is_none()
    {
        let what = format!(
            "{} is damaged, or is not for {}, which may lack the last changes",
            patch.display(),
            path.display()
        );
        return Err(Problem::new(what, format!("{remedy}, and delete the patch")));
    }
    Ok(())
}

/// Joins any patch with its file, so that every version can read what a relay that has stopped leaves.
pub fn compact(config: &Config) -> Result<(), Problem> {
    let (_turn, path) = (WRITING.lock(), &config.directory);
    // A file that another publisher signed is the operator's, for the next start.
    let is_due =
        patch_file(path).exists() && head_of(path).is_some_and(|it| it.is_signed_by(&config.publishers));
    let stored = is_due.then(|| open(path, &config.publishers).ok()).flatten();
    stored.map_or(Ok(()), |it| write_whole(config, &it))
}

fn write_whole(config: &Config, signed: &Signed) -> Result<(), Problem> {
    let (path, file) = (&config.directory, signed.file());
    replace(path, &config.publishers, &file, || document::write_text(path, &file))
}

/// Replaces a relay's copy at `path` by `file`, which `put` stores. The relay and every command do so only by this.
///
/// If `file` has overruled the copy unseen, the copy is first set aside, since it may be the last with some confirmed denial.
pub fn replace(
    path: &Path,
    publishers: &[PublicKey],
    file: &str,
    put: impl FnOnce() -> Result<(), Problem>,
) -> Result<(), Problem> {
    if head_of(path).is_some_and(|it| it.version.serial < eras::of(file))
        && let Ok(old) = open(path, publishers)
        && eras::lacks(file, &old.file())
    {
        set_aside(path, &old)?;
    }
    put()?;
    fs::remove_file(patch_file(path)).ok();
    Ok(())
}

/// Keeps an `overruled` directory beside the copy at `path`, for the next command to merge.
pub(super) fn set_aside(path: &Path, overruled: &Signed) -> Result<(), Problem> {
    let (folder, version) = (overruled_folder(path), overruled.version());
    fs::create_dir_all(&folder)
        .and_then(|()| document::sync_name(&folder))
        .map_err(|error| Problem::io("create", &folder, &error))?;
    let name = format!("{}-{}", version.serial, preamble::short_hash(&version.in_full()));
    document::write_text(&folder.join(name), &overruled.file())
}

/// The directories that were set aside, and that the `present` one has yet to merge.
pub fn read_overruled(config: &Config, present: &Published) -> Vec<Signed> {
    read_overruled_beside(&config.directory, config, present)
}

/// Sets those aside again, if the relay's copy has moved from its `former` path.
pub fn move_overruled(former: &Path, config: &Config, present: &Published) -> Result<(), Problem> {
    if former == config.directory {
        return Ok(());
    }
    read_overruled_beside(former, config, present).iter().try_for_each(|it| set_aside(&config.directory, it))
}

fn read_overruled_beside(path: &Path, config: &Config, present: &Published) -> Vec<Signed> {
    let entries = fs::read_dir(overruled_folder(path)).into_iter().flatten();
    let files = entries.flatten().filter_map(|it| fs::read_to_string(it.path()).ok());
    let lacking = files.filter(|it| eras::lacks(present.top(), it));
    lacking.filter_map(|it| Signed::open(&it, &config.publishers).ok()).collect()
}

fn overruled_folder(path: &Path) -> PathBuf {
    path.with_added_extension("overruled")
}

/// Whether the `stored` directory has been deleted, damaged, or replaced by an older one. A copy that another publisher
/// signed is left alone, since that is how an operator replaces a thief's directory.
fn has_lost(config: &Config, stored: &Head) -> bool {
    let is_foreign = |head: &Head| !head.is_signed_by(&config.publishers);
    let (path, keys) = (&config.directory, &config.publishers);
    let is_readable = document::read_text(path).is_ok_and(|file| Signed::open(&file, keys).is_ok())
        && open(path, keys).is_ok_and(|it| it.version() >= stored.version);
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

/// The last ballot that was promised by the relay, which starts with the `held` directory. Its signature is yet to be checked.
pub fn read_promise(config: &Config, held: Version) -> Option<Ballot> {
    serde_json::from_slice(&fs::read(config.directory.with_added_extension("promise")).ok()?)
        .ok()
        .filter(|it: &Ballot| !eras::is_left_above_ceiling(it.version.serial, held.serial))
}

/// Replaces it.
pub fn write_promise(config: &Config, ballot: &Ballot) -> Result<(), Problem> {
    let text = serde_json::to_string(ballot).expect("it is plain data");
    document::write_text(&config.directory.with_added_extension("promise"), &text)
}
