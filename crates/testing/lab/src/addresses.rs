//! The lab's address plan, within 127/8.
//!
//! Every lab uses the same IP addresses, and a block of ports of its own:
//!
//! | address | at the relays' ports | at the emulator's ports |
//! |---|---|---|
//! | 127.1.site.n | where relay n-1 really listens | what it advertises |
//! | 127.2.x.y | | a caller from outside, as relays see it |
//! | 127.(3+home).site.n | | the relay, as callers from `home` are told of it |
//! | 127.0.64.0 and up | | a floating address |
//!
//! A relay that has floating addresses listens at all of 127/8. So it has ports of its own, in further blocks.
//!
//! Store nodes follow the same plan over TCP, with cell and node in place of site and relay.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::ops::Range;
use std::sync::Arc;

use emulation::StoreNode;
use rustc_hash::FxHashMap;
use wire::{RelayId, SiteId, SourcePort};

/// Linux gives out ports below this for outgoing connections, so few programs meet a lab up here.
const FIRST_PORT: u16 = 61_056;
const BLOCK: u16 = 72;
const BLOCKS: u16 = (u16::MAX - FIRST_PORT) / BLOCK;

// Places in a block.
const DASHBOARD: u16 = 0;
const ADMIN: u16 = 1;
const TURN: u16 = 2;
const ROUTER: u16 = 3;
const WEB: u16 = 4;
const STORES: u16 = 8;
const TUNNELS: u16 = 12;
const SWITCHES: u16 = 16;
const RELAYS: u16 = 40;
const SPARES: u16 = 64;

// Second bytes.
const HOSTS: u8 = 1;
const EXTERNALS: u8 = 2;
const ALIASES: u8 = 3;

/// The first floating address. Hosts give their own names those just above 127.0.0.1.
const FIRST_FLOATING: Ipv4Addr = Ipv4Addr::new(127, 0, 64, 0);

// Places among a relay's own ports.
const OWN_TURN: u16 = 0;
const OWN_PROBES: u16 = 1;
const OWN_SPARES: u16 = 2;
const OWN_LANES: u16 = OWN_SPARES + SourcePort::SPARES as u16;

/// A block has space for this many lanes.
pub const MAX_LANES: u8 = (RELAYS - SWITCHES) as u8;

/// And 127/8 for this many sites.
pub const MAX_SITES: usize = (u8::MAX - ALIASES) as usize;

/// What a store node listens for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    Peer,
    Client,
    StartupGate,
}

impl Service {
    pub const ALL: [Self; 3] = [Self::Peer, Self::Client, Self::StartupGate];
}

/// What an address at the emulator's ports stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Name {
    /// A relay, and the home of the callers who know it by this address, if it is an alias.
    Relay(RelayId, Option<SiteId>),
    ExternalCaller(u16),
}

/// One lab's block of ports, which is its own for as long as a copy of this lasts.
#[derive(Clone, Debug)]
pub struct Addresses {
    first: u16,
    _claim: Arc<UdpSocket>,
    own: Arc<OwnPorts>,
}

/// The ports of relays that listen at every address. There are none unless they have floating addresses.
#[derive(Debug, Default)]
struct OwnPorts {
    firsts: FxHashMap<RelayId, u16>,
    /// The relay that has each port, and its place among that one's.
    owners: FxHashMap<u16, (RelayId, u16)>,
    _blocks: Vec<Addresses>,
}

