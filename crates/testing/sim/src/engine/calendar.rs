//! Virtual time, and a calendar queue of the datagrams in flight.

use std::collections::VecDeque;
use std::net::SocketAddrV4;

use wire::{Instant, Span};

/// The resolution of virtual time. It is about what a real process takes to wake, so whatever reaches a machine within
/// one tick is handled as one batch, as a daemon would.
pub const TICK: Span = Span::from_micros(100);

/// An emptied sack keeps this much memory. There is one for each pair of islands, so one burst must not set its size.
const KEPT_BYTES: usize = 32 << 10;

/// A count of [`TICK`]s since the world was switched on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tick(pub u64);

impl Tick {
    /// The closest tick, so that rounding makes a path neither longer nor shorter on average.
    pub fn nearest(time: Instant) -> Self {
        Self((time + TICK / 2).0 / TICK.0)
    }

    /// The first tick that is not before `time`.
    pub fn not_before(time: Instant) -> Self {
        Self(time.0.div_ceil(TICK.0))
    }

    /// When it begins.
    pub fn time(self) -> Instant {
        Instant(self.0.saturating_mul(TICK.0))
    }

    /// The one after.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// Where a datagram is going, and when it gets there.
#[derive(Clone, Copy, Debug)]
pub struct Envelope {
    /// When it arrives.
    pub at: Tick,
    /// Its sender's address.
    pub from: SocketAddrV4,
    /// Its receiver's.
    pub to: SocketAddrV4,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    envelope: Envelope,
    /// The island that posted it.
    source: u32,
    start: u32,
    end: u32,
}

/// Datagrams end to end in one buffer, so that none needs an allocation of its own.
#[derive(Debug, Default)]
pub struct Sack {
    entries: Vec<Entry>,
    bytes: Vec<u8>,
}

impl Sack {
    /// Adds a datagram posted by the island `source`.
    pub fn push(&mut self, source: u32, envelope: Envelope, datagram: &[u8]) {
        let start = self.bytes.len() as u32;
        self.bytes.extend_from_slice(datagram);
        self.entries.push(Entry { envelope, source, start, end: self.bytes.len() as u32 });
    }

    /// Hands over each datagram in turn, and keeps some memory.
    pub fn drain(&mut self, mut take: impl FnMut(Envelope, &mut [u8])) {
        for entry in self.entries.drain(..) {
            take(entry.envelope, &mut self.bytes[entry.start as usize..entry.end as usize]);
        }
        self.bytes.clear();
    }

    /// Hands over the oldest datagrams, so many at `most`.
    pub fn drain_oldest(&mut self, most: usize, mut take: impl FnMut(Envelope, &mut [u8])) {
        let count = most.min(self.entries.len());
        for entry in self.entries.drain(..count) {
            take(entry.envelope, &mut self.bytes[entry.start as usize..entry.end as usize]);
        }
        // The rest move up only now and then, or a long backlog would be copied for each batch.
        let taken = self.entries.first().map_or(self.bytes.len() as u32, |first| first.start);
        if taken as usize * 2 >= self.bytes.len() {
            self.bytes.drain(..taken as usize);
            self.entries.iter_mut().for_each(|it| (it.start, it.end) = (it.start - taken, it.end - taken));
        }
    }

    /// When each datagram arrived, oldest first.
    pub fn arrivals(&self) -> impl Iterator<Item = Tick> {
        self.entries.iter().map(|entry| entry.envelope.at)
    }

    /// Moves everything to the end of `other`.
    pub fn pour_into(&mut self, other: &mut Self) {
        let base = other.bytes.len() as u32;
        let moved = |entry: Entry| Entry { start: entry.start + base, end: entry.end + base, ..entry };
        other.entries.extend(self.entries.drain(..).map(moved));
        other.bytes.append(&mut self.bytes);
        self.trim(KEPT_BYTES);
    }

    /// Gives back the memory that a burst took, beyond so many `bytes`.
    pub fn trim(&mut self, bytes: usize) {
        self.bytes.shrink_to(bytes);
        self.entries.shrink_to(bytes / 64);
    }

    /// Whether it holds nothing.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }
}

/// One island's datagrams in flight, with a page for each tick to come.
#[derive(Debug, Default)]
pub struct Calendar {
    today: Tick,
    pages: VecDeque<Sack>,
}

impl Calendar {
    /// The next tick to run.
    pub fn today(&self) -> Tick {
        self.today
    }

    /// Files one datagram.
    pub fn file(&mut self, source: u32, envelope: Envelope, datagram: &[u8]) {
        let ahead = envelope.at.0.checked_sub(self.today.0).expect("nothing arrives in the past") as usize;
        if ahead >= self.pages.len() {
            self.pages.resize_with(ahead + 1, Sack::default);
        }
        self.pages[ahead].push(source, envelope, datagram);
    }

    /// Files all that is in `sack`, and empties it.
    pub fn file_all(&mut self, sack: &mut Sack) {
        for entry in sack.entries.drain(..) {
            self.file(entry.source, entry.envelope, &sack.bytes[entry.start as usize..entry.end as usize]);
        }
        sack.bytes.clear();
    }

    /// Takes the datagrams of the next tick, and advances by one tick.
    ///
    /// Threads decide how the sources' datagrams were mixed on the page, but never the order within one
    /// source. A stable sort by source therefore gives the same order on every run.
    pub fn turn(&mut self) -> Sack {
        self.today = self.today.next();
        let mut page = self.pages.pop_front().unwrap_or_default();
        page.entries.sort_by_key(|entry| entry.source);
        page
    }
}
