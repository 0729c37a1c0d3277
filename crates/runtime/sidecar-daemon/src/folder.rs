//! The sidecar's folder: its API's socket, and a file for each pair of ports.
//!
//! Nothing is synced. The files need only outlive this process: a crash of the host ends the server's calls anyway.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use daemon::Problem;
use sidecar::{Error, Saved};
use tracing::warn;

/// An empty file, which a folder has once it has been in use for [`sidecar::QUIET_TIME`], while it lacks no party.
const COMPLETE: &str = "parties/complete";

pub(crate) struct Folder {
    path: PathBuf,
    /// The ports of each slot that has a file.
    ports: BTreeMap<usize, [u16; 2]>,
    /// What could not be written yet.
    unsaved: BTreeMap<usize, Saved>,
    _lock: File,
}

impl Folder {
    /// Makes the folder if need be, for this user alone, and locks it.
    pub fn open(path: &Path) -> Result<Self, Problem> {
        let (parties, failed) = (path.join("parties"), |error| Problem::io("use", path, &error));
        DirBuilder::new().recursive(true).mode(0o700).create(&parties).map_err(failed)?;
        let lock = File::open(&parties).map_err(failed)?;
        let metadata = lock.metadata().map_err(failed)?;
        if metadata.uid() != nix::unistd::geteuid().as_raw() || metadata.mode() & 0o007 != 0 {
            let what = format!("other users could read the credentials in {}", parties.display());
            return Err(Problem::new(what, "make it this user's, with mode 700"));
        }
        lock.try_lock().map_err(|_| {
            Problem::new(format!("another sidecar uses {}", path.display()), "give each its own `--dir`")
        })?;
        Ok(Self { path: path.into(), ports: BTreeMap::new(), unsaved: BTreeMap::new(), _lock: lock })
    }

    /// Whether it has a file for every port that a server may still send to.
    pub fn is_complete(&self) -> bool {
        self.path.join(COMPLETE).exists()
    }

    /// If this fails, the next start only waits again.
    pub fn mark_complete(&mut self) {
        if self.unsaved.is_empty() && !self.is_complete() {
            File::create(self.path.join(COMPLETE)).ok();
        }
    }

    /// Removes the socket that an earlier process has left, and returns its path.
    pub fn vacate_socket(&self) -> PathBuf {
        let path = self.path.join("api.sock");
        fs::remove_file(&path).ok();
        path
    }

    /// Gives each saved pair of ports to `restore`, which returns its slot.
    ///
    /// The ports of a damaged file go into quarantine, since its server still sends there. If only this process's
    /// settings or limits keep a party out, it fails, so that a proper start still finds the party.
    pub fn load(&mut self, mut restore: impl FnMut(Saved) -> Result<usize, Error>) -> Result<(), Problem> {
        let files =
            fs::read_dir(self.path.join("parties")).map_err(|it| Problem::io("read", &self.path, &it))?;
        for path in files.flatten().map(|it| it.path()).filter(|it| it.extension() == Some("json".as_ref())) {
            let saved = fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice::<Saved>(&bytes)?));
            let restored = match saved.map(|saved| (saved.ports, restore(saved))) {
                Ok((_, Err(error @ (Error::NoCandidate(..) | Error::NoPort(_))))) => {
                    let what = format!("cannot take up the party in {}: {error}", path.display());
                    return Err(Problem::new(
                        what,
                        "start it as before, or remove that file to end its call",
                    ));
                }
                Ok((ports, slot)) => slot.map(|slot| (ports, slot)).map_err(io::Error::other),
                Err(error) => Err(error),
            };
            let restored =
                restored.inspect_err(|error| warn!("the party in {} is lost: {error}", path.display()));
            let quarantine = || {
                let ports = ports_of(&path)?;
                Some((ports, restore(Saved::in_quarantine(ports)).ok()?))
            };
            match restored.ok().or_else(quarantine) {
                Some((ports, slot)) => _ = self.ports.insert(slot, ports),
                None => _ = fs::remove_file(&path),
            }
        }
        Ok(())
    }

    /// Replaces or removes the file of a `slot`.
    pub fn save(&mut self, slot: usize, saved: Option<&Saved>) -> io::Result<()> {
        self.unsaved.remove(&slot);
        if let Some(old) = self.ports.remove(&slot).filter(|&old| saved.is_none_or(|it| it.ports != old)) {
            // A party that has changed its port keeps its file, in case the next write fails.
            match saved.filter(|it| it.ports[1] == old[1]) {
                Some(moved) => fs::rename(self.file(old), self.file(moved.ports)).ok(),
                None => fs::remove_file(self.file(old)).ok(),
            };
        }
        let Some(saved) = saved else { return Ok(()) };
        self.ports.insert(slot, saved.ports);
        let (draft, file) = (self.path.join("parties/draft"), self.file(saved.ports));
        let written = fs::write(&draft, serde_json::to_vec(saved)?).and_then(|()| fs::rename(&draft, &file));
        written.inspect_err(|_| {
            // An old file is better than none, unless it would bring back a party that has been removed.
            if !saved.has_party() {
                fs::remove_file(&file).ok();
            }
            fs::remove_file(self.path.join(COMPLETE)).ok();
            self.unsaved.insert(slot, saved.clone());
        })
    }

    /// Writes what could not be written before, until that fails again.
    pub fn retry(&mut self) {
        while let Some((slot, saved)) = self.unsaved.pop_first() {
            if self.save(slot, Some(&saved)).is_err() {
                return;
            }
        }
    }

    fn file(&self, [near, far]: [u16; 2]) -> PathBuf {
        self.path.join(format!("parties/{near}-{far}.json"))
    }
}

