//! Which host runs each site, and at which ports. Every host works out the same from the list of hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use emulation::StoreNode;
use scenario::{Atlas, CELL_NODES, INSIDE_SITE, World};
use wire::{RelayId, SiteId, SourcePort, Span};

use crate::Shard;
use crate::addresses::Service;
use crate::hosts::{Places, RelayPorts};
use crate::load::Ferry;

/// Where the first host collects the records. Load generators and stores come next, and then relays. All ports are below those that Linux
/// gives out for outgoing connections.
const COLLECTOR: u16 = 2_000;
const STORES: Range<u16> = 2_500..3_000;
const RELAYS: Range<u16> = 3_000..16_384;

/// The round trip between two hosts of one zone. It is shorter if they may be of one site.
const INSIDE_ZONE: Span = Span::from_millis(10);
const INSIDE_ZONE_IF_SHARED: Span = Span::from_millis(2);

/// The hosts of one line of the list. They share the relays and callers of their sites.
#[derive(Debug)]
struct Group {
    addresses: Vec<IpAddr>,
    /// The city of the atlas at which they are taken to be.
    zone: Option<usize>,
}

/// A list of hosts: one `ADDRESS` or `ADDRESS ZONE` on each line. Hosts that share sites are joined by commas.
#[derive(Debug)]
pub struct HostList(Vec<Group>);

/// The places of one world's programs, as seen from one host.
pub(super) struct Layout {
    addresses: Vec<IpAddr>,
    here: usize,
    /// For each site: its hosts, and its relays' ports.
    sites: Vec<(Range<usize>, Range<u16>)>,
    /// How many ports are kept for a relay's lanes. Its spare ports and its admin port follow.
    lanes: u16,
    stores: Vec<Vec<SiteId>>,
}

impl HostList {
    /// Reads a list, and looks up its names. `#` begins a comment.
    pub fn parse(text: &str, atlas: &Atlas) -> Result<Self> {
        let mut groups = Vec::new();
        for (number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
            let line = line.split('#').next().unwrap_or_default().trim();
            if !line.is_empty() {
                groups
                    .push(Group::parse(line, atlas).with_context(|| format!("line {number} of the hosts"))?);
            }
        }
        ensure!(!groups.is_empty(), "the list of hosts is empty");
        let addresses = Vec::from_iter(groups.iter().flat_map(|it| it.addresses.iter().copied()));
        ensure!(
            BTreeSet::from_iter(&addresses).len() == addresses.len(),
            "two hosts have one address: list each once"
        );
        ensure!(
            addresses.len() == 1 || !addresses.iter().any(IpAddr::is_loopback),
            "a host has a loopback address, which the others can't reach: list its real address"
        );
        let zoned = groups.iter().filter(|it| it.zone.is_some()).count();
        ensure!(zoned % groups.len() == 0, "only some hosts have a zone: give one to all, or to none");
        Ok(Self(groups))
    }

    /// The group of each site: they are dealt out in order, in equal runs.
    fn group_of(&self, site: SiteId, sites: usize) -> usize {
        site.index() * self.0.len() / sites
    }

    /// Moves each site to its host's zone, so that the judge and the relays go by the network that is really there.
    /// Without zones, the hosts are taken to be as far apart as their sites.
    pub fn relocate(&self, world: &mut World, atlas: &Atlas) {
        let sites = world.sites.len();
        let place = |site| Some((self.group_of(site, sites), self.0[self.group_of(site, sites)].zone?));
        let Some(places) = world.ids().map(place).collect::<Option<Vec<_>>>() else { return };
        for (site, &(_, zone)) in world.sites.iter_mut().zip(&places) {
            (site.city.lat, site.city.lon) = (atlas.cities[zone].lat, atlas.cities[zone].lon);
        }
        world.set_delays("round trips between the hosts' zones", |a, b| {
            let [(host_a, zone_a), (host_b, zone_b)] = [places[a.index()], places[b.index()]];
            if host_a == host_b { INSIDE_SITE } else { self.round_trip(atlas, zone_a, zone_b) / 2 }
        });
    }

    /// What each host runs, and the round trips that the network should have between the zones.
    pub fn describe(&self, world: &World, atlas: &Atlas) -> Result<String> {
        let (layout, mut text) = (Layout::new(self, world, 0)?, String::new());
        for (index, address) in layout.addresses.iter().enumerate() {
            let relays = world.relays().filter(|&relay| layout.host_of(relay) == index).count();
            let sites = world.ids().filter(|site| layout.sites[site.index()].0.contains(&index));
            let names = Vec::from_iter(sites.map(|site| world.name(site))).join(" ");
            writeln!(text, "host {index} at {address} runs {relays} relays: {names}")?;
        }
        let zones = BTreeSet::from_iter(self.0.iter().filter_map(|it| it.zone));
        for (&a, &b) in zones.iter().flat_map(|a| zones.range(a..).map(move |b| (a, b))) {
            let ([from, to], ms) =
                ([a, b].map(|it| &atlas.cities[it].name), self.round_trip(atlas, a, b).as_millis_f64());
            writeln!(text, "round trip between {from} and {to}: {ms:.0} ms")?;
        }
        Ok(text)
    }

