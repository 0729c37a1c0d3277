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
const ADVERTISEMENT: u8 = 136;
const SOLICITED: u8 = 0x40;
const OVERRIDE: u8 = 0x20;

/// A packet with this hop limit has passed no router.
const ON_LINK: u8 = 255;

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
    /// The question in a frame. Another host's announcement is none.
    pub(super) fn parse(frame: &[u8]) -> Option<Self> {
        fn field<const N: usize>(bytes: &[u8], at: usize) -> Option<[u8; N]> {
            bytes.get(at..)?.first_chunk().copied()
        }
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
        (question.target != question.asker.1).then_some(question)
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

/// The multicast group to which solicitations for `ip` are sent (RFC 4291, section 2.7.1).
pub fn solicited_node(ip: Ipv6Addr) -> Ipv6Addr {
    Ipv6Addr::new(0xff02, 0, 0, 0, 0, 1, 0xff00, 0) | Ipv6Addr::from_bits(ip.to_bits() & 0xff_ffff)
}

fn arp(operation: u8, (mac, ip): (Mac, Ipv4Addr), (to_mac, to): (Mac, Ipv4Addr)) -> Vec<u8> {
    let target = if operation == REQUEST { [0; 6] } else { to_mac };
    let header = [&to_mac[..], &mac, &ARP.to_be_bytes(), &ARP_START, &[operation]].concat();
    [&header[..], &mac, &ip.octets(), &target, &to.octets()].concat()
}

fn advertisement(flags: u8, (mac, ip): (Mac, Ipv6Addr), (to_mac, to): (Mac, Ipv6Addr)) -> Vec<u8> {
    /// The type of the option "target link-layer address", and its length in units of 8 bytes.
    const TARGETS_MAC: [u8; 2] = [2, 1];
    let mut message =
        [&[ADVERTISEMENT, 0, 0, 0, flags, 0, 0, 0][..], &ip.octets(), &TARGETS_MAC, &mac].concat();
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
            for bit in 0..frame.len() * 8 {
                frame[bit / 8] ^= 1 << (bit % 8);
                assert!(Question::parse(&frame).is_none_or(|it| it.answer(mac)[6..12] == mac));
                frame[bit / 8] ^= 1 << (bit % 8);
            }
        }
    }
}
