//! The network between the servers and their parties, and the cores that each side has.
//!
//! ```text
//!  server's namespace ── veth ──╮
//!                               ├── the parties' namespace, which also routes between servers
//!  server's namespace ── veth ──╯
//! ```

use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::unistd::Pid;

use crate::namespace::{Moderation, Namespace, on_a_new_thread};

/// A server's device polls as a card with moderated interrupts does.
const SERVER_MODERATION: Moderation = Moderation { interval: Duration::from_micros(300), empty_polls: 2 };

/// The other end polls all the time, so that a server never pays for waking it.
const ROUTER_MODERATION: Moderation =
    Moderation { interval: Duration::from_micros(200), empty_polls: 10_000 };

/// The range that RFC 2544 keeps for benchmarks. Servers have its first half, and parties its second.
pub const VETH_ADDRESSES: &str = "198.18.0.0/15";

/// On loopback, servers are at 127.x.y.n, and x is drawn from above any that a lab uses much. Parties are just below.
const FIRST_BLOCK: u8 = 200;

/// How servers are connected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wiring {
    /// Over loopback, which needs no rights. Each sender's thread also does its receiver's work in the kernel.
    Loopback,
    /// Over veth devices. Each server is charged for its own receiving, and for nobody else's.
    Veth,
    /// The same, with Meshline's relays on AF_XDP.
    Xdp,
}

impl Wiring {
    /// Says why this machine can't connect servers so, if it can't.
    pub fn check(self) -> Result<()> {
        Network::new(self, &lab::usable_cores()?, 1, 1)?.host(0).map(drop)
    }
}

/// What lies between the parties and their servers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LastMile {
    /// UDP, with no loss.
    #[default]
    Udp,
    /// UDP that loses one datagram in twenty, each way.
    Lossy,
    /// A TCP connection from each stock client to each of its relays.
    Tcp,
    /// The same with TLS.
    Tls,
}

impl LastMile {
    /// Whether it blocks UDP.
    pub fn has_connections(self) -> bool {
        matches!(self, Self::Tcp | Self::Tls)
    }
}

/// The network of one rig.
pub struct Network {
    pub last_mile: LastMile,
    wiring: Wiring,
    router: Option<Namespace>,
    /// Makes its addresses and its devices' names differ from other rigs'.
    salt: [u8; 3],
    /// The cores of each server in turn.
    server_cores: Vec<Vec<usize>>,
    party_cores: Vec<usize>,
}

/// The place of one server.
pub struct Host {
    namespace: Option<Namespace>,
    /// The device on which a relay is to use AF_XDP.
    pub xdp_device: Option<String>,
    /// One for each lane.
    pub cores: Vec<usize>,
    /// The kernel's threads that receive for it.
    pub receivers: Vec<Pid>,
}

impl Network {
    /// Gives each of the `servers` a core for each of its `lanes`, and the parties the rest. Too few `cores` are shared.
    pub fn new(wiring: Wiring, cores: &[usize], servers: usize, lanes: u8) -> Result<Self> {
        let mut free = cores.iter().copied().cycle();
        let server_cores = (0..servers).map(|_| free.by_ref().take(lanes.into()).collect()).collect();
        let party_cores = cores[(servers * usize::from(lanes)).min(cores.len() - 1)..].to_vec();
        let router = (wiring != Wiring::Loopback).then(Namespace::new).transpose()?;
        if let Some(router) = &router {
            router.shell("ip route add local 198.19.0.0/16 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward")?;
        }
        let [x, y, z, ..] = daemon::secrets::random().0;
        Ok(Self { last_mile: LastMile::Udp, wiring, router, salt: [x, y, z], server_cores, party_cores })
    }

    /// How many servers it has.
    pub fn servers(&self) -> u8 {
        self.server_cores.len() as u8
    }

    /// The address of a server.
    pub fn server_ip(&self, number: u8) -> Ipv4Addr {
        match self.router {
            Some(_) => Ipv4Addr::new(198, 18, number, 2),
            None => Ipv4Addr::new(127, FIRST_BLOCK + self.salt[0] % 50, self.salt[1], 1 + number),
        }
    }

