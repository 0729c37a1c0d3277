//! Whether a disk may be a backup. Nothing in etcd's own data tells a restore from a power cut.
//!
//! A running store notes the time in the file `held`. A disk is *stale* if that is long ago, or if its age is unknown.
//! It also is if that file has been copied, however recently, since no tool can set the times at which a file was made
//! and last changed. Only a young snapshot of a whole file system passes for the disk itself.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use super::Config;
use crate::{note, unix_time};

/// A write sets a file's `ctime` and `mtime` together. If they differ by more than this, a tool has set the `mtime`.
const ONE_WRITE: Duration = Duration::from_millis(100);
/// A running store writes `held` each second, so it has not changed a folder that is newer than that by this much.
const ONE_RENEWAL: Duration = Duration::from_secs(2);
/// The same for etcd's log. That is synced and `held` is not, so a power cut can leave `held` half a minute behind.
const LONGEST_LAG: Duration = Duration::from_secs(60);
/// The `mtime` that the file `origin` is given, in seconds since 1970. A copy that keeps no times changes it.
const ORIGIN_MTIME: u64 = 1_000_000_000;

impl Config {
    fn held(&self) -> PathBuf {
        self.data_dir.join("held")
    }

    /// Says which file `held` is, by its [`identity`].
    fn origin(&self) -> PathBuf {
        self.data_dir.join("origin")
    }

    /// Whether the disk has data, and may be a backup.
    pub(super) fn is_disk_stale(&self) -> bool {
        let is_young = |[held]: [u64; 1]| unix_time().abs_diff(held) < self.longest_outage_s;
        let is_original = |held: Metadata| {
            let written = held.modified().unwrap_or(UNIX_EPOCH);
            // Earlier versions wrote no `origin`.
            is_as_written(&held)
                && self.last_log_file().is_none_or(|log| is_own_log(&log, written))
                && fs::metadata(self.member_dir()).is_ok_and(|data| changed(&data) <= written + ONE_RENEWAL)
                && (!self.origin().exists() || self.has_own_origin())
        };
        // A witness that can't be read or kept up to date says nothing against a restore.
        let can_testify = |file: &PathBuf| {
            note::read::<2>(file).is_some() && File::options().write(true).open(file).is_ok()
        };
        let is_fresh = note::read(&self.held()).is_some_and(is_young)
            && fs::metadata(self.held()).is_ok_and(is_original)
            && self.witness.iter().all(can_testify);
        self.member_dir().exists() && !is_fresh
    }

    pub(super) fn last_log_file(&self) -> Option<Metadata> {
        fs::metadata(self.last_log_path()?).ok()
    }

    fn last_log_path(&self) -> Option<PathBuf> {
        let files = fs::read_dir(self.member_dir().join("wal")).ok()?.flatten().map(|file| file.path());
        files.filter(|file| file.extension() == Some("wal".as_ref())).max()
    }

    fn has_own_origin(&self) -> bool {
        let Ok(held) = fs::metadata(self.held()) else { return false };
        note::read(&self.origin()) == Some([identity(&held)])
            && fs::metadata(self.origin()).is_ok_and(|origin| origin.mtime() as u64 == ORIGIN_MTIME)
    }

    /// Notes that a store runs on this disk now, and returns the time that it wrote.
    fn note_disk_held(&self) -> io::Result<u64> {
        let now = unix_time();
        note::update(&self.held(), [now])?;
        if !self.has_own_origin() {
            note::update(&self.origin(), [identity(&fs::metadata(self.held())?)])?;
            let origin = File::open(self.origin())?;
            origin.set_modified(UNIX_EPOCH + Duration::from_secs(ORIGIN_MTIME))?;
            origin.sync_all()?;
        }
        self.undo_times_after(fs::metadata(self.held())?.modified()? + LONGEST_LAG);
        Ok(now)
    }

    /// Has etcd's files count as changed now, if a clock that was ahead has dated them after the `present`.
    fn undo_times_after(&self, present: SystemTime) {
        for path in self.last_log_path().into_iter().chain([self.member_dir()]) {
            if let Ok(file) = fs::metadata(&path)
                && changed(&file) > present
            {
                _ = fs::set_permissions(path, file.permissions());
            }
        }
    }

    /// Leaves the disk, and any backup that is now taken of it, without an age.
    pub(super) fn forget_age(&self) {
        _ = fs::remove_file(self.held());
    }
}

fn changed(file: &Metadata) -> SystemTime {
    UNIX_EPOCH + Duration::new(file.ctime() as u64, file.ctime_nsec() as u32)
}

fn is_as_written(file: &Metadata) -> bool {
    changed(file) <= file.modified().unwrap_or(UNIX_EPOCH) + ONE_WRITE
}

/// Whether this file of the `log` may have been left by a store that last ran at the time `held`. A backup can change
/// its `ctime` while the store runs.
fn is_own_log(log: &Metadata, held: SystemTime) -> bool {
    changed(log) <= held || is_as_written(log) && changed(log) <= held + LONGEST_LAG
}

/// When a file was made, in nanoseconds, or else its inode number, which a copy may happen to get too.
fn identity(file: &Metadata) -> u64 {
    let made = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    made.map_or(file.ino(), |made| made.as_nanos() as u64)
}

/// A running store's hold on its disk: what it last wrote in `held`.
#[derive(Clone, Copy, Default)]
pub struct Hold(Option<u64>);

