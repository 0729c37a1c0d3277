//! The way to the routers: the host's Ethernet segment, or the lab's emulated network.

use std::io;
use std::net::{IpAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use floating::Transmit;
use net::{Heard, Macs, Segment};

use config::Emulated;

pub(super) enum Link {
    Segment(Arc<Segment>),
    /// The emulator listens at this port of every loopback address. It takes an empty datagram for a claim.
    Emulated(UdpSocket, u16),
}

impl Link {
    pub fn emulated(own: IpAddr, Emulated { port, router_port }: Emulated) -> io::Result<Self> {
        let socket = UdpSocket::bind((own, port))?;
        socket2::SockRef::from(&socket).set_recv_buffer_size(net::BUFFER_BYTES)?;
        socket.set_nonblocking(true).map(|()| Self::Emulated(socket, router_port))
    }

    pub fn segment(&self) -> Option<&Arc<Segment>> {
        if let Self::Segment(segment) = self { Some(segment) } else { None }
    }

    pub fn send(&self, macs: &Macs, Transmit { router, to, datagram }: &Transmit) {
        match self {
            Self::Segment(segment) => match *router {
                Some(router) => segment.send(macs, router, *to, datagram),
                None => segment.send_directly(*to, datagram),
            },
            Self::Emulated(socket, port) => _ = socket.send_to(datagram, (*to, *port)),
        }
    }

    pub fn announce(&self, macs: &Macs, address: IpAddr) {
        match self {
            Self::Segment(segment) => segment.announce(macs, address),
            Self::Emulated(socket, port) => _ = socket.send_to(&[], (address, *port)),
        }
    }

    pub fn receive<'a>(&self, buffer: &'a mut [u8]) -> Option<Heard<'a>> {
        match self {
            Self::Segment(segment) => segment.receive(buffer),
            Self::Emulated(socket, _) => {
                socket.recv(buffer).ok().map(|length| Heard::Datagram(&buffer[..length]))
            }
        }
    }
}

impl AsFd for Link {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Segment(segment) => segment.as_fd(),
            Self::Emulated(socket, _) => socket.as_fd(),
        }
    }
}
