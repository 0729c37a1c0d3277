//! The routing rules that give sockets the UDP for addresses which are not the host's own. In the words of `ip`:
//!
//! ```text
//! ip rule add iif eth0 ipproto udp lookup 3479;  ip route add local ADDRESS dev lo table 3479
//! ip rule add iif lo   ipproto udp lookup 3480;  ip route add local HELD    dev lo table 3480
//! ```
//!
//! The kernel's lookup for an ARP request has no protocol, so it matches neither rule. A relay that crashes leaves them
//! behind, which draws no traffic to the host.
//!
//! A host with several network cards may route what its own address sends by a rule. Each such rule is copied for the floating
//! addresses, so that they answer by the same card.

use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;

use netlink_packet_core::{NLM_F_CREATE, NLM_F_EXCL};
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteProtocol, RouteScope, RouteType};
use netlink_packet_route::rule::{RuleAction, RuleAttribute, RuleMessage};
use netlink_packet_route::{AddressFamily, IpProtocol, RouteNetlinkMessage as Message};

use crate::host::netlink::{change, destinations_in, family_of, rules};
use crate::host::routes::range;

/// The tables for what arrives, and for what this host sends. Each rule has its table's number as its priority.
const ARRIVING: u32 = 3_479;
const OWN: u32 = 3_480;

/// Marks the copies of the host's rules. No routing daemon has this number.
const COPIED: u8 = 79;

/// The index of the loopback device, in every network namespace.
const LOOPBACK: u32 = 1;

pub fn set(device: &str, addresses: &[IpAddr], held: &[IpAddr]) -> io::Result<()> {
    set_table(ARRIVING, device, addresses).and(set_table(OWN, "lo", held))
}

/// Has what the floating `addresses` send routed as if it came from the host's `own` address in that family.
pub fn copy_rules(own: IpAddr, addresses: &[IpAddr]) -> io::Result<()> {
    let mark = RuleAttribute::Protocol(COPIED.into());
    let selects = |rule: &RuleMessage, ip| {
        let covers = |it: &_| matches!(*it, RuleAttribute::Source(source) if range((source, rule.header.src_len)).contains(&ip));
        rule.attributes.iter().any(covers)
    };
    let read = |rule: RuleMessage| (rule.attributes.contains(&mark) || selects(&rule, own)).then_some(rule);
    let (mut unwanted, originals): (Vec<_>, Vec<_>) =
        rules(family_of(own), read)?.into_iter().partition(|it| it.attributes.contains(&mark));
    for (original, &ip) in originals.iter().flat_map(|rule| addresses.iter().map(move |ip| (rule, ip))) {
        if family_of(ip) != family_of(own) || selects(original, ip) {
            continue;
        }
        let mut copy = original.clone();
        copy.header.src_len = if ip.is_ipv4() { 32 } else { 128 };
        copy.attributes.retain(|it| !matches!(it, RuleAttribute::Source(_) | RuleAttribute::Protocol(_)));
        copy.attributes.extend([RuleAttribute::Source(ip), mark.clone()]);
        let is_copy = |it: &RuleMessage| {
            it.header == copy.header && copy.attributes.iter().all(|own| it.attributes.contains(own))
        };
        match unwanted.iter().position(is_copy) {
            Some(place) => drop(unwanted.swap_remove(place)),
            None => add(Message::NewRule(copy))?,
        }
    }
    unwanted.into_iter().try_for_each(|it| change(Message::DelRule(it), 0))
}

fn set_table(table: u32, device: &str, wanted: &[IpAddr]) -> io::Result<()> {
    let (present, wanted) = (destinations_in(table)?, BTreeSet::from_iter(wanted.iter().copied()));
    wanted.difference(&present).try_for_each(|&ip| add(Message::NewRoute(route(table, ip))))?;
    present.difference(&wanted).try_for_each(|&ip| change(Message::DelRoute(route(table, ip)), 0))?;
    // A sender of IPv6 must hear that a packet was too big.
    let kinds = [
        (AddressFamily::Inet, IpProtocol::Udp),
        (AddressFamily::Inet6, IpProtocol::Udp),
        (AddressFamily::Inet6, IpProtocol::from(super::discovery::ICMPV6)),
    ];
    for (family, protocol) in kinds {
        let has_family = |addresses: &BTreeSet<IpAddr>| addresses.iter().any(|&ip| family_of(ip) == family);
        if has_family(&wanted) {
            // systemd-networkd deletes the rules of other programs, unless they seem to be the kernel's.
            let mut rule = rule(table, device, family, protocol);
            rule.attributes.push(RuleAttribute::Protocol(RouteProtocol::Kernel));
            add(Message::NewRule(rule))?;
        } else if has_family(&present) {
            // One that version 0.3.0 has left behind has another protocol, so there may be two.
            while change(Message::DelRule(rule(table, device, family, protocol)), 0).is_ok() {}
        }
    }
    Ok(())
}

fn add(message: Message) -> io::Result<()> {
    match change(message, NLM_F_CREATE | NLM_F_EXCL) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        outcome => outcome,
    }
}

fn route(table: u32, ip: IpAddr) -> RouteMessage {
    let mut route = RouteMessage::default();
    let header = &mut route.header;
    (header.address_family, header.destination_prefix_length) =
        (family_of(ip), if ip.is_ipv4() { 32 } else { 128 });
    (header.kind, header.scope, header.protocol) =
        (RouteType::Local, RouteScope::Host, RouteProtocol::Static);
    route.attributes = vec![
        RouteAttribute::Table(table),
        RouteAttribute::Destination(ip.into()),
        RouteAttribute::Oif(LOOPBACK),
    ];
    route
}

fn rule(table: u32, device: &str, family: AddressFamily, protocol: IpProtocol) -> RuleMessage {
    let mut rule = RuleMessage::default();
    (rule.header.family, rule.header.action) = (family, RuleAction::ToTable);
    rule.attributes = vec![
        RuleAttribute::Priority(table),
        RuleAttribute::Table(table),
        RuleAttribute::IifName(device.into()),
        RuleAttribute::IpProtocol(protocol),
    ];
    rule
}
