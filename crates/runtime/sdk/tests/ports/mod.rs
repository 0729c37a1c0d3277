//! Ports for programs that a test starts, which must be told where to listen.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

/// A port that stays free on loopback, for UDP and TCP, until the test's program binds it.
///
/// It is below the range from which the kernel serves port 0. An abstract socket, which lasts as long as this process,
/// keeps other tests off it.
pub fn reserve() -> u16 {
    let claim = |port: u16| {
        let lock =
            UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!("meshline-port-{port}"))?)?;
        UdpSocket::bind((Ipv4Addr::LOCALHOST, port))?;
        TcpListener::bind((Ipv4Addr::LOCALHOST, port))?;
        std::mem::forget(lock);
        std::io::Result::Ok(())
    };
    (17_000..19_000).find(|&port| claim(port).is_ok()).expect("a free port")
}
