//! A UDP socket with "don't fragment" set, on every system that `quinn-udp` knows.

use std::io::ErrorKind::{AddrNotAvailable, HostUnreachable, NetworkUnreachable};
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;

use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use quinn_udp::{RecvMeta, Transmit, UdpSockRef, UdpSocketState};

/// Receive buffer size: several packet lifetimes of video, including the kernel's overhead.
const BUFFER_BYTES: usize = 2 << 20;

/// The most that one read gives. The kernel may join a run of datagrams from one sender (GRO).
pub const LONGEST_READ: usize = 64 << 10;

pub struct Socket {
    socket: UdpSocket,
    /// `None` if the system refused one of the socket options. The call still works, but datagrams may be fragmented.
    state: Option<UdpSocketState>,
    pub is_ipv6: bool,
}

impl Socket {
    /// A socket at `address` that wakes the poll of this `registry`.
    pub fn bind(address: SocketAddr, registry: &Registry) -> io::Result<Self> {
        let mut socket = UdpSocket::bind(address)?;
        let state = UdpSocketState::new(UdpSockRef::from(&socket)).ok();
        // A system that refuses this size keeps its default, which only holds less.
        state.as_ref().map(|state| state.set_recv_buffer_size((&socket).into(), BUFFER_BYTES));
        registry.register(&mut socket, Token(0), Interest::READABLE)?;
        Ok(Self { socket, state, is_ipv6: address.is_ipv6() })
    }

    /// Reads once, and gives the sender and its datagrams.
    pub fn receive<'a>(
        &self,
        buffer: &'a mut [u8],
    ) -> io::Result<(SocketAddr, impl Iterator<Item = &'a mut [u8]>)> {
        let (addr, len, stride) = if let Some(state) = &self.state {
            let mut meta = [RecvMeta::default()];
            self.socket
                .try_io(|| state.recv((&self.socket).into(), &mut [IoSliceMut::new(buffer)], &mut meta))?;
            (meta[0].addr, meta[0].len, meta[0].stride)
        } else {
            self.socket.recv_from(buffer).map(|(len, addr)| (addr, len, len))?
        };
        Ok((addr, buffer[..len].chunks_mut(stride.max(1))))
    }

    /// Sends a datagram, and returns whether there is a route. A full buffer or too small an MTU drops it, which the
    /// trunk handles as loss.
    pub fn send(&self, destination: SocketAddr, contents: &[u8]) -> bool {
        let transmit = Transmit { destination, contents, ecn: None, segment_size: None, src_ip: None };
        let outcome = match &self.state {
            Some(state) => state.try_send((&self.socket).into(), &transmit),
            None => self.socket.send_to(contents, destination).map(drop),
        };
        !outcome.is_err_and(|error| {
            matches!(error.kind(), NetworkUnreachable | HostUnreachable | AddrNotAvailable)
        })
    }
}
