//! TCP listeners that anyone may reach.
//!
//! - `acceptor` accepts connections and does their TLS handshakes, away from the threads that carry media
//! - `rate_limit` bounds how often one address may connect
//! - `tasks` bounds how many connections are held for clients that have proved nothing

mod acceptor;
mod rate_limit;
mod tasks;

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};

pub(crate) use self::acceptor::{Accepted, Acceptor, Tls};
pub(crate) use self::tasks::BoundedTasks;
use crate::Problem;

/// The pause after a failed accept, which means that descriptors have run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Listens at `address`, which the configuration gives under `key`.
pub(crate) fn bind(key: &str, address: SocketAddr) -> Result<std::net::TcpListener, Problem> {
    let listener = std::net::TcpListener::bind(address);
    let listener = listener.and_then(|listener| listener.set_nonblocking(true).map(|()| listener));
    listener.map_err(|error| Problem::listening(key, address, &error))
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

/// What limits count as one client: an IPv4 address, or an IPv6 /64, since a host can use all of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Source(IpAddr);

impl From<IpAddr> for Source {
    fn from(ip: IpAddr) -> Self {
        Self(match ip {
            IpAddr::V4(_) => ip,
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        })
    }
}
