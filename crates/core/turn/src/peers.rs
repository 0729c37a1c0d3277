//! Which addresses a client may reach, and which of them are the fleet's own.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::RangeInclusive;

use ipnet::{IpNet, Ipv4Net, Ipv6Net};
use rustc_hash::{FxHashMap, FxHashSet};
use wire::{Shared, Site, SiteId};

use crate::ports::Grant;
use crate::{Settings, Terms};

/// What is not on the public Internet, by IANA's registry of special-purpose addresses, and the address at
/// which Azure's virtual machines reach their host.
const NOT_PUBLIC_V4: [Ipv4Net; 11] = [
    v4(0, 0, 8),
    v4(10, 0, 8),
    v4(100, 64, 10),
    v4(127, 0, 8),
    Ipv4Net::new_assert(Ipv4Addr::new(168, 63, 129, 16), 32),
    v4(169, 254, 16),
    v4(172, 16, 12),
    v4(192, 0, 24),
    v4(192, 168, 16),
    v4(198, 18, 15),
    v4(224, 0, 3),
];

/// Public IPv6 is one block. That leaves out loopback, link-local, unique-local, multicast and NAT64.
const PUBLIC_V6: Ipv6Net = v6(0x2000, 3);

/// Teredo and 6to4, which can wrap a private IPv4 address. RFC 8656, section 21.4, rules them out.
const TUNNELS_V6: [Ipv6Net; 2] = [v6(0x2001, 32), v6(0x2002, 16)];

const fn v4(first: u8, second: u8, prefix: u8) -> Ipv4Net {
    Ipv4Net::new_assert(Ipv4Addr::new(first, second, 0, 0), prefix)
}

const fn v6(first: u16, prefix: u8) -> Ipv6Net {
    Ipv6Net::new_assert(Ipv6Addr::new(first, 0, 0, 0, 0, 0, 0, 0), prefix)
}

/// How a peer is reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// It is a relayed address of a relay at this site.
    Overlay(SiteId),
    /// It is a lane of a relay, where a party of ICE has its edge. It is reached directly, but only with [WebRTC](is_webrtc).
    Edge,
    /// Straight from the relayed port.
    Direct,
    Forbidden,
}

pub struct Peers {
    /// The IP address of this server's allocations.
    pub own: IpAddr,
    /// That is a floating address, and not the relay's own.
    is_floating: bool,
    /// The sites from which the next two were made.
    sites: Shared<BTreeMap<SiteId, Site>>,
    fleet: FxHashMap<IpAddr, SiteId>,
    /// Each second address of a relay with its first, and each first with its second.
    twins: FxHashMap<IpAddr, IpAddr>,
    /// Each relay's first lane at each of its public addresses, and how many it has.
    lanes: BTreeMap<SocketAddr, u8>,
    /// The relays' private addresses, which have no relayed ports.
    others: FxHashSet<IpAddr>,
    ports: RangeInclusive<u16>,
    allowed: Vec<IpNet>,
    denied: Vec<IpNet>,
}

impl Peers {
    pub fn new(settings: &Settings) -> Self {
        let (sites, fleet, twins, lanes, others, allowed, denied) = Default::default();
        let mut this = Self {
            own: Ipv4Addr::UNSPECIFIED.into(),
            is_floating: false,
            sites,
            fleet,
            twins,
            lanes,
            others,
            ports: 0..=0,
            allowed,
            denied,
        };
        this.follow(settings);
        this
    }

    /// It runs on a worker's thread, so a change that leaves the relays as they are does not walk them.
    pub fn follow(&mut self, Settings { relay, directory, rules, .. }: &Settings) {
        if !self.is_floating {
            self.own = directory.member(*relay).expect("the relay is in the directory").address.ip();
        }
        self.ports = rules.ports.0..=rules.ports.1;
        (self.allowed, self.denied) = (rules.allow_peers.clone(), rules.deny_peers.clone());
        if std::mem::replace(&mut self.sites, directory.sites.clone()) == self.sites {
            return;
        }
        self.fleet.clear();
        self.twins.clear();
        self.lanes.clear();
        self.others.clear();
        for (&id, site) in &self.sites {
            for member in site.relays.values() {
                let floating = member.floating.iter().map(|it| (it.address, it.ipv6));
                for (first, second) in floating.chain([(member.address.ip(), member.ipv6)]) {
                    let second = second.map(IpAddr::V6);
                    for ip in second.into_iter().chain([first]) {
                        self.fleet.insert(ip, id);
                        self.lanes.insert((ip, member.address.port()).into(), member.lanes);
                    }
                    self.twins
                        .extend(second.into_iter().flat_map(|second| [(first, second), (second, first)]));
                }
                self.others.extend(member.private);
            }
        }
    }

