//! A congested link's queue between real hosts, by tc-tbf(8). It takes only what the far site's relays send.
//!
//! No one host could hold the queue of a wide link, so each receiving host has a share of its rate. With `load_share`
//! that follows what the host was receiving, and all their queues fill alike, as one would. A queue at the sender would
//! fill the relay's own socket, and so tell it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;

use anyhow::{Context, Result};
use emulation::{Change, Harm};
use scenario::{Action, Capacity, Discipline, LinkHarm, LinkTarget, Scenario, World};
use wire::{Instant, Rate, SiteId, Span};

use super::firewall::{between, nft, tool};
use super::layout::Layout;

/// The bucket makes up for a timer that is this late, and holds at least one full packet.
const BURST: Span = Span::from_millis(2);
const LEAST_BURST: u64 = 1_600;

/// How many packets may wait for the kernel, while no fault is in force.
const DEVICE_QUEUE: u32 = 10_000;

/// How often the bytes of each way are read, and how many readings span the second by which its load is measured.
const READ_EVERY: Span = Span::from_millis(250);
const READINGS: usize = 5;

/// From one site to another.
type Way = [SiteId; 2];

/// A device (ifb) for each way into this host that a fault will narrow. Its traffic passes there from the start, so
/// that the fault changes nothing else. Dropping it removes them.
#[derive(Default)]
pub struct Bottlenecks {
    /// For each, the last readings of the bytes that have come that way.
    ways: BTreeMap<Way, VecDeque<(Instant, u64)>>,
    /// The ways that the faults in force have narrowed.
    narrowed: Vec<(usize, Way)>,
    /// The rate that each fault left to a whole link, if the site's other hosts are like this one.
    pub fell_to: BTreeMap<usize, Rate>,
}

impl Bottlenecks {
    pub fn prepare(scenario: &Scenario, layout: &Layout) -> Result<Self> {
        let mut all = Self::default();
        for fault in &scenario.faults {
            let Action::Link(LinkTarget::Between([a, b]), harm) = fault.action else { continue };
            for way in [[a, b], [b, a]].into_iter().filter(|&[_, to]| layout.is_here(to)) {
                if queue(harm, &scenario.world, way).is_some()
                    && all.ways.insert(way, VecDeque::new()).is_none()
                {
                    lead_aside(way, layout).context("making a queue, with the kernel's ifb and tbf")?;
                }
            }
        }
        Ok(all)
    }

    /// Takes the readings that are due.
    pub fn tend(&mut self, now: Instant) {
        for (&way, readings) in &mut self.ways {
            if readings.back().is_none_or(|&(at, _)| now >= at + READ_EVERY) {
                readings.extend(bytes_through(&device(way)).map(|bytes| (now, bytes)));
                readings.drain(..readings.len().saturating_sub(READINGS));
            }
        }
    }

    pub fn apply(&mut self, change: &Change, world: &World, layout: &Layout) -> Result<()> {
        match *change {
            Change::Begin(fault, Harm::Link([a, b], harm), _) => {
                for way in [[a, b], [b, a]] {
                    let Some((readings, (capacity, depth))) =
                        self.ways.get(&way).zip(queue(harm, world, way))
                    else {
                        continue;
                    };
                    let second =
                        readings.front().zip(readings.back()).filter(|(first, last)| first.0 < last.0);
                    let load = second
                        .map_or(Rate::ZERO, |(first, last)| Rate::of(last.1 - first.1, last.0 - first.0));
                    let hosts = layout.site(way[1]).0.len() as u64;
                    let rate = share(capacity, load, hosts);
                    set_queue(way, &bucket(rate, depth))?;
                    self.narrowed.push((fault, way));
                    self.fell_to.insert(fault, rate * hosts);
                }
                Ok(())
            }
            Change::Undo(fault) => {
                self.narrowed.extract_if(.., |it| it.0 == fault).try_for_each(|it| set_queue(it.1, "pfifo"))
            }
            Change::Begin(..) => Ok(()),
        }
    }
}

impl Drop for Bottlenecks {
    fn drop(&mut self) {
        for device in self.ways.keys().copied().map(device) {
            drop(nft(&format!("delete table netdev {device}")));
            drop(tool("ip", &format!("link delete {device}")));
        }
    }
}

/// The capacity that `harm` leaves, and the depth of its queue, if it makes one.
pub fn queue(harm: LinkHarm, world: &World, [from, to]: Way) -> Option<(Capacity, Span)> {
    let LinkHarm::Congest(capacity, keys) = harm else { return None };
    let buffer = world.link(from, to).buffer.with(keys);
    (buffer.discipline == Discipline::TailDrop).then_some((capacity, buffer.depth))
}

/// The rate that is left to one of so many `hosts`, which was receiving this `load`.
fn share(capacity: Capacity, load: Rate, hosts: u64) -> Rate {
    match capacity {
        Capacity::Rate(rate) => rate / hosts,
        Capacity::LoadShare(share) => load.scaled(share),
    }
}

fn bucket(rate: Rate, depth: Span) -> String {
    let [burst, limit] = [BURST, depth].map(|it| rate.bytes_in(it).max(LEAST_BURST));
    format!("tbf rate {}bit burst {burst} limit {limit}", rate.0.max(LEAST_BURST))
}

fn bytes_through(device: &str) -> Option<u64> {
    let table = std::fs::read_to_string("/proc/net/dev").ok()?;
    let counts = table.lines().find_map(|line| line.trim_start().strip_prefix(device)?.strip_prefix(':'))?;
    counts.split_whitespace().next()?.parse().ok()
}

fn device([from, to]: Way) -> String {
    format!("meshline{}_{}", from.0, to.0)
}

fn set_queue(way: Way, queue: &str) -> Result<()> {
    tool("tc", &format!("qdisc replace dev {} root {queue}", device(way))).map(drop)
}

fn lead_aside(way: Way, layout: &Layout) -> Result<()> {
    let (device, datagrams) = (device(way), between(way, layout));
    tool("ip", &format!("link add {device} up txqueuelen {DEVICE_QUEUE} type ifb"))?;
    set_queue(way, "pfifo")?;
    let inlets: BTreeSet<_> = layout.site(way[0]).0.iter().map(device_towards).collect::<Result<_>>()?;
    let inlets = Vec::from_iter(inlets).join(", ");
    nft(&format!(
        "table netdev {device} {{ chain input {{ type filter hook ingress devices = {{ {inlets} }} priority 0; \
         {datagrams} fwd to {device}; }}; }}"
    ))
}

fn device_towards(address: &IpAddr) -> Result<String> {
    let route = tool("ip", &format!("route get {address}"))?;
    let name = route.split_whitespace().skip_while(|&word| word != "dev").nth(1);
    name.map(|name| format!("\"{name}\"")).with_context(|| format!("no device leads to {address}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_has_an_equal_share_of_a_rate_or_a_share_of_its_own_load() {
        let queue_of = |capacity| bucket(share(capacity, Rate::from_mbps(40.0), 4), Span::from_millis(50));
        assert_eq!(
            queue_of(Capacity::Rate(Rate::from_mbps(320.0))),
            "tbf rate 80000000bit burst 20000 limit 500000"
        );
        assert_eq!(queue_of(Capacity::LoadShare(0.5)), "tbf rate 20000000bit burst 5000 limit 125000");
    }

    #[test]
    fn a_devices_bytes_are_read_by_its_whole_name() {
        assert!(bytes_through("lo").is_some() && bytes_through("l").is_none());
    }
}
