//! Reads the kernel's routes and neighbours, by rtnetlink.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use netlink_packet_core::{
    Emitable, NLM_F_DUMP, NLM_F_REQUEST, NetlinkHeader, NetlinkMessage, NetlinkPayload,
};
use netlink_packet_route::neighbour::{
    NeighbourAddress, NeighbourAttribute, NeighbourFlags, NeighbourMessage, NeighbourState,
};
use netlink_packet_route::route::{RouteAddress, RouteAttribute, RouteHeader, RouteMessage, RouteType};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};
use netlink_sys::Socket;

use super::device::Mac;
use super::routes::{Route, Way};

/// A host with more routes or neighbours than this is a router, and its tables are not copied.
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
    let read =
        |message| if let Message::NewRoute(route) = message { read_route(&route, device) } else { None };
    Ok(dump(Message::GetRoute(RouteMessage::default()))?.into_iter().filter_map(read).collect())
}

/// The prefixes of the routes that may leave by one of these `devices`.
pub fn prefixes_by(devices: &[u32]) -> io::Result<Vec<(IpAddr, u8)>> {
    let leaves_by = |attribute: &RouteAttribute| match attribute {
        RouteAttribute::Oif(index) => devices.contains(index),
        RouteAttribute::MultiPath(hops) => hops.iter().any(|hop| devices.contains(&hop.interface_index)),
        _ => false,
    };
    let read = |message| match message {
        Message::NewRoute(route) if route.attributes.iter().any(leaves_by) => {
            Some(read_route(&route, 0)?.prefix)
        }
        _ => None,
    };
    Ok(dump(Message::GetRoute(RouteMessage::default()))?.into_iter().filter_map(read).collect())
}

fn read_route(RouteMessage { header, attributes, .. }: &RouteMessage, device: u32) -> Option<Route> {
    let mut destination = match header.address_family {
        AddressFamily::Inet => Ipv4Addr::UNSPECIFIED.into(),
        AddressFamily::Inet6 => Ipv6Addr::UNSPECIFIED.into(),
        _ => return None,
    };
    let ip = |address: &RouteAddress| match *address {
        RouteAddress::Inet(ip) => Some(IpAddr::V4(ip)),
        RouteAddress::Inet6(ip) => Some(IpAddr::V6(ip)),
        _ => None,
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
    for message in dump(Message::GetNeighbour(NeighbourMessage::default()))? {
        let Message::NewNeighbour(mut entry) = message else { continue };
        let ip = entry.attributes.iter().find_map(|attribute| match *attribute {
            NeighbourAttribute::Destination(NeighbourAddress::Inet(ip)) => Some(IpAddr::V4(ip)),
            NeighbourAttribute::Destination(NeighbourAddress::Inet6(ip)) => Some(IpAddr::V6(ip)),
            _ => None,
        });
        // The kernel gives none for a neighbour that has not answered.
        let mac = entry.attributes.iter().find_map(|attribute| match attribute {
            NeighbourAttribute::LinkLayerAddress(bytes) => Mac::try_from(&bytes[..]).ok(),
            _ => None,
        });
        let Some((ip, mac)) = ip.zip(mac).filter(|_| entry.header.ifindex == device) else { continue };
        known.insert(ip, mac);
        if entry.header.state == NeighbourState::Stale {
            entry.header.flags |= NeighbourFlags::Use;
            entry.attributes.retain(|attribute| matches!(attribute, NeighbourAttribute::Destination(_)));
            request(Message::NewNeighbour(entry), 0)?;
        }
    }
    Ok(known)
}

/// Sends a request, and returns the socket for its answers.
fn request(message: Message, flags: u16) -> io::Result<Socket> {
    let (socket, mut header, mut bytes) =
        (Socket::new(libc::NETLINK_ROUTE)?, NetlinkHeader::default(), Vec::new());
    header.flags = NLM_F_REQUEST | flags;
    NetlinkMessage::new(header, message.into()).emit(&mut bytes).map_err(io::Error::other)?;
    socket.connect(&netlink_sys::SocketAddr::new(0, 0))?;
    socket.send(&bytes, 0).map(|_| socket)
}

fn dump(question: Message) -> io::Result<Vec<Message>> {
    let (socket, mut all) = (request(question, NLM_F_DUMP)?, Vec::new());
    while all.len() <= MOST_ENTRIES {
        let (bytes, _) = socket.recv_from_full()?;
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let message = NetlinkMessage::<Message>::deserialize(rest).map_err(io::Error::other)?;
            rest =
                rest.get((message.header.length as usize).max(1).next_multiple_of(4)..).unwrap_or_default();
            match message.payload {
                NetlinkPayload::InnerMessage(message) => all.push(message),
                NetlinkPayload::Done(_) => return Ok(all),
                NetlinkPayload::Error(error) => return Err(error.into()),
                _ => {}
            }
        }
    }
    Err(io::Error::other(format!("the host has over {MOST_ENTRIES} routes or neighbours")))
}
