//! Public TCP listeners, with limits against floods.
//!
//! - `acceptor` accepts connections, does their TLS handshakes, and tells their protocols apart
//! - `arrival` dates what is read from a connection
//! - `inlet` queues that for a lane
//! - `proxy_protocol` reads the client's address from a proxy
//! - `rate_limit` bounds how often one address may connect
//! - `rewound` puts back the bytes that showed a protocol
//! - `socket` bounds what the kernel holds unsent
//! - `tasks` bounds how many connections are held for unauthenticated clients
//! - `threads` serve the connections with media, and count their time
//! - `unacknowledged` detects that a connection has stalled

mod acceptor;
mod arrival;
mod inlet;
mod proxy_protocol;
mod rate_limit;
mod rewound;
mod socket;
mod tasks;
mod threads;
mod unacknowledged;

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use socket2::{Domain, Type};
use tokio::net::{TcpListener, TcpStream};

pub(crate) use self::acceptor::{Accepted, Acceptor, Protocol, Service, Stream, Tls, listen};
pub(crate) use self::arrival::Arrival;
pub(crate) use self::inlet::{Inlet, Lag};
pub(crate) use self::socket::Expiry;
pub(crate) use self::tasks::BoundedTasks;
#[cfg(test)]
pub(crate) use self::threads::fall_behind;
pub(crate) use self::threads::{Frame, Threads, count};
use crate::Problem;
pub use config::{Certificate, TcpConfig, self_signed};

/// The pause after a failed accept, which means that descriptors have run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Length of the kernel's accept queue. All clients of a failed relay may connect at once.
const BACKLOG: i32 = 1_024;

/// Listens at `address`, which the configuration gives under `key`. `[::]` serves IPv4 as well.
pub(crate) fn bind(key: &str, address: SocketAddr) -> Result<std::net::TcpListener, Problem> {
    let open = || {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_reuse_address(true)?;
        socket.bind(&address.into())?;
        socket.listen(BACKLOG).map(|()| socket.into())
    };
    open().map_err(|error| Problem::listening(key, address, &error))
}

/// The next connection, and where it comes from.
pub(crate) async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    // Tasks that were aborted must run once to close their sockets, however fast connections come.
    tokio::task::yield_now().await;
    loop {
        match listener.accept().await {
            Ok((stream, from)) => return (stream, SocketAddr::new(from.ip().to_canonical(), from.port())),
            Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
        }
    }
}

/// The unit of per-client limits: an IPv4 address, or an IPv6 /64, since one host can use every address in its /64.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Source(IpAddr);

impl From<IpAddr> for Source {
    fn from(ip: IpAddr) -> Self {
        Self(match ip {
            IpAddr::V4(_) => ip,
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        })
    }
}
