//! One timer for each slot of a table, such as a trunk or a TURN allocation, in a tournament tree.
//!
//! Every packet postpones its trunk's timer, and few timers ever expire. In a heap that moves the entry from near the top
//! to the bottom. Here it mostly writes one cache line, since few timers are the earliest of their group.

use smallvec::{SmallVec, smallvec};

use crate::Instant;
use crate::prefetch::Pass;

/// The timers in a group, which fill a cache line.
const GROUP: usize = 8;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Group([Instant; GROUP]);

impl Default for Group {
    fn default() -> Self {
        Self([Instant::NEVER; GROUP])
    }
}

impl Group {
    fn earliest(&self) -> Instant {
        Instant(self.0.iter().fold(u64::MAX, |earliest, at| earliest.min(at.0)))
    }
}

/// The deadlines of a table's slots.
pub struct Timers {
    /// The levels of the tree, from the root down. Entry `n` is the earliest of group `n + 1`.
    groups: SmallVec<[Group; 1]>,
    /// The entry of slot 0, in the last level.
    first_leaf: usize,
    earliest: Instant,
}

impl Default for Timers {
    fn default() -> Self {
        Self { groups: smallvec![Group::default()], first_leaf: 0, earliest: Instant::NEVER }
    }
}

impl Timers {
    /// The earliest of them.
    pub fn deadline(&self) -> Instant {
        self.earliest
    }

    /// The slot with the earliest deadline, if that has come.
    pub fn due(&self, now: Instant) -> Option<u32> {
        let mut group = (self.earliest <= now).then_some(0)?;
        while let Some(Group(entries)) = self.groups.get(group) {
            group = group * GROUP + entries.iter().position(|&at| at == self.earliest)? + 1;
        }
        Some((group - 1 - self.first_leaf) as u32)
    }

    /// Prefetches what [`Self::set`] will need.
    #[inline]
    pub fn prefetch(&self, pass: Pass, slot: usize) {
        self.groups.get((self.first_leaf + slot) / GROUP).into_iter().for_each(|group| pass.fetch(group));
    }

    /// Sets the deadline of `slot`. [`Instant::NEVER`] cancels it.
    pub fn set(&mut self, slot: u32, mut at: Instant) {
        while self.first_leaf + slot as usize >= self.groups.len() * GROUP {
            self.add_level();
        }
        let mut entry = self.first_leaf + slot as usize;
        let groups = &mut self.groups[..];
        loop {
            let (group, parent) = (entry / GROUP, (entry / GROUP).checked_sub(1));
            let earliest = parent.map_or(self.earliest, |parent| groups[parent / GROUP].0[parent % GROUP]);
            let before = std::mem::replace(&mut groups[group].0[entry % GROUP], at);
            if at == before || at.min(before) > earliest {
                return;
            } else if at > earliest {
                at = groups[group].earliest();
            }
            let Some(parent) = parent else { return self.earliest = at };
            entry = parent;
        }
    }

    #[cold]
    fn add_level(&mut self) {
        let first_leaf = self.groups.len() * GROUP;
        let larger = Self {
            groups: smallvec![Group::default(); first_leaf + 1],
            first_leaf,
            earliest: Instant::NEVER,
        };
        let old = std::mem::replace(self, larger);
        let deadlines = old.groups.iter().flat_map(|group| group.0).skip(old.first_leaf);
        (0..).zip(deadlines).for_each(|(slot, at)| self.set(slot, at));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn the_deadline_is_always_the_earliest_one_set(changes: Vec<(u8, u16)>) {
            let (mut timers, mut model) = (Timers::default(), [Instant::NEVER; 100]);
            for (slot, at) in changes {
                model[usize::from(slot % 100)] = Instant(at.into());
                timers.set((slot % 100).into(), Instant(at.into()));
                let (first, whose) = (timers.deadline(), timers.due(timers.deadline()).unwrap());
                assert_eq!((first, first), (*model.iter().min().unwrap(), model[whose as usize]));
            }
        }
    }
}
