//! A lane's end of its TCP connections. The lane reads and writes it much like its UDP socket, and never blocks.

use std::net::{IpAddr, SocketAddr, SocketAddrV6};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use wire::Instant;

use crate::udp::Bell;

/// Length of a lane's input queue. When it is full, connections wait, and TCP flow control slows their clients.
const WAITING_INPUT: usize = 256;

/// Length of the queue from a lane to one connection's task: about one key frame.
const WAITING_OUTPUT: usize = 128;

/// A datagram for a client, between when the lane sent it and when it expires.
pub(super) type Output = (Instant, Vec<u8>, Instant);

/// The address by which a lane knows connection `number`, which is not zero. It is the client's own address, so that
/// per-network limits apply, with the number as its IPv6 flow label. A UDP peer's address never has a flow label.
pub(super) fn address_of(client: SocketAddr, number: u32) -> SocketAddr {
    let ip = match client.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped(),
        IpAddr::V6(ip) => ip,
    };
    SocketAddrV6::new(ip, client.port(), number, 0).into()
}

/// Whether `address` stands for a TCP connection.
pub(crate) fn is_tunnelled(address: SocketAddr) -> bool {
    matches!(address, SocketAddr::V6(address) if address.flowinfo() != 0)
}

enum Input {
    Opened(mpsc::Sender<Output>),
    /// With the earliest that it can have arrived.
    Datagram(Instant, Vec<u8>),
}

/// The queue through which connections send input to one lane.
#[derive(Clone)]
pub(crate) struct Entrance {
    input: mpsc::Sender<(SocketAddr, Input)>,
    bell: Arc<Bell>,
}

impl Entrance {
    /// Registers a connection, and returns the queue of what the lane sends to its `address`.
    pub(super) async fn open(&self, address: SocketAddr) -> mpsc::Receiver<Output> {
        let (output, to_write) = mpsc::channel(WAITING_OUTPUT);
        self.enter(address, Input::Opened(output)).await;
        to_write
    }

    pub(super) async fn deliver(&self, arrived: Instant, from: SocketAddr, datagram: Vec<u8>) {
        self.enter(from, Input::Datagram(arrived, datagram)).await;
    }

    async fn enter(&self, from: SocketAddr, input: Input) {
        self.input.send((from, input)).await.ok();
        self.bell.ring();
    }
}

pub(crate) struct Port {
    input: mpsc::Receiver<(SocketAddr, Input)>,
    connections: FxHashMap<SocketAddr, mpsc::Sender<Output>>,
}

impl Port {
    /// The port of a lane whose thread is woken by `bell`.
    pub fn new(bell: Arc<Bell>) -> (Self, Entrance) {
        let (entrance, input) = mpsc::channel(WAITING_INPUT);
        (Self { input, connections: FxHashMap::default() }, Entrance { input: entrance, bell })
    }

    /// Gives `take` each datagram that is waiting, with when it arrived.
    pub fn receive(&mut self, mut take: impl FnMut(Instant, SocketAddr, &mut [u8])) {
        for _ in 0..WAITING_INPUT {
            match self.input.try_recv() {
                Ok((from, Input::Datagram(arrived, mut datagram))) => take(arrived, from, &mut datagram),
                Ok((from, Input::Opened(output))) => self.add(from, output),
                Err(_) => return,
            }
        }
    }

    /// Queues a datagram for a connection. Returns false if the connection is gone or its queue is full.
    pub fn send(&self, now: Instant, to: SocketAddr, datagram: &[u8], expires: Instant) -> bool {
        self.connections
            .get(&to)
            .is_some_and(|output| output.try_send((now, datagram.to_vec(), expires)).is_ok())
    }

    /// Adds a connection. Closed ones are removed whenever the table is full.
    fn add(&mut self, address: SocketAddr, output: mpsc::Sender<Output>) {
        if self.connections.len() == self.connections.capacity() {
            self.connections.retain(|_, output| !output.is_closed());
            self.connections.reserve(self.connections.len());
        }
        self.connections.insert(address, output);
    }
}
