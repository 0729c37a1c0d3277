//! Reads and changes the kernel's routes and neighbours, by rtnetlink.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use netlink_packet_core::{
    Emitable, NLM_F_ACK, NLM_F_CREATE, NLM_F_DUMP, NLM_F_REQUEST, NetlinkHeader, NetlinkMessage,
    NetlinkPayload,
};
use netlink_packet_route::neighbour::{
    NeighbourAddress, NeighbourAttribute, NeighbourFlags, NeighbourMessage, NeighbourState,
};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteFlags, RouteHeader, RouteMessage, RouteNextHopAttribute, RouteType,
};
use netlink_packet_route::rule::RuleMessage;
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};
use netlink_sys::Socket;

use super::device::Mac;
use super::routes::{Route, Way};

/// The most entries that are copied from a table. A host with more is a router, and its whole tables are of no use here.
const MOST_ENTRIES: usize = 4_096;

/// Kinds of change, as the groups to which the kernel announces them.
pub const DEVICES: &[u32] = &[libc::RTNLGRP_LINK];
pub const ADDRESSES: &[u32] = &[libc::RTNLGRP_IPV4_IFADDR, libc::RTNLGRP_IPV6_IFADDR];
pub const ROUTES: &[u32] = &[libc::RTNLGRP_IPV4_ROUTE, libc::RTNLGRP_IPV6_ROUTE];
pub const NEIGHBOURS: &[u32] = &[libc::RTNLGRP_NEIGH];

/// A socket that becomes readable at any of these `changes`.
pub fn subscribe(changes: &[&[u32]]) -> io::Result<Socket> {
    let socket = Socket::new(libc::NETLINK_ROUTE)?;
    socket.bind_auto()?;
    changes.concat().into_iter().try_for_each(|group| socket.add_membership(group))?;
    socket.set_no_enobufs(true).and(socket.set_nonblocking(true)).map(|()| socket)
}

/// The routes of all tables.
pub fn routes(device: u32) -> io::Result<Vec<Route>> {
    dump_routes(None, |route| read_route(&route, device))
}

/// The prefixes of the routes that may leave by one of these `devices`.
pub fn prefixes_by(devices: &[u32]) -> io::Result<Vec<(IpAddr, u8)>> {
    dump_routes(None, |route| Some(read_route(&route, 0).filter(|_| leaves_by(&route, devices))?.prefix))
}

/// The gateways on a `device` of the main table's default routes, in order.
pub fn default_gateways(device: u32) -> io::Result<Vec<IpAddr>> {
    let mut all = BTreeSet::new();
    let read = |it: RouteMessage| (it.header.destination_prefix_length == 0).then_some(it.attributes);
    for attributes in dump_routes(Some(RouteHeader::RT_TABLE_MAIN.into()), read)? {
        for attribute in &attributes {
            match attribute {
                RouteAttribute::Gateway(gateway) if attributes.contains(&RouteAttribute::Oif(device)) => {
                    all.extend(ip(gateway))
                }
                RouteAttribute::MultiPath(hops) => {
                    let own =
                        hops.iter().filter(|it| it.interface_index == device).flat_map(|it| &it.attributes);
                    all.extend(own.filter_map(|it| match it {
                        RouteNextHopAttribute::Gateway(gateway) => ip(gateway),
                        _ => None,
                    }));
                }
                _ => {}
            }
        }
    }
    Ok(all.into_iter().collect())
}

/// The destinations of the routes in one `table`.
pub fn destinations_in(table: u32) -> io::Result<BTreeSet<IpAddr>> {
    dump_routes(Some(table), |route| Some(read_route(&route, 0)?.prefix.0)).map(BTreeSet::from_iter)
}

/// Whether the kernel has a route by a `device` for what is sent `from` an address of this host to the Internet at large.
pub fn has_default_route(device: u32, from: IpAddr) -> io::Result<bool> {
    // These are assigned to nobody, so only a default route covers them. Nothing is sent.
    let (to, bits): (IpAddr, _) = match from {
        IpAddr::V4(_) => (Ipv4Addr::new(240, 0, 0, 1).into(), 32),
        IpAddr::V6(_) => (Ipv6Addr::new(0x3ffe, 0, 0, 0, 0, 0, 0, 1).into(), 128),
    };
    let mut question = RouteMessage::default();
    let header = &mut question.header;
    (header.address_family, header.destination_prefix_length, header.source_prefix_length) =
        (family_of(from), bits, bits);
    question.attributes = vec![RouteAttribute::Destination(to.into()), RouteAttribute::Source(from.into())];
    // The whole route is wanted, since it may have several next hops.
    question.header.flags = RouteFlags::FibMatch;
    let read = |it| matches!(it, Message::NewRoute(route) if leaves_by(&route, &[device])).then_some(());
    Ok(answers(&request(Message::GetRoute(question), NLM_F_ACK)?, read).is_ok_and(|it| !it.is_empty()))
}

