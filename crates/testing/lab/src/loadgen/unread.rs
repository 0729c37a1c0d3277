//! Datagrams that wait until their parties next run.
//!
//! With thousands of parties to a thread, most of a packet's cost is fetching its party's state from memory. A party
//! that reads its input when it next sends needs that once for two packets. It is told the true time of arrival, so it
//! delivers and records the same; only what it does in answer is up to a packet's interval late.
//!
//! Each datagram stays in the batch that it came in, since copying it to its party would also wait for memory.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};

use wire::prefetch::Pass;
use wire::{Instant, Purpose};

use super::Delivery;
use crate::net::{Batch, Slot};

/// A packet of audio with all its headers is no longer than this.
const LONGEST: usize = 200;

/// What becomes of a party's next datagram.
#[derive(Clone, Copy, PartialEq)]
pub enum Input {
    /// It is handed over at once.
    Prompt,
    /// It may wait, if it comes to this address.
    MayWait(Ipv4Addr),
    /// One is waiting. Only one can, so that their order is kept.
    Waiting(Place),
}

/// The number of a batch, and a datagram's index in it.
#[derive(Clone, Copy, PartialEq)]
pub struct Place(u32, u32);

/// The latest batches of input, back to the oldest in which a datagram waits.
#[derive(Default)]
pub struct Unread {
    /// Each with when it came, and how many of its datagrams wait.
    batches: VecDeque<(Batch<Delivery>, Instant, usize)>,
    /// The number of the oldest.
    first: u32,
    spare: Vec<Batch<Delivery>>,
}

/// Whether a datagram could be audio.
pub fn can_wait(datagram: &[u8]) -> bool {
    datagram.len() <= LONGEST && Purpose::of(datagram) == Purpose::Traffic
}

impl Unread {
    /// The place of a datagram in the batch that is kept next.
    pub fn next_place(&self, index: usize) -> Place {
        Place(self.first.wrapping_add(self.batches.len() as u32), index as u32)
    }

    /// Keeps a `batch` in which so many datagrams are `waiting`, and leaves an empty one.
    pub fn keep(&mut self, arrived: Instant, batch: &mut Batch<Delivery>, waiting: usize) {
        self.batches.push_back((std::mem::take(batch), arrived, waiting));
        while let Some((mut read, ..)) = self.batches.pop_front_if(|(.., waiting)| *waiting == 0) {
            self.first = self.first.wrapping_add(1);
            read.clear();
            self.spare.push(read);
        }
        *batch = self.spare.pop().unwrap_or_default();
    }

    /// Takes a datagram that waits, with when it came and from whom.
    pub fn take(&mut self, Place(number, index): Place) -> (Instant, SocketAddr, &mut [u8]) {
        let (batch, arrived, waiting) = &mut self.batches[number.wrapping_sub(self.first) as usize];
        *waiting -= 1;
        let (delivery, datagram) = batch.get_mut(index as usize);
        (*arrived, delivery.from, datagram)
    }

    pub fn prefetch(&self, pass: Pass, Place(number, index): Place) {
        self.batches[number.wrapping_sub(self.first) as usize].0.prefetch(pass, index as usize);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::Ends;

    #[test]
    fn a_batch_is_kept_until_all_that_wait_in_it_are_read() {
        let (mut unread, mut batch, remote) =
            (Unread::default(), Batch::default(), "127.0.0.1:9".parse().unwrap());
        let by = Delivery {
            ends: Ends { local: Ipv4Addr::LOCALHOST, remote },
            from: remote.into(),
            due: Instant(0),
        };
        let places = [0, 1, 2].map(|round| {
            batch.push(by, b"read at once");
            batch.push(by, &[round]);
            let place = unread.next_place(1);
            unread.keep(Instant(round.into()), &mut batch, 1);
            place
        });
        for round in [1, 0, 2] {
            assert_eq!(unread.take(places[round]), (Instant(round as u64), by.from, &mut [round as u8][..]));
            unread.keep(Instant(9), &mut batch, 0);
        }
        assert!(unread.batches.is_empty() && batch.is_empty());
    }
}
