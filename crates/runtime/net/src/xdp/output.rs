//! Sending by AF_XDP: frames are written to a ring, and one system call hands many to the device.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use nix::sys::socket::{setsockopt, sockopt};

use super::queue::Queue;
use super::ring::{self, RingSocket};
use super::watcher::Watcher;
use crate::frame::{self, ETHERNET, ETHERTYPE, LONGEST_FRAME, Version};
use crate::socket::Plain;
use crate::{BUFFER_BYTES, Outgoing, Sent, expiry, since_boot};

/// Frames are taken, and handed to the device, so many at a time.
const BATCH: usize = 128;

/// The option that lets one system call send more than 32 frames, since Linux 6.17.
const XDP_MAX_TX_SKB_BUDGET: libc::c_int = 9;

/// The Ethernet type that IEEE 802 keeps for local experiments, which no host acts on.
const NO_PROTOCOL: u16 = 0x88b5;

pub struct Output {
    queue: Arc<Queue>,
    /// It is never polled, because `poll` would send its frames, however old.
    sender: RingSocket,
    watcher: Watcher,
    /// The lane's own port, and the spare ones.
    ports: Vec<u16>,
    /// Frames that this lane may write.
    free: Vec<u64>,
    /// When each frame expires, by its number.
    expiries: Vec<Option<Duration>>,
    /// No frame in the ring expires before this.
    earliest: Option<Duration>,
    is_blocked: bool,
}

impl Output {
    pub(super) fn open(queue: Arc<Queue>, watcher: Watcher, ports: Vec<u16>) -> io::Result<Self> {
        let (sender, expiries) = (queue.sending_socket()?, vec![None; queue.sending_frames]);
        setsockopt(&sender.socket, sockopt::SndBufForce, &BUFFER_BYTES)?;
        ring::set_option(&sender.socket, XDP_MAX_TX_SKB_BUDGET, 2 * BATCH as u32).ok();
        Ok(Self {
            queue,
            sender,
            watcher,
            ports,
            free: Vec::new(),
            expiries,
            earliest: None,
            is_blocked: false,
        })
    }

    /// Whether frames wait in the ring because the device was busy.
    pub fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    /// Sends those of the `datagrams` whose next hop is known and that fit a frame. `unrouted` is given the others.
    pub fn send<'a>(
        &mut self,
        datagrams: impl Iterator<Item = Outgoing<'a>>,
        mut unrouted: impl FnMut(Outgoing<'a>),
    ) -> Sent {
        let (routes, now, mut sent) = (self.watcher.routes(), since_boot(), Sent::default());
        let longest = LONGEST_FRAME.min(ETHERNET + routes.mtu);
        for datagram @ Outgoing { source, to, bytes, expires } in datagrams {
            let fits = Version::of(to.ip()).headers() + bytes.len() <= longest;
            let Some(hop) = routes.next_hop(to.ip()).filter(|_| fits && to.port() != 0) else {
                unrouted(datagram);
                continue;
            };
            if self.free.is_empty() {
                self.queue.take_unused(BATCH, &mut self.free);
            }
            let Some(addr) = self.free.pop_if(|_| expires.is_none_or(|expires| now < expires)) else {
                sent.refused += 1;
                continue;
            };
            // SAFETY: a free frame is this lane's alone.
            let frame = unsafe { &mut *self.queue.frame(addr, LONGEST_FRAME) };
            let len = frame::write(frame, hop, self.ports[usize::from(source)], to, bytes) as u32;
            self.sender.ring.push(libc::xdp_desc { addr, len, options: 0 });
            self.expiries[Queue::frame_number(addr)] = expires;
            self.earliest = self.earliest.into_iter().chain(expires).min();
            sent.by_xdp += 1;
            if sent.by_xdp % BATCH == 0 {
                sent.refused += self.flush();
            }
        }
        Sent { refused: sent.refused + self.flush(), ..sent }
    }

    /// Hands the ring's frames to the device, for as long as it takes any. Returns how many expired first.
    fn flush(&mut self) -> usize {
        self.sender.ring.publish();
        self.is_blocked = false;
        let mut expired = 0;
        while let waiting @ 1.. = { self.sender.ring.untaken().len() } {
            match self.kick() {
                None => expired += self.blank_expired(),
                Some(_) if self.sender.ring.untaken().len() < waiting => {}
                Some(outcome) => {
                    // There is no hurry if the device is down, or gone.
                    let code = outcome.err().and_then(|error| error.raw_os_error());
                    self.is_blocked = !matches!(code, Some(libc::ENETDOWN | libc::ENXIO));
                    return expired;
                }
            }
        }
        self.earliest = None;
        expired
    }

    /// Has the kernel send from the ring. Returns `None`, and sends nothing, if a frame in it may have expired.
    fn kick(&self) -> Option<io::Result<usize>> {
        let (socket, nothing) = (&self.sender.socket, libc::mmsghdr::zeroed().msg_hdr);
        match self.earliest {
            // SAFETY: the message has no pointers.
            Some(expires) => unsafe {
                expiry::send(socket.as_raw_fd(), &nothing, libc::MSG_DONTWAIT, expires)
            },
            None => Some(socket.send_with_flags(&[], libc::MSG_DONTWAIT)),
        }
    }

    /// A frame can't be taken out of the ring. So each that has expired becomes an empty one, addressed to this host.
    fn blank_expired(&mut self) -> usize {
        let (now, mut count) = (since_boot(), 0);
        self.earliest = None;
        for entry in self.sender.ring.untaken() {
            let expires = &mut self.expiries[Queue::frame_number(entry.addr)];
            if expires.take_if(|expires| *expires <= now).is_some() {
                // SAFETY: in copy mode the kernel reads a frame only during this lane's `kick`.
                let frame = unsafe { &mut *self.queue.frame(entry.addr, entry.len as usize) };
                frame.copy_within(6..ETHERTYPE, 0);
                frame[ETHERTYPE..ETHERNET].copy_from_slice(&NO_PROTOCOL.to_be_bytes());
                frame[ETHERNET..].fill(0);
                count += 1;
            }
            self.earliest = self.earliest.into_iter().chain(*expires).min();
        }
        count
    }
}
