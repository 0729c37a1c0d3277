//! One UDP socket that stands for all of 127/8 at its port, and moves datagrams in batches.
//!
//! Each datagram comes with the address that it was sent to, and leaves from an address of its own
//! (`IP_PKTINFO`). Runs of them cross the kernel as one (GSO and GRO) where the kernel can do that.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsFd, AsRawFd};

use libc::{c_int, iovec, mmsghdr, sockaddr_in};
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, Type};
use wire::{Instant, Span};

use super::batch::{Batch, Ends};
use super::message::{Facts, Notes, address_of, header, ip_of, note, slice};
use crate::time;

/// Messages taken in one system call. Beyond this the call's own cost no longer shows.
const BATCH: usize = 64;

/// A buffer for one message: a run of datagrams that the kernel has joined is at most one IP packet.
const MESSAGE: usize = 1 << 16;

/// The most datagrams in one run, in the oldest kernels that have GSO, and the most bytes in UDP.
const RUN: (usize, usize) = (64, 65_507);

/// About 100 ms of the most that one thread can carry. Without root, `net.core.rmem_max` caps it.
const BUFFER: usize = 64 << 20;

/// A run of datagrams that came together.
pub struct Arrival<'a> {
    /// Who sent them, and to which address.
    pub ends: Ends,
    /// When the kernel got them, which is when they were sent: how soon the lab looks makes no difference.
    pub sent: Instant,
    /// The datagrams, in order.
    pub datagrams: std::slice::ChunksMut<'a, u8>,
}

/// A UDP socket that receives at many addresses, and sends from any of them.
pub struct Socket {
    socket: socket2::Socket,
    joins_runs: bool,
    /// The kernel's count of messages that found the buffer full.
    overflowed: u32,
    losses: u64,
    inbox: Vec<u8>,
    /// The parts of the system call being made.
    names: Vec<(sockaddr_in, Notes)>,
    slices: Vec<iovec>,
    headers: Vec<mmsghdr>,
}

// SAFETY: the raw pointers in `slices` and `headers` are written anew by each call that reads them.
unsafe impl Send for Socket {}

impl Socket {
    /// Sockets that share a `port` share its flows, each flow staying with one. Port 0 is any free port.
    pub fn bind(port: u16) -> io::Result<Self> {
        Self::open(on_loopback(socket2::Socket::new(Domain::IPV4, Type::DGRAM, None)?), port)
    }

    /// A socket for every local address, at any free port. Use it only in a network namespace of your own.
    pub fn bind_on_every_device() -> io::Result<Self> {
        Self::open(socket2::Socket::new(Domain::IPV4, Type::DGRAM, None)?, 0)
    }

