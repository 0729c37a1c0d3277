//! The frames that say where an address is: ARP (RFC 826, RFC 5227) and neighbour discovery (RFC 4861).

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use crate::frame::{ETHERNET, IPV6, fold, sum};
use crate::host::device::Mac;

/// ARP's Ethernet type, the start of its packets for IPv4 over Ethernet, and its two operations.
pub const ARP: u16 = 0x0806;
const ARP_START: [u8; 7] = [0, 1, 8, 0, 6, 4, 0];
const REQUEST: u8 = 1;
const REPLY: u8 = 2;

/// The protocol number of ICMPv6, two of its types, and an advertisement's flags.
pub const ICMPV6: u8 = 58;
pub const SOLICITATION: u8 = 135;
pub const ADVERTISEMENT: u8 = 136;
const SOLICITED: u8 = 0x40;
const OVERRIDE: u8 = 0x20;

/// A packet with this hop limit has passed no router.
const ON_LINK: u8 = 255;

/// Marks an [`inquiry`], which no relay answers: as ARP's target MAC address, and as a solicitation's nonce (RFC 3971).
const MARK: [u8; 6] = *b"meshln";

const BROADCAST: Mac = [0xff; 6];
const ALL_NODES: (Mac, Ipv6Addr) = ([0x33, 0x33, 0, 0, 0, 1], Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 1));

/// An ARP request or a neighbour solicitation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Question {
    /// The address that is sought.
    pub target: IpAddr,
    asker: (Mac, IpAddr),
}

impl Question {
    /// The question in a frame. Another host's announcement is none, nor is a relay's [`inquiry`].
    pub(super) fn parse(frame: &[u8]) -> Option<Self> {
        let (ethertype, packet) = (u16::from_be_bytes(field(frame, 12)?), &frame[ETHERNET..]);
        let question = if ethertype == ARP && field(packet, 0)? == ARP_START && *packet.get(7)? == REQUEST {
            let asker = (field(packet, 8)?, field::<4>(packet, 14)?.into());
            Self { target: field::<4>(packet, 24)?.into(), asker }
        } else if ethertype == IPV6.ethertype
            && field(packet, 6)? == [ICMPV6, ON_LINK]
            && field(packet, 40)? == [SOLICITATION, 0]
        {
            let asker = (field(frame, 6)?, field::<16>(packet, 8)?.into());
            Self { target: field::<16>(packet, 48)?.into(), asker }
        } else {
            return None;
        };
        let is_marked = field(packet, if ethertype == ARP { 18 } else { 66 }) == Some(MARK);
        (question.target != question.asker.1 && !is_marked).then_some(question)
    }

    /// The frame that says that the target is at this `mac`.
    pub(super) fn answer(&self, mac: Mac) -> Vec<u8> {
        match (self.target, self.asker) {
            (IpAddr::V4(ip), (its_mac, IpAddr::V4(asker))) => arp(REPLY, (mac, ip), (its_mac, asker)),
            (IpAddr::V6(ip), (its_mac, IpAddr::V6(asker))) if !asker.is_unspecified() => {
                advertisement(SOLICITED | OVERRIDE, (mac, ip), (its_mac, asker))
            }
            _ => announcement(mac, self.target),
        }
    }
}

/// A gratuitous ARP request, or an unsolicited neighbour advertisement.
pub fn announcement(mac: Mac, address: IpAddr) -> Vec<u8> {
    match address {
        IpAddr::V4(ip) => arp(REQUEST, (mac, ip), (BROADCAST, ip)),
        IpAddr::V6(ip) => advertisement(OVERRIDE, (mac, ip), ALL_NODES),
    }
}

/// An ordinary ARP request for a `router`, from a floating `address`. A router that ignores gratuitous ARP still learns from it who asks.
pub fn greeting((mac, address): (Mac, IpAddr), router: (Mac, IpAddr)) -> Option<Vec<u8>> {
    let (IpAddr::V4(address), IpAddr::V4(ip)) = (address, router.1) else { return None };
    Some(arp(REQUEST, (mac, address), (router.0, ip)))
}

/// The multicast group to which solicitations for `ip` are sent (RFC 4291, section 2.7.1).
pub fn solicited_node(ip: Ipv6Addr) -> Ipv6Addr {
    Ipv6Addr::new(0xff02, 0, 0, 0, 0, 1, 0xff00, 0) | Ipv6Addr::from_bits(ip.to_bits() & 0xff_ffff)
}

/// Asks whether a machine other than a relay has an `address`. This host has this `mac`, and its `own` address in that family.
pub fn inquiry(mac: Mac, own: IpAddr, address: IpAddr) -> Vec<u8> {
    /// The options "source link-layer address" and "nonce", each with its length in units of 8 bytes.
    const SOURCES_MAC: [u8; 2] = [1, 1];
    const NONCE: [u8; 2] = [14, 1];
    match (own, address) {
        (IpAddr::V6(own), IpAddr::V6(ip)) => {
            let message =
                [&[SOLICITATION, 0, 0, 0, 0, 0, 0, 0][..], &ip.octets(), &NONCE, &MARK, &SOURCES_MAC, &mac];
            let [.., a, b, c] = ip.octets();
            icmpv6(message.concat(), (mac, own), ([0x33, 0x33, 0xff, a, b, c], solicited_node(ip)))
        }
        (_, IpAddr::V4(ip)) => {
            let mut frame = arp(REQUEST, (mac, Ipv4Addr::UNSPECIFIED), (BROADCAST, ip));
            frame[ETHERNET + 18..][..MARK.len()].copy_from_slice(&MARK);
            frame
        }
        _ => unreachable!("its own address is of the same family"),
    }
}