impl Addresses {
    pub fn claim() -> io::Result<Self> {
        // Starting anywhere keeps clear of the last packets and processes of a lab that has just died.
        let start = (std::process::id() % u32::from(BLOCKS)) as u16;
        let claim = |first| {
            let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, first)).ok()?;
            Some(Self { first, _claim: Arc::new(socket), own: Arc::default() })
        };
        let mut blocks = (start..start + BLOCKS).map(|block| FIRST_PORT + block % BLOCKS * BLOCK);
        blocks
            .find_map(claim)
            .ok_or_else(|| io::Error::other("every block of ports is taken: stop another lab"))
    }

    /// Gives each of the `relays` ports of its own, for so many `lanes`.
    pub fn with_own_ports(self, relays: impl Iterator<Item = RelayId>, lanes: u8) -> io::Result<Self> {
        let (mut own, width, mut free) = (OwnPorts::default(), OWN_LANES + u16::from(lanes), 0..0);
        for relay in relays {
            if free.len() < width.into() {
                let block = Self::claim()?;
                free = block.first + 1..block.first + BLOCK;
                own._blocks.push(block);
            }
            own.firsts.insert(relay, free.start);
            own.owners.extend((0..width).zip(&mut free).map(|(place, port)| (port, (relay, place))));
        }
        Ok(Self { own: own.into(), ..self })
    }

    /// Whether relays have ports of their own.
    pub fn has_own_ports(&self) -> bool {
        !self.own.firsts.is_empty()
    }

    /// A relay's port at this `place` among its own, or else at the `shared` place of the block.
    fn port(&self, relay: RelayId, place: u16, shared: u16) -> u16 {
        self.own.firsts.get(&relay).map_or(self.first + shared, |first| first + place)
    }

    /// The relay that has the port of `address` as its own, and its place among those.
    fn owner(&self, address: SocketAddrV4) -> Option<(RelayId, u16)> {
        self.own.owners.get(&address.port()).copied()
    }

    /// Where a relay sends and receives what is about its floating addresses.
    pub fn probes(&self, relay: RelayId) -> SocketAddrV4 {
        SocketAddrV4::new(relay_ip(relay, None), self.port(relay, OWN_PROBES, ROUTER))
    }

    /// The emulator's port for those datagrams.
    pub fn router_port(&self) -> u16 {
        self.first + ROUTER
    }

    /// The port at which callers are told to find every TURN server.
    pub fn turn_port(&self) -> u16 {
        self.first + TURN
    }

    pub fn dashboard(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.first + DASHBOARD).into()
    }

    pub fn admin(&self, relay: RelayId) -> SocketAddr {
        (relay_ip(relay, None), self.first + ADMIN).into()
    }

    pub fn admin_url(&self, relay: RelayId) -> String {
        format!("http://{}", self.admin(relay))
    }

    /// Where a relay's TURN server really listens.
    pub fn turn(&self, relay: RelayId) -> SocketAddr {
        (relay_ip(relay, None), self.port(relay, OWN_TURN, TURN)).into()
    }

    /// The relay whose TURN server listens at `address`, if that is one of this lab's.
    pub fn turn_owner(&self, address: SocketAddrV4) -> Option<RelayId> {
        if let Some((relay, place)) = self.owner(address) {
            return (place == OWN_TURN).then_some(relay);
        }
        let Name::Relay(relay, None) = Name::of(*address.ip())? else { return None };
        (address.port() == self.first + TURN).then_some(relay)
    }

    /// Where a relay takes WebSockets. They go there directly, and not through the emulated network.
    pub fn web(&self, relay: RelayId) -> SocketAddr {
        (relay_ip(relay, None), self.first + WEB).into()
    }

    /// Where one lane of a relay really listens.
    pub fn private(&self, relay: RelayId, lane: u8) -> SocketAddrV4 {
        SocketAddrV4::new(relay_ip(relay, None), self.port(relay, OWN_LANES, RELAYS) + u16::from(lane))
    }

    /// The relay and lane that really listen at `address`, if that is one of this lab's.
    pub fn private_owner(&self, address: SocketAddrV4) -> Option<(RelayId, u8)> {
        if let Some((relay, place)) = self.owner(address) {
            return Some((relay, place.checked_sub(OWN_LANES)? as u8));
        }
        let lane = address.port().checked_sub(self.first + RELAYS).filter(|&lane| lane < MAX_LANES.into())?;
        let Name::Relay(relay, None) = Name::of(*address.ip())? else { return None };
        Some((relay, lane as u8))
    }

    /// The further ports that a relay sends from.
    pub fn spare_ports(&self, relay: RelayId) -> Range<u16> {
        let first = self.port(relay, OWN_SPARES, SPARES);
        first..first + u16::from(SourcePort::SPARES)
    }

    /// The relay that sends from `address`, if that is one of this lab's.
    pub fn sender(&self, address: SocketAddrV4) -> Option<RelayId> {
        if let Some((relay, _)) = self.owner(address) {
            return Some(relay);
        }
        let is_spare = (self.first + SPARES..self.first + BLOCK).contains(&address.port());
        let port = if is_spare { self.first + RELAYS } else { address.port() };
        self.private_owner(SocketAddrV4::new(*address.ip(), port)).map(|(relay, _)| relay)
    }

    /// The emulator's port for one lane.
    pub fn switch_port(&self, lane: u8) -> u16 {
        self.first + SWITCHES + u16::from(lane)
    }

    /// What one lane of a relay advertises.
    pub fn advertised(&self, relay: RelayId, lane: u8) -> SocketAddr {
        (relay_ip(relay, None), self.switch_port(lane)).into()
    }

    /// The lane for which the emulator has this `port`.
    pub fn lane_at(&self, port: u16) -> Option<u8> {
        u8::try_from(port.checked_sub(self.first + SWITCHES)?).ok().filter(|&lane| lane < MAX_LANES)
    }

    /// Where a store node really listens.
    pub fn store(&self, node: StoreNode, service: Service) -> SocketAddr {
        (store_ip(node, None), self.first + STORES + service as u16).into()
    }

    /// The emulator's port for every store node's `service`.
    pub fn tunnel_port(&self, service: Service) -> u16 {
        self.first + TUNNELS + service as u16
    }

    /// A store node, as programs at `home` are told of it.
    pub fn tunnel(&self, node: StoreNode, service: Service, home: Option<SiteId>) -> SocketAddr {
        (store_ip(node, home), self.tunnel_port(service)).into()
    }
}

