//! The queue or the policer of one direction of a last mile.

use std::collections::VecDeque;

use scenario::Discipline;
use wire::Instant;

use super::{Conditions, Crossing};
use crate::network::codel::Codel;

/// A first-in, first-out queue. Behind a policer it holds only what a stall keeps back.
#[derive(Debug, Default)]
pub(super) struct Bottleneck {
    /// What it has dropped, or its wire has lost, and nobody has been told of yet.
    pub lost: Vec<Crossing>,
    queue: VecDeque<Crossing>,
    queued_bytes: u64,
    /// When the first datagram of the queue is through.
    head_leaves: Instant,
    /// How much of the bandwidth's running total of bytes has been used, or has passed unused.
    /// A policer's missing tokens are by how much this is ahead of that total.
    used: u64,
    codel: Codel,
}

impl Bottleneck {
    /// Takes a datagram, if it fits. All that had left by `now` must have been popped.
    pub fn push(&mut self, now: Instant, crossing: Crossing, conditions: Conditions) {
        let bytes = crossing.wire_bytes();
        if !self.admits(now, bytes, conditions) {
            return self.lost.push(crossing);
        }
        self.queued_bytes += bytes;
        self.queue.push_back(crossing);
        if self.queue.len() == 1 {
            self.serve_next(now, conditions);
        }
    }

    /// The next datagram that has left by `now`, and when it did.
    pub fn pop(&mut self, now: Instant, conditions: Conditions) -> Option<(Instant, Crossing)> {
        let left = self.head_leaves;
        let crossing = self.queue.pop_front_if(|_| left <= now)?;
        self.queued_bytes -= crossing.wire_bytes();
        self.serve_next(left, conditions);
        Some((left, crossing))
    }

    /// Goes on under new conditions, with a full bucket.
    pub fn restart(&mut self, now: Instant, conditions: Conditions) {
        (self.used, self.codel) = (0, Codel::default());
        self.serve_next(now, conditions);
    }

    pub fn deadline(&self) -> Instant {
        if self.queue.is_empty() { Instant::NEVER } else { self.head_leaves }
    }

    /// A trace has no one rate in force, so its buffer is sized by its mean.
    fn admits(&mut self, now: Instant, bytes: u64, conditions: Conditions) -> bool {
        let (Some(rate), buffer) = (conditions.bandwidth.mean(), conditions.profile.buffer) else {
            return true;
        };
        if self.queued_bytes + bytes > buffer.bytes(rate) {
            return false;
        }
        if buffer.discipline == Discipline::Policer {
            let total = conditions.bandwidth.bytes_before(conditions.timeline.position(now));
            let used = self.used.max(total) + bytes;
            if used - total > buffer.bytes(rate) {
                return false;
            }
            self.used = used;
        }
        true
    }

    /// Works out when the first datagram leaves, given that the one before it is through at `free`.
    fn serve_next(&mut self, free: Instant, conditions: Conditions) {
        let (start, discipline) = (conditions.after_stall(free), conditions.profile.buffer.discipline);
        if discipline == Discipline::Codel {
            self.drop_from_head(start);
        }
        let Some(head) = self.queue.front() else { return };
        let Conditions { bandwidth, timeline, .. } = conditions;
        self.head_leaves = start;
        if discipline != Discipline::Policer && bandwidth.mean().is_some() {
            self.used = self.used.max(bandwidth.bytes_before(timeline.position(start))) + head.wire_bytes();
            let through = timeline.moment(bandwidth.position_of(self.used));
            self.head_leaves = conditions.after_stall(through.max(start));
        }
    }

    fn drop_from_head(&mut self, now: Instant) {
        while let Some(dropped) = self.queue.pop_front_if(|head| {
            self.codel.drops(now, now - head.entered, self.queued_bytes - head.wire_bytes())
        }) {
            self.queued_bytes -= dropped.wire_bytes();
            self.lost.push(dropped);
        }
    }
}
