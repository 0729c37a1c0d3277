//! The census of calls that send no packets, which relays therefore can't see pass.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use wire::{Path, RelayId, SiteId};

/// The relays that one direction of a call would pass, from edge to edge.
#[derive(Clone, Copy, Debug)]
pub struct Trail {
    /// The number of the call.
    pub call: u32,
    relays: [RelayId; 2 * Path::MAX_SITES],
    len: u8,
}

impl Trail {
    /// One that starts at `edge`.
    pub fn new(call: u32, edge: RelayId) -> Self {
        Self { call, relays: [edge; _], len: 1 }
    }

    /// Goes on to `relay`, unless it is there already.
    pub fn push(&mut self, relay: RelayId) {
        if self.relays().last() != Some(&relay) {
            self.relays[usize::from(self.len)] = relay;
            self.len += 1;
        }
    }

    pub(super) fn relays(&self) -> &[RelayId] {
        &self.relays[..self.len.into()]
    }

    pub(super) fn edges(&self) -> [RelayId; 2] {
        [self.relays[0], self.relays[usize::from(self.len) - 1]]
    }

    pub(super) fn links(&self) -> impl Iterator<Item = [SiteId; 2]> + '_ {
        self.relays().windows(2).map(|two| [two[0].site, two[1].site]).filter(|[from, to]| from != to)
    }
}

/// Many, in order of call number.
#[derive(Debug, Default)]
pub(super) struct Trails(pub Vec<Trail>);

impl Trails {
    /// The numbers of the calls with a trail that is `chosen`.
    pub fn calls(&self, chosen: impl Fn(&Trail) -> bool) -> Vec<u32> {
        let mut calls: Vec<_> = self.0.iter().filter(|trail| chosen(trail)).map(|trail| trail.call).collect();
        calls.dedup();
        calls
    }

    /// How many calls use each thing, given what each call's trails `use`.
    pub fn loads<T: Ord + Copy + std::hash::Hash>(
        &self,
        uses: impl Fn(&[Trail], &mut Vec<T>),
    ) -> BTreeMap<T, usize> {
        let (mut loads, mut used) = (FxHashMap::<T, usize>::default(), Vec::new());
        for call in self.0.chunk_by(|a, b| a.call == b.call) {
            uses(call, &mut used);
            used.sort_unstable();
            used.dedup();
            used.drain(..).for_each(|thing| *loads.entry(thing).or_default() += 1);
        }
        loads.into_iter().collect()
    }
}
