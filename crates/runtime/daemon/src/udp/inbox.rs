//! Receiving: `recvmmsg`, where each buffer may hold a run of datagrams (GRO).

use std::net::SocketAddr;
use std::os::fd::{AsRawFd, BorrowedFd};

use super::address::RawAddress;
use super::{Control, Plain};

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
    control: Control<libc::c_int>,
    buffer: libc::iovec,
}

// SAFETY: the raw pointers are set afresh by each `fill`, and only the kernel follows them, during it.
unsafe impl Send for Inbox {}

impl Default for Inbox {
    fn default() -> Self {
        let slot = Slot { from: Plain::zeroed(), control: Plain::zeroed(), buffer: Plain::zeroed() };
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
        let filled = self.headers[..self.filled].iter().zip(&self.slots);
        filled.zip(self.bytes.chunks_exact_mut(SLOT_BYTES)).flat_map(|((header, slot), bytes)| {
            let (from, Control { header: control, size }) = (slot.from.get(), slot.control);
            let is_run = header.msg_hdr.msg_controllen > 0
                && (control.cmsg_level, control.cmsg_type) == (libc::SOL_UDP, libc::UDP_GRO);
            let size = if is_run && size > 0 { size as usize } else { SLOT_BYTES };
            bytes[..header.msg_len as usize].chunks_mut(size).map(move |datagram| (from, datagram))
        })
    }

    pub(super) fn fill(&mut self, socket: BorrowedFd) -> usize {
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
        self.filled
    }
}
