//! Receiving by AF_XDP, which takes no system call.

use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

use super::clock::Offset;
use super::queue::{HELD_FRAMES, Queue};
use super::ring::{self, RingSocket};
use crate::Incoming;
use crate::frame;
use crate::host::device::Device;

/// The most frames in a batch, and from one of several rings before the others are looked at again.
const BATCH: usize = 64;
const RUN: usize = 16;

/// A lane's rings, and the batch that it last took from them.
pub struct Input {
    device: u32,
    clock_offset: Offset,
    sources: Vec<Source>,
    frames: Vec<*mut [u8]>,
    datagrams: Vec<(Duration, SocketAddr, *mut [u8])>,
}

// SAFETY: the pointers are to frames that this lane holds, in memory that its queues keep alive.
unsafe impl Send for Input {}

/// A lane's ring on one queue.
struct Source {
    queue: Arc<Queue>,
    receiver: RingSocket,
    /// Frames that were taken from the ring, and have not been given back.
    held: Vec<u64>,
}

impl Source {
    /// When the first frame in the ring arrived.
    fn oldest(&self) -> Option<Duration> {
        let first = self.receiver.ring.waiting().next()?;
        // SAFETY: a frame in this ring is this lane's.
        Some(frame::stamp(unsafe { &*self.queue.frame(first.addr, first.len as usize) }))
    }

    /// Gives frames back for the kernel to fill. It waits for another lane only if it could not take a batch more.
    fn give_back(&mut self) {
        let fill = match self.held.len() {
            held if held < BATCH => None,
            held if held + BATCH <= HELD_FRAMES => self.queue.fill.try_lock(),
            _ => Some(self.queue.fill.lock()),
        };
        if let Some(mut fill) = fill {
            self.held.drain(..).for_each(|address| fill.push(address));
            fill.publish();
        }
    }
}

impl Input {
    pub(super) fn new(device: &Device) -> Self {
        Self {
            device: device.index,
            clock_offset: Offset::read(),
            sources: Vec::new(),
            frames: Vec::new(),
            datagrams: Vec::new(),
        }
    }

    pub(super) fn add(&mut self, queue: Arc<Queue>, receiver: RingSocket) {
        self.sources.push(Source { queue, receiver, held: Vec::new() });
    }

    pub fn sources(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.sources.iter().map(|source| source.receiver.socket.as_fd())
    }

    /// Takes a batch in place of the last. The ring whose frames have waited longest goes first, so that the rings
    /// together behave as one queue.
    pub fn receive(&mut self) -> &mut Self {
        self.frames.clear();
        self.datagrams.clear();
        self.sources.iter_mut().for_each(Source::give_back);
        while self.frames.len() < BATCH {
            let waiting = self.sources.iter_mut().filter_map(|source| Some((source.oldest()?, source)));
            let Some((_, source)) = waiting.min_by_key(|&(oldest, _)| oldest) else { break };
            let run = source.receiver.ring.waiting().take(RUN.min(BATCH - self.frames.len()));
            let count = run.len();
            for entry in run {
                source.held.push(entry.addr);
                self.frames.push(source.queue.frame(entry.addr, entry.len as usize));
            }
            source.receiver.ring.consume(count);
        }
        for &frame in &self.frames {
            // SAFETY: this lane holds the frame until the next batch.
            let frame = unsafe { &mut *frame };
            if let Some((from, payload)) = frame::parse(frame, self.device) {
                let arrived = self.clock_offset.convert(frame::stamp(frame));
                self.datagrams.push((arrived, from, &raw mut frame[payload]));
            }
        }
        self
    }

    pub fn is_full(&self) -> bool {
        self.frames.len() == BATCH
    }

    pub fn len(&self) -> usize {
        self.datagrams.len()
    }

    pub fn datagrams(&mut self) -> impl Iterator<Item = Incoming<'_>> {
        // SAFETY: each is in a frame of its own, which can't be given back while `self` is borrowed.
        self.datagrams.iter().map(|&(arrived, from, bytes)| (arrived, from, unsafe { &mut *bytes }))
    }

    pub fn overflows(&self) -> u64 {
        // SAFETY: the statistics are integers only.
        let read = |it: &Source| unsafe {
            ring::get_option::<libc::xdp_statistics>(&it.receiver.socket, libc::XDP_STATISTICS)
        };
        self.sources.iter().flat_map(read).map(|it| it.rx_dropped + it.rx_ring_full).sum()
    }
}