    fn open(socket: socket2::Socket, port: u16) -> io::Result<Self> {
        socket.set_reuse_port(port != 0)?;
        socket.bind(&SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, port).into())?;
        socket.set_send_buffer_size(BUFFER)?;
        if setsockopt(&socket, sockopt::RcvBufForce, &BUFFER).is_err() {
            socket.set_recv_buffer_size(BUFFER)?;
        }
        setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?;
        // Each of these only improves on what happens without it.
        let _ = setsockopt(&socket, sockopt::ReceiveTimestampns, &true);
        let _ = setsockopt(&socket, sockopt::RxqOvfl, &1);
        let _ = setsockopt(&socket, sockopt::UdpGroSegment, &true);
        forbid_fragments(&socket);
        let joins_runs = setsockopt(&socket, sockopt::UdpGsoSegment, &0).is_ok();
        let (inbox, names, slices, headers) = (vec![0; BATCH * MESSAGE], vec![], vec![], vec![]);
        Ok(Self { socket, joins_runs, overflowed: 0, losses: 0, inbox, names, slices, headers })
    }

    /// The port that it is bound to.
    pub fn port(&self) -> io::Result<u16> {
        Ok(self.socket.local_addr()?.as_socket().map_or(0, |address| address.port()))
    }

    /// How many messages were lost here since the last call, because a buffer was full or the kernel refused.
    pub fn take_losses(&mut self) -> u64 {
        std::mem::take(&mut self.losses)
    }

    /// Sleeps until a datagram is waiting, but no longer than `until`.
    pub fn wait(&self, until: Instant) {
        let timeout = std::time::Duration::from(until - time::now());
        // An interruption is as good as a timeout.
        let _ = ppoll(&mut [PollFd::new(self.socket.as_fd(), PollFlags::POLLIN)], Some(timeout.into()), None);
    }

    /// Hands `take` all that had arrived when it was called.
    pub fn drain(&mut self, mut take: impl FnMut(Arrival)) {
        let began = time::now();
        while self.receive(&mut take).is_some_and(|latest| latest < began) {}
    }

    /// Takes one batch. If that was full, it gives the time at which its last message was sent.
    fn receive(&mut self, take: &mut impl FnMut(Arrival)) -> Option<Instant> {
        self.names.resize(BATCH, (address_of(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0)), [0; _]));
        self.slices.clear();
        self.slices.extend(self.inbox.chunks_mut(MESSAGE).map(|room| slice(room.as_mut_ptr(), MESSAGE)));
        self.headers.clear();
        let parts = self.names.iter_mut().zip(self.slices.chunks_mut(1));
        self.headers.extend(parts.map(|(name, slices)| header(name, slices)));

        let (socket, headers) = (self.socket.as_raw_fd(), self.headers.as_mut_ptr());
        // SAFETY: each of the BATCH headers points at its own parts of `self`, with their true lengths.
        let count =
            unsafe { libc::recvmmsg(socket, headers, BATCH as _, libc::MSG_DONTWAIT, std::ptr::null_mut()) };
        let count = usize::try_from(count).unwrap_or(0);
        let (now, wall) = (time::now(), time::wall());

        let mut sent = now;
        for (index, header) in self.headers[..count].iter().enumerate() {
            let bytes = &mut self.inbox[index * MESSAGE..][..header.msg_len as usize];
            // SAFETY: the kernel has just filled this header in.
            let facts = unsafe { Facts::noted_in(&header.msg_hdr) };
            let name = self.names[index].0;
            let remote = SocketAddrV4::new(ip_of(name.sin_addr), u16::from_be(name.sin_port));
            if let Some(total) = facts.overflowed {
                self.losses += u64::from(total.wrapping_sub(std::mem::replace(&mut self.overflowed, total)));
            }
            sent = now - facts.stamp.map_or(Span::ZERO, |stamp| wall - stamp);
            let ends = Ends { local: facts.local.unwrap_or(Ipv4Addr::UNSPECIFIED), remote };
            take(Arrival {
                ends,
                sent,
                datagrams: bytes.chunks_mut(facts.segment.unwrap_or(MESSAGE).max(1)),
            });
        }
        (count == BATCH).then_some(sent)
    }

    /// Sends all of `batch`, in order. Sort it by its ends first, so that runs are long.
    pub fn send(&mut self, batch: &Batch) {
        let mut runs = Vec::new();
        self.slices.clear();
        while self.slices.len() < batch.len() {
            let run = self.slices.len()..self.end_of_run(batch, self.slices.len());
            let datagrams = run.clone().map(|index| batch.get(index).1);
            self.slices.extend(datagrams.map(|bytes| slice(bytes.as_ptr().cast_mut(), bytes.len())));
            runs.push(run);
        }
        self.names.clear();
        self.names.extend(runs.iter().map(|run| (address_of(batch.get(run.start).0.remote), [0; _])));
        self.headers.clear();
        let mut rest = &mut self.slices[..];
        for (run, name) in runs.iter().zip(&mut self.names) {
            let (ends, first) = batch.get(run.start);
            let mut header = header(name, rest.split_off_mut(..run.len()).expect("runs cover the batch"));
            // SAFETY: the header was just made, and its notes are zeroed.
            unsafe { note(&mut header.msg_hdr, ends.local, (run.len() > 1).then_some(first.len() as u16)) };
            self.headers.push(header);
        }

        let mut left = &mut self.headers[..];
        while !left.is_empty() {
            // SAFETY: each header points at parts of `self` and `batch`; the kernel only reads the latter.
            let sent =
                unsafe { libc::sendmmsg(self.socket.as_raw_fd(), left.as_mut_ptr(), left.len() as _, 0) };
            self.losses += u64::from(sent <= 0);
            left = &mut left[sent.max(1) as usize..];
        }
    }

    /// A run has the same ends and the same length throughout, except that its last may be shorter.
    fn end_of_run(&self, batch: &Batch, start: usize) -> usize {
        let (ends, first) = batch.get(start);
        let most = if self.joins_runs { RUN.0.min(RUN.1 / first.len().max(1)) } else { 1 };
        let joins = |&index: &usize| {
            let (next, datagram) = batch.get(index);
            next == ends && datagram.len() <= first.len() && batch.get(index - 1).1.len() == first.len()
        };
        start + 1 + (start + 1..batch.len().min(start + most)).take_while(joins).count()
    }
}

/// Keeps other machines from a socket that is bound to every address. Kernels before 5.7 allow this only to
/// root; there, what comes from outside is dropped for not being addressed to 127/8.
pub fn on_loopback(socket: socket2::Socket) -> socket2::Socket {
    let _ = socket.bind_device(Some(b"lo"));
    socket
}

/// A datagram that may not be fragmented needs no IP identifier, and so no turn at the kernel's shared counters.
fn forbid_fragments(socket: &socket2::Socket) {
    let (value, length) = (std::ptr::from_ref(&libc::IP_PMTUDISC_DO).cast(), size_of::<c_int>() as _);
    // SAFETY: the option takes an int, and is given one with its length.
    unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, value, length) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagrams_keep_their_bytes_order_addresses_and_time_of_sending() {
        let (mut sender, mut receiver) = (Socket::bind(0).unwrap(), Socket::bind(0).unwrap());
        let port = receiver.socket.local_addr().unwrap().as_socket().unwrap().port();
        let lengths = [900, 900, 400, 900, 1_000, 1].into_iter().chain([100; 70]).chain([700; 3]);
        let mut sent = Vec::new();
        let mut batch = Batch::default();
        for (n, length) in lengths.enumerate() {
            let (from, to) = (Ipv4Addr::new(127, 7, 0, n as u8 / 77), Ipv4Addr::new(127, 9, 1, n as u8 / 78));
            batch.push(Ends { local: from, remote: SocketAddrV4::new(to, port) }, &vec![n as u8; length]);
            sent.push((from, to, vec![n as u8; length]));
        }
        // The kernel starts to stamp datagrams a moment after the first socket asks for it.
        std::thread::sleep(std::time::Duration::from_millis(200));
        sender.send(&batch);
        let after = time::now();
        std::thread::sleep(std::time::Duration::from_millis(300));

        let mut received = Vec::new();
        receiver.drain(|Arrival { ends, sent, datagrams }| {
            assert!(sent < after + Span::from_millis(150));
            received.extend(datagrams.map(|bytes| (*ends.remote.ip(), ends.local, bytes.to_vec())));
        });
        assert_eq!(received, sent);
        assert_eq!(sender.take_losses() + receiver.take_losses(), 0);
    }
}
