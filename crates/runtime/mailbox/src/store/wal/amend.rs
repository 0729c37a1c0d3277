//! The gate's writes to a stopped etcd's log.

use std::fs::{self, DirBuilder, File};
use std::io::{self, BufReader, BufWriter, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::Path;

use prost::Message;

use super::format::{Entry, HardState, Metadata, Record, SnapshotMark, chain, next_record};
use super::{Landmark, Log, NO_MEMBERSHIP, PADDING, Wal, snapshot_file};

impl Wal {
    /// Starts a log in `member_dir`, which must not exist. It belongs to no member until [`Wal::assign_member`].
    pub fn create(member_dir: &Path, cluster: u64) -> io::Result<Self> {
        let file = member_dir.join(format!("wal/{0:016x}-{0:016x}.wal", 0));
        private_folder(&member_dir.join("wal"))?;
        File::create_new(&file)?;
        // Sync the directory entries of the file and of the two new folders.
        file.ancestors().skip(1).take(3).try_for_each(sync)?;
        let mut wal = Self { files: vec![file], ..Self::default() };
        let metadata = Metadata { member: NO_MEMBERSHIP, cluster }.encode_to_vec();
        wal.append([(Record::CHECKSUM, vec![]), (Record::METADATA, metadata), (Record::SNAPSHOT, vec![])])?;
        Ok(wal)
    }

    /// Appends committed `entries`, as a Raft follower would. An entry that the log already has is skipped, so that
    /// nothing after it is lost. One that differs replaces the log from there on.
    pub fn extend(&mut self, entries: Vec<Vec<u8>>) -> io::Result<()> {
        let (mut records, mut state) = (Vec::new(), self.state);
        for data in entries {
            let Entry { term, index, .. } = Entry::decode(&data[..])?;
            if term > state.term {
                (state.term, state.vote) = (term, 0);
            }
            state.commit = state.commit.max(index);
            let mark = Landmark { term, index, digest: crc32c::crc32c(&data) };
            if !records.is_empty() || self.locate(index).is_none_or(|location| location.mark != mark) {
                records.push((Record::ENTRY, data));
            }
        }
        // The term goes first and the commit last, so that the log makes sense wherever a crash cuts it.
        let [before, after] = [HardState { commit: self.state.commit, ..state }, state]
            .map(|state| [(Record::STATE, state.encode_to_vec())]);
        self.append(before.into_iter().chain(records).chain(after))
    }

    /// Marks the last change of membership as committed, if it isn't. Only for a log that is known to
    /// be the cell's highest, and so will be committed whole.
    ///
    /// A learner can hold acknowledged writes before it hears that its promotion went through. It
    /// would never stand for election, and would rightly refuse its vote to everyone else.
    pub fn settle_membership(&mut self) -> io::Result<()> {
        let Some(&(term, commit, _)) = self.changes.last().filter(|change| change.1 > self.state.commit)
        else {
            return Ok(());
        };
        let state = HardState { commit, term: term.max(self.state.term), ..self.state };
        self.append([(Record::STATE, state.encode_to_vec())])
    }

    /// Appends empty entries until well beyond what the database has applied, and commits them. Only for the cell's
    /// highest log. They stand for entries that no log has any more.
    pub fn pad(self) -> io::Result<()> {
        let (term, commit, mut checksum) =
            (self.log.term, self.log.applied.max(self.log.index) + PADDING, self.checksum);
        let empty = |index| (Record::ENTRY, Entry { kind: 0, term, index, data: Vec::new() }.encode_to_vec());
        let state = HardState { commit, term: term.max(self.state.term), ..self.state };
        let records =
            (self.log.index + 1..=commit).map(empty).chain([(Record::STATE, state.encode_to_vec())]);
        let frames: Vec<_> = records.flat_map(|(kind, data)| chain(&mut checksum, kind, data)).collect();
        let file = File::options().write(true).open(&self.files[self.files.len() - 1])?;
        file.set_len(self.end)?;
        // Half of it would pass for a sound log. A log ends where a length is zero, so the first is written last.
        let (length, rest) = frames.split_at(size_of::<u64>());
        file.write_all_at(rest, self.end + length.len() as u64).and_then(|()| file.sync_all())?;
        file.write_all_at(length, self.end).and_then(|()| file.sync_all())
    }

    /// As [`Wal::read`], but the log first forgets its last snapshots if their files are missing or the database is from
    /// before them, and it still has every entry since an earlier one. A backup that took `snap` before `wal` can be so.
    pub fn read_and_mend(member_dir: &Path) -> io::Result<Option<Self>> {
        finish_rewrite(member_dir)?;
        let Some(wal) = Self::read_records(member_dir)? else { return Ok(None) };
        let Log { applied, member, .. } = wal.log;
        let is_there =
            |&&mark: &&SnapshotMark| mark.index <= applied && snapshot_file(member_dir, mark).exists();
        let last = wal.snapshots.iter().filter(is_there).map(|mark| mark.index).max().unwrap_or(0);
        // The founders' term has no snapshot that entries could stand in for.
        let has_more = wal.snapshots.iter().any(|mark| mark.index > last && mark.term > 1);
        if applied > 0 && has_more && wal.locate(last + 1).is_some() {
            return wal.rewrite(member, last).and_then(|()| Self::read(member_dir));
        }
        wal.summarise(member_dir)
    }

    /// Has the log in `member_dir` forget all its snapshots, if it has every entry since the first, so that etcd can make a
    /// database from it alone. Returns whether it has.
    pub fn rewind(member_dir: &Path) -> io::Result<bool> {
        finish_rewrite(member_dir)?;
        let is_whole = |wal: &Self| wal.locate(1).is_some() && wal.snapshots.iter().all(|it| it.term != 1);
        let Some(wal) = Self::read_records(member_dir)?.filter(is_whole) else { return Ok(false) };
        let member = wal.log.member;
        wal.rewrite(member, 0).map(|()| true)
    }

    /// Rewrites the log as that of `member`. The member's id is in each file's header and so affects every checksum.
    pub fn assign_member(self, member: u64) -> io::Result<()> {
        self.rewrite(member, u64::MAX)
    }

    fn rewrite(self, member: u64, last_snapshot: u64) -> io::Result<()> {
        let folder = self.files[0].parent().expect("a file is in a folder");
        let [new, old] = ["new", "old"].map(|extension| folder.with_extension(extension));
        _ = (fs::remove_dir_all(&new), fs::remove_dir_all(&old));
        private_folder(&new)?;
        let mut checksum = 0;
        for (place, path) in self.files.iter().enumerate() {
            let end = if place + 1 == self.files.len() { self.end } else { u64::MAX };
            let mut from = BufReader::new(io::Read::take(File::open(path)?, end));
            let mut to = BufWriter::new(File::create(new.join(path.file_name().unwrap_or_default()))?);
            while let Some((Record { kind, mut data, .. }, _)) = next_record(&mut from)? {
                if kind == Record::METADATA {
                    data = Metadata { member, ..Metadata::decode(&data[..])? }.encode_to_vec();
                } else if kind == Record::SNAPSHOT && SnapshotMark::decode(&data[..])?.index > last_snapshot {
                    continue;
                }
                to.write_all(&chain(&mut checksum, kind, data))?;
            }
            to.into_inner()?.sync_all()?;
        }
        sync(&new)?;
        fs::rename(folder, &old)?;
        fs::rename(&new, folder)?;
        sync(&folder.with_file_name("."))?;
        fs::remove_dir_all(old)
    }

    /// Writes `records` after the last whole one, and syncs them.
    fn append(&mut self, records: impl IntoIterator<Item = (i64, Vec<u8>)>) -> io::Result<()> {
        let file = File::options().write(true).open(&self.files[self.files.len() - 1])?;
        file.set_len(self.end)?;
        for (kind, data) in records {
            self.note(kind, &data)?;
            let frame = chain(&mut self.checksum, kind, data);
            file.write_all_at(&frame, self.end)?;
            self.end += frame.len() as u64;
        }
        file.sync_all()
    }
}

/// Makes the second rename of [`Wal::rewrite`], if a crash came between the two. The disk would pass for an empty one.
fn finish_rewrite(member_dir: &Path) -> io::Result<()> {
    let [log, new, old] = ["wal", "wal.new", "wal.old"].map(|name| member_dir.join(name));
    if log.try_exists()? || !new.exists() || !old.exists() {
        return Ok(());
    }
    fs::rename(new, log)?;
    sync(member_dir)?;
    fs::remove_dir_all(old)
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

fn private_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}
