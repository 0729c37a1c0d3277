//! One worker's I/O: its listener, its connections, and a socket for each of its relayed ports.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;

use net::Socket;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use rustc_hash::FxHashMap;
use socket2::{Domain, Type};
use turn::Client;
use wire::{Floating, Instant, Outbox};

use super::WorkerHandle;
use super::streams::{Connection, Drops};
use crate::Problem;
use crate::clock::Clock;

/// What a relayed port asks for as its receive buffer. It holds 450 packets, and an SFU's key frame may have 200.
const BUFFER_BYTES: usize = 512 << 10;

/// A relayed port, and whether this is its socket at the relay's second address.
pub(super) type Place = (u16, bool);

pub(super) struct Relayed {
    socket: UdpSocket,
    /// How many of the kernel's drops have been counted.
    overflows: u64,
}

pub(super) struct Sockets {
    pub listener: Arc<Socket>,
    /// Datagrams to send from the listener.
    pub to_clients: Outbox,
    pub connections: FxHashMap<Client, Connection>,
    /// Packets that were dropped before the server had read them, or after it had passed them.
    pub drops: Drops,
    relayed: FxHashMap<Place, Relayed>,
    /// Says which relayed ports have input.
    pub epoll: Arc<Epoll>,
    /// All the workers, and the number of this one.
    pub workers: Arc<[WorkerHandle]>,
    pub number: u8,
    relayed_ip: IpAddr,
    pub second_ip: Option<Ipv6Addr>,
    /// The slot of their server, which is 0 unless `relayed_ip` is a floating address.
    slot: usize,
    clock: Clock,
}

impl Sockets {
    /// Listens at `listen`. The relayed IP addresses that clients are given are `advertised`, and any `second`.
    pub fn bind(
        listen: SocketAddr,
        (advertised, second): (IpAddr, Option<Ipv6Addr>),
        workers: Arc<[WorkerHandle]>,
        number: u8,
        clock: Clock,
    ) -> Result<Self, Problem> {
        let listener =
            Socket::bind_shared(listen).map_err(|error| Problem::listening("turn.listen", listen, &error))?;
        let listener = listener.allow_needed_fragments().map_err(Problem::exhausted)?;
        super::steering::steer(&listener, workers.len() as u8).map_err(Problem::exhausted)?;
        let relayed_ip = match (listen.ip(), advertised) {
            (ip, _) if ip.is_ipv4() == advertised.is_ipv4() => ip,
            (ip, IpAddr::V4(_)) if ip.is_unspecified() => Ipv4Addr::UNSPECIFIED.into(),
            _ => {
                let what = format!("relayed ports at {advertised} can't listen at {}", listen.ip());
                return Err(Problem::new(
                    what,
                    "set `turn.listen` to an address of the same family, or [::]",
                ));
            }
        };
        // Peers expect datagrams from the advertised address. Behind a NAT it is not this host's own.
        let is_own = relayed_ip.is_unspecified() && UdpSocket::bind((advertised, 0)).is_ok();
        let relayed_ip = if is_own { advertised } else { relayed_ip };
        let epoll =
            Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC).map_err(|errno| Problem::exhausted(errno.into()))?;
        Ok(Self {
            listener: Arc::new(listener),
            to_clients: Outbox::default(),
            connections: FxHashMap::default(),
            drops: Drops::default(),
            relayed: FxHashMap::default(),
            epoll: Arc::new(epoll),
            workers,
            number,
            relayed_ip,
            second_ip: second
                .map(|ip| if UdpSocket::bind((ip, 0)).is_ok() { ip } else { Ipv6Addr::UNSPECIFIED }),
            slot: 0,
            clock,
        })
    }

    /// Those of the same worker's server at a `floating` address, which is in this `slot`.
    pub fn beside(&self, floating: Floating, slot: usize) -> Self {
        let (to_clients, connections, drops, relayed) = Default::default();
        Self {
            listener: self.listener.clone(),
            to_clients,
            connections,
            drops,
            relayed,
            epoll: self.epoll.clone(),
            workers: self.workers.clone(),
            relayed_ip: floating.address,
            second_ip: floating.ipv6,
            slot,
            ..*self
        }
    }

    fn listen(&mut self, ip: IpAddr, place @ (port, is_second): Place) -> std::io::Result<()> {
        let address = SocketAddr::new(ip, port);
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
        if !net::is_for_clients(&socket) {
            return Err(std::io::ErrorKind::QuotaExceeded.into());
        } else if is_second {
            socket.set_only_v6(true)?;
        }
        if self.slot > 0 && !ip.is_loopback() {
            socket.set_ip_transparent_v4(true)?;
        }
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
        net::allow_fragments(&socket)?;
        socket.bind(&address.into())?;
        self.epoll.add(
            &socket,
            EpollEvent::new(
                EpollFlags::EPOLLIN,
                u64::from(port) | u64::from(is_second) << 16 | (self.slot as u64) << 17,
            ),
        )?;
        self.relayed.insert(place, Relayed { socket: socket.into(), overflows: 0 });
        Ok(())
    }

    /// The slot and the socket that an `event` of `epoll` is for.
    pub fn place_of(event: &EpollEvent) -> (usize, Place) {
        ((event.data() >> 17) as usize, (event.data() as u16, event.data() >> 16 & 1 != 0))
    }

    pub fn receive(&self, place: Place, buffer: &mut [u8]) -> Option<(usize, SocketAddr)> {
        self.relayed.get(&place)?.socket.recv_from(buffer).ok()
    }

    /// Counts what the kernel has dropped at a socket that has a backlog.
    pub fn note_backlog(&mut self, place: Place) {
        if let Some(Relayed { socket, overflows }) = self.relayed.get_mut(&place) {
            let before = std::mem::replace(overflows, net::overflows(socket));
            self.drops.overflows += overflows.saturating_sub(before);
        }
    }
}