/// The routing rules of a `family` that `read` takes.
pub fn rules<T>(family: AddressFamily, read: impl Fn(RuleMessage) -> Option<T>) -> io::Result<Vec<T>> {
    let mut question = RuleMessage::default();
    question.header.family = family;
    let read = |it| if let Message::NewRule(rule) = it { read(rule) } else { None };
    answers(&request(Message::GetRule(question), NLM_F_DUMP)?, read)
}

fn leaves_by(route: &RouteMessage, devices: &[u32]) -> bool {
    route.attributes.iter().any(|attribute| match attribute {
        RouteAttribute::Oif(index) => devices.contains(index),
        RouteAttribute::MultiPath(hops) => hops.iter().any(|hop| devices.contains(&hop.interface_index)),
        _ => false,
    })
}

pub fn family_of(ip: IpAddr) -> AddressFamily {
    if ip.is_ipv4() { AddressFamily::Inet } else { AddressFamily::Inet6 }
}

fn ip(address: &RouteAddress) -> Option<IpAddr> {
    match *address {
        RouteAddress::Inet(ip) => Some(IpAddr::V4(ip)),
        RouteAddress::Inet6(ip) => Some(IpAddr::V6(ip)),
        _ => None,
    }
}

fn read_route(RouteMessage { header, attributes, .. }: &RouteMessage, device: u32) -> Option<Route> {
    let mut destination = match header.address_family {
        AddressFamily::Inet => Ipv4Addr::UNSPECIFIED.into(),
        AddressFamily::Inet6 => Ipv6Addr::UNSPECIFIED.into(),
        _ => return None,
    };
    let mut is_plain =
        header.kind == RouteType::Unicast && (header.tos, header.source_prefix_length) == (0, 0);
    let (mut metric, mut out, mut gateway, mut source) = (0, None, None, None);
    for attribute in attributes {
        match attribute {
            RouteAttribute::Destination(address) => destination = ip(address)?,
            RouteAttribute::Gateway(address) => gateway = ip(address),
            RouteAttribute::PrefSource(address) => source = ip(address),
            RouteAttribute::Priority(given) => metric = *given,
            RouteAttribute::Oif(index) => out = Some(*index),
            RouteAttribute::MultiPath(_) | RouteAttribute::Via(_) | RouteAttribute::Encap(_) => {
                is_plain = false
            }
            _ => {}
        }
    }
    let way = match header.table {
        RouteHeader::RT_TABLE_MAIN if is_plain && out == Some(device) => Way::Device { gateway, source },
        RouteHeader::RT_TABLE_MAIN => Way::Kernel,
        _ => Way::Policy,
    };
    Some(Route { prefix: (destination, header.destination_prefix_length), metric, way })
}

/// The neighbours on a device whose MAC addresses are known.
///
/// The kernel sees no traffic to them, and so would never check those again. It is told that each stale one is in use.
pub fn neighbours(device: u32) -> io::Result<BTreeMap<IpAddr, Mac>> {
    let mut known = BTreeMap::new();
    for message in answers(&request(Message::GetNeighbour(NeighbourMessage::default()), NLM_F_DUMP)?, Some)? {
        let Message::NewNeighbour(mut entry) = message else { continue };
        let ip = entry.attributes.iter().find_map(|attribute| match *attribute {
            NeighbourAttribute::Destination(NeighbourAddress::Inet(ip)) => Some(IpAddr::V4(ip)),
            NeighbourAttribute::Destination(NeighbourAddress::Inet6(ip)) => Some(IpAddr::V6(ip)),
            _ => None,
        });
        let Some((ip, mac)) = ip.zip(mac_of(&entry)).filter(|_| entry.header.ifindex == device) else {
            continue;
        };
        known.insert(ip, mac);
        if entry.header.state == NeighbourState::Stale {
            entry.header.flags |= NeighbourFlags::Use;
            entry.attributes.retain(|attribute| matches!(attribute, NeighbourAttribute::Destination(_)));
            request(Message::NewNeighbour(entry), 0)?;
        }
    }
    Ok(known)
}

