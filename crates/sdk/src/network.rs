//! The thread that runs the state machine against its sockets.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token, Waker};
use nix::sys::socket::{setsockopt, sockopt};
use wire::{Credential, MAX_DATAGRAM, Outbox};

use crate::shared::Shared;

/// Holds a packet's whole lifetime of video several times over, even as the kernel counts it.
const BUFFER_BYTES: usize = 2 << 20;

/// Datagrams read before the timers get a turn: more than the buffer holds of real traffic, so that a process
/// that was paused has read what its edge said before judging it, but a bound on what a flood can delay.
const READS_IN_A_ROW: usize = 4_096;

/// One socket for each family of addresses that the edges have.
///
/// They are bound to no address and connected to nothing, so they follow the device from network to network.
pub struct Network {
    poll: Poll,
    sockets: Vec<(bool, UdpSocket)>,
}

impl Network {
    pub fn open(credential: &Credential) -> io::Result<(Self, Waker)> {
        let poll = Poll::new()?;
        let (mut sockets, mut failure) = (Vec::new(), None);
        for any in [IpAddr::from(Ipv4Addr::UNSPECIFIED), Ipv6Addr::UNSPECIFIED.into()] {
            if credential.edges.iter().any(|edge| edge.address.is_ipv6() == any.is_ipv6()) {
                match listen(&poll, SocketAddr::new(any, 0)) {
                    Ok(socket) => sockets.push((any.is_ipv6(), socket)),
                    Err(error) => failure = Some(error),
                }
            }
        }
        if let Some(error) = failure.filter(|_| sockets.is_empty()) {
            return Err(error);
        }
        let waker = Waker::new(poll.registry(), Token(1))?;
        Ok((Self { poll, sockets }, waker))
    }

    /// Returns when the call is over.
    pub fn run(mut self, shared: &Shared) {
        let (mut ready, mut out) = (Events::with_capacity(4), Outbox::default());
        loop {
            let drained = self.receive(shared);
            let mut inner = shared.lock();
            inner.caller.advance(shared.now(), &mut out);
            // Before the events, since an app that sees the last of them may exit at once.
            self.send(&mut out);
            shared.publish(&mut inner);
            if inner.over {
                return;
            }
            let sleep = inner.caller.deadline() - shared.now();
            drop(inner);
            if drained {
                // A signal ends the sleep early, which does no harm.
                self.poll.poll(&mut ready, Some(sleep.into())).ok();
            }
        }
    }

    /// Says whether it read everything.
    fn receive(&self, shared: &Shared) -> bool {
        let mut buffer = [0; MAX_DATAGRAM];
        let mut drain = |socket: &UdpSocket| {
            (0..READS_IN_A_ROW).any(|_| match socket.recv_from(&mut buffer) {
                Ok((len, from)) => {
                    let mut inner = shared.lock();
                    inner.caller.handle_datagram(shared.now(), from, &mut buffer[..len]);
                    false
                }
                Err(error) => error.kind() == io::ErrorKind::WouldBlock,
            })
        };
        self.sockets.iter().filter(|(_, socket)| !drain(socket)).count() == 0
    }

    fn send(&self, out: &mut Outbox) {
        for (to, datagram) in out.iter() {
            if let Some((_, socket)) = self.sockets.iter().find(|(ipv6, _)| *ipv6 == to.is_ipv6()) {
                // No route, or no room: either is a lost datagram, which the trunk deals with.
                socket.send_to(datagram, to).ok();
            }
        }
        out.clear();
    }
}

/// A socket at `address` that wakes `poll`.
pub fn listen(poll: &Poll, address: SocketAddr) -> io::Result<UdpSocket> {
    let mut socket = UdpSocket::bind(address)?;
    // A system that refuses this size keeps its default, which only holds less.
    setsockopt(&socket, sockopt::RcvBuf, &BUFFER_BYTES).ok();
    poll.registry().register(&mut socket, Token(0), Interest::READABLE)?;
    Ok(socket)
}
