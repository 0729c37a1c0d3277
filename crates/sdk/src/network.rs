//! The thread that runs the state machine against its sockets.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use mio::{Events, Poll, Token, Waker};
use wire::{Credential, Outbox};

use crate::shared::Shared;
use crate::socket::{LONGEST_READ, Socket};

/// Datagrams read before the timers get a turn: more than the buffer holds of real traffic, so that a process
/// that was paused has read what its edge said before judging it, but a bound on what a flood can delay.
const READS_IN_A_ROW: usize = 4_096;

/// One socket for each family of addresses that the edges have.
///
/// They are bound to no address and connected to nothing, so they follow the device from network to network.
pub struct Network {
    poll: Poll,
    sockets: Vec<Socket>,
}

impl Network {
    pub fn open(credential: &Credential) -> io::Result<(Self, Waker)> {
        let poll = Poll::new()?;
        let (mut sockets, mut failure) = (Vec::new(), None);
        for any in [IpAddr::from(Ipv4Addr::UNSPECIFIED), Ipv6Addr::UNSPECIFIED.into()] {
            if credential.edges.iter().any(|edge| edge.address.is_ipv6() == any.is_ipv6()) {
                match Socket::bind(SocketAddr::new(any, 0), poll.registry()) {
                    Ok(socket) => sockets.push(socket),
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
        let mut buffer = vec![0; LONGEST_READ];
        loop {
            let drained = self.receive(shared, &mut buffer);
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
    fn receive(&self, shared: &Shared, buffer: &mut [u8]) -> bool {
        let mut drain = |socket: &Socket| {
            (0..READS_IN_A_ROW).any(|_| match socket.receive(buffer) {
                Ok((from, datagrams)) => {
                    let mut inner = shared.lock();
                    datagrams.for_each(|datagram| inner.caller.handle_datagram(shared.now(), from, datagram));
                    false
                }
                Err(error) => error.kind() == io::ErrorKind::WouldBlock,
            })
        };
        self.sockets.iter().filter(|socket| !drain(socket)).count() == 0
    }

    fn send(&self, out: &mut Outbox) {
        for (to, datagram) in out.iter() {
            if let Some(socket) = self.sockets.iter().find(|socket| socket.is_ipv6 == to.is_ipv6()) {
                socket.send(to, datagram);
            }
        }
        out.clear();
    }
}