/// The MAC address of one neighbour on a `device`. If the kernel does not know it, it is told to find out, and
/// first drops the packets that wait for the answer.
pub fn neighbour(device: u32, ip: IpAddr) -> io::Result<Option<Mac>> {
    let mut entry = NeighbourMessage::default();
    (entry.header.family, entry.header.ifindex) = (family_of(ip), device);
    entry.attributes.push(NeighbourAttribute::Destination(match ip {
        IpAddr::V4(ip) => NeighbourAddress::Inet(ip),
        IpAddr::V6(ip) => NeighbourAddress::Inet6(ip),
    }));
    let known = match answers(&request(Message::GetNeighbour(entry.clone()), NLM_F_ACK)?, Some) {
        Ok(mut found) => found.pop(),
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        Err(error) => return Err(error),
    };
    let known = known.and_then(|it| if let Message::NewNeighbour(it) = it { Some(it) } else { None });
    let mac = known.as_ref().and_then(mac_of);
    if mac.is_none() && known.is_some() {
        request(Message::DelNeighbour(entry.clone()), 0)?;
    }
    if mac.is_none() || known.is_some_and(|it| it.header.state == NeighbourState::Stale) {
        entry.header.flags = NeighbourFlags::Use;
        request(Message::NewNeighbour(entry), NLM_F_CREATE)?;
    }
    Ok(mac)
}

/// The kernel gives none for a neighbour that has not answered.
fn mac_of(entry: &NeighbourMessage) -> Option<Mac> {
    entry.attributes.iter().find_map(|attribute| match attribute {
        NeighbourAttribute::LinkLayerAddress(bytes) => Mac::try_from(&bytes[..]).ok(),
        _ => None,
    })
}

/// Makes a change, and waits for the kernel's verdict.
pub fn change(message: Message, flags: u16) -> io::Result<()> {
    answers(&request(message, NLM_F_ACK | flags)?, Some).map(drop)
}

/// Sends a request, and returns the socket for its answers.
fn request(message: Message, flags: u16) -> io::Result<Socket> {
    let (socket, mut header, mut bytes) =
        (Socket::new(libc::NETLINK_ROUTE)?, NetlinkHeader::default(), Vec::new());
    // Strict checking has the kernel filter a dump of routes, and leave out its cache of MTUs and redirects. Linux 4.20 added it.
    if matches!(message, Message::GetRoute(_)) && flags == NLM_F_DUMP {
        socket.set_netlink_strict_chk(true).ok();
    }
    header.flags = NLM_F_REQUEST | flags;
    NetlinkMessage::new(header, message.into()).emit(&mut bytes).map_err(io::Error::other)?;
    socket.connect(&netlink_sys::SocketAddr::new(0, 0))?;
    socket.send(&bytes, 0).map(|_| socket)
}

/// What `read` takes from the routes of one `table`, or of all.
fn dump_routes<T>(table: Option<u32>, read: impl Fn(RouteMessage) -> Option<T>) -> io::Result<Vec<T>> {
    let (mut all, table) = (Vec::new(), table.map(RouteAttribute::Table));
    let read = |message| match message {
        Message::NewRoute(route) if table.iter().all(|it| route.attributes.contains(it)) => read(route),
        _ => None,
    };
    for family in [AddressFamily::Inet, AddressFamily::Inet6] {
        let mut question = RouteMessage::default();
        (question.header.address_family, question.attributes) = (family, Vec::from_iter(table.clone()));
        // A kernel without IPv6 answers for it with the routes of all families.
        let of_family = |it: Message| match &it {
            Message::NewRoute(route) if route.header.address_family == family => read(it),
            _ => None,
        };
        all.extend(answers(&request(Message::GetRoute(question), NLM_F_DUMP)?, of_family)?);
    }
    Ok(all)
}

/// Reads up to the end of a dump, or to an acknowledgement, and keeps what `read` takes from each message.
fn answers<T>(socket: &Socket, read: impl Fn(Message) -> Option<T>) -> io::Result<Vec<T>> {
    let mut all = Vec::new();
    while all.len() <= MOST_ENTRIES {
        let (bytes, _) = socket.recv_from_full()?;
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let message = NetlinkMessage::<Message>::deserialize(rest).map_err(io::Error::other)?;
            rest =
                rest.get((message.header.length as usize).max(1).next_multiple_of(4)..).unwrap_or_default();
            match message.payload {
                NetlinkPayload::InnerMessage(message) => all.extend(read(message)),
                NetlinkPayload::Done(_) => return Ok(all),
                NetlinkPayload::Error(error) if error.code == 0 => return Ok(all),
                NetlinkPayload::Error(error) => return Err(error.into()),
                _ => {}
            }
        }
    }
    Err(io::Error::other(format!("the host has over {MOST_ENTRIES} routes or neighbours")))
}
