//! When each session is next due.
//!
//! Nearly all alarms are reviews, which come round at one interval and so are set in the order in which they ring. Those
//! wait in a queue, where they cost no search, and show which sessions to prefetch. The rest wait in a heap.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use wire::Instant;

/// A time, and the slot of a session. They ring in this order.
pub type Alarm = (Instant, usize);

#[derive(Default)]
pub struct Alarms {
    reviews: VecDeque<Alarm>,
    others: BinaryHeap<Reverse<Alarm>>,
}

impl Alarms {
    pub fn push(&mut self, alarm: Alarm) {
        self.others.push(Reverse(alarm));
    }

    /// The same for one that is about as late as the last that was added in this way, or later.
    pub fn push_review(&mut self, alarm: Alarm) {
        match self.reviews.back() {
            Some(&last) if alarm < last => {
                self.reviews.insert(self.reviews.partition_point(|&it| it < alarm), alarm)
            }
            _ => self.reviews.push_back(alarm),
        }
    }

    pub fn first(&self) -> Option<Alarm> {
        self.reviews.front().into_iter().chain(self.others.peek().map(|it| &it.0)).min().copied()
    }

    /// Takes the first, if it is due.
    pub fn pop(&mut self, now: Instant) -> Option<Alarm> {
        let first = self.first().filter(|&(time, _)| time <= now)?;
        self.reviews.pop_front_if(|it| *it == first).or_else(|| self.others.pop().map(|it| it.0))
    }

    /// The slot of the review that comes after so many others, if that is due.
    pub fn review_after(&self, now: Instant, count: usize) -> Option<usize> {
        self.reviews.get(count).filter(|it| it.0 <= now).map(|it| it.1)
    }

    /// The slot of the first of the others, if that is due.
    pub fn first_other(&self, now: Instant) -> Option<usize> {
        self.others.peek().filter(|it| it.0.0 <= now).map(|it| it.0.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn they_ring_in_order_however_they_were_added() {
        let (mut alarms, mut model) = (Alarms::default(), Vec::new());
        for step in 0..10_000 {
            let [delay, slot, way, ..] = wire::mix(step, 0).to_le_bytes();
            let (now, alarm) = (Instant(step / 4), (Instant(step / 4 + u64::from(delay % 8)), slot.into()));
            if way % 2 == 0 {
                alarms.push(alarm)
            } else {
                alarms.push_review(alarm)
            }
            model.push(alarm);
            model.sort_by_key(|&it| Reverse(it));
            for _ in 0..way % 4 {
                assert_eq!(alarms.pop(now), model.pop_if(|it| it.0 <= now));
            }
        }
    }
}
