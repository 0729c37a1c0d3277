//! The classic BPF program that picks a segment's frames for the relay, from all that reach the device.

use std::net::IpAddr;

use libc::{BPF_ABS, BPF_B, BPF_H, BPF_JA, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
use socket2::SockFilter;

use super::discovery::{ADVERTISEMENT, ARP, ICMPV6, SOLICITATION};
use crate::frame::{ETHERTYPE, IPV4, IPV6, UDP, Version};

const DROP: SockFilter = SockFilter::new(BPF_RET as _, 0, 0, 0);
const ACCEPT: SockFilter = SockFilter::new(BPF_RET as _, 0, 0, u32::MAX);

pub fn nothing() -> [SockFilter; 1] {
    [DROP]
}

/// Accepts ARP, neighbour discovery, and UDP for this `port` and the next from these `sources`.
pub fn for_port(port: u16, sources: &[IpAddr]) -> Vec<SockFilter> {
    let ancillary = |field| load(BPF_W, (libc::SKF_AD_OFF + field) as usize);
    let mut code = vec![ancillary(libc::SKF_AD_PKTTYPE)];
    // A switch floods a frame for a host that it has forgotten. That is no proof that an address is here.
    code.extend(if_equal(libc::PACKET_OTHERHOST.into(), vec![DROP]));
    code.push(ancillary(libc::SKF_AD_VLAN_TAG_PRESENT));
    code.extend(if_equal(1, vec![DROP]));
    code.push(load(BPF_H, ETHERTYPE));
    code.extend(if_equal(ARP.into(), vec![ACCEPT]));
    for version in [IPV4, IPV6] {
        let mut of_version = vec![load(BPF_B, version.protocol)];
        of_version.extend(if_equal(UDP.into(), udp(version, port, sources)));
        if version == IPV6 {
            let mut icmp = vec![load(BPF_B, IPV6.udp)];
            icmp.extend(
                [SOLICITATION, ADVERTISEMENT].into_iter().flat_map(|it| if_equal(it.into(), vec![ACCEPT])),
            );
            icmp.push(DROP);
            of_version.extend(if_equal(ICMPV6.into(), icmp));
        }
        of_version.push(DROP);
        code.extend(if_equal(version.ethertype.into(), of_version));
    }
    code.push(DROP);
    code
}

/// It compares only the last 32 bits of a source. The seal on each datagram decides who has sent it.
fn udp(version: Version, port: u16, sources: &[IpAddr]) -> Vec<SockFilter> {
    let mut from_sources = vec![load(BPF_W, version.destination - 4)];
    for source in sources.iter().filter(|&&it| Version::of(it) == version) {
        let bits = match source {
            IpAddr::V4(ip) => ip.to_bits(),
            IpAddr::V6(ip) => ip.to_bits() as u32,
        };
        from_sources.extend(if_equal(bits, vec![ACCEPT]));
    }
    let is_one_of_them = [
        load(BPF_H, version.udp + 2),
        SockFilter::new((BPF_JMP | BPF_JEQ) as _, 2, 0, port.into()),
        SockFilter::new((BPF_JMP | BPF_JEQ) as _, 1, 0, u32::from(port) + 1),
        DROP,
    ];
    is_one_of_them.into_iter().chain(from_sources).chain([DROP]).collect()
}

fn load(width: u32, offset: usize) -> SockFilter {
    SockFilter::new((BPF_LD | width | BPF_ABS) as _, 0, 0, offset as u32)
}

/// Runs `then` if the accumulator has this `value`.
fn if_equal(value: u32, then: Vec<SockFilter>) -> impl Iterator<Item = SockFilter> {
    let test = SockFilter::new((BPF_JMP | BPF_JEQ) as _, 1, 0, value);
    [test, SockFilter::new((BPF_JMP | BPF_JA) as _, 0, 0, then.len() as u32)].into_iter().chain(then)
}
