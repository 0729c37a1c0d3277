//! Disks that the gate has set aside. A store that must start afresh moves what it had to `data_dir/aside/N`, which is
//! itself a `data_dir`. Only `scrub` deletes one, when the cell is shown to have all that it holds.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use nix::sys::statvfs::statvfs;
use tracing::warn;

use super::plan::may_hold_fragments;
use super::wal::Wal;
use super::{Config, database};

/// Most disks that one store keeps aside.
const MOST: usize = 4;
/// The space that a new log takes: etcd allocates one file of 64 MB, and the next.
const NEW_LOG: u64 = 128 << 20;
/// The gate's own files that say what a disk is, and so go with it.
const LABELS: [&str; 2] = ["history", "lost"];

impl Config {
    /// The disks that were set aside, each as this store would be if it ran from there.
    pub(super) fn disks_aside(&self) -> Vec<Self> {
        let folders = fs::read_dir(self.data_dir.join("aside")).into_iter().flatten().flatten();
        let disks = folders.map(|folder| Self { data_dir: folder.path(), ..self.clone() });
        disks.filter(|disk| disk.member_dir().exists()).collect()
    }

    /// Whether one more disk may be set aside, and would leave space for its replacement.
    pub(super) fn has_room_aside(&self) -> bool {
        let database = fs::metadata(self.member_dir().join("snap/db")).map_or(0, |file| file.len());
        // Some file systems do not say how large they are.
        let is_short = statvfs(&self.data_dir).is_ok_and(|space| {
            space.blocks() > 0 && space.blocks_available() * space.fragment_size() < database + NEW_LOG
        });
        self.disks_aside().len() < MOST && !is_short
    }

    /// A file that exists from when etcd is started on an empty disk, or a whole log is copied to one, until it serves.
    pub(super) fn blank_mark(&self) -> PathBuf {
        self.member_dir().join("blank")
    }

    /// A file that exists if the database was outvoted or torn, and may have mail that the other two lack.
    pub(super) fn sole_copy_mark(&self) -> PathBuf {
        self.member_dir().join("sole-copy")
    }

    /// Whether there may be a fragment on the disk. A database whose log is gone may still have some.
    pub(super) fn may_hold_mail(&self) -> bool {
        match Wal::read(&self.member_dir()) {
            Ok(Some(wal)) => may_hold_fragments(&wal.log),
            Ok(None) => {
                let has = |name| self.member_dir().join(name).exists();
                has("wal.old") || has("snap/db") && !self.blank_mark().exists()
            }
            Err(_) => true,
        }
    }

    /// Leaves the store without etcd's data. That is moved in one step, so a crash leaves all of it in one place.
    pub(super) fn set_aside(&self) -> io::Result<()> {
        if !self.may_hold_mail() {
            return self.delete(self.member_dir());
        }
        let aside = self.data_dir.join("aside");
        let numbers = self.disks_aside().into_iter();
        let last = numbers.filter_map(|disk| disk.data_dir.file_name()?.to_str()?.parse::<u64>().ok()).max();
        let folder = aside.join((last.unwrap_or(0) + 1).to_string());
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        for label in LABELS {
            fs::copy(self.data_dir.join(label), folder.join(label)).map(drop).or_else(unless_missing)?;
        }
        fs::rename(self.member_dir(), folder.join("member"))?;
        warn!(folder = %folder.display(), "this store starts afresh, and keeps what it had aside");
        [&folder, &aside, &self.data_dir].into_iter().try_for_each(|folder| File::open(folder)?.sync_all())
    }

    /// Leaves a backup without its database if that is torn, and its log can make another. It is `InvalidData` if not.
    pub(super) fn set_torn_database_aside(&self) -> io::Result<()> {
        if !database::is_torn(&self.member_dir(), self.history() > 0) {
            return Ok(());
        }
        if !Wal::rewind(&self.member_dir())? {
            File::create(self.sole_copy_mark())?;
            return Err(io::Error::new(
                ErrorKind::InvalidData,
                "its database is torn, as by a copy of a running store",
            ));
        }
        warn!("this store's database is torn, so it is set aside and made again from the log");
        let aside = self.data_dir.join("aside");
        DirBuilder::new().recursive(true).mode(0o700).create(&aside)?;
        fs::rename(self.member_dir().join("snap/db"), aside.join("torn-db"))
    }

    /// Deletes a `folder` in `data_dir`. It renames first, so that a crash leaves all of it or none.
    pub(super) fn delete(&self, folder: PathBuf) -> io::Result<()> {
        let discarded = self.data_dir.join("discarded");
        fs::remove_dir_all(&discarded).or_else(unless_missing)?;
        fs::rename(folder, &discarded).or_else(unless_missing)?;
        fs::remove_dir_all(&discarded).or_else(unless_missing)
    }
}

fn unless_missing(error: io::Error) -> io::Result<()> {
    if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) }
}