/// The address and the machine, if a `frame` may be the answer to an [`inquiry`].
pub fn owner(frame: &[u8]) -> Option<(IpAddr, Mac)> {
    let (ethertype, packet) = (u16::from_be_bytes(field(frame, 12)?), &frame[ETHERNET..]);
    if ethertype == ARP
        && field(packet, 0)? == ARP_START
        && *packet.get(7)? == REPLY
        && field(packet, 24)? == [0; 4]
    {
        Some((field::<4>(packet, 14)?.into(), field(packet, 8)?))
    } else if ethertype == IPV6.ethertype
        && field(packet, 6)? == [ICMPV6, ON_LINK]
        && field(packet, 40)? == [ADVERTISEMENT, 0]
        && packet.get(44)? & SOLICITED != 0
    {
        Some((field::<16>(packet, 48)?.into(), field(frame, 6)?))
    } else {
        None
    }
}

fn field<const N: usize>(bytes: &[u8], at: usize) -> Option<[u8; N]> {
    bytes.get(at..)?.first_chunk().copied()
}

fn arp(operation: u8, (mac, ip): (Mac, Ipv4Addr), (to_mac, to): (Mac, Ipv4Addr)) -> Vec<u8> {
    let target = if operation == REQUEST { [0; 6] } else { to_mac };
    let header = [&to_mac[..], &mac, &ARP.to_be_bytes(), &ARP_START, &[operation]].concat();
    [&header[..], &mac, &ip.octets(), &target, &to.octets()].concat()
}

fn advertisement(flags: u8, (mac, ip): (Mac, Ipv6Addr), to: (Mac, Ipv6Addr)) -> Vec<u8> {
    /// The option "target link-layer address", with its length in units of 8 bytes.
    const TARGETS_MAC: [u8; 2] = [2, 1];
    icmpv6(
        [&[ADVERTISEMENT, 0, 0, 0, flags, 0, 0, 0][..], &ip.octets(), &TARGETS_MAC, &mac].concat(),
        (mac, ip),
        to,
    )
}

fn icmpv6(mut message: Vec<u8>, (mac, ip): (Mac, Ipv6Addr), (to_mac, to): (Mac, Ipv6Addr)) -> Vec<u8> {
    let (ends, length) = ([ip.octets(), to.octets()].concat(), message.len() as u8);
    let checksum = !fold(sum(&ends) + sum(&[0, length, 0, ICMPV6]) + sum(&message));
    message[2..4].copy_from_slice(&checksum.to_ne_bytes());
    let header = [0x60, 0, 0, 0, 0, length, ICMPV6, ON_LINK];
    [&to_mac[..], &mac, &IPV6.ethertype.to_be_bytes(), &header, &ends, &message].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_question_is_read_whole_or_not_at_all_and_nothing_that_we_send_is_one() {
        let (asker, mac) = ([2; 6], [4; 6]);
        let request = arp(REQUEST, (asker, [192, 0, 2, 1].into()), (BROADCAST, [192, 0, 2, 9].into()));
        let (from, target) = ("2001:db8::1".parse().unwrap(), "2001:db8::9".parse::<Ipv6Addr>().unwrap());
        let mut solicitation = advertisement(0, (asker, from), ALL_NODES);
        solicitation[IPV6.udp] = SOLICITATION;
        solicitation.splice(IPV6.udp + 8.., target.octets());
        for (mut frame, sought) in [(request, IpAddr::from([192, 0, 2, 9])), (solicitation, target.into())] {
            let question = Question::parse(&frame).unwrap();
            assert_eq!((question.target, question.asker.0), (sought, asker));
            assert!((0..frame.len()).all(|length| Question::parse(&frame[..length]).is_none()));
            assert_eq!(question.answer(mac)[..12], [asker, mac].concat());
            assert_eq!(
                [question.answer(mac), announcement(mac, sought)].map(|it| Question::parse(&it)),
                [None; 2]
            );
            assert_eq!(
                (Question::parse(&inquiry(mac, question.asker.1, sought)), owner(&announcement(mac, sought))),
                (None, None)
            );
            assert!((0..frame.len()).all(|length| owner(&question.answer(mac)[..length]).is_none()));
            for bit in 0..frame.len() * 8 {
                frame[bit / 8] ^= 1 << (bit % 8);
                assert!(Question::parse(&frame).is_none_or(|it| it.answer(mac)[6..12] == mac));
                frame[bit / 8] ^= 1 << (bit % 8);
            }
        }
    }
}
