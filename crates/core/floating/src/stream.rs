//! The records of an address, and the byte stream that copies them to an heir: first all of them, and then each change.
//!
//! A record may be longer than a datagram, so each is written after its length. The stream is acknowledged by offset and
//! repeated from the first gap (go-back-N), which is enough within one site.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wire::{Instant, Span};

use crate::Key;
use crate::message::Segment;

/// The most bytes in a segment. Its datagram then has under 1,200.
const SEGMENT: usize = 1_080;

/// The most bytes that are sent and not acknowledged. They fit a socket's default buffer, and delay no probe by much.
const WINDOW: usize = 32 * SEGMENT;

/// The most segments that an heir keeps while it lacks an earlier one.
const MOST_EARLY: usize = 256;

/// What is not acknowledged is sent again after this long with no progress.
const RETRANSMIT: Span = Span::from_millis(15);

/// Every record of an address.
pub type Records = BTreeMap<Key, Stored>;

#[derive(Clone)]
pub struct Stored {
    /// In which term it was written, and when by this relay's clock.
    pub term: u64,
    pub written: Instant,
    pub bytes: Arc<[u8]>,
}

/// A record as the stream has it. One that has been deleted has no bytes.
#[derive(Serialize, Deserialize)]
struct Entry {
    key: Key,
    term: u64,
    age: Span,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

pub struct Sender {
    pub id: u64,
    /// The offset of the first byte that is not acknowledged, and the bytes from there on.
    acknowledged: u64,
    bytes: VecDeque<u8>,
    /// How many of those have been sent, and when to begin again.
    sent: usize,
    retransmit: Instant,
    /// Where the first copy has got to. It is read as it is sent, so that a large one does not hold up the probes.
    unfilled: Option<Bound<Key>>,
}

impl Sender {
    pub fn new(id: u64) -> Self {
        let (bytes, unfilled) = (VecDeque::new(), Some(Bound::Unbounded));
        Self { id, acknowledged: 0, bytes, sent: 0, retransmit: Instant::NEVER, unfilled }
    }

    pub fn acknowledged(&self) -> u64 {
        self.acknowledged
    }

    /// The offset after the last byte.
    pub fn end(&self) -> u64 {
        self.acknowledged + self.bytes.len() as u64
    }

    /// Whether the first copy has begun. Until then it will have any change.
    pub fn has_begun(&self) -> bool {
        self.unfilled != Some(Bound::Unbounded)
    }

    /// Whether every record has been written, and the heir is at most a window behind.
    pub fn is_filled(&self) -> bool {
        self.unfilled.is_none() && self.bytes.len() <= WINDOW
    }

    pub fn push(&mut self, now: Instant, key: Key, record: Option<&Stored>) {
        let (term, age, bytes) =
            record.map_or_else(Default::default, |it| (it.term, now - it.written, it.bytes.to_vec()));
        let entry = wire::encode(&Entry { key, term, age, bytes });
        self.bytes.extend((entry.len() as u32).to_be_bytes());
        self.bytes.extend(entry);
    }

    /// Writes more of the first copy, if there is room.
    pub fn fill(&mut self, now: Instant, records: &Records) {
        while let Some(from) = self.unfilled.filter(|_| self.bytes.len() < WINDOW) {
            let next = records.range((from, Bound::Unbounded)).next();
            next.into_iter().for_each(|(&key, record)| self.push(now, key, Some(record)));
            self.unfilled = next.map(|(&key, _)| Bound::Excluded(key));
        }
    }

    pub fn on_acknowledged(&mut self, now: Instant, offset: u64) {
        if offset > self.acknowledged && offset <= self.end() {
            let count = (offset - self.acknowledged) as usize;
            self.bytes.drain(..count);
            (self.acknowledged, self.sent) = (offset, self.sent.saturating_sub(count));
            self.retransmit = if self.sent == 0 { Instant::NEVER } else { now + RETRANSMIT };
        }
    }

