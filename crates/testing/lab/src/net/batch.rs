//! A batch of datagrams, each with the addresses of both its ends.

use std::cmp::Reverse;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;

use wire::prefetch::Pass;

use super::wheel::Slot;

/// The space that an emptied batch keeps however little it held: one tick at 4 Gbit/s.
const KEPT: usize = 128 << 10;

/// The two ends of a datagram. The lab's own port goes without saying: each of its sockets has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ends {
    /// The lab's end.
    pub local: Ipv4Addr,
    /// The other process's.
    pub remote: SocketAddrV4,
}

impl Ends {
    /// Numbers to sort by, which are quicker to compare than the addresses.
    pub(crate) fn key(self) -> (u32, u32, u16) {
        (self.local.to_bits(), self.remote.ip().to_bits(), self.remote.port())
    }
}

/// Datagrams end to end in one buffer, each with a label.
pub struct Batch<L = Ends> {
    bytes: Vec<u8>,
    entries: Vec<(L, Range<u32>)>,
}

impl<L> Default for Batch<L> {
    fn default() -> Self {
        Self { bytes: Vec::new(), entries: Vec::new() }
    }
}

impl<L: Copy> Batch<L> {
    /// Adds a copy of `datagram`, and returns the copy.
    pub fn push(&mut self, label: L, datagram: &[u8]) -> &mut [u8] {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(datagram);
        self.entries.push((label, start as u32..self.bytes.len() as u32));
        &mut self.bytes[start..]
    }

    /// How many there are.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(crate) fn get(&self, index: usize) -> (L, &[u8]) {
        let (label, ref range) = self.entries[index];
        (label, &self.bytes[range.start as usize..range.end as usize])
    }

    pub(crate) fn get_mut(&mut self, index: usize) -> (L, &mut [u8]) {
        let (label, ref range) = self.entries[index];
        (label, &mut self.bytes[range.start as usize..range.end as usize])
    }

    /// Prefetches a datagram, which takes two passes.
    pub(crate) fn prefetch(&self, pass: Pass, index: usize) {
        pass.follow(&self.entries[index]).into_iter().for_each(|pass| pass.fetch(self.get(index).1));
    }

    /// Sorts by `key`, which is given each datagram's label and length. Ties keep their order.
    pub fn sort_by_key<K: Ord>(&mut self, key: impl Fn(L, usize) -> K) {
        self.entries.sort_unstable_by_key(|(label, range)| (key(*label, range.len()), range.start));
    }
}

impl Batch {
    /// Sorts by length each stretch of datagrams that have the same ends and `may_move`.
    pub(crate) fn lengthen_runs(&mut self, may_move: impl Fn(&[u8]) -> bool) {
        let may_move = |range: &Range<u32>| may_move(&self.bytes[range.start as usize..range.end as usize]);
        for stretch in self.entries.chunk_by_mut(|a, b| a.0 == b.0 && may_move(&a.1) && may_move(&b.1)) {
            stretch.sort_unstable_by_key(|(_, range)| (Reverse(range.len()), range.start));
        }
    }
}

impl<L> Slot for Batch<L> {
    fn clear(&mut self) {
        // Every slot of a wheel sees a burst sooner or later, and they can't all keep space for one.
        self.bytes.shrink_to(KEPT.max(self.bytes.len() * 4));
        self.bytes.clear();
        self.entries.clear();
    }
}
