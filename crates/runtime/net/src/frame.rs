//! The Ethernet, IP and UDP headers around a datagram, and their checksums (RFC 1071).

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::ops::Range;
use std::time::Duration;

use crate::host::routes::NextHop;

/// The length of an Ethernet header, and the place of its type.
pub const ETHERNET: usize = 14;
pub const ETHERTYPE: usize = 12;

/// UDP's protocol number, and the length of its header.
pub const UDP: u8 = 17;
const UDP_HEADER: usize = 8;

/// Longer frames go through the socket.
pub const LONGEST_FRAME: usize = ETHERNET + 1_500;

/// Linux's default.
const HOP_LIMIT: u8 = 64;

/// A version of IP, with the places of its fields in a frame.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Version {
    pub ethertype: u16,
    pub protocol: usize,
    source: usize,
    pub destination: usize,
    pub udp: usize,
}

pub const IPV4: Version = Version { ethertype: 0x0800, protocol: 23, source: 26, destination: 30, udp: 34 };
pub const IPV6: Version = Version { ethertype: 0x86dd, protocol: 20, source: 22, destination: 38, udp: 54 };

impl Version {
    pub fn of(ip: IpAddr) -> Self {
        if ip.is_ipv4() { IPV4 } else { IPV6 }
    }

    /// The length of all three headers.
    pub const fn headers(self) -> usize {
        self.udp + UDP_HEADER
    }

    /// The sum of UDP's pseudo-header, for a datagram of this `length` with its header.
    fn pseudo_header(self, frame: &[u8], length: usize) -> u64 {
        sum(&frame[self.source..self.udp])
            + u64::from(u16::from(UDP).to_be())
            + u64::from((length as u16).to_be())
    }
}

/// When the XDP program saw a frame, counted from boot.
pub fn stamp(frame: &[u8]) -> Duration {
    let [low, high] = [0, 4].map(|at| u64::from(u32::from_ne_bytes(field(frame, at))));
    Duration::from_nanos(high << 32 | low)
}

/// Whether a frame has UDP straight after an IP header with no options.
pub fn is_udp(frame: &[u8]) -> bool {
    let has = |it: Version| {
        frame.len() > it.headers()
            && number(frame, ETHERTYPE) == it.ethertype.into()
            && frame[it.protocol] == UDP
    };
    has(IPV4) && frame[ETHERNET] == 0x45 || has(IPV6)
}

/// The sender and the place of the payload, of a frame that [`is_udp`]. `None` if the kernel
/// would have dropped it, or if it is empty.
pub fn parse(frame: &[u8], device: u32) -> Option<(SocketAddr, Range<usize>)> {
    if frame.len() > IPV4.headers() && number(frame, ETHERTYPE) == IPV4.ethertype.into() {
        let (ip, end) = (Ipv4Addr::from(field(frame, IPV4.source)), ETHERNET + number(frame, ETHERNET + 2));
        let is_martian = ip.is_loopback() || ip.is_unspecified() || ip.is_multicast() || ip.is_broadcast();
        let is_sound = !is_martian && fold(sum(&frame[ETHERNET..IPV4.udp])) == u16::MAX;
        let (port, payload) = parse_udp(frame.get(..end).filter(|_| is_sound)?, IPV4)?;
        Some(((ip, port).into(), payload))
    } else if frame.len() > IPV6.headers() {
        let (ip, end) =
            (Ipv6Addr::from(field::<16>(frame, IPV6.source)), IPV6.udp + number(frame, ETHERNET + 4));
        let is_martian =
            ip.is_loopback() || ip.is_unspecified() || ip.is_multicast() || ip.to_ipv4_mapped().is_some();
        let (port, payload) = parse_udp(frame.get(..end).filter(|_| !is_martian)?, IPV6)?;
        Some((
            SocketAddrV6::new(ip, port, 0, if ip.is_unicast_link_local() { device } else { 0 }).into(),
            payload,
        ))
    } else {
        None
    }
}

#[inline(always)]
fn parse_udp(frame: &[u8], version: Version) -> Option<(u16, Range<usize>)> {
    let length = number(frame.get(..version.headers())?, version.udp + 4);
    let datagram = frame[version.udp..].get(..length).filter(|_| length > UDP_HEADER)?;
    let (given, pseudo_header) =
        (u16::from_ne_bytes(field(datagram, 6)), version.pseudo_header(frame, length));
    // A sender on the same host leaves all but the pseudo-header to a network card, which the frame never passes.
    let is_unchecked = given == fold(pseudo_header) || (given == 0 && version == IPV4);
    (is_unchecked || fold(pseudo_header + sum(datagram)) == u16::MAX)
        .then(|| (number(datagram, 0) as u16, version.headers()..version.udp + length))
}