impl Name {
    pub fn of(ip: Ipv4Addr) -> Option<Self> {
        match ip.octets() {
            [127, EXTERNALS, high, low] => Some(Self::ExternalCaller(u16::from_be_bytes([high, low]))),
            [127, kind @ (HOSTS..), site, n @ (1..)] => {
                let relay = RelayId { site: SiteId(site), index: n - 1 };
                Some(Self::Relay(relay, kind.checked_sub(ALIASES).map(SiteId)))
            }
            _ => None,
        }
    }
}

/// A relay's IP address, or its alias for callers from `home`.
pub fn relay_ip(relay: RelayId, home: Option<SiteId>) -> Ipv4Addr {
    Ipv4Addr::new(127, home.map_or(HOSTS, |home| ALIASES + home.0), relay.site.0, relay.index + 1)
}

/// The floating address with this `number`, if 127.0/16 has so many.
pub fn floating_ip(number: usize) -> Option<Ipv4Addr> {
    let ip = Ipv4Addr::from_bits(FIRST_FLOATING.to_bits().checked_add(number.try_into().ok()?)?);
    floating_number(ip).map(|_| ip)
}

/// The inverse of [`floating_ip`].
pub fn floating_number(ip: Ipv4Addr) -> Option<usize> {
    let number = ip.to_bits().checked_sub(FIRST_FLOATING.to_bits())?;
    matches!(ip.octets(), [127, 0, ..]).then_some(number as usize)
}

pub fn external_ip(external: u16) -> Ipv4Addr {
    Ipv4Addr::new(127, EXTERNALS, (external >> 8) as u8, external as u8)
}

fn store_ip(node: StoreNode, home: Option<SiteId>) -> Ipv4Addr {
    relay_ip(RelayId { site: SiteId(node.cell as u8), index: node.node as u8 }, home)
}

/// The store node that `ip` names, and the site of those who know it by that.
pub fn store_at(ip: Ipv4Addr) -> Option<(StoreNode, Option<SiteId>)> {
    let Name::Relay(RelayId { site, index }, home) = Name::of(ip)? else { return None };
    Some((StoreNode { cell: site.index(), node: index.into() }, home))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_tells_whom_it_is_for_and_in_which_lab() {
        let (ours, theirs) = (Addresses::claim().unwrap(), Addresses::claim().unwrap());
        let (last, lane) = (SiteId(MAX_SITES as u8 - 1), MAX_LANES - 1);
        for relay in [RelayId::default(), RelayId { site: last, index: 254 }] {
            assert_eq!(ours.private_owner(ours.private(relay, lane)), Some((relay, lane)));
            assert_eq!(ours.lane_at(ours.advertised(relay, lane).port()), Some(lane));
            assert_eq!(ours.private_owner(theirs.private(relay, 0)), None);
            for home in [None, Some(SiteId(0)), Some(last)] {
                assert_eq!(Name::of(relay_ip(relay, home)), Some(Name::Relay(relay, home)));
            }
        }
        assert_eq!(Name::of(external_ip(0x1200)), Some(Name::ExternalCaller(0x1200)));
        assert_eq!(Name::of(Ipv4Addr::LOCALHOST), None);
    }

    #[test]
    fn a_relay_with_ports_of_its_own_is_known_by_them_at_any_address() {
        let relays = || (0..20).map(|index| RelayId { site: SiteId(0), index });
        let (addresses, floating) =
            (Addresses::claim().unwrap().with_own_ports(relays(), 2).unwrap(), floating_ip(9).unwrap());
        for relay in relays() {
            let at = |port| SocketAddrV4::new(floating, port);
            assert_eq!(addresses.private_owner(at(addresses.private(relay, 1).port())), Some((relay, 1)));
            assert_eq!(addresses.turn_owner(at(addresses.turn(relay).port())), Some(relay));
            assert_eq!(addresses.private_owner(at(addresses.turn(relay).port())), None);
            assert!(addresses.spare_ports(relay).all(|port| addresses.sender(at(port)) == Some(relay)));
        }
        assert_eq!((floating_number(floating), floating_number(Ipv4Addr::LOCALHOST)), (Some(9), None));
    }
}
