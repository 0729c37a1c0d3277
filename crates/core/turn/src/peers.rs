//! Which addresses a client may reach, and which of them are the fleet's own.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::RangeInclusive;

use ipnet::{IpNet, Ipv4Net, Ipv6Net};
use rustc_hash::{FxHashMap, FxHashSet};
use wire::{Shared, Site, SiteId};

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
    /// Straight from the relayed port.
    Direct,
    Forbidden,
}

pub struct Peers {
    /// The IP address of this server's allocations.
    pub own: IpAddr,
    /// The sites from which the next two were made.
    sites: Shared<BTreeMap<SiteId, Site>>,
    fleet: FxHashMap<IpAddr, SiteId>,
    /// The relays' private and IPv6 addresses, which have no relayed ports.
    others: FxHashSet<IpAddr>,
    ports: RangeInclusive<u16>,
    allowed: Vec<IpNet>,
    denied: Vec<IpNet>,
}

impl Peers {
    pub fn new(settings: &Settings) -> Self {
        let (sites, fleet, others, allowed, denied) = Default::default();
        let mut this =
            Self { own: Ipv4Addr::UNSPECIFIED.into(), sites, fleet, others, ports: 0..=0, allowed, denied };
        this.follow(settings);
        this
    }

    /// It runs on a worker's thread, so a change that leaves the relays as they are does not walk them.
    pub fn follow(&mut self, Settings { relay, directory, rules, .. }: &Settings) {
        self.own = directory.member(*relay).expect("the relay is in the directory").address.ip();
        self.ports = rules.ports.0..=rules.ports.1;
        (self.allowed, self.denied) = (rules.allow_peers.clone(), rules.deny_peers.clone());
        if std::mem::replace(&mut self.sites, directory.sites.clone()) == self.sites {
            return;
        }
        self.fleet.clear();
        self.others.clear();
        for (&id, site) in &self.sites {
            for member in site.relays.values() {
                self.fleet.insert(member.address.ip(), id);
                self.others.extend(member.private.into_iter().chain(member.ipv6.map(IpAddr::V6)));
            }
        }
    }

    pub fn way_to(&self, peer: SocketAddr) -> Way {
        match self.fleet.get(&peer.ip()) {
            Some(&site) if self.ports.contains(&peer.port()) => Way::Overlay(site),
            // The relays' other ports would take a client's packets for another relay's, or loop them.
            Some(_) if !self.is_allowed(peer.ip()) => Way::Forbidden,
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

    fn is_open(&self, ip: IpAddr) -> bool {
        let is_mapped = ip.to_canonical() != ip;
        let is_denied = self.denied.iter().any(|network| network.contains(&ip));
        !is_mapped && !is_denied && (is_public(ip) || self.is_allowed(ip))
    }

    fn is_allowed(&self, ip: IpAddr) -> bool {
        self.allowed.iter().any(|network| network.contains(&ip))
    }
}

fn is_public(ip: IpAddr) -> bool {
    match ip {
        IpAddr::V4(ip) => !NOT_PUBLIC_V4.iter().any(|network| network.contains(&ip)),
        IpAddr::V6(ip) => PUBLIC_V6.contains(&ip) && !TUNNELS_V6.iter().any(|network| network.contains(&ip)),
    }
}
