//! Reads how far a stopped etcd's log goes, and who its members are.
//!
//! etcd reports neither without a quorum, so the gate reads its write-ahead log, whose format has not changed since
//! version 3.0: a run of length-prefixed records, each with a running checksum.

mod alignment;
mod amend;
mod format;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use format::{Change, Entry, HardState, Metadata, Record, SnapshotFile, SnapshotMark, next_record};
use prost::Message;
use serde::{Deserialize, Serialize};

use super::database::{applied_index, last_mail};
use super::members::{Member, Members};
use super::node::SNAPSHOT_COUNT;
use super::plan::LAST_INDEX_WITHOUT_FRAGMENTS;
use crate::keys;

/// The longest log that is copied to an empty disk. A leader keeps 5,000 entries from before its last snapshot, and takes
/// the next 5,000 later. Beyond that it is sure to send a snapshot, which etcd sends only once.
///
/// A disk that has a log is lent all that it lacks. Entries have checksums, so its database stays a second opinion.
const REACH: usize = 10_000;

/// So many empty entries in a row are [padding](Wal::pad). etcd is sure to take a snapshot among them.
const PADDING: u64 = SNAPSHOT_COUNT + 1;

/// How many of a database's puts are looked for in its log. The very last may be repeats, which the log has from before.
const LAST_PUTS: usize = 64;

/// The member id of a copied log, until it is given a real one.
pub const NO_MEMBERSHIP: u64 = 0;

/// Summary of the Raft log on a disk. Logs are compared by term and then index, as in a Raft election.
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
    /// The learners, as of the same entry.
    pub learners: BTreeSet<u64>,
    /// Members that the other disks at the gate have, and that this log has never heard of.
    #[serde(default)]
    pub strangers: BTreeSet<u64>,
    /// etcd's identifier for the cell, which is new at each founding.
    #[serde(default)]
    pub cluster: u64,
    /// The last index that the database beside it has applied, or 0 if that is not known.
    #[serde(default)]
    pub applied: u64,
    /// Its first index, if that database [only seems to be ahead](Wal::look_for_last_mail). Only a waiting gate finds that out.
    #[serde(default)]
    pub has_all_mail_from: Option<u64>,
    /// Whether it ends in [padding](Wal::pad).
    #[serde(default)]
    pub is_padded: bool,
    /// Whether that database [is older or newer than its index](Wal::check_index). Only a waiting gate finds that out.
    #[serde(default)]
    pub has_wrong_index: bool,
}

impl Log {
    /// Whether its database has applied entries that it lacks. etcd would skip whichever entries took their places, so
    /// such a log is never continued.
    pub fn is_overtaken(&self) -> bool {
        self.applied > self.index
    }

    /// Whether etcd would not make from this disk what it makes from the log on any other.
    pub fn is_at_odds(&self) -> bool {
        self.is_overtaken() || self.has_wrong_index
    }

    /// The term and the index of its last entry.
    pub fn end(&self) -> (u64, u64) {
        (self.term, self.index)
    }

    /// Members whose addition is known to have been committed.
    pub fn memberships(&self) -> impl Iterator<Item = u64> {
        self.voters.iter().copied().chain([self.member]).filter(|&membership| membership != NO_MEMBERSHIP)
    }
}

/// Identifies a log entry. Two logs that have it are identical up to there (Raft's Log Matching property). The digest
/// is needed because a cell that was founded anew, or lost a leader's disk, reuses terms and indexes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Landmark {
    term: u64,
    index: u64,
    digest: u32,
}

/// Where an entry is on the disk.
struct EntryLocation {
    mark: Landmark,
    is_empty: bool,
    file: usize,
    offset: u64,
}

/// A write-ahead log, read to its end.
#[derive(Default)]
pub struct Wal {
    pub log: Log,
    /// The index of the last snapshot that came from a leader, or 0.
    pub received: u64,
    /// The members as of the last entry that the database has applied, if the log covers that.
    pub applied_members: Option<Members>,
    /// The peer URL of each member.
    addresses: BTreeMap<u64, String>,
    state: HardState,
    snapshots: Vec<SnapshotMark>,
    /// The last snapshot's list of past and present members, in JSON.
    roll: String,
    /// Changes of membership, with the term and index of each.
    changes: Vec<(u64, u64, Change)>,
    /// The last entries, with no gap between them.
    locations: VecDeque<EntryLocation>,
    /// How many entries at the end are empty.
    empty_run: u64,
    files: Vec<PathBuf>,
    /// The end of the last whole record in the last file.
    end: u64,
    checksum: u32,
}

