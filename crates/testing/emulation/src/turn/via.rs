//! A party by TURN has several sockets, where other parties have one.

use std::net::{IpAddr, SocketAddr, SocketAddrV6};

/// One of a party's sockets, and the server at its far end.
///
/// Between the client and its handset the two travel as one address, with the socket as its zone (RFC 4007). So the
/// actor and the last mile need not know of sockets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Via {
    pub socket: u8,
    pub server: SocketAddr,
}

impl From<Via> for SocketAddr {
    fn from(Via { socket, server }: Via) -> Self {
        let ip = match server.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        SocketAddrV6::new(ip, server.port(), 0, socket.into()).into()
    }
}

impl From<SocketAddr> for Via {
    fn from(address: SocketAddr) -> Self {
        let socket = if let SocketAddr::V6(address) = address { address.scope_id() as u8 } else { 0 };
        Self { socket, server: (address.ip().to_canonical(), address.port()).into() }
    }
}