    fn round_trip(&self, atlas: &Atlas, a: usize, b: usize) -> Span {
        let is_shared = self.0.iter().any(|it| it.addresses.len() > 1);
        atlas.rtt(a, b).unwrap_or_default().max(if is_shared { INSIDE_ZONE_IF_SHARED } else { INSIDE_ZONE })
    }
}

fn look_up(name: &str) -> Result<IpAddr> {
    let mut found = (name, 0).to_socket_addrs().with_context(|| format!("looking up \"{name}\""))?;
    Ok(found.find(SocketAddr::is_ipv4).with_context(|| format!("{name} has no IPv4 address"))?.ip())
}

impl Group {
    fn parse(line: &str, atlas: &Atlas) -> Result<Self> {
        let line = Vec::from_iter(line.split(',').map(str::trim)).join(",");
        let words = Vec::from_iter(line.split_whitespace());
        let ([names] | [names, _]) = words[..] else { bail!("write ADDRESS, or ADDRESS ZONE") };
        let addresses = names.split(',').map(look_up).collect::<Result<_>>()?;
        let city = |zone: &&str| {
            let index = atlas.cities.iter().position(|city| city.name == *zone);
            index.with_context(|| format!("the zone {zone} is no city of the world"))
        };
        Ok(Self { addresses, zone: words.get(1).map(city).transpose()? })
    }
}

impl Layout {
    pub fn new(hosts: &HostList, world: &World, here: usize) -> Result<Self> {
        let addresses = Vec::from_iter(hosts.0.iter().flat_map(|it| it.addresses.iter().copied()));
        let (count, lines, sites) = (addresses.len(), hosts.0.len(), world.sites.len());
        ensure!(here < count, "there is no host {here}: the {count} of the list are numbered from 0");
        ensure!(
            lines <= sites,
            "{lines} lines are too many for {sites} sites: join a site's hosts by commas"
        );
        let lanes = world.relays().filter_map(|relay| world.lanes(relay)).max().unwrap_or(1).into();
        let mut next = BTreeMap::new();
        let place = |site| {
            let group = hosts.group_of(site, sites);
            let host: usize = hosts.0[..group].iter().map(|it| it.addresses.len()).sum();
            let next = next.entry(host).or_insert(RELAYS.start);
            let (first, ports) = (*next, ports_each(lanes).saturating_mul(world.site(site).relays.into()));
            *next = first.saturating_add(ports);
            ensure!(*next <= RELAYS.end, "host {host} has too few ports for its relays: list more hosts");
            Ok((host..host + hosts.0[group].addresses.len(), first..*next))
        };
        let sites = world.ids().map(place).collect::<Result<_>>()?;
        Ok(Self { addresses, here, sites, lanes, stores: world.stores.clone() })
    }

    /// Every host's address, by its index.
    pub fn addresses(&self) -> &[IpAddr] {
        &self.addresses
    }

    pub fn collector(&self) -> SocketAddr {
        (self.addresses[0], COLLECTOR).into()
    }

    /// How this host's first load generator reaches the others, if their callers share addresses.
    pub fn ferry(&self) -> Option<Ferry> {
        let IpAddr::V4(here) = self.addresses[self.here] else { return None };
        Some(Ferry { here, port: COLLECTOR + 1, hosts: self.addresses[..].into() })
    }

    pub fn is_first(&self) -> bool {
        self.here == 0
    }

    /// The addresses of a site's hosts, and all the ports that its relays listen at or send from.
    pub fn site(&self, site: SiteId) -> (&[IpAddr], Range<u16>) {
        let (hosts, ports) = self.sites[site.index()].clone();
        (&self.addresses[hosts], ports)
    }

    /// Whether this host runs any of `site`.
    pub fn is_here(&self, site: SiteId) -> bool {
        self.sites[site.index()].0.contains(&self.here)
    }

    /// This host's share of the parties and relays.
    pub fn shard(&self, world: &World) -> Shard {
        let sites = Vec::from_iter(world.ids().filter(|&site| self.is_here(site)));
        let hosts = &self.sites[sites[0].index()].0;
        Shard::beside_edges(sites, (self.here - hosts.start) as u32, hosts.len() as u32)
    }

