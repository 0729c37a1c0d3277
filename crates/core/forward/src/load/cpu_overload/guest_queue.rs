//! A second queue, for the input of *guests*: the parties of calls that have no home at this site.
//!
//! A dark site's callers all come within one packet's time, and taking them over can be 200 ms of work. In one queue that
//! is a gap in every call of the lane's own. So once input has waited [`OVERTAKEN_FROM`], all other input goes first.
//! Each session's datagrams stay in order.

use std::collections::VecDeque;
use std::net::SocketAddr;

use wire::{Instant, Span};

use super::backlog::TOO_OLD;

/// With the pause between two bundles, this is still short of an audible gap.
const OVERTAKEN_FROM: Span = Span::from_millis(90);

/// Bounds the queue's memory, as the shell bounds that of the first.
const MOST_BYTES: usize = 32 << 20;

/// A datagram, with when it arrived and its sender.
pub type Held = (Instant, SocketAddr, Vec<u8>);

#[derive(Default)]
pub struct GuestQueue {
    held: VecDeque<Held>,
    bytes: usize,
    own_wait: Span,
}

impl GuestQueue {
    /// How many datagrams it holds.
    pub fn count(&self) -> usize {
        self.held.len()
    }

    /// When the oldest datagram arrived.
    pub fn oldest(&self) -> Option<Instant> {
        self.held.front().map(|&(arrived, ..)| arrived)
    }

    /// How long the lane's other input waits, while guests wait here.
    pub fn own_wait(&self) -> Option<Span> {
        self.oldest().map(|_| self.own_wait)
    }

    /// Whether a guest's datagram must join the queue, at this `wait` of the lane's other input.
    pub fn is_needed(&self, wait: Span) -> bool {
        wait >= OVERTAKEN_FROM || !self.held.is_empty()
    }

    /// Adds a datagram. Returns how many older ones have been dropped, for their age or for want of room.
    pub fn push(&mut self, now: Instant, held: Held) -> u64 {
        self.bytes += size_of::<Held>() + held.2.len();
        self.held.push_back(held);
        let mut dropped = 0;
        while self.bytes > MOST_BYTES || self.oldest().is_some_and(|arrived| now - arrived >= TOO_OLD) {
            self.take();
            dropped += 1;
        }
        dropped
    }

    /// Takes the oldest datagram, if the `wait` of the lane's other input allows that.
    #[inline]
    pub fn pop(&mut self, wait: Span) -> Option<Held> {
        self.own_wait = wait;
        if wait < OVERTAKEN_FROM { self.take() } else { None }
    }

    #[inline]
    fn take(&mut self) -> Option<Held> {
        self.held.pop_front().inspect(|held| self.bytes -= size_of::<Held>() + held.2.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn held(arrived_ms: u64, bytes: usize) -> Held {
        (Instant(arrived_ms * 1_000), ([127, 0, 0, 1], 9).into(), vec![0; bytes])
    }

    #[test]
    fn guests_wait_only_behind_a_long_backlog_and_never_overtake_each_other() {
        let (mut queue, short) = (GuestQueue::default(), OVERTAKEN_FROM / 2);
        assert!(!queue.is_needed(short) && queue.is_needed(OVERTAKEN_FROM));
        assert_eq!([1, 2].map(|it| queue.push(Instant(100_000), held(it, 100))), [0; 2]);
        assert!(queue.is_needed(short) && queue.pop(OVERTAKEN_FROM).is_none());
        assert_eq!([(); 3].map(|()| queue.pop(short)), [Some(held(1, 100)), Some(held(2, 100)), None]);
        assert!(!queue.is_needed(short) && queue.bytes == 0);
    }

    #[test]
    fn a_queue_that_is_never_read_keeps_neither_old_datagrams_nor_too_many() {
        let mut queue = GuestQueue::default();
        let dropped: u64 = (0..1_000).map(|_| queue.push(Instant(0), held(0, 60_000))).sum();
        assert!(queue.bytes <= MOST_BYTES && dropped as usize + queue.count() == 1_000);
        queue.push(Instant(0) + TOO_OLD, held(1, 100));
        assert_eq!(queue.count(), 1);
    }
}
