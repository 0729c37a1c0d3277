//! One timer for each trunk, in an indexed binary heap.

use wire::Instant;
use wire::prefetch::Pass;

const ABSENT: u32 = u32::MAX;

#[derive(Default)]
pub struct Timers {
    heap: Vec<(Instant, u32)>,
    positions: Vec<u32>,
}

impl Timers {
    /// The earliest deadline, and whose it is.
    pub fn first(&self) -> Option<(Instant, u32)> {
        self.heap.first().copied()
    }

    pub fn deadline(&self) -> Instant {
        self.first().map_or(Instant::NEVER, |(at, _)| at)
    }

    pub fn prefetch(&self, pass: Pass) {
        self.heap.first().into_iter().for_each(|first| pass.fetch(first));
        self.positions.first().into_iter().for_each(|first| pass.fetch(first));
    }

    /// Sets the deadline of `slot`. [`Instant::NEVER`] sinks to the bottom, and so cancels it.
    pub fn set(&mut self, slot: u32, at: Instant) {
        if self.positions.len() <= slot as usize {
            self.positions.resize(slot as usize + 1, ABSENT);
        }
        let mut hole = self.positions[slot as usize] as usize;
        if hole == ABSENT as usize {
            hole = self.heap.len();
            self.heap.push((at, slot));
        } else if self.heap[hole].0 == at {
            return;
        }
        while hole > 0 && self.heap[(hole - 1) / 2].0 > at {
            hole = self.lift((hole - 1) / 2, hole);
        }
        while let Some(child) = self.earlier_child(hole).filter(|&child| self.heap[child].0 < at) {
            hole = self.lift(child, hole);
        }
        self.heap[hole] = (at, slot);
        self.positions[slot as usize] = hole as u32;
    }

    fn earlier_child(&self, parent: usize) -> Option<usize> {
        (2 * parent + 1..self.heap.len().min(2 * parent + 3)).min_by_key(|&child| self.heap[child].0)
    }

    /// Moves an entry into the hole, and returns the position of the new hole.
    fn lift(&mut self, from: usize, hole: usize) -> usize {
        self.heap[hole] = self.heap[from];
        self.positions[self.heap[hole].1 as usize] = hole as u32;
        from
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn the_deadline_is_always_the_earliest_one_set(changes: Vec<(u8, u16)>) {
            let (mut timers, mut model) = (Timers::default(), [Instant::NEVER; 16]);
            for (slot, at) in changes {
                model[usize::from(slot % 16)] = Instant(at.into());
                timers.set((slot % 16).into(), Instant(at.into()));
                let (first, whose) = timers.first().unwrap();
                assert_eq!((first, first), (*model.iter().min().unwrap(), model[whose as usize]));
            }
        }
    }
}
