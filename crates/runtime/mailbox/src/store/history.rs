//! What a store keeps beside etcd's data, to tell whether its cell has lost mail. See [`crate::etcd::history`].
//!
//! A disk's *history* is a number that rises when its cell is founded, and when the gates find a loss. A disk of an earlier
//! history then counts as empty, however high its log.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use super::Config;
use super::wal::Log;
use crate::note;

fn end_of(log: &Log) -> [u64; 3] {
    [log.cluster, log.term, log.index]
}

impl Config {
    /// The file that [marks the store as new](Self::mark_as_new).
    pub fn new_mark(&self) -> PathBuf {
        self.data_dir.join("new")
    }

    /// Says that this store's cell has never served. A cell that is founded without that on all three disks may have lost them.
    pub fn mark_as_new(&self) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.data_dir)?;
        File::create(self.new_mark()).map(drop)
    }

    /// Whether it has that mark. One that was copied over a store that has served does not count.
    pub(super) fn is_new(&self) -> bool {
        self.new_mark().exists() && self.progress().is_empty() && !self.has_witness()
    }

    /// Takes that mark away, before the store first serves.
    pub(super) fn mark_as_used(&self) -> io::Result<()> {
        if !self.new_mark().exists() {
            return Ok(());
        }
        fs::remove_file(self.new_mark()).and_then(|()| File::open(&self.data_dir)?.sync_all())
    }

    pub(super) fn has_witness(&self) -> bool {
        self.witness.as_ref().is_some_and(|file| file.exists())
    }

    /// The history that the disk is of, or 0 if it does not say.
    pub(super) fn history(&self) -> u64 {
        note::read(&self.data_dir.join("history")).map_or(0, |[history, _]| history)
    }

    /// Notes on the disk that its log is of this history, and whether the cell has yet to be told of a loss.
    pub(super) fn set_history(&self, history: u64, is_loss_untold: bool) -> io::Result<()> {
        let mark = self.loss_mark();
        if (self.history(), mark.exists()) == (history, is_loss_untold) {
            return Ok(());
        }
        let sync_folder = || File::open(&self.data_dir)?.sync_all();
        if is_loss_untold {
            File::create(&mark).and_then(|_| sync_folder())?;
        }
        let draft = self.data_dir.join("history.new");
        let mut file = File::create(&draft)?;
        file.write_all(note::line([history, 0]).as_bytes()).and_then(|()| file.sync_all())?;
        fs::rename(draft, self.data_dir.join("history")).and_then(|()| sync_folder())?;
        if !is_loss_untold && mark.exists() {
            fs::remove_file(mark).and_then(|()| sync_folder())?;
        }
        Ok(())
    }

    /// Notes in etcd's folder the `date` that the cell has for its history. The file `history` stays behind if that
    /// folder is moved, and knows nothing of a loss that a proxy has recorded.
    pub(super) fn label_data(&self, date: u64) {
        _ = note::update(&self.member_dir().join("served"), [date]);
    }

    /// Whether etcd's folder may have served under this `date`. An earlier version did not note that.
    pub(super) fn may_have_served_under(&self, date: Option<u64>) -> bool {
        note::read(&self.member_dir().join("served")).is_none_or(|[noted]| Some(noted) == date)
    }

    /// A file that exists from when a loss is found until the cell has recorded it. Proxies are kept out meanwhile.
    pub(super) fn loss_mark(&self) -> PathBuf {
        self.data_dir.join("lost")
    }

    /// The history and the commit index in the witness file: the cell has come at least so far.
    pub(super) fn witnessed(&self) -> (u64, u64) {
        self.witness.as_deref().and_then(note::read::<2>).unwrap_or_default().into()
    }

    /// Further witnesses, which need no setting. One outlives a restore of etcd's own folder. The other is in memory, if
    /// systemd has given the store a folder there, and outlives any restore that needs no reboot.
    fn progress_notes(&self) -> impl Iterator<Item = PathBuf> {
        self.in_memory("reached").into_iter().chain([self.data_dir.join("reached")])
    }

    fn in_memory(&self, name: &str) -> Option<PathBuf> {
        note::in_memory(&format!("{}.{name}", self.listen.gate))
    }

    /// Tells this store's next process, unless the machine is rebooted first, where its etcd has left its `log`.
    pub(super) fn note_stop(&self, log: &Log) {
        self.in_memory("stopped").iter().for_each(|file| _ = note::update(file, end_of(log)));
    }

    /// Whether the last process left this very `log`. It says so only once, since the log is about to grow.
    pub(super) fn was_stopped_at(&self, log: Option<&Log>) -> bool {
        let Some(file) = self.in_memory("stopped") else { return false };
        let noted = note::read(&file);
        fs::remove_file(file).is_ok() && noted.is_some() && noted == log.map(end_of)
    }

    /// What those say: etcd's identifier of a cell, its history, and a commit index that it has reached.
    pub(super) fn progress(&self) -> Vec<[u64; 3]> {
        self.progress_notes().filter_map(|file| note::read(&file)).collect()
    }

    /// A note that can't be written only says less.
    pub(super) fn note_progress(&self, progress: [u64; 3]) {
        self.progress_notes().for_each(|file| _ = note::update(&file, progress));
    }

    pub(super) fn bear_witness(&self, history: u64, committed: u64) -> io::Result<()> {
        self.witness.iter().try_for_each(|path| note::update(path, [history, committed]))
    }
}
