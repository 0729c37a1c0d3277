//! Real access legs: a socket for each caller, on whatever network the host has.

use std::collections::hash_map::Entry;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;

use check::Totals;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use wire::{IP_UDP_OVERHEAD, Instant, MAX_DATAGRAM, Span};

use crate::loadgen::{Delivery, Legs};
use crate::net::{Batch, Ends, Pace};
use crate::time;

/// A caller that has sent nothing for this long has left. One that was only offline gets a new port.
const DISUSE: Span = Span::from_secs(30);

pub struct Sockets {
    /// Each caller's socket, and when it last sent.
    open: FxHashMap<Ipv4Addr, (UdpSocket, Instant)>,
    epoll: Epoll,
    ready: Vec<EpollEvent>,
    next_sweep: Instant,
    /// Since the last round: bytes sent, and datagrams that the kernel would not take.
    bytes: u64,
    refused: u64,
    zero: Instant,
    totals: Arc<Mutex<Totals>>,
}

impl Sockets {
    /// What callers send is added to `totals`.
    pub fn new(zero: Instant, totals: &Arc<Mutex<Totals>>) -> io::Result<Self> {
        let (epoll, totals) = (Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?, totals.clone());
        let (open, ready) = Default::default();
        Ok(Self { open, epoll, ready, next_sweep: zero, bytes: 0, refused: 0, zero, totals })
    }

    fn socket_of(&mut self, caller: Ipv4Addr, now: Instant) -> io::Result<&UdpSocket> {
        let (socket, used) = match self.open.entry(caller) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
                socket.set_nonblocking(true)?;
                self.epoll.add(&socket, EpollEvent::new(EpollFlags::EPOLLIN, caller.to_bits().into()))?;
                entry.insert((socket, now))
            }
        };
        *used = now;
        Ok(socket)
    }
}

impl Legs for Sockets {
    fn send(&mut self, now: Instant, from: Ipv4Addr, to: SocketAddr, datagram: &[u8]) -> Option<Ends> {
        match self.socket_of(from, now).and_then(|socket| socket.send_to(datagram, to)) {
            Ok(bytes) => self.bytes += (bytes + IP_UDP_OVERHEAD) as u64,
            Err(_) => self.refused += 1,
        }
        let SocketAddr::V4(remote) = to else { return None };
        Some(Ends { local: from, remote })
    }

    fn is_sending(&self) -> bool {
        false
    }

    fn let_out(&mut self, pace: &mut Pace) {
        let now = time::now();
        pace.lost += std::mem::take(&mut self.refused);
        self.totals.lock().sent(now - self.zero, std::mem::take(&mut self.bytes));
        if now >= self.next_sweep {
            self.open.retain(|_, (_, used)| now - *used < DISUSE);
            self.next_sweep = now + DISUSE;
        }
    }

    fn let_in(&mut self, arrived: &mut Batch<Delivery>) {
        self.ready.resize(self.open.len().max(1), EpollEvent::empty());
        // After an interruption the next round will do.
        let count = self.epoll.wait(&mut self.ready, EpollTimeout::ZERO).unwrap_or(0);
        let mut buffer = [0; MAX_DATAGRAM];
        for local in self.ready[..count].iter().map(|event| Ipv4Addr::from_bits(event.data() as u32)) {
            while let Ok((length, SocketAddr::V4(remote))) = self.open[&local].0.recv_from(&mut buffer) {
                let delivery =
                    Delivery { ends: Ends { local, remote }, from: remote.into(), due: time::now() };
                arrived.push(delivery, &buffer[..length]);
            }
        }
    }
}
