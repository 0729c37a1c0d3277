//! Answers each peer from the address to which it sends (`IP_PKTINFO` and `IPV6_PKTINFO`).
//!
//! From a wildcard socket the kernel sends from the address that it prefers. A NAT or an ICE agent drops such an answer
//! if it has asked another one.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

/// At least so many peers are remembered, and at most twice as many. One that is forgotten is known again by its next datagram.
const REMEMBERED: usize = 1 << 16;

/// The address that each peer has last sent to.
#[derive(Debug, Default)]
pub(super) struct Sources {
    /// The newer comes first.
    generations: [HashMap<SocketAddr, IpAddr>; 2],
    /// A datagram to one of these changes nothing.
    pub untracked: Vec<IpAddr>,
}

impl Sources {
    pub fn note(&mut self, peer: SocketAddr, asked: IpAddr) {
        if self.untracked.contains(&asked) {
            return;
        } else if self.generations[0].len() == REMEMBERED {
            self.generations.swap(0, 1);
            self.generations[0].clear();
        }
        self.generations[0].insert(peer, asked);
    }

    pub fn get(&self, peer: SocketAddr) -> Option<IpAddr> {
        self.generations.iter().find_map(|generation| generation.get(&peer).copied())
    }

    /// Forgets a peer, since its address may have been taken from this host.
    pub fn forget(&mut self, peer: SocketAddr) {
        self.generations.iter_mut().for_each(|generation| _ = generation.remove(&peer));
    }
}

/// The address that a datagram was sent to, if this `control` message gives it.
///
/// # Safety
/// The kernel must have written the message.
pub(super) unsafe fn read(control: *const libc::cmsghdr) -> Option<IpAddr> {
    // SAFETY: the type of a control message says what it holds.
    unsafe {
        match ((*control).cmsg_level, (*control).cmsg_type) {
            (libc::IPPROTO_IP, libc::IP_PKTINFO) => {
                let info = libc::CMSG_DATA(control).cast::<libc::in_pktinfo>().read_unaligned();
                Some(Ipv4Addr::from_bits(u32::from_be(info.ipi_spec_dst.s_addr)).into())
            }
            (libc::IPPROTO_IPV6, libc::IPV6_PKTINFO) => {
                let info = libc::CMSG_DATA(control).cast::<libc::in6_pktinfo>().read_unaligned();
                Some(Ipv6Addr::from(info.ipi6_addr.s6_addr).to_canonical())
            }
            _ => None,
        }
    }
}

/// Adds the control message that sets a datagram's `source`.
pub(super) fn write(controls: &mut super::Controls, source: IpAddr) {
    match source {
        IpAddr::V4(ip) => {
            let ip = libc::in_addr { s_addr: ip.to_bits().to_be() };
            let info = libc::in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: ip, ipi_addr: ip };
            controls.push(libc::IPPROTO_IP, libc::IP_PKTINFO, info);
        }
        IpAddr::V6(ip) => {
            let info =
                libc::in6_pktinfo { ipi6_addr: libc::in6_addr { s6_addr: ip.octets() }, ipi6_ifindex: 0 };
            controls.push(libc::IPPROTO_IPV6, libc::IPV6_PKTINFO, info);
        }
    }
}