/// Writes a frame, with "don't fragment" set, and returns its length.
pub fn write(frame: &mut [u8], hop: &NextHop, port: u16, to: SocketAddr, payload: &[u8]) -> usize {
    let length = (UDP_HEADER + payload.len()) as u16;
    put(frame, 0, hop.mac);
    put(frame, 6, hop.own_mac);
    match (hop.source, to.ip()) {
        (IpAddr::V4(source), IpAddr::V4(destination)) => {
            let [high, low] = (length + (IPV4.udp - ETHERNET) as u16).to_be_bytes();
            let words = [
                [0x45, 0, high, low],
                [0, 0, 0x40, 0],
                [HOP_LIMIT, UDP, 0, 0],
                source.octets(),
                destination.octets(),
            ];
            frame[ETHERNET..IPV4.udp].copy_from_slice(words.as_flattened());
            put(frame, ETHERNET + 10, (!fold(sum(words.as_flattened()))).to_ne_bytes());
            write_udp(frame, IPV4, [port, to.port(), length], payload)
        }
        (IpAddr::V6(source), IpAddr::V6(destination)) => {
            let [high, low] = length.to_be_bytes();
            put(frame, ETHERNET, [0x60, 0, 0, 0, high, low, UDP, HOP_LIMIT]);
            put(frame, IPV6.source, source.octets());
            put(frame, IPV6.destination, destination.octets());
            write_udp(frame, IPV6, [port, to.port(), length], payload)
        }
        _ => unreachable!("a next hop is of its destination's family"),
    }
}

#[inline(always)]
fn write_udp(frame: &mut [u8], version: Version, [from, to, length]: [u16; 3], payload: &[u8]) -> usize {
    let (header, end) = ([from, to, length, 0].map(u16::to_be_bytes), version.headers() + payload.len());
    put(frame, ETHERTYPE, version.ethertype.to_be_bytes());
    frame[version.udp..version.headers()].copy_from_slice(header.as_flattened());
    frame[version.headers()..end].copy_from_slice(payload);
    let checksum =
        !fold(sum(payload) + sum(header.as_flattened()) + version.pseudo_header(frame, length.into()));
    // Zero would mean that there is none.
    put(frame, version.udp + 6, if checksum == 0 { u16::MAX } else { checksum }.to_ne_bytes());
    end
}

fn field<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("the length was checked")
}

fn number(bytes: &[u8], at: usize) -> usize {
    u16::from_be_bytes(field(bytes, at)).into()
}

fn put<const N: usize>(bytes: &mut [u8], at: usize, field: [u8; N]) {
    bytes[at..at + N].copy_from_slice(&field);
}

/// Adds up `bytes` in words, in the host's byte order, which gives the same checksum as any other.
#[inline(always)]
pub fn sum(bytes: &[u8]) -> u64 {
    let (words, rest) = bytes.as_chunks();
    let last = u32::from_ne_bytes(std::array::from_fn(|at| rest.get(at).copied().unwrap_or(0)));
    words.iter().map(|&word| u64::from(u32::from_ne_bytes(word))).sum::<u64>() + u64::from(last)
}

/// The one's complement sum of 16 bits.
pub fn fold(sum: u64) -> u16 {
    let word = (sum.wrapping_add(sum.rotate_right(32)) >> 32) as u32;
    (word.wrapping_add(word.rotate_right(16)) >> 16) as u16
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(source: &str, payload: &[u8]) -> Vec<u8> {
        let (source, mut bytes): (IpAddr, _) = (source.parse().unwrap(), vec![0; LONGEST_FRAME]);
        let to = if source.is_ipv4() { "192.0.2.9:7400" } else { "[2001:db8::9]:7400" };
        let length = write(
            &mut bytes,
            &NextHop { mac: [2; 6], own_mac: [4; 6], source },
            5_000,
            to.parse().unwrap(),
            payload,
        );
        bytes.truncate(length);
        bytes
    }

    #[test]
    fn a_frame_is_read_whole_or_not_at_all() {
        for source in ["192.0.2.1", "2001:db8::1"] {
            let (mut bytes, from) =
                (frame(source, b"hello"), SocketAddr::new(source.parse().unwrap(), 5_000));
            let read = |bytes: &[u8]| parse(bytes, 1).map(|(from, payload)| (from, bytes[payload].to_vec()));
            let whole = Some((from, b"hello".to_vec()));
            assert_eq!(read(&[&bytes[..], b"padding"].concat()), whole);
            assert!((0..bytes.len()).all(|length| read(&bytes[..length]).is_none()));
            for bit in ETHERNET * 8..bytes.len() * 8 {
                bytes[bit / 8] ^= 1 << (bit % 8);
                assert!([&None, &whole].contains(&&read(&bytes)), "{source}, bit {bit}");
                bytes[bit / 8] ^= 1 << (bit % 8);
            }
        }
    }

    #[test]
    fn no_frame_can_claim_to_come_from_this_host_or_from_a_group() {
        for source in [
            "127.0.0.1",
            "0.0.0.0",
            "224.0.0.1",
            "255.255.255.255",
            "::1",
            "::",
            "ff02::1",
            "::ffff:127.0.0.1",
        ] {
            assert_eq!(parse(&frame(source, b"hello"), 1), None, "{source}");
        }
    }
}