impl turn::Sockets for Sockets {
    fn open(&mut self, port: u16) -> bool {
        self.listen(self.relayed_ip, (port, false)).is_ok()
    }

    fn open_second(&mut self, port: u16) -> bool {
        self.second_ip.is_some_and(|ip| self.listen(ip.into(), (port, true)).is_ok())
    }

    fn close(&mut self, port: u16) {
        self.relayed.remove(&(port, false));
        self.relayed.remove(&(port, true));
    }

    fn send_to_client(&mut self, client: Client, message: &[u8]) {
        self.relay_to_client(client, &[message], Instant::NEVER);
    }

    fn relay_to_client(&mut self, client: Client, parts: &[&[u8]], expires: Instant) {
        if client.connection.is_none() {
            self.to_clients.join_until(client.address, parts, expires);
        } else if let Some(connection) = self.connections.get(&client) {
            connection.send(self.clock.now(), parts, expires, &mut self.drops);
        }
    }

    fn send_to_peer(&mut self, port: u16, peer: SocketAddr, datagram: &[u8]) {
        if let Some(Relayed { socket, .. }) =
            self.relayed.get(&(port, peer.is_ipv4() != self.relayed_ip.is_ipv4()))
        {
            let is_full =
                socket.send_to(datagram, peer).is_err_and(|it| it.kind() == std::io::ErrorKind::WouldBlock);
            self.drops.overflows += u64::from(is_full);
        }
    }

    fn pass_to_workers(&mut self, port: u16, from: SocketAddr, datagram: &[u8]) {
        for (_, other) in (0..).zip(self.workers.iter()).filter(|&(number, _)| number != self.number) {
            let (datagram, at) = (datagram.to_vec(), (self.slot > 0).then_some(self.relayed_ip));
            other.offer(move |it, now| {
                if let Some((server, sockets)) = it.server_at(at) {
                    server.handle_peer(now, port, from, &datagram, sockets);
                }
            });
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::os::fd::{AsFd, AsRawFd};

    use nix::libc::{IP_MTU_DISCOVER, IP_PMTUDISC_OMIT, IPPROTO_IP, getsockopt};

    use super::*;

    /// Those of one worker, on loopback.
    pub fn on_loopback() -> Sockets {
        let (workers, ip) =
            ([WorkerHandle::new(net::Bell::new().unwrap().into()).0], Ipv4Addr::LOCALHOST.into());
        Sockets::bind((ip, 0).into(), (ip, None), workers.into(), 0, Clock::start()).unwrap()
    }

    #[test]
    fn turns_sockets_let_routers_fragment() {
        let mut sockets = on_loopback();
        assert!(turn::Sockets::open(&mut sockets, 0));
        let discovery = |socket: &dyn AsFd| {
            let (socket, mut value, mut length) = (socket.as_fd().as_raw_fd(), -1, size_of::<i32>() as _);
            // SAFETY: the kernel writes at most `length` bytes, which is the size of `value`.
            unsafe { getsockopt(socket, IPPROTO_IP, IP_MTU_DISCOVER, (&raw mut value).cast(), &mut length) };
            value
        };
        assert_eq!(
            [discovery(&*sockets.listener), discovery(&sockets.relayed[&(0, false)].socket)],
            [IP_PMTUDISC_OMIT; 2]
        );
    }
}
