//! The input that a lane has taken from its socket, and has had no time for yet.
//!
//! A socket's buffer holds a tenth of a second of a busy lane's input, or less, and then the kernel drops from all
//! calls alike. Reading costs little, so a lane that is behind empties its socket into this queue. The relay can then
//! choose what to drop.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};

use net::Incoming;
use relay::MAX_READ_TIME;
use wire::Instant;

use super::thread_time;
use crate::clock::Clock;

/// The most memory that it takes: about 300 ms of a busy lane's input, after which the relay drops what has waited.
const MOST_BYTES: usize = 32 << 20;

/// The most datagrams in a batch. One read may bring all that a trunk has sent in a stall.
const MOST_IN_BATCH: usize = 64;

/// Datagrams of one read from the socket.
#[derive(Default)]
pub(crate) struct Batch {
    /// The floating address that they were sent to, if that decides who takes them.
    pub to: Option<IpAddr>,
    bytes: Vec<u8>,
    /// When each arrived, its sender, and its length.
    datagrams: Vec<(Instant, SocketAddr, usize)>,
}

impl Batch {
    pub fn datagrams(&mut self) -> impl Iterator<Item = (Instant, SocketAddr, &mut [u8])> {
        let mut rest = &mut self.bytes[..];
        self.datagrams
            .iter()
            .filter_map(move |&(arrived, from, len)| Some((arrived, from, rest.split_off_mut(..len)?)))
    }

    fn size(&self) -> usize {
        self.bytes.capacity() + self.datagrams.capacity() * size_of::<(Instant, SocketAddr, usize)>()
    }
}

#[derive(Default)]
pub(crate) struct Spool {
    batches: VecDeque<Batch>,
    size: usize,
}

impl Spool {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.size >= MOST_BYTES
    }

    pub fn push<'a>(&mut self, datagrams: impl Iterator<Item = (Instant, SocketAddr, &'a mut [u8])>) {
        self.push_for(None, datagrams);
    }

    pub fn push_for<'a>(
        &mut self,
        to: Option<IpAddr>,
        datagrams: impl Iterator<Item = (Instant, SocketAddr, &'a mut [u8])>,
    ) {
        let datagrams: Vec<_> = datagrams.collect();
        for datagrams in datagrams.chunks(MOST_IN_BATCH) {
            let mut bytes = Vec::with_capacity(datagrams.iter().map(|(.., it)| it.len()).sum());
            datagrams.iter().for_each(|(.., it)| bytes.extend_from_slice(it));
            let datagrams = datagrams.iter().map(|(arrived, from, it)| (*arrived, *from, it.len())).collect();
            let batch = Batch { to, bytes, datagrams };
            self.size += batch.size();
            self.batches.push_back(batch);
        }
    }

    /// Has `read` push batches for as long as it says that more may wait. A flood may never let that end, so it has a
    /// limit in time too. That is processor time, or a starved lane would leave its socket to overflow.
    pub fn fill(&mut self, mut read: impl FnMut(&mut Self) -> bool) {
        let until = thread_time() + MAX_READ_TIME;
        while !self.is_full() && read(self) && thread_time() < until {}
    }

    /// When its oldest datagram arrived.
    pub fn oldest(&self) -> Option<Instant> {
        Some(self.batches.front()?.datagrams.first()?.0)
    }

    /// Takes the oldest batch.
    pub fn pop(&mut self) -> Option<Batch> {
        self.batches.pop_front().inspect(|batch| self.size -= batch.size())
    }
}

pub(crate) fn arrivals<'a>(
    datagrams: impl Iterator<Item = Incoming<'a>>,
    clock: Clock,
) -> impl Iterator<Item = (Instant, SocketAddr, &'a mut [u8])> {
    datagrams.map(move |(arrived, from, datagram)| (clock.at(arrived), from, datagram))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_long_read_can_be_taken_up_to_any_time_of_arrival() {
        let (mut spool, from, mut bytes) =
            (Spool::default(), SocketAddr::from(([127, 0, 0, 1], 9)), [0; 1_000]);
        spool.push(bytes.chunks_mut(1).zip(0..).map(|(datagram, nth)| (Instant(nth), from, datagram)));
        while spool.oldest() < Some(Instant(500)) {
            assert!(spool.pop().is_some(), "all was in one batch");
        }
        assert_eq!(spool.oldest(), Some(Instant(512)));
    }

    #[test]
    fn it_keeps_order_and_times_and_stops_at_its_limit() {
        let (mut spool, from, mut count) = (Spool::default(), SocketAddr::from(([127, 0, 0, 1], 9)), 0_u64);
        while !spool.is_full() {
            let (short, long) = (&mut count.to_le_bytes()[..], &mut [count as u8; 1_200][..]);
            spool.push([short, long].into_iter().map(|datagram| (Instant(count), from, datagram)));
            count += 1;
        }
        assert!((MOST_BYTES / 1_400..MOST_BYTES / 1_208).contains(&(count as usize)), "{count}");
        for nth in 0..count {
            let mut batch = spool.pop().unwrap();
            let read: Vec<_> = batch.datagrams().map(|(at, _, datagram)| (at.0, datagram.to_vec())).collect();
            assert_eq!(read, [(nth, nth.to_le_bytes().to_vec()), (nth, vec![nth as u8; 1_200])]);
        }
        assert!(spool.is_empty() && spool.size == 0);
    }
}
