//! One worker's I/O: its listener, its connections, and a socket for each of its relayed ports.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;

use net::Socket;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use turn::Client;
use wire::{Instant, Outbox};

use super::WorkerHandle;
use super::streams::Connection;
use crate::Problem;

pub(super) struct Sockets {
    pub listener: Arc<Socket>,
    /// Datagrams to send from the listener.
    pub to_clients: Outbox,
    pub connections: HashMap<Client, Connection>,
    /// Messages for which a connection had no room.
    pub overflows: u64,
    pub relayed: HashMap<u16, UdpSocket>,
    /// Says which relayed ports have input.
    pub epoll: Arc<Epoll>,
    /// All the workers, and the number of this one.
    pub workers: Arc<[WorkerHandle]>,
    number: u8,
    relayed_ip: IpAddr,
}

impl Sockets {
    /// Listens at `listen`. `advertised` is the relayed IP address that clients are given.
    pub fn bind(
        listen: SocketAddr,
        advertised: IpAddr,
        workers: Arc<[WorkerHandle]>,
        number: u8,
    ) -> Result<Self, Problem> {
        let listener =
            Socket::bind_shared(listen).map_err(|error| Problem::listening("turn.listen", listen, &error))?;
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
            connections: HashMap::new(),
            overflows: 0,
            relayed: HashMap::new(),
            epoll: Arc::new(epoll),
            workers,
            number,
            relayed_ip,
        })
    }
}

impl turn::Sockets for Sockets {
    fn open(&mut self, port: u16) -> bool {
        let Ok(socket) = UdpSocket::bind((self.relayed_ip, port)) else { return false };
        let input = EpollEvent::new(EpollFlags::EPOLLIN, port.into());
        let is_open = net::is_for_clients(&socket)
            && socket.set_nonblocking(true).is_ok()
            && self.epoll.add(&socket, input).is_ok();
        self.relayed.extend(is_open.then_some((port, socket)));
        is_open
    }

    fn close(&mut self, port: u16) {
        self.relayed.remove(&port);
    }

    fn send_to_client(&mut self, client: Client, message: &[u8]) {
        self.relay_to_client(client, &[message], Instant::NEVER);
    }

    fn relay_to_client(&mut self, client: Client, parts: &[&[u8]], expires: Instant) {
        if client.connection.is_none() {
            self.to_clients.join_until(client.address, parts, expires);
        } else if let Some(connection) = self.connections.get(&client) {
            self.overflows += u64::from(!connection.send(parts, expires));
        }
    }

    fn send_to_peer(&mut self, port: u16, peer: SocketAddr, datagram: &[u8]) {
        if let Some(socket) = self.relayed.get(&port) {
            socket.send_to(datagram, peer).ok();
        }
    }

    fn pass_to_workers(&mut self, port: u16, from: SocketAddr, datagram: &[u8]) {
        for (_, other) in (0..).zip(self.workers.iter()).filter(|&(number, _)| number != self.number) {
            let datagram = datagram.to_vec();
            other.offer(move |it, now| it.server.handle_peer(now, port, from, &datagram, &mut it.sockets));
        }
    }
}
