//! Socket addresses as the kernel writes them, without the 128 bytes of `sockaddr_storage`.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};

use libc::{AF_INET, AF_INET6, in_addr, in6_addr, sockaddr_in, sockaddr_in6};

/// An IPv4 or IPv6 socket address. It always starts as all zeros, so either field may be read.
#[derive(Clone, Copy)]
#[repr(C)]
pub(crate) union RawAddress {
    v4: sockaddr_in,
    v6: sockaddr_in6,
}

// SAFETY: integers only.
unsafe impl super::Plain for RawAddress {}

impl RawAddress {
    // SAFETY: integers only.
    pub const EMPTY: Self = unsafe { std::mem::zeroed() };
    pub const LEN: libc::socklen_t = size_of::<Self>() as _;

    /// Stores `address`. IPv4 needs no mapping to IPv6, since Linux lets a dual-stack socket send to a plain IPv4
    /// address.
    pub fn set(&mut self, address: SocketAddr) {
        match address {
            SocketAddr::V4(address) => {
                self.v4 = sockaddr_in {
                    sin_family: AF_INET as _,
                    sin_port: address.port().to_be(),
                    sin_addr: in_addr { s_addr: address.ip().to_bits().to_be() },
                    sin_zero: [0; 8],
                }
            }
            SocketAddr::V6(address) => {
                self.v6 = sockaddr_in6 {
                    sin6_family: AF_INET6 as _,
                    sin6_port: address.port().to_be(),
                    sin6_flowinfo: 0,
                    sin6_addr: in6_addr { s6_addr: address.ip().octets() },
                    sin6_scope_id: address.scope_id(),
                }
            }
        }
    }

    /// The address, with IPv4-mapped ones turned into plain IPv4, so that a peer looks the same on either kind of
    /// socket.
    pub fn get(&self) -> SocketAddr {
        // SAFETY: every byte is initialised, and both fields are made of integers.
        let (v4, v6) = unsafe { (self.v4, self.v6) };
        let port = u16::from_be(v4.sin_port);
        if i32::from(v4.sin_family) == AF_INET {
            return (Ipv4Addr::from_bits(u32::from_be(v4.sin_addr.s_addr)), port).into();
        }
        let ip = Ipv6Addr::from(v6.sin6_addr.s6_addr);
        match ip.to_ipv4_mapped() {
            Some(ip) => (ip, port).into(),
            None => SocketAddrV6::new(ip, port, 0, v6.sin6_scope_id).into(),
        }
    }
}
