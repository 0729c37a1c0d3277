//! A scenario's links as rules for `tc`, for hosts whose kernels have netem.
//!
//! Each host shapes only what it sends, so every host needs its rules. A link's rate binds each host by
//! itself: no rule on one host can share a queue with another's.

use std::collections::BTreeSet;
use std::net::IpAddr;

use anyhow::Result;
use scenario::World;
use wire::{Directory, SiteId};

/// About the smallest datagram that carries audio, so that netem's count of packets is never the limit.
const SMALL_DATAGRAM: u64 = 128;

/// More than any card, for the traffic that no link limits.
const UNLIMITED: &str = "400gbit";

/// The hosts of the world's sites: the fleet's relays, and `others`, such as stores and load generators.
pub fn hosts(
    world: &World,
    directory: &Directory,
    others: &[(IpAddr, SiteId)],
) -> Result<BTreeSet<(SiteId, IpAddr)>> {
    let sites = super::sites_in(directory, world)?;
    let relays = world.ids().flat_map(|site| {
        directory.sites[&sites[site.index()]].relays.values().map(move |member| (site, member.address.ip()))
    });
    Ok(relays.chain(others.iter().map(|&(address, site)| (site, address))).collect())
}

/// The lines for `tc -batch` on a host at `from`. What is for no other site's host passes untouched.
pub fn rules(world: &World, hosts: &BTreeSet<(SiteId, IpAddr)>, from: SiteId, device: &str) -> Vec<String> {
    let mut rules = vec![format!("qdisc add dev {device} root handle 1: htb")];
    for to in world.ids().filter(|&to| to != from) {
        // Handles are in hexadecimal, and the root has taken 1.
        let (link, class) = (world.link(from, to), format!("{:x}", to.index() + 2));
        // What is being delayed counts against netem's limit, as well as what is queueing.
        let limit = link.rate.bytes_in(link.delay + link.jitter + link.buffer.depth).div_ceil(SMALL_DATAGRAM);
        // A scenario's jitter only adds delay, and netem's goes both ways.
        let jitter = link.jitter.0 / 2;
        let (delay, loss, rate) = (link.delay.0 + jitter, link.loss * 100.0, link.rate.0);
        rules.push(format!("# to {}", world.name(to)));
        rules.push(format!(
            "class add dev {device} parent 1: classid 1:{class} htb rate {UNLIMITED} quantum 60000"
        ));
        rules.push(format!(
            "qdisc add dev {device} parent 1:{class} handle {class}: netem limit {limit} \
             delay {delay}us {jitter}us loss {loss:.4}% rate {rate}bit"
        ));
        rules.extend(hosts.iter().filter(|(site, _)| *site == to).map(|(_, address)| {
            let test = match address {
                IpAddr::V4(_) => format!("ip prio 1 u32 match ip dst {address}/32"),
                IpAddr::V6(_) => format!("ipv6 prio 2 u32 match ip6 dst {address}/128"),
            };
            format!("filter add dev {device} parent 1: protocol {test} flowid 1:{class}")
        }));
    }
    rules
}
