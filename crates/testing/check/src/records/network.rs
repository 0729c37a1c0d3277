//! What crossed the emulated network, counted in windows. Every `since` is the time since time 0.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::{Purpose, RelayId, SiteId, Span};

/// The finest that any figure about the network needs: the peak of link state is taken over this.
pub const WINDOW: Span = Span::from_millis(100);

/// A count for each window. It takes no memory until something is counted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Series(Vec<u64>);

impl Series {
    fn add(&mut self, since: Span, count: u64) {
        let window = (since.0 / WINDOW.0) as usize;
        if window >= self.0.len() {
            self.0.resize(window + 1, 0);
        }
        self.0[window] += count;
    }

    fn merge(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(mine, theirs)| *mine += theirs);
    }

    /// The counts of the first so many windows, without the zeros at the end.
    pub fn first(&self, windows: usize) -> &[u64] {
        &self.0[..windows.min(self.0.len())]
    }

    pub fn at(&self, window: usize) -> u64 {
        self.0.get(window).copied().unwrap_or(0)
    }

    pub fn sum(&self, windows: usize) -> u64 {
        self.first(windows).iter().sum()
    }
}

/// What one queue saw: a link's in one direction, or a relay's way out. Bytes include IP and UDP headers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Meter {
    pub(crate) bytes: Series,
    pub(crate) drops: Series,
    pub(crate) bytes_turned_away: Series,
}

impl Meter {
    /// The queue took so many bytes.
    pub fn carried(&mut self, since: Span, bytes: u64) {
        self.bytes.add(since, bytes);
    }

    /// The queue was full, and dropped so many datagrams.
    pub fn overflowed(&mut self, since: Span, datagrams: u64, bytes: u64) {
        self.drops.add(since, datagrams);
        self.bytes_turned_away.add(since, bytes);
    }

    /// So many bytes were sent into a cut.
    pub fn blocked(&mut self, since: Span, bytes: u64) {
        self.bytes_turned_away.add(since, bytes);
    }

    /// All that the queue has taken.
    pub fn bytes(&self) -> u64 {
        self.bytes.sum(usize::MAX)
    }

    /// Adds what another meter saw of the same queue.
    pub fn merge(&mut self, other: &Self) {
        self.bytes.merge(&other.bytes);
        self.drops.merge(&other.drops);
        self.bytes_turned_away.merge(&other.bytes_turned_away);
    }
}

/// Counts over the whole world.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub(crate) bytes: Series,
    pub(crate) datagrams: [Series; 4],
}

impl Totals {
    /// Someone, relay or caller, sent so many bytes.
    pub fn sent(&mut self, since: Span, bytes: u64) {
        self.bytes.add(since, bytes);
    }

    /// One relay sent another so many datagrams, within its site or beyond.
    pub fn between_relays(&mut self, since: Span, purpose: Purpose, datagrams: u64) {
        self.datagrams[purpose as usize].add(since, datagrams);
    }

    /// All that relays have sent each other for one purpose.
    pub fn datagrams(&self, purpose: Purpose) -> u64 {
        self.datagrams[purpose as usize].sum(usize::MAX)
    }

    /// Adds what was counted elsewhere.
    pub fn merge(&mut self, other: &Self) {
        self.bytes.merge(&other.bytes);
        self.datagrams.iter_mut().zip(&other.datagrams).for_each(|(mine, theirs)| mine.merge(theirs));
    }
}

/// All of the network's counters.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Network {
    /// By the sites from and to. Links that carried nothing may be left out.
    pub links: BTreeMap<[SiteId; 2], Meter>,
    /// Each relay's way out.
    pub relays: BTreeMap<RelayId, Meter>,
    /// The whole world's.
    pub totals: Totals,
}

impl Network {
    /// Adds what was counted elsewhere.
    pub fn merge(&mut self, other: &Self) {
        other.links.iter().for_each(|(&link, meter)| self.links.entry(link).or_default().merge(meter));
        other.relays.iter().for_each(|(&relay, meter)| self.relays.entry(relay).or_default().merge(meter));
        self.totals.merge(&other.totals);
    }
}