/// The ports in the name of a `file`.
fn ports_of(file: &Path) -> Option<[u16; 2]> {
    let (near, far) = file.file_stem()?.to_str()?.split_once('-')?;
    Some([near.parse().ok()?, far.parse().ok()?])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn party(ports: [u16; 2], generation: u32) -> Saved {
        let credential = serde_json::json!({"ufrag": "", "pwd": "", "candidates": []});
        let party = serde_json::json!({
            "name": "", "credential": credential, "ufrag": "", "pwd": "", "generation": generation, "learned": {}
        });
        serde_json::from_value(serde_json::json!({"ports": ports, "party": party})).unwrap()
    }

    fn load(folder: &mut Folder) -> Vec<Saved> {
        let mut all = Vec::new();
        let restore = |saved| {
            all.push(saved);
            Ok(all.len() - 1)
        };
        assert!(folder.load(restore).is_ok());
        all
    }

    #[test]
    fn the_ports_of_a_damaged_file_go_into_quarantine() {
        let path = tempfile::tempdir().unwrap();
        let mut folder = Folder::open(path.path()).unwrap();
        fs::write(folder.file([1, 2]), "").unwrap();
        assert_eq!(load(&mut folder), [Saved::in_quarantine([1, 2])]);
    }

    #[test]
    fn a_start_that_cannot_serve_a_party_fails_and_leaves_it_to_the_next() {
        let path = tempfile::tempdir().unwrap();
        let mut folder = Folder::open(path.path()).unwrap();
        folder.save(0, Some(&party([1, 2], 0))).unwrap();
        for error in
            [Error::NoPort("too many files".into()), Error::NoCandidate("credential", [0_u8; 16].into())]
        {
            assert!(folder.load(|_| Err(error.clone())).is_err());
            assert_eq!(load(&mut folder), [party([1, 2], 0)]);
        }
    }

    #[test]
    fn a_party_that_changes_its_port_on_a_failing_disk_is_not_lost() {
        let path = tempfile::tempdir().unwrap();
        let mut folder = Folder::open(path.path()).unwrap();
        folder.save(0, Some(&party([1, 2], 0))).unwrap();
        fs::create_dir(path.path().join("parties/draft")).unwrap();
        folder.save(0, Some(&party([3, 2], 0))).unwrap_err();
        assert_eq!(load(&mut folder), [party([1, 2], 0)]);
    }

    #[test]
    fn a_disk_that_fails_loses_no_saved_party_and_brings_back_no_removed_one() {
        let path = tempfile::tempdir().unwrap();
        let (mut folder, draft) = (Folder::open(path.path()).unwrap(), path.path().join("parties/draft"));
        folder.save(0, Some(&party([1, 2], 0))).unwrap();
        folder.save(1, Some(&party([3, 4], 0))).unwrap();
        fs::create_dir(&draft).unwrap();
        folder.save(0, Some(&party([1, 2], 1))).unwrap_err();
        folder.save(1, Some(&Saved::in_quarantine([3, 4]))).unwrap_err();
        folder.retry();
        assert_eq!(load(&mut folder), [party([1, 2], 0)]);

        folder.save(1, None).unwrap();
        fs::remove_dir(&draft).unwrap();
        folder.retry();
        assert_eq!(load(&mut folder), [party([1, 2], 1)]);
    }
}
