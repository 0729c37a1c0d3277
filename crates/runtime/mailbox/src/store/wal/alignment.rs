//! Finds out from a database's contents how much of the log it has applied.
//!
//! Its `consistent_index` says that too, but has no checksum, and in a copy of a running store it can be older than the
//! last leaf. etcd then skips entries or applies them twice, and numbers its revisions as no other node does.
//!
//! Each entry that writes makes one revision. So the entry that put the database's last ledger is looked up, and the later
//! revisions are counted off from there. Each must have only puts that its entry has.

use std::collections::BTreeSet;
use std::path::Path;

use prost::Message;

use super::format::Entry;
use super::{EntryLocation, Wal};
use crate::etcd::proto::{AlarmRequest, Nothing, Operation, Put, Txn};
use crate::store::database::{Tail, digest};

/// Few entries write nothing, so this many for each revision nearly always reach back to the last ledger.
const ENTRIES_PER_REVISION: u64 = 16;

/// The requests of etcd's `InternalRaftRequest` that bear on revisions.
#[derive(Clone, Message)]
struct Request {
    #[prost(message, optional, tag = "4")]
    put: Option<Put>,
    #[prost(message, optional, tag = "5")]
    delete: Option<Nothing>,
    #[prost(message, optional, tag = "6")]
    txn: Option<Txn>,
    #[prost(message, optional, tag = "9")]
    end_of_lease: Option<Nothing>,
    #[prost(message, optional, tag = "10")]
    alarm: Option<AlarmRequest>,
}

/// What an entry may do to a database.
#[derive(Default)]
struct Effect {
    /// The digests of the puts in all of its branches.
    puts: BTreeSet<u32>,
    /// Of those, the last at the top level of each branch.
    last_puts: Vec<u32>,
    may_write: bool,
    always_writes: bool,
    /// The latest revision that its conditions name. It makes a later one.
    follows: u64,
    /// It raises or clears an alarm, under which etcd refuses writes that are in its log.
    is_alarm: bool,
}

impl Effect {
    fn of(entry: &[u8]) -> Option<Self> {
        let Entry { kind, data, .. } = Entry::decode(entry).ok()?;
        // Those of etcd's first API are in another format, and make no revision.
        let request =
            Request::decode(&data[..]).ok().filter(|_| kind != Entry::MEMBERSHIP).unwrap_or_default();
        let mut effect = Self {
            may_write: request.delete.or(request.end_of_lease).is_some(),
            is_alarm: request.alarm.is_some_and(|alarm| alarm.kind != 0),
            ..Self::default()
        };
        if let Some(txn) = request.txn.or(request.put.map(|put| Txn::new(None, [Operation::Put(put)]))) {
            effect.always_writes = effect.add(&txn);
            let as_put = |operation: &Operation| match operation {
                Operation::Put(put) => Some(digest(&put.key, &put.value)),
                _ => None,
            };
            effect.last_puts = txn.branches().filter_map(|it| it.filter_map(as_put).last()).collect();
        }
        Some(effect)
    }

    /// Returns whether the transaction puts something whatever its conditions come to.
    fn add(&mut self, txn: &Txn) -> bool {
        self.follows = self.follows.max(txn.latest_revision_compared().try_into().unwrap_or(0));
        let mut always_puts = true;
        for branch in txn.branches() {
            let mut puts = false;
            for operation in branch {
                match operation {
                    Operation::Range(_) => {}
                    Operation::Delete(_) => self.may_write = true,
                    Operation::Txn(inner) => puts |= self.add(inner),
                    Operation::Put(put) => {
                        self.puts.insert(digest(&put.key, &put.value));
                        (self.may_write, puts) = (true, true);
                    }
                }
            }
            always_puts &= puts;
        }
        always_puts
    }

    fn can_make(&self, revision: u64, tail: &Tail) -> bool {
        self.may_write
            && (self.follows + 1..=tail.revision).contains(&revision)
            && tail.puts_of(revision).all(|put| self.puts.contains(&put))
    }
}

impl Wal {
    /// Notes whether the database's index is missing, or is shown to be wrong.
    pub fn check_index(&mut self, member_dir: &Path) {
        let (Some(tail), applied) = (Tail::read(member_dir), self.log.applied) else { return };
        let span = (tail.revision - tail.last_ledger + 1).saturating_mul(ENTRIES_PER_REVISION);
        let [start, end] = [applied.saturating_sub(span), applied]
            .map(|index| self.locations.partition_point(|it| it.mark.index <= index));
        if self.align(&tail, self.locations.range(start..end)).contains(&applied) {
            return;
        }
        let fitting = self.align(&tail, self.locations.iter());
        self.log.has_wrong_index = applied == 0 || !fitting.is_empty() && !fitting.contains(&applied);
    }

    /// The indexes that a database with this `tail` may have, as far as they differ in the cell's members.
    pub fn indexes_for(&self, tail: &Tail) -> Vec<u64> {
        let snapshot = self.snapshots.iter().map(|mark| mark.index).max().unwrap_or(0);
        let mut fitting = self.align(tail, self.locations.iter()).into_iter().filter(|&it| it >= snapshot);
        let is_change = |index: &u64| self.changes.iter().any(|change| change.1 == *index);
        fitting.next().into_iter().chain(fitting.filter(is_change)).collect()
    }

    /// Whether the `tail` ends in the middle of a transaction, as a leaf does that has been split since.
    pub fn goes_on_within(&self, tail: &Tail) -> bool {
        let origin = self.align(tail, self.locations.iter()).first().and_then(|&index| self.locate(index));
        origin.and_then(|it| self.effect(it)).is_some_and(|Effect { last_puts, .. }| {
            !last_puts.is_empty() && !tail.puts_of(tail.revision).any(|put| last_puts.contains(&put))
        })
    }

    /// The indexes of those `entries` after which a database can end in this `tail`. There are none if they don't show it.
    fn align<'a>(&self, tail: &Tail, entries: impl Iterator<Item = &'a EntryLocation>) -> Vec<u64> {
        // The revisions that the database can be at. A deletion makes one only if its key is there.
        let (mut revisions, mut fitting) = (BTreeSet::new(), Vec::new());
        for location in entries {
            let Some(effect) = self.effect(location).filter(|it| !it.is_alarm) else { return Vec::new() };
            let next = revisions.iter().map(|revision| revision + 1).chain([tail.last_ledger]);
            let same = revisions.iter().copied().filter(|_| !effect.always_writes);
            revisions = next.filter(|&revision| effect.can_make(revision, tail)).chain(same).collect();
            fitting.extend(revisions.contains(&tail.revision).then_some(location.mark.index));
        }
        fitting
    }

    fn effect(&self, location: &EntryLocation) -> Option<Effect> {
        Effect::of(&self.entry(location).ok()?)
    }
}
