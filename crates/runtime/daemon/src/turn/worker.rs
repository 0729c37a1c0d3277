//! The thread that runs the TURN server.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::Arc;

use nix::sys::epoll::{EpollEvent, EpollTimeout};
use tokio::sync::mpsc;
use turn::{Client, MAX_PAYLOAD, Server};
use wire::{Instant, Outbox, Span};

use super::Order;
use super::sockets::Sockets;
use super::streams::Connection;
use crate::Problem;
use crate::clock::Clock;
use crate::udp::{Bell, Inbox, Sender, Socket, Waiter};

/// How much of each kind of input is taken in one turn, so that a flood of one leaves time for the others.
const ORDERS_IN_A_TURN: usize = 256;
const PORTS_IN_A_TURN: usize = 64;
const DATAGRAMS_PER_PORT: usize = 16;
const BATCHES_IN_A_TURN: usize = 16;

/// A wake-up this late counts as a stall. It is half of the error that a receiver allows in a packet's age.
const STALL: Span = Span::from_millis(4);

/// A connection without an allocation is closed after one or two such periods. A client needs three RTTs to allocate.
const GRACE: Span = Span::from_secs(15);

/// A connection without an allocation is also closed once this many newer ones have arrived, so that idle connections
/// can't use up the descriptors.
const MOST_NEWCOMERS: usize = 1_024;

pub(super) struct Worker {
    pub server: Server,
    pub sockets: Sockets,
    /// The socket to the edges, which all of the server's overlay callers share.
    to_relays: Arc<Socket>,
    newcomers: VecDeque<Client>,
    next_sweep: Instant,
    /// When the listener was last known to be empty, and whether the last turn left something in it.
    caught_up: Instant,
    is_behind: bool,
    clock: Clock,
}

/// I/O buffers, reused at each turn.
#[derive(Default)]
struct Buffers {
    inbox: Inbox,
    outbox: Outbox,
    sender: Sender,
    datagram: Vec<u8>,
}

impl Worker {
    /// Starts the thread. Its overlay callers send from `lanes_ip`, where the site's other relays can answer.
    pub fn start(
        server: Server,
        sockets: Sockets,
        lanes_ip: IpAddr,
        clock: Clock,
        bell: Arc<Bell>,
        orders: mpsc::Receiver<Order>,
    ) -> Result<(), Problem> {
        let any_port = SocketAddr::new(lanes_ip, 0);
        let to_relays = Socket::bind(any_port)
            .and_then(Socket::forbid_fragments)
            .map_err(|error| Problem::listening("listen", any_port, &error))?;
        let (to_relays, newcomers, now) = (Arc::new(to_relays), VecDeque::new(), clock.now());
        let worker = Self {
            server,
            sockets,
            to_relays,
            newcomers,
            next_sweep: now,
            caught_up: now,
            is_behind: false,
            clock,
        };
        let thread = std::thread::Builder::new().name("turn".into());
        thread.spawn(move || worker.run(&bell, orders)).map(drop).map_err(Problem::exhausted)
    }

    fn run(mut self, bell: &Bell, mut orders: mpsc::Receiver<Order>) -> ! {
        let (listener, epoll) = (self.sockets.listener.clone(), self.sockets.epoll.clone());
        let to_relays = self.to_relays.clone();
        let mut waiter = Waiter::new([bell.as_fd(), listener.as_fd(), epoll.0.as_fd(), to_relays.as_fd()]);
        // One byte more than the largest payload, so that an oversized datagram can be detected.
        let mut buffers = Buffers { datagram: vec![0; MAX_PAYLOAD + 1], ..Buffers::default() };
        loop {
            let (dozed, due) = (self.clock.now(), self.server.deadline().min(self.next_sweep));
            waiter.wait((due - dozed).into());
            if waiter.has_input(0) {
                self.obey(bell, &mut orders);
            }
            if waiter.has_input(1) {
                self.read_clients(&listener, &mut buffers.inbox, due);
            } else {
                (self.caught_up, self.is_behind) = (dozed, false);
            }
            if waiter.has_input(2) {
                self.read_peers(&mut buffers.datagram);
            }
            // Always read this socket, and last. Otherwise an edge would seem silent while its answer was in the
            // buffer.
            self.read(&to_relays, &mut buffers.inbox, |worker, now, from, datagram| {
                worker.server.handle_relay(now, from, datagram);
            });
            self.advance(&mut buffers);
        }
    }