impl Wal {
    /// Reads etcd's `member` folder, which may hold no log. A corrupt log is `InvalidData`.
    pub fn read(member_dir: &Path) -> io::Result<Option<Self>> {
        Self::read_records(member_dir)?.map_or(Ok(None), |wal| wal.summarise(member_dir))
    }

    fn read_records(member_dir: &Path) -> io::Result<Option<Self>> {
        // The database is read first, so that a running etcd's does not seem to be ahead.
        let applied = applied_index(member_dir).unwrap_or(0);
        let files = match files(member_dir) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            files => files?,
        };
        let mut wal = Self { log: Log { applied, ..Log::default() }, ..Self::default() };
        files.into_iter().try_for_each(|file| wal.read_file(file))?;
        Ok(Some(wal))
    }

    fn summarise(mut self, member_dir: &Path) -> io::Result<Option<Self>> {
        self.find_members(member_dir)?;
        // `etcdutl snapshot restore` puts a full database beside a log that has only the founders, and a snapshot there.
        if self.log.index <= LAST_INDEX_WITHOUT_FRAGMENTS && self.snapshots.iter().any(|mark| mark.term == 1)
        {
            self.log.applied = self.log.applied.max(LAST_INDEX_WITHOUT_FRAGMENTS + 1);
            self.locations.clear();
        }
        Ok(Some(self).filter(|wal| wal.log.index > 0))
    }

    /// Whether it is the log of a cell at other peer addresses than these. The two may share a machine.
    pub fn is_foreign(&self, peers: [&str; 3]) -> bool {
        let shared = peers.iter().filter(|peer| self.membership_at(peer).is_some()).count();
        shared < self.addresses.len().min(2)
    }

    /// Whether it is the log of another of these `peers` than the one at `place`.
    pub fn is_misplaced(&self, peers: [&str; 3], place: usize) -> bool {
        (0..3).any(|other| other != place && self.membership_at(peers[other]) == Some(self.log.member))
    }

    /// The latest entry that is committed, and that no other cell's log could hold by chance.
    pub fn landmark(&self) -> Option<Landmark> {
        let is_telling =
            |location: &&EntryLocation| location.mark.index <= self.state.commit && !location.is_empty;
        self.locations.iter().rfind(is_telling).map(|location| location.mark)
    }

    /// The same, whether or not it is committed.
    pub fn last_landmark(&self) -> Option<Landmark> {
        self.locations.iter().rfind(|location| !location.is_empty).map(|location| location.mark)
    }

    /// The committed entries after `landmark`, or all of them, as etcd encodes them.
    /// There is no answer if this log does not have that landmark, or if all of them are more than [`REACH`].
    pub fn after(&self, landmark: Option<Landmark>) -> Option<impl Iterator<Item = io::Result<Vec<u8>>>> {
        let first = match landmark {
            Some(mark) => self.locate(mark.index).filter(|location| location.mark == mark)?.mark.index + 1,
            None => self.locate(1).filter(|_| self.locations.len() <= REACH)?.mark.index,
        };
        Some((first..=self.state.commit).map_while(|index| self.locate(index)).map(|it| self.entry(it)))
    }

    fn entry(&self, location: &EntryLocation) -> io::Result<Vec<u8>> {
        let mut file = File::open(&self.files[location.file])?;
        file.seek(SeekFrom::Start(location.offset))?;
        let data = next_record(&mut file)?.map(|(record, _)| record.data);
        data.filter(|data| crc32c::crc32c(data) == location.mark.digest)
            .ok_or(damaged("an entry has changed"))
    }

    /// Notes whether a database that claims to be ahead has only mail that this log has too.
    ///
    /// Its index has no checksum, and one flipped bit would pass for entries that were lost. Its mail does not.
    pub fn look_for_last_mail(&mut self, member_dir: &Path) {
        let has_last_mail = || last_mail(member_dir, LAST_PUTS).is_some_and(|it| self.has_all(it));
        if self.log.has_wrong_index || self.log.is_overtaken() && has_last_mail() {
            self.log.has_all_mail_from = self.locations.front().map(|first| first.mark.index);
        }
    }

    /// Whether each of the `puts` is in one of the last [`REACH`] entries.
    fn has_all(&self, mut puts: Vec<Vec<u8>>) -> bool {
        let mut entries = self.locations.iter().rev().take(REACH).map_while(|it| self.entry(it).ok());
        while !puts.is_empty() {
            let Some(entry) = entries.next() else { return false };
            // A put starts with the field of its key.
            let starts = (0..entry.len()).filter(|&at| matches!(entry[at..], [0x0a, _, keys::MAIL, ..]));
            starts.for_each(|at| puts.retain(|put| !entry[at..].starts_with(put)));
        }
        true
    }

    /// Takes every entry for committed, as those of the cell's highest log are going to be.
    pub fn all_committed(mut self) -> Self {
        self.state.commit = self.log.index;
        self
    }

    /// Whether it ends in padding that etcd has yet to take a snapshot in.
    pub fn awaits_snapshot(&self) -> bool {
        self.log.is_padded && self.snapshots.iter().all(|it| it.index + PADDING <= self.log.index)
    }

    /// The member that has this peer address.
    pub fn membership_at(&self, peer: &str) -> Option<u64> {
        let is_there = |url: &str| url.rsplit("://").next() == Some(peer);
        self.addresses.iter().find_map(|(&member, url)| is_there(url).then_some(member))
    }

    /// Whether its members call each other with TLS, if it names any.
    pub fn uses_tls(&self) -> Option<bool> {
        self.addresses.values().next().map(|url| url.starts_with("https:"))
    }

    /// Whether this log has come at least as far as an `earlier` one of the same cell, knows all its members, and has no
    /// other entry in place of its last.
    pub fn descends_from(&self, earlier: &Self) -> bool {
        self.log.cluster == earlier.log.cluster
            && self.log.term >= earlier.log.term
            && self.log.index >= earlier.log.index
            && earlier.log.memberships().all(|membership| self.has_heard_of(membership))
            && earlier.landmark().is_none_or(|mark| self.locate(mark.index).is_none_or(|it| it.mark == mark))
    }

    /// Whether `membership` is or ever was a member, as far as this log goes.
    pub fn has_heard_of(&self, membership: u64) -> bool {
        self.log.memberships().any(|known| known == membership)
            || self.changes.iter().any(|(.., change)| change.member == membership)
            || self.roll.contains(&format!("members/{membership:x}\""))
    }

    fn locate(&self, index: u64) -> Option<&EntryLocation> {
        self.locations.get(index.checked_sub(self.locations.front()?.mark.index)? as usize)
    }

    fn read_file(&mut self, path: PathBuf) -> io::Result<()> {
        let mut file = BufReader::new(File::open(&path)?);
        self.files.push(path);
        self.end = 0;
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
            self.note(record.kind, &record.data)?;
            (self.checksum, self.end) = (record.checksum, self.end + length);
        }
        Ok(())
    }

    /// Applies the record at offset `end`.
    fn note(&mut self, kind: i64, data: &[u8]) -> io::Result<()> {
        match kind {
            Record::METADATA => {
                let Metadata { member, cluster } = Metadata::decode(data)?;
                (self.log.member, self.log.cluster) = (member, cluster);
            }
            Record::STATE => self.state = HardState::decode(data)?,
            Record::SNAPSHOT => {
                let snapshot = SnapshotMark::decode(data)?;
                // A snapshot from a leader replaces the log, whose last entries may never have been committed.
                // One of the node's own can be of an entry in a file that has been deleted since.
                let is_earlier =
                    self.locations.front().is_some_and(|first| snapshot.index < first.mark.index);
                if !is_earlier
                    && self.locate(snapshot.index).is_none_or(|location| location.mark.term != snapshot.term)
                {
                    self.locations.clear();
                    self.received = snapshot.index;
                }
                self.snapshots.push(snapshot);
            }
            Record::ENTRY => self.note_entry(Entry::decode(data)?, crc32c::crc32c(data))?,
            _ => {}
        }
        Ok(())
    }

    /// Adds an entry, which replaces any at or after its index.
    fn note_entry(&mut self, Entry { kind, term, index, data }: Entry, digest: u32) -> io::Result<()> {
        (self.log.term, self.log.index) = (term, index);
        self.changes.retain(|change| change.1 < index);
        if kind == Entry::MEMBERSHIP {
            self.changes.push((term, index, Change::decode(&data[..])?));
        }
        while self.locations.back().is_some_and(|location| location.mark.index + 1 != index) {
            self.locations.pop_back();
        }
        self.empty_run = if data.is_empty() { self.empty_run + 1 } else { 0 };
        self.log.is_padded = self.empty_run >= PADDING;
        if self.log.is_padded {
            // The database is not what the entries up to here would make, so none is lent.
            self.locations.clear();
        }
        let (mark, file) = (Landmark { term, index, digest }, self.files.len() - 1);
        self.locations.push_back(EntryLocation { mark, is_empty: data.is_empty(), file, offset: self.end });
        Ok(())
    }

    /// Starts from the snapshot that etcd would start from, and applies the changes since.
    fn find_members(&mut self, member_dir: &Path) -> io::Result<()> {
        let usable = self.snapshots.iter().filter(|mark| (1..=self.state.commit).contains(&mark.index));
        let (log, mut start) = (&mut self.log, 1);
        if let Some(&mark @ SnapshotMark { index, term }) = usable.max_by_key(|mark| mark.index) {
            let file = match fs::read(snapshot_file(member_dir, mark)) {
                Err(error) if error.kind() == ErrorKind::NotFound => {
                    return Err(damaged("a snapshot is missing"));
                }
                file => file?,
            };
            let snapshot = SnapshotFile::decode(&file[..])?.snapshot;
            let memberships = snapshot.metadata.memberships;
            self.roll = String::from_utf8_lossy(&snapshot.data).into();
            (log.voters, log.learners) =
                (memberships.voters.into_iter().collect(), memberships.learners.into_iter().collect());
            (log.term, log.index) = (log.term, log.index).max((term, index));
            self.changes.retain(|change| change.0 >= term && change.1 > index);
            start = index;
        }
        for &member in log.voters.iter().chain(&log.learners) {
            let entry = self.roll.split_once(&format!("members/{member:x}/raftAttributes\""));
            self.addresses.extend(entry.and_then(|(_, json)| Some((member, peer_address(json)?))));
        }
        // Padding stands for entries that may have changed the members.
        let is_covered = (start..=log.index).contains(&log.applied) && !self.awaits_snapshot();
        let (mut applied, mut removed) = (std::mem::take(&mut self.changes), BTreeSet::new());
        let mut later = applied.split_off(applied.partition_point(|change| change.1 <= self.log.applied));
        // etcd checks a change only when it applies it, so the log also has those that it refused.
        applied.retain(|change| self.apply(change, &mut removed));
        self.applied_members = is_covered.then(|| self.members());
        later.retain(|change| self.apply(change, &mut removed));
        self.changes = applied.into_iter().chain(later).collect();
        Ok(())
    }

    fn members(&self) -> Members {
        let member = |id| Member {
            is_learner: self.log.learners.contains(id),
            address: self.addresses.get(id).cloned(),
        };
        self.log.voters.iter().chain(&self.log.learners).map(|id| (*id, member(id))).collect()
    }

    /// Makes a change of membership, and returns whether etcd would. Those that it has `removed` never return.
    fn apply(&mut self, change: &(u64, u64, Change), removed: &mut BTreeSet<u64>) -> bool {
        let (&(term, _, Change { kind, member, ref context }), log) = (change, &mut self.log);
        match kind {
            Change::REMOVE => {
                self.addresses.remove(&member);
                (log.voters.remove(&member) || log.learners.remove(&member)) && removed.insert(member)
            }
            // Term 1 holds the founders. Any later voter was a learner first.
            Change::ADD_VOTER if term > 1 => log.learners.remove(&member) && log.voters.insert(member),
            Change::ADD_VOTER | Change::ADD_LEARNER => {
                let address = peer_address(context);
                let is_refused = log.voters.contains(&member)
                    || removed.contains(&member)
                    || self.roll.contains(&format!("removed_members/{member:x}\""))
                    || !log.learners.is_empty()
                    || self.addresses.values().any(|used| Some(used) == address.as_ref());
                if !is_refused {
                    self.addresses.extend(address.map(|address| (member, address)));
                    if kind == Change::ADD_VOTER { &mut log.voters } else { &mut log.learners }
                        .insert(member);
                }
                !is_refused
            }
            _ => false,
        }
    }
}

/// The files of the log in `member_dir`, oldest first.
pub fn files(member_dir: &Path) -> io::Result<Vec<PathBuf>> {
    let folder = fs::read_dir(member_dir.join("wal"))?;
    let mut files = folder.map(|file| Ok(file?.path())).collect::<io::Result<Vec<_>>>()?;
    files.retain(|file| file.extension().is_some_and(|extension| extension == "wal"));
    files.sort();
    Ok(files)
}

fn snapshot_file(member_dir: &Path, SnapshotMark { index, term }: SnapshotMark) -> PathBuf {
    member_dir.join(format!("snap/{term:016x}-{index:016x}.snap"))
}

/// The first peer URL in etcd's `json`, whose quotes may be escaped.
fn peer_address(json: &str) -> Option<String> {
    json.split_once("peerURLs")?.1.split(['"', '\\']).find(|it| it.contains("://")).map(String::from)
}

fn damaged(how: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, how)
}