    /// Puts this server's allocations at a floating `address`.
    pub fn float_at(&mut self, address: IpAddr) {
        (self.own, self.is_floating) = (address, true);
    }

    pub fn way_to(&self, peer: SocketAddr) -> Way {
        match self.fleet.get(&peer.ip()) {
            Some(&site) if self.ports.contains(&peer.port()) => Way::Overlay(site),
            // The relays' other ports would take a client's packets for another relay's, or loop them.
            Some(_) if !self.is_allowed(peer.ip()) => {
                match self.is_lane(peer) && !self.is_denied(peer.ip()) {
                    true => Way::Edge,
                    false => Way::Forbidden,
                }
            }
            None if self.others.contains(&peer.ip()) && !self.is_allowed(peer.ip()) => Way::Forbidden,
            _ if self.is_open(peer.ip()) => Way::Direct,
            _ => Way::Forbidden,
        }
    }

    /// Whether a permission is allowed. It is for an IP address, so a client need not give a real port.
    pub fn may_permit(&self, peer: SocketAddr, terms: Terms) -> bool {
        let is_in_reach =
            !terms.is_fleet_only || self.fleet.contains_key(&peer.ip()) || self.is_allowed(peer.ip());
        is_in_reach && (self.is_open(peer.ip()) || self.way_to(peer) != Way::Forbidden)
    }

    /// The relayed address of a `grant`.
    pub fn relayed(&self, grant: Grant) -> SocketAddr {
        self.as_seen_from(grant, (self.own, grant.port).into())
    }

    pub fn has_second(&self) -> bool {
        self.twins.contains_key(&self.own)
    }

    /// A relayed address of the fleet as the overlay knows it: at its relay's first address.
    pub fn canonical(&self, peer: SocketAddr) -> SocketAddr {
        self.in_family(true, peer)
    }

    /// The address at which the holder of `grant` knows such a `peer`.
    pub fn as_seen_from(&self, grant: Grant, peer: SocketAddr) -> SocketAddr {
        self.in_family(self.own.is_ipv4() && !grant.is_second, peer)
    }

    /// Only a relay whose first address is IPv4 has a second.
    fn in_family(&self, is_ipv4: bool, peer: SocketAddr) -> SocketAddr {
        let twin = (peer.is_ipv4() != is_ipv4).then(|| self.twins.get(&peer.ip())).flatten();
        twin.map_or(peer, |&ip| (ip, peer.port()).into())
    }

    fn is_lane(&self, peer: SocketAddr) -> bool {
        let first = self.lanes.range(..=peer).next_back().filter(|(first, _)| first.ip() == peer.ip());
        first.is_some_and(|(first, &count)| peer.port() - first.port() < count.into())
    }

    fn is_open(&self, ip: IpAddr) -> bool {
        let is_mapped = ip.to_canonical() != ip;
        !is_mapped && !self.is_denied(ip) && (is_public(ip) || self.is_allowed(ip))
    }

    fn is_denied(&self, ip: IpAddr) -> bool {
        self.denied.iter().any(|network| network.contains(&ip))
    }

    fn is_allowed(&self, ip: IpAddr) -> bool {
        self.allowed.iter().any(|network| network.contains(&ip))
    }
}

/// Whether `packet` is STUN, a record of DTLS, or RTP. A lane takes none of those for the start of a trunk's handshake, of
/// which it rations this relay's address.
pub fn is_webrtc(packet: &[u8]) -> bool {
    rtp::is_stun(packet) || matches!(packet, [20..=23 | 32..=63 | 128..=191, ..])
}

/// Whether `ip` is outside the private, local and other special networks.
pub fn is_public(ip: IpAddr) -> bool {
    match ip {
        IpAddr::V4(ip) => !NOT_PUBLIC_V4.iter().any(|network| network.contains(&ip)),
        IpAddr::V6(ip) => PUBLIC_V6.contains(&ip) && !TUNNELS_V6.iter().any(|network| network.contains(&ip)),
    }
}
