//! Reads how far a stopped etcd's log goes, and who its members are.
//!
//! etcd won't say either without a quorum, so the gate reads its write-ahead log, whose format has not
//! changed since version 3.0: a run of length-prefixed records, each with a running checksum.

mod format;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use format::{Change, Entry, HardState, Metadata, Record, SnapshotFile, SnapshotMark, frame, next_record};
use prost::Message;
use serde::{Deserialize, Serialize};

/// What a disk holds. Logs are compared by term and then index, as in a Raft election.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Log {
    /// The term of the last entry.
    pub term: u64,
    /// Its index.
    pub index: u64,
    /// The member whose disk this is. A node gets a new identifier each time it rejoins.
    pub member: u64,
    /// The voters as of the last entry, committed or not.
    pub voters: BTreeSet<u64>,
    /// Likewise the learners.
    pub learners: BTreeSet<u64>,
}

/// A write-ahead log, read to its end.
#[derive(Default)]
pub struct Wal {
    pub log: Log,
    state: HardState,
    snapshots: Vec<SnapshotMark>,
    /// Changes of membership, with the term and index of each.
    changes: Vec<(u64, u64, Change)>,
    /// The last file, and the end of the last whole record in it.
    tail: (PathBuf, u64),
    checksum: u32,
}

impl Wal {
    /// Reads etcd's `member` folder, which may hold no log. One that makes no sense is `InvalidData`.
    pub fn read(member_dir: &Path) -> io::Result<Option<Self>> {
        let folder = match fs::read_dir(member_dir.join("wal")) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            folder => folder?,
        };
        let mut files = folder.map(|file| Ok(file?.path())).collect::<io::Result<Vec<_>>>()?;
        files.retain(|file| file.extension().is_some_and(|extension| extension == "wal"));
        files.sort();
        let mut wal = Self::default();
        files.into_iter().try_for_each(|file| wal.read_file(file))?;
        wal.find_members(member_dir)?;
        Ok(Some(wal).filter(|wal| wal.log.index > 0))
    }

    /// Marks the last change of membership as committed, if it isn't. Only for a log that is known to
    /// be the cell's highest, and so will be committed whole.
    ///
    /// A learner can hold acknowledged writes before it hears that its promotion went through. It
    /// would never stand for election, and would rightly refuse its vote to everyone else.
    pub fn settle_membership(&self) -> io::Result<()> {
        let Some(&(term, commit, _)) = self.changes.last().filter(|change| change.1 > self.state.commit)
        else {
            return Ok(());
        };
        let data = HardState { commit, term: term.max(self.state.term), ..self.state }.encode_to_vec();
        let checksum = crc32c::crc32c_append(self.checksum, &data);
        let frame = frame(&Record { kind: Record::STATE, checksum, data });
        let (file, end) = (File::options().write(true).open(&self.tail.0)?, self.tail.1);
        file.set_len(end)?;
        file.write_all_at(&frame, end)?;
        file.sync_all()
    }

    fn read_file(&mut self, path: PathBuf) -> io::Result<()> {
        let mut file = BufReader::new(File::open(&path)?);
        self.tail = (path, 0);
        while let Some((record, length)) = next_record(&mut file)? {
            if record.kind == Record::CHECKSUM {
                // It opens each file, and links it to the end of the one before.
                if self.checksum != 0 && self.checksum != record.checksum {
                    return Err(damaged("a file does not follow the one before"));
                }
            } else if crc32c::crc32c_append(self.checksum, &record.data) != record.checksum {
                // A torn write, which was never synced and so never acknowledged.
                break;
            }
            self.checksum = record.checksum;
            self.tail.1 += length;
            self.note(&record)?;
        }
        Ok(())
    }

    fn note(&mut self, record: &Record) -> io::Result<()> {
        let data = &record.data[..];
        match record.kind {
            Record::METADATA => self.log.member = Metadata::decode(data)?.member,
            Record::STATE => self.state = HardState::decode(data)?,
            Record::SNAPSHOT => self.snapshots.push(SnapshotMark::decode(data)?),
            Record::ENTRY => {
                // An entry replaces any at or after its index.
                let Entry { kind, term, index, data } = Entry::decode(data)?;
                (self.log.term, self.log.index) = (term, index);
                self.changes.retain(|change| change.1 < index);
                if kind == Entry::MEMBERSHIP {
                    self.changes.push((term, index, Change::decode(&data[..])?));
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Starts from the snapshot that etcd would start from, and applies the changes since.
    fn find_members(&mut self, member_dir: &Path) -> io::Result<()> {
        let usable = self.snapshots.iter().filter(|mark| (1..=self.state.commit).contains(&mark.index));
        let log = &mut self.log;
        if let Some(&SnapshotMark { index, term }) = usable.max_by_key(|mark| mark.index) {
            let file = match fs::read(member_dir.join(format!("snap/{term:016x}-{index:016x}.snap"))) {
                Err(error) if error.kind() == ErrorKind::NotFound => {
                    return Err(damaged("a snapshot is missing"));
                }
                file => file?,
            };
            let seats = SnapshotFile::decode(&file[..])?.snapshot.metadata.seats;
            (log.voters, log.learners) =
                (seats.voters.into_iter().collect(), seats.learners.into_iter().collect());
            (log.term, log.index) = (log.term, log.index).max((term, index));
            self.changes.retain(|change| change.0 >= term && change.1 > index);
        }
        for &(term, _, Change { kind, member }) in &self.changes {
            // Term 1 holds the founders. Any later voter was a learner first, or etcd skips the entry.
            match kind {
                Change::ADD_VOTER if term == 1 || log.learners.remove(&member) => {
                    _ = log.voters.insert(member)
                }
                Change::ADD_LEARNER => _ = log.learners.insert(member),
                Change::REMOVE => _ = log.voters.remove(&member) || log.learners.remove(&member),
                _ => {}
            }
        }
        Ok(())
    }
}

fn damaged(how: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, how)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(kind: i64, message: impl Message) -> (i64, Vec<u8>) {
        (kind, message.encode_to_vec())
    }

    fn write(term: u64, index: u64) -> (i64, Vec<u8>) {
        record(Record::ENTRY, Entry { kind: 0, term, index, data: vec![7; 99] })
    }

    fn change(term: u64, index: u64, kind: i32, member: u64) -> (i64, Vec<u8>) {
        let data = Change { kind, member }.encode_to_vec();
        record(Record::ENTRY, Entry { kind: Entry::MEMBERSHIP, term, index, data })
    }

    /// A disk of member 4, which is rejoining in place of member 3, and whose last `torn` bytes are lost.
    fn disk(more: Vec<(i64, Vec<u8>)>, torn: usize) -> tempfile::TempDir {
        let founders = (1..=3).map(|member| change(1, member, Change::ADD_VOTER, member));
        let rejoin = [change(2, 4, Change::REMOVE, 3), change(2, 5, Change::ADD_LEARNER, 4)];
        let state = record(Record::STATE, HardState { term: 2, vote: 1, commit: 5 });
        let records = [record(Record::METADATA, Metadata { member: 4 })].into_iter().chain(founders);
        let (mut bytes, mut checksum) = (Vec::new(), 0);
        for (kind, data) in records.chain(rejoin).chain([state]).chain(more) {
            checksum = crc32c::crc32c_append(checksum, &data);
            bytes.extend(frame(&Record { kind, checksum, data }));
        }
        bytes.truncate(bytes.len() - torn);
        bytes.resize(4_096, 0);
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join("wal")).unwrap();
        fs::write(dir.path().join("wal/0-0.wal"), bytes).unwrap();
        dir
    }

    fn read(disk: &tempfile::TempDir) -> Wal {
        Wal::read(disk.path()).unwrap().unwrap()
    }

    #[test]
    fn a_later_leader_overwrites_entries_and_their_changes() {
        let wal = read(&disk(vec![change(2, 6, Change::ADD_VOTER, 4), write(2, 7), write(3, 6)], 0));
        assert_eq!(
            wal.log,
            Log { term: 3, index: 6, member: 4, voters: [1, 2].into(), learners: [4].into() }
        );
    }

    #[test]
    fn a_promotion_is_settled_over_a_torn_tail() {
        let disk = disk(vec![change(2, 6, Change::ADD_VOTER, 4), write(2, 7), write(2, 8)], 20);
        let before = read(&disk);
        assert_eq!((before.log.index, before.state.commit, &before.log.voters), (7, 5, &[1, 2, 4].into()));
        before.settle_membership().unwrap();
        let after = read(&disk);
        assert_eq!((after.log, after.state.commit, after.state.vote), (before.log, 6, 1));
    }
}
