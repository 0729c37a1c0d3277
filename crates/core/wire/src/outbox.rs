//! Datagrams that a state machine wants sent.

use std::net::SocketAddr;

use crate::{Batch, Instant};

/// The UDP source port of a relay's datagram: its listening port, or an alternate one.
///
/// Routers choose among parallel routes by a hash of addresses and ports (ECMP), so another port may get a working
/// route. Alternate ports only send. A runtime that has none uses its listening port for all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SourcePort(pub u8);

impl SourcePort {
    /// The port in the directory.
    pub const LISTENING: Self = Self(0);

    /// Alternate ports are numbered from 1 to this. With half of all routes dead, one trunk in 256 finds no port.
    pub const SPARES: u8 = 7;
}

/// Datagrams waiting for a socket, each with where it is to go and when it expires.
#[derive(Clone, Debug, Default)]
pub struct Outbox(Batch<(SourcePort, SocketAddr, Instant)>);

impl Outbox {
    /// Adds one, to leave from the listening port.
    pub fn push(&mut self, to: SocketAddr, datagram: &[u8]) {
        self.push_from(SourcePort::LISTENING, to, datagram);
    }

    /// Adds one, to leave from `port`.
    pub fn push_from(&mut self, port: SourcePort, to: SocketAddr, datagram: &[u8]) {
        self.0.push((port, to, Instant::NEVER), datagram);
    }

    /// Adds one that must not leave the host once it `expires`, since its receiver can't tell its age.
    pub fn push_until(&mut self, to: SocketAddr, datagram: &[u8], expires: Instant) {
        self.0.push((SourcePort::LISTENING, to, expires), datagram);
    }

    /// The same for one that is made of several `parts`.
    pub fn join_until(&mut self, to: SocketAddr, parts: &[&[u8]], expires: Instant) {
        self.0.write((SourcePort::LISTENING, to, expires), |bytes| {
            parts.iter().for_each(|it| bytes.extend_from_slice(it))
        });
    }

    /// Adds whatever `append` puts at the end of the buffer, to leave from the listening port.
    pub fn write(&mut self, to: SocketAddr, append: impl FnOnce(&mut Vec<u8>)) {
        self.write_from(SourcePort::LISTENING, to, append);
    }

    /// The same, to leave from `port`.
    #[inline(always)]
    pub fn write_from(&mut self, port: SourcePort, to: SocketAddr, append: impl FnOnce(&mut Vec<u8>)) {
        self.0.write((port, to, Instant::NEVER), append);
    }

    /// Adds what `write` writes, and then all of `last`. Those are not copied if this one is empty.
    pub fn write_before(&mut self, last: &mut Self, write: impl FnOnce(&mut Self)) {
        if self.is_empty() && !last.is_empty() {
            std::mem::swap(self, last);
            let count = self.len();
            write(self);
            self.0.rotate(count);
        } else {
            write(self);
            last.0.iter().for_each(|(tag, datagram)| self.0.push(tag, datagram));
            last.clear();
        }
    }

    /// Drops those that have expired, and returns their number.
    pub fn expire(&mut self, now: Instant) -> usize {
        let count = self.len();
        if self.0.iter().any(|((.., expires), _)| now >= expires) {
            let all = std::mem::take(&mut self.0);
            all.iter().filter(|((.., expires), _)| now < *expires).for_each(|(tag, it)| self.0.push(tag, it));
        }
        count - self.len()
    }

    /// All of them, in the order added.
    pub fn iter(&self) -> impl Iterator<Item = (SocketAddr, &[u8])> {
        self.since(0)
    }

    /// The same, each with the port that it leaves from.
    pub fn with_ports(&self) -> impl Iterator<Item = (SourcePort, SocketAddr, &[u8])> {
        self.0.iter().map(|((port, to, _), datagram)| (port, to, datagram))
    }

    /// The same, each also with when it expires. Most never do.
    pub fn with_expiry(&self) -> impl Iterator<Item = (SourcePort, SocketAddr, &[u8], Instant)> {
        self.0.iter().map(|((port, to, expires), datagram)| (port, to, datagram, expires))
    }

    /// Those added since there were `count`.
    pub fn since(&self, count: usize) -> impl Iterator<Item = (SocketAddr, &[u8])> {
        self.0.since(count).map(|((_, to, _), datagram)| (to, datagram))
    }

    /// How many there are.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Forgets them, and keeps the memory.
    pub fn clear(&mut self) {
        self.0.clear();
    }
}
