//! A timing wheel (Varghese and Lauck): pending work, grouped by the tick of its deadline.

use std::collections::VecDeque;

use wire::{Instant, Span};

/// What a wheel holds for one tick. Its memory is used again once it has been emptied.
pub trait Slot: Default {
    /// Empties it.
    fn clear(&mut self);
}

impl<T> Slot for Vec<T> {
    fn clear(&mut self) {
        self.clear();
    }
}

/// A timing wheel that grows to reach the latest deadline, so that no delay is too long for it.
pub struct Wheel<S> {
    tick: Span,
    /// The number of the tick at the front of `slots`.
    first: u64,
    /// A tick with nothing due holds no memory. Otherwise each of a long delay's thousands would in time keep space
    /// for the largest burst, and the page faults of that growth make the thread late just when traffic surges.
    slots: VecDeque<Option<S>>,
    spare: Vec<S>,
}

impl<S: Slot> Wheel<S> {
    /// An empty wheel, whose deadlines are rounded to a `tick`.
    pub fn new(now: Instant, tick: Span) -> Self {
        Self { tick, first: now.0 / tick.0, slots: VecDeque::new(), spare: Vec::new() }
    }

    /// The slot of the first tick at or after `due` that has not been taken yet.
    pub fn at(&mut self, due: Instant) -> &mut S {
        let index = due.0.div_ceil(self.tick.0).saturating_sub(self.first) as usize;
        if self.slots.len() <= index {
            self.slots.resize_with(index + 1, || None);
        }
        self.slots[index].get_or_insert_with(|| self.spare.pop().unwrap_or_default())
    }

    /// The slot of the tick nearest to `due`, so that delays are right on average.
    ///
    /// It turns back for one that it passed over two ticks ago, which would otherwise be taken for punctual.
    pub fn near(&mut self, due: Instant) -> &mut S {
        if due + self.tick * 2 < self.next_tick() {
            let ticks = self.first - due.0 / self.tick.0;
            (0..ticks).for_each(|_| self.slots.push_front(None));
            self.first -= ticks;
        }
        self.at(due - self.tick / 2)
    }

    /// Takes the earliest slot that is due and holds something, with its time. Hand it back when done.
    pub fn take(&mut self, now: Instant) -> Option<(Instant, S)> {
        while self.first * self.tick.0 <= now.0 {
            let due = Instant(self.first * self.tick.0);
            let Some(slot) = self.slots.pop_front() else {
                self.first = now.0 / self.tick.0 + 1;
                break;
            };
            self.first += 1;
            if let Some(slot) = slot {
                return Some((due, slot));
            }
        }
        None
    }

    /// Keeps the memory of a slot that was taken.
    pub fn hand_back(&mut self, mut slot: S) {
        slot.clear();
        self.spare.push(slot);
    }

    /// The next tick, whether or not anything is due then.
    pub fn next_tick(&self) -> Instant {
        Instant(self.first * self.tick.0)
    }

    /// The next tick at which something is due.
    pub fn deadline(&self) -> Instant {
        let ahead = self.slots.iter().position(Option::is_some);
        ahead.map_or(Instant::NEVER, |ticks| self.next_tick() + self.tick * ticks as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_early_or_lost_however_near_far_or_overdue() {
        let mut wheel = Wheel::<Vec<u64>>::new(Instant(1_000), Span(250));
        for due in [9_000_001, 1_251, 10, 1_500, 1_250] {
            wheel.at(Instant(due)).push(due);
        }
        let mut take = |now| wheel.take(Instant(now)).map(|(due, slot)| (due.0, slot));
        assert_eq!(take(1_499), Some((1_000, vec![10])));
        assert_eq!(take(1_499), Some((1_250, vec![1_250])));
        assert_eq!(take(1_499), None);
        assert_eq!(take(9_000_100), Some((1_500, vec![1_251, 1_500])));
        assert_eq!(take(9_000_100), None);
        assert_eq!(wheel.deadline(), Instant(9_000_250));
    }

    #[test]
    fn a_datagram_whose_tick_has_long_passed_comes_out_with_its_own_time() {
        let mut wheel = Wheel::<Vec<u64>>::new(Instant(1_000), Span(250));
        wheel.near(Instant(700_000)).push(2);
        assert_eq!(wheel.take(Instant(601_000)), None);
        wheel.near(Instant(12_000)).push(1);
        let mut take = |now| wheel.take(Instant(now)).map(|(due, slot)| (due.0, slot));
        assert_eq!([take(601_250), take(601_250)], [Some((12_000, vec![1])), None]);
        assert_eq!(take(700_000), Some((700_000, vec![2])));
    }
}