impl Hold {
    /// Notes the time on a disk that was not stale. Returns `None` if it is now, since files were put there meanwhile.
    pub fn renew(self, config: &Config, is_waiting: bool) -> Option<Self> {
        let is_replaced = match self.0 {
            Some(written) => note::read(&config.held()) != Some([written]) || !config.has_own_origin(),
            // While the store waits, it puts no data on an empty disk itself.
            None => is_waiting && config.is_disk_stale(),
        };
        // If the write fails, the disk only seems older than it is.
        let note = || config.member_dir().exists().then(|| config.note_disk_held().ok())?;
        (!is_replaced).then(|| Self(note()))
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// A store's folder with data in it, and its hold on that.
    fn used(dir: &tempfile::TempDir) -> (Config, Hold) {
        let [config, ..] = Config::local(dir.path());
        fs::create_dir_all(config.member_dir().join("wal")).unwrap();
        fs::write(config.member_dir().join("wal/0.wal"), "entries").unwrap();
        let hold = Hold::default().renew(&config, false).unwrap();
        assert!(!config.is_disk_stale());
        (config, hold)
    }

    fn shell(config: &Config, script: &str) {
        let mut shell = Command::new("sh");
        shell.args(["-ec", script]).current_dir(config.data_dir.parent().unwrap());
        assert!(shell.status().unwrap().success());
    }

    #[test]
    fn a_disk_that_was_copied_back_in_any_way_is_stale_at_once() {
        for restore in [
            "rm -r store-0; cp -a backup store-0",
            "rm -r store-0; cp -r backup store-0",
            "rm -r store-0; mv backup store-0",
            "cp -a backup/. store-0",
            "cp -r backup/. store-0",
            "tar -C backup -c . | tar -C store-0 -x",
            "rm store-0/held",
            "cp -a backup/member/* store-0/member",
            "sleep 2; rm -r store-0/member; mv backup/member store-0",
        ] {
            let dir = tempfile::tempdir().unwrap();
            let (config, _) = used(&dir);
            shell(&config, &format!("sleep 0.1; cp -a store-0 backup; sleep 0.1; {restore}"));
            assert!(config.is_disk_stale(), "{restore}");
        }
    }

    #[test]
    fn a_log_that_was_written_long_after_its_store_stopped_is_a_copy() {
        let dir = tempfile::tempdir().unwrap();
        let log = used(&dir).0.last_log_file().unwrap();
        let stopped = [30, 90].map(|seconds| changed(&log) - Duration::from_secs(seconds));
        assert_eq!(stopped.map(|held| is_own_log(&log, held)), [true, false]);
    }

    #[test]
    fn a_disk_that_was_backed_up_or_renamed_or_is_of_the_last_version_is_not() {
        let dir = tempfile::tempdir().unwrap();
        let (config, _) = used(&dir);
        for change in ["cp -a store-0 backup", "mv store-0 away; mv away store-0", "rm store-0/origin"] {
            shell(&config, &format!("sleep 0.2; {change}"));
            assert!(!config.is_disk_stale(), "{change}");
        }
    }

    #[test]
    fn a_backup_that_touches_a_running_stores_files_does_not_make_them_stale() {
        for backup in ["cp -al store-0 backup", "tar --atime-preserve -cf backup store-0"] {
            let dir = tempfile::tempdir().unwrap();
            let (config, hold) = used(&dir);
            shell(&config, &format!("sleep 0.2; {backup}; sleep 1"));
            assert!(hold.renew(&config, false).is_some() && !config.is_disk_stale(), "{backup}");
        }
    }

    #[test]
    #[should_panic(expected = "a backup is no restore")]
    fn known_issue_a_backup_by_hard_links_makes_a_stopped_stores_disk_stale() {
        let dir = tempfile::tempdir().unwrap();
        let (config, _) = used(&dir);
        shell(&config, "sleep 0.2; cp -al store-0 backup");
        assert!(!config.is_disk_stale(), "a backup is no restore");
    }

    /// Each file has the same inode, times and number of links as in the test above, and no folder has changed.
    #[test]
    fn files_that_have_hard_links_and_are_restored_in_place_are_stale() {
        let dir = tempfile::tempdir().unwrap();
        let (config, _) = used(&dir);
        let restore = "for file in held origin member/wal/0.wal; do cp -p older/$file store-0/$file; done";
        shell(&config, &format!("cp -a store-0 older; sleep 0.2; cp -al store-0 backup; {restore}"));
        assert!(config.is_disk_stale());
    }

    #[test]
    fn a_time_in_the_future_is_replaced_by_the_present() {
        let dir = tempfile::tempdir().unwrap();
        let (config, _) = used(&dir);
        let folder = || changed(&fs::metadata(config.member_dir()).unwrap());
        let before = folder();
        shell(&config, "sleep 0.1");
        config.undo_times_after(before);
        assert_eq!(folder(), before);
        config.undo_times_after(before - ONE_RENEWAL);
        assert!(folder() > before);
    }

    #[test]
    fn a_store_does_not_make_fresh_what_is_restored_while_it_waits() {
        let dir = tempfile::tempdir().unwrap();
        let (config, hold) = used(&dir);
        shell(&config, "sleep 0.1; cp -a store-0 backup; rm -r store-0; cp -a backup store-0");
        assert!(hold.renew(&config, true).is_none());

        shell(&config, "rm -r store-0/* backup/held backup/origin");
        let hold = Hold::default().renew(&config, true).expect("an empty disk is no backup");
        shell(&config, "cp -a backup/. store-0");
        assert!(hold.renew(&config, true).is_none() && config.is_disk_stale());
    }

    #[test]
    fn a_disk_whose_witness_is_missing_or_torn_is_stale() {
        let dir = tempfile::tempdir().unwrap();
        let config = Config { witness: Some(dir.path().join("served")), ..used(&dir).0 };
        assert!(config.is_disk_stale());
        config.bear_witness(1, 2).unwrap();
        assert!(!config.is_disk_stale());
        fs::write(dir.path().join("served"), "").unwrap();
        assert!(config.is_disk_stale());
    }
}
