//! Receiving: `recvmmsg`, where each buffer may hold a run of datagrams (GRO).

use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

use super::Plain;
use super::address::RawAddress;
use super::arrival::{self, Readings};

/// Buffers filled by one system call. More would save nothing that can be measured.
const SLOTS: usize = 32;

/// Size of each buffer: the longest run of 64 KiB, plus padding that keeps the buffers in different cache sets.
const SLOT_BYTES: usize = (64 << 10) + 23 * 64;

/// A buffer for one batch of input. One serves any number of sockets, in turn.
pub struct Inbox {
    /// Only the pages that datagrams reach are ever backed by memory.
    bytes: Vec<u8>,
    slots: Vec<Slot>,
    headers: Vec<libc::mmsghdr>,
    filled: usize,
}

#[derive(Clone, Copy)]
struct Slot {
    from: RawAddress,
    /// Space for three control messages: the timestamp, the size of a run's datagrams, and the address that was asked.
    control: [u64; 12],
    buffer: libc::iovec,
    /// What those said.
    arrived: Duration,
    size: usize,
    asked: Option<IpAddr>,
}

// SAFETY: the raw pointers are set afresh by each `fill`, and only the kernel follows them, during it.
unsafe impl Send for Inbox {}

impl Default for Inbox {
    fn default() -> Self {
        let slot = Slot {
            from: Plain::zeroed(),
            control: [0; _],
            buffer: Plain::zeroed(),
            arrived: Duration::ZERO,
            size: SLOT_BYTES,
            asked: None,
        };
        let (bytes, headers) = (vec![0; SLOTS * SLOT_BYTES], vec![Plain::zeroed(); SLOTS]);
        Self { bytes, slots: vec![slot; SLOTS], headers, filled: 0 }
    }
}

impl Inbox {
    /// Whether the last batch used every buffer, so that more may be waiting.
    pub fn is_full(&self) -> bool {
        self.filled == SLOTS
    }

    /// The last batch, in order of arrival. Empty datagrams are left out.
    pub fn datagrams(&mut self) -> impl Iterator<Item = (SocketAddr, &mut [u8])> {
        self.with_arrivals().map(|(_, from, datagram)| (from, datagram))
    }

    /// The same, each with the earliest that it can have reached the host, counted from boot.
    pub fn with_arrivals(&mut self) -> impl Iterator<Item = (Duration, SocketAddr, &mut [u8])> {
        self.sent_to(|_| true)
    }

    /// Those of them that were sent to an address that is `wanted`. It is `None` unless the socket asks the kernel for it.
    pub fn sent_to(
        &mut self,
        wanted: impl Fn(Option<IpAddr>) -> bool,
    ) -> impl Iterator<Item = (Duration, SocketAddr, &mut [u8])> {
        let filled = self.headers[..self.filled].iter().zip(&self.slots);
        let filled = filled.zip(self.bytes.chunks_exact_mut(SLOT_BYTES));
        filled.filter(move |((_, slot), _)| wanted(slot.asked)).flat_map(|((header, slot), bytes)| {
            let (arrived, from) = (slot.arrived, slot.from.get());
            bytes[..header.msg_len as usize].chunks_mut(slot.size).map(move |it| (arrived, from, it))
        })
    }

    /// The senders of the last batch, each with the address that it sent to, if the kernel tells that.
    pub(super) fn asked_addresses(&self) -> impl Iterator<Item = (SocketAddr, IpAddr)> {
        self.slots[..self.filled].iter().rev().map_while(|slot| slot.asked.map(|own| (slot.from.get(), own)))
    }

    pub(super) fn fill(&mut self, socket: BorrowedFd, emptied: &mut Readings) -> usize {
        let asked = Readings::now();
        let buffers = self.bytes.chunks_exact_mut(SLOT_BYTES);
        for ((header, slot), bytes) in self.headers.iter_mut().zip(&mut self.slots).zip(buffers) {
            slot.buffer = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
            let message = &mut header.msg_hdr;
            (message.msg_iov, message.msg_iovlen) = (&raw mut slot.buffer, 1);
            (message.msg_name, message.msg_namelen) = ((&raw mut slot.from).cast(), RawAddress::LEN);
            message.msg_control = (&raw mut slot.control).cast();
            message.msg_controllen = size_of_val(&slot.control) as _;
        }
        let (socket, headers) = (socket.as_raw_fd(), self.headers.as_mut_ptr());
        // SAFETY: there are SLOTS headers, and each was just pointed at memory of ours, with its length.
        let filled = unsafe { libc::recvmmsg(socket, headers, SLOTS as _, 0, std::ptr::null_mut()) };
        // Errors are ignored: a trunk's liveness detection finds a dead peer by itself.
        self.filled = filled.max(0) as usize;
        let read = if self.filled > 0 { Readings::now() } else { asked };
        for (header, slot) in self.headers[..self.filled].iter().zip(&mut self.slots) {
            // SAFETY: the kernel has just filled this header.
            let (stamp, size, own) = unsafe { read_control(&header.msg_hdr) };
            (slot.arrived, slot.size, slot.asked) = (arrival::earliest(stamp, *emptied, read), size, own);
        }
        if !self.is_full() {
            *emptied = asked;
        }
        self.filled
    }
}

/// The timestamp of a message that was received, the size of its datagrams, and the address that it was sent to.
unsafe fn read_control(message: &libc::msghdr) -> (Option<Duration>, usize, Option<IpAddr>) {
    let (mut stamp, mut size, mut own) = (None, SLOT_BYTES, None);
    // SAFETY: the macros stay within the control buffer, and the type of each control message says what it holds.
    unsafe {
        let mut next = libc::CMSG_FIRSTHDR(message);
        while let Some(control) = next.as_ref() {
            match (control.cmsg_level, control.cmsg_type) {
                (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => {
                    let time = libc::CMSG_DATA(next).cast::<libc::timespec>().read_unaligned();
                    stamp = u64::try_from(time.tv_sec).ok().map(|it| Duration::new(it, time.tv_nsec as u32));
                }
                (libc::SOL_UDP, libc::UDP_GRO) => {
                    let given = libc::CMSG_DATA(next).cast::<libc::c_int>().read_unaligned();
                    size = if given > 0 { given as usize } else { size };
                }
                _ => own = super::source::read(next),
            }
            next = libc::CMSG_NXTHDR(message, next);
        }
    }
    (stamp, size, own)
}