    fn obey(&mut self, bell: &Bell, orders: &mut mpsc::Receiver<Order>) {
        bell.hush();
        for order in std::iter::from_fn(|| orders.try_recv().ok()).take(ORDERS_IN_A_TURN) {
            order(self, self.clock.now());
        }
        if !orders.is_empty() {
            bell.ring();
        }
    }

    /// Reads the clients' datagrams. After a stall they may have waited through all of it, which counts against their
    /// lifetime. A stall shows as a missed deadline: a server with a call has one at least every 50 ms.
    fn read_clients(&mut self, listener: &Socket, inbox: &mut Inbox, due: Instant) {
        let began = self.clock.now();
        self.read(listener, inbox, |worker, now, address, datagram| {
            let sent_at = if worker.is_behind || now > due + STALL { worker.caught_up } else { now };
            let client = Client { address, connection: None };
            worker.server.handle_client(now, sent_at, client, datagram, &mut worker.sockets);
        });
        self.is_behind = inbox.is_full();
        if !self.is_behind {
            self.caught_up = began;
        }
    }

    fn read(
        &mut self,
        socket: &Socket,
        inbox: &mut Inbox,
        take: impl Fn(&mut Self, Instant, SocketAddr, &mut [u8]),
    ) {
        for _ in 0..BATCHES_IN_A_TURN {
            socket.receive(inbox);
            let now = self.clock.now();
            inbox.datagrams().for_each(|(from, datagram)| take(self, now, from, datagram));
            if !inbox.is_full() {
                return;
            }
        }
    }

    fn read_peers(&mut self, buffer: &mut [u8]) {
        let mut events = [EpollEvent::empty(); PORTS_IN_A_TURN];
        let ready = self.sockets.epoll.wait(&mut events, EpollTimeout::ZERO).unwrap_or(0);
        let now = self.clock.now();
        for port in events[..ready].iter().map(|event| event.data() as u16) {
            for _ in 0..DATAGRAMS_PER_PORT {
                let received = self.sockets.relayed.get(&port).map(|socket| socket.recv_from(buffer));
                let Some(Ok((length, peer))) = received else { break };
                self.server.handle_peer(now, port, peer, &buffer[..length], &mut self.sockets);
            }
        }
    }

    fn advance(&mut self, Buffers { outbox, sender, .. }: &mut Buffers) {
        let now = self.clock.now();
        self.server.advance(now, &mut self.sockets, outbox);
        sender.send(&self.sockets.listener, self.sockets.to_clients.iter());
        self.sockets.to_clients.clear();
        sender.send(&self.to_relays, outbox.iter());
        outbox.clear();
        if now >= self.next_sweep {
            self.next_sweep = now + GRACE;
            self.sockets.connections.retain(|&client, connection| {
                let is_idle = !self.server.serves(client);
                !(std::mem::replace(&mut connection.was_idle, is_idle) && is_idle)
            });
        }
    }

    pub fn connect(&mut self, client: Client, connection: Connection) {
        self.sockets.connections.insert(client, connection);
        self.newcomers.push_back(client);
        if self.newcomers.len() > MOST_NEWCOMERS
            && let Some(oldest) = self.newcomers.pop_front().filter(|&oldest| !self.server.serves(oldest))
        {
            self.sockets.connections.remove(&oldest);
        }
    }

    pub fn disconnect(&mut self, now: Instant, client: Client) {
        self.sockets.connections.remove(&client);
        self.server.handle_closed(now, client, &mut self.sockets);
    }
}