    fn host_of(&self, relay: RelayId) -> usize {
        let hosts = &self.sites[relay.site.index()].0;
        hosts.start + usize::from(relay.index) % hosts.len()
    }

    fn host_of_store(&self, StoreNode { cell, node }: StoreNode) -> usize {
        self.sites[self.stores[cell][node].index()].0.end - 1
    }
}

fn ports_each(lanes: u16) -> u16 {
    lanes + u16::from(SourcePort::SPARES) + 1
}

impl Places for Layout {
    fn has_relay(&self, relay: RelayId) -> bool {
        self.host_of(relay) == self.here
    }

    fn has_store(&self, node: StoreNode) -> bool {
        self.host_of_store(node) == self.here
    }

    fn scheduling(&self, _: usize) -> &'static [&'static str] {
        &["chrt", "--batch", "0"]
    }

    fn relay(&self, relay: RelayId) -> RelayPorts {
        let (address, ports) = (self.addresses[self.host_of(relay)], self.site(relay.site).1);
        let first = ports.start + ports_each(self.lanes) * u16::from(relay.index);
        let last = first + ports_each(self.lanes) - 1;
        let (first_lane, admin) = ((address, first).into(), (address, last).into());
        RelayPorts { first_lane, spares: first + self.lanes..last, admin, for_browsers: None, floating: None }
    }

    fn store(&self, it @ StoreNode { cell, node }: StoreNode, service: Service) -> SocketAddr {
        let offset = (cell * CELL_NODES + node) * Service::ALL.len() + service as usize;
        (self.addresses[self.host_of_store(it)], STORES.start + (offset % STORES.len()) as u16).into()
    }

    fn store_from(&self, node: StoreNode, service: Service, _: Option<SiteId>) -> SocketAddr {
        self.store(node, service)
    }
}

#[cfg(test)]
mod tests {
    use scenario::Scenario;

    use super::*;

    fn hosts(text: &str) -> Result<HostList> {
        HostList::parse(text, Atlas::built_in())
    }

    #[test]
    fn no_two_programs_share_a_port_and_sites_move_to_their_hosts_zones() {
        let text = "duration_s = 9\nworld = { sites = 'all', relays_per_site = 7, lanes = 2, relay_mbps = 9, link_mbps = 9 }";
        let mut world = Scenario::parse(text, "test".as_ref(), Atlas::built_in()).unwrap().world;
        let hosts =
            hosts("\u{feff}192.0.2.1 london\r\n\r\n# far away\r\n192.0.2.2\ttokyo # too\r\n").unwrap();
        hosts.relocate(&mut world, Atlas::built_in());
        let layout = Layout::new(&hosts, &world, 1).unwrap();
        let ports = |relay| {
            let RelayPorts { first_lane: first, spares, admin, .. } = layout.relay(relay);
            spares.chain([first.port(), first.port() + 1, admin.port()]).map(move |port| (first.ip(), port))
        };
        assert_eq!(world.relays().flat_map(ports).collect::<BTreeSet<_>>().len(), 980 * 10);
        assert_eq!(world.ids().filter(|&site| layout.is_here(site)).count(), 70);
        assert_eq!(world.link(SiteId(0), SiteId(69)).delay, INSIDE_SITE);
        assert!(world.link(SiteId(69), SiteId(70)).delay > Span::from_millis(60));
    }

    #[test]
    fn hosts_on_one_line_share_their_site() {
        let text = "duration_s = 9\nworld = { sites = ['london', 'tokyo'], relays_per_site = 5, relay_mbps = 9, link_mbps = 9 }";
        let world = Scenario::parse(text, "test".as_ref(), Atlas::built_in()).unwrap().world;
        let hosts = hosts("192.0.2.1, 192.0.2.2 london\n192.0.2.3 tokyo").unwrap();
        let relays_at = |host| {
            let layout = Layout::new(&hosts, &world, host).unwrap();
            let here = Vec::from_iter(world.relays().filter(|&relay| layout.has_relay(relay)));
            assert!(here.iter().all(|&relay| layout.relay(relay).admin.ip() == layout.addresses[host]));
            here.len()
        };
        assert_eq!([0, 1, 2].map(relays_at), [3, 2, 5]);
    }

    #[test]
    fn a_mistake_in_the_list_is_named() {
        for (text, words) in [
            ("", "empty"),
            ("192.0.2.1\n192.0.2.1", "one address"),
            ("192.0.2.1 london\n192.0.2.2", "only some"),
            ("192.0.2.1\n127.0.0.1", "loopback"),
            ("\n192.0.2.1 atlantis", "line 2 of the hosts: the zone atlantis"),
        ] {
            let error = format!("{:#}", hosts(text).unwrap_err());
            assert!(error.contains(words), "{error}");
        }
    }
}
