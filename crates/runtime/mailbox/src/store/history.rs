//! What a store keeps beside etcd's data, to tell whether its cell has lost mail. See [`crate::etcd::history`].
//!
//! A history is named by the time at which it began. A cell begins one when it is founded, and when it starts from
//! disks that may lack acknowledged writes. A disk of an earlier history then counts as empty, however high its log.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use super::Config;
use crate::note;

impl Config {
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
    pub(super) fn label_data(&self, date: Option<u64>) {
        _ = note::update(&self.member_dir().join("served"), [date.unwrap_or(u64::MAX)]);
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
        let in_memory = std::env::var_os("RUNTIME_DIRECTORY").map(PathBuf::from);
        let in_memory = in_memory.map(|folder| folder.join(format!("{}.reached", self.listen.gate)));
        in_memory.into_iter().chain([self.data_dir.join("reached")])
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