    /// The address of a stand-in for a relay, which runs among the parties.
    pub fn stand_in_ip(&self, number: u8) -> Ipv4Addr {
        if self.router.is_some() { Ipv4Addr::new(198, 19, 255, number) } else { self.server_ip(100 + number) }
    }

    /// A socket for many parties, and the address after which theirs begin. Call this [among them](Self::among_parties).
    pub fn party_socket(&self) -> Result<(lab::Socket, Ipv4Addr)> {
        Ok(match self.router {
            Some(_) => (lab::Socket::bind_on_every_device()?, Ipv4Addr::new(198, 19, 0, 0)),
            None => (lab::Socket::bind(0)?, Ipv4Addr::new(127, FIRST_BLOCK - 1, 0, 0)),
        })
    }

    /// How many threads the parties should run on. The router needs some of their cores too.
    pub fn party_threads(&self) -> usize {
        self.party_cores.len() - self.party_cores.len() / 6
    }

    /// Does `work` in the parties' namespace and on their cores. The threads that it starts stay there.
    pub fn among_parties<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        enter(self.router.as_ref(), &self.party_cores, work)
    }

    /// Makes the place for a server.
    pub fn host(&self, number: u8) -> Result<Host> {
        let cores = self.server_cores[usize::from(number)].clone();
        let Some(router) = &self.router else {
            return Ok(Host::on(cores));
        };
        let ([x, y, z], namespace) = (self.salt, Namespace::new()?);
        let [device, peer] = ["s", "r"].map(|end| format!("{end}{x:02x}{y:02x}{z:02x}{number:x}"));
        let (queues, path) = (format!("numtxqueues {0} numrxqueues {0}", cores.len()), namespace.path());
        // A veth's ring holds only 256 frames. With a qdisc the rest wait, as they would in a card's longer ring.
        let raise = |it: &str, end: u8| {
            format!(
                "ip address add 198.18.{number}.{end}/24 dev {it}; ip link set {it} txqueuelen 8192 up
                 tc qdisc add dev {it} root {}",
                if cores.len() > 1 { "mq" } else { "pfifo_fast" }
            )
        };
        // The router cuts runs into datagrams, so that a server pays for its own GRO.
        router.shell(&format!(
            "ip link add {peer} {queues} gso_max_segs 1 type veth peer name {device} {queues} netns {path}\n{}",
            raise(&peer, 1)
        ))?;
        namespace.shell(&format!("{}\nip route add default via 198.18.{number}.1", raise(&device, 2)))?;
        for thread in router.receive_on_threads(&peer, ROUTER_MODERATION)? {
            run_first(thread, &self.party_cores)?;
        }
        let receivers = namespace.receive_on_threads(&device, SERVER_MODERATION)?;
        receivers.iter().zip(&cores).try_for_each(|(&thread, &core)| run_first(thread, &[core]))?;
        let xdp_device = (self.wiring == Wiring::Xdp).then_some(device);
        Ok(Host { namespace: Some(namespace), xdp_device, cores, receivers })
    }
}

impl Host {
    /// A place on loopback, on any of these `cores`.
    pub fn on(cores: Vec<usize>) -> Self {
        Self { namespace: None, xdp_device: None, cores, receivers: Vec::new() }
    }

    /// Does `work` in the server's namespace and on its cores. The processes that it starts stay there.
    pub fn enter<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        enter(self.namespace.as_ref(), &self.cores, work)
    }
}

fn enter<T: Send>(
    namespace: Option<&Namespace>,
    cores: &[usize],
    work: impl FnOnce() -> Result<T> + Send,
) -> Result<T> {
    let confined = || {
        lab::confine(cores)?;
        work()
    };
    match namespace {
        Some(namespace) => namespace.enter(confined),
        None => on_a_new_thread(confined),
    }
}

/// Keeps a kernel `thread` on these `cores`, where it preempts other threads as an interrupt would.
fn run_first(thread: Pid, cores: &[usize]) -> Result<()> {
    lab::confine_thread(thread, cores).context("moving the kernel's threads needs root")?;
    // SAFETY: the kernel only reads the parameters.
    let result = unsafe {
        libc::sched_setscheduler(thread.as_raw(), libc::SCHED_FIFO, &libc::sched_param { sched_priority: 1 })
    };
    nix::errno::Errno::result(result).map(drop).context("raising the priority of the kernel's threads")
}
