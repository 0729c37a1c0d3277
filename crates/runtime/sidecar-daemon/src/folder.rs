//! The sidecar's folder: its API's socket, and a file for each pair of ports.
//!
//! Nothing is synced. The files need only outlive this process: a crash of the host ends the server's calls anyway.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use daemon::Problem;
use sidecar::Saved;
use tracing::warn;

pub(crate) struct Folder {
    path: PathBuf,
    /// The ports of each slot that has a file.
    ports: BTreeMap<usize, [u16; 2]>,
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
        Ok(Self { path: path.into(), ports: BTreeMap::new(), _lock: lock })
    }

    /// Removes the socket that an earlier process has left, and returns its path.
    pub fn vacate_socket(&self) -> PathBuf {
        let path = self.path.join("api.sock");
        fs::remove_file(&path).ok();
        path
    }

    /// Gives each saved pair of ports to `restore`, which returns its slot. A file that can't be used is removed.
    pub fn load(
        &mut self,
        mut restore: impl FnMut(Saved) -> Result<usize, sidecar::Error>,
    ) -> Result<(), Problem> {
        let files =
            fs::read_dir(self.path.join("parties")).map_err(|it| Problem::io("read", &self.path, &it))?;
        for path in files.flatten().map(|it| it.path()).filter(|it| it.extension() == Some("json".as_ref())) {
            let restored = fs::read(&path).and_then(|bytes| {
                let saved: Saved = serde_json::from_slice(&bytes)?;
                Ok((saved.ports, restore(saved).map_err(io::Error::other)?))
            });
            match restored {
                Ok((ports, slot)) => _ = self.ports.insert(slot, ports),
                Err(error) => {
                    warn!("the party in {} is lost: {error}", path.display());
                    fs::remove_file(&path).ok();
                }
            }
        }
        Ok(())
    }

    /// Replaces or removes the file of a `slot`.
    pub fn save(&mut self, slot: usize, saved: Option<&Saved>) -> io::Result<()> {
        if let Some(old) = self.ports.remove(&slot).filter(|&old| saved.is_none_or(|it| it.ports != old)) {
            fs::remove_file(self.file(old)).ok();
        }
        let Some(saved) = saved else { return Ok(()) };
        self.ports.insert(slot, saved.ports);
        let (draft, file) = (self.path.join("parties/draft"), self.file(saved.ports));
        let written = fs::write(&draft, serde_json::to_vec(saved)?).and_then(|()| fs::rename(&draft, &file));
        // An old file could bring back a party that has been removed.
        written.inspect_err(|_| drop(fs::remove_file(&file)))
    }

    fn file(&self, [near, far]: [u16; 2]) -> PathBuf {
        self.path.join(format!("parties/{near}-{far}.json"))
    }
}
