//! A copy of the kernel's routes and neighbours, flattened so that one binary search finds a destination's next hop.
//!
//! It knows only the plain cases. Any other destination has no next hop here, and goes through the socket.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::RangeInclusive;

use super::device::Mac;

/// Destinations that a default route covers, but that no router is meant to get.
const SPECIAL: [(IpAddr, u8); 6] = [
    (IpAddr::V4(Ipv4Addr::UNSPECIFIED), 8),
    (IpAddr::V4(Ipv4Addr::LOCALHOST), 8),
    (IpAddr::V4(Ipv4Addr::new(224, 0, 0, 0)), 3),
    (IpAddr::V6(Ipv6Addr::UNSPECIFIED), 64),
    (IpAddr::V6(Ipv6Addr::new(0xfe80, 0, 0, 0, 0, 0, 0, 0)), 10),
    (IpAddr::V6(Ipv6Addr::new(0xff00, 0, 0, 0, 0, 0, 0, 0)), 8),
];

/// What a frame's headers need, besides its destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NextHop {
    pub mac: Mac,
    pub own_mac: Mac,
    pub source: IpAddr,
}

/// One of the kernel's routes.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    /// An address, and how many of its bits count.
    pub prefix: (IpAddr, u8),
    pub metric: u32,
    pub way: Way,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// Out of our device, to a gateway or else straight to the destination.
    Device { gateway: Option<IpAddr>, source: Option<IpAddr> },
    /// Any other route of the main table: another device, several next hops, a tunnel, or a refusal.
    Kernel,
    /// A route of another table. A rule may choose it before any of the main table's.
    Policy,
}

/// What the kernel says, as far as it concerns one device.
pub struct Facts {
    pub routes: Vec<Route>,
    pub neighbours: BTreeMap<IpAddr, Mac>,
    /// The addresses that the relay may send from.
    pub addresses: Vec<IpAddr>,
    pub own_mac: Mac,
    pub mtu: usize,
}

/// For each family, the first address of each range and its next hop, in order.
#[derive(Default)]
pub struct Routes {
    v4: Vec<(u32, Option<NextHop>)>,
    v6: Vec<(u128, Option<NextHop>)>,
    pub mtu: usize,
}

impl Routes {
    pub fn new(mut facts: Facts) -> Self {
        facts.routes.extend(SPECIAL.map(|prefix| Route { prefix, metric: 0, way: Way::Policy }));
        // The route that wins comes first. In a tie the kernel must choose.
        facts
            .routes
            .sort_by_key(|it| (it.way != Way::Policy, !it.prefix.1, it.metric, it.way != Way::Kernel));
        let ranges: Vec<_> = facts.routes.iter().map(|route| range(route.prefix)).collect();
        let hosts = facts.neighbours.keys().map(|&ip| ip..=ip);
        let starts =
            ranges.iter().cloned().chain(hosts).flat_map(|range| [*range.start(), after(*range.end())]);

        let mut all = Self { mtu: facts.mtu, ..Self::default() };
        for start in starts.collect::<BTreeSet<_>>() {
            let best = ranges.iter().position(|range| range.contains(&start));
            let hop = best.and_then(|best| facts.next_hop(facts.routes[best].way, start));
            match start {
                IpAddr::V4(start) => all.v4.push((start.to_bits(), hop)),
                IpAddr::V6(start) => all.v6.push((start.to_bits(), hop)),
            }
        }
        all.v4.dedup_by_key(|range| range.1);
        all.v6.dedup_by_key(|range| range.1);
        all
    }

    #[inline]
    pub fn next_hop(&self, to: IpAddr) -> Option<&NextHop> {
        fn find<T: Ord>(ranges: &[(T, Option<NextHop>)], to: T) -> Option<&NextHop> {
            ranges[..ranges.partition_point(|range| range.0 <= to)].last()?.1.as_ref()
        }
        match to {
            IpAddr::V4(to) => find(&self.v4, to.to_bits()),
            IpAddr::V6(to) => find(&self.v6, to.to_bits()),
        }
    }
}

impl Facts {
    fn next_hop(&self, way: Way, to: IpAddr) -> Option<NextHop> {
        let Way::Device { gateway, source: preferred } = way else { return None };
        let own: Vec<_> =
            self.addresses.iter().copied().filter(|own| own.is_ipv4() == to.is_ipv4()).collect();
        let source = if let [only] = own[..] { only } else { preferred.filter(|it| own.contains(it))? };
        Some(NextHop { mac: *self.neighbours.get(&gateway.unwrap_or(to))?, own_mac: self.own_mac, source })
    }
}

/// The addresses of a prefix.
pub fn range((address, length): (IpAddr, u8)) -> RangeInclusive<IpAddr> {
    match address {
        IpAddr::V4(ip) => {
            let hosts = Ipv4Addr::from_bits(u32::MAX.unbounded_shr(length.into()));
            (ip & !hosts).into()..=(ip | hosts).into()
        }
        IpAddr::V6(ip) => {
            let hosts = Ipv6Addr::from_bits(u128::MAX.unbounded_shr(length.into()));
            (ip & !hosts).into()..=(ip | hosts).into()
        }
    }
}

/// The next address. After the last comes the first.
fn after(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V4(ip) => Ipv4Addr::from_bits(ip.to_bits().wrapping_add(1)).into(),
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits().wrapping_add(1)).into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_plain_route_to_a_known_neighbour_has_a_next_hop() {
        let ip = |text: &str| text.parse::<IpAddr>().unwrap();
        let route = |prefix, length, metric, way| Route { prefix: (ip(prefix), length), metric, way };
        let via = |gateway: Option<&str>| Way::Device { gateway: gateway.map(ip), source: None };
        let routes = vec![
            route("0.0.0.0", 0, 200, Way::Kernel),
            route("0.0.0.0", 0, 100, via(Some("192.0.2.254"))),
            route("192.0.2.0", 24, 0, via(None)),
            route("192.0.2.1", 32, 0, Way::Policy),
            route("10.0.0.0", 8, 0, Way::Kernel),
            route("10.1.0.0", 16, 0, via(Some("192.0.2.7"))),
            route("100.64.0.0", 10, 0, Way::Policy),
            route("100.64.1.0", 24, 0, via(Some("192.0.2.7"))),
            route("::", 0, 0, via(Some("fe80::1"))),
        ];
        let neighbours =
            [("192.0.2.254", 1), ("192.0.2.7", 2), ("fe80::1", 3)].map(|(at, mac)| (ip(at), [mac; 6])).into();
        let addresses = vec![ip("192.0.2.1"), ip("2001:db8::1")];
        let routes = Routes::new(Facts { routes, neighbours, addresses, own_mac: [9; 6], mtu: 1_500 });
        for (mac, destinations) in [
            (Some(1), "198.51.100.1 9.255.255.255 11.0.0.0 192.0.3.0"),
            (Some(2), "192.0.2.7 10.1.0.0 10.1.255.255"),
            (Some(3), "2001:db8:1::5"),
            (None, "192.0.2.1 192.0.2.6 192.0.2.8 10.2.0.0 100.64.1.1 127.0.0.1 224.0.0.1 255.255.255.255"),
            (None, "::1 ff02::1 fe80::1 ::ffff:198.51.100.1"),
        ] {
            for to in destinations.split(' ') {
                assert_eq!(routes.next_hop(ip(to)).map(|hop| hop.mac[0]), mac, "{to}");
            }
        }
    }
}