    pub fn poll_segment(&mut self, now: Instant) -> Option<Segment> {
        if now >= self.retransmit {
            (self.sent, self.retransmit) = (0, Instant::NEVER);
        }
        let range = self.sent..self.bytes.len().min(WINDOW).min(self.sent + SEGMENT);
        if range.is_empty() {
            return None;
        }
        (self.sent, self.retransmit) = (range.end, self.retransmit.min(now + RETRANSMIT));
        let offset = self.acknowledged + range.start as u64;
        Some(Segment { stream: self.id, offset, bytes: self.bytes.range(range).copied().collect() })
    }
}

#[derive(Default)]
pub struct Receiver {
    pub received: u64,
    /// The segments that have come after a gap, by their offsets.
    early: BTreeMap<u64, Vec<u8>>,
    /// The start of an entry whose end has not come.
    partial: Vec<u8>,
    pub records: Records,
}

impl Receiver {
    /// One that begins with these `records`.
    pub fn over(records: Records) -> Self {
        Self { records, ..Self::default() }
    }

    pub fn on_segment(&mut self, now: Instant, segment: Segment) {
        if segment.offset <= self.received || self.early.len() < MOST_EARLY {
            self.early.insert(segment.offset, segment.bytes);
        }
        while let Some(first) = self.early.first_entry().filter(|it| *it.key() <= self.received) {
            let (offset, bytes) = first.remove_entry();
            let new = bytes.get((self.received - offset) as usize..).unwrap_or_default();
            self.received += new.len() as u64;
            self.partial.extend(new);
        }
        let mut rest = &self.partial[..];
        while let Some((&length, after)) = rest.split_first_chunk()
            && let Some((entry, after)) = after.split_at_checked(u32::from_be_bytes(length) as usize)
        {
            // A later release may have kinds of record that this one can't serve. It still serves the others.
            match wire::decode(entry) {
                Ok(Entry { key, bytes, .. }) if bytes.is_empty() => _ = self.records.remove(&key),
                Ok(Entry { key, term, age, bytes }) => {
                    self.records.insert(key, Stored { term, written: now - age, bytes: bytes.into() });
                }
                Err(_) => {}
            }
            rest = after;
        }
        self.partial.drain(..self.partial.len() - rest.len());
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
           #[test]
           fn the_copy_is_exact_whatever_is_lost_and_changed_while_it_is_made(
               first in prop::collection::vec((0..40_u16, 1..5_000_usize), 0..60),
               steps in prop::collection::vec((0..40_u16, 0..3_000_usize, any::<u64>()), 0..40),
           ) {
               let stored = |now: Instant, length| Stored { term: now.0, written: now, bytes: vec![now.0 as u8; length].into() };
               let mut now = Instant(1);
               let mut records = Records::from_iter(first.iter().map(|&(port, length)| (Key::Allocation(port), stored(now, length))));
               let (mut sender, mut receiver) = (Sender::new(1), Receiver::default());
               for (port, length, mut losses) in steps.into_iter().chain([(0, 0, 0); 40]) {
                   now += RETRANSMIT + Span(1);
                   let key = Key::Allocation(port);
                   _ = if length < 500 { records.remove(&key) } else { records.insert(key, stored(now, length)) };
                   sender.push(now, key, records.get(&key));
                   sender.fill(now, &records);
                   while let Some(segment) = sender.poll_segment(now) {
                       losses = losses.rotate_right(3);
                       (0..[1, 1, 1, 1, 1, 2, 0, 0][losses as usize % 8]).for_each(|_| receiver.on_segment(now, segment.clone()));
                   }
                   if losses % 3 != 1 {
                       sender.on_acknowledged(now, receiver.received);
                   }
               }
               let contents = |it: &Records| Vec::from_iter(it.iter().map(|(&key, it)| (key, it.term, it.bytes.clone())));
               prop_assert!(sender.is_filled() && sender.acknowledged() == sender.end());
               prop_assert_eq!(contents(&receiver.records), contents(&records));
           }

           #[test]
           fn any_bytes_can_be_received(segments in prop::collection::vec((0..40_u64, prop::collection::vec(0..4_u8, 0..40)), 0..20)) {
               let mut receiver = Receiver::default();
               for (offset, bytes) in segments {
                   let (before, end) = (receiver.received, offset + bytes.len() as u64);
                   receiver.on_segment(Instant(0), Segment { stream: 0, offset, bytes });
                   let allowed = if offset <= before { before.max(end)..=80 } else { before..=before };
    prop_assert!(allowed.contains(&receiver.received));
               }
           }
       }
}
